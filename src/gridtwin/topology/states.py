"""Converts an area's state from the rows of the reduced system to those of the whole one."""

import numpy as np

from gridtwin.arrays import BoolArray, ByteArray, RecordArray
from gridtwin.estimation.compilation import compile_entry, compile_helper, compile_inline
from gridtwin.model.gateways import MAX_LATENESS_US
from gridtwin.model.state import Reason
from gridtwin.topology.cells import (
    BREAKER_OPEN,
    CONTRADICTED,
    DE_ENERGIZED,
    DETERMINED,
    OBSERVED,
    REPORTED_DEAD,
)
from gridtwin.topology.connectivity import (
    NO_REPORT,
    REQUIRED,
    UNDECIDED,
    USEFUL,
    choose_mains,
    classify_bays,
    get_group,
    read_positions,
)
from gridtwin.topology.expanded import review_expanded_group
from gridtwin.topology.flows import sum_outflows, write_switch_flow
from gridtwin.topology.frames import MAX_VOLTAGE_SPREAD_PU, get_voltage_age, measure_voltage_spread
from gridtwin.topology.layout import (
    CLOSED,
    INFERRED,
    OPEN,
    RESIDENT,
    AreaTables,
    Group,
    Need,
    Scratch,
)
from gridtwin.topology.nodes import (
    has_unexplained_readings,
    invalidate_joinable_sections,
    label_doubted_outage,
    mark_borders,
    validate_sections,
    withhold_reported_outages,
    withhold_unmeasured_outages,
    write_nodes,
)
from gridtwin.topology.positions import (
    CRITICAL,
    Readings,
    StateTables,
    get_evidence_age,
    get_flow_age,
    infer_positions,
    is_significant,
    judge_switches,
    write_assumption,
    write_position,
)
from gridtwin.topology.unchecked import mark_unchecked_values

_OVERRIDE_REASON, _ASSUMED = int(Reason.OVERRIDE), int(Reason.ASSUMED)
_SUSPECT = int(Need.SUSPECT)


@compile_inline
def _is_opening_checked(group: Group, scratch: Scratch, index: int, reduced: StateTables) -> bool:
    """Return whether open switch `index` alone separates a terminal whose meters would show its closing."""
    switch, visits = group.switches[index], scratch.visits
    first, second = visits[visits[switch.from_node].component], visits[visits[switch.to_node].component]
    near = second if first.section >= 0 else first
    if (first.section >= 0) == (second.section >= 0) or near.terminal_count != 1:
        return False
    terminal = group.terminals[near.terminal]
    return bool(terminal.kind != RESIDENT and reduced.breakers[terminal.breaker].flags & CRITICAL == 0)


@compile_inline
def _expand_group(
    group: Group, scratch: Scratch, readings: Readings, reduced: StateTables, state: StateTables, memory: RecordArray
) -> int:
    reports = readings.reports
    unknown_count = read_positions(group, scratch, reports)
    is_regular = classify_bays(group, scratch, unknown_count > 0) != REQUIRED
    for index in range(len(group.sections)):
        spread = measure_voltage_spread(group, scratch, index, readings.quantities)
        scratch.mains[index].is_disputed = spread > MAX_VOLTAGE_SPREAD_PU
    has_doubt = judge_switches(group, scratch, readings, reduced, memory)
    if has_doubt or unknown_count:
        infer_positions(group, scratch)
        choose_mains(group, scratch)
    validate_sections(group, scratch, reduced, is_regular)
    if has_doubt or unknown_count:
        invalidate_joinable_sections(group, scratch)
    mark_borders(group, scratch)
    age_us = get_evidence_age(group, reduced)
    need = write_nodes(group, scratch, readings, reduced, state, age_us)
    is_reported_dead = False
    for section in group.sections:
        is_reported_dead |= reduced.energized[section.bus].reason == REPORTED_DEAD
    withhold_reported_outages(group, state, is_reported_dead)
    withhold_unmeasured_outages(group, scratch, state)
    sum_outflows(group, scratch, readings, reduced, state)
    has_report = has_closing = False
    for index in range(len(group.switches)):
        switch, position = group.switches[index], scratch.positions[index]
        write_switch_flow(group, scratch, index, state)
        if position == OPEN:
            has_flow = _is_opening_checked(group, scratch, index, reduced)
        else:
            has_flow = is_significant(state.branches[switch.branch, 0], readings.min_power_mw)
            has_flow = has_flow or is_significant(state.branches[switch.branch, 1], readings.min_power_mw)
        row, verdict = state.breakers[switch.breaker], scratch.verdicts[index]
        flow_age_us = max(age_us, get_flow_age(group, readings)) if verdict >= INFERRED else age_us
        write_position(switch, reports[switch.breaker], position, verdict, has_flow, flow_age_us, row)
        has_report |= row.label == OBSERVED or row.reason == CONTRADICTED
        has_closing |= row.last_report_position == CLOSED or switch.is_manual
    mark_unchecked_values(group, scratch, reduced, state, readings.min_power_mw, age_us)
    need = _SUSPECT if has_unexplained_readings(group, reduced) else need
    # The estimator would not know more about a group whose gateway is silent, or has restarted with open statuses.
    is_silent = not has_report and get_voltage_age(group, readings.quantities) > MAX_LATENESS_US
    return min(need, USEFUL if is_silent or not has_closing else UNDECIDED if unknown_count else _SUSPECT)


