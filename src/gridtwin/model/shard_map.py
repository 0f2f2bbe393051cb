"""Says which log shard stores the readings of each area, now and in the past. See journal/shard-map.md."""

import functools
from collections.abc import Mapping
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from gridtwin.arrays import IndexArray, Int64Array

SHARDS_PER_WORKER = 8
"""With fewer, a storm front loads too few shards. Each further one costs a frame request for every version."""
PENDING_US = 2**62
"""The `start_us` of a placement to which an area is being moved."""


class Period(NamedTuple):
    """`shard` has every acknowledged reading of an area in this half-open range of event time."""

    shard: int
    start_us: int
    end_us: int


@dataclass(frozen=True)
class ShardMap:
    """A table of placements, in the order of their creation. The first `area_count` rows are those of the start.

    An area's last placement that has started serves its frames. A shard can build them from its placement's `start_us`
    until the activation of the model in which the next one has started, which is later than that one's `start_us`.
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

    @property
    def last_start_us(self) -> int:
        return int(self.start_us[self.start_us != PENDING_US].max())

    def find_shard(self, area: int, time_us: int) -> int:
        """Return a shard that can build the area's frame of a time before the end of this map's model."""
        return next(shard for shard, _, end_us in self.list_periods(area) if time_us < end_us)

    def list_areas(self, shard: int) -> list[int]:
        """Return the areas whose frames `shard` serves."""
        return [area for area, area_shard in enumerate(self.area_shards) if area_shard == shard]

    def list_stored_shards(self, area: int) -> list[int]:
        """Return the present and the former shards of `area`."""
        return sorted({shard for shard, _, _ in self.list_periods(area)})

    def list_periods(self, area: int) -> tuple[Period, ...]:
        """Return them in ascending order. Together they cover all event times."""
        return self._periods[area]

    @functools.cached_property
    def _periods(self) -> list[tuple[Period, ...]]:
        periods: list[tuple[Period, ...]] = [()] * len(self.area_shards)
        for area, shard, start_us in zip(self.area.tolist(), self.shard.tolist(), self.start_us.tolist(), strict=True):
            if start_us != PENDING_US:
                earlier = (item._replace(end_us=min(item.end_us, start_us)) for item in periods[area])
                periods[area] = (*earlier, Period(shard, start_us, PENDING_US))
        return periods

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
def create_initial_map(area_count: int, shard_count: int, block_count: int | None = None) -> ShardMap:
    """Give the shards consecutive ranges of areas in turn, `block_count` to each.

    By default area a is on shard a % `shard_count`, as in every cluster of release 0.4.0 or earlier.
    """
    areas, numbers = np.arange(area_count, dtype=np.int32), np.arange(shard_count, dtype=np.int32)
    shards = areas % shard_count
    if block_count is not None:
        # The offsets stagger the longer blocks of different shards.
        ends = np.arange(block_count + 1)[:, None] * np.bincount(shards, minlength=shard_count) + numbers % block_count
        shards = np.tile(numbers, block_count).repeat(np.diff(ends // block_count, axis=0).ravel())
    return ShardMap(areas, shards, np.zeros(area_count, np.int64))


def choose_block_count(area_count: int, shard_count: int, worker_count: int) -> int | None:
    """Return as many blocks for each shard as give a worker about SHARDS_PER_WORKER, or None if it has no more."""
    block_count = max(SHARDS_PER_WORKER * worker_count // shard_count, 1)
    return block_count if shard_count > SHARDS_PER_WORKER and block_count * shard_count < area_count else None
