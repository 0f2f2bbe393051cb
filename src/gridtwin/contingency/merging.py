"""Merges the nodes of a node-breaker version across its closed switches, so that a study has a ninth of the buses.

A *level* is a set of nodes that switches can join. One that a study needs in detail keeps every node and switch.
In the others, a switch remains only if the version leaves it in doubt, or if it joins two nodes with equipment.
See journal/substation-cost.md.
"""

from collections.abc import Sequence
from dataclasses import dataclass, replace

import numpy as np

from gridtwin.arrays import BoolArray, IndexArray, RecordArray
from gridtwin.contingency.actions import Outage
from gridtwin.contingency.islands import label_islands
from gridtwin.contingency.nodes import ModelNodes
from gridtwin.jit import compile_inline_kernel, compile_kernel
from gridtwin.model.end_statuses import derive_end_statuses
from gridtwin.model.generation import POWER_RESOLUTION_PU
from gridtwin.model.grid import BranchKind, Grid, find_busbars, find_shunt_buses, has_sparse_versions
from gridtwin.model.indexing import index_system
from gridtwin.model.sensors import ELEMENT_TYPES, SETTING_KINDS, ElementType
from gridtwin.model.settings import SETTING_ELEMENT_TYPES
from gridtwin.model.state import Label, Reason, State, take_records
from gridtwin.model.system import System, get_gateway_areas
from gridtwin.model.tables import find_rows, select_rows

MAX_VOLTAGE_DIFFERENCE_PU = 1e-5
"""Of the published voltages of two nodes that are merged."""
_KEPT, _CONTRACTED, _REDUNDANT = range(3)


@dataclass(frozen=True)
class MergedVersion:
    """`system` has only the sensors of the remaining breakers and of the settings. Generators keep their rows."""

    system: System
    state: State
    nodes: ModelNodes
    branch_index: IndexArray
    """For each branch of the model: its row in `system`, or -1."""

    def convert_outage(self, outage: Outage) -> Outage:
        """Return `outage`, whose branches must have been among the `detailed_branches`, in the rows of `system`."""
        ends = {(int(self.branch_index[row]), side): value for (row, side), value in outage.end_positions.items()}
        return Outage(ends, outage.generator_indices, self.nodes.bus_index[outage.bus_indices].tolist())


def merge_nodes(system: System, state: State, detailed_branches: Sequence[int] = ()) -> MergedVersion:
    """The level of each switch among `detailed_branches` stays whole. So does every model that release 0.4.0 ran."""
    grid, branches = system.grid, system.grid.branches
    if not has_sparse_versions(grid):
        return MergedVersion(system, state, ModelNodes.create_identity(grid), np.arange(len(branches), dtype=np.int32))
    ends, is_switch = np.stack([branches.from_bus_index, branches.to_bus_index]), branches.switch_kind > 0
    level, is_busbar = label_islands(len(grid.buses), ends, is_switch), find_busbars(grid)
    is_internal = is_switch & ~_find_detailed_levels(grid, level, is_busbar, detailed_branches)[level[ends[0]]]
    status = derive_end_statuses(system, state.branches, state.breakers)
    lowest_status = np.minimum(status[:, 0], status[:, 1])
    candidates = np.flatnonzero(is_internal & (lowest_status == 1)).astype(np.int32)
    head, outcome = contract_switches(ends, candidates, _find_equipment(grid, state), state.buses, state.energized)
    is_kept = ~(is_internal & (lowest_status == 0))
    is_kept[candidates] = outcome == _KEPT
    heads, rows = np.flatnonzero(head == np.arange(len(head))), np.flatnonzero(is_kept)
    bus_index, branch_index = _index_rows(heads, len(head))[head], _index_rows(rows, len(branches))
    breakers = np.flatnonzero(is_kept[system.breakers.branch_index])

    # The flow of a switch that remains of a loop now stands for the whole loop's.
    has_loop = np.zeros(len(level), np.bool_)
    has_loop[level[ends[0, candidates[outcome == _REDUNDANT]]]] = True
    flows = take_records(state.branches, rows)
    flows[is_internal[rows] & (lowest_status[rows] == 1) & has_loop[level[ends[0, rows]]]] = (
        *(np.nan, np.nan),
        *(Label.UNKNOWN, Reason.UNOBSERVABLE, 0),
    )
    settings = state.settings.copy()
    _move_elements(settings["element_index"], SETTING_ELEMENT_TYPES[settings["kind"]], bus_index, branch_index)
    merged_state = State(
        take_records(state.buses, heads),
        take_records(state.energized, heads),
        flows,
        take_records(state.breakers, breakers),
        state.rejections[:0],
        settings[settings["element_index"] >= 0],
    )
    busbars = np.flatnonzero(is_busbar).astype(np.int32)
    merged_grid = _merge_grid(grid, heads, busbars, bus_index, branch_index)
    bus_area = np.searchsorted(system.partition.bus_start, heads, side="right").astype(np.int32) - 1
    merged = _index_merged_system(system, merged_grid, bus_area, breakers, bus_index, branch_index)
    nodes = ModelNodes(grid.buses.id, bus_index, is_internal[rows], busbars, state.buses["label"][busbars, 0])
    return MergedVersion(merged, merged_state, nodes, branch_index)


