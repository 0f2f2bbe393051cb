"""The frames of several areas as concatenated tables, which is how they are built and sent."""

from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np

from gridtwin.arrays import Int64Array, RecordArray
from gridtwin.model.frame import BREAKER_EVIDENCE_DTYPE, EXCLUDED_DTYPE, QUANTITY_DTYPE, CrewReport, Evidence, Frame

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
    reports: dict[int, list[CrewReport]] | None
    """By area, without those that have none. It is sent beside the encoded columns."""


def get_array_bytes(array: RecordArray) -> memoryview:
    return array.reshape(-1).view(np.uint8).data


def encode_columns(columns: FrameColumns) -> list[memoryview]:
    return [get_array_bytes(table) for table in columns[:5]]


def decode_columns(buffers: Sequence[memoryview], reports: dict[int, list[CrewReport]] | None) -> FrameColumns:
    """The tables are aligned and writable like those of a local table, so that kernels have one signature."""
    quantities, breakers, excluded, gateway_age_us, row_ends = (
        np.frombuffer(bytearray(buffer), dtype) for buffer, dtype in zip(buffers, _DTYPES, strict=True)
    )
    if reports is None:  # A log node of release 0.4.0 has applied the reports itself, without a proof.
        is_applied = breakers["evidence"] == Evidence.OVERRIDE
        breakers["evidence"][is_applied] = Evidence.NONE
        breakers["position"][is_applied] = breakers["sensor_position"][is_applied]
    return FrameColumns(quantities, breakers, excluded, gateway_age_us, row_ends, reports)


def split_frames(areas: Sequence[int], columns: FrameColumns) -> list[Frame]:
    """Return a frame for each of `areas`, in their order, as views of `columns`."""
    frames = {}
    starts = [0, 0, 0, 0]
    for area, ends in zip(sorted(set(areas)), columns.row_ends.reshape(-1, 4).tolist(), strict=True):
        tables = [table[start:end] for table, start, end in zip(columns[:4], starts, ends, strict=True)]
        reports = None if columns.reports is None else columns.reports.get(area, ())
        frames[area] = Frame(tables[0], tables[1], tables[2], tables[3], reports)
        starts = ends
    return [frames[area] for area in areas]
