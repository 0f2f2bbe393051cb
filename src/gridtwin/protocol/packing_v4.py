"""The body of a packed batch, in which a reader finds each sensor's newest reading without parsing the older ones.

A run is readings of one sensor with one quality and distinct event times. Its head is the newest, and a long run has
older readings too. A step is the time to the next older reading. Values are subtracted as 32-bit integers. The body
is five streams of bit fields, of which the first three have fixed widths, and a trailer:

    flags        each run: whether it is long; padded to a byte
    heads        each run: index into _VALUE_WIDTHS (3 bits), index into _GAP_WIDTHS (2), quality, event time offset
    shapes       each long run: value width (5 bits; 1 to 31 mean one more), remainder width (5), multiple width (2),
                 count of older readings less 1
    differences  each run: wire index less the previous run's and the gap's base, modulo 2**16; value less the
                 previous head's, plus half of the field's range; padded to a byte
    older        each long run: lowest step; for each older reading: value less the head's, and step less the lowest,
                 as a remainder and a multiple of the lowest; padded to a byte
    trailer      the counts of runs and of long runs (17 bits each), the widths of a time (5), a quality (4) and a
                 count (5), and the byte of the batch at which `older` starts (24)
"""

from typing import NamedTuple

import numpy as np
from numba.cpython.unsafe.numbers import trailing_zeros

from gridtwin.arrays import BoolArray, ByteArray, IndexArray, Int64Array, RecordArray
from gridtwin.intrinsics import load_word, store_word
from gridtwin.jit import compile_inline_kernel, compile_leaf_kernel
from gridtwin.protocol.batch import HEADER_SIZE, MAX_OFFSET_US, MAX_READING_COUNT, READING_SIZE, WORD_READING_DTYPE
from gridtwin.protocol.bit_fields import add_signed_field, get_width, read_field, to_int64, write_field
from gridtwin.protocol.prefetching import prefetch_rows

FORMAT_VERSION = 4

_TRAILER_SIZE = 9
"""It is also the padding that the last field needs."""
_VALUE_WIDTHS = np.array([0, 17, 19, 21, 23, 25, 27, 32])
"""Adjacent sensors often measure the same quantity, and then differ only by their noise."""
_GAP_WIDTHS, _GAP_BASES = np.array([0, 2, 5, 16]), np.array([1, 2, 0, 0])
_CODE_WIDTH = 5
_SHAPE_CODE_WIDTH = 12
_MAX_MULTIPLE_WIDTH = 3
_MIN_MULTIPLE_COUNT = 4
_FLAG_WORD_WIDTH = 56
_PREFETCHED_SENSOR_COUNT = 320

_VALUE_CODES = np.searchsorted(_VALUE_WIDTHS, np.arange(33))
"""By the width that a difference needs."""
_GAP_CODES = 8 * np.array([2, 0, 1, 1, 1, 1, *[2] * 26, 3])
"""By the gap, up to 32."""
_code_gap_widths, _code_value_widths = np.repeat(_GAP_WIDTHS, 8), np.tile(_VALUE_WIDTHS, 4)
_CODES = np.array(
    [
        _code_gap_widths + _code_value_widths,
        _code_gap_widths,
        (1 << _code_gap_widths) - 1,
        np.repeat(_GAP_BASES, 8),
        (1 << _code_value_widths) - 1,
        1 << _code_value_widths >> 1,
        *np.zeros((2, 32), np.int64),
    ]
).T.copy()
"""A cache line for each code of a head. The lookups take half of the instructions that computing them would."""
_WIDTH, _GAP_WIDTH, _GAP_MASK, _GAP_BASE, _VALUE_MASK, _VALUE_BIAS = range(6)


class Workspace(NamedTuple):
    sorted_body: ByteArray
    ends: IndexArray
    """0, and then the end row of each run."""
    long_runs: IndexArray
    differences: Int64Array
    """For each run, its field << 8 | the field's width."""
    shapes: Int64Array
    """For each long run, its lowest step << 32 | its shape."""


