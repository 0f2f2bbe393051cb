"""Confirms a reported opening by the steps of the flows that supplied its branch.

A failed input card reads zeros and open breakers too, but the flows that other inputs measure do not step with it.
"""

from gridtwin.arrays import RecordArray
from gridtwin.estimation.compilation import compile_entry, compile_helper, widen_integer
from gridtwin.estimation.network.layout import OPEN, Tables
from gridtwin.estimation.parameters import EVENT_SPREAD_US, STEP_MEMORY_US
from gridtwin.model.frame import QuantityFlag
from gridtwin.model.sensors import MAX_READING_AGE_US

STEP_TOLERANCE = 0.25
"""Of the interrupted flow. It allows for losses, and for changes that are too small to count as steps."""
_ZERO = int(QuantityFlag.ZERO)


@compile_helper
def is_opening_confirmed(end: RecordArray) -> bool:
    return bool(0 < end["opened_at_us"] == end["confirmed_at_us"])


@compile_helper
def _sum_steps(tables: Tables, row_index: int, since_us: int) -> float:
    change = 0.0
    for index in range(len(tables.steps) * (tables.facts[row_index].step_time_us > 0)):
        step = tables.steps[index]
        if step.row == row_index and step.end_us > since_us:
            change += step.change
    return change


@compile_helper
def _get_interrupted_flow(tables: Tables, index: int, since_us: int) -> float:
    """Return the magnitude of the active flow that end `index` has lost after `since_us`; 0 if it is unknown."""
    row_index = 2 * (tables.flow_start + index)
    fact, is_inferred = tables.facts[row_index], tables.history[row_index].gateway < 0
    return float(fact.step_size * ((fact.time_us if is_inferred else fact.step_time_us) > since_us))


@compile_helper
def _has_supply_stepped(tables: Tables, bus_index: int, opened_at_us: int) -> bool:
    """Return whether the closed branches at `bus_index` have together stepped by the flow that the open ones have lost.

    Each needs a nonzero reading from after `opened_at_us`, so that a change of a flow through the bus cancels out.
    """
    bus, interrupted, change = tables.buses[bus_index], 0.0, 0.0
    since_us = opened_at_us - MAX_READING_AGE_US  # A scanned status reports an opening this much later at most.
    for position in range(bus.incident_start, bus.incident_stop):
        index = widen_integer(tables.incident_ends[position])
        if OPEN in (tables.ends[index].report, tables.ends[index ^ 1].report):
            interrupted += max(
                _get_interrupted_flow(tables, index, since_us), _get_interrupted_flow(tables, index ^ 1, since_us)
            )
            continue
        is_near = tables.history[2 * (tables.flow_start + index)].gateway >= 0
        row_index = 2 * (tables.flow_start + (index if is_near else index ^ 1))
        fact, gateway = tables.facts[row_index], tables.history[row_index].gateway
        if gateway < 0 or not fact.is_present or fact.is_transformed:
            return False
        is_suspect = fact.flags & _ZERO != 0 and fact.step_time_us > since_us
        if is_suspect or fact.time_us - fact.span_us <= opened_at_us + EVENT_SPREAD_US:
            return False
        change += _sum_steps(tables, row_index, since_us) * (1 if is_near else -1)
    return abs(abs(change) - interrupted) < STEP_TOLERANCE * interrupted


@compile_entry
def confirm_openings(tables: Tables, as_of_us: int) -> bool:
    """Test the recent openings, and return whether any is newly confirmed. That lasts until the breaker closes."""
    has_new = False
    for end in tables.ends:
        is_recent = end.breaker >= 0 and end.report == OPEN and as_of_us - end.opened_at_us <= STEP_MEMORY_US
        if is_recent and not is_opening_confirmed(end):
            for bus_index in (widen_integer(end.bus), widen_integer(end.far_bus)):
                if bus_index < tables.own_count and _has_supply_stepped(tables, bus_index, end.opened_at_us):
                    end.confirmed_at_us, has_new = end.opened_at_us, True
    return has_new
