"""Remembers each breaker's latest operation, and removes the zeros that a reported closing or start has made obsolete.

A frame shows an operation for MAX_READING_AGE_US, but a slowly scanned reading from before it counts for longer. Such a
reading must never refute the operation.
"""

import math
from typing import Final

import numpy as np

from gridtwin.arrays import BoolArray, RecordArray
from gridtwin.estimation.alignment.parameters import CLOCK_TOLERANCE_US
from gridtwin.estimation.compilation import (
    compile_allocating,
    compile_entry,
    compile_helper,
    compile_inline,
    compile_stage,
    widen_integer,
)
from gridtwin.estimation.measurements.readings import MIN_VOLTAGE_PU, SIGNIFICANT_SIGMAS
from gridtwin.estimation.network.breakers import get_estimated_flow, is_refuted
from gridtwin.estimation.network.layout import BOTH_CLOSED, CLOSED, LIVE, OPEN, UNREPORTED, Tables
from gridtwin.estimation.parameters import EVENT_SPREAD_US
from gridtwin.estimation.publication.label_rules import withhold_value
from gridtwin.model.frame import BREAKER_EVIDENCE_DTYPE, NO_AGE_US, QUANTITY_DTYPE, Evidence
from gridtwin.model.sensors import MAX_READING_AGE_US
from gridtwin.model.state import Label, Reason
from gridtwin.structs import Struct, define_struct

BREAKER_HISTORY_DTYPE = np.dtype([("changed_at_us", "i8"), ("position", "u1")], align=True)
"""The latest usable position, and the time at which it was first reported; 0 if that is unknown."""
BUS_HISTORY_DTYPE = np.dtype(
    [
        ("dead_until_us", "i8"),  # Up to this time, it was not known to be live.
        ("restored_at_us", "i8"),  # Of the latest closing that may have energized it; 0 without a recent one.
        ("has_obsolete_zero", "?"),  # Of its voltage.
    ],
    align=True,
)
TIE_TIME_PERIOD_MS = 65_535
"""A tie record has a time modulo this, plus 1. The period exceeds the greatest age of a reading."""
_FRESH, _OVERRIDE = int(Evidence.FRESH), int(Evidence.OVERRIDE)
_UNKNOWN, _TOPOLOGY_UNKNOWN = int(Label.UNKNOWN), int(Reason.TOPOLOGY_UNKNOWN)


@define_struct
class OperationHistory(Struct):
    tables: Tables
    quantity_map: RecordArray
    max_age_us: Final[int]
    """The greatest age at which any reading of the grid counts."""
    breakers: RecordArray
    buses: RecordArray
    reported: RecordArray
    """The latest frame's breakers, with the age of every operation that a reading may precede."""
    quantities: RecordArray
    """The result of `filter_frame`."""
    has_new_operation: bool = False
    """Whether an operation has been recorded since the caller last cleared this."""
    has_restoration: bool = False
    has_estimate: bool = False
    has_missed_opening: bool = False

    def record_generator_starts(self, starts: list[tuple[int, int]]) -> None:
        """Like a closing, a start may have energized its bus. `starts` are pairs of a bus and a time."""
        for index, time_us in starts:
            bus, is_live = self.buses[index], self.tables.buses["energization"][index] == LIVE
            if not (is_live and bus["dead_until_us"] < time_us - EVENT_SPREAD_US):
                bus["restored_at_us"] = max(bus["restored_at_us"], time_us)


def create_history(tables: Tables, quantity_map: RecordArray, breaker_count: int, max_age_us: int) -> OperationHistory:
    return OperationHistory(
        tables,
        quantity_map,
        max_age_us,
        breakers=np.zeros(breaker_count, BREAKER_HISTORY_DTYPE),
        buses=np.zeros(tables.own_count, BUS_HISTORY_DTYPE),
        reported=np.zeros(breaker_count, BREAKER_EVIDENCE_DTYPE),
        quantities=np.empty(len(quantity_map), QUANTITY_DTYPE),
    )


