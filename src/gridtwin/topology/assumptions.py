"""Keeps assumptions and crew reports from acting as evidence about other switches of their switchyard.

The estimator treats both as reports, and needs only one of several equal explanations. These kernels run before and
after it, in the rows of the whole system, so they do not depend on whether a group is compact or expanded.
"""

from gridtwin.arrays import ByteArray, RecordArray
from gridtwin.estimation.compilation import compile_entry, compile_helper, compile_inline
from gridtwin.estimation.parameters import EVENT_SPREAD_US
from gridtwin.model.frame import NO_AGE_US
from gridtwin.model.sensors import MAX_READING_AGE_US
from gridtwin.model.state import Reason
from gridtwin.topology.cells import (
    CONTRADICTED,
    INFERRED,
    NO_EVIDENCE,
    OBSERVED,
    TOPOLOGY_UNKNOWN,
    UNOBSERVABLE,
    withhold_flow,
    write_unknown,
)
from gridtwin.topology.connectivity import (
    FRESH,
    OVERRIDE,
    clear_counts,
    find_far_side,
    get_group,
    is_assumed,
    read_positions,
    sum_counts,
    trace_components,
)
from gridtwin.topology.frames import is_usable
from gridtwin.topology.layout import BRANCH_END, CLOSED, OPEN, UNKNOWN, AreaTables, Group, Scratch
from gridtwin.topology.nodes import mark_borders, withhold_node
from gridtwin.topology.positions import (
    CONFLICT,
    CRITICAL,
    FROM_FLOWS,
    Readings,
    StateTables,
    has_power_reading,
    is_significant,
    write_assumption,
)

_ASSUMED, _OVERRIDE_REASON = int(Reason.ASSUMED), int(Reason.OVERRIDE)


@compile_inline
def _get_power_age(terminal: RecordArray, readings: Readings) -> int:
    """Return the age of the newest reading that shows a flow of power at `terminal`, or NO_AGE_US."""
    age_us = NO_AGE_US
    for row in (terminal["p_row"], terminal["q_row"]):
        if has_power_reading(readings, row):
            age_us = min(age_us, int(readings.quantities[row].oldest_age_us))
    return age_us


@compile_helper
def _trace_supplies(group: Group, scratch: Scratch, reports: RecordArray) -> None:
    """Trace the switches that may be closed, and set `is_needed` of the components with a branch or a source."""
    visits = scratch.visits
    read_positions(group, scratch, reports)
    trace_components(group, scratch, True)
    for node in range(len(group.nodes)):
        visits[node].is_needed = False
    for terminal in group.terminals:
        visits[visits[terminal.node].component].is_needed |= terminal.kind == BRANCH_END or terminal.is_source


@compile_inline
def _is_isolated(component: RecordArray) -> bool:
    """Return whether no power can flow at the terminals of `component`. It follows `_trace_supplies`."""
    return bool(not component["is_needed"] or component["terminal_count"] == 1)


@compile_helper
def _select_paths(group: Group, scratch: Scratch, reports: RecordArray, origin: int, age_us: int) -> None:
    """Set `verdicts` for the switches on the paths by which power could reach or leave the component `origin`.

    They cross no opening that a crew has reported after the reading with `age_us`. It follows `_trace_supplies`.
    """
    visits, is_selected, is_growing = scratch.visits, scratch.verdicts, True
    is_selected[: len(group.switches)] = False
    for node in range(len(group.nodes)):
        is_end = visits[node].is_needed or (visits[origin].is_needed and visits[node].terminal_count > 0)
        visits[node].is_marked, visits[node].first_count, visits[node].degree = node == origin, is_end, 0
    while is_growing:
        is_growing = False
        for index in range(len(group.switches)):
            switch, report = group.switches[index], reports[group.switches[index].breaker]
            first, second = visits[visits[switch.from_node].component], visits[visits[switch.to_node].component]
            is_passable = report.evidence != OVERRIDE or report.evidence_age_us > age_us
            is_new = first.component != second.component and not is_selected[index]
            if is_passable and is_new and (first.is_marked or second.is_marked):
                is_selected[index] = is_growing = True
                for visit in (first, second):
                    visit.is_marked, visit.degree = visit.is_marked or not visit.first_count, visit.degree + 1
    has_end = False
    for node in range(len(group.nodes)):
        has_end |= visits[node].degree > 0 and not visits[node].is_marked
    is_shrinking = True
    while is_shrinking:  # Remove the dead ends.
        is_shrinking = False
        for index in range(len(group.switches)):
            switch = group.switches[index]
            first, second = visits[visits[switch.from_node].component], visits[visits[switch.to_node].component]
            is_dead_end = not has_end
            for visit in (first, second):
                is_dead_end |= visit.degree == 1 and visit.is_marked and visit.component != origin
            if is_selected[index] and is_dead_end:
                is_selected[index], is_shrinking = False, True
                first.degree, second.degree = first.degree - 1, second.degree - 1


