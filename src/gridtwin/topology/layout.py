"""The tables that this package's kernels share.

A *group* is a set of buses, its *nodes*, that switches can join: a voltage level. A *terminal* is where power leaves
a group. A *section* is a set of terminals that the normal positions join, and is one bus of the *reduced* system. A
*component* is a set of nodes that closed switches join now, and a section's *main* component has most of its terminals.

A *compact* group has no switch in the reduced system. Instead, each terminal's branch end has a *bay breaker*, which is
closed while the terminal is in the main component. An *expanded* group keeps its nodes and switches. Its bay breakers
are always reported closed, and serve to show the estimator's doubts about the branch ends.

A *switchyard* is a set of groups that metered switches join. It has the tables of a group, without sections.

Nodes, links, switches, terminals and sections are numbered within their group, and rows within their area. -1 is none.
"""

from enum import IntEnum
from typing import NamedTuple

import numpy as np

from gridtwin.arrays import BoolArray, ByteArray, FloatArray, IndexArray, RecordArray
from gridtwin.model.sensors import Position

UNKNOWN, OPEN, CLOSED = 0, int(Position.OPEN), int(Position.CLOSED)

REMEMBERED_SIGMAS = 12.0
"""The end of an injection of at least this size, without a reported opening, casts doubt on its bay."""

# The kinds of terminals.
BRANCH_END = 0
RESIDENT = 1  # The one node whose injection and shunt are those of its section's bus.
SATELLITE = 2  # A node that keeps its bus, behind a coupler with a bay breaker, such as a second injection.

# Why the report of a switch is not used.
ACCEPTED = 0
WITHHELD = 1
DOUBTED = 2
REFUTED = 3
INFERRED = 4  # Added to the above where the flows give the position.


class Need(IntEnum):
    """Why a group should be expanded."""

    NONE = 0
    USEFUL = 1
    """The readings may determine a value that the compact form leaves unknown."""
    UNDECIDED = 2
    """Statuses are missing or doubted, as they are for seconds around most trips and outages of gateways."""
    SUSPECT = 3
    """The readings may show a wrong status that no bay breaker stands for."""
    REQUIRED = 4
    """The positions split or join sections, or a crew report needs the estimator's verdict."""


def _create_dtype(integers: str, flags: str = "", numbers: str = "") -> np.dtype[np.void]:
    columns = (("i4", integers), ("f4", numbers), ("?", flags))
    return np.dtype([(name, code) for code, names in columns for name in names.split()], align=True)


GROUP_DTYPE = _create_dtype(
    "node_start node_stop switch_start switch_stop terminal_start terminal_stop section_start section_stop",
    "is_expanded",
)
NODE_DTYPE = _create_dtype("bus link_start link_stop section voltage_row angle_row", "is_satellite")
"""The readings of a node belong to the bus of its `section`. One without a normal connection has the first section."""
LINK_DTYPE = _create_dtype("switch node")
SWITCH_DTYPE = _create_dtype(
    "branch breaker from_node to_node normal_position", "is_manual is_disconnector", "rating_mva rating_pu"
)
"""`rating_pu` is `Branches.rating_voltage_pu`."""
SECTION_DTYPE = _create_dtype("hub bus voltage_row angle_row", "has_busbar")
"""`hub` is the node with the most switches, and a busbar unless a branch ends there. The rows are the reduced ones."""
TERMINAL_DTYPE = _create_dtype(
    "kind node section p_row q_row whole_branch breaker branch side bus far_bus far_breaker",
    "has_shunt is_source is_far_closed",
    "voltage_ratio shift_deg",
)
"""`p_row` and `q_row` are its readings in the whole system's frame. From `breaker` on, the rows are the
reduced system's. A row of another area is -1. `bus` is a satellite's own.

While this end is open, its voltage is the far bus's times `voltage_ratio`, which is NaN for a
transformer, and leads by `shift_deg`.
"""

INJECTION_DTYPE = np.dtype(
    [("ended_at_us", "i8"), ("power_mw", "f4"), ("has_lost_shunt", "?"), ("is_outdated", "?")], align=True
)
"""What is remembered of a terminal: its last significant injection or 0, and since when that has ended without a
reported opening, or 0. `is_outdated` says that the latest state does not show `power_mw`."""

VISIT_DTYPE = _create_dtype(
    "component parent parent_switch number low cursor visited_node possible_component "
    "terminal_count terminal section first_count second_count degree",
    "is_marked is_needed has_unknown_switch has_unmeasured_outage",
)
"""The depth-first search's record of a node. A `component` is its lowest node, whose record has the component's
`terminal_count`, last `terminal`, and the `section` of which it is the main component. `visited_node` is the node
whose `number` is this record's index."""
BAY_DTYPE = _create_dtype("position published change_age_us last_position", "is_sound")
"""A terminal's position by the switches' reports, and by the estimator."""
MAIN_DTYPE = _create_dtype("component score", "is_valid is_disputed")
FLOW_COLUMN_COUNT = 6
P, Q, P_SIGMA, Q_SIGMA, UNKNOWN_COUNT, CRITICAL_COUNT = range(FLOW_COLUMN_COUNT)


class AreaTables(NamedTuple):
    """The groups of one area, with the whole grid's tables to which they refer, and the maps of the other rows."""

    groups: RecordArray
    nodes: RecordArray
    links: RecordArray
    switches: RecordArray
    terminals: RecordArray
    sections: RecordArray
    bus_rows: IndexArray
    """This and the next three give each row of the whole system its row in the reduced system, or -1."""
    branch_rows: IndexArray
    breaker_rows: IndexArray
    quantity_rows: IndexArray
    has_bay: BoolArray
    """For each branch of the whole system: whether an end has a bay breaker."""
    normal_positions: ByteArray
    """For each breaker of the whole system: the position that a manual point assumes, or else UNKNOWN."""


class Scratch(NamedTuple):
    """Working memory for one group at a time."""

    visits: RecordArray
    positions: ByteArray
    verdicts: ByteArray
    bays: RecordArray
    mains: RecordArray
    flows: FloatArray


class Group(NamedTuple):
    nodes: RecordArray
    links: RecordArray
    switches: RecordArray
    terminals: RecordArray
    sections: RecordArray


def create_scratch(size: int) -> Scratch:
    """`size` is the largest number of nodes, switches or terminals in a group."""
    return Scratch(
        np.zeros(size, VISIT_DTYPE),
        np.zeros(size, np.uint8),
        np.zeros(size, np.uint8),
        np.zeros(size, BAY_DTYPE),
        np.zeros(size, MAIN_DTYPE),
        np.zeros((size, FLOW_COLUMN_COUNT)),
    )
