"""Assembly of a `System`: validation, partitioning, and reordering by area."""

from dataclasses import replace

import numpy as np

from gridtwin.arrays import IndexArray, Int64Array
from gridtwin.errors import InvalidInputError
from gridtwin.model.graph import find_components
from gridtwin.model.grid import Grid, get_end_buses
from gridtwin.model.indexing import index_system
from gridtwin.model.partitioning import partition_graph
from gridtwin.model.sensors import ELEMENT_TYPES, ElementType, SensorKind, Sensors
from gridtwin.model.storage import compute_content_hash
from gridtwin.model.system import System
from gridtwin.model.tables import invert_permutation, select_rows
from gridtwin.model.validation import find_home_buses, validate_grid, validate_sensors

BUSES_PER_AREA = 128
MIN_TIE_IMPEDANCE_PU = 2e-4
"""A branch with a smaller impedance never joins two areas, so that one area can treat it as zero-impedance."""


def choose_area_count(grid: Grid) -> int:
    return max(1, len(_list_electrical_buses(grid)) // BUSES_PER_AREA)


def _list_electrical_buses(grid: Grid) -> Int64Array:
    """Return one of each set of buses that switches can join. The estimate's cost follows their number."""
    components = find_components(len(grid.buses), *get_end_buses(grid)[grid.branches.switch_kind > 0].T)[1]
    return np.unique(components, return_index=True)[1]


def build_system(grid: Grid, sensors: Sensors, area_count: int) -> System:
    """Partition `grid` into at most `area_count` areas and reorder every table as `System` documents.

    There are fewer areas only if the grid has fewer groups of buses that must stay together. Equal arguments give
    an equal result. Indices change; IDs do not.
    """
    if area_count < 1:
        raise InvalidInputError(f"area_count={area_count}; expected at least 1")
    validate_grid(grid)
    validate_sensors(grid, sensors)
    home_bus = find_home_buses(grid, sensors.kind, sensors.element_index, sensors.side)
    bus_group = group_buses(grid, sensors, home_bus)
    branches = grid.branches
    weights = np.bincount(bus_group[_list_electrical_buses(grid)])
    group_area, merge_children = partition_graph(
        weights, bus_group[branches.from_bus_index], bus_group[branches.to_bus_index], area_count
    )
    system = assemble_system(grid, sensors, group_area[bus_group], merge_children)
    return replace(system, content_hash=compute_content_hash(system))


def assemble_system(grid: Grid, sensors: Sensors, bus_area: IndexArray, merge_children: IndexArray) -> System:
    """Return the system with the given areas, each a union of the groups of `group_buses`, without its hash."""
    home_bus = find_home_buses(grid, sensors.kind, sensors.element_index, sensors.side)
    # A generator with a status sensor may start, although the model has it out of service.
    is_zero_injection = grid.buses.is_zero_injection.copy()
    is_zero_injection[home_bus[sensors.kind == SensorKind.GENERATOR_STATUS]] = False
    grid = replace(grid, buses=replace(grid.buses, is_zero_injection=is_zero_injection))
    gateway_area = np.zeros(len(sensors.gateway_id), np.int32)
    gateway_area[sensors.gateway_index] = bus_area[home_bus]

    ordered_grid, bus_index, branch_index = _reorder_grid(grid, bus_area)
    ordered_sensors = _reorder_sensors(sensors, gateway_area, bus_index, branch_index)
    return index_system(ordered_grid, ordered_sensors, np.sort(bus_area), np.sort(gateway_area), merge_children)


def group_buses(grid: Grid, sensors: Sensors, home_bus: IndexArray) -> IndexArray:
    """Return each bus's group: the buses that share a substation, a gateway or a near-zero impedance."""
    branches, substation = grid.branches, grid.buses.substation_index
    substation_count = len(grid.substations)
    is_short = np.hypot(branches.resistance_pu, branches.reactance_pu) < MIN_TIE_IMPEDANCE_PU
    _, component = find_components(
        substation_count + len(sensors.gateway_id),
        substation[np.concatenate([home_bus, branches.from_bus_index[is_short]])],
        np.concatenate([substation_count + sensors.gateway_index, substation[branches.to_bus_index[is_short]]]),
    )
    return np.unique(component[substation], return_inverse=True)[1].astype(np.int32)


def _reorder_grid(grid: Grid, bus_area: IndexArray) -> tuple[Grid, IndexArray, IndexArray]:
    """Return the grid sorted by area, and the new index of each bus and of each branch."""
    bus_order = np.argsort(bus_area, kind="stable")
    branch_order = np.argsort(bus_area[grid.branches.from_bus_index], kind="stable")
    bus_index, branch_index = invert_permutation(bus_order), invert_permutation(branch_order)
    ordered = replace(
        grid,
        buses=select_rows(grid.buses, bus_order),
        branches=select_rows(
            grid.branches,
            branch_order,
            from_bus_index=bus_index[grid.branches.from_bus_index[branch_order]],
            to_bus_index=bus_index[grid.branches.to_bus_index[branch_order]],
        ),
        generators=replace(grid.generators, bus_index=bus_index[grid.generators.bus_index]),
        taps=replace(grid.taps, branch_index=branch_index[grid.taps.branch_index]),
        shunt_steps=replace(grid.shunt_steps, bus_index=bus_index[grid.shunt_steps.bus_index]),
    )
    return ordered, bus_index, branch_index


def _reorder_sensors(
    sensors: Sensors, gateway_area: IndexArray, bus_index: IndexArray, branch_index: IndexArray
) -> Sensors:
    gateway_order = np.argsort(gateway_area, kind="stable")
    gateway_index = invert_permutation(gateway_order)[sensors.gateway_index]
    order = np.argsort(gateway_index, kind="stable")
    element_index = sensors.element_index.astype(np.int32)
    for element_type, new_index in ((ElementType.BUS, bus_index), (ElementType.BRANCH, branch_index)):
        is_selected = ELEMENT_TYPES[sensors.kind] == element_type
        element_index[is_selected] = new_index[element_index[is_selected]]
    return select_rows(
        sensors,
        order,
        gateway_index=gateway_index[order],
        element_index=element_index[order],
        gateway_id=sensors.gateway_id[gateway_order],
        gateway_flush_interval_s=sensors.gateway_flush_interval_s[gateway_order],
    )