@compile_entry
def record_operations(history: OperationHistory, breakers: RecordArray, as_of_us: int) -> None:
    """Add a frame's `breakers` to the history, and set `reported`."""
    for index in range(len(breakers)):
        history.reported[index] = breakers[index]
        breaker, past = history.reported[index], history.breakers[index]
        known_us, was_closed = past.changed_at_us, past.position == CLOSED
        past.changed_at_us *= 0 <= as_of_us - past.changed_at_us <= history.max_age_us
        if breaker.evidence not in (_FRESH, _OVERRIDE) or breaker.position not in (OPEN, CLOSED):
            continue
        previous_us = past.changed_at_us
        if breaker.change_age_us < NO_AGE_US:
            past.changed_at_us = as_of_us - breaker.change_age_us
        elif 0 < past.position != breaker.position and breaker.evidence == _FRESH:  # It was reported late.
            past.changed_at_us = min(breaker.last_report_time_us, as_of_us - MAX_READING_AGE_US - 1)
        elif 0 < past.position != breaker.position:
            past.changed_at_us = as_of_us - breaker.evidence_age_us
        past.position = breaker.position
        if past.changed_at_us > 0 and 0 <= as_of_us - past.changed_at_us <= history.max_age_us:
            breaker.change_age_us = as_of_us - past.changed_at_us
            history.has_new_operation |= past.changed_at_us != previous_us
            has_operated = past.changed_at_us > known_us + EVENT_SPREAD_US
            history.has_missed_opening |= has_operated and was_closed and not history.has_estimate
        else:
            past.changed_at_us = 0
    if history.has_missed_opening and not history.has_estimate:
        for bus in history.buses:  # The energization of the starting state does not reflect that opening.
            bus.dead_until_us = as_of_us


@compile_entry
def restore_change_ages(history: OperationHistory, as_of_us: int) -> None:
    """Call this once the reports are loaded. An operation stays known although its report has expired."""
    for end in history.tables.ends:
        if end.report == UNREPORTED and end.breaker >= 0 and history.breakers[end.breaker].changed_at_us > 0:
            end.change_age_us = as_of_us - history.breakers[end.breaker].changed_at_us


@compile_helper
def _is_reported_open(end: RecordArray, breakers: RecordArray) -> bool:
    if end["breaker"] < 0:
        return bool(end["is_own"] and end["report"] == OPEN)
    breaker = breakers[end["breaker"]]
    return bool(breaker.evidence in (_FRESH, _OVERRIDE) and breaker.position == OPEN)


@compile_inline
def _was_live(tables: Tables, buses: RecordArray, index: int, time_us: int) -> bool:
    """Return whether bus `index` has been live since before the event at `time_us`."""
    return bool(tables.buses[index].energization == LIVE and buses[index].dead_until_us < time_us - EVENT_SPREAD_US)


@compile_helper
def _get_supply_time(
    tables: Tables, buses: RecordArray, breakers: RecordArray, history: RecordArray, index: int
) -> int:
    """Return the time of the latest closing that may have energized the branch of own end `index` from that end."""
    end = tables.ends[index]
    if _is_reported_open(end, breakers):
        return 0
    return widen_integer(
        max(buses[end.bus].restored_at_us, history[end.breaker].changed_at_us if end.breaker >= 0 else 0)
    )


