"""The packed form in which a log node stores and replicates a validated batch. See journal/packed-batches.md.

A packed batch has the ordinary header, with PACKED_FORMAT_VERSION and its own size, so a reader can skip it or decode
it alone. It holds the same valid readings in another order. Its body is PREFIX_DTYPE, a stream of bit fields (least
significant bit first), and PADDING_SIZE bytes. The stream has the single readings, and then the runs:

    key     wire index, event time offset and quality, with the widths in the prefix
    single  key, 32 bits of the value
    run     key of the newest reading, count, value width (6 bits), step width (5 bits), lowest step, lowest value
            bits (32 bits), and then for each reading, newest first: value bits and step, each less the lowest

A run is readings of one sensor with one quality and distinct event times. A step is the time to the next older one.
"""

from typing import Any

import numpy as np
from numba.cpython.unsafe.numbers import leading_zeros

from gridtwin.arrays import BoolArray, ByteArray, IndexArray, RecordArray
from gridtwin.intrinsics import load_word, store_word
from gridtwin.jit import compile_kernel, compile_leaf_kernel
from gridtwin.protocol.batch import (
    BATCH_MESSAGE_TYPE,
    FORMAT_VERSION,
    HEADER_DTYPE,
    HEADER_SIZE,
    MAX_BATCH_SIZE,
    MAX_OFFSET_US,
    MAX_READING_COUNT,
    READING_DTYPE,
    READING_SIZE,
)

PACKED_FORMAT_VERSION = 2
MIN_RUN_COUNT = 4
PREFIX_DTYPE = np.dtype([("single_count", "<u4"), ("index_width", "u1"), ("time_width", "u1"), ("quality_width", "u1")])
PADDING_SIZE = 7
"""A field is read with one load of 8 bytes."""

_to_int64: Any = np.int64
"""Numba's `int` keeps an unsigned type, and mixing that with a signed one gives a float."""
_PREFIX_SIZE = PREFIX_DTYPE.itemsize
_STREAM_OFFSET = HEADER_SIZE + _PREFIX_SIZE
_WORD_READING_DTYPE = np.dtype([("wire_index", "<u2"), ("value", "<u4"), ("stamp", "<u4")])
"""READING_DTYPE with the bits of the value."""
_NO_SENSORS = np.zeros(0, np.bool_)


@compile_leaf_kernel
def _get_width(number: int) -> int:
    return int(64 - leading_zeros(_to_int64(number)))


@compile_leaf_kernel
def _read_field(data: ByteArray, position: int, width: int) -> int:
    """`position` is in bits, and `width` is at most 56."""
    return int(load_word(data, position >> 3) >> (position & 7) & (1 << width) - 1)


@compile_leaf_kernel
def _write_field(data: ByteArray, position: int, carry: int, field: int, width: int) -> tuple[int, int]:
    """`carry` is the bits of the incomplete byte at `position`. Returns both for the next field."""
    word = carry | field << (position & 7)
    store_word(data, position >> 3, word)
    return position + width, word >> ((position & 7) + width & ~7)


@compile_leaf_kernel
def _get_key(reading: Any, index_width: int, time_width: int) -> int:
    stamp = _to_int64(reading["stamp"])
    return int(((stamp & 0xFF) << time_width | stamp >> 8) << index_width | _to_int64(reading["wire_index"]))


@compile_leaf_kernel
def _sort_by_sensor(readings: RecordArray, sensor_count: int, next_row: IndexArray, output: RecordArray) -> None:
    next_row[: sensor_count + 1] = 0
    for row in range(len(readings)):
        next_row[np.uint64(readings[row]["wire_index"] + 1)] += 1
    for sensor in range(sensor_count):
        next_row[sensor + 1] += next_row[sensor]
    for row in range(len(readings)):
        reading = readings[row]
        target = output[np.uint64(next_row[reading["wire_index"]])]
        next_row[reading["wire_index"]] += 1
        target["wire_index"], target["value"], target["stamp"] = (
            reading["wire_index"],
            reading["value"],
            reading["stamp"],
        )


