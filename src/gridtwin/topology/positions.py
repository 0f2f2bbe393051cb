"""Carries the estimator's verdicts on bay breakers over to the switches that each one stands for."""

import math
from typing import Any, NamedTuple

import numpy as np

from gridtwin.arrays import RecordArray
from gridtwin.estimation.compilation import compile_helper, compile_inline
from gridtwin.estimation.parameters import EVENT_SPREAD_US
from gridtwin.model.frame import NO_AGE_US
from gridtwin.model.sensors import MAX_READING_AGE_US
from gridtwin.model.state import Label, Reason, State, ValueFlag
from gridtwin.topology.connectivity import (
    FRESH,
    OVERRIDE,
    clear_counts,
    find_far_side,
    is_assumed,
    sum_counts,
    trace_components,
)
from gridtwin.topology.frames import DISAGREEMENT_SIGMAS, is_fused, is_usable
from gridtwin.topology.layout import (
    ACCEPTED,
    BRANCH_END,
    CLOSED,
    DOUBTED,
    INFERRED,
    OPEN,
    REFUTED,
    REMEMBERED_SIGMAS,
    RESIDENT,
    UNKNOWN,
    WITHHELD,
    Group,
    Scratch,
)

LIVE_VOLTAGE_PU = 0.5
UNCONFIRMED_OPENING_US = 2_350_000
"""As for a branch end: a flow may outlast a reported opening by the slowest flush and its delivery."""
ENDED_FLOW_FRACTION = 0.1
"""An injection has ended if it is within its noise, and below this fraction of its last significant value."""
MIN_POWER_PU = 1e-4
MAX_BAY_DEGREE = 3
"""A node with more switches is a busbar."""

OBSERVED_LABEL, INFERRED_LABEL = int(Label.OBSERVED), int(Label.INFERRED)
MEASURED, CONTRADICTED, FROM_FLOWS = int(Reason.MEASURED), int(Reason.CONTRADICTED), int(Reason.INFERRED_FROM_FLOWS)
_OVERRIDE_REASON, _NO_EVIDENCE, _ASSUMED = int(Reason.OVERRIDE), int(Reason.NO_EVIDENCE), int(Reason.ASSUMED)
_SENSOR_REJECTED = int(Reason.SENSOR_REJECTED)
CRITICAL, CONFLICT, _OVERRIDE_FLAG = int(ValueFlag.CRITICAL), int(ValueFlag.CONFLICT), int(ValueFlag.OVERRIDE)


class StateTables(NamedTuple):
    buses: RecordArray
    energized: RecordArray
    branches: RecordArray
    breakers: RecordArray


def get_tables(state: State) -> StateTables:
    return StateTables(*map(np.ascontiguousarray, (state.buses, state.energized, state.branches, state.breakers)))


class Readings(NamedTuple):
    """An area's frame, in the rows of the whole system."""

    quantities: RecordArray
    reports: RecordArray
    min_power_mw: float
    as_of_us: int


@compile_inline
def is_significant(cell: RecordArray, min_power_mw: float) -> bool:
    return bool(abs(cell["value"]) > DISAGREEMENT_SIGMAS * cell["sigma"] + min_power_mw)


@compile_inline
def has_power_reading(readings: Readings, row: Any) -> bool:
    if not is_usable(readings.quantities, row):
        return False
    reading = readings.quantities[row]
    return bool(abs(reading.value) > DISAGREEMENT_SIGMAS * math.sqrt(reading.variance) + readings.min_power_mw)


@compile_helper
def has_injection(terminal: RecordArray, cells: RecordArray, readings: Readings) -> bool:
    """Return whether a resident's estimate, in its bus's `cells`, or its P reading shows an injection."""
    is_trusted = cells[2].reason != _SENSOR_REJECTED or cells[2].label == 0
    if is_trusted and has_power_reading(readings, terminal["p_row"]):
        return True
    return is_significant(cells[2], readings.min_power_mw) or is_significant(cells[3], readings.min_power_mw)


