"""Moves information between an area's tables and its search: evidence out, and the conclusion in.

`apply_verdicts` is the only writer of a row's verdict before a solve. It derives that from the conclusion in every
attempt, so no verdict outlives its reason.
"""

import math

import numpy as np

from gridtwin.arrays import BoolArray, RecordArray
from gridtwin.estimation.compilation import compile_entry, compile_helper, compile_inline, widen_integer
from gridtwin.estimation.explanations.evidence import STEP_DTYPE, Evidence
from gridtwin.estimation.measurements.facts import get_drift_variance, shift_reading
from gridtwin.estimation.measurements.readings import (
    DEAD_VOLTAGE_PU,
    MAX_READING_PU,
    MIN_VOLTAGE_PU,
    is_determined,
    update_reading_weight,
)
from gridtwin.estimation.network.layout import ACCEPTED, DISCOUNTED, OFF_SCALE, REJECTED, Tables
from gridtwin.estimation.network.physics import MAX_MAGNITUDE_PU
from gridtwin.estimation.network.reports import is_presumed_closed
from gridtwin.estimation.parameters import (
    EVENT_SPREAD_US,
    LATE_GATEWAY_AGE_US,
    SEARCH_SIGMAS,
    STEP_MEMORY_US,
    UNKNOWN_FLOW_SIGMAS,
    VOLTAGE_PRIOR_SIGMA_PU,
)
from gridtwin.model.frame import NO_AGE_US, QuantityFlag

_ZERO, _SCANNED, _ON_CHANGE = int(QuantityFlag.ZERO), int(QuantityFlag.SCANNED), int(QuantityFlag.ON_CHANGE)


@compile_inline
def _get_age(as_of_us: int, time_us: int) -> int:
    return min(max(as_of_us - time_us, 0), NO_AGE_US)


@compile_inline
def _find_element(tables: Tables, element: int) -> int:
    """Return the area's element for an element of its evidence; -1 for an end without a current sensor."""
    if element < tables.own_count:
        return element
    index = element - tables.own_count + tables.injection_start
    return (
        index
        if index < tables.current_start
        else widen_integer(tables.ends[index - tables.current_start].current_element)
    )


