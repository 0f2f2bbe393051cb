"""The columns of one row group that the entries are rebuilt from."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from xxhash import xxh3_64

from gridtwin.arrays import ByteArray, IndexArray, Int64Array, RecordArray

COLUMN_DTYPES = (np.uint16, np.int64, np.float32, np.uint8, np.int32)


class ReadingColumns(NamedTuple):
    """The field names are those of the Parquet columns."""

    wire_index: RecordArray
    event_time: Int64Array
    value: RecordArray
    quality: ByteArray
    batch_distance: IndexArray

    @classmethod
    def allocate(cls, row_count: int) -> "ReadingColumns":
        return cls._make(np.empty(row_count, dtype) for dtype in COLUMN_DTYPES)

    @classmethod
    def concatenate(cls, parts: Sequence["ReadingColumns"]) -> "ReadingColumns":
        return cls._make(map(np.concatenate, zip(cls.allocate(0), *parts, strict=True)))

    def select_rows(self, rows: slice | Int64Array) -> "ReadingColumns":
        return ReadingColumns._make(column[rows] for column in self)

    def compute_checksum(self) -> int:
        digest = xxh3_64()
        for column in self:
            digest.update(column.data)
        return digest.intdigest()