@compile_helper
def _may_status_explain(group: Group, scratch: Scratch, reports: RecordArray, component: int, age_us: int) -> bool:
    """Return whether a status at the border of `component` may be newer than the reading with `age_us`, or be stuck.

    The estimator decides these cases, since one switch explains them.
    """
    visits = scratch.visits
    for switch in group.switches:
        first, second = visits[switch.from_node].component, visits[switch.to_node].component
        report = reports[switch.breaker]
        if (first == component) != (second == component) and report.evidence == FRESH:
            is_newer = age_us + EVENT_SPREAD_US >= min(report.change_age_us, MAX_READING_AGE_US)
            if is_newer or visits[first + second - component].is_needed:
                return True
    return False


@compile_entry
def find_refuted_openings(tables: AreaTables, scratch: Scratch, readings: Readings, omitted: ByteArray) -> bool:
    """Set `omitted` to OPEN for the assumed and crew-reported openings that isolate a terminal with a measured flow.

    Return whether there is any. The estimator could close only one of them at a time, and would reject the meter.
    """
    visits, reports, is_found = scratch.visits, readings.reports, False
    for group_index in range(len(tables.groups)):
        group = get_group(tables, group_index)
        _trace_supplies(group, scratch, reports)
        for terminal in group.terminals:
            component = int(visits[terminal.node].component)
            age_us = _get_power_age(terminal, readings) if _is_isolated(visits[component]) else NO_AGE_US
            if age_us == NO_AGE_US or _may_status_explain(group, scratch, reports, component, age_us):
                continue
            _select_paths(group, scratch, reports, component, age_us)
            for index in range(len(group.switches)):
                if scratch.verdicts[index] and reports[group.switches[index].breaker].evidence != FRESH:
                    omitted[group.switches[index].breaker], is_found = OPEN, True
    return is_found


@compile_helper
def _has_missing_power(group: Group, scratch: Scratch, readings: Readings, state: StateTables) -> bool:
    """Return whether the estimate needs, or may need, an injection at a node without equipment."""
    for node in range(len(group.nodes)):
        scratch.visits[node].is_marked = False
    for terminal in group.terminals:
        scratch.visits[terminal.node].is_marked |= terminal.kind != BRANCH_END
    for node in range(len(group.nodes)):
        for cell in state.buses[group.nodes[node].bus, 2:]:
            is_doubted = cell.reason in (CONTRADICTED, UNOBSERVABLE) or is_significant(cell, readings.min_power_mw)
            if is_doubted and not scratch.visits[node].is_marked:
                return True
    return False


@compile_helper
def _doubt_reported_isolations(group: Group, scratch: Scratch, readings: Readings, state: StateTables) -> None:
    """Doubt the crew reports that isolate a terminal without a meter, which may be where the missing power flows."""
    visits, reports = scratch.visits, readings.reports
    _trace_supplies(group, scratch, reports)
    for terminal in group.terminals:
        component, is_doubted = int(visits[terminal.node].component), False
        if not _is_isolated(visits[component]) or is_usable(readings.quantities, terminal.p_row):
            continue
        _select_paths(group, scratch, reports, component, -1)
        for index in range(len(group.switches)):
            row = state.breakers[group.switches[index].breaker]
            if scratch.verdicts[index] and reports[group.switches[index].breaker].evidence == OVERRIDE:
                if row.reason == _OVERRIDE_REASON:
                    row.position, row.label, row.reason, row.flags = UNKNOWN, 0, CONTRADICTED, 0
                    row.evidence_age_us = NO_AGE_US
                withhold_flow(state.branches, group.switches[index].branch, TOPOLOGY_UNKNOWN)
                is_doubted = True
        for node in range(len(group.nodes) if is_doubted else 0):
            bus = group.nodes[node].bus
            if visits[visits[node].component].is_marked and state.energized[bus].label == INFERRED:
                withhold_node(state, bus, TOPOLOGY_UNKNOWN)


