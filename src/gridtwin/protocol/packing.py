"""The packed form in which a log node stores and replicates a validated batch. See journal/packed-batches.md.

A packed batch has the ordinary header, with PACKED_FORMAT_VERSION and its own size, so a reader can skip it or decode
it alone. It holds the same valid readings in another order. Its body is two bytes, the widths of a time and of a
quality, and then a stream of bit fields with one run after another. A run is readings of one sensor with one quality
and distinct event times, newest first. A step is the time to the next older one. Values are subtracted as 32-bit
integers.

    every run   index into _VALUE_WIDTHS (3 bits)
                wire index less the previous run's (Elias gamma), or 7 zeros and the wire index (16 bits)
                count (Elias gamma), newest event time offset, quality, newest value less the previous run's
    count > 1   value width (6 bits), lowest step (as wide as the newest offset allows)
    count > 2   step width (5 bits)
    each older reading: value less the newest, step less the lowest
"""

import numpy as np
from numba.cpython.unsafe.numbers import trailing_zeros

from gridtwin.arrays import BoolArray, ByteArray, IndexArray, RecordArray
from gridtwin.intrinsics import store_word
from gridtwin.jit import compile_inline_kernel, compile_kernel, compile_leaf_kernel
from gridtwin.protocol import packing_v2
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
from gridtwin.protocol.bit_fields import PADDING_SIZE, get_width, read_field, to_int64, write_field

PACKED_FORMAT_VERSION = 3

_STREAM_OFFSET = HEADER_SIZE + 2
_VALUE_WIDTHS = int.from_bytes(bytes([0, 17, 19, 21, 23, 25, 27, 32]), "little")
"""Adjacent sensors often measure the same quantity, and then differ only by their noise."""
_ESCAPE_WIDTH = 7
_RUN_ROW_MASK = (1 << 14) - 1
"""A run ends at each multiple of 2**14 rows, so that its first three fields fit in 56 bits."""
_WORD_READING_DTYPE = np.dtype([("wire_index", "<u2"), ("value", "<u4"), ("stamp", "<u4")])
"""READING_DTYPE with the bits of the value."""
_NO_SENSORS = np.zeros(0, np.bool_)


@compile_inline_kernel
def _subtract_values(value: int, reference: int) -> int:
    return int((to_int64(value) - reference) << 32 >> 32)


@compile_inline_kernel
def _get_signed_width(low: int, high: int) -> int:
    """Return the bits that two's complement needs for the range, which is none if both are 0."""
    return get_width(low ^ low >> 63 | high ^ high >> 63) + ((low | high) != 0)


@compile_inline_kernel
def _add_signed_field(reference: int, field: int, width: int) -> int:
    sign = 1 << width >> 1
    return reference + (field & (1 << width) - 1 ^ sign) - sign & 0xFFFFFFFF


@compile_inline_kernel
def _encode_gamma(number: int) -> tuple[int, int]:
    """Return the field and its width: n zeros, a one, and the n bits below the highest one of `number`."""
    width = get_width(number) - 1
    return ((number ^ 1 << width) << 1 | 1) << width, 2 * width + 1


@compile_inline_kernel
def _decode_gamma(word: int, zero_count: int) -> int:
    return word >> zero_count + 1 & (1 << zero_count) - 1 | 1 << zero_count


@compile_inline_kernel
def _get_low_step_width(newest_us: int, count: int) -> int:
    """The steps of a run add up to at most `newest_us`."""
    return get_width(newest_us) - get_width(count - 1) + 1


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
    """Write the first row of each run, and the end. Returns their count, and the OR of two columns."""
    count = index_bits = stamp_bits = previous_stamp = 0
    previous_series = -1
    for row in range(len(readings)):
        wire_index, stamp = to_int64(readings[row]["wire_index"]), to_int64(readings[row]["stamp"])
        series = wire_index << 8 | stamp & 0xFF
        starts[np.uint64(count)] = row
        count += (series != previous_series) | (stamp <= previous_stamp) | (row & _RUN_ROW_MASK == 0)
        previous_series, previous_stamp = series, stamp
        index_bits |= wire_index
        stamp_bits |= stamp
    starts[count] = len(readings)
    return count, index_bits, stamp_bits


