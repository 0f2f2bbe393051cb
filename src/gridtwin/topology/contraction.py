"""Converts an area's published state to the rows of the reduced system, and to what a worker remembers."""

import math

from gridtwin.arrays import BoolArray, ByteArray, RecordArray
from gridtwin.estimation.compilation import compile_entry, compile_helper, compile_inline
from gridtwin.model.frame import NO_AGE_US
from gridtwin.model.state import Reason, ValueFlag
from gridtwin.topology.cells import BREAKER_OPEN, CONTRADICTED, DETERMINED, INFERRED, NO_EVIDENCE, OBSERVED, write_value
from gridtwin.topology.connectivity import FRESH, OVERRIDE, REQUIRED, classify_bays, get_group
from gridtwin.topology.frames import copy_kept_reports, report_bays
from gridtwin.topology.layout import (
    BRANCH_END,
    CLOSED,
    OPEN,
    REMEMBERED_SIGMAS,
    SATELLITE,
    UNKNOWN,
    AreaTables,
    Group,
    Scratch,
)
from gridtwin.topology.nodes import withhold_voltage
from gridtwin.topology.positions import StateTables
from gridtwin.topology.states import copy_kept_rows

_OVERRIDE_REASON, _ASSUMED, _OVERRIDE_FLAG = int(Reason.OVERRIDE), int(Reason.ASSUMED), int(ValueFlag.OVERRIDE)


@compile_helper
def _read_published_positions(group: Group, scratch: Scratch, breakers: RecordArray) -> bool:
    """Set `positions` from a state, and return whether any is unknown."""
    has_unknown = False
    for index in range(len(group.switches)):
        row = breakers[group.switches[index].breaker]
        scratch.positions[index] = group.switches[index].normal_position if row.reason == _ASSUMED else row.position
        has_unknown |= scratch.positions[index] == UNKNOWN
    return has_unknown


@compile_entry
def list_published_needs(tables: AreaTables, scratch: Scratch, state: StateTables, needs: ByteArray) -> None:
    """Raise to REQUIRED the `needs` of the groups that `contract_state` could not describe."""
    for index in range(len(tables.groups)):
        group = get_group(tables, index)
        has_unknown, is_normal = _read_published_positions(group, scratch, state.breakers), True
        for number, switch in enumerate(group.switches):
            is_normal &= scratch.positions[number] == switch.normal_position
        need = 0 if is_normal else classify_bays(group, scratch, has_unknown)
        for switch in group.switches:
            row = state.breakers[switch.breaker]
            is_overruled = row.evidence == FRESH and UNKNOWN != row.position != row.last_report_position
            need = REQUIRED if row.reason in (CONTRADICTED, _OVERRIDE_REASON) or is_overruled else need
        needs[index] = REQUIRED if need == REQUIRED else needs[index]


@compile_helper
def _contract_bays(group: Group, scratch: Scratch, state: StateTables, reduced: StateTables) -> None:
    """Each bay breaker is a copy of the switch with the oldest evidence, preferably an observed one."""
    oldest = group.switches[0].breaker
    for switch in group.switches:
        row, other = state.breakers[switch.breaker], state.breakers[oldest]
        if (row.label == OBSERVED, row.label, row.evidence_age_us) > (
            other.label == OBSERVED,
            other.label,
            other.evidence_age_us,
        ):
            oldest = switch.breaker
    for index in range(len(group.terminals)):
        terminal, position = group.terminals[index], scratch.bays[index].position
        if terminal.breaker < 0:
            continue
        reduced.breakers[terminal.breaker] = state.breakers[oldest]
        row = reduced.breakers[terminal.breaker]
        row.position, row.flags = position, 0
        if position == UNKNOWN or row.label == 0:
            row.position, row.label, row.reason, row.evidence_age_us = UNKNOWN, 0, NO_EVIDENCE, NO_AGE_US
        for column in range(2 if terminal.branch >= 0 and position == OPEN else 0):
            cell = reduced.branches[terminal.branch, 2 * terminal.side + column]
            if cell.value == 0:
                cell.reason = BREAKER_OPEN


@compile_helper
def _contract_satellite(group: Group, terminal: RecordArray, state: StateTables, reduced: StateTables) -> None:
    """Give a satellite's coupler the sum of the flows from its switches."""
    node = group.nodes[terminal["node"]]
    for part in range(2):
        value = sigma = 0.0
        for link in group.links[node.link_start : node.link_stop]:
            switch = group.switches[link.switch]
            cell = state.branches[switch.branch, part + 2 * (switch.from_node == terminal["node"])]
            value, sigma = value + cell.value, sigma + cell.sigma
        if sigma >= 0:
            write_value(reduced.branches[terminal["branch"], part], value, sigma, DETERMINED, 0)
            write_value(reduced.branches[terminal["branch"], part + 2], -value, sigma, DETERMINED, 0)


