"""Builds the tables of nodes and switches that this package's kernels traverse, from the model alone."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from gridtwin.arrays import BoolArray, IndexArray, RecordArray
from gridtwin.model.grid import SwitchKind, find_shunt_buses, get_end_buses
from gridtwin.model.sensors import ELEMENT_TYPES, ElementType, SensorKind
from gridtwin.model.system import System
from gridtwin.model.tables import compute_group_starts
from gridtwin.topology import layout


def find_areas(starts: IndexArray, rows: NDArray[Any]) -> IndexArray:
    """Return the area of each of `rows`, given the `Partition.*_start` of their table."""
    return np.repeat(np.arange(len(starts) - 1, dtype=np.int32), np.diff(starts)).take(rows)


def localize_rows(starts: IndexArray, rows: NDArray[Any], areas: IndexArray | None = None) -> IndexArray:
    """Return `rows` relative to their area. That is -1 for -1, and for a row outside its item of `areas`."""
    if areas is not None:
        return np.where((starts[areas] <= rows) & (rows < starts[areas + 1]), rows - starts[areas], -1).astype(np.int32)
    local_rows = np.arange(starts[-1] + 1, dtype=np.int32)
    local_rows[:-1] -= np.repeat(starts[:-1], np.diff(starts))
    local_rows[-1] = -1
    return local_rows.take(rows)


def map_bus_quantities(system: System, kind: SensorKind) -> IndexArray:
    """Return each bus's row of `system.quantities` that has `kind`, or -1."""
    rows, result = np.flatnonzero(system.quantities.kind == kind), np.full(len(system.grid.buses), -1, np.int32)
    result[system.quantities.element_index[rows]] = rows
    return result


def map_end_breakers(system: System) -> IndexArray:
    """Return each branch end's row of `system.breakers`, or -1. The shape is (branch_count, 2)."""
    rows = np.full((len(system.grid.branches), 2), -1, np.int32)
    rows[system.breakers.branch_index, system.breakers.side] = np.arange(len(system.breakers))
    return rows


def map_power_readings(
    system: System, bus: IndexArray, branch: NDArray[Any], side: NDArray[Any]
) -> tuple[IndexArray, IndexArray]:
    """Return the rows of the P and Q readings of terminals in the frame of their `bus`'s area, or -1.

    A terminal is the end `side` of `branch` or, if that is -1, the injection of `bus`. An end without a P meter gets
    the far end's.
    """
    quantities, partition, results = system.quantities, system.partition, []
    areas = find_areas(partition.bus_start, bus)
    for injection_kind, flow_kind in (
        (SensorKind.P_INJECTION_MW, SensorKind.P_FLOW_MW),
        (SensorKind.Q_INJECTION_MVAR, SensorKind.Q_FLOW_MVAR),
    ):
        rows, end_rows = np.flatnonzero(quantities.kind == flow_kind), np.full((len(system.grid.branches), 2), -1)
        end_rows[quantities.element_index[rows], quantities.side[rows]] = rows
        if flow_kind == SensorKind.P_FLOW_MW:
            end_rows = np.where(end_rows >= 0, end_rows, end_rows[:, ::-1])
        rows = np.where(branch >= 0, end_rows[branch, side], map_bus_quantities(system, injection_kind)[bus])
        results.append(localize_rows(partition.quantity_start, rows, areas))
    return results[0], results[1]


def find_manual_breakers(system: System) -> BoolArray:
    """Return the breakers whose only points are manual."""
    is_real = (system.sensors.kind == SensorKind.BREAKER) & ~system.sensors.is_manual
    return np.asarray(np.bincount(system.sensor_target_index[is_real], minlength=len(system.breakers)) == 0)


def find_switches(system: System) -> BoolArray:
    """Return the switches that have one position. The others are branches like any other."""
    branches, has_breaker = system.grid.branches, map_end_breakers(system) >= 0
    is_fixed_open = ~has_breaker & ~np.column_stack([branches.is_from_closed, branches.is_to_closed])
    return np.asarray((branches.switch_kind > 0) & (has_breaker.sum(axis=1) == 1) & ~is_fixed_open.any(axis=1))


def find_metered_branches(system: System) -> BoolArray:
    quantities = system.quantities
    rows = quantities.element_index[ELEMENT_TYPES[quantities.kind] == ElementType.BRANCH]
    return np.bincount(rows, minlength=len(system.grid.branches)) > 0


def find_injection_buses(system: System) -> BoolArray:
    """Return the buses with equipment, or with a meter of their injection."""
    buses, quantities = system.grid.buses, system.quantities
    has_injection = find_shunt_buses(system.grid) | ~buses.is_zero_injection | buses.is_slack
    is_injection = np.isin(quantities.kind, (SensorKind.P_INJECTION_MW, SensorKind.Q_INJECTION_MVAR))
    has_injection[quantities.element_index[is_injection]] = True
    return has_injection