@compile_leaf_kernel
def _find_runs(readings: RecordArray, starts: IndexArray) -> tuple[int, int, int]:
    """Write the first row of each run of any length, and the end. Returns their count, and the OR of two columns."""
    count = index_bits = stamp_bits = previous_stamp = 0
    previous_series = -1
    for row in range(len(readings)):
        wire_index, stamp = _to_int64(readings[row]["wire_index"]), _to_int64(readings[row]["stamp"])
        series = wire_index << 8 | stamp & 0xFF
        starts[np.uint64(count)] = row
        count += (series != previous_series) | (stamp <= previous_stamp)
        previous_series, previous_stamp = series, stamp
        index_bits |= wire_index
        stamp_bits |= stamp
    starts[count] = len(readings)
    return count, index_bits, stamp_bits


@compile_leaf_kernel
def _write_run(
    run: RecordArray, key: int, key_width: int, count_width: int, time_width: int, data: ByteArray, at: tuple[int, int]
) -> tuple[int, int]:
    low_value = high_value = _to_int64(run[0]["value"])
    low_step, high_step = MAX_OFFSET_US, 0
    for row in range(1, len(run)):
        reading, older = run[np.uint64(row)], run[np.uint64(row - 1)]
        value, step = _to_int64(reading["value"]), (_to_int64(reading["stamp"]) - _to_int64(older["stamp"])) >> 8
        low_value, high_value = min(low_value, value), max(high_value, value)
        low_step, high_step = min(low_step, step), max(high_step, step)
    value_width, step_width = _get_width(high_value - low_value), _get_width(high_step - low_step)
    at = _write_field(data, at[0], at[1], key, key_width)
    shape = (low_step << 11 | step_width << 6 | value_width) << count_width | len(run)
    at = _write_field(data, at[0], at[1], shape, count_width + 11 + time_width)
    at = _write_field(data, at[0], at[1], low_value, 32)
    for row in range(len(run) - 1, 0, -1):
        reading, older = run[np.uint64(row)], run[np.uint64(row - 1)]
        step = (_to_int64(reading["stamp"]) - _to_int64(older["stamp"])) >> 8
        field = (step - low_step) << value_width | _to_int64(reading["value"]) - low_value
        at = _write_field(data, at[0], at[1], field, value_width + step_width)
    return _write_field(data, at[0], at[1], _to_int64(run[0]["value"]) - low_value, value_width + step_width)


@compile_leaf_kernel
def _pack_readings(readings: RecordArray, output: ByteArray, scratch: RecordArray, rows: IndexArray) -> int:
    """Write the body of the batch that starts `output`, and return the size of the batch."""
    starts, singles, runs = rows[0], rows[1], rows[2]
    start_count, index_bits, stamp_bits = _find_runs(readings, starts)
    if 4 * start_count > 3 * len(readings) and len(readings) >= MIN_RUN_COUNT * (index_bits + 1) // 2:
        _sort_by_sensor(readings, index_bits + 1, singles, scratch)
        readings = scratch[: len(readings)]
        start_count = _find_runs(readings, starts)[0]
    # The length of a run is unpredictable, so the runs are divided without a branch.
    single_count = run_count = 0
    for index in range(start_count):
        start = starts[np.uint64(index)]
        count = starts[np.uint64(index + 1)] - start
        for row in range(MIN_RUN_COUNT - 1):
            singles[np.uint64(single_count + row)] = start + row
        runs[np.uint64(run_count)] = index
        single_count += count * (count < MIN_RUN_COUNT)
        run_count += count >= MIN_RUN_COUNT

    index_width, time_width = _get_width(index_bits), _get_width(stamp_bits >> 8)
    quality_width, count_width = _get_width(stamp_bits & 0xFF), _get_width(len(readings))
    key_width = index_width + time_width + quality_width
    prefix = output[HEADER_SIZE:_STREAM_OFFSET].view(PREFIX_DTYPE)[0]
    prefix["single_count"], prefix["quality_width"] = single_count, quality_width
    prefix["index_width"], prefix["time_width"] = index_width, time_width
    at = 8 * _STREAM_OFFSET, 0
    for index in range(single_count):
        reading = readings[np.uint64(singles[np.uint64(index)])]
        at = _write_field(output, at[0], at[1], _get_key(reading, index_width, time_width), key_width)
        at = _write_field(output, at[0], at[1], _to_int64(reading["value"]), 32)
    for index in range(run_count):
        run = readings[starts[runs[index]] : starts[runs[index] + 1]]
        key = _get_key(run[-1], index_width, time_width)
        at = _write_run(run, key, key_width, count_width, time_width, output, at)
    size = (at[0] + 7) >> 3
    store_word(output, size, 0)
    return size + PADDING_SIZE


