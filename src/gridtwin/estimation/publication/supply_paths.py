"""Withholds the energization of a bus without a reading of its own, unless the published positions establish it.

The islands come from the positions that the solve assumes, and later stages withhold some of those. This check runs
after all of them. `border_paths` continues its paths in the other areas. See journal/late-gateways.md.
"""

from gridtwin.arrays import IndexArray, RecordArray
from gridtwin.estimation.compilation import compile_entry, compile_helper, compile_inline, widen_integer
from gridtwin.estimation.measurements.readings import is_usable
from gridtwin.estimation.network.breakers import is_refuted
from gridtwin.estimation.network.layout import BOTH_CLOSED, CLOSED, DEAD, LIVE, OPEN, StateTables, Tables
from gridtwin.estimation.publication.border_paths import convert_age_to_us, get_link_age_ms
from gridtwin.estimation.publication.label_rules import withhold_value
from gridtwin.estimation.publication.silence import is_tie_withheld, withhold_inferred_powers
from gridtwin.model.frame import NO_AGE_US
from gridtwin.model.state import Label, Reason

_UNKNOWN, _INFERRED = int(Label.UNKNOWN), int(Label.INFERRED)
_OVERRIDE, _TOPOLOGY_UNKNOWN = int(Reason.OVERRIDE), int(Reason.TOPOLOGY_UNKNOWN)


@compile_inline
def _get_position_age_us(breaker: RecordArray, position: int) -> int:
    """Return NO_AGE_US unless `position` is published. A crew report does not age."""
    if breaker["label"] == _UNKNOWN or breaker["position"] != position:
        return NO_AGE_US
    return 0 if breaker["reason"] == _OVERRIDE else widen_integer(breaker["evidence_age_us"])


