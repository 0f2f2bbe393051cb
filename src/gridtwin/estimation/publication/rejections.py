"""The list of an area's rejected sensors, with reasons."""

import math
from typing import Final

import numpy as np

from gridtwin.arrays import IndexArray, RecordArray
from gridtwin.estimation.compilation import compile_allocating, compile_helper, widen_integer
from gridtwin.estimation.measurements.readings import is_determined, is_rejected
from gridtwin.estimation.network.layout import DEAD, DISPUTED, Tables
from gridtwin.estimation.network.physics import wrap_angle
from gridtwin.estimation.parameters import MAX_SCAN_SKEW_US, READMISSION_SIGMAS
from gridtwin.model.frame import QuantityFlag, RejectionReason
from gridtwin.model.state import REJECTION_DTYPE, ValueFlag
from gridtwin.structs import Struct, define_struct

_OUTVOTED, _DISPUTED = int(RejectionReason.OUTVOTED), int(RejectionReason.DISPUTED)
_RESIDUAL, _REVERSED = int(RejectionReason.RESIDUAL), int(RejectionReason.REVERSED)
_MISSCALED, _CONTRADICTED = int(RejectionReason.MISSCALED), int(RejectionReason.CONTRADICTED_BY_FLOWS)
_SUPERSEDED, _CONFLICT = int(RejectionReason.SUPERSEDED), int(ValueFlag.CONFLICT)
_SCANNED = int(QuantityFlag.SCANNED)
TYPICAL_SCALE_ERRORS = (2.0, math.sqrt(2), math.sqrt(3), 3.0, 10.0, 100.0, 1000.0)
"""Each of these or its inverse results from a wrong transformer ratio, phase convention or unit."""


@define_struct
class SensorIndex(Struct):
    first_sensor: Final[int]
    sensor_quantity: IndexArray
    """For each of the area's sensors, its row in the frame's quantities; -1 for a breaker sensor."""
    quantity_start: IndexArray
    quantity_sensors: IndexArray
    breaker_sensor: IndexArray


@compile_helper
def _classify_error(measured: float, estimate: float, variance: float, estimate_variance: float) -> int:
    """Return 0 for a reading that agrees with the estimate, and otherwise the most specific reason."""
    limit = READMISSION_SIGMAS * math.sqrt(variance + estimate_variance)
    if abs(measured - estimate) < limit:
        return 0
    if abs(estimate) > 3 * limit and abs(measured) > limit:
        if abs(measured + estimate) < limit:
            return _REVERSED
        for factor in TYPICAL_SCALE_ERRORS:
            if abs(measured / factor - estimate) < limit or abs(measured * factor - estimate) < limit * min(
                factor, 3.0
            ):
                return _MISSCALED
    return _RESIDUAL


@compile_helper
def _classify_reading(tables: Tables, row_index: int, measured: float) -> int:
    row, estimate = tables.rows[row_index], tables.estimates[row_index]
    if row_index < 2 * tables.own_count and row_index % 2 == 0:
        measured = estimate + wrap_angle(measured - estimate)
    return _classify_error(measured, estimate, float(tables.history[row_index].sensor_sigma) ** 2, row.variance)


@compile_helper
def _is_between_scans(fact: RecordArray, item: RecordArray, previous: RecordArray, as_of_us: int) -> bool:
    """Return whether a change between the scans of a quantity's sensors may explain why `item` has lost the vote."""
    if fact["flags"] & _SCANNED == 0:
        return False
    for rejection in previous:
        if rejection.sensor_index == item["sensor_index"]:
            return False
    is_before_step = fact["step_size"] > 0 and as_of_us - item["age_us"] < fact["step_time_us"]
    return bool(is_before_step or item["age_us"] < MAX_SCAN_SKEW_US)


@compile_allocating
def list_rejections(
    tables: Tables,
    quantity_map: RecordArray,
    index: SensorIndex,
    excluded: RecordArray,
    breakers: RecordArray,
    previous: RecordArray,
    as_of_us: int,
) -> RecordArray:
    """Return `State.rejections`. A sensor that is in `previous` keeps its `since_us`."""
    reasons = np.zeros(len(index.sensor_quantity), np.uint8)
    first, stop, rejected_count = len(reasons), 0, 0
    for row_index in range(2 * tables.link_start):
        rejected_count += is_rejected(tables.rows[row_index])
    for quantity in range(len(quantity_map) if rejected_count > 0 else 0):
        row_index = quantity_map[quantity].row
        row = tables.rows[row_index]
        if not is_rejected(row):
            continue
        if row_index < 2 * tables.own_count and tables.buses[row_index // 2].energization in (DEAD, DISPUTED):
            continue
        reason = _classify_reading(tables, widen_integer(row_index), row.measured) if is_determined(row) else 0
        if reason == 0 and tables.facts[row_index].is_transformed:
            reason = _MISSCALED if tables.facts[row_index].is_misscaled else _REVERSED
        for position in range(index.quantity_start[quantity], index.quantity_start[quantity + 1]):
            sensor = index.quantity_sensors[position]
            reasons[sensor], first, stop = reason or _RESIDUAL, min(first, sensor), max(stop, sensor + 1)
    for item in excluded:
        if item.reason == _SUPERSEDED:
            continue
        sensor = item.sensor_index - index.first_sensor
        quantity = index.sensor_quantity[sensor]
        is_loser = quantity >= 0 and item.reason in (_OUTVOTED, _DISPUTED)
        if is_loser and _is_between_scans(tables.facts[quantity_map[quantity].row], item, previous, as_of_us):
            continue
        reasons[sensor], first, stop = item.reason, min(first, sensor), max(stop, sensor + 1)
        if is_loser:
            target = quantity_map[quantity]
            row = tables.rows[target.row]
            is_checked = is_determined(row) and row.variance < 9 * tables.history[target.row].sensor_sigma ** 2
            if is_checked:
                reason = _classify_reading(tables, widen_integer(target.row), item.value * target.scale)
                is_specific = item.reason == _DISPUTED or reason != _RESIDUAL
                reasons[sensor] = reason if is_specific else _OUTVOTED
    for breaker in range(len(breakers)):
        if breakers[breaker].flags & _CONFLICT:
            sensor = index.breaker_sensor[breaker]
            reasons[sensor], first, stop = _CONTRADICTED, min(first, sensor), max(stop, sensor + 1)
    count = 0
    for sensor in range(first, stop):
        count += reasons[sensor] != 0
    rejections = np.zeros(count, REJECTION_DTYPE)
    position = cursor = 0
    for sensor in range(first, stop):
        if reasons[sensor]:
            rejection = rejections[position]
            position += 1
            rejection.sensor_index, rejection.reason = index.first_sensor + sensor, reasons[sensor]
            while cursor < len(previous) and previous[cursor].sensor_index < rejection.sensor_index:
                cursor += 1
            is_carried = cursor < len(previous) and previous[cursor].sensor_index == rejection.sensor_index
            rejection.since_us = previous[cursor].since_us if is_carried else as_of_us
    return rejections