def create_workspace() -> Workspace:
    count = MAX_READING_COUNT + 1
    rows, fields = np.empty((2, count), np.int32), np.empty((2, count), np.int64)
    return Workspace(np.empty(count * READING_SIZE, np.uint8), rows[0], rows[1], fields[0], fields[1])


@compile_inline_kernel
def _load_reading(body: ByteArray, row: int) -> int:
    """Return stamp << 32 | value."""
    return int(load_word(body, row * READING_SIZE + 2))


@compile_inline_kernel
def _load_wire_index(body: ByteArray, row: int) -> int:
    return int(load_word(body, row * READING_SIZE) & 0xFFFF)


@compile_inline_kernel
def _get_time_us(reading: int) -> int:
    return reading >> 40 & MAX_OFFSET_US


@compile_inline_kernel
def _subtract_values(reading: int, reference: int) -> int:
    return (reading - reference) << 32 >> 32


@compile_inline_kernel
def _encode_zigzag(number: int) -> int:
    """The result has the width that two's complement needs for `number`, which is none for 0."""
    return number << 1 ^ number >> 63


@compile_inline_kernel
def _decode_shape(shape: int, time_width: int) -> tuple[int, int, int, int, int]:
    """Return the count of older readings, and the widths of the lowest step, a value, a remainder and a multiple."""
    count, value_code = (shape >> _SHAPE_CODE_WIDTH) + 1, shape & 31
    low_step_width = time_width - get_width(count) + 1  # The steps add up to at most the head's time.
    return count, low_step_width, value_code + (value_code != 0), shape >> 5 & 31, shape >> 10 & 3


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
def _find_runs(body: ByteArray, ends: IndexArray) -> int:
    """Write 0 and the end row of each run, and return the count of runs. Within one, `key` grows by a step."""
    row_count, count, previous_key = len(body) // READING_SIZE, 0, -(1 << 60)
    for row in range(row_count):
        stamp = _load_reading(body, row) >> 32 & 0xFFFFFFFF
        key = _load_wire_index(body, row) << 40 | (stamp & 0xFF) << 32 | stamp >> 8
        ends[np.uint64(count)] = row
        count += to_int64(np.uint64(key - previous_key - 1) >= np.uint64(MAX_OFFSET_US))
        previous_key = key
    ends[count] = row_count
    return count


@compile_leaf_kernel
def _survey_runs(body: ByteArray, ends: IndexArray, run_count: int, long_runs: IndexArray) -> tuple[int, int, int, int]:
    """List the long runs. Returns their count, the highest wire index, the OR of the stamps, and the highest length."""
    long_count = max_wire_index = bits = max_length = start = 0
    for run in range(run_count):
        end = to_int64(ends[np.uint64(run + 1)])
        long_runs[np.uint64(long_count)] = run
        long_count += end - start > 1
        max_wire_index, max_length = max(max_wire_index, _load_wire_index(body, end - 1)), max(max_length, end - start)
        bits |= _load_reading(body, end - 1)
        start = end
    return long_count, max_wire_index, bits >> 32 & 0xFFFFFFFF, max_length


@compile_inline_kernel
def _divide_step(step: int, low_step: int, reciprocal: int) -> tuple[int, int]:
    """Divide `step` less `low_step` by `low_step`. A quotient that is 1 too low would cost only bits."""
    multiple = (step - low_step + (low_step >> 4)) * reciprocal >> 32  # `reciprocal` is rounded down.
    remainder = step - low_step - multiple * low_step
    return multiple + (remainder >> 63), remainder + (low_step & remainder >> 63)


