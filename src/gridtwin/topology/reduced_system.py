"""Builds the system that the estimator solves, for one choice of expanded groups."""

import hashlib
from dataclasses import dataclass, replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from gridtwin.arrays import BoolArray, IndexArray
from gridtwin.model.grid import Branches, BranchKind, Buses, Grid, get_end_buses
from gridtwin.model.indexing import index_system
from gridtwin.model.sensors import Sensors
from gridtwin.model.system import System, get_gateway_areas
from gridtwin.model.tables import invert_permutation, select_rows
from gridtwin.topology import layout
from gridtwin.topology.graph import find_areas
from gridtwin.topology.groups import SwitchGroups

_COUPLER_KEY_START = 1 << 30
"""A satellite's coupler has this key plus its bus ID modulo this, so that its checkpoints outlast a model change."""


@dataclass(frozen=True)
class RowMap:
    """Relates one table of the whole system to that of the reduced one."""

    sources: IndexArray
    """For each reduced row: the whole system's row on which it is based."""
    targets: IndexArray
    """For each row of the whole system: the reduced row that is a copy of it, or -1."""


@dataclass(frozen=True)
class ReducedSystem:
    system: System
    buses: RowMap
    branches: RowMap
    sensors: RowMap
    bus_index: IndexArray
    """For each bus of the whole system: the reduced bus that has its readings and equipment."""
    section_bus: IndexArray
    """For each section of a compact group."""
    terminal_branch: IndexArray
    """For each terminal: the reduced branch that has its bay breaker, or -1."""


def _map_rows(sources: NDArray[Any], is_copy: BoolArray, row_count: int) -> RowMap:
    targets = np.full(row_count, -1, np.int32)
    targets[sources[is_copy]] = np.flatnonzero(is_copy)
    return RowMap(sources.astype(np.int32), targets)


def _reduce_buses(groups: SwitchGroups, is_compact: BoolArray) -> tuple[Buses, RowMap, IndexArray, IndexArray]:
    """Also return `ReducedSystem.bus_index`, and `section_bus`."""
    buses = groups.system.grid.buses
    is_merged = np.append(is_compact, False)[groups.bus_group] & ~groups.is_satellite
    section_head = np.append(groups.section_head, 0)[groups.bus_section]
    # A hub that is a satellite has two rows: its own, and that of its section.
    is_section = np.append(is_compact, False)[groups.bus_group[groups.section_head]]
    heads = groups.section_head[is_section]
    rows = np.concatenate([np.flatnonzero(~is_merged), heads])
    order = np.argsort(rows, kind="stable")
    sources, is_copy = rows[order], order < len(rows) - len(heads)
    head_index = np.zeros(len(buses), np.int32)
    head_index[heads] = invert_permutation(order)[len(rows) - len(heads) :]
    row_map = _map_rows(sources, is_copy, len(buses))
    bus_index = np.where(is_merged, head_index[section_head], row_map.targets).astype(np.int32)
    # The lowest ID of an island is its angle reference.
    ids = np.where(is_copy, buses.id[sources], np.iinfo(np.int64).max)
    np.minimum.at(ids, bus_index[is_merged], buses.id[is_merged])
    ids = np.where(ids == np.iinfo(np.int64).max, ids - buses.id[sources].clip(0), ids)
    blank = np.zeros(len(sources), "S1")
    reduced = select_rows(buses, sources, id=ids, name=blank, source_id=blank)
    is_empty = ~is_copy & groups.is_satellite[sources]
    for name in ("shunt_conductance_pu", "shunt_susceptance_pu", "load_p_mw", "load_q_mvar", "is_slack"):
        getattr(reduced, name)[is_empty] = 0
    reduced.is_zero_injection[is_empty], reduced.is_boundary[is_empty] = True, False
    return reduced, row_map, bus_index, head_index[groups.section_head]


def _reduce_branches(
    groups: SwitchGroups, is_compact: BoolArray, bus_index: IndexArray, section_bus: IndexArray
) -> tuple[Branches, RowMap, IndexArray]:
    """Also return `ReducedSystem.terminal_branch`. A satellite's coupler is based on its group's first switch."""
    system, bays = groups.system, groups.bays
    is_kept = np.ones(len(system.grid.branches), np.bool_)
    is_kept[groups.switch_branch[is_compact[groups.switch_group]]] = False
    is_folded = is_compact[groups.bus_group[bays.bus]]
    is_coupler = is_folded & (bays.kind == layout.SATELLITE)
    has_bay = is_coupler | (bays.kind == layout.BRANCH_END)
    templates = groups.switch_branch[groups.groups["switch_start"][groups.bus_group[bays.bus[is_coupler]]]]
    rows = np.concatenate([np.flatnonzero(is_kept), templates])
    order, kept_count = np.argsort(rows, kind="stable"), len(rows) - len(templates)
    row_map = _map_rows(rows[order], order < kept_count, len(is_kept))
    terminal_branch = np.where(has_bay, row_map.targets[bays.branch], -1).astype(np.int32)
    terminal_branch[is_coupler] = couplers = invert_permutation(order)[kept_count:]
    ends, blank = bus_index[get_end_buses(system.grid)[row_map.sources]], np.zeros(len(rows), "S1")
    ends[couplers, 0] = section_bus[groups.bus_section[bays.bus[is_coupler]]]
    ends[couplers, 1] = bus_index[bays.bus[is_coupler]]
    branches = select_rows(
        system.grid.branches,
        row_map.sources,
        from_bus_index=ends[:, 0].copy(),
        to_bus_index=ends[:, 1].copy(),
        name=blank,
        source_id=blank,
        switch_kind=np.zeros(len(rows), np.uint8),
    )
    branches.kind[couplers], branches.rating_mva[couplers] = BranchKind.COUPLER, np.nan
    branches.is_to_closed[couplers] = True
    for side, is_closed in enumerate((branches.is_from_closed, branches.is_to_closed)):
        is_selected = has_bay & is_folded & (bays.side == side)
        is_closed[terminal_branch[is_selected]] = bays.is_connected[is_selected]
    return branches, row_map, terminal_branch


