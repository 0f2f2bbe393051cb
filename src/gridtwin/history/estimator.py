"""Computes a past state from the frames of its time and the versions around it. See journal/past-states.md."""

import gc
import itertools
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass, fields, replace
from functools import cached_property, lru_cache

import numpy as np

from gridtwin.arrays import BoolArray
from gridtwin.estimation.estimator import Estimator
from gridtwin.estimation.local import estimate_frames
from gridtwin.estimation.parameters import EARLIER_FRAME_AGE_US
from gridtwin.estimation.publication.cells import CELLS_PER_ELEMENT, CellIndex, create_cell_index
from gridtwin.estimation.publication.confirmation import cover_own_readings
from gridtwin.estimation.publication.label_rules import enforce_label_rules
from gridtwin.history.excerpts import Excerpt
from gridtwin.history.hindsight import (
    UNKNOWN_CELL,
    Surroundings,
    cover_distant_effects,
    widen_unconfirmed_values,
    withhold_rows,
)
from gridtwin.history.innovations import Innovations, dilate_maxima
from gridtwin.history.lag_variance import add_lag_variances
from gridtwin.history.messages import EncodedAreas
from gridtwin.history.revision import align_angles, merge_states
from gridtwin.model.frame import Evidence, Frame
from gridtwin.model.grid import get_end_buses, has_sparse_versions
from gridtwin.model.sensors import MAX_READING_AGE_US, SETTING_KINDS, compute_max_reading_age_us
from gridtwin.model.settings import find_setting_starts
from gridtwin.model.state import Label, Reason, State, create_unknown_state
from gridtwin.model.system import System
from gridtwin.runtime.process import release_freed_memory
from gridtwin.telemetry.layout import STATUS_LOOKBACK_US
from gridtwin.topology.reduction import ReductionCache
from gridtwin.versions.codec import Keyframe, decode_keyframe, decode_states, encode_delta, encode_keyframe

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
SETTING_RESOLUTION_US = 150_000
"""Derived: half of the time over which the reports of one event spread."""
MAX_EARLIER_FRAME_COUNT = 40
"""Each takes a scan of the log. That dates five changes of settings under scans of 60 s."""
MIN_LARGE_BUS_COUNT = 5_000
"""An estimate of this size needs the memory of the node's caches."""
SOLVE_COUNT = 800
SOLVES_PER_REQUIRED_BUS = 0.15
"""Fitted: the solves, of about 0.3 ms, of one past state's searches. An area whose search has not ended by then has no
estimate."""

EarlierFrames = Mapping[int, Mapping[int, Frame]]
"""By time and area."""


@dataclass(frozen=True)
class Version:
    as_of_us: int
    state: State
    """Of the whole grid."""
    checkpoints: Sequence[bytes] = ()
    """Of each area. A version of release 0.3.0 or earlier has empty ones."""


@dataclass(frozen=True)
class EncodedVersion:
    """A version that stays encoded: decoded, one of 380,000 switches takes 62 MB, and a past state reads five."""

    as_of_us: int
    keyframes: Sequence[bytes]
    """A past state's answer reuses its base's, since each takes five times as long as a delta."""
    deltas: Sequence[bytes]
    checkpoints: Sequence[bytes]
    get_keyframe: Callable[[bytes], Keyframe] = decode_keyframe

    def decode_grid(self) -> Version:
        state = decode_states(list(map(self.get_keyframe, self.keyframes)), self.deltas)
        return Version(self.as_of_us, state, self.checkpoints)


class EstimatorCache:
    """Keeps the last estimator of a whole grid, which takes as long to build as to run. For one thread."""

    def __init__(self, keyframe_count: int = 0) -> None:
        self.get_keyframe = lru_cache(keyframe_count)(decode_keyframe)
        self._estimator: Estimator | None = None
        self._cells: dict[str, CellIndex] = {}
        self.reductions = ReductionCache()

    def get_cell_index(self, system: System) -> CellIndex:
        if system.content_hash not in self._cells:
            max_age_us = int(compute_max_reading_age_us(system.sensors).max(initial=MAX_READING_AGE_US))
            self._cells = {
                system.content_hash: create_cell_index(system, range(system.partition.area_count), max_age_us)
            }
        return self._cells[system.content_hash]

    def get_estimator(self, system: System) -> Estimator:
        """The result has no estimate or verdict, so no earlier query can affect the next."""
        if self._estimator is None or self._estimator.system.content_hash != system.content_hash:
            self.clear()
            self._estimator = Estimator(system, is_exact=False)
        self._estimator.reset()
        return self._estimator

    def clear(self) -> None:
        self.get_keyframe.cache_clear()
        if self._estimator is not None:
            self._estimator = None
            gc.collect()
            release_freed_memory()


