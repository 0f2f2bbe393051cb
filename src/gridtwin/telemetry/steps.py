"""Detects steps and breaker operations in readings as they arrive, so that an attempt can be scheduled for them.

Only the timing of versions depends on it: a missed step shows in the next periodic version, and a false one costs an
attempt. See journal/attempt-scheduling.md.
"""

from typing import NamedTuple

import numpy as np

from gridtwin.arrays import BoolArray, ByteArray, FloatArray, IndexArray, Int64Array, RecordArray
from gridtwin.jit import compile_leaf_kernel
from gridtwin.model.sensors import MAX_READING_AGE_US
from gridtwin.protocol.batch import HEADER_DTYPE, HEADER_SIZE, MAX_EVENT_TIME_US, MAX_READING_COUNT
from gridtwin.protocol.overrides import is_override
from gridtwin.protocol.packing import create_scratch, decode_last_readings, decode_readings
from gridtwin.protocol.prefetching import get_prefetch_range, prefetch_rows
from gridtwin.telemetry.claims import has_valid_claim
from gridtwin.telemetry.layout import TableLayout

JUMP_SIGMAS = 16.0
"""Three standard deviations of a difference below the smallest step that freshness is promised for, 20 sigma."""
AGREEMENT_SHARE = 0.3
"""Of JUMP_SIGMAS: two sensors that have jumped confirm each other if their values are this close, and were before."""
CONFIRMATION_WINDOW_US = 500_000
"""The reports of one event are spread over less than this."""
OUTLIER_DECAY_US = 300_000
MAX_TIMED_STEP_COUNT = 8
"""Bounds the work for a batch in which every sensor has jumped."""

_NEWEST_DTYPE = np.dtype([("time_us", "<i8"), ("value", "<f4"), ("jump_limit", "<f4")])
_JUMP_DTYPE = np.dtype([("previous_time_us", "<i8"), ("previous_value", "<f4"), ("sensor_index", "<i4")])
_LAST_JUMP_DTYPE = np.dtype([("time_us", "<i8"), ("previous_value", "<f8")])
_REPORT_DTYPE = np.dtype([("until_us", "<i8"), ("returned_at_us", "<i8")])
_OUTLIER_DTYPE = np.dtype([("time_us", "<i8"), ("count", "<f8"), ("scatter_count", "<f8")])


class _Arrays(NamedTuple):
    newest: RecordArray
    """Each sensor's newest good reading. A table's slots trail it by the as-of lag."""
    last_jumps: RecordArray
    """For each sensor, the time of its newest jump and the value before it."""
    timing: RecordArray
    outliers: RecordArray
    """For each gateway, a decaying count of the jumps that no redundant sensor confirmed, and one of the
    differences beyond AGREEMENT_SHARE. Both show a burst of noise."""
    reports: RecordArray
    """For each gateway, the end of its newest reported interval, and of the first one after its last outage."""
    gateway_sensor_start: IndexArray
    is_breaker: BoolArray
    is_on_change: BoolArray
    sensor_quantity: IndexArray
    member_start: IndexArray
    member_end: IndexArray
    members: RecordArray
    readings: RecordArray
    jumps: RecordArray
    step_bounds_us: Int64Array
    """The lowest and the highest event time of the steps that have not been taken."""


@compile_leaf_kernel
def _is_confirmed(arrays: _Arrays, sensor: int, is_gateway_quiet: bool) -> bool:
    """Whether a redundant sensor has just jumped between the same two values, or there is none.

    At the end of a burst of noise, sensors also jump to the same value, but from different ones. Within a burst, a
    pair often agrees by chance, so a gateway that is not quiet needs three sensors.
    """
    quantity, own = arrays.sensor_quantity[sensor], arrays.newest[sensor]
    members = arrays.members[arrays.member_start[quantity] : arrays.member_end[quantity]]
    scale, previous_value = 1.0, arrays.last_jumps[sensor]["previous_value"]
    for member in members:
        scale = member["scale"] if member["sensor_index"] == sensor else scale
    peer_count = 0
    for member in members:
        peer, peer_scale = member["sensor_index"], member["scale"]
        if peer != sensor and abs(arrays.last_jumps[peer]["time_us"] - own["time_us"]) <= CONFIRMATION_WINDOW_US:
            limit = max(abs(own["jump_limit"] * scale), abs(arrays.newest[peer]["jump_limit"] * peer_scale))
            before = arrays.last_jumps[peer]["previous_value"] * peer_scale - previous_value * scale
            after = arrays.newest[peer]["value"] * peer_scale - own["value"] * scale
            peer_count += max(abs(before), abs(after)) <= AGREEMENT_SHARE * limit
    return peer_count >= (min(len(members) - 1, 1) if is_gateway_quiet else 2)


