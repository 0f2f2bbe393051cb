"""Normalized-residual tests on the linearized problem."""

import math

import numpy as np

from gridtwin.arrays import BoolArray
from gridtwin.estimation.compilation import (
    compile_allocating,
    compile_entry,
    compile_helper,
    compile_inline,
    widen_integer,
)
from gridtwin.estimation.measurements.readings import (
    is_current_large,
    is_determined,
    is_rejected,
    is_test_powerful,
    is_usable,
)
from gridtwin.estimation.network.layout import ACCEPTED, DISCOUNTED, DIVERGED, QUARANTINED, REJECTED, Structure, Tables
from gridtwin.estimation.solver.sparse import multiply_covariance

REJECTION_SIGMAS = 5.5
READMISSION_SIGMAS = 4.0
PARAMETER_TOLERANCE = 0.03
"""An error below this fraction of the apparent power can come from a line parameter."""
PREDICTION_DRIFT_PER_S = 12.0
"""The other readings are not current either: their prediction can be off by this many sigmas per second of age."""
MAX_DEVIATION_PU = 0.2
"""A voltage reading is not rejected in favour of a less plausible value that is further than this from 1 per unit."""
MAX_NORMAL_MISFIT = 1.4
"""Where most readings fit worse than this, the model is at fault, and the tolerance for each reading grows."""
MISFIT_PRIOR_COUNT = 50.0
MISFIT_GAIN = 6.0
MAX_TOLERANCE_FACTOR = 6.0
MIN_REDUNDANCY = 1e-3
"""A reading is critical if its residual shows less than this fraction of its error."""
AMBIGUITY_MARGIN = 4.0
"""Two explanations whose objectives differ by less than this cannot be told apart."""
MIN_QUARANTINE_SHARE = 0.15
SWITCHING_CHANGE_RATIO = 0.2
SWITCHING_CHANGE_SIGMAS = 5.0
STALE_PREFERENCE = 1.5
MAX_REJECTIONS_PER_PASS = 24
MIN_ROOT_SIGMAS = 4.0


@compile_helper
def _get_error_tolerance(tables: Tables, index: int) -> float:
    row = tables.rows[index]
    prediction_sigma = math.sqrt(row.variance / max(1 - row.weight * row.variance, MIN_REDUNDANCY))
    tolerance = tables.history[index].tolerance + PREDICTION_DRIFT_PER_S * tables.reading_age_s[0] * prediction_sigma
    tolerance *= min(1 + MISFIT_GAIN * max(tables.misfit[0] - MAX_NORMAL_MISFIT, 0.0), MAX_TOLERANCE_FACTOR)
    if index < 2 * tables.injection_start:
        return float(tolerance)
    apparent = math.hypot(tables.estimates[index], tables.estimates[index ^ 1])
    return float(max(tolerance, PARAMETER_TOLERANCE * min(apparent, abs(tables.rows[index].measured) + apparent / 2)))


@compile_helper
def _compute_score(tables: Tables, index: int) -> float:
    """Return a row's squared normalized residual if it is large enough for rejection, and 0 otherwise."""
    row = tables.rows[index]
    redundancy = 1 - row.weight * row.variance
    if redundancy < (MIN_REDUNDANCY if row.reading_weight > 0 else 1e-5):
        return 0.0
    redundancy += tables.variance_error[0] * (1 - redundancy)
    is_magnitude = index < 2 * tables.injection_start and index % 2 == 1
    if is_magnitude and abs(row.measured - row.residual / redundancy - 1) > max(
        abs(row.measured - 1), MAX_DEVIATION_PU
    ):
        return 0.0
    score = row.residual**2 * row.weight / redundancy
    is_large = score > REJECTION_SIGMAS**2 and abs(row.residual) > redundancy * _get_error_tolerance(tables, index)
    return float(score) if is_large else 0.0


@compile_entry
def find_suspicious_rows(tables: Tables, is_suspicious: BoolArray) -> float:
    """Mark the readings and zero injections with a large normalized residual; return the largest of a reading."""
    rows, largest = tables.rows, 0.0
    square_sum = redundancy_sum = MISFIT_PRIOR_COUNT
    for index in range(2 * tables.link_start):
        row = rows[index]
        is_suspicious[index] = False
        square_sum += min(row.residual**2 * row.weight, 25.0)
        redundancy_sum += max(1 - row.weight * row.variance, 0.0) if row.weight > 0 else 0.0
        if row.residual**2 * row.weight > REJECTION_SIGMAS**2 * (1 - row.weight * row.variance):
            score = _compute_score(tables, index)
            is_suspicious[index] = score > 0
            largest = max(largest, score if row.reading_weight > 0 else 0.0)
    if largest == 0:
        tables.misfit[0] = square_sum / redundancy_sum
    return math.sqrt(largest)


@compile_helper
def _reject_row(tables: Tables, index: int, gross_error: float, is_ambiguous: bool) -> None:
    row = tables.rows[index]
    row.verdict, row.weight = DISCOUNTED if row.is_stale else REJECTED, 0.0
    row.rejection_count = min(row.rejection_count + 1 + is_ambiguous, 100)
    tables.history[index].gross_error = min(gross_error, 1e30)


