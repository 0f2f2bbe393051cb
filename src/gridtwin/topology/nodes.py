"""Gives each node of a compact group its voltage, injection and energization."""

import math
from typing import Any

from gridtwin.arrays import RecordArray
from gridtwin.estimation.compilation import compile_helper, compile_inline
from gridtwin.estimation.measurements.readings import DEAD_VOLTAGE_PU
from gridtwin.estimation.publication.confirmation import MIN_POWER_ERROR_MW
from gridtwin.model.frame import QuantityFlag
from gridtwin.topology.cells import (
    CONTRADICTED,
    DE_ENERGIZED,
    DETERMINED,
    INFERRED,
    NO_EVIDENCE,
    OBSERVED,
    REPORTED_DEAD,
    SENSOR_REJECTED,
    TOPOLOGY_UNKNOWN,
    remove_observation,
    write_energization,
    write_unknown,
    write_value,
)
from gridtwin.topology.connectivity import SUSPECT, UNDECIDED, USEFUL
from gridtwin.topology.frames import DISAGREEMENT_SIGMAS, is_usable
from gridtwin.topology.layout import BRANCH_END, CLOSED, OPEN, RESIDENT, SATELLITE, UNKNOWN, Group, Scratch
from gridtwin.topology.positions import CRITICAL, LIVE_VOLTAGE_PU, Readings, StateTables, has_injection, is_significant

NOISE_SIGMAS = 4.0
COVERED_FRACTION = 0.2
"""As in the estimator, a voltage's sigma is at least this fraction of the distance to a reading beyond its noise."""
MIN_DOUBT_SIGMA_MW = COVERED_FRACTION * MIN_POWER_ERROR_MW
"""A smaller sigma covers no error that would be a false value."""
_ZERO = int(QuantityFlag.ZERO)


@compile_inline
def validate_sections(group: Group, scratch: Scratch, reduced: StateTables, is_regular: bool) -> None:
    """Set `is_valid` of the sections whose bus describes their main component. It follows `choose_mains`."""
    visits, mains = scratch.visits, scratch.mains
    for index in range(len(group.sections)):
        mains[index].is_valid = is_regular and not mains[index].is_disputed
        mains[index].is_valid &= visits[mains[index].component].section == index
        mains[index].score = 0
    for index in range(len(group.terminals)):
        terminal, position = group.terminals[index], scratch.bays[index].published
        main = mains[terminal.section]
        is_inside = visits[terminal.node].component == main.component
        main.is_valid &= position != (OPEN if is_inside else CLOSED)
        main.score |= (is_inside and position == CLOSED and terminal.kind != RESIDENT) + 2 * (position == UNKNOWN)
    for index in range(len(group.sections)):
        mains[index].is_valid &= mains[index].score != 2  # Only a terminal of unknown position could supply it.


@compile_helper
def invalidate_joinable_sections(group: Group, scratch: Scratch) -> None:
    """It needs `possible_component`."""
    visits, mains = scratch.visits, scratch.mains
    for index in range(len(group.sections)):
        for other in range(index):
            if visits[mains[index].component].possible_component == visits[mains[other].component].possible_component:
                mains[index].is_valid = mains[other].is_valid = False


@compile_inline
def mark_borders(group: Group, scratch: Scratch) -> None:
    """Set `has_unknown_switch` of each component."""
    visits = scratch.visits
    for node in range(len(group.nodes)):
        visits[node].has_unknown_switch = False
    for index in range(len(group.switches)):
        switch = group.switches[index]
        if scratch.positions[index] != UNKNOWN:
            continue
        first, second = visits[switch.from_node].component, visits[switch.to_node].component
        if first != second:
            visits[first].has_unknown_switch = visits[second].has_unknown_switch = True


@compile_inline
def _copy_voltage(source: StateTables, bus: Any, state: StateTables, target: int) -> None:
    state.buses[target, 0], state.buses[target, 1] = source.buses[bus, 0], source.buses[bus, 1]
    state.energized[target] = source.energized[bus]


