"""Converts an area's frame to the rows of the reduced system."""

import math
from typing import Any

from gridtwin.arrays import ByteArray, RecordArray
from gridtwin.estimation.compilation import compile_entry, compile_helper, compile_inline
from gridtwin.model.frame import NO_AGE_US, QuantityFlag
from gridtwin.topology.connectivity import (
    FRESH,
    NO_REPORT,
    OVERRIDE,
    REQUIRED,
    SUSPECT,
    USEFUL,
    classify_bays,
    get_group,
    is_assumed,
    read_positions,
)
from gridtwin.topology.layout import CLOSED, OPEN, UNKNOWN, AreaTables, Group, Scratch

DISAGREEMENT_SIGMAS = 6.0
"""The limit of a false value."""
MAX_VOLTAGE_SPREAD_PU = 0.02
"""The mean of two readings that differ by less is within the 0.01 per unit of a false value of both."""
_ZERO, _DISPUTED = int(QuantityFlag.ZERO), int(QuantityFlag.DISPUTED)


@compile_inline
def is_usable(quantities: RecordArray, row: Any) -> bool:
    return bool(row >= 0 and quantities[row].sensor_count > 0 and not math.isnan(quantities[row].value))


@compile_inline
def is_fused(group: Group, scratch: Scratch, node: int) -> bool:
    """Return whether the readings of `node` describe its section's bus."""
    row = group.nodes[node]
    return bool(not row.is_satellite and scratch.visits[scratch.visits[node].component].section == row.section)


@compile_inline
def measure_voltage_spread(group: Group, scratch: Scratch, section: int, quantities: RecordArray) -> float:
    """Return the difference between the section's highest and lowest voltage readings, or 0 if noise explains it."""
    lowest, highest, variance = math.inf, -math.inf, 0.0
    for index in range(len(group.nodes)):
        node = group.nodes[index]
        if node.section == section and is_usable(quantities, node.voltage_row) and is_fused(group, scratch, index):
            reading = quantities[node.voltage_row]
            lowest, highest = min(lowest, reading.value), max(highest, reading.value)
            variance = max(variance, reading.variance)
    return highest - lowest if highest - lowest > DISAGREEMENT_SIGMAS * math.sqrt(2 * variance) else 0.0


@compile_inline
def get_voltage_age(group: Group, quantities: RecordArray) -> int:
    """Return the age of the group's newest voltage reading."""
    age_us = NO_AGE_US
    for node in group.nodes:
        if is_usable(quantities, node.voltage_row):
            age_us = min(age_us, int(quantities[node.voltage_row].newest_age_us))
    return age_us


@compile_inline
def _clear_quantity(row: RecordArray) -> None:
    row["value"] = row["variance"] = math.nan
    row["newest_age_us"] = row["oldest_age_us"] = NO_AGE_US
    row["sensor_count"] = row["flags"] = row["fingerprint"] = 0


@compile_inline
def _fuse_readings(group: Group, scratch: Scratch, quantities: RecordArray, reduced: RecordArray) -> int:
    """Give each section the weighted mean of its voltage readings and its newest angle reading. Return the Need."""
    for section in group.sections:
        for row in (section.voltage_row, section.angle_row):
            if row >= 0:
                _clear_quantity(reduced[row])
    need, has_several = 0, False
    for index in range(len(group.nodes)):
        node = group.nodes[index]
        if (node.voltage_row < 0 and node.angle_row < 0) or not is_fused(group, scratch, index):
            continue
        section = group.sections[node.section]
        is_newer = node.angle_row >= 0 and (
            quantities[node.angle_row].newest_age_us < reduced[section.angle_row].newest_age_us
        )
        if is_newer and is_usable(quantities, node.angle_row):
            reduced[section.angle_row] = quantities[node.angle_row]
        if node.voltage_row < 0:
            continue
        reading, mean = quantities[node.voltage_row], reduced[section.voltage_row]
        if not is_usable(reduced, section.voltage_row):
            if is_usable(quantities, node.voltage_row) or reading.flags & _DISPUTED:
                reduced[section.voltage_row] = reading
        elif is_usable(quantities, node.voltage_row):
            share, has_several = mean.variance / (mean.variance + reading.variance), True
            mean.value += share * (reading.value - mean.value)
            mean.variance = share * reading.variance
            mean.newest_age_us = min(mean.newest_age_us, reading.newest_age_us)
            mean.oldest_age_us = max(mean.oldest_age_us, reading.oldest_age_us)
            mean.sensor_count = min(mean.sensor_count + reading.sensor_count, 255)
            mean.flags = (mean.flags | reading.flags) & ~_ZERO | (mean.flags & reading.flags & _ZERO)
            mean.fingerprint = (mean.fingerprint + reading.fingerprint) & 0xFFFF
    for index in range(len(group.sections) if has_several else 0):
        spread = measure_voltage_spread(group, scratch, index, quantities)
        if spread > MAX_VOLTAGE_SPREAD_PU:
            _clear_quantity(reduced[group.sections[index].voltage_row])
        elif spread > 0:
            reduced[group.sections[index].voltage_row].variance += spread**2 / 4
        need = SUSPECT if spread > 0 else need
    return need


