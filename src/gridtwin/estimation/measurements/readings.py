"""Transfers a frame into an area's rows, and decides which rows the solve uses."""

import math

from gridtwin.arrays import RecordArray
from gridtwin.columns import Columns, add_unordered, read_item
from gridtwin.estimation.compilation import (
    compile_entry,
    compile_helper,
    compile_inline,
    make_unsigned,
    widen_integer,
)
from gridtwin.estimation.network.layout import (
    ACCEPTED,
    BOTH_CLOSED,
    CLOSED,
    DEAD,
    LIVE,
    MODE_FREE,
    MODE_SHORT,
    MODE_ZERO,
    OFF_SCALE,
    OPEN,
    REJECTED,
    UNDETERMINED,
    UNREPORTED,
    Structure,
    Tables,
)
from gridtwin.estimation.network.physics import wrap_angle
from gridtwin.estimation.parameters import STEP_MEMORY_US
from gridtwin.model.frame import NO_AGE_US, Evidence
from gridtwin.model.sensors import MAX_READING_AGE_US

CLOCK_TOLERANCE_US = 20_000
"""A gateway that has not reported this close to the as-of time may hold back a change, even if it is current."""
INNOVATION_SIGMAS = 10.0
"""A reading this far from the previous estimate, in its sensor's sigma, is a step or an error."""
NOISY_INNOVATION_SIGMAS = 5.0
"""The same limit in the reading's own sigma, which is larger while its gateway is noisy."""
REPORTED_CHANGE_SIGMAS = 3.0
"""Sensors report a larger change at once, and a smaller one only periodically."""
MAX_DRIFT_AGE_S = 1.5
ANGLE_DRIFT_RATE = 10.0
"""The variance that an angle reading gains per second, in its sensor's variance: every load change moves all angles."""
UNKNOWN_RATE_SIGMA = 0.05
"""In radians per second, until two readings give an angle's rate. Six of these are 50 mHz off the nominal frequency."""
SIGNIFICANT_SIGMAS = 6.0
MIN_CURRENT_SIGMAS = 6.0
"""A smaller current magnitude is not a differentiable function of the flow within its noise."""
LINEAR_CURRENT_SIGMAS = 12.0
AVERAGE_TIME_S = 0.5
"""The time constant of the moving average from which `lag` measures an estimate's deviation."""
MIN_RATE_INTERVAL_US = 300_000
DEAD_VOLTAGE_PU = 0.1
MIN_VOLTAGE_PU = 0.3
MAX_READING_PU = 1e7
MAX_WEIGHT = 1e14
REFERENCE_WEIGHT = 1e12
CHARGING_RATIO = 0.5
"""Derived: the largest standard deviation of a quantity that is either 0 or 1."""
_FRESH, _OVERRIDE = int(Evidence.FRESH), int(Evidence.OVERRIDE)


@compile_inline
def is_usable(row: RecordArray) -> bool:
    return bool((row["reading_weight"] > 0) & (row["verdict"] == ACCEPTED))


@compile_inline
def is_observed(row: RecordArray) -> bool:
    return bool((row["reading_weight"] > 0) & (row["weight"] > 0))


@compile_inline
def get_observed_excess(row: RecordArray) -> float:
    """Return the variance of an observed row that only the regularization has taken off its `variance`."""
    return float(min(row["excess"], max(1 / row["weight"] - row["variance"], 0.0)))


@compile_inline
def is_rejected(row: RecordArray) -> bool:
    return bool((row["reading_weight"] > 0) & (row["verdict"] == REJECTED))


@compile_inline
def is_determined(row: RecordArray) -> bool:
    """Return whether the null space of the readings leaves the row's value unchanged."""
    return bool(row["excess"] <= 0.1 * row["variance"] + 1e-18)


@compile_inline
def is_significant(row: RecordArray) -> bool:
    return bool(is_usable(row) and row["measured"] ** 2 * row["reading_weight"] > SIGNIFICANT_SIGMAS**2)


