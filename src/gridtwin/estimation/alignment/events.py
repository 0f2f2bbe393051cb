"""Explains a region's steps by physical events, and predicts what those have done to the readings from before them.

Only differences between successive readings of one sensor enter, so a constant bias, a wrong parameter or a stuck
status cannot distort an event. Each event is a mixture over its location and its time, and over not being an event
but a fault. A reading is advanced by the mixture's mean, and gains its variance.
"""

from collections.abc import Generator, Iterator
from contextlib import contextmanager, nullcontext
from dataclasses import dataclass, replace
from functools import cached_property
from typing import NamedTuple, TypeAlias

import numpy as np
from scipy.special import expit

from gridtwin.arrays import BoolArray, FloatArray, Int64Array, RecordArray
from gridtwin.estimation.alignment import likelihood, parameters
from gridtwin.estimation.alignment.likelihood import Fits
from gridtwin.estimation.alignment.observations import apply_event, create_observations, score_times
from gridtwin.estimation.alignment.sensitivities import CURRENT, Sensitivities
from gridtwin.estimation.parameters import EVENT_SPREAD_US, MARGIN, RIVAL_SIGMAS, STEP_SIGMAS

KEPT_BATCH_SIZE = 16
UNINFORMATIVE_VARIANCE = 1e12
OperationKey: TypeAlias = tuple[tuple[int, ...], int, int]


class Candidates(NamedTuple):
    patterns: RecordArray
    """PATTERN_DTYPE, one row for each candidate."""
    sizes: FloatArray
    prior_costs: FloatArray
    lines: Int64Array
    """The line that each would open without a report; -1 for other events."""


class Operation(NamedTuple):
    """Reported operations of breakers that may have been simultaneous, or a result of `transfers.list_transfers`."""

    branches: tuple[int, ...]
    sizes: FloatArray
    time_us: int
    """Of the earliest report."""
    since_us: int = 0
    """The time of the operation that this one reverts; 0 without one."""
    earliest_us: int = 0
    """The branches' own readings have shown the previous positions until then."""
    max_delay_us: int = EVENT_SPREAD_US
    """From the change to `time_us`."""

    @property
    def window_us(self) -> tuple[int, int]:
        return max(self.time_us - self.max_delay_us, self.earliest_us), self.time_us + parameters.CLOCK_TOLERANCE_US

    @property
    def key(self) -> OperationKey:
        return self.branches, self.time_us, self.since_us

    def replaces(self, event: "Event") -> bool:
        is_reverted = self.since_us > 0 and event.overlaps(
            self.since_us - EVENT_SPREAD_US, self.since_us + EVENT_SPREAD_US
        )
        return is_reverted or event.overlaps(*self.window_us)

    def is_among(self, events: "list[Event]") -> bool:
        return any(event.operation_key == self.key for event in events)


class SettingEvent(NamedTuple):
    """A reported change of a setting, whose effects follow from the model."""

    key: tuple[int, int, int]
    """Identifies it in a later fit."""
    window_us: tuple[int, int]
    effects: FloatArray
    variances: FloatArray
    """Of the effects, from the error of the change's size."""
    dispatch_patterns: RecordArray
    """Those of `Sensitivities.create_dispatch_patterns`."""


@dataclass(frozen=True)
class Event:
    effects: FloatArray
    """Shape (3, row_count): the mean, its variance, and the variance among the plausible locations."""
    times_us: Int64Array
    time_shares: FloatArray
    probability: float
    gain: float
    """What the event takes off the misfit."""
    checked_us: int
    row: int
    """That of its largest effect."""
    lines: tuple[int, ...] = ()
    """Those that it has probably opened, although their statuses have not changed."""
    branches: tuple[int, ...] = ()
    """Those of its reported operation."""
    reported_us: int = 0
    """The `time_us` of that operation."""
    since_us: int = 0
    """The time of the opposite event that this one reverts; 0 without one."""

    @cached_property
    def time_us(self) -> int:
        return int(self.times_us[np.argmax(self.time_shares)])

    @property
    def operation_key(self) -> OperationKey:
        return self.branches, self.reported_us, self.since_us

    def overlaps(self, start_us: int, end_us: int) -> bool:
        return bool(start_us <= self.times_us[-1] and self.times_us[0] <= end_us)


