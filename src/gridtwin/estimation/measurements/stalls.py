"""Finds the gateways that report on change and have frozen. They repeat nothing, but only confirm their last readings.

That equals a steady grid, unless its readings had been changing continuously. See journal/stalled-gateways.md.
"""

import numpy as np

from gridtwin.arrays import RecordArray
from gridtwin.estimation.compilation import compile_helper, compile_inline
from gridtwin.estimation.network.layout import Tables
from gridtwin.estimation.parameters import (
    ACTIVITY_WINDOW_US,
    EVENT_SPREAD_US,
    MIN_REPEAT_COUNT,
    MIN_STALL_US,
    RIVAL_SIGMAS,
    STALL_INTERVAL_RATIO,
)
from gridtwin.model.frame import QuantityFlag
from gridtwin.model.sensors import MAX_READING_AGE_US

_ON_CHANGE = int(QuantityFlag.ON_CHANGE)
ACTIVITY_DTYPE = np.dtype(
    [
        ("checksum", "i8"),  # Of the gateway's readings.
        ("changed_at_us", "i8"),  # The time up to which it had reported when `checksum` last changed.
        ("window_start_us", "i8"),
        ("max_interval_us", "i8"),  # Between two changes in the present window.
        ("previous_max_interval_us", "i8"),  # The first window's predecessor has the whole time since 1970.
        ("timeout_us", "i8"),  # After `changed_at_us`; 0 while its changes are too rare for the test.
        ("is_stalled", "?"),
        # Of the present frame:
        ("new_checksum", "i8"),
        ("dropped_at_us", "i8"),  # Of the latest step to zero.
        ("on_change_count", "i4"),
    ]
)


@compile_inline
def _record_change(activity: RecordArray, reported_us: int) -> None:
    interval_us, previous_us = reported_us - activity["changed_at_us"], activity["previous_max_interval_us"]
    activity["max_interval_us"] = max(activity["max_interval_us"], interval_us)
    timeout_us = max(STALL_INTERVAL_RATIO * max(activity["max_interval_us"], previous_us), MIN_STALL_US)
    # The readings of a de-energized part stop changing too.
    has_dropped = activity["dropped_at_us"] > activity["changed_at_us"] - EVENT_SPREAD_US
    activity["timeout_us"] = 0 if has_dropped or timeout_us > MAX_READING_AGE_US else timeout_us
    if not 0 <= reported_us - activity["window_start_us"] < ACTIVITY_WINDOW_US:
        activity["previous_max_interval_us"] = activity["max_interval_us"]
        activity["window_start_us"], activity["max_interval_us"] = reported_us, 0
    activity["checksum"], activity["changed_at_us"] = activity["new_checksum"], reported_us


@compile_helper
def update_stalls(tables: Tables, quantity_map: RecordArray, activities: RecordArray, gateways: RecordArray) -> None:
    """Set `is_stalled` in `activities`. The first frame takes it from `is_frozen` in `gateways`, as of a checkpoint."""
    for activity in activities:
        activity.new_checksum = activity.dropped_at_us = activity.on_change_count = 0
    for index in range(len(quantity_map)):
        fact, activity = tables.facts[quantity_map[index].row], activities[quantity_map[index].gateway]
        if fact.is_present:
            activity.new_checksum += (index + 1) * np.int64(fact.fingerprint)
            activity.on_change_count += fact.flags & _ON_CHANGE != 0
            is_idle = fact.step_size > 0 and fact.value**2 < RIVAL_SIGMAS**2 * fact.variance
            activity.dropped_at_us = max(activity.dropped_at_us, fact.step_time_us * is_idle)
    for gateway in range(len(activities)):
        activity, reported_us = activities[gateway], tables.reported_times_us[gateway]
        if activity.new_checksum != activity.checksum:
            activity.is_stalled = activity.changed_at_us == 0 and gateways[gateway].is_frozen
            _record_change(activity, reported_us)
        activity.is_stalled |= 0 < activity.timeout_us <= reported_us - activity.changed_at_us
        activity.is_stalled &= activity.on_change_count >= MIN_REPEAT_COUNT