@compile_inline
def get_nonzero_age_us(row: RecordArray, past: RecordArray) -> int:
    """Return the age at which a significant fused reading shows that its quantity was not 0.

    The vote fuses sensors that agree within SIGNIFICANT_SIGMAS. Beyond twice that, the newest one is significant too.
    """
    sensor_variance = max(past["variance"] * row["sensor_count"], past["max_sensor_sigma"] ** 2)
    is_unanimous = row["measured"] ** 2 > (2 * SIGNIFICANT_SIGMAS) ** 2 * sensor_variance
    return widen_integer(row["age_us"] if is_unanimous else past["oldest_age_us"])


@compile_inline
def update_reading_weight(row: RecordArray, past: RecordArray) -> None:
    row["reading_weight"] = min(1 / (past["variance"] + past["hidden_variance"] + past["doubt_variance"]), MAX_WEIGHT)


@compile_inline
def is_outdated(ends: Columns, index: int) -> bool:
    """Return whether the gateway of end `index` has been silent since before the far end operated."""
    return bool(ends[index].silence_us > ends[index ^ 1].change_age_us)


@compile_entry
def load_reports(tables: Tables, breakers: RecordArray, gateway_age_us: RecordArray) -> tuple[bool, int]:
    """Return whether a breaker's report changed to or from open, and the age of the area's latest switching event."""
    is_changed, switching_age_us = False, NO_AGE_US
    for index in range(len(tables.ends)):
        end = tables.ends[index]
        if end.breaker < 0:
            continue
        breaker = breakers[end.breaker]
        has_position = breaker.evidence in (_FRESH, _OVERRIDE) and breaker.position in (OPEN, CLOSED)
        end.is_override = breaker.evidence == _OVERRIDE
        # Both ends of a branch usually operate together, so a report from before the far end's operation is void.
        is_silent = gateway_age_us[end.gateway] > CLOCK_TOLERANCE_US and breaker.evidence == _FRESH
        end.silence_us = breaker.evidence_age_us if is_silent else 0
        if is_silent:
            far_end = tables.ends[index ^ 1]
            far_age_us = breakers[far_end.breaker].change_age_us if far_end.breaker >= 0 else far_end.change_age_us
            has_position &= end.silence_us <= far_age_us
        report = breaker.position if has_position else UNREPORTED
        end.change_age_us = breaker.change_age_us if has_position else NO_AGE_US
        switching_age_us = min(switching_age_us, end.change_age_us)
        if report != end.report:
            is_changed, end.report = is_changed or (report == OPEN) != (end.report == OPEN), report
            flow_row = 2 * (tables.flow_start + index)
            end.switched_flow = math.hypot(tables.estimates[flow_row], tables.estimates[flow_row + 1])
    return is_changed, switching_age_us


@compile_helper
def _track_angle(bus: RecordArray, angle: float, age_s: float, as_of_us: int) -> None:
    """Measure how fast a bus's angle readings rotate, which they do while its island is off the nominal frequency."""
    bus["angle_reading"], bus["angle_age_s"] = angle, age_s
    time_us = as_of_us - round(age_s * 1e6)
    interval_us = time_us - bus["anchor_time_us"]
    if bus["anchor_time_us"] == 0:  # A rate from a checkpoint stays.
        bus["anchor_angle"], bus["anchor_time_us"] = angle, time_us
    elif abs(interval_us) >= MIN_RATE_INTERVAL_US:
        rate = wrap_angle(angle - bus["anchor_angle"]) * 1e6 / interval_us
        first, second = (bus["previous_rate"], bus["latest_rate"]) if bus["has_rate"] else (rate, rate)
        # A change of the grid turns an angle once. An island without a slack bus may accelerate, so it has no median.
        median = max(min(first, second), min(max(first, second), rate))
        bus["measured_rate"], bus["previous_rate"], bus["latest_rate"] = (
            median if bus["had_slack"] else rate,
            second,
            rate,
        )
        bus["has_rate"] = 0 < interval_us < (STEP_MEMORY_US if bus["had_slack"] else MAX_READING_AGE_US)
        bus["anchor_angle"], bus["anchor_time_us"] = angle, time_us


@compile_inline
def _has_reading(past: RecordArray, fact: RecordArray) -> bool:
    return bool((past["gateway"] >= 0) & fact["is_present"] & (not past["is_constrained"]))


