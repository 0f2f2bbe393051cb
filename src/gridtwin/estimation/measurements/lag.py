"""The error that comes from readings being older than the as-of time, while the grid keeps changing.

A change that moves each sensor by less than its reporting threshold reaches the estimate only as the sensors report
periodically. That error is common to redundant sensors, so the WLS variance does not contain it. An estimate that
follows its true value with a delay T is wrong by T times its rate of change, which is measured here from successive
estimates. On a steady grid, or with fresh readings, the term vanishes. See journal/sigma-calibration.md.

That is a time average. Where steps come in groups, the error is largest at their time, also in distant areas whose
readings show no step. So the term follows the whole grid's pending steps. See journal/accuracy-at-steps.md.
"""

import math

import numpy as np

from gridtwin.arrays import FloatArray
from gridtwin.columns import add_unordered, read_item
from gridtwin.estimation.compilation import compile_entry, compile_helper, compile_inline
from gridtwin.estimation.measurements.readings import AVERAGE_TIME_S, REPORTED_CHANGE_SIGMAS, is_determined, is_observed
from gridtwin.estimation.network.layout import ACTIVE_FLOW_TREND, ANGLE_TREND, OTHER_TREND, Tables
from gridtwin.estimation.network.physics import wrap_angle
from gridtwin.estimation.parameters import (
    AREA_GAINS_PER_S,
    AREA_NOISE_MARGIN,
    DEVIATION_GAINS_PER_S,
    FAULT_VARIANCE_RATIO,
    INTERVAL_GAIN,
    MAX_ANGLE_CHANGE_RAD,
    MAX_AREA_RATIOS,
    MAX_LAG_SIGMAS,
    MAX_MISFIT_FACTOR,
    MAX_STEP_RATIO,
    MIN_STEP_COUNT,
    MISFIT_GAINS,
    MISFIT_MARGIN_SIGMAS,
    NOISE_MARGINS,
    PROMPT_AGE_S,
    SATURATING_REJECTED_SHARE,
    SILENCE_GAIN_PER_S2,
    SLOW_LIMIT_GAIN_PER_S,
    SLOW_VARIANCE_GAIN_PER_S,
    STEP_GAINS,
    TYPICAL_VOLTAGE_SIGMA,
    VOLATILITY_GAINS_PER_S,
    VOLATILITY_TIME_S,
)
from gridtwin.model.state import State

_GROUP_KINDS = (ANGLE_TREND, OTHER_TREND), (OTHER_TREND, OTHER_TREND), (ACTIVE_FLOW_TREND, OTHER_TREND)
"""Of the two rows of each voltage, injection and flow."""


def compute_step_ratio(step_counts: FloatArray) -> float:
    """Return `Tables.step_ratio` from each area's `pending_step_count` and `mean_step_count`."""
    pending_count, mean_count = step_counts.mean(axis=0).tolist()
    return float(min(max((pending_count + MIN_STEP_COUNT) / (mean_count + MIN_STEP_COUNT), 1.0), MAX_STEP_RATIO))


def adopt_sigmas(tables: Tables, state: State, base_mva: float) -> None:
    """Continue another worker's lag terms, which its published sigmas contain."""
    variances, own_count = tables.trends["adopted_variance"], tables.own_count
    buses = np.nan_to_num(state.buses["sigma"] * [1, np.pi / 180, 1 / base_mva, 1 / base_mva]) ** 2
    flows = np.nan_to_num(state.branches["sigma"][:, :4] / base_mva) ** 2
    variances[: 2 * own_count] = buses[:, [1, 0]].ravel()
    variances[2 * tables.injection_start :][: 2 * own_count] = buses[:, 2:].ravel()
    variances[2 * tables.flow_start :][: flows.size] = flows.ravel()
    tables.trends["previous"] = np.nan


