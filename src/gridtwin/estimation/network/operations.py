"""Remembers each breaker's latest operation, and removes the zeros that a reported closing or start has made obsolete.

A frame shows an operation for MAX_READING_AGE_US, but a slowly scanned reading from before it counts for longer. Such a
reading must never refute the operation.
"""

import math
from dataclasses import replace

import numpy as np

from gridtwin.arrays import BoolArray, RecordArray
from gridtwin.estimation.alignment.parameters import CLOCK_TOLERANCE_US
from gridtwin.estimation.compilation import compile_entry, compile_helper, widen_integer
from gridtwin.estimation.measurements.readings import MIN_VOLTAGE_PU, SIGNIFICANT_SIGMAS
from gridtwin.estimation.network.breakers import get_estimated_flow, is_refuted
from gridtwin.estimation.network.layout import BOTH_CLOSED, CLOSED, LIVE, OPEN, UNREPORTED, Tables
from gridtwin.estimation.parameters import EVENT_SPREAD_US
from gridtwin.model.frame import NO_AGE_US, Evidence, Frame
from gridtwin.model.sensors import MAX_READING_AGE_US
from gridtwin.model.state import Label, Reason, State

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


@compile_entry
def _extend_change_ages(breakers: RecordArray, history: RecordArray, as_of_us: int, max_age_us: int) -> bool:
    """Add `breakers` to `history`, and give them the ages of all operations of the last `max_age_us`.

    Return whether any operation is new.
    """
    has_new = False
    for index in range(len(breakers)):
        breaker, past = breakers[index], history[index]
        past.changed_at_us *= 0 <= as_of_us - past.changed_at_us <= max_age_us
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
        if past.changed_at_us > 0 and 0 <= as_of_us - past.changed_at_us <= max_age_us:
            breaker.change_age_us = as_of_us - past.changed_at_us
            has_new |= past.changed_at_us != previous_us
        else:
            past.changed_at_us = 0
    return has_new


@compile_entry
def _restore_change_ages(ends: RecordArray, history: RecordArray, as_of_us: int) -> None:
    for end in ends:
        if end.breaker >= 0 and end.report == UNREPORTED and history[end.breaker].changed_at_us > 0:
            end.change_age_us = as_of_us - history[end.breaker].changed_at_us


@compile_helper
def _is_reported_open(end: RecordArray, breakers: RecordArray) -> bool:
    if end["breaker"] < 0:
        return bool(end["is_own"] and end["report"] == OPEN)
    breaker = breakers[end["breaker"]]
    return bool(breaker.evidence in (_FRESH, _OVERRIDE) and breaker.position == OPEN)


@compile_helper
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
def _spread_restorations(
    tables: Tables,
    buses: RecordArray,
    breakers: RecordArray,
    history: RecordArray,
    tie_table: RecordArray,
    times_us: tuple[int, int],
    has_estimate: bool,
) -> tuple[bool, bool]:
    """Spread the time of each closing over the connected buses that were not live before it.

    `times_us` are the as-of time and the time of the oldest reading that may count. Return whether any bus has such a
    time, and whether one of the area's rows of `tie_table` has changed.
    """
    ends, (as_of_us, oldest_us) = tables.ends, times_us
    has_restoration, is_growing = False, True
    for index in range(tables.own_count):
        bus = buses[index]
        if tables.buses[index].energization != LIVE and has_estimate:
            bus.dead_until_us = as_of_us
        bus.restored_at_us *= oldest_us <= bus.restored_at_us <= as_of_us
        has_restoration |= bus.restored_at_us > 0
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
    return has_restoration, is_changed


@compile_entry
def _remove_obsolete_zeros(
    tables: Tables, quantity_map: RecordArray, buses: RecordArray, quantities: RecordArray, as_of_us: int
) -> None:
    """Remove from `quantities` the readings that show no voltage or power, and precede their bus's restoration."""
    for index in range(len(quantity_map)):
        quantity, target = quantities[index], quantity_map[index]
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


@compile_entry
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


