"""Kernels for a breaker sensor's recent reports, from which its changes are counted. Their order has no effect."""

from typing import Any

import numpy as np

from gridtwin.arrays import Int64Array, RecordArray
from gridtwin.intrinsics import prefetch_item
from gridtwin.jit import compile_inline_kernel, compile_leaf_kernel
from gridtwin.model.sensors import Position
from gridtwin.telemetry.layout import BUCKET_COUNT, BUCKET_SHIFT, TableArrays

_OPEN = int(Position.OPEN)
_CLOSED = int(Position.CLOSED)


@compile_inline_kernel
def _get_last_report(bucket: Any) -> int:
    """Return event_time_us << 2 | position, which is negative for an empty bucket."""
    key = max(bucket["last_open"] * 4 + _OPEN, bucket["last_closed"] * 4 + _CLOSED)
    return int((((bucket["number"] - 1) << BUCKET_SHIFT) - 1) * 4 + key)


@compile_inline_kernel
def prefetch_position(table: TableArrays, row: Any, time_us: int) -> None:
    """Prefetch what `record_position` will update."""
    index = np.uint64((time_us >> BUCKET_SHIFT) + 1) % np.uint64(BUCKET_COUNT)
    prefetch_item(table.buckets, index * np.uint64(table.buckets.shape[1]) + row)
    prefetch_item(table.earlier_reports, row)
    prefetch_item(table.seen_positions, row)


@compile_inline_kernel
def record_position(table: TableArrays, row: Any, time_us: int, value: float) -> None:
    """`row` is the sensor's unsigned `status_index`."""
    position = int(value)
    if position != _OPEN and position != _CLOSED:
        return
    table.seen_positions[row] |= position
    number = (time_us >> BUCKET_SHIFT) + 1
    bucket = table.buckets[np.uint64(number) % np.uint64(BUCKET_COUNT), row]
    if bucket["number"] > number:
        table.earlier_reports[row] = max(table.earlier_reports[row], time_us << 2 | position)
        return
    if bucket["number"] < number:
        table.earlier_reports[row] = max(table.earlier_reports[row], _get_last_report(bucket))
        bucket["number"] = number
        bucket["first_open"] = bucket["last_open"] = bucket["first_closed"] = bucket["last_closed"] = 0
    offset = (time_us & ((1 << BUCKET_SHIFT) - 1)) + 1
    if position == _OPEN:
        bucket["first_open"] = min(bucket["first_open"], offset) if bucket["first_open"] else offset
        bucket["last_open"] = max(bucket["last_open"], offset)
    else:
        bucket["first_closed"] = min(bucket["first_closed"], offset) if bucket["first_closed"] else offset
        bucket["last_closed"] = max(bucket["last_closed"], offset)


@compile_leaf_kernel
def find_changes(buckets: RecordArray, earlier_reports: Int64Array, row: int, min_time_us: int) -> tuple[int, int]:
    """Return the count of changes since `min_time_us`, and the time of the last of them or 0.

    No report may be more than MAX_READING_AGE_US after `min_time_us`.
    """
    first_number, earlier_report = max(min_time_us >> BUCKET_SHIFT, 0) + 1, earlier_reports[row]
    for index in range(BUCKET_COUNT):
        if buckets[index, row]["number"] < first_number:
            earlier_report = max(earlier_report, _get_last_report(buckets[index, row]))
    change_count, change_time_us, previous_position = 0, 0, earlier_report & 3
    for number in range(first_number, first_number + BUCKET_COUNT):
        bucket = buckets[number % BUCKET_COUNT, row]
        if bucket["number"] != number:
            continue
        # The keys order the first and last report of each position by time; absent reports come first.
        a, b = bucket["first_open"] * 4 + _OPEN, bucket["first_closed"] * 4 + _CLOSED
        c, d = bucket["last_open"] * 4 + _OPEN, bucket["last_closed"] * 4 + _CLOSED
        second, third = max(a, b), min(c, d)
        for key in (min(a, b), min(second, third), max(second, third), max(c, d)):
            if key >> 2 == 0 or key & 3 == previous_position:
                continue
            time_us = ((number - 1) << BUCKET_SHIFT) + (key >> 2) - 1
            if previous_position and time_us >= min_time_us:
                change_count += 1
                change_time_us = time_us
            previous_position = key & 3
    return change_count, change_time_us
