"""Every point that a model or its predecessors had, and where each is in the model."""

from functools import cached_property
from typing import Any

import numpy as np
from numpy.typing import NDArray

from gridtwin.arrays import ByteArray, IndexArray, Int64Array
from gridtwin.errors import NotFoundError
from gridtwin.model.grid import Grid
from gridtwin.model.keys import BranchKeys, GatewayKeys, Keys, Points
from gridtwin.model.sensors import ELEMENT_TYPES, ElementType, Sensors
from gridtwin.model.system import System, get_gateway_areas
from gridtwin.model.tables import invert_permutation
from gridtwin.model.validation import find_element_buses


def get_branch_keys(system: System) -> IndexArray:
    return np.arange(len(system.grid.branches), dtype=np.int32) if system.keys is None else system.keys.branch_key


def get_gateway_keys(system: System) -> IndexArray:
    return np.arange(len(system.sensors.gateway_id), dtype=np.int32) if system.keys is None else system.keys.gateway_key


def get_sensor_keys(system: System, sensor_index: NDArray[Any]) -> NDArray[Any]:
    return sensor_index if system.keys is None else system.keys.sensor_key[sensor_index]


def list_element_keys(system: System, kind: str, rows: slice | NDArray[Any] = slice(None)) -> Int64Array:
    """Return the permanent key of each bus, branch or breaker in `rows`."""
    if kind == "bus":
        return system.grid.buses.id[rows]
    if kind == "branch":
        return get_branch_keys(system)[rows].astype(np.int64)
    branches = system.breakers.branch_index[rows]
    branch_keys = branches if system.keys is None else system.keys.branch_key[branches]
    return 2 * branch_keys.astype(np.int64) + system.breakers.side[rows]


def get_element_keys(grid: Grid, sensors: Sensors, branch_key: IndexArray) -> Int64Array:
    """Return `Points.element_key` for each sensor."""
    element_type = ELEMENT_TYPES[sensors.kind]
    keys = grid.buses.id[find_element_buses(grid, element_type, sensors.element_index)]
    is_branch = element_type == ElementType.BRANCH
    keys[is_branch] = branch_key[sensors.element_index[is_branch]]
    return keys


def get_element_sides(grid: Grid, sensors: Sensors) -> ByteArray:
    """Return `Points.side` for each sensor."""
    sides, element_type = sensors.side.copy(), ELEMENT_TYPES[sensors.kind]
    for unit_type, unit_id, bus_index in list_units(grid):
        units, rows = np.unique(np.column_stack([bus_index, unit_id]), axis=0, return_inverse=True)
        ranks = np.arange(len(units)) - np.searchsorted(units[:, 0], units[:, 0])
        is_selected = element_type == unit_type
        sides[is_selected] = ranks[rows.ravel()[sensors.element_index[is_selected]]] % 256
    return sides


def list_units(grid: Grid) -> list[tuple[ElementType, Int64Array, IndexArray]]:
    """Return the type, IDs and bus rows of the tables in which several elements can have one bus."""
    return [
        (ElementType.GENERATOR, grid.generators.id, grid.generators.bus_index),
        (ElementType.SHUNT, grid.shunt_steps.shunt_id, grid.shunt_steps.bus_index),
    ]


def get_keys(system: System) -> Keys:
    if system.keys is not None:
        return system.keys
    sensors, bus_id, branches = system.sensors, system.grid.buses.id, system.grid.branches
    sensor_key, no_rows = np.arange(len(sensors), dtype=np.int32), np.zeros(0, np.int32)
    return Keys(
        sensor_key=sensor_key,
        wire_index=sensor_key - system.gateway_sensor_start[sensors.gateway_index],
        gateway_key=np.arange(len(sensors.gateway_id), dtype=np.int32),
        branch_key=get_branch_keys(system),
        retired=Points(
            sensors.id[:0],
            no_rows,
            no_rows,
            no_rows,
            sensors.kind[:0],
            bus_id[:0],
            sensors.side[:0],
            sensors.is_on_change[:0],
        ),
        gateways=GatewayKeys(sensors.gateway_id, get_gateway_areas(system), np.diff(system.gateway_sensor_start)),
        branches=BranchKeys(bus_id[branches.from_bus_index], bus_id[branches.to_bus_index]),
        earlier_tables=sensors.id[:0],
    )


