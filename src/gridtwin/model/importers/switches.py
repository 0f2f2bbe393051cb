"""Switches, which are one device although the model gives each branch a status at both ends."""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np
from scipy.sparse.csgraph import dijkstra

from gridtwin.arrays import BoolArray
from gridtwin.model.graph import build_adjacency
from gridtwin.model.grid import BranchKind, Grid, SwitchKind, get_end_buses
from gridtwin.model.sensors import SensorKind, Sensors
from gridtwin.model.tables import concatenate_tables, join_text
from gridtwin.model.validation import find_home_buses

MIN_SWITCH_COUNT = 100
"""With fewer couplers, their elimination saves little, and the estimator gives their flows exact sigmas."""


def mark_switches(grid: Grid) -> Grid:
    """Make every coupler a switch if the file has no kinds, and is a node-breaker model: most branches are couplers."""
    branches = grid.branches
    is_coupler = branches.kind == BranchKind.COUPLER
    if branches.switch_kind.any() or is_coupler.sum() < max(MIN_SWITCH_COUNT, len(branches) / 2):
        return grid
    return replace(grid, branches=replace(branches, switch_kind=is_coupler * np.uint8(SwitchKind.SWITCH)))


def add_manual_points(grid: Grid, sensors: Sensors) -> Sensors:
    """Add a manual point for each switch without a status sensor, on the nearest gateway of its island."""
    branches, substation = grid.branches, grid.buses.substation_index
    rows = np.flatnonzero((branches.switch_kind > 0) & ~_find_status_ends(grid, sensors).any(axis=0))
    if len(rows) == 0 or len(sensors) == 0:
        return sensors
    gateway = np.full(len(grid.substations), -1, np.int32)
    home_bus = find_home_buses(grid, sensors.kind, sensors.element_index, sensors.side)
    gateway[substation[home_bus[::-1]]] = sensors.gateway_index[::-1]
    graph, sources = build_adjacency(len(gateway), *substation[get_end_buses(grid)].T), np.flatnonzero(gateway >= 0)
    nearest = dijkstra(graph, indices=sources, unweighted=True, min_only=True, return_predecessors=True)[2]
    nearest = nearest[substation[branches.from_bus_index[rows]]]
    rows, count = rows[nearest >= 0], int((nearest >= 0).sum())
    source_id = branches.source_id[rows]
    is_unusable = (source_id == b"") | np.isin(source_id, sensors.id)
    points = Sensors(
        id=join_text(np.where(is_unusable, join_text(b"switch-", branches.id[rows]), source_id)),
        gateway_index=gateway[nearest[nearest >= 0]],
        kind=np.full(count, SensorKind.BREAKER, np.uint8),
        element_index=rows.astype(np.int32),
        side=np.zeros(count, np.uint8),
        sigma=np.full(count, np.nan),
        is_on_change=np.zeros(count, np.bool_),
        gateway_id=sensors.gateway_id[:0],
        is_manual=np.ones(count, np.bool_),
    )
    return concatenate_tables([sensors, points])


def _find_status_ends(grid: Grid, sensors: Sensors) -> BoolArray:
    """Return which ends have a breaker sensor, with shape (2, branch_count)."""
    has_sensor, is_breaker = np.zeros((2, len(grid.branches)), np.bool_), sensors.kind == SensorKind.BREAKER
    has_sensor[sensors.side[is_breaker], sensors.element_index[is_breaker]] = True
    return has_sensor


def open_switches_at_their_sensors(grid: Grid, sensors: Sensors, switch_ids: Sequence[int]) -> Grid:
    """Let the status sensor at one end of an open switch decide alone, by closing its other end.

    The switches are the couplers and the branches with `switch_ids`.
    """
    branches, has_sensor = grid.branches, _find_status_ends(grid, sensors)
    is_switch = (branches.kind == BranchKind.COUPLER) | np.isin(branches.id, switch_ids)
    is_closed = np.stack([branches.is_from_closed, branches.is_to_closed])
    is_closed |= is_switch & ~is_closed.any(axis=0) & ~has_sensor & has_sensor[::-1]
    return replace(grid, branches=replace(branches, is_from_closed=is_closed[0], is_to_closed=is_closed[1]))


def describe_ineffective_breakers(grid: Grid, sensors: Sensors) -> tuple[str, ...]:
    """Return a note if an open branch has a breaker sensor, but stays open at its other end whatever that reports."""
    branches, has_sensor = grid.branches, _find_status_ends(grid, sensors)
    is_open = ~branches.is_from_closed & ~branches.is_to_closed
    ids = branches.id[is_open & (has_sensor[0] != has_sensor[1])]
    if len(ids) == 0:
        return ()
    return (
        f"{len(ids)} branches that are out of service have a breaker sensor at one end only, such as branch {ids[0]}; "
        "the other end stays open, so give a branch as in service if that breaker alone connects it",
    )
