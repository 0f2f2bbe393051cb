"""Computes a past state from the frames of its time and the versions around it. See journal/past-states.md."""

import gc
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, fields

import numpy as np

from gridtwin.arrays import BoolArray
from gridtwin.estimation.estimator import Estimator
from gridtwin.estimation.local import estimate_frames
from gridtwin.estimation.parameters import EARLIER_FRAME_AGE_US
from gridtwin.history.excerpts import Excerpt
from gridtwin.history.hindsight import UNKNOWN_CELL, Surroundings, widen_unconfirmed_values, withhold_rows
from gridtwin.history.innovations import Innovations, dilate_maxima
from gridtwin.history.lag_variance import add_lag_variances
from gridtwin.history.messages import EncodedAreas
from gridtwin.history.revision import align_angles, merge_states
from gridtwin.model.frame import Frame
from gridtwin.model.grid import get_end_buses
from gridtwin.model.sensors import MAX_READING_AGE_US
from gridtwin.model.settings import find_setting_starts
from gridtwin.model.state import Reason, State, create_unknown_state
from gridtwin.model.system import System
from gridtwin.runtime.process import release_freed_memory
from gridtwin.versions.codec import encode_delta, encode_keyframe

VERSION_OFFSETS_US = (0, -1_200_000, -3_600_000, 1_200_000, 3_600_000)
"""A past state uses the newest versions whose as-of times are at most these offsets from its time. The first is its
base. Derived: a live error at that time is in no other, because it lasts under 1 s. Fitted: the outer two guard against
a longer one."""
MAX_RECENT_BASE_AGE_US = 2_000_000
"""Derived: the longest report interval. Most readings are newer than an older base, so all of it is obsolete."""
SETTLING_US = 1_800_000
"""Fitted: versions up to this long after the past time may all share its error."""
INFLUENCE_HOP_COUNT = 3
"""Fitted: a reading determines no value that is further away."""
MIN_OUTAGE_BUS_COUNT = 50
"""Fitted: fewer buses with unseen readings are those of a few slow gateways."""
SOLVE_COUNT = 800
SOLVES_PER_REQUIRED_BUS = 0.15
"""Fitted: the solves, of about 0.3 ms, of one past state's searches. An area whose search has not ended by then has no
estimate."""


@dataclass(frozen=True)
class Version:
    as_of_us: int
    state: State
    """Of the whole grid."""
    checkpoints: Sequence[bytes] = ()
    """Of each area. A version of release 0.3.0 or earlier has empty ones."""


class EstimatorCache:
    """Keeps the last estimator of a whole grid, which takes as long to build as to run. For one thread."""

    def __init__(self) -> None:
        self._estimator: Estimator | None = None

    def get_estimator(self, system: System) -> Estimator:
        """The result has no estimate or verdict, so no earlier query can affect the next."""
        if self._estimator is None or self._estimator.system.content_hash != system.content_hash:
            self.clear()
            self._estimator = Estimator(system, is_exact=False)
        self._estimator.reset()
        return self._estimator

    def clear(self) -> None:
        if self._estimator is not None:
            self._estimator = None
            gc.collect()
            release_freed_memory()


