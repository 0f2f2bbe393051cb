"""An etcd member that could not take part in the next quorum is noticed before it is needed."""

import asyncio
import os
import shutil
import time
from pathlib import Path

import psutil
import pytest

from gridtwin.metadata.etcd import EtcdStore
from tests.metadata.support import RetryingStore, run_store_nodes
from tests.metadata.test_damage import connect
from tests.polling import TIMEOUT_S, retry_while_unavailable, wait_until

MEMBERS = ["etcd-0", "etcd-1", "etcd-2"]


@pytest.fixture(scope="module")
def etcd(small_system, tmp_path_factory):
    with run_store_nodes(tmp_path_factory.mktemp("etcd"), small_system, "etcd") as supervisor:
        yield supervisor


def test_a_member_whose_server_hangs_is_not_ready(etcd):
    etcd.wait_until_ready()
    server = psutil.Process(etcd.get_pids()["etcd-1.server"])
    directories = set(Path(etcd.config.data_directory).glob("etcd-1/etcd.old-*"))
    server.suspend()
    try:
        wait_until(lambda: not etcd.is_node_ready(etcd.config.get_node("etcd-1")))
        assert "etcd_member_damaged" not in etcd.get_log_path("etcd-1").read_text()
    finally:
        if server.is_running():
            server.resume()
    etcd.wait_until_ready()
    assert set(Path(etcd.config.data_directory).glob("etcd-1/etcd.old-*")) == directories


async def test_a_delayed_creation_does_not_undo_a_deletion(etcd):
    requests = []

    class RecordingStore(EtcdStore):
        async def post(self, member_index, method, request):
            requests.append((method, request))
            return await super().post(member_index, method, request)

    addresses = [member.public_address for member in etcd.config.get_nodes("etcd")]
    recorder = RetryingStore(RecordingStore(addresses, etcd.security.mutual_client_context))
    revision = await recorder.compare_and_swap("deleted", 0, b"a")
    await recorder.store.close()
    async with connect(etcd) as store:
        await store.compare_and_swap("deleted", revision, None)
        for method, request in requests:
            await retry_while_unavailable(store.store.post, 0, method, request)
        assert await store.list_prefix("") == {}
        assert await store.compare_and_swap("deleted", 0, b"b") > revision


async def test_damage_to_the_write_ahead_log_of_a_running_member_is_healed(etcd):
    directory, value = Path(etcd.config.data_directory) / "etcd-0", b"a value in the write-ahead log"
    async with connect(etcd) as store:
        revision = await store.compare_and_swap("logged", 0, value)
        await store.compare_and_swap("later", 0, b"")
        await retry_while_unavailable(store.store.post, 0, "kv/range", {"key": "AA=="})
    path, deadline_s = max(directory.glob("etcd/member/wal/*.wal")), time.monotonic() + TIMEOUT_S
    offset = path.read_bytes().index(value)
    with path.open("r+b", buffering=0) as file:
        # The member may not have read this record yet, so each round damages it differently.
        while not list(directory.glob("etcd.old-*")):
            assert time.monotonic() < deadline_s
            os.pwrite(file.fileno(), os.urandom(8), offset)
            await asyncio.sleep(0.5)
    await asyncio.to_thread(etcd.wait_until_ready)
    async with connect(etcd) as store:
        assert await store.get("logged") == (value, revision)


async def test_a_member_on_an_image_from_before_a_restore_rejoins_the_new_store(etcd, tmp_path):
    async def fetch_cluster_id(index):
        async with connect(etcd) as store:
            reply = await retry_while_unavailable(store.store.post, index, "kv/range", {"key": "AA=="})
        return reply["header"]["cluster_id"]

    directory, old_id = Path(etcd.config.data_directory) / "etcd-2", await fetch_cluster_id(0)
    etcd.kill_node("etcd-2", restart=False)
    image = shutil.copytree(directory, tmp_path / "image")
    for name in MEMBERS:
        etcd.wipe_node(name, restart=False)
    etcd.processes.start(MEMBERS)
    await asyncio.to_thread(etcd.wait_until_ready)
    new_id = await fetch_cluster_id(0)
    assert new_id != old_id
    etcd.wipe_node("etcd-2", restart=False)
    shutil.copytree(image, directory)
    etcd.start_node("etcd-2")
    await asyncio.to_thread(etcd.wait_until_ready)
    assert await fetch_cluster_id(2) == new_id


def test_the_server_gets_no_proxy(etcd):
    etcd.stop_node("etcd-1")
    etcd.processes.start(["etcd-1"], {"HTTPS_PROXY": "http://127.0.0.1:1", "all_proxy": "http://127.0.0.1:1"})
    etcd.wait_until_ready()
    names = psutil.Process(etcd.get_pids()["etcd-1.server"]).environ()
    assert not [name for name in names if "proxy" in name.lower()]
