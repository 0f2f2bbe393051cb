"""Applies the label rules to the offered readings, independently of the system under test.

Times are offsets from the start of the run.
"""

import numpy as np

from gridtwin.arrays import Int64Array, RecordArray
from gridtwin.model.sensors import MAX_READING_AGE_US, compute_max_reading_age_us
from gridtwin.model.system import System
from gridtwin.simulator import kernels
from gridtwin.simulator.tables import READING_DTYPE, UNSET_CLOCK_FLAG, RunTables
from gridtwin.simulator.traffic import Traffic

NO_TIME_US = -(1 << 62)
GATEWAYS_PER_CALL = 64


def find_usable_readings(
    traffic: Traffic,
    system: System,
    tables: RunTables,
    as_of_us: int,
    delivered_by_us: int,
    excluded_flags: int,
    gateways: Int64Array,
) -> tuple[Int64Array, RecordArray]:
    """Return the sensors of `gateways` that have a usable reading without `excluded_flags`, and those readings.

    A periodic sensor's newest reading is usable until it expires. An on-change sensor's is usable while its gateway
    has reported recently, without a gap since that reading. A reading of bad quality replaces any older one.
    """
    schedule, sensors, table = traffic.schedule, system.sensors, tables.gateways
    interval_us, sensor_gateway = schedule.flush_interval_us, sensors.gateway_index
    limit_us = as_of_us - table["clock_offset_us"]
    max_age_us = compute_max_reading_age_us(sensors)
    # A periodic reading of the same gateway can expire later than its newest report of a change.
    report_interval = np.where(tables.sensors["deadband"] > 0, schedule.poll_interval, schedule.integrity_interval)
    sensor_lookback_us = max_age_us + sensors.is_on_change * report_interval * interval_us
    lookback_us = np.zeros(len(table), np.int64)
    np.maximum.at(lookback_us, sensor_gateway, sensor_lookback_us)
    first_index = np.maximum(0, (limit_us - lookback_us - schedule.phase_us) // interval_us)[gateways]
    last_index = (limit_us - schedule.phase_us) // interval_us + schedule.max_delay + schedule.flush_periods + 1
    last_index = np.minimum(last_index, (delivered_by_us - table["phase_us"]) // interval_us)[gateways]

    newest = np.zeros(len(sensors), READING_DTYPE)
    newest["time_us"] = NO_TIME_US
    reported_from_us, reported_until_us, gap_until_us = np.full((3, len(table)), NO_TIME_US)
    sensor_start = np.array(system.gateway_sensor_start, np.int32)
    is_used = first_index <= last_index
    for index in range(first_index[is_used].min(initial=1 << 40), last_index[is_used].max(initial=-1) + 1):
        is_due = index % schedule.flush_periods[gateways] == schedule.flush_residues[gateways]
        due = gateways[is_due & (first_index <= index) & (index <= last_index)].astype(np.int32)
        for start in range(0, len(due), GATEWAYS_PER_CALL):
            group = due[start : start + GATEWAYS_PER_CALL]
            flushes, readings = traffic.generate_flushes(group, index)
            flags = excluded_flags | UNSET_CLOCK_FLAG
            kernels.keep_newest(sensor_start[group], flushes, readings, limit_us[group], flags, newest)
            end_us = index * interval_us + schedule.phase_us[group]
            is_claimed = flushes["is_online"] & ~flushes["has_unset_clock"] & (flushes["lost_status_count"] == 0)
            is_relevant = end_us - schedule.flush_periods[group] * interval_us < limit_us[group]
            gap_until_us[group[is_relevant & ~is_claimed]] = end_us[is_relevant & ~is_claimed]
            claimed = group[is_relevant & is_claimed]
            reported_from_us[claimed] = gap_until_us[claimed]
            reported_until_us[claimed] = end_us[is_relevant & is_claimed]

    time_us = newest["time_us"]
    is_confirmed = sensors.is_on_change & (time_us >= reported_from_us[sensor_gateway])
    is_confirmed &= (limit_us - reported_until_us <= MAX_READING_AGE_US)[sensor_gateway]
    is_fresh = limit_us[sensor_gateway] - time_us <= max_age_us
    indices = np.flatnonzero((is_fresh | is_confirmed) & (time_us != NO_TIME_US) & (newest["quality"] == 0))
    return indices, newest[indices]
