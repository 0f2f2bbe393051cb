"""Withholds a status report that a version has published as contradicted, until there is a reason to trust it again.

A search forgets its doubt when the readings that raised it are gone, and noise can tip it either way. So unless the
report changes, two kinds of doubt outlast the estimator's:

- One about an opening, until there are later readings: from a meter of the branch, or all nearby. Scans of different
  times raise brief doubts about closed breakers too often for that.
- A *settled* one, which later readings have sustained, until readings test the report. Nothing tests a position in a
  dead island, or beside a bus whose energization is unknown.

An inverted contact that has falsely reported OPEN reports CLOSED when its branch trips. So a CLOSED that follows a
doubted OPEN is withheld while the far end reports OPEN and no flow checks it.

See journal/final-checks.md.
"""

import numpy as np

from gridtwin.arrays import IndexArray, Int64Array, RecordArray
from gridtwin.estimation.checkpoints import STATUS_DOUBT_DTYPE
from gridtwin.estimation.compilation import (
    compile_entry,
    compile_inline,
)
from gridtwin.estimation.measurements.readings import is_significant, is_usable
from gridtwin.estimation.network.layout import CLOSED, DEAD, LIVE, OPEN, StateTables, Tables
from gridtwin.estimation.network.outages import is_reported_open
from gridtwin.estimation.parameters import EVENT_SPREAD_US, MAX_CONFIRMATION_DELAY_US
from gridtwin.estimation.publication.label_rules import withhold_open_flows, withhold_position
from gridtwin.model.frame import Evidence
from gridtwin.model.sensors import MAX_READING_AGE_US
from gridtwin.model.state import Label, Reason, ValueFlag
from gridtwin.model.tables import find_rows
from gridtwin.structs import Struct, define_struct

_UNKNOWN, _OBSERVED, _CONTRADICTED = int(Label.UNKNOWN), int(Label.OBSERVED), int(Reason.CONTRADICTED)
_CONFLICT, _CRITICAL, _FRESH = int(ValueFlag.CONFLICT), int(ValueFlag.CRITICAL), int(Evidence.FRESH)
_CLOSED_AFTER_DOUBT = 3
"""A latch's `position` for such a report. It equals no report, so release 0.5.0 drops the latch."""


@compile_inline
def _is_doubted(tables: Tables, index: int, breaker: RecordArray) -> bool:
    """Return whether the report of end `index` is contradicted, and not merely in a region that awaits its search."""
    is_pending = False
    for bus in (tables.buses[tables.ends[index].bus], tables.buses[tables.ends[index].far_bus]):
        is_pending |= bus.is_unexplained or bus.is_conflicted or bus.is_unsettled
    return bool(breaker["flags"] & _CONFLICT != 0 or (breaker["reason"] == _CONTRADICTED and not is_pending))


@compile_inline
def _has_later_voltages(tables: Tables, index: int, max_age_us: int) -> bool:
    """Return whether the area's buses at the branch of end `index` have voltage readings of at most `max_age_us`."""
    for bus in (tables.ends[index].bus, tables.ends[index].far_bus):
        voltage = tables.rows[2 * bus + 1]
        if bus < tables.own_count and not (voltage.reading_weight > 0 and voltage.age_us <= max_age_us):
            return False
    return True


@compile_inline
def _has_later_zero_flow(tables: Tables, index: int, max_age_us: int) -> bool:
    for end_index in (index, index ^ 1):
        first_row = 2 * (tables.flow_start + end_index)
        p, q = tables.rows[first_row], tables.rows[first_row + 1]
        if is_usable(p) and is_usable(q) and p.age_us < max_age_us and not (is_significant(p) or is_significant(q)):
            return True
    return False


@compile_inline
def _do_buses_fit(tables: Tables, tie_table: RecordArray, index: int, energized: RecordArray) -> bool:
    """Return whether both buses of the branch of end `index` have an energization that fits its reports.

    Their own readings decide where possible, because an inferred energization may rest on the doubted report.
    """
    for end in (tables.ends[index], tables.ends[index ^ 1]):
        reading = tables.buses[end.bus].reading if end.is_own else tie_table[end.tie_slot].reading
        if end.is_own and energized[end.bus].label == _UNKNOWN:
            return False
        if end.is_own and tables.history[2 * end.bus + 1].gateway < 0:
            reading = tables.buses[end.bus].energization
        if not (reading == LIVE or (reading == DEAD and is_reported_open(tables, index))):
            return False
    return True


