"""Completes the estimator's doubts in an expanded group.

The estimator needs only one hypothesis for a flow that has ended: an open branch end, or one open switch. It would
leave the other switches that may have opened instead as observed. The same holds for a flow across open switches.
"""

from gridtwin.arrays import RecordArray
from gridtwin.estimation.compilation import compile_helper, compile_inline
from gridtwin.model.frame import NO_AGE_US
from gridtwin.model.state import Reason
from gridtwin.topology.cells import (
    CONTRADICTED,
    INFERRED,
    OBSERVED,
    TOPOLOGY_UNKNOWN,
    UNOBSERVABLE,
    withhold_flow,
    write_unknown,
)
from gridtwin.topology.connectivity import FRESH, NO_REPORT, find_far_side, read_positions, trace_components
from gridtwin.topology.flows import IMBALANCE_RATIO
from gridtwin.topology.layout import ACCEPTED, BRANCH_END, CLOSED, DOUBTED, OPEN, UNKNOWN, Group, Scratch
from gridtwin.topology.nodes import (
    mark_borders,
    withhold_node,
    withhold_reported_outages,
    withhold_voltage,
)
from gridtwin.topology.positions import (
    CONFLICT,
    LIVE_VOLTAGE_PU,
    Readings,
    StateTables,
    doubt_closings,
    doubt_dead_stubs,
    get_evidence_age,
    judge_injection,
)
from gridtwin.topology.unchecked import mark_unchecked_values

_OVERRIDE_REASON, _ASSUMED = int(Reason.OVERRIDE), int(Reason.ASSUMED)


@compile_helper
def _judge_terminals(
    group: Group, scratch: Scratch, readings: Readings, reduced: StateTables, state: StateTables, memory: RecordArray
) -> bool:
    """Set `is_sound` of each bay, and return whether all are."""
    are_sound = True
    mark_borders(group, scratch)
    for index in range(len(group.terminals)):
        terminal, bay = group.terminals[index], scratch.bays[index]
        bay.position, bay.is_sound = CLOSED, True
        is_connected = scratch.visits[scratch.visits[terminal.node].component].terminal_count > 1
        if terminal.kind != BRANCH_END:
            bus = group.nodes[terminal.node].bus
            is_connected |= scratch.visits[scratch.visits[terminal.node].component].has_unknown_switch
            is_live, cells = state.energized[bus].label == 0 or state.energized[bus].value != 0, state.buses[bus]
            has_ended = judge_injection(group, scratch, terminal, is_connected, is_live, cells, readings, memory[index])
            bay.is_sound = not (has_ended and is_connected and is_live)
        elif is_connected:
            row = reduced.breakers[terminal.breaker]
            bay.is_sound = row.position == CLOSED or (row.position == UNKNOWN and row.reason != CONTRADICTED)
        are_sound &= bay.is_sound
    return are_sound


@compile_inline
def _is_report_doubted(row: RecordArray, position: int) -> bool:
    return bool(row["position"] != position and (row["reason"] == CONTRADICTED or row["flags"] & CONFLICT != 0))


@compile_helper
def _doubt_series_switches(group: Group, scratch: Scratch, state: StateTables) -> None:
    """Doubt the closed switches that are in series with one whose closed report the estimator has not accepted."""
    visits, verdicts = scratch.visits, scratch.verdicts
    for node in range(len(group.nodes)):
        visits[node].first_count, visits[node].is_marked = 0, False
    for terminal in group.terminals:
        visits[terminal.node].first_count = 3
    for index in range(len(group.switches)):
        switch = group.switches[index]
        row = state.breakers[switch.breaker]
        if scratch.positions[index] == CLOSED:
            is_doubted = _is_report_doubted(row, CLOSED)
            for node in (switch.from_node, switch.to_node):
                visits[node].first_count += 1
                visits[node].is_marked |= is_doubted
    is_growing = True
    while is_growing:
        is_growing = False
        for index in range(len(group.switches)):
            first, second = visits[group.switches[index].from_node], visits[group.switches[index].to_node]
            is_reached = (first.is_marked and first.first_count == 2) or (second.is_marked and second.first_count == 2)
            if scratch.positions[index] == CLOSED and is_reached:
                is_growing |= not (first.is_marked and second.is_marked)
                first.is_marked = second.is_marked = True
                verdicts[index] = DOUBTED


