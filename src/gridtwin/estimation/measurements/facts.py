"""Follows each quantity from frame to frame: its latest step, and whether its readings repeat exactly.

These facts outlive an attempt. Unlike a verdict, they say nothing about who is right.
"""

import math

from gridtwin.arrays import IndexArray, RecordArray
from gridtwin.estimation.compilation import compile_entry, compile_helper, compile_inline, make_unsigned
from gridtwin.estimation.measurements.readings import CLOCK_TOLERANCE_US, MAX_DRIFT_AGE_S
from gridtwin.estimation.network.layout import DISCOUNTED, REJECTED, Tables
from gridtwin.estimation.parameters import (
    BUSY_STEP_SHARE,
    DRIFT_VARIANCE_PER_S,
    EARLIER_FRAME_AGE_US,
    EVENT_SPREAD_US,
    FULL_SCALE_SIGMAS,
    MIN_ACTIVITY,
    STEP_DECAY_AGE_RATIO,
    STEP_MEMORY_US,
    STEP_SIGMAS,
    TRANSFORMATION_SIGMAS,
)
from gridtwin.model.frame import NO_AGE_US, QuantityFlag

_ON_CHANGE, _SCANNED, _ZERO = int(QuantityFlag.ON_CHANGE), int(QuantityFlag.SCANNED), int(QuantityFlag.ZERO)


@compile_helper
def _is_transformation(old: float, new: float, variance: float, was_transformed: bool) -> bool:
    """Return whether a step looks like a wrong sign or unit, which a change of the grid hardly ever does."""
    sigma = math.sqrt(variance)
    if abs(old) < TRANSFORMATION_SIGMAS * sigma:
        return was_transformed and abs(new) > FULL_SCALE_SIGMAS * sigma
    tolerance = STEP_SIGMAS * math.sqrt(2) * sigma
    if abs(new + old) < tolerance:
        return not was_transformed
    exponent = round(math.log10(max(new / old, 1.0)))
    if exponent > 0 and abs(new / 10.0**exponent - old) < tolerance:
        return True
    return was_transformed and new / old > 0.5  # The faulty sensor follows the grid.


@compile_helper
def _record_step(
    tables: Tables, target: RecordArray, quantity: RecordArray, value: float, variance: float, as_of_us: int
) -> tuple[bool, bool]:
    """Call this before the row's fact gets the new reading. Return the two flags of `record_facts`."""
    fact, row, doubt = tables.facts[target["row"]], tables.rows[target["row"]], tables.doubts[target["row"]]
    time_us, change, flags = as_of_us - quantity["newest_age_us"], abs(value - fact.value), quantity["flags"]
    # A small correction does not replace the step that it follows.
    if change > 0.3 * fact.step_size or time_us - fact.step_time_us > STEP_MEMORY_US:
        fact.step_size, fact.step_time_us, fact.step_start_us = change, time_us, min(fact.time_us, time_us)
    was_transformed = fact.is_transformed
    fact.is_transformed = _is_transformation(fact.value, value, fact.variance, was_transformed)
    fact.is_misscaled = fact.is_misscaled if was_transformed else value * fact.value > 0
    # Only a search bounds the flows, so it can refute such a step in a reading without redundancy.
    has_returned = fact.is_transformed != was_transformed or change**2 > FULL_SCALE_SIGMAS**2 * variance
    step = tables.steps[tables.step_count[0] % len(tables.steps)]
    step.row, step.change, step.variance = target["row"], value - fact.value, variance + fact.variance
    step.is_suspect = fact.is_transformed or was_transformed or (fact.flags | flags) & _ZERO != 0
    step.start_us, oldest_time_us = fact.time_us - fact.span_us, as_of_us - quantity["oldest_age_us"]
    step.end_us = oldest_time_us if oldest_time_us > fact.time_us else time_us
    if flags & _SCANNED == 0:
        reported_us = min(tables.reported_times_us[target["gateway"]], step.end_us) - EVENT_SPREAD_US
        step.start_us = reported_us if flags & _ON_CHANGE else max(step.start_us, reported_us)
    step.start_us = min(step.start_us, step.end_us)
    tables.step_count[0] += 1
    if row.verdict in (REJECTED, DISCOUNTED):
        has_returned |= (value - tables.estimates[target["row"]]) ** 2 < STEP_SIGMAS**2 * (variance + row.variance)
    error = value - doubt.aligned_value if doubt.shift_variance > 0 else change
    return has_returned, error**2 > STEP_SIGMAS**2 * (step.variance + doubt.shift_variance)


