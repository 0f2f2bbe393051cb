"""The part of a compacted file that is not a column: the batch headers and the entries that hold no batches."""

from dataclasses import dataclass, fields
from functools import cached_property
from typing import Any, Generic, TypeVar

import msgspec
import numpy as np
import zstandard

from gridtwin.arrays import IndexArray, Int64Array
from gridtwin.errors import GridtwinError

FORMAT_VERSION = 2
VERSION_KEY = b"gridtwin.format_version"
INDEX_RANGE_KEY = b"gridtwin.index_range"
"""In the Parquet footer: the offset and size of the index, which lies between the last row group and the footer."""
NEVER_US = 2**63 - 1

Group = TypeVar("Group")


@dataclass(frozen=True)
class Batches:
    """One row for each batch, sorted by (gateway_index, newest_time_us). Most fields are those of the header."""

    entry_index: Int64Array
    area: Int64Array
    gateway_index: Int64Array
    flags: Int64Array
    reading_count: Int64Array
    newest_offset_us: Int64Array
    base_time_us: Int64Array
    reported_from_us: Int64Array
    reported_until_us: Int64Array

    @cached_property
    def newest_time_us(self) -> Int64Array:
        return self.base_time_us + self.newest_offset_us

    @cached_property
    def gateway_starts(self) -> Int64Array:
        """The first batch of each gateway that has any, and finally the batch count."""
        return np.flatnonzero(np.diff(self.gateway_index, prepend=-1, append=-2))

    @cached_property
    def row_starts(self) -> Int64Array:
        """The number of readings before each batch, and finally their total."""
        return np.concatenate(([0], np.cumsum(self.reading_count)))


HEADER_FIELDS = tuple(field.name for field in fields(Batches))[2:]


class RowGroup(msgspec.Struct, array_like=True):
    """The defaults describe a row group about which nothing is known."""

    gateway_rows: bytes
    """Pairs of int32: an index into `Batches.gateway_starts`, and the end of that gateway's rows."""
    checksum: int
    """Of the decoded columns."""
    min_time_us: int = 0
    max_time_us: int = NEVER_US
    replaced_at_us: int = NEVER_US
    """For each row, the file has a newer reading of its sensor that is not later than this."""
    has_breakers: bool = True
    has_future_readings: bool = True

    def get_gateway_rows(self) -> IndexArray:
        return np.frombuffer(self.gateway_rows, "<i4").reshape(-1, 2)


class _StoredIndex(msgspec.Struct, Generic[Group], array_like=True):
    batch_columns: bytes
    row_groups: list[Group]
    verbatim_payloads: dict[int, bytes]


def get_format_version(metadata: dict[bytes, bytes]) -> int:
    if not 1 <= (version := int(metadata[VERSION_KEY])) <= FORMAT_VERSION:
        raise GridtwinError(f"compacted segment has {version=}; expected 1 to {FORMAT_VERSION}")
    return version


def encode_index(batches: Batches, row_groups: list[RowGroup], verbatim_payloads: dict[int, bytes]) -> bytes:
    """Store each batch field as its difference from a predictable neighbour, one byte plane at a time."""
    residuals = np.array(
        [
            *(np.diff(column, prepend=0) for column in (batches.entry_index, batches.area, batches.gateway_index)),
            batches.flags,
            batches.reading_count,
            batches.newest_offset_us,
            np.diff(batches.base_time_us, prepend=0),
            batches.reported_from_us - batches.base_time_us,
            batches.reported_until_us - batches.reported_from_us,
        ],
        "<i8",
    )
    planes = residuals.view(np.uint8).reshape(len(residuals), len(batches.area), 8).transpose(0, 2, 1)
    body = msgspec.msgpack.encode(_StoredIndex(planes.tobytes(), row_groups, verbatim_payloads))
    return zstandard.ZstdCompressor(write_checksum=True).compress(body)


def decode_index(data: bytes, version: int) -> tuple[Batches, list[RowGroup], dict[int, bytes]]:
    decompressor = zstandard.ZstdDecompressor().decompressobj()
    index_type = _StoredIndex[tuple[int, int]] if version == 1 else _StoredIndex[RowGroup]
    stored: _StoredIndex[Any] = msgspec.msgpack.decode(decompressor.decompress(data), type=index_type)
    if not decompressor.eof:
        raise ValueError("the index ends before its checksum")
    column_count = len(fields(Batches))
    batch_count = len(stored.batch_columns) // (8 * column_count)
    planes = np.frombuffer(stored.batch_columns, np.uint8).reshape(column_count, 8, batch_count)
    residuals = np.empty((column_count, batch_count, 8), np.uint8)
    for plane in range(8):
        residuals[:, :, plane] = planes[:, plane]
    columns = residuals.view("<i8")[:, :, 0]
    for column in (0, 1, 2, 6):
        np.cumsum(columns[column], out=columns[column])
    columns[7] += columns[6]
    columns[8] += columns[7]
    batches = Batches(*columns)
    row_groups = _convert_row_groups(batches, stored.row_groups) if version == 1 else stored.row_groups
    return batches, row_groups, stored.verbatim_payloads


def _convert_row_groups(batches: Batches, stored_groups: list[tuple[int, int]]) -> list[RowGroup]:
    """In version 1, a row group is (gateway_count, checksum), and has all readings of the next gateways."""
    gateway_rows = batches.row_starts[batches.gateway_starts]
    row_groups, first = [], 0
    for gateway_count, checksum in stored_groups:
        positions = np.arange(first, first + gateway_count)
        pairs = np.column_stack([positions, gateway_rows[positions + 1] - gateway_rows[first]])
        row_groups.append(RowGroup(pairs.astype("<i4").tobytes(), checksum))
        first += gateway_count
    return row_groups
