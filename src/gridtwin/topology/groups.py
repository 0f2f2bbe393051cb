"""Finds the groups of a system that have a compact form, from the model alone."""

from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from gridtwin.arrays import BoolArray, ByteArray, FloatArray, IndexArray, Int64Array, RecordArray
from gridtwin.model.catalog import get_keys
from gridtwin.model.frame import Evidence
from gridtwin.model.graph import find_components, find_group_maxima
from gridtwin.model.grid import find_shunt_buses, find_source_buses, get_end_buses, has_switches, is_undeclared
from gridtwin.model.sensors import ELEMENT_TYPES, ElementType, SensorKind
from gridtwin.model.state import BUS_COLUMNS, Reason, State
from gridtwin.model.system import System
from gridtwin.model.tables import compute_group_starts
from gridtwin.topology import layout


def has_topology(system: System) -> bool:
    """Return whether the estimator needs the topology processor for `system`."""
    return has_switches(system.grid) or bool(system.sensors.is_manual.any())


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


def _list_area_edges(system: System, normal_positions: ByteArray) -> list[RecordArray | None]:
    """Return each area's edges, or None if it has no switch that is assumed to be open."""
    partition, branches = system.partition, system.grid.branches
    if not (normal_positions == layout.OPEN).any():
        return [None] * partition.area_count
    ends, breakers = get_end_buses(system.grid), map_end_breakers(system)
    end_areas = np.searchsorted(partition.bus_start, ends, side="right") - 1
    rows = np.concatenate([np.arange(len(ends)), np.flatnonzero(end_areas[:, 0] != end_areas[:, 1])])
    areas = np.concatenate([end_areas[:, 0], end_areas[rows[len(ends) :], 1]]).astype(np.int32)
    edges = np.zeros(len(rows), layout.EDGE_DTYPE)
    edges["branch"] = localize_rows(partition.branch_start, rows, areas)
    for side, is_closed in enumerate((branches.is_from_closed, branches.is_to_closed)):
        edges["bus"][:, side] = localize_rows(partition.bus_start, ends[rows, side], areas)
        edges["breaker"][:, side] = localize_rows(partition.breaker_start, breakers[rows, side], areas)
        edges["position"][:, side] = np.where(is_closed[rows], layout.CLOSED, layout.OPEN)
    parts = np.split(edges[np.argsort(areas, kind="stable")], compute_group_starts(areas, partition.area_count)[1:-1])
    positions = np.split(normal_positions, partition.breaker_start[1:-1])
    return [part if (own == layout.OPEN).any() else None for part, own in zip(parts, positions, strict=True)]


@dataclass(frozen=True)
class _Terminals:
    """Sorted by group. Buses and branches are rows of the whole system."""

    kind: IndexArray
    bus: IndexArray
    branch: Int64Array
    """-1 unless the kind is BRANCH_END."""
    side: Int64Array
    is_connected: BoolArray
    """To its section, in the normal positions."""


