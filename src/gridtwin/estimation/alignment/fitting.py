"""Fits one event: a mixture over its locations and its times, and over not being an event but a fault."""

import math
from typing import NamedTuple

import numpy as np

from gridtwin.arrays import BoolArray, ByteArray, FloatArray, Int64Array, RecordArray
from gridtwin.estimation.alignment import likelihood, parameters
from gridtwin.estimation.alignment.likelihood import OBSERVATION_DTYPE, Candidates, compute_gain
from gridtwin.estimation.alignment.observations import add_interval, list_observations, score_times
from gridtwin.estimation.alignment.sensitivities import CURRENT
from gridtwin.estimation.compilation import (
    compile_allocating,
    compile_allocating_helper,
    compile_entry,
    compile_helper,
    compile_inline,
)
from gridtwin.estimation.parameters import MARGIN, RIVAL_SIGMAS, STEP_SIGMAS

_TIE_SCORE = 2e-6


class Readings(NamedTuple):
    """`rows` and `steps` have the types of `observations`. The others are those of `Sensitivities`."""

    rows: RecordArray
    steps: RecordArray
    responses: RecordArray
    quantities: ByteArray
    gateways: Int64Array


class FittedEvent(NamedTuple):
    effects: FloatArray
    """Shape (3, row_count): the mean, its variance, and the variance among the plausible locations."""
    times_us: Int64Array
    """The plausible ones."""
    time_shares: FloatArray
    probability: float
    gain: float
    """What the event takes off the misfit."""
    row: int
    """That of its largest effect."""
    lines: Int64Array
    """Those that it has probably opened, although their statuses have not changed."""


@compile_allocating_helper
def _find_best_time(scores: FloatArray) -> int:
    """Return the middle one of the indices with the highest score."""
    limit, tie_count = scores.max() - _TIE_SCORE, 0
    for score in scores:
        tie_count += score > limit
    remaining_count = tie_count // 2
    for index in range(len(scores)):
        remaining_count -= scores[index] > limit
        if remaining_count < 0:
            return index
    return 0


@compile_allocating
def compute_shares(scores: FloatArray) -> FloatArray:
    """Return probabilities for `scores` that are twice their logarithms. The middle of equal ones is the largest."""
    shares, highest = np.empty(len(scores)), scores.max()
    for index in range(len(scores)):
        shares[index] = math.exp((scores[index] - highest) / 2)
    shares[_find_best_time(scores)] += 1e-5
    total = shares.sum()
    for index in range(len(scores)):
        shares[index] /= total
    return shares


@compile_inline
def _rank_step(observation: RecordArray) -> float:
    """Return a compromise between a step's size, which is largest at its cause, and its significance."""
    return float(abs(observation["change"]) / math.sqrt(math.sqrt(observation["variance"])))


@compile_entry
def select_seed(steps: RecordArray, is_open: BoolArray) -> int:
    """Remove the explained steps from `is_open`, and then the highest-ranking one. Return that, or -1 without one."""
    seed, highest = -1, 0.0
    for index in range(len(steps)):
        observation = steps[index].observation
        is_open[index] &= not steps[index].is_explained
        is_open[index] &= observation.change**2 > STEP_SIGMAS**2 * observation.variance
        if is_open[index] and _rank_step(observation) > highest:
            seed, highest = index, _rank_step(observation)
    if seed >= 0:
        is_open[seed] = False
    return seed


@compile_allocating_helper
def _list_smallest(keys: FloatArray, max_count: int, margin: float) -> Int64Array:
    """Return the indices of at most `max_count` keys that are within `margin` of the smallest, in ascending order."""
    order, count = np.empty(max_count + 1, np.int64), 0
    for index in range(len(keys)):
        position = count
        while position > 0 and keys[index] < keys[order[position - 1]]:
            order[position], position = order[position - 1], position - 1
        order[position], count = index, min(count + 1, max_count)
    while count > 1 and not keys[order[count - 1]] <= keys[order[0]] + margin:
        count -= 1
    return order[:count]


@compile_allocating_helper
def _observe_event(readings: Readings, time_us: int, since_us: int, seed_row: int) -> tuple[RecordArray, RecordArray]:
    """Return all observations, and those of the largest steps. Both start with the seed, or else the largest step."""
    observations = np.empty(len(readings.rows) + len(readings.steps) + 1, OBSERVATION_DTYPE)
    step_count, count = list_observations(readings.rows, readings.steps, time_us, since_us, observations)
    keys = np.empty(step_count)
    for index in range(step_count):
        keys[index] = -1e300 if observations[index].row == seed_row else -_rank_step(observations[index])
    order = _list_smallest(keys, parameters.MAX_RANKING_STEP_COUNT, math.inf)
    largest = np.empty(len(order), OBSERVATION_DTYPE)
    for index in range(len(order)):
        largest[index] = observations[order[index]]
    if step_count:
        observations[order[0]] = observations[0]
        observations[0] = largest[0]
    return observations[:count], largest