@compile_helper
def get_change_age(group: Group, scratch: Scratch, reports: RecordArray, component: int, position: int) -> int:
    """Return the age of the newest change to `position` of a switch with a node in `component`."""
    age_us, visits = NO_AGE_US, scratch.visits
    for switch in group.switches:
        report = reports[switch.breaker]
        is_adjacent = component in (visits[switch.from_node].component, visits[switch.to_node].component)
        if is_adjacent and report.position == position:
            age_us = min(age_us, int(report.change_age_us))
    return age_us


@compile_helper
def get_flow_age(group: Group, readings: Readings) -> int:
    """Return the age of the oldest power reading of the group's terminals or, without any, of the area."""
    age_us, quantities = -1, readings.quantities
    for terminal in group.terminals:
        for row in (terminal.p_row, terminal.q_row):
            if is_usable(quantities, row):
                age_us = max(age_us, int(quantities[row].oldest_age_us))
    for row in range(len(quantities) if age_us < 0 else 0):
        if is_usable(quantities, row):
            age_us = max(age_us, int(quantities[row].oldest_age_us))
    return age_us if age_us >= 0 else MAX_READING_AGE_US


@compile_inline
def _track_injection(terminal: RecordArray, cells: RecordArray, readings: Readings, record: RecordArray) -> None:
    """Update `record` from the `cells` of a connected terminal's live bus. A gradual decline clears its `power_mw`."""
    cell = cells[2]
    value, sigma = abs(cell["value"]), float(cell["sigma"])
    if cell["label"] == OBSERVED_LABEL and is_usable(readings.quantities, terminal["p_row"]):
        reading = readings.quantities[terminal["p_row"]]
        value, sigma = abs(reading.value), math.sqrt(reading.variance)
    limit = DISAGREEMENT_SIGMAS * sigma + readings.min_power_mw
    if value > REMEMBERED_SIGMAS * sigma + readings.min_power_mw:
        record["power_mw"], record["is_outdated"] = value, False
    elif value > 0.7 * record["power_mw"] and (value >= limit or record["ended_at_us"] == 0):
        record["power_mw"] = 0.0
    has_power = value >= limit or is_significant(cells[3], readings.min_power_mw)
    has_ended = not has_power and value < ENDED_FLOW_FRACTION * record["power_mw"]
    if has_ended or (record["has_lost_shunt"] and not has_power):
        record["ended_at_us"] = record["ended_at_us"] or readings.as_of_us
    elif has_power or (terminal["has_shunt"] and record["power_mw"] == 0):
        record["ended_at_us"] = 0


@compile_helper
def _doubt_bay_breakers(group: Group, scratch: Scratch, terminal: RecordArray) -> tuple[int, int]:
    """Doubt the closed switches that can interrupt the current of `terminal`, whatever its disconnectors' positions.

    Return the number of such switches, and of those that are open.
    """
    visits, count, open_count = scratch.visits, 0, 0
    for node in range(len(group.nodes)):
        visits[node].is_marked = node == terminal["node"]
        visits[node].is_needed = group.nodes[node].link_stop - group.nodes[node].link_start > MAX_BAY_DEGREE
    for other in group.terminals:
        visits[other.node].is_needed |= other.node != terminal["node"]
    is_growing = True
    while is_growing:
        is_growing = False
        for switch in group.switches:
            first, second = visits[switch.from_node], visits[switch.to_node]
            far = second if first.is_marked else first
            if switch.is_disconnector and first.is_marked != second.is_marked and not far.is_needed:
                far.is_marked = is_growing = True
    for index in range(len(group.switches)):
        switch = group.switches[index]
        if not switch.is_disconnector and (visits[switch.from_node].is_marked or visits[switch.to_node].is_marked):
            count, open_count = count + 1, open_count + (scratch.positions[index] == OPEN)
            if scratch.positions[index] == CLOSED:
                _doubt_switch(scratch, index, DOUBTED)
    return count, open_count


