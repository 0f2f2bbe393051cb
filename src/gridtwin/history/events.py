"""Orders and groups the reported changes of breaker positions."""

from typing import cast

import numpy as np

from gridtwin.arrays import RecordArray
from gridtwin.history.messages import Element
from gridtwin.history.values import get_element_id
from gridtwin.model.sensors import Position
from gridtwin.model.system import System
from gridtwin.model.times import format_time
from gridtwin.protocol.history import BreakerEvent, BreakerEventGroup, BreakerEventReport, PositionName
from gridtwin.telemetry.evidence import CHATTER_CHANGE_COUNT

GROUP_GAP_US = 10_000_000
MAX_LISTED_POSITIONS = 10


def create_event_report(
    system: System, version: int, as_of_us: int, changes: RecordArray, limit: int
) -> BreakerEventReport:
    """In `changes`, those of one breaker are adjacent and in the order of their times."""
    times_us, breakers = changes["event_time_us"], changes["breaker_index"]
    is_first = np.ones(len(changes), np.bool_)
    is_first[1:] = (np.diff(breakers) != 0) | (np.diff(times_us) >= GROUP_GAP_US)
    firsts, lasts = np.flatnonzero(is_first), np.flatnonzero(np.roll(is_first, -1))
    # A change through the intermediate position is one operation, not two.
    operation_counts = np.cumsum(np.append(0, np.isin(changes["position"], (Position.OPEN, Position.CLOSED))))

    def describe_event(row: int) -> BreakerEvent:
        time_us, breaker, *positions, earliest_us = changes[row].tolist()
        position, previous = (cast(PositionName, Position(item).name.lower()) for item in positions)
        breaker_id = str(get_element_id(system, Element("breaker", breaker)))
        return BreakerEvent(breaker_id, format_time(time_us), position, previous, format_time(earliest_us))

    def describe_group(first_row: int, last_row: int) -> BreakerEventGroup:
        first, last = describe_event(first_row), describe_event(last_row)
        return BreakerEventGroup(
            breaker_id=first.breaker_id,
            earliest_time=first.earliest_time,
            first_event_time=first.event_time,
            last_earliest_time=last.earliest_time,
            last_event_time=last.event_time,
            change_count=last_row - first_row + 1,
            previous_position=first.previous_position,
            position=last.position,
            positions=[describe_event(row).position for row in range(first_row, last_row + 1)[:MAX_LISTED_POSITIONS]],
            is_chatter=bool(operation_counts[last_row + 1] - operation_counts[first_row] >= CHATTER_CHANGE_COUNT),
        )

    newest_groups = np.lexsort((breakers[lasts], -times_us[lasts]))[:limit]
    return BreakerEventReport(
        version=version,
        as_of=format_time(as_of_us),
        event_count=len(changes),
        events=[describe_event(row) for row in np.lexsort((breakers, -times_us))[:limit].tolist()],
        group_count=len(firsts),
        groups=[describe_group(int(firsts[group]), int(lasts[group])) for group in newest_groups],
    )