@compile_helper
def _mark_manual_paths(group: Group, scratch: Scratch, first: int, second: int) -> None:
    """Set bit 1 of `first_count` in component `first`, and bit 2 in `second`.

    Each spreads across open switches without a sensor, to the components without a terminal.
    """
    visits, is_growing = scratch.visits, True
    for node in range(len(group.nodes)):
        visits[node].first_count = (node == first) + 2 * (node == second)
    while is_growing:
        is_growing = False
        for index in range(len(group.switches)):
            switch = group.switches[index]
            ends = visits[switch.from_node].component, visits[switch.to_node].component
            for side in range(2 if switch.is_manual and scratch.positions[index] == OPEN else 0):
                near, far = visits[ends[side]], visits[ends[1 - side]]
                if far.terminal_count == 0 and ends[1 - side] not in (first, second):
                    is_growing |= near.first_count & ~far.first_count != 0
                    far.first_count |= near.first_count


@compile_helper
def _doubt_parallel_switches(group: Group, scratch: Scratch, state: StateTables) -> None:
    """Doubt the open switches that could carry the flow of one whose open report the estimator has not accepted.

    Several in series count only if none has a sensor, because one crew may have closed them all.
    """
    visits = scratch.visits
    for doubted in range(len(group.switches)):
        switch = group.switches[doubted]
        first, second = int(visits[switch.from_node].component), int(visits[switch.to_node].component)
        is_doubted = scratch.positions[doubted] == OPEN and _is_report_doubted(state.breakers[switch.breaker], OPEN)
        if not is_doubted or first == second:
            continue
        _mark_manual_paths(group, scratch, first, second)
        for index in range(len(group.switches)):
            other = group.switches[index]
            near, far = visits[other.from_node].component, visits[other.to_node].component
            sides = visits[near].first_count, visits[far].first_count
            is_parallel = near in (first, second) and far in (first, second)
            is_parallel |= other.is_manual and min(sides) > 0 and sides[0] | sides[1] == 3
            if is_parallel and near != far and index != doubted and scratch.positions[index] == OPEN:
                scratch.verdicts[index] = scratch.verdicts[doubted] = DOUBTED


@compile_helper
def review_expanded_group(
    group: Group,
    scratch: Scratch,
    readings: Readings,
    reduced: StateTables,
    state: StateTables,
    memory: RecordArray,
    is_unsettled: bool,
) -> bool:
    """Withhold, in `state`, what rests on the switches that are doubted. Return whether anything in the group is."""
    read_positions(group, scratch, readings.reports)
    trace_components(group, scratch, False)
    scratch.verdicts[: len(group.switches)] = DOUBTED if is_unsettled else ACCEPTED
    if not _judge_terminals(group, scratch, readings, reduced, state, memory):
        doubt_closings(group, scratch, DOUBTED)
    for node in range(len(group.nodes)):
        if scratch.visits[node].component == node and state.buses[group.nodes[node].bus, 0].value > LIVE_VOLTAGE_PU:
            doubt_dead_stubs(group, scratch, readings, node)
    _doubt_series_switches(group, scratch, state)
    _doubt_parallel_switches(group, scratch, state)
    has_doubt = has_verdict = False
    for index in range(len(group.switches)):
        switch = group.switches[index]
        row = state.breakers[switch.breaker]
        if scratch.verdicts[index] != ACCEPTED:
            scratch.positions[index], has_verdict = UNKNOWN, True
            # A crew report keeps the estimator's own verdict.
            if row.evidence in (FRESH, NO_REPORT) or row.reason == _OVERRIDE_REASON:
                row.position, row.label, row.reason, row.evidence_age_us = UNKNOWN, 0, CONTRADICTED, NO_AGE_US
                row.flags &= CONFLICT
            withhold_flow(state.branches, switch.branch, TOPOLOGY_UNKNOWN)
        has_doubt |= row.reason == CONTRADICTED or row.flags & CONFLICT != 0
    if has_verdict:
        _withhold_unconnected_nodes(group, scratch, state)
    _withhold_loop_flows(group, scratch, state)
    _withhold_around_missing_load(group, scratch, readings, state)
    withhold_reported_outages(group, state, False)
    trace_components(group, scratch, False)
    mark_unchecked_values(group, scratch, reduced, state, readings.min_power_mw, get_evidence_age(group, reduced))
    for terminal in group.terminals:
        if is_unsettled and terminal.whole_branch >= 0:
            withhold_flow(state.branches, terminal.whole_branch, TOPOLOGY_UNKNOWN)
    for node in group.nodes:
        if is_unsettled:
            withhold_node(state, node.bus, TOPOLOGY_UNKNOWN)
        has_doubt |= state.buses[node.bus, 0].reason == CONTRADICTED
    return has_doubt


