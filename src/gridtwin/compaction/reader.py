"""Rebuilds a segment's payloads from its compacted file, decoding only the row groups that they need."""

from collections.abc import Iterator, Sequence
from pathlib import Path

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import zstandard

from gridtwin.arrays import ByteArray, Int64Array
from gridtwin.compaction.columns import COLUMN_DTYPES, ReadingColumns
from gridtwin.compaction.index import (
    HEADER_FIELDS,
    INDEX_RANGE_KEY,
    Batches,
    RowGroup,
    check_format_version,
    decode_index,
)
from gridtwin.compaction.kernels import scatter_readings, view_readings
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


def expand_payloads(path: Path, indexes: Sequence[int], areas: Sequence[int] | None) -> Iterator[bytes]:
    """Yield the payload of each entry in the increasing `indexes`, with the batches of `areas` (None for all).

    The order of batches and of readings may differ from the original. `batch_id` and `sent_at_us` are 0.
    """
    try:
        with pa.OSFile(str(path)) as source:
            file = pq.ParquetFile(source)
            check_format_version(file.metadata.metadata)
            offset, size = map(int, file.metadata.metadata[INDEX_RANGE_KEY].split())
            batches, row_groups, verbatim_payloads = decode_index(source.read_at(min(size, source.size()), offset))
            is_selected = np.isin(batches.entry_index, np.asarray(indexes))
            if areas is not None:
                is_selected &= np.isin(batches.area, areas)
            selected = np.flatnonzero(is_selected)
            selected = selected[np.argsort(batches.entry_index[selected], kind="stable")]
            data, offsets = _write_headers(batches, selected)
            body_offset = np.full(len(is_selected), -1)
            body_offset[selected] = offsets[:-1] + HEADER_SIZE
            _write_readings(file, batches, row_groups, body_offset, data)
    except _DECODING_ERRORS as error:
        raise CorruptSegmentError(f"{path.name} cannot be decoded: {error}") from error
    ends = offsets[np.searchsorted(batches.entry_index[selected], np.asarray(indexes), "right")].tolist()
    for index, start, end in zip(indexes, [0, *ends], ends, strict=False):
        yield verbatim_payloads.get(index) or data[start:end].tobytes()


def _write_headers(batches: Batches, selected: Int64Array) -> tuple[ByteArray, Int64Array]:
    """Return a buffer for the `selected` batches, and the offset of each and of the end."""
    headers = np.zeros(len(selected), HEADER_DTYPE)
    headers["message_type"], headers["format_version"] = BATCH_MESSAGE_TYPE, FORMAT_VERSION
    for name in HEADER_FIELDS:
        headers[name] = getattr(batches, name)[selected]
    headers["size"] = HEADER_SIZE + READING_SIZE * batches.reading_count[selected]
    offsets = np.concatenate(([0], np.cumsum(headers["size"], dtype=np.int64)))
    data = np.empty(offsets[-1] + HEADER_SIZE, np.uint8)
    windows = np.lib.stride_tricks.sliding_window_view(data, HEADER_SIZE, writeable=True)
    windows[offsets[:-1]] = headers.view(np.uint8).reshape(-1, HEADER_SIZE)
    return data, offsets


def _write_readings(
    file: pq.ParquetFile, batches: Batches, row_groups: list[RowGroup], body_offset: Int64Array, data: ByteArray
) -> None:
    required_counts = np.concatenate(([0], np.cumsum((body_offset >= 0) & (batches.reading_count > 0))))
    reading_at = view_readings(data)
    first_gateway = 0
    for group_index, group in enumerate(row_groups):
        gateway_starts = batches.gateway_starts[first_gateway : first_gateway + group.gateway_count + 1]
        first_gateway += group.gateway_count
        required_positions = np.flatnonzero(np.diff(required_counts[gateway_starts])).tolist()
        if not required_positions:
            continue
        columns = _read_columns(file, group_index, group)
        rows = batches.row_starts[gateway_starts] - batches.row_starts[gateway_starts[0]]
        for position in required_positions:
            selected = slice(gateway_starts[position], gateway_starts[position + 1])
            scatter_readings(
                *columns.select_rows(rows[position], rows[position + 1]),
                batches.base_time_us[selected],
                batches.newest_time_us[selected],
                body_offset[selected],
                reading_at,
            )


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
