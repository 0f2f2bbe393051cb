"""The readings that await each gateway's next flush, as linked lists in one array.

A sample of any link can so join any gateway's queue without a call from Python.
"""

import numpy as np

from gridtwin.arrays import FloatArray, Int64Array, RecordArray
from gridtwin.connectors.samples import Record
from gridtwin.jit import compile_inline_kernel, compile_leaf_kernel

ENTRY_DTYPE = np.dtype(
    [("time_us", "<i8"), ("value", "<f8"), ("next", "<i4"), ("sensor_index", "<u2"), ("quality", "u1")], align=True
)
FIRST, LAST, LENGTH, TAKE_COUNT = range(4)
"""The columns of `ReadingQueues.lists`. An entry can be changed until its list's TAKE_COUNT increases."""

QueuedReadings = tuple[Int64Array, FloatArray, Int64Array, Int64Array]
"""The arguments of `GatewayClient.report_arrays`."""


class ReadingQueues:
    def __init__(self, gateway_count: int) -> None:
        self.entries: RecordArray = np.zeros(0, ENTRY_DTYPE)
        self.lists = np.zeros((gateway_count + 1, 4), np.int64)
        """A row for each gateway, and a last one for the free entries."""

    def reserve_entries(self, count: int) -> None:
        """The caller may then append `count` readings."""
        if self.lists.item(-1, LENGTH) >= count:
            return
        start, free = len(self.entries), self.lists[-1]
        added = np.zeros(max(count, start // 2), ENTRY_DTYPE)
        added["next"] = np.arange(start + 1, start + len(added) + 1)
        added["next"][-1] = free[FIRST]
        self.entries = np.concatenate([self.entries, added], dtype=ENTRY_DTYPE)
        free[FIRST], free[LENGTH] = start, free[LENGTH] + len(added)

    def take_readings(self, gateway_index: int) -> QueuedReadings | None:
        if not (count := self.lists.item(gateway_index, LENGTH)):
            return None
        readings = np.empty(count, np.int64), np.empty(count), np.empty(count, np.int64), np.empty(count, np.int64)
        _take_readings(self.entries, self.lists, gateway_index, *readings)
        return readings


@compile_inline_kernel
def append_reading(
    entries: RecordArray, lists: Int64Array, point: Record, time_us: int, value: float, quality: int
) -> None:
    gateway, index = point["gateway_index"], lists[-1, FIRST]
    entry = entries[index]
    lists[-1, FIRST] = entry["next"]
    lists[-1, LENGTH] -= 1
    entry["sensor_index"], entry["time_us"] = point["sensor_index"], time_us
    entry["value"], entry["quality"] = value, quality
    if lists[gateway, LENGTH]:
        entries[lists[gateway, LAST]]["next"] = index
    else:
        lists[gateway, FIRST] = index
    lists[gateway, LAST] = index
    lists[gateway, LENGTH] += 1


@compile_leaf_kernel
def _take_readings(
    entries: RecordArray,
    lists: Int64Array,
    gateway: int,
    sensor_indices: Int64Array,
    values: FloatArray,
    times_us: Int64Array,
    qualities: Int64Array,
) -> None:
    index = lists[gateway, FIRST]
    for row in range(len(values)):
        entry = entries[index]
        sensor_indices[row], values[row] = entry["sensor_index"], entry["value"]
        times_us[row], qualities[row], index = entry["time_us"], entry["quality"], entry["next"]
    entries[lists[gateway, LAST]]["next"] = lists[-1, FIRST]
    lists[-1, FIRST] = lists[gateway, FIRST]
    lists[-1, LENGTH] += len(values)
    lists[gateway, LENGTH] = 0
    lists[gateway, TAKE_COUNT] += 1
