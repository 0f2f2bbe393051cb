"""The positions of each branch, from its reports or the area's conclusion, and the branch models that follow."""

import math
from typing import TypeAlias

from gridtwin.arrays import RecordArray
from gridtwin.columns import Table
from gridtwin.estimation.compilation import compile_entry, compile_helper, compile_inline, widen_integer
from gridtwin.estimation.measurements.readings import (
    get_observed_excess,
    is_determined,
    is_observed,
    is_outdated,
    is_usable,
)
from gridtwin.estimation.network.layout import (
    ALL_HYPOTHESES,
    BOTH_CLOSED,
    CLOSED,
    DEAD,
    FLOW_NONE,
    FLOW_OWN,
    FLOW_PARTNER,
    FROM_CLOSED,
    LIVE,
    MODE_FREE,
    MODE_REMOTE,
    MODE_SERIES,
    MODE_SHORT,
    MODE_SHUNT,
    MODE_ZERO,
    TO_CLOSED,
    UNDETERMINED,
    UNREPORTED,
    Tables,
)
from gridtwin.estimation.parameters import REFUTATION_SIGMAS

VOLTAGE_TOLERANCE = 0.25
"""The tests allow |V|^2 to differ from 1 per unit by this much, so that they need no voltage estimate."""

Flow: TypeAlias = tuple[float, float, float, float, int]
"""P, Q, their variances (infinite where undetermined), and what the bus's readings say about its energization."""


@compile_inline
def is_refuted(difference: float, variance: float, tolerance: float) -> bool:
    return abs(difference) > REFUTATION_SIGMAS * math.sqrt(variance) + tolerance + 1e-12


@compile_helper
def _can_equal(flow: Flow, expected: complex) -> bool:
    tolerance = VOLTAGE_TOLERANCE * abs(expected)
    return not (
        is_refuted(flow[0] - expected.real, flow[2], tolerance)
        or is_refuted(flow[1] - expected.imag, flow[3], tolerance)
    )


@compile_helper
def check_flows(ends: Table, branch: RecordArray, index: int, sent: Flow, received: Flow) -> int:
    """Return the hypotheses about branch `index` that the flows at its from and to ends do not refute."""
    is_from_zero, is_to_zero = _can_equal(sent, 0j), _can_equal(received, 0j)
    accepted = int(is_from_zero and is_to_zero)
    if is_to_zero and (_can_equal(sent, ends[2 * index].open_term) or (is_from_zero and sent[4] != LIVE)):
        accepted |= 2
    if is_from_zero and (_can_equal(received, ends[2 * index + 1].open_term) or (is_to_zero and received[4] != LIVE)):
        accepted |= 4
    is_balanced = True
    if sent[2] + sent[3] + received[2] + received[3] < math.inf:
        squared = max(sent[0] ** 2 + sent[1] ** 2, received[0] ** 2 + received[1] ** 2)
        shunt, loss = branch["total_shunt"], branch["impedance"] * squared
        tolerance = VOLTAGE_TOLERANCE * abs(shunt) + 0.5 * abs(loss) + 0.02 * math.sqrt(squared)
        tolerance += 0.0 if LIVE in (sent[4], received[4]) else abs(shunt)
        mismatch = complex(sent[0] + received[0], sent[1] + received[1]) - shunt - loss
        is_balanced = not is_refuted(mismatch.real, sent[2] + received[2], tolerance)
        is_balanced &= not is_refuted(mismatch.imag, sent[3] + received[3], tolerance)
    elif sent[2] + received[2] < math.inf:
        tolerance = (
            0.2 * max(abs(sent[0]), abs(received[0])) + abs(branch["total_shunt"]) + abs(branch["impedance"].real)
        )
        is_balanced = not is_refuted(sent[0] + received[0], sent[2] + received[2], tolerance)
    return (accepted | (BOTH_CLOSED if is_balanced else 0)) & check_energization(sent[4], received[4])