@compile_entry
def measure_misfit(tables: Tables) -> float:
    """Return the readings' sum of squares for each degree of freedom, less the most that chance would give."""
    square_sum = freedom = 0.0
    for index in range(2 * tables.link_start):
        row = tables.rows[index]
        square, redundancy = min(row.residual**2 * row.weight, 25.0), max(1 - row.weight * row.variance, 0.0)
        square_sum = add_unordered(square_sum, square if is_observed(row) else 0.0)
        freedom = add_unordered(freedom, redundancy if is_observed(row) else 0.0)
    freedom = max(freedom, 1.0)
    return square_sum / freedom - 1 - MISFIT_MARGIN_SIGMAS * math.sqrt(2 / freedom)


@compile_inline
def _select_kind(values: tuple[float, ...], kind: int) -> float:
    """An index would keep the loop from being vectorized."""
    return values[0] if kind == ANGLE_TREND else values[2] if kind == ACTIVE_FLOW_TREND else values[1]


@compile_helper
def _update_trends(tables: Tables, interval_factor: float, decay: float, rate: float, fault_factor: float) -> None:
    """Add the estimates to the trends.

    The arguments are the factor of a squared deviation, its decay, the volatility's rate, and the factor for faults.
    """
    rows, trends, estimates = tables.rows, tables.trends, tables.estimates
    age_s, noise_share = tables.reading_age_s[0], tables.noise_share[0]
    limit_factor = 1.0 + SLOW_LIMIT_GAIN_PER_S * max(age_s - PROMPT_AGE_S, 0.0)
    adopted_count = 0
    for index in range(2 * tables.current_start):
        adopted_count += trends[index].adopted_variance > 0
    for index in range(2 * tables.current_start if adopted_count > 0 else 0):
        trend = trends[index]
        gain = age_s * _select_kind(VOLATILITY_GAINS_PER_S, trend.kind)
        if trend.adopted_variance > 0 and gain > 0:
            trend.volatility = max(trend.adopted_variance / (1 + fault_factor) - rows[index].variance, 0.0) / gain
        trend.adopted_variance = 0.0
    for index in range(2 * tables.current_start):
        row, trend, estimate = rows[index], trends[index], read_item(estimates, index)
        sigma, is_known, is_angle = np.float64(trend.sensor_sigma), is_determined(row), trend.kind == ANGLE_TREND
        change, trend.previous = estimate - trend.previous, estimate if is_known else math.nan
        own_limit, sensor_limit, wrapped = 100 * row.variance, (REPORTED_CHANGE_SIGMAS * sigma) ** 2, wrap_angle(change)
        limit = MAX_ANGLE_CHANGE_RAD**2 if is_angle else limit_factor * (own_limit if sigma == 0 else sensor_limit)
        change = wrapped if is_angle else change
        deviation = trend.deviation + change
        trend.deviation = deviation if (change * change <= limit) & is_known & (decay < 1) else 0.0
    for index in range(2 * tables.current_start):
        trend, variance, kind = trends[index], rows[index].variance, trends[index].kind
        square = interval_factor * np.float64(trend.deviation) ** 2
        noise = (noise_share + _select_kind(NOISE_MARGINS, kind)) * variance
        trend.deviation *= decay
        trend.volatility += rate * (square - noise - trend.volatility)
        slow_term = _select_kind(VOLATILITY_GAINS_PER_S, kind) * max(trend.volatility, 0.0)
        trend.lag_variance = age_s * (
            slow_term + _select_kind(DEVIATION_GAINS_PER_S, kind) * max(square - 4 * noise, 0.0)
        )
        trend.movement = min(square / (variance + 1e-12), _select_kind(MAX_AREA_RATIOS, kind))


@compile_inline
def _average_movements(tables: Tables, start: int, stop: int) -> tuple[float, float]:
    """Return the mean movement of the first rows of the elements from `start` to `stop`, and of their second rows."""
    first_sum = second_sum = 0.0
    for element in range(start, stop):
        first_sum = add_unordered(first_sum, tables.trends[2 * element].movement)
        second_sum = add_unordered(second_sum, tables.trends[2 * element + 1].movement)
    return first_sum / max(stop - start, 1), second_sum / max(stop - start, 1)


