"""Confirms or contradicts a reported opening by the steps of the flows that supplied its branch.

A failed input card reads zeros and open breakers too, but the flows that other inputs measure do not step with it.
"""

import math

from gridtwin.arrays import RecordArray
from gridtwin.estimation.compilation import compile_entry, compile_helper, widen_integer
from gridtwin.estimation.network.layout import OPEN, Tables
from gridtwin.estimation.parameters import (
    EVENT_SPREAD_US,
    MAX_CONFIRMATION_DELAY_US,
    MIN_DROP_SIGMAS,
    RIVAL_SIGMAS,
    STEP_MEMORY_US,
)
from gridtwin.model.frame import QuantityFlag
from gridtwin.model.sensors import MAX_READING_AGE_US

CONTRADICTED, UNTESTED, CONFIRMED, REVOKED = -1, 0, 1, 2
STEP_TOLERANCE = 0.25
"""Of the interrupted flow. It allows for losses, and for changes that are too small to count as steps."""
_CONTRADICTED_DROP = -1
"""The `confirmed_at_us` of an end that reports no opening, but whose flow's step to exactly 0 is CONTRADICTED."""
_ZERO, _ON_CHANGE, _SCANNED = int(QuantityFlag.ZERO), int(QuantityFlag.ON_CHANGE), int(QuantityFlag.SCANNED)


@compile_helper
def get_opening_verdict(end: RecordArray) -> int:
    if 0 < end["confirmed_at_us"] == end["opened_at_us"] - 1:
        return REVOKED
    if end["confirmed_at_us"] == _CONTRADICTED_DROP:
        return CONTRADICTED
    if not 0 < end["opened_at_us"] == abs(end["confirmed_at_us"]):
        return UNTESTED
    return CONFIRMED if end["confirmed_at_us"] > 0 else CONTRADICTED


@compile_helper
def set_opening_verdict(end: RecordArray, verdict: int) -> None:
    """Encode `verdict` relative to `opened_at_us`, so that checkpoints store it and it ends with that opening."""
    end["confirmed_at_us"] = end["opened_at_us"] - 1 if verdict == REVOKED else verdict * end["opened_at_us"]


@compile_helper
def get_reading_time(tables: Tables, row_index: int) -> int:
    """Return the time up to which the reading of `row_index` shows every step."""
    fact, gateway = tables.facts[row_index], tables.history[row_index].gateway
    is_continuous = fact.is_present and fact.flags & _ON_CHANGE != 0
    return widen_integer(tables.reported_times_us[gateway] if is_continuous else fact.time_us - fact.span_us)


@compile_helper
def _sum_steps(tables: Tables, row_index: int, since_us: int, until_us: int) -> float:
    change = 0.0
    for index in range(len(tables.steps) * (tables.facts[row_index].step_time_us > 0)):
        step = tables.steps[index]
        if step.row == row_index and step.end_us > since_us and step.start_us <= until_us:
            change += step.change
    return change


@compile_helper
def _has_stepped_to_zero(tables: Tables, row_index: int) -> bool:
    fact = tables.facts[row_index]
    return bool(fact.step_time_us > 0 and fact.value**2 < RIVAL_SIGMAS**2 * fact.variance)


@compile_helper
def _has_adopted_step(tables: Tables, row_index: int) -> bool:
    """Return whether `row_index` has stepped to zero before a checkpoint, which stores that step without its sign."""
    if not _has_stepped_to_zero(tables, row_index) or tables.history[row_index].gateway < 0:
        return False
    step_time_us = widen_integer(tables.facts[row_index].step_time_us)
    return _sum_steps(tables, row_index, 0, step_time_us) == 0


@compile_helper
def _get_opening_window(tables: Tables, index: int) -> tuple[int, int]:
    """Return the earliest and the latest time at which end `index` can have opened.

    A scanned status reports late, but the opening follows the last nonzero reading of each flow or voltage it ended.
    """
    end, flow_row = tables.ends[index], 2 * (tables.flow_start + (index & ~1))
    since_us, until_us = end.opened_at_us - MAX_READING_AGE_US, end.opened_at_us + EVENT_SPREAD_US
    for row_index in (flow_row, flow_row + 2, 2 * widen_integer(end.bus) + 1, 2 * widen_integer(end.far_bus) + 1):
        spread_us = EVENT_SPREAD_US * (tables.facts[row_index].flags & _SCANNED == 0)
        for step_index in range(len(tables.steps) * _has_stepped_to_zero(tables, row_index)):
            step = tables.steps[step_index]
            if step.row == row_index and step.start_us <= until_us:
                since_us = max(since_us, step.start_us - spread_us)
        if _has_adopted_step(tables, row_index) and tables.facts[row_index].step_start_us <= until_us:
            since_us = max(since_us, tables.facts[row_index].step_start_us - spread_us)
    return min(since_us, end.opened_at_us - EVENT_SPREAD_US), until_us