@compile_inline_kernel
def _write_older_readings(run: RecordArray, data: ByteArray, at: tuple[int, int]) -> tuple[int, int]:
    newest_value, newest_us = to_int64(run[-1]["value"]), to_int64(run[-1]["stamp"]) >> 8
    low_value = high_value = high_step = 0
    low_step = MAX_OFFSET_US
    for row in range(len(run) - 1):
        reading, newer = run[np.uint64(row)], run[np.uint64(row + 1)]
        value = _subtract_values(reading["value"], newest_value)
        step = (to_int64(newer["stamp"]) - to_int64(reading["stamp"])) >> 8
        low_value, high_value = min(low_value, value), max(high_value, value)
        low_step, high_step = min(low_step, step), max(high_step, step)
    value_width, step_width = _get_signed_width(low_value, high_value), get_width(high_step - low_step)
    shape_width = 6 + _get_low_step_width(newest_us, len(run))
    shape = step_width << shape_width | low_step << 6 | value_width
    at = write_field(data, at[0], at[1], shape, shape_width + 5 * (len(run) > 2))
    for row in range(len(run) - 2, -1, -1):
        reading, newer = run[np.uint64(row)], run[np.uint64(row + 1)]
        step = (to_int64(newer["stamp"]) - to_int64(reading["stamp"])) >> 8
        field = (step - low_step) << value_width | to_int64(reading["value"]) - newest_value & (1 << value_width) - 1
        at = write_field(data, at[0], at[1], field, value_width + step_width)
    return at


@compile_leaf_kernel
def _pack_readings(readings: RecordArray, output: ByteArray, scratch: RecordArray, starts: IndexArray) -> int:
    """Write the body of the batch that starts `output`, and return the size of the batch."""
    run_count, index_bits, stamp_bits = _find_runs(readings, starts)
    if 4 * run_count > 3 * len(readings) and len(readings) >= 2 * (index_bits + 1):
        _sort_by_sensor(readings, index_bits + 1, starts, scratch)
        readings = scratch[: len(readings)]
        run_count = _find_runs(readings, starts)[0]
    time_width, quality_width = get_width(stamp_bits >> 8), get_width(stamp_bits & 0xFF)
    output[HEADER_SIZE], output[HEADER_SIZE + 1] = time_width, quality_width
    at, previous_index, previous_value = (8 * _STREAM_OFFSET, 0), -1, 0
    for run in range(run_count):
        start, end = to_int64(starts[np.uint64(run)]), to_int64(starts[np.uint64(run + 1)])
        newest = readings[np.uint64(end - 1)]
        wire_index, stamp, value = to_int64(newest["wire_index"]), to_int64(newest["stamp"]), to_int64(newest["value"])
        difference = _subtract_values(value, previous_value)
        width_index = min(max((_get_signed_width(difference, 0) - 14) >> 1, to_int64(difference != 0)), 7)
        value_width = _VALUE_WIDTHS >> 8 * width_index & 0xFF
        index_field, index_width = wire_index << _ESCAPE_WIDTH, _ESCAPE_WIDTH + 16
        if 0 < wire_index - previous_index < 1 << _ESCAPE_WIDTH:
            index_field, index_width = _encode_gamma(wire_index - previous_index)
        count_field, count_width = _encode_gamma(end - start)
        field = (count_field << index_width | index_field) << 3 | width_index
        at = write_field(output, at[0], at[1], field, 3 + index_width + count_width)
        at = write_field(output, at[0], at[1], (stamp & 0xFF) << time_width | stamp >> 8, time_width + quality_width)
        at = write_field(output, at[0], at[1], difference & (1 << value_width) - 1, value_width)
        if end - start > 1:
            at = _write_older_readings(readings[start:end], output, at)
        previous_index, previous_value = wire_index, value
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


@compile_leaf_kernel
def _find_offsets(payload: ByteArray, offsets: IndexArray) -> int:
    count = offset = 0
    while offset < len(payload):
        offsets[count] = offset
        offset += payload[offset : offset + HEADER_SIZE].view(HEADER_DTYPE)[0]["size"]
        count += 1
    return count


