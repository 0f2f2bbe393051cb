"""Predicts what a sweep of the merge tree would make of a change in one area's block, without that sweep."""

from typing import NamedTuple

import numpy as np

from gridtwin.arrays import FloatArray
from gridtwin.estimation.boundary.blocks import BoundaryBlock
from gridtwin.estimation.parameters import MIN_DIFFERENCE_SIGMA


class Influence(NamedTuple):
    shift_sigmas: float
    """How far a boundary unknown would move, or the difference of two angles or two magnitudes, in its sigmas."""
    variance_ratio: float
    """The largest factor by which the variance of a boundary unknown would grow; infinite if it were undetermined."""


def _unpack_matrix(packed: FloatArray, size: int) -> FloatArray:
    matrix, is_upper = np.empty((size, size)), np.arange(size) >= np.arange(size)[:, None]
    matrix[is_upper] = matrix.T[is_upper] = packed
    return matrix


def measure_influence(block: BoundaryBlock, solved_information: FloatArray) -> Influence:
    """Compare `block.information` with `solved_information`, from which the sweep computed `block.result`.

    With the changes dS of the Schur complement and db of the right-hand side, the covariance C would become
    (I + C dS)^-1 C, and the solution x would move by that times (db - dS x).
    """
    size, start = 2 * len(block.variables), block.side_length
    change = block.information[:-1] - solved_information[:-1]
    matrix_change, covariance = _unpack_matrix(change[start:], size), _unpack_matrix(block.result[start:], size)
    gradient = change[:size] - matrix_change @ block.result[:size]
    try:
        updated = np.linalg.solve(np.eye(size) + covariance @ matrix_change, covariance)
    except np.linalg.LinAlgError:
        return Influence(np.inf, np.inf)
    is_determined = covariance.diagonal() > 0
    ratios = updated.diagonal()[is_determined] / covariance.diagonal()[is_determined]
    if not (ratios > 0).all():
        return Influence(np.inf, np.inf)
    shift, variances = updated @ gradient, np.abs(updated.diagonal())
    largest = (shift[is_determined] ** 2 / variances[is_determined]).max(initial=0.0)
    for part in (slice(0, None, 2), slice(1, None, 2)):
        spreads = variances[part, None] + variances[part] - 2 * updated[part, part]
        squares = (shift[part, None] - shift[part]) ** 2 / np.maximum(spreads, MIN_DIFFERENCE_SIGMA**2)
        largest = max(largest, squares.max(initial=0.0))
    return Influence(float(np.sqrt(largest)), float(ratios.max(initial=1.0)))
