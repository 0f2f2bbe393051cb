"""Damaged, old, empty and full disks, and changes of membership."""

import asyncio
import errno
import os
import shutil

import pytest

from gridtwin.errors import InvalidInputError, UnavailableError
from gridtwin.log import store
from gridtwin.log.administration import request_drain
from gridtwin.log.disk import DiskState
from gridtwin.log.entries import StreamKind
from gridtwin.log.identity import IdentityFile
from gridtwin.log.membership import fetch_node_record
from gridtwin.log.segment import BLOCK_BYTES, CorruptSegmentError
from tests.log.harness import LogCluster, flip_byte, retry_call, wait_until

NAMES = ("a0", "b0", "c0")
PAYLOADS = {b"entry %02d " % index * 100 for index in range(12)}


@pytest.fixture
async def cluster(tmp_path):
    async with LogCluster(tmp_path, limits={"segment_idle_s": 1000}) as cluster:
        for name in NAMES:
            await wait_until_registered(cluster, name)
        yield cluster


async def wait_until_registered(cluster, name, previous=None):
    while await fetch_node_record(cluster.metadata, name) == previous:
        await asyncio.sleep(0.01)


async def append_payloads(cluster, name="a0"):
    for payload in sorted(PAYLOADS):
        await cluster.append(name, payload)


def find_segment_file(cluster, name, pattern):
    return max(cluster.get_shard_directory(name).glob(pattern), key=lambda path: path.stat().st_size)