class SwitchGroups:
    """The static tables of every group that has a compact form. The other buses and switches are in no group."""

    def __init__(self, system: System) -> None:
        self.system, grid = system, system.grid
        self._ends, self._end_breakers = get_end_buses(grid), map_end_breakers(system)
        self._is_end_closed = np.column_stack([grid.branches.is_from_closed, grid.branches.is_to_closed])
        is_status = system.sensors.kind == SensorKind.BREAKER
        is_real = is_status & ~system.sensors.is_manual
        self._is_manual = np.bincount(system.sensor_target_index[is_real], minlength=len(system.breakers)) == 0
        is_closed = self._is_end_closed[system.breakers.branch_index, system.breakers.side]
        self.normal_positions: ByteArray = (self._is_manual * (layout.OPEN + is_closed)).astype(np.uint8)
        """For each breaker: the position that a manual point assumes, or else UNKNOWN."""
        self._index_sensors()
        self.area_edges = _list_area_edges(system, self.normal_positions)
        self.has_load: BoolArray = ~grid.buses.is_zero_injection
        is_switch = self._find_switches()
        count, bus_group = find_components(len(grid.buses), *self._ends[is_switch].T)
        self._has_shunt, self._has_injection = self._find_injections()
        self._keeps_bus = self._find_separate_buses(is_switch, bus_group)
        is_normal = is_switch & self._is_end_closed.all(axis=1)
        normal_component = find_components(len(grid.buses), *self._ends[is_normal].T)[1]
        is_reducible = np.bincount(bus_group, minlength=count) > 1
        is_reducible[bus_group[self._find_irreducible_buses(is_switch, bus_group, normal_component)]] = False
        self.bus_group: IndexArray = np.where(is_reducible, np.cumsum(is_reducible) - 1, -1)[bus_group].astype(np.int32)
        """-1 for a bus that is in no group."""
        self.groups = np.zeros(int(is_reducible.sum()), layout.GROUP_DTYPE)
        self.node_bus = self._sort_by_group("node", np.flatnonzero(self.bus_group >= 0), self.bus_group)
        self._bus_node = np.full(len(grid.buses), -1, np.int32)
        self._bus_node[self.node_bus] = self._number_in_groups("node", self.bus_group[self.node_bus])
        branch_group = np.where(is_switch, self.bus_group[self._ends[:, 0]], -1)
        self.switch_branch = self._sort_by_group("switch", np.flatnonzero(branch_group >= 0), branch_group)
        self.switch_breaker: IndexArray = self._end_breakers[self.switch_branch].max(axis=1)
        self.switch_group: IndexArray = branch_group[self.switch_branch]
        self.group_area = find_areas(system.partition.bus_start, self.node_bus[self.groups["node_start"]])
        self.group_start = compute_group_starts(self.group_area, system.partition.area_count)
        self.group_breaker: IndexArray = self.switch_breaker[
            find_group_maxima(self.switch_group, 1 - self._is_manual[self.switch_breaker])
        ]
        """For each group, the breaker whose sensors' gateways its bay breakers have."""
        self._create_sections(is_switch, normal_component)
        self._create_tables()
        self.can_split = self._find_splittable_groups()
        """False for a group in which a wrong status can only cut off single terminals, as its bay breakers do."""

    def _index_sensors(self) -> None:
        """Derive what every reduction needs of the sensors."""
        system, sensors, grid = self.system, self.system.sensors, self.system.grid
        self.keys = get_keys(system)
        self.undeclared_columns = [
            name for name in ("scan_period_s", "deadband") if is_undeclared(getattr(sensors, name))
        ]
        starts = np.cumsum([0, len(grid.buses), len(grid.branches), len(grid.shunt_steps)], dtype=np.int32)
        self.sensor_element: IndexArray = starts[ELEMENT_TYPES[sensors.kind]] + sensors.element_index
        """A row of the tables of all ElementTypes, concatenated."""
        is_status, targets = sensors.kind == SensorKind.BREAKER, system.sensor_target_index
        self.statuses = np.flatnonzero(is_status)[np.argsort(targets[is_status], kind="stable")]
        self.status_start = compute_group_starts(targets[is_status], len(system.breakers))
        """For each breaker, its first item of `statuses`, which are sensors."""
        self.quantity_sensor = np.zeros(len(system.quantities), np.int32)
        self.quantity_sensor[targets[~is_status]] = np.flatnonzero(~is_status)

    def _find_splittable_groups(self) -> BoolArray:
        counts = {
            name: self.groups[f"{name}_stop"] - self.groups[f"{name}_start"]
            for name in ("node", "switch", "terminal", "section")
        }
        degree = self.nodes["link_stop"] - self.nodes["link_start"]
        degree += np.bincount(self.bays.bus, minlength=len(self.bus_group))[self.node_bus]
        fork_counts = np.bincount(self.bus_group[self.node_bus], degree > 2, len(self.groups))
        is_meshed = (fork_counts > 1) | (counts["switch"] >= counts["node"])
        return np.asarray(is_meshed & (counts["terminal"] > 3) | (counts["section"] > 1))

    def _find_injections(self) -> tuple[BoolArray, BoolArray]:
        buses, quantities = self.system.grid.buses, self.system.quantities
        has_shunt = find_shunt_buses(self.system.grid)
        has_injection = has_shunt | ~buses.is_zero_injection | buses.is_slack
        is_injection = np.isin(quantities.kind, (SensorKind.P_INJECTION_MW, SensorKind.Q_INJECTION_MVAR))
        has_injection[quantities.element_index[is_injection]] = True
        return has_shunt, has_injection

    def _find_switches(self) -> BoolArray:
        """Return the switches that have one position and no meter. The others are branches like any other."""
        system, has_breaker = self.system, self._end_breakers >= 0
        is_switch = (system.grid.branches.switch_kind > 0) & (has_breaker.sum(axis=1) == 1)
        is_switch &= (has_breaker | self._is_end_closed).all(axis=1)
        quantities = system.quantities
        is_switch[quantities.element_index[ELEMENT_TYPES[quantities.kind] == ElementType.BRANCH]] = False
        return np.asarray(is_switch)

    def _find_separate_buses(self, is_switch: BoolArray, bus_group: IndexArray) -> BoolArray:
        """Return the buses with a branch end that has a position of its own, or whose branch could become a loop."""
        is_separate = (self._end_breakers >= 0) | ~self._is_end_closed
        is_separate[:, 0] |= ~is_separate[:, 1] & (bus_group[self._ends[:, 0]] == bus_group[self._ends[:, 1]])
        return np.bincount(self._ends[is_separate & ~is_switch[:, None]], minlength=len(bus_group)) > 0

    def _count_terminals(self, is_switch: BoolArray) -> IndexArray:
        """For each bus. The branches at a bus that may become a satellite count once."""
        end_counts = np.bincount(self._ends[~is_switch].ravel(), minlength=len(self._has_injection))
        return np.where(self._has_injection | self._keeps_bus, 1, end_counts)

    def _find_irreducible_buses(self, is_switch: BoolArray, bus_group: IndexArray, normal: IndexArray) -> IndexArray:
        """Return a bus of each group that has no section, several base voltages, or statuses of different gateways."""
        system, ends = self.system, self._ends
        is_section = np.bincount(normal, self._count_terminals(is_switch))[normal] > 1
        base_kv = system.grid.buses.base_kv[ends]
        has_section = np.bincount(bus_group, is_section)[bus_group] > 0
        status_bus = ends[system.breakers.branch_index, 0]
        rows = np.flatnonzero(is_switch[system.breakers.branch_index] & ~self._is_manual)
        gateways, some_gateways = self._hash_gateways()[rows], np.zeros(bus_group.max() + 1, np.uint64)
        some_gateways[bus_group[status_bus[rows]]] = gateways
        return np.concatenate(
            [
                ends[is_switch & (base_kv[:, 0] != base_kv[:, 1]), 0],
                np.flatnonzero(~has_section),
                status_bus[rows[gateways != some_gateways[bus_group[status_bus[rows]]]]],
            ]
        )

    def _hash_gateways(self) -> NDArray[np.uint64]:
        """Return, for each breaker, a hash of the set of its sensors' gateways."""
        sensors = self.system.sensors
        rows = np.flatnonzero(sensors.kind == SensorKind.BREAKER)
        codes = np.random.default_rng(0).integers(2**64, size=len(sensors.gateway_id), dtype=np.uint64)
        pairs = np.unique(self.system.sensor_target_index[rows].astype(np.int64) << 32 | sensors.gateway_index[rows])
        hashes = np.zeros(len(self.system.breakers), np.uint64)
        np.add.at(hashes, pairs >> 32, codes[pairs & 0xFFFFFFFF])
        return hashes

    def _sort_by_group(self, table: str, rows: NDArray[Any], row_group: NDArray[Any]) -> IndexArray:
        """Return `rows` in the order of their groups, and record each group's range of `table`."""
        starts = compute_group_starts(row_group[rows], len(self.groups))
        self.groups[f"{table}_start"], self.groups[f"{table}_stop"] = starts[:-1], starts[1:]
        return rows[np.argsort(row_group[rows], kind="stable")].astype(np.int32)

    def _number_in_groups(self, table: str, sorted_groups: IndexArray) -> IndexArray:
        return np.asarray(np.arange(len(sorted_groups)) - self.groups[f"{table}_start"][sorted_groups], np.int32)

    def _create_sections(self, is_switch: BoolArray, normal: IndexArray) -> None:
        buses, is_node = self.system.grid.buses, self.bus_group >= 0
        is_connected = is_node & (np.bincount(normal, self._count_terminals(is_switch))[normal] > 1)
        members = np.flatnonzero(is_connected)
        degree = np.bincount(self._ends[is_switch].ravel(), minlength=len(buses))
        candidates = members[find_group_maxima(normal[members], degree[members])]
        self._section_hub = hubs = self._sort_by_group("section", candidates, self.bus_group)
        component_section = np.full(len(buses), -1, np.int32)
        component_section[normal[hubs]] = np.arange(len(hubs))
        self.bus_section: IndexArray = component_section[normal]
        """A row of `sections`, or -1."""
        is_isolated = is_node & ~is_connected
        self.bus_section[is_isolated] = self.groups["section_start"][self.bus_group[is_isolated]]
        # A resident's injection reads 0 once it is disconnected, but its shunt would stay in the section's equations.
        candidates = np.flatnonzero(is_connected & self._has_injection & ~self._keeps_bus)
        score = 4 * ~self._has_shunt[candidates] + 2 * (buses.load_p_mw[candidates] > 0) + buses.is_slack[candidates]
        residents = candidates[find_group_maxima(self.bus_section[candidates], score)]
        self.section_head: IndexArray = hubs.copy()
        """For each section, the bus whose row of `Buses` describes it: its resident, or else its hub."""
        self.section_head[self.bus_section[residents]] = residents
        self.is_satellite: BoolArray = is_node & (self._has_injection | self._keeps_bus)
        self.is_satellite[residents] = False
        satellites = np.flatnonzero(self.is_satellite)
        branch, side = np.nonzero(~is_switch[:, None] & (is_node & ~self.is_satellite)[self._ends])
        bus = np.concatenate([self._ends[branch, side], residents, satellites])
        counts, order = (
            (len(branch), len(residents), len(satellites)),
            self._sort_by_group("terminal", np.arange(len(bus)), self.bus_group[bus]),
        )
        kind = np.repeat([layout.BRANCH_END, layout.RESIDENT, layout.SATELLITE], counts)
        branch, side = (
            np.pad(item, (0, sum(counts[1:])), constant_values=fill) for item, fill in ((branch, -1), (side, 0))
        )
        self.bays = _Terminals(kind[order], bus[order], branch[order], side[order], is_connected[bus[order]])

    def _create_tables(self) -> None:
        system, partition, branches = self.system, self.system.partition, self.system.grid.branches
        first_section = self.groups["section_start"][self.bus_group] if len(self.groups) else self.bus_group
        self.switches = switches = np.zeros(len(rows := self.switch_branch), layout.SWITCH_DTYPE)
        switches["branch"] = localize_rows(partition.branch_start, rows)
        switches["breaker"] = localize_rows(partition.breaker_start, self.switch_breaker)
        switches["from_node"], switches["to_node"] = self._bus_node[self._ends[rows]].T
        switches["normal_position"] = layout.OPEN + self._is_end_closed[rows].all(axis=1)
        switches["is_manual"] = self._is_manual[self.switch_breaker]
        switches["rating_mva"], switches["rating_pu"] = branches.rating_mva[rows], branches.rating_voltage_pu[rows]

        end_nodes = (self._bus_node[self._ends[rows]] + self.groups["node_start"][self.switch_group, None]).ravel()
        order, link_start = np.argsort(end_nodes, kind="stable"), compute_group_starts(end_nodes, len(self.node_bus))
        self.links: RecordArray = np.zeros(len(order), layout.LINK_DTYPE)
        self.links["switch"] = self._number_in_groups("switch", self.switch_group)[order // 2]
        self.links["node"] = self._bus_node[self._ends[rows]].ravel()[order ^ 1]

        self.nodes = nodes = np.zeros(len(bus := self.node_bus), layout.NODE_DTYPE)
        first_link = 2 * self.groups["switch_start"][self.bus_group[bus]]
        nodes["bus"], nodes["is_satellite"] = localize_rows(partition.bus_start, bus), self.is_satellite[bus]
        nodes["link_start"], nodes["link_stop"] = link_start[:-1] - first_link, link_start[1:] - first_link
        nodes["section"] = self.bus_section[bus] - first_section[bus]
        for name, kind in (("voltage_row", SensorKind.VOLTAGE_PU), ("angle_row", SensorKind.ANGLE_DEG)):
            nodes[name] = localize_rows(partition.quantity_start, map_bus_quantities(system, kind)[bus])

        self.sections: RecordArray = np.zeros(len(self._section_hub), layout.SECTION_DTYPE)
        self.sections["hub"] = self._bus_node[self._section_hub]
        self.sections["has_busbar"] = ~np.isin(self._section_hub, self.bays.bus[self.bays.kind == layout.BRANCH_END])
        self.terminals = terminals = np.zeros(len(bus := self.bays.bus), layout.TERMINAL_DTYPE)
        terminals["kind"], terminals["node"], terminals["side"] = self.bays.kind, self._bus_node[bus], self.bays.side
        terminals["section"], terminals["has_shunt"] = self.bus_section[bus] - first_section[bus], self._has_shunt[bus]
        for name, kind in (("p_row", SensorKind.P_INJECTION_MW), ("q_row", SensorKind.Q_INJECTION_MVAR)):
            terminals[name] = localize_rows(partition.quantity_start, map_bus_quantities(system, kind)[bus])
        areas = self.group_area[self.bus_group[bus]]
        terminals["whole_branch"] = localize_rows(partition.branch_start, self.bays.branch, areas)
        terminals["is_source"] = find_source_buses(system.grid)[bus]
        self._set_open_end_voltages()

    def _set_open_end_voltages(self) -> None:
        """With no current at this end, V = V_far / (1 + z * y), where y is this end's shunt."""
        branches, rows = self.system.grid.branches, np.flatnonzero(self.bays.branch >= 0)
        branch, is_to_end = self.bays.branch[rows], self.bays.side[rows] == 1
        from_shunt = branches.from_conductance_pu[branch] + 1j * branches.from_susceptance_pu[branch]
        to_shunt = branches.to_conductance_pu[branch] + 1j * branches.to_susceptance_pu[branch]
        impedance = branches.resistance_pu[branch] + 1j * branches.reactance_pu[branch]
        ratio = 1 / (1 + impedance * np.where(is_to_end, to_shunt, from_shunt))
        # A tap may have moved, or have been estimated.
        ratio[(branches.ratio[branch] != 1) | (branches.shift_deg[branch] != 0)] = np.nan
        ratio[np.isin(branch, self.system.grid.taps.branch_index)] = np.nan
        self.terminals["voltage_ratio"][rows], self.terminals["shift_deg"][rows] = abs(ratio), np.angle(ratio, deg=True)

    def load_injections(self, area: int, state: State, memory_mw: FloatArray) -> None:
        """Set the area's items of `memory_mw`, each terminal's last significant injection, from a published `state`.

        A resident without an injection, and with a doubted bay, may have had any injection before.
        """
        groups = self.groups[slice(*self.group_start[area : area + 2])]
        rows = np.arange(groups["terminal_start"][0], groups["terminal_stop"][-1]) if len(groups) else np.arange(0)
        rows = rows[self.bays.kind[rows] == layout.RESIDENT]
        cells = state.buses[self.bays.bus[rows] - self.system.partition.bus_start[area]]
        power = cells[:, BUS_COLUMNS.index("p_injection_mw")]
        is_significant = np.abs(power["value"]) > layout.REMEMBERED_SIGMAS * power["sigma"]
        memory_mw[rows] = np.where(is_significant, np.abs(power["value"]), 0.0)
        group = self.groups[self.bus_group[self.bays.bus[rows]]]
        links = self.nodes["link_start"][group["node_start"] + self.terminals["node"][rows]] + 2 * group["switch_start"]
        breakers = self.switches["breaker"][group["switch_start"] + self.links["switch"][links]]
        is_doubted = (state.breakers["reason"][breakers] == Reason.CONTRADICTED) & (np.abs(power["value"]) >= 0)
        is_doubted &= ~self.system.grid.buses.is_zero_injection[self.bays.bus[rows]] & (cells["label"][:, 0] == 0)
        memory_mw[rows[is_doubted & ~is_significant]] = np.inf

    def list_doubted_groups(self, area: int, state: State) -> IndexArray:
        """Return the area's groups of which a published `state` has withheld a fresh status."""
        is_doubted = (state.breakers["reason"] == Reason.CONTRADICTED) & (state.breakers["evidence"] == Evidence.FRESH)
        rows = self.system.partition.breaker_start[area] + np.flatnonzero(is_doubted)
        branch = self.system.breakers.branch_index[rows]
        groups = self.bus_group[self.system.grid.branches.from_bus_index[branch]]
        return np.asarray(groups[groups >= 0])

    @property
    def max_group_size(self) -> int:
        sizes = (
            self.groups[f"{table}_stop"] - self.groups[f"{table}_start"] for table in ("node", "switch", "terminal")
        )
        return max(int(size.max(initial=1)) for size in sizes)