@compile_helper
def _get_interrupted_flow(tables: Tables, index: int, since_us: int, until_us: int) -> float:
    """Return the active flow out of its bus that end `index` has lost between the two times; 0 if it is unknown."""
    flow = 0.0
    for end_index in (index, index ^ 1):
        row_index = 2 * (tables.flow_start + end_index)
        fact, lost = tables.facts[row_index], 0.0
        if tables.history[row_index].gateway < 0:  # An inferred flow's fact has no sign, so it counts as a supply.
            lost = fact.step_size * (fact.time_us > since_us)
        elif _has_adopted_step(tables, row_index):
            lost = fact.step_size * (fact.step_time_us > since_us and fact.step_start_us <= until_us)
        elif _has_stepped_to_zero(tables, row_index):
            lost = _sum_steps(tables, row_index, since_us, until_us) * (-1 if end_index == index else 1)
        flow = lost if abs(lost) > abs(flow) else flow
    return flow


@compile_helper
def _bound_interrupted_flow(tables: Tables, index: int, since_us: int, until_us: int) -> float:
    """Return a lower bound of the flow that end `index` has lost: what its far bus has stopped passing on."""
    bus, lost = tables.buses[tables.ends[index].far_bus], 0.0
    if bus.is_source or not tables.ends[index ^ 1].is_own:
        return 0.0
    for position in range(bus.incident_start, bus.incident_stop):
        other = widen_integer(tables.incident_ends[position])
        if other != index ^ 1:
            row_index = 2 * (tables.flow_start + other)
            fact = tables.facts[row_index]
            if tables.history[row_index].gateway < 0 or not fact.is_present or fact.flags & _ZERO == 0:
                return 0.0
            lost -= _sum_steps(tables, row_index, since_us, until_us)
    return max(lost, 0.0)


@compile_helper
def _get_metered_row(tables: Tables, index: int) -> tuple[int, int]:
    """Return the P row of end `index`, or without a reading that of its far end, and the sign of its outflow."""
    near_row = 2 * (tables.flow_start + index)
    is_near = tables.history[near_row].gateway >= 0 and tables.facts[near_row].is_present
    return 2 * (tables.flow_start + (index if is_near else index ^ 1)), 1 if is_near else -1


@compile_helper
def _is_interrupted(tables: Tables, index: int, tested_index: int) -> bool:
    return index // 2 == tested_index // 2 or OPEN in (tables.ends[index].report, tables.ends[index ^ 1].report)


@compile_helper
def _sum_interrupted_flows(tables: Tables, end_index: int, since_us: int, until_us: int) -> tuple[float, bool]:
    """Return the outflow that the open branches at `end_index`'s bus have lost, and if it is a lower bound."""
    bus, interrupted, is_lower_bound = tables.buses[tables.ends[end_index].bus], 0.0, False
    for position in range(bus.incident_start, bus.incident_stop):
        index = widen_integer(tables.incident_ends[position])
        if _is_interrupted(tables, index, end_index):
            flow = _get_interrupted_flow(tables, index, since_us, until_us)
            bound = _bound_interrupted_flow(tables, index, since_us, until_us) if flow == 0 else 0.0
            interrupted, is_lower_bound = interrupted + flow + bound, is_lower_bound or bound > 0
    return interrupted, is_lower_bound


@compile_helper
def _sum_supply_steps(tables: Tables, end_index: int, since_us: int, until_us: int) -> tuple[float, float, bool]:
    """Return the closed branches' step of outflow at `end_index`'s bus, its variance, and if any step would show.

    The step is NaN until each has a nonzero reading from after `until_us`, so that a flow through the bus cancels out.
    """
    bus, change, variance, is_live, has_history = tables.buses[tables.ends[end_index].bus], 0.0, 0.0, False, True
    has_adopted_step, history_start_us = False, 0
    for position in range(bus.incident_start, bus.incident_stop):
        index = widen_integer(tables.incident_ends[position])
        if _is_interrupted(tables, index, end_index):
            for row_index in (2 * (tables.flow_start + index), 2 * (tables.flow_start + (index ^ 1))):
                is_recent = tables.facts[row_index].step_time_us > since_us
                has_adopted_step |= is_recent and _has_adopted_step(tables, row_index)
            continue
        row_index, sign = _get_metered_row(tables, index)
        fact, gateway = tables.facts[row_index], tables.history[row_index].gateway
        if gateway < 0 or not fact.is_present or fact.is_transformed:
            return math.nan, 0.0, False
        is_suspect = fact.flags & _ZERO != 0 and fact.step_time_us > since_us
        if is_suspect or get_reading_time(tables, row_index) <= until_us:
            return math.nan, 0.0, False
        change += sign * _sum_steps(tables, row_index, since_us, until_us)
        variance, is_live = variance + fact.variance, is_live or fact.value**2 > MIN_DROP_SIGMAS**2 * fact.variance
        # An unscanned meter at the bus itself reports its step together with the opening.
        delay_us = 0 if sign > 0 and fact.flags & _SCANNED == 0 else MAX_CONFIRMATION_DELAY_US
        has_history &= 0 < tables.first_times_us[row_index] < until_us - EVENT_SPREAD_US - delay_us
        history_start_us = max(history_start_us, tables.first_times_us[row_index])
    # A checkpoint stores the step of an ended flow, but not those of its supply.
    has_history = 0 < history_start_us <= since_us if has_adopted_step else has_history
    # A generator at the bus may have taken up a change.
    return change, variance, is_live and has_history and not bus.is_source