@compile_inline
def check_energization(first: int, second: int) -> int:
    """Return the hypotheses that the energization of the two buses permits."""
    is_mixed = (first == LIVE and second == DEAD) or (first == DEAD and second == LIVE)
    return ALL_HYPOTHESES & ~BOTH_CLOSED if is_mixed else ALL_HYPOTHESES


@compile_inline
def select_hypotheses(ends: Table, index: int, accepted: int) -> int:
    """Return the `accepted` hypotheses about branch `index` that agree with the reports; without one, all of them."""
    agreeing = ALL_HYPOTHESES
    for side in range(2):
        end, closed_here = ends[2 * index + side], TO_CLOSED if side else FROM_CLOSED
        if end.report != UNREPORTED:
            agreeing &= closed_here if end.report == CLOSED else ~closed_here
    return accepted & agreeing or accepted


@compile_inline
def is_decided(hypotheses: int) -> bool:
    return hypotheses != 0 and hypotheses & (hypotheses - 1) == 0


@compile_inline
def has_free_flow(end: RecordArray, side: int, hypotheses: int) -> bool:
    """Return whether the `hypotheses` about an open branch leave undecided whether `end` draws the line's charging."""
    may_be_closed = hypotheses & (TO_CLOSED if side else FROM_CLOSED) != 0
    return bool(may_be_closed and not is_decided(hypotheses) and end["open_term"] != 0)


@compile_inline
def is_unreported(ends: Table, index: int) -> bool:
    return bool(ends[2 * index].report == UNREPORTED or ends[2 * index + 1].report == UNREPORTED)


@compile_inline
def has_two_sources(first: RecordArray, second: RecordArray) -> bool:
    """Return whether two gateways report the same position for the ends of a branch."""
    has_two_gateways = first["is_own"] != second["is_own"] or first["gateway"] != second["gateway"]
    return bool(has_two_gateways and first["report"] == second["report"])


@compile_inline
def get_measured_flow(tables: Tables, index: int) -> Flow:
    end, first_row = tables.ends[index], 2 * (tables.flow_start + index)
    p, q = tables.rows[first_row], tables.rows[first_row + 1]
    return (
        p.measured if is_usable(p) else 0.0,
        q.measured if is_usable(q) else 0.0,
        1.0 / p.reading_weight if is_usable(p) else math.inf,
        1.0 / q.reading_weight if is_usable(q) else math.inf,
        widen_integer(tables.buses[end.bus].reading if end.is_own else UNDETERMINED),
    )


@compile_helper
def get_estimated_flow(tables: Tables, index: int) -> Flow:
    end, first_row = tables.ends[index], 2 * (tables.flow_start + index)
    if not (end.is_own and tables.buses[end.bus].is_solved):
        return get_measured_flow(tables, index)
    if is_outdated(tables.ends, index):  # The readings around it precede the operation too.
        return 0.0, 0.0, math.inf, math.inf, widen_integer(tables.buses[end.bus].reading)
    p, q = tables.rows[first_row], tables.rows[first_row + 1]
    p_variance = p.variance + (get_observed_excess(p) if is_observed(p) else p.excess if is_determined(p) else math.inf)
    q_variance = q.variance + (get_observed_excess(q) if is_observed(q) else q.excess if is_determined(q) else math.inf)
    return (
        tables.estimates[first_row],
        tables.estimates[first_row + 1],
        p_variance + tables.doubts[first_row].parameter_variance,
        q_variance + tables.doubts[first_row + 1].parameter_variance,
        widen_integer(tables.buses[end.bus].reading),
    )


@compile_helper
def get_evidence_age(tables: Tables, index: int) -> int:
    """Return the age of the oldest reading of end `index`'s flow or, without one, of any flow at its bus; else -1."""
    rows, bus_index = tables.rows, tables.ends[index].bus
    age_us = -1
    for row_index in (2 * (tables.flow_start + index), 2 * (tables.flow_start + index) + 1):
        if is_usable(rows[row_index]):
            age_us = max(age_us, rows[row_index].age_us)
    if age_us < 0 and bus_index < tables.own_count:
        bus = tables.buses[bus_index]
        for position in range(bus.incident_start - 1, bus.incident_stop):
            is_flow = position >= bus.incident_start
            element = (
                tables.flow_start + tables.incident_ends[position] if is_flow else tables.injection_start + bus_index
            )
            if is_usable(rows[2 * element]):
                age_us = max(age_us, rows[2 * element].age_us)
    return age_us


