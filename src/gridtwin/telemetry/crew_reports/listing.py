"""Lists the crew reports in force for a table's frames, each with the newest reading of its breaker's sensors."""

from collections.abc import Callable, Iterator
from itertools import islice
from typing import NamedTuple

import numpy as np

from gridtwin.arrays import IndexArray, Int64Array, RecordArray
from gridtwin.model.catalog import list_element_keys
from gridtwin.model.frame import CrewReport, Evidence, StatusEvidence
from gridtwin.model.sensors import Position
from gridtwin.model.system import list_area_rows
from gridtwin.protocol.overrides import OverrideIndex
from gridtwin.telemetry.layout import TableLayout


class TableView(NamedTuple):
    layout: TableLayout
    slots: RecordArray
    intervals: Int64Array
    """For each gateway, the disjoint intervals (from, until] that it has reported."""
    overrides: OverrideIndex


def list_reports(
    table: TableView,
    overrides: RecordArray,
    areas: IndexArray,
    as_of_us: int,
    breakers: RecordArray,
    collect_sensor_evidence: Callable[[RecordArray], RecordArray],
) -> dict[int, list[CrewReport]]:
    """Return them by area, and mark each conflict with a fresh status in `breakers`, the rows of the ascending `areas`.

    `overrides` are the active rows of the table's. `collect_sensor_evidence` treats each given member as a breaker.
    """
    layout = table.layout
    system, groups = layout.system, layout.breaker_groups
    first_rows = np.full(len(layout.breaker_start), -1)
    row_counts = layout.breaker_start[areas + 1] - layout.breaker_start[areas]
    first_rows[areas] = np.cumsum(row_counts) - row_counts
    report_areas = layout.gateway_area[layout.sensor_gateway[overrides["sensor_index"]]]
    is_listed = (overrides["position"] > 0) & (first_rows[report_areas] >= 0)
    is_listed &= (overrides["overruled_at_us"] == 0) | (overrides["overruled_at_us"] > as_of_us)
    if not is_listed.any():
        return {}
    overrides, report_areas = overrides[is_listed], report_areas[is_listed]
    targets = system.sensor_target_index[overrides["sensor_index"]]
    area_rows = targets - layout.breaker_start[report_areas]
    rows = first_rows[report_areas] + area_rows
    members = groups.members[list_area_rows(groups.start, targets)]
    statuses = _iterate_statuses(table, as_of_us, members, collect_sensor_evidence(members))
    columns = (
        report_areas,
        groups.start[targets + 1] - groups.start[targets],
        list_element_keys(system, "breaker", targets),
        overrides,
        area_rows,
        breakers["evidence"][rows],
    )
    reports: dict[int, list[CrewReport]] = {}
    for area, sensor_count, key, override, row, evidence in zip(*(item.tolist() for item in columns), strict=True):
        created_at_us, expires_at_us, _, disputed_at_us, confirmed_at_us, _, position = override
        own, marks_us = (
            list(islice(statuses, sensor_count)),
            (disputed_at_us * (disputed_at_us <= as_of_us), confirmed_at_us),
        )
        report = CrewReport(key, created_at_us, position, expires_at_us, row, evidence, own, *marks_us)
        reports.setdefault(area, []).append(report)
    is_conflict = (breakers["evidence"][rows] == Evidence.FRESH) & (breakers["position"][rows] != overrides["position"])
    breakers["evidence"][rows[is_conflict]] = Evidence.CONFLICT
    return reports


def _iterate_statuses(
    table: TableView, as_of_us: int, members: RecordArray, rows: RecordArray
) -> Iterator[StatusEvidence]:
    sensors, times_us = members["sensor_index"], rows["last_report_time_us"]
    is_good = (table.slots["stamp"][sensors] & 0xFF == 0) & (rows["evidence"] != Evidence.BAD_QUALITY)
    is_good &= (rows["position"] == Position.OPEN) | (rows["position"] == Position.CLOSED)
    intervals = table.intervals[table.layout.sensor_gateway[sensors]]
    confirms = (intervals[..., 0] <= times_us[:, None]) & table.layout.is_on_change[sensors, None]
    confirmed_us = np.maximum(times_us, np.minimum((intervals[..., 1] * confirms).max(axis=1), as_of_us))
    fields = table.layout.system.sensors.id[sensors], times_us, confirmed_us, rows["position"] * is_good
    for sensor, sensor_id, time_us, until_us, position, evidence in zip(
        *(item.tolist() for item in (sensors, *fields, rows["evidence"])), strict=True
    ):
        suppressions = table.overrides.list_suppressions(sensor)
        ends_us = [item.expires_at_us for item in suppressions if item.created_at_us <= as_of_us]
        yield StatusEvidence(sensor_id.decode(), time_us, until_us, position, evidence, max(ends_us, default=0))