def _reduce_sensors(
    groups: SwitchGroups, bus_index: IndexArray, branches: RowMap, terminal_branch: IndexArray
) -> tuple[Sensors, RowMap]:
    """A bay breaker has a copy of each sensor of its group's `group_breaker`."""
    system, sensors = groups.system, groups.system.sensors
    tables = (
        bus_index,
        branches.targets,
        np.arange(len(system.grid.shunt_steps)),
        np.arange(len(system.grid.generators)),
    )
    element_index = np.concatenate(tables, dtype=np.int32).take(groups.sensor_element)
    terminals = np.flatnonzero(terminal_branch >= 0)
    breakers = groups.group_breaker[groups.bus_group[groups.bays.bus[terminals]]]
    counts = groups.status_start[breakers + 1] - groups.status_start[breakers]
    terminals = np.repeat(terminals, counts)
    offsets = np.repeat(groups.status_start[breakers] - (np.cumsum(counts) - counts), counts)
    templates = groups.statuses[np.arange(len(terminals)) + offsets]
    order = np.argsort(templates, kind="stable")
    terminals, templates, kept = terminals[order], templates[order], np.flatnonzero(element_index >= 0)
    is_copy = np.ones(len(kept) + len(templates), np.bool_)
    added = np.searchsorted(kept, templates, side="right") + np.arange(len(templates))
    is_copy[added], rows = False, np.empty(len(is_copy), np.intp)
    rows[is_copy], rows[added] = kept, templates
    undeclared = dict.fromkeys(groups.undeclared_columns, np.broadcast_to(np.nan, len(rows)))
    reduced = select_rows(
        sensors,
        rows,
        **undeclared,
        id=np.zeros(len(rows), "S1"),
        element_index=element_index[rows],
        is_manual=np.zeros(len(rows), np.bool_),
    )
    reduced.element_index[added], reduced.side[added] = terminal_branch[terminals], groups.bays.side[terminals]
    targets = np.full(len(sensors), -1, np.int32)
    targets[kept] = np.arange(len(rows), dtype=np.int32)[is_copy]
    return reduced, RowMap(rows.astype(np.int32), targets)


def reduce_system(groups: SwitchGroups, is_expanded: BoolArray) -> ReducedSystem:
    """The result has the areas, gateways and permanent keys of `groups.system`, but no names or wire indices."""
    whole, grid, is_compact = groups.system, groups.system.grid, ~is_expanded
    buses, bus_map, bus_index, section_bus = _reduce_buses(groups, is_compact)
    branches, branch_map, terminal_branch = _reduce_branches(groups, is_compact, bus_index, section_bus)
    sensors, sensor_map = _reduce_sensors(groups, bus_index, branch_map, terminal_branch)
    reduced_grid = Grid(
        grid.base_mva,
        buses,
        branches,
        replace(grid.generators, bus_index=bus_index[grid.generators.bus_index]),
        grid.substations,
        replace(grid.taps, branch_index=branch_map.targets[grid.taps.branch_index]),
        replace(grid.shunt_steps, bus_index=bus_index[grid.shunt_steps.bus_index]),
    )
    bus_area = find_areas(whole.partition.bus_start, bus_map.sources)
    system = index_system(reduced_grid, sensors, bus_area, get_gateway_areas(whole), whole.partition.merge_children)
    keys = groups.keys
    branch_key = keys.branch_key[branch_map.sources]
    is_coupler = (terminal_branch >= 0) & (groups.bays.kind == layout.SATELLITE)
    satellite_id = grid.buses.id[groups.bays.bus[is_coupler]]
    branch_key[terminal_branch[is_coupler]] = _COUPLER_KEY_START + satellite_id % _COUPLER_KEY_START
    sensor_key = sensor_map.sources if whole.keys is None else keys.sensor_key.take(sensor_map.sources)
    system = replace(
        system,
        keys=replace(keys, sensor_key=sensor_key, branch_key=branch_key),
        content_hash=hashlib.sha256(whole.content_hash.encode() + is_expanded.tobytes()).hexdigest()[:32],
    )
    return ReducedSystem(system, bus_map, branch_map, sensor_map, bus_index, section_bus, terminal_branch)
