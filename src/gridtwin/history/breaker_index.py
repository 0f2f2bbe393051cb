"""Finds reported changes of breaker positions without reading the whole time range again.

Each block of entries is summarized once, as runs: a sensor's first and last report of one position, with no other
position between them in that block. Blocks are immutable, so a summary is valid for every cut that contains the block.
A run that a report in another block interrupts is expanded into its readings, so the result is exact.
"""

import math
import time
from collections import OrderedDict
from collections.abc import Iterator, Mapping
from dataclasses import dataclass

import numpy as np

from gridtwin.arrays import BoolArray, ByteArray, IndexArray, RecordArray
from gridtwin.compaction.reader import RowSelection
from gridtwin.errors import InvalidInputError, UnavailableError
from gridtwin.history.claims import extract_claims, find_confirmed_times, merge_claims
from gridtwin.history.log_view import LogView, StreamCounts
from gridtwin.history.messages import POSITION_CHANGE_DTYPE
from gridtwin.history.point_layout import PointLayout
from gridtwin.history.summary_kernels import CLAIM_DTYPE
from gridtwin.jit import compile_kernel, compile_leaf_kernel
from gridtwin.log.segment import Segment
from gridtwin.model.catalog import get_sensor_keys
from gridtwin.protocol.batch import (
    HEADER_DTYPE,
    HEADER_SIZE,
    MAX_CLAIM_US,
    MAX_OFFSET_US,
    MAX_READING_COUNT,
    READING_DTYPE,
)
from gridtwin.protocol.packing import count_readings, decode_newest_readings
from gridtwin.telemetry.layout import STATUS_LOOKBACK_US, TableLayout
from gridtwin.telemetry.overrides import is_override

RUN_DTYPE = np.dtype([("first_us", "<i8"), ("last_us", "<i8"), ("sensor_index", "<i4"), ("position", "u1")])
MAX_CACHE_BYTES = 192 << 20
BLOCK_OVERHEAD_BYTES = 512
OPEN_BLOCK_ENTRY_COUNT = 32
"""A sealed segment is one block. A growing one is divided, so that a repeated query reads only its new entries."""
MAX_CHANGE_COUNT = 1_000_000

BlockKey = tuple[int, int, int]
"""The stream, the first index, and the end index or 0 for a whole sealed segment."""


@dataclass
class _Block:
    stream_id: int
    first_index: int
    end_index: int
    runs: RecordArray
    """Like `claims`, it holds permanent keys, and so serves every model."""
    claims: RecordArray
    is_partial: bool
    """Some of its points were of a model that this process had not seen."""

    @property
    def size_bytes(self) -> int:
        return self.runs.nbytes + self.claims.nbytes + BLOCK_OVERHEAD_BYTES


