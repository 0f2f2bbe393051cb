"""Tests the exact zeros and the reported openings of suspected gateways against the power balance of other readings."""

import numpy as np

from gridtwin.arrays import BoolArray, FloatArray
from gridtwin.estimation import parameters
from gridtwin.estimation.explanations.energization import find_idle_buses, find_live_readings
from gridtwin.estimation.explanations.score import MIN_REDUNDANCY, Analysis, Assumptions, Scorer
from gridtwin.estimation.network.layout import OPEN


def _is_zero_confirmed(values: FloatArray, sigmas: FloatArray, previous: FloatArray, noise: FloatArray) -> BoolArray:
    """Return which magnitudes in `values` are zero, and refute a `previous` one that exceeded the sensors' `noise`."""
    limits = parameters.REFUTATION_SIGMAS * sigmas
    has_ended = (previous - values > limits) | (previous < parameters.RIVAL_SIGMAS * noise)
    return np.asarray((values < limits) & (sigmas < parameters.CONFIRMATION_SIGMAS * noise) & has_ended)


def _measure_imbalances(scorer: Scorer, analysis: Analysis) -> tuple[FloatArray, FloatArray]:
    """Return the magnitude of the power that is missing at each bus, and its sigma, which is huge without a check."""
    count, layout = scorer.region.bus_count, scorer.region.layout
    rows = np.arange(count, 2 * count)
    rows[layout.constrained_buses] = np.arange(layout.constraint_start, layout.prior_start)
    redundancies = analysis.redundancies[rows]
    imbalances = analysis.residuals[rows] / np.maximum(redundancies, MIN_REDUNDANCY)
    information = np.maximum((analysis.weights[rows] * redundancies).min(axis=1), 1e-30)
    return np.hypot(*imbalances.T), information**-0.5


def check_balances(scorer: Scorer, assumptions: Assumptions, is_suspect: BoolArray) -> tuple[BoolArray, BoolArray]:
    """Return the reported openings, by branch, and the zero powers, by reading, that the other readings confirm.

    `assumptions` have the reported positions, and lose the readings with `is_suspect`.
    """
    region, readings, count = scorer.region, scorer.evidence.readings, scorer.region.bus_count
    # A reading that `alignment` has advanced by a reported opening would confirm that report in any case.
    is_omitted = is_suspect | (readings["shift_variance"] + readings["change_variance"] > 0)
    assumptions.added_variances[: len(readings)][is_omitted] = np.inf
    # Such a reading repeats the constraint, and checks no flow.
    assumptions.added_variances[count + region.layout.constrained_buses] = np.inf
    analysis = scorer.analyze(assumptions, scorer.solve(assumptions, scorer.create_start(assumptions)))

    paired = slice(2 * region.branch_count)
    ends, buses = scorer.evidence.ends[paired].reshape(-1, 2), region.layout.end_bus[paired].reshape(-1, 2)
    is_open = np.asarray((ends["report"] == OPEN).any(axis=1))
    imbalances, sigmas = _measure_imbalances(scorer, analysis)
    interrupted = np.where(ends["report"] == OPEN, ends["switched_flow"], 0.0).max(axis=1, keepdims=True)
    noise = np.zeros(count)
    np.maximum.at(noise, region.element_bus[count:], readings["sensor_sigma"][count:, 0])
    noise = np.maximum(noise[buses], scorer.tolerances[:, None] / parameters.EQUATION_TOLERANCE_RATIO)
    is_balanced = _is_zero_confirmed(imbalances[buses], sigmas[buses], interrupted, noise)
    is_live = find_live_readings(region, assumptions.measured, scorer.variances + assumptions.added_variances)
    is_idle = find_idle_buses(region, scorer.evidence, is_live, ~is_open)[buses]
    # A bus without a closed branch balances whatever flows through it.
    is_balanced &= ~is_idle & np.isin(buses, buses[~is_open])
    is_confirmed = is_open & is_balanced.any(axis=1) & (is_balanced | is_idle).all(axis=1)

    estimates = np.abs(assumptions.measured - analysis.residuals)[: len(readings)]
    sigmas = np.hypot(np.sqrt(analysis.variances[: len(readings)]), readings["sensor_sigma"])
    is_zero = _is_zero_confirmed(estimates, sigmas, readings["step_size"], readings["sensor_sigma"])
    is_zero[:count] = is_zero[region.layout.current_start :] = False
    is_zero[2 * count + np.flatnonzero(is_open.repeat(2))] = False
    is_zero[region.layout.current_start :] = is_zero[2 * count + region.layout.current_ends].all(axis=1, keepdims=True)
    return is_confirmed & analysis.fit.is_converged, is_zero & analysis.fit.is_converged
