"""Rule 9 of `rules`. It measures durations on the monotonic clock, so that no step of the wall clock affects it."""

import numpy as np

from gridtwin.arrays import RecordArray
from gridtwin.connectors.point_state import MAX_EVENT_AGE_US
from gridtwin.connectors.samples import Record
from gridtwin.jit import compile_inline_kernel

MIN_CONTINUOUS_US = 10_000_000
"""An analog point is continuous if it has changed for this long, at intervals of at most MAX_EVENT_AGE_US.

It then has no deadband that would explain a constant value. An exact 0 is never continuous: devices clamp small values.
"""


@compile_inline_kernel
def is_frozen(group: Record, monotonic_us: int) -> bool:
    if not group["has_analog"]:
        return bool(group["has_frozen_sibling"])
    max_unchanged_us = group["max_stale_us"] if group["continuous_count"] else group["max_unchanged_us"]
    is_unchanged = 0 < group["changed_us"] < monotonic_us - max_unchanged_us
    is_stale = group["has_stale_analog"] and group["fresh_us"] < monotonic_us - group["max_stale_us"]
    return bool(is_unchanged or is_stale)


@compile_inline_kernel
def record_analog_change(point: Record, group: Record, is_zero: bool, monotonic_us: int) -> None:
    interval_us = monotonic_us - point["changed_us"]
    if is_zero or (interval_us > MAX_EVENT_AGE_US and not point["is_interrupted"]):
        point["continuous_from_us"] = monotonic_us
    elif interval_us > MAX_EVENT_AGE_US:  # An outage neither ends the series nor adds to it.
        point["continuous_from_us"] += interval_us
    is_continuous = point["continuous_from_us"] <= monotonic_us - MIN_CONTINUOUS_US
    group["continuous_count"] += np.int64(is_continuous) - np.int64(point["is_continuous"])
    point["changed_us"], point["is_continuous"], point["is_interrupted"] = monotonic_us, is_continuous, False


@compile_inline_kernel
def record_interruption(point: Record, since_us: int) -> None:
    """The link may have lost changes from the monotonic time `since_us` on."""
    point["is_interrupted"] |= point["changed_us"] > 0 and point["changed_us"] >= since_us - MAX_EVENT_AGE_US


@compile_inline_kernel
def update_groups(groups: RecordArray, monotonic_us: int) -> tuple[bool, bool]:
    """Return whether a group has frozen since the last call, and whether one has recovered."""
    has_frozen = has_recovered = False
    for group in groups:
        group["has_frozen_sibling"] = False
        for row in range(0 if group["has_analog"] else len(groups)):
            other = groups[row]
            if other["gateway_index"] == group["gateway_index"] or other["station"] == group["station"]:
                group["has_frozen_sibling"] |= other["has_analog"] and is_frozen(other, monotonic_us)
        was_frozen, group["was_frozen"] = group["was_frozen"], is_frozen(group, monotonic_us)
        has_frozen |= group["was_frozen"] and not was_frozen
        has_recovered |= was_frozen and not group["was_frozen"]
    return has_frozen, has_recovered
