"""Fits the amplitudes of candidate events to the steps that sensors have shown, and to the absence of others."""

import math
from typing import NamedTuple

import numpy as np

from gridtwin.arrays import FloatArray, Int64Array, RecordArray
from gridtwin.estimation.alignment.parameters import MIN_EFFECT_SHARE, MODEL_ERROR
from gridtwin.estimation.compilation import (
    compile_allocating,
    compile_helper,
    compile_inline,
    make_unsigned,
    widen_integer,
)

ITERATION_COUNT = 3
TAIL_FREEDOM = 4.0
"""Of the Student distribution of a misfit. Its tails keep faulty sensors and other events from distorting a fit."""
MIN_EFFECT_SIGMAS = 0.5
SPARSE_ROW_RATIO = 16
"""Gathering one element of the responses takes as long as this many rows in vectors."""

OBSERVATION_DTYPE = np.dtype(
    [
        ("row", "i8"),
        ("change", "f8"),  # What earlier events leave unexplained of the reading's step; 0 without a step.
        ("variance", "f8"),
        ("threshold", "f8"),  # For a reading without a step, the largest change that it can have missed; otherwise 0.
        ("partner_error", "f8"),  # The share of the effect on the element's other row that may appear in this one.
    ]
)


class Candidates(NamedTuple):
    """Events, whose amplitudes have standard normal priors in units of their pattern's scale times `size`."""

    patterns: RecordArray
    """PATTERN_DTYPE, one row for each candidate."""
    size: float
    prior_costs: FloatArray
    lines: Int64Array
    """The line that each would open without a report; -1 for other events."""


class Fits(NamedTuple):
    """The results for the candidates with `indices`."""

    indices: Int64Array
    costs: FloatArray
    """Relative to no event."""
    amplitudes: FloatArray
    factors: FloatArray
    """The Cholesky factors of the amplitudes' information matrices."""


@compile_inline
def _get_effect(responses: RecordArray, pattern: RecordArray, row: int) -> float:
    """Return the effect of `pattern` on `row`, for an amplitude of its scale."""
    effect = 0.0
    for position in range(2):
        response = responses[make_unsigned(pattern["columns"][position]), make_unsigned(row)]
        effect += np.float64(pattern["factors"][position]) * response
    for position in range(4):
        effect += pattern["own_factors"][position] * (pattern["own_rows"][position] == row)
    return float(effect * pattern["scale"])


@compile_helper
def _fill_effects(responses: RecordArray, pattern: RecordArray, size: float, effects: FloatArray) -> None:
    """Set the effect of `pattern` on all rows, for an amplitude of `size` times its scale."""
    first, second = responses[pattern["columns"][0]], responses[pattern["columns"][1]]
    scale = size * pattern["scale"]
    first_factor, second_factor = scale * pattern["factors"][0], scale * pattern["factors"][1]
    for row in range(len(effects)):
        effects[row] = first_factor * first[row] + second_factor * second[row]
    for position in range(4):
        if pattern["own_rows"][position] >= 0:
            effects[pattern["own_rows"][position]] += scale * pattern["own_factors"][position]


@compile_inline
def compute_square(observation: RecordArray, effect: float, partner_effect: float) -> tuple[float, float]:
    """Return the squared misfit of a predicted effect, in sigmas, and its variance."""
    size = abs(observation["change"]) if observation["threshold"] == 0 else abs(effect)
    variance = (
        observation["variance"] + (MODEL_ERROR * size) ** 2 + (observation["partner_error"] * partner_effect) ** 2
    )
    return max(abs(observation["change"] - effect) - observation["threshold"], 0.0) ** 2 / variance, variance


@compile_inline
def _compute_gain(observation: RecordArray, effect: float, partner_effect: float) -> float:
    """Return twice the log of the ratio of a Student residual's densities, with the effect and without."""
    if abs(effect) <= observation["threshold"]:
        return 0.0
    square, null_square = (
        compute_square(observation, effect, partner_effect)[0],
        compute_square(observation, 0.0, 0.0)[0],
    )
    return (TAIL_FREEDOM + 1) * math.log((TAIL_FREEDOM + null_square) / (TAIL_FREEDOM + square))


