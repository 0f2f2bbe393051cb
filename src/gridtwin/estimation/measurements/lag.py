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
from gridtwin.estimation.compilation import compile_entry, compile_inline
from gridtwin.estimation.measurements.readings import AVERAGE_TIME_S, REPORTED_CHANGE_SIGMAS, is_determined
from gridtwin.estimation.network.layout import Tables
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
        if row.weight > 0 and row.reading_weight > 0:
            square_sum += min(row.residual**2 * row.weight, 25.0)
            freedom += max(1 - row.weight * row.variance, 0.0)
    freedom = max(freedom, 1.0)
    return square_sum / freedom - 1 - MISFIT_MARGIN_SIGMAS * math.sqrt(2 / freedom)


@compile_inline
def _update_trends(tables: Tables, indices: range, kind: int, gains: tuple[float, float, float, float]) -> float:
    """Add the estimates of one quantity's rows, whose index into the gains is `kind`. Return their mean movement.

    `gains` are the factor of a squared deviation, its decay, the rate of the volatility, and the factor for faults.
    """
    (interval_factor, decay, rate, fault_factor), age_s = gains, tables.reading_age_s[0]
    limit_factor = 1.0 + SLOW_LIMIT_GAIN_PER_S * max(age_s - PROMPT_AGE_S, 0.0)
    noise_share, max_ratio = tables.noise_share[0] + NOISE_MARGINS[kind], MAX_AREA_RATIOS[kind]
    gain, recent_gain, ratio_sum = age_s * VOLATILITY_GAINS_PER_S[kind], age_s * DEVIATION_GAINS_PER_S[kind], 0.0
    for index in indices:
        row, trend, estimate = (
            tables.rows[np.uint64(index)],
            tables.trends[np.uint64(index)],
            tables.estimates[np.uint64(index)],
        )
        variance, sigma, is_known = row.variance, np.float64(trend.sensor_sigma), is_determined(row)
        change = estimate - trend.previous
        trend.previous = estimate if is_known else math.nan
        limit = limit_factor * (100 * variance if sigma == 0 else (REPORTED_CHANGE_SIGMAS * sigma) ** 2)
        if kind == 0:
            change, limit = wrap_angle(change) if math.isfinite(change) else change, MAX_ANGLE_CHANGE_RAD**2
        deviation = trend.deviation + change if (change**2 <= limit) & is_known & (decay < 1) else 0.0
        if trend.adopted_variance > 0:
            if gain > 0:
                trend.volatility = max(trend.adopted_variance / (1 + fault_factor) - variance, 0.0) / gain
            trend.adopted_variance = 0.0
        square, noise = interval_factor * deviation**2, noise_share * variance
        trend.deviation = deviation * decay
        trend.volatility += rate * (square - noise - trend.volatility)
        trend.lag_variance = gain * max(trend.volatility, 0.0) + recent_gain * max(square - 4 * noise, 0.0)
        ratio_sum += min(square / (variance + 1e-12), max_ratio)
    return ratio_sum / max(len(indices), 1)


@compile_inline
def _widen_trends(tables: Tables, indices: range, gains: tuple[float, float, float], min_sigma: float) -> None:
    area_gain, step_factor, factor = gains
    for index in indices:
        variance, trend = tables.rows[np.uint64(index)].variance, tables.trends[np.uint64(index)]
        lag_variance = factor * (variance + step_factor * (trend.lag_variance + area_gain * variance)) - variance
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
    gains = interval_factor, math.exp(-interval_s / AVERAGE_TIME_S), rate, fault_factor
    starts = 0, tables.injection_start, tables.flow_start, tables.current_start
    for group in range(6):  # Angles, magnitudes, P and Q injections, and P and Q flows.
        indices, kind = (
            range(2 * starts[group // 2] + group % 2, 2 * starts[group // 2 + 1], 2),
            1 + (group == 4) if group else 0,
        )
        ratio = _update_trends(tables, indices, kind, gains)
        # When an area's other values have just moved, a value that has not is probably behind.
        area_gain = age_s * AREA_GAINS_PER_S[kind] * max(ratio - tables.noise_share[0] - AREA_NOISE_MARGIN, 0.0)
        factor = 1 + min(MISFIT_GAINS[group // 2] * max(misfit, 0.0), MAX_MISFIT_FACTOR)
        factor += SLOW_VARIANCE_GAIN_PER_S * max(age_s - PROMPT_AGE_S, 0.0) * (kind != 1 and history_s > 0)
        factor += SILENCE_GAIN_PER_S2 * silence_s**2
        min_sigma = math.inf if group == 0 else TYPICAL_VOLTAGE_SIGMA if group == 1 else tables.typical_sigma
        step_factor = 1 + STEP_GAINS[kind] * (tables.step_ratio - 1)
        _widen_trends(tables, indices, (area_gain, step_factor, factor * (1 + fault_factor)), min_sigma)
