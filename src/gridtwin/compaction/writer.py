"""Writes the payloads of a segment as one Parquet file. Each row group is sorted by area, sensor and event time."""

import io
import os
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from xxhash import xxh3_64_intdigest

from gridtwin.arrays import ByteArray, IndexArray, Int64Array
from gridtwin.compaction.columns import ReadingColumns
from gridtwin.compaction.index import (
    FORMAT_VERSION,
    HEADER_FIELDS,
    INDEX_RANGE_KEY,
    VERSION_KEY,
    Batches,
    encode_index,
)
from gridtwin.compaction.kernels import find_batches, gather_readings, hash_batches
from gridtwin.compaction.reader import expand_payloads
from gridtwin.compaction.sections import SectionBuffers, SectionRows
from gridtwin.errors import InvalidInputError
from gridtwin.model.catalog import PointCatalog
from gridtwin.model.sensors import SensorKind
from gridtwin.model.system import System
from gridtwin.protocol.batch import HEADER_DTYPE, HEADER_SIZE

CHUNK_READING_COUNT = 65_536
"""Whole gateways are sorted at a time, until they have this many readings."""

SCHEMA = pa.schema(
    [
        pa.field(name, column_type, nullable=False)
        for name, column_type in (
            ("area", pa.int32()),
            ("sensor_id", pa.dictionary(pa.int32(), pa.string())),
            ("wire_index", pa.uint16()),
            ("event_time", pa.timestamp("us", "UTC")),
            ("value", pa.float32()),
            ("quality", pa.uint8()),
            ("batch_distance", pa.int32()),
        )
    ]
)
WRITER_OPTIONS = {
    "compression": "zstd",
    "compression_level": 3,
    "use_dictionary": ["area", "sensor_id", "quality", "batch_distance"],
    "column_encoding": {
        "wire_index": "DELTA_BINARY_PACKED",
        "event_time": "DELTA_BINARY_PACKED",
        "value": "BYTE_STREAM_SPLIT",
    },
    "write_statistics": ["area", "event_time"],
    "store_schema": False,
}


class _ParsedSegment(NamedTuple):
    data: ByteArray
    batches: Batches
    body_offset: Int64Array
    verbatim_payloads: dict[int, bytes]
    entry_hashes: dict[int, int]


class CompactedFile(NamedTuple):
    reading_count: int
    checksum: int
    """Of the verified bytes in memory. The caller compares the disk with it."""


def compact_payloads(system: System, first_index: int, payloads: Iterable[bytes], path: Path) -> CompactedFile:
    """Build the file in memory, check that it reproduces `payloads`, and write and sync it.

    An entry with points that a later model than `system` added is kept verbatim.
    """
    catalog = PointCatalog(system)
    parsed = _parse_payloads(catalog, first_index, payloads)
    batches = parsed.batches
    row_groups = []
    with io.BytesIO() as file:
        with pq.ParquetWriter(file, SCHEMA, **WRITER_OPTIONS) as writer:
            for rows in _divide_row_groups(catalog, parsed):
                writer.write_table(_create_table(catalog, batches, rows), len(rows.gateway_position))
                row_groups.append(rows.describe_row_group())
            index = encode_index(batches, row_groups, parsed.verbatim_payloads)
            index_range = f"{file.tell()} {len(index)}"
            file.write(index)
            writer.add_key_value_metadata({VERSION_KEY: str(FORMAT_VERSION), INDEX_RANGE_KEY: index_range})
        data = file.getvalue()
    verbatim_payloads, entry_hashes = parsed.verbatim_payloads, parsed.entry_hashes
    del parsed
    indexes = range(first_index, first_index + len(verbatim_payloads) + len(entry_hashes))
    for entry_index, payload in zip(indexes, expand_payloads(data, indexes, None), strict=True):
        if payload != verbatim_payloads.get(entry_index) and _hash_payload(payload) != entry_hashes.get(entry_index):
            raise InvalidInputError(f"the compacted file does not reproduce entry index={entry_index}")
    with path.open("wb") as output:
        output.write(data)
        output.flush()
        os.fsync(output.fileno())
    return CompactedFile(int(batches.row_starts[-1]), xxh3_64_intdigest(data))


def _hash_payload(payload: bytes) -> int:
    return int(hash_batches(np.frombuffer(payload, np.uint8)))


