"""Finds the buses of one area that may be live although the estimate has them de-energized.

A bus is *witnessed* if switches that are known to be closed join it to a voltage sensor that reads dead. A *region* is
a set of buses that are neither live nor witnessed, and that no known opening separates. Its outage is unproven if it
can reach a supply, and any of its switches has no known position.
"""

import numpy as np

from gridtwin.arrays import RecordArray
from gridtwin.estimation.compilation import compile_entry, compile_helper, compile_inline, widen_integer
from gridtwin.estimation.measurements.readings import DEAD_VOLTAGE_PU
from gridtwin.model.frame import QuantityFlag
from gridtwin.topology.cells import (
    CONTRADICTED,
    DE_ENERGIZED,
    DETERMINED,
    INFERRED,
    REPORTED_DEAD,
    TOPOLOGY_UNKNOWN,
    write_unknown,
)
from gridtwin.topology.frames import is_usable
from gridtwin.topology.layout import CLOSED, OPEN, UNKNOWN
from gridtwin.topology.nodes import withhold_voltage
from gridtwin.topology.positions import LIVE_VOLTAGE_PU, StateTables

EDGE_DTYPE = np.dtype(
    [("tie", "i4"), ("branch", "i4"), ("bus", "i4", 2), ("breaker", "i4", 2), ("is_open", "?")], align=True
)
"""A branch with an end in an area. `tie` is its row in the grid, and a row of another area is -1. `is_open` says that
an end without a breaker is open."""
BUS_DTYPE = np.dtype(
    [
        *((name, "i4") for name in ("voltage_row", "root")),
        ("flags", "u1"),
        *((name, "?") for name in ("is_source", "has_injection", "is_member")),
    ],
    align=True,
)
"""`find_regions` writes `is_member`, the `root` of a member's region, and each root's `flags`."""
TIE_DTYPE = np.dtype([("tie", "<i4"), ("root", "<i4"), ("flags", "u1")])
"""One end of a tie. `root` is -1 if no supply can cross this end. An end at a live bus has no record."""

HAS_OUTAGE, HAS_SUPPLY, HAS_UNKNOWN_SWITCH, HAS_ZERO, HAS_CONTRADICTION = 1, 2, 4, 8, 16
UNPROVEN = HAS_OUTAGE | HAS_SUPPLY | HAS_UNKNOWN_SWITCH
_ZERO = int(QuantityFlag.ZERO)


@compile_inline
def _is_live(state: StateTables, bus: int) -> bool:
    return bool(state.energized[bus].label != 0 and state.energized[bus].value)


@compile_inline
def _has_outage(state: StateTables, bus: int) -> bool:
    """`bus` is not live."""
    return bool(state.energized[bus].label != 0 or state.energized[bus].reason == REPORTED_DEAD)


@compile_inline
def _get_position(edge: RecordArray, state: StateTables) -> int:
    position = OPEN if edge["is_open"] else CLOSED
    for row in edge["breaker"]:
        if row >= 0 and position != OPEN and state.breakers[row]["position"] != CLOSED:
            position = int(state.breakers[row]["position"])
    return position


@compile_inline
def _find_root(buses: RecordArray, bus: int) -> int:
    while buses[bus].root != bus:
        buses[bus].root = buses[buses[bus].root].root
        bus = widen_integer(buses[bus].root)
    return bus


@compile_helper
def _join_members(edges: RecordArray, buses: RecordArray, state: StateTables, is_unknown_closed: bool) -> None:
    for bus in range(len(buses)):
        buses[bus].root, buses[bus].flags = bus, 0
    for edge in edges:
        first, second = widen_integer(edge.bus[0]), widen_integer(edge.bus[1])
        if min(first, second) >= 0 and buses[first].is_member and buses[second].is_member:
            position = _get_position(edge, state)
            if position == CLOSED or (position == UNKNOWN and is_unknown_closed):
                buses[_find_root(buses, first)].root = _find_root(buses, second)
    for bus in range(len(buses)):
        buses[bus].root = _find_root(buses, bus)


