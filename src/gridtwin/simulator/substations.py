"""Replaces each bus of a bus-branch grid with the switchgear of a node-breaker substation."""

from collections import defaultdict
from collections.abc import Callable, Sequence
from dataclasses import replace
from typing import Any

import numpy as np

from gridtwin.arrays import IndexArray
from gridtwin.model.grid import Branches, BranchKind, Grid, SwitchKind, find_shunt_buses, get_end_buses
from gridtwin.model.sensors import SensorKind, Sensors
from gridtwin.model.settings import TAP_PARAMETERS
from gridtwin.model.tables import concatenate_tables, join_text, select_rows
from gridtwin.model.validation import find_home_buses

LAYOUTS = ("single_busbar", "double_busbar", "ring", "breaker_and_a_half")
_LAYOUT_SHARES = (0.2, 0.5, 0.15, 0.15)
"""Of the buses with at least four bays. The others have a single busbar."""


class _Switchgear:
    """Each layout takes a bus and its number of bays, and returns the terminal node of each bay."""

    def __init__(self, bus_count: int) -> None:
        self.node_bus = list(range(bus_count))
        self.second_busbar: IndexArray = np.arange(bus_count, dtype=np.int32)
        self.switches: list[tuple[int, int, SwitchKind, bool]] = []

    def _add_node(self, neighbour: int) -> int:
        self.node_bus.append(self.node_bus[neighbour])
        return len(self.node_bus) - 1

    def _add_series(self, start: int, kinds: Sequence[SwitchKind], end: int | None = None) -> int:
        for index, kind in enumerate(kinds):
            node = end if end is not None and index == len(kinds) - 1 else self._add_node(start)
            self.switches.append((start, node, kind, True))
            start = node
        return start

    def _add_breaker(self, start: int, end: int | None = None) -> int:
        return self._add_series(start, (SwitchKind.DISCONNECTOR, SwitchKind.BREAKER, SwitchKind.DISCONNECTOR), end)

    def add_single_busbar(self, bus: int, bay_count: int) -> list[int]:
        return [self._add_series(bus, (SwitchKind.DISCONNECTOR, SwitchKind.BREAKER)) for _ in range(bay_count)]

    def add_double_busbar(self, bus: int, bay_count: int) -> list[int]:
        self.second_busbar[bus] = second = self._add_breaker(bus)
        terminals = []
        for index in range(bay_count):
            node = self._add_node(bus)
            self.switches.append((bus, node, SwitchKind.DISCONNECTOR, index % 2 == 0))
            self.switches.append((second, node, SwitchKind.DISCONNECTOR, index % 2 == 1))
            terminals.append(self._add_series(node, (SwitchKind.BREAKER,)))
        return terminals

    def add_ring(self, bus: int, bay_count: int) -> list[int]:
        terminals = [bus]
        for _ in range(bay_count - 1):
            terminals.append(self._add_breaker(terminals[-1]))
        self._add_breaker(terminals[-1], bus)
        self.second_busbar[bus] = terminals[bay_count // 2]
        return terminals

    def add_breaker_and_a_half(self, bus: int, bay_count: int) -> list[int]:
        self.second_busbar[bus] = second = self._add_node(bus)
        terminals: list[int] = []
        while len(terminals) < bay_count:
            terminals.append(self._add_breaker(bus))
            if len(terminals) < bay_count:
                terminals.append(self._add_breaker(terminals[-1]))
            self._add_breaker(terminals[-1], second)
        return terminals


def add_substations(grid: Grid, sensors: Sensors, seed: int, layout: str | None = None) -> tuple[Grid, Sensors]:
    """Give each branch end, load, group of generators and shunt a bay, and each switch a status sensor.

    Each bus remains as a busbar or a corner of a ring, with its ID. Every second voltage sensor moves to another one.
    `layout`, one of LAYOUTS, applies to all buses with at least two bays; without it the layouts are mixed.
    """
    buses, ends, bus_count = grid.buses, get_end_buses(grid), len(grid.buses)
    has_generator = np.bincount(grid.generators.bus_index, minlength=bus_count) > 0
    has_load = (buses.load_p_mw != 0) | (buses.load_q_mvar != 0) | (~buses.is_zero_injection & ~has_generator)
    equipment = [np.flatnonzero(mask) for mask in (has_load, has_generator, find_shunt_buses(grid))]
    bay_bus = np.concatenate([ends.ravel(), *equipment])
    bay_counts, switchgear = np.bincount(bay_bus, minlength=bus_count), _Switchgear(bus_count)
    names = np.random.default_rng([seed, 7]).choice(LAYOUTS, bus_count, p=_LAYOUT_SHARES)
    names = np.where(bay_counts < (2 if layout else 4), LAYOUTS[0], layout or names)
    terminals = np.empty(len(bay_bus), np.int32)
    builders: dict[str, Callable[[int, int], list[int]]] = {
        name: getattr(switchgear, f"add_{name}") for name in LAYOUTS
    }
    terminals[np.argsort(bay_bus, kind="stable")] = [
        node for bus, count in enumerate(bay_counts.tolist()) for node in builders[names[bus]](bus, count)
    ]
    load_node, generator_node, shunt_node = np.tile(np.arange(bus_count, dtype=np.int32), (3, 1))
    parts = np.split(terminals, np.cumsum([ends.size, len(equipment[0]), len(equipment[1])]))
    for nodes, rows, values in zip((load_node, generator_node, shunt_node), equipment, parts[1:], strict=True):
        nodes[rows] = values

    node_bus = np.array(switchgear.node_bus, np.int32)
    numbers = np.arange(1, len(node_bus) - bus_count + 1)
    nodes = select_rows(buses, node_bus, is_zero_injection=np.ones(len(node_bus), np.bool_))
    nodes.id[bus_count:] = 10 ** len(str(buses.id.max())) + numbers
    is_busbar = np.arange(len(nodes)) < bus_count
    is_busbar[switchgear.second_busbar] = True
    suffixes = np.where(is_busbar[bus_count:], b" II", join_text(b" N", numbers))
    nodes = replace(nodes, name=np.concatenate([buses.name, join_text(nodes.name[bus_count:], suffixes)]))
    for targets, columns in (
        (load_node, ("load_p_mw", "load_q_mvar", "is_boundary")),
        (generator_node, ("is_slack",)),
        (shunt_node, ("shunt_conductance_pu", "shunt_susceptance_pu")),
    ):
        for name in columns:
            getattr(nodes, name)[:] = 0
            getattr(nodes, name)[targets] = getattr(buses, name)
    nodes.is_zero_injection[load_node[has_load]] = False
    nodes.is_zero_injection[generator_node[grid.generators.bus_index[grid.generators.is_in_service]]] = False
    nodes.min_voltage_pu[~is_busbar], nodes.max_voltage_pu[~is_busbar] = 0.0, np.inf  # One alarm for each busbar.
    lines = replace(grid.branches, from_bus_index=parts[0][::2].copy(), to_bus_index=parts[0][1::2].copy())
    result = Grid(
        grid.base_mva,
        nodes,
        concatenate_tables([lines, _create_switches(switchgear, 10 ** len(str(lines.id.max())))]),
        replace(grid.generators, bus_index=generator_node[grid.generators.bus_index]),
        grid.substations,
        grid.taps,
        replace(grid.shunt_steps, bus_index=shunt_node[grid.shunt_steps.bus_index]),
    )
    injection_nodes = (
        np.where(has_load, load_node, generator_node),
        np.where(has_load & has_generator, generator_node, -1),
    )
    return result, _move_sensors(grid, sensors, result, switchgear, *injection_nodes)


def _create_switches(switchgear: _Switchgear, first_id: int) -> Branches:
    first, second, kind, is_closed = np.array(switchgear.switches, np.int32).T.copy()
    ids, zeros = first_id + 1 + np.arange(len(kind)), np.zeros(len(kind))
    ideal: dict[str, Any] = dict.fromkeys(TAP_PARAMETERS, zeros) | {"ratio": zeros + 1, "rating_mva": zeros + np.nan}
    return Branches(
        ids,
        join_text(np.where(kind == SwitchKind.BREAKER, b"Breaker ", b"Disconnector "), ids),
        np.full(len(ids), BranchKind.COUPLER, np.uint8),
        first,
        second,
        is_from_closed=is_closed == 1,
        is_to_closed=np.ones(len(ids), np.bool_),
        switch_kind=kind.astype(np.uint8),
        **ideal,
    )


def _move_sensors(
    grid: Grid, sensors: Sensors, result: Grid, switchgear: _Switchgear, first_node: IndexArray, second_node: IndexArray
) -> Sensors:
    """A bus's injection sensors move to its `first_node`, and its `second_node`, unless that is -1, gets copies."""
    home_bus, is_status = (
        find_home_buses(grid, sensors.kind, sensors.element_index, sensors.side),
        sensors.kind == SensorKind.BREAKER,
    )
    is_injection = np.isin(sensors.kind, (SensorKind.P_INJECTION_MW, SensorKind.Q_INJECTION_MVAR))
    is_second = (sensors.kind == SensorKind.VOLTAGE_PU) & (np.arange(len(sensors)) % 2 == 1)
    targets = first_node[home_bus], switchgear.second_busbar[home_bus]
    moved = replace(sensors, element_index=np.select([is_injection, is_second], targets, sensors.element_index))
    rows = np.flatnonzero(is_injection & (second_node[home_bus] >= 0))
    copies = select_rows(
        sensors, rows, id=join_text(sensors.id[rows], b"-g"), element_index=second_node[home_bus[rows]]
    )
    template = np.full(len(grid.buses), np.argmax(is_status))
    template[home_bus[is_status]] = np.flatnonzero(is_status)
    switches = np.arange(len(grid.branches), len(result.branches), dtype=np.int32)
    statuses = select_rows(
        sensors,
        template[np.array(switchgear.node_bus)[result.branches.from_bus_index[switches]]],
        id=join_text(b"sw-", result.branches.id[switches]),
        element_index=switches,
        side=np.zeros(len(switches), np.uint8),
    )
    joined = concatenate_tables([select_rows(moved, ~is_status), copies, statuses])
    return replace(joined, gateway_id=sensors.gateway_id, gateway_flush_interval_s=sensors.gateway_flush_interval_s)


class BayFinder:
    """Finds the switches that operate on a bay, in the normal positions."""

    def __init__(self, grid: Grid) -> None:
        self._branches, self._ends = grid.branches, get_end_buses(grid)
        self._switches: defaultdict[int, list[int]] = defaultdict(list)
        rows = np.flatnonzero(grid.branches.switch_kind)
        for row, nodes in zip(rows.tolist(), self._ends[rows].tolist(), strict=True):
            for node in nodes:
                self._switches[node].append(row)

    def _is_closed(self, switch: int) -> bool:
        return bool(self._branches.is_from_closed[switch] and self._branches.is_to_closed[switch])

    def list_breakers(self, node: int) -> list[int]:
        """Return the closed breakers that protection opens to isolate `node`."""
        nodes, breakers = [node], set()
        for current in nodes:
            for switch in filter(self._is_closed, self._switches[current]):
                if self._branches.switch_kind[switch] == SwitchKind.BREAKER:
                    breakers.add(switch)
                elif (other := int(self._ends[switch].sum()) - current) not in nodes:
                    nodes.append(other)
        return sorted(breakers)

    def list_transfers(self) -> list[tuple[int, int]]:
        """Return, for each bay that selects one of two busbars, its open and its closed disconnector."""
        pairs = (
            sorted(
                (row for row in rows if self._branches.switch_kind[row] == SwitchKind.DISCONNECTOR), key=self._is_closed
            )
            for rows in self._switches.values()
            if len(rows) == 3 and SwitchKind.BREAKER in self._branches.switch_kind[rows]
        )
        return [(rows[0], rows[1]) for rows in pairs if [*map(self._is_closed, rows)] == [False, True]]

    def list_bus_couplers(self) -> list[int]:
        """Return the breakers between two closed disconnectors that lead to busbars with transferable bays."""
        busbars = {node for pair in self.list_transfers() for node in self._ends[list(pair)].ravel().tolist()}
        busbars = {node for node in busbars if self._leads_to_disconnectors(node)}
        counts: defaultdict[int, int] = defaultdict(int)
        for busbar in busbars:
            for breaker in self.list_breakers(busbar):
                counts[breaker] += 1
        return sorted(breaker for breaker, count in counts.items() if count == 2)

    def _leads_to_disconnectors(self, node: int) -> bool:
        return bool((self._branches.switch_kind[self._switches[node]] == SwitchKind.DISCONNECTOR).all())
