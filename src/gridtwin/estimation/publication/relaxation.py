"""Removes the equations of closed branches whose flow the readings leave open, or determine only through the losses.

The loss is quadratic in the flow. Where the flow is uncertain, the linearization therefore has an arbitrary rank, a
second solution and slow convergence. A *relaxed* branch has a free flow at each end instead, which is linear: whatever
rested on its equations becomes undetermined. Its currents are unused. A flow that the readings determine without the
losses keeps its equations, however imprecise it is. See journal/observability.md.
"""

import math

import numpy as np

from gridtwin.arrays import BoolArray, FloatArray, IndexArray, Int64Array, RecordArray
from gridtwin.columns import Columns
from gridtwin.estimation.compilation import (
    compile_allocating,
    compile_entry,
    compile_helper,
    compile_stage,
)
from gridtwin.estimation.measurements.readings import is_determined, is_observed, is_usable
from gridtwin.estimation.network.breakers import is_decided
from gridtwin.estimation.network.layout import LIVE, MODE_SERIES, MODE_SHORT, UNREPORTED, Structure, Tables
from gridtwin.estimation.parameters import (
    COARSE_FLOW_SIGMAS,
    CRITICAL_REDUNDANCY,
    MAX_DROP_SIGMA,
    MAX_LOSS_SHARE,
    MAX_TEST_COUNT,
    MAX_VISIBLE_LOSS_SHARE,
    MIN_ANISOTROPY,
    MIN_CORRELATION,
    MIN_RESTORATION_INTERVAL_US,
    MIN_RETURNED_SHARE,
    MIN_WEAKNESS,
    RETRY_INTERVAL_US,
    RETURN_DURATION_US,
    ROOT_SIGMAS,
    SHARE_TOLERANCE,
    STEADY_RETRY_INTERVAL_US,
    WEAK_VOLTAGE_SIGMA,
)
from gridtwin.estimation.solver.sparse import multiply_covariance
from gridtwin.model.sensors import MAX_READING_AGE_US
from gridtwin.structs import Struct, define_struct