def _parse_payloads(catalog: PointCatalog, first_index: int, payloads: Iterable[bytes]) -> _ParsedSegment:
    buffer = bytearray(HEADER_SIZE)
    verbatim_payloads, entry_hashes = {}, {}
    offset_parts, entry_parts = [np.zeros(0, np.int64)], [np.zeros(0, np.int64)]
    for entry_index, payload in enumerate(payloads, first_index):
        offsets = np.empty(len(payload) // HEADER_SIZE, np.int64)
        count = find_batches(np.frombuffer(payload, np.uint8), catalog.point_start, offsets)
        if count < 0:
            verbatim_payloads[entry_index] = payload
            continue
        entry_hashes[entry_index] = _hash_payload(payload)
        offset_parts.append(offsets[:count] + len(buffer))
        entry_parts.append(np.full(count, entry_index))
        buffer += payload
    data, offsets = np.frombuffer(buffer, np.uint8), np.concatenate(offset_parts)
    headers = np.lib.stride_tricks.sliding_window_view(data, HEADER_SIZE)[offsets].view(HEADER_DTYPE)[:, 0]
    order = np.lexsort((headers["base_time_us"] + headers["newest_offset_us"], headers["gateway_index"]))
    columns = {name: headers[name][order].astype(np.int64) for name in HEADER_FIELDS}
    area = catalog.gateways.area[columns["gateway_index"]].astype(np.int64)
    batches = Batches(entry_index=np.concatenate(entry_parts)[order], area=area, **columns)
    return _ParsedSegment(data, batches, offsets[order] + HEADER_SIZE, verbatim_payloads, entry_hashes)


def _divide_row_groups(catalog: PointCatalog, parsed: _ParsedSegment) -> Iterator[SectionRows]:
    batches = parsed.batches
    sensor_counts = np.diff(catalog.point_start)[batches.gateway_index[batches.gateway_starts[:-1]]]
    buffers = SectionBuffers(batches, int(sensor_counts.sum()))
    gateway_rows = batches.row_starts[batches.gateway_starts]
    start = 0
    while gateway_rows[start] < gateway_rows[-1]:
        end = min(int(np.searchsorted(gateway_rows, gateway_rows[start] + CHUNK_READING_COUNT)), len(gateway_rows) - 1)
        columns = _gather_columns(parsed, batches.gateway_starts[start : end + 1])
        positions = np.repeat(np.arange(start, end, dtype=np.int32), np.diff(gateway_rows[start : end + 1]))
        points = _get_points(catalog, batches, positions, columns)
        buffers.add_rows(columns, positions, catalog.get_column("kind", points) == SensorKind.BREAKER)
        yield from buffers.take_row_groups(gateway_rows[end] == gateway_rows[-1])
        start = end


def _get_points(catalog: PointCatalog, batches: Batches, positions: IndexArray, columns: ReadingColumns) -> Int64Array:
    sensor_start = catalog.point_start[batches.gateway_index[batches.gateway_starts[:-1]]]
    return np.asarray(sensor_start[positions] + columns.wire_index)


def _gather_columns(parsed: _ParsedSegment, gateway_starts: Int64Array) -> ReadingColumns:
    batches = parsed.batches
    rows = batches.row_starts[gateway_starts] - batches.row_starts[gateway_starts[0]]
    columns = ReadingColumns.allocate(rows[-1])
    for position in range(len(rows) - 1):
        selected = slice(gateway_starts[position], gateway_starts[position + 1])
        gather_readings(
            parsed.data,
            parsed.body_offset[selected],
            batches.reading_count[selected],
            batches.base_time_us[selected],
            batches.newest_time_us[selected],
            *columns.select_rows(slice(rows[position], rows[position + 1])),
        )
    return columns


def _create_table(catalog: PointCatalog, batches: Batches, rows: SectionRows) -> pa.Table:
    points = _get_points(catalog, batches, rows.gateway_position, rows.columns)
    is_first = np.diff(points, prepend=-1) != 0
    names = pa.array(catalog.get_column("id", points[is_first]).tolist(), pa.string())
    sensor_id = pa.DictionaryArray.from_arrays(np.cumsum(is_first, dtype=np.int32) - 1, names)
    area = batches.area[batches.gateway_starts[:-1]].astype(np.int32)[rows.gateway_position]
    return pa.Table.from_arrays([area, sensor_id, *rows.columns], schema=SCHEMA)
