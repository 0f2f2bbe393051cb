"""Past states of a node-breaker system, which are computed on its reduced system like live ones."""

from collections.abc import Mapping, Sequence
from dataclasses import replace
from functools import cached_property

import numpy as np

from gridtwin.arrays import BoolArray, ByteArray, IndexArray
from gridtwin.history.contracted_versions import ContractedVersions, contract_version
from gridtwin.history.estimator import (
    EarlierFrames,
    EncodedVersion,
    EstimatorCache,
    PastEstimate,
    Version,
    restore_old_reports,
    split_state,
)
from gridtwin.model.frame import Evidence, Frame
from gridtwin.model.sensors import MAX_READING_AGE_US
from gridtwin.model.state import State, allocate_state, concatenate_records, put_records
from gridtwin.model.system import System
from gridtwin.topology.groups import SwitchGroups, has_topology
from gridtwin.topology.injections import InjectionMemory
from gridtwin.topology.layout import Need
from gridtwin.topology.limits import withhold_groups
from gridtwin.topology.positions import get_tables

MAX_EXPANDED_NODE_COUNT = 40_000
"""In one past state. Further groups stay compact, and what that form cannot describe is unknown."""
MAX_SMALL_BUS_COUNT = 15_000
MAX_NODE_COUNT_OF_LARGE_ESTIMATE = 2_500
"""The same if more reduced buses than MAX_SMALL_BUS_COUNT are estimated. Each takes up to 20 kB."""

PreparedVersions = ContractedVersions | Sequence[Version | None]


def _omit_statuses(system: System, frames: Mapping[int, Frame], breakers: IndexArray) -> Mapping[int, Frame]:
    """Return `frames` in which the statuses and crew reports of `breakers` are no evidence."""
    starts, result = system.partition.breaker_start, dict(frames)
    areas = np.searchsorted(starts, breakers, side="right") - 1
    for area in result.keys() & set(areas.tolist()):
        reports = frames[area].breakers.copy()
        reports["evidence"][breakers[areas == area] - starts[area]] = Evidence.EXPIRED
        result[area] = replace(frames[area], breakers=reports)
    return result


def _select_groups(groups: SwitchGroups, needs: ByteArray, max_node_count: int) -> BoolArray:
    rows, is_selected = np.flatnonzero(needs >= Need.USEFUL), groups.is_irreducible.copy()
    is_selected[groups.limit_expansion(rows, needs[rows], max_node_count)] = True
    return is_selected