@compile_entry
def assign_modes(tables: Tables, is_isolated: bool) -> bool:
    """Set each end's mode and flow source. In an isolated solve, every tie has a free flow.

    Return whether an interior branch has become closed, so that the voltages at its ends need not agree yet.
    """
    ends, source = tables.ends, tables.flow_source
    has_closed = False
    for index in range(len(tables.branches)):
        branch = tables.branches[index]
        modelled = BOTH_CLOSED if branch.is_bounded else branch.accepted
        modelled = 0 if (branch.is_tie and is_isolated) or branch.is_unconfirmed else modelled
        has_closed |= modelled == BOTH_CLOSED and branch.modelled != BOTH_CLOSED and not branch.is_tie
        branch.modelled = modelled
        for side in range(2):
            end, closed_here = ends[2 * index + side], TO_CLOSED if side else FROM_CLOSED
            if modelled == BOTH_CLOSED and (branch.is_relaxed or branch.is_tap_free) and end.is_own:
                end.mode = MODE_FREE
            elif modelled == BOTH_CLOSED:
                end.mode = MODE_SHORT if branch.is_short else MODE_SERIES
            elif modelled != 0 and modelled & closed_here == 0:
                end.mode = MODE_ZERO
            elif modelled != 0 and modelled & BOTH_CLOSED == 0 and not has_free_flow(end, side, modelled):
                end.mode = MODE_SHUNT
            else:
                end.mode = MODE_FREE if end.is_own else MODE_REMOTE
            has_variable = end.mode in (MODE_FREE, MODE_SHORT)
            is_shared = end.mode == MODE_SHORT and side == 1
            source[2 * index + side] = FLOW_PARTNER if is_shared else (FLOW_OWN if has_variable else FLOW_NONE)
    return has_closed


@compile_inline
def is_connection_undecided(hypotheses: int) -> bool:
    return hypotheses & BOTH_CLOSED != 0 and hypotheses != BOTH_CLOSED


@compile_inline
def _has_distrusted_report(end: RecordArray) -> bool:
    return bool(end["is_distrusted"] and end["report"] != UNREPORTED)


@compile_entry
def choose_positions(tables: Tables) -> bool:
    """Set `accepted` for the branches inside the area. Return whether only a search can decide one of them."""
    ends, buses, needs_search = tables.ends, tables.buses, False
    for index in range(len(tables.branches)):
        branch, first, second = tables.branches[index], ends[2 * index], ends[2 * index + 1]
        for end in (first, second):  # The far report of a tie is not current yet.
            if branch.plausible and end.is_own and end.report != end.assumed_report:
                # The reports of a distrusted gateway do not stand in for the conclusion.
                is_distrusted = _has_distrusted_report(first) or _has_distrusted_report(second)
                branch.plausible, needs_search = ALL_HYPOTHESES * is_distrusted, True
                branch.may_be_bounded &= not is_distrusted
        if branch.is_tie:
            continue
        branch.is_bounded = False
        if buses[first.bus].is_unexplained or buses[second.bus].is_unexplained:
            branch.accepted = ALL_HYPOTHESES
        elif branch.plausible:
            branch.accepted, branch.is_bounded = branch.plausible, branch.may_be_bounded
        elif is_unreported(ends, index):
            sent, received = get_measured_flow(tables, 2 * index), get_measured_flow(tables, 2 * index + 1)
            possible = check_flows(ends, branch, index, sent, received)
            branch.accepted = select_hypotheses(ends, index, possible) or ALL_HYPOTHESES
            needs_search |= is_connection_undecided(branch.accepted)
        else:
            branch.accepted = select_hypotheses(ends, index, ALL_HYPOTHESES)
    return needs_search
