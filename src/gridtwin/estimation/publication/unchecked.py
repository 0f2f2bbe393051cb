"""Flags as critical each position and energization that no flow reading and no second gateway checks.

A fault of their one source leaves readings that a correct grid could have produced, so no estimator can detect it.
"""

import math

import numpy as np

from gridtwin.arrays import IndexArray, RecordArray
from gridtwin.estimation.compilation import compile_entry, compile_helper, compile_inline, widen_integer
from gridtwin.estimation.measurements.readings import DEAD_VOLTAGE_PU, is_rejected, is_significant, is_usable
from gridtwin.estimation.network.breakers import Flow, check_flows, get_measured_flow, is_refuted
from gridtwin.estimation.network.layout import (
    BOTH_CLOSED,
    DEAD,
    FROM_CLOSED,
    LIVE,
    OPEN,
    TIE_P_OBSERVED,
    TIE_Q_OBSERVED,
    TO_CLOSED,
    Tables,
)
from gridtwin.estimation.parameters import REFUTATION_SIGMAS
from gridtwin.model.state import Label, Reason, ValueFlag

_UNKNOWN, _FROM_FLOWS, _CRITICAL = int(Label.UNKNOWN), int(Reason.INFERRED_FROM_FLOWS), int(ValueFlag.CRITICAL)
_NO_GATEWAY, _OTHER_AREA = -1, -2


@compile_inline
def _get_flow(tables: Tables, tie_table: RecordArray, index: int) -> Flow:
    """Like `get_measured_flow`, also for the end that another area measures."""
    if tables.ends[index].is_own:
        return get_measured_flow(tables, index)
    record = tie_table[tables.ends[index].tie_slot]
    p_variance = float(record.p_variance) if record.flags & TIE_P_OBSERVED else math.inf
    q_variance = float(record.q_variance) if record.flags & TIE_Q_OBSERVED else math.inf
    return float(record.p), float(record.q), p_variance, q_variance, widen_integer(record.reading)


@compile_inline
def _carries_power(tables: Tables, index: int) -> bool:
    """Return whether the from end's P refutes every opening of branch `index`. It saves the general test's time."""
    row, loss = tables.rows[np.uint64(2 * tables.flow_start + 4 * index)], abs(tables.branches[index].total_shunt.real)
    margin = max(abs(row.measured) - loss - 1e-12, 0.0)
    return is_usable(row) and bool(margin**2 * row.reading_weight > REFUTATION_SIGMAS**2)


@compile_helper
def _is_position_checked(tables: Tables, tie_table: RecordArray, index: int, position: int) -> bool:
    """Return whether the readings of its branch would differ if only the breaker at end `index` had operated."""
    branch = tables.branches[index // 2]
    sent, received = _get_flow(tables, tie_table, index & ~1), _get_flow(tables, tie_table, index | 1)
    if position != OPEN and is_refuted(sent[0], sent[2], abs(branch.total_shunt.real)):
        return True
    closed_here, closed_there = (TO_CLOSED, FROM_CLOSED) if index % 2 else (FROM_CLOSED, TO_CLOSED)
    rivals = check_flows(tables.ends, branch, index // 2, sent, received)
    rivals &= closed_here if position == OPEN else ~closed_here
    rivals &= (closed_there if branch.accepted & closed_there else 0) | (
        ~closed_there if branch.accepted & ~closed_there else 0
    )
    if min(sent[2], received[2]) < math.inf and sent[4] == received[4] == LIVE:
        rivals &= ~BOTH_CLOSED  # A closed branch between live buses is hardly ever idle.
    return rivals == 0


@compile_inline
def _reads_energization(tables: Tables, bus: int, energization: int) -> bool:
    voltage = tables.rows[2 * bus + 1]
    is_dead = voltage.measured < DEAD_VOLTAGE_PU
    return bool(voltage.reading_weight > 0 and not is_rejected(voltage) and is_dead == (energization == DEAD))


@compile_inline
def _has_significant_flow(tables: Tables, index: int) -> bool:
    for position in range(tables.buses[index].incident_start, tables.buses[index].incident_stop):
        if is_significant(tables.rows[np.uint64(2 * (tables.flow_start + tables.incident_ends[np.uint32(position)]))]):
            return True
    return False


@compile_helper
def _is_energization_checked(tables: Tables, tie_table: RecordArray, index: int, energization: int) -> bool:
    """Return whether a far end measures power to bus `index`, or a voltage near it agrees with a second gateway."""
    bus, gateway, has_two_gateways = tables.buses[index], _NO_GATEWAY, False
    has_voltage = _reads_energization(tables, index, energization)
    if has_voltage:
        gateway = tables.history[2 * index + 1].gateway
    for position in range(bus.incident_start, bus.incident_stop):
        end_index = widen_integer(tables.incident_ends[position])
        end, far_end = tables.ends[end_index], tables.ends[end_index ^ 1]
        is_closed, other = tables.branches[end_index // 2].accepted == BOTH_CLOSED, _NO_GATEWAY
        if energization == LIVE:
            far_flow = _get_flow(tables, tie_table, end_index ^ 1)
            if is_closed and is_refuted(far_flow[0], far_flow[2], 0.0):
                return True
        if is_closed and not far_end.is_own and tie_table[far_end.tie_slot].reading == energization:
            other, has_voltage = _OTHER_AREA, True
        elif is_closed and far_end.is_own and _reads_energization(tables, widen_integer(end.far_bus), energization):
            other, has_voltage = tables.history[2 * end.far_bus + 1].gateway, True
        elif energization == DEAD and far_end.report == OPEN and (far_end.breaker >= 0 or not far_end.is_own):
            other = far_end.gateway if far_end.is_own else _OTHER_AREA
        has_two_gateways |= _NO_GATEWAY not in (gateway, other) and other != gateway
        gateway = other if gateway == _NO_GATEWAY else gateway
    return has_voltage and has_two_gateways


@compile_entry
def flag_unchecked_values(
    tables: Tables, tie_table: RecordArray, oldest_ages_us: IndexArray, energized: RecordArray, breakers: RecordArray
) -> None:
    """`oldest_ages_us` are of the readings near each bus, on which its energization rests if it has no own."""
    for index in range(len(tables.ends)):
        if tables.ends[index].breaker < 0:
            continue
        breaker = breakers[tables.ends[index].breaker]
        is_reported = breaker.label != _UNKNOWN and breaker.reason != _FROM_FLOWS
        if not is_reported or (breaker.position != OPEN and _carries_power(tables, index >> 1)):
            continue
        if not _is_position_checked(tables, tie_table, index, widen_integer(breaker.position)):
            breaker.flags |= _CRITICAL
    for index in range(len(energized)):
        target, energization = energized[index], LIVE if energized[index].value else DEAD
        if energization == LIVE and _has_significant_flow(tables, index):
            continue
        if target.label != _UNKNOWN and not _is_energization_checked(tables, tie_table, index, energization):
            has_voltage = _reads_energization(tables, index, energization)
            target.flags = _CRITICAL
            target.evidence_age_us = tables.rows[2 * index + 1].age_us if has_voltage else oldest_ages_us[index]