@compile_inline
def compute_gain(observation: RecordArray, effects: FloatArray, sign: int) -> float:
    """Return what the `effects` on all rows, times `sign`, take off the misfit of an observation."""
    return _compute_gain(observation, sign * effects[observation["row"]], effects[observation["row"] ^ 1])


@compile_helper
def _factorize(matrix: FloatArray) -> float:
    """Replace the lower triangle with its Cholesky factor, and return the log determinant."""
    total = 0.0
    for row in range(len(matrix)):
        for column in range(row + 1):
            value = matrix[row, column]
            for inner in range(column):
                value -= matrix[row, inner] * matrix[column, inner]
            matrix[row, column] = value / matrix[column, column] if column < row else math.sqrt(max(value, 1.0))
        total += 2 * math.log(matrix[row, row])
    return total


@compile_helper
def _substitute_forward(factor: FloatArray, vector: FloatArray) -> None:
    for row in range(len(vector)):
        for inner in range(row):
            vector[row] -= factor[row, inner] * vector[inner]
        vector[row] /= factor[row, row]


@compile_helper
def _substitute_backward(factor: FloatArray, vector: FloatArray) -> None:
    for row in range(len(vector) - 1, -1, -1):
        for inner in range(row + 1, len(vector)):
            vector[row] -= factor[inner, row] * vector[inner]
        vector[row] /= factor[row, row]


@compile_inline
def _compute_effects(columns: FloatArray, amplitudes: FloatArray, row: int) -> tuple[float, float]:
    """Return the effects on `row` and on the other row of its element."""
    effect = partner = 0.0
    for part in range(len(amplitudes)):
        effect += columns[part, make_unsigned(row)] * amplitudes[part]
        partner += columns[part, make_unsigned(row ^ 1)] * amplitudes[part]
    return effect, partner


@compile_helper
def _update_amplitudes(
    columns: FloatArray,
    observations: RecordArray,
    selected: Int64Array,
    is_robust: bool,
    amplitudes: FloatArray,
    factor: FloatArray,
    gradient: FloatArray,
) -> float:
    """Do one step of reweighted least squares, and return the log determinant of the information matrix."""
    for part in range(len(amplitudes)):
        for other in range(part + 1):
            factor[part, other] = part == other
        gradient[part] = 0.0
    for index in selected:
        observation = observations[make_unsigned(index)]
        row = make_unsigned(observation.row)
        effect, partner = _compute_effects(columns, amplitudes, observation.row)
        square, variance = compute_square(observation, effect, partner)
        weight = 1 / ((variance + observation.threshold**2) * (1 + square * is_robust / TAIL_FREEDOM))
        # Within its threshold, an absent step confirms the present effect instead of pulling it to zero.
        target = observation.change + min(max(effect, -observation.threshold), observation.threshold)
        for part in range(len(amplitudes)):
            weighted = weight * columns[part, row]
            gradient[part] += weighted * target
            for other in range(part + 1):
                factor[part, other] += weighted * columns[other, row]
    determinant = _factorize(factor)
    _substitute_forward(factor, gradient)
    _substitute_backward(factor, gradient)
    for part in range(len(amplitudes)):
        amplitudes[part] = gradient[part]
    return determinant


