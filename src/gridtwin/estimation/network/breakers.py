"""Hypothesis tests on breaker positions, and the branch models that follow from them."""

import math
from typing import TypeAlias

from gridtwin.arrays import RecordArray
from gridtwin.estimation.compilation import compile_entry, compile_helper, compile_inline, widen_integer
from gridtwin.estimation.measurements.readings import (
    REPORTED_CHANGE_SIGMAS,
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
    OPEN,
    TO_CLOSED,
    UNDETERMINED,
    UNREPORTED,
    Structure,
    Tables,
)

REFUTATION_SIGMAS = 5.5
PROBATION_ATTEMPT_COUNT = 2
VOLTAGE_TOLERANCE = 0.25
"""The tests allow |V|^2 to differ from 1 per unit by this much, so that they need no voltage estimate."""
DROP_TOLERANCE = 0.05
"""The relative error in a branch's impedance that does not refute its being closed."""
LOOP_TOLERANCE = 1e-3
"""The mismatch of voltage or angle that errors in the other parameters of a loop can cause."""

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
def check_flows(ends: RecordArray, branch: RecordArray, index: int, sent: Flow, received: Flow) -> int:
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


@compile_helper
def select_hypotheses(ends: RecordArray, index: int, accepted: int) -> int:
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
def is_unreported(ends: RecordArray, index: int) -> bool:
    return bool(ends[2 * index].report == UNREPORTED or ends[2 * index + 1].report == UNREPORTED)


@compile_helper
def agrees_with_reports(ends: RecordArray, index: int, accepted: int) -> bool:
    return accepted & select_hypotheses(ends, index, ALL_HYPOTHESES) != 0


@compile_helper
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
    return (
        tables.estimates[first_row],
        tables.estimates[first_row + 1],
        p.variance if is_observed(p) else (p.variance + p.excess if is_determined(p) else math.inf),
        q.variance if is_observed(q) else (q.variance + q.excess if is_determined(q) else math.inf),
        widen_integer(tables.buses[end.bus].reading),
    )


@compile_entry
def assign_modes(tables: Tables, is_isolated: bool) -> bool:
    """Set each end's mode and flow source. In an isolated solve, every tie has a free flow.

    Return whether an interior branch has become closed, so that the voltages at its ends need not agree yet.
    """
    ends, source = tables.ends, tables.flow_source
    has_closed = False
    for index in range(len(tables.branches)):
        branch = tables.branches[index]
        is_free = (
            branch.is_tested or branch.is_contradicted or (branch.is_tie and (is_isolated or branch.is_forced_free))
        )
        modelled = 0 if is_free else select_hypotheses(ends, index, branch.accepted)
        has_closed |= modelled == BOTH_CLOSED and branch.modelled != BOTH_CLOSED and not branch.is_tie
        branch.modelled = modelled
        for side in range(2):
            end, closed_here = ends[2 * index + side], TO_CLOSED if side else FROM_CLOSED
            if modelled == BOTH_CLOSED and branch.is_relaxed and end.is_own:
                end.mode = MODE_FREE
            elif modelled == BOTH_CLOSED:
                end.mode = MODE_SHORT if branch.is_short else MODE_SERIES
            elif modelled != 0 and modelled & closed_here == 0:
                end.mode = MODE_ZERO
            elif modelled != 0 and modelled & BOTH_CLOSED == 0 and (is_decided(modelled) or end.open_term == 0):
                end.mode = MODE_SHUNT
            else:
                end.mode = MODE_FREE if end.is_own else MODE_REMOTE
            has_variable = end.mode in (MODE_FREE, MODE_SHORT)
            is_shared = end.mode == MODE_SHORT and side == 1
            source[2 * index + side] = FLOW_PARTNER if is_shared else (FLOW_OWN if has_variable else FLOW_NONE)
    return has_closed


@compile_helper
def _is_open_end_loaded(tables: Tables, index: int) -> bool:
    """Return whether branch `index` has a reported opening that a later flow reading refutes."""
    ends = tables.ends
    if ends[2 * index].report != OPEN and ends[2 * index + 1].report != OPEN:
        return False
    change_age_us = min(ends[2 * index].change_age_us, ends[2 * index + 1].change_age_us)
    for end_index in (2 * index, 2 * index + 1):
        charging = 0j if ends[end_index].report == OPEN else ends[end_index].open_term
        for part, expected in enumerate((charging.real, charging.imag)):
            row_index = 2 * (tables.flow_start + end_index) + part
            row, past = tables.rows[row_index], tables.history[row_index]
            # The fused value may include sensors that the opening moved by less than their reporting threshold.
            tolerance = REPORTED_CHANGE_SIGMAS * past.sensor_sigma * (past.oldest_age_us > change_age_us)
            # The charging power lies between 0, at a de-energized bus, and its value at the highest voltage.
            middle = 0.5 * (1 + VOLTAGE_TOLERANCE) * expected
            if is_usable(row) and is_refuted(row.measured - middle, 1 / row.reading_weight, tolerance + abs(middle)):
                return True
    return False


