"""Withholds a de-energization that no measurement confirms, and that one wrong report would falsify.

See journal/bugs/T3-X31-outage-on-one-report.md.
"""

import numpy as np

from gridtwin.arrays import BoolArray, RecordArray
from gridtwin.estimation.compilation import compile_allocating, compile_helper, compile_inline, widen_integer
from gridtwin.estimation.measurements.readings import is_significant, is_usable
from gridtwin.estimation.network.breakers import has_two_sources
from gridtwin.estimation.network.layout import BOTH_CLOSED, DEAD, OPEN, TIE_P_OBSERVED, StateTables, Tables
from gridtwin.estimation.publication.border_paths import NO_AGE_MS
from gridtwin.estimation.publication.unproven_outages import withhold_outages
from gridtwin.model.state import Label, Reason

_UNKNOWN, _INFERRED, _FROM_FLOWS = int(Label.UNKNOWN), int(Label.INFERRED), int(Reason.INFERRED_FROM_FLOWS)


@compile_inline
def _reads_no_power(tables: Tables, element: int) -> bool:
    return is_usable(tables.rows[2 * element]) and not is_significant(tables.rows[2 * element])


@compile_helper
def _spread_marks(tables: Tables, is_dead: BoolArray, is_marked: BoolArray) -> None:
    """Extend `is_marked` along the closed branches, to the own buses with `is_dead`."""
    is_growing = True
    while is_growing:
        is_growing = False
        for index in range(len(tables.ends)):
            end = tables.ends[index]
            is_new = end.is_own and is_dead[end.bus] and is_marked[end.far_bus] and not is_marked[end.bus]
            if is_new and tables.branches[index // 2].modelled == BOTH_CLOSED:
                is_marked[end.bus] = is_growing = True


@compile_helper
def _is_opening_confirmed(
    tables: Tables, tie_table: RecordArray, breakers: RecordArray, index: int, has_load: bool
) -> bool:
    """Return whether the branch of end `index` is open even if one report is wrong. `has_load` is behind it."""
    if tables.branches[index // 2].accepted & BOTH_CLOSED:
        return False
    first, second = tables.ends[index], tables.ends[index ^ 1]
    is_confirmed = first.report == second.report == OPEN
    is_confirmed &= has_two_sources(first, second) or first.is_override != second.is_override
    for end_index in (index, index ^ 1):
        end = tables.ends[end_index]
        if not end.is_own:
            is_confirmed |= has_load and tie_table[end.tie_slot].flags & TIE_P_OBSERVED != 0
            continue
        is_confirmed |= has_load and _reads_no_power(tables, tables.flow_start + end_index)
        is_confirmed |= breakers[end.breaker].reason == _FROM_FLOWS if end.breaker >= 0 else end.report == OPEN
    return bool(is_confirmed)


@compile_allocating
def withhold_unmeasured_outages(tables: Tables, tie_table: RecordArray, paths: RecordArray, state: StateTables) -> None:
    """Change `state` in place.

    A dead voltage confirms the outage of all buses that closed branches join to it, and so does a meter without power
    at a load. Any other outage needs a confirmed opening towards each bus that may be live.
    """
    (buses, energized, branches, breakers), has_inferred_outage = state, False
    for item in energized:
        has_inferred_outage |= item.label == _INFERRED and not item.value
    if not has_inferred_outage:
        return
    is_dead, is_measured, has_load, is_unproven = np.zeros((4, len(tables.buses)), np.bool_)
    for index in range(tables.own_count):
        bus, is_dead[index] = tables.buses[index], energized[index].label != _UNKNOWN and not energized[index].value
        has_load[index] = is_dead[index] and bus.constraint_weight == 0 and not bus.is_source
        is_measured[index] = is_dead[index] and bus.dead_sensor_count > 0
        is_measured[index] |= has_load[index] and _reads_no_power(tables, tables.injection_start + index)
    for index in tables.tie_ends:
        far_end = tables.ends[index ^ 1]
        pocket = paths[paths[far_end.tie_slot].pocket]
        # An `isolation_ms` of 0 means that meters or the model show every opening around the pocket.
        is_confirmed = pocket.supply_ms < NO_AGE_MS or pocket.isolation_ms == 0
        is_dead[far_end.bus] = is_confirmed and tables.buses[far_end.bus].energization == DEAD
        is_measured[far_end.bus] = is_dead[far_end.bus] and pocket.supply_ms < NO_AGE_MS
        has_load[far_end.bus] = True
    _spread_marks(tables, is_dead, is_measured)
    _spread_marks(tables, is_dead, has_load)
    is_growing = True
    while is_growing:
        is_growing = False
        for index in range(len(tables.ends)):
            end = tables.ends[index]
            is_candidate = end.is_own and is_dead[end.bus] and not (is_measured[end.bus] or is_unproven[end.bus])
            if is_candidate and (is_unproven[end.far_bus] or not is_dead[end.far_bus]):
                is_cut = _is_opening_confirmed(tables, tie_table, breakers, widen_integer(index), has_load[end.bus])
                is_unproven[end.bus], is_growing = not is_cut, is_growing or not is_cut
    withhold_outages(tables, is_unproven, buses, energized, branches)