@compile_helper
def _test_supply_steps(tables: Tables, end_index: int, since_us: int, until_us: int) -> int:
    """Return a verdict: the closed branches at `end_index`'s bus must together step by the opened ones' flow."""
    change, variance, is_observable = _sum_supply_steps(tables, end_index, since_us, until_us)
    interrupted, is_lower_bound = _sum_interrupted_flows(tables, end_index, since_us, until_us)
    if abs(change - interrupted) < STEP_TOLERANCE * abs(interrupted) or (is_lower_bound and change > interrupted > 0):
        tables.ends[end_index].opening_mismatch = 0.0 if is_lower_bound else change - interrupted
        return CONFIRMED
    if interrupted == 0 and change < 0:  # One scan covers a closing too, so compare with the opening before that.
        since_us = until_us - EVENT_SPREAD_US - MAX_READING_AGE_US
        change = _sum_supply_steps(tables, end_index, since_us, until_us)[0]
        interrupted = _sum_interrupted_flows(tables, end_index, since_us, until_us)[0]
    is_constant = abs(change) < STEP_TOLERANCE * abs(interrupted) and interrupted**2 > MIN_DROP_SIGMAS**2 * variance
    return CONTRADICTED if is_constant and is_observable else UNTESTED


@compile_helper
def _is_drop_contradicted(tables: Tables, index: int, as_of_us: int) -> bool:
    """Return whether a P reading of end `index`'s branch has stepped to exactly 0, although its supply has not.

    That holds until the reading changes.
    """
    for metered_index in (index, index ^ 1):
        fact = tables.facts[2 * (tables.flow_start + metered_index)]
        if fact.flags & _ZERO == 0:
            continue
        if tables.ends[index].confirmed_at_us == _CONTRADICTED_DROP:
            return True
        since_us = (fact.step_start_us if fact.flags & _ON_CHANGE == 0 else fact.step_time_us) - EVENT_SPREAD_US
        is_recent = fact.is_present and as_of_us - fact.step_time_us <= STEP_MEMORY_US
        for end_index in (index, index ^ 1):
            if not (is_recent and tables.ends[end_index].is_own):
                continue
            if _test_supply_steps(tables, end_index, since_us, fact.step_time_us + EVENT_SPREAD_US) == CONTRADICTED:
                return True
    return False


@compile_entry
def update_opening_verdicts(tables: Tables, as_of_us: int) -> bool:
    """Test the recent openings, and return whether a verdict has changed.

    A verdict lasts until its breaker closes, unless `restorations` revokes it.
    """
    has_changed = False
    for index in range(len(tables.ends)):
        end = tables.ends[index]
        if end.breaker >= 0 and end.opened_at_us == 0:
            is_contradicted = _is_drop_contradicted(tables, index, as_of_us)
            if is_contradicted != (end.confirmed_at_us == _CONTRADICTED_DROP):
                end.confirmed_at_us, has_changed = _CONTRADICTED_DROP * is_contradicted, True
        if end.breaker < 0 or end.report != OPEN:
            continue
        verdict = previous = get_opening_verdict(end)
        is_recent = as_of_us - end.opened_at_us <= STEP_MEMORY_US
        for end_index in (index, index ^ 1):
            if is_recent and tables.ends[end_index].is_own and verdict not in (CONFIRMED, REVOKED):
                since_us, until_us = _get_opening_window(tables, index)
                verdict = _test_supply_steps(tables, end_index, since_us, until_us) or verdict
        if verdict != previous:
            set_opening_verdict(end, verdict)
            has_changed = True
    return has_changed
