"""Reduces log entries to the event times of the watched readings, and keeps the newest entries at hand for that."""

import itertools
from collections import deque
from collections.abc import Iterable, Mapping

import numpy as np

from gridtwin.arrays import ByteArray, Int64Array, RecordArray
from gridtwin.jit import compile_kernel
from gridtwin.log.entries import Entry
from gridtwin.model.sensors import Quality
from gridtwin.protocol.batch import HEADER_DTYPE, HEADER_SIZE, MAX_CLOCK_LEAD_US
from gridtwin.protocol.overrides import is_override
from gridtwin.protocol.packing import create_scratch, decode_readings
from gridtwin.telemetry.crew_reports.core import Cursor, ReadingKind
from gridtwin.telemetry.crew_reports.messages import SummaryRequest
from gridtwin.telemetry.crew_reports.watches import WIRE_INDEX_BITS

MIN_GAP_US = 2_000_000
"""Readings of one group and kind that are closer form one span."""
MAX_SPANS_PER_GROUP = 64
"""On average. With more, the gap grows."""
MAX_UNMERGED_COUNT = 1 << 16
RETENTION_US = 3_000_000
MAX_RETAINED_BYTES = 64 << 20
IDLE_TIMEOUT_US = 10_000_000

_FUTURE = int(Quality.FUTURE)
_VOID, _OPEN, _CLOSED, _ANALOG = map(int, ReadingKind)


class SummaryBuilder:
    def __init__(self, request: SummaryRequest, scratch: RecordArray | None = None) -> None:
        self._request = request
        self._points = np.array(sorted(zip(request.addresses, request.groups, strict=True)), np.int64).reshape(-1, 2)
        self._scratch = create_scratch() if scratch is None else scratch
        self._chunks: list[Int64Array] = []
        self._row_count = 0

    def add_entries(self, entries: Iterable[Entry], start_counts: Mapping[int, int] | None) -> None:
        """Of an entry within `start_counts`, only the readings after the start's as-of time are new."""
        request = self._request
        for entry in entries:
            if is_override(entry.payload):
                continue
            is_new = start_counts is not None and entry.index >= start_counts.get(entry.stream_id, 0)
            after_us = request.min_time_us if is_new else max(request.start.as_of_us, request.min_time_us)
            payload, has_future = np.frombuffer(entry.payload, np.uint8), is_new and not request.is_past
            rows = _select_rows(payload, self._points, after_us, request.as_of_us, has_future, self._scratch)
            if len(rows):
                self._chunks.append(rows)
                self._row_count += len(rows)
            if self._row_count > MAX_UNMERGED_COUNT:
                self._chunks, self._row_count = [self._merge_chunks()], 0

    def list_spans(self) -> list[tuple[int, int, int, int]]:
        return list(map(tuple, self._merge_chunks().tolist())) if self._chunks else []

    def _merge_chunks(self) -> Int64Array:
        rows = np.concatenate(self._chunks)
        rows, gap_us = rows[np.lexsort(rows.T[2::-1])], MIN_GAP_US
        if self._request.lists_times:
            return rows[: _merge_rows(rows, 0)]
        while len(rows := rows[: _merge_rows(rows, gap_us)]) > MAX_SPANS_PER_GROUP * len(set(self._request.groups)):
            gap_us *= 4
        return rows


