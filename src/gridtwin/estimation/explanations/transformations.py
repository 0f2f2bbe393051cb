"""Readings whose latest step reversed them, or multiplied them by a power of ten.

A fault causes such a step far more often than the grid does, and may leave no residual. So the reading is discarded
until readings that cannot share its fault determine the same value.
"""

from dataclasses import replace
from typing import NamedTuple

import numpy as np

from gridtwin.arrays import BoolArray, Int64Array
from gridtwin.estimation import parameters
from gridtwin.estimation.explanations.hypotheses import Explanation, Hypotheses, Hypothesis, Kind
from gridtwin.estimation.explanations.score import Analysis, Fit
from gridtwin.estimation.explanations.search import Search, Steps

MIN_ERROR_RATIO = 0.9
"""The error of a reading that is ten times too large, relative to that reading. A reversal's is 2."""
MIN_REVERSAL_ERROR_RATIO = 1.8
"""The same for a reading that has stepped by more than its value, as in a reversal."""
MAX_ERROR_RATIO = 2.5
"""The largest such error, that of a reversal, with a margin for noise and losses."""


class Transformations(NamedTuple):
    unconfirmed: Explanation
    is_confirmed: BoolArray
    """For each reading of the region."""
    is_supported: BoolArray
    """The others exclude its fault, although too imprecisely to confirm its value. Its sensor is not listed."""


def check_transformations(search: Search, explanation: Explanation) -> Steps[Transformations]:
    """Compare each transformed reading with its estimate under `explanation`, without its group of readings."""
    hypotheses, scorer = search.hypotheses, search.scorer
    is_transformed = _find_transformed_readings(hypotheses)
    is_confirmed, is_supported = np.zeros((2, *is_transformed.shape), np.bool_)
    for rows in _group_readings(hypotheses, is_transformed):
        assumptions = hypotheses.create_assumptions(explanation)
        if np.isinf(assumptions.added_variances.flat[rows]).all():
            continue
        assumptions.added_variances.flat[rows] = np.inf
        analysis = scorer.analyze(assumptions, scorer.solve(assumptions, search.get_fit(search.best).point))
        yield
        values = scorer.measured.flat[rows]
        errors = np.abs(values - assumptions.measured.flat[rows] + analysis.residuals.flat[rows])
        sigmas = np.sqrt(scorer.variances.flat[rows] + analysis.variances.flat[rows])
        is_fault_refuted = MIN_ERROR_RATIO * np.abs(values) - errors > parameters.REFUTATION_SIGMAS * sigmas
        # Reversed or swapped readings confirm each other, once a correct one that contradicts them is discarded.
        is_agreeing = MIN_ERROR_RATIO * np.abs(values) > _measure_discarded_error(
            search, analysis, is_transformed, rows
        )
        is_agreeing &= errors < parameters.READMISSION_SIGMAS * sigmas
        # Recent steps of one group have one cause, so one reading can clear those that nothing checks.
        is_recent = hypotheses.evidence.readings["step_size"].flat[rows] > 0
        is_fault_refuted |= is_recent & (is_recent & is_agreeing & is_fault_refuted).any()
        is_confirmed.flat[rows] = is_agreeing & is_fault_refuted & analysis.fit.is_converged
        is_reversal = hypotheses.evidence.readings["latest_step_size"].flat[rows] > np.abs(values)
        is_fault_refuted |= is_reversal & (
            MIN_REVERSAL_ERROR_RATIO * np.abs(values) - errors > parameters.REFUTATION_SIGMAS * sigmas
        )
        is_supported.flat[rows] = is_agreeing & is_fault_refuted & analysis.fit.is_converged
        for factor in (-1.0,) if is_reversal.all() else (-1.0, 1 - MIN_ERROR_RATIO):
            if is_supported.flat[rows].any() and (
                yield from _fits_multiple(search, explanation, rows, factor, analysis.fit)
            ):
                is_confirmed.flat[rows] = is_supported.flat[rows] = False
    rows = np.flatnonzero(is_transformed & ~is_confirmed)
    return Transformations(frozenset(Hypothesis(Kind.SENSOR, row) for row in rows.tolist()), is_confirmed, is_supported)