@compile_helper
def _score_weakness(tables: Tables, index: int, part: int) -> float:
    """Return how far the loss can move within one sigma of end `index`'s P or Q, in sigmas of the other component."""
    rows, row_index = tables.rows, 2 * (tables.flow_start + index) + part
    row, other = rows[row_index], rows[row_index ^ 1]
    impedance, sigma = tables.branches[index // 2].impedance, math.sqrt(row.variance + row.excess)
    # P changes the reactive loss through the reactance, and Q the active loss through the resistance.
    slope = 2 * abs((impedance.real if part else impedance.imag) * tables.values[row_index])
    other_sigma = min(math.sqrt(other.variance + other.excess), sigma / MIN_ANISOTROPY)
    return float((slope + abs(impedance) * sigma) * sigma / max(other_sigma, 0.5 * tables.typical_sigma))


@compile_helper
def _rests_on_losses(tables: Tables, response: FloatArray, variance: float, flow_part: int) -> bool:
    """Return whether the readings would fit a second value of a flow, because they know it only from losses.

    `response` is each row's covariance with the flow, whose own is `variance`. Along that direction, the weighted
    squares of all readings' changes sum to `variance`. Of this information, `loss_share` comes from changes of losses,
    and `direct_share` from readings of the flow's own component. `bias` is what the losses' curvature adds to the
    flow at one sigma, in sigmas; the second solution is 1 / `bias` sigmas away.
    """
    rows, loss_share, bias, direct_share, own_share = tables.rows, 0.0, 0.0, 0.0, 0.0
    for index in range(len(tables.ends)):
        end, flow = tables.ends[index], 2 * (tables.flow_start + index)
        if end.is_own and end.mode in (MODE_SERIES, MODE_SHORT):
            injection, impedance = 2 * (tables.injection_start + end.bus), tables.branches[index // 2].impedance
            far_flow, magnitude = 2 * (tables.flow_start + (index ^ 1)), tables.point[end.bus, 1]
            square = (response[flow] ** 2 + response[flow + 1] ** 2) / (magnitude**2 * math.sqrt(variance))
            # Each end accounts for half of the loss. The influence at a tie's far end is taken to equal this one.
            fraction = (0.5 if tables.ends[index ^ 1].is_own else 1.0) / variance
            for part in range(2):
                influence = fraction * rows[flow + part].weight * response[flow + part]
                influence += fraction * rows[injection + part].weight * response[injection + part]
                loss_share += influence * (response[flow + part] + response[far_flow + part])
                bias += influence * square * (impedance.imag if part else impedance.real)
    for index in range(2 * tables.current_start):
        share = rows[index].weight * response[index] ** 2 / variance
        own_share, direct_share = own_share + share, direct_share + share * (index % 2 == flow_part)
    # A current fits both solutions as the losses do, so the shares are those of the information without currents.
    remainder = 1.0
    for index in range(2 * tables.current_start, 2 * tables.link_start):
        remainder -= rows[index].weight * response[index] ** 2 / variance
    remainder = max(remainder, CRITICAL_REDUNDANCY)
    loss_share, direct_share, own_share = loss_share / remainder, direct_share / remainder, own_share / remainder
    required_share = SHARE_TOLERANCE + (ROOT_SIGMAS * bias) ** 2
    # Readings in other areas are not visible here, and may be direct ones.
    limit = MAX_LOSS_SHARE if own_share > 1 - SHARE_TOLERANCE else MAX_VISIBLE_LOSS_SHARE
    return bool(abs(1 - loss_share) < required_share or (loss_share > limit and direct_share < required_share))


@compile_allocating
def _mark_weak_branches(tables: Tables, structure: Structure, are_variances_new: bool) -> bool:
    """Set `is_relaxed` on the closed branches that the latest solve shows to be weak. Return whether there is any."""
    rows, ends, is_found = tables.rows, tables.ends, False
    first_row = 2 * tables.flow_start
    scores = np.zeros(2 * len(ends))
    for offset in range(len(scores)):
        row, index = rows[first_row + offset], offset // 2
        if row.weight > 0 or rows[first_row + (offset ^ 2)].weight > 0:
            continue
        end = ends[index]
        if tables.branches[index // 2].impedance == 0:
            continue  # A coupler has no loss, and its equations hold for any flow, also one around a loop.
        if end.mode in (MODE_SERIES, MODE_SHORT) and end.is_own and tables.buses[end.bus].is_solved:
            drop_sigma = abs(tables.branches[index // 2].impedance) * math.sqrt(row.variance)
            is_coarse = row.variance + row.excess > (COARSE_FLOW_SIGMAS * tables.typical_sigma) ** 2
            # Far from the solution, a variance lacks the information of the losses.
            if is_determined(row) and not (is_coarse and drop_sigma > MAX_DROP_SIGMA and are_variances_new):
                scores[offset] = _score_weakness(tables, index, offset % 2) if are_variances_new else 0.0
            elif is_coarse or _score_weakness(tables, index, offset % 2) > MIN_WEAKNESS:
                tables.branches[index // 2].is_relaxed = is_found = True
    for _ in range(MAX_TEST_COUNT if are_variances_new and len(scores) else 0):
        offset = int(np.argmax(scores))
        if scores[offset] < MIN_WEAKNESS:
            break
        factors, response = np.zeros(len(rows)), np.zeros(len(rows))
        factors[first_row + offset], scores[offset] = 1.0, 0.0
        multiply_covariance(structure, factors, response)
        variance = response[first_row + offset]
        is_weak = variance > 0 and _rests_on_losses(tables, response, variance, offset % 2)
        for other in range(len(scores)):
            covariance, row = response[first_row + other], rows[first_row + other]
            if other == offset or (scores[other] > 0 and covariance**2 > MIN_CORRELATION**2 * variance * row.variance):
                tables.branches[other // 4].is_relaxed |= is_weak and (other == offset or scores[other] > MIN_WEAKNESS)
                scores[other] = 0.0
        is_found |= is_weak
    # P, Q and a critical current determine a voltage. A reused variance can give a leverage above 1.
    for element in range(tables.current_start, tables.link_start):
        if abs(rows[2 * element].weight * rows[2 * element].variance - 1) < CRITICAL_REDUNDANCY:
            for index in range(len(ends)):
                if ends[index].current_element == element:
                    tables.branches[index // 2].is_relaxed = is_found = True
    return is_found


@compile_allocating
def relax_unmeasured_branches(tables: Tables, is_selected: BoolArray) -> bool:
    """Relax the branches without P and Q readings at the selected gateways that lack many readings. Return if any."""
    rows, ends, is_found = tables.rows, tables.ends, False
    surplus = np.zeros(len(is_selected))
    for index in range(2 * tables.injection_start, 2 * tables.current_start):
        if tables.history[index].gateway >= 0:
            surplus[tables.history[index].gateway] += (rows[index].reading_weight > 0) - MIN_RETURNED_SHARE
    for index in range(len(ends)):
        gateway, near = tables.buses[ends[index].bus].gateway, 2 * (tables.flow_start + index)
        if gateway < 0 or not is_selected[gateway] or surplus[gateway] >= 0:
            continue
        if tables.branches[index // 2].impedance == 0:
            continue
        far = 2 * (tables.flow_start + (index ^ 1))
        if not (
            (is_usable(rows[near]) or is_usable(rows[far])) and (is_usable(rows[near + 1]) or is_usable(rows[far + 1]))
        ):
            tables.branches[index // 2].is_relaxed = is_found = True
    return is_found


@compile_entry
def exclude_weak_rows(tables: Tables) -> None:
    """Mark as undetermined the uncertain values of a solve that still used the equations of relaxed branches."""
    for index in range(2 * tables.current_start):
        row = tables.rows[index]
        limit = WEAK_VOLTAGE_SIGMA if index < 2 * tables.injection_start else COARSE_FLOW_SIGMAS * tables.typical_sigma
        if row.variance > limit**2 and not is_observed(row):
            row.excess = max(row.excess, row.variance)


@compile_entry
def count_evidence(tables: Tables, tie_table: RecordArray) -> tuple[int, int]:
    """Count the area's usable readings and trusted reports, and those at the far ends of its ties."""
    own_count = far_count = 0
    for index in range(2 * tables.current_start):
        own_count += is_usable(tables.rows[index])
    for index in range(len(tables.ends)):
        end, branch = tables.ends[index], tables.branches[index // 2]
        if end.is_own:
            own_count += end.report != UNREPORTED and branch.plausible == 0
        else:
            record = tie_table[end.tie_slot]
            far_count += int(record.report != UNREPORTED and is_decided(branch.accepted)) + int(record.reading == LIVE)
    return own_count, far_count


@compile_entry
def count_undetermined_rows(tables: Tables) -> tuple[int, int]:
    """Count the rows that the latest solve left undetermined, and those of them that now have a usable reading."""
    row_count = reading_count = 0
    for index in range(2 * tables.current_start):
        if not is_determined(tables.rows[index]):
            row_count, reading_count = row_count + 1, reading_count + is_usable(tables.rows[index])
    return row_count, reading_count


@define_struct
class Relaxation(Struct):
    """Keeps an area's branches relaxed over attempts, until their flows may have become determinable."""

    was_weak: bool
    """Whether branches are being relaxed as an outage ends. That recurs in many attempts, so each may
    leave it to the next. Otherwise a relaxation gets its own round, and the values around it do not flicker."""
    has_new_relaxation: bool
    """Whether a branch has been relaxed in this attempt."""
    _tables: Tables
    _absent_at_us: Int64Array
    _is_returning: BoolArray
    _was_relaxed: BoolArray
    """With `_is_timed_retry`, the branches that were restored for the present solve."""
    _is_timed_retry: bool
    _has_relaxed: bool
    _is_retry_due: bool
    _absent_count: int
    _own_count: int
    _far_count: int
    _report_count: int
    _undetermined_count: int
    _last_absence_us: int
    _weak_at_us: int
    _returned_at_us: int
    _loaded_at_us: int
    _restored_at_us: int
    _changed_at_us: int
    _timed_retry_at_us: int

    def __init__(self, tables: Tables, gateway_count: int) -> None:
        self._tables, self._was_relaxed = tables, np.zeros(len(tables.branches), np.bool_)
        self._absent_at_us, self._is_returning = np.zeros(gateway_count, np.int64), np.zeros(gateway_count, np.bool_)

    def relax_bus_branches(self, bus: int, tie_table: RecordArray) -> None:
        self._tables.branches["is_relaxed"][np.flatnonzero(self._tables.ends["bus"] == bus) // 2] = True
        _record_relaxation(self, tie_table)


@compile_entry
def _keep_earlier_relaxations(branches: Columns, was_relaxed: BoolArray) -> None:
    """If a restored branch is weak again, the others only seem weak in the solve with its equations."""
    has_earlier = False
    for index in range(len(branches)):
        has_earlier |= branches[index].is_relaxed and was_relaxed[index]
    for index in range(len(branches) if has_earlier else 0):
        branches[index].is_relaxed &= was_relaxed[index]


@compile_entry
def _restore_equations(branches: Columns, was_relaxed: BoolArray) -> None:
    for index in range(len(branches)):
        was_relaxed[index], branches[index].is_relaxed = branches[index].is_relaxed, False


@compile_entry
def _count_reports(tables: Tables) -> int:
    count = 0
    for end in tables.ends:
        count += end.report != UNREPORTED
    return count


@compile_stage
def _follows_timed_retry(state: Relaxation) -> bool:
    return state._loaded_at_us - state._timed_retry_at_us < 2 * MIN_RESTORATION_INTERVAL_US


@compile_stage
def _record_relaxation(state: Relaxation, tie_table: RecordArray) -> None:
    state._has_relaxed = state.has_new_relaxation = True
    if not _follows_timed_retry(state):
        state._changed_at_us = state._loaded_at_us
    state._report_count = _count_reports(state._tables)
    state._own_count, state._far_count = count_evidence(state._tables, tie_table)


@compile_stage
def relax_branches(state: Relaxation, tie_table: RecordArray, structure: Structure, are_variances_new: bool) -> bool:
    """Relax the branches that the latest solve shows to be weak. Return whether there is any."""
    is_timed_retry, state._is_timed_retry = state._is_timed_retry, False
    if not _mark_weak_branches(state._tables, structure, are_variances_new):
        return False
    if is_timed_retry:
        _keep_earlier_relaxations(state._tables.branches, state._was_relaxed)
    _record_relaxation(state, tie_table)
    return True


@compile_stage
def _has_gained_evidence(state: Relaxation, tie_table: RecordArray, was_solve_final: bool) -> bool:
    """Return whether a report has returned, an undetermined row has a new reading, or fewer rows are undetermined.

    The last shows evidence in other areas. A reading of a row that is determined already cannot add to the rank.
    """
    previous = state._own_count, state._report_count, state._undetermined_count
    undetermined_count, reading_count = count_undetermined_rows(state._tables)
    state._own_count, state._report_count = count_evidence(state._tables, tie_table)[0], _count_reports(state._tables)
    state._undetermined_count = undetermined_count if was_solve_final else 0
    has_new_reading = state._own_count > previous[0] and reading_count > 0
    has_new_rank = undetermined_count < previous[2] and not _follows_timed_retry(state)
    return has_new_reading or has_new_rank or state._report_count > previous[1]


@compile_stage
def restore_branches(state: Relaxation, as_of_us: int, tie_table: RecordArray, is_live: bool) -> bool:
    """Call this after loading a frame. Return whether equations were restored, which requires screening."""
    was_solve_final, state.has_new_relaxation = not state.has_new_relaxation, False
    previous_us, state._loaded_at_us = state._loaded_at_us, as_of_us
    state._weak_at_us = as_of_us if state._has_relaxed else state._weak_at_us
    state.was_weak = as_of_us - state._weak_at_us < RETRY_INTERVAL_US
    state.was_weak &= as_of_us - state._returned_at_us < RETURN_DURATION_US
    if not state._has_relaxed:
        return False
    state._is_retry_due |= _has_gained_evidence(state, tie_table, was_solve_final)
    is_steady = is_live and as_of_us - state._changed_at_us > RETURN_DURATION_US
    interval_us = STEADY_RETRY_INTERVAL_US if is_steady else RETRY_INTERVAL_US
    is_timed = as_of_us // interval_us != previous_us // interval_us and not state._is_retry_due
    if is_timed:
        state._timed_retry_at_us = as_of_us
    is_too_soon = is_live and 0 <= as_of_us - state._restored_at_us < MIN_RESTORATION_INTERVAL_US
    if is_timed or (state._is_retry_due and not is_too_soon):
        _restore_equations(state._tables.branches, state._was_relaxed)
        state._is_timed_retry, state._restored_at_us, state._undetermined_count = is_timed, as_of_us, 0
        state._has_relaxed = state._is_retry_due = False
    return not state._has_relaxed


@compile_entry
def _find_returning_gateways(state: Relaxation, as_of_us: int, gateway_age_us: IndexArray) -> bool:
    absent_count, has_returning = 0, False
    for gateway in range(len(gateway_age_us)):
        if gateway_age_us[gateway] > MAX_READING_AGE_US:
            absent_count, state._absent_at_us[gateway], state._last_absence_us = absent_count + 1, as_of_us, as_of_us
        state._is_returning[gateway] = 0 < as_of_us - state._absent_at_us[gateway] < RETURN_DURATION_US
        has_returning |= state._is_returning[gateway]
    if absent_count < state._absent_count:
        state._returned_at_us = as_of_us
    state._absent_count = absent_count
    return has_returning and as_of_us - state._last_absence_us < RETURN_DURATION_US


@compile_stage
def relax_returning_gateways(state: Relaxation, as_of_us: int, gateway_age_us: IndexArray) -> None:
    """Relax unmeasured branches in advance at gateways whose readings are still arriving after an outage."""
    is_returning = _find_returning_gateways(state, as_of_us, gateway_age_us)
    if is_returning and relax_unmeasured_branches(state._tables, state._is_returning):
        state._has_relaxed = state.was_weak = True
        state._changed_at_us = as_of_us


@compile_entry
def restore_ties(state: Relaxation, tie_table: RecordArray) -> None:
    """Restore the ties if a neighbour has gained evidence; the other branches follow in the next attempt."""
    if state._has_relaxed:
        previous_count, state._far_count = state._far_count, count_evidence(state._tables, tie_table)[1]
        if state._far_count > previous_count:
            for branch in state._tables.branches:
                branch.is_relaxed &= not branch.is_tie
            state._is_retry_due = True