@compile_helper
def judge_injection(
    group: Group,
    scratch: Scratch,
    terminal: RecordArray,
    is_connected: bool,
    is_live: bool,
    cells: RecordArray,
    readings: Readings,
    record: RecordArray,
) -> bool:
    """Return whether the injection of `terminal` has ended without a reported opening. Update its `record`.

    If no status has explained that in time, its breakers are doubted until they report open or the power returns.
    """
    record["is_outdated"] = True
    if is_connected and is_live:
        _track_injection(terminal, cells, readings, record)
    is_overdue = record["ended_at_us"] > 0 and abs(readings.as_of_us - record["ended_at_us"]) > UNCONFIRMED_OPENING_US
    is_explained = not is_connected
    if is_overdue:
        count, open_count = _doubt_bay_breakers(group, scratch, terminal)
        is_explained &= open_count == count
    if is_explained:
        record["power_mw"] = record["ended_at_us"] = 0
    elif not (is_live or is_overdue):
        record["ended_at_us"] = 0  # The loss of supply explains it.
    return bool(record["ended_at_us"] > 0)


@compile_inline
def _judge_resident(group: Group, scratch: Scratch, index: int, readings: Readings, reduced: StateTables) -> int:
    """Compare the bay of resident `index`, which has no bay breaker, with its injection. Return the verdict."""
    terminal, bay = group.terminals[index], scratch.bays[index]
    has_flow = has_injection(terminal, reduced.buses[group.sections[terminal.section].bus], readings)
    bay.published, bay.is_sound = bay.position or (CLOSED if has_flow else UNKNOWN), bay.position != UNKNOWN
    if bay.position == OPEN and has_flow:
        age_us = get_change_age(group, scratch, readings.reports, scratch.visits[terminal.node].component, OPEN)
        if age_us > UNCONFIRMED_OPENING_US:
            bay.published, bay.is_sound = CLOSED if age_us == NO_AGE_US else UNKNOWN, False
            return REFUTED if age_us == NO_AGE_US else DOUBTED
    return ACCEPTED


@compile_inline
def _doubt_switch(scratch: Scratch, index: int, verdict: int) -> None:
    scratch.verdicts[index] = max(scratch.verdicts[index], verdict)


@compile_helper
def doubt_closings(group: Group, scratch: Scratch, verdict: int) -> None:
    """Doubt each closed switch whose opening could help to cut off unsound terminals, and no sound one."""
    visits = scratch.visits
    clear_counts(group, scratch)
    for node in range(len(group.nodes)):
        visits[node].is_marked, visits[node].is_needed, visits[node].degree = False, False, 0
    for index in range(len(group.terminals)):
        visit, is_sound = visits[group.terminals[index].node], scratch.bays[index].is_sound
        if scratch.bays[index].position == CLOSED:
            visit.first_count, visit.is_marked = visit.first_count + (not is_sound), visit.is_marked or not is_sound
            visit.second_count, visit.is_needed = visit.second_count + is_sound, visit.is_needed or is_sound
    sum_counts(group, scratch)
    for index in range(len(group.switches)):
        switch, node = group.switches[index], find_far_side(group, scratch, index)
        if node < 0:
            visits[switch.from_node].degree += scratch.positions[index] == CLOSED
            visits[switch.to_node].degree += scratch.positions[index] == CLOSED
            continue
        far, near, total = visits[node], visits[visits[node].parent], visits[visits[node].component]
        near.is_needed |= far.second_count > 0
        far.is_needed |= far.second_count < total.second_count
        is_far_cut = far.first_count > 0 and far.second_count == 0
        if is_far_cut or (far.first_count < total.first_count and far.second_count == total.second_count):
            _doubt_switch(scratch, index, verdict)
            far.is_marked = near.is_marked = True
    # In a loop, the cut ends at the next node on which a sound terminal depends, or at which loops branch.
    is_growing = True
    while is_growing:
        is_growing = False
        for index in range(len(group.switches)):
            first, second = visits[group.switches[index].from_node], visits[group.switches[index].to_node]
            if scratch.positions[index] != CLOSED or find_far_side(group, scratch, index) >= 0:
                continue
            if (first.is_marked and not first.is_needed) or (second.is_marked and not second.is_needed):
                _doubt_switch(scratch, index, verdict)
                far = second if first.is_marked else first
                is_growing |= not far.is_marked and far.degree == 2
                far.is_marked |= far.degree == 2


