"""A cache of summaries of dense segments, from which a past table is built without reading most of the log.

A summary replaces its segment for whole periods before the as-of time. For the period that contains that time, it lists
the byte ranges of the segment's file that have to be read. Summaries are unnamed temporary files, so they end with the
scanner process.
"""

import contextlib
import itertools
import os
import shutil
import tempfile
import time
from collections import OrderedDict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from typing import IO, NamedTuple

import numpy as np
from xxhash import xxh3_64_intdigest

from gridtwin.arrays import RecordArray
from gridtwin.history import summary_kernels as kernels
from gridtwin.history.log_view import LogView
from gridtwin.log.entries import Entry, StreamKind, get_stream_kind
from gridtwin.log.segment import HEADER_BYTES, Segment, SegmentFormat
from gridtwin.model.sensors import MAX_READING_AGE_US
from gridtwin.protocol.batch import HEADER_DTYPE, HEADER_SIZE, MAX_CLOCK_LEAD_US
from gridtwin.telemetry.columns import get_array_bytes
from gridtwin.telemetry.layout import BUCKET_SHIFT, TableLayout
from gridtwin.telemetry.overrides import is_override
from gridtwin.telemetry.table import LOOKBACK_US

MAX_CACHE_BYTES = 2 << 30
MAX_FREE_SPACE_FRACTION = 0.1
MAX_SUMMARY_COUNT = 1024
JOINED_PAYLOAD_BYTES = 256 << 10
MAX_IDLE_S = 900.0
MAX_SEGMENT_SPAN_US = 20_000_000
MIN_SEGMENT_BYTES = 8 << 20
"""A segment that is smaller, or took longer to fill, is cheap to read and hardly shrinks."""

SPAN_DTYPE = np.dtype(
    [("entry_index", "<i4"), ("size", "<i4"), ("offset", "<i8"), ("periods", "<i8"), ("checksum", "<u8")]
)
"""Consecutive batches of one entry that have readings in the same periods, as a byte range of the raw file."""


class Section(NamedTuple):
    offset: int
    size: int
    checksum: int


def _read_section(descriptor: int, offset: int, size: int, checksum: int) -> bytes:
    data = os.pread(descriptor, size, offset)
    if xxh3_64_intdigest(data) != checksum:
        raise OSError(f"{size} bytes at offset={offset} fail their checksum")
    return data


@dataclass
class Summary:
    file: IO[bytes]
    first_period: int
    size_bytes: int = 0
    used_at_s: float = 0.0
    override_indexes: list[int] = field(default_factory=list)
    sections: dict[tuple[str, int], Section] = field(default_factory=dict)
    """By name and period."""

    def write_section(self, name: str, period: int, data: memoryview) -> None:
        if len(data):
            self.file.write(data)
            self.sections[name, period] = Section(self.size_bytes, len(data), xxh3_64_intdigest(data))
            self.size_bytes += len(data)

    def read_section(self, name: str, period: int = 0) -> bytes:
        section = self.sections.get((name, period))
        return b"" if section is None else _read_section(self.file.fileno(), *section)


