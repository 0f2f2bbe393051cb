"""The kinds of pandapower's switches, by which switching orders judge the current that a step makes or breaks."""

from dataclasses import replace

import numpy as np

from gridtwin.model.grid import Grid, SwitchKind, get_end_buses
from gridtwin.model.importers.pandapower_network import SWITCH_TYPES, Network
from gridtwin.model.tables import find_rows

_KINDS = {
    "DS": SwitchKind.DISCONNECTOR,
    "LS": SwitchKind.LOAD_BREAK_SWITCH,
    "LBS": SwitchKind.LOAD_BREAK_SWITCH,
    "CB": SwitchKind.BREAKER,
}
"""In ascending order of what they interrupt. Of several switches in series at one end, the last kind counts."""


def add_switch_kinds(grid: Grid, network: Network) -> Grid:
    branches, end_bus_id, switches = grid.branches, grid.buses.id[get_end_buses(grid).T], network["switch"]
    kinds = np.zeros(end_bus_id.shape, np.uint8)
    for text, kind in _KINDS.items():
        is_kind = np.array([str(item).strip().upper() == text for item in switches.get_texts("type")], np.bool_)
        ids = network.get_branch_ids("switch")[is_kind & (switches.get_texts("et") == "b")]
        kinds[:, np.isin(branches.id, ids)] = kind
        for name, element_type in SWITCH_TYPES.items():
            rows = switches.select(is_kind & (switches.get_texts("et") == element_type))
            element, is_element = find_rows(network[name].id, rows.get_numbers("element"))
            for winding in range(3 if name == "trafo3w" else 1):
                branch = find_rows(branches.id, network.get_branch_ids(name, winding)[element[is_element]])[0]
                side, index = np.nonzero(end_bus_id[:, branch] == rows.get_numbers("bus")[is_element])
                kinds[side, branch[index]] = kind
    return replace(grid, branches=replace(branches, from_switch_kind=kinds[0], to_switch_kind=kinds[1]))
