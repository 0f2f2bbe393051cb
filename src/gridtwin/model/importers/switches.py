"""Switches, which are one device although the model gives each branch a status at both ends."""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from gridtwin.arrays import BoolArray
from gridtwin.model.grid import BranchKind, Grid
from gridtwin.model.sensors import SensorKind, Sensors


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
