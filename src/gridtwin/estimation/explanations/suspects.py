"""Finds the breakers whose reports may be wrong, so that their branches get free flows and a hypothesis test.

A closed report is suspect only if its branch is *idle*, with almost no active power, and lies in a loop: then the
voltages around the loop show whether it is open. Two idle branches in series hide each other from that test. They
return to their reports *on probation*, and become *ambiguous* if the large residuals return with them.
"""

import math

import numpy as np

from gridtwin.arrays import BoolArray, IndexArray
from gridtwin.estimation.compilation import compile_allocating, compile_entry, compile_helper, widen_integer
from gridtwin.estimation.measurements.readings import is_determined, is_usable
from gridtwin.estimation.network.breakers import (
    PROBATION_ATTEMPT_COUNT,
    agrees_with_reports,
    get_measured_flow,
    is_unreported,
)
from gridtwin.estimation.network.islands import may_be_closed
from gridtwin.estimation.network.layout import BOTH_CLOSED, CLOSED, OPEN, Tables

IDLE_SIGMAS = 4.0
AMBIGUOUS_TICK_COUNT = 40
TICK_US = 50_000


@compile_helper
def _is_in_loop(tables: Tables, index: int, queue: IndexArray, visits: IndexArray) -> bool:
    """Return whether other branches may connect the two buses of branch `index`. All ghosts count as connected."""
    buses, ends = tables.buses, tables.ends
    for side in range(2):
        start, target = ends[2 * index + side].bus, ends[2 * index + side].far_bus
        stamp, head, tail = 2 * index + side + 1, 0, 1
        queue[0], visits[start] = start, stamp
        while head < tail and queue[head] < tables.own_count:
            for position in range(buses[queue[head]].incident_start, buses[queue[head]].incident_stop):
                other = tables.incident_ends[position]
                far = ends[other].far_bus
                if other // 2 == index or visits[far] == stamp:
                    continue
                if may_be_closed(widen_integer(tables.branches[other // 2].modelled)):
                    if far == target:
                        return True
                    queue[tail], visits[far] = far, stamp
                    tail += 1
            head += 1
        if head == tail:
            return False
    return True


@compile_allocating
def mark_idle_branches(tables: Tables, frees_dropped: bool) -> None:
    """Set `is_idle` from the isolated solve. With `frees_dropped`, free those that had a large flow until now."""
    ends = tables.ends
    queue, visits = np.empty(len(tables.buses), np.int32), np.zeros(len(tables.buses), np.int32)
    for index in range(len(tables.branches)):
        branch = tables.branches[index]
        branch.is_idle = has_dropped = False
        is_idle = True
        for end_index in (2 * index, 2 * index + 1):
            # A far end's report is that of the previous attempt, if there was one.
            is_idle &= ends[end_index].report == CLOSED or (
                ends[end_index].report != OPEN and not ends[end_index].is_own
            )
            if ends[end_index].is_own:
                row_index = 2 * (tables.flow_start + end_index)
                row = tables.rows[row_index]
                limit = IDLE_SIGMAS * (tables.history[row_index].sensor_sigma or tables.typical_sigma)
                is_idle &= abs(row.measured if is_usable(row) else tables.estimates[row_index]) < limit
                is_idle &= tables.buses[ends[end_index].bus].is_solved
                has_dropped |= (is_usable(row) or is_determined(row)) and abs(
                    tables.trends[row_index].previous
                ) > 3 * limit
        branch.is_idle = is_idle and _is_in_loop(tables, index, queue, visits)
        if frees_dropped and has_dropped and branch.is_idle and not branch.is_suspect:
            branch.is_contradicted = branch.was_contradicted = True


@compile_entry
def free_idle_branches(tables: Tables) -> bool:
    """Give every idle branch free flows in the whole grid's solve. Return whether there is any."""
    is_found = False
    for index in range(len(tables.branches)):
        branch = tables.branches[index]
        if branch.is_idle and not branch.is_suspect and not branch.was_contradicted:
            branch.is_contradicted = branch.was_contradicted = is_found = True
    return is_found


@compile_entry
def expire_suspicions(tables: Tables, elapsed_us: int) -> None:
    for index in range(len(tables.branches)):
        branch = tables.branches[index]
        if branch.probation_count or branch.ambiguous_count:
            branch.probation_count = max(branch.probation_count - 1, 0)
            branch.ambiguous_count = max(branch.ambiguous_count - max(elapsed_us // TICK_US, 1), 0)


@compile_entry
def escalate_probations(tables: Tables) -> bool:
    """Make the branches on probation ambiguous, because large residuals have returned. Return whether any."""
    is_found = False
    for index in range(len(tables.branches)):
        branch = tables.branches[index]
        if branch.probation_count > 0 and branch.is_idle and not branch.is_contradicted:
            branch.probation_count, branch.ambiguous_count = 0, AMBIGUOUS_TICK_COUNT
            branch.is_contradicted = branch.was_contradicted = is_found = True
    return is_found


@compile_entry
def find_suspects(tables: Tables, is_suspicious: BoolArray, is_isolated: bool) -> bool:
    """Free the flows of reported branches whose position may explain the `is_suspicious` rows. Return whether any."""
    ends, is_found = tables.ends, False
    for index in range(len(tables.branches)):
        branch, first, second = tables.branches[index], ends[2 * index], ends[2 * index + 1]
        if branch.modelled == 0:
            continue
        is_flow_suspicious = is_bus_suspicious = False
        for end_index in (2 * index, 2 * index + 1):
            flow_row, bus_row = 2 * (tables.flow_start + end_index), 2 * (tables.injection_start + ends[end_index].bus)
            is_flow_suspicious |= is_suspicious[flow_row] or is_suspicious[flow_row + 1]
            is_bus_suspicious |= ends[end_index].is_own and (is_suspicious[bus_row] or is_suspicious[bus_row + 1])
        is_unmeasured = (
            min(get_measured_flow(tables, 2 * index)[2], get_measured_flow(tables, 2 * index + 1)[2]) == math.inf
        )
        if branch.modelled != BOTH_CLOSED:
            is_suspect = is_flow_suspicious or (is_bus_suspicious and is_unmeasured)
        elif is_isolated:
            # The largest residuals of an open branch that is modelled as closed can be far from it.
            is_suspect = branch.is_idle or (is_bus_suspicious and is_unmeasured)
        else:
            # A tie that only its flows show to be closed has no report to fall back on.
            is_suspect = is_flow_suspicious and branch.is_tie and branch.accepted == BOTH_CLOSED
            is_suspect &= first.report != CLOSED or second.report != CLOSED
        if is_suspect and is_isolated:
            branch.is_tested = is_found = True
        elif is_suspect and not branch.was_contradicted:
            branch.is_contradicted = branch.was_contradicted = is_found = True
    return is_found


@compile_entry
def release_contradictions(tables: Tables) -> bool:
    """End the free flows of branches whose reports the estimate no longer refutes. Return whether any."""
    is_released = False
    for index in range(len(tables.branches)):
        branch = tables.branches[index]
        if branch.is_contradicted and agrees_with_reports(tables.ends, index, widen_integer(branch.retained)):
            if is_unreported(tables.ends, index) and branch.retained & BOTH_CLOSED == 0:
                continue
            branch.is_contradicted, is_released = False, True
            branch.probation_count = 0 if branch.is_checked else PROBATION_ATTEMPT_COUNT
    return is_released
