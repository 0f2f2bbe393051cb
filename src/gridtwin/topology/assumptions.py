"""Withholds the outages that rest on the assumed position of a switch without a sensor. An assumption proves none."""

import numpy as np

from gridtwin.arrays import BoolArray, IndexArray, RecordArray
from gridtwin.estimation.compilation import compile_allocating, compile_inline, widen_integer
from gridtwin.model.state import Reason
from gridtwin.topology.cells import DE_ENERGIZED, DETERMINED, OBSERVED, TOPOLOGY_UNKNOWN
from gridtwin.topology.layout import OPEN
from gridtwin.topology.nodes import withhold_voltage
from gridtwin.topology.positions import StateTables

_ASSUMED = int(Reason.ASSUMED)
_CONDUCTING, _ASSUMED_OPEN, _KNOWN_OPEN = range(3)


@compile_inline
def _is_dead(state: StateTables, bus: int) -> bool:
    return bool(bus >= 0 and state.energized[bus].label != 0 and not state.energized[bus].value)


@compile_inline
def _classify_edge(edge: RecordArray, state: StateTables) -> int:
    kind = _CONDUCTING
    for side in range(2):
        row, is_open = edge["breaker"][side], edge["position"][side] == OPEN
        if row >= 0 and state.breakers[row].reason == _ASSUMED:
            kind = max(kind, _ASSUMED_OPEN * is_open)
        elif state.breakers[row].position == OPEN if row >= 0 else is_open:
            kind = _KNOWN_OPEN
    return kind


@compile_inline
def _find_root(parents: IndexArray, bus: int) -> int:
    while parents[bus] != bus:
        parents[bus] = parents[parents[bus]]
        bus = widen_integer(parents[bus])
    return bus


@compile_allocating
def withhold_assumed_isolations(edges: RecordArray, has_load: BoolArray, state: StateTables) -> None:
    """Withhold each dead part that an assumed opening separates from a bus that may be live.

    A voltage sensor shows that a part is dead. So do the meters around it, unless it has at most one load.
    """
    parents, rows, count = np.arange(len(state.buses), dtype=np.int32), np.empty(len(edges), np.int32), 0
    for row in range(len(edges)):
        first, second = widen_integer(edges[row].bus[0]), widen_integer(edges[row].bus[1])
        if _is_dead(state, first) or _is_dead(state, second):
            rows[count], count = row, count + 1
            if _is_dead(state, first) and _is_dead(state, second) and _classify_edge(edges[row], state) == _CONDUCTING:
                parents[_find_root(parents, first)] = _find_root(parents, second)
    evidence, is_withheld = np.zeros(len(parents), np.int32), np.zeros(len(parents), np.bool_)
    for bus in range(len(parents) if count else 0):
        parents[bus] = _find_root(parents, bus)
        evidence[parents[bus]] += 2 * (state.energized[bus].label == OBSERVED) + has_load[bus]
    is_growing = True
    while is_growing:
        is_growing = False
        for row in rows[:count]:
            for side in range(2 if _classify_edge(edges[row], state) == _ASSUMED_OPEN else 0):
                bus, far = widen_integer(edges[row].bus[side]), widen_integer(edges[row].bus[1 - side])
                if _is_dead(state, bus) and evidence[parents[bus]] < 2 and not is_withheld[parents[bus]]:
                    is_withheld[parents[bus]] = not _is_dead(state, far) or is_withheld[parents[far]]
                    is_growing |= is_withheld[parents[bus]]
    for row in rows[:count]:
        for bus in edges[row].bus:
            if bus < 0 or not is_withheld[parents[bus]]:
                continue
            withhold_voltage(state, widen_integer(bus), TOPOLOGY_UNKNOWN)
            for column in (2, 3):
                _remove_outage_reason(state.buses[bus, column])
            for column in range(5 if edges[row].branch >= 0 else 0):
                _remove_outage_reason(state.branches[edges[row].branch, column])


@compile_inline
def _remove_outage_reason(cell: RecordArray) -> None:
    if cell["reason"] == DE_ENERGIZED:
        cell["reason"] = DETERMINED
