"""Column tables in kernels, against the same code on record arrays."""

import math

import numba
import numpy as np
import pytest

from gridtwin.columns import Columns, add_unordered, keep_largest, read_item
from gridtwin.structs import Struct, define_struct

DTYPE = np.dtype([("is_used", "?"), ("value", "f8"), ("count", "u2"), ("weight", "f4"), ("age", "i4")], align=True)


@define_struct
class TablePair(Struct):
    first: Columns
    second: Columns


@numba.njit
def update_rows(first, second):
    for index in range(1, len(first)):
        row = first[index]
        if row.is_used:
            row.weight = row["value"] * row.age
            row["count"] += 1
        # The second table may be the first, so each row depends on the previous one.
        row.age, row.is_used = second[index - 1].age + 1, row.weight > 0


@numba.njit
def update_pair(pair):
    update_rows(pair.first, pair.second)


@numba.njit
def reduce_values(values):
    total = largest = 0.0
    for index in range(len(values)):
        total, largest = add_unordered(total, read_item(values, index)), keep_largest(largest, values[index])
    return total, largest


def create_table(length, seed):
    table, random = Columns(length, DTYPE), np.random.default_rng(seed)
    for name in DTYPE.names:
        table[name] = random.integers(0, 3, length) - (name == "value")
    return table


@pytest.mark.parametrize("length", [0, 1, 63, 64, 65, 1000])
@pytest.mark.parametrize("is_shared", [False, True])
def test_a_kernel_changes_columns_as_it_changes_records(length, is_shared):
    first = create_table(length, 1)
    second, expected = first if is_shared else create_table(length, 2), first.copy_records()
    update_rows(expected, expected if is_shared else second.copy_records())
    update_pair(TablePair(first, second))
    assert first.copy_records().tolist() == expected.tolist()


@numba.njit
def rotate_rows(table):
    count = 0
    for row in table:
        row.inner.phasor, row.phasor = 1j * row.phasor, row.inner.phasor + count
        count += 1
    return count


@pytest.mark.parametrize("length", [0, 1, 65])
def test_a_kernel_iterates_over_columns_with_complex_and_nested_fields_as_over_records(length):
    expected = np.zeros(length, np.dtype([("flag", "?"), ("inner", [("phasor", "c8")]), ("phasor", "c16")], align=True))
    expected["phasor"], expected["inner"]["phasor"] = np.arange(length) + 2j, -np.arange(length)
    table = Columns.from_records(expected)
    assert rotate_rows(table) == rotate_rows(expected) == length
    assert table.copy_records().tolist() == expected.tolist()


def test_selected_rows_are_a_copy_that_refuses_writes():
    table = create_table(10, 1)
    assert table[2::3]["value"].tolist() == table["value"][2::3].tolist()
    with pytest.raises(ValueError, match="read-only"):
        table[:5]["value"] = 1.0


def test_a_struct_refuses_columns_of_another_dtype():
    pair = TablePair(create_table(3, 1), create_table(3, 2))
    with pytest.raises(TypeError, match=r"TablePair\.first"):
        pair.first = Columns(3, np.dtype([("value", "f4")]))


def test_the_reductions_of_a_vectorized_loop():
    values = np.arange(-500.0, 300.0)
    assert reduce_values(values) == (values.sum(), 299)
    assert reduce_values(values[:400])[1] == 0
    values[17] = math.nan
    assert reduce_values(values)[1] == 299
    values[18] = math.inf
    assert reduce_values(values)[1] == math.inf
