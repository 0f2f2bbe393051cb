"""Tests the residuals of the whole grid's solve, which start searches.

An *outlier* is the hypothesis of a bad sensor, scored with the merge tree's covariance. It covers what no region can
see: angles, currents without P and Q readings, and readings that only distant ones contradict.
"""

import math

import numpy as np

from gridtwin.arrays import RecordArray
from gridtwin.columns import add_unordered
from gridtwin.estimation.compilation import (
    compile_allocating,
    compile_allocating_helper,
    compile_entry,
    compile_helper,
    compile_inline,
    widen_integer,
)
from gridtwin.estimation.measurements.facts import get_drift_variance
from gridtwin.estimation.measurements.readings import is_current_large, is_determined, is_observed, is_usable
from gridtwin.estimation.network.layout import DISCOUNTED, REJECTED, Structure, Tables
from gridtwin.estimation.parameters import (
    CRITICAL_REDUNDANCY,
    CURRENT_ROOT_SIGMAS,
    GROSS_MARGIN_RATIO,
    MARGIN,
    MAX_CHECK_VARIANCE_RATIO,
    MAX_OUTLIERS_PER_PASS,
    MIN_CONSTRAINT_REDUNDANCY,
    MIN_OUTLIER_SCORE_RATIO,
    MISFIT_SIGMAS,
    READMISSION_SIGMAS,
    REFRESH_US,
    RIVAL_SHARE,
    SEARCH_SIGMAS,
)
from gridtwin.estimation.solver.sparse import multiply_covariance


@compile_inline
def _may_be_large(row: RecordArray) -> bool:
    return not row["residual"] ** 2 * row["weight"] < SEARCH_SIGMAS**2 * (1 - row["weight"] * row["variance"])


@compile_helper
def _compute_score(tables: Tables, index: int) -> float:
    """Return a row's squared normalized residual if it is large, and 0 otherwise."""
    row = tables.rows[index]
    redundancy = 1 - row.weight * row.variance
    if not _may_be_large(row):
        return 0.0
    if redundancy < (CRITICAL_REDUNDANCY if row.reading_weight > 0 else MIN_CONSTRAINT_REDUNDANCY):
        return 0.0
    redundancy += tables.variance_error[0] * (1 - redundancy) + row.weight * tables.doubts[index].parameter_variance
    score = row.residual**2 * row.weight / (redundancy * (1 + row.reading_weight * get_drift_variance(tables, index)))
    return float(score) if score > SEARCH_SIGMAS**2 else 0.0


@compile_helper
def _measure_misfit(tables: Tables) -> float:
    square_sum = freedom = 0.0
    for index in range(2 * tables.link_start):
        row = tables.rows[index]
        if row.weight != 0 and row.reading_weight > 0:
            square = row.residual**2 * row.weight / (1 + row.weight * get_drift_variance(tables, index))
            square_sum += min(square, SEARCH_SIGMAS**2)
            freedom += max(1 - row.weight * (row.variance - tables.doubts[index].parameter_variance), 0.0)
    return (square_sum - freedom) / math.sqrt(2 * freedom + 10)


@compile_entry
def score_rows(tables: Tables, scores: RecordArray) -> tuple[float, bool, float]:
    """Set the large normalized residuals of readings and zero injections in `scores`, and 0 elsewhere.

    Returns:
        The largest of a reading; whether that is an angle; and by how many of its sigmas the sum of
        squares exceeds its degrees of freedom, or an upper bound of at most MISFIT_SIGMAS.
    """
    rows, largest, is_global = tables.rows, 0.0, False
    square_sum, freedom, candidate_count = 0.0, 0.0, 0
    for index in range(2 * tables.link_start):
        row = rows[index]
        square, redundancy = (
            min(row.residual**2 * row.weight, SEARCH_SIGMAS**2),
            max(1 - row.weight * row.variance, 0.0),
        )
        square_sum = add_unordered(square_sum, square if is_observed(row) else 0.0)
        freedom = add_unordered(freedom, redundancy if is_observed(row) else 0.0)
    for index in range(2 * tables.link_start):
        is_candidate = _may_be_large(rows[index]) & (rows[index].weight != 0)
        scores[index], candidate_count = is_candidate, candidate_count + is_candidate
    for index in range(2 * tables.link_start if candidate_count > 0 else 0):
        if scores[index] == 0:
            continue
        row = rows[index]
        scores[index] = math.sqrt(_compute_score(tables, index))
        if row.reading_weight > 0:
            square = row.residual**2 * row.weight / (1 + row.weight * get_drift_variance(tables, index))
            if scores[index] == 0 and square > SEARCH_SIGMAS**2 and row.weight * row.variance > 1 - CRITICAL_REDUNDANCY:
                # A reused variance can make a row look critical. No redundancy exceeds 1, so this is a lower bound.
                scores[index] = math.sqrt(square)
            if scores[index] > largest:
                largest = scores[index]
                is_global = index < 2 * tables.injection_start and index % 2 == 0
    # Drift and uncertain parameters only lower the misfit, and reading them takes longer than this loop.
    max_misfit = (square_sum - freedom) / math.sqrt(2 * freedom + 10)
    return largest, is_global, max_misfit if max_misfit <= MISFIT_SIGMAS else _measure_misfit(tables)


