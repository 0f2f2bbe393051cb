"""Compiles the compaction kernels."""

import numpy as np

from gridtwin.compaction.columns import ReadingColumns
from gridtwin.compaction.kernels import find_batches, gather_readings, hash_batches, scatter_readings, view_readings
from gridtwin.protocol.packing import unpack_payload


def warm_up_kernels() -> None:
    payload, data, numbers = np.frombuffer(b"", np.uint8), np.zeros(64, np.uint8), np.zeros(0, np.int64)
    find_batches(payload, np.zeros(1, np.int32), numbers)
    hash_batches(payload)
    unpack_payload(b"")
    columns = ReadingColumns.allocate(0)
    gather_readings(data, numbers, numbers, numbers, numbers, *columns)
    for column in columns:
        column.setflags(write=False)
    scatter_readings(*columns, numbers, numbers, numbers, view_readings(data))
