"""Finds the points whose readings are evidence on a breaker: its statuses, and the analogs around its branch."""

from collections import defaultdict
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from gridtwin.arrays import IndexArray
from gridtwin.model.catalog import get_branch_keys, list_element_keys, list_units
from gridtwin.model.graph import find_components
from gridtwin.model.grid import Grid, get_end_buses
from gridtwin.model.sensors import ELEMENT_TYPES, ElementType, SensorKind, Side
from gridtwin.model.shard_map import ShardMap
from gridtwin.model.system import System, get_gateway_areas
from gridtwin.model.validation import find_home_buses

WIRE_INDEX_BITS = 16
NO_AREA = -1
"""Stands for the area of a retired point, whose readings no frame has."""


class WatchedPoint(NamedTuple):
    address: int
    """gateway_key << WIRE_INDEX_BITS | wire_index, which needs no model to be found in the log."""
    source: str | int
    """The ID of a status sensor, or the area whose frames have an analog one."""


class Location(NamedTuple):
    area: int
    address: int


class Watch(NamedTuple):
    points: dict[int, list[WatchedPoint]]
    """By shard, with the retired points: after a move, the former shard can have readings that the new one lacks."""
    stored_areas: set[int]
    """Of all `points`."""
    analog_sensors: list[int]
    """Rows of the model."""
    analog_areas: set[int]
    """Of `analog_sensors`."""
    analog_locations: dict[bytes, Location]
    """Of `analog_sensors`, by sensor ID."""
    former_locations: list[tuple[bytes, Location]]
    """Those that `analog_sensors` had before a move. Their later readings count only once they are forwarded."""


def _list_watched_buses(grid: Grid, branch_index: IndexArray) -> list[IndexArray]:
    """Return each branch's buses. A switch has all that switches can join to them: its bay's meter is elsewhere."""
    ends, is_switch = get_end_buses(grid), grid.branches.switch_kind > 0
    if not is_switch[branch_index].any():
        return list(ends[branch_index])
    component = find_components(len(grid.buses), *ends[is_switch].T)[1]
    return [
        np.flatnonzero(component == component[ends[row, 0]]).astype(np.int32) if is_switch[row] else ends[row]
        for row in branch_index.tolist()
    ]


def create_watches(system: System, breakers: Sequence[int], shard_map: ShardMap) -> list[Watch]:
    """It reads every sensor once, so call it in a thread, for many `breakers` at once."""
    grid, sensors, keys = system.grid, system.sensors, system.keys
    branches, branch_index = grid.branches, system.breakers.branch_index[breakers]
    watched_buses = _list_watched_buses(grid, branch_index)
    end_buses = np.concatenate([branch_index[:0], *watched_buses])
    element_buses = branches.from_bus_index, branches.to_bus_index, *(item[2] for item in list_units(grid))
    elements = np.concatenate([np.flatnonzero(np.isin(buses, end_buses)) for buses in element_buses])
    rows = np.flatnonzero(np.isin(sensors.element_index, np.append(elements, end_buses)))
    home_buses = find_home_buses(grid, sensors.kind[rows], sensors.element_index[rows], sensors.side[rows])
    is_status, gateway_areas = sensors.kind[rows] == SensorKind.BREAKER, get_gateway_areas(system)
    watches = []
    for breaker, buses in zip(breakers, watched_buses, strict=True):
        watch = Watch(defaultdict(list), set(), [], set(), {}, [])
        is_watched = np.where(is_status, system.sensor_target_index[rows] == breaker, np.isin(home_buses, buses))
        for row in rows[is_watched].tolist():
            gateway = int(sensors.gateway_index[row])
            area = source = int(gateway_areas[gateway])
            if keys is None:
                address = gateway << WIRE_INDEX_BITS | row - int(system.gateway_sensor_start[gateway])
            else:
                address = int(keys.gateway_key[gateway]) << WIRE_INDEX_BITS | int(keys.wire_index[row])
            if sensors.kind[row] == SensorKind.BREAKER:
                source = sensors.id[row].decode()
            else:
                watch.analog_sensors.append(row)
                watch.analog_areas.add(area)
                watch.analog_locations[sensors.id[row]] = Location(area, address)
            _add_point(watch, WatchedPoint(address, source), area, shard_map)
        _add_retired_points(watch, system, breaker, grid.buses.id[buses].tolist(), shard_map)
        watches.append(watch)
    return watches


def _add_point(watch: Watch, point: WatchedPoint, area: int, shard_map: ShardMap) -> None:
    for shard in shard_map.list_stored_shards(area):
        watch.points[shard].append(point)
    watch.stored_areas.add(area)


def _add_retired_points(watch: Watch, system: System, breaker: int, bus_ids: list[int], shard_map: ShardMap) -> None:
    if (keys := system.keys) is None:
        return
    retired = keys.retired
    home_ids, is_on_branch = retired.element_key.copy(), ELEMENT_TYPES[retired.kind] == ElementType.BRANCH
    branch_keys, is_at_to_end = home_ids[is_on_branch], retired.side[is_on_branch] == Side.TO
    home_ids[is_on_branch] = np.where(
        is_at_to_end, keys.branches.to_bus_id[branch_keys], keys.branches.from_bus_id[branch_keys]
    )
    is_own = retired.element_key == get_branch_keys(system)[system.breakers.branch_index[breaker]]
    is_own &= retired.side == system.breakers.side[breaker]
    is_status = retired.kind == SensorKind.BREAKER
    for row in np.flatnonzero(np.where(is_status, is_own, np.isin(home_ids, bus_ids))).tolist():
        gateway_key = int(retired.gateway_key[row])
        address = gateway_key << WIRE_INDEX_BITS | int(retired.wire_index[row])
        point = WatchedPoint(address, retired.id[row].decode() if is_status[row] else NO_AREA)
        _add_point(watch, point, area := int(keys.gateways.area[gateway_key]), shard_map)
        current = watch.analog_locations.get(retired.id[row])
        if current is not None and current.address >> WIRE_INDEX_BITS != gateway_key:
            watch.former_locations.append((retired.id[row], Location(area, address)))


def list_former_areas(system: System, breaker_key: int) -> set[int]:
    """Return the areas that the breaker's sensors had in earlier models."""
    if (keys := system.keys) is None:
        return set()
    retired = keys.retired
    is_own = (retired.kind == SensorKind.BREAKER) & (2 * retired.element_key + retired.side == breaker_key)
    return set(keys.gateways.area[retired.gateway_key[is_own]].tolist())


def find_breaker(system: System, breaker_key: int) -> tuple[int, int] | None:
    """Return the breaker's row and area, or None if the model lacks it."""
    if not len(rows := np.flatnonzero(list_element_keys(system, "breaker") == breaker_key)):
        return None
    return int(rows[0]), int(np.searchsorted(system.partition.breaker_start, rows[0], side="right")) - 1


def list_branch_buses(system: System, breaker_key: int) -> list[int]:
    branches = system.breakers.branch_index[list_element_keys(system, "breaker") == breaker_key]
    return list(get_end_buses(system.grid)[branches].ravel().tolist())