@compile_helper
def _mark_outlier(tables: Tables, index: int, gross_error: float) -> None:
    row, doubt = tables.rows[index], tables.doubts[index]
    doubt.is_outlier, doubt.is_excused, doubt.gross_error, doubt.unchecked_us = (
        True,
        row.is_stale,
        min(gross_error, 1e30),
        0,
    )
    row.verdict, row.weight = DISCOUNTED if row.is_stale else REJECTED, 0.0


@compile_allocating
def mark_outliers(tables: Tables, structure: Structure, is_global_only: bool) -> None:
    """Discard readings by largest normalized residual, updating the others exactly after each.

    Every reading that explains the same residuals within the margin is discarded too. With `is_global_only`, this stops
    at the first reading that a region can test. Afterwards `residual` and `variance` describe the reduced problem.
    """
    rows, row_count = tables.rows, 2 * tables.link_start
    columns = np.empty((MAX_OUTLIERS_PER_PASS, len(rows)))
    selector, scores, min_score = np.zeros(len(rows)), np.zeros(row_count), 0.0
    for step in range(MAX_OUTLIERS_PER_PASS):
        for index in range(row_count):
            scores[index] = _compute_score(tables, index) if rows[index].reading_weight > 0 else 0.0
        best = widen_integer(np.argmax(scores))
        is_global = best < 2 * tables.injection_start and best % 2 == 0
        if scores[best] <= min_score or (is_global_only and not is_global):
            break
        min_score = max(min_score, MIN_OUTLIER_SCORE_RATIO * scores[best])
        worst, column = rows[best], columns[step]
        selector[best] = 1.0
        multiply_covariance(structure, selector, column)
        selector[best] = 0.0
        for earlier in range(step):
            factor = columns[earlier, best]
            for index in range(row_count):
                column[index] += factor * columns[earlier, index]
        # Scaled like this, the column's outer product is the covariance that removing the row adds.
        scale = 1 / math.sqrt(1 / worst.weight - worst.variance)
        normalized = worst.residual * scale
        _mark_outlier(tables, best, abs(normalized * scale / worst.weight))
        for index in range(row_count):
            row = rows[index]
            gross_error = abs(row.residual) / max(1 - row.weight * row.variance, CRITICAL_REDUNDANCY)
            column[index] *= scale
            row.residual += column[index] * normalized
            row.variance += column[index] ** 2
            margin = max(MARGIN, GROSS_MARGIN_RATIO * scores[best])
            is_rival = index != best and scores[index] > 0 and scores[index] > scores[best] - margin
            if is_rival and (1 - row.weight * row.variance) * gross_error**2 * row.weight < margin:
                _mark_outlier(tables, index, gross_error)


@compile_entry
def retest_outliers(tables: Tables, elapsed_us: int) -> bool:
    """Readmit the outliers that the estimate corroborates, or has long been unable to check. Return whether any."""
    is_changed = False
    for index in range(2 * tables.link_start):
        doubt, row = tables.doubts[index], tables.rows[index]
        if not doubt.is_outlier or row.weight > 0:
            continue
        is_checked = is_consistent = False
        if row.reading_weight > 0:
            spread = row.variance + row.excess
            is_consistent = row.residual**2 < READMISSION_SIGMAS**2 * (
                1 / row.reading_weight + spread + doubt.parameter_variance
            )
            is_checked = (
                spread
                < max(
                    MAX_CHECK_VARIANCE_RATIO / row.reading_weight, (doubt.gross_error / (2 * READMISSION_SIGMAS)) ** 2
                )
                or not is_consistent
            )
            doubt.is_excused &= row.is_stale
        doubt.unchecked_us = 0 if is_checked else min(doubt.unchecked_us + elapsed_us, REFRESH_US)
        if (is_checked and is_consistent) or doubt.unchecked_us == REFRESH_US:
            doubt.is_outlier, is_changed = False, True
    return is_changed


