"""Past states of a node-breaker system, which are computed on its reduced system like live ones."""

from collections.abc import Mapping, Sequence

import numpy as np

from gridtwin.history.estimator import (
    EarlierFrames,
    EstimatorCache,
    PastEstimate,
    Version,
    restore_old_reports,
    split_state,
)
from gridtwin.model.frame import Frame
from gridtwin.model.sensors import MAX_READING_AGE_US
from gridtwin.model.state import State, concatenate_states
from gridtwin.model.system import System
from gridtwin.topology.groups import has_topology
from gridtwin.topology.layout import Need


class ReducedPastEstimate(PastEstimate):
    """Its arguments and its result are in the rows of the whole system.

    A group is expanded if its frame needs that, or if any of the versions shows it split, doubted or crew-reported.
    """

    def __init__(
        self,
        system: System,
        time_us: int,
        frames: Mapping[int, Frame],
        versions: Sequence[Version | None],
        cache: EstimatorCache | None = None,
    ) -> None:
        cache, base = cache or EstimatorCache(), versions[0]
        if base is not None and time_us - base.as_of_us > MAX_READING_AGE_US:
            base = None
        self._whole_frames = frames = frames if base is None else restore_old_reports(system, frames, base, time_us)
        compact = cache.reductions.get_reduction(system)
        self._needs = needs = np.zeros(len(compact.is_expanded), np.uint8)
        for area, frame in frames.items():
            compact.reduce_frame(area, frame, needs)
        for version in filter(None, versions):
            compact.list_published_needs(version.state, needs)
        self._reduction = reduction = cache.reductions.get_reduction(system, needs >= Need.USEFUL)
        self._base_states = {} if base is None else dict(enumerate(split_state(system, base.state)))
        self._reduced_frames: dict[int, Mapping[int, Frame]] = {}
        reduced_versions = [self._contract_version(version) for version in versions]
        super().__init__(reduction.system, time_us, self._reduce_frames(frames), reduced_versions, cache)

    def _reduce_frames(self, frames: Mapping[int, Frame]) -> dict[int, Frame]:
        return {area: self._reduction.reduce_frame(area, frame, self._needs) for area, frame in frames.items()}

    def _reduce_earlier_frames(self, earlier_frames: EarlierFrames) -> EarlierFrames:
        for time_us in earlier_frames.keys() - self._reduced_frames.keys():
            self._reduced_frames[time_us] = self._reduce_frames(earlier_frames[time_us])
        return {time_us: self._reduced_frames[time_us] for time_us in earlier_frames}

    def _contract_version(self, version: Version | None) -> Version | None:
        if version is None:
            return None
        areas = range(self._reduction.system.partition.area_count)
        return Version(version.as_of_us, self._reduction.contract_state(areas, version.state), version.checkpoints)

    def add_base_frames(self, base_frames: Mapping[int, Frame]) -> None:
        super().add_base_frames(self._reduce_frames(base_frames))

    def require_buses(self, buses: Sequence[int]) -> None:
        super().require_buses(self._reduction.bus_index[list(buses)].tolist())

    def list_missing_times(self, earlier_frames: EarlierFrames) -> list[int]:
        return super().list_missing_times(self._reduce_earlier_frames(earlier_frames))

    def compute_state(self, earlier_frames: EarlierFrames, latest: Version | None = None) -> State:
        reduced = super().compute_state(self._reduce_earlier_frames(earlier_frames), self._contract_version(latest))
        reduction, states = self._reduction, []
        memory_mw = np.zeros(len(reduction.groups.terminals))
        for area, part in enumerate(split_state(reduction.system, reduced)):
            frame, base = self._whole_frames.get(area), self._base_states.get(area)
            if base is not None:
                reduction.groups.load_injections(area, base, memory_mw)
            states.append(reduction.expand_state(area, part, frame, self.time_us, self._needs, memory_mw, base))
        return concatenate_states(states)


def create_past_estimate(
    system: System,
    time_us: int,
    frames: Mapping[int, Frame],
    versions: Sequence[Version | None],
    cache: EstimatorCache | None = None,
) -> PastEstimate:
    """Return the kind of past estimate that `system` needs."""
    return (ReducedPastEstimate if has_topology(system) else PastEstimate)(system, time_us, frames, versions, cache)