@compile_helper
def _get_closed_age_us(tables: Tables, paths: RecordArray, state: StateTables, index: int) -> int:
    """Return the age of the positions that show the branch of end `index` closed; 0 if its flow does."""
    _, _, branches, breakers = state
    if tables.branches[index // 2].modelled != BOTH_CLOSED:
        return NO_AGE_US
    for side in range(2 if index // 2 < len(branches) else 0):
        flow = branches[index // 2, 2 * side]
        if flow.label != _UNKNOWN and flow.sigma > 0 and is_refuted(flow.value, flow.sigma**2, 0.0):
            return 0
    age_us, ends, branch = 0, (tables.ends[index], tables.ends[index ^ 1]), tables.branches[index // 2]
    if branch.is_tie:
        link_ms = get_link_age_ms(paths[ends[0].tie_slot], paths[ends[1].tie_slot], widen_integer(branch.accepted))
        age_us = convert_age_to_us(link_ms)
    for end in ends:
        if end.breaker >= 0:
            age_us = max(age_us, _get_position_age_us(breakers[end.breaker], CLOSED))
    return age_us


@compile_helper
def _get_open_age_us(tables: Tables, paths: RecordArray, state: StateTables, index: int) -> int:
    """Return the age of a position that shows the branch of end `index` open; 0 if its meter or the model does."""
    _, energized, _, breakers = state
    age_us, is_open = NO_AGE_US, 0 < tables.branches[index // 2].modelled < BOTH_CLOSED
    for end_index in (index, index ^ 1):
        end, row = tables.ends[end_index], tables.rows[2 * (tables.flow_start + end_index)]
        if end.breaker >= 0:
            age_us = min(age_us, _get_position_age_us(breakers[end.breaker], OPEN))
        if is_open and not end.is_own:
            age_us = min(age_us, convert_age_to_us(widen_integer(paths[end.tie_slot].open_ms)))
        is_metered = end.is_own and is_usable(row) and energized[end.bus].label != _UNKNOWN
        is_idle = is_metered and not is_refuted(row.measured, 1 / row.reading_weight, 0.0)
        if is_open and (is_idle or (end.is_own and end.breaker < 0 and end.report == OPEN)):
            return 0
    return age_us


@compile_helper
def _get_far_age_us(
    tables: Tables, tie_table: RecordArray, paths: RecordArray, energized: RecordArray, ages_us: IndexArray, index: int
) -> int:
    """Return the age of the evidence that the far bus of end `index` has the energization of its own bus."""
    end, far_end, value = tables.ends[index], tables.ends[index ^ 1], energized[tables.ends[index].bus].value
    if far_end.is_own:
        return widen_integer(ages_us[end.far_bus]) if energized[end.far_bus].value == value else NO_AGE_US
    record, pocket = tie_table[far_end.tie_slot], paths[paths[far_end.tie_slot].pocket]
    if is_tie_withheld(record) or record.reading == (DEAD if value else LIVE):
        return NO_AGE_US
    return convert_age_to_us(widen_integer(pocket.supply_ms if value else min(pocket.supply_ms, pocket.isolation_ms)))


@compile_helper
def _follow_closed_paths(
    tables: Tables, tie_table: RecordArray, paths: RecordArray, state: StateTables, ages_us: IndexArray
) -> None:
    """Lower each bus's age to that of the oldest position on its best path to a reading."""
    energized, has_changed = state[1], True
    while has_changed:
        has_changed = False
        for index in range(len(ages_us)):
            if ages_us[index] == 0 or energized[index].label == _UNKNOWN:
                continue
            for position in range(tables.buses[index].incident_start, tables.buses[index].incident_stop):
                end_index = widen_integer(tables.incident_ends[position])
                age_us = _get_far_age_us(tables, tie_table, paths, energized, ages_us, end_index)
                if age_us < ages_us[index]:
                    age_us = max(age_us, _get_closed_age_us(tables, paths, state, end_index))
                if age_us < ages_us[index]:
                    ages_us[index], has_changed = age_us, True


@compile_helper
def _follow_possible_paths(
    tables: Tables,
    tie_table: RecordArray,
    paths: RecordArray,
    state: StateTables,
    ages_us: IndexArray,
    is_isolated: IndexArray,
) -> None:
    """Give each dead bus without a closed path the age of the oldest opening that separates it from other buses."""
    energized, has_changed = state[1], False
    for index in range(len(ages_us)):
        is_dead = energized[index].label != _UNKNOWN and not energized[index].value
        is_isolated[index] = is_dead and ages_us[index] == NO_AGE_US
        if is_isolated[index]:
            ages_us[index], has_changed = 0, True
    while has_changed:
        has_changed = False
        for index in range(len(ages_us)):
            bus = tables.buses[index]
            for position in range(bus.incident_start, bus.incident_stop if is_isolated[index] else 0):
                end_index = widen_integer(tables.incident_ends[position])
                age_us = _get_far_age_us(tables, tie_table, paths, energized, ages_us, end_index)
                age_us = min(age_us, _get_open_age_us(tables, paths, state, end_index))
                if age_us > ages_us[index]:
                    ages_us[index], has_changed = age_us, True


@compile_entry
def withhold_unsupported_energization(
    tables: Tables,
    tie_table: RecordArray,
    paths: RecordArray,
    is_grid_silent: bool,
    state: StateTables,
    ages_us: IndexArray,
    is_isolated: IndexArray,
) -> None:
    """An energization that rests on positions gets their age. `ages_us` and `is_isolated` are scratch, for each bus."""
    (buses, energized, branches, _), has_dependent_bus = state, False
    for index in range(len(ages_us)):
        bus, target = tables.buses[index], energized[index]
        has_reading = bus.reading == LIVE if target.value else bus.dead_sensor_count > 0
        is_dependent = target.label == _INFERRED and not has_reading
        ages_us[index] = NO_AGE_US if is_dependent or target.label == _UNKNOWN else 0
        has_dependent_bus |= is_dependent
    if not has_dependent_bus:
        return
    _follow_closed_paths(tables, tie_table, paths, state, ages_us)
    _follow_possible_paths(tables, tie_table, paths, state, ages_us, is_isolated)
    for index in range(len(ages_us)):
        target = energized[index]
        if ages_us[index] == 0 or target.label == _UNKNOWN:
            continue
        if ages_us[index] < NO_AGE_US:
            target.evidence_age_us = ages_us[index]
            continue
        if not (is_grid_silent and target.value):  # Otherwise its values belong to one recent state, like all others.
            for column in range(2):
                withhold_value(buses[index, column], _TOPOLOGY_UNKNOWN)
        if not target.value:  # A live bus's powers already cover an opening, or their readings would support it.
            withhold_inferred_powers(tables, tie_table, index, buses, branches)
        target.value, target.label, target.reason = 0, _UNKNOWN, _TOPOLOGY_UNKNOWN
        target.flags = target.evidence_age_us = 0
