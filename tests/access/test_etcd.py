"""Which certificates real etcd members accept (Y205)."""

import asyncio
import contextlib
import shutil
import ssl

import pytest
from msgspec.structs import replace

from gridtwin.cluster.registry_editor import RegistryEditor
from gridtwin.errors import UnavailableError
from gridtwin.metadata.factory import create_store
from gridtwin.runtime.certificates import read_issued_serials
from gridtwin.runtime.config import NodeConfig
from gridtwin.runtime.rpc import RpcPool
from gridtwin.runtime.security import Security
from tests.metadata.support import run_store_nodes
from tests.polling import TIMEOUT_S, retry_while_unavailable, wait_until

OTHER_NODE = NodeConfig("other", "worker", 1, "127.0.0.9")


@pytest.fixture(scope="module")
def etcd(small_system, tmp_path_factory):
    with run_store_nodes(tmp_path_factory.mktemp("etcd"), small_system, "etcd") as supervisor:
        yield supervisor


async def is_answered(host, port, security):
    """With TLS 1.3, a client learns of its refusal only after the handshake."""
    with contextlib.suppress(ssl.SSLError, ConnectionError):
        reader, writer = await asyncio.open_connection(host, port, ssl=security.mutual_client_context)
        with contextlib.closing(writer):
            writer.write(b"GET /version HTTP/1.1\r\nHost: x\r\n\r\n")
            return (await asyncio.wait_for(reader.read(4), TIMEOUT_S)) == b"HTTP"
    return False


async def test_only_this_incarnations_members_reach_the_peer_port(etcd, tmp_path):
    member = etcd.config.get_node("etcd-0")
    directory = shutil.copytree(etcd.config.secrets_directory, tmp_path / "secrets")
    earlier = replace(etcd.config, secrets_directory=str(directory), incarnation_id=None)
    holders = (etcd.config, etcd.config.get_node("etcd-1")), (etcd.config, OTHER_NODE), (earlier, member)
    securities = [Security.for_node(*holder) for holder in holders]
    for port, expected in (member.public_address.port, [True, True, True]), (member.ports[3], [True, False, False]):
        assert [await is_answered(member.host, port, security) for security in securities] == expected


async def test_a_revoked_host_loses_its_open_connections_to_the_store(etcd):
    members, security = etcd.config.get_nodes("etcd"), Security.from_config(etcd.config)
    revoked = Security.for_node(etcd.config, OTHER_NODE)
    store, revoked_store, peers = (
        create_store(etcd.config, security),
        create_store(etcd.config, revoked),
        RpcPool(security),
    )
    try:
        assert await retry_while_unavailable(revoked_store.get, "key") is None
        pids = {name: pid for name, pid in etcd.get_pids().items() if name.endswith(".server")}
        editor = RegistryEditor(etcd.config, security, store, peers)
        serials = read_issued_serials(security.paths)[OTHER_NODE.host]
        await retry_while_unavailable(editor.change_registry, lambda registry: registry.revoke_serials(serials))
        await editor.distribute_registry(members)
        assert len(pids) == len(members)
        await asyncio.to_thread(
            wait_until, lambda: all(etcd.get_pids().get(name, pid) != pid for name, pid in pids.items())
        )
        await asyncio.to_thread(etcd.wait_until_ready)
        with pytest.raises(UnavailableError):
            await revoked_store.compare_and_swap("key", 0, b"value")
        assert await retry_while_unavailable(store.get, "key") is None
        for member in members:
            assert [
                await is_answered(member.host, member.public_address.port, item) for item in (security, revoked)
            ] == [True, False]
    finally:
        peers.close()
        await asyncio.gather(store.close(), revoked_store.close())


async def test_a_request_of_a_background_task_does_not_reopen_a_closed_store(etcd):
    store = create_store(etcd.config, Security.from_config(etcd.config))
    await retry_while_unavailable(store.get, "key")
    await store.close()
    with pytest.raises(UnavailableError):
        await store.get("key")
