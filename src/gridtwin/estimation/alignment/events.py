"""Explains a region's steps by physical events, and predicts what those have done to the readings from before them.

Only differences between successive readings of one sensor enter, so a constant bias, a wrong parameter or a stuck
status cannot distort an event. Each event is a mixture over its location and its time, and over not being an event
but a fault. A reading is advanced by the mixture's mean, and gains its variance.
"""

from collections.abc import Generator, Iterator
from contextlib import contextmanager, nullcontext
from typing import NamedTuple, TypeAlias

import numpy as np
from scipy.special import expit

from gridtwin.arrays import BoolArray, FloatArray, Int64Array, RecordArray
from gridtwin.estimation.alignment import fitting, parameters
from gridtwin.estimation.alignment.likelihood import Candidates, list_causes
from gridtwin.estimation.alignment.observations import apply_event, score_times
from gridtwin.estimation.alignment.sensitivities import Sensitivities
from gridtwin.estimation.parameters import EVENT_SPREAD_US, MARGIN, RIVAL_SIGMAS

KEPT_BATCH_SIZE = 16
UNINFORMATIVE_VARIANCE = 1e12
_FIRST_INDEX = np.zeros(1, np.int64)
OperationKey: TypeAlias = tuple[tuple[int, ...], int, int]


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


class Event(NamedTuple):
    """The first fields are those of `fitting.FittedEvent`."""

    effects: FloatArray
    times_us: Int64Array
    time_shares: FloatArray
    probability: float
    gain: float
    row: int
    lines: list[int]
    window_us: tuple[int, int]
    """The first and the last of `times_us`."""
    checked_us: int
    branches: tuple[int, ...] = ()
    """Those of its reported operation."""
    reported_us: int = 0
    """The `time_us` of that operation."""
    since_us: int = 0
    """The time of the opposite event that this one reverts; 0 without one."""

    @property
    def time_us(self) -> int:
        return int(self.times_us[np.argmax(self.time_shares)])

    @property
    def operation_key(self) -> OperationKey:
        return self.branches, self.reported_us, self.since_us

    def overlaps(self, start_us: int, end_us: int) -> bool:
        return start_us <= self.window_us[1] and self.window_us[0] <= end_us


class FitMemory(NamedTuple):
    """What spares the next fit of the same region most of its work."""

    events: tuple[Event, ...] = ()
    keys: Int64Array = np.zeros(0, np.int64)
    """These identify the steps."""
    seen_us: Int64Array = np.zeros(0, np.int64)
    is_refuted: BoolArray = np.zeros(0, np.bool_)
    """No event was plausible for the step. Later evidence of one would be a step itself."""
    setting_keys: frozenset[tuple[int, int, int]] = frozenset()


def _create_reported_candidate(patterns: RecordArray) -> Candidates:
    return Candidates(patterns, 1.0, np.array([-parameters.OPERATION_GAIN]), np.array([-1]))


