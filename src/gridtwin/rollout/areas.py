"""Places a changed grid in the areas of its predecessor."""

import numpy as np

from gridtwin.arrays import IndexArray
from gridtwin.errors import InvalidInputError
from gridtwin.model.assembly import group_buses
from gridtwin.model.catalog import PointCatalog
from gridtwin.model.grid import Grid
from gridtwin.model.sensors import Sensors
from gridtwin.model.tables import find_rows
from gridtwin.model.validation import find_home_buses


def assign_bus_areas(previous: PointCatalog, grid: Grid, sensors: Sensors) -> IndexArray:
    """Return each bus's area. Buses that must now share an area take the one that moves the fewest gateways."""
    partition = previous.system.partition
    area_count = partition.area_count
    home_bus = find_home_buses(grid, sensors.kind, sensors.element_index, sensors.side)
    bus_group = group_buses(grid, sensors, home_bus)
    group_size = np.bincount(bus_group)
    if len(group_size) < area_count:
        raise InvalidInputError(
            f"the model has {len(group_size)} groups of buses that share no substation or gateway; "
            f"expected at least the cluster's area_count={area_count}"
        )
    old_bus, is_old = find_rows(previous.system.grid.buses.id, grid.buses.id)
    old_bus_area = np.repeat(np.arange(area_count), np.diff(partition.bus_start))
    gateway_group = np.empty(len(sensors.gateway_id), np.int32)
    gateway_group[sensors.gateway_index] = bus_group[home_bus]
    key = np.array([previous.newest_gateway_keys.get(name.decode(), -1) for name in sensors.gateway_id.tolist()])
    groups = np.concatenate([bus_group[is_old], gateway_group[key >= 0]]).astype(np.int64)
    areas = np.concatenate([old_bus_area[old_bus[is_old]], previous.gateways.area[key[key >= 0]]])
    pairs, pair_index = np.unique(groups * area_count + areas, return_inverse=True)
    votes = np.bincount(pair_index, np.where(np.arange(len(groups)) < is_old.sum(), 1, len(grid.buses)))
    group_area = np.full(len(group_size), -1, np.int32)
    for pair in pairs[np.argsort(votes, kind="stable")].tolist():
        group_area[pair // area_count] = pair % area_count
    _place_new_groups(group_area, bus_group[np.stack([grid.branches.from_bus_index, grid.branches.to_bus_index])])
    for area in np.setdiff1d(np.arange(area_count), group_area).tolist():
        donors = np.flatnonzero(group_area == np.bincount(group_area).argmax())
        group_area[donors[group_size[donors].argmin()]] = area
    return group_area[bus_group]


def _place_new_groups(group_area: IndexArray, branch_groups: IndexArray) -> None:
    """Give each group without an area that of a neighbour, or area 0 if no branch leads to one."""
    source, target = np.concatenate([branch_groups, branch_groups[::-1]], axis=1)
    while (is_frontier := (group_area[source] >= 0) & (group_area[target] < 0)).any():
        group_area[target[is_frontier]] = group_area[source[is_frontier]]
    group_area[group_area < 0] = 0
