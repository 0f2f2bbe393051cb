"""The frames of several areas as concatenated tables, which is how they are built and sent."""

from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np

from gridtwin.arrays import Int64Array, RecordArray
from gridtwin.model.frame import BREAKER_EVIDENCE_DTYPE, EXCLUDED_DTYPE, QUANTITY_DTYPE, Frame

_DTYPES: tuple[np.dtype[Any], ...] = (
    QUANTITY_DTYPE,
    BREAKER_EVIDENCE_DTYPE,
    EXCLUDED_DTYPE,
    np.dtype("<i4"),
    np.dtype("<i8"),
)


class FrameColumns(NamedTuple):
    """The fields of Frame, for distinct areas in ascending order."""

    quantities: RecordArray
    breakers: RecordArray
    excluded: RecordArray
    gateway_age_us: RecordArray
    row_ends: Int64Array
    """For each area, where its rows end in each of the four tables."""


def get_array_bytes(array: RecordArray) -> memoryview:
    return array.reshape(-1).view(np.uint8).data


def encode_columns(columns: FrameColumns) -> list[memoryview]:
    return [get_array_bytes(table) for table in columns]


def decode_columns(buffers: Sequence[memoryview]) -> FrameColumns:
    """The tables are aligned and writable like those of a local table, so that kernels have one signature."""
    tables = (np.frombuffer(bytearray(buffer), dtype) for buffer, dtype in zip(buffers, _DTYPES, strict=True))
    return FrameColumns(*tables)


def split_frames(areas: Sequence[int], columns: FrameColumns) -> list[Frame]:
    """Return a frame for each of `areas`, in their order, as views of `columns`."""
    frames = {}
    starts = [0, 0, 0, 0]
    for area, ends in zip(sorted(set(areas)), columns.row_ends.reshape(-1, 4).tolist(), strict=True):
        frames[area] = Frame(*[table[start:end] for table, start, end in zip(columns, starts, ends, strict=False)])
        starts = ends
    return [frames[area] for area in areas]