class OperationHistory:
    def __init__(self, tables: Tables, quantity_map: RecordArray, breaker_count: int, max_age_us: int) -> None:
        """`max_age_us` is the greatest age at which any reading of the grid counts."""
        self._tables, self._quantity_map, self._max_age_us = tables, quantity_map, max_age_us
        self.breakers = np.zeros(breaker_count, BREAKER_HISTORY_DTYPE)
        self.buses = np.zeros(tables.own_count, BUS_HISTORY_DTYPE)
        self._has_restoration = self._has_estimate = self._has_missed_opening = False
        self.has_new_operation = False
        """Whether an operation has been recorded since the caller last cleared this."""

    def record_operations(self, frame: Frame, as_of_us: int) -> RecordArray:
        """Return the frame's breakers, with the age of every operation that a reading may precede."""
        breakers = frame.breakers.view(np.uint8).copy().view(frame.breakers.dtype)  # NumPy copies records slowly.
        known = None if self._has_estimate else self.breakers.copy()
        self.has_new_operation |= _extend_change_ages(breakers, self.breakers, as_of_us, self._max_age_us)
        if known is not None:
            has_operated = self.breakers["changed_at_us"] > known["changed_at_us"] + EVENT_SPREAD_US
            self._has_missed_opening |= bool((has_operated & (known["position"] == CLOSED)).any())
            if self._has_missed_opening:  # The energization of the starting state does not reflect that opening.
                self.buses["dead_until_us"] = as_of_us
        return breakers

    def record_generator_starts(self, starts: list[tuple[int, int]]) -> None:
        """Like a closing, a start may have energized its bus. `starts` are pairs of a bus and a time."""
        for index, time_us in starts:
            bus, is_live = self.buses[index], self._tables.buses["energization"][index] == LIVE
            if not (is_live and bus["dead_until_us"] < time_us - EVENT_SPREAD_US):
                bus["restored_at_us"] = max(bus["restored_at_us"], time_us)

    def spread_restorations(self, breakers: RecordArray, as_of_us: int, tie_table: RecordArray) -> bool:
        """Return whether that has changed what the area tells its neighbours."""
        times_us = as_of_us, as_of_us - self._max_age_us
        self._has_restoration, is_changed = _spread_restorations(
            self._tables, self.buses, breakers, self.breakers, tie_table, times_us, self._has_estimate
        )
        return is_changed

    def filter_frame(self, frame: Frame, as_of_us: int, tie_table: RecordArray) -> Frame:
        """Return `frame` with the breakers of `record_operations`, and without obsolete zeros."""
        breakers, quantities = self.record_operations(frame, as_of_us), frame.quantities
        self.spread_restorations(breakers, as_of_us, tie_table)
        self._has_estimate = True
        if self._has_restoration:
            quantities, self.buses["has_obsolete_zero"] = quantities.copy(), False
            _remove_obsolete_zeros(self._tables, self._quantity_map, self.buses, quantities, as_of_us)
        return replace(frame, quantities=quantities, breakers=breakers)

    def restore_change_ages(self, as_of_us: int) -> None:
        """Call this once the reports are loaded. An operation stays known although its report has expired."""
        _restore_change_ages(self._tables.ends, self.breakers, as_of_us)

    def withhold_unconfirmed_restorations(self, state: State) -> None:
        """A closing may be false, so it shows no bus as live against the bus's last reading until a newer one does."""
        if not (self._has_restoration and self.buses["has_obsolete_zero"].any()):
            return
        is_unconfirmed = np.zeros(len(self.buses), np.bool_)
        _find_unconfirmed_buses(self._tables, self.buses, is_unconfirmed)
        is_unconfirmed &= state.energized["value"] == 1
        for table in (state.energized, state.buses[:, 0], state.buses[:, 1]):
            table["label"][is_unconfirmed], table["reason"][is_unconfirmed] = Label.UNKNOWN, Reason.TOPOLOGY_UNKNOWN
        voltages = state.buses[:, :2]
        voltages["value"][is_unconfirmed] = voltages["sigma"][is_unconfirmed] = np.nan
        voltages["flags"][is_unconfirmed] = state.energized["value"][is_unconfirmed] = 0

    def load_fault_kernels(self, quantities: RecordArray) -> None:
        _remove_obsolete_zeros(self._tables, self._quantity_map, self.buses, quantities.copy(), 0)
        _find_unconfirmed_buses(self._tables, self.buses, np.zeros(len(self.buses), np.bool_))