@compile_inline_kernel
def _find_shape(body: ByteArray, start: int, head_row: int) -> int:
    """Return the lowest step << 32 | the shape."""
    head = _load_reading(body, head_row)
    value_bits = high_step = multiple_width = 0
    low_step, newer_us = MAX_OFFSET_US, _get_time_us(head)
    for index in range(head_row - start):
        reading = _load_reading(body, head_row - 1 - index)
        step, newer_us = newer_us - _get_time_us(reading), _get_time_us(reading)
        value_bits |= _encode_zigzag(_subtract_values(reading, head))
        low_step, high_step = min(low_step, step), max(high_step, step)
    remainder_width = get_width(high_step - low_step)
    # A periodic sensor that has skipped samples.
    if (head_row - start >= _MIN_MULTIPLE_COUNT) & (2 * low_step <= high_step < low_step << _MAX_MULTIPLE_WIDTH):
        reciprocal, multiple_bits, remainder_bits = to_int64(2.0**32 / low_step), 0, 0
        for row in range(start, head_row):
            step = _get_time_us(_load_reading(body, row + 1)) - _get_time_us(_load_reading(body, row))
            multiple, remainder = _divide_step(step, low_step, reciprocal)
            multiple_bits, remainder_bits = multiple_bits | multiple, remainder_bits | remainder
        if get_width(multiple_bits) + get_width(remainder_bits) < remainder_width:
            multiple_width, remainder_width = get_width(multiple_bits), get_width(remainder_bits)
    value_code = get_width(value_bits >> 1) | (value_bits == 1)
    counted = (head_row - start - 1) << _SHAPE_CODE_WIDTH
    return low_step << 32 | counted | multiple_width << 10 | remainder_width << 5 | value_code


@compile_inline_kernel
def _write_older_readings(
    body: ByteArray, head_row: int, shape: int, time_width: int, output: ByteArray, at: tuple[int, int]
) -> tuple[int, int]:
    count, low_step_width, value_width, remainder_width, multiple_width = _decode_shape(shape & 0xFFFFFFFF, time_width)
    head, low_step, width = _load_reading(body, head_row), shape >> 32, value_width + remainder_width + multiple_width
    at = write_field(output, at[0], at[1], low_step, low_step_width)
    newer_us, value_mask = _get_time_us(head), (1 << value_width) - 1
    reciprocal = to_int64(2.0**32 / low_step) if multiple_width else 0
    for index in range(count):
        reading = _load_reading(body, head_row - 1 - index)
        step, newer_us = newer_us - _get_time_us(reading), _get_time_us(reading)
        field = step - low_step
        if multiple_width:
            multiple, remainder = _divide_step(step, low_step, reciprocal)
            field = multiple << remainder_width | remainder
        at = write_field(output, at[0], at[1], field << value_width | (reading - head) & value_mask, width)
    return at


@compile_leaf_kernel
def _write_heads(
    body: ByteArray,
    ends: IndexArray,
    time_width: int,
    quality_width: int,
    differences: Int64Array,
    output: ByteArray,
    position: int,
) -> tuple[int, int]:
    at, width = (position, 0), _CODE_WIDTH + quality_width + time_width
    previous_index, previous = -1, 0
    for run in range(np.uint64(len(ends))):
        wire_index, head = _load_wire_index(body, ends[run] - 1), _load_reading(body, ends[run] - 1)
        gap, difference = wire_index - previous_index & 0xFFFF, _subtract_values(head, previous)
        value_code = _VALUE_CODES[np.uint64(get_width(_encode_zigzag(difference)))]
        code = np.uint64(_GAP_CODES[np.uint64(min(gap, 32))] + value_code)
        field = (difference + _CODES[code, _VALUE_BIAS]) << _CODES[code, _GAP_WIDTH] | gap - _CODES[code, _GAP_BASE]
        differences[run] = field << 8 | _CODES[code, _WIDTH]
        stamp = _get_time_us(head) << quality_width | head >> 32 & 0xFF
        at = write_field(output, at[0], at[1], stamp << _CODE_WIDTH | to_int64(code), width)
        previous_index, previous = wire_index, head
    return at


