"""Appending, reading and restarting, on real sockets and files."""

import asyncio
import os
import threading
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from gridtwin.errors import InvalidInputError, UnavailableError
from gridtwin.log.blobs import PUT_CHANNEL, PutBlob
from gridtwin.log.client import MIN_RETURN_DELAY_S, STANDBY_INTERVAL_S
from gridtwin.log.cuts import CUT_HEADER, CUT_ITEM, MAX_LISTED_STREAM_COUNT
from gridtwin.log.entries import MAX_PAYLOAD_BYTES, StreamKind
from gridtwin.log.messages import LogFetch, LogStatus
from gridtwin.log.replica import BULK_FETCH_ENTRY_COUNT
from gridtwin.log.segment import RECORD_VERSION
from tests.log.harness import TIMEOUT_S, LogCluster, retry_call, wait_until

NAMES = ("a0", "b0", "c0")


@pytest.fixture
async def cluster(tmp_path):
    async with LogCluster(tmp_path, segment_bytes=20_000) as cluster:
        yield cluster


async def test_every_replica_shows_every_acknowledged_entry_once(cluster):
    payloads = [os.urandom(size) for size in (0, 1, 4036, 4037, 70_000, 5_000_000)]
    entry_ids = [await cluster.append(NAMES[index % 3], payload) for index, payload in enumerate(payloads)]
    for name in NAMES:
        assert set(await cluster.read_payloads(name)) == set(payloads)
        positions = [(entry.stream_id, entry.index) for entry in cluster.delivered[name]]
        assert len(positions) == len(set(positions))
        assert {(item.stream_id, item.index) for item in entry_ids} <= set(positions)


async def test_a_cut_selects_the_same_entries_on_every_replica_after_later_appends(cluster):
    await cluster.append("a0", b"early live")
    await cluster.append("b0", b"early replay", kind=StreamKind.REPLAY)
    cut = await cluster["c0"].wait_until_complete(60)
    await cluster.append("a0", b"late")
    await cluster.stop(*NAMES)
    await cluster.start(*NAMES)
    for name in NAMES:
        assert await cluster.read_payloads(name, cut) == [b"early live", b"early replay"]
        assert await cluster.read_payloads(name, b"") == []


async def test_scan_selects_by_event_time_in_open_and_sealed_segments(cluster):
    intervals = {b"%d" % start: (start, start + span) for start, span in [(10, 0), (20, 5), (30, 10**9), (10**15, 3)]}
    for payload, (start_us, end_us) in intervals.items():
        await cluster.append("a0", payload, start_us, max_event_us=end_us)
        if payload != b"%d" % 10**15:
            await cluster.wait_until_replicated(*NAMES)
            await cluster.seal("b0")
    for start_us, end_us in [(0, 9), (10, 10), (11, 19), (25, 30), (10**9, 10**15), (10**15 + 3, 2**70)]:
        expected = sorted(key for key, (low, high) in intervals.items() if low <= end_us and high >= start_us)
        assert await cluster.read_payloads("b0", None, start_us, end_us) == expected


async def test_cuts_do_not_grow_with_the_number_of_restarts(cluster):
    cuts = []
    for restart_index in range(2 * MAX_LISTED_STREAM_COUNT + 2):
        await cluster.append("a0", b"%02d" % restart_index)
        cuts.append(await cluster["b0"].wait_until_complete(60))
        await cluster.stop("a0")
        await cluster.start("a0")
    for name in NAMES:
        max_bytes = CUT_HEADER.size + MAX_LISTED_STREAM_COUNT * CUT_ITEM.size
        await cluster[name].wait_until_complete(60)
        await wait_until(lambda name=name, max_bytes=max_bytes: len(cluster[name].get_cut()) <= max_bytes)
    for count, cut in enumerate([*cuts[:-1], cluster["a0"].get_cut()], 1):
        assert set(await cluster.read_payloads("c0", cut)) == {b"%02d" % index for index in range(count)}


async def test_a_replica_without_peers_refuses_appends_and_is_not_complete(cluster):
    await cluster.stop("b0", "c0")
    await wait_until(lambda: not cluster["a0"].core.get_storing_statuses(asyncio.get_running_loop().time()))
    assert not cluster["a0"].is_complete(0.5)
    with pytest.raises(UnavailableError, match="reaches no other replica"):
        await cluster["a0"].append(StreamKind.LIVE, b"reading", 0, 0)
    with pytest.raises(UnavailableError, match="has not caught up"):
        await cluster["a0"].wait_until_complete(0.05)