class EventFit:
    """Fits events one after the other, each to what the earlier ones leave of the steps."""

    def __init__(self, model: Sensitivities, rows: RecordArray, steps: RecordArray, as_of_us: int) -> None:
        """`rows` and `steps` have the types of `observations`, and receive the results."""
        self._model, self._rows, self._steps, self._as_of_us = model, rows, steps, as_of_us
        self._readings = fitting.Readings(rows, steps, model.responses, model.quantities, model.gateways)
        self._first_us = int(steps["start_us"].min(initial=as_of_us))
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
        previous = [event for event in memory.events if event.window_us[1] <= self._as_of_us]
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
            self._add_event(event._replace(branches=branches, reported_us=reported_us, since_us=since_us))
            yield
        yield from self._explain_steps()
        for event in self.events[known_count:]:
            time_us = event.time_us
            if not any(item.overlaps(time_us, time_us) for item in previous):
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
        effects = fitting.mix_effects(self._readings, np.stack([setting.effects, variances])[:, None], np.ones(1))
        self._setting_keys.add(setting.key)
        with self._widen_observations(setting):
            scores = self._score_times(effects[0], times_us, 0)
        gain = scores.max() if not setting.variances.any() else max(scores.max(), 0.0)
        probability = float(expit((gain + parameters.OPERATION_GAIN) / 2))
        if probability >= parameters.MIN_PROBABILITY:
            apply_event(rows, self._steps, effects, times_us, fitting.compute_shares(scores), 0, probability)
            self._widen_undated_readings(effects, setting.window_us, 0)
            if setting.dispatch_patterns.size:
                self._apply_dispatch(setting, times_us, fitting.compute_shares(scores))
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
        widened = variances.astype(np.float64)
        fitting.widen_shared_variances(self._rows, widened.reshape(1, -1), time_us)
        return widened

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
        steps, model = self._steps, self._model
        is_open = steps["is_fitted"] & (steps["end_us"] > self._oldest_us) & ~self._is_refuted
        for _ in range(parameters.MAX_SEED_COUNT):
            if (seed := fitting.select_seed(steps, is_open)) < 0:
                return
            (row, change, *_), start_us, end_us, *_ = steps[seed].item()
            indices, effect = list_causes(model.responses, model.patterns, row)
            size = parameters.SIZE_RATIO * abs(change) / max(min(effect, 1.0), 1e-6)
            candidates = Candidates(model.patterns, size, model.prior_costs, model.lines)
            event = self._fit_event(candidates, (start_us, end_us), row, 0, indices)
            if event.probability >= parameters.MIN_PROBABILITY:
                self._add_event(event)
            else:
                self._is_refuted[seed] = True
            yield

    def _find_operation(self, event: Event) -> Operation | None:
        matches = (item for item in self._operations if item.key == event.operation_key)
        return next(matches, None) if event.branches else None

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
        latest_us, rows = event.window_us[1], self._rows
        if latest_us < min(self._first_us, self._oldest_us):
            return
        # Evidence arrives ever more slowly, so the intervals between the checks grow with the event's age.
        is_due = self._as_of_us - event.checked_us > parameters.CHECK_AGE_SHARE * (event.checked_us - latest_us)
        if is_due and latest_us >= self._oldest_us:
            is_open = event.probability < parameters.CERTAIN_PROBABILITY
            is_open = is_open or fitting.is_location_open(rows, event.effects, latest_us)
            operation = self._find_operation(event)
            with self._widen_observations(operation) if operation else nullcontext():
                scores = self._score_times(event.effects[0], event.times_us, event.since_us)
            tolerance = MARGIN / (4 if is_open else 2) + parameters.GAIN_TOLERANCE * abs(event.gain)
            max_gain = event.gain * (1 + parameters.MAX_GAIN_GROWTH * (not is_open))
            if not event.gain - tolerance < scores.max() < max_gain + tolerance or self._has_new_step(event, is_open):
                return
            event = event._replace(time_shares=fitting.compute_shares(scores), checked_us=self._as_of_us)
        self._add_event(event)

    def _has_new_step(self, event: Event, is_open: bool) -> bool:
        """Return whether a step near `event`, at its time and found since its check, may decide or contradict it."""
        buses, is_new = self._model.buses, self._seen_us > event.checked_us
        is_near = (self._model.hop_counts[buses[event.row]] <= parameters.RELATED_HOP_COUNT).take(buses)
        return fitting.has_new_step(self._steps, is_new, event.effects, event.times_us, is_near, is_open)

    def _score_times(self, effects: FloatArray, times_us: Int64Array, since_us: int) -> FloatArray:
        scores = np.empty(len(times_us))
        score_times(self._rows, self._steps, effects, times_us, since_us, scores)
        return scores

    def _fit_event(
        self,
        candidates: Candidates,
        window_us: tuple[int, int],
        seed_row: int,
        since_us: int = 0,
        indices: Int64Array = _FIRST_INDEX,
    ) -> Event:
        """Fit an event within the window, which explains the step of `seed_row` unless that is -1."""
        start_us, end_us = (min(time_us, self._as_of_us) for time_us in window_us)
        times_us = np.arange(start_us, end_us + 1, parameters.TIME_BIN_US)
        fitted = fitting.fit_event(self._readings, candidates, indices, times_us, seed_row, since_us)
        window_us = int(fitted.times_us[0]), int(fitted.times_us[-1])
        return Event(*fitted[:6], fitted.lines.tolist(), window_us, self._as_of_us)