@compile_helper
def _date_changes(group: Group, scratch: Scratch, reports: RecordArray, has_unknown: bool) -> None:
    """Set each bay's `change_age_us`, by undoing the recent operations from the newest on."""
    bays, positions, age_us = scratch.bays, scratch.positions, -1
    classify_bays(group, scratch, has_unknown)
    for index in range(len(group.terminals)):
        bays[index].published = bays[index].position
    while True:
        previous_us, age_us = age_us, NO_AGE_US
        for index in range(len(group.switches)):
            change_age_us = reports[group.switches[index].breaker].change_age_us
            age_us = min(age_us, change_age_us) if change_age_us > previous_us and positions[index] else age_us
        if age_us == NO_AGE_US:
            break
        for index in range(len(group.switches)):
            if positions[index] != UNKNOWN and reports[group.switches[index].breaker].change_age_us == age_us:
                positions[index] = OPEN + CLOSED - positions[index]
        classify_bays(group, scratch, has_unknown)
        for index in range(len(group.terminals)):
            bay = bays[index]
            if bay.position == OPEN + CLOSED - bay.published:
                bay.change_age_us = min(bay.change_age_us, age_us)
    read_positions(group, scratch, reports)


@compile_helper
def _find_last_positions(group: Group, scratch: Scratch, reports: RecordArray) -> None:
    """Set each bay's `last_position` from the newest reports, however old."""
    has_unknown = False
    for index in range(len(group.switches)):
        if scratch.positions[index] == UNKNOWN:
            position = reports[group.switches[index].breaker].position
            scratch.positions[index] = position if position in (OPEN, CLOSED) else UNKNOWN
            has_unknown |= scratch.positions[index] == UNKNOWN
    classify_bays(group, scratch, has_unknown)
    for index in range(len(group.terminals)):
        scratch.bays[index].last_position = scratch.bays[index].position
    read_positions(group, scratch, reports)


@compile_inline
def report_bays(group: Group, scratch: Scratch, reports: RecordArray, reduced: RecordArray, is_compact: bool) -> int:
    """Write the rows of the group's bay breakers, and return its Need."""
    has_unknown = read_positions(group, scratch, reports) > 0
    fresh_age_us, stale_age_us, report_time_us, failure, need, has_change = -1, 0, 0, int(FRESH), 0, False
    for index in range(len(group.switches)):
        switch = group.switches[index]
        report = reports[switch.breaker]
        report_time_us = max(report_time_us, report.last_report_time_us)
        if report.evidence == FRESH:
            fresh_age_us = max(fresh_age_us, report.evidence_age_us)
            has_change |= report.change_age_us != NO_AGE_US
        elif report.evidence == OVERRIDE:
            need = REQUIRED
        elif not is_assumed(switch, report):
            stale_age_us, failure = max(stale_age_us, report.evidence_age_us), int(report.evidence)
    for index in range(len(group.terminals)):
        scratch.bays[index].change_age_us, scratch.bays[index].last_position = NO_AGE_US, UNKNOWN
    if has_change and is_compact:
        _date_changes(group, scratch, reports, has_unknown)
    if has_unknown and is_compact:
        _find_last_positions(group, scratch, reports)
    need = max(need, classify_bays(group, scratch, has_unknown))
    for index in range(len(group.terminals)):
        terminal, bay = group.terminals[index], scratch.bays[index]
        if terminal.breaker < 0:
            continue
        bay.position = bay.position if is_compact else CLOSED
        row = reduced[terminal.breaker]
        row.last_report_time_us, row.change_age_us = report_time_us, bay.change_age_us
        row.position = row.sensor_position = bay.position or bay.last_position
        if bay.position == UNKNOWN:
            row.evidence = NO_REPORT if failure == FRESH else failure
            row.evidence_age_us = NO_AGE_US if failure == FRESH else stale_age_us
        elif fresh_age_us < 0:
            row.evidence, row.evidence_age_us, row.sensor_position = OVERRIDE, NO_AGE_US, UNKNOWN
        else:
            row.evidence, row.evidence_age_us = FRESH, min(fresh_age_us, bay.change_age_us)
    return USEFUL if has_unknown and fresh_age_us < 0 and need != REQUIRED else need


@compile_helper
def copy_kept_reports(tables: AreaTables, reports: RecordArray, reduced_reports: RecordArray) -> None:
    for row in range(len(reports)):
        target = tables.breaker_rows[row]
        if target >= 0:
            reduced_reports[target] = reports[row]
            if tables.normal_positions[row] != UNKNOWN and reports[row].evidence == NO_REPORT:
                report = reduced_reports[target]
                report.evidence, report.position = OVERRIDE, tables.normal_positions[row]


@compile_entry
def reduce_frame(
    tables: AreaTables,
    scratch: Scratch,
    quantities: RecordArray,
    reports: RecordArray,
    reduced_quantities: RecordArray,
    reduced_reports: RecordArray,
    needs: ByteArray,
) -> None:
    """Fill the reduced frame's tables, and each group's item of `needs`, also if it is expanded."""
    for row in range(len(quantities)):
        reduced_quantities[tables.quantity_rows[row]] = quantities[row]
    copy_kept_reports(tables, reports, reduced_reports)
    for index in range(len(tables.groups)):
        group, is_compact = get_group(tables, index), not tables.groups[index].is_expanded
        needs[index] = report_bays(group, scratch, reports, reduced_reports, is_compact)
        if needs[index] == USEFUL and get_voltage_age(group, quantities) == NO_AGE_US:
            needs[index] = 0
        if is_compact:
            needs[index] = max(needs[index], _fuse_readings(group, scratch, quantities, reduced_quantities))
