"""Reads the packed batches that release 0.2.0 wrote.

The body is PREFIX_DTYPE and a stream of bit fields, which has the single readings, and then the runs:

    key     wire index, event time offset and quality, with the widths in the prefix
    single  key, 32 bits of the value
    run     key of the newest reading, count, value width (6 bits), step width (5 bits), lowest step, lowest value
            bits (32 bits), and then for each reading, newest first: value bits and step, each less the lowest

A run is readings of one sensor with one quality and distinct event times. A step is the time to the next older one.
"""

import numpy as np

from gridtwin.arrays import BoolArray, ByteArray, RecordArray
from gridtwin.jit import compile_leaf_kernel
from gridtwin.protocol.batch import HEADER_DTYPE, HEADER_SIZE
from gridtwin.protocol.bit_fields import get_width, read_field, to_int64

FORMAT_VERSION = 2
PREFIX_DTYPE = np.dtype([("single_count", "<u4"), ("index_width", "u1"), ("time_width", "u1"), ("quality_width", "u1")])

_STREAM_OFFSET = HEADER_SIZE + PREFIX_DTYPE.itemsize


@compile_leaf_kernel
def decode_body(batch: ByteArray, until_us: int, is_breaker: BoolArray, output: RecordArray) -> int:
    reading_count = batch[:HEADER_SIZE].view(HEADER_DTYPE)[0]["reading_count"]
    prefix = batch[HEADER_SIZE:_STREAM_OFFSET].view(PREFIX_DTYPE)[0]
    index_width, time_width = to_int64(prefix["index_width"]), to_int64(prefix["time_width"])
    key_width, count_width = index_width + time_width + prefix["quality_width"], get_width(reading_count)
    index_mask, time_mask = (1 << index_width) - 1, (1 << time_width) - 1
    position, count = 8 * _STREAM_OFFSET, to_int64(prefix["single_count"])
    for row in range(np.uint64(count)):
        key, reading = read_field(batch, position, key_width), output[row]
        reading["wire_index"], reading["value"] = key & index_mask, read_field(batch, position + key_width, 32)
        reading["stamp"] = (key >> index_width & time_mask) << 8 | key >> index_width + time_width
        position += key_width + 32
    remaining_count = reading_count - count
    while remaining_count > 0:
        key = read_field(batch, position, key_width)
        shape = read_field(batch, position + key_width, count_width + 11 + time_width)
        position += key_width + count_width + 11 + time_width + 32
        low_value = read_field(batch, position - 32, 32)
        run_count, shape = shape & (1 << count_width) - 1, shape >> count_width
        value_width, width, low_step = shape & 63, (shape & 63) + (shape >> 6 & 31), shape >> 11
        wire_index, time_us, quality = key & index_mask, key >> index_width & time_mask, key >> index_width + time_width
        needs_all = len(is_breaker) == 0 or is_breaker[wire_index]
        for row in range(run_count):
            field, reading = read_field(batch, position + row * width, width), output[np.uint64(count)]
            reading["wire_index"], reading["stamp"] = wire_index, time_us << 8 | quality
            reading["value"] = low_value + (field & (1 << value_width) - 1)
            count += time_us <= until_us
            if time_us <= until_us and not needs_all:
                break
            time_us -= low_step + (field >> value_width)
        position += run_count * width
        remaining_count -= run_count
    return int(count)
