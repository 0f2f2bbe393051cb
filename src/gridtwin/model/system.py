"""A grid with its sensors and partition, ordered so that each area is one slice of every table."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from gridtwin.arrays import ByteArray, IndexArray
from gridtwin.model.grid import Grid
from gridtwin.model.keys import Keys
from gridtwin.model.sensors import Sensors
from gridtwin.model.shard_map import ShardMap


@dataclass(frozen=True)
class Quantities:
    """The distinct analog quantities that have a sensor, sorted by (area, kind, element, side)."""

    kind: ByteArray
    element_index: IndexArray
    side: ByteArray

    def __len__(self) -> int:
        return len(self.kind)


@dataclass(frozen=True)
class Breakers:
    """The branch ends that have a breaker sensor, sorted by (area, branch, side)."""

    branch_index: IndexArray
    side: ByteArray
    sensor_index: IndexArray
    """The breaker's first sensor, whose ID is also the breaker's ID."""

    def __len__(self) -> int:
        return len(self.branch_index)


@dataclass(frozen=True)
class Partition:
    """Area a owns the rows `start[a]:start[a + 1]` of each table; each `*_start` has area_count + 1 items.

    A sensor's home bus is its bus, or the bus at its branch end. A substation, and a gateway with the home buses
    of all its sensors, lie in one area. A branch belongs to the area of its from bus; a quantity and a breaker
    belong to the area of their home bus.
    """

    bus_start: IndexArray
    branch_start: IndexArray
    gateway_start: IndexArray
    quantity_start: IndexArray
    breaker_start: IndexArray
    merge_children: IndexArray
    """Shape (area_count - 1, 2). Tree node n < area_count is area n; node area_count + m merges the two nodes in
    row m. Children precede parents, the last row is the root, and each subtree is a contiguous range of areas."""

    @property
    def area_count(self) -> int:
        return len(self.bus_start) - 1


def list_area_rows(starts: IndexArray | Sequence[int], areas: Sequence[int]) -> IndexArray:
    """Return the rows of `areas` in the table whose `Partition.*_start` is `starts`."""
    rows = [np.arange(starts[area], starts[area + 1], dtype=np.int32) for area in areas]
    return np.concatenate([np.zeros(0, np.int32), *rows])


@dataclass(frozen=True)
class System:
    grid: Grid
    sensors: Sensors
    """Sorted by gateway. Within a gateway the order is that of the wire indices, and at first that of the input."""
    gateway_sensor_start: IndexArray
    """Shape (gateway_count + 1,)."""
    sensor_target_index: IndexArray
    """For each sensor, its row in `quantities` or, for a breaker sensor, in `breakers`."""
    quantities: Quantities
    breakers: Breakers
    partition: Partition
    content_hash: str
    keys: Keys | None = None
    """None in a cluster's first model. See `model.catalog.get_keys`."""
    shard_map: ShardMap | None = None
    """None until an area is moved. See `ClusterConfig.get_shard_map`."""


def get_gateway_areas(system: System) -> IndexArray:
    partition = system.partition
    return np.repeat(np.arange(partition.area_count, dtype=np.int32), np.diff(partition.gateway_start))