@compile_entry
def start_tests(tables: Tables, is_screening: bool, keeps_proofs: bool) -> bool:
    """Choose each branch's hypotheses from its own readings. Return whether screening is needed to say more.

    With `keeps_proofs`, an unreported branch that the last screening proved closed stays so unless its flows refute it.
    """
    ends, buses = tables.ends, tables.buses
    is_needed = False
    for index in range(len(tables.branches)):
        branch = tables.branches[index]
        branch.is_tested = False
        was_proven = keeps_proofs and branch.accepted == BOTH_CLOSED and not branch.is_tie
        if not branch.is_tie:
            branch.accepted = check_energization(
                buses[ends[2 * index].bus].reading, buses[ends[2 * index + 1].bus].reading
            )
        if is_unreported(ends, index):
            sent, received = get_measured_flow(tables, 2 * index), get_measured_flow(tables, 2 * index + 1)
            accepted = check_flows(ends, branch, index, sent, received)
            accepted = BOTH_CLOSED if was_proven and accepted & BOTH_CLOSED else accepted
            selected = select_hypotheses(ends, index, accepted)
            is_needed |= not is_decided(selected) and selected != branch.published
            if not branch.is_tie:
                branch.accepted = accepted
            # Flows that are measured at both ends and balance need no solve.
            is_proven = accepted == BOTH_CLOSED and sent[2] + received[2] < math.inf
            branch.is_tested = is_screening and not is_proven
        if branch.is_suspect or (not branch.is_tie and _is_open_end_loaded(tables, index)):
            branch.is_tested, is_needed = is_screening, True
    return is_needed


@compile_entry
def retest_free_branches(tables: Tables, structure: Structure) -> None:
    """Set `retained` from the estimate of each branch with a free flow."""
    ends, rows, branches = tables.ends, tables.rows, tables.branches
    for index in range(len(branches)):
        branch = branches[index]
        branch.retained = ALL_HYPOTHESES if branch.is_tested else branch.accepted
        if MODE_FREE in (ends[2 * index].mode, ends[2 * index + 1].mode):
            branch.is_checked = False
            sent, received = get_estimated_flow(tables, 2 * index), get_estimated_flow(tables, 2 * index + 1)
            branch.retained &= check_flows(ends, branch, index, sent, received)
    for element in range(tables.link_start, structure.element_count):
        index = structure.variable_slot[element - tables.link_start] - len(tables.buses)
        if ends[index].mode != MODE_FREE:
            continue
        flow_row = 2 * (tables.flow_start + index)
        drop = abs(ends[index].drop_slope) * math.hypot(tables.estimates[flow_row], tables.estimates[flow_row + 1])
        # If the reports and the flows both say closed, a mismatch of voltages is an error in the parameters.
        is_proven = (
            branches[index // 2].retained == BOTH_CLOSED and ends[index].report == ends[index ^ 1].report == CLOSED
        )
        for row_index in (2 * element, 2 * element + 1):
            row = rows[row_index]
            if (
                not is_proven
                and is_determined(row)
                and is_refuted(tables.estimates[row_index], row.variance, DROP_TOLERANCE * drop + LOOP_TOLERANCE)
            ):
                branches[index // 2].retained &= ~BOTH_CLOSED
        branch = branches[index // 2]
        branch.is_checked |= is_determined(rows[2 * element])
        if branch.ambiguous_count and branch.is_idle and not is_determined(rows[2 * element]):
            branch.retained = 0


@compile_entry
def settle_tests(tables: Tables, is_final: bool) -> bool:
    """Adopt the results of the isolated solve's tests, and return whether any branch left the test.

    Until `is_final`, only branches with one hypothesis left do so: they may let the next solve decide others.
    """
    has_settled = False
    for index in range(len(tables.branches)):
        branch = tables.branches[index]
        if not branch.is_tested or branch.is_tie:
            branch.is_tested &= not is_final
            continue
        is_reported = not is_unreported(tables.ends, index)
        selected = select_hypotheses(tables.ends, index, branch.retained)
        if is_final or is_decided(branch.retained if is_reported else selected):
            branch.is_suspect = is_reported and not agrees_with_reports(tables.ends, index, branch.retained)
            branch.accepted = branch.retained if branch.is_suspect or not is_reported else ALL_HYPOTHESES
            branch.probation_count = 0 if branch.is_checked or branch.is_suspect else PROBATION_ATTEMPT_COUNT
            branch.is_tested, has_settled = False, True
    return has_settled