@compile_inline
def withhold_voltage(state: StateTables, bus: int, reason: int) -> None:
    write_unknown(state.buses[bus, 0], reason)
    write_unknown(state.buses[bus, 1], reason)
    write_energization(state.energized[bus], 0, 0, reason, 0, 0)


@compile_helper
def withhold_node(state: StateTables, bus: int, reason: int) -> None:
    withhold_voltage(state, bus, reason)
    write_unknown(state.buses[bus, 2], reason)
    write_unknown(state.buses[bus, 3], reason)


@compile_inline
def withhold_reported_outages(group: Group, state: StateTables, is_reported_dead: bool) -> None:
    """If only its gateway's exact zeros say that a group is dead, that gateway's open statuses prove no outage."""
    for node in group.nodes:
        is_reported_dead |= state.energized[node.bus].reason == REPORTED_DEAD
    if not is_reported_dead:
        return
    for node in group.nodes:
        if state.energized[node.bus].label and state.energized[node.bus].value:
            return  # A failed gateway does not show a part of its group as live.
    for node in group.nodes:
        cells = state.buses[node.bus]
        if state.energized[node.bus].label:
            withhold_voltage(state, node.bus, REPORTED_DEAD)
        for column in (2, 3):
            if cells[column].value == 0:
                write_unknown(cells[column], REPORTED_DEAD)


@compile_inline
def withhold_unmeasured_outages(group: Group, scratch: Scratch, state: StateTables) -> None:
    """Label as reported dead the components that one wrong report could leave live. It follows `write_nodes`."""
    visits = scratch.visits
    for index in range(len(group.nodes)):
        bus = group.nodes[index].bus
        if visits[visits[index].component].has_unmeasured_outage and state.energized[bus].label:
            withhold_voltage(state, bus, REPORTED_DEAD)
            for cell in state.buses[bus, 2:]:
                cell.reason = DETERMINED if cell.reason == DE_ENERGIZED else cell.reason
    for terminal in group.terminals:
        if terminal.kind == RESIDENT and visits[visits[terminal.node].component].has_unmeasured_outage:
            withhold_node(state, group.nodes[terminal.node].bus, REPORTED_DEAD)


@compile_inline
def label_doubted_outage(group: Group, section: int, state: StateTables) -> None:
    """Label as reported dead the hub and the injections of a dead `section` that contradicted statuses withhold.

    A breaker at the dead end of a tripped line stays doubted, which must not suppress the `loss_of_supply` alarms.
    """
    has_doubt = False
    for switch in group.switches:
        has_doubt |= state.breakers[switch.breaker].reason == CONTRADICTED
    for index in range(-1, len(group.terminals) if has_doubt else -1):
        node = group.nodes[group.sections[section].hub if index < 0 else group.terminals[index].node]
        is_selected = index < 0 or (group.terminals[index].kind != BRANCH_END and node.section == section)
        if is_selected and state.energized[node.bus].reason == TOPOLOGY_UNKNOWN:
            withhold_voltage(state, node.bus, REPORTED_DEAD)


@compile_inline
def _is_opening_measured(reduced: StateTables, breaker: Any) -> bool:
    """Return whether a meter would show the charging of the branch if only `breaker` were closed."""
    return bool(reduced.breakers[breaker].label and reduced.breakers[breaker].flags & CRITICAL == 0)


@compile_inline
def _is_section_dead(group: Group, terminal: RecordArray, reduced: StateTables) -> bool:
    return bool(reduced.buses[group.sections[terminal["section"]].bus, 0].value == 0)


@compile_inline
def _write_outage(state: StateTables, bus: int, age_us: int) -> None:
    write_value(state.buses[bus, 0], 0.0, 0.0, DE_ENERGIZED, 0)
    write_unknown(state.buses[bus, 1], DE_ENERGIZED)
    write_energization(state.energized[bus], 0, INFERRED, DE_ENERGIZED, CRITICAL, age_us)


