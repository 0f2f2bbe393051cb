"""Kernels that load the next batch's per-sensor rows into the cache while the present batch is processed.

Most of a pass over batches is otherwise spent on cache misses. See journal/log-kernels.md.
"""

from typing import Any

import numpy as np

from gridtwin.arrays import ByteArray, IndexArray
from gridtwin.intrinsics import load_word, prefetch_item
from gridtwin.jit import compile_inline_kernel
from gridtwin.protocol.batch import HEADER_DTYPE

CACHE_LINE_BYTES = 64
MAX_SENSORS_PER_READING = 12
"""A sparser batch would use too few of its gateway's rows."""
MAX_SENSOR_COUNT = 4096

_COUNT_OFFSET = HEADER_DTYPE.fields["reading_count"][1]  # type: ignore[index]
"""`gateway_index` follows that field."""


@compile_inline_kernel
def prefetch_rows(array: Any, start: int, end: int) -> None:
    """Prefetch `array[start:end]`. An invalid range has no effect."""
    index, step = start, CACHE_LINE_BYTES // array.itemsize
    while index < end + step - 1 and start < end:
        prefetch_item(array, np.uint64(index))
        index += step


@compile_inline_kernel
def get_prefetch_range(payload: ByteArray, offset: int, gateway_sensor_start: IndexArray) -> tuple[int, int]:
    """Return the sensors to prefetch for the batch at `offset`, which are none at the end of `payload`."""
    if offset >= len(payload):
        return 0, 0
    word = load_word(payload, offset + _COUNT_OFFSET)
    reading_count, gateway = word & 0xFFFFFFFF, np.uint64(word >> 32 & 0xFFFFFFFF)
    start, end = np.int64(gateway_sensor_start[gateway]), np.int64(gateway_sensor_start[gateway + np.uint64(1)])
    is_dense = end - start <= MAX_SENSORS_PER_READING * reading_count
    return int(start), int(min(end, start + MAX_SENSOR_COUNT) if is_dense else start)
