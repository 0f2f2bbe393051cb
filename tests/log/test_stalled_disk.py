"""K73: one replica's disk stalls, and that replica still takes appends and feeds the live estimate."""

import asyncio
import contextlib
import errno
import threading
import time

import pytest

from gridtwin.errors import UnavailableError
from gridtwin.log.catalog import MAX_TIME_US
from gridtwin.log.cuts import encode_cut
from gridtwin.log.entries import StreamKind
from tests.log.harness import TIMEOUT_S, LogCluster, wait_until

STORM_ENTRY_BYTES = 450_000
STALL_ENTRY_COUNT = 100
"""One shard's entries in 2 s of the storm."""


async def wait_for_storing_peers(cluster):
    cores = [service.replica.core for service in cluster.services.values()]
    await wait_until(lambda: all(len(core.get_storing_statuses(time.monotonic())) == 2 for core in cores))


@pytest.fixture
async def cluster(tmp_path):
    async with LogCluster(tmp_path, limits={"contact_timeout_s": TIMEOUT_S}) as cluster:
        await wait_for_storing_peers(cluster)
        yield cluster


@contextlib.contextmanager
def stall_disk(replica, error=None):
    """On exit the waiting write continues, or fails with `error`. It yields an event for the start of that write."""
    is_started, is_released, write_entries = threading.Event(), threading.Event(), replica.store.write_entries

    def write_entries_late(entries):
        is_started.set()
        is_released.wait()
        if error is not None:
            raise error
        write_entries(entries)

    replica.store.write_entries = write_entries_late
    try:
        yield is_started
    finally:
        replica.store.write_entries = write_entries
        is_released.set()


def get_cut(entry_id):
    return encode_cut(None, {entry_id.stream_id: entry_id.index + 1})


async def wait_for_receipts(core, stream_id, count):
    """Peers report them with their heartbeats, which the test's appends could otherwise outrun."""
    stream = core.streams[stream_id]
    await wait_until(lambda: all(peer.get_received_count(stream) >= count for peer in core.peers.values()))


def scan_payloads(replica, cut, start_us=0, start_counts=None):
    return sorted(item.payload for item in replica.scan_entries(start_us, MAX_TIME_US, cut, start_counts=start_counts))


@pytest.mark.parametrize("stalled_name", ["a0", "c0"], ids=["writer", "follower"])
async def test_a_replica_follows_the_storm_while_its_disk_stalls_for_two_seconds(cluster, stalled_name):
    payloads = [b"%03d" % index + bytes(STORM_ENTRY_BYTES) for index in range(STALL_ENTRY_COUNT)]
    replica, delivered = cluster[stalled_name], cluster.delivered[stalled_name]
    with stall_disk(replica):
        for count, payload in enumerate(payloads, 1):
            entry_id = await cluster.append("a0", payload)
            await replica.wait_for_cut(get_cut(entry_id), TIMEOUT_S)
            assert len(delivered) == count
            await wait_for_receipts(cluster["a0"].core, entry_id.stream_id, count - 20)
        assert (entry_id.index, replica.core.streams[entry_id.stream_id].durable_count) == (len(payloads) - 1, 0)
        appended_s = time.monotonic()
        await wait_until(lambda: replica.core.live_completeness.complete_s > appended_s)
        await wait_until(lambda: replica.core.readings_completeness.complete_s > appended_s)
    assert await cluster.read_payloads(stalled_name) == [entry.payload for entry in delivered] == payloads
    await cluster.wait_until_replicated("a0", "b0", "c0")
    assert not replica._publisher._entries


async def test_an_entry_on_one_disk_is_delivered_nowhere(cluster):
    with stall_disk(cluster["b0"]), stall_disk(cluster["c0"]):
        acknowledgement = cluster["a0"].append(StreamKind.LIVE, b"reading", 0, 0)
        for name in ("b0", "c0"):
            streams = cluster[name].core.streams.values()
            await wait_until(lambda streams=streams: any(item.peer_counts.get("a0") for item in streams))
        assert not any(cluster.delivered.values())
    await asyncio.wait([acknowledgement])
    await wait_until(lambda: all(cluster.delivered.values()))


@pytest.mark.parametrize("kind", [StreamKind.LIVE, StreamKind.REPLAY])
async def test_a_scan_includes_the_entries_that_wait_for_the_disk(cluster, kind):
    replica = cluster["c0"]
    await replica.wait_for_stored_cut(get_cut(await cluster.append("a0", b"0", 0, kind)), TIMEOUT_S)
    with stall_disk(replica):
        entry_ids = [await cluster.append("a0", b"%d" % time_us, time_us, kind) for time_us in (1, 2, 3)]
        await replica.wait_for_cut(get_cut(entry_ids[-1]), TIMEOUT_S)
        cut = get_cut(entry_ids[1])
        assert scan_payloads(replica, cut) == [b"0", b"1", b"2"]
        assert scan_payloads(replica, cut, start_us=2) == [b"2"]
        assert scan_payloads(replica, cut, start_counts={entry_ids[0].stream_id: 2}) == [b"2"]
        with pytest.raises(UnavailableError, match="has not synced"):
            await replica.wait_for_stored_cut(cut, 0.0)
    await replica.wait_for_stored_cut(cut, TIMEOUT_S)
    assert scan_payloads(replica, cut) == [b"0", b"1", b"2"]


async def test_entries_whose_write_fails_after_their_delivery_are_stored_later_and_delivered_once(cluster):
    replica, payloads = cluster["c0"], [b"0", b"1", b"2"]
    with stall_disk(replica, OSError(errno.EIO, "the disk has failed")) as is_started:
        entry_ids = [await cluster.append("a0", payload) for payload in payloads[:2]]
        await replica.wait_for_cut(cut := get_cut(entry_ids[-1]), TIMEOUT_S)
        await wait_until(is_started.is_set)
    await wait_until(lambda: replica.core._write_retry_s > 0)
    assert scan_payloads(replica, cut) == payloads[:2]
    await cluster.append("a0", payloads[2])
    assert await cluster.read_payloads("c0") == [entry.payload for entry in cluster.delivered["c0"]] == payloads


async def test_a_writer_blames_the_disks_only_while_both_peers_answer_and_have_its_entry(cluster):
    writer = cluster["a0"]
    await cluster.append("a0", b"committed")
    assert not writer.is_waiting_for_disks()
    with stall_disk(cluster["b0"]), stall_disk(cluster["c0"]):
        acknowledgement = writer.append(StreamKind.LIVE, b"reading", 0, 0)
        assert not writer.is_waiting_for_disks()
        await wait_until(writer.is_waiting_for_disks)
        cluster["c0"].core.handle_message = lambda *_: None
        await wait_until(lambda: time.monotonic() - writer.core.peers["c0"].contact_s > 0.2)
        assert not writer.is_waiting_for_disks()
    await asyncio.wait([acknowledgement])