@compile_allocating_helper
def _guess_time(steps: RecordArray, times_us: Int64Array, scores: FloatArray) -> int:
    """Return the index of the time that most of the open steps share."""
    scores[:] = 0.0
    for step in steps:
        if step.is_fitted and not step.is_explained and step.start_us <= times_us[-1] and times_us[0] <= step.end_us:
            weight = math.log1p(step.observation.change**2 / step.observation.variance)
            add_interval(times_us, step.start_us, step.end_us, weight, scores)
    for index in range(1, len(scores)):
        scores[index] += scores[index - 1]
    return _find_best_time(scores)


@compile_allocating_helper
def _measure_excess_gain(observations: RecordArray, effects: FloatArray, gateways: Int64Array) -> float:
    """Return the part of an event's gain that faults of whole gateways would have too.

    One fault explains all of a gateway's steps, and one explains why it has shown none. If the event's main witness has
    other steps at that time, its fault is no additional cost.
    """
    sums, open_count, excess = np.zeros(gateways.max() + 1), 0, 0.0
    for observation in observations:
        sums[gateways[observation.row]] += compute_gain(observation, effects, 1)
    main = np.argmax(sums)
    for observation in observations:
        if observation.threshold == 0 and gateways[observation.row] == main:
            variance = observation.variance + (parameters.MODEL_ERROR * observation.change) ** 2
            open_count += (observation.change - effects[observation.row]) ** 2 > STEP_SIGMAS**2 * variance
    for gateway in range(len(sums)):
        limit = max(parameters.GATEWAY_COST - parameters.OPEN_STEP_COST * open_count * (gateway == main), 0.0)
        excess += sums[gateway] - min(max(sums[gateway], -parameters.GATEWAY_COST), limit)
    return excess


@compile_helper
def _measure_relative_error(observations: RecordArray, effects: FloatArray) -> float:
    """Return the root mean square of the relative errors of an event's significant effects, each at most 1.

    An event that rests on few steps may be a part of a larger one that no sensor near it has shown yet.
    """
    total, count, step_count = 0.0, 0, 0
    for observation in observations:
        predicted = effects[observation.row]
        if predicted**2 > STEP_SIGMAS**2 * observation.variance:
            error = max(abs(observation.change - predicted) - observation.threshold, 0.0)
            total += min(max((error**2 - observation.variance) / predicted**2, 0.0), 1.0)
            count, step_count = count + 1, step_count + (observation.threshold == 0)
    return math.sqrt(total / max(count, 1) + 1 / max(step_count, 1) ** 2)


@compile_helper
def _has_own_step(observations: RecordArray, pattern: RecordArray) -> bool:
    count = 0
    for observation in observations:
        is_own = observation.row == pattern["own_rows"][0] or observation.row == pattern["own_rows"][1]
        count += is_own and observation.threshold == 0
    return count > 0


@compile_entry
def widen_shared_variances(rows: RecordArray, variances: FloatArray, time_us: int) -> None:
    """All readings from before a reported change share the error of its size, so their number must not hide it.

    `variances` has shape (candidate_count, row_count), and is changed in place.
    """
    count = 0
    for candidate in range(len(variances)):
        for index in range(len(rows)):
            row = rows[index]
            count += row.has_reading and row.confirmed_us < time_us and variances[candidate, index] > row.noise
    for candidate in range(len(variances)):
        for index in range(len(rows)):
            variances[candidate, index] *= max(count / parameters.SHARED_ERROR_SIGMAS**2, 1.0)


@compile_allocating
def mix_effects(readings: Readings, predictions: FloatArray, shares: FloatArray) -> FloatArray:
    """Return `FittedEvent.effects` from the effects and variances (2, candidate, row) of the plausible locations."""
    result, largest = np.zeros((3, len(readings.rows))), np.zeros(len(readings.rows))
    mean, variance, spread = result[0], result[1], result[2]
    for candidate, share in enumerate(shares):
        effects, variances = predictions[0, candidate], predictions[1, candidate]
        for row in range(len(mean)):
            mean[row] += share * effects[row]
            variance[row] += share * variances[row]
    for candidate, share in enumerate(shares):
        effects = predictions[0, candidate]
        for row in range(len(mean)):
            square = (effects[row] - mean[row]) ** 2
            spread[row], largest[row] = spread[row] + share * square, max(largest[row], square)
    for row in range(len(mean)):
        spread[row] = max(spread[row], largest[row] * (1 / RIVAL_SIGMAS**2))
        coupling = readings.rows[row].absence.partner_error * mean[row ^ 1]
        variance[row] += (parameters.MODEL_ERROR * mean[row]) ** 2 + coupling**2
    for first in range(0, len(mean), 2):
        if readings.quantities[first] == CURRENT:  # It is the magnitude of a flow, and is only discounted.
            square = 0.0
            for row in (first, first + 1):
                square, mean[row], spread[row] = square + mean[row] ** 2 + variance[row] + spread[row], 0.0, 0.0
            variance[first] = variance[first + 1] = square
    return result


@compile_inline
def _compute_probability(log_odds: float) -> float:
    return 1 / (1 + math.exp(min(-log_odds, 700.0)))


