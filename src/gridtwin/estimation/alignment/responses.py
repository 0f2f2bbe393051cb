"""Solves a factorized power flow for unit injections, BATCH_SIZE at a time. SuperLU's solve is much slower."""

from typing import NamedTuple, TypeAlias

import numpy as np
from scipy.sparse import csr_array
from scipy.sparse.linalg import SuperLU

from gridtwin.arrays import FloatArray, IndexArray, RecordArray
from gridtwin.estimation.compilation import compile_allocating, compile_inline, make_unsigned, widen_integer
from gridtwin.estimation.solver.lanes import Lanes, broadcast_value, load_lanes, store_lanes

BATCH_SIZE = 16
_Batch: TypeAlias = tuple[Lanes, Lanes, Lanes, Lanes]


class SparseRows(NamedTuple):
    starts: IndexArray
    columns: IndexArray
    values: FloatArray


class FactorizedNetwork(NamedTuple):
    """The columns of all four matrices are in the order of the factorization."""

    lower: SparseRows
    upper: SparseRows
    """The columns of each row ascend, here and in `lower`, so the diagonal is at one end."""
    readings: SparseRows
    injections: SparseRows
    source_rows: IndexArray
    """The row of `lower` of each injection."""
    sources: FloatArray
    """The size of each injection."""


def create_network(
    factor: SuperLU, readings: csr_array, injections: csr_array, sources: FloatArray
) -> FactorizedNetwork:
    """`readings` and `injections` are rows of the Jacobian."""

    def convert_rows(matrix: csr_array, columns: IndexArray) -> SparseRows:
        return SparseRows(matrix.indptr.astype(np.int32), columns.astype(np.int32), matrix.data)

    lower, upper = (convert_rows(rows, rows.indices) for rows in (factor.L.tocsr(), factor.U.tocsr()))
    rows = (convert_rows(matrix, factor.perm_c[matrix.indices]) for matrix in (readings, injections))
    return FactorizedNetwork._make([lower, upper, *rows, factor.perm_r.astype(np.int32), sources])


@compile_inline
def _multiply_row(matrix: SparseRows, start: int, stop: int, solutions: FloatArray) -> _Batch:
    """Return the products of the entries `start` to `stop` of `matrix` with each of the `solutions`."""
    first = second = third = fourth = broadcast_value(0.0)
    for entry in range(start, stop):
        value = broadcast_value(matrix.values[make_unsigned(entry)])
        index = 4 * widen_integer(matrix.columns[make_unsigned(entry)])
        first += value * load_lanes(solutions, index)
        second += value * load_lanes(solutions, index + 1)
        third += value * load_lanes(solutions, index + 2)
        fourth += value * load_lanes(solutions, index + 3)
    return first, second, third, fourth


@compile_inline
def _substitute_row(known: _Batch, diagonal: float, row: int, solutions: FloatArray) -> None:
    inverse = broadcast_value(1 / diagonal)
    for part in range(4):
        store_lanes(solutions, 4 * row + part, (load_lanes(solutions, 4 * row + part) - known[part]) * inverse)


@compile_inline
def _store_products(matrix: SparseRows, row: int, solutions: FloatArray, products: FloatArray) -> None:
    batch = _multiply_row(matrix, matrix.starts[row], matrix.starts[row + 1], solutions)
    for part in range(4):
        store_lanes(products, part, batch[part])


@compile_allocating
def solve_responses(
    network: FactorizedNetwork, start: int, stop: int, responses: RecordArray, own_injections: FloatArray
) -> None:
    """Set the effect of each of the injections `start` to `stop` on all readings, and on its own node's injection."""
    lower, upper, size = network.lower, network.upper, len(network.source_rows)
    solutions, products = np.empty((size, BATCH_SIZE)), np.empty(BATCH_SIZE)
    for first in range(start, stop, BATCH_SIZE):
        count, first_row = min(BATCH_SIZE, stop - first), size
        solutions[:] = 0.0
        for lane in range(count):
            solutions[network.source_rows[first + lane], lane] = network.sources[first + lane]
            first_row = min(first_row, network.source_rows[first + lane])
        for row in range(first_row, size):
            known = _multiply_row(lower, lower.starts[row], lower.starts[row + 1] - 1, solutions)
            _substitute_row(known, 1.0, row, solutions)
        for row in range(size - 1, -1, -1):
            known = _multiply_row(upper, upper.starts[row] + 1, upper.starts[row + 1], solutions)
            _substitute_row(known, upper.values[upper.starts[row]], row, solutions)
        for row in range(responses.shape[1]):
            _store_products(network.readings, row, solutions, products)
            for lane in range(count):
                responses[make_unsigned(first + lane), make_unsigned(row)] = products[make_unsigned(lane)]
        for lane in range(count):
            _store_products(network.injections, first + lane, solutions, products)
            own_injections[first + lane] = products[lane]
