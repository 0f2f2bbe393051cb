"""Compiles or loads the telemetry kernels."""

from dataclasses import fields
from typing import Any

import numpy as np

from gridtwin.log.entries import Entry
from gridtwin.model.sensors import Readings, Sensors
from gridtwin.model.system import Breakers, Partition, Quantities, System
from gridtwin.telemetry import translation
from gridtwin.telemetry.crew_reports import summaries
from gridtwin.telemetry.layout import TableLayout
from gridtwin.telemetry.messages import DigestsRequest, ReadingsRequest
from gridtwin.telemetry.scan import compute_digests, read_reading_page
from gridtwin.telemetry.steps import StepDetector
from gridtwin.telemetry.table import TelemetryTable
from gridtwin.telemetry.watermark import WatermarkTracker


def warm_up_kernels() -> None:
    translation.warm_up_kernels()
    summaries.warm_up_kernels()
    layout = TableLayout(create_empty_system())
    table = TelemetryTable(layout, [0], 1)
    table.add_entry(b"")
    table.add_readings(_create_table(Readings, 0))
    table.build_columns([0], 1)
    table.list_pending_payloads()
    StepDetector(layout).add_entry(b"", table.arrays.slots, 1)
    tracker = WatermarkTracker()
    tracker.add_entry(b"", 1)
    tracker.compute_watermark_us(1)
    entries = [Entry(0, 0, 0, 0, b"")]
    read_reading_page(layout, lambda *_: entries, ReadingsRequest([], 0, 1, 1))
    compute_digests(layout, lambda *_: entries, DigestsRequest([], 0, 1, 1))


def _create_table(table_type: Any, row_count: int) -> Any:
    return table_type(*(np.zeros(row_count, np.int32) for _ in fields(table_type)))


def create_empty_system() -> System:
    """Return one area without sensors. A table never reads the grid."""
    grid: Any = None
    return System(
        grid,
        _create_table(Sensors, 0),
        np.zeros(1, np.int32),
        np.zeros(0, np.int32),
        _create_table(Quantities, 0),
        _create_table(Breakers, 0),
        _create_table(Partition, 2),
        "",
    )