@compile_allocating
def reject_rows(tables: Tables, structure: Structure, min_score_ratio: float) -> int:
    """Reject readings by largest normalized residual, updating the others exactly after each; return the count.

    Scores below `min_score_ratio` of the first are left for the next linearization. Where another reading explains
    the residuals equally well, both are rejected. Afterwards `residual` and `variance` describe the reduced problem.
    """
    rows, row_count = tables.rows, 2 * tables.link_start
    columns = np.empty((MAX_REJECTIONS_PER_PASS, len(rows)))
    selector, scores = np.zeros(len(rows)), np.zeros(row_count)
    rejected_count, min_score = 0, 0.0
    for step in range(MAX_REJECTIONS_PER_PASS):
        best, best_priority = -1, 0.0
        for index in range(row_count):
            row = rows[index]
            is_large = row.residual**2 * row.weight > REJECTION_SIGMAS**2 * (1 - row.weight * row.variance)
            scores[index] = _compute_score(tables, index) if is_large and row.reading_weight > 0 else 0.0
            priority = scores[index] * (STALE_PREFERENCE if row.is_stale else 1.0)
            if priority > best_priority:
                best, best_priority = index, priority
        if best < 0 or scores[best] < min_score:
            break
        min_score = max(min_score, min_score_ratio * scores[best])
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
        _reject_row(tables, best, abs(normalized * scale / worst.weight), False)
        rejected_count += 1
        for index in range(row_count):
            row = rows[index]
            gross_error = abs(row.residual) / max(1 - row.weight * row.variance, MIN_REDUNDANCY)
            column[index] *= scale
            row.residual += column[index] * normalized
            row.variance += column[index] ** 2
            if index == best or scores[index] < scores[best] - AMBIGUITY_MARGIN or worst.is_stale != row.is_stale:
                continue
            # The row was as suspicious as the rejected one, and the two were the only checks of each other.
            if (1 - row.weight * row.variance) * gross_error**2 * row.weight < AMBIGUITY_MARGIN:
                _reject_row(tables, index, gross_error, True)
                worst.rejection_count += 1
                rejected_count += 1
    return rejected_count


@compile_entry
def discount_earlier_rows(tables: Tables, switching_age_us: int, lowers_weights: bool) -> None:
    """Excuse the sensors of readings that precede a switching event, if they were rejected in this attempt.

    `lowers_weights` is for recorded readings, whose sensors need not have reported large changes at once.
    """
    for index in range(2 * tables.link_start):
        row = tables.rows[index]
        if row.reading_weight > 0 and row.age_us > switching_age_us:
            row.is_stale = True
            if lowers_weights:
                change = SWITCHING_CHANGE_RATIO * row.measured if index >= 2 * tables.injection_start else 0.0
                change = max(abs(change), SWITCHING_CHANGE_SIGMAS * tables.history[index].sensor_sigma)
                row.reading_weight = 1 / (1 / row.reading_weight + change**2)
            if is_rejected(row) and row.rejection_count > 0:
                row.verdict = DISCOUNTED


@compile_entry
def measure_rejected_share(tables: Tables) -> float:
    """Return the share of the readings that are excluded individually; a few do not count in a small area."""
    rejected_count, reading_count = 0, 2 * MAX_REJECTIONS_PER_PASS
    for index in range(2 * tables.link_start):
        row = tables.rows[index]
        reading_count += row.reading_weight > 0
        is_tested = tables.history[index].gross_error < math.inf if row.verdict == REJECTED else row.verdict == DIVERGED
        rejected_count += row.reading_weight > 0 and is_tested
    return rejected_count / reading_count


@compile_entry
def defer_rejection(tables: Tables, is_suspicious: BoolArray) -> None:
    """Reject the most suspicious reading from the next solve on, and leave this solve's results as they are."""
    best, best_score = -1, 0.0
    for index in range(2 * tables.link_start):
        if is_suspicious[index] and is_usable(tables.rows[index]) and _compute_score(tables, index) > best_score:
            best, best_score = index, _compute_score(tables, index)
    if best >= 0:
        row = tables.rows[best]
        weight = row.weight
        _reject_row(tables, best, abs(row.residual) / (1 - weight * row.variance), True)
        row.weight = weight


@compile_inline
def _is_consistent(tables: Tables, index: int) -> bool:
    row = tables.rows[index]
    limit = READMISSION_SIGMAS * math.sqrt(1 / row.reading_weight + row.variance + row.excess)
    return bool(abs(row.residual) < max(limit, 0.7 * _get_error_tolerance(tables, index)))