@compile_leaf_kernel
def _select_steps(arrays: _Arrays, slots: RecordArray, gateway: int, jumps: RecordArray) -> int:
    """Move the `jumps` of one batch that are steps to the front, and return their count."""
    count = 0
    for index in range(len(jumps)):
        jump = jumps[index]
        sensor = jump["sensor_index"]
        if slots[sensor]["stamp"] >> 8 > jump["previous_time_us"]:  # Detection has been off.
            jump["previous_time_us"], jump["previous_value"] = slots[sensor]["stamp"] >> 8, slots[sensor]["value"]
        newest = arrays.newest[sensor]
        # What has changed during an outage is not new, and is reported over many flushes, partly by replay.
        returned_at_us, timing = arrays.reports[gateway]["returned_at_us"], arrays.timing[sensor]
        if arrays.is_on_change[sensor]:
            is_comparable = newest["time_us"] > returned_at_us
        else:
            is_unexpired = newest["time_us"] - jump["previous_time_us"] <= 1000 * timing["max_age_ms"]
            is_comparable = jump["previous_time_us"] > returned_at_us and (is_unexpired or arrays.is_breaker[sensor])
        is_comparable &= 0 < jump["previous_time_us"] < newest["time_us"]
        if is_comparable and abs(newest["value"] - jump["previous_value"]) > newest["jump_limit"]:
            last_jump = arrays.last_jumps[sensor]
            last_jump["time_us"], last_jump["previous_value"] = newest["time_us"], jump["previous_value"]
            jumps[count] = jumps[index]
            count += 1
    step_count = breaker_count = 0
    outliers = arrays.outliers[gateway]
    for index in range(count):
        sensor = jumps[index]["sensor_index"]
        if arrays.is_breaker[sensor] or _is_confirmed(arrays, sensor, outliers["scatter_count"] < 1):
            jumps[step_count] = jumps[index]
            step_count += 1
            breaker_count += arrays.is_breaker[sensor]
    outliers["count"] += count - step_count
    return step_count if breaker_count or step_count > outliers["count"] else 0


@compile_leaf_kernel
def _find_step_time_us(arrays: _Arrays, payload: ByteArray, offset: int, steps: RecordArray) -> int:
    """Return the event time of the batch's first reading that shows the new value of one of `steps`."""
    header = payload[offset : offset + HEADER_SIZE].view(HEADER_DTYPE)[0]
    first_sensor, first_us = arrays.gateway_sensor_start[header["gateway_index"]], MAX_EVENT_TIME_US
    for step in steps:
        first_us = min(first_us, arrays.newest[step["sensor_index"]]["time_us"])
    for reading in arrays.readings[: decode_readings(payload, offset, arrays.readings)]:
        sensor, time_us = first_sensor + reading["wire_index"], header["base_time_us"] + (reading["stamp"] >> 8)
        newest = arrays.newest[sensor]
        if (
            time_us < first_us
            and arrays.last_jumps[sensor]["time_us"] == newest["time_us"]
            and reading["stamp"] & 0xFF == 0
        ):
            for step in steps:
                # In a burst of noise, an earlier reading often lies halfway, but rarely near the new value.
                distance = abs(reading["value"] - step["previous_value"])
                is_new = distance > max(abs(reading["value"] - newest["value"]) / AGREEMENT_SHARE, newest["jump_limit"])
                if step["sensor_index"] == sensor and time_us > step["previous_time_us"] and is_new:
                    first_us = time_us
    return int(first_us)


