"""Sparse LU factorization with 2x2 blocks on a fixed, symmetric pattern, which can redo a subset of its columns.

Blocks are stored by row as (a00, a01, a10, a11). Entry p of column k holds both L[row[p], k] and U[k, row[p]].
There is no pivoting: the caller accepts a solution only on its true residual.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import DTypeLike, NDArray
from scipy.sparse import csc_matrix, diags_array
from scipy.sparse.linalg import splu

from gridtwin.arrays import FloatArray, IndexArray
from gridtwin.contingency.blocks import (
    BlockArray,
    gather_column,
    scatter_column,
    subtract_times_left,
    subtract_times_right,
)
from gridtwin.jit import compile_kernel, compile_leaf_kernel
from gridtwin.model.graph import build_adjacency

UnsignedArray = NDArray[np.uint32]
"""Unsigned indices spare a kernel the check for negative ones."""


class Pattern(NamedTuple):
    column_start: UnsignedArray
    row: UnsignedArray
    """Increasing within a column, so the first is the column's parent in the elimination tree."""
    update_start: UnsignedArray
    updates: UnsignedArray
    """For each row k: the entries in that row, and the ends of their columns."""


class Factor(NamedTuple):
    inverse_diagonal: FloatArray
    lower: BlockArray
    upper: BlockArray
    error: FloatArray
    """For each column: the summed changes of its pivot that the factorization of earlier columns has left pending."""


def order_vertices(vertex_count: int, first: IndexArray, second: IndexArray) -> IndexArray:
    """Return each vertex's position in a minimum-degree elimination order."""
    adjacency = build_adjacency(vertex_count, first, second)
    matrix = csc_matrix(diags_array(adjacency.sum(axis=1) + 1.0) - adjacency)
    return np.asarray(splu(matrix, "MMD_AT_PLUS_A", 0.0, 1, 1, {"SymmetricMode": True}).perm_c, np.int32)


def create_pattern(neighbour_start: UnsignedArray, neighbours: UnsignedArray) -> Pattern:
    """Return the factor's pattern for a graph whose vertices are numbered in elimination order."""
    return Pattern(*_analyze_graph(neighbour_start, neighbours))


def create_factor(pattern: Pattern, block_dtype: DTypeLike) -> Factor:
    column_count, (lower, upper) = len(pattern.column_start) - 1, np.zeros((2, len(pattern.row), 4), block_dtype)
    return Factor(np.zeros((column_count, 4)), lower, upper, np.full(column_count, np.inf))


@compile_kernel
def _analyze_graph(
    neighbour_start: UnsignedArray, neighbours: UnsignedArray
) -> tuple[UnsignedArray, UnsignedArray, UnsignedArray, UnsignedArray]:
    count = len(neighbour_start) - 1
    parent, cursor = np.full(count, -1), np.zeros(count, np.uint32)
    column_start, update_start = np.zeros(count + 1, np.uint32), np.zeros(count + 1, np.uint32)
    row, updates = np.zeros(0, np.uint32), np.zeros((0, 2), np.uint32)
    # Row k has an entry in each column on the tree paths from its earlier neighbours. The first pass counts them.
    for is_filling in (False, True):
        mark, entry_count = np.full(count, -1), 0
        for vertex in range(count):
            for neighbour in neighbours[neighbour_start[vertex] : neighbour_start[vertex + 1]]:
                column = np.int64(neighbour)
                while column < vertex and mark[column] != vertex:
                    mark[column] = vertex
                    if is_filling:
                        row[cursor[column]] = vertex
                        updates[entry_count, 0], updates[entry_count, 1] = cursor[column], column_start[column + 1]
                    elif parent[column] < 0:
                        parent[column] = vertex
                    cursor[column] += 1
                    entry_count += 1
                    column = parent[column]
            update_start[vertex + 1] = entry_count
        if not is_filling:
            column_start[1:] = np.cumsum(cursor)
            cursor[:] = column_start[:-1]
            row, updates = np.zeros(entry_count, np.uint32), np.zeros((entry_count, 2), np.uint32)
    return column_start, row, update_start, updates


@compile_leaf_kernel
def clear_column(pattern: Pattern, factor: Factor, column: int, position: UnsignedArray, updates: FloatArray) -> None:
    """Set the blocks of `column` to 0, and `position` at each of its rows to that row's entry.

    Saves in `updates` what the column has subtracted from the diagonal of each of its rows.
    """
    diagonal, lower, upper, _ = factor
    start = pattern.column_start[column]
    for entry in range(start, pattern.column_start[column + 1]):
        position[pattern.row[entry]] = entry
        for part in range(4):
            updates[entry - start, part] = _multiply_part(factor, entry, part)
        for part in range(4):
            lower[entry, part] = upper[entry, part] = 0.0
    for part in range(4):
        diagonal[column, part] = 0.0


