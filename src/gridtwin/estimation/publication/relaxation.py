"""Removes the equations of closed branches whose flow the readings leave open, or determine only through the losses.

The loss is quadratic in the flow. Where the flow is uncertain, the linearization therefore has an arbitrary rank, a
second solution and slow convergence. A *relaxed* branch has a free flow at each end instead, which is linear: whatever
rested on its equations becomes undetermined. Its currents are unused. See journal/observability.md.
"""

import math

import numpy as np

from gridtwin.arrays import BoolArray, IndexArray, RecordArray
from gridtwin.estimation.compilation import compile_allocating, compile_entry, compile_helper
from gridtwin.estimation.explanations.bad_data import MIN_REDUNDANCY
from gridtwin.estimation.measurements.readings import is_observed, is_usable
from gridtwin.estimation.network.layout import LIVE, MODE_SERIES, MODE_SHORT, UNREPORTED, Tables
from gridtwin.model.sensors import MAX_READING_AGE_US

RETRY_INTERVAL_US = 1_000_000
"""Evidence far away can determine a flow too, so all equations are restored this often."""
MIN_RESTORATION_INTERVAL_US = 250_000
"""A returning gateway adds evidence in every live attempt, for as long as its sensors' period."""
RETURN_DURATION_US = 2_000_000
MIN_RETURNED_SHARE = 0.8
WEAK_VOLTAGE_SIGMA = 0.003
"""In per unit or radians."""
MIN_FLOW_SIGMAS = 1.0
"""A flow with a smaller sigma, in the area's typical sensor sigmas, is never weak."""
COARSE_FLOW_SIGMAS = 5.0
"""A flow with a smaller sigma is weak only if the branch's own loss suffices to determine it."""
MAX_CURVATURE_SIGMAS = 0.3
"""The limit on the loss that an error of one sigma in the flow causes by itself, in typical sensor sigmas."""
MIN_ANISOTROPY = 3.0
MAX_LOSS_SHARE = 0.3
"""A component whose sigma is MIN_ANISOTROPY times the other's may cause this share of the other's, through the loss."""


@compile_helper
def _is_weak(tables: Tables, index: int, part: int) -> bool:
    """Return whether the branch equations are far from linear within the uncertainty of end `index`'s P or Q."""
    rows, row_index = tables.rows, 2 * (tables.flow_start + index) + part
    row, other = rows[row_index], rows[row_index ^ 1]
    if is_observed(row) or is_observed(rows[2 * (tables.flow_start + (index ^ 1)) + part]):
        return False
    impedance, sigma = tables.branches[index // 2].impedance, math.sqrt(row.variance + row.excess)
    is_coarse = sigma > COARSE_FLOW_SIGMAS * tables.typical_sigma
    if is_coarse and abs(impedance) * sigma**2 > MAX_CURVATURE_SIGMAS * tables.typical_sigma:
        return True
    # P changes the reactive loss through the reactance, and Q the active loss through the resistance.
    slope = 2 * abs((impedance.real if part else impedance.imag) * tables.values[row_index])
    other_sigma = max(math.sqrt(other.variance + other.excess), 0.5 * tables.typical_sigma)
    return bool(
        sigma > MIN_ANISOTROPY * other_sigma and slope * sigma > (MAX_LOSS_SHARE if is_coarse else 1.0) * other_sigma
    )


@compile_entry
def _mark_weak_branches(tables: Tables) -> bool:
    """Set `is_relaxed` on the closed branches that the latest solve shows to be weak. Return whether there is any."""
    rows, ends, is_found = tables.rows, tables.ends, False
    min_variance = (MIN_FLOW_SIGMAS * tables.typical_sigma) ** 2
    for row_index in range(2 * tables.flow_start, 2 * tables.current_start):
        if rows[row_index].variance + rows[row_index].excess > min_variance:
            index = row_index // 2 - tables.flow_start
            end = ends[index]
            is_closed = end.mode in (MODE_SERIES, MODE_SHORT) and end.is_own and tables.buses[end.bus].is_solved
            if is_closed and _is_weak(tables, index, row_index % 2):
                tables.branches[index // 2].is_relaxed = is_found = True
    # P, Q and a critical current determine a voltage. A reused variance can give a leverage above 1.
    for element in range(tables.current_start, tables.link_start):
        if abs(rows[2 * element].weight * rows[2 * element].variance - 1) < MIN_REDUNDANCY:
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
            own_count += end.report != UNREPORTED and not (branch.is_suspect or branch.is_contradicted)
        else:
            record = tie_table[end.tie_slot]
            far_count += int(record.report != UNREPORTED and not branch.is_forced_free) + int(record.reading == LIVE)
    return own_count, far_count


class Relaxation:
    """Keeps an area's branches relaxed over attempts, until their flows may have become determinable."""

    def __init__(self, tables: Tables, gateway_count: int) -> None:
        self._tables = tables
        self._absent_at_us = np.zeros(gateway_count, np.int64)
        self._last_absence_us = self._weak_at_us = 0
        self.was_weak = False
        """Whether any branch has been relaxed recently."""
        self._has_relaxed = self._is_retry_due = False
        self._own_count = self._far_count = self._period = self._restored_at_us = 0

    def relax_branches(self, tie_table: RecordArray) -> bool:
        """Relax the branches that the latest solve shows to be weak. Return whether there is any."""
        if not _mark_weak_branches(self._tables):
            return False
        self._has_relaxed = True
        self._own_count, self._far_count = count_evidence(self._tables, tie_table)
        return True

    def restore_branches(self, as_of_us: int, tie_table: RecordArray, is_live: bool) -> bool:
        """Call this after loading a frame. Return whether equations were restored, which requires screening."""
        previous_period, self._period = self._period, as_of_us // RETRY_INTERVAL_US
        self._weak_at_us = as_of_us if self._has_relaxed else self._weak_at_us
        self.was_weak = as_of_us - self._weak_at_us < RETRY_INTERVAL_US
        if not self._has_relaxed:
            return False
        previous_count, self._own_count = self._own_count, count_evidence(self._tables, tie_table)[0]
        self._is_retry_due |= self._own_count > previous_count or self._period != previous_period
        if self._is_retry_due and not (is_live and 0 <= as_of_us - self._restored_at_us < MIN_RESTORATION_INTERVAL_US):
            self._restored_at_us = as_of_us
            self._tables.branches["is_relaxed"] = self._has_relaxed = self._is_retry_due = False
        return not self._has_relaxed

    def relax_returning_gateways(self, as_of_us: int, gateway_age_us: IndexArray) -> None:
        """Relax unmeasured branches in advance at gateways whose readings are still arriving after an outage."""
        if gateway_age_us.max(initial=0) > MAX_READING_AGE_US:
            self._absent_at_us[gateway_age_us > MAX_READING_AGE_US] = self._last_absence_us = as_of_us
        if as_of_us - self._last_absence_us < RETURN_DURATION_US:
            is_returning = (as_of_us - self._absent_at_us < RETURN_DURATION_US) & (self._absent_at_us < as_of_us)
            if is_returning.any() and relax_unmeasured_branches(self._tables, is_returning):
                self._has_relaxed = self.was_weak = True

    def restore_ties(self, tie_table: RecordArray) -> None:
        """Restore the ties if a neighbour has gained evidence; the other branches follow in the next attempt."""
        if self._has_relaxed:
            previous_count, self._far_count = self._far_count, count_evidence(self._tables, tie_table)[1]
            if self._far_count > previous_count:
                self._tables.branches["is_relaxed"] &= ~self._tables.branches["is_tie"]
                self._is_retry_due = True