async def test_replicas_recover_from_a_total_outage_with_torn_tails(cluster):
    await cluster.stop("b0")
    await append_payloads(cluster)
    await cluster.stop("a0", "c0")
    path = find_segment_file(cluster, "a0", "open/*")
    with path.open("ab") as file:
        file.write(path.read_bytes()[: BLOCK_BYTES // 2])
    cluster.wipe("c0")
    await cluster.start(*NAMES)
    assert set(await cluster.read_payloads("b0")) == PAYLOADS


@pytest.mark.parametrize(
    "damage", ["empty", "old", "corrupt_block", "corrupt_catalog", "no_catalog", "corrupt_identity"]
)
async def test_a_replica_that_lost_entries_does_not_testify_until_both_peers_have_answered(cluster, damage, tmp_path):
    await cluster.stop("a0")
    shutil.copytree(tmp_path / "a0", tmp_path / "image")
    record = await fetch_node_record(cluster.metadata, "a0")
    await cluster.start("a0")
    await wait_until_registered(cluster, "a0", record)
    await cluster.stop("b0")
    await append_payloads(cluster)
    await cluster.stop("a0", "c0")
    directory = cluster.get_shard_directory("a0")
    match damage:
        case "empty":
            cluster.wipe("a0")
        case "old":
            cluster.wipe("a0")
            shutil.copytree(tmp_path / "image", tmp_path / "a0")
        case "corrupt_block":
            flip_byte(find_segment_file(cluster, "a0", "open/*"), 100)
        case "corrupt_catalog":
            (directory / "catalog.sqlite").write_bytes(os.urandom(8192))
        case "no_catalog":
            (directory / "catalog.sqlite").unlink()
        case "corrupt_identity":
            flip_byte(tmp_path / "a0" / "log.identity", 30)

    await cluster.start("a0", "b0")
    await cluster.append("b0", b"stored meanwhile")
    assert cluster.services["a0"].get_status().state == "recovering"
    for name in ("a0", "b0"):
        with pytest.raises(UnavailableError):
            await cluster[name].wait_until_complete(0.2)

    await cluster.start("c0")
    for name in NAMES:
        assert set(await cluster.read_payloads(name)) == PAYLOADS | {b"stored meanwhile"}


@pytest.mark.parametrize("damage", ["flip", "truncate", "delete"])
async def test_scrubbing_repairs_a_sealed_segment(cluster, damage):
    await append_payloads(cluster)
    await cluster.wait_until_replicated(*NAMES)
    await cluster.seal(*NAMES)
    path = find_segment_file(cluster, "b0", "sealed/live/*/*")
    match damage:
        case "flip":
            flip_byte(path, 100)
        case "truncate":
            os.truncate(path, 10)
        case "delete":
            path.unlink()
    await cluster.services["b0"].maintenance.scrub_segments()
    await wait_until(lambda: not cluster["b0"].store.damaged_segments)
    await cluster.stop("a0")
    assert set(await cluster.read_payloads("b0")) == PAYLOADS


async def test_a_segment_that_is_damaged_differently_on_every_replica_is_repaired(cluster):
    await append_payloads(cluster)
    await cluster.wait_until_replicated(*NAMES)
    await cluster.seal(*NAMES)
    for index, name in enumerate(NAMES):
        flip_byte(find_segment_file(cluster, name, "sealed/live/*/*"), index * BLOCK_BYTES + 100)
    with pytest.raises(CorruptSegmentError, match="fails its checksum"):
        await cluster.read_payloads("a0")
    for name in NAMES:
        assert set(await retry_call(cluster.read_payloads, name)) == PAYLOADS


@pytest.mark.parametrize("error_number", [errno.EIO, errno.ENOSPC])
async def test_a_failed_write_is_never_acknowledged(cluster, error_number):
    def fail_write(entries):
        raise OSError(error_number, os.strerror(error_number))

    await cluster.append("a0", b"before")
    await cluster.stop("c0")
    write_entries, cluster["b0"].store.write_entries = cluster["b0"].store.write_entries, fail_write
    append = asyncio.ensure_future(cluster.append("a0", b"during"))
    await wait_until(lambda: not cluster["b0"].core.is_storing(asyncio.get_running_loop().time()))
    await asyncio.sleep(0.2)
    assert not append.done()
    assert b"during" not in [entry.payload for entry in cluster.delivered["a0"]]
    cluster["b0"].store.write_entries = write_entries
    await append
    assert set(await cluster.read_payloads("b0")) == {b"before", b"during"}


async def test_a_filling_disk_raises_an_alarm_and_refuses_replay_then_readings_then_results(tmp_path):
    async with LogCluster(tmp_path, max_data_bytes=100 * BLOCK_BYTES) as cluster:
        states, acknowledged = [], set()
        for kind, expected_state in [
            (StreamKind.REPLAY, DiskState.REPLAY_REFUSED),
            (StreamKind.LIVE, DiskState.READINGS_REFUSED),
            (StreamKind.BLOB, DiskState.RESULTS_REFUSED),
        ]:
            while cluster["a0"].core.disk_state < expected_state:
                payload = os.urandom(100)
                await cluster.append("a0", payload, kind=kind)
                acknowledged |= set() if kind == StreamKind.BLOB else {payload}
                await cluster.wait_until_replicated(*NAMES)
                await cluster.services["a0"].maintenance.check_disk()
                states.append(cluster["a0"].core.disk_state)
            with pytest.raises(UnavailableError, match=expected_state.name):
                await cluster["a0"].append(kind, b"refused", 0, 0)
        assert list(dict.fromkeys(states)) == list(DiskState)[:-1]
        assert set(await cluster.read_payloads("b0")) == acknowledged


async def test_a_restart_reads_no_sealed_segment(tmp_path, monkeypatch):
    async with LogCluster(tmp_path, segment_bytes=1) as cluster:
        await append_payloads(cluster)
        await cluster.wait_until_replicated(*NAMES)
        await cluster.seal("a0")
        await cluster.stop("a0")
        with monkeypatch.context() as patch:
            for name in ("recover_segment", "read_record"):
                patch.setattr(store, name, lambda *arguments: pytest.fail("a sealed segment was read"))
            await cluster.start("a0")
            await cluster.wait_until_serving("a0")
        assert set(await cluster.read_payloads("a0")) == PAYLOADS


def test_another_nodes_directory_is_refused(tmp_path):
    IdentityFile(tmp_path / "identity", "log-1").update(has_store=True)
    with pytest.raises(InvalidInputError, match="belongs to node 'log-1'"):
        IdentityFile(tmp_path / "identity", "log-2")


async def test_a_changed_shard_count_is_refused_unless_the_new_shard_is_for_results(tmp_path):
    async with LogCluster(tmp_path) as cluster:
        ref = await retry_call(cluster.blobs.put, b"x")
    with pytest.raises(InvalidInputError, match=r"has 2 shards of readings, but .* was written with 1"):
        IdentityFile(tmp_path / "a0" / "log.identity", "a0").confirm_shard_count(2)
    async with LogCluster(tmp_path, result_shard_count=1) as cluster:
        assert await retry_call(cluster.blobs.get, ref) == b"x"


async def append_until(cluster, name, is_finished):
    acknowledged = set()
    while not is_finished():
        payload = os.urandom(1000)
        await cluster.append(name, payload)
        acknowledged.add(payload)
        await asyncio.sleep(0.01)
    return acknowledged


def has_members(cluster, name, expected_names):
    return cluster[name] is not None and set(cluster[name].core.membership.names) == expected_names


async def test_a_dead_replica_is_replaced_by_a_spare_under_load_and_is_fenced(tmp_path):
    async with LogCluster(tmp_path, spare_count=1, replace_after_s=3.0) as cluster:
        await append_payloads(cluster)
        ref = await retry_call(cluster.blobs.put, b"result")
        cut = await cluster["a0"].wait_until_complete(60)
        await cluster.stop("a0")
        acknowledged = await append_until(cluster, "b0", lambda: has_members(cluster, "s0", {"b0", "c0", "s0"}))
        await cluster.wait_until_replicated("b0", "c0", "s0")

        cluster.metadata.is_available = False
        await cluster.start("a0")
        with pytest.raises(UnavailableError):
            await cluster["a0"].wait_until_complete(0.3)
        with pytest.raises(UnavailableError):
            await cluster["a0"].append(StreamKind.LIVE, b"fenced", 0, 0)
        cluster.metadata.is_available = True
        await wait_until(lambda: cluster.services["a0"].get_status().state == "spare")

        await cluster.stop("a0", "b0")
        assert set(await cluster.read_payloads("s0")) == PAYLOADS | acknowledged
        assert set(await cluster.read_payloads("s0", cut)) == PAYLOADS
        await cluster.stop("c0")
        assert await retry_call(cluster.blobs.get, ref) == b"result"


async def test_a_node_is_drained_under_load(tmp_path):
    async with LogCluster(tmp_path, spare_count=1) as cluster:
        await append_payloads(cluster)
        for name in ("a0", "s0"):
            await wait_until_registered(cluster, name)
        await request_drain(cluster.metadata, cluster.config, "a0")
        acknowledged = await append_until(cluster, "c0", lambda: has_members(cluster, "s0", {"b0", "c0", "s0"}))
        await wait_until(lambda: cluster.services["a0"].get_status().state == "spare")
        await cluster.stop("a0", "b0")
        await cluster.append("s0", b"written by the spare")
        assert set(await cluster.read_payloads("s0")) == PAYLOADS | acknowledged | {b"written by the spare"}


async def test_draining_without_a_spare_is_refused(cluster):
    with pytest.raises(InvalidInputError, match="no spare"):
        await request_drain(cluster.metadata, cluster.config, "a0")
    assert not (await fetch_node_record(cluster.metadata, "a0")).is_drain_requested