@compile_leaf_kernel
def _multiply_part(factor: Factor, entry: int, part: int) -> float:
    """Return one element of the product of an entry's lower and upper blocks."""
    lower, upper, row, column = factor.lower, factor.upper, part & 2, part & 1
    return float(lower[entry, row] * upper[entry, column] + lower[entry, row + 1] * upper[entry, column + 2])


@compile_leaf_kernel
def factorize_column(
    pattern: Pattern, factor: Factor, column: int, position: UnsignedArray, old_updates: FloatArray
) -> None:
    """Factorize `column`, which holds the matrix's own blocks, and add to the error of the columns that depend on it.

    `position` and `old_updates` are those that `clear_column` wrote.
    """
    column_start, row, update_start, updates = pattern
    diagonal, lower, upper, error = factor
    d0, d1, d2, d3 = diagonal[column, 0], diagonal[column, 1], diagonal[column, 2], diagonal[column, 3]
    for update in range(update_start[column], update_start[column + 1]):
        first = updates[update, 0]
        l0, l1, l2, l3 = lower[first, 0], lower[first, 1], lower[first, 2], lower[first, 3]
        u0, u1, u2, u3 = upper[first, 0], upper[first, 1], upper[first, 2], upper[first, 3]
        d0 -= l0 * u0 + l1 * u2
        d1 -= l0 * u1 + l1 * u3
        d2 -= l2 * u0 + l3 * u2
        d3 -= l2 * u1 + l3 * u3
        for entry in range(np.uint32(first + 1), updates[update, 1]):
            target = position[row[entry]]
            subtract_times_right(lower, target, entry, (u0, u1, u2, u3))
            subtract_times_left(upper, target, entry, (l0, l1, l2, l3))
    determinant = d0 * d3 - d1 * d2
    # A singular pivot holds its unknowns fixed. An infinity would reach other islands through structural zeros.
    inverse = 1 / determinant if abs(determinant) > 1e-30 else 0.0
    d0, d1, d2, d3 = d3 * inverse, -d1 * inverse, -d2 * inverse, d0 * inverse
    diagonal[column, 0], diagonal[column, 1], diagonal[column, 2], diagonal[column, 3] = d0, d1, d2, d3
    error[column] = 0.0
    for entry in range(column_start[column], column_start[column + 1]):
        a0, a1, a2, a3 = lower[entry, 0], lower[entry, 1], lower[entry, 2], lower[entry, 3]
        lower[entry, 0], lower[entry, 1] = a0 * d0 + a1 * d2, a0 * d1 + a1 * d3
        lower[entry, 2], lower[entry, 3] = a2 * d0 + a3 * d2, a2 * d1 + a3 * d3
        change = 0.0
        for part in range(4):
            change += abs(_multiply_part(factor, entry, part) - old_updates[entry - column_start[column], part])
        error[row[entry]] += change


@compile_leaf_kernel
def substitute_forward(pattern: Pattern, factor: Factor, columns: UnsignedArray, vector: FloatArray) -> None:
    """Eliminate `columns`, which must be ascending, from the right-hand side `vector` of shape (column_count, 2)."""
    column_start, row, lower = pattern.column_start, pattern.row, factor.lower
    for column in columns:
        if vector[column, 0] != 0.0 or vector[column, 1] != 0.0:
            scatter_column(lower, row, vector, column, column_start[column], column_start[column + np.uint32(1)])


@compile_leaf_kernel
def substitute_backward(pattern: Pattern, factor: Factor, columns: UnsignedArray, vector: FloatArray) -> None:
    """Complete the solution at the ascending `columns`. Their other ancestors must have theirs."""
    column_start, row = pattern.column_start, pattern.row
    diagonal, _, upper, _ = factor
    for index in range(len(columns) - 1, -1, -1):
        column = columns[np.uint32(index)]
        gather_column(upper, row, vector, column, column_start[column], column_start[column + np.uint32(1)])
        y0, y1 = vector[column, 0], vector[column, 1]
        vector[column, 0] = diagonal[column, 0] * y0 + diagonal[column, 1] * y1
        vector[column, 1] = diagonal[column, 2] * y0 + diagonal[column, 3] * y1