@compile_helper
def _contract_group(group: Group, scratch: Scratch, state: StateTables, reduced: StateTables) -> None:
    visits = scratch.visits
    classify_bays(group, scratch, _read_published_positions(group, scratch, state.breakers))
    for index in range(len(group.nodes)):
        node, section = group.nodes[index], visits[visits[index].component].section
        if section < 0 or node.is_satellite:
            continue
        bus, is_first = group.sections[section].bus, index == visits[index].component
        for column in range(4):
            cell = state.buses[node.bus, column]
            if is_first or (column < 2 and cell.label == OBSERVED) or reduced.buses[bus, column].reason == 0:
                reduced.buses[bus, column] = cell
        if is_first or state.energized[node.bus].label == OBSERVED or reduced.energized[bus].reason == 0:
            reduced.energized[bus] = state.energized[node.bus]
    for index in range(len(group.terminals)):
        terminal = group.terminals[index]
        if terminal.kind == SATELLITE:
            _contract_satellite(group, terminal, state, reduced)
        elif terminal.kind != BRANCH_END and scratch.bays[index].position in (CLOSED, UNKNOWN):
            for column in (2, 3):
                cell = state.buses[group.nodes[terminal.node].bus, column]
                reduced.buses[group.sections[terminal.section].bus, column] = cell
    for index in range(len(group.sections)):
        # A section without a main component has no node to copy from. Reason 0 would mean that its area had no frame.
        bus, reason = group.sections[index].bus, state.energized[group.nodes[0].bus].reason
        if reduced.buses[bus, 0].reason == 0 and reason != 0:
            withhold_voltage(reduced, bus, NO_EVIDENCE)
    _contract_bays(group, scratch, state, reduced)


@compile_inline
def _restore_report(row: RecordArray, report: RecordArray) -> None:
    report["last_report_time_us"], report["evidence"] = row["last_report_time_us"], row["evidence"]
    report["sensor_position"], report["change_age_us"] = row["last_report_position"], NO_AGE_US
    is_override = row["evidence"] == OVERRIDE and row["position"] != UNKNOWN
    report["position"], report["evidence_age_us"] = row["position"] if is_override else row["last_report_position"], 0


@compile_inline
def _apply_report(report: RecordArray, row: RecordArray) -> None:
    """Give a reduced breaker the estimator's report, so that no later frame seems to change it."""
    row["last_report_time_us"], row["evidence"] = report["last_report_time_us"], report["evidence"]
    row["last_report_position"] = report["sensor_position"]
    if row["reason"] in (_ASSUMED, NO_EVIDENCE) and report["evidence"] == OVERRIDE:
        row["position"], row["label"] = report["position"], INFERRED
        row["reason"], row["flags"] = _OVERRIDE_REASON, _OVERRIDE_FLAG


@compile_entry
def contract_state(
    tables: AreaTables,
    scratch: Scratch,
    state: StateTables,
    reduced: StateTables,
    reports: RecordArray,
    reduced_reports: RecordArray,
) -> None:
    """Fill `reduced`, which is unknown, from a published `state`. The last two arguments are working memory."""
    copy_kept_rows(tables, state, reduced, True)
    for row in range(len(state.breakers)):
        _restore_report(state.breakers[row], reports[row])
    copy_kept_reports(tables, reports[: len(state.breakers)], reduced_reports)
    for index in range(len(tables.groups)):
        group = get_group(tables, index)
        if tables.groups[index].is_expanded:
            for terminal in range(len(group.terminals)):
                scratch.bays[terminal].position = CLOSED
            _contract_bays(group, scratch, state, reduced)
        else:
            _contract_group(group, scratch, state, reduced)
        report_bays(group, scratch, reports, reduced_reports, not tables.groups[index].is_expanded)
    for row in range(len(reduced.breakers)):
        _apply_report(reduced_reports[row], reduced.breakers[row])


@compile_entry
def derive_injections(
    groups: RecordArray,
    nodes: RecordArray,
    links: RecordArray,
    switches: RecordArray,
    terminals: RecordArray,
    is_zero_injection: BoolArray,
    state: StateTables,
    memory: RecordArray,
) -> None:
    """Set `power_mw` in `memory`. A terminal without an injection, and with a doubted bay, may have had any before."""
    for group in groups:
        for index in range(group.terminal_start, group.terminal_stop):
            if terminals[index].kind == BRANCH_END:
                continue
            node = nodes[group.node_start + terminals[index].node]
            switch = switches[group.switch_start + links[2 * group.switch_start + node.link_start].switch]
            voltage, power = state.buses[node.bus, 0], state.buses[node.bus, 2]
            is_doubted = state.breakers[switch.breaker].reason == CONTRADICTED and not is_zero_injection[node.bus]
            if abs(power.value) > REMEMBERED_SIGMAS * power.sigma:
                memory[index].power_mw = abs(power.value)
            elif is_doubted and power.label != 0 and voltage.label == 0:
                memory[index].power_mw = math.inf