class ReducedPastEstimate(PastEstimate):
    """Its arguments and its result are in the rows of the whole system.

    A group is expanded if its frame needs that, or if any of the versions shows it split, doubted or crew-reported.
    """

    _is_system_constant = False

    def __init__(
        self,
        system: System,
        time_us: int,
        frames: Mapping[int, Frame],
        versions: ContractedVersions,
        cache: EstimatorCache,
    ) -> None:
        compact, base = cache.reductions.get_reduction(system), versions.base
        self._groups, self._base_areas, self._injections = compact.groups, {}, np.zeros_like(versions.memory.records)
        if base is not None and time_us - base.as_of_us <= MAX_READING_AGE_US:
            frames = restore_old_reports(system, frames, base, time_us)
            self._base_areas = dict(enumerate(split_state(system, base.state)))
            self._injections = versions.memory.records
        self._needs = np.zeros(len(compact.is_expanded), np.uint8)
        for area, frame in frames.items():
            compact.reduce_frame(area, frame, self._needs)
        self._initial_needs, self._contracted = np.maximum(self._needs, versions.needs), versions
        self._whole_frames, self._whole_base_frames, self._whole_buses = frames, dict[int, Frame](), list[int]()
        self._reduce_inputs(time_us, cache, MAX_EXPANDED_NODE_COUNT)

    def _reduce_inputs(self, time_us: int, cache: EstimatorCache, max_node_count: int) -> None:
        groups, versions = self._groups, self._contracted
        is_expanded = _select_groups(groups, self._initial_needs, max_node_count)
        self._reduction = reduction = cache.reductions.get_reduction(groups.system, is_expanded)
        is_omitted = (versions.needs > 0) & ~is_expanded
        self._omitted_breakers = groups.switch_breaker[is_omitted[groups.switch_group]]
        """The compact form would trust the statuses that the versions have doubted."""
        self._whole_frames = _omit_statuses(groups.system, self._whole_frames, self._omitted_breakers)
        self._reduced_frames: dict[int, Mapping[int, Frame]] = {}
        frames = self._reduce_frames(self._whole_frames)
        super().__init__(reduction.system, time_us, frames, versions.complete_versions(reduction), cache)

    def _limit_estimate(self) -> None:
        """Start again with fewer expanded groups if the estimate has turned out to be large."""
        node_count = self._groups.node_counts[self._reduction.is_expanded].sum()
        if node_count > MAX_NODE_COUNT_OF_LARGE_ESTIMATE and len(self._excerpt.buses) > MAX_SMALL_BUS_COUNT:
            for name, member in vars(PastEstimate).items():
                if isinstance(member, cached_property):
                    vars(self).pop(name, None)
            self._reduce_inputs(self.time_us, self._cache, MAX_NODE_COUNT_OF_LARGE_ESTIMATE)
            self.require_buses(self._whole_buses)
            if self._whole_base_frames:
                self.add_base_frames(self._whole_base_frames)

    def _reduce_frames(self, frames: Mapping[int, Frame]) -> dict[int, Frame]:
        frames = _omit_statuses(self._reduction.groups.system, frames, self._omitted_breakers)
        return {area: self._reduction.reduce_frame(area, frame, self._needs) for area, frame in frames.items()}

    def _reduce_earlier_frames(self, earlier_frames: EarlierFrames) -> EarlierFrames:
        for time_us in earlier_frames.keys() - self._reduced_frames.keys():
            self._reduced_frames[time_us] = self._reduce_frames(earlier_frames[time_us])
        return {time_us: self._reduced_frames[time_us] for time_us in earlier_frames}

    def add_base_frames(self, base_frames: Mapping[int, Frame]) -> None:
        self._whole_base_frames = dict(base_frames)
        super().add_base_frames(self._reduce_frames(base_frames))

    def require_buses(self, buses: Sequence[int]) -> None:
        self._whole_buses = list(buses)
        super().require_buses(self._reduction.bus_index[self._whole_buses].tolist())

    def list_missing_times(self, earlier_frames: EarlierFrames) -> list[int]:
        self._limit_estimate()
        return super().list_missing_times(self._reduce_earlier_frames(earlier_frames))

    def _convert_version(self, version: Version | EncodedVersion) -> Version:
        return contract_version(self._reduction, version)

    def compute_state(self, earlier_frames: EarlierFrames, latest: Version | EncodedVersion | None = None) -> State:
        self._limit_estimate()
        reduced = super().compute_state(self._reduce_earlier_frames(earlier_frames), latest)
        reduction, system, states = self._reduction, self._reduction.groups.system, {}
        memory = InjectionMemory(reduction.groups)
        put_records(memory.records, slice(None), self._injections)
        whole = allocate_state(len(system.grid.buses), len(system.grid.branches), len(system.breakers))
        parts = zip(split_state(reduction.system, reduced), split_state(system, whole), strict=True)
        is_withheld = (self._initial_needs == Need.REQUIRED) & ~reduction.is_expanded
        for area, (part, view) in enumerate(parts):
            frame, base = self._whole_frames.get(area), self._base_areas.get(area)
            state = reduction.expand_state(area, part, frame, self.time_us, self._needs, memory, base)
            withhold_groups(reduction.groups, area, state, is_withheld)
            for source, target in zip(get_tables(state), get_tables(view), strict=True):
                put_records(target, slice(None), source)
            states[area] = replace(view, rejections=state.rejections, settings=state.settings)
        outages = reduction.groups.outages
        outages.withhold_unproven_outages(states, outages.find_regions(states, self._whole_frames))
        rejections = concatenate_records([state.rejections for state in states.values()])
        settings = concatenate_records([state.settings for state in states.values()])
        return replace(whole, rejections=rejections, settings=settings)


def prepare_versions(
    system: System, versions: Sequence[Version | EncodedVersion | None], cache: EstimatorCache
) -> PreparedVersions:
    """Do the part of `create_past_estimate` that needs no frames."""
    if has_topology(system):
        return ContractedVersions(cache.reductions.get_reduction(system), versions)
    return [item.decode_grid() if isinstance(item, EncodedVersion) else item for item in versions]


def create_past_estimate(
    system: System,
    time_us: int,
    frames: Mapping[int, Frame],
    versions: Sequence[Version | EncodedVersion | None] | ContractedVersions,
    cache: EstimatorCache | None = None,
) -> PastEstimate:
    """Return the kind of past estimate that `system` needs. `versions` may be a result of `prepare_versions`."""
    cache = cache or EstimatorCache()
    prepared = versions if isinstance(versions, ContractedVersions) else prepare_versions(system, versions, cache)
    if isinstance(prepared, ContractedVersions):
        return ReducedPastEstimate(system, time_us, frames, prepared, cache)
    return PastEstimate(system, time_us, frames, prepared, cache)