class SwitchGraph:
    """Each selected component of the branches with `is_switch` is a row of `groups`."""

    def __init__(self, system: System, is_switch: BoolArray, component: IndexArray, is_selected: BoolArray) -> None:
        """`component` has an item for each bus, and `is_selected` one for each component."""
        self.system, ends = system, get_end_buses(system.grid)
        self.bus_group: IndexArray = np.where(is_selected, np.cumsum(is_selected) - 1, -1)[component].astype(np.int32)
        """-1 for a bus that is in no group."""
        self.groups = np.zeros(int(is_selected.sum()), layout.GROUP_DTYPE)
        self.node_bus = self._sort_by_group("node", np.flatnonzero(self.bus_group >= 0), self.bus_group)
        self._bus_node = np.full(len(component), -1, np.int32)
        self._bus_node[self.node_bus] = self._number_in_groups("node", self.bus_group[self.node_bus])
        branch_group = np.where(is_switch, self.bus_group[ends[:, 0]], -1)
        self.switch_branch = self._sort_by_group("switch", np.flatnonzero(branch_group >= 0), branch_group)
        self.switch_breaker: IndexArray = map_end_breakers(system)[self.switch_branch].max(axis=1)
        self.switch_group: IndexArray = branch_group[self.switch_branch]
        self.group_area = find_areas(system.partition.bus_start, self.node_bus[self.groups["node_start"]])
        self.group_start = compute_group_starts(self.group_area, system.partition.area_count)
        end_nodes = self._bus_node[ends[self.switch_branch]]
        self.switches = self._create_switches(end_nodes)
        self.nodes, self.links = self._create_nodes(end_nodes)

    def share_tables(self, other: "SwitchGraph") -> None:
        """Use those tables of `other` that equal this graph's. They do if no switch has a meter or joins two areas."""
        for name in (
            "bus_group",
            "node_bus",
            "_bus_node",
            "switch_branch",
            "switch_breaker",
            "switch_group",
            "switches",
            "links",
        ):
            if getattr(self, name).tobytes() == getattr(other, name).tobytes():
                setattr(self, name, getattr(other, name))

    def _create_switches(self, end_nodes: IndexArray) -> RecordArray:
        partition, branches, rows = self.system.partition, self.system.grid.branches, self.switch_branch
        switches = np.zeros(len(rows), layout.SWITCH_DTYPE)
        switches["branch"] = localize_rows(partition.branch_start, rows)
        switches["breaker"] = localize_rows(partition.breaker_start, self.switch_breaker)
        switches["from_node"], switches["to_node"] = end_nodes.T
        switches["normal_position"] = layout.OPEN + (branches.is_from_closed & branches.is_to_closed)[rows]
        switches["is_manual"] = find_manual_breakers(self.system)[self.switch_breaker]
        switches["is_disconnector"] = branches.switch_kind[rows] == SwitchKind.DISCONNECTOR
        switches["rating_mva"], switches["rating_pu"] = branches.rating_mva[rows], branches.rating_voltage_pu[rows]
        return switches

    def _create_nodes(self, end_nodes: IndexArray) -> tuple[RecordArray, RecordArray]:
        """Return the nodes and their links."""
        partition, bus = self.system.partition, self.node_bus
        node_rows = (end_nodes + self.groups["node_start"][self.switch_group, None]).ravel()
        order, link_start = np.argsort(node_rows, kind="stable"), compute_group_starts(node_rows, len(bus))
        links, nodes = np.zeros(len(order), layout.LINK_DTYPE), np.zeros(len(bus), layout.NODE_DTYPE)
        links["switch"] = self._number_in_groups("switch", self.switch_group)[order // 2]
        links["node"] = end_nodes.ravel()[order ^ 1]
        first_link = 2 * self.groups["switch_start"][self.bus_group[bus]]
        nodes["bus"] = localize_rows(partition.bus_start, bus)
        nodes["link_start"], nodes["link_stop"] = link_start[:-1] - first_link, link_start[1:] - first_link
        for name, kind in (("voltage_row", SensorKind.VOLTAGE_PU), ("angle_row", SensorKind.ANGLE_DEG)):
            nodes[name] = localize_rows(partition.quantity_start, map_bus_quantities(self.system, kind)[bus])
        return nodes, links

    def _sort_by_group(self, table: str, rows: NDArray[Any], row_group: NDArray[Any]) -> IndexArray:
        """Return `rows` in the order of their groups, and record each group's range of `table`."""
        starts = compute_group_starts(row_group[rows], len(self.groups))
        self.groups[f"{table}_start"], self.groups[f"{table}_stop"] = starts[:-1], starts[1:]
        return rows[np.argsort(row_group[rows], kind="stable")].astype(np.int32)

    def _number_in_groups(self, table: str, sorted_groups: IndexArray) -> IndexArray:
        return np.asarray(np.arange(len(sorted_groups)) - self.groups[f"{table}_start"][sorted_groups], np.int32)

    @property
    def max_group_size(self) -> int:
        sizes = (
            self.groups[f"{table}_stop"] - self.groups[f"{table}_start"] for table in ("node", "switch", "terminal")
        )
        return max(int(size.max(initial=1)) for size in sizes)
