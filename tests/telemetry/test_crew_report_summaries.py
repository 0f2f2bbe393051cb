"""A real replica's summaries of watched readings, from its recent entries and from the log."""

import asyncio
import itertools
import random
import threading

import pytest

from gridtwin.log.cuts import encode_cut
from gridtwin.log.entries import EntryId, StreamKind
from gridtwin.model.sensors import Quality
from gridtwin.telemetry.crew_reports.client import is_known_superset
from gridtwin.telemetry.crew_reports.core import Cursor, ReadingKind
from gridtwin.telemetry.crew_reports.messages import SummaryRequest
from gridtwin.telemetry.crew_reports.service import MAX_RUNNING_SCANS, SummaryService
from gridtwin.telemetry.crew_reports.spans import MAX_SPAN_COUNT, merge_spans, subtract_spans
from gridtwin.telemetry.crew_reports.summaries import MAX_SPANS_PER_GROUP
from gridtwin.telemetry.crew_reports.watches import WIRE_INDEX_BITS
from tests.log.harness import LogCluster, wait_until
from tests.polling import TIMEOUT_S
from tests.telemetry.support import CLOSED, NOW_US, OPEN, create_payload, get_gateway, get_time_us, get_wire_index

ANALOG_GROUP, STATUS_GROUP = 0, 1


class Node:
    def __init__(self, cluster):
        self.cluster, self.replica, self.time_s, self.scan_count = cluster, cluster["a0"], -10, 0
        self.restart_service()
        self.replica.add_listener(lambda entry: self.service.add_entry(entry))

    def restart_service(self):
        self.service = SummaryService(
            self.replica, lambda: get_time_us(self.time_s), lambda _: None, self.count_scan, lambda entries: entries
        )

    def count_scan(self, _):
        self.scan_count += 1

    async def append_readings(self, *readings, kind=StreamKind.LIVE):
        """Return once the replica shows them. Its two peers can commit an entry before it has synced it."""
        payload, times_us = (
            create_payload("gw-far", readings, arrival_s=self.time_s),
            [get_time_us(r[1]) for r in readings],
        )
        entry_id = await self.cluster.append("a0", payload, min(times_us), kind, max_event_us=max(times_us))
        await wait_until(lambda: self.replica.contains_cut(encode_cut(None, {entry_id.stream_id: entry_id.index + 1})))

    async def summarize(self, start, as_of_s, *arguments):
        """Return the next cursor, and the spans with times in seconds."""
        self.time_s = max(self.time_s, as_of_s)
        addresses = [
            get_gateway("gw-far") << WIRE_INDEX_BITS | get_wire_index(name) for name in ("v-far", "cb-periodic")
        ]
        groups, times_us = [ANALOG_GROUP, STATUS_GROUP], (get_time_us(-1000), start, get_time_us(as_of_s))
        summary = await self.service.summarize_readings(SummaryRequest(addresses, groups, *times_us, *arguments))
        spans = [(*span[:2], *((time_us - NOW_US) / 1e6 for time_us in span[2:])) for span in summary.spans]
        return Cursor(summary.cut, get_time_us(as_of_s)), spans


@pytest.fixture
async def node(tmp_path):
    async with LogCluster(tmp_path) as cluster:
        yield Node(cluster)


@pytest.mark.parametrize("is_restarted", [False, True])
async def test_a_summary_has_each_watched_reading_once_at_its_time(node, is_restarted):
    cursor, _ = await node.summarize(Cursor(None, get_time_us(-1)), 0)
    await node.append_readings(("cb-periodic", -1500, OPEN), kind=StreamKind.REPLAY)
    await node.append_readings(("cb-periodic", -500, CLOSED), ("q-scanned", -500, 1.0), kind=StreamKind.REPLAY)
    await node.append_readings(("v-far", 0.25, 1.0), ("v-far", 0.75, 1.0), ("cb-periodic", 0.25, OPEN, Quality.INVALID))
    await node.append_readings(("cb-periodic", 900, OPEN))
    summaries = []
    for as_of_s in (0.5, 1, 1.5):
        if is_restarted:
            node.restart_service()
        cursor, spans = await node.summarize(cursor, as_of_s)
        summaries.append(spans)
    assert summaries[0] == [
        (ANALOG_GROUP, ReadingKind.ANALOG, 0.25, 0.25),
        (STATUS_GROUP, ReadingKind.VOID, 0.25, 0.25),
        (STATUS_GROUP, ReadingKind.VOID, 900, 900),
        (STATUS_GROUP, ReadingKind.CLOSED, -500, -500),
    ]
    assert summaries[1:] == [[(ANALOG_GROUP, ReadingKind.ANALOG, 0.75, 0.75)], []]
    assert node.scan_count == 3 * is_restarted