@compile_inline
def _get_claim(row: RecordArray, report: RecordArray) -> int:
    """Return the position that the estimator has derived from the flows, or UNKNOWN."""
    if row["reason"] == FROM_FLOWS:
        return int(row["position"])
    is_refuted = row["label"] == 0 and row["flags"] & CONFLICT != 0 and report["evidence"] == OVERRIDE
    return OPEN + CLOSED - int(report["position"]) if is_refuted else UNKNOWN


@compile_helper
def _withdraw_claim(switch: RecordArray, report: RecordArray, omitted: int, row: RecordArray) -> None:
    claim, expected = _get_claim(row, report), omitted
    if report["evidence"] in (FRESH, OVERRIDE):
        expected = int(report["position"])
    elif is_assumed(switch, report):
        expected = int(switch["normal_position"])
    row["position"], row["label"], row["evidence_age_us"] = UNKNOWN, 0, NO_AGE_US
    row["reason"] = NO_EVIDENCE if expected in (UNKNOWN, claim) else CONTRADICTED
    row["flags"] &= CONFLICT * (report["evidence"] == FRESH)  # The flag would overrule a crew report.
    if is_assumed(switch, report) and expected == claim:
        write_assumption(row)


@compile_helper
def _review_openings(
    group: Group, scratch: Scratch, readings: Readings, omitted: ByteArray, state: StateTables
) -> None:
    """Flows prove an opening only if observed switches join each of its nodes to a terminal or a voltage sensor."""
    visits = scratch.visits
    for index in range(len(group.switches)):
        row = state.breakers[group.switches[index].breaker]
        scratch.positions[index] = row.position if row.label == OBSERVED else OPEN
    trace_components(group, scratch, False)
    for node in range(len(group.nodes)):
        visits[visits[node].component].terminal_count += is_usable(readings.quantities, group.nodes[node].voltage_row)
    for switch in group.switches:
        row, report = state.breakers[switch.breaker], readings.reports[switch.breaker]
        first, second = visits[visits[switch.from_node].component], visits[visits[switch.to_node].component]
        if _get_claim(row, report) == OPEN and min(first.terminal_count, second.terminal_count) == 0:
            _withdraw_claim(switch, report, int(omitted[switch.breaker]), row)


@compile_inline
def _get_bridge_power_age(group: Group, scratch: Scratch, readings: Readings, far_node: int) -> int:
    """Return `_get_power_age` of a terminal that is alone on its side of the bridge above `far_node`, or NO_AGE_US."""
    far, age_us = scratch.visits[far_node], NO_AGE_US
    total = scratch.visits[far.component]
    if far.first_count == 1:
        age_us = _get_power_age(group.terminals[far.second_count], readings)
    if total.first_count - far.first_count == 1:
        age_us = min(age_us, _get_power_age(group.terminals[total.second_count - far.second_count], readings))
    return age_us


@compile_helper
def _review_closings(
    group: Group, scratch: Scratch, readings: Readings, omitted: ByteArray, state: StateTables
) -> None:
    """A flow proves a closing only if it is measured there, or at a terminal that has no other possible path."""
    for index in range(len(group.switches)):
        row = state.breakers[group.switches[index].breaker]
        scratch.positions[index] = OPEN if row.position == OPEN and row.reason != _OVERRIDE_REASON else CLOSED
    trace_components(group, scratch, False)
    clear_counts(group, scratch)
    for index, terminal in enumerate(group.terminals):  # For a single terminal, the sum of the indices is its index.
        scratch.visits[terminal.node].first_count += 1
        scratch.visits[terminal.node].second_count += index
    sum_counts(group, scratch)
    for index in range(len(group.switches)):
        switch, has_flow, is_measured = group.switches[index], False, False
        row, report = state.breakers[switch.breaker], readings.reports[switch.breaker]
        for cell in state.branches[switch.branch, :4]:
            if is_significant(cell, readings.min_power_mw):
                has_flow, is_measured = True, is_measured or cell.label == OBSERVED
        # The estimated flow alone may follow from an assumption, as that of a line or a shunt does.
        far_node = find_far_side(group, scratch, index)
        age_us = _get_bridge_power_age(group, scratch, readings, far_node) if far_node >= 0 else NO_AGE_US
        if _get_claim(row, report) == CLOSED and age_us == NO_AGE_US and not is_measured:
            _withdraw_claim(switch, report, int(omitted[switch.breaker]), row)
        elif row.reason == _ASSUMED and switch.normal_position == CLOSED and age_us != NO_AGE_US and has_flow:
            row.position, row.label, row.reason, row.evidence_age_us = CLOSED, INFERRED, FROM_FLOWS, age_us