@compile_leaf_kernel
def _copy_bytes(source: ByteArray, target: ByteArray) -> None:
    for index in range(np.uint64(len(source))):
        target[index] = source[index]


@compile_leaf_kernel
def _pack_batches(
    payload: ByteArray, offsets: IndexArray, output: ByteArray, scratch: RecordArray, rows: IndexArray
) -> int:
    end = 0
    for offset in offsets:
        header = payload[offset : offset + HEADER_SIZE].view(HEADER_DTYPE)[0]
        plain_size, target = HEADER_SIZE + header["reading_count"] * READING_SIZE, output[end:]
        readings = payload[offset + HEADER_SIZE : offset + plain_size].view(_WORD_READING_DTYPE)
        size = min(_pack_readings(readings, target, scratch, rows), plain_size)
        _copy_bytes(payload[offset : offset + (HEADER_SIZE if size < plain_size else size)], target)
        header = target[:HEADER_SIZE].view(HEADER_DTYPE)[0]
        header["size"] = size
        header["format_version"] = PACKED_FORMAT_VERSION if size < plain_size else FORMAT_VERSION
        end += size
    return end


class BatchPacker:
    """Holds the buffers of one thread."""

    def __init__(self) -> None:
        self._output = np.empty(0, np.uint8)
        self._scratch = np.empty(MAX_READING_COUNT, _WORD_READING_DTYPE)
        self._rows = np.empty((3, MAX_READING_COUNT + MIN_RUN_COUNT), np.int32)

    def pack_batches(self, payload: bytearray, offsets: IndexArray) -> bytes:
        """Return an entry of the validated batches at `offsets`. A batch that would not shrink keeps its form."""
        if len(self._output) < len(payload) + MAX_BATCH_SIZE:  # An attempt can be up to a fifth larger than its batch.
            self._output = np.empty(len(payload) + 2 * MAX_BATCH_SIZE, np.uint8)
        size = _pack_batches(np.frombuffer(payload, np.uint8), offsets, self._output, self._scratch, self._rows)
        return self._output[:size].tobytes()


@compile_leaf_kernel
def _decode_body(batch: ByteArray, until_us: int, is_breaker: BoolArray, output: RecordArray) -> int:
    reading_count = batch[:HEADER_SIZE].view(HEADER_DTYPE)[0]["reading_count"]
    prefix = batch[HEADER_SIZE:_STREAM_OFFSET].view(PREFIX_DTYPE)[0]
    index_width, time_width = _to_int64(prefix["index_width"]), _to_int64(prefix["time_width"])
    key_width, count_width = index_width + time_width + prefix["quality_width"], _get_width(reading_count)
    index_mask, time_mask = (1 << index_width) - 1, (1 << time_width) - 1
    position, count = 8 * _STREAM_OFFSET, _to_int64(prefix["single_count"])
    for row in range(np.uint64(count)):
        key, reading = _read_field(batch, position, key_width), output[row]
        reading["wire_index"], reading["value"] = key & index_mask, _read_field(batch, position + key_width, 32)
        reading["stamp"] = (key >> index_width & time_mask) << 8 | key >> index_width + time_width
        position += key_width + 32
    remaining_count = reading_count - count
    while remaining_count > 0:
        key = _read_field(batch, position, key_width)
        shape = _read_field(batch, position + key_width, count_width + 11 + time_width)
        position += key_width + count_width + 11 + time_width + 32
        low_value = _read_field(batch, position - 32, 32)
        run_count, shape = shape & (1 << count_width) - 1, shape >> count_width
        value_width, width, low_step = shape & 63, (shape & 63) + (shape >> 6 & 31), shape >> 11
        wire_index, time_us, quality = key & index_mask, key >> index_width & time_mask, key >> index_width + time_width
        needs_all = len(is_breaker) == 0 or is_breaker[wire_index]
        for row in range(run_count):
            field, reading = _read_field(batch, position + row * width, width), output[np.uint64(count)]
            reading["wire_index"], reading["stamp"] = wire_index, time_us << 8 | quality
            reading["value"] = low_value + (field & (1 << value_width) - 1)
            count += time_us <= until_us
            if time_us <= until_us and not needs_all:
                break
            time_us -= low_step + (field >> value_width)
        position += run_count * width
        remaining_count -= run_count
    return int(count)