@compile_helper
def _measure_ages(tables: Tables) -> int:
    """Set the mean age of the new readings, and their `noise_share`. Return how many rows have lost their reading."""
    rows, history, facts = tables.rows, tables.history, tables.facts
    age_sum_s, noise_sum, reading_count, lost_count = 0.0, 0.0, 0, 0
    for index in range(2 * tables.link_start):
        past, fact = history[index], facts[index]
        is_present, age_s = _has_reading(past, fact), 0.5e-6 * (2 * fact.oldest_age_us - fact.span_us)
        age_sum_s, reading_count = add_unordered(age_sum_s, age_s if is_present else 0.0), reading_count + is_present
        noise_sum = add_unordered(noise_sum, AVERAGE_TIME_S / (AVERAGE_TIME_S + (age_s if is_present else math.inf)))
        lost_count += (rows[index].reading_weight > 0) & (not (is_present | past.is_constrained))
    tables.reading_age_s[0] = min(age_sum_s / max(reading_count, 1), MAX_DRIFT_AGE_S)
    tables.noise_share[0] = noise_sum / max(reading_count, 1)
    return lost_count


@compile_helper
def _measure_innovations(tables: Tables, estimate_age_us: int) -> int:
    """Compare the new voltages and powers with the previous estimate. Return how many are surprising."""
    rows, history, facts, doubts, estimates = tables.rows, tables.history, tables.facts, tables.doubts, tables.estimates
    first_power_row, surprise_count = 2 * tables.injection_start, 0
    for index in range(2 * tables.current_start):
        row, past, fact, doubt = rows[index], history[index], facts[index], doubts[index]
        innovation, was_present = fact.value - read_item(estimates, index), row.reading_weight > 0
        innovation = min(abs(innovation), abs(innovation + doubt.shift))
        limit = max((INNOVATION_SIGMAS * past.sensor_sigma) ** 2, NOISY_INNOVATION_SIGMAS**2 * fact.variance)
        limit += NOISY_INNOVATION_SIGMAS**2 * (past.doubt_variance + doubt.shift_variance)
        is_comparable = _has_reading(past, fact) & (row.verdict == ACCEPTED) & (not (was_present & (row.weight == 0)))
        is_surprising = is_comparable & ((index >= first_power_row) | (index & 1 == 1)) & (innovation**2 > limit)
        is_new = was_present & (fact.oldest_age_us - fact.span_us <= estimate_age_us)
        past.innovation, surprise_count = innovation if is_surprising & is_new else 0.0, surprise_count + is_surprising
    return surprise_count


@compile_helper
def _advance_angles(tables: Tables, as_of_us: int, has_estimate: bool) -> None:
    """Turn each loaded angle reading to the as-of time, and add the variance of that."""
    for index in range(tables.own_count):
        row, past = tables.rows[2 * index], tables.history[2 * index]
        if row.reading_weight > 0:
            bus, age_s = tables.buses[index], 0.5e-6 * (widen_integer(row.age_us) + past.oldest_age_us)
            _track_angle(bus, row.measured, age_s, as_of_us)
            variance = past.variance + (UNKNOWN_RATE_SIGMA * age_s) ** 2 * (not bus.has_rate)
            variance += ANGLE_DRIFT_RATE * age_s * past.sensor_sigma**2 * has_estimate
            row.measured += bus.island_rate * age_s
            past.variance, row.reading_weight = variance, min(1 / variance, MAX_WEIGHT)


@compile_helper
def _mark_stepped_buses(tables: Tables, estimate_age_us: int) -> None:
    ends = tables.ends
    for index in range(2 * tables.injection_start, 2 * tables.current_start):
        past, element = tables.history[index], index >> 1
        if past.innovation > 0:
            is_injection = element < tables.flow_start
            home = element - tables.injection_start if is_injection else ends[element - tables.flow_start].bus
            far = home if is_injection else ends[element - tables.flow_start].far_bus
            for bus_index in (home, far if far < tables.own_count else home):
                bus = tables.buses[bus_index]
                bus.step_size = max(bus.step_size, past.innovation)
                bus.step_age_us = min(past.oldest_age_us, estimate_age_us)