@compile_entry
def readmit_returned_readings(tables: Tables, since_us: int) -> None:
    """Lift the conclusion's rejection of each reading that has stepped to an estimate which can check it.

    Only steps that are newer than `since_us` count.
    """
    for index in range(2 * tables.link_start):
        doubt, row, fact = tables.doubts[index], tables.rows[index], tables.facts[index]
        if doubt.is_rejected and row.weight == 0 and fact.is_present and fact.step_time_us > since_us:
            spread = row.variance + row.excess + doubt.parameter_variance
            is_checked = spread < MAX_CHECK_VARIANCE_RATIO * max(fact.variance, tables.history[index].sensor_sigma ** 2)
            square = (fact.value - tables.estimates[index]) ** 2
            if is_checked and square < READMISSION_SIGMAS**2 * (fact.variance + spread):
                doubt.added_variance, doubt.is_rejected = 0.0, False


@compile_helper
def _is_current_unambiguous(tables: Tables, index: int) -> bool:
    """Return whether the other readings fix the flow at end `index` so well that its current has only one solution."""
    flow_row, current_row = 2 * (tables.flow_start + index), 2 * tables.ends[index].current_element
    row, p, q = tables.rows[current_row], tables.rows[flow_row], tables.rows[flow_row + 1]
    # These variances exclude the current's own information.
    radial_variance = row.variance / max(1 - row.weight * row.variance, CRITICAL_REDUNDANCY)
    variance = p.variance + q.variance + radial_variance - row.variance
    diameter = 2 * tables.estimates[current_row]
    is_linear = variance * math.sqrt(row.reading_weight) < diameter
    # The long axis of the flow's error ellipse meets the circle of constant current again at this distance.
    root_sigmas = diameter * math.sqrt(radial_variance) / variance
    return bool(is_linear or root_sigmas > CURRENT_ROOT_SIGMAS)


@compile_allocating_helper
def _mark_rivals(tables: Tables, structure: Structure, index: int, error: float, variance: float) -> bool:
    """Mark the readings that explain the `error` of the unused reading `index` as well. Return whether there is any."""
    selector, column, is_found = np.zeros(len(tables.rows)), np.zeros(len(tables.rows)), False
    selector[index] = 1.0
    multiply_covariance(structure, selector, column)
    for other in range(2 * tables.current_start):
        row = tables.rows[other]
        if row.weight > 0 and row.reading_weight > 0:
            # Had the reading been used, these would be the other's information and its gain.
            shared = (row.weight * column[other]) ** 2 / variance
            share = shared / (row.weight * max(1 - row.weight * row.variance, 1e-6) + shared)
            if share > min(1 - MARGIN * variance / error**2, RIVAL_SHARE):
                _mark_outlier(tables, other, error)
                is_found = True
    return is_found


@compile_allocating
def corroborate_currents(tables: Tables, structure: Structure, is_exact: bool) -> tuple[bool, bool, bool]:
    """Decide which unpaired current readings may be used, and test the others against the estimate.

    Return whether that justifies another solve, whether it has discarded a reading that the estimate rests on, and
    whether it has discarded a current.
    """
    rows, is_changed, is_refuted, is_contradicted = tables.rows, False, False, False
    for index in range(len(tables.ends)):
        end = tables.ends[index]
        if end.current_element < 0 or not is_usable(tables.rows[2 * end.current_element]):
            continue
        row, past = rows[2 * end.current_element], tables.history[2 * end.current_element]
        p, q = rows[2 * (tables.flow_start + index)], rows[2 * (tables.flow_start + index) + 1]
        is_checked = is_determined(p) and is_determined(q) and row.weight * row.variance < 1 - CRITICAL_REDUNDANCY
        error = abs(row.measured - tables.estimates[2 * end.current_element])
        if row.weight == 0 and is_checked and tables.buses[end.bus].is_solved:
            spread = math.sqrt(
                1 / row.reading_weight + p.variance + q.variance + tables.doubts[2 * end.current_element].added_variance
            )
            if error > 2 * SEARCH_SIGMAS * spread:
                current_row = 2 * widen_integer(end.current_element)
                is_contradicted = True
                is_refuted |= _mark_rivals(tables, structure, current_row, error, 1 / row.reading_weight + row.variance)
                _mark_outlier(tables, current_row, error)
        if not is_current_large(tables, end):
            continue
        is_checked &= _is_current_unambiguous(tables, index)
        if past.is_corroborated and row.weight > 0 and not is_checked:
            past.is_corroborated, is_changed = False, True
        elif row.weight == 0 and not past.is_corroborated and is_checked:
            past.is_corroborated = True
            is_changed |= is_exact
    return is_changed, is_refuted, is_contradicted
