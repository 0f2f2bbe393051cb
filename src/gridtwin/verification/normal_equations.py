"""Sparse normal equations in double-double arithmetic (about 32 significant digits).

A gain matrix holds entries of 1e20 (a zero injection beside a reactance of 1e-5 per unit) and, in an unobservable
region, pivots of 1e-6. Float64 cannot represent both. With twice the digits the reference estimator needs no special
treatment of either. A double-double number is a pair (high, low) of float64 whose exact sum is its value.
"""

from typing import Any

import numpy as np
import pymetis
from numba import types
from numba.extending import intrinsic
from scipy import sparse

from gridtwin.arrays import FloatArray, IndexArray, Int64Array
from gridtwin.jit import compile_kernel

Pair = tuple[float, float]


def _define_fused_multiply_add(_context: Any, _a: Any, _b: Any, _c: Any) -> Any:
    signature = types.float64(types.float64, types.float64, types.float64)
    return signature, lambda _target, builder, _signature, arguments: builder.fma(*arguments)


_fused_multiply_add: Any = intrinsic(_define_fused_multiply_add)


@compile_kernel
def _multiply(a: Pair, b: Pair) -> Pair:
    high = a[0] * b[0]
    return high, _fused_multiply_add(a[0], b[0], -high) + (a[0] * b[1] + a[1] * b[0])


@compile_kernel
def _add(a: Pair, b: Pair) -> Pair:
    total = a[0] + b[0]
    share = total - a[0]
    error = (a[0] - (total - share)) + (b[0] - share) + (a[1] + b[1])
    high = total + error
    return high, error - (high - total)


@compile_kernel
def _invert(a: Pair) -> Pair:
    guess = 1.0 / a[0]
    remainder = _add((1.0, 0.0), _multiply(a, (-guess, 0.0)))
    return _add((guess, 0.0), _multiply(remainder, (guess, 0.0)))


@compile_kernel
def _load(array: FloatArray, index: int) -> Pair:
    return array[index, 0], array[index, 1]


@compile_kernel
def _store(array: FloatArray, index: int, value: Pair) -> None:
    array[index, 0], array[index, 1] = value


@compile_kernel
def _accumulate(array: FloatArray, index: int, a: Pair, b: Pair) -> None:
    """array[index] += a * b."""
    _store(array, index, _add(_load(array, index), _multiply(a, b)))


@compile_kernel
def _compute_fill(start: IndexArray, row: IndexArray) -> tuple[Int64Array, IndexArray]:
    """Return the CSC pattern of L, diagonal included: each column is its own pattern merged with its children's."""
    size = len(start) - 1
    fill_start = np.zeros(size + 1, np.int64)
    fill_row = np.empty(2 * len(row) + size, np.int32)
    first_child, next_sibling, marker = np.full(size, -1), np.full(size, -1), np.full(size, -1)
    for column in range(size):
        begin = end = fill_start[column]
        if begin + size > len(fill_row):
            fill_row = np.concatenate((fill_row, fill_row))
        fill_row[end] = column
        end += 1
        candidates, child = row[start[column] : start[column + 1]], first_child[column]
        while True:
            for candidate in candidates:
                if candidate > column and marker[candidate] != column:
                    marker[candidate] = column
                    fill_row[end] = candidate
                    end += 1
            if child < 0:
                break
            candidates, child = fill_row[fill_start[child] : fill_start[child + 1]], next_sibling[child]
        fill_row[begin:end].sort()
        fill_start[column + 1] = end
        if end - begin > 1:
            parent = fill_row[begin + 1]
            next_sibling[column], first_child[parent] = first_child[parent], column
    return fill_start, fill_row[: fill_start[size]].copy()


@compile_kernel
def _find_entry(start: Int64Array, row: IndexArray, first: int, second: int) -> int:
    column = min(first, second)
    return int(start[column] + np.searchsorted(row[start[column] : start[column + 1]], max(first, second)))


@compile_kernel
def _assemble_gain(
    start: Int64Array, row: IndexArray, pointer: IndexArray, index: IndexArray, data: FloatArray, damping: float
) -> FloatArray:
    """Return the lower triangle of A^T A + damping * I for the CSR matrix A = (pointer, index, data)."""
    gain = np.zeros((len(row), 2))
    for column in range(len(start) - 1):
        gain[start[column], 0] = damping
    for equation in range(len(pointer) - 1):
        for p in range(pointer[equation], pointer[equation + 1]):
            for q in range(pointer[equation], p + 1):
                _accumulate(gain, _find_entry(start, row, index[p], index[q]), (data[p], 0.0), (data[q], 0.0))
    return gain


@compile_kernel
def _factorize(start: Int64Array, row: IndexArray, factor: FloatArray) -> None:
    """Overwrite the gain with L D L^T (D on the diagonal), column by column, looking left."""
    size = len(start) - 1
    work = np.zeros((size, 2))
    # Column k is on the linked list of the next column that it updates, which is row[cursor[k]].
    cursor, head, link = start[:-1].copy(), np.full(size, -1), np.full(size, -1)
    for column in range(size):
        for p in range(start[column], start[column + 1]):
            _store(work, row[p], _load(factor, p))
        link[column] = -1
        source = head[column]
        while source >= 0:
            product = _multiply(_load(factor, cursor[source]), _load(factor, start[source]))
            coefficient = (-product[0], -product[1])
            for p in range(cursor[source], start[source + 1]):
                _accumulate(work, row[p], _load(factor, p), coefficient)
            following = link[source]
            _advance_column(start, row, cursor, head, link, source)
            source = following
        _store(factor, start[column], _load(work, column))
        reciprocal = _invert(_load(work, column))
        for p in range(start[column] + 1, start[column + 1]):
            _store(factor, p, _add((0.0, 0.0), _multiply(_load(work, row[p]), reciprocal)))
        _advance_column(start, row, cursor, head, link, column)