class SummaryCache:
    def __init__(self, layout: TableLayout, view: LogView, areas: list[int], max_bytes: int = MAX_CACHE_BYTES) -> None:
        self._layout = layout
        self._view = view
        self._max_bytes = max_bytes
        self._areas = areas
        self._workspace: kernels.Workspace | None = None
        self._summaries: OrderedDict[tuple[int, int], Summary] = OrderedDict()

    def read_entries(self, segment: Segment, time_us: int, areas: list[int]) -> Iterator[Entry]:
        """Yield entries, newest first, that give the same frames at `time_us` as all of the sealed `segment`."""
        indexes = segment.find_overlapping_indexes(
            time_us - LOOKBACK_US, time_us + MAX_CLOCK_LEAD_US, segment.end_index
        )
        if indexes and (summary := self.prepare_summary(segment)) is not None:
            try:
                yield from self._read_summary(segment, summary, time_us, indexes, areas)
                return
            except OSError:
                # Applying a reading twice changes nothing, so the log itself can take over at any point.
                self._summaries.pop((segment.stream_id, segment.first_index)).file.close()
        yield from self._view.read_segment_backwards(segment, indexes, areas)

    def prepare_summary(self, segment: Segment) -> Summary | None:
        key = (segment.stream_id, segment.first_index)
        if key not in self._summaries:
            if (summary := self._create_summary(segment)) is None:
                return None
            self._summaries[key] = summary
        self._summaries.move_to_end(key)
        self._summaries[key].used_at_s = time.monotonic()
        return self._summaries[key]

    def evict_summaries(self) -> None:
        size_bytes = sum(summary.size_bytes for summary in self._summaries.values())
        free_bytes = shutil.disk_usage(self._view.directory).free
        max_bytes = min(self._max_bytes, MAX_FREE_SPACE_FRACTION * free_bytes)
        for key, summary in list(self._summaries.items()):
            is_full = size_bytes > max_bytes or len(self._summaries) > MAX_SUMMARY_COUNT
            if is_full or summary.used_at_s < time.monotonic() - MAX_IDLE_S:
                size_bytes -= summary.size_bytes
                self._summaries.pop(key).file.close()

    def _read_summary(
        self, segment: Segment, summary: Summary, time_us: int, indexes: list[int], areas: list[int]
    ) -> Iterator[Entry]:
        period, analog_period, status_period = (
            ((time_us - age_us) >> BUCKET_SHIFT) - summary.first_period
            for age_us in (0, MAX_READING_AGE_US, LOOKBACK_US)
        )
        spans = np.frombuffer(summary.read_section("spans"), SPAN_DTYPE)
        is_needed = spans["periods"] == kernels.NOT_SUMMARIZED
        if 0 <= period < kernels.PERIOD_COUNT:
            is_needed |= spans["periods"] >> period & 1 != 0
        yield from self._read_spans(segment, spans[is_needed & np.isin(spans["entry_index"], indexes)], areas)
        overrides = [index for index in summary.override_indexes if index in indexes]
        yield from self._view.read_segment_backwards(segment, overrides, areas)
        keys = [("claims", 0)]
        for earlier in range(min(period, kernels.PERIOD_COUNT) - 1, max(status_period, 0) - 1, -1):
            keys += [("status", earlier), ("analog", earlier)] if earlier >= analog_period else [("status", earlier)]
        yield from _join_payloads(segment, itertools.starmap(summary.read_section, keys))

    def _read_spans(self, segment: Segment, spans: RecordArray, areas: list[int]) -> Iterator[Entry]:
        if len(spans) and segment.format == SegmentFormat.RAW and not segment.is_archived:
            with contextlib.suppress(OSError), self._view.get_sealed_path(segment).open("rb", buffering=0) as file:
                descriptor, sections = file.fileno(), spans[["offset", "size", "checksum"]][::-1].tolist()
                yield from _join_payloads(segment, (_read_section(descriptor, *section) for section in sections))
                return
        yield from self._view.read_segment_backwards(segment, np.unique(spans["entry_index"]).tolist(), areas)

    def _create_summary(self, segment: Segment) -> Summary | None:
        is_raw = segment.format == SegmentFormat.RAW and not segment.is_archived
        if (
            not is_raw
            or get_stream_kind(segment.stream_id) != StreamKind.LIVE
            or segment.file_bytes < MIN_SEGMENT_BYTES
        ):
            return None
        # An override or a wrong clock stretches the bounds of a few entries.
        oldest_us, newest_us = np.percentile([item.max_event_us for item in segment.locations], [5, 95], method="lower")
        if newest_us - oldest_us > MAX_SEGMENT_SPAN_US:
            return None
        first_period = (int(newest_us + 2 * MAX_CLOCK_LEAD_US) >> BUCKET_SHIFT) + 1 - kernels.PERIOD_COUNT
        self.evict_summaries()
        with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
            summary = Summary(stack.enter_context(tempfile.TemporaryFile(dir=self._view.directory)), first_period)
            self._write_summary(segment, summary)
            summary.file.flush()
            stack.pop_all()
            return summary
        return None

    def _write_summary(self, segment: Segment, summary: Summary) -> None:
        # After an error, the workspace is not empty and is not reused.
        workspace, self._workspace = self._workspace or kernels.Workspace(self._layout, self._areas), None
        accumulator = workspace.create_accumulator(summary.first_period)
        max_batch_count = sum(location.payload_bytes for location in segment.locations) // HEADER_SIZE
        batches, headers = np.empty(max_batch_count, kernels.BATCH_DTYPE), np.empty(max_batch_count, HEADER_DTYPE)
        spans, batch_count = bytearray(), 0
        for entry in self._view.read_segment(segment, range(segment.first_index, segment.end_index)):
            if is_override(entry.payload):
                summary.override_indexes.append(entry.index)
                continue
            payload, start = np.frombuffer(entry.payload, np.uint8), batch_count
            batch_count += kernels.accumulate_payload(accumulator, payload, batches[start:], headers[start:])
            file_offset = segment.locations[entry.index - segment.first_index].offset + HEADER_BYTES
            spans += _list_spans(entry, file_offset, batches[start:batch_count])
        is_summarized = batches["periods"][:batch_count] != kernels.NOT_SUMMARIZED
        summary.write_section("spans", 0, memoryview(spans))
        summary.write_section("claims", 0, get_array_bytes(_merge_claims(headers[:batch_count], is_summarized)))
        for period in range(kernels.PERIOD_COUNT):
            analog_size, status_size = kernels.take_period(accumulator, period, workspace.analog, workspace.status)
            summary.write_section("analog", period, workspace.analog[:analog_size].data)
            summary.write_section("status", period, workspace.status[:status_size].data)
        self._workspace = workspace