@compile_leaf_kernel
def _detect_steps(arrays: _Arrays, slots: RecordArray, payload: ByteArray, min_time_us: int) -> None:
    offset, readings, jumps, bounds_us = 0, arrays.readings, arrays.jumps, arrays.step_bounds_us
    while offset < len(payload):
        header = payload[offset : offset + HEADER_SIZE].view(HEADER_DTYPE)[0]
        gateway, base_us = header["gateway_index"], header["base_time_us"]
        start, end = get_prefetch_range(payload, offset + header["size"], arrays.gateway_sensor_start)
        prefetch_rows(arrays.newest, start, end)
        report = arrays.reports[gateway]
        if header["reported_until_us"] > report["until_us"] and has_valid_claim(header):
            if 0 < report["until_us"] < header["reported_until_us"] - MAX_READING_AGE_US:
                report["returned_at_us"] = header["reported_until_us"]
            report["until_us"] = header["reported_until_us"]
        if header["newest_offset_us"] >= 0 and base_us + header["newest_offset_us"] >= min_time_us:
            first_sensor, jump_count, scatter_count = arrays.gateway_sensor_start[gateway], 0, 0
            sensors, is_breaker = arrays.newest[first_sensor:], arrays.is_breaker[first_sensor:]
            for index in range(np.uint64(decode_last_readings(payload, offset, is_breaker, readings))):
                reading = readings[index]
                newest, time_us = sensors[reading["wire_index"]], base_us + (reading["stamp"] >> 8)
                if (time_us > newest["time_us"]) & (reading["stamp"] & 0xFF == 0):
                    difference = abs(reading["value"] - newest["value"])
                    scatter_count += (difference > AGREEMENT_SHARE * newest["jump_limit"]) & (newest["time_us"] != 0)
                    if (difference > newest["jump_limit"]) | (newest["time_us"] == 0):
                        jump = jumps[jump_count]
                        jump["previous_time_us"], jump["previous_value"] = newest["time_us"], newest["value"]
                        jump["sensor_index"] = first_sensor + reading["wire_index"]
                        jump_count += 1
                    newest["time_us"], newest["value"] = time_us, reading["value"]
            outliers = arrays.outliers[gateway]
            decay = np.exp(-abs(base_us - outliers["time_us"]) / OUTLIER_DECAY_US)
            outliers["time_us"], outliers["count"] = base_us, decay * outliers["count"]
            outliers["scatter_count"] *= decay
            step_count = _select_steps(arrays, slots, gateway, jumps[:jump_count]) if jump_count else 0
            outliers["scatter_count"] += scatter_count
            if step_count:
                step_us = _find_step_time_us(arrays, payload, offset, jumps[: min(step_count, MAX_TIMED_STEP_COUNT)])
                bounds_us[0], bounds_us[1] = min(bounds_us[0], step_us), max(bounds_us[1], step_us)
        offset += header["size"]


class StepDetector:
    """A reading *jumps* if it is far from its sensor's previous one. Jumps that confirm each other are a step."""

    def __init__(self, layout: TableLayout) -> None:
        groups, sensor_count = layout.quantity_groups, len(layout.is_breaker)
        newest = np.zeros(sensor_count, _NEWEST_DTYPE)
        sigma: FloatArray = groups.members["weight"] ** -0.5 / np.abs(groups.members["scale"])
        newest["jump_limit"][groups.members["sensor_index"]] = JUMP_SIGMAS * sigma
        self._arrays = _Arrays(
            newest,
            np.zeros(sensor_count, _LAST_JUMP_DTYPE),
            layout.timing,
            np.zeros(len(layout.gateway_area), _OUTLIER_DTYPE),
            np.zeros(len(layout.gateway_area), _REPORT_DTYPE),
            layout.gateway_sensor_start,
            layout.is_breaker,
            layout.is_on_change,
            layout.sensor_target_index,
            groups.start,
            groups.end,
            groups.members,
            create_scratch(),
            np.zeros(MAX_READING_COUNT, _JUMP_DTYPE),
            np.array([MAX_EVENT_TIME_US, 0], np.int64),
        )

    def add_entry(self, payload: bytes, slots: RecordArray, min_time_us: int) -> None:
        """Examine the translated batches that reach `min_time_us`. `slots` are those of a table that has them too."""
        if not is_override(payload):
            self.add_batches(np.frombuffer(payload, np.uint8), slots, min_time_us)

    def add_batches(self, batches: ByteArray, slots: RecordArray, min_time_us: int) -> None:
        _detect_steps(self._arrays, slots, batches, min_time_us)

    def forget_reports(self) -> None:
        """Call this after batches were not examined, or every gateway would seem to have had an outage."""
        self._arrays.reports[:] = 0

    def take_step_times_us(self) -> list[int]:
        """Return the event times of the earliest and the latest step since the previous call, if there was one."""
        first_us, last_us = self._arrays.step_bounds_us.tolist()
        self._arrays.step_bounds_us[:] = MAX_EVENT_TIME_US, 0
        return sorted({first_us, last_us}) if last_us else []