def create_scratch() -> RecordArray:
    """Return the space into which one batch is decoded."""
    return np.empty(MAX_READING_COUNT, READING_DTYPE)


@compile_leaf_kernel
def decode_newest_readings(
    payload: ByteArray, offset: int, until_us: int, is_breaker: BoolArray, scratch: RecordArray
) -> int:
    """Like `decode_readings`, but it can omit those after the offset `until_us`, and any that a newer one replaces.

    `is_breaker` is by wire index; a breaker's readings do not replace each other. If it is empty, none do.
    """
    header = payload[offset : offset + HEADER_SIZE].view(HEADER_DTYPE)[0]
    batch = payload[offset : offset + header["size"]]
    if header["format_version"] == PACKED_FORMAT_VERSION:
        return _decode_body(batch, until_us, is_breaker, scratch.view(_WORD_READING_DTYPE))
    _copy_bytes(batch[HEADER_SIZE : HEADER_SIZE + header["reading_count"] * READING_SIZE], scratch.view(np.uint8))
    return int(header["reading_count"])


@compile_leaf_kernel
def decode_readings(payload: ByteArray, offset: int, scratch: RecordArray) -> int:
    """Write the valid readings of the batch at `offset`, in either form, to `scratch`, and return their count."""
    return decode_newest_readings(payload, offset, MAX_OFFSET_US, _NO_SENSORS, scratch)


@compile_leaf_kernel
def count_readings(payload: ByteArray) -> int:
    """Return the number of valid readings in a sequence of stored batches."""
    count = offset = 0
    while offset < len(payload):
        header = payload[offset : offset + HEADER_SIZE].view(HEADER_DTYPE)[0]
        count += header["reading_count"]
        offset += header["size"]
    return count


@compile_kernel
def _unpack_batches(payload: ByteArray) -> ByteArray:
    """Returns an empty array if no batch is packed."""
    offset = size = 0
    is_packed = False
    while offset + HEADER_SIZE <= len(payload):
        header = payload[offset : offset + HEADER_SIZE].view(HEADER_DTYPE)[0]
        if header["message_type"] != BATCH_MESSAGE_TYPE or header["size"] < HEADER_SIZE:
            break
        is_packed |= header["format_version"] == PACKED_FORMAT_VERSION
        offset += header["size"]
        size += HEADER_SIZE + header["reading_count"] * READING_SIZE
    output = np.empty(size if is_packed and offset == len(payload) else 0, np.uint8)
    offset = start = 0
    while start < len(output):
        _copy_bytes(payload[offset : offset + HEADER_SIZE], output[start:])
        header = output[start : start + HEADER_SIZE].view(HEADER_DTYPE)[0]
        size = HEADER_SIZE + header["reading_count"] * READING_SIZE
        decode_readings(payload, offset, output[start + HEADER_SIZE : start + size].view(READING_DTYPE))
        offset += header["size"]
        header["size"], header["format_version"] = size, FORMAT_VERSION
        start += size
    return output


def unpack_payload(payload: bytes) -> bytes:
    """Return the entry with every batch in the form of the wire. Any other payload is returned unchanged."""
    return _unpack_batches(np.frombuffer(payload, np.uint8)).tobytes() or payload
