"""Marks the values of a group that one wrong status would falsify without changing any reading.

A switch has no meter. So nothing checks an opening between two nodes that another path joins, nor a closing that
carries no power. See journal/topology-processor.md.
"""

from gridtwin.arrays import RecordArray
from gridtwin.estimation.compilation import compile_helper, compile_inline
from gridtwin.topology.cells import OBSERVED, TOPOLOGY_UNKNOWN, withhold_flow
from gridtwin.topology.connectivity import find_far_side, sum_counts
from gridtwin.topology.layout import BRANCH_END, CLOSED, OPEN, Group, Scratch
from gridtwin.topology.positions import CRITICAL, StateTables, is_significant


@compile_inline
def _mark_flow(state: StateTables, branch: int, is_withheld: bool) -> None:
    if is_withheld:
        withhold_flow(state.branches, branch, TOPOLOGY_UNKNOWN)
    for column in range(5):
        cell = state.branches[branch, column]
        cell.flags |= CRITICAL * (cell.label != 0)


@compile_inline
def _mark_path(group: Group, scratch: Scratch, index: int, state: StateTables, is_withheld: bool) -> bool:
    """Mark the flows of open switch `index` and of the closed path between its nodes.

    Return whether the normal positions close all of them.
    """
    switch = group.switches[index]
    first, second, is_normal = switch.from_node, switch.to_node, switch.normal_position == CLOSED
    _mark_flow(state, switch.branch, is_withheld)
    while first != second:
        if scratch.visits[first].number < scratch.visits[second].number:
            first, second = second, first
        switch, first = group.switches[scratch.visits[first].parent_switch], scratch.visits[first].parent
        is_normal &= switch.normal_position == CLOSED
        _mark_flow(state, switch.branch, is_withheld)
    return bool(is_normal)


@compile_inline
def _has_power(cells: RecordArray, column: int, min_power_mw: float) -> bool:
    return is_significant(cells[column], min_power_mw) or is_significant(cells[column + 1], min_power_mw)


@compile_helper
def _flag_idle_nodes(
    group: Group, scratch: Scratch, reduced: StateTables, state: StateTables, min_power_mw: float, age_us: int
) -> None:
    """Flag the live nodes that one switch could separate from every voltage sensor and every flow of power."""
    visits = scratch.visits
    for node in range(len(group.nodes)):
        visits[node].first_count = state.buses[group.nodes[node].bus, 0].label == OBSERVED
        visits[node].second_count, visits[node].is_marked = 0, False
    for terminal in group.terminals:
        if terminal.kind != BRANCH_END:
            cells = state.buses[group.nodes[terminal.node].bus]
            visits[terminal.node].first_count += _has_power(cells, 2, min_power_mw)
        elif terminal.branch >= 0:
            cells = reduced.branches[terminal.branch]
            visits[terminal.node].first_count += _has_power(cells, 2 * terminal.side, min_power_mw)
    for index in range(len(group.switches)):
        switch = group.switches[index]
        if _has_power(state.branches[switch.branch], 0, min_power_mw):
            visits[switch.from_node].first_count += 1
            visits[switch.to_node].first_count += 1
    sum_counts(group, scratch)
    # `second_count` numbers the bridges above a node that have all of the evidence below them.
    for number in range(len(group.nodes)):
        visit = visits[visits[number].visited_node]
        if visit.parent >= 0:
            parent, root, is_bridge = visits[visit.parent], visits[visit.component], visit.low == visit.number
            visit.is_marked = parent.is_marked or (is_bridge and visit.first_count == 0)
            visit.second_count = parent.second_count + (is_bridge and visit.first_count == root.first_count)
            root.degree = max(root.degree, visit.second_count)
        else:
            visit.degree = 0
    for node in range(len(group.nodes)):
        bus, visit = group.nodes[node].bus, visits[node]
        cell = state.energized[bus]
        if cell.value and cell.label and (visit.is_marked or visit.second_count < visits[visit.component].degree):
            cell.flags, cell.evidence_age_us = cell.flags | CRITICAL, max(cell.evidence_age_us, age_us)
            for column in range(2):
                state.buses[bus, column].flags |= CRITICAL * (state.buses[bus, column].label != 0)


@compile_inline
def mark_unchecked_values(
    group: Group, scratch: Scratch, reduced: StateTables, state: StateTables, min_power_mw: float, age_us: int
) -> None:
    """Change the group's rows of `state`, which must be complete. It follows a trace of the closed switches.

    The flows of a loop that one reported opening breaks are `critical`. If the normal positions close that loop, they
    stay as unknown as they normally are.
    """
    visits, has_idle_bridge = scratch.visits, False
    for index in range(len(group.switches)):
        switch = group.switches[index]
        if scratch.positions[index] == OPEN:
            is_in_loop = visits[switch.from_node].component == visits[switch.to_node].component
            if is_in_loop and _mark_path(group, scratch, index, state, False):
                _mark_path(group, scratch, index, state, True)
        elif not has_idle_bridge and not _has_power(state.branches[switch.branch], 0, min_power_mw):
            has_idle_bridge = find_far_side(group, scratch, index) >= 0
    if has_idle_bridge:
        _flag_idle_nodes(group, scratch, reduced, state, min_power_mw, age_us)