@compile_allocating
def fit_candidates(
    responses: RecordArray, candidates: Candidates, indices: Int64Array, observations: RecordArray
) -> Fits:
    """The first iteration uses only the first observation, so that the fit explains that step rather than another."""
    count, part_count, row_count = len(observations), candidates.patterns.shape[1], responses.shape[1]
    shape = len(indices), part_count, part_count
    fits = Fits(indices, np.empty(len(indices)), np.zeros(shape[:2]), np.zeros(shape))
    columns, squares, gradient = np.zeros((part_count, row_count)), np.zeros(count), np.empty(part_count)
    rows, limits, selected = np.empty(count, np.uint32), np.empty(count), np.empty(count + 1, np.int64)
    for index in range(count):
        observation = observations[index]
        limits[index] = MIN_EFFECT_SIGMAS**2 * (observation.variance + observation.threshold**2) if index else -1.0
        rows[index] = observation.row
    for position, candidate in enumerate(indices):
        amplitudes, factor, used_count = fits.amplitudes[position], fits.factors[position], 0
        for part in range(part_count):
            pattern, column = candidates.patterns[candidate, part], columns[part]
            if SPARSE_ROW_RATIO * count < row_count:
                for row in rows:
                    for item in (widen_integer(row), widen_integer(row ^ 1)):
                        column[item] = candidates.size * _get_effect(responses, pattern, item)
            else:
                _fill_effects(responses, pattern, candidates.size, column)
            for index in range(count):
                squares[index] = squares[index] * (part > 0) + column[rows[index]] ** 2
        for index in range(count):
            selected[make_unsigned(used_count)] = index
            used_count += squares[index] > limits[index]
        cost = 0.0
        for iteration in range(ITERATION_COUNT):
            used = selected[: used_count if iteration else min(used_count, 1)]
            cost = _update_amplitudes(columns, observations, used, iteration > 0, amplitudes, factor, gradient)
        for part in range(part_count):
            cost += amplitudes[part] ** 2
        for index in selected[:used_count]:
            effect, partner = _compute_effects(columns, amplitudes, observations[index].row)
            cost -= _compute_gain(observations[index], effect, partner)
        fits.costs[position] = cost + candidates.prior_costs[candidate]
    return fits


@compile_allocating
def predict_effects(responses: RecordArray, candidates: Candidates, fits: Fits, positions: Int64Array) -> FloatArray:
    """Return the effects on all rows of the `fits` at `positions`, and their variances: shape (2, position, row)."""
    row_count = responses.shape[1]
    results, columns = np.zeros((2, len(positions), row_count)), np.empty((candidates.patterns.shape[1], row_count))
    for index, position in enumerate(positions):
        effects, variances, factor = results[0, index], results[1, index], fits.factors[position]
        for part in range(len(columns)):
            column, amplitude = columns[part], fits.amplitudes[position, part]
            _fill_effects(responses, candidates.patterns[fits.indices[position], part], candidates.size, column)
            for row in range(row_count):
                effects[row] += amplitude * column[row]
            for other in range(part):
                multiplier, earlier = factor[part, other], columns[other]
                for row in range(row_count):
                    column[row] -= multiplier * earlier[row]
            inverse = 1 / factor[part, part]
            for row in range(row_count):
                column[row] *= inverse
                variances[row] += column[row] ** 2
    return results


@compile_allocating
def list_causes(responses: RecordArray, patterns: RecordArray, row: int) -> tuple[Int64Array, float]:
    """Return the rows of `patterns` that could plausibly move reading `row`, and the largest effect of any on it."""
    squares, indices, count = np.zeros(len(patterns)), np.empty(len(patterns) + 1, np.int64), 0
    for index in range(len(patterns)):
        for part in range(patterns.shape[1]):
            squares[index] += _get_effect(responses, patterns[index, part], row) ** 2
    largest = squares.max()
    for index in range(len(patterns)):
        indices[count] = index
        count += squares[index] >= MIN_EFFECT_SHARE**2 * largest
    return indices[:count], math.sqrt(largest)


@compile_allocating
def measure_largest_effects(responses: RecordArray, patterns: RecordArray) -> FloatArray:
    """Return the largest effect that each of `patterns` has on any row, for an amplitude of its scale."""
    effects, results = np.empty(responses.shape[1]), np.zeros(len(patterns))
    for index in range(len(patterns)):
        _fill_effects(responses, patterns[index], 1.0, effects)
        largest = 0.0
        for effect in effects:
            largest = max(largest, abs(effect))
        results[index] = largest
    return results