@compile_entry
def write_evidence(
    tables: Tables,
    gateway_age_us: RecordArray,
    is_discordant: BoolArray,
    first_gateway: int,
    as_of_us: int,
    evidence: Evidence,
) -> None:
    own_count = tables.own_count
    for element in range(len(evidence.readings)):
        for part in range(2):
            target, index = evidence.readings[element, part], 2 * _find_element(tables, element) + part
            target.variance, target.step_size, target.gateway, target.sensor_sigma = math.inf, 0.0, -1, 0.0
            target.latest_step_size = 0.0
            target.estimate = tables.estimates[index] if index >= 0 else 0.0
            if element < own_count:
                bus = tables.buses[element]
                target.is_determined = bus.is_solved and not bus.is_unsettled and is_determined(tables.rows[index])
            if index < 0 or tables.history[index].gateway < 0 or (element < own_count and part == 0):
                continue  # Angle readings are tested in the whole grid's solve.
            row, past, fact = tables.rows[index], tables.history[index], tables.facts[index]
            target.gateway, target.sensor_sigma = first_gateway + past.gateway, past.sensor_sigma
            target.is_discordant = is_discordant[past.gateway]
            target.is_late = gateway_age_us[past.gateway] > LATE_GATEWAY_AGE_US
            is_constrained = (
                own_count <= element < 2 * own_count and tables.buses[element - own_count].constraint_weight > 0
            )
            if row.reading_weight > 0 or (is_constrained and fact.is_present):
                target.value = min(max(fact.value, -MAX_READING_PU), MAX_READING_PU)
                target.variance = fact.variance + (0.0 if is_constrained else past.hidden_variance)
                target.variance += get_drift_variance(tables, index)
                target.age_us, target.is_zero, target.is_repeated = (
                    fact.oldest_age_us,
                    fact.flags & _ZERO != 0,
                    fact.is_repeated,
                )
                target.confirmed_age_us, target.is_transformed = fact.oldest_age_us, fact.is_transformed
                target.newest_age_us = _get_age(as_of_us, fact.time_us)
                target.first_age_us = _get_age(as_of_us, tables.first_times_us[index])
                if fact.flags & _ON_CHANGE:
                    target.confirmed_age_us += EVENT_SPREAD_US
                elif fact.flags & _SCANNED == 0:
                    reported_age_us = min(gateway_age_us[past.gateway], STEP_MEMORY_US) + EVENT_SPREAD_US
                    target.confirmed_age_us = min(fact.oldest_age_us, reported_age_us)
                target.latest_step_size = min(fact.step_size, MAX_READING_PU)
                if as_of_us - fact.step_time_us <= STEP_MEMORY_US:
                    target.step_size = target.open_step_size = target.latest_step_size
                    target.step_age_us = _get_age(as_of_us, fact.step_time_us)
                    target.step_window_us = _get_age(as_of_us, fact.step_start_us)
    for index in range(len(tables.ends)):
        end, branch, record = tables.ends[index], tables.branches[index // 2], evidence.ends[index]
        record.impedance, record.tap = branch.nominal_impedance, branch.nominal_tap
        record.from_shunt, record.to_shunt = branch.from_shunt, branch.to_shunt
        record.report, record.change_age_us, record.is_late = end.report, end.change_age_us, end.silence_us > 0
        record.closed_age_us = _get_age(as_of_us, end.closed_until_us) * (end.closed_until_us > 0)
        record.is_presumed_closed = is_presumed_closed(end)
        record.gateway = first_gateway + end.gateway if end.breaker >= 0 and not end.is_override else -1
        record.switched_flow = end.switched_flow or UNKNOWN_FLOW_SIGMAS * tables.typical_sigma
        for part in range(2):
            reading = evidence.readings[2 * own_count + index, part]
            if reading.variance < math.inf:
                record.switched_flow = max(record.switched_flow, abs(reading.value))
    for index in range(own_count):
        evidence.shunts[index] = tables.buses[index].nominal_shunt


def write_evidence_flags(tables: Tables, evidence: Evidence) -> None:
    """Add the area's own doubts and unknown settings to `evidence`, after `write_evidence`."""
    own_count, ends, buses, branches = tables.own_count, tables.ends, tables.buses, tables.branches
    is_outlier, is_excused = (tables.doubts[name][: 2 * own_count : 2] for name in ("is_outlier", "is_excused"))
    evidence.readings["is_discordant"][:own_count, 0] = is_outlier & ~is_excused
    evidence.readings["has_unknown_shunt"][own_count : 2 * own_count, 1] = buses["has_unknown_shunt"][:own_count]
    evidence.ends["has_unknown_tap"] = branches["has_unknown_tap"].repeat(2)
    has_dead_bus = buses["dead_sensor_count"][:own_count].any()
    evidence.ends["may_have_opened"] = ends["is_doubted"] | (ends["may_be_cut"] & has_dead_bus)
    evidence.ends["was_distrusted"] = ends["is_distrusted"] & (branches["plausible"] > 0).repeat(2)


def list_steps(tables: Tables, as_of_us: int) -> RecordArray:
    """Return the recent steps, for the area's `Evidence`."""
    recent = tables.steps.compress(tables.steps["end_us"] > max(as_of_us - STEP_MEMORY_US, 0))
    steps, rows = np.zeros(len(recent), STEP_DTYPE), recent["row"]
    for name in ("change", "variance", "is_suspect"):
        steps[name] = recent[name]
    # The interval must not shrink as it ages: it would lose its event, and a second one would be fitted to the step.
    steps["start_age_us"] = np.maximum(as_of_us - np.maximum(recent["start_us"], recent["end_us"] - STEP_MEMORY_US), 0)
    steps["end_age_us"] = np.maximum(as_of_us - recent["end_us"], 0)
    rows = np.where(rows < 2 * tables.current_start, rows, 2 * (tables.current_start + tables.history["end"][rows]))
    steps["row"] = rows - 2 * (tables.injection_start - tables.own_count) * (rows >= 2 * tables.injection_start)
    return steps


@compile_helper
def _load_constrained_rows(tables: Tables) -> bool:
    """Give a zero injection its constraint or, where the model lacks a load, its readings.

    Return whether a reading that is not in doubt contradicts a constraint.
    """
    is_contradicted = False
    for index in range(tables.own_count):
        bus = tables.buses[index]
        if bus.constraint_weight == 0:
            continue
        is_free = bus.has_missing_load or bus.is_unexplained
        bus.zero_injection_weight = 0.0 if is_free else bus.constraint_weight
        for row_index in range(2 * (tables.injection_start + index), 2 * (tables.injection_start + index) + 2):
            row, past, fact = tables.rows[row_index], tables.history[row_index], tables.facts[row_index]
            row.measured, row.reading_weight, row.verdict = 0.0, 0.0, ACCEPTED
            if fact.is_present and is_free:
                row.measured, row.reading_weight, row.sensor_count = fact.value, 1 / fact.variance, 1
                past.variance, past.oldest_age_us, row.age_us = fact.variance, fact.oldest_age_us, fact.oldest_age_us
            elif fact.is_present:
                doubt = tables.doubts[row_index]
                variance = fact.variance + doubt.added_variance + doubt.obsolete_variance
                is_contradicted |= fact.value**2 > SEARCH_SIGMAS**2 * variance
    return is_contradicted


@compile_helper
def _mark_void_rows(tables: Tables) -> bool:
    """Return whether a reading may be at an unexplained bus, or precede an operation. Only then is `is_void` set."""
    ends, buses, has_void = tables.ends, tables.buses, False
    for index in range(len(buses)):
        has_void |= buses[index].is_unexplained
    for index in range(len(ends)):
        has_void |= ends[index].change_age_us < NO_AGE_US
    for index in range(2 * tables.link_start if has_void else 0):
        past = tables.history[index]
        past.is_void = buses[past.bus].is_unexplained
        if index >= 2 * tables.flow_start and tables.branches[past.end // 2].plausible == 0:
            past.is_void |= tables.rows[index].age_us > min(
                ends[past.end].change_age_us, ends[past.end ^ 1].change_age_us
            )
    return has_void


@compile_entry
def apply_verdicts(tables: Tables, conclusion_age_us: int) -> bool:
    """Set each reading's verdict and weight from `tables.doubts`. Return whether a reading is evidently impossible."""
    rows, history, doubts, facts = tables.rows, tables.history, tables.doubts, tables.facts
    is_contradicted, has_void = _load_constrained_rows(tables), _mark_void_rows(tables)
    first_power_row, shifted_count, impossible_count = 2 * tables.injection_start, 0, 0
    for index in range(2 * tables.link_start):
        shifted_count += doubts[index].shift_variance > 0
    for index in range(2 * tables.link_start if shifted_count > 0 else 0):
        if rows[index].reading_weight != 0 and doubts[index].shift_variance > 0:
            shift_reading(tables, index, conclusion_age_us)
    for index in range(2 * tables.link_start):
        row, past, doubt = rows[index], history[index], doubts[index]
        is_obsolete, is_magnitude = (
            past.oldest_age_us >= conclusion_age_us,
            (index < first_power_row) & (index & 1 == 1),
        )
        doubt_variance = max(doubt.added_variance, doubt.obsolete_variance if is_obsolete else 0.0)
        # A voltage that may have collapsed since must not count as evidence of energization.
        is_discarded = (doubt_variance == math.inf) | (is_magnitude & (doubt_variance > VOLTAGE_PRIOR_SIGMA_PU**2))
        # A reversed or misscaled reading may leave no residual, so it is unused until a search has confirmed it.
        is_discarded |= (has_void & past.is_void) | facts[index].is_transformed
        is_unused, is_off_scale = is_discarded | doubt.is_outlier, is_magnitude & (row.measured < DEAD_VOLTAGE_PU)
        is_faulty = doubt.is_rejected | (doubt.is_outlier & (not doubt.is_excused))
        is_in_range = (row.measured > MIN_VOLTAGE_PU) & (row.measured < MAX_MAGNITUDE_PU)
        is_impossible = (abs(row.measured) > MAX_READING_PU) | (is_magnitude & (not is_in_range))
        verdict = OFF_SCALE if is_off_scale else REJECTED if is_impossible else ACCEPTED
        verdict = (REJECTED if is_faulty else DISCOUNTED) if is_unused else verdict
        impossible_count += (row.reading_weight != 0) & is_impossible & (not (is_unused | is_off_scale))
        if row.reading_weight != 0:
            past.doubt_variance, row.verdict = 0.0 if is_discarded else doubt_variance, verdict
            update_reading_weight(row, past)
    return is_contradicted or impossible_count > 0
