"""Buffers and encodes the readings of `report_arrays`. It imports Numba, so only a client that uses arrays loads it.

NumPy alone needs about 40 calls for a flush, which limits a process to 400 gateways. See journal/field-protocols.md.
"""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray

from gridtwin.arrays import ByteArray, FloatArray, Int64Array, RecordArray
from gridtwin.client.gateway_readings import HAS_RULES, IS_BREAKER, MAX_VALUE, ROW_DTYPE, Reading
from gridtwin.errors import InvalidInputError
from gridtwin.jit import compile_kernel
from gridtwin.model.sensors import Position, Quality
from gridtwin.protocol.batch import MAX_CLOCK_LEAD_US, MAX_OFFSET_US, MAX_READING_COUNT, READING_DTYPE, Batch

_INTEGER, _FLOAT = np.dtype(np.int64), np.dtype(np.float64)


class Columns(NamedTuple):
    wire_indices: Int64Array
    event_times_us: Int64Array
    values: FloatArray
    qualities: Int64Array


def _convert_column(name: str, source: ArrayLike, dtype: np.dtype[Any], row_count: int | None) -> NDArray[Any]:
    """Every result has one type for Numba, so no call compiles a kernel."""
    if type(source) is np.ndarray and source.dtype is dtype and source.flags.carray:
        column = source
    else:
        try:
            column = np.asarray(source)
        except ValueError as error:
            raise InvalidInputError(f"{name} is no array: {error}") from error
        if column.dtype.kind not in ("iuf" if dtype is _FLOAT else "iu") and column.size:
            expected = "numbers" if dtype is _FLOAT else "integers"
            raise InvalidInputError(f"{name} has dtype={column.dtype}; expected {expected}")
        column = column.astype(dtype, order="C")
    if column.ndim == 1 and (row_count is None or row_count == len(column)):
        return column
    if column.ndim or row_count is None:
        raise InvalidInputError(f"{name} has shape={column.shape}; expected one dimension, and one row for each index")
    return np.full(row_count, column)


def convert_columns(
    sensor_indices: ArrayLike, event_times_us: ArrayLike | None, values: ArrayLike, qualities: ArrayLike
) -> Columns:
    """Check the types and shapes. Without times, their column is 0."""
    indices = _convert_column("sensor_indices", sensor_indices, _INTEGER, None)
    return Columns(
        indices,
        _convert_column("event_times_us", 0 if event_times_us is None else event_times_us, _INTEGER, len(indices)),
        _convert_column("values", values, _FLOAT, len(indices)),
        _convert_column("qualities", qualities, _INTEGER, len(indices)),
    )


class RowBuffer:
    def __init__(self) -> None:
        self.count = 0
        self._rows: RecordArray = np.empty(0, ROW_DTYPE)

    convert_columns = staticmethod(convert_columns)

    def append_plain_rows(
        self, columns: Columns, start: int, has_times: bool, traits: ByteArray, newest_us: Int64Array, now_us: int
    ) -> tuple[int, int]:
        """Append the rows from `start` on to which no rule of `add_reading` applies, up to the first run of others.

        Returns that run's start and end.
        """
        self._reserve_rows(len(columns[0]) - start)
        first, end = _append_rows(*columns, start, has_times, traits, newest_us, now_us, self._rows, self.count)
        self.count += first - start
        return first, end

    def append_readings(self, readings: list[Reading]) -> None:
        self._reserve_rows(len(readings))
        self._rows[self.count : self.count + len(readings)] = readings
        self.count += len(readings)

    def take_batch(self, min_time_us: int) -> tuple[Batch, int] | None:
        """Return all rows as one batch, and their newest time, unless they do not fit or one precedes `min_time_us`."""
        body = np.empty(self.count, READING_DTYPE)  # Returning an array from a kernel would take 5 us.
        base_time_us, newest_us = _encode_rows(self._rows, min_time_us, body)
        if not base_time_us:
            return None
        self.count = 0
        return Batch(body.tobytes(), base_time_us), newest_us

    def take_rows(self) -> RecordArray:
        rows, self._rows, self.count = self._rows[: self.count], np.empty(0, ROW_DTYPE), 0
        return rows

    def _reserve_rows(self, count: int) -> None:
        if self.count + count > len(self._rows):
            rows, self._rows = self._rows, np.empty(max(self.count + count, 2 * self.count), ROW_DTYPE)
            self._rows[: self.count] = rows[: self.count]


@compile_kernel
def _append_rows(
    indices: Int64Array,
    times_us: Int64Array,
    values: FloatArray,
    qualities: Int64Array,
    start: int,
    has_times: bool,
    traits: ByteArray,
    newest_us: Int64Array,
    now_us: int,
    rows: RecordArray,
    count: int,
) -> tuple[int, int]:
    first = len(indices)
    for row in range(start, len(indices)):
        index, value, time_us = indices[row], values[row], times_us[row] if has_times else now_us
        is_plain = 0 <= index < len(traits) and not traits[index] & HAS_RULES and abs(value) <= MAX_VALUE
        is_plain = is_plain and 0 <= qualities[row] < Quality.FUTURE.value
        if is_plain and qualities[row] & Quality.CLOCK_UNSYNCHRONIZED.value:  # An earlier time needs an invalidation.
            is_plain = time_us >= max(now_us - MAX_CLOCK_LEAD_US, newest_us[index])
        is_plain = is_plain and (0 < time_us <= now_us + MAX_CLOCK_LEAD_US if has_times else newest_us[index] < now_us)
        if is_plain and traits[index] & IS_BREAKER:
            is_plain = 0 <= value <= Position.BAD.value and value % 1 == 0
        if not is_plain:
            first = min(first, row)
        elif first < row:
            return first, row
        else:
            target = rows[count + row - start]
            target["wire_index"], target["event_time_us"] = index, time_us
            target["value"], target["quality"] = value, qualities[row]
            newest_us[index] = max(newest_us[index], time_us)
    return first, len(indices)


@compile_kernel
def _encode_rows(rows: RecordArray, min_time_us: int, body: RecordArray) -> tuple[int, int]:
    """Fill `body` in the order of event time, and return its base time and its newest time, or else zeros."""
    count = len(body)
    times_us, is_sorted = rows["event_time_us"][:count], True
    for row in range(1, count):
        is_sorted &= times_us[row - 1] <= times_us[row]
    order = np.arange(count) if is_sorted else np.argsort(times_us, kind="mergesort")
    base_us, newest_us = (times_us[order[0]], times_us[order[-1]]) if count else (0, 0)
    if base_us < min_time_us or newest_us - base_us > MAX_OFFSET_US or count > MAX_READING_COUNT:
        return 0, 0
    for row in range(count):
        source, target = rows[order[row]], body[row]
        target["wire_index"], target["value"] = source["wire_index"], source["value"]
        target["stamp"] = (source["event_time_us"] - base_us) << 8 | source["quality"]
    return base_us, newest_us


def warm_up_kernels() -> None:
    rows = RowBuffer()
    rows.append_plain_rows(convert_columns((), (), (), ()), 0, True, np.zeros(0, np.uint8), np.zeros(0, np.int64), 1)
    rows.take_batch(1)