class BreakerIndex:
    """Work stops with UnavailableError at a deadline on the monotonic clock; a retry continues from the cache."""

    def __init__(self, layout: TableLayout, view: LogView) -> None:
        self._layout = layout
        self._view = view
        self._blocks: OrderedDict[BlockKey, _Block] = OrderedDict()
        self._cache_bytes = 0
        self._deadline_s = 0.0
        self._points = PointLayout(layout.catalog)

    def set_model(self, layout: TableLayout, points: PointLayout) -> None:
        """Select the model of later queries. `points` only grows."""
        if points is not self._points:
            for key in [key for key, block in self._blocks.items() if block.is_partial]:
                self._cache_bytes -= self._blocks.pop(key).size_bytes
        self._layout, self._points = layout, points

    def index_segment(self, stream_id: int, first_index: int) -> None:
        self._deadline_s = math.inf
        self._get_block((stream_id, first_index, 0))

    def find_changes(
        self, cuts: Mapping[int, bytes], start_us: int, end_us: int, breaker_index: int | None, deadline_s: float
    ) -> RecordArray:
        """Return POSITION_CHANGE_DTYPE for the inclusive range, sorted by breaker and time."""
        layout, system = self._layout, self._layout.system
        self._deadline_s = deadline_s
        counts = self._view.resolve_cuts(cuts, system.partition.area_count)
        first_us = start_us - STATUS_LOOKBACK_US
        blocks, size_bytes = [], 0
        for block in self._find_blocks(first_us, end_us + MAX_CLAIM_US, counts):
            blocks.append(block)
            if (size_bytes := size_bytes + block.size_bytes) > MAX_CACHE_BYTES * 3 // 4:
                raise InvalidInputError("start and end span too many breaker reports; expected a shorter range")
        while True:
            runs, block_numbers = self._select_runs(blocks, counts, first_us, end_us, breaker_index)
            is_interrupted = _find_overlaps(runs)
            is_expandable = is_interrupted & (runs["first_us"] < runs["last_us"])
            if not is_expandable.any():
                break
            for number in np.unique(block_numbers[is_expandable]).tolist():
                sensors = runs["sensor_index"][is_expandable & (block_numbers == number)]
                self._expand_runs(blocks[number], get_sensor_keys(system, sensors))
        # What still overlaps is one identity with two positions, of which neither is trusted.
        runs = runs[~is_interrupted]
        changes = _list_changes(layout, runs, self._select_claims(blocks, counts, runs["sensor_index"]))
        changes = changes[(changes["event_time_us"] >= start_us) & (changes["event_time_us"] <= end_us)]
        if len(changes) > MAX_CHANGE_COUNT:
            raise InvalidInputError(f"start and end span over {MAX_CHANGE_COUNT} changes; expected a shorter range")
        return changes

    def _find_blocks(self, start_us: int, end_us: int, counts: StreamCounts) -> Iterator[_Block]:
        """Yield blocks that cover the range, each of which is wholly inside or outside each area's cut."""
        for stream_id, first_index, is_open in self._view.find_segment_keys(start_us, end_us, counts):
            cut_ends = [count for count in np.unique(counts[stream_id]).tolist() if count > first_index]
            whole_key = (stream_id, first_index, 0)
            if whole_key in self._blocks and self._blocks[whole_key].end_index <= cut_ends[0]:
                yield self._get_block(whole_key)
                continue
            if not self._view.find_stored_segment(stream_id, first_index).may_have_readings(start_us, end_us):
                continue
            segment = self._view.find_segment(stream_id, first_index)
            if not is_open and segment.end_index <= cut_ends[0]:
                yield self._get_block(whole_key)
                continue
            end_index = min(segment.end_index, cut_ends[-1])
            starts = range(first_index, end_index, OPEN_BLOCK_ENTRY_COUNT) if is_open else [first_index]
            bounds = sorted({*starts, *(count for count in cut_ends if count < end_index), end_index})
            overlapping = np.array(segment.find_overlapping_indexes(start_us, end_us, end_index), np.int64)
            for number in np.flatnonzero(np.diff(np.searchsorted(overlapping, bounds))).tolist():
                yield self._get_block((stream_id, bounds[number], bounds[number + 1]))

    def _get_block(self, key: BlockKey) -> _Block:
        if key not in self._blocks:
            segment = self._view.find_segment(*key[:2])
            end_index = key[2] or segment.end_index
            reports, claims, is_partial = self._read_reports(segment, key[1], end_index, self._points.is_breaker)
            block = self._blocks[key] = _Block(
                key[0], key[1], end_index, summarize_reports(reports), merge_claims(claims), is_partial
            )
            self._cache_bytes += block.size_bytes
        self._blocks.move_to_end(key)
        while self._cache_bytes > MAX_CACHE_BYTES and len(self._blocks) > 1:
            self._cache_bytes -= self._blocks.popitem(last=False)[1].size_bytes
        return self._blocks[key]

    def _expand_runs(self, block: _Block, sensor_keys: IndexArray) -> None:
        is_selected = np.zeros(len(self._points.catalog), np.bool_)
        is_selected[self._points.catalog.point_index[sensor_keys]] = True
        segment = self._view.find_segment(block.stream_id, block.first_index)
        reports, _, _ = self._read_reports(segment, block.first_index, block.end_index, is_selected)
        block.runs = np.concatenate([block.runs[~np.isin(block.runs["sensor_index"], sensor_keys)], reports])
        self._cache_bytes = sum(cached.size_bytes for cached in self._blocks.values())

    def _read_reports(
        self, segment: Segment, first_index: int, end_index: int, is_selected: BoolArray
    ) -> tuple[RecordArray, RecordArray, bool]:
        """Return the selected points' good readings, each as a run of its own, the claims, and `_Block.is_partial`."""
        if time.monotonic() >= self._deadline_s:
            raise UnavailableError("the breaker reports of this range are being indexed; a retry continues", 0.05)
        selection = RowSelection(lambda group: group.has_breakers)
        entries = self._view.read_selection(segment, range(first_index, end_index), None, selection)
        reports, claims, catalog, is_partial = bytearray(), bytearray(), self._points.catalog, False
        for stored in (entry.payload for entry in entries if not is_override(entry.payload)):
            known = self._points.filter.translate_batches(stored)
            payload, is_partial = np.frombuffer(known, np.uint8), is_partial or known is not stored
            reports += extract_reports(payload, catalog.point_start, is_selected).data
            claims += extract_claims(payload).data
        runs = np.frombuffer(reports, RUN_DTYPE)
        runs["sensor_index"] = catalog.sensor_key[runs["sensor_index"]]
        return runs, np.frombuffer(claims, CLAIM_DTYPE), is_partial

    def _select_claims(self, blocks: list[_Block], counts: StreamCounts, sensors: IndexArray) -> RecordArray:
        """Return the merged claims of the gateways of `sensors`."""
        catalog, gateway_area = self._layout.catalog, self._points.catalog.gateways.area
        is_selected = np.zeros(len(gateway_area), np.bool_)
        is_selected[catalog.gateway_key[self._layout.sensor_gateway[sensors]]] = True
        parts = [np.zeros(0, CLAIM_DTYPE)]
        for block in blocks:
            claims = block.claims[is_selected[block.claims["gateway_index"]]]
            parts.append(claims[counts[block.stream_id][gateway_area[claims["gateway_index"]]] >= block.end_index])
        claims = np.concatenate(parts)
        claims["gateway_index"] = catalog.gateway_index[claims["gateway_index"]]
        return merge_claims(claims)

    def _select_runs(
        self, blocks: list[_Block], counts: StreamCounts, start_us: int, end_us: int, breaker_index: int | None
    ) -> tuple[RecordArray, IndexArray]:
        """Return the runs of the breakers that have several positions, by sensor and time, and each one's block."""
        layout, catalog = self._layout, self._layout.catalog
        seen = np.zeros(len(self._points.catalog), np.uint8)
        for block in blocks:
            mark_positions(block.runs, start_us, end_us, seen)
        keys = np.flatnonzero((seen & (seen - 1))[: len(catalog)])
        rows = catalog.sensor_index[catalog.point_index[keys]]
        is_requested = rows >= 0
        if breaker_index is not None:
            is_requested &= layout.system.sensor_target_index[np.maximum(rows, 0)] == breaker_index
        is_selected = np.zeros(len(seen), np.bool_)
        is_selected[keys[is_requested]] = True
        parts = [np.zeros(0, RUN_DTYPE)]
        for block in blocks:
            runs = block.runs[is_selected[block.runs["sensor_index"]]]
            runs["sensor_index"] = rows[np.searchsorted(keys, runs["sensor_index"])]
            areas = layout.gateway_area[layout.sensor_gateway[runs["sensor_index"]]]
            is_known = counts[block.stream_id][areas] >= block.end_index
            parts.append(runs[is_known & (runs["last_us"] >= start_us) & (runs["first_us"] <= end_us)])
        runs = np.concatenate(parts)
        block_numbers = np.repeat(np.arange(len(blocks), dtype=np.int32), [len(part) for part in parts[1:]])
        order = np.lexsort((runs["first_us"], runs["sensor_index"]))
        return runs[order], block_numbers[order]


