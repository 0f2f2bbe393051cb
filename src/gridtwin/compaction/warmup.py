"""Compiles the compaction kernels."""

import numpy as np

from gridtwin.compaction import kernels
from gridtwin.compaction.columns import ReadingColumns
from gridtwin.compaction.sections import assign_sections
from gridtwin.protocol.packing import unpack_payload


def warm_up_kernels() -> None:
    payload, data, numbers = np.frombuffer(b"", np.uint8), np.zeros(64, np.uint8), np.zeros(0, np.int64)
    indexes, gateway_rows = np.zeros(0, np.int32), np.frombuffer(b"", np.int32).reshape(-1, 2)
    kernels.find_batches(payload, np.zeros(1, np.int32), numbers)
    kernels.hash_batches(payload)
    unpack_payload(b"")
    columns = ReadingColumns.allocate(0)
    kernels.gather_readings(data, numbers, numbers, numbers, numbers, *columns)
    assign_sections(indexes, columns.wire_index, columns.event_time, columns.quality, np.zeros(0, np.bool_), numbers)
    for column in columns:
        column.setflags(write=False)
    kernels.find_rows(columns.wire_index, columns.event_time, gateway_rows, 0, 0, True)
    kernels.locate_batches(columns.event_time, columns.batch_distance, gateway_rows, numbers, numbers)
    kernels.scatter_readings(*columns[:-1], indexes, numbers, numbers, kernels.view_readings(data))