@compile_entry
def record_facts(
    tables: Tables, quantity_map: RecordArray, quantities: RecordArray, gateway_age_us: IndexArray, as_of_us: int
) -> tuple[int, bool, bool]:
    """Add a frame's quantities to `tables.facts`.

    Return the age of the area's latest step; whether a step has transformed its reading, exceeded FULL_SCALE_SIGMAS,
    or returned a discarded one to its estimate; and whether the latest alignment has not predicted a step.
    """
    facts, step_time_us, has_returned, is_unpredicted, step_count = tables.facts, 0, False, False, 0
    pending_count, decay_time_s = 0.0, STEP_DECAY_AGE_RATIO * tables.reading_age_s[0] + 1e-3
    for index in range(len(quantity_map)):
        quantity, target = quantities[index], quantity_map[index]
        fact, time_us = facts[target.row], as_of_us - quantity.newest_age_us
        value, variance = quantity.value * target.scale, quantity.variance * target.scale**2
        fact.is_present = math.isfinite(value) and 0 < variance < math.inf
        if not fact.is_present:
            continue
        is_same = (quantity.fingerprint == fact.fingerprint) & (quantity.flags & _ON_CHANGE == 0)
        fact.is_repeated = is_same & (fact.is_repeated | (time_us > fact.time_us))
        if fact.time_us == 0:
            tables.first_times_us[target.row] = time_us
        is_step = (value - fact.value) ** 2 > STEP_SIGMAS**2 * (variance + fact.variance) and fact.time_us > 0
        if is_step and (target.row >= 2 * tables.injection_start or target.row % 2 == 1):  # An angle has no steps.
            flags = _record_step(tables, target, quantity, value, variance, as_of_us)
            has_returned, is_unpredicted = has_returned | flags[0], is_unpredicted | flags[1]
        fact.value, fact.variance, fact.time_us, fact.sensor_count = value, variance, time_us, quantity.sensor_count
        fact.span_us = quantity.oldest_age_us - quantity.newest_age_us
        fact.oldest_age_us, fact.fingerprint, fact.flags = quantity.oldest_age_us, quantity.fingerprint, quantity.flags
        fact.is_gateway_behind = gateway_age_us[make_unsigned(target.gateway)] > CLOCK_TOLERANCE_US
        step_time_us = max(step_time_us, fact.step_time_us)
        if as_of_us - fact.step_time_us < EARLIER_FRAME_AGE_US:
            step_count += 1
            pending_count += math.exp(-1e-6 * max(as_of_us - fact.step_time_us, 0) / decay_time_s)
    tables.pending_step_count = pending_count
    tables.mean_step_count = step_count * decay_time_s / (1e-6 * EARLIER_FRAME_AGE_US)
    for gateway in range(len(gateway_age_us)):
        tables.reported_times_us[gateway] = as_of_us - gateway_age_us[gateway]
    tables.activity[0] = min(step_count / (BUSY_STEP_SHARE * len(quantity_map) + 1), 1.0)
    tables.activity[1] = 1e-6 * (as_of_us - step_time_us)
    return min(as_of_us - step_time_us, NO_AGE_US), has_returned, is_unpredicted


@compile_helper
def revoke_step(tables: Tables, row_index: int) -> None:
    """Forget a reading's latest step, which has turned out to be noise."""
    fact = tables.facts[row_index]
    for index in range(len(tables.steps)):
        step = tables.steps[index]
        if step.row == row_index and step.end_us > fact.step_start_us:
            step.end_us = 0
    fact.step_size, fact.step_time_us = 0.0, 0


@compile_inline
def shift_reading(tables: Tables, index: int, conclusion_age_us: int) -> None:
    """Advance a reading that still precedes its events. A fused one may have made a part of that way by itself."""
    fact, doubt, past = tables.facts[index], tables.doubts[index], tables.history[index]
    delay_us = EVENT_SPREAD_US * (fact.flags & _ON_CHANGE != 0)
    if fact.oldest_age_us + delay_us < doubt.event_age_us + conclusion_age_us:
        doubt.shift = doubt.shift_variance = 0.0
    shift = min(max(doubt.aligned_value - fact.value, min(doubt.shift, 0.0)), max(doubt.shift, 0.0))
    tables.rows[index].measured, past.variance = fact.value + shift, fact.variance + doubt.shift_variance


@compile_inline
def get_drift_variance(tables: Tables, index: int) -> float:
    """Return the variance of the changes since a reading that were too small for its sensor to report.

    Tests allow for it, so that it starts no search. The readings that check a new one are as old as the area's mean.
    """
    past = tables.history[index]
    own_age_s, mean_age_s, step_age_s = 1e-6 * past.oldest_age_us, tables.reading_age_s[0], tables.activity[1]
    older_share = 1.0 if own_age_s > step_age_s else max(1 - step_age_s / (2 * mean_age_s + 1e-3), 0.0)
    activity = max(tables.activity[0] * older_share, MIN_ACTIVITY)
    age_s = max(min(own_age_s, MAX_DRIFT_AGE_S), mean_age_s)
    return float(DRIFT_VARIANCE_PER_S * activity * age_s * past.sensor_sigma**2)