def _index_rows(rows: RecordArray, row_count: int) -> IndexArray:
    index = np.full(row_count, -1, np.int32)
    index[rows] = np.arange(len(rows), dtype=np.int32)
    return index


def _move_elements(index: IndexArray, types: RecordArray, bus_index: IndexArray, branch_index: IndexArray) -> None:
    for element_type, targets in ((ElementType.BUS, bus_index), (ElementType.BRANCH, branch_index)):
        index[types == element_type] = targets[index[types == element_type]]


def _find_detailed_levels(
    grid: Grid, level: IndexArray, is_busbar: BoolArray, detailed_branches: Sequence[int]
) -> BoolArray:
    """Return the levels with unequal voltage limits, or with a coupler inside that is requested, rated or no switch."""
    branches, is_detailed = grid.branches, np.zeros(len(level), np.bool_)
    is_needed = (branches.switch_kind == 0) | np.isfinite(branches.rating_mva)
    is_needed[list(detailed_branches)] = True
    rows = np.flatnonzero(is_needed & (branches.kind == BranchKind.COUPLER))
    from_level, to_level = level[branches.from_bus_index[rows]], level[branches.to_bus_index[rows]]
    is_detailed[from_level[from_level == to_level]] = True
    busbar_level, level_limit_pu = level[is_busbar], np.empty(len(level))
    for column in (grid.buses.min_voltage_pu, grid.buses.max_voltage_pu):
        level_limit_pu[busbar_level] = limit_pu = np.nan_to_num(column[is_busbar])
        is_detailed[busbar_level[level_limit_pu[busbar_level] != limit_pu]] = True
    return is_detailed


def _find_equipment(grid: Grid, state: State) -> BoolArray:
    """Return the nodes whose injection or shunt is, or may be, other than 0."""
    buses, settings = grid.buses, state.settings
    has_equipment = find_shunt_buses(grid) | ~buses.is_zero_injection | buses.is_slack
    has_equipment |= (buses.load_p_mw != 0) | (buses.load_q_mvar != 0)
    for column in (2, 3):
        has_equipment |= np.abs(state.buses["value"][:, column]) > POWER_RESOLUTION_PU * grid.base_mva
    has_equipment[grid.generators.bus_index] = True
    has_equipment[settings["element_index"][SETTING_ELEMENT_TYPES[settings["kind"]] == ElementType.BUS]] = True
    if len(ids := np.r_[grid.dependent_loads.bus_id, grid.compensators.bus_id]):
        has_equipment[find_rows(buses.id, ids)[0]] = True
    return np.asarray(has_equipment)