@compile_helper
def _flag_assumed_supplies(group: Group, scratch: Scratch, readings: Readings, state: StateTables) -> None:
    """Flag the live nodes that only switches without a known position join to a voltage sensor or a flow of power."""
    visits = scratch.visits
    for index in range(len(group.switches)):
        scratch.positions[index] = state.breakers[group.switches[index].breaker].position
    trace_components(group, scratch, False)
    mark_borders(group, scratch)
    for node in range(len(group.nodes)):
        visits[visits[node].component].has_unknown_switch &= state.buses[group.nodes[node].bus, 0].label != OBSERVED
    for terminal in group.terminals:
        visits[visits[terminal.node].component].has_unknown_switch &= _get_power_age(terminal, readings) == NO_AGE_US
    for node in range(len(group.nodes)):
        bus = group.nodes[node].bus
        if visits[visits[node].component].has_unknown_switch and state.energized[bus].value:
            state.energized[bus].flags |= CRITICAL * (state.energized[bus].label != 0)
            for cell in state.buses[bus, :2]:
                cell.flags |= CRITICAL * (cell.label != 0)


@compile_helper
def _withhold_loop_flows(group: Group, scratch: Scratch, state: StateTables) -> None:
    """Withhold the unmeasured flows in each loop that a switch without a known position may open or close."""
    visits = scratch.visits
    for index in range(len(group.switches)):
        scratch.positions[index] = state.breakers[group.switches[index].breaker].position
    trace_components(group, scratch, True)
    for number in range(len(group.nodes)):  # `first_count` names the part that remains connected without the bridges.
        visit = visits[visits[number].visited_node]
        is_first = visit.parent < 0 or visit.low == visit.number
        visit.first_count = visits[number].visited_node if is_first else visits[visit.parent].first_count
        visit.is_marked = False
    for index in range(len(group.switches)):
        first, second = visits[group.switches[index].from_node], visits[group.switches[index].to_node]
        if scratch.positions[index] == UNKNOWN and first.first_count == second.first_count:
            visits[first.first_count].is_marked = True
    for index in range(len(group.switches)):
        switch = group.switches[index]
        part, cells = visits[switch.from_node].first_count, state.branches[switch.branch]
        if scratch.positions[index] == OPEN or part != visits[switch.to_node].first_count or not visits[part].is_marked:
            continue
        for column in range(5):
            is_measured = OBSERVED in (cells[column % 2].label, cells[column % 2 + 2].label)
            if not is_measured and (column < 4 or cells[column].label):
                write_unknown(cells[column], TOPOLOGY_UNKNOWN)


@compile_entry
def review_switchyards(
    tables: AreaTables,
    scratch: Scratch,
    readings: Readings,
    frame_reports: RecordArray,
    omitted: ByteArray,
    state: StateTables,
) -> None:
    """Withhold the positions and flows in `state` that other positions of the switches without a status would change.

    `readings` are those of the estimate, which lack the `omitted` positions of `frame_reports` or of assumptions.
    """
    for group_index in range(len(tables.groups)):
        group = get_group(tables, group_index)
        if _has_missing_power(group, scratch, readings, state):
            _doubt_reported_isolations(group, scratch, readings, state)
        _review_openings(group, scratch, readings, omitted, state)
        _review_closings(group, scratch, readings, omitted, state)
        _flag_assumed_supplies(group, scratch, readings, state)
        for switch in group.switches:
            row = state.breakers[switch.breaker]
            if frame_reports[switch.breaker].evidence == OVERRIDE and omitted[switch.breaker] != UNKNOWN:
                row.evidence, row.flags = OVERRIDE, row.flags | CONFLICT * (row.position == CLOSED)
                row.reason = row.reason if row.label else CONTRADICTED
        _withhold_loop_flows(group, scratch, state)