def list_batch_offsets(payload: bytes | ByteArray) -> IndexArray:
    data, offsets = np.frombuffer(payload, np.uint8).view(), np.empty(len(payload) // HEADER_SIZE, np.int32)
    data.flags.writeable = False  # One signature for both.
    return offsets[: _find_offsets(data, offsets)]


class BatchPacker:
    """Holds the buffers of one thread."""

    def __init__(self) -> None:
        self._output = np.empty(0, np.uint8)
        self._scratch = np.empty(MAX_READING_COUNT, _WORD_READING_DTYPE)
        self._rows = np.empty(MAX_READING_COUNT + 1, np.int32)

    def pack_batches(self, payload: bytearray | ByteArray, offsets: IndexArray) -> bytes:
        """Return an entry of the validated batches at `offsets`. A batch that would not shrink keeps its form."""
        if len(self._output) < len(payload) + MAX_BATCH_SIZE:  # An attempt can be up to a fifth larger than its batch.
            self._output = np.empty(len(payload) + 2 * MAX_BATCH_SIZE, np.uint8)
        size = _pack_batches(np.frombuffer(payload, np.uint8), offsets, self._output, self._scratch, self._rows)
        return self._output[:size].tobytes()

    def pack_payload(self, payload: ByteArray) -> bytes:
        """Like `pack_batches`, for all of a sequence of batches."""
        return self.pack_batches(payload, list_batch_offsets(payload))


@compile_leaf_kernel
def _decode_body(batch: ByteArray, until_us: int, is_breaker: BoolArray, output: RecordArray) -> int:
    remaining_count = to_int64(batch[:HEADER_SIZE].view(HEADER_DTYPE)[0]["reading_count"])
    time_width = to_int64(batch[HEADER_SIZE])
    stamp_width, time_mask = time_width + batch[HEADER_SIZE + 1], (1 << time_width) - 1
    position, wire_index, newest_value, count = 8 * _STREAM_OFFSET, -1, 0, 0
    while remaining_count > 0:
        word = read_field(batch, position, 56)
        value_width, word = _VALUE_WIDTHS >> 8 * (word & 7) & 0xFF, word >> 3
        zero_count = trailing_zeros(word | 1 << _ESCAPE_WIDTH)
        if zero_count < _ESCAPE_WIDTH:
            wire_index, index_width = wire_index + _decode_gamma(word, zero_count), 2 * zero_count + 1
        else:
            wire_index, index_width = word >> _ESCAPE_WIDTH & 0xFFFF, _ESCAPE_WIDTH + 16
        zero_count = trailing_zeros(word >> index_width)
        run_count = _decode_gamma(word >> index_width, zero_count)
        position += 3 + index_width + 2 * zero_count + 1
        stamp = read_field(batch, position, stamp_width)
        time_us, quality = stamp & time_mask, stamp >> time_width
        newest_value = _add_signed_field(newest_value, read_field(batch, position + stamp_width, 32), value_width)
        position += stamp_width + value_width
        reading = output[np.uint64(count)]
        reading["wire_index"], reading["stamp"], reading["value"] = wire_index, time_us << 8 | quality, newest_value
        count += time_us <= until_us
        remaining_count -= run_count
        if run_count == 1:
            continue
        shape, low_step_width = read_field(batch, position, 56), _get_low_step_width(time_us, run_count)
        value_width, low_step = shape & 63, shape >> 6 & (1 << low_step_width) - 1
        width = value_width + (shape >> 6 + low_step_width & 31) * (run_count > 2)
        position += 6 + low_step_width + 5 * (run_count > 2)
        needs_all = len(is_breaker) == 0 or is_breaker[np.uint64(wire_index)]
        for row in range(run_count - 1):
            if time_us <= until_us and not needs_all:
                break
            field, reading = read_field(batch, position + row * width, width), output[np.uint64(count)]
            time_us -= low_step + (field >> value_width)
            reading["wire_index"], reading["stamp"] = wire_index, time_us << 8 | quality
            reading["value"] = _add_signed_field(newest_value, field, value_width)
            count += time_us <= until_us
        position += (run_count - 1) * width
    return count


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
    if header["format_version"] == packing_v2.FORMAT_VERSION:
        return packing_v2.decode_body(batch, until_us, is_breaker, scratch.view(_WORD_READING_DTYPE))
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
        is_packed |= packing_v2.FORMAT_VERSION <= header["format_version"] <= PACKED_FORMAT_VERSION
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