@define_struct
class StatusLatches(Struct):
    latches: RecordArray
    doubt_count: int

    def __init__(self, breaker_keys: Int64Array) -> None:
        self.latches = np.zeros(len(breaker_keys), STATUS_DOUBT_DTYPE)
        self.latches["key"] = breaker_keys

    def encode_doubts(self) -> bytes:
        return self.latches[self.latches["position"] != 0].tobytes() if self.doubt_count else b""

    def load_doubts(self, doubts: RecordArray, breaker_keys: Int64Array) -> None:
        """`breaker_keys` are the permanent keys of the rows, which an excerpt's own are not."""
        rows, is_found = find_rows(breaker_keys, doubts["key"])
        self.latches[rows[is_found]], self.doubt_count = doubts[is_found], len(doubts)


@compile_entry
def withhold_doubted_reports(
    status: StatusLatches,
    tables: Tables,
    state: StateTables,
    tie_table: RecordArray,
    oldest_ages_us: IndexArray,
    as_of_us: int,
) -> None:
    """Record the doubts of `state`, which has its `critical` flags, and change it in place.

    `oldest_ages_us` are of the readings near each bus.
    """
    (_, energized, branches, breakers), latches, count = state, status.latches, 0
    for index in range(len(tables.ends)):
        end = tables.ends[index]
        if end.breaker < 0:
            continue
        breaker, latch = breakers[end.breaker], latches[end.breaker]
        if breaker.evidence == _FRESH and breaker.last_report_position != latch.position:
            if breaker.last_report_position == CLOSED and latch.position == OPEN:
                latch.position, latch.since_us, latch.is_settled = _CLOSED_AFTER_DOUBT, as_of_us, False
            elif breaker.last_report_position != CLOSED:
                latch.position = 0
        if latch.position == _CLOSED_AFTER_DOUBT and breaker.label == _OBSERVED:
            if breaker.flags & _CRITICAL and tables.ends[index ^ 1].report == OPEN:
                withhold_position(breaker, _CONTRADICTED)
            elif not 0 <= as_of_us - latch.since_us <= MAX_CONFIRMATION_DELAY_US:  # The far report may be on its way.
                latch.position = 0
        elif breaker.evidence == _FRESH and _is_doubted(tables, index, breaker):
            if latch.position == 0:
                latch.position, latch.since_us, latch.is_settled = breaker.last_report_position, as_of_us, False
            latch.until_us, age_us = as_of_us, as_of_us - latch.since_us
            latch.is_settled |= age_us > min(MAX_READING_AGE_US, oldest_ages_us[end.bus] + EVENT_SPREAD_US)
            latch.is_settled |= _has_later_voltages(tables, index, age_us - EVENT_SPREAD_US)
            latch.position = breaker.last_report_position if latch.is_settled else latch.position
        elif latch.position != 0 and breaker.position == latch.position:
            latch.until_us = min(latch.until_us, as_of_us)  # The cluster's clock may have been corrected.
            is_live = LIVE in (tables.buses[end.bus].energization, tables.buses[end.far_bus].energization)
            is_checked = breaker.flags & _CRITICAL == 0
            is_testable = is_live and (is_checked or _do_buses_fit(tables, tie_table, index, energized))
            if latch.is_settled and not is_testable:
                latch.until_us = as_of_us  # Only later readings can test the report.
            is_retested = oldest_ages_us[end.bus] < as_of_us - latch.until_us
            if latch.position == OPEN:
                is_retested |= _has_later_zero_flow(tables, index, as_of_us - latch.until_us)
            else:
                is_retested |= is_testable or not latch.is_settled
            if breaker.label != _OBSERVED or is_retested:
                latch.position = 0
            else:
                withhold_position(breaker, _CONTRADICTED)
                if latch.position == OPEN and index // 2 < len(branches):
                    withhold_open_flows(branches[index // 2], _CONTRADICTED)
        count += latch.position != 0
    status.doubt_count = count
