"""Reads the packed batches that releases 0.3.0 and 0.4.0 wrote.

The body is two bytes, the widths of a time and of a quality, and then a stream of bit fields with one run after
another. Runs and steps are those of `packing_v4`.

    every run   index into _VALUE_WIDTHS (3 bits)
                wire index less the previous run's (Elias gamma), or 7 zeros and the wire index (16 bits)
                count (Elias gamma), newest event time offset, quality, newest value less the previous run's
    count > 1   value width (6 bits), lowest step (as wide as the newest offset allows)
    count > 2   step width (5 bits)
    each older reading: value less the newest, step less the lowest
"""

import numpy as np
from numba.cpython.unsafe.numbers import trailing_zeros

from gridtwin.arrays import BoolArray, ByteArray, RecordArray
from gridtwin.jit import compile_inline_kernel, compile_leaf_kernel
from gridtwin.protocol.batch import HEADER_DTYPE, HEADER_SIZE
from gridtwin.protocol.bit_fields import add_signed_field, get_width, read_field, to_int64

FORMAT_VERSION = 3

_STREAM_OFFSET = HEADER_SIZE + 2
_VALUE_WIDTHS = int.from_bytes(bytes([0, 17, 19, 21, 23, 25, 27, 32]), "little")
_ESCAPE_WIDTH = 7


@compile_inline_kernel
def _decode_gamma(word: int, zero_count: int) -> int:
    """The field is `zero_count` zeros, a one, and the bits below the highest one of the number."""
    return word >> zero_count + 1 & (1 << zero_count) - 1 | 1 << zero_count


@compile_inline_kernel
def _get_low_step_width(newest_us: int, count: int) -> int:
    """The steps of a run add up to at most `newest_us`."""
    return get_width(newest_us) - get_width(count - 1) + 1


@compile_leaf_kernel
def decode_body(batch: ByteArray, until_us: int, is_breaker: BoolArray, output: RecordArray) -> int:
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
        newest_value = add_signed_field(newest_value, read_field(batch, position + stamp_width, 32), value_width)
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
            reading["value"] = add_signed_field(newest_value, field, value_width)
            count += time_us <= until_us
        position += (run_count - 1) * width
    return count
