"""Frames from readings in memory, built by the same table as in the cluster."""

import numpy as np

from gridtwin.model.frame import Frame
from gridtwin.model.sensors import Position, Quality, Readings
from gridtwin.model.system import System
from gridtwin.telemetry.layout import ANALOG_INTEGRITY_INTERVAL_US, TableLayout
from gridtwin.telemetry.table import TelemetryTable

_TABLE_AS_OF_US = 1 << 53
"""A table holds only positive times, so times are shifted until the as-of time has this value."""


def build_frames(system: System, readings: Readings, as_of_us: int) -> list[Frame]:
    """Return every area's frame. A gateway has reported up to its newest good reading and has no sequence gaps.

    A reading over ANALOG_INTEGRITY_INTERVAL_US after `as_of_us` does not show that its gateway was running then.
    """
    layout = TableLayout(system)
    areas = range(system.partition.area_count)
    table = TelemetryTable(layout, areas, _TABLE_AS_OF_US)
    shift_us = _TABLE_AS_OF_US - int(as_of_us)
    time_us = np.clip(readings.event_time_us + shift_us, 1, _TABLE_AS_OF_US + 1)

    is_breaker = layout.is_breaker[readings.sensor_index]
    is_valid = np.where(is_breaker, np.isin(readings.value, list(Position)), np.isfinite(readings.value))
    value = np.where(is_valid, readings.value, np.where(is_breaker, float(Position.BAD), 0.0))
    quality = np.where(is_valid, readings.quality, readings.quality | int(Quality.INVALID))
    is_evidence = (quality == Quality.GOOD) & (readings.event_time_us <= as_of_us + ANALOG_INTEGRITY_INTERVAL_US)
    gateway_index = layout.sensor_gateway[readings.sensor_index]
    np.maximum.at(table.intervals[:, 0, 1], gateway_index[is_evidence], time_us[is_evidence])
    is_due = time_us <= _TABLE_AS_OF_US
    table.add_readings(Readings(readings.sensor_index[is_due], time_us[is_due], value[is_due], quality[is_due]))

    frames = table.build_frames(areas, _TABLE_AS_OF_US)
    for frame in frames:
        report_time_us = frame.breakers["last_report_time_us"]
        report_time_us[report_time_us != 0] -= shift_us
    return frames