async def test_appends_continue_and_a_replica_restarts_without_the_metadata_store(cluster):
    cluster.metadata.is_available = False
    await cluster.stop("a0")
    await cluster.append("b0", b"first")
    await cluster.start("a0")
    await cluster.append("a0", b"second")
    assert set(await cluster.read_payloads("a0")) == {b"first", b"second"}


async def test_a_stalled_disk_delays_nobody_and_its_queue_is_bounded(tmp_path):
    window_bytes = 100_000
    async with LogCluster(tmp_path, limits={"window_bytes": window_bytes, "queue_bytes": 2 * window_bytes}) as cluster:
        release = threading.Event()
        write_entries = cluster["c0"].store.write_entries
        cluster["c0"].store.write_entries = lambda entries: release.wait() and write_entries(entries)
        payloads = {os.urandom(20_000) for _ in range(100)}
        try:
            for payload in payloads:
                await cluster.append("a0", payload)
            streams = cluster["c0"].core.streams.values()
            assert sum(stream.queued_bytes for stream in streams) <= 4 * window_bytes
        finally:
            release.set()
        assert set(await cluster.read_payloads("c0")) == payloads


async def test_a_lagging_replica_delays_bulk_fetches_but_serves_them(cluster, monkeypatch):
    monkeypatch.setattr("gridtwin.log.replica.BUSY_AGE_S", 0.0)
    monkeypatch.setattr("gridtwin.log.replica.BULK_FETCH_DELAY_S", 3600.0)
    await cluster.stop("c0")
    payloads = [b"%03d" % index for index in range(2 * BULK_FETCH_ENTRY_COUNT)]
    entry_ids = [await cluster.append("a0", payload) for payload in payloads]
    source, served = cluster["a0"], []
    with monkeypatch.context() as patch:
        patch.setattr(source, "is_complete", lambda max_age_s: max_age_s > 0)
        patch.setattr(source, "_start_fetch", served.append)
        requests = [LogFetch("c0", entry_ids[0].stream_id, 0, count) for count in (len(payloads), 1)]
        for request in requests:
            source.handle_message(request)
        assert served == requests[1:]
    monkeypatch.setattr("gridtwin.log.replica.BULK_FETCH_DELAY_S", 0.05)
    await cluster.start("c0")
    assert await cluster.read_payloads("c0") == payloads


async def test_a_tagged_blob_is_hedged_promptly_and_found_by_its_tag(cluster):
    cluster.blobs._put_latency_s = 3600.0
    preferred_name = cluster.client.order_members(0, PUT_CHANNEL)[0].name
    cluster._servers[preferred_name].register(PutBlob, lambda request: asyncio.Event().wait())
    for tag in (7, 9, 8):
        await cluster.blobs.put(b"manifest", TIMEOUT_S, tag=tag)
    assert await retry_call(cluster.blobs.find_highest_tag) == 9


async def test_a_caller_soon_returns_to_its_usual_replica_unless_that_keeps_failing(cluster, monkeypatch):
    client, clock = cluster.client, SimpleNamespace(time_s=0.0)
    monkeypatch.setattr("gridtwin.log.client.time", SimpleNamespace(monotonic=lambda: clock.time_s))
    monkeypatch.setattr("gridtwin.log.client.MAX_PING_DELAY_S", TIMEOUT_S)
    usual_name = client.order_members(0, "test")[0].name

    def refuse_request(request):
        raise UnavailableError("behind")

    for name in NAMES:
        cluster._servers[name].register(PutBlob, refuse_request if name == usual_name else lambda request: 1)
    for delay_s in (min(MIN_RETURN_DELAY_S * 2**count, STANDBY_INTERVAL_S) for count in range(7)):
        assert await client.call(0, PutBlob(b""), int, TIMEOUT_S, channel="test") == 1
        assert client._ping_due_s[0, "test"] == clock.time_s + delay_s
        assert client.order_members(0, "test")[0].name != usual_name
        clock.time_s += delay_s
        await wait_until(lambda: client.order_members(0, "test")[0].name == usual_name)


