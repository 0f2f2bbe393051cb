"""Completes the estimator's doubts in an expanded group.

The estimator needs only one hypothesis for a flow that has ended: an open branch end, or one open switch. It would
leave the other switches that may have opened instead as observed.
"""

from gridtwin.arrays import FloatArray
from gridtwin.estimation.compilation import compile_helper
from gridtwin.model.frame import NO_AGE_US
from gridtwin.model.state import Reason
from gridtwin.topology.cells import CONTRADICTED, INFERRED, OBSERVED, TOPOLOGY_UNKNOWN, write_unknown
from gridtwin.topology.connectivity import FRESH, NO_REPORT, read_positions, trace_components
from gridtwin.topology.layout import ACCEPTED, BRANCH_END, CLOSED, DOUBTED, RESIDENT, UNKNOWN, Group, Scratch
from gridtwin.topology.nodes import mark_borders, withhold_voltage
from gridtwin.topology.positions import (
    CONFLICT,
    Readings,
    StateTables,
    doubt_closings,
    has_injection_ended,
)

_OVERRIDE_REASON = int(Reason.OVERRIDE)


@compile_helper
def _judge_terminals(
    group: Group, scratch: Scratch, readings: Readings, reduced: StateTables, state: StateTables, memory_mw: FloatArray
) -> bool:
    """Set `is_sound` of each bay, and return whether all are."""
    are_sound = True
    for index in range(len(group.terminals)):
        terminal, bay = group.terminals[index], scratch.bays[index]
        bay.position, bay.is_sound = CLOSED, True
        if scratch.visits[scratch.visits[terminal.node].component].terminal_count == 1:
            memory_mw[index] = 0.0
        elif terminal.kind == BRANCH_END:
            row = reduced.breakers[terminal.breaker]
            bay.is_sound = row.position == CLOSED or (row.position == UNKNOWN and row.reason != CONTRADICTED)
        elif terminal.kind == RESIDENT:
            bus = group.nodes[terminal.node].bus
            is_dead = state.energized[bus].label != 0 and not state.energized[bus].value
            bay.is_sound = is_dead or not has_injection_ended(terminal, state.buses[bus], readings, memory_mw[index:])
        are_sound &= bay.is_sound
    return are_sound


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
            is_doubted = row.position != CLOSED and (row.reason == CONTRADICTED or row.flags & CONFLICT != 0)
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
def review_expanded_group(
    group: Group,
    scratch: Scratch,
    readings: Readings,
    reduced: StateTables,
    state: StateTables,
    memory_mw: FloatArray,
    is_unsettled: bool,
) -> bool:
    """Withhold, in `state`, what rests on the switches that are doubted. Return whether anything in the group is."""
    read_positions(group, scratch, readings.reports)
    trace_components(group, scratch, False)
    mark_borders(group, scratch, readings.reports)
    for node in range(len(group.nodes)):  # An assumption proves no outage.
        cell, first = state.energized[group.nodes[node].bus], scratch.visits[scratch.visits[node].component]
        if first.has_assumed_opening and first.terminal_count <= 1 and cell.label == INFERRED and not cell.value:
            withhold_voltage(state, group.nodes[node].bus, TOPOLOGY_UNKNOWN)
    scratch.verdicts[: len(group.switches)] = DOUBTED if is_unsettled else ACCEPTED
    if not _judge_terminals(group, scratch, readings, reduced, state, memory_mw):
        doubt_closings(group, scratch, DOUBTED)
    _doubt_series_switches(group, scratch, state)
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
            for column in range(4):
                write_unknown(state.branches[switch.branch, column], TOPOLOGY_UNKNOWN)
            if state.branches[switch.branch, 4].label:
                write_unknown(state.branches[switch.branch, 4], TOPOLOGY_UNKNOWN)
        has_doubt |= row.reason == CONTRADICTED or row.flags & CONFLICT != 0
    if has_verdict:
        _withhold_unconnected_nodes(group, scratch, readings, state)
    for node in group.nodes:
        if is_unsettled:
            withhold_voltage(state, node.bus, TOPOLOGY_UNKNOWN)
        has_doubt |= state.buses[node.bus, 0].reason == CONTRADICTED
    return has_doubt


@compile_helper
def _withhold_unconnected_nodes(group: Group, scratch: Scratch, readings: Readings, state: StateTables) -> None:
    """Withhold the voltages that no trusted switches join to a sound terminal or to an observed voltage."""
    visits = scratch.visits
    trace_components(group, scratch, False)
    mark_borders(group, scratch, readings.reports)
    for index in range(len(group.terminals)):
        if scratch.bays[index].is_sound:
            visits[visits[group.terminals[index].node].component].has_unknown_switch = False
    for node in range(len(group.nodes)):
        if state.buses[group.nodes[node].bus, 0].label == OBSERVED:
            visits[visits[node].component].has_unknown_switch = False
    for node in range(len(group.nodes)):
        if visits[visits[node].component].has_unknown_switch:
            withhold_voltage(state, group.nodes[node].bus, TOPOLOGY_UNKNOWN)