@compile_helper
def _withhold_unconnected_nodes(group: Group, scratch: Scratch, state: StateTables) -> None:
    """Withhold the voltages that no trusted switches join to a sound terminal or to an observed voltage."""
    visits = scratch.visits
    trace_components(group, scratch, False)
    mark_borders(group, scratch)
    for index in range(len(group.terminals)):
        if scratch.bays[index].is_sound:
            visits[visits[group.terminals[index].node].component].has_unknown_switch = False
    for node in range(len(group.nodes)):
        if state.buses[group.nodes[node].bus, 0].label == OBSERVED:
            visits[visits[node].component].has_unknown_switch = False
    for node in range(len(group.nodes)):
        if visits[visits[node].component].has_unknown_switch:
            withhold_voltage(state, group.nodes[node].bus, TOPOLOGY_UNKNOWN)


@compile_helper
def _withhold_loop_flows(group: Group, scratch: Scratch, state: StateTables) -> None:
    """Withhold the flows in each loop that an unknown switch may close. It leaves the components that may be joined."""
    for index in range(len(group.switches)):
        row = state.breakers[group.switches[index].breaker]
        if row.reason != _ASSUMED:
            scratch.positions[index] = row.position
    trace_components(group, scratch, True)
    visits = scratch.visits
    for node in range(len(group.nodes)):
        visits[node].is_marked = False
    for index in range(len(group.switches)):
        if scratch.positions[index] == UNKNOWN and find_far_side(group, scratch, index) < 0:
            visits[visits[group.switches[index].from_node].component].is_marked = True
    for index in range(len(group.switches)):
        switch = group.switches[index]
        is_in_loop = scratch.positions[index] != OPEN and find_far_side(group, scratch, index) < 0
        if is_in_loop and visits[visits[switch.from_node].component].is_marked:
            withhold_flow(state.branches, switch.branch, TOPOLOGY_UNKNOWN)


@compile_helper
def _withhold_around_missing_load(group: Group, scratch: Scratch, readings: Readings, state: StateTables) -> None:
    """The estimator gives a load that the model lacks to one node, but it may be at any node of that component."""
    visits = scratch.visits
    for node in range(len(group.nodes)):
        visits[node].is_marked = visits[node].is_needed = False
    for terminal in group.terminals:
        visits[terminal.node].is_needed |= terminal.kind != BRANCH_END
    for node in range(len(group.nodes)):
        cells = state.buses[group.nodes[node].bus]
        for column in (2, 3):
            may_have_load = abs(cells[column].value) > IMBALANCE_RATIO * readings.min_power_mw
            if not visits[node].is_needed and (may_have_load or cells[column].reason in (CONTRADICTED, UNOBSERVABLE)):
                visits[visits[node].component].is_marked = True
    for node in range(len(group.nodes)):
        cells = state.buses[group.nodes[node].bus]
        for column in (2, 3):
            if visits[visits[node].component].is_marked and cells[column].label == INFERRED:
                write_unknown(cells[column], CONTRADICTED)
    for index in range(len(group.switches)):
        switch = group.switches[index]
        if scratch.positions[index] != OPEN and visits[visits[switch.from_node].component].is_marked:
            withhold_flow(state.branches, switch.branch, CONTRADICTED)