def summarize_reports(reports: RecordArray) -> RecordArray:
    """Merge single readings into runs. Only the sensors that have several positions need sorting."""
    spans, is_mixed = _merge_sensor_reports(reports)
    mixed = reports[is_mixed]
    mixed = mixed[np.lexsort((mixed["position"], mixed["first_us"], mixed["sensor_index"]))]
    is_start = _find_run_starts(mixed["sensor_index"], mixed["position"])
    runs = mixed[is_start]
    runs["last_us"] = mixed["last_us"][np.roll(is_start, -1)]
    return np.concatenate([spans, runs])


def _find_run_starts(key: IndexArray, position: ByteArray) -> BoolArray:
    is_start = np.ones(len(key), np.bool_)
    is_start[1:] = (key[1:] != key[:-1]) | (position[1:] != position[:-1])
    return is_start


def _list_changes(layout: TableLayout, runs: RecordArray, claims: RecordArray) -> RecordArray:
    """Take runs that are sorted by sensor and time. A change that redundant sensors repeat is listed once."""
    sensor, position = runs["sensor_index"], runs["position"]
    rows = np.flatnonzero((sensor[1:] == sensor[:-1]) & (position[1:] != position[:-1])) + 1
    changes = np.zeros(len(rows), POSITION_CHANGE_DTYPE)
    changes["event_time_us"] = runs["first_us"][rows]
    changes["breaker_index"] = layout.system.sensor_target_index[sensor[rows]]
    changes["position"], changes["previous_position"] = position[rows], position[rows - 1]
    previous_us = runs["last_us"][rows - 1]
    confirmed_us = find_confirmed_times(claims, layout.sensor_gateway[sensor[rows]], previous_us)
    is_on_change = layout.system.sensors.is_on_change[sensor[rows]]
    changes["earliest_time_us"] = np.minimum(
        np.where(is_on_change, confirmed_us, previous_us), changes["event_time_us"]
    )
    changes = changes[np.lexsort((changes["event_time_us"], changes["breaker_index"]))]
    return changes[_find_run_starts(changes["breaker_index"], changes["position"])]