@compile_kernel
def _advance_column(
    start: Int64Array, row: IndexArray, cursor: Int64Array, head: Int64Array, link: Int64Array, column: int
) -> None:
    cursor[column] += 1
    if cursor[column] < start[column + 1]:
        target = row[cursor[column]]
        link[column], head[target] = head[target], column


@compile_kernel
def _multiply_transposed(
    size: int, pointer: IndexArray, index: IndexArray, data: FloatArray, vector: FloatArray
) -> FloatArray:
    result = np.zeros((size, 2))
    for equation in range(len(pointer) - 1):
        for p in range(pointer[equation], pointer[equation + 1]):
            _accumulate(result, index[p], (data[p], 0.0), (vector[equation], 0.0))
    return result


@compile_kernel
def _substitute(start: Int64Array, row: IndexArray, factor: FloatArray, vector: FloatArray) -> None:
    size = len(start) - 1
    for column in range(size):
        negated = (-vector[column, 0], -vector[column, 1])
        for p in range(start[column] + 1, start[column + 1]):
            _accumulate(vector, row[p], _load(factor, p), negated)
    for column in range(size - 1, -1, -1):
        _store(vector, column, _multiply(_load(vector, column), _invert(_load(factor, start[column]))))
        for p in range(start[column] + 1, start[column + 1]):
            _accumulate(vector, column, (-factor[p, 0], -factor[p, 1]), _load(vector, row[p]))


@compile_kernel
def _invert_selected(start: Int64Array, row: IndexArray, factor: FloatArray) -> FloatArray:
    """Return Z = (L D L^T)^-1 on the pattern of L: Z[S, j] = -Z[S, S] L[S, j], Z[j, j] = 1 / D[j] - L[S, j] Z[S, j]."""
    size = len(start) - 1
    inverse = np.zeros_like(factor)
    entry_of_row = np.full(size, -1)
    for column in range(size - 1, -1, -1):
        begin, end = start[column] + 1, start[column + 1]
        for p in range(begin, end):
            entry_of_row[row[p]] = p
        for p in range(begin, end):
            negated = (-factor[p, 0], -factor[p, 1])
            total = _multiply(_load(inverse, start[row[p]]), negated)
            for q in range(start[row[p]] + 1, start[row[p] + 1]):
                other = entry_of_row[row[q]]
                if other >= 0:
                    _accumulate(inverse, other, _load(inverse, q), negated)
                    total = _add(total, _multiply(_load(inverse, q), (-factor[other, 0], -factor[other, 1])))
            _store(inverse, p, _add(_load(inverse, p), total))
        _store(inverse, begin - 1, _invert(_load(factor, begin - 1)))
        for p in range(begin, end):
            entry_of_row[row[p]] = -1
            _accumulate(inverse, begin - 1, (-factor[p, 0], -factor[p, 1]), _load(inverse, p))
    return inverse


@compile_kernel
def _compute_quadratic_forms(
    start: Int64Array, row: IndexArray, inverse: FloatArray, pointer: IndexArray, index: IndexArray, data: FloatArray
) -> FloatArray:
    result = np.zeros((len(pointer) - 1, 2))
    for equation in range(len(pointer) - 1):
        for p in range(pointer[equation], pointer[equation + 1]):
            for q in range(pointer[equation], p + 1):
                product = _multiply((data[p], 0.0), (data[q] if p == q else 2.0 * data[q], 0.0))
                _accumulate(result, equation, product, _load(inverse, _find_entry(start, row, index[p], index[q])))
    return result[:, 0].copy()


class NormalEquations:
    """Solves with G = A^T A + damping * I for matrices A whose rows each lie inside one row of `structure`."""

    def __init__(self, structure: sparse.csr_array) -> None:
        pattern = sparse.csr_array(structure.T @ structure)
        self._size = pattern.shape[0]
        adjacency = sparse.csr_array(sparse.triu(pattern, 1) + sparse.tril(pattern, -1))
        self._rank = np.arange(self._size, dtype=np.int32)
        if adjacency.nnz:
            _, rank = pymetis.nested_dissection(pymetis.CSRAdjacency(adjacency.indptr, adjacency.indices))
            self._rank = np.asarray(rank, np.int32)
        order = np.argsort(self._rank)
        permuted = adjacency[order][:, order]
        self._start, self._row = _compute_fill(permuted.indptr.astype(np.int32), permuted.indices.astype(np.int32))
        self._factor = np.zeros((0, 2))

    def _permute_columns(self, matrix: sparse.csr_array) -> tuple[IndexArray, IndexArray, FloatArray]:
        return matrix.indptr.astype(np.int32), self._rank[matrix.indices], np.ascontiguousarray(matrix.data)

    def factorize(self, matrix: sparse.csr_array, damping: float) -> None:
        self._factor = _assemble_gain(self._start, self._row, *self._permute_columns(matrix), damping)
        _factorize(self._start, self._row, self._factor)

    def solve_projected(self, matrix: sparse.csr_array, vector: FloatArray) -> FloatArray:
        """Return G^-1 matrix^T vector."""
        solution = _multiply_transposed(self._size, *self._permute_columns(matrix), vector)
        _substitute(self._start, self._row, self._factor, solution)
        return np.take(solution[:, 0], self._rank)

    def compute_variances(self, gradients: sparse.csr_array) -> FloatArray:
        """Return g G^-1 g^T for each row g of `gradients`."""
        inverse = _invert_selected(self._start, self._row, self._factor)
        return _compute_quadratic_forms(self._start, self._row, inverse, *self._permute_columns(gradients))
