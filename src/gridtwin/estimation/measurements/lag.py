"""The error that comes from readings being older than the as-of time, while the grid keeps changing.

A change that moves each sensor by less than its reporting threshold reaches the estimate only as the sensors report
periodically. That error is common to redundant sensors, so the WLS variance does not contain it. An estimate that
follows its true value with a delay T is wrong by T times its rate of change, which is measured here from successive
estimates. On a steady grid, or with fresh readings, the term vanishes. See journal/sigma-calibration.md.
"""

import math

import numpy as np

from gridtwin.estimation.compilation import compile_allocating, compile_entry, compile_inline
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
    MISFIT_GAINS,
    MISFIT_MARGIN_SIGMAS,
    NOISE_MARGINS,
    PROMPT_AGE_S,
    SATURATING_REJECTED_SHARE,
    SILENCE_GAIN_PER_S2,
    SLOW_LIMIT_GAIN_PER_S,
    SLOW_VARIANCE_GAIN_PER_S,
    TYPICAL_VOLTAGE_SIGMA,
    VOLATILITY_GAINS_PER_S,
    VOLATILITY_TIME_S,
)
from gridtwin.model.state import State


def adopt_sigmas(tables: Tables, state: State, base_mva: float) -> None:
    """Continue another worker's lag terms, which its published sigmas contain."""
    variances, own_count = tables.trends["adopted_variance"], tables.own_count
    buses = np.nan_to_num(state.buses["sigma"] * [1, np.pi / 180, 1 / base_mva, 1 / base_mva]) ** 2
    flows = np.nan_to_num(state.branches["sigma"][:, :4] / base_mva) ** 2
    variances[: 2 * own_count] = buses[:, [1, 0]].ravel()
    variances[2 * tables.injection_start :][: 2 * own_count] = buses[:, 2:].ravel()
    variances[2 * tables.flow_start :][: flows.size] = flows.ravel()
    tables.trends["previous"] = np.nan


@compile_inline
def _get_group(tables: Tables, index: int) -> tuple[int, int]:
    """Return a row's quantity (0 to 5), and its index into the gains."""
    group = 2 * (int(index >= 2 * tables.injection_start) + int(index >= 2 * tables.flow_start)) + index % 2
    return group, 0 if group == 0 else (2 if group == 4 else 1)


@compile_inline
def _get_sensor_sigma(tables: Tables, index: int) -> float:
    """Return the sigma of a row's sensor or, for a flow, the larger of both ends'; 0 without a sensor."""
    sigma, offset = float(tables.history[index].sensor_sigma), index - 2 * tables.flow_start
    return (
        max(sigma, float(tables.history[2 * tables.flow_start + (offset ^ 2)].sensor_sigma)) if offset >= 0 else sigma
    )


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


@compile_allocating
def update_lag_variances(
    tables: Tables, interval_s: float, history_s: float, rejected_share: float, misfit: float, silence_s: float
) -> None:
    """Add the current estimate to each row's trend, and set its `lag_variance`.

    `interval_s` is the time since the previous estimate, and `history_s` the length of the record, 0 at first.
    `rejected_share` is the share of the area's sensors that are listed as rejected, and `misfit` the recent mean of
    `measure_misfit`. `silence_s` is the time for which all of the area's gateways have been overdue.
    """
    rows, trends, estimates = tables.rows, tables.trends, tables.estimates
    age_s = tables.reading_age_s[0]
    fault_factor = FAULT_VARIANCE_RATIO * min(rejected_share / SATURATING_REJECTED_SHARE, 1.0)
    decay = math.exp(-interval_s / AVERAGE_TIME_S)
    rate = -math.expm1(-interval_s / VOLATILITY_TIME_S) / max(-math.expm1(-history_s / VOLATILITY_TIME_S), 1e-9)
    # A deviation accumulates whole intervals of change, so its square would grow with the version interval.
    spread = 2 * interval_s / AVERAGE_TIME_S
    interval_factor = -math.expm1(-spread) / spread * INTERVAL_GAIN if spread > 0 else INTERVAL_GAIN
    ratio_sums, row_counts = np.zeros(6), np.zeros(6)
    for index in range(2 * tables.current_start):
        row, trend = rows[index], trends[index]
        change = estimates[index] - trend.previous
        trend.previous = estimates[index] if is_determined(row) else math.nan
        sigma = _get_sensor_sigma(tables, index)
        limit = max((REPORTED_CHANGE_SIGMAS * sigma) ** 2, 100 * row.variance if sigma == 0 else 0.0)
        limit *= 1.0 + SLOW_LIMIT_GAIN_PER_S * max(age_s - PROMPT_AGE_S, 0.0)
        group, kind = _get_group(tables, index)
        noise_share = tables.noise_share[0] + NOISE_MARGINS[kind]
        if kind == 0:
            change, limit = wrap_angle(change) if math.isfinite(change) else change, MAX_ANGLE_CHANGE_RAD**2
        deviation = trend.deviation + change if change**2 <= limit and is_determined(row) else 0.0
        if interval_s == 0:
            deviation = 0.0
        gain = age_s * VOLATILITY_GAINS_PER_S[kind]
        if trend.adopted_variance > 0 and gain > 0:
            lag_variance = trend.adopted_variance / (1 + fault_factor) - row.variance
            trend.volatility = max(lag_variance, 0.0) / gain
        trend.adopted_variance, square = 0.0, interval_factor * deviation**2
        trend.deviation = deviation * decay
        trend.volatility += rate * (square - noise_share * row.variance - trend.volatility)
        recent = max(square - 4 * noise_share * row.variance, 0.0)
        trend.lag_variance = gain * max(trend.volatility, 0.0) + age_s * DEVIATION_GAINS_PER_S[kind] * recent
        ratio_sums[group] += min(square / (row.variance + 1e-12), MAX_AREA_RATIOS[kind])
        row_counts[group] += 1
    # When an area's other values have just moved, a value that has not is probably behind.
    area_ratios = np.maximum(ratio_sums / np.maximum(row_counts, 1.0) - tables.noise_share[0] - AREA_NOISE_MARGIN, 0.0)
    for index in range(2 * tables.current_start):
        variance, trend, (group, kind) = rows[index].variance, trends[index], _get_group(tables, index)
        trend.lag_variance += age_s * AREA_GAINS_PER_S[kind] * area_ratios[group] * variance
        factor = 1 + min(MISFIT_GAINS[group // 2] * max(misfit, 0.0), MAX_MISFIT_FACTOR)
        factor += SLOW_VARIANCE_GAIN_PER_S * max(age_s - PROMPT_AGE_S, 0.0) * (kind != 1 and history_s > 0)
        factor += SILENCE_GAIN_PER_S2 * silence_s**2
        trend.lag_variance = factor * (1 + fault_factor) * (variance + trend.lag_variance) - variance
        if kind != 0:
            sigma = max(_get_sensor_sigma(tables, index), TYPICAL_VOLTAGE_SIGMA if group == 1 else tables.typical_sigma)
            trend.lag_variance = min(trend.lag_variance, (MAX_LAG_SIGMAS * sigma) ** 2)
