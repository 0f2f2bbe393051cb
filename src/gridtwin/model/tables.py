"""Operations on tables (dataclasses whose fields are columns) and on text columns."""

from collections.abc import Iterable, Sequence
from dataclasses import fields, replace
from typing import TYPE_CHECKING, Any, TypeVar

import numpy as np
from numpy.typing import NDArray

from gridtwin.arrays import BoolArray, IndexArray, TextArray
from gridtwin.errors import InvalidInputError

if TYPE_CHECKING:
    from _typeshed import DataclassInstance

MAX_NAME_LENGTH = 100
IS_NOT_INDEXED_BY_ROW = "is_not_indexed_by_row"
"""A key of a field's metadata: `select_rows` keeps the field whole."""

Table = TypeVar("Table", bound="DataclassInstance")


def select_rows(table: Table, rows: NDArray[Any], **columns: NDArray[Any]) -> Table:
    """Return `rows` (indices or a mask) of each column. `columns` replace their namesakes and are not indexed."""
    names = [field.name for field in fields(table) if IS_NOT_INDEXED_BY_ROW not in field.metadata]
    selected = {name: getattr(table, name)[rows] for name in names if name not in columns}
    return replace(table, **selected, **columns)


def create_filled_table(table_type: Any, row_count: int, **columns: Any) -> Any:
    """Return a table for compiling kernels: `columns` are broadcast, and the others are 0."""

    def create_column(name: str) -> Any:
        dtype = np.bool_ if name.startswith("is_") else np.int32 if name.endswith("index") else np.float64
        return np.full(row_count, columns.get(name, 0), dtype)

    return table_type(*(create_column(field.name) for field in fields(table_type)))


def concatenate_tables(tables: Sequence[Table]) -> Table:
    names = [field.name for field in fields(tables[0])]
    return replace(tables[0], **{name: np.concatenate([getattr(table, name) for table in tables]) for name in names})


def encode_text(values: Iterable[str]) -> TextArray:
    values = list(values)
    if all(map(str.isascii, values)):  # NumPy encodes these three times as fast.
        return np.array(values, dtype=np.bytes_)
    return np.array([value.encode(errors="replace") for value in values], dtype=np.bytes_)


def encode_names(names: Iterable[str] | TextArray) -> TextArray:
    """Encode display names, truncated because the longest one sets the width of every row."""
    if isinstance(names, np.ndarray) and names.dtype.kind == "S":
        if names.tobytes().isascii():
            return names.astype(f"S{np.strings.str_len(names).max(initial=1).clip(max=MAX_NAME_LENGTH)}")
        names = [name.decode() for name in names.tolist()]
    truncated: list[Any] = [name[:MAX_NAME_LENGTH] for name in names]
    if mangled := next((name for name in truncated if "\ufffd" in name), None):
        raise InvalidInputError(f"name={mangled!r} is not valid UTF-8; save the file in the UTF-8 encoding")
    return encode_text(truncated)


def join_text(*parts: bytes | NDArray[Any]) -> TextArray:
    """Concatenate constants, text columns and integer columns row by row, at the smallest width that fits."""
    result: TextArray = np.array(b"")
    for part in parts:
        result = np.strings.add(result, np.asarray(part).astype(np.bytes_))
    return result.astype(f"S{np.strings.str_len(result).max(initial=1)}")


def remove_padding(texts: TextArray) -> TextArray:
    """Remove the blanks with which RAW files pad IDs and names: at both ends, and before a winding's number."""
    texts = np.strings.strip(texts)
    while (np.strings.find(texts, b" /") >= 0).any():
        texts = np.strings.replace(texts, b" /", b"/")
    return texts


def find_rows(keys: NDArray[Any], queries: NDArray[Any]) -> tuple[IndexArray, BoolArray]:
    """Return, for each query, its row in the unique `keys` (arbitrary if absent) and whether it is present."""
    if len(keys) == 0:
        return np.zeros(len(queries), np.int32), np.zeros(len(queries), np.bool_)
    order = np.argsort(keys, kind="stable")
    rows = order[np.minimum(np.searchsorted(keys[order], queries), len(keys) - 1)]
    return rows.astype(np.int32), keys[rows] == queries


def invert_permutation(order: NDArray[Any]) -> IndexArray:
    inverse = np.empty(len(order), np.int32)
    inverse[order] = np.arange(len(order), dtype=np.int32)
    return inverse


def compute_group_starts(group_index: NDArray[Any], group_count: int) -> IndexArray:
    """Return the first row of each group, and the row count, for rows that are sorted by `group_index`."""
    return np.concatenate([[0], np.cumsum(np.bincount(group_index, minlength=group_count))]).astype(np.int32)