@compile_allocating
def fit_event(
    readings: Readings, candidates: Candidates, indices: Int64Array, times_us: Int64Array, seed_row: int, since_us: int
) -> FittedEvent:
    """Fit the candidates with `indices` at `times_us`. The event explains the step of `seed_row` unless that is -1."""
    rows, steps, responses, scores = readings.rows, readings.steps, readings.responses, np.empty(len(times_us))
    time_index = _guess_time(steps, times_us, scores)
    observations, largest = _observe_event(readings, times_us[time_index], since_us, seed_row)
    if len(indices) > parameters.MAX_CANDIDATE_COUNT:
        costs = likelihood.fit_candidates(responses, candidates, indices, largest).costs
        ranking = _list_smallest(costs, parameters.MAX_CANDIDATE_COUNT, parameters.RANKING_MARGIN)
        for position in range(len(ranking)):
            ranking[position] = indices[ranking[position]]
        indices = ranking
    for remaining_count in (1, 0):
        fits = likelihood.fit_candidates(responses, candidates, indices, observations)
        plausible = _list_smallest(fits.costs, len(indices), MARGIN)
        best = likelihood.predict_effects(responses, candidates, fits, plausible[:1])[0, 0]
        score_times(rows, steps, best, times_us, since_us, scores)
        if not remaining_count or scores.max() < scores[time_index] + 2:
            break
        time_index = _find_best_time(scores)
        observations = _observe_event(readings, times_us[time_index], since_us, seed_row)[0]

    least_cost, shares, first = fits.costs[plausible[0]], np.empty(len(plausible)), indices[plausible[0]]
    for position in range(len(shares)):
        shares[position] = math.exp((least_cost - fits.costs[plausible[position]]) / 2)
    total, excess = shares.sum(), _measure_excess_gain(observations, best, readings.gateways)
    probability = _compute_probability(math.log(total) - (least_cost + excess) / 2)
    if seed_row < 0:  # Readings without a step bound the size of a reported operation; they do not rule it out.
        probability = max(probability, _compute_probability(parameters.OPERATION_GAIN / 2))
    lines, line_count = np.empty(len(shares), np.int64), 0
    for position in range(len(shares)):
        shares[position] /= total
        lines[line_count] = line = candidates.lines[indices[plausible[position]]]
        line_count += line >= 0 and probability * shares[position] > parameters.MIN_LINE_PROBABILITY
    if probability >= parameters.MIN_PROBABILITY:
        predictions = likelihood.predict_effects(responses, candidates, fits, plausible)
        if seed_row < 0:
            widen_shared_variances(rows, predictions[1], times_us[time_index])
        effects, error = mix_effects(readings, predictions, shares), _measure_relative_error(observations, best)
        # Any flow around a loop looks like the opening of one of its lines, until that line's own readings show it.
        if candidates.lines[first] >= 0 and not _has_own_step(observations, candidates.patterns[first, 0]):
            error = max(error, parameters.UNCONFIRMED_LINE_ERROR)
        for row in range(len(rows)):
            effects[1, row] += max(error**2 - parameters.MODEL_ERROR**2, 0.0) * effects[0, row] ** 2
    else:
        effects = np.zeros((3, len(rows)))
    score_times(rows, steps, effects[0], times_us, since_us, scores)
    start, stop, gain, largest_row = 0, len(scores), scores.max(), 0
    while scores[start] < gain - 2 * MARGIN:
        start += 1
    while scores[stop - 1] < gain - 2 * MARGIN:
        stop -= 1
    for row in range(len(rows)):
        largest_row = row if abs(best[row]) > abs(best[largest_row]) else largest_row
    time_shares = compute_shares(scores[start:stop])
    return FittedEvent(effects, times_us[start:stop], time_shares, probability, gain, largest_row, lines[:line_count])


@compile_entry
def is_location_open(rows: RecordArray, effects: FloatArray, latest_us: int) -> bool:
    """Return whether the choice among an event's locations matters to a reading from before `latest_us`."""
    for index in range(len(rows)):
        row = rows[index]
        if effects[2, index] > effects[1, index] + row.noise and row.has_reading and row.confirmed_us < latest_us:
            return True
    return False


@compile_entry
def has_new_step(
    steps: RecordArray, is_new: BoolArray, effects: FloatArray, times_us: Int64Array, is_near: BoolArray, is_open: bool
) -> bool:
    """Return whether a step with `is_new`, at the event's time and near it, may decide or contradict that event."""
    for index in range(len(steps)):
        step, observation = steps[index], steps[index].observation
        is_simultaneous = step.start_us <= times_us[-1] and times_us[0] <= step.end_us
        if is_new[index] and step.is_fitted and not step.is_explained and is_simultaneous:
            row, variance = observation.row, observation.variance
            is_wrong = (observation.change - effects[0, row]) ** 2 > STEP_SIGMAS**2 * (variance + effects[1, row])
            if (is_near[row] or effects[0, row] ** 2 + effects[2, row] > variance) and (is_wrong or is_open):
                return True
    return False