@compile_entry
def load_quantities(tables: Tables, times_us: tuple[int, int, int]) -> bool:
    """Load the readings that `record_facts` has just added. Return whether any reading is surprising.

    Args:
        times_us: The as-of time, the age of the latest step or switching event, and the age of the previous estimate
            (negative without one).
    """
    (as_of_us, switching_age_us, estimate_age_us), rows, history = times_us, tables.rows, tables.history
    facts, first_current_row = tables.facts, 2 * tables.current_start
    surprise_count, lost_count = _measure_innovations(tables, estimate_age_us), _measure_ages(tables)
    for index in range(2 * tables.link_start):
        row, past, fact = rows[index], history[index], facts[index]
        if _has_reading(past, fact):
            past.variance, past.hidden_variance, past.oldest_age_us = fact.variance, 0.0, fact.oldest_age_us
            row.measured, row.reading_weight = fact.value, min(1 / fact.variance, MAX_WEIGHT)
            row.age_us, row.sensor_count = fact.oldest_age_us - fact.span_us, fact.sensor_count
            row.is_stale = fact.is_gateway_behind | (row.age_us > switching_age_us)
        else:
            row.reading_weight, row.verdict = 0.0, ACCEPTED
    _advance_angles(tables, as_of_us, estimate_age_us >= 0)
    if surprise_count > 0:
        _mark_stepped_buses(tables, estimate_age_us)
    for index in range(first_current_row, 2 * tables.link_start if surprise_count + lost_count > 0 else 0):
        history[index].is_corroborated = False
    return surprise_count > 0


@compile_entry
def classify_buses(tables: Tables) -> tuple[bool, bool]:
    """Set what each bus's accepted readings say about its energization.

    Return whether the set of dead buses changed, and whether a new member's voltage reads exactly 0.
    """
    rows, buses, ends = tables.rows, tables.buses, tables.ends
    is_spreading = False
    for index in range(tables.own_count):
        bus, voltage = buses[index], rows[2 * index + 1]
        bus.has_readings = voltage.reading_weight > 0 or rows[2 * index].reading_weight > 0
        bus.reading, bus.dead_sensor_count = LIVE, 0
        bus.has_live_reading = voltage.reading_weight > 0 and voltage.measured > MIN_VOLTAGE_PU
        if is_usable(voltage):
            continue
        significant_count = 0
        for position in range(bus.incident_start - 1, bus.incident_stop):
            is_flow = position >= bus.incident_start
            element = tables.flow_start + tables.incident_ends[position] if is_flow else tables.injection_start + index
            for row_index in (2 * element, 2 * element + 1):
                bus.has_readings |= rows[row_index].reading_weight > 0
                significant_count += is_significant(rows[row_index])
        if voltage.reading_weight > 0 and voltage.verdict == OFF_SCALE:
            bus.reading, bus.dead_sensor_count, is_spreading = DEAD, max(voltage.sensor_count, 1), True
        elif significant_count == 0:
            bus.reading = UNDETERMINED
    while is_spreading:
        is_spreading = False
        for index in range(len(ends)):
            end = ends[index]
            is_closed = end.report == CLOSED and ends[index ^ 1].report == CLOSED and end.tie_slot < 0
            if is_closed and buses[end.bus].reading == DEAD and buses[end.far_bus].reading == UNDETERMINED:
                buses[end.far_bus].reading, is_spreading = DEAD, True
    is_changed = has_new = False
    for index in range(tables.own_count):
        bus = buses[index]
        # A pocket discards its readings while a search tests them. They are not new when they return.
        if not bus.is_unexplained:
            is_changed |= bus.was_dead != (bus.reading == DEAD)
            has_new |= not bus.was_dead and bus.dead_sensor_count > 0 and rows[2 * index + 1].measured == 0
            bus.was_dead = bus.reading == DEAD
    return is_changed, has_new


@compile_inline
def is_current_large(tables: Tables, end: RecordArray) -> bool:
    row = tables.rows[2 * end["current_element"]]
    variance = tables.history[2 * end["current_element"]].variance
    has_flow = end["mode"] != MODE_ZERO
    return bool(has_flow and is_usable(row) and row.measured > MIN_CURRENT_SIGMAS * math.sqrt(variance))


@compile_helper
def _bound_open_flow(tables: Tables, index: int) -> None:
    """Weight the rows without a reading at end `index` of an open branch, whose flow is 0 or the line's charging."""
    end = tables.ends[index]
    expected = (
        end.open_term * tables.point[end.bus, 1] ** 2 * (end.is_doubted and tables.ends[index ^ 1].report == OPEN)
    )
    for part in range(2):
        row = tables.rows[2 * (tables.flow_start + index) + part]
        if row.reading_weight == 0:
            sigma = CHARGING_RATIO * abs(end.open_term.imag if part else end.open_term.real)
            row.measured = expected.imag if part else expected.real
            row.weight = 1 / (sigma**2 + (0.1 * tables.typical_sigma) ** 2)


