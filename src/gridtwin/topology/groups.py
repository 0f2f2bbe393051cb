"""Finds the groups of a system and their compact form, from the model alone."""

from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

from gridtwin.arrays import BoolArray, ByteArray, IndexArray, Int64Array, RecordArray
from gridtwin.model.catalog import get_keys
from gridtwin.model.frame import Evidence
from gridtwin.model.graph import find_components, find_group_maxima
from gridtwin.model.grid import find_shunt_buses, find_source_buses, get_end_buses, has_switches, is_undeclared
from gridtwin.model.sensors import ELEMENT_TYPES, SensorKind
from gridtwin.model.state import Reason, State
from gridtwin.model.system import System
from gridtwin.model.tables import compute_group_starts, select_rows
from gridtwin.topology import layout
from gridtwin.topology.graph import (
    SwitchGraph,
    find_injection_buses,
    find_manual_breakers,
    find_metered_branches,
    find_switches,
    localize_rows,
    map_end_breakers,
    map_power_readings,
)
from gridtwin.topology.outages import OutageReview
from gridtwin.topology.switchyards import Switchyards


def has_topology(system: System) -> bool:
    """Return whether the estimator needs the topology processor for `system`."""
    return has_switches(system.grid) or bool(system.sensors.is_manual.any())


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


