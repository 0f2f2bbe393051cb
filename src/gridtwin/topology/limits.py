"""Withholds the groups that require an expansion, and that a limit on expansions keeps compact.

The compact form cannot test the statuses of a split group, so a false one would stay observed.
"""

import numpy as np

from gridtwin.arrays import BoolArray, RecordArray
from gridtwin.model.frame import NO_AGE_US
from gridtwin.model.state import Label, Reason, State, ValueFlag
from gridtwin.topology.groups import SwitchGroups

_UNKNOWN_CELL = (np.nan, np.nan, Label.UNKNOWN, Reason.TOPOLOGY_UNKNOWN, 0)


def _withhold_cells(table: RecordArray, rows: RecordArray) -> None:
    indices, columns = np.nonzero(table["label"][rows] != Label.UNKNOWN)
    table[rows[indices], columns] = _UNKNOWN_CELL


def _withhold_rows(table: RecordArray, rows: RecordArray, **values: int) -> None:
    rows = rows[table["label"][rows] != Label.UNKNOWN]
    for name, value in (values | {"label": Label.UNKNOWN}).items():
        table[name][rows] = value
    table["flags"][rows] &= ValueFlag.CONFLICT.value


def withhold_groups(groups: SwitchGroups, area: int, state: State, is_withheld: BoolArray) -> None:
    """Make nodes and switches unknown in the area's `state`. `is_withheld` has an item for each group of the grid."""
    area_rows, partition = slice(*groups.group_start[area : area + 2]), groups.system.partition
    if not is_withheld[area_rows].any():
        return
    first, last = groups.groups[area_rows][[0, -1]]
    nodes = groups.node_bus[first["node_start"] : last["node_stop"]]
    buses = nodes[is_withheld[groups.bus_group[nodes]]] - partition.bus_start[area]
    _withhold_cells(state.buses, buses)
    _withhold_rows(state.energized, buses, value=0, reason=Reason.TOPOLOGY_UNKNOWN, evidence_age_us=0)
    switches = np.arange(first["switch_start"], last["switch_stop"])
    switches = switches[is_withheld[groups.switch_group[switches]]]
    _withhold_cells(state.branches, groups.switch_branch[switches] - partition.branch_start[area])
    # With CONTRADICTED, a crew report stays undecided, and a later expansion or a past state examines the group.
    breakers = groups.switch_breaker[switches] - partition.breaker_start[area]
    _withhold_rows(state.breakers, breakers, position=0, reason=Reason.CONTRADICTED, evidence_age_us=NO_AGE_US)