@compile_helper
def copy_kept_rows(tables: AreaTables, whole: StateTables, reduced: StateTables, is_contraction: bool) -> None:
    """Copy the rows that both systems have: to `reduced` if `is_contraction`, and else from it."""
    source, target = (whole, reduced) if is_contraction else (reduced, whole)
    for row, other in enumerate(tables.bus_rows):
        if other >= 0:
            source_row, target_row = (row, np.int64(other)) if is_contraction else (np.int64(other), row)
            target.energized[target_row] = source.energized[source_row]
            for column in range(4):
                target.buses[target_row, column] = source.buses[source_row, column]
    for row, other in enumerate(tables.branch_rows):
        if other >= 0:
            source_row, target_row = (row, np.int64(other)) if is_contraction else (np.int64(other), row)
            for column in range(5):
                target.branches[target_row, column] = source.branches[source_row, column]
    for row, other in enumerate(tables.breaker_rows):
        if other >= 0:
            source_row, target_row = (row, np.int64(other)) if is_contraction else (np.int64(other), row)
            target.breakers[target_row] = source.breakers[source_row]


@compile_entry
def expand_state(
    tables: AreaTables,
    scratch: Scratch,
    readings: Readings,
    reduced: StateTables,
    state: StateTables,
    memory: RecordArray,
    is_unsettled: BoolArray,
    needs: ByteArray,
) -> None:
    """Fill `state`, and raise each group's item of `needs`. `memory` has an item for each of `tables.terminals`.

    The switches of an expanded group that `is_unsettled` are doubted.
    """
    copy_kept_rows(tables, state, reduced, False)
    for row in range(len(state.branches)):
        for column in range(5 * tables.has_bay[row]):
            if state.branches[row, column].reason == BREAKER_OPEN:  # That reason names a branch's own ends.
                state.branches[row, column].reason = DETERMINED
    for row in range(len(state.breakers)):
        if tables.breaker_rows[row] >= 0:
            state.breakers[row].evidence = readings.reports[row].evidence
            if readings.reports[row].evidence == NO_REPORT and state.breakers[row].reason == _OVERRIDE_REASON:
                write_assumption(state.breakers[row])
    for index in range(len(tables.groups)):
        group, row = get_group(tables, index), tables.groups[index]
        records = memory[row.terminal_start :]
        if row.is_expanded:
            need = _SUSPECT * review_expanded_group(
                group, scratch, readings, reduced, state, records, is_unsettled[index]
            )
        else:
            need = _expand_group(group, scratch, readings, reduced, state, records)
        needs[index] = max(needs[index], need)
        for number, section in enumerate(group.sections):
            bus = tables.bus_rows[group.nodes[section.hub].bus] if row.is_expanded else section.bus
            if reduced.energized[bus].reason in (DE_ENERGIZED, REPORTED_DEAD):
                label_doubted_outage(group, number, state)