@compile_entry
def set_weights(tables: Tables, structure: Structure, is_isolated: bool, is_exact: bool) -> None:
    """Set every row's weight. An isolated solve uses neither angles nor currents.

    A current magnitude has two solutions, so it only refines a flow that other readings determine.
    """
    rows, buses, ends, point = tables.rows, tables.buses, tables.ends, tables.point
    for index in range(2 * tables.current_start):
        rows[index].weight = rows[index].reading_weight if rows[index].verdict == ACCEPTED else 0.0
    for index in range(tables.own_count):
        bus, angle = buses[index], rows[2 * index]
        injection = 2 * (tables.injection_start + index)
        if not bus.is_solved:
            angle.weight = rows[2 * index + 1].weight = rows[injection].weight = rows[injection + 1].weight = 0.0
            for position in range(bus.incident_start, bus.incident_stop):
                first_row = 2 * (tables.flow_start + tables.incident_ends[position])
                rows[first_row].weight = rows[first_row + 1].weight = 0.0
        elif bus.zero_injection_weight > 0:
            rows[injection].weight = rows[injection + 1].weight = bus.zero_injection_weight
        if bus.is_shunt_free:
            rows[injection + 1].weight = 0.0
        if angle.reading_weight > 0:
            angle.measured = bus.angle_reading + bus.island_rate * bus.angle_age_s
        if is_isolated or not bus.uses_angles:
            angle.weight = 0.0
        if bus.is_reference and bus.is_solved and not is_isolated:
            angle.measured, angle.weight, angle.reading_weight = bus.reference_angle, REFERENCE_WEIGHT, 0.0
        if angle.weight > 0 or angle.reading_weight > 0:
            angle.measured = point[index, 0] + wrap_angle(angle.measured - point[index, 0])
    for element in range(tables.current_start, tables.link_start):
        row, index = rows[2 * element], widen_integer(make_unsigned(tables.history[2 * element].end))
        end, first_row, row.weight = ends[index], 2 * (tables.flow_start + index), 0.0
        is_solved = buses[end.bus].is_solved
        is_relaxed = tables.branches[index // 2].is_relaxed or tables.branches[index // 2].is_tap_free
        if is_solved and not (is_isolated or is_relaxed) and is_current_large(tables, end):
            is_paired = is_usable(rows[first_row]) and is_usable(rows[first_row + 1])
            far_row = 2 * (tables.flow_start + (index ^ 1))
            is_paired |= end.mode != MODE_FREE and is_usable(rows[far_row]) and is_usable(rows[far_row + 1])
            flow = point[len(buses) + index]
            # A live estimate has no time for the extra iterations that a current close to zero causes.
            spread = 1 / row.reading_weight + rows[first_row].variance + rows[first_row + 1].variance
            smallest = min(flow[0] ** 2 + flow[1] ** 2, row.measured**2)
            is_differentiable = smallest > (1e-12 if is_exact else LINEAR_CURRENT_SIGMAS**2 * spread)
            # A current that the screened flows contradict is tested by `corroborate_currents`, without another round.
            error = row.measured - math.sqrt(flow[0] ** 2 + flow[1] ** 2) / point[end.bus, 1]
            is_differentiable &= is_exact or error**2 < INNOVATION_SIGMAS**2 * spread
            if is_differentiable and (is_paired or tables.history[2 * end.current_element].is_corroborated):
                row.weight = row.reading_weight
    for element in range(tables.link_start, structure.element_count):
        index = structure.variable_slot[element - tables.link_start] - len(buses)
        end, branch, is_solved = ends[index], tables.branches[index // 2], buses[ends[index].bus].is_solved
        if is_solved and end.mode == MODE_FREE and 0 < branch.modelled < BOTH_CLOSED:
            _bound_open_flow(tables, index)
        weight = branch.link_weight if is_solved and end.mode == MODE_SHORT else 0.0
        rows[2 * element].weight = rows[2 * element + 1].weight = weight