class PointCatalog:
    """Points are numbered by gateway key and then by wire index. Unlike a key, that number differs between models."""

    def __init__(self, system: System) -> None:
        self.system = system
        keys, counts = system.keys, np.diff(system.gateway_sensor_start)
        self.gateways = (
            keys.gateways if keys else GatewayKeys(system.sensors.gateway_id, get_gateway_areas(system), counts)
        )
        self.gateway_key: IndexArray = np.array(get_gateway_keys(system), np.int32)
        """For each gateway of the model."""
        self.gateway_index: IndexArray = np.full(len(self.gateways), -1, np.int32)
        """For each gateway key, its row in the model or -1."""
        self.gateway_index[self.gateway_key] = np.arange(len(counts))
        point_count = np.bincount(keys.retired.gateway_key if keys else counts[:0], minlength=len(self.gateways))
        point_count[self.gateway_key] += counts
        self.point_start: IndexArray = np.concatenate([[0], np.cumsum(point_count)]).astype(np.int32)
        """For each gateway key, its first point; and finally the number of points."""
        self.added_point_count: IndexArray = (point_count - self.gateways.initial_point_count).astype(np.int32)

    def __len__(self) -> int:
        return int(self.point_start[-1])

    @cached_property
    def sensor_index(self) -> IndexArray:
        """For each point, its row in the model, or the bitwise complement of its row in `Keys.retired`."""
        if (keys := self.system.keys) is None:
            return np.arange(len(self), dtype=np.int32)
        rows, retired = np.empty(len(self), np.int32), keys.retired
        gateway_start = self.point_start[keys.gateway_key]
        rows[gateway_start[self.system.sensors.gateway_index] + keys.wire_index] = np.arange(len(keys.wire_index))
        rows[self.point_start[retired.gateway_key] + retired.wire_index] = ~np.arange(len(retired))
        return rows

    @cached_property
    def sensor_key(self) -> IndexArray:
        """For each point."""
        if (keys := self.system.keys) is None:
            return self.sensor_index
        return np.concatenate([keys.sensor_key, keys.retired.sensor_key[::-1]])[self.sensor_index]

    @cached_property
    def point_index(self) -> IndexArray:
        """For each sensor key."""
        return self.sensor_index if self.system.keys is None else invert_permutation(self.sensor_key)

    @cached_property
    def newest_gateway_keys(self) -> dict[str, int]:
        """For each gateway ID, the key under which its readings are stored from now on."""
        return {gateway_id.decode(): key for key, gateway_id in enumerate(self.gateways.id.tolist())}

    def get_points(self, gateway_key: int) -> slice:
        return slice(*self.point_start[gateway_key : gateway_key + 2])

    def get_gateway_keys(self, points: NDArray[Any]) -> Int64Array:
        return np.searchsorted(self.point_start, points, side="right") - 1

    def get_column(self, name: str, points: NDArray[Any] | slice = slice(None)) -> NDArray[Any]:
        """Return, for `points`, a column that both `Sensors` and `Points` have."""
        column: NDArray[Any] = getattr(self.system.sensors, name)
        if self.system.keys is None:
            return column[points]
        retired, rows = getattr(self.system.keys.retired, name), self.sensor_index[points]
        values = column[np.maximum(rows, 0)].astype(np.result_type(column, retired))
        values[rows < 0] = retired[~rows[rows < 0]]
        return values

    def find_sensor_row(self, sensor_key: int) -> int | None:
        """Return None for a retired sensor, and for one that a later model added."""
        row = int(self.sensor_index[self.point_index[sensor_key]]) if 0 <= sensor_key < len(self) else -1
        return row if row >= 0 else None

    def find_gateway_keys(self, gateway_id: str) -> list[int]:
        """Return every key that the gateway has had, or raise NotFoundError."""
        if gateway_id not in self.newest_gateway_keys:
            raise NotFoundError(f"gateway_id={gateway_id[:80]!r} does not exist")
        return list(np.flatnonzero(self.gateways.id == gateway_id.encode()).tolist())

    def find_retired_keys(self, sensor_id: str) -> list[int]:
        if (keys := self.system.keys) is None:
            return []
        return list(keys.retired.sensor_key[keys.retired.id == sensor_id.encode(errors="replace")].tolist())
