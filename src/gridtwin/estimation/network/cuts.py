"""Finds the branches on which an unreported opening may separate de-energized buses from live ones.

Between the last reading of a live bus and the first of a dead one, any breaker may be the open one. An explanation
needs only one of them, and a branch without a report already serves, so no search would doubt the others.
"""

import numpy as np

from gridtwin.arrays import ByteArray, RecordArray
from gridtwin.columns import Columns
from gridtwin.estimation.compilation import compile_allocating, compile_helper, compile_inline, widen_integer
from gridtwin.estimation.measurements.readings import DEAD_VOLTAGE_PU, is_significant, is_usable
from gridtwin.estimation.network.breakers import get_estimated_flow, is_refuted
from gridtwin.estimation.network.layout import (
    CLOSED,
    DEAD,
    DISCOUNTED,
    LIVE,
    OPEN,
    REJECTED,
    UNDETERMINED,
    UNREPORTED,
    Tables,
)


@compile_inline
def _reads_dead(tables: Tables, index: int) -> bool:
    """An exact zero is no reading of a voltage."""
    row = tables.rows[2 * index + 1]
    is_trusted = row.reading_weight > 0 and row.verdict not in (REJECTED, DISCOUNTED)
    return bool(is_trusted and row.measured < DEAD_VOLTAGE_PU and row.measured != 0)


@compile_inline
def _has_lost_flow(ends: Columns, index: int) -> bool:
    return bool(ends[index].is_doubted and ends[index ^ 1].report != OPEN)


@compile_helper
def _shows_power(tables: Tables, index: int) -> bool:
    """Return whether a reading or the previous estimate shows that bus `index` is live."""
    bus = tables.buses[index]
    if is_usable(tables.rows[2 * index + 1]) or is_significant(tables.rows[2 * (tables.injection_start + index)]):
        return True
    for position in range(bus.incident_start, bus.incident_stop):
        flow = get_estimated_flow(tables, widen_integer(tables.incident_ends[position]))
        if flow[2] > 0 and is_refuted(flow[0], flow[2], 0.0):
            return True
    return False


@compile_helper
def _spread_evidence(tables: Tables, evidence: ByteArray, reach: ByteArray) -> None:
    """Add to each bus without `evidence` that of all buses to which no reported opening bars its way."""
    ends, is_growing = tables.ends, True
    while is_growing:
        is_growing = False
        for index in range(len(ends)):
            end = ends[index]
            if end.is_own and evidence[end.bus] == UNDETERMINED and OPEN not in (end.report, ends[index ^ 1].report):
                is_growing |= reach[end.far_bus] & ~reach[end.bus] != 0
                reach[end.bus] |= reach[end.far_bus]


@compile_allocating
def void_possible_cuts(tables: Tables, tie_table: RecordArray, is_first: bool) -> None:
    """Make UNREPORTED the closed reports between live and dead buses that no reported opening separates.

    Estimates and the neighbours' readings are of the previous attempt, so the evidence must be the same in two.
    `is_first` is set without a previous attempt.
    """
    ends, has_dead_bus = tables.ends, False
    tie_ends = tables.tie_ends[: 0 if is_first else len(ends)]
    for index in range(tables.own_count):
        has_dead_bus |= _reads_dead(tables, index)
    for index in tie_ends:
        has_dead_bus |= tie_table[ends[index ^ 1].tie_slot].reading == DEAD
    for index in range(len(ends)):
        has_dead_bus |= _has_lost_flow(ends, index)
    if not has_dead_bus:
        for end in ends:
            end.may_be_cut, end.cut_evidence = False, 0
        return
    evidence = np.zeros(len(tables.buses), np.uint8)
    for index in range(tables.own_count):
        evidence[index] = DEAD if _reads_dead(tables, index) else LIVE * _shows_power(tables, index)
    for index in tie_ends:
        end, reading = ends[index], tie_table[ends[index ^ 1].tie_slot].reading
        is_supplied = reading == UNDETERMINED and tables.buses[end.bus].energization != DEAD
        evidence[end.far_bus] = LIVE if is_supplied else reading
    reach = evidence.copy()
    for index in range(len(ends)):
        if _has_lost_flow(ends, index) and evidence[ends[index].bus] == UNDETERMINED:
            reach[ends[index].bus] = DEAD  # Any idle branch in series may have ended that flow.
    _spread_evidence(tables, evidence, reach)
    for index in range(len(ends)):
        end, previous = ends[index], ends[index].cut_evidence
        is_between = reach[end.bus] | reach[end.far_bus] == LIVE | DEAD and ends[index ^ 1].report != OPEN
        end.cut_evidence = is_between * (1 + evidence[end.bus] + 3 * evidence[end.far_bus])
        is_steady = is_first or end.cut_evidence == previous or end.may_be_cut
        end.may_be_cut = is_between and is_steady and end.breaker >= 0 and end.report == CLOSED
    for end in ends:
        if end.may_be_cut:
            end.report = UNREPORTED
