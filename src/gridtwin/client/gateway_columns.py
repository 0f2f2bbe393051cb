"""Readings as columns: their conversion from an application's arrays, and their encoding."""

from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray

from gridtwin.arrays import FloatArray, Int64Array
from gridtwin.errors import InvalidInputError
from gridtwin.protocol.batch import (
    MAX_EVENT_TIME_US,
    MAX_OFFSET_US,
    MAX_READING_COUNT,
    READING_DTYPE,
    Batch,
    create_batches,
)

MAX_VALUE = float(np.finfo(np.float32).max)
MAX_TIME_US = MAX_EVENT_TIME_US - MAX_OFFSET_US - 1


class Columns(NamedTuple):
    wire_indices: NDArray[Any]
    event_times_us: Int64Array
    values: FloatArray
    qualities: Int64Array

    def select_rows(self, rows: NDArray[Any]) -> "Columns":
        return Columns(self[0][rows], self[1][rows], self[2][rows], self[3][rows])


def create_columns(
    sensor_indices: ArrayLike,
    event_times_us: ArrayLike | None,
    values: ArrayLike,
    qualities: ArrayLike,
    sensor_count: int,
) -> Columns:
    """Return copies of one length. Only the indices are checked by value. Without times, their column is 0."""
    indices = _copy_column("sensor_indices", sensor_indices, np.int64, None)
    row_count = len(indices)
    if np.count_nonzero(is_invalid := indices.view(np.uint64) >= sensor_count):
        raise InvalidInputError(f"sensor_indices has {indices[is_invalid][0]}; expected results of get_sensor_indices")
    return Columns(
        indices,
        _copy_column("event_times_us", 0 if event_times_us is None else event_times_us, np.int64, row_count),
        _copy_column("values", values, np.float64, row_count),
        _copy_column("qualities", qualities, np.int64, row_count),
    )


def _copy_column(name: str, source: ArrayLike, dtype: type[np.number[Any]], row_count: int | None) -> NDArray[Any]:
    kinds, description = ("iuf", "numbers") if dtype is np.float64 else ("iu", "integers")
    try:
        column = np.asarray(source)
    except ValueError as error:
        raise InvalidInputError(f"{name} is no array: {error}") from error
    if column.dtype.kind not in kinds and column.size:
        raise InvalidInputError(f"{name} has dtype={column.dtype}; expected {description}")
    if column.ndim == 1 and row_count in (None, len(column)):
        return column.astype(dtype)
    if column.ndim or row_count is None:
        raise InvalidInputError(f"{name} has shape={column.shape}; expected one dimension, and one row for each index")
    return np.full(row_count, column, dtype)


def join_columns(parts: Sequence[Columns], rows: Sequence[tuple[int, int, float, int]]) -> Columns:
    """Return the rows of `parts`, and then `rows`."""
    if rows:
        parts = [*parts, Columns(*map(np.array, zip(*rows, strict=True)))]
    if not parts:
        return create_columns((), (), (), (), 0)
    return parts[0] if len(parts) == 1 else Columns(*map(np.concatenate, zip(*parts, strict=True)))


def encode_columns(columns: Columns) -> list[Batch]:
    """Like `create_batches`, for valid readings. One batch, the usual case, takes a fifth of its time."""
    indices, times_us, values, qualities = columns
    if not len(indices):
        return []
    order = times_us.argsort(kind="stable")
    base_time_us = int(times_us[order[0]])
    if len(order) > MAX_READING_COUNT or times_us[order[-1]] - base_time_us > MAX_OFFSET_US:
        return create_batches(*columns)
    body = np.empty(len(order), READING_DTYPE)
    body["wire_index"], body["value"], body["stamp"] = indices, values, (times_us - base_time_us) << 8 | qualities
    return [Batch(body.take(order).tobytes(), base_time_us)]