def _measure_discarded_error(search: Search, analysis: Analysis, is_transformed: BoolArray, rows: Int64Array) -> float:
    """Return the largest residual of the discarded power readings beside `rows` that have not stepped.

    A residual that exceeds the possible errors of all `rows` has another cause, and is ignored.
    """
    region, hypotheses, stop = search.scorer.region, search.hypotheses, len(is_transformed)
    is_near = region.hop_counts[region.element_bus[rows // 2]].min(axis=0)[region.element_bus] <= 1
    is_near[: region.bus_count] = False
    is_discarded = np.isinf(analysis.assumptions.added_variances[:stop]) & hypotheses.has_reading & ~is_transformed
    is_discarded &= is_near[:, None] & (hypotheses.evidence.readings["step_size"] == 0)
    residuals = np.abs(analysis.residuals[:stop][is_discarded])
    limit = MAX_ERROR_RATIO * np.abs(search.scorer.measured.flat[rows]).sum()
    return float(residuals[residuals < limit].max(initial=0.0))


def _fits_multiple(search: Search, explanation: Explanation, rows: Int64Array, factor: float, fit: Fit) -> Steps[bool]:
    """Return whether `factor` times the readings of `rows` fit about as well as `fit`, which lacks them.

    Losses and currents can agree with two values of a flow, and a solve stays at the one at which it starts.
    Voltages and currents are magnitudes, so `rows` without a power have no second value.
    """
    scorer, elements = search.scorer, rows // 2
    if not ((elements >= scorer.region.bus_count) & (elements < scorer.region.layout.current_start)).any():
        return False
    assumptions = search.hypotheses.create_assumptions(explanation)
    measured, added = assumptions.measured.copy(), assumptions.added_variances.copy()
    measured.flat[rows], added.flat[rows] = factor * scorer.measured.flat[rows], 0.0
    multiplied = replace(assumptions, measured=measured, added_variances=added)
    squares = scorer.solve(multiplied, scorer.create_start(multiplied)).squares
    yield
    return bool(squares < fit.squares + parameters.SENSOR_COST + parameters.NOISE_GAIN * len(rows))


def _find_transformed_readings(hypotheses: Hypotheses) -> BoolArray:
    readings, gateways = hypotheses.evidence.readings, hypotheses.gateways
    is_transformed: BoolArray = readings["is_transformed"] & hypotheses.has_reading
    if is_transformed.any():
        # Beside a transformed reading, one that is too small for that test counts if its step was twice its value.
        is_reversal = np.isclose(2 * np.abs(readings["value"]), readings["step_size"], rtol=0.2, atol=0)
        is_transformed |= (
            is_reversal & hypotheses.has_reading & ~readings["is_zero"] & np.isin(gateways, gateways[is_transformed])
        )
    return is_transformed


def _group_readings(hypotheses: Hypotheses, is_transformed: BoolArray) -> list[Int64Array]:
    """Return the sets of transformed rows that one fault can cause: those of a gateway, or else of a meter.

    A gateway is not at fault as a whole if it has since reported a large power that has not stepped.
    """
    readings, gateways, region = hypotheses.evidence.readings, hypotheses.gateways, hypotheses.region
    groups: list[Int64Array] = []
    if not is_transformed.any():
        return groups
    is_steady = hypotheses.has_reading & ~is_transformed & (readings["step_size"] == 0)
    is_steady &= readings["value"] ** 2 > parameters.TRANSFORMATION_SIGMAS**2 * readings["variance"]
    is_steady[: region.bus_count] = is_steady[region.layout.current_start :] = False
    for gateway in np.unique(gateways[is_transformed]).tolist():
        rows = np.flatnonzero(is_transformed & (gateways == gateway))
        step_ages_us = np.where(
            readings["step_size"].flat[rows] > 0, readings["step_age_us"].flat[rows], parameters.STEP_MEMORY_US
        )
        is_newer = readings["confirmed_age_us"] + parameters.EVENT_SPREAD_US < step_ages_us.min()
        if (is_steady & is_newer & (gateways == gateway)).any():
            groups += [rows[rows // 2 == element] for element in np.unique(rows // 2)]
        else:
            groups.append(rows)
    return groups