@compile_kernel
def _select_rows(
    payload: ByteArray, points: Int64Array, after_us: int, until_us: int, has_future: bool, scratch: RecordArray
) -> Int64Array:
    """Return a row of `ReadingSummary.spans` for each reading of `points` with a time in (after_us, until_us].

    With `has_future`, those that are marked FUTURE count whatever their time, since it may never come.
    """
    addresses, rows = points[:, 0], np.empty((16, 4), np.int64)
    count = end = 0
    while end < len(payload):
        header = payload[end : end + HEADER_SIZE].view(HEADER_DTYPE)[0]
        start, end = end, end + header["size"]
        gateway_address = np.int64(header["gateway_index"]) << WIRE_INDEX_BITS
        first = np.searchsorted(addresses, gateway_address)
        if first == len(addresses) or addresses[first] >> WIRE_INDEX_BITS != header["gateway_index"]:
            continue
        for reading in scratch[: decode_readings(payload, start, scratch)]:
            time_us, quality = header["base_time_us"] + (reading["stamp"] >> 8), reading["stamp"] & 0xFF
            if time_us <= after_us or (time_us > until_us and not (has_future and quality & _FUTURE)):
                continue
            address, value = gateway_address + reading["wire_index"], reading["value"]
            index = np.searchsorted(addresses, address)
            while index < len(addresses) and addresses[index] == address:
                kind = _VOID if quality else _ANALOG
                if points[index, 1] & 1:
                    kind = int(value) if quality == 0 and _OPEN <= value <= _CLOSED else _VOID
                if count == len(rows):
                    rows = np.concatenate((rows, rows))
                rows[count, 0], rows[count, 1], rows[count, 2], rows[count, 3] = (
                    points[index, 1],
                    kind,
                    time_us,
                    time_us,
                )
                count, index = count + 1, index + 1
    return rows[:count]


@compile_kernel
def _merge_rows(rows: Int64Array, gap_us: int) -> int:
    """Merge the ascending `rows` in place, and return their new count."""
    count = 0
    for index in range(len(rows)):
        row, last = rows[index], rows[max(count - 1, 0)]
        if count and row[0] == last[0] and row[1] == last[1] and row[2] - last[3] <= gap_us:
            last[3] = max(last[3], row[3])
        else:
            for column in range(4):
                rows[count, column] = row[column]
            count += 1
    return count


class RecentEntries:
    """A replica's newest entries, while summaries are requested. It reads no clock and does no I/O."""

    def __init__(self, now_us: int) -> None:
        self._entries: deque[tuple[int, Entry]] = deque()
        """With their arrival times."""
        self._byte_count = 0
        self._used_until_us = 0
        self._horizon_us = now_us + 2 * MAX_CLOCK_LEAD_US
        """The other entries have no later reading that is not marked FUTURE."""

    def add_entry(self, entry: Entry, now_us: int) -> None:
        self._entries.append((now_us, entry))
        self._byte_count += len(entry.payload)
        is_used = 0 < self._used_until_us - now_us <= IDLE_TIMEOUT_US
        while self._entries and not (
            is_used and self._byte_count <= MAX_RETAINED_BYTES and self._entries[0][0] >= now_us - RETENTION_US
        ):
            arrived_us, dropped = self._entries.popleft()
            self._byte_count -= len(dropped.payload)
            if not is_override(dropped.payload):
                newest_us = min(dropped.max_event_us, arrived_us + 2 * MAX_CLOCK_LEAD_US)
                self._horizon_us = min(max(self._horizon_us, newest_us), now_us + 2 * MAX_CLOCK_LEAD_US)

    def select_entries(
        self, start: Cursor, start_counts: Mapping[int, int] | None, counts: Mapping[int, int], now_us: int
    ) -> list[Entry] | None:
        """Return the entries of the replica's cut, `counts`, that can be new since `start`; None if any is missing."""
        self._used_until_us = now_us + IDLE_TIMEOUT_US
        if start.as_of_us < self._horizon_us:
            return None
        entries = [entry for _, entry in self._entries]
        if start_counts is None:
            return [entry for entry in entries if entry.max_event_us > start.as_of_us]
        is_new = [entry.index >= start_counts.get(entry.stream_id, 0) for entry in entries]
        if sum(is_new) != sum(max(count - start_counts.get(key, 0), 0) for key, count in counts.items()):
            return None
        is_selected = (new or entry.max_event_us > start.as_of_us for new, entry in zip(is_new, entries, strict=True))
        return list(itertools.compress(entries, is_selected))


def warm_up_kernels() -> None:
    builder = SummaryBuilder(SummaryRequest([0], [0], 0, Cursor(None, 0), 0))
    builder.add_entries([Entry(0, 0, 0, 0, b"")], None)
    _merge_rows(np.zeros((0, 4), np.int64), 0)
