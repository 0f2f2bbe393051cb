"""Derives each breaker's evidence from its sensors' reports and from the intervals that their gateways reported."""

import numpy as np

from gridtwin.arrays import BoolArray, IndexArray, Int64Array, RecordArray
from gridtwin.intrinsics import prefetch_item
from gridtwin.jit import compile_leaf_kernel
from gridtwin.model.frame import NO_AGE_US, Evidence
from gridtwin.model.sensors import MAX_READING_AGE_US, Position
from gridtwin.telemetry.buckets import find_changes
from gridtwin.telemetry.layout import CONFLICT_BIT, TableArrays

CHATTER_CHANGE_COUNT = 6
"""This many changes within MAX_READING_AGE_US are chatter. A trip with two failed recloses has five."""

_PREFETCH_COUNT = 12
_OPEN = int(Position.OPEN)
_CLOSED = int(Position.CLOSED)


@compile_leaf_kernel
def collect_evidence(
    table: TableArrays,
    is_excluded: BoolArray,
    member_start: IndexArray,
    members: RecordArray,
    is_on_change: BoolArray,
    sensor_gateway: IndexArray,
    reported_from_us: Int64Array,
    reported_until_us: Int64Array,
    breaker_start: IndexArray,
    areas: IndexArray,
    as_of_us: int,
    breakers: RecordArray,
) -> None:
    """Fill `breakers` for `areas`."""
    slots, buckets, seen_positions, status_index = table.slots, table.buckets, table.seen_positions, table.status_index
    min_time_us = as_of_us - MAX_READING_AGE_US
    row_index = 0
    for area in areas:
        for breaker in range(breaker_start[area], breaker_start[area + 1]):
            newest_us = newest_position = newest_confirmed_us = newest_change_us = 0
            newest_evidence = Evidence.NONE
            # Of the fresh sensors that say open or closed: the last confirmation and the first report of a change.
            open_us = closed_us = opened_us = reclosed_us = 0
            for member_index in range(member_start[breaker], member_start[breaker + 1]):
                later = np.uint64(members[min(member_index + _PREFETCH_COUNT, len(members) - 1)]["sensor_index"])
                prefetch_item(slots, later)
                prefetch_item(status_index, later)
                prefetch_item(is_on_change, later)
                prefetch_item(is_excluded, later)
                sensor = members[member_index]["sensor_index"]
                stamp = slots[sensor]["stamp"]
                if stamp == 0:
                    continue
                time_us = confirmed_us = stamp >> 8
                position = int(slots[sensor]["value"])
                has_gap = False
                if is_on_change[sensor]:
                    gateway = sensor_gateway[sensor]
                    has_gap = time_us < reported_from_us[gateway]
                    if not has_gap:
                        confirmed_us = max(time_us, reported_until_us[gateway])
                change_count = change_us = 0
                if seen_positions[status_index[sensor]] == _OPEN | _CLOSED:
                    change_count, change_us = find_changes(
                        buckets, table.earlier_reports, status_index[sensor], min_time_us
                    )

                if has_gap:
                    evidence = Evidence.SEQUENCE_GAP
                elif confirmed_us < min_time_us:
                    evidence = Evidence.EXPIRED
                elif stamp & CONFLICT_BIT:
                    evidence = Evidence.CONFLICT
                elif is_excluded[sensor]:
                    evidence = Evidence.BAD_QUALITY
                elif position != _OPEN and position != _CLOSED:
                    evidence = Evidence.INDETERMINATE
                elif change_count >= CHATTER_CHANGE_COUNT:
                    evidence = Evidence.CHATTER
                else:
                    evidence = Evidence.FRESH
                    if position == _OPEN:
                        open_us = max(open_us, confirmed_us)
                        opened_us = min(opened_us or change_us, change_us or opened_us)
                    else:
                        closed_us = max(closed_us, confirmed_us)
                        reclosed_us = min(reclosed_us or change_us, change_us or reclosed_us)
                if time_us > newest_us:
                    newest_us, newest_position, newest_evidence = time_us, position, evidence
                    newest_confirmed_us, newest_change_us = confirmed_us, change_us

            is_moving = newest_evidence == Evidence.INDETERMINATE and newest_us > max(open_us, closed_us)
            if open_us and closed_us and opened_us <= closed_us and reclosed_us <= open_us:
                newest_evidence = Evidence.CONFLICT  # Neither change is newer than the other side's confirmation.
            elif (open_us or closed_us) and not is_moving:
                is_open = open_us > closed_us
                newest_evidence = Evidence.FRESH
                newest_position = _OPEN if is_open else _CLOSED
                newest_confirmed_us = max(open_us, closed_us)
                newest_change_us = opened_us if is_open else reclosed_us

            row = breakers[row_index]
            row_index += 1
            row["last_report_time_us"] = newest_us
            row["evidence_age_us"] = min(as_of_us - newest_confirmed_us, NO_AGE_US) if newest_us else NO_AGE_US
            row["change_age_us"] = as_of_us - newest_change_us if newest_change_us else NO_AGE_US
            row["position"] = row["sensor_position"] = newest_position
            row["evidence"] = newest_evidence.value
