"""Kernels that convert between batches and columns of readings.

Batches are ordered by gateway and then by their newest event time. A reading's expected batch is its gateway's first
one that is not older than the reading. Only the distance from that batch is stored, and it is usually 0.
"""

import numpy as np

from gridtwin.arrays import ByteArray, IndexArray, Int64Array, RecordArray
from gridtwin.jit import compile_kernel
from gridtwin.protocol.batch import (
    BATCH_MESSAGE_TYPE,
    FORMAT_VERSION,
    HEADER_DTYPE,
    HEADER_SIZE,
    READING_DTYPE,
    READING_SIZE,
)


@compile_kernel
def find_batches(payload: ByteArray, gateway_sensor_start: IndexArray, offsets: Int64Array) -> int:
    """Write the offset of each batch and return their count, or -1 if `payload` is not a sequence of valid batches."""
    count = offset = 0
    while offset < len(payload):
        if len(payload) - offset < HEADER_SIZE:
            return -1
        header = payload[offset : offset + HEADER_SIZE].view(HEADER_DTYPE)[0]
        used_size, gateway = HEADER_SIZE + header["reading_count"] * READING_SIZE, header["gateway_index"]
        if (
            header["message_type"] != BATCH_MESSAGE_TYPE
            or header["format_version"] != FORMAT_VERSION
            or not used_size <= header["size"] <= len(payload) - offset
            or gateway >= len(gateway_sensor_start) - 1
        ):
            return -1
        sensor_count = gateway_sensor_start[gateway + 1] - gateway_sensor_start[gateway]
        for reading in payload[offset + HEADER_SIZE : offset + used_size].view(READING_DTYPE):
            if reading["wire_index"] >= sensor_count:
                return -1
        offsets[count] = offset
        count += 1
        offset += header["size"]
    return count


@compile_kernel
def _find_expected_batch(newest_time_us: Int64Array, time_us: int, hint: int) -> int:
    low, high = 0, len(newest_time_us) - 1
    if newest_time_us[hint] < time_us:
        low = min(hint + 1, high)
        high = low if newest_time_us[low] >= time_us else high
    elif hint == 0 or newest_time_us[hint - 1] < time_us:
        low = high = hint
    while low < high:
        middle = (low + high) >> 1
        if newest_time_us[middle] < time_us:
            low = middle + 1
        else:
            high = middle
    return low


@compile_kernel
def gather_readings(
    data: ByteArray,
    body_offset: Int64Array,
    reading_count: Int64Array,
    base_time_us: Int64Array,
    newest_time_us: Int64Array,
    wire_index: RecordArray,
    event_time_us: Int64Array,
    value: RecordArray,
    quality: ByteArray,
    batch_distance: IndexArray,
) -> None:
    """Write the readings of one gateway's batches to the five columns, ordered by sensor and event time."""
    next_row = np.zeros(1 << 16 | 1, np.int32)
    sensor_count = 0
    for batch in range(len(body_offset)):
        body = data[body_offset[batch] : body_offset[batch] + reading_count[batch] * READING_SIZE]
        for reading in body.view(READING_DTYPE):
            next_row[reading["wire_index"] + 1] += 1
            sensor_count = max(sensor_count, reading["wire_index"] + 1)
    for sensor in range(sensor_count):
        next_row[sensor + 1] += next_row[sensor]
    for batch in range(len(body_offset)):
        body = data[body_offset[batch] : body_offset[batch] + reading_count[batch] * READING_SIZE]
        expected = batch
        for reading in body.view(READING_DTYPE):
            row = next_row[reading["wire_index"]]
            next_row[reading["wire_index"]] += 1
            wire_index[row] = reading["wire_index"]
            event_time_us[row] = base_time_us[batch] + (reading["stamp"] >> 8)
            value[row] = reading["value"]
            quality[row] = reading["stamp"] & 0xFF
            expected = _find_expected_batch(newest_time_us, event_time_us[row], expected)
            batch_distance[row] = batch - expected
    start = 0
    for end in next_row[:sensor_count]:
        is_sorted = True
        for row in range(start + 1, end):
            is_sorted &= event_time_us[row - 1] <= event_time_us[row]
        if not is_sorted:
            order = start + np.argsort(event_time_us[start:end], kind="mergesort")
            event_time_us[start:end] = event_time_us[order]
            value[start:end] = value[order]
            quality[start:end] = quality[order]
            batch_distance[start:end] = batch_distance[order]
        start = end


