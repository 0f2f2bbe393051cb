"""Small node-breaker networks in XIIDM, and exact states of them."""

from dataclasses import replace

import numpy as np
import pypowsybl

from gridtwin.model.assembly import build_system
from gridtwin.model.importers import load_model
from gridtwin.model.importers.switches import add_manual_points, open_switches_at_their_sensors
from gridtwin.model.sensors import SensorKind, Sensors
from gridtwin.model.state import Label, Reason
from tests.whatif.cases import create_exact_state

BASE_KV = 100.0


class Station:
    """A voltage level with the busbars `NAME.1` and so on. A bay has the selectors `BAY.1` and so on, and `BAY.CB`."""

    def __init__(self, network, name, busbar_count=1):
        self.network, self.name, self.busbar_count, self._node_count = network, name, busbar_count, busbar_count
        network.create_voltage_levels(id=name, substation_id="S", topology_kind="NODE_BREAKER", nominal_v=BASE_KV)
        for node in range(busbar_count):
            network.create_busbar_sections(id=f"{name}.{node + 1}", voltage_level_id=name, node=node)

    def add_switch(self, switch_id, nodes, kind="DISCONNECTOR", is_open=False):
        ends = {"node1": nodes[0], "node2": nodes[1]}
        self.network.create_switches(id=switch_id, voltage_level_id=self.name, kind=kind, open=is_open, **ends)

    def add_bay(self, name, busbar=0):
        inner, outer, self._node_count = self._node_count, self._node_count + 1, self._node_count + 2
        for node in range(self.busbar_count):
            self.add_switch(f"{name}.{node + 1}", (node, inner), is_open=node != busbar)
        self.add_switch(f"{name}.CB", (inner, outer), "BREAKER")
        return outer

    def add_load(self, name, p_mw, q_mvar=0.0):
        self.network.create_loads(id=name, voltage_level_id=self.name, node=self.add_bay(name), p0=p_mw, q0=q_mvar)

    def add_generator(self, name, p_mw, is_regulating=True):
        settings = {"target_q": 0, "min_p": 0, "max_p": 5 * p_mw, "target_v": BASE_KV, "target_p": p_mw}
        node = self.add_bay(name)
        self.network.create_generators(
            id=name, voltage_level_id=self.name, node=node, voltage_regulator_on=is_regulating, **settings
        )

    def add_line(self, name, other, x_ohm=5.0):
        """Return its node in `other`."""
        ends = {"voltage_level1_id": self.name, "node1": self.add_bay(f"{self.name}.{name}")}
        ends |= {"voltage_level2_id": other.name, "node2": other.add_bay(f"{other.name}.{name}")}
        self.network.create_lines(id=name, r=x_ohm / 10, x=x_ohm, g1=0, g2=0, b1=0, b2=0, **ends)
        return ends["node2"]


def create_stations(*busbar_counts):
    network = pypowsybl.network.create_empty()
    network.create_substations(id="S")
    return [Station(network, name, count) for name, count in zip("ABCD", busbar_counts, strict=False)]


def import_system(network, directory):
    """Return its system, in which each switch has a status whose ID is the switch's."""
    (path := directory / "grid.xiidm").write_text(network.save_to_string("XIIDM"))
    grid, one = load_model(path)[0], np.zeros(1, np.int32)
    kind, side = np.array([SensorKind.VOLTAGE_PU], np.uint8), np.zeros(1, np.uint8)
    sensors = Sensors(np.array([b"v"]), one, kind, one, side, np.ones(1), np.zeros(1, np.bool_), np.array([b"gw"]))
    sensors = add_manual_points(grid, sensors)
    sensors = replace(sensors, is_manual=np.zeros(len(sensors), np.bool_))
    return build_system(open_switches_at_their_sensors(grid, sensors, ()), sensors, 1)


def find_rows(table, *source_ids):
    return [table.source_id.tolist().index(source_id.encode()) for source_id in source_ids]


def create_switched_state(system, *operated):
    branches = system.grid.branches
    is_operated = np.isin(np.arange(len(branches)), find_rows(branches, *operated))
    return create_exact_state(system, is_from_closed=branches.is_from_closed ^ is_operated)


def hide_positions(system, state, *switch_ids):
    rows = np.isin(system.breakers.branch_index, find_rows(system.grid.branches, *switch_ids))
    for name, value in (("position", 0), ("last_report_position", 0), ("label", Label.UNKNOWN)):
        state.breakers[name][rows] = value
    return state


def report_positions(system, state, *switch_ids):
    """Let the positions rest on crew reports."""
    rows = np.isin(system.breakers.branch_index, find_rows(system.grid.branches, *switch_ids))
    state.breakers["label"][rows], state.breakers["reason"][rows] = Label.INFERRED, Reason.OVERRIDE
    return state


def hide_values(table, cells):
    table["value"][cells] = table["sigma"][cells] = np.nan
    table["label"][cells] = Label.UNKNOWN