@compile_leaf_kernel
def encode_body(body: ByteArray, output: ByteArray, workspace: Workspace) -> int:
    """Pack the rows of `body` as the body of the batch that starts `output`, and return the size of that batch."""
    ends, long_runs, shapes = workspace.ends, workspace.long_runs, workspace.shapes
    row_count, run_count = len(body) // READING_SIZE, _find_runs(body, ends)
    long_count, max_wire_index, stamp_bits, max_length = _survey_runs(body, ends, run_count, long_runs)
    if 4 * run_count > 3 * row_count and max_wire_index < 8 * row_count and _is_unordered(body):
        readings, body = body.view(WORD_READING_DTYPE), workspace.sorted_body[: len(body)]
        _sort_by_sensor(readings, max_wire_index + 1, ends, body.view(WORD_READING_DTYPE))
        run_count = _find_runs(body, ends)
        long_count, _, stamp_bits, max_length = _survey_runs(body, ends, run_count, long_runs)
    time_width, quality_width = get_width(stamp_bits >> 8), get_width(stamp_bits & 0xFF)
    count_width = get_width(max(max_length - 2, 0))
    flag_size = run_count + 7 >> 3
    output[HEADER_SIZE : HEADER_SIZE + flag_size] = 0
    for run in long_runs[:long_count]:
        output[np.uint64(HEADER_SIZE + (run >> 3))] |= 1 << (run & 7)
    position = 8 * (HEADER_SIZE + flag_size)
    at = _write_heads(body, ends[1 : run_count + 1], time_width, quality_width, workspace.differences, output, position)
    for index in range(np.uint64(long_count)):
        run = np.uint64(long_runs[index])
        shapes[index] = _find_shape(body, to_int64(ends[run]), to_int64(ends[run + np.uint64(1)]) - 1)
        at = write_field(output, at[0], at[1], shapes[index] & 0xFFFFFFFF, _SHAPE_CODE_WIDTH + count_width)
    for difference in workspace.differences[:run_count]:
        at = write_field(output, at[0], at[1], difference >> 8, difference & 0xFF)
    older_offset = at[0] + 7 >> 3
    at = 8 * older_offset, 0
    for index in range(np.uint64(long_count)):
        head_row = to_int64(ends[np.uint64(long_runs[index] + 1)]) - 1
        at = _write_older_readings(body, head_row, shapes[index], time_width, output, at)
    size = at[0] + 7 >> 3
    store_word(output, size, run_count | long_count << 17 | time_width << 34 | quality_width << 39 | count_width << 43)
    store_word(output, size + 6, older_offset)
    return size + _TRAILER_SIZE


