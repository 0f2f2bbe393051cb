"""Past states of a node-breaker system, which are computed on its reduced system like live ones."""

from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass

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
from gridtwin.topology.injections import InjectionMemory
from gridtwin.topology.layout import Need
from gridtwin.versions.codec import Keyframe, decode_states

DECODED_AREA_COUNT = 6
"""At a time. Their state stays in the processor's cache, and the next ones reuse its memory."""


@dataclass(frozen=True)
class EncodedVersion:
    """A version that stays encoded: decoded, one of 380,000 switches takes 62 MB, and a past state reads five."""

    as_of_us: int
    keyframes: Sequence[tuple[Keyframe, bytes]]
    """Decoded and encoded. A past state's answer reuses its base's, since each takes five times as long as a delta."""
    deltas: Sequence[bytes]
    checkpoints: Sequence[bytes]

    def decode_areas(self, areas: range) -> State:
        return decode_states([self.keyframes[area][0] for area in areas], self.deltas[areas.start : areas.stop])

    def decode_grid(self) -> Version:
        return Version(self.as_of_us, self.decode_areas(range(len(self.deltas))), self.checkpoints)


def _generate_states(system: System, version: Version | EncodedVersion) -> Iterator[tuple[range, State]]:
    areas = range(system.partition.area_count)
    if isinstance(version, Version):
        yield areas, version.state
        return
    for start in areas[::DECODED_AREA_COUNT]:
        yield (block := areas[start : start + DECODED_AREA_COUNT]), version.decode_areas(block)


class ReducedPastEstimate(PastEstimate):
    """Its arguments and its result are in the rows of the whole system.

    A group is expanded if its frame needs that, or if any of the versions shows it split, doubted or crew-reported.
    """

    def __init__(
        self,
        system: System,
        time_us: int,
        frames: Mapping[int, Frame],
        versions: Sequence[Version | EncodedVersion | None],
        cache: EstimatorCache | None = None,
    ) -> None:
        base = versions[0].decode_grid() if isinstance(versions[0], EncodedVersion) else versions[0]
        cache, versions = cache or EstimatorCache(), [base, *versions[1:]]
        if base is not None and time_us - base.as_of_us > MAX_READING_AGE_US:
            base = None
        self._whole_frames = frames = frames if base is None else restore_old_reports(system, frames, base, time_us)
        compact = cache.reductions.get_reduction(system)
        self._needs = needs = np.zeros(len(compact.is_expanded), np.uint8)
        for area, frame in frames.items():
            compact.reduce_frame(area, frame, needs)
        for version in filter(None, versions):
            for areas, state in _generate_states(system, version):
                compact.list_published_needs(areas, state, needs)
        self._reduction = reduction = cache.reductions.get_reduction(system, needs >= Need.USEFUL)
        self._base_states = {} if base is None else dict(enumerate(split_state(system, base.state)))
        self._base_checkpoints = {} if base is None else dict(enumerate(base.checkpoints))
        self._reduced_frames: dict[int, Mapping[int, Frame]] = {}
        reduced_versions = [self._contract_version(version) for version in versions]
        super().__init__(reduction.system, time_us, self._reduce_frames(frames), reduced_versions, cache)

    def _reduce_frames(self, frames: Mapping[int, Frame]) -> dict[int, Frame]:
        return {area: self._reduction.reduce_frame(area, frame, self._needs) for area, frame in frames.items()}

    def _reduce_earlier_frames(self, earlier_frames: EarlierFrames) -> EarlierFrames:
        for time_us in earlier_frames.keys() - self._reduced_frames.keys():
            self._reduced_frames[time_us] = self._reduce_frames(earlier_frames[time_us])
        return {time_us: self._reduced_frames[time_us] for time_us in earlier_frames}

    def _contract_version(self, version: Version | EncodedVersion | None) -> Version | None:
        if version is None:
            return None
        states = [self._reduction.contract_state(*item) for item in _generate_states(self._reduction.system, version)]
        return Version(version.as_of_us, concatenate_states(states), version.checkpoints)

    def add_base_frames(self, base_frames: Mapping[int, Frame]) -> None:
        super().add_base_frames(self._reduce_frames(base_frames))

    def require_buses(self, buses: Sequence[int]) -> None:
        super().require_buses(self._reduction.bus_index[list(buses)].tolist())

    def list_missing_times(self, earlier_frames: EarlierFrames) -> list[int]:
        return super().list_missing_times(self._reduce_earlier_frames(earlier_frames))

    def compute_state(self, earlier_frames: EarlierFrames, latest: Version | None = None) -> State:
        reduced = super().compute_state(self._reduce_earlier_frames(earlier_frames), self._contract_version(latest))
        reduction, states = self._reduction, {}
        memory, outages = InjectionMemory(reduction.groups), reduction.groups.outages
        for area, part in enumerate(split_state(reduction.system, reduced)):
            frame, base = self._whole_frames.get(area), self._base_states.get(area)
            memory.load_area(area, base, self._base_checkpoints.get(area, b""))
            states[area] = reduction.expand_state(area, part, frame, self.time_us, self._needs, memory, base)
        outages.withhold_unproven_outages(states, outages.find_regions(states, self._whole_frames))
        return concatenate_states(list(states.values()))


def create_past_estimate(
    system: System,
    time_us: int,
    frames: Mapping[int, Frame],
    versions: Sequence[Version | EncodedVersion | None],
    cache: EstimatorCache | None = None,
) -> PastEstimate:
    """Return the kind of past estimate that `system` needs."""
    if has_topology(system):
        return ReducedPastEstimate(system, time_us, frames, versions, cache)
    decoded = [item.decode_grid() if isinstance(item, EncodedVersion) else item for item in versions]
    return PastEstimate(system, time_us, frames, decoded, cache)
