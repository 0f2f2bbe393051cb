"""Fits the amplitudes of candidate events to the steps that sensors have shown, and to the absence of others."""

import math
from typing import NamedTuple

import numpy as np

from gridtwin.arrays import FloatArray, Int64Array, RecordArray
from gridtwin.estimation.alignment.parameters import MODEL_ERROR
from gridtwin.estimation.compilation import (
    compile_allocating,
    compile_entry,
    compile_helper,
    compile_inline,
    make_unsigned,
)

ITERATION_COUNT = 3
TAIL_FREEDOM = 4.0
"""Of the Student distribution of a misfit. Its tails keep faulty sensors and other events from distorting a fit."""
MIN_EFFECT_SIGMAS = 0.5

OBSERVATION_DTYPE = np.dtype(
    [
        ("row", "i8"),
        ("change", "f8"),  # What earlier events leave unexplained of the reading's step; 0 without a step.
        ("variance", "f8"),
        ("threshold", "f8"),  # For a reading without a step, the largest change that it can have missed; otherwise 0.
        ("partner_error", "f8"),  # The share of the effect on the element's other row that may appear in this one.
    ]
)


class Fits(NamedTuple):
    """The results for each candidate."""

    costs: FloatArray
    """Relative to no event, without the prior cost of the location."""
    amplitudes: FloatArray
    factors: FloatArray
    """The Cholesky factors of the amplitudes' information matrices."""


@compile_helper
def fill_effects(
    responses: RecordArray, pattern: RecordArray, scale: float, rows: Int64Array, effects: FloatArray
) -> None:
    """Set the effect of `pattern`, with the amplitude `scale`, on each of `rows`."""
    first, second = responses[pattern["columns"][0]], responses[pattern["columns"][1]]
    first_factor, second_factor = scale * pattern["factors"][0], scale * pattern["factors"][1]
    for index in range(len(rows)):
        row = make_unsigned(rows[index])
        effects[index] = first_factor * first[row] + second_factor * second[row]
    for position in range(4):
        own_row, factor = pattern["own_rows"][position], scale * pattern["own_factors"][position]
        for index in range(len(rows) if own_row >= 0 else 0):
            effects[index] += factor * (rows[index] == own_row)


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


@compile_helper
def _compute_effects(columns: FloatArray, amplitudes: FloatArray, index: int) -> tuple[float, float]:
    """Return the effects on observation `index` and on its partner, which `columns` holds side by side."""
    effect = partner = 0.0
    for part in range(len(amplitudes)):
        effect += columns[part, 2 * index] * amplitudes[part]
        partner += columns[part, 2 * index + 1] * amplitudes[part]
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
        observation = observations[index]
        effect, partner = _compute_effects(columns, amplitudes, index)
        square, variance = compute_square(observation, effect, partner)
        weight = 1 / ((variance + observation.threshold**2) * (1 + square * is_robust / TAIL_FREEDOM))
        # Within its threshold, an absent step confirms the present effect instead of pulling it to zero.
        target = observation.change + min(max(effect, -observation.threshold), observation.threshold)
        for part in range(len(amplitudes)):
            weighted = weight * columns[part, 2 * index]
            gradient[part] += weighted * target
            for other in range(part + 1):
                factor[part, other] += weighted * columns[other, 2 * index]
    determinant = _factorize(factor)
    _substitute_forward(factor, gradient)
    _substitute_backward(factor, gradient)
    for part in range(len(amplitudes)):
        amplitudes[part] = gradient[part]
    return determinant


@compile_allocating
def fit_candidates(
    responses: RecordArray, patterns: RecordArray, sizes: FloatArray, observations: RecordArray, fits: Fits
) -> None:
    """Fit each row of `patterns`, whose amplitudes have standard normal priors in units of their scale and its size.

    The first iteration uses only the first observation, so that the fit explains that step rather than another.
    """
    count, part_count = len(observations), patterns.shape[1]
    rows, limits, selected = np.empty(2 * count, np.int64), np.empty(count), np.empty(count + 1, np.int64)
    columns, gradient = np.empty((part_count, 2 * count)), np.empty(part_count)
    for index in range(count):
        observation = observations[index]
        rows[2 * index], rows[2 * index + 1] = observation.row, observation.row ^ 1
        limits[index] = MIN_EFFECT_SIGMAS**2 * (observation.variance + observation.threshold**2) if index else -1.0
    for candidate in range(len(patterns)):
        amplitudes, factor, used_count = fits.amplitudes[candidate], fits.factors[candidate], 0
        for part in range(part_count):
            pattern = patterns[candidate, part]
            fill_effects(responses, pattern, pattern.scale * sizes[candidate], rows, columns[part])
        for index in range(count):
            square = 0.0
            for part in range(part_count):
                square += columns[part, 2 * index] ** 2
            selected[used_count] = index
            used_count += square > limits[index]
        cost = 0.0
        for iteration in range(ITERATION_COUNT):
            used = selected[: used_count if iteration else min(used_count, 1)]
            cost = _update_amplitudes(columns, observations, used, iteration > 0, amplitudes, factor, gradient)
        for part in range(part_count):
            cost += amplitudes[part] ** 2
        for index in selected[:used_count]:
            effect, partner = _compute_effects(columns, amplitudes, index)
            cost -= _compute_gain(observations[index], effect, partner)
        fits.costs[candidate] = cost


@compile_allocating
def predict_effects(
    responses: RecordArray,
    patterns: RecordArray,
    sizes: FloatArray,
    fits: Fits,
    candidates: Int64Array,
    results: FloatArray,
) -> None:
    """Add the effect of each of `candidates` on every row, and its variance, to `results` (2, candidate, row)."""
    rows, columns = np.arange(responses.shape[1]), np.empty((patterns.shape[1], responses.shape[1]))
    for index, candidate in enumerate(candidates):
        effects, variances, factor = results[0, index], results[1, index], fits.factors[candidate]
        for part in range(len(columns)):
            pattern, column, amplitude = patterns[candidate, part], columns[part], fits.amplitudes[candidate, part]
            fill_effects(responses, pattern, pattern.scale * sizes[candidate], rows, column)
            for row in range(len(rows)):
                effects[row] += amplitude * column[row]
            for other in range(part):
                multiplier, earlier = factor[part, other], columns[other]
                for row in range(len(rows)):
                    column[row] -= multiplier * earlier[row]
            inverse = 1 / factor[part, part]
            for row in range(len(rows)):
                column[row] *= inverse
                variances[row] += column[row] ** 2


@compile_entry
def compute_gains(observations: RecordArray, effects: FloatArray, gains: FloatArray) -> None:
    for index in range(len(observations)):
        gains[index] = compute_gain(observations[index], effects, 1)


@compile_allocating
def measure_effects(responses: RecordArray, patterns: RecordArray, rows: Int64Array, results: FloatArray) -> None:
    """Set the largest effect that each of `patterns` has on any of `rows`, for an amplitude of its scale."""
    effects = np.empty(len(rows))
    for index in range(len(patterns)):
        fill_effects(responses, patterns[index], 1.0 * patterns[index].scale, rows, effects)
        largest = 0.0
        for effect in effects:
            largest = max(largest, abs(effect))
        results[index] = largest
