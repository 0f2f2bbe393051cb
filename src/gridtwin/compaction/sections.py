"""Divides a segment's readings into row groups, so that a past state decodes few of them.

Event time is divided into periods with equal numbers of readings. An analog reading that a newer one replaces within
its period matters only to the as-of times in that period. Each period has a section for such readings. The others share
one section for every few periods, and breaker reports have their own. See journal/compaction.md.
"""

from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from gridtwin.arrays import BoolArray, ByteArray, IndexArray, Int64Array, RecordArray
from gridtwin.compaction.columns import ReadingColumns
from gridtwin.compaction.index import NEVER_US, Batches, RowGroup
from gridtwin.jit import compile_kernel
from gridtwin.model.sensors import Quality

ROW_GROUP_SIZE = 65_536
"""A row group ends once it has this many readings. It is the least that a query decodes."""
MIN_SECTION_READING_COUNT = 500_000
"""A segment with fewer readings is one section."""
PERIOD_READINGS_PER_SENSOR = 12
"""Shorter periods compress worse."""
MAX_PERIOD_US = 4_000_000
MAX_LIVE_SPAN_US = 120_000_000
"""Live readings that need longer periods are not divided: it would take them from 4.8 to 5.5 bytes each."""
PERIODS_PER_NEWEST_SECTION = 4

_FUTURE = int(Quality.FUTURE)
_FUTURE_SECTION, _BREAKER_SECTION, _FIRST_ANALOG_SECTION = range(3)


class SectionRows(NamedTuple):
    """Rows that are sorted by sensor and event time."""

    columns: ReadingColumns
    gateway_position: IndexArray
    """For each row, an index into `Batches.gateway_starts`."""
    replaced_at_us: int
    has_breakers: bool

    def describe_row_group(self) -> RowGroup:
        times_us, positions = self.columns.event_time, self.gateway_position
        ends = np.flatnonzero(np.diff(positions, append=-1)) + 1
        return RowGroup(
            np.column_stack([positions[ends - 1], ends]).astype("<i4").tobytes(),
            self.columns.compute_checksum(),
            int(times_us.min()),
            int(times_us.max()),
            self.replaced_at_us,
            self.has_breakers,
            bool((self.columns.quality & _FUTURE).any()),
        )


class SectionBuffers:
    """Takes the gateways in order, and holds each section's rows until they fill a row group."""

    def __init__(self, batches: Batches, sensor_count: int) -> None:
        """`sensor_count` is that of the gateways that have `batches`."""
        self._is_divided = batches.row_starts[-1] >= MIN_SECTION_READING_COUNT
        self._period_starts_us = _choose_period_starts(batches, sensor_count)
        self._parts: defaultdict[int, list[SectionRows]] = defaultdict(list)

    def add_rows(self, columns: ReadingColumns, gateway_position: IndexArray, is_breaker: BoolArray) -> None:
        """The rows are all readings of some gateways, sorted by sensor and event time."""
        if not self._is_divided:
            self._parts[0].append(SectionRows(columns, gateway_position, NEVER_US, True))
            return
        sections, replaced_at_us = assign_sections(
            gateway_position,
            columns.wire_index,
            columns.event_time,
            columns.quality,
            is_breaker,
            self._period_starts_us,
        )
        order = np.argsort(sections, kind="stable")
        for section, rows in enumerate(np.split(order, np.cumsum(np.bincount(sections))[:-1])):
            if len(rows):
                has_breakers = section < _FIRST_ANALOG_SECTION
                self._parts[section].append(
                    SectionRows(
                        columns.select_rows(rows), gateway_position[rows], int(replaced_at_us[section]), has_breakers
                    )
                )

    def take_row_groups(self, is_final: bool) -> Iterator[SectionRows]:
        for section, parts in sorted(self._parts.items()):
            if is_final or sum(len(part.gateway_position) for part in parts) >= ROW_GROUP_SIZE:
                del self._parts[section]
                yield SectionRows(
                    ReadingColumns.concatenate([part.columns for part in parts]),
                    np.concatenate([part.gateway_position for part in parts]),
                    max(part.replaced_at_us for part in parts),
                    parts[0].has_breakers,
                )


def _choose_period_starts(batches: Batches, sensor_count: int) -> Int64Array:
    """The first start separates the late readings, which precede nearly every batch's newest one."""
    order = np.argsort(batches.newest_time_us, kind="stable")
    reading_count = int(batches.row_starts[-1])
    period_count = reading_count // max(MIN_SECTION_READING_COUNT, PERIOD_READINGS_PER_SENSOR * sensor_count)
    row_counts = np.maximum(np.arange(period_count) * reading_count // max(period_count, 1), 1 + reading_count // 200)
    starts_us = batches.newest_time_us[order[np.searchsorted(np.cumsum(batches.reading_count[order]), row_counts)]]
    is_sparse = period_count > 1 and MAX_PERIOD_US * (period_count - 1) < np.ptp(starts_us) < MAX_LIVE_SPAN_US
    return starts_us[:0] if is_sparse else starts_us


@compile_kernel
def assign_sections(
    gateway_position: IndexArray,
    wire_index: RecordArray,
    event_time_us: Int64Array,
    quality: ByteArray,
    is_breaker: BoolArray,
    period_starts_us: Int64Array,
) -> tuple[RecordArray, Int64Array]:
    """Return each row's section, and each section's `RowGroup.replaced_at_us`."""
    sections = np.empty(len(wire_index), np.uint16)
    replaced_at_us = np.zeros(_FIRST_ANALOG_SECTION + 2 * len(period_starts_us) + 2, np.int64)
    previous_sensor = -1
    period = 0
    newer_us = previous_us = period_end_us = NEVER_US
    for row in range(len(wire_index) - 1, -1, -1):
        time_us = event_time_us[row]
        if quality[row] & _FUTURE or is_breaker[row]:
            sections[row] = _FUTURE_SECTION if quality[row] & _FUTURE else _BREAKER_SECTION
            replaced_at_us[sections[row]] = NEVER_US
            continue
        sensor = np.int64(gateway_position[row]) << 16 | wire_index[row]
        if sensor != previous_sensor:
            previous_sensor, period = sensor, len(period_starts_us)
            newer_us = period_end_us = NEVER_US
        elif time_us != previous_us:
            newer_us = previous_us
        previous_us = time_us
        while period > 0 and time_us < period_starts_us[period - 1]:
            period -= 1
            period_end_us = period_starts_us[period]
        is_replaced = newer_us < period_end_us and len(period_starts_us) > 0
        section = 2 * period if is_replaced else 2 * (period // PERIODS_PER_NEWEST_SECTION) + 1
        sections[row] = _FIRST_ANALOG_SECTION + section
        replaced_at_us[sections[row]] = max(replaced_at_us[sections[row]], newer_us)
    return sections, replaced_at_us