@compile_inline
def _compute_widening(
    tables: Tables, group: int, kind: int, ratio: float, factor: float, slow_factor: float
) -> tuple[float, float, float]:
    """Return the gain of the variance, the gain of a row's own term, and the least sensor sigma of the limit."""
    # When an area's other values have just moved, a value that has not is probably behind.
    movement = max(ratio - tables.noise_share[0] - AREA_NOISE_MARGIN, 0.0)
    factor += slow_factor * (kind != OTHER_TREND)
    own_gain = factor * (1 + STEP_GAINS[kind] * (tables.step_ratio - 1))
    min_sigma = tables.typical_sigma if group > 0 else TYPICAL_VOLTAGE_SIGMA if kind != ANGLE_TREND else math.inf
    return factor - 1 + own_gain * tables.reading_age_s[0] * AREA_GAINS_PER_S[kind] * movement, own_gain, min_sigma


@compile_helper
def _widen_trends(
    tables: Tables, start: int, stop: int, even: tuple[float, float, float], odd: tuple[float, float, float]
) -> None:
    for index in range(start, stop):
        trend, (variance_gain, own_gain, min_sigma) = tables.trends[index], odd if index & 1 else even
        lag_variance = variance_gain * tables.rows[index].variance + own_gain * trend.lag_variance
        trend.lag_variance = min(lag_variance, (MAX_LAG_SIGMAS * max(trend.sensor_sigma, min_sigma)) ** 2)


@compile_entry
def update_lag_variances(
    tables: Tables, interval_s: float, history_s: float, rejected_share: float, misfit: float, silence_s: float
) -> None:
    """Add the current estimate to each row's trend, and set its `lag_variance`.

    `interval_s` is the time since the previous estimate, and `history_s` the length of the record, 0 at first.
    `rejected_share` is the share of the area's sensors that are listed as rejected, and `misfit` the recent mean of
    `measure_misfit`. `silence_s` is the time for which all of the area's gateways have been overdue.
    """
    age_s = tables.reading_age_s[0]
    fault_factor = FAULT_VARIANCE_RATIO * min(rejected_share / SATURATING_REJECTED_SHARE, 1.0)
    rate = -math.expm1(-interval_s / VOLATILITY_TIME_S) / max(-math.expm1(-history_s / VOLATILITY_TIME_S), 1e-9)
    # A deviation accumulates whole intervals of change, so its square would grow with the version interval.
    spread = 2 * interval_s / AVERAGE_TIME_S
    interval_factor = -math.expm1(-spread) / spread * INTERVAL_GAIN if spread > 0 else INTERVAL_GAIN
    _update_trends(tables, interval_factor, math.exp(-interval_s / AVERAGE_TIME_S), rate, fault_factor)
    starts = 0, tables.injection_start, tables.flow_start, tables.current_start
    slow_factor = SLOW_VARIANCE_GAIN_PER_S * max(age_s - PROMPT_AGE_S, 0.0) * (history_s > 0) * (1 + fault_factor)
    for group in range(3):  # Voltages, injections and flows.
        start, stop, kinds = 2 * starts[group], 2 * starts[group + 1], _GROUP_KINDS[group]
        ratios = _average_movements(tables, starts[group], starts[group + 1])
        factor = 1 + min(MISFIT_GAINS[group] * max(misfit, 0.0), MAX_MISFIT_FACTOR) + SILENCE_GAIN_PER_S2 * silence_s**2
        even = _compute_widening(tables, group, kinds[0], ratios[0], factor * (1 + fault_factor), slow_factor)
        odd = _compute_widening(tables, group, kinds[1], ratios[1], factor * (1 + fault_factor), slow_factor)
        _widen_trends(tables, start, stop, even, odd)
