"""Starts the next model's table from the active one, which spares a log node from reading its whole lookback again."""

import asyncio
from collections.abc import Sequence

import numpy as np

from gridtwin.arrays import IndexArray
from gridtwin.model.catalog import get_sensor_keys
from gridtwin.telemetry.layout import TableLayout
from gridtwin.telemetry.table import TelemetryTable


def find_source_rows(source: TableLayout, target: TableLayout, areas: Sequence[int]) -> IndexArray | None:
    """Return each sensor's row in `source`, or -1 for one that is new, or not in `areas`.

    Returns None if a table of `source` has discarded what `target` needs: the reports of a sensor or gateway that
    returns, or readings that now count for longer. No later model may be active yet, or new sensors have readings too.
    """
    rows = np.flatnonzero(np.isin(target.gateway_area, areas)[target.sensor_gateway])
    keys = get_sensor_keys(target.system, rows)
    rows, keys = rows[keys < len(source.catalog)], keys[keys < len(source.catalog)]
    source_rows = source.catalog.sensor_index[source.catalog.point_index[keys]]
    if (source_rows < 0).any() or (target.get_lookback_us(rows) > source.get_lookback_us(source_rows)).any():
        return None
    gateway_keys = target.catalog.gateway_key[np.isin(target.gateway_area, areas)]
    if (source.catalog.gateway_index[gateway_keys[gateway_keys < len(source.catalog.gateways)]] < 0).any():
        return None
    result = np.full(len(target.is_breaker), -1, np.int32)
    result[rows] = source_rows
    return result


async def copy_table(
    source: TelemetryTable, layout: TableLayout, areas: Sequence[int], source_rows: IndexArray
) -> tuple[TelemetryTable, int]:
    """Return a table with what `source` has applied, and the event time after which entries must be added to it again.

    `source` stays in use between the areas. Adding an entry twice changes nothing.
    """
    as_of_us = int(source.area_as_of_us[list(areas) or slice(None)].min())
    table, old, old_catalog = TelemetryTable(layout, areas, as_of_us), source.arrays, source.layout.catalog
    for area in areas:
        rows = np.arange(*layout.sensor_start[area : area + 2])
        rows = rows[source_rows[rows] >= 0]
        # Pages that are never written take no memory.
        reported = rows[old.slots["stamp"][source_rows[rows]] != 0]
        table.arrays.slots[reported] = old.slots[source_rows[reported]]
        if source.area_has_future[area]:
            table.area_has_future[area], table.arrays.marks[rows] = True, old.marks[source_rows[rows]]
        breakers = rows[layout.is_breaker[rows]]
        breakers = breakers[old.seen_positions[old.status_index[source_rows[breakers]]] != 0]
        status, old_status = layout.status_index[breakers], old.status_index[source_rows[breakers]]
        table.arrays.buckets[:, status] = old.buckets[:, old_status]
        table.arrays.earlier_reports[status] = old.earlier_reports[old_status]
        table.arrays.seen_positions[status] = old.seen_positions[old_status]
        gateways = np.arange(*layout.gateway_start[area : area + 2])
        gateways = gateways[layout.catalog.gateway_key[gateways] < len(old_catalog.gateways)]
        old_gateways = old_catalog.gateway_index[layout.catalog.gateway_key[gateways]]
        table.intervals[gateways] = source.intervals[old_gateways]
        table.area_as_of_us[area] = source.area_as_of_us[area]
        await asyncio.sleep(0)
    table.newest_event_time_us = source.newest_event_time_us
    return table, as_of_us
