"""K73: on a congested disk, the writer's own copy yields to the two that commit an entry, for a bounded time."""

import math

import pytest

from gridtwin.log import write_pacing
from gridtwin.log.budget import CHUNK_BYTES
from gridtwin.log.write_pacing import MAX_BACKLOG_AGE_S, MAX_BACKLOG_BYTES, MAX_COMMIT_TIMEOUT_S, Backlog, WritePacer
from tests.log.harness import TIMEOUT_S, LogCluster, wait_until
from tests.log.test_stalled_disk import STORM_ENTRY_BYTES, stall_disk, wait_for_storing_peers

NOW_S = 100.0
AT_ONCE = (0.0, math.inf)
NEW_ENTRY = Backlog(STORM_ENTRY_BYTES, NOW_S, False, NOW_S)
COMMITTED_BACKLOG = Backlog(32 << 20, NOW_S - 1.0, True, math.inf)


def create_pacer(*durations_s, end_s=NOW_S - 1.0):
    pacer = WritePacer()
    for duration_s in durations_s:
        pacer.record_write(duration_s, end_s)
    return pacer


@pytest.mark.parametrize("durations_s", [(), (0.001, 0.05, 0.05), (0.2, 0.3, 0.3, 0.3), (0.001, 2.0, *[0.001] * 3)])
def test_a_disk_at_its_usual_latency_gets_each_entry_at_once(durations_s):
    assert create_pacer(*durations_s).plan_write(NEW_ENTRY, NOW_S) == AT_ONCE


def test_a_congested_disk_gets_committed_entries_in_pieces_with_pauses():
    pacer = create_pacer(0.001, 0.03, 0.03, 0.03, end_s=NOW_S - 0.01)
    assert pacer.plan_write(NEW_ENTRY, NOW_S + 0.03).delay_s > 0
    assert pacer.plan_write(COMMITTED_BACKLOG, NOW_S).delay_s > 0
    assert pacer.plan_write(COMMITTED_BACKLOG, NOW_S + 0.03) == (0.0, 1 << 20)
    assert pacer.plan_write(COMMITTED_BACKLOG._replace(payload_bytes=1 << 20), NOW_S + 0.03) == (0.0, CHUNK_BYTES)


@pytest.mark.parametrize(
    "change",
    [
        {"payload_bytes": 4096},
        {"payload_bytes": MAX_BACKLOG_BYTES + 1},
        {"oldest_s": NOW_S - 1.01 * MAX_BACKLOG_AGE_S},
        {"awaited_since_s": NOW_S - 1.01 * MAX_COMMIT_TIMEOUT_S},
    ],
)
def test_a_backlog_that_is_small_large_old_or_awaited_is_written_at_once(change):
    assert create_pacer(0.001, 0.5).plan_write(COMMITTED_BACKLOG._replace(**change), NOW_S) == AT_ONCE


def test_after_a_stall_the_peers_get_the_disk_first():
    backlog = Backlog(10 << 20, NOW_S - 0.5, False, NOW_S - 0.5)
    pacer = create_pacer(0.001, 0.5, end_s=NOW_S)
    assert pacer.plan_write(backlog, NOW_S + MAX_COMMIT_TIMEOUT_S / 2).delay_s > 0
    assert pacer.plan_write(backlog, NOW_S + 1.01 * MAX_COMMIT_TIMEOUT_S) == AT_ONCE


@pytest.fixture
async def congested_cluster(tmp_path, monkeypatch):
    monkeypatch.setattr(WritePacer, "is_congested", True)
    monkeypatch.setattr("gridtwin.log.core.RESPONSIVE_HEARTBEAT_COUNT", math.inf)
    async with LogCluster(tmp_path, limits={"contact_timeout_s": TIMEOUT_S}) as cluster:
        await wait_for_storing_peers(cluster)
        yield cluster


async def test_a_congested_writer_stores_each_entry_after_its_commit(congested_cluster, monkeypatch):
    for name in ("MIN_COMMIT_TIMEOUT_S", "MAX_COMMIT_TIMEOUT_S", "MAX_BACKLOG_AGE_S"):
        monkeypatch.setattr(write_pacing, name, TIMEOUT_S)
    writer, were_committed = congested_cluster["a0"], []
    write_entries = writer.store.write_entries

    def record_write(entries):
        were_committed.append(writer.core.streams[entries[0].stream_id].committed_count > entries[0].index)
        write_entries(entries)

    writer.store.write_entries = record_write
    payloads = [b"%d" % index + bytes(STORM_ENTRY_BYTES) for index in range(5)]
    for payload in payloads:
        await congested_cluster.append("a0", payload)
    assert await congested_cluster.read_payloads("a0") == payloads
    assert were_committed == [True] * len(payloads)


async def test_a_congested_writer_takes_over_from_a_stalled_peer(congested_cluster, monkeypatch):
    monkeypatch.setattr(write_pacing, "MAX_BACKLOG_AGE_S", math.inf)
    writer = congested_cluster["a0"]
    with stall_disk(congested_cluster["c0"]):
        for _ in range(3):
            entry_id = await congested_cluster.append("a0", bytes(STORM_ENTRY_BYTES))
        stream = writer.core.streams[entry_id.stream_id]
        await wait_until(lambda: stream.durable_count > entry_id.index)
        assert not writer.core.can_peers_commit(stream, entry_id.index, 0.0)


async def test_a_writer_does_not_wait_for_two_peers_in_one_failure_domain(tmp_path, monkeypatch):
    monkeypatch.setattr("gridtwin.log.core.RESPONSIVE_HEARTBEAT_COUNT", math.inf)
    cluster = LogCluster(tmp_path)
    cluster.failure_domains = {"a0": "east", "b0": "west", "c0": "west"}
    async with cluster:
        await wait_for_storing_peers(cluster)
        for name, can_wait in (("a0", False), ("b0", True)):
            core, entry_id = cluster[name].core, await cluster.append(name, b"reading")
            assert core.can_peers_commit(core.streams[entry_id.stream_id], 0, 0.0) == can_wait
