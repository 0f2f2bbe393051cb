"""Explains a region's steps by physical events, and predicts what those have done to the readings from before them.

Only differences between successive readings of one sensor enter, so a constant bias, a wrong parameter or a stuck
status cannot distort an event. Each event is a mixture over its location and its time, and over not being an event
but a fault. A reading is advanced by the mixture's mean, and gains its variance.
"""

from collections.abc import Generator
from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np
from scipy.special import expit

from gridtwin.arrays import BoolArray, FloatArray, Int64Array, RecordArray
from gridtwin.estimation.alignment import likelihood, parameters
from gridtwin.estimation.alignment.likelihood import Fits
from gridtwin.estimation.alignment.observations import apply_event, create_observations, score_times
from gridtwin.estimation.alignment.sensitivities import CURRENT, Sensitivities
from gridtwin.estimation.parameters import EVENT_SPREAD_US, MARGIN, RIVAL_SIGMAS, STEP_SIGMAS


class Candidates(NamedTuple):
    patterns: RecordArray
    """PATTERN_DTYPE, one row for each candidate."""
    sizes: FloatArray
    prior_costs: FloatArray


class Operation(NamedTuple):
    """Reported operations of breakers that may have been simultaneous."""

    branches: tuple[int, ...]
    sizes: FloatArray
    time_us: int
    """Of the earliest report."""

    @property
    def window_us(self) -> tuple[int, int]:
        return self.time_us - EVENT_SPREAD_US, self.time_us + parameters.CLOCK_TOLERANCE_US


@dataclass(frozen=True)
class Event:
    effects: FloatArray
    """Shape (3, row_count): the mean, its variance, and the variance among the plausible locations."""
    times_us: Int64Array
    time_shares: FloatArray
    probability: float
    gain: float
    """What the event takes off the misfit."""
    branches: tuple[int, ...] = ()
    """Those of its reported operation."""

    @property
    def time_us(self) -> int:
        return int(self.times_us[np.argmax(self.time_shares)])