async def test_a_stalled_replay_write_does_not_delay_live_entries(cluster):
    release = threading.Event()
    for name in NAMES:
        write_entries = cluster[name].store.write_entries
        cluster[name].store.write_entries = lambda entries, write_entries=write_entries: (
            (entries[0].kind != StreamKind.REPLAY or release.wait()) and write_entries(entries)
        )
    try:
        replay = asyncio.ensure_future(cluster.append("a0", b"replay", kind=StreamKind.REPLAY))
        await cluster.append("a0", b"live")
        await retry_call(cluster.blobs.put, b"result")
        await wait_until(lambda: cluster.delivered["b0"])
        assert not replay.done()
    finally:
        release.set()
    await replay


async def test_blobs_survive_the_loss_of_any_replica_and_a_restart(tmp_path):
    async with LogCluster(tmp_path, shard_count=2) as cluster:
        blobs = {await retry_call(cluster.blobs.put, data): data for data in (b"", b"x", os.urandom(300_000))}
        await cluster.wait_until_replicated(*NAMES)
        await cluster.stop(*cluster.services)
        await cluster.start("b0", "c0", "b1", "c1")
        for ref, data in blobs.items():
            assert await retry_call(cluster.blobs.get, ref) == data
        await cluster.stop("b0", "c0")
        assert {(await retry_call(cluster.blobs.put, b"y")).shard for _ in range(5)} == {1}


async def test_blobs_go_to_the_result_shard_whenever_it_has_a_quorum(tmp_path, monkeypatch):
    monkeypatch.setattr("gridtwin.log.blobs.MIN_HEDGE_DELAY_S", 60.0)
    monkeypatch.setattr("gridtwin.log.blobs.FALLBACK_DURATION_S", 0.0)
    async with LogCluster(tmp_path, shard_count=2, result_shard_count=1) as cluster:

        async def wait_for_result_shard():
            async with asyncio.timeout(60):
                while (await retry_call(cluster.blobs.put, b"x")).shard != 2:
                    await asyncio.sleep(0.01)

        await wait_for_result_shard()
        await cluster.stop("a2", "b2", "c2")
        ref = await retry_call(cluster.blobs.put, b"y")
        assert ref.shard in (0, 1)
        await cluster.start("a2", "b2", "c2")
        await wait_for_result_shard()
        assert await retry_call(cluster.blobs.get, ref) == b"y"


async def test_oversized_payloads_and_malformed_cuts_are_rejected(cluster):
    with pytest.raises(InvalidInputError, match=f"at most {MAX_PAYLOAD_BYTES}"):
        await cluster["a0"].append(StreamKind.LIVE, bytes(MAX_PAYLOAD_BYTES + 1), 0, 0)
    with pytest.raises(InvalidInputError, match=f"at most {MAX_PAYLOAD_BYTES}"):
        await cluster.blobs.put(bytes(MAX_PAYLOAD_BYTES + 1))
    with pytest.raises(InvalidInputError, match="not a version 1 cut"):
        cluster["a0"].contains_cut(b"\x01\x02")
    unknown_cut = CUT_HEADER.pack(1, 7, 0)
    assert not cluster["a0"].contains_cut(unknown_cut)
    with pytest.raises(UnavailableError, match="does not contain"):
        cluster["a0"].scan_entries(0, 1, unknown_cut)


async def test_a_member_of_an_earlier_release_gets_no_entries_once_all_had_this_one(tmp_path, monkeypatch):
    async with LogCluster(tmp_path) as cluster:
        await wait_until(lambda: all(cluster[name].stored_record_version == RECORD_VERSION for name in NAMES))
        replica, send_message = cluster["c0"], cluster["c0"]._send_message

        def send_as_earlier_release(name, message):
            send_message(name, replace(message, record_version=3) if isinstance(message, LogStatus) else message)

        monkeypatch.setattr(replica, "_send_message", send_as_earlier_release)
        await wait_until(lambda: all(cluster[name].get_common_record_version() == 3 for name in ("a0", "b0")))
        entry_id = await cluster.append("a0", b"reading", 1)
        await wait_until(lambda: entry_id.stream_id in replica.core.streams)
        await asyncio.sleep(0.3)
        assert replica.core.streams[entry_id.stream_id].received_count == 0
        monkeypatch.undo()
        await cluster.wait_until_replicated(*NAMES)