async def test_an_entry_that_a_catch_up_has_omitted_is_read_from_the_log(node, monkeypatch):
    cursor, _ = await node.summarize(Cursor(None, get_time_us(-1)), 0)
    monkeypatch.setattr(node.replica._publisher, "listeners", [])
    await node.append_readings(("cb-periodic", -500, CLOSED))
    assert (await node.summarize(cursor, 1))[1] == [(STATUS_GROUP, ReadingKind.CLOSED, -500, -500)]


async def test_a_past_summary_ends_at_its_cut(node):
    await node.append_readings(("v-far", -500, 1.0))
    cut = node.replica.get_cut()
    await node.append_readings(("v-far", -400, 1.0))
    cursor, spans = await node.summarize(Cursor(b"", get_time_us(-1000)), 0, cut, True)
    assert (cursor.cut, spans) == (cut, [(ANALOG_GROUP, ReadingKind.ANALOG, -500, -500)])


async def test_a_cursor_whose_checkpoint_is_lost_gets_every_reading_again(node):
    await node.append_readings(("cb-periodic", -500, CLOSED))
    _, spans = await node.summarize(Cursor(encode_cut(EntryId(7, 0), {}), get_time_us(0)), 1)
    assert spans == [(STATUS_GROUP, ReadingKind.CLOSED, -500, -500)]


async def test_a_long_summary_is_bounded_and_covers_every_reading(node):
    times_s = list(itertools.accumulate(random.Random(1).choices([3, 4, 5], k=200), initial=-999))
    await node.append_readings(*(("v-far", time_s, 1.0) for time_s in times_s))
    _, spans = await node.summarize(Cursor(None, get_time_us(-1000)), 0)
    assert len(spans) <= 2 * MAX_SPANS_PER_GROUP
    assert all(any(span[2] <= time_s <= span[3] for span in spans) for time_s in times_s)


def test_a_cut_is_a_known_superset_only_with_the_same_checkpoint():
    first, second = EntryId(3, 0), EntryId(3, 1)
    assert is_known_superset(encode_cut(first, {4: 2, 8: 1}), encode_cut(first, {4: 1}))
    assert not is_known_superset(encode_cut(first, {4: 2}), encode_cut(first, {4: 1, 8: 1}))
    assert not is_known_superset(encode_cut(second, {4: 2}), encode_cut(first, {4: 1}))


@pytest.mark.parametrize("seed", range(20))
def test_spans_lose_no_time_in_a_union_and_exactly_the_removed_ones_in_a_difference(seed):
    generator = random.Random(seed)
    added, removed = (
        [(start, start + generator.randrange(5)) for start in generator.sample(range(300), 30)] for _ in "ab"
    )

    def list_times(spans):
        return {time for first, last in spans for time in range(first, last + 1)}

    merged = merge_spans(added)
    assert len(merged) <= MAX_SPAN_COUNT
    assert list_times(merged) >= list_times(added)
    assert list_times(subtract_spans(merged, removed)) == list_times(merged) - list_times(removed)


async def test_paced_scans_of_past_states_do_not_delay_a_live_summary(node):
    cursor, _ = await node.summarize(Cursor(b"", get_time_us(-1)), 0)
    await node.append_readings(("v-far", 0.5, 1.0))
    node.restart_service()
    is_released, paced_scans = threading.Event(), []

    def pace_entries(entries):
        paced_scans.append(entries)
        is_released.wait()
        return entries

    node.service._pace_entries, cut = pace_entries, node.replica.get_cut()
    tasks = [asyncio.create_task(node.summarize(cursor, 1, cut, True)) for _ in range(MAX_RUNNING_SCANS)]
    try:
        await wait_until(lambda: len(paced_scans) == MAX_RUNNING_SCANS)
        scan_count = node.scan_count
        assert (await asyncio.wait_for(node.summarize(cursor, 1), TIMEOUT_S))[1]
        assert node.scan_count == scan_count + 1
    finally:
        is_released.set()
        await asyncio.gather(*tasks)