@compile_entry
def spread_restorations(operations: OperationHistory, tie_table: RecordArray, as_of_us: int) -> bool:
    """Spread the time of each closing over the connected buses that were not live before it.

    Return whether one of the area's rows of `tie_table` has changed.
    """
    tables, buses, breakers, history = operations.tables, operations.buses, operations.reported, operations.breakers
    ends, oldest_us, has_estimate = tables.ends, as_of_us - operations.max_age_us, operations.has_estimate
    has_restoration = is_growing = False
    for index in range(tables.own_count):
        bus = buses[index]
        if tables.buses[index].energization != LIVE and has_estimate:
            bus.dead_until_us = as_of_us
        bus.restored_at_us *= oldest_us <= bus.restored_at_us <= as_of_us
        has_restoration |= bus.restored_at_us > 0
        is_growing |= not _was_live(tables, buses, index, oldest_us)
    while is_growing:
        is_growing = False
        for index in range(len(ends)):
            end, far_end = ends[index], ends[index ^ 1]
            if not end.is_own or _was_live(tables, buses, widen_integer(end.bus), oldest_us):
                continue
            if _is_reported_open(end, breakers) or _is_reported_open(far_end, breakers):
                continue
            time_us = _get_supply_time(tables, buses, breakers, history, index)
            if far_end.is_own:
                time_us = max(time_us, _get_supply_time(tables, buses, breakers, history, index ^ 1))
            elif tie_table[far_end.tie_slot].supply_time_ms > 0:
                age_ms = (as_of_us // 1000 + 1 - tie_table[far_end.tie_slot].supply_time_ms) % TIE_TIME_PERIOD_MS
                time_us = max(time_us, (as_of_us // 1000 - age_ms) * 1000)
            bus, was_live = buses[end.bus], _was_live(tables, buses, widen_integer(end.bus), time_us)
            if time_us > max(bus.restored_at_us, oldest_us) and not was_live:
                bus.restored_at_us, has_restoration, is_growing = time_us, True, True
    is_changed = False
    for index in tables.tie_ends:
        time_us = _get_supply_time(tables, buses, breakers, history, widen_integer(index))
        record, time_ms = tie_table[ends[index].tie_slot], (time_us // 1000 % TIE_TIME_PERIOD_MS + 1) * (time_us > 0)
        is_changed |= record.supply_time_ms != time_ms
        record.supply_time_ms = time_ms
    operations.has_restoration = has_restoration
    return is_changed


@compile_entry
def _remove_obsolete_zeros(history: OperationHistory, quantities: RecordArray, as_of_us: int) -> None:
    """Copy `quantities` without the readings that show no voltage or power, and precede their bus's restoration."""
    tables, buses = history.tables, history.buses
    for bus in buses:
        bus.has_obsolete_zero = False
    for index in range(len(quantities)):
        history.quantities[index] = quantities[index]
        quantity, target = history.quantities[index], history.quantity_map[index]
        bus = buses[tables.history[target.row].bus]
        if as_of_us - quantity.newest_age_us > bus.restored_at_us + CLOCK_TOLERANCE_US:
            continue
        if target.row < 2 * tables.injection_start and target.row % 2 == 1:
            is_zero = quantity.value * target.scale < MIN_VOLTAGE_PU
            bus.has_obsolete_zero |= is_zero
        else:
            is_zero = quantity.value**2 < SIGNIFICANT_SIGMAS**2 * quantity.variance
        if is_zero:
            quantity.value, quantity.sensor_count = math.nan, 0


@compile_helper
def _find_unconfirmed_buses(tables: Tables, buses: RecordArray, is_unconfirmed: BoolArray) -> None:
    """Mark the restored parts that have an obsolete zero voltage, and no reading or determined flow that shows life."""
    ends = tables.ends
    for is_confirming in (False, True):
        for index in range(len(ends)):
            end = ends[index]
            if end.is_own and is_confirming:
                flow = get_estimated_flow(tables, index)
                is_unconfirmed[end.bus] &= not (flow[4] == LIVE or (flow[2] > 0 and is_refuted(flow[0], flow[2], 0.0)))
            elif end.is_own:
                is_unconfirmed[end.bus] = buses[end.bus].has_obsolete_zero
        is_growing = True
        while is_growing:
            is_growing = False
            for index in range(len(ends)):
                end = ends[index]
                if end.tie_slot >= 0 or tables.branches[index // 2].modelled != BOTH_CLOSED:
                    continue
                is_restored = min(buses[end.bus].restored_at_us, buses[end.far_bus].restored_at_us) > 0
                if is_restored and is_unconfirmed[end.bus] == is_confirming != is_unconfirmed[end.far_bus]:
                    is_unconfirmed[end.bus], is_growing = not is_confirming, True


@compile_stage
def filter_frame(
    history: OperationHistory, quantities: RecordArray, breakers: RecordArray, tie_table: RecordArray, as_of_us: int
) -> bool:
    """Record the operations. Return whether `history.quantities`, which lack obsolete zeros, replace `quantities`."""
    record_operations(history, breakers, as_of_us)
    spread_restorations(history, tie_table, as_of_us)
    history.has_estimate = True
    if history.has_restoration:
        _remove_obsolete_zeros(history, quantities, as_of_us)
    return history.has_restoration


@compile_allocating
def withhold_unconfirmed_restorations(history: OperationHistory, buses: RecordArray, energized: RecordArray) -> None:
    """A closing may be false, so it shows no bus as live against the bus's last reading until a newer one does."""
    has_obsolete_zero = False
    for index in range(len(buses) if history.has_restoration else 0):
        has_obsolete_zero |= history.buses[index].has_obsolete_zero
    if not has_obsolete_zero:
        return
    is_unconfirmed = np.zeros(len(buses), np.bool_)
    _find_unconfirmed_buses(history.tables, history.buses, is_unconfirmed)
    for index in range(len(buses)):
        if is_unconfirmed[index] and energized[index].value == 1:
            energized[index].value, energized[index].label, energized[index].reason = 0, _UNKNOWN, _TOPOLOGY_UNKNOWN
            for column in range(2):
                withhold_value(buses[index, column], _TOPOLOGY_UNKNOWN)