@compile_helper
def _doubt_openings(group: Group, scratch: Scratch, component: int, verdict: int) -> None:
    """Doubt the open switches around `component`, out to the nearest component that is main or has a terminal."""
    visits = scratch.visits
    for node in range(len(group.nodes)):
        visits[node].is_marked, visits[node].first_count = node == component, 0
    is_growing = True
    while is_growing:
        has_arrived = is_growing = False
        for index in range(len(group.switches)):
            first, second = (
                visits[visits[group.switches[index].from_node].component],
                visits[visits[group.switches[index].to_node].component],
            )
            if first.is_marked != second.is_marked:
                if scratch.positions[index] == OPEN:
                    _doubt_switch(scratch, index, verdict)
                far = second if first.is_marked else first
                has_arrived |= far.section >= 0 or far.terminal_count > 0
                far.first_count, is_growing = 1, True
        is_growing &= not has_arrived
        for node in range(len(group.nodes)):
            visits[node].is_marked |= visits[node].first_count > 0


@compile_helper
def _doubt_switches_between_voltages(group: Group, scratch: Scratch, section: int, quantities: RecordArray) -> None:
    visits = scratch.visits
    clear_counts(group, scratch)
    for node in range(len(group.nodes)):
        if group.nodes[node].section == section and is_fused(group, scratch, node):
            visits[node].first_count = is_usable(quantities, group.nodes[node].voltage_row)
    sum_counts(group, scratch)
    for index in range(len(group.switches)):
        count = visits[visits[group.switches[index].from_node].component].first_count
        node = find_far_side(group, scratch, index)
        if scratch.positions[index] == CLOSED and count > 1 and (node < 0 or 0 < visits[node].first_count < count):
            _doubt_switch(scratch, index, DOUBTED)


@compile_inline
def _doubt_isolation(group: Group, scratch: Scratch, readings: Readings) -> bool:
    """Doubt the openings around a component without a source that has read as live since. Return whether any has."""
    is_found = False
    for index in range(len(group.nodes)):
        row, component = group.nodes[index].voltage_row, scratch.visits[index].component
        first = scratch.visits[component]
        if first.section >= 0 or not is_usable(readings.quantities, row):
            continue
        terminal = group.terminals[first.terminal if first.terminal_count else 0]
        is_passive = first.terminal_count == 0 or (terminal.kind == RESIDENT and not terminal.is_source)
        reading = readings.quantities[row]
        if not is_passive or reading.value < LIVE_VOLTAGE_PU:
            continue
        if reading.oldest_age_us + EVENT_SPREAD_US < get_change_age(group, scratch, readings.reports, component, OPEN):
            _doubt_openings(group, scratch, component, DOUBTED)
            is_found = True
    return is_found


@compile_helper
def doubt_dead_stubs(group: Group, scratch: Scratch, readings: Readings, component: int) -> bool:
    """Doubt the switches that alone join a node that reads as dead, and no terminal, to the live `component`.

    One stuck status explains that reading as well as a failed sensor does. Return whether any switch is doubted.
    """
    visits, dead_count, is_found = scratch.visits, 0, False
    clear_counts(group, scratch)
    for node in range(len(group.nodes)):
        row = group.nodes[node].voltage_row
        if visits[node].component == component and is_usable(readings.quantities, row):
            reading = readings.quantities[row]
            if reading.value >= LIVE_VOLTAGE_PU:
                visits[node].first_count = 1
            elif reading.oldest_age_us + EVENT_SPREAD_US < get_change_age(
                group, scratch, readings.reports, component, CLOSED
            ):
                visits[node].second_count, dead_count = 1, dead_count + 1
    if dead_count == 0:
        return False
    for terminal in group.terminals:
        visits[terminal.node].first_count += 1
    sum_counts(group, scratch)
    for index in range(len(group.switches)):
        node = find_far_side(group, scratch, index)
        if node >= 0 and visits[node].component == component:
            far = visits[node]
            is_far_stub = far.first_count == 0 and far.second_count > 0
            if is_far_stub or (far.first_count == visits[component].first_count and far.second_count < dead_count):
                _doubt_switch(scratch, index, DOUBTED)
                is_found = True
    return is_found