@compile_inline_kernel
def _find_root(parent: IndexArray, node: int) -> int:
    while parent[node] != node:
        parent[node] = parent[parent[node]]
        node = np.int64(parent[node])  # type: ignore[assignment]
    return node


@compile_kernel
def contract_switches(
    ends: IndexArray, rows: IndexArray, has_equipment: BoolArray, buses: RecordArray, energized: RecordArray
) -> tuple[IndexArray, IndexArray]:
    """Return the node that stands for each node, and what becomes of each closed switch in `rows`.

    The node with equipment stands for its bus, or else the lowest. A switch that would close a loop is redundant.
    """
    head, component = np.arange(len(buses), dtype=np.int32), np.arange(len(buses), dtype=np.int32)
    outcome = np.full(len(rows), _KEPT, np.int32)
    for index, row in enumerate(rows):
        first, second = np.int64(ends[0, row]), np.int64(ends[1, row])
        is_alike = energized[first].label != 0 and energized[second].label != 0
        is_alike &= energized[first].value == energized[second].value
        is_alike &= (buses[first, 0].label == 0) == (buses[second, 0].label == 0)
        if not is_alike or abs(buses[first, 0].value - buses[second, 0].value) > MAX_VOLTAGE_DIFFERENCE_PU:
            continue
        first_root, second_root = _find_root(component, first), _find_root(component, second)  # type: ignore[arg-type]
        if first_root == second_root:
            outcome[index] = _REDUNDANT
            continue
        component[max(first_root, second_root)] = min(first_root, second_root)
        first_root, second_root = _find_root(head, first), _find_root(head, second)  # type: ignore[arg-type]
        if not (has_equipment[first_root] and has_equipment[second_root]):
            if (has_equipment[second_root], -second_root) > (has_equipment[first_root], -first_root):
                first_root, second_root = second_root, first_root
            head[second_root], outcome[index] = first_root, _CONTRACTED
    for node in range(len(head)):
        head[node] = _find_root(head, node)
    return head, outcome


def _merge_grid(
    grid: Grid, heads: RecordArray, busbars: IndexArray, bus_index: IndexArray, branch_index: IndexArray
) -> Grid:
    buses, rows = select_rows(grid.buses, heads), np.flatnonzero(branch_index >= 0)
    buses.min_voltage_pu[bus_index[busbars]] = grid.buses.min_voltage_pu[busbars]
    buses.max_voltage_pu[bus_index[busbars]] = grid.buses.max_voltage_pu[busbars]
    from_bus, to_bus = bus_index[grid.branches.from_bus_index[rows]], bus_index[grid.branches.to_bus_index[rows]]
    return replace(
        grid,
        buses=buses,
        branches=select_rows(grid.branches, rows, from_bus_index=from_bus, to_bus_index=to_bus),
        generators=replace(grid.generators, bus_index=bus_index[grid.generators.bus_index]),
        taps=replace(grid.taps, branch_index=branch_index[grid.taps.branch_index]),
        shunt_steps=replace(grid.shunt_steps, bus_index=bus_index[grid.shunt_steps.bus_index]),
    )


def _index_merged_system(
    system: System,
    grid: Grid,
    bus_area: IndexArray,
    breakers: RecordArray,
    bus_index: IndexArray,
    branch_index: IndexArray,
) -> System:
    kind = system.sensors.kind
    is_kept = (kind >= min(SETTING_KINDS).value) & (kind <= max(SETTING_KINDS).value)
    is_kept[system.breakers.sensor_index[breakers]] = True
    sensors = select_rows(system.sensors, np.flatnonzero(is_kept))
    _move_elements(sensors.element_index, ELEMENT_TYPES[sensors.kind], bus_index, branch_index)
    return index_system(grid, sensors, bus_area, get_gateway_areas(system), system.partition.merge_children)