class FitMemory(NamedTuple):
    """What spares the next fit of the same region most of its work."""

    events: tuple[Event, ...] = ()
    keys: Int64Array = np.zeros(0, np.int64)
    """These identify the steps."""
    seen_us: Int64Array = np.zeros(0, np.int64)
    is_refuted: BoolArray = np.zeros(0, np.bool_)
    """No event was plausible for the step. Later evidence of one would be a step itself."""
    setting_keys: frozenset[tuple[int, int, int]] = frozenset()


def _compute_shares(scores: FloatArray) -> FloatArray:
    """Return probabilities for `scores` that are twice their logarithms. The middle of equal ones is the largest."""
    shares = np.exp((scores - scores.max()) / 2)
    ties = np.flatnonzero(shares > 1 - 1e-6)
    shares[ties[len(ties) // 2]] += 1e-5
    return np.asarray(shares / shares.sum())


def _create_reported_candidate(patterns: RecordArray) -> Candidates:
    return Candidates(patterns, np.ones(1), np.array([-parameters.OPERATION_GAIN]), np.array([-1]))


class EventFit:
    """Fits events one after the other, each to what the earlier ones leave of the steps."""

    def __init__(self, model: Sensitivities, rows: RecordArray, steps: RecordArray, as_of_us: int) -> None:
        """`rows` and `steps` have the types of `observations`, and receive the results."""
        self._model, self._rows, self._steps, self._as_of_us = model, rows, steps, as_of_us
        self._oldest_us = int(rows["confirmed_us"][rows["has_reading"]].min(initial=as_of_us))
        self._keys = steps["end_us"] % (1 << 40) * len(rows) + steps["observation"]["row"]
        self._seen_us, self._is_refuted = np.full(len(steps), as_of_us), np.zeros(len(steps), np.bool_)
        self.events: list[Event] = []
        self._operations: list[Operation] = []
        self._settings: list[SettingEvent] = []
        self._prior_variances: dict[OperationKey, FloatArray] = {}
        self._setting_keys: set[tuple[int, int, int]] = set()
        self.is_surprising: BoolArray = np.zeros(len(rows), np.bool_)
        """The rows that an event has shifted much, unless the previous fit knew that event."""

    def create_memory(self) -> FitMemory:
        return FitMemory(tuple(self.events), self._keys, self._seen_us, self._is_refuted, frozenset(self._setting_keys))

    def run(
        self, operations: list[Operation], settings: list[SettingEvent], memory: FitMemory
    ) -> Generator[None, None, None]:
        """Yield after each new event. One in `memory` is only fitted again if new readings concern it."""
        self._operations, self._settings = operations, settings
        previous = [event for event in memory.events if event.times_us[-1] <= self._as_of_us]
        # A later operation of the same branch changes which readings an earlier one concerns.
        previous = [event for event in previous if not event.branches or any(o.is_among([event]) for o in operations)]
        for setting in settings:
            self._apply_setting(setting, is_new=setting.key not in memory.setting_keys)
            if setting.key not in memory.setting_keys:  # Its steps may have arrived before its report.
                previous = [event for event in previous if not event.overlaps(*setting.window_us)]
            yield
        reported = [item for item in operations if not item.is_among(previous)]
        _, own, known = np.intersect1d(self._keys, memory.keys, return_indices=True)
        self._seen_us[own], self._is_refuted[own] = memory.seen_us[known], memory.is_refuted[known]
        for index, event in enumerate(previous):
            if not any(item.replaces(event) for item in reported):
                self._keep_event(event)
            if index % KEPT_BATCH_SIZE == KEPT_BATCH_SIZE - 1:
                yield
        known_count = len(self.events)
        pending = [item for item in operations if not item.is_among(self.events)]
        while pending:
            operation = pending.pop()
            with self._widen_observations(operation):
                event = self._fit_event(self._create_candidate(operation), operation.window_us, -1, operation.since_us)
            branches, reported_us, since_us = operation.key
            self._add_event(replace(event, branches=branches, reported_us=reported_us, since_us=since_us))
            yield
        yield from self._explain_steps()
        for event in self.events[known_count:]:
            if not any(item.overlaps(event.time_us, event.time_us) for item in previous):
                squares = event.effects[0] ** 2 + event.effects[1] * bool(event.branches)
                self.is_surprising |= squares > self._rows["absence"]["threshold"] ** 2

    def _create_candidate(self, operation: Operation) -> Candidates:
        others = [item for item in self._operations if item is not operation]
        coupled = self._model.find_coupled_branches(
            operation.branches,
            {branch for item in others for branch in item.branches},
            {branch for item in others if item.time_us > operation.time_us for branch in item.branches},
        )
        sizes = np.concatenate([operation.sizes, np.full(len(coupled), operation.sizes.max())])
        return _create_reported_candidate(self._model.combine_branches(operation.branches + coupled, sizes))

    def _get_prior_variances(self, operation: Operation) -> FloatArray:
        if operation.key not in self._prior_variances:
            patterns = self._create_candidate(operation).patterns[0]
            self._prior_variances[operation.key] = patterns["scale"] ** 2 @ self._model.compute_effects(patterns) ** 2
        return self._prior_variances[operation.key]

    @contextmanager
    def _widen_observations(self, own: Operation | SettingEvent) -> Iterator[None]:
        """Allow for the reported changes other than `own`, and for the readings that may lag it.

        A step may contain those that have not been applied yet, and a scan without a step any that cancel out.
        """
        steps, observations, absences = self._steps, self._steps["observation"], self._rows["absence"]
        saved = observations["variance"].copy(), absences["variance"].copy()

        def widen_steps(variances: FloatArray, window_us: tuple[int, int], since_us: int = 0) -> None:
            is_spanned = (steps["start_us"] <= window_us[1]) & (window_us[0] <= steps["end_us"])
            is_spanned |= (steps["start_us"] <= since_us) & (since_us <= steps["end_us"])
            observations["variance"] += is_spanned * variances[observations["row"]]

        absences["variance"][np.abs(self._rows["newest_us"] - own.window_us[1]) <= EVENT_SPREAD_US] = (
            UNINFORMATIVE_VARIANCE
        )
        observations["variance"][self._find_ambiguous_steps(own)] = UNINFORMATIVE_VARIANCE
        applied_keys = {event.operation_key for event in self.events}
        for operation in (item for item in self._operations if item is not own):
            absences["variance"] += (variances := self._get_prior_variances(operation))
            if operation.key not in applied_keys:
                widen_steps(variances, operation.window_us, operation.since_us)
        for setting in (item for item in self._settings if item.key not in self._setting_keys):
            widen_steps(setting.effects**2 + setting.variances, setting.window_us)
        yield
        observations["variance"], absences["variance"] = saved

    def _apply_setting(self, setting: SettingEvent, is_new: bool) -> None:
        """Advance the older readings, unless the newer ones refute the change."""
        rows, (start_us, end_us) = self._rows, setting.window_us
        times_us = np.arange(min(end_us, self._as_of_us), start_us - 1, -parameters.TIME_BIN_US)[::-1].copy()
        variances = self._widen_shared_variances(setting.variances, end_us)
        effects = self._mix_effects(np.stack([setting.effects, variances])[:, None], np.ones(1))
        self._setting_keys.add(setting.key)
        with self._widen_observations(setting):
            scores = self._score_times(effects[0], times_us, 0)
        gain = scores.max() if not setting.variances.any() else max(scores.max(), 0.0)
        probability = float(expit((gain + parameters.OPERATION_GAIN) / 2))
        if probability >= parameters.MIN_PROBABILITY:
            apply_event(rows, self._steps, effects, times_us, _compute_shares(scores), 0, probability)
            self._widen_undated_readings(effects, setting.window_us, 0)
            if setting.dispatch_patterns.size:
                self._apply_dispatch(setting, times_us, _compute_shares(scores))
        if is_new:
            self.is_surprising |= effects[0] ** 2 + effects[1] > rows["absence"]["threshold"] ** 2

    def _apply_dispatch(self, setting: SettingEvent, times_us: Int64Array, time_shares: FloatArray) -> None:
        """Fit the slack's share of a generator's change to what the predicted effects leave of the steps."""
        with self._widen_observations(setting):
            # A reading without a step shows that the sum of both effects is small, not the fitted one.
            self._rows["absence"]["variance"] += setting.effects**2 + setting.variances
            event = self._fit_event(_create_reported_candidate(setting.dispatch_patterns), setting.window_us, -1)
        apply_event(self._rows, self._steps, event.effects, times_us, time_shares, 0, event.probability)

    def _widen_shared_variances(self, variances: FloatArray, time_us: int) -> FloatArray:
        """All readings from before a reported change share the error of its size, so their number must not hide it."""
        rows = self._rows
        count = np.count_nonzero(rows["has_reading"] & (rows["confirmed_us"] < time_us) & (variances > rows["noise"]))
        return variances * max(count / parameters.SHARED_ERROR_SIGMAS**2, 1.0)

    def _find_ambiguous_steps(self, own: Operation | SettingEvent) -> BoolArray:
        """Return the steps that end shortly before the report of `own`, and that an earlier change may have caused."""
        steps, (start_us, end_us) = self._steps, own.window_us
        spans_other = np.zeros(len(steps), np.bool_)
        for other_start_us, other_end_us in (item.window_us for item in self._operations + self._settings):
            if other_end_us < end_us:
                spans_other |= (steps["start_us"] <= other_end_us) & (other_start_us <= steps["end_us"])
        return np.asarray(spans_other & (start_us <= steps["end_us"]) & (steps["end_us"] < end_us))

    def _find_lagging_rows(self, effects: FloatArray, window_us: tuple[int, int], since_us: int) -> BoolArray:
        """Return the readings from up to EVENT_SPREAD_US after a reported change that have not stepped with it."""
        rows, steps = self._rows, self._steps
        latest_step_us, has_reverted = np.zeros(len(rows), np.int64), np.zeros(len(rows), np.bool_)
        np.maximum.at(latest_step_us, steps["observation"]["row"], steps["end_us"])
        has_reverted[steps["observation"]["row"][steps["start_us"] > since_us]] = True
        is_lagging = (latest_step_us > since_us) & ~has_reverted if since_us else latest_step_us < window_us[0]
        is_lagging &= (window_us[0] <= rows["newest_us"]) & (rows["newest_us"] <= window_us[1] + EVENT_SPREAD_US)
        return np.asarray(is_lagging & (effects[0] ** 2 + effects[1] > rows["absence"]["threshold"] ** 2))

    def _widen_undated_readings(self, effects: FloatArray, window_us: tuple[int, int], since_us: int) -> None:
        """Cover both orders for the readings that may precede or follow the reported change that was applied last.

        The readings of one scan share that order, so their number must not hide the error of the less probable one.
        """
        shares = self._rows["earlier_share"]
        larger_shares = np.maximum(shares, 1 - shares)
        is_undated = larger_shares < parameters.CERTAIN_PROBABILITY
        is_undated |= (shares < larger_shares) & self._find_lagging_rows(effects, window_us, since_us)
        weights = (larger_shares / RIVAL_SIGMAS) ** 2 * (is_undated & self._rows["has_reading"])
        variances = self._widen_shared_variances(weights * effects[0] ** 2, self._as_of_us)
        self._rows["ambiguity"] += variances + weights * effects[1]

    def _explain_steps(self) -> Generator[None, None, None]:
        """Fit an event to the largest step that is still open, until none is."""
        steps, observations = self._steps, self._steps["observation"]
        is_open = steps["is_fitted"] & (steps["end_us"] > self._oldest_us) & ~self._is_refuted
        for _ in range(parameters.MAX_SEED_COUNT):
            is_open &= ~steps["is_explained"] & (
                observations["change"] ** 2 > STEP_SIGMAS**2 * observations["variance"]
            )
            if not is_open.any():
                return
            seed = int(np.argmax(is_open * _rank_steps(observations)))
            is_open[seed], row = False, int(observations["row"][seed])
            window_us = int(steps["start_us"][seed]), int(steps["end_us"][seed])
            event = self._fit_event(self._list_candidates(row, abs(observations["change"][seed])), window_us, row)
            if event.probability >= parameters.MIN_PROBABILITY:
                self._add_event(event)
            else:
                self._is_refuted[seed] = True
            yield

    def _find_operation(self, event: Event) -> Operation | None:
        return next((item for item in self._operations if item.key == event.operation_key), None)

    def _add_event(self, event: Event) -> None:
        """A refuted operation is listed without an effect, so that it is not fitted again."""
        self.events.append(event)
        if event.probability >= parameters.MIN_PROBABILITY:
            apply_event(
                self._rows,
                self._steps,
                event.effects,
                event.times_us,
                event.time_shares,
                event.since_us,
                event.probability,
            )
            if operation := self._find_operation(event):
                self._widen_undated_readings(event.effects, operation.window_us, operation.since_us)

    def _keep_event(self, event: Event) -> None:
        """Add `event`, with what new readings tell of its time, unless they call for a new fit."""
        latest_us, rows = int(event.times_us[-1]), self._rows
        if latest_us < self._steps["start_us"].min(initial=self._oldest_us):
            return
        # Evidence arrives ever more slowly, so the intervals between the checks grow with the event's age.
        is_due = self._as_of_us - event.checked_us > parameters.CHECK_AGE_SHARE * (event.checked_us - latest_us)
        if is_due and latest_us >= self._oldest_us:
            (mean, variance, spread), is_pending = (
                event.effects,
                rows["has_reading"] & (rows["confirmed_us"] < latest_us),
            )
            is_open = event.probability < parameters.CERTAIN_PROBABILITY
            is_open |= bool((spread > variance + rows["noise"])[is_pending].any())
            operation = self._find_operation(event)
            with self._widen_observations(operation) if operation else nullcontext():
                scores = self._score_times(mean, event.times_us, event.since_us)
            tolerance = MARGIN / (4 if is_open else 2) + parameters.GAIN_TOLERANCE * abs(event.gain)
            max_gain = event.gain * (1 + parameters.MAX_GAIN_GROWTH * (not is_open))
            if not event.gain - tolerance < scores.max() < max_gain + tolerance or self._has_new_step(event, is_open):
                return
            event = replace(event, time_shares=_compute_shares(scores), checked_us=self._as_of_us)
        self._add_event(event)

    def _has_new_step(self, event: Event, is_open: bool) -> bool:
        """Return whether a step near `event`, at its time and found since its check, may decide or contradict it."""
        steps, (mean, variance, spread), buses = self._steps, event.effects, self._model.buses
        is_new = (self._seen_us > event.checked_us) & steps["is_fitted"] & ~steps["is_explained"]
        is_new &= (steps["start_us"] <= event.times_us[-1]) & (event.times_us[0] <= steps["end_us"])
        if not is_new.any():
            return False
        new = steps["observation"][is_new]
        rows = new["row"]
        is_near = self._model.hop_counts[buses[event.row], buses[rows]] <= parameters.RELATED_HOP_COUNT
        is_near |= mean[rows] ** 2 + spread[rows] > new["variance"]
        is_wrong = (new["change"] - mean[rows]) ** 2 > STEP_SIGMAS**2 * (new["variance"] + variance[rows])
        return bool((is_near & (is_wrong | is_open)).any())

    def _list_candidates(self, row: int, size: float) -> Candidates:
        """Return the events that could plausibly move `row` by `size`."""
        model = self._model
        effects = np.zeros(model.patterns.size)
        likelihood.measure_effects(model.responses, model.patterns.ravel(), np.array([row]), effects)
        effects = np.sqrt(np.einsum("ij,ij->i", *[effects.reshape(model.patterns.shape)] * 2))
        selected = np.flatnonzero(effects >= parameters.MIN_EFFECT_SHARE * effects.max())
        sizes = np.full(len(selected), parameters.SIZE_RATIO * size / max(min(effects.max(), 1.0), 1e-6))
        return Candidates(
            model.patterns.take(selected, axis=0), sizes, model.prior_costs[selected], model.lines[selected]
        )

    def _observe(self, time_us: int, since_us: int, seed_row: int) -> tuple[RecordArray, int]:
        """Return the observations, with the largest steps and before them the seed first, and the number of steps."""
        observations, step_count = create_observations(self._rows, self._steps, time_us, since_us)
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

    def _score_times(self, effects: FloatArray, times_us: Int64Array, since_us: int) -> FloatArray:
        scores = np.zeros(len(times_us))
        score_times(self._rows, self._steps, effects, times_us, since_us, scores)
        return scores

    def _guess_time(self, times_us: Int64Array) -> int:
        """Return the time that most of the open steps share."""
        steps = self._steps[self._steps["is_fitted"] & ~self._steps["is_explained"]]
        weights = np.log1p(steps["observation"]["change"] ** 2 / steps["observation"]["variance"])
        overlaps = weights @ ((steps["start_us"][:, None] <= times_us) & (times_us <= steps["end_us"][:, None]))
        return int(times_us[np.argmax(_compute_shares(overlaps))])

    def _fit_event(self, candidates: Candidates, window_us: tuple[int, int], seed_row: int, since_us: int = 0) -> Event:
        """Fit an event within the window, which explains the step of `seed_row` unless that is -1."""
        start_us, end_us = (min(time_us, self._as_of_us) for time_us in window_us)
        times_us = np.arange(start_us, end_us + 1, parameters.TIME_BIN_US)
        time_us = self._guess_time(times_us)
        observations, step_count = self._observe(time_us, since_us, seed_row)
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
            scores = self._score_times(best, times_us, since_us)
            if not remaining_count or scores.max() < scores[np.searchsorted(times_us, time_us)] + 2:
                break
            time_us = int(times_us[np.argmax(_compute_shares(scores))])
            observations = self._observe(time_us, since_us, seed_row)[0]

        excess = self._measure_excess_gain(observations, best)
        plausible = order[fits.costs[order] < fits.costs[order[0]] + MARGIN]
        shares = np.exp((fits.costs[order[0]] - fits.costs[plausible]) / 2)
        probability = float(expit(np.log(shares.sum()) - (fits.costs[order[0]] + excess) / 2))
        if seed_row < 0:  # Readings without a step bound the size of a reported operation; they do not rule it out.
            probability = max(probability, float(expit(parameters.OPERATION_GAIN / 2)))
        effects = np.zeros((3, len(self._rows)))
        if probability >= parameters.MIN_PROBABILITY:
            predictions = self._predict_effects(candidates, fits, plausible)
            if seed_row < 0:
                predictions[1] = self._widen_shared_variances(predictions[1], time_us)
            effects = self._mix_effects(predictions, shares / shares.sum())
            error = self._measure_relative_error(observations, best)
            # Any flow around a loop looks like the opening of one of its lines, until that line's own readings show it.
            is_line = candidates.lines[order[0]] >= 0
            own_rows = candidates.patterns["own_rows"][order[0], 0, :2]
            if is_line and not np.isin(own_rows, observations["row"][observations["threshold"] == 0]).any():
                error = max(error, parameters.UNCONFIRMED_LINE_ERROR)
            effects[1] += max(error**2 - parameters.MODEL_ERROR**2, 0.0) * effects[0] ** 2
        scores = self._score_times(effects[0], times_us, since_us)
        lines = candidates.lines[plausible[probability * shares > parameters.MIN_LINE_PROBABILITY * shares.sum()]]
        is_plausible = np.flatnonzero(scores >= scores.max() - 2 * MARGIN)
        kept = slice(is_plausible[0], is_plausible[-1] + 1)
        return Event(
            effects,
            times_us[kept],
            _compute_shares(scores[kept]),
            probability,
            scores.max(),
            self._as_of_us,
            int(np.argmax(np.abs(best))),
            tuple(lines[lines >= 0].tolist()),
        )

    def _measure_excess_gain(self, observations: RecordArray, effects: FloatArray) -> float:
        """Return the part of an event's gain that faults of whole gateways would have too.

        One fault explains all of a gateway's steps, and one explains why it has shown none. If the event's main
        witness has other steps at that time, its fault is no additional cost.
        """
        gains, gateways = np.zeros(len(observations)), self._model.gateways[observations["row"]]
        likelihood.compute_gains(observations, effects, gains)
        sums = np.bincount(gateways, gains, 1)
        limits, main = np.full(len(sums), parameters.GATEWAY_COST), np.argmax(sums)
        steps = observations[(gateways == main) & (observations["threshold"] == 0)]
        variances = steps["variance"] + (parameters.MODEL_ERROR * steps["change"]) ** 2
        open_count = np.count_nonzero((steps["change"] - effects[steps["row"]]) ** 2 > STEP_SIGMAS**2 * variances)
        limits[main] = max(parameters.GATEWAY_COST - parameters.OPEN_STEP_COST * open_count, 0.0)
        return float((sums - np.clip(sums, -parameters.GATEWAY_COST, limits)).sum())

    @staticmethod
    def _measure_relative_error(observations: RecordArray, effects: FloatArray) -> float:
        """Return the root mean square of the relative errors of an event's significant effects, each at most 1.

        An event that rests on few steps may be a part of a larger one that no sensor near it has shown yet.
        """
        predicted = effects[observations["row"]]
        is_significant = predicted**2 > STEP_SIGMAS**2 * observations["variance"]
        errors = np.maximum(np.abs(observations["change"] - predicted) - observations["threshold"], 0.0)
        squares = (errors**2 - observations["variance"])[is_significant] / predicted[is_significant] ** 2
        step_count = int(np.count_nonzero(is_significant & (observations["threshold"] == 0)))
        return float(np.sqrt(np.clip(squares, 0.0, 1.0).sum() / max(len(squares), 1) + 1 / max(step_count, 1) ** 2))

    def _mix_effects(self, predictions: FloatArray, shares: FloatArray) -> FloatArray:
        """Return `Event.effects` from those of the plausible locations."""
        effects, variances = predictions
        mean = shares @ effects
        deviations = (effects - mean) ** 2
        spread = np.maximum(shares @ deviations, deviations.max(axis=0) / RIVAL_SIGMAS**2)
        couplings = self._rows["absence"]["partner_error"] * mean.reshape(-1, 2)[:, ::-1].ravel()
        variance = shares @ variances + (parameters.MODEL_ERROR * mean) ** 2 + couplings**2
        # A current is the magnitude of a flow, and is only discounted.
        is_current = self._model.quantities == CURRENT
        squares = (mean**2 + variance + spread).reshape(-1, 2).sum(axis=1).repeat(2)
        return np.stack([mean * ~is_current, np.where(is_current, squares, variance), spread * ~is_current])


def _rank_steps(observations: RecordArray) -> FloatArray:
    """Return a compromise between each step's size, which is largest at its cause, and its significance."""
    return np.asarray(np.abs(observations["change"]) / observations["variance"] ** 0.25)
