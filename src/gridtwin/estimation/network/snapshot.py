"""A compact copy of an area's tables, from which they are restored in place."""

import numpy as np

from gridtwin.arrays import ByteArray, RecordArray
from gridtwin.columns import Columns
from gridtwin.estimation.network.layout import Tables
from gridtwin.structs import get_fields


def _list_arrays(tables: Tables) -> list[RecordArray]:
    fields = get_fields(tables).values()
    columns = [table[name] for table in fields if isinstance(table, Columns) for name in table.dtype.names or ()]
    return [*columns, *(array for array in fields if isinstance(array, np.ndarray))]


class TableSnapshot:
    def __init__(self, target: Tables, source: Tables) -> None:
        """`restore_tables` gives `target` the present content of `source`, which has the same shapes."""
        self._pairs: list[tuple[ByteArray, ByteArray | int]] = []
        for array, content in zip(_list_arrays(target), _list_arrays(source), strict=True):
            if content.size:
                rows = content.view(np.uint8).reshape(len(content), -1)
                # Most tables start with identical rows, and NumPy broadcasts the one that is kept.
                kept = 0 if not rows.any() else rows[:1].copy() if (rows == rows[0]).all() else rows
                self._pairs.append((array.view(np.uint8).reshape(rows.shape), kept))

    def restore_tables(self) -> None:
        for array, content in self._pairs:
            array[:] = content