def _compute_shares(scores: FloatArray) -> FloatArray:
    """Return probabilities for `scores` that are twice their logarithms. The middle of equal ones is the largest."""
    shares = np.exp((scores - scores.max()) / 2)
    ties = np.flatnonzero(shares > 1 - 1e-6)
    shares[ties[len(ties) // 2]] += 1e-5
    return np.asarray(shares / shares.sum())


class EventFit:
    """Fits events one after the other, each to what the earlier ones leave of the steps."""

    def __init__(self, model: Sensitivities, rows: RecordArray, steps: RecordArray, as_of_us: int) -> None:
        """`rows` and `steps` have the types of `observations`, and receive the results."""
        self._model, self._rows, self._steps, self._as_of_us = model, rows, steps, as_of_us
        self._oldest_us = int(rows["confirmed_us"][rows["has_reading"]].min(initial=as_of_us))
        self.events: list[Event] = []
        self.is_surprising: BoolArray = np.zeros(len(rows), np.bool_)
        """The rows that an event has shifted much, unless the previous fit knew that event."""

    def run(self, operations: list[Operation], previous: list[Event]) -> Generator[None, None, None]:
        """Yield after each new event. The `previous` events that were certain are only checked."""
        for operation in operations:
            if all(
                event.branches != operation.branches or event.time_us < operation.window_us[0] for event in previous
            ):
                start_us, end_us = operation.window_us
                previous = [item for item in previous if item.times_us[0] > end_us or item.times_us[-1] < start_us]
        for event in previous:
            if (confirmed := self._confirm_event(event)) is not None:
                self._add_event(confirmed)
        known_count = len(self.events)
        for operation in operations:
            is_known = any(
                item.branches == operation.branches and item.time_us >= operation.window_us[0] for item in self.events
            )
            if not is_known and operation.window_us[1] > self._oldest_us:
                candidates = Candidates(
                    self._model.combine_branches(operation.branches, operation.sizes),
                    np.ones(1),
                    np.array([-parameters.OPERATION_GAIN]),
                )
                self._add_event(
                    replace(self._fit_event(candidates, operation.window_us, -1), branches=operation.branches)
                )
                yield
        steps, observations = self._steps, self._steps["observation"]
        is_open = steps["is_fitted"] & (steps["end_us"] > self._oldest_us)
        for _ in range(parameters.MAX_SEED_COUNT):
            is_open &= ~steps["is_explained"] & (
                observations["change"] ** 2 > STEP_SIGMAS**2 * observations["variance"]
            )
            if not is_open.any():
                break
            seed = int(np.argmax(is_open * _rank_steps(observations)))
            is_open[seed], row = False, int(observations["row"][seed])
            window_us = int(steps["start_us"][seed]), int(steps["end_us"][seed])
            event = self._fit_event(self._list_candidates(row, abs(observations["change"][seed])), window_us, row)
            self._add_event(event)
            if event.probability < parameters.MIN_PROBABILITY:  # The meter's other reading would fail alike.
                is_open &= (observations["row"] // 2 != row // 2) | (steps["end_us"] < window_us[0])
            yield
        for event in self.events[known_count:]:
            if not any(item.times_us[0] <= event.time_us <= item.times_us[-1] for item in previous):
                self.is_surprising |= event.effects[0] ** 2 > self._rows["absence"]["threshold"] ** 2

    def _add_event(self, event: Event) -> None:
        if event.probability >= parameters.MIN_PROBABILITY:
            self.events.append(event)
            apply_event(self._rows, self._steps, event.effects, event.times_us, event.time_shares, event.probability)

    def _confirm_event(self, event: Event) -> Event | None:
        """Return `event` with what new readings tell of its time, or None if it must be fitted again."""
        if event.times_us[-1] < self._oldest_us:
            return event if event.times_us[-1] > self._as_of_us - parameters.EVENT_MEMORY_US else None
        if event.probability < parameters.CERTAIN_PROBABILITY:
            return None
        scores = self._score_times(event.effects[0], event.times_us)
        is_pending = self._rows["has_reading"] & (self._rows["confirmed_us"] < event.times_us[-1])
        is_ambiguous = (event.effects[2] > event.effects[1] + self._rows["noise"])[is_pending].any()
        growth = 0.01 if is_ambiguous else parameters.MAX_GAIN_GROWTH
        if not event.gain - (2 if is_ambiguous else MARGIN / 2) < scores.max() < (1 + growth) * event.gain + 2:
            return None
        return replace(event, time_shares=_compute_shares(scores))

    def _list_candidates(self, row: int, size: float) -> Candidates:
        """Return the events that could plausibly move `row` by `size`."""
        model = self._model
        effects = np.zeros(len(model.patterns))
        likelihood.measure_effects(model.responses, model.patterns, row, effects)
        selected = np.flatnonzero(effects >= parameters.MIN_EFFECT_SHARE * effects.max())
        sizes = np.full(len(selected), parameters.SIZE_RATIO * size / max(min(effects.max(), 1.0), 1e-6))
        return Candidates(model.patterns[selected], sizes, model.prior_costs[selected])

    def _observe(self, time_us: int, seed_row: int) -> tuple[RecordArray, int]:
        """Return the observations, with the largest steps and before them the seed first, and the number of steps."""
        observations, step_count = create_observations(self._rows, self._steps, time_us)
        steps = observations[:step_count]
        steps[:] = steps[np.argsort(np.where(steps["row"] == seed_row, -np.inf, -_rank_steps(steps)), kind="stable")]
        return observations, step_count

    def _fit_candidates(self, candidates: Candidates, observations: RecordArray) -> Fits:
        count, pattern_count = candidates.patterns.shape
        fits = Fits(np.zeros(count), np.zeros((count, pattern_count)), np.zeros((count, pattern_count, pattern_count)))
        likelihood.fit_candidates(self._model.responses, candidates.patterns, candidates.sizes, observations, fits)
        fits.costs[:] += candidates.prior_costs
        return fits

    def _predict_effects(self, candidates: Candidates, fits: Fits, selected: Int64Array) -> FloatArray:
        """Return the effects and their variances, with shape (2, len(selected), row_count)."""
        results = np.zeros((2, len(selected), len(self._rows)))
        likelihood.predict_effects(
            self._model.responses, candidates.patterns, candidates.sizes, fits, selected, results
        )
        return results

    def _score_times(self, effects: FloatArray, times_us: Int64Array) -> FloatArray:
        scores = np.zeros(len(times_us))
        score_times(self._rows, self._steps, effects, times_us, scores)
        return scores

    def _guess_time(self, times_us: Int64Array) -> int:
        """Return the time that most of the open steps share."""
        steps = self._steps[self._steps["is_fitted"] & ~self._steps["is_explained"]]
        weights = np.log1p(steps["observation"]["change"] ** 2 / steps["observation"]["variance"])
        overlaps = weights @ ((steps["start_us"][:, None] <= times_us) & (times_us <= steps["end_us"][:, None]))
        return int(times_us[np.argmax(_compute_shares(overlaps))])

    def _fit_event(self, candidates: Candidates, window_us: tuple[int, int], seed_row: int) -> Event:
        """Fit an event within the window, which explains the step of `seed_row` unless that is -1."""
        start_us, end_us = (min(time_us, self._as_of_us) for time_us in window_us)
        times_us = np.arange(start_us, end_us + 1, parameters.TIME_BIN_US)
        time_us = self._guess_time(times_us)
        observations, step_count = self._observe(time_us, seed_row)
        if len(candidates.sizes) > parameters.MAX_CANDIDATE_COUNT:
            costs = self._fit_candidates(
                candidates, observations[: min(step_count, parameters.MAX_RANKING_STEP_COUNT)]
            ).costs
            order = np.argsort(costs, kind="stable")[: parameters.MAX_CANDIDATE_COUNT]
            candidates = Candidates._make(
                column[order[costs[order] < costs[order[0]] + parameters.RANKING_MARGIN]] for column in candidates
            )
        for remaining_count in (1, 0):
            fits = self._fit_candidates(candidates, observations)
            order = np.argsort(fits.costs, kind="stable")
            best = self._predict_effects(candidates, fits, order[:1])[0, 0]
            scores = self._score_times(best, times_us)
            if not remaining_count or scores.max() < scores[np.searchsorted(times_us, time_us)] + 2:
                break
            time_us = int(times_us[np.argmax(_compute_shares(scores))])
            observations = self._observe(time_us, seed_row)[0]

        # One fault of a gateway explains all its steps, and one explains why it has shown none.
        gains = np.zeros(len(observations))
        likelihood.compute_gains(observations, best, gains)
        sums = np.bincount(self._model.gateways[observations["row"]], gains)
        excess = (sums - np.clip(sums, -parameters.GATEWAY_COST, parameters.GATEWAY_COST)).sum()
        plausible = order[fits.costs[order] < fits.costs[order[0]] + MARGIN]
        shares = np.exp((fits.costs[order[0]] - fits.costs[plausible]) / 2)
        probability = float(expit(np.log(shares.sum()) - (fits.costs[order[0]] + excess) / 2))
        effects = np.zeros((3, len(self._rows)))
        if probability >= parameters.MIN_PROBABILITY:
            effects = self._mix_effects(self._predict_effects(candidates, fits, plausible), shares / shares.sum())
        scores = self._score_times(effects[0], times_us)
        is_plausible = np.flatnonzero(scores >= scores.max() - 2 * MARGIN)
        kept = slice(is_plausible[0], is_plausible[-1] + 1)
        return Event(effects, times_us[kept], _compute_shares(scores[kept]), probability, scores.max())

    def _mix_effects(self, predictions: FloatArray, shares: FloatArray) -> FloatArray:
        """Return `Event.effects` from those of the plausible locations."""
        effects, variances = predictions
        mean = shares @ effects
        deviations = (effects - mean) ** 2
        spread = np.maximum(shares @ deviations, deviations.max(axis=0) / (2 * RIVAL_SIGMAS) ** 2)
        couplings = self._rows["absence"]["partner_error"] * mean.reshape(-1, 2)[:, ::-1].ravel()
        variance = shares @ variances + (parameters.MODEL_ERROR * mean) ** 2 + couplings**2
        # A current is the magnitude of a flow, and is only discounted.
        is_current = self._model.quantities == CURRENT
        squares = (mean**2 + variance + spread).reshape(-1, 2).sum(axis=1).repeat(2)
        return np.stack([mean * ~is_current, np.where(is_current, squares, variance), spread * ~is_current])


def _rank_steps(observations: RecordArray) -> FloatArray:
    """Return a compromise between each step's size, which is largest at its cause, and its significance."""
    return np.asarray(np.abs(observations["change"]) / observations["variance"] ** 0.25)