@compile_kernel
def extract_reports(payload: ByteArray, gateway_sensor_start: IndexArray, is_selected: BoolArray) -> RecordArray:
    reports = np.empty(count_readings(payload), RUN_DTYPE)
    scratch = np.empty(MAX_READING_COUNT, READING_DTYPE)
    count = offset = 0
    while offset < len(payload):
        header = payload[offset : offset + HEADER_SIZE].view(HEADER_DTYPE)[0]
        first_sensor, start = gateway_sensor_start[header["gateway_index"]], offset
        offset += header["size"]
        reading_count = decode_newest_readings(payload, start, MAX_OFFSET_US, is_selected[first_sensor:], scratch)
        for reading in scratch[:reading_count]:
            sensor = np.uint64(first_sensor + reading["wire_index"])
            if is_selected[sensor] and reading["stamp"] & 0xFF == 0:
                report = reports[count]
                report["first_us"] = report["last_us"] = header["base_time_us"] + (reading["stamp"] >> 8)
                report["sensor_index"] = sensor
                report["position"] = int(reading["value"])
                count += 1
    return reports[:count].copy()


@compile_kernel
def _merge_sensor_reports(reports: RecordArray) -> tuple[RecordArray, BoolArray]:
    """Return one run for each sensor that has one position, and which reports belong to the other sensors."""
    sensor_count = 0
    for report in reports:
        sensor_count = max(sensor_count, report["sensor_index"] + 1)
    sensor_row = np.zeros(sensor_count, np.int32)  # 1 plus the row in `spans`.
    spans, is_span_mixed = np.empty(len(reports), RUN_DTYPE), np.zeros(len(reports), np.bool_)
    count = 0
    for report in reports:
        if not sensor_row[report["sensor_index"]]:
            spans[count] = report
            count += 1
            sensor_row[report["sensor_index"]] = count
        row = sensor_row[report["sensor_index"]] - 1
        span = spans[row]
        span["first_us"] = min(span["first_us"], report["first_us"])
        span["last_us"] = max(span["last_us"], report["last_us"])
        is_span_mixed[row] |= span["position"] != report["position"]
    is_mixed = np.empty(len(reports), np.bool_)
    for index in range(len(reports)):
        is_mixed[index] = is_span_mixed[sensor_row[reports[index]["sensor_index"]] - 1]
    return spans[:count][~is_span_mixed[:count]], is_mixed


@compile_leaf_kernel
def mark_positions(runs: RecordArray, start_us: int, end_us: int, seen: ByteArray) -> None:
    for run in runs:
        if run["last_us"] >= start_us and run["first_us"] <= end_us:
            seen[run["sensor_index"]] |= 1 << run["position"]


@compile_kernel
def _find_overlaps(runs: RecordArray) -> BoolArray:
    """Mark the runs, sorted by sensor and first time, that overlap one of the same sensor with another position."""
    is_overlapping = np.zeros(len(runs), np.bool_)
    for index in range(len(runs)):
        run = runs[index]
        for later in range(index + 1, len(runs)):
            if runs[later]["sensor_index"] != run["sensor_index"] or runs[later]["first_us"] > run["last_us"]:
                break
            if runs[later]["position"] != run["position"]:
                is_overlapping[index] = is_overlapping[later] = True
    return is_overlapping


def warm_up_kernels() -> None:
    reports = extract_reports(np.frombuffer(b"", np.uint8), np.zeros(1, np.int32), np.zeros(0, np.bool_))
    runs = summarize_reports(reports)
    mark_positions(runs, 0, 0, np.zeros(0, np.uint8))
    _find_overlaps(runs)
    merge_claims(extract_claims(np.frombuffer(b"", np.uint8)))