class SwitchGroups(SwitchGraph):
    """The static tables of every group, and those of the reviews that follow the expansion of a state."""

    def __init__(self, system: System) -> None:
        self.system, grid = system, system.grid
        self._ends, self._end_breakers = get_end_buses(grid), map_end_breakers(system)
        self._is_end_closed = np.column_stack([grid.branches.is_from_closed, grid.branches.is_to_closed])
        is_manual = find_manual_breakers(system)
        is_closed = self._is_end_closed[system.breakers.branch_index, system.breakers.side]
        self.normal_positions: ByteArray = (is_manual * (layout.OPEN + is_closed)).astype(np.uint8)
        """For each breaker: the position that a manual point assumes, or else UNKNOWN."""
        self._index_sensors()
        self.switchyards, self.outages = Switchyards(system), OutageReview(system)
        is_switch = find_switches(system) & ~find_metered_branches(system)
        count, component = find_components(len(grid.buses), *self._ends[is_switch].T)
        self._has_shunt, self._has_injection = find_shunt_buses(grid), find_injection_buses(system)
        self._keeps_bus = self._find_separate_buses(is_switch, component)
        is_normal = is_switch & self._is_end_closed.all(axis=1)
        normal_component = find_components(len(grid.buses), *self._ends[is_normal].T)[1]
        super().__init__(system, is_switch, component, np.bincount(component, minlength=count) > 1)
        self.share_tables(self.switchyards)
        self.group_breaker: IndexArray = self.switch_breaker[
            find_group_maxima(self.switch_group, 1 - is_manual[self.switch_breaker])
        ]
        """For each group, the breaker whose sensors' gateways its bay breakers have."""
        self.is_irreducible = self._find_irreducible_groups(is_manual)
        """True for a group that is always expanded: it has several base voltages or gateways, or no section."""
        self._create_sections(is_switch, normal_component)
        self._create_tables()
        self.node_counts: IndexArray = (self.groups["node_stop"] - self.groups["node_start"]) * ~self.is_irreducible
        """For each group, the nodes that count toward a limit on expansions."""
        self.can_split = self._find_splittable_groups()
        """False for a group in which a wrong status can only cut off single terminals, as its bay breakers do."""
        del self._ends, self._end_breakers, self._is_end_closed

    def _index_sensors(self) -> None:
        """Derive what every reduction needs of the sensors."""
        system, sensors, grid = self.system, self.system.sensors, self.system.grid
        keys, no_rows = get_keys(system), np.zeros(0, np.int32)
        self.keys = replace(keys, wire_index=no_rows, branches=select_rows(keys.branches, no_rows))
        """Without the tables that no estimator reads."""
        self.undeclared_columns = [
            name for name in ("scan_period_s", "deadband") if is_undeclared(getattr(sensors, name))
        ]
        starts = np.cumsum([0, len(grid.buses), len(grid.branches), len(grid.shunt_steps)], dtype=np.int32)
        self.sensor_element: IndexArray = starts[ELEMENT_TYPES[sensors.kind]] + sensors.element_index
        """A row of the tables of all ElementTypes, concatenated."""
        is_status, targets = sensors.kind == SensorKind.BREAKER, system.sensor_target_index
        self.statuses = np.flatnonzero(is_status)[np.argsort(targets[is_status], kind="stable")].astype(np.int32)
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

    def _find_separate_buses(self, is_switch: BoolArray, bus_group: IndexArray) -> BoolArray:
        """Return the buses with a branch end that has a position of its own, or whose branch could become a loop."""
        is_separate = (self._end_breakers >= 0) | ~self._is_end_closed
        is_separate[:, 0] |= ~is_separate[:, 1] & (bus_group[self._ends[:, 0]] == bus_group[self._ends[:, 1]])
        return np.bincount(self._ends[is_separate & ~is_switch[:, None]], minlength=len(bus_group)) > 0

    def _count_terminals(self, is_switch: BoolArray) -> IndexArray:
        """For each bus. The branches at a bus that may become a satellite count once."""
        end_counts = np.bincount(self._ends[~is_switch].ravel(), minlength=len(self._has_injection))
        return np.where(self._has_injection | self._keeps_bus, 1, end_counts)

    def _find_irreducible_groups(self, is_manual: BoolArray) -> BoolArray:
        """Return the groups with several base voltages, or with statuses of different gateways."""
        base_kv, gateways = self.system.grid.buses.base_kv[self._ends[self.switch_branch]], self._hash_gateways()
        is_foreign = gateways[self.switch_breaker] != gateways[self.group_breaker[self.switch_group]]
        is_mixed = is_foreign & ~is_manual[self.switch_breaker] | (base_kv[:, 0] != base_kv[:, 1])
        return np.bincount(self.switch_group, is_mixed, len(self.groups)) > 0

    def _hash_gateways(self) -> NDArray[np.uint64]:
        """Return, for each breaker, a hash of the set of its sensors' gateways."""
        sensors = self.system.sensors
        rows = np.flatnonzero(sensors.kind == SensorKind.BREAKER)
        codes = np.random.default_rng(0).integers(2**64, size=len(sensors.gateway_id), dtype=np.uint64)
        pairs = np.unique(self.system.sensor_target_index[rows].astype(np.int64) << 32 | sensors.gateway_index[rows])
        hashes = np.zeros(len(self.system.breakers), np.uint64)
        np.add.at(hashes, pairs >> 32, codes[pairs & 0xFFFFFFFF])
        return hashes

    def _create_sections(self, is_switch: BoolArray, normal: IndexArray) -> None:
        buses, is_node = self.system.grid.buses, self.bus_group >= 0
        is_connected = is_node & (np.bincount(normal, self._count_terminals(is_switch))[normal] > 1)
        # A group without a section is never compact, so its first node's component can stand in for one.
        has_no_section = np.bincount(self.bus_group[is_connected], minlength=len(self.groups)) == 0
        is_connected |= np.isin(normal, normal[self.node_bus[self.groups["node_start"][has_no_section]]])
        self.is_irreducible |= has_no_section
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
        system, partition = self.system, self.system.partition
        first_section = self.groups["section_start"][self.bus_group] if len(self.groups) else self.bus_group
        self.nodes["is_satellite"] = self.is_satellite[self.node_bus]
        self.nodes["section"] = self.bus_section[self.node_bus] - first_section[self.node_bus]
        self.sections: RecordArray = np.zeros(len(self._section_hub), layout.SECTION_DTYPE)
        self.sections["hub"] = self._bus_node[self._section_hub]
        self.sections["has_busbar"] = ~np.isin(self._section_hub, self.bays.bus[self.bays.kind == layout.BRANCH_END])
        self.terminals = terminals = np.zeros(len(bus := self.bays.bus), layout.TERMINAL_DTYPE)
        terminals["kind"], terminals["node"], terminals["side"] = self.bays.kind, self._bus_node[bus], self.bays.side
        terminals["section"], terminals["has_shunt"] = self.bus_section[bus] - first_section[bus], self._has_shunt[bus]
        terminals["p_row"], terminals["q_row"] = map_power_readings(system, bus, self.bays.branch, self.bays.side)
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

    def limit_expansion(
        self, rows: NDArray[np.integer], priorities: NDArray[np.integer], max_node_count: int
    ) -> Int64Array:
        """Return those of the groups `rows` with the highest `priorities` that have at most `max_node_count` nodes."""
        rows = rows[np.argsort(-priorities.astype(np.int64), kind="stable")].astype(np.int64)
        return rows[np.cumsum(self.node_counts[rows]) <= max_node_count]

    def list_doubted_groups(self, area: int, state: State) -> IndexArray:
        """Return the area's groups of which a published `state` has withheld a fresh status."""
        is_doubted = (state.breakers["reason"] == Reason.CONTRADICTED) & (state.breakers["evidence"] == Evidence.FRESH)
        rows = self.system.partition.breaker_start[area] + np.flatnonzero(is_doubted)
        branch = self.system.breakers.branch_index[rows]
        groups = self.bus_group[self.system.grid.branches.from_bus_index[branch]]
        return np.asarray(groups[groups >= 0])