@compile_helper
def _remove_witnessed_buses(
    edges: RecordArray, buses: RecordArray, quantities: RecordArray, state: StateTables
) -> None:
    _join_members(edges, buses, state, False)
    for index, bus in enumerate(buses):
        if bus.is_member and state.energized[index].label != 0 and is_usable(quantities, bus.voltage_row):
            reading = quantities[bus.voltage_row]
            buses[bus.root].flags |= reading.value < DEAD_VOLTAGE_PU and reading.flags & _ZERO == 0
    for bus in buses:
        bus.is_member &= buses[bus.root].flags == 0


@compile_entry
def find_regions(
    edges: RecordArray, buses: RecordArray, quantities: RecordArray, state: StateTables, ties: RecordArray
) -> int:
    """Describe the regions in `buses`, and the ends of the ties in `ties`. Return the number of those ends."""
    for index in range(len(buses)):
        buses[index].is_member = not _is_live(state, index)
    _remove_witnessed_buses(edges, buses, quantities, state)
    _join_members(edges, buses, state, True)
    for index, bus in enumerate(buses):
        if not bus.is_member:
            continue
        root = buses[bus.root]
        root.flags |= HAS_OUTAGE * _has_outage(state, index) | HAS_SUPPLY * bus.is_source
        if is_usable(quantities, bus.voltage_row):
            reading = quantities[bus.voltage_row]
            root.flags |= HAS_SUPPLY * (reading.value > LIVE_VOLTAGE_PU) | HAS_ZERO * (reading.flags & _ZERO != 0)
    for edge in edges:
        for side in range(2):
            near, far = widen_integer(edge.bus[side]), widen_integer(edge.bus[1 - side])
            if near >= 0 and buses[near].is_member and _get_position(edge, state) != OPEN:
                position, has_supply = _get_position(edge, state), far >= 0 and _is_live(state, far)
                buses[buses[near].root].flags |= HAS_UNKNOWN_SWITCH * (position == UNKNOWN) | HAS_SUPPLY * has_supply
                for row in edge.breaker:
                    is_contradicted = row >= 0 and state.breakers[row].reason == CONTRADICTED
                    buses[buses[near].root].flags |= HAS_CONTRADICTION * is_contradicted
    count = 0
    for edge in edges:
        if min(edge.bus[0], edge.bus[1]) >= 0:
            continue
        near, is_open = widen_integer(max(edge.bus[0], edge.bus[1])), _get_position(edge, state) == OPEN
        if is_open or not _is_live(state, near):
            tie, root, count = ties[count], buses[near].root, count + 1
            is_member = buses[near].is_member and not is_open
            tie.tie, tie.root, tie.flags = edge.tie, root if is_member else -1, buses[root].flags * is_member
    return count


@compile_inline
def _is_unproven(buses: RecordArray, bus: int) -> bool:
    return bool(bus >= 0 and buses[bus].is_member and buses[buses[bus].root].flags & UNPROVEN == UNPROVEN)


@compile_inline
def _withhold_implied_zeros(cells: RecordArray) -> None:
    for cell in cells:
        if cell.label == INFERRED and cell.value == 0:
            write_unknown(cell, TOPOLOGY_UNKNOWN)


@compile_entry
def withhold_unproven_outages(edges: RecordArray, buses: RecordArray, state: StateTables) -> None:
    """Withhold the outages of the UNPROVEN regions, and the powers of 0 that only such an outage implies."""
    for index, bus in enumerate(buses):
        if _is_unproven(buses, index) and _has_outage(state, index):
            # The estimator contradicts the statuses around a gateway's exact zeros, which need not be voltages.
            is_reported = buses[bus.root].flags & (HAS_ZERO | HAS_CONTRADICTION * (state.energized[index].label == 0))
            withhold_voltage(state, index, REPORTED_DEAD if is_reported else TOPOLOGY_UNKNOWN)
            for cell in state.buses[index, 2:]:
                cell.reason = DETERMINED if cell.reason == DE_ENERGIZED and cell.label else cell.reason
            if bus.has_injection:
                _withhold_implied_zeros(state.buses[index, 2:])
    for edge in edges:
        is_affected = _is_unproven(buses, widen_integer(edge.bus[0])) or _is_unproven(buses, widen_integer(edge.bus[1]))
        if is_affected and edge.branch >= 0 and _get_position(edge, state) != OPEN:
            _withhold_implied_zeros(state.branches[edge.branch])
            for cell in state.branches[edge.branch]:
                cell.reason = DETERMINED if cell.reason == DE_ENERGIZED and cell.label else cell.reason