@compile_inline
def judge_switches(
    group: Group, scratch: Scratch, readings: Readings, reduced: StateTables, memory: RecordArray
) -> bool:
    """Set `verdicts`, and make the positions unknown that are not ACCEPTED. Return whether there is any.

    It follows `classify_bays`, and needs `is_disputed` of each section.
    """
    bays, reports = scratch.bays, readings.reports
    scratch.verdicts[: len(group.switches)] = ACCEPTED
    closing_verdict, group_verdict, is_trusted, has_doubt = ACCEPTED, WITHHELD, False, False
    for index in range(len(group.terminals)):
        terminal, bay = group.terminals[index], bays[index]
        if terminal.kind == RESIDENT:
            verdict = _judge_resident(group, scratch, index, readings, reduced)
        else:
            row = reduced.breakers[terminal.breaker]
            is_reported = row.label == OBSERVED_LABEL or row.reason == _OVERRIDE_REASON
            bay.published, bay.is_sound = row.position, is_reported and row.position == bay.position
            is_trusted |= is_reported
            verdict = REFUTED if row.flags & CONFLICT else DOUBTED if row.reason == CONTRADICTED else WITHHELD
            group_verdict = DOUBTED if verdict > WITHHELD else group_verdict
        if terminal.kind != BRANCH_END:
            bus = group.sections[terminal.section].bus if terminal.kind == RESIDENT else terminal.bus
            is_connected, is_live = bay.position != OPEN, reduced.energized[bus].value != 0
            cells, record = reduced.buses[bus], memory[index]
            if judge_injection(group, scratch, terminal, is_connected, is_live, cells, readings, record):
                has_doubt = True
                if is_connected and is_live:
                    bay.published, bay.is_sound, verdict = UNKNOWN, False, max(verdict, DOUBTED)
        if not bay.is_sound and bay.position == OPEN:
            _doubt_openings(group, scratch, scratch.visits[terminal.node].component, verdict)
        elif not bay.is_sound and bay.position == CLOSED:
            closing_verdict = max(closing_verdict, verdict)
        has_doubt |= not bay.is_sound and bay.position != UNKNOWN
    if closing_verdict != ACCEPTED:
        doubt_closings(group, scratch, closing_verdict)
    for index in range(len(group.sections)):
        voltage = reduced.buses[group.sections[index].bus, 0]
        if scratch.mains[index].is_disputed:
            _doubt_switches_between_voltages(group, scratch, index, readings.quantities)
            has_doubt = True
        elif voltage.reason != MEASURED and voltage.value > LIVE_VOLTAGE_PU:
            has_doubt |= doubt_dead_stubs(group, scratch, readings, scratch.mains[index].component)
    has_doubt |= _doubt_isolation(group, scratch, readings)
    if is_trusted and not has_doubt:
        return False
    for index in range(len(group.switches)):
        evidence = reports[group.switches[index].breaker].evidence
        if not is_trusted and evidence == FRESH:  # The gateway is silent or distrusted.
            _doubt_switch(scratch, index, group_verdict)
        elif evidence != FRESH and scratch.verdicts[index] == WITHHELD:
            scratch.verdicts[index] = ACCEPTED
        if scratch.verdicts[index] != ACCEPTED:
            scratch.positions[index] = UNKNOWN
    return True


