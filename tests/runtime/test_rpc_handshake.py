"""Who is accepted at each end of an RPC connection."""

import asyncio
import contextlib
import shutil

import msgspec
import pytest
from msgspec.structs import replace

from gridtwin.errors import AuthenticationError, UnavailableError
from gridtwin.runtime.certificates import read_issued_serials
from gridtwin.runtime.config import Address, ClusterConfig, NodeConfig
from gridtwin.runtime.rpc import RpcClient, RpcServer
from gridtwin.runtime.rpc_framing import FrameKind, RpcFrame
from gridtwin.runtime.rpc_handshake import ClientHandshake, ServerHandshake
from gridtwin.runtime.security import Security
from tests.polling import TIMEOUT_S, retry_while_unavailable
from tests.support.credentials import LocalIssuer, create_cluster_key_secrets, create_config

NODES = [NodeConfig(f"log-{index}", "log", 7000, f"127.0.0.{index + 1}") for index in range(3)]
BOTH_MODES = pytest.mark.parametrize("tls", ["off_loopback", "always"])


class GetWallTime(msgspec.Struct):
    """Every role may send a message of this name."""

    text: str = "private text"


@contextlib.asynccontextmanager
async def connect(server_security, client_security):
    server = RpcServer(Address("127.0.0.1", 0), server_security)
    server.register(GetWallTime, lambda _: True)
    await server.start()
    with contextlib.closing(server), contextlib.closing(RpcClient(server.address, client_security)) as client:
        yield lambda: client.call(GetWallTime(), bool, TIMEOUT_S)


def create_frame(body, version=2):
    return RpcFrame(FrameKind.HELLO, version, b"", memoryview(body))


@pytest.fixture
def securities(tmp_path):
    config = create_config(tmp_path, NODES)
    return [Security.for_node(config, node) for node in NODES]


async def test_a_process_that_holds_a_nodes_port_gets_no_secret_and_no_message(securities):
    """Y206."""
    received = asyncio.get_running_loop().create_future()

    async def record_bytes(reader, writer):
        data = await reader.read(1 << 16)
        writer.write(data)  # The best proof that it has.
        received.set_result(data + await reader.read())
        writer.close()

    async with await asyncio.start_server(record_bytes, "127.0.0.1", 0) as listener:
        client = RpcClient(Address(*listener.sockets[0].getsockname()), securities[0])
        with pytest.raises(UnavailableError):
            await client.call(GetWallTime(), bool, TIMEOUT_S)
        data = await received
    assert b"private text" not in data
    server = ServerHandshake(securities[1], NODES[1].rpc_address, None)
    server.handle_frame(create_frame(data[10:]))
    assert server.peer is None


def test_a_handshake_cannot_be_relayed_to_another_node(securities):
    client = ClientHandshake(securities[0], NODES[1].rpc_address, None)
    proof = ServerHandshake(securities[2], NODES[2].rpc_address, None).handle_frame(create_frame(client.hello))
    with pytest.raises(AuthenticationError, match="log-2 answered"):
        client.handle_proof(create_frame(proof))


def test_a_node_cannot_answer_for_another_host_with_tls(securities):
    assert ClientHandshake(securities[0], NODES[1].rpc_address, securities[1].certificate).peer.name == "log-1"
    with pytest.raises(AuthenticationError, match="log-2 answered"):
        ClientHandshake(securities[0], NODES[1].rpc_address, securities[2].certificate)


def test_neither_signature_can_be_replayed(securities):
    address = NODES[1].rpc_address
    clients = [ClientHandshake(securities[0], address, None) for _ in range(2)]
    servers = [ServerHandshake(securities[1], address, None) for _ in range(2)]
    proof, _ = (server.handle_frame(create_frame(clients[0].hello)) for server in servers)
    servers[0].handle_frame(signature := create_frame(clients[0].handle_proof(create_frame(proof))))
    assert (clients[0].peer.name, servers[0].peer.name) == ("log-1", "log-0")
    for replay in (lambda: servers[1].handle_frame(signature), lambda: clients[1].handle_proof(create_frame(proof))):
        with pytest.raises(AuthenticationError, match="does not hold the key"):
            replay()


@BOTH_MODES
@pytest.mark.parametrize("incarnation_ids", [(None, "a"), ("a", None), ("a", "b")])
async def test_incarnations_with_the_same_authority_refuse_each_other(tmp_path, tls, incarnation_ids):
    config, securities = create_config(tmp_path / "secrets", NODES, tls=tls), []
    for incarnation_id in incarnation_ids:
        directory = shutil.copytree(tmp_path / "secrets", tmp_path / str(incarnation_id))
        copy = replace(config, secrets_directory=str(directory), incarnation_id=incarnation_id)
        securities.append(Security.for_node(copy, NODES[0]))
    async with connect(*securities) as call:
        with pytest.raises(UnavailableError):
            await call()
    with pytest.raises(AuthenticationError, match="incarnation="):
        ServerHandshake(securities[0], NODES[0].rpc_address, securities[1].certificate).handle_frame(create_frame(b""))


@BOTH_MODES
@pytest.mark.parametrize("revoked_index", [0, 1], ids=["server", "client"])
async def test_a_revoked_certificate_ends_the_open_connection_and_opens_no_other(tmp_path, tls, revoked_index):
    """Y205. The holder of the certificate ignores the revocation."""
    config = create_config(tmp_path, NODES, tls=tls)
    securities = [Security.for_node(config, node) for node in NODES[:2]]
    async with connect(*securities) as call:
        assert await call()
        serials = read_issued_serials(securities[0].paths)[NODES[revoked_index].host]
        LocalIssuer(securities[1 - revoked_index]).change_registry(lambda registry: registry.revoke_serials(serials))
        with pytest.raises(UnavailableError):
            await call()
    async with connect(*securities) as call:
        with pytest.raises(UnavailableError):
            await call()


@BOTH_MODES
async def test_the_cluster_key_admits_a_host_until_the_first_registry(tmp_path, tls):
    create_cluster_key_secrets(tmp_path / "secrets")
    config = ClusterConfig(1, (NODES[0],), secrets_directory=str(tmp_path / "secrets"), tls=tls)
    shutil.copytree(tmp_path / "secrets", tmp_path / "old", ignore=shutil.ignore_patterns("ca.key"))
    old = Security.for_node(replace(config, secrets_directory=str(tmp_path / "old")), NODES[0])
    server, client = (Security.for_node(config, NODES[0]) for _ in range(2))
    async with connect(server, old) as call_as_old, connect(old, client) as call_old, connect(server, client) as call:
        assert all([await call_as_old(), await call_old(), await call()])
        issuer = LocalIssuer(server)
        issuer.verifiers.append(client.credentials)
        issuer.change_registry(lambda registry: registry)
        assert await retry_while_unavailable(call)
        for refused_call in (call_as_old, call_old):
            for _ in range(2):
                with pytest.raises(UnavailableError):
                    await refused_call()
                await asyncio.sleep(0.1)  # So that the second call opens a connection.
