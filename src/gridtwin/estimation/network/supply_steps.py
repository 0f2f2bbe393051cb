"""Confirms or contradicts a reported opening by the steps of the flows that supplied its branch.

A failed input card reads zeros and open breakers too, but the flows that other inputs measure do not step with it.
"""

from gridtwin.arrays import RecordArray
from gridtwin.estimation.compilation import compile_entry, compile_helper, widen_integer
from gridtwin.estimation.network.layout import OPEN, Tables
from gridtwin.estimation.parameters import EVENT_SPREAD_US, MAX_CONFIRMATION_DELAY_US, MIN_DROP_SIGMAS, STEP_MEMORY_US
from gridtwin.model.frame import QuantityFlag
from gridtwin.model.sensors import MAX_READING_AGE_US

CONTRADICTED, UNTESTED, CONFIRMED = -1, 0, 1
STEP_TOLERANCE = 0.25
"""Of the interrupted flow. It allows for losses, and for changes that are too small to count as steps."""
_ZERO, _ON_CHANGE = int(QuantityFlag.ZERO), int(QuantityFlag.ON_CHANGE)


@compile_helper
def get_opening_verdict(end: RecordArray) -> int:
    if not 0 < end["opened_at_us"] == abs(end["confirmed_at_us"]):
        return UNTESTED
    return CONFIRMED if end["confirmed_at_us"] > 0 else CONTRADICTED


@compile_helper
def _sum_steps(tables: Tables, row_index: int, since_us: int, until_us: int) -> float:
    change = 0.0
    for index in range(len(tables.steps) * (tables.facts[row_index].step_time_us > 0)):
        step = tables.steps[index]
        if step.row == row_index and step.end_us > since_us and step.start_us <= until_us:
            change += step.change
    return change


@compile_helper
def _get_interrupted_flow(tables: Tables, index: int, since_us: int) -> float:
    """Return the magnitude of the active flow that end `index` has lost after `since_us`; 0 if it is unknown."""
    row_index = 2 * (tables.flow_start + index)
    fact, is_inferred = tables.facts[row_index], tables.history[row_index].gateway < 0
    return float(fact.step_size * ((fact.time_us if is_inferred else fact.step_time_us) > since_us))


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
def _test_supply_steps(tables: Tables, bus_index: int, opened_at_us: int) -> int:
    """Return a verdict: the closed branches at `bus_index` must together step by the flow of the opened ones.

    Each needs a nonzero reading from after `opened_at_us`, so that a change of a flow through the bus cancels out.
    """
    bus, interrupted, change = tables.buses[bus_index], 0.0, 0.0
    variance, is_live, is_lower_bound, has_history = 0.0, False, False, True
    since_us = opened_at_us - MAX_READING_AGE_US  # A scanned status reports an opening this much later at most.
    until_us = opened_at_us + EVENT_SPREAD_US
    for position in range(bus.incident_start, bus.incident_stop):
        index = widen_integer(tables.incident_ends[position])
        if OPEN in (tables.ends[index].report, tables.ends[index ^ 1].report):
            flow = max(
                _get_interrupted_flow(tables, index, since_us), _get_interrupted_flow(tables, index ^ 1, since_us)
            )
            bound = _bound_interrupted_flow(tables, index, since_us, until_us) if flow == 0 else 0.0
            interrupted, is_lower_bound = interrupted + flow + bound, is_lower_bound or bound > 0
            continue
        is_near = tables.history[2 * (tables.flow_start + index)].gateway >= 0
        row_index = 2 * (tables.flow_start + (index if is_near else index ^ 1))
        fact, gateway = tables.facts[row_index], tables.history[row_index].gateway
        if gateway < 0 or not fact.is_present or fact.is_transformed:
            return UNTESTED
        is_suspect = fact.flags & _ZERO != 0 and fact.step_time_us > since_us
        time_us = tables.reported_times_us[gateway] if fact.flags & _ON_CHANGE else fact.time_us - fact.span_us
        if is_suspect or time_us <= until_us:
            return UNTESTED
        change += _sum_steps(tables, row_index, since_us, until_us) * (1 if is_near else -1)
        variance, is_live = variance + fact.variance, is_live or fact.value**2 > MIN_DROP_SIGMAS**2 * fact.variance
        has_history &= 0 < tables.first_times_us[row_index] < opened_at_us - MAX_CONFIRMATION_DELAY_US
    if abs(abs(change) - interrupted) < STEP_TOLERANCE * interrupted or (is_lower_bound and change > interrupted):
        return CONFIRMED
    is_constant = abs(change) < STEP_TOLERANCE * interrupted and interrupted**2 > MIN_DROP_SIGMAS**2 * variance
    # A generator at the bus may have taken up the change.
    return CONTRADICTED if is_constant and is_live and has_history and not bus.is_source else UNTESTED


@compile_entry
def update_opening_verdicts(tables: Tables, as_of_us: int) -> bool:
    """Test the recent openings, and return whether a verdict has changed. One lasts until its breaker closes."""
    has_changed = False
    for end in tables.ends:
        if end.breaker < 0 or end.report != OPEN or as_of_us - end.opened_at_us > STEP_MEMORY_US:
            continue
        for bus_index in (widen_integer(end.bus), widen_integer(end.far_bus)):
            if bus_index < tables.own_count and get_opening_verdict(end) != CONFIRMED:
                verdict = _test_supply_steps(tables, bus_index, end.opened_at_us)
                if verdict not in (UNTESTED, get_opening_verdict(end)):
                    end.confirmed_at_us, has_changed = verdict * end.opened_at_us, True
    return has_changed
