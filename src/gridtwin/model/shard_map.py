"""Says which log shard stores the readings of each area, now and in the past. See journal/shard-map.md."""

import functools
from collections.abc import Mapping
from dataclasses import dataclass

import numpy as np

from gridtwin.arrays import IndexArray, Int64Array

PENDING_US = 2**62
"""The `start_us` of a placement to which an area is being moved."""


@dataclass(frozen=True)
class ShardMap:
    """A table of placements, in the order of their creation. The first `area_count` rows are those of the start.

    A placement's shard has every acknowledged reading of the area from `start_us` until the start of the area's next
    placement. An area's last placement that has started serves its frames.
    """

    area: IndexArray
    shard: IndexArray
    start_us: Int64Array

    @functools.cached_property
    def area_shards(self) -> tuple[int, ...]:
        """For each area, the shard that serves its frames."""
        is_started = self.start_us != PENDING_US
        return tuple(dict(zip(self.area[is_started].tolist(), self.shard[is_started].tolist(), strict=True)).values())

    @functools.cached_property
    def target_shards(self) -> Mapping[int, int]:
        """For each area that is being moved, the shard that gets a copy of all that its shard stores."""
        is_pending = self.start_us == PENDING_US
        return dict(zip(self.area[is_pending].tolist(), self.shard[is_pending].tolist(), strict=True))

    @functools.cached_property
    def shards(self) -> tuple[int, ...]:
        """Those that serve an area. A shard that has served one never loses its last."""
        return tuple(sorted(set(self.area_shards)))

    @property
    def revision(self) -> int:
        """The number of finished moves."""
        return len(self.area) - len(self.area_shards) - len(self.target_shards)

    def list_areas(self, shard: int) -> list[int]:
        """Return the areas whose frames `shard` serves."""
        return [area for area, area_shard in enumerate(self.area_shards) if area_shard == shard]

    def list_stored_shards(self, area: int) -> list[int]:
        """Return the present and the former shards of `area`."""
        return sorted({shard for shard, _, _ in self.list_periods(area)})

    def list_periods(self, area: int) -> list[tuple[int, int, int]]:
        """Return the shard, start and end of each range of event time of `area`, in ascending order."""
        rows = np.flatnonzero((self.area == area) & (self.start_us != PENDING_US))
        starts_us = self.start_us[rows].tolist()
        return list(zip(self.shard[rows].tolist(), starts_us, [*starts_us[1:], PENDING_US], strict=True))

    def begin_moves(self, target_shards: Mapping[int, int]) -> "ShardMap":
        """Return the map in which exactly the areas of `target_shards` are being moved."""
        is_started, areas = self.start_us != PENDING_US, sorted(target_shards)
        return ShardMap(
            np.append(self.area[is_started], areas).astype(np.int32),
            np.append(self.shard[is_started], [target_shards[area] for area in areas]).astype(np.int32),
            np.append(self.start_us[is_started], np.full(len(areas), PENDING_US)).astype(np.int64),
        )

    def finish_moves(self, start_us: int) -> "ShardMap":
        """The targets must have every acknowledged reading from `start_us` on, which is no earlier than any start."""
        return ShardMap(self.area, self.shard, np.where(self.start_us == PENDING_US, start_us, self.start_us))


@functools.cache
def create_initial_map(area_count: int, shard_count: int, group_size: int | None = None) -> ShardMap:
    """Divide the shards into groups of at most `group_size`, and the areas into one contiguous range for each group.

    Within a group, consecutive areas go to consecutive shards. With one group, area a is on shard a % shard_count.
    """
    group_count = -(-shard_count // (group_size or shard_count))
    groups = np.array_split(np.arange(shard_count, dtype=np.int32), group_count)
    area_starts = [int(group[0]) * area_count // shard_count for group in groups]
    shards = [np.resize(group, count) for group, count in zip(groups, np.diff([*area_starts, area_count]), strict=True)]
    return ShardMap(np.arange(area_count, dtype=np.int32), np.concatenate(shards), np.zeros(area_count, np.int64))