def _list_spans(entry: Entry, file_offset: int, batches: RecordArray) -> bytes:
    is_start = np.ones(len(batches), np.bool_)
    is_start[1:] = batches["periods"][1:] != batches["periods"][:-1]
    starts, payload = batches["offset"][is_start], memoryview(entry.payload)
    bounds = [*starts.tolist(), len(payload)]
    spans = np.empty(len(starts), SPAN_DTYPE)
    spans["entry_index"], spans["periods"] = entry.index, batches["periods"][is_start]
    spans["offset"], spans["size"] = file_offset + starts, np.diff(bounds)
    spans["checksum"] = [xxh3_64_intdigest(payload[start:end]) for start, end in itertools.pairwise(bounds)]
    return spans.tobytes()


def _join_payloads(segment: Segment, payloads: Iterable[bytes]) -> Iterator[Entry]:
    """Yield entries that are large enough to amortize a call, and small enough to stay in the CPU cache."""
    pieces: list[bytes] = []
    size = 0
    for payload in payloads:
        pieces.append(payload)
        if (size := size + len(payload)) >= JOINED_PAYLOAD_BYTES:
            yield Entry(segment.stream_id, segment.first_index, 0, 0, b"".join(pieces))
            pieces, size = [], 0
    yield Entry(segment.stream_id, segment.first_index, 0, 0, b"".join(pieces))


def _merge_claims(headers: RecordArray, is_selected: RecordArray) -> RecordArray:
    """Return batches without readings that claim the same event times; adjacent claims become one."""
    rows = np.flatnonzero(is_selected & (headers["reported_until_us"] != 0))
    rows = rows[np.lexsort((headers["reported_from_us"][rows], headers["gateway_index"][rows]))]
    gateway, from_us, until_us = (
        headers[name][rows] for name in ("gateway_index", "reported_from_us", "reported_until_us")
    )
    is_start = np.ones(len(rows), np.bool_)
    is_start[1:] = (gateway[1:] != gateway[:-1]) | (from_us[1:] > until_us[:-1])
    starts = np.flatnonzero(is_start)
    claims = np.zeros(len(starts), HEADER_DTYPE)
    claims["size"], claims["newest_offset_us"] = HEADER_SIZE, -1
    claims["gateway_index"], claims["reported_from_us"] = gateway[starts], from_us[starts]
    claims["reported_until_us"] = np.maximum.reduceat(until_us, starts)
    return claims