@compile_helper
def _review_quarantine(tables: Tables, gateway: int) -> bool:
    """End a gateway's quarantine, except for its contradicted readings, if those are few. Return whether it ended."""
    rows, history = tables.rows, tables.history
    contradicted_count = reading_count = 0
    for index in range(2 * tables.link_start):
        if history[index].gateway == gateway and rows[index].verdict == QUARANTINED:
            is_checked = rows[index].reading_weight > 0 and is_determined(rows[index])
            reading_count += is_checked
            contradicted_count += is_checked and not _is_consistent(tables, index)
    is_ended = contradicted_count < max(2, MIN_QUARANTINE_SHARE * reading_count)
    for index in range(2 * tables.link_start if is_ended else 0):
        if history[index].gateway == gateway and rows[index].verdict == QUARANTINED:
            rows[index].verdict = ACCEPTED if _is_consistent(tables, index) else REJECTED
    return is_ended


@compile_helper
def _review_quarantines(tables: Tables) -> bool:
    """Review each quarantined gateway once. Return whether any quarantine ended."""
    rows, history = tables.rows, tables.history
    has_ended, reviewed_gateway = False, -1
    while True:
        # The rows are in the order of buses, which is not that of gateways.
        best = -1
        for index in range(2 * tables.link_start):
            is_pending = rows[index].verdict == QUARANTINED and history[index].gateway > reviewed_gateway
            if is_pending and (best < 0 or history[index].gateway < history[best].gateway):
                best = index
        if best < 0:
            return has_ended
        reviewed_gateway = widen_integer(history[best].gateway)
        has_ended |= not history[best].is_quarantine_held and _review_quarantine(tables, reviewed_gateway)


@compile_entry
def readmit_rows(tables: Tables, is_exact: bool) -> bool:
    """Accept excluded readings that the estimate corroborates. Return whether that justifies another solve."""
    rows, history = tables.rows, tables.history
    is_changed = is_reviewed = False
    for index in range(2 * tables.link_start):
        row = rows[index]
        if row.verdict == QUARANTINED and not is_reviewed:
            is_changed |= _review_quarantines(tables)
            is_reviewed = True
        if (
            row.verdict in (ACCEPTED, DIVERGED, QUARANTINED)
            or row.reading_weight == 0
            or history[index].gross_error == math.inf
        ):
            continue
        if row.weight > 0:
            continue
        variance = 1 / row.reading_weight
        spread = variance + row.variance + row.excess
        # A first rejection in this attempt may be the echo of an error that has since been removed elsewhere.
        is_checked = is_test_powerful(row, history[index]) or row.rejection_count == 1
        if is_checked and _is_consistent(tables, index) and row.rejection_count < (10 if spread < 4 * variance else 4):
            row.verdict = ACCEPTED
            is_changed |= is_exact or spread > 100 * variance
    return is_changed


@compile_helper
def _is_current_unambiguous(tables: Tables, index: int) -> bool:
    """Return whether the other readings fix the flow at end `index` so well that its current has only one solution."""
    flow_row, current_row = 2 * (tables.flow_start + index), 2 * tables.ends[index].current_element
    row, p, q = tables.rows[current_row], tables.rows[flow_row], tables.rows[flow_row + 1]
    # These variances exclude the current's own information.
    radial_variance = row.variance / max(1 - row.weight * row.variance, MIN_REDUNDANCY)
    variance = p.variance + q.variance + radial_variance - row.variance
    diameter = 2 * tables.estimates[current_row]
    is_linear = variance * math.sqrt(row.reading_weight) < diameter
    # The long axis of the flow's error ellipse meets the circle of constant current again at this distance.
    root_sigmas = diameter * math.sqrt(radial_variance) / variance
    return bool(is_linear or root_sigmas > MIN_ROOT_SIGMAS)


@compile_entry
def corroborate_currents(tables: Tables, is_exact: bool) -> bool:
    """Decide which unpaired current readings may be used. Return whether that requires another solve."""
    rows, is_changed = tables.rows, False
    for index in range(len(tables.ends)):
        end = tables.ends[index]
        if end.current_element < 0 or not is_usable(tables.rows[2 * end.current_element]):
            continue
        row, past = rows[2 * end.current_element], tables.history[2 * end.current_element]
        p, q = rows[2 * (tables.flow_start + index)], rows[2 * (tables.flow_start + index) + 1]
        is_checked = is_determined(p) and is_determined(q) and row.weight * row.variance < 1 - MIN_REDUNDANCY
        error = abs(row.measured - tables.estimates[2 * end.current_element])
        if row.weight == 0 and is_checked and tables.buses[end.bus].is_solved:
            spread = math.sqrt(1 / row.reading_weight + p.variance + q.variance)
            if error > _get_error_tolerance(tables, 2 * end.current_element) + REJECTION_SIGMAS * spread:
                _reject_row(tables, 2 * end.current_element, error, True)
        if not is_current_large(tables, end):
            continue
        is_checked &= _is_current_unambiguous(tables, index)
        if past.is_corroborated and row.weight > 0 and not is_checked:
            past.is_corroborated, is_changed = False, True
        elif row.weight == 0 and not past.is_corroborated and is_checked:
            past.is_corroborated = True
            is_changed |= is_exact
    return is_changed