@compile_helper
def _write_open_end(terminal: RecordArray, reduced: StateTables, state: StateTables, bus: int, age_us: int) -> bool:
    """Write the voltage of a component that only the branch of `terminal` can supply.

    Return whether a meter or a copied bus confirms what the far end's position implies.
    """
    far_position = CLOSED if terminal["is_far_closed"] else OPEN
    if terminal["far_breaker"] >= 0:
        far_position = reduced.breakers[terminal["far_breaker"]].position
    if terminal["far_bus"] < 0 or (far_position == UNKNOWN and reduced.buses[terminal["far_bus"], 0].value != 0):
        withhold_voltage(state, bus, TOPOLOGY_UNKNOWN)
    elif far_position == OPEN and terminal["far_breaker"] >= 0:
        far = reduced.breakers[terminal["far_breaker"]]
        if far.label == OBSERVED or far.flags:
            _write_outage(state, bus, max(age_us, far.evidence_age_us))
        else:
            withhold_voltage(state, bus, TOPOLOGY_UNKNOWN)
    elif far_position == OPEN:
        _write_outage(state, bus, age_us)
    else:
        _copy_voltage(reduced, terminal["far_bus"], state, bus)
        voltage, angle = state.buses[bus, 0], state.buses[bus, 1]
        if math.isnan(terminal["voltage_ratio"]) and voltage.value != 0:
            write_unknown(voltage, TOPOLOGY_UNKNOWN)
            write_unknown(angle, TOPOLOGY_UNKNOWN)
        elif voltage.value != 0:
            # The rise is proportional to the line's parameters, which may be 10% off.
            voltage.sigma = math.hypot(voltage.sigma, 0.05 * (terminal["voltage_ratio"] - 1))
            voltage.value *= terminal["voltage_ratio"]
            angle.value += terminal["shift_deg"]
    far_breaker = terminal["far_breaker"]
    return bool(far_position != OPEN or far_breaker < 0 or _is_opening_measured(reduced, far_breaker))


@compile_helper
def _write_isolated_component(
    group: Group,
    scratch: Scratch,
    component: int,
    readings: Readings,
    reduced: StateTables,
    state: StateTables,
    age: int,
) -> int:
    """Write the voltage of the lowest node of a `component` that is not main, and return the Need."""
    first, bus = scratch.visits[component], group.nodes[component].bus
    terminal = group.terminals[first.terminal if first.terminal_count else 0]
    is_open = first.terminal_count == 0 or scratch.bays[first.terminal].published == OPEN
    is_measured = False
    if first.terminal_count == 1 and terminal.kind == SATELLITE and is_open:
        _copy_voltage(reduced, terminal.bus, state, bus)
        is_measured = True
    elif first.terminal_count > 1 or first.has_unknown_switch or not is_open:
        withhold_voltage(state, bus, TOPOLOGY_UNKNOWN)
    elif first.terminal_count == 1 and terminal.kind == BRANCH_END:
        is_measured = _write_open_end(terminal, reduced, state, bus, age)
        is_measured &= _is_opening_measured(reduced, terminal.breaker) or _is_section_dead(group, terminal, reduced)
    elif first.terminal_count == 0:
        _write_outage(state, bus, age)
    else:
        injection = reduced.buses[group.sections[terminal.section].bus]
        if terminal.is_source or has_injection(terminal, injection, readings):
            withhold_voltage(state, bus, TOPOLOGY_UNKNOWN)
        else:
            _write_outage(state, bus, age)
        is_measured = is_usable(readings.quantities, terminal.p_row) or _is_section_dead(group, terminal, reduced)
    voltage, need = state.buses[bus, 0], 0
    for node in range(component, len(group.nodes)):
        row = group.nodes[node].voltage_row
        if row < 0 or scratch.visits[node].component != component or group.nodes[node].is_satellite:
            continue
        reading = readings.quantities[row]
        is_measured |= reading.value < DEAD_VOLTAGE_PU
        limit = DISAGREEMENT_SIGMAS * math.sqrt(reading.variance + voltage.sigma**2)
        if voltage.value == 0 and reading.flags & _ZERO:
            withhold_voltage(state, bus, REPORTED_DEAD)
        elif abs(reading.value - voltage.value) > (LIVE_VOLTAGE_PU if voltage.value == 0 else limit):
            withhold_voltage(state, bus, CONTRADICTED)
            need = SUSPECT
        elif voltage.reason == TOPOLOGY_UNKNOWN and reading.value > LIVE_VOLTAGE_PU and terminal.kind != BRANCH_END:
            need = SUSPECT  # A generator may supply the component.
    first.has_unmeasured_outage = voltage.value == 0 and not is_measured
    return max(need, USEFUL * (voltage.label == 0))