@compile_kernel
def locate_batches(
    event_time_us: Int64Array,
    batch_distance: IndexArray,
    gateway_rows: IndexArray,
    gateway_starts: Int64Array,
    newest_time_us: Int64Array,
) -> IndexArray:
    """Return each row's batch. `gateway_rows` is that of RowGroup, and the last two arrays are those of Batches."""
    batches = np.empty(len(event_time_us), np.int32)
    start = 0
    for position, end in gateway_rows:
        first_batch = gateway_starts[position]
        gateway_times_us = newest_time_us[first_batch : gateway_starts[position + 1]]
        expected = 0
        for row in range(start, end):
            expected = _find_expected_batch(gateway_times_us, event_time_us[row], expected)
            batches[row] = first_batch + expected + batch_distance[row]
        start = end
    return batches


@compile_kernel
def find_rows(
    wire_index: RecordArray,
    event_time_us: Int64Array,
    gateway_rows: IndexArray,
    start_us: int,
    end_us: int,
    is_newest_only: bool,
) -> Int64Array:
    """Return the rows in an inclusive range of event time, or those of them that have their sensor's newest time."""
    rows = np.empty(len(wire_index), np.int64)
    count = start = 0
    for end in gateway_rows[:, 1]:
        sensor_start, previous_sensor, previous_us = count, -1, 0
        for row in range(start, end):
            if start_us <= event_time_us[row] <= end_us:
                sensor_start = sensor_start if wire_index[row] == previous_sensor else count
                count = sensor_start if is_newest_only and event_time_us[row] != previous_us else count
                previous_sensor, previous_us = int(np.int64(wire_index[row])), event_time_us[row]
                rows[np.uint64(count)] = row
                count += 1
        start = end
    return rows[:count]


def view_readings(data: ByteArray) -> RecordArray:
    """Return an array whose item i is the READING_DTYPE row at byte offset i. A view per row costs 40 ns in Numba."""
    return np.ndarray(len(data) - READING_SIZE, READING_DTYPE, data, strides=(1,))


@compile_kernel
def scatter_readings(
    wire_index: RecordArray,
    event_time_us: Int64Array,
    value: RecordArray,
    quality: ByteArray,
    row_batches: IndexArray,
    base_time_us: Int64Array,
    body_offset: Int64Array,
    reading_at: RecordArray,
) -> None:
    """The inverse of `gather_readings`, for the batches whose `body_offset` is not negative. It advances those.

    `reading_at` is the output, from `view_readings`.
    """
    for row in range(len(wire_index)):
        batch = np.uint64(row_batches[row])
        offset = body_offset[batch]
        if offset >= 0:
            reading = reading_at[offset]
            reading["wire_index"] = wire_index[row]
            reading["value"] = value[row]
            reading["stamp"] = (event_time_us[row] - base_time_us[batch]) << 8 | quality[row]
            body_offset[batch] = offset + READING_SIZE


@compile_kernel
def _add_to_hash(state: np.uint64, number: int | np.integer) -> np.uint64:
    state = (state ^ np.uint64(number)) * np.uint64(0x9E3779B97F4A7C15)
    return state ^ (state >> np.uint64(29))


@compile_kernel
def hash_batches(payload: ByteArray) -> np.uint64:
    """Return a hash of all that readers use in `payload`, whatever the order of its batches and their readings."""
    total = np.uint64(0)
    offset = 0
    while offset < len(payload):
        header = payload[offset : offset + HEADER_SIZE].view(HEADER_DTYPE)[0]
        state = np.uint64(1)
        for number in (
            np.int64(header["flags"]),
            np.int64(header["reading_count"]),
            np.int64(header["gateway_index"]),
            np.int64(header["newest_offset_us"]),
            header["base_time_us"],
            header["reported_from_us"],
            header["reported_until_us"],
        ):
            state = _add_to_hash(state, number)
        total += state
        start = offset + HEADER_SIZE
        for reading in payload[start : start + header["reading_count"] * READING_SIZE].view(READING_DTYPE):
            identity = np.int64(reading["stamp"]) << 16 | reading["wire_index"]
            total += _add_to_hash(_add_to_hash(state, identity), np.float32(reading["value"]).view(np.uint32))
        offset += header["size"]
    return total
