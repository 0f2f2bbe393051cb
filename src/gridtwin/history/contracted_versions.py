"""Converts the versions around a past time to the rows of a reduced system."""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from gridtwin.history.estimator import EncodedVersion, Version, split_state
from gridtwin.model.state import State, concatenate_states, create_unknown_state
from gridtwin.topology.injections import InjectionMemory
from gridtwin.topology.reduction import Reduction
from gridtwin.versions.codec import decode_state

_EMPTY = create_unknown_state(0, 0, 0)


class _Contraction:
    """Of one version."""

    def __init__(self, version: Version | EncodedVersion, compact: Reduction) -> None:
        self.version = version
        self._states = list(split_state(compact.groups.system, version.state)) if isinstance(version, Version) else []
        self.compact_areas: dict[int, State] = {}
        self.lists: list[State] = []
        """Each area's rejections and settings, in the whole system's rows."""

    def decode_area(self, area: int) -> State:
        if isinstance(self.version, Version):
            return self._states[area]
        return decode_state(self.version.get_keyframe(self.version.keyframes[area]), self.version.deltas[area])


class ContractedVersions:
    """The work on the versions that needs no frame. It decodes one area at a time, which stays in the cache."""

    def __init__(self, compact: Reduction, versions: Sequence[Version | EncodedVersion | None]) -> None:
        """`compact` has no expanded group. The first of `versions` is the base."""
        groups, self._compact = compact.groups, compact
        self._items = [None if version is None else _Contraction(version, compact) for version in versions]
        self.needs = np.zeros(len(compact.is_expanded), np.uint8)
        """REQUIRED for each group that any version shows split, doubted or crew-reported."""
        self.memory, base, base_areas = InjectionMemory(groups), self._items[0], []
        for area in range(groups.system.partition.area_count):
            states = {item: item.decode_area(area) for item in self._items if item is not None}
            for item, state in states.items():
                compact.list_published_needs(area, state, self.needs)
                item.lists.append(replace(_EMPTY, rejections=state.rejections, settings=state.settings))
            rows = slice(*groups.group_start[area : area + 2])
            for item, state in () if (self.needs[rows] * ~compact.is_expanded[rows]).any() else states.items():
                item.compact_areas[area] = compact.contract_tables(area, state)
            if base is not None:
                checkpoints = base.version.checkpoints
                self.memory.load_area(area, states[base], checkpoints[area] if checkpoints else b"")
                base_areas.append(replace(states[base], buses=_EMPTY.buses, branches=_EMPTY.branches))
        self.base = None if base is None else Version(base.version.as_of_us, concatenate_states(base_areas))
        """In the whole system's rows, but without the analog values."""

    def complete_versions(self, reduction: Reduction) -> list[Version | None]:
        """Return the versions in the rows of `reduction`. Only one call is fast."""
        is_changed, versions = reduction.is_expanded & ~self._compact.is_expanded, list[Version | None]()
        changed_areas = set(reduction.groups.group_area[is_changed].tolist())
        for item in self._items:
            if item is None:
                versions.append(None)
                continue
            parts, item.compact_areas = item.compact_areas, {}
            for area in changed_areas | set(range(len(item.lists))) - parts.keys():
                parts[area] = reduction.contract_tables(area, item.decode_area(area))
            tables = concatenate_states([parts[area] for area in sorted(parts)])
            state = reduction.contract_lists(tables, concatenate_states(item.lists))
            versions.append(Version(item.version.as_of_us, state, item.version.checkpoints))
        return versions


def contract_version(reduction: Reduction, version: Version | EncodedVersion) -> Version:
    item, areas = _Contraction(version, reduction), range(reduction.system.partition.area_count)
    state = concatenate_states([reduction.contract_state(area, item.decode_area(area)) for area in areas])
    return Version(version.as_of_us, state, version.checkpoints)