@compile_leaf_kernel
def _is_unordered(body: ByteArray) -> bool:
    """Whether the rows are far from the order of wire indices, as they are in the order of event times."""
    descent_count = 0
    for row in range(1, len(body) // READING_SIZE):
        descent_count += _load_wire_index(body, row) < _load_wire_index(body, row - 1)
    return descent_count > 2


@compile_inline_kernel
def _store_reading(output: ByteArray, row: int, wire_index: int, reading: int) -> None:
    store_word(output, row * READING_SIZE, wire_index)
    store_word(output, row * READING_SIZE + 2, reading)


@compile_inline_kernel
def _read_heads(
    batch: ByteArray,
    run_count: int,
    head_position: int,
    position: int,
    width: int,
    quality_width: int,
    output: ByteArray,
) -> None:
    wire_index, value = -1, 0
    for run in range(run_count):
        field, head_position = read_field(batch, head_position, width), head_position + width
        code, word = np.uint64(field & 31), load_word(batch, position >> 3) >> (position & 7)
        position += _CODES[code, _WIDTH]
        wire_index += _CODES[code, _GAP_BASE] + (word & _CODES[code, _GAP_MASK])
        value += (word >> _CODES[code, _GAP_WIDTH] & _CODES[code, _VALUE_MASK]) - _CODES[code, _VALUE_BIAS]
        stamp = field >> _CODE_WIDTH
        stamp = stamp >> quality_width << 8 | stamp & (1 << quality_width) - 1
        _store_reading(output, run, wire_index, stamp << 32 | value & 0xFFFFFFFF)


@compile_leaf_kernel
def _read_older_readings(
    batch: ByteArray, position: int, shape: int, time_width: int, run: int, until_us: int, output: ByteArray, row: int
) -> int:
    """Write the older readings of `run` from `row` on, and return the next row.

    If `row` is `run`, only the newest up to `until_us` is written, or else the oldest.
    """
    count, low_step_width, value_width, remainder_width, multiple_width = _decode_shape(shape, time_width)
    low_step, width = read_field(batch, position, low_step_width), value_width + remainder_width + multiple_width
    wire_index, head = _load_wire_index(output, run), _load_reading(output, run)
    time_us, position, row_step = _get_time_us(head), position + low_step_width, to_int64(row != run)
    while count and time_us > until_us:
        field, position = read_field(batch, position, width), position + width
        step = field >> value_width
        time_us -= low_step * (1 + (step >> remainder_width)) + (step & (1 << remainder_width) - 1)
        value = add_signed_field(head, field, value_width)
        _store_reading(output, row, wire_index, time_us << 40 | head & 0xFF << 32 | value)
        row, count = row + row_step, count - 1
    return row


@compile_leaf_kernel
def decode_heads(batch: ByteArray, output: ByteArray) -> int:
    trailer = load_word(batch, len(batch) - _TRAILER_SIZE)
    run_count, long_count, quality_width = trailer & 0x1FFFF, trailer >> 17 & 0x1FFFF, trailer >> 39 & 15
    head_width, shape_width = (
        _CODE_WIDTH + quality_width + (trailer >> 34 & 31),
        _SHAPE_CODE_WIDTH + (trailer >> 43 & 31),
    )
    head_position = 8 * (HEADER_SIZE + (run_count + 7 >> 3))
    position = head_position + run_count * head_width + long_count * shape_width
    if quality_width:
        _read_heads(batch, run_count, head_position, position, head_width, quality_width, output)
    else:  # With a constant, the usual case compiles to fewer instructions.
        _read_heads(batch, run_count, head_position, position, head_width, 0, output)
    return int(run_count)


@compile_leaf_kernel
def decode_body(batch: ByteArray, until_us: int, is_breaker: BoolArray, output: ByteArray) -> int:
    prefetch_rows(is_breaker, 0, min(len(is_breaker), _PREFETCHED_SENSOR_COUNT))
    run_count, trailer = decode_heads(batch, output), load_word(batch, len(batch) - _TRAILER_SIZE)
    long_count, time_width, shape_width = (
        trailer >> 17 & 0x1FFFF,
        trailer >> 34 & 31,
        _SHAPE_CODE_WIDTH + (trailer >> 43 & 31),
    )
    head_width = _CODE_WIDTH + (trailer >> 39 & 15) + time_width
    shape_position = 8 * (HEADER_SIZE + (run_count + 7 >> 3)) + run_count * head_width
    position, row_count = 8 * (load_word(batch, len(batch) - 8) >> 40 & 0xFFFFFF), run_count
    first_run, flags = -_FLAG_WORD_WIDTH, 0
    for _ in range(long_count):
        while not flags:
            first_run += _FLAG_WORD_WIDTH
            flags = read_field(batch, 8 * HEADER_SIZE + first_run, _FLAG_WORD_WIDTH)
        run, flags = first_run + trailing_zeros(flags), flags & flags - 1
        shape, shape_position = read_field(batch, shape_position, shape_width), shape_position + shape_width
        if len(is_breaker) == 0 or is_breaker[np.uint64(_load_wire_index(output, run))]:
            row_count = _read_older_readings(batch, position, shape, time_width, run, -1, output, row_count)
        elif _get_time_us(_load_reading(output, run)) > until_us:
            _read_older_readings(batch, position, shape, time_width, run, until_us, output, run)
        count, low_step_width, value_width, remainder_width, multiple_width = _decode_shape(shape, time_width)
        position += low_step_width + count * (value_width + remainder_width + multiple_width)
    return int(row_count)
