"""Fits the amplitudes of candidate events to the steps that sensors have shown, and to the absence of others."""

import math
from typing import NamedTuple

import numpy as np

from gridtwin.arrays import FloatArray, Int64Array, RecordArray
from gridtwin.estimation.alignment.parameters import MODEL_ERROR
from gridtwin.estimation.compilation import compile_allocating, compile_entry, compile_helper, compile_inline

ITERATION_COUNT = 4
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


@compile_inline
def get_effect(responses: RecordArray, pattern: RecordArray, row: int) -> float:
    columns, factors = pattern["columns"], pattern["factors"]
    effect = factors[0] * responses[columns[0], row] + factors[1] * responses[columns[1], row]
    for index in range(4):
        effect += pattern["own_factors"][index] * (pattern["own_rows"][index] == row)
    return float(effect)


@compile_inline
def compute_misfit(square: float) -> float:
    """Return -2 ln(density) of a Student residual, from its square in sigmas."""
    return (TAIL_FREEDOM + 1) * math.log1p(square / TAIL_FREEDOM)


@compile_inline
def compute_square(observation: RecordArray, effect: float, partner_effect: float) -> tuple[float, float]:
    """Return the squared misfit of a predicted effect, in sigmas, and its variance."""
    size = abs(observation["change"]) if observation["threshold"] == 0 else abs(effect)
    variance = (
        observation["variance"] + (MODEL_ERROR * size) ** 2 + (observation["partner_error"] * partner_effect) ** 2
    )
    return max(abs(observation["change"] - effect) - observation["threshold"], 0.0) ** 2 / variance, variance


@compile_inline
def compute_gain(observation: RecordArray, effects: FloatArray) -> float:
    """Return what the `effects` on all rows take off the misfit of an observation."""
    square = compute_square(observation, effects[observation["row"]], effects[observation["row"] ^ 1])[0]
    null_square = compute_square(observation, 0.0, 0.0)[0]
    return compute_misfit(null_square) - compute_misfit(square) if square + null_square > 0 else 0.0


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


@compile_allocating
def fit_candidates(
    responses: RecordArray,
    patterns: RecordArray,
    sizes: FloatArray,
    observations: RecordArray,
    fits: Fits,
) -> None:
    """Fit each row of `patterns`, whose amplitudes have standard normal priors in units of their scale and its size.

    The first iteration uses only the first observation, so that the fit explains that step rather than another.
    """
    count = patterns.shape[1]
    columns, partners = np.empty((len(observations), count)), np.empty((len(observations), count))
    selected, gradient = np.empty(len(observations), np.int64), np.empty(count)
    for candidate in range(len(patterns)):
        amplitudes, factor, used_count = fits.amplitudes[candidate], fits.factors[candidate], 0
        for index in range(len(observations)):
            observation, square = observations[index], 0.0
            for part in range(count):
                pattern = patterns[candidate, part]
                effect = get_effect(responses, pattern, observation.row) * pattern.scale * sizes[candidate]
                columns[used_count, part], square = effect, square + effect**2
            if square > MIN_EFFECT_SIGMAS**2 * (observation.variance + observation.threshold**2) or index == 0:
                for part in range(count):
                    pattern = patterns[candidate, part]
                    partner = get_effect(responses, pattern, observation.row ^ 1)
                    partners[used_count, part] = partner * pattern.scale * sizes[candidate]
                selected[used_count], used_count = index, used_count + 1
        amplitudes[:] = 0.0
        cost = determinant = 0.0
        for iteration in range(ITERATION_COUNT + 1):
            gradient[:] = 0.0
            for part in range(count if iteration < ITERATION_COUNT else 0):
                factor[part], factor[part, part] = 0.0, 1.0
            for index in range(used_count if iteration else min(used_count, 1)):
                observation, effect, partner = observations[selected[index]], 0.0, 0.0
                for part in range(count):
                    effect += columns[index, part] * amplitudes[part]
                    partner += partners[index, part] * amplitudes[part]
                square, variance = compute_square(observation, effect, partner)
                if iteration == ITERATION_COUNT:
                    null_square = compute_square(observation, 0.0, 0.0)[0]
                    cost += compute_misfit(square) - compute_misfit(null_square) if square + null_square > 0 else 0.0
                    continue
                weight = 1 / ((variance + observation.threshold**2) * (1 + square * (iteration > 0) / TAIL_FREEDOM))
                target = observation.change + min(max(effect, -observation.threshold), observation.threshold)
                for part in range(count):
                    gradient[part] += weight * columns[index, part] * target
                    for other in range(part + 1):
                        factor[part, other] += weight * columns[index, part] * columns[index, other]
            if iteration == ITERATION_COUNT:
                break
            determinant = _factorize(factor)
            _substitute_forward(factor, gradient)
            _substitute_backward(factor, gradient)
            amplitudes[:] = gradient
        fits.costs[candidate] = cost + determinant + (amplitudes**2).sum()


@compile_allocating
def predict_effects(
    responses: RecordArray,
    patterns: RecordArray,
    sizes: FloatArray,
    fits: Fits,
    candidates: Int64Array,
    results: FloatArray,
) -> None:
    """Set the effect of each of `candidates` on every row, and its variance, with shape (2, candidate, row)."""
    column = np.empty(patterns.shape[1])
    for index, candidate in enumerate(candidates):
        for row in range(responses.shape[1]):
            effect = variance = 0.0
            for part in range(len(column)):
                pattern = patterns[candidate, part]
                column[part] = get_effect(responses, pattern, row) * pattern.scale * sizes[candidate]
                effect += column[part] * fits.amplitudes[candidate, part]
            _substitute_forward(fits.factors[candidate], column)
            for part in range(len(column)):
                variance += column[part] ** 2
            results[0, index, row], results[1, index, row] = effect, variance


@compile_entry
def compute_gains(observations: RecordArray, effects: FloatArray, gains: FloatArray) -> None:
    for index in range(len(observations)):
        gains[index] = compute_gain(observations[index], effects)


@compile_entry
def measure_effects(responses: RecordArray, patterns: RecordArray, row: int, effects: FloatArray) -> None:
    """Set the prior sigma of each candidate's effect on `row`, for a size of 1."""
    for candidate in range(len(patterns)):
        square = 0.0
        for part in range(patterns.shape[1]):
            pattern = patterns[candidate, part]
            square += (get_effect(responses, pattern, row) * pattern.scale) ** 2
        effects[candidate] = math.sqrt(square)


@compile_entry
def measure_largest_effects(responses: RecordArray, patterns: RecordArray, effects: FloatArray) -> None:
    """Set the largest effect that each of `patterns` has on any row, for an amplitude of 1."""
    for index in range(len(patterns)):
        pattern, largest = patterns[index], 0.0
        for row in range(responses.shape[1]):
            largest = max(largest, abs(get_effect(responses, pattern, row)))
        effects[index] = largest