class PastEstimate:
    """The last version before `time_us`, estimated again around the readings that it does not reflect.

    Without such a version, every bus with a reading is estimated. The result depends only on the arguments.
    """

    _is_system_constant = True
    """Whether the next query is likely to estimate the same system."""

    def __init__(
        self,
        system: System,
        time_us: int,
        frames: Mapping[int, Frame],
        versions: Sequence[Version | None],
        cache: EstimatorCache | None = None,
    ) -> None:
        """`frames` are those of all areas, and `versions` those of the same model at VERSION_OFFSETS_US."""
        self._system, self.time_us = system, time_us
        self._cache = cache or EstimatorCache()
        self._versions = {
            item.as_of_us: item
            for item in versions[1:]
            if item is not None and time_us - MAX_READING_AGE_US <= item.as_of_us != time_us
        }
        self._surroundings = surroundings = self._create_surroundings([item.state for item in self._versions.values()])
        base, max_age_us = versions[0], MAX_READING_AGE_US if surroundings.later else MAX_RECENT_BASE_AGE_US
        self._has_base = base is not None and time_us - base.as_of_us <= max_age_us
        self._base = base if base is not None and self._has_base else Version(time_us, _create_empty_state(system))
        self._frames = frames = restore_old_reports(system, frames, self._base, time_us)
        self._checkpoints = base.checkpoints if base is not None else ()
        self._innovations = innovations = Innovations(system, frames, self._base.state)
        self._is_changed = innovations.find_changed_buses(surroundings.later)
        self.compared_areas = _find_areas(system, innovations.find_candidate_buses()) if self._has_base else []
        """The areas for `add_base_frames`."""
        self._is_unseen = innovations.find_unseen_buses(surroundings)
        is_required = self._is_unseen if self._has_base else innovations.find_reporting_buses()
        self._is_required = is_required | (self._base.state.energized["reason"] == Reason.NO_FRAME)

    def _create_surroundings(self, states: Sequence[State]) -> Surroundings:
        """`states` has one item for each of `_versions`."""
        offsets_us = [time_us - self.time_us for time_us in self._versions]
        return Surroundings(
            [state for offset_us, state in zip(offsets_us, states, strict=True) if offset_us < 0],
            [state for offset_us, state in zip(offsets_us, states, strict=True) if offset_us > 0],
            max(offsets_us, default=0) >= SETTLING_US,
        )

    def add_base_frames(self, base_frames: Mapping[int, Frame]) -> None:
        """Call this before any other method, with the frames of `compared_areas` at `time_us` as the base knew them.

        They tell a late reading from one that the base had, and has discounted for a reason that one frame lacks.
        """
        self._innovations.add_base_frames(base_frames, self.time_us - self._base.as_of_us)
        self._is_unseen = self._is_unseen | self._innovations.is_overdue
        self._is_required |= self._innovations.find_late_buses(self._surroundings.later)

    def require_buses(self, buses: Sequence[int]) -> None:
        """Estimate `buses` again, as ones whose readings the versions lacked. Call this right after the constructor."""
        self._is_required[buses] = self._is_unseen[buses] = True

    @cached_property
    def _excerpt(self) -> Excerpt:
        return Excerpt(self._system, self._innovations.select_buses(self._is_required, self._is_changed))

    @property
    def areas(self) -> list[int]:
        """The areas of which a part is estimated."""
        return self._excerpt.areas

    def list_missing_times(self, earlier_frames: EarlierFrames) -> list[int]:
        """Return the other times at which the frames of `areas` are needed. Call it again until there are none.

        The frames show the steps that the readings in use may precede. A bisection dates the changes of settings.
        """
        if not self._excerpt.is_whole and self._is_required.sum() < MIN_OUTAGE_BUS_COUNT and not self._late_areas:
            return []  # They gain too little for more scans of the log, because the base has seen the earlier steps.
        if not earlier_frames:
            count = -(-self._max_age_us // EARLIER_FRAME_AGE_US) if self._max_age_us > MAX_READING_AGE_US else 1
            numbers = range(count + self._are_versions_revised, 0, -1)
            times_us = [self.time_us - number * EARLIER_FRAME_AGE_US for number in numbers]
            return sorted({*times_us, *self._versions}) if self._are_versions_revised else times_us
        frames, times_us = {**earlier_frames, self.time_us: self._frames}, []
        for start_us, end_us in itertools.pairwise(sorted(frames)):
            if end_us - start_us > SETTING_RESOLUTION_US and self._has_setting_change(frames[start_us], frames[end_us]):
                times_us.append((start_us + end_us) // 2)
        return times_us[::-1][: max(MAX_EARLIER_FRAME_COUNT - len(earlier_frames), 0)]

    def _has_setting_change(self, before: Mapping[int, Frame], after: Mapping[int, Frame]) -> bool:
        kind, starts = self._system.quantities.kind, self._system.partition.quantity_start
        for area in self._late_areas & set(before):
            changes = after[area].quantities["value"] - before[area].quantities["value"]
            if (np.abs(changes[kind[starts[area] : starts[area + 1]] >= min(SETTING_KINDS)]) > 0.5).any():
                return True
        return False

    @cached_property
    def _max_age_us(self) -> int:
        return int(compute_max_reading_age_us(self._excerpt.system.sensors).max(initial=0))

    @cached_property
    def _late_areas(self) -> set[int]:
        """The estimated areas whose checkpoint may lack an operation or a change of a setting that a scan precedes."""
        if not self.areas or self._max_age_us <= MAX_READING_AGE_US:
            return set()
        return set(self.areas) & set(_find_areas(self._system, self._is_unseen | (not self._has_base)))

    @property
    def _are_versions_revised(self) -> bool:
        """With slow scans, one estimate can misplace a step for seconds, so late readings exempt it from no test."""
        return bool(self._late_areas) and self._innovations.is_grid_small

    def _revise_version(self, version: Version, earlier_frames: EarlierFrames, latest: Version | None) -> State:
        """Return the state of `version` with a new estimate around the late readings, only to test another against."""
        frames, end_buses = earlier_frames[version.as_of_us], get_end_buses(self._system.grid)
        estimate, _ = self._estimate_excerpt(version, frames, earlier_frames, latest)
        is_bus_kept = ~self._is_near_unseen
        is_branch_kept = is_bus_kept[end_buses[:, 0]] & is_bus_kept[end_buses[:, 1]]
        for name, mask in (
            ("buses", is_bus_kept),
            ("energized", is_bus_kept),
            ("branches", is_branch_kept),
            ("breakers", is_branch_kept[self._system.breakers.branch_index]),
        ):
            getattr(estimate, name)[mask] = getattr(version.state, name)[mask]
        return estimate

    @property
    def needs_lag_variances(self) -> bool:
        """Whether the base knew too little of the grid to supply them, as during an outage."""
        return bool(np.isfinite(self._base.state.buses["sigma"][:, 0]).mean() < 0.5)

    def _convert_version(self, version: Version | EncodedVersion) -> Version:
        return version.decode_grid() if isinstance(version, EncodedVersion) else version

    def compute_state(self, earlier_frames: EarlierFrames, latest: Version | EncodedVersion | None = None) -> State:
        """Return the whole grid's state.

        Args:
            earlier_frames: Those of `areas` at each of `list_missing_times`. They show steps and repeats.
            latest: Another version, if `needs_lag_variances`.
        """
        converted = None if latest is None else self._convert_version(latest)
        state, is_revised, is_examined = self._revise_base(earlier_frames, converted)
        is_obsolete = self._dilate_buses(self._is_changed & ~is_revised)
        is_obsolete |= self.time_us - self._base.as_of_us > MAX_RECENT_BASE_AGE_US
        is_obsolete &= ~is_revised
        is_unconfirmed = self._innovations.find_unconfirmed_buses(state) | is_obsolete
        is_exempt, is_consistent = is_revised & self._is_near_unseen, is_revised & ~self._dilate_buses(is_unconfirmed)
        surroundings = self._surroundings
        if self._are_versions_revised and earlier_frames:
            states = [self._revise_version(item, earlier_frames, converted) for item in self._versions.values()]
            surroundings, is_exempt[:] = self._create_surroundings(states), False
        cells, quantities = self._cache.get_cell_index(self._system), self._innovations.quantities
        readings = np.append(quantities["value"], np.nan)[cells.cell_rows].reshape(-1, CELLS_PER_ELEMENT)
        widen_unconfirmed_values(self._system, state, surroundings, is_exempt, is_obsolete, is_consistent, readings)
        if surroundings.later and self._is_changed.any() and not self._excerpt.is_whole:
            cover_distant_effects(self._system, state, surroundings.later[0], is_revised)
        self._withhold_contradicted_values(state, is_examined, is_revised)
        enforce_label_rules(cells, state, quantities, self._innovations.reports)
        cover_own_readings(cells, quantities, state.buses, state.branches)
        return state

    def _dilate_buses(self, is_selected: BoolArray) -> BoolArray:
        return dilate_maxima(get_end_buses(self._system.grid), is_selected, INFLUENCE_HOP_COUNT)

    @cached_property
    def _is_near_unseen(self) -> BoolArray:
        """The buses at which the versions may be wrong because they lacked readings."""
        return self._dilate_buses(self._is_unseen)

    def _withhold_contradicted_values(self, state: State, is_examined: BoolArray, is_revised: BoolArray) -> None:
        """Only an estimate can tell whether a reading that contradicts the base is an outlier or an unseen change."""
        end_buses = get_end_buses(self._system.grid)
        is_contradicted = self._innovations.find_contradicted_buses(state, self._surroundings.later) & ~is_examined
        is_near = self._dilate_buses(is_contradicted) & ~is_revised
        for table, mask in (
            (state.buses, is_near),
            (state.branches, is_near[end_buses[:, 0]] | is_near[end_buses[:, 1]]),
        ):
            table[mask[:, None] & (table["sigma"] > 0)] = UNKNOWN_CELL

    def _revise_base(self, earlier_frames: EarlierFrames, latest: Version | None) -> tuple[State, BoolArray, BoolArray]:
        """Return the whole state, the buses that have a new estimate in it, and all those that were estimated."""
        excerpt, state = self._excerpt, self._innovations.advance_base(self.time_us - self._base.as_of_us)
        is_revised, is_examined = np.zeros((2, len(state.buses)), np.bool_)
        if not excerpt.areas:
            return state, is_revised, is_examined
        base = excerpt.select_state(state)
        start = Version(self.time_us, base, self._checkpoints)
        estimate, has_failed = self._estimate_excerpt(start, self._frames, earlier_frames, latest)
        state.buses[excerpt.buses], state.branches[excerpt.branches] = estimate.buses, estimate.branches
        is_newer = self._innovations.find_revised_buses(state)[excerpt.buses]
        is_obsolete = self._innovations.find_refuted_buses(state, self._surroundings.later) | self._is_required
        is_obsolete |= self._innovations.is_certain | self._is_near_unseen | (not self._has_base)
        is_obsolete, is_changed = is_obsolete[excerpt.buses], self._is_changed[excerpt.buses]
        is_fixed = excerpt.is_edge | has_failed
        masks = merge_states(excerpt.system, estimate, base, is_obsolete, is_changed, is_newer, is_fixed)
        is_revised[excerpt.buses], is_examined[excerpt.buses] = masks[0], ~is_fixed
        return excerpt.insert_state(state, estimate, *masks), is_revised, is_examined

    def _estimate_excerpt(
        self, start: Version, whole_frames: Mapping[int, Frame], earlier_frames: EarlierFrames, latest: Version | None
    ) -> tuple[State, BoolArray]:
        """Return the estimate, and the buses that it leaves unknown because their search has not ended.

        `start` has the time of `whole_frames`, and a state of the excerpt.
        """
        excerpt, system, base = self._excerpt, self._excerpt.system, start.state
        is_large = len(excerpt.buses) >= MIN_LARGE_BUS_COUNT
        is_cached = excerpt.is_whole and (self._is_system_constant or not is_large)
        if is_large and not is_cached:
            self._cache.clear()
        estimator = self._cache.get_estimator(system) if is_cached else Estimator(system, is_exact=False)
        estimator.max_offline_solve_count = SOLVE_COUNT + SOLVES_PER_REQUIRED_BUS * int(self._is_required.sum())
        for area, state in enumerate(split_state(system, base)):
            estimator.get_area(area).load_start(state)
            estimator.get_area(area).solver.keeps_unused_structures = is_cached or not is_large
        earlier_frames = {
            time_us: excerpt.select_frames(item)
            for time_us, item in sorted(earlier_frames.items())
            if time_us < start.as_of_us
        }
        for time_us, frames in earlier_frames.items():
            estimator.record_earlier_frames(time_us, frames)
        for index, area in enumerate(excerpt.areas if start.checkpoints else ()):
            estimator.get_area(index).load_checkpoint(start.checkpoints[area], excerpt.select_checkpoint_keys(index))
        for time_us, frames in earlier_frames.items():
            late_frames = {index: frames[index] for index in frames if excerpt.areas[index] in self._late_areas}
            estimator.record_earlier_reports(time_us, late_frames)
        frames = excerpt.select_frames(whole_frames)
        estimate = estimate_frames(system, [frames[area] for area in sorted(frames)], start.as_of_us, estimator)
        has_failed = np.isin(np.arange(len(frames)), estimator.unexplained_areas).repeat(
            np.diff(system.partition.bus_start)
        )
        for _ in () if is_cached else estimator.release_areas():
            pass
        if is_large and not is_cached:
            del estimator
            release_freed_memory()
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


def restore_old_reports(
    system: System, frames: Mapping[int, Frame], base: Version, time_us: int
) -> Mapping[int, Frame]:
    """Return `frames` with the breaker reports that precede a scan's lookback, and that `base` has still confirmed."""
    old, starts, restored = base.state.breakers, system.partition.breaker_start, dict(frames)
    ages_us = old["evidence_age_us"].astype(np.int64) + (time_us - base.as_of_us)
    is_old = (old["label"] == Label.OBSERVED) & (old["evidence"] == Evidence.FRESH) & (ages_us <= MAX_READING_AGE_US)
    is_old &= old["last_report_time_us"] < time_us - STATUS_LOOKBACK_US
    for area in np.unique(np.searchsorted(starts, np.flatnonzero(is_old), side="right") - 1).tolist():
        breakers = frames[area].breakers.copy()
        rows = np.flatnonzero(is_old[starts[area] : starts[area + 1]] & (breakers["evidence"] == Evidence.NONE))
        reports = old[starts[area] + rows]
        breakers["evidence"][rows], breakers["evidence_age_us"][rows] = Evidence.FRESH, ages_us[starts[area] + rows]
        breakers["position"][rows] = breakers["sensor_position"][rows] = reports["position"]
        breakers["last_report_time_us"][rows] = reports["last_report_time_us"]
        restored[area] = replace(frames[area], breakers=breakers)
    return restored


def _find_areas(system: System, is_bus_selected: BoolArray) -> list[int]:
    counts = np.diff(np.searchsorted(np.flatnonzero(is_bus_selected), system.partition.bus_start))
    return list(np.flatnonzero(counts).tolist())


def _create_empty_state(system: System) -> State:
    """Return the state of a time without any reading."""
    state = create_unknown_state(len(system.grid.buses), len(system.grid.branches), len(system.breakers))
    state.buses["reason"] = state.branches["reason"] = state.energized["reason"] = Reason.UNOBSERVABLE
    state.breakers["reason"] = Reason.NO_EVIDENCE
    return state


def encode_areas(system: System, whole: State, base: EncodedVersion | None = None) -> EncodedAreas:
    """`base` is a version of `system` whose keyframes are to be used instead of new ones."""
    answer, is_sparse = EncodedAreas([], []), has_sparse_versions(system.grid)
    for area, state in enumerate(split_state(system, whole)):
        if base is None:
            keyframe, data = encode_keyframe(state, system.grid.base_mva, is_sparse)
        else:  # The copy keeps its plan out of the cache.
            keyframe = replace(base.get_keyframe(data := base.keyframes[area]))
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
