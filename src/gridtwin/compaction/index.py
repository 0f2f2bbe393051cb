"""The part of a compacted file that is not a column: the batch headers and the entries that hold no batches."""

from dataclasses import dataclass, fields
from functools import cached_property

import msgspec
import numpy as np
import zstandard

from gridtwin.arrays import Int64Array
from gridtwin.errors import GridtwinError

FORMAT_VERSION = 1
VERSION_KEY = b"gridtwin.format_version"
INDEX_RANGE_KEY = b"gridtwin.index_range"
"""In the Parquet footer: the offset and size of the index, which lies between the last row group and the footer."""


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
    gateway_count: int
    """It holds the readings of the next this many items of `Batches.gateway_starts`."""
    checksum: int
    """Of the decoded columns."""


class _StoredIndex(msgspec.Struct, array_like=True):
    batch_columns: bytes
    row_groups: list[RowGroup]
    verbatim_payloads: dict[int, bytes]


def check_format_version(metadata: dict[bytes, bytes]) -> None:
    if int(metadata[VERSION_KEY]) != FORMAT_VERSION:
        raise GridtwinError(f"compacted segment has version={int(metadata[VERSION_KEY])}; expected {FORMAT_VERSION}")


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


def decode_index(data: bytes) -> tuple[Batches, list[RowGroup], dict[int, bytes]]:
    decompressor = zstandard.ZstdDecompressor().decompressobj()
    stored = msgspec.msgpack.decode(decompressor.decompress(data), type=_StoredIndex)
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
    return Batches(*columns), stored.row_groups, stored.verbatim_payloads
