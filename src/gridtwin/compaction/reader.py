"""Rebuilds a segment's payloads from its compacted file, decoding only the row groups that they need."""

from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import zstandard

from gridtwin.arrays import BoolArray, ByteArray, IndexArray, Int64Array
from gridtwin.compaction.columns import COLUMN_DTYPES, ReadingColumns
from gridtwin.compaction.index import (
    HEADER_FIELDS,
    INDEX_RANGE_KEY,
    Batches,
    RowGroup,
    decode_index,
    get_format_version,
)
from gridtwin.compaction.kernels import find_rows, locate_batches, scatter_readings, view_readings
from gridtwin.log.segment import CorruptSegmentError
from gridtwin.protocol.batch import BATCH_MESSAGE_TYPE, FORMAT_VERSION, HEADER_DTYPE, HEADER_SIZE, READING_SIZE

_DECODING_ERRORS = (
    pa.ArrowException,
    zstandard.ZstdError,
    msgspec.DecodeError,
    OSError,
    LookupError,
    TypeError,
    ValueError,
)


class RowSelection(NamedTuple):
    """The readings that a reader needs. It can get others too."""

    is_needed: Callable[[RowGroup], bool]
    analog_range: tuple[int, int, bool] | None = None
    """The arguments of `find_rows` for the row groups that have only analog readings."""


def expand_payloads(
    path: Path | bytes, indexes: Sequence[int], areas: Sequence[int] | None, selection: RowSelection | None = None
) -> Iterator[bytes]:
    """Yield the payload of each entry in the increasing `indexes`, with the batches of `areas` (None for all).

    `path` may be the file's content. The order of batches and of readings may differ from the original.
    `batch_id` and `sent_at_us` are 0.
    """
    try:
        with pa.BufferReader(path) if isinstance(path, bytes) else pa.OSFile(str(path)) as source:
            file = pq.ParquetFile(source)
            batches, row_groups, verbatim_payloads = _read_index(source, file)
            is_selected = np.isin(batches.entry_index, np.asarray(indexes))
            if areas is not None:
                is_selected &= np.isin(batches.area, areas)
            parts: Iterable[tuple[ReadingColumns, IndexArray]]
            parts, reading_count = _read_rows(file, batches, row_groups, is_selected, selection), batches.reading_count
            if selection is not None:
                parts, reading_count = list(parts), np.zeros(len(is_selected), np.int64)
                for _, row_batches in parts:
                    np.add.at(reading_count, row_batches, 1)
            selected = np.flatnonzero(is_selected)
            selected = selected[np.argsort(batches.entry_index[selected], kind="stable")]
            data, offsets = _write_headers(batches, selected, reading_count[selected])
            body_offset = np.full(len(is_selected), -1)
            body_offset[selected] = offsets[:-1] + HEADER_SIZE
            for columns, row_batches in parts:
                scatter_readings(*columns[:-1], row_batches, batches.base_time_us, body_offset, view_readings(data))
    except _DECODING_ERRORS as error:
        name = "the compacted file" if isinstance(path, bytes) else path.name
        raise CorruptSegmentError(f"{name} cannot be decoded: {error}") from error
    ends = offsets[np.searchsorted(batches.entry_index[selected], np.asarray(indexes), "right")].tolist()
    for index, start, end in zip(indexes, [0, *ends], ends, strict=False):
        yield verbatim_payloads.get(index) or data[start:end].tobytes()


def read_index_range(path: Path) -> range:
    """Return the indexes from the file's first to its last entry that has a payload."""
    try:
        with pa.OSFile(str(path)) as source:
            batches, _, verbatim_payloads = _read_index(source, pq.ParquetFile(source))
    except _DECODING_ERRORS as error:
        raise CorruptSegmentError(f"{path.name} cannot be decoded: {error}") from error
    indexes = [*np.unique(batches.entry_index).tolist(), *verbatim_payloads]
    return range(min(indexes, default=0), max(indexes, default=-1) + 1)


def _read_index(source: pa.NativeFile, file: pq.ParquetFile) -> tuple[Batches, list[RowGroup], dict[int, bytes]]:
    offset, size = map(int, file.metadata.metadata[INDEX_RANGE_KEY].split())
    return decode_index(source.read_at(min(size, source.size()), offset), get_format_version(file.metadata.metadata))


def _write_headers(batches: Batches, selected: Int64Array, reading_count: Int64Array) -> tuple[ByteArray, Int64Array]:
    """Return a buffer for the `selected` batches, and the offset of each and of the end."""
    headers = np.zeros(len(selected), HEADER_DTYPE)
    headers["message_type"], headers["format_version"] = BATCH_MESSAGE_TYPE, FORMAT_VERSION
    for name in HEADER_FIELDS:
        headers[name] = getattr(batches, name)[selected]
    headers["reading_count"], headers["size"] = reading_count, HEADER_SIZE + READING_SIZE * reading_count
    offsets = np.concatenate(([0], np.cumsum(headers["size"], dtype=np.int64)))
    data = np.empty(offsets[-1] + HEADER_SIZE, np.uint8)
    windows = np.lib.stride_tricks.sliding_window_view(data, HEADER_SIZE, writeable=True)
    windows[offsets[:-1]] = headers.view(np.uint8).reshape(-1, HEADER_SIZE)
    return data, offsets


def _read_rows(
    file: pq.ParquetFile,
    batches: Batches,
    row_groups: list[RowGroup],
    is_selected: BoolArray,
    selection: RowSelection | None,
) -> Iterator[tuple[ReadingColumns, IndexArray]]:
    """Yield the columns of the row groups that have a gateway of the selected batches, and each row's batch."""
    required_counts = np.concatenate(([0], np.cumsum(is_selected & (batches.reading_count > 0))))
    is_gateway_required = np.diff(required_counts[batches.gateway_starts]) > 0
    for group_index, group in enumerate(row_groups):
        gateway_rows = group.get_gateway_rows()
        is_needed = selection is None or selection.is_needed(group)
        if not is_needed or not is_gateway_required[gateway_rows[:, 0]].any():
            continue
        columns = _read_columns(file, group_index, group)
        if selection is not None and selection.analog_range is not None and not group.has_breakers:
            rows = find_rows(columns.wire_index, columns.event_time, gateway_rows, *selection.analog_range)
            columns, gateway_rows = columns.select_rows(rows), gateway_rows.copy()
            gateway_rows[:, 1] = np.searchsorted(rows, gateway_rows[:, 1])
            # Each kernel then has one signature.
            for array in (*columns, gateway_rows):
                array.setflags(write=False)
        arrays = gateway_rows, batches.gateway_starts, batches.newest_time_us
        yield columns, locate_batches(columns.event_time, columns.batch_distance, *arrays)


def _read_columns(file: pq.ParquetFile, group_index: int, group: RowGroup) -> ReadingColumns:
    table = file.read_row_group(group_index, list(ReadingColumns._fields), use_threads=False).combine_chunks()
    # `to_numpy` would import pandas, if it is installed, into the log node.
    columns = ReadingColumns._make(
        np.frombuffer(memoryview(table[name].chunk(0).buffers()[1]).toreadonly(), dtype, table.num_rows)
        for name, dtype in zip(ReadingColumns._fields, COLUMN_DTYPES, strict=True)
    )
    # The kernel does not check its indexes, so nothing reaches it that differs from what was written.
    if columns.compute_checksum() != group.checksum:
        raise ValueError(f"row group {group_index} fails its checksum")
    return columns