@compile_helper
def infer_positions(group: Group, scratch: Scratch) -> None:
    """Decide the unknown switches that alone decide a bay whose position the flows have shown."""
    visits, bays = scratch.visits, scratch.bays
    trace_components(group, scratch, True)
    clear_counts(group, scratch)
    for index in range(len(group.terminals)):
        visits[group.terminals[index].node].first_count += 1
        visits[group.terminals[index].node].second_count += bays[index].published == CLOSED and not bays[index].is_sound
    sum_counts(group, scratch)
    for node in range(len(group.nodes)):
        visits[node].possible_component = visits[node].component
    for index in range(len(group.switches)):
        node = find_far_side(group, scratch, index)
        if scratch.positions[index] != UNKNOWN or node < 0:
            continue
        total, count, closed_count = visits[visits[node].component], visits[node].first_count, visits[node].second_count
        is_far_closed = count == closed_count == 1
        is_near_closed = total.first_count - count == total.second_count - closed_count == 1
        if total.first_count > 1 and (is_far_closed or is_near_closed):
            scratch.positions[index] = CLOSED
            scratch.verdicts[index] += INFERRED
    trace_components(group, scratch, False)
    for index in range(len(group.terminals)):
        if bays[index].published != OPEN or bays[index].is_sound:
            continue
        component, count, only, far = visits[group.terminals[index].node].component, 0, 0, 0
        for other in range(len(group.switches)):
            switch = group.switches[other]
            first, second = visits[switch.from_node].component, visits[switch.to_node].component
            if scratch.positions[other] == UNKNOWN and (first == component) != (second == component):
                count, only, far = count + 1, other, first + second - component
        if count == 1 and visits[component].terminal_count == 1 and visits[far].terminal_count > 1:
            scratch.positions[only] = OPEN
            scratch.verdicts[only] += INFERRED


@compile_inline
def get_evidence_age(group: Group, reduced: StateTables) -> int:
    """Return the age of the oldest evidence for the group's bay breakers."""
    age_us = -1
    for terminal in group.terminals:
        if terminal.kind != RESIDENT and reduced.breakers[terminal.breaker].evidence_age_us != NO_AGE_US:
            age_us = max(age_us, int(reduced.breakers[terminal.breaker].evidence_age_us))
    return age_us if age_us >= 0 else MAX_READING_AGE_US


@compile_inline
def write_assumption(target: RecordArray) -> None:
    target["position"], target["label"], target["reason"], target["flags"] = UNKNOWN, 0, _ASSUMED, 0
    target["evidence_age_us"] = NO_AGE_US


@compile_inline
def write_position(
    switch: RecordArray, report: RecordArray, position: int, verdict: int, has_flow: bool, age_us: int, row: RecordArray
) -> None:
    """Write a switch's `row` of the state. `has_flow` says that a known flow passes through it, or would.

    `age_us` is that of the evidence for an inferred position.
    """
    row["last_report_time_us"], row["last_report_position"] = report["last_report_time_us"], report["sensor_position"]
    row["evidence"], row["evidence_age_us"], row["position"] = report["evidence"], report["evidence_age_us"], position
    is_reported = report["evidence"] in (FRESH, OVERRIDE)
    reported = report["position"] if is_reported else switch["normal_position"]
    # A crew report gets its verdict once its group is expanded.
    has_conflict = verdict % INFERRED == REFUTED and position != reported and report["evidence"] != OVERRIDE
    if position == UNKNOWN or (verdict != ACCEPTED and report["evidence"] == OVERRIDE):
        is_contradicted = verdict % INFERRED > WITHHELD or report["evidence"] == OVERRIDE
        row["position"], row["label"], row["reason"] = UNKNOWN, 0, CONTRADICTED if is_contradicted else _NO_EVIDENCE
        row["flags"], row["evidence_age_us"] = CONFLICT * has_conflict, NO_AGE_US
    elif verdict >= INFERRED:
        row["label"], row["reason"], row["flags"] = INFERRED_LABEL, FROM_FLOWS, CONFLICT * has_conflict
        row["evidence_age_us"] = age_us
    elif is_assumed(switch, report):
        write_assumption(row)
    elif report["evidence"] == OVERRIDE:
        row["label"], row["reason"], row["flags"] = INFERRED_LABEL, _OVERRIDE_REASON, _OVERRIDE_FLAG
    else:
        row["label"], row["reason"], row["flags"] = OBSERVED_LABEL, MEASURED, 0 if has_flow else CRITICAL