class PastEstimate:
    """The last version before `time_us`, estimated again around the readings that it does not reflect.

    Without such a version, every bus with a reading is estimated. The result depends only on the arguments.
    """

    def __init__(
        self,
        system: System,
        time_us: int,
        frames: Mapping[int, Frame],
        versions: Sequence[Version | None],
        cache: EstimatorCache | None = None,
    ) -> None:
        """`frames` are those of all areas, and `versions` those of the same model at VERSION_OFFSETS_US."""
        self._system, self._time_us, self._frames = system, time_us, frames
        self._cache = cache or EstimatorCache()
        states = {item.as_of_us - time_us: item.state for item in versions[1:] if item is not None}
        self._surroundings = surroundings = Surroundings(
            [state for offset_us, state in states.items() if -MAX_READING_AGE_US <= offset_us < 0],
            [state for offset_us, state in states.items() if offset_us > 0],
            max(states, default=0) >= SETTLING_US,
        )
        base, max_age_us = versions[0], MAX_READING_AGE_US if surroundings.later else MAX_RECENT_BASE_AGE_US
        self._has_base = base is not None and time_us - base.as_of_us <= max_age_us
        self._base = base if base is not None and self._has_base else Version(time_us, _create_empty_state(system))
        self._checkpoints = base.checkpoints if base is not None else ()
        self._innovations = innovations = Innovations(system, frames, self._base.state)
        self._is_unseen = innovations.find_unseen_buses(surroundings)
        self._is_changed = innovations.find_changed_buses(surroundings.later)
        is_required = self._is_unseen if self._has_base else innovations.find_reporting_buses()
        self._is_required = is_required = is_required | (self._base.state.energized["reason"] == Reason.NO_FRAME)
        self._excerpt = excerpt = Excerpt(system, innovations.select_buses(is_required, self._is_changed))
        self._solve_count = SOLVE_COUNT + SOLVES_PER_REQUIRED_BUS * int(is_required.sum())
        self.areas = excerpt.areas
        """The areas of which a part is estimated."""
        self.needs_earlier_frames = excerpt.is_whole or bool(is_required.sum() >= MIN_OUTAGE_BUS_COUNT)
        """Elsewhere they gain too little for a second scan of the log, because the base has seen the earlier steps."""

    @property
    def needs_lag_variances(self) -> bool:
        """Whether the base knew too little of the grid to supply them, as during an outage."""
        return bool(np.isfinite(self._base.state.buses["sigma"][:, 0]).mean() < 0.5)

    def compute_state(self, earlier_frames: Mapping[int, Frame], latest: Version | None = None) -> State:
        """Return the whole grid's state.

        Args:
            earlier_frames: From EARLIER_FRAME_AGE_US before, if `needs_earlier_frames`. They show steps and repeats.
            latest: Another version, if `needs_lag_variances`.
        """
        state, is_revised, is_examined = self._revise_base(earlier_frames, latest)
        is_exempt, is_obsolete = (
            dilate_maxima(get_end_buses(self._system.grid), mask, INFLUENCE_HOP_COUNT)
            for mask in (self._is_unseen, self._is_changed & ~is_revised)
        )
        is_obsolete |= self._time_us - self._base.as_of_us > MAX_RECENT_BASE_AGE_US
        widen_unconfirmed_values(
            self._system, state, self._surroundings, is_exempt & is_revised, is_obsolete & ~is_revised
        )
        self._withhold_contradicted_values(state, is_examined, is_revised)
        return state

    def _withhold_contradicted_values(self, state: State, is_examined: BoolArray, is_revised: BoolArray) -> None:
        """Only an estimate can tell whether a reading that contradicts the base is an outlier or an unseen change."""
        end_buses = get_end_buses(self._system.grid)
        is_contradicted = self._innovations.find_contradicted_buses(state) & ~is_examined
        is_near = dilate_maxima(end_buses, is_contradicted, INFLUENCE_HOP_COUNT) & ~is_revised
        for table, mask in (
            (state.buses, is_near),
            (state.branches, is_near[end_buses[:, 0]] | is_near[end_buses[:, 1]]),
        ):
            table[mask[:, None] & (table["sigma"] > 0)] = UNKNOWN_CELL

    def _revise_base(
        self, earlier_frames: Mapping[int, Frame], latest: Version | None
    ) -> tuple[State, BoolArray, BoolArray]:
        """Return the whole state, the buses that have a new estimate in it, and all those that were estimated."""
        excerpt, state = self._excerpt, self._innovations.advance_base(self._time_us - self._base.as_of_us)
        is_revised, is_examined = np.zeros((2, len(state.buses)), np.bool_)
        if not excerpt.areas:
            return state, is_revised, is_examined
        base = excerpt.select_state(state)
        estimate, has_failed = self._estimate_excerpt(earlier_frames, base, latest)
        state.buses[excerpt.buses], state.branches[excerpt.branches] = estimate.buses, estimate.branches
        is_newer = self._innovations.find_revised_buses(state)[excerpt.buses]
        is_refuted = self._innovations.find_refuted_buses(state)
        is_obsolete = (self._is_changed | self._is_required | is_refuted | (not self._has_base))[excerpt.buses]
        masks = merge_states(excerpt.system, estimate, base, is_obsolete, is_newer, excerpt.is_edge | has_failed)
        is_revised[excerpt.buses], is_examined[excerpt.buses] = masks[0], ~(excerpt.is_edge | has_failed)
        return excerpt.insert_state(state, estimate, *masks), is_revised, is_examined

    def _estimate_excerpt(
        self, earlier_frames: Mapping[int, Frame], base: State, latest: Version | None
    ) -> tuple[State, BoolArray]:
        """Return the estimate, and the buses that it leaves unknown because their search has not ended."""
        excerpt, system = self._excerpt, self._excerpt.system
        estimator = self._cache.get_estimator(system) if excerpt.is_whole else Estimator(system, is_exact=False)
        estimator.max_offline_solve_count = self._solve_count
        for area, state in enumerate(split_state(system, base)):
            estimator.get_area(area).load_start(state)
        estimator.record_earlier_frames(self._time_us - EARLIER_FRAME_AGE_US, excerpt.select_frames(earlier_frames))
        for index, area in enumerate(excerpt.areas if self._checkpoints else ()):
            estimator.get_area(index).load_checkpoint(self._checkpoints[area], excerpt.select_checkpoint_keys(index))
        frames = excerpt.select_frames(self._frames)
        estimate = estimate_frames(system, [frames[area] for area in sorted(frames)], self._time_us, estimator)
        has_failed = np.isin(np.arange(len(frames)), estimator.unexplained_areas).repeat(
            np.diff(system.partition.bus_start)
        )
        is_branch_failed = (
            has_failed[system.grid.branches.from_bus_index] | has_failed[system.grid.branches.to_bus_index]
        )
        estimate.buses[has_failed] = estimate.branches[is_branch_failed] = UNKNOWN_CELL
        withhold_rows(estimate.energized, has_failed)
        withhold_rows(estimate.breakers, is_branch_failed[system.breakers.branch_index])
        add_lag_variances(estimate, base if latest is None else excerpt.select_state(latest.state))
        if not excerpt.is_whole:
            align_angles(system, estimate, base)
        return estimate, has_failed


