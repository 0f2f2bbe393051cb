"""The event times of each sensor's readings that are marked FUTURE, as a few disjoint intervals.

A marked reading can be sent again without the mark, once the clock has caught up. That copy replaces the sensor's
older reading, so it changes no frame only if both are distrusted from the marked event time on.
"""

import numpy as np

from gridtwin.arrays import Int64Array
from gridtwin.jit import compile_leaf_kernel
from gridtwin.model.sensors import MAX_READING_AGE_US

MARK_INTERVAL_COUNT = 4


def create_marks(sensor_count: int) -> Int64Array:
    """For each sensor, inclusive intervals (first, last), latest first, then zeros. The last row is scratch space."""
    return np.zeros((sensor_count, MARK_INTERVAL_COUNT + 1, 2), np.int64)


@compile_leaf_kernel
def add_mark(intervals: Int64Array, time_us: int, as_of_us: int) -> None:
    """Add a marked event time to one sensor's `intervals`. `as_of_us` is the lowest as-of time of any later frame."""
    index = MARK_INTERVAL_COUNT
    while index and intervals[index - 1, 0] < time_us:
        intervals[index, 0], intervals[index, 1] = intervals[index - 1, 0], intervals[index - 1, 1]
        index -= 1
    intervals[index, 0] = intervals[index, 1] = time_us
    while True:
        # `is_distrusted` cannot tell a gap from a marked time if the gap is short or ends before the as-of time.
        min_gap_us, closest = np.iinfo(np.int64).max, 0
        for index in range(MARK_INTERVAL_COUNT):
            gap_us = intervals[index, 0] - intervals[index + 1, 1] if intervals[index, 0] > as_of_us else 0
            if intervals[index + 1, 1] and gap_us < min_gap_us:
                min_gap_us, closest = gap_us, index
        if min_gap_us > MAX_READING_AGE_US and not intervals[MARK_INTERVAL_COUNT, 1]:
            return
        intervals[closest, 0] = intervals[closest + 1, 0]
        intervals[closest, 1] = max(intervals[closest, 1], intervals[closest + 1, 1])
        for index in range(closest + 1, MARK_INTERVAL_COUNT):
            intervals[index, 0], intervals[index, 1] = intervals[index + 1, 0], intervals[index + 1, 1]
        intervals[MARK_INTERVAL_COUNT, 0] = intervals[MARK_INTERVAL_COUNT, 1] = 0


@compile_leaf_kernel
def is_distrusted(intervals: Int64Array, time_us: int, as_of_us: int) -> bool:
    """Whether a marked time lies between `time_us` and the later of `as_of_us` and `time_us` + MAX_READING_AGE_US."""
    end_us = max(time_us + MAX_READING_AGE_US, as_of_us)
    for index in range(MARK_INTERVAL_COUNT):
        if intervals[index, 0] <= end_us:
            return bool(intervals[index, 1] >= max(time_us, 1))
    return False