@compile_inline
def _label_fused_voltage(node: RecordArray, readings: Readings, state: StateTables) -> None:
    voltage, angle = state.buses[node["bus"], 0], state.buses[node["bus"], 1]
    if is_usable(readings.quantities, node["voltage_row"]):
        reading = readings.quantities[node["voltage_row"]]
        distance = abs(reading.value - voltage.value)
        if voltage.label == OBSERVED and voltage.value > 0 and distance > NOISE_SIGMAS * math.sqrt(reading.variance):
            voltage.sigma = max(voltage.sigma, COVERED_FRACTION * distance)
    else:
        remove_observation(voltage)
        remove_observation(state.energized[node["bus"]])
    if not is_usable(readings.quantities, node["angle_row"]):
        remove_observation(angle)


@compile_helper
def _cover_missing_load(group: Group, state: StateTables, section: Any, column: int, sigma: float) -> None:
    """A load that the model lacks may be at any node of `section`. A `sigma` of NaN withholds the injections."""
    for node in group.nodes:
        cell = state.buses[node.bus, column]
        if node.section == section and not node.is_satellite and cell.label and cell.reason != DE_ENERGIZED:
            cell.sigma = max(cell.sigma, sigma)
            if math.isnan(sigma):
                write_unknown(cell, CONTRADICTED)


@compile_inline
def _write_injections(
    group: Group, scratch: Scratch, readings: Readings, reduced: StateTables, state: StateTables
) -> int:
    """Write the injections of the terminals, and each section's remainder at its main component. Return the Need."""
    mains, need = scratch.mains, 0
    for index in range(len(group.sections)):
        mains[index].score = 0  # From here on: whether a resident may have the injection.
    for index in range(len(group.terminals)):
        terminal, is_open = group.terminals[index], scratch.bays[index].published == OPEN
        if terminal.kind == BRANCH_END:
            continue
        if terminal.kind == RESIDENT:  # No verdict of the estimator has replaced its reported position.
            is_open &= not scratch.visits[scratch.visits[terminal.node].component].has_unknown_switch
        main, bus = mains[terminal.section], group.nodes[terminal.node].bus
        source = terminal.bus if terminal.kind == SATELLITE else group.sections[terminal.section].bus
        is_shared = not main.is_valid and len(group.sections) > 1
        main.score |= terminal.kind == RESIDENT and not is_open
        for column in (2, 3):
            cell = reduced.buses[source, column]
            if terminal.kind == SATELLITE or not is_open:
                state.buses[bus, column] = cell
                if is_shared and cell.label != OBSERVED:
                    write_unknown(state.buses[bus, column], TOPOLOGY_UNKNOWN)
            elif has_injection(terminal, reduced.buses[source], readings):
                write_unknown(state.buses[bus, column], TOPOLOGY_UNKNOWN)
        is_inside = scratch.visits[terminal.node].component == main.component
        if terminal.kind == SATELLITE and (is_open or (main.is_valid and is_inside)):
            _copy_voltage(reduced, source, state, bus)
    for index in range(len(group.sections)):
        if mains[index].score or not mains[index].is_valid:
            continue
        node = mains[index].component
        while group.nodes[node].is_satellite and node + 1 < len(group.nodes):
            node += 1
        for column in (2, 3):
            cell, bus = reduced.buses[group.sections[index].bus, column], group.nodes[node].bus
            if group.nodes[node].is_satellite or scratch.visits[node].component != mains[index].component:
                continue
            state.buses[bus, column] = cell
            remove_observation(state.buses[bus, column])
            if is_significant(cell, readings.min_power_mw):
                write_unknown(state.buses[bus, column], CONTRADICTED)
                need = SUSPECT
            elif scratch.visits[mains[index].component].terminal_count == 0 and abs(cell.value) > readings.min_power_mw:
                write_unknown(state.buses[bus, column], CONTRADICTED)  # No closed switch could carry it.
            if abs(cell.value) > readings.min_power_mw or cell.sigma > 0:
                _cover_missing_load(group, state, index, column, max(cell.sigma, COVERED_FRACTION * abs(cell.value)))
    for terminal in group.terminals:
        for column in range(2, 4 if terminal.kind == RESIDENT else 2):
            cell, row = (
                reduced.buses[group.sections[terminal.section].bus, column],
                terminal.p_row if column == 2 else terminal.q_row,
            )
            if not is_usable(readings.quantities, row):
                continue
            # The estimator takes the meter for that of the whole section, so its doubt may be about any node.
            reading = readings.quantities[row]
            is_doubted = cell.sigma > MIN_DOUBT_SIGMA_MW and cell.sigma**2 > DISAGREEMENT_SIGMAS**2 * reading.variance
            if cell.label != OBSERVED or is_doubted:
                sigma = max(COVERED_FRACTION * abs(cell.value - reading.value), cell.sigma * is_doubted)
                _cover_missing_load(group, state, terminal.section, column, sigma)
    return need