def _create_empty_state(system: System) -> State:
    """Return the state of a time without any reading."""
    state = create_unknown_state(len(system.grid.buses), len(system.grid.branches), len(system.breakers))
    state.buses["reason"] = state.branches["reason"] = state.energized["reason"] = Reason.UNOBSERVABLE
    state.breakers["reason"] = Reason.NO_EVIDENCE
    return state


def encode_areas(system: System, whole: State) -> EncodedAreas:
    answer = EncodedAreas([], [])
    for state in split_state(system, whole):
        keyframe, data = encode_keyframe(state, system.grid.base_mva)
        answer.keyframes.append(data)
        answer.deltas.append(encode_delta(keyframe, state))
    return answer


def split_state(system: System, state: State) -> Iterator[State]:
    """Yield a view of each area."""
    partition = system.partition
    sensor_start = system.gateway_sensor_start[partition.gateway_start]
    rejection_start = np.searchsorted(state.rejections["sensor_index"], sensor_start)
    row_starts = partition.bus_start, partition.bus_start, partition.branch_start, partition.breaker_start
    starts = [start.tolist() for start in (*row_starts, rejection_start, find_setting_starts(system, state.settings))]
    tables = [getattr(state, field.name) for field in fields(State)]
    for area in range(partition.area_count):
        yield State(*(table[start[area] : start[area + 1]] for table, start in zip(tables, starts, strict=True)))