@compile_inline
def write_nodes(
    group: Group, scratch: Scratch, readings: Readings, reduced: StateTables, state: StateTables, age_us: int
) -> int:
    """Write the group's rows of `state.buses` and `state.energized`, and return its Need."""
    visits, need = scratch.visits, 0
    for index in range(len(group.nodes)):
        node, component = group.nodes[index], visits[index].component
        bus, section, visits[index].has_unmeasured_outage = node.bus, visits[component].section, False
        if section >= 0 and scratch.mains[section].is_valid:
            _copy_voltage(reduced, group.sections[section].bus, state, bus)
        elif section >= 0:
            is_silent = reduced.energized[group.sections[section].bus].reason == NO_EVIDENCE
            reason = NO_EVIDENCE if is_silent else TOPOLOGY_UNKNOWN
            withhold_voltage(state, bus, CONTRADICTED if scratch.mains[section].is_disputed else reason)
            need = max(need, UNDECIDED)
        elif index == component:
            need = max(need, _write_isolated_component(group, scratch, component, readings, reduced, state, age_us))
        else:
            _copy_voltage(state, group.nodes[component].bus, state, bus)
        if section == node.section:
            _label_fused_voltage(node, readings, state)
        else:
            remove_observation(state.buses[bus, 0])
            remove_observation(state.buses[bus, 1])
            remove_observation(state.energized[bus])
        reason = DE_ENERGIZED if state.buses[bus, 0].reason == DE_ENERGIZED else DETERMINED
        write_value(state.buses[bus, 2], 0.0, 0.0, reason, 0)
        write_value(state.buses[bus, 3], 0.0, 0.0, reason, 0)
    need = max(need, _write_injections(group, scratch, readings, reduced, state))
    for section in range(len(group.sections)):
        cells = reduced.buses[group.sections[section].bus]
        for column in (2, 3):
            if cells[column].reason == CONTRADICTED:
                _cover_missing_load(group, state, section, column, math.nan)
            elif not scratch.mains[section].is_valid and not scratch.mains[section].score:
                sigma = math.hypot(cells[column].sigma, COVERED_FRACTION * cells[column].value)
                _cover_missing_load(group, state, section, column, sigma)
    return need


@compile_inline
def has_unexplained_readings(group: Group, reduced: StateTables) -> bool:
    """Return whether the estimator has given up on a section, or has rejected the sensors of two of its elements."""
    count = 0
    for section in group.sections:
        cells = reduced.buses[section.bus]
        count += 2 * (cells[0].reason == CONTRADICTED) + (cells[0].reason == SENSOR_REJECTED)
        count += cells[2].reason == SENSOR_REJECTED or cells[3].reason == SENSOR_REJECTED
    for terminal in group.terminals:
        if terminal.kind == BRANCH_END and terminal.branch >= 0:
            cells = reduced.branches[terminal.branch, 2 * terminal.side :]
            count += cells[0].reason == SENSOR_REJECTED or cells[1].reason == SENSOR_REJECTED
    return count > 1
