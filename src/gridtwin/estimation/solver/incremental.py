"""A least-squares problem of full rank, whose Cholesky factor is updated for the rows that have changed.

A row affects only the columns on the elimination tree's paths from its variables to the root. Those are assembled and
eliminated anew, so an update has the rounding errors of a complete factorization, which a downdate would not.
Blocks are row-major 2x2 matrices, and all numeric arrays are flat.
"""

import math
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from gridtwin.arrays import BoolArray, FloatArray, IndexArray
from gridtwin.estimation.compilation import (
    compile_entry,
    compile_inline,
    make_unsigned,
    widen_integer,
)
from gridtwin.estimation.parameters import MIN_PIVOT, MIN_WEIGHT, ROUNDING_RATIO
from gridtwin.estimation.solver.lanes import (
    Lanes,
    broadcast_value,
    load_half,
    load_lanes,
    multiply_blocks,
    pack_lanes,
    shuffle_lanes,
    store_lanes,
    transpose_block,
    unpack_lanes,
)
from gridtwin.estimation.solver.patterns import Pattern
from gridtwin.estimation.solver.tiles import allocate_aligned


class LeastSquares(NamedTuple):
    jacobian: FloatArray
    weights: FloatArray
    mismatches: FloatArray
    """Of each row, the measured value less the value at the point of linearization."""
    is_changed: BoolArray
    """For each element, whether one of the above has changed since the latest factorization."""
    is_dirty: BoolArray
    factor: FloatArray
    """L S. A diagonal block holds the inverse of its lower triangular part of L instead."""
    forward: FloatArray
    step: FloatArray
    residuals: FloatArray
    covariance: FloatArray
    unit: FloatArray
    """Scratch for one column."""


def allocate_problem(pattern: Pattern) -> LeastSquares:
    element_count, variable_count = len(pattern.entry_start) - 1, len(pattern.column_start) - 1
    jacobian = allocate_aligned(4 * len(pattern.entry_variable) + 8)
    jacobian[-8:] = 1, 0, 0, 1, -1, 0, 0, -1
    return LeastSquares(
        jacobian=jacobian,
        weights=np.zeros(2 * element_count),
        mismatches=np.zeros(2 * element_count),
        is_changed=np.ones(element_count, np.bool_),
        is_dirty=np.ones(variable_count, np.bool_),
        factor=allocate_aligned(4 * len(pattern.block_row)),
        forward=np.zeros(2 * variable_count),
        step=np.zeros(2 * variable_count),
        residuals=np.zeros(2 * element_count),
        covariance=allocate_aligned(4 * len(pattern.block_row)),
        unit=allocate_aligned(4 * variable_count),
    )


@compile_inline
def load_pair(table: NDArray[Any], index: int) -> tuple[Any, Any]:
    return table[np.uint64(2 * widen_integer(index))], table[np.uint64(2 * widen_integer(index) + 1)]


@compile_inline
def store_pair(table: FloatArray, index: int, first: float, second: float) -> None:
    table[np.uint64(2 * widen_integer(index))], table[np.uint64(2 * widen_integer(index) + 1)] = first, second


@compile_inline
def _load_quadruple(table: NDArray[Any], index: int) -> tuple[Any, Any, Any, Any]:
    return load_pair(table, 2 * widen_integer(index)) + load_pair(table, 2 * widen_integer(index) + 1)


@compile_inline
def store_block(table: FloatArray, index: int, a0: float, a1: float, a2: float, a3: float) -> None:
    store_pair(table, 2 * widen_integer(index), a0, a1)
    store_pair(table, 2 * widen_integer(index) + 1, a2, a3)


@compile_inline
def _repeat_pair(table: FloatArray, index: int) -> Lanes:
    """Return the block whose two rows are pair `index`."""
    return load_half(table, 2 * widen_integer(index))


@compile_inline
def _sum_rows(block: Lanes) -> tuple[float, float]:
    a0, a1, a2, a3 = unpack_lanes(block)
    return a0 + a1, a2 + a3


@compile_inline
def _add_product(table: FloatArray, index: int, first: Lanes, second: Lanes) -> None:
    total = load_lanes(table, index) + shuffle_lanes(first, "0022") * shuffle_lanes(second, "0101")
    store_lanes(table, index, total + shuffle_lanes(first, "1133") * shuffle_lanes(second, "2323"))


@compile_inline
def _get_range(starts: IndexArray, index: int) -> range:
    return range(starts[make_unsigned(index)], starts[make_unsigned(index + 1)])


@compile_inline
def _load_weights(problem: LeastSquares, element: int) -> Lanes:
    """Return the block with an element's two weights in each row."""
    return _repeat_pair(problem.weights, element) + broadcast_value(MIN_WEIGHT)


@compile_inline
def _assemble_column(pattern: Pattern, problem: LeastSquares, column: int) -> tuple[float, float]:
    """Set a column of H' W H in `factor`, and return its part of H' W `mismatches`."""
    jacobian, gradient = problem.jacobian, broadcast_value(0.0)
    for block in _get_range(pattern.column_start, column):
        store_lanes(problem.factor, block, gradient)
    for pair in _get_range(pattern.pair_start, column):
        left, right, block, element = _load_quadruple(pattern.pairs, pair)
        weighted = transpose_block(load_lanes(jacobian, left)) * _load_weights(problem, element)
        _add_product(problem.factor, block, weighted, load_lanes(jacobian, right))
    for position in _get_range(pattern.column_entry_start, column):
        entry, element = load_pair(pattern.column_entries, position)
        weighted = _load_weights(problem, element) * _repeat_pair(problem.mismatches, element)
        gradient += transpose_block(load_lanes(jacobian, entry)) * weighted
    return _sum_rows(gradient)


@compile_inline
def _eliminate_column(pattern: Pattern, problem: LeastSquares, column: int) -> None:
    factor, diagonal = problem.factor, pattern.column_start[column]
    y0, y1 = _assemble_column(pattern, problem, column)
    d0, _, _, d3 = _load_quadruple(factor, diagonal)
    sign, min_pivot = pattern.signs[column], max(MIN_PIVOT, ROUNDING_RATIO * max(d0, d3))
    min_first, min_second = (min_pivot, min_pivot) if sign > 0 else (-d0, -d3)
    known = broadcast_value(0.0)
    for update in _get_range(pattern.update_start, column):
        first, source = load_pair(pattern.updates, update)
        left, block = load_lanes(factor, first), widen_integer(first)
        known += left * _repeat_pair(problem.forward, source)
        right = transpose_block(left) * broadcast_value(-pattern.signs[source])
        for position in _get_range(pattern.target_start, first):
            _add_product(factor, pattern.targets[position], load_lanes(factor, block), right)
            block += 1
    (d0, _, d2, d3), (x0, x1) = _load_quadruple(factor, diagonal), _sum_rows(known)
    t0 = 1 / math.sqrt(max(sign * d0, min_first))
    t3 = 1 / math.sqrt(max(sign * d3 - (d2 * t0) ** 2, min_second))
    t2 = -sign * d2 * t0 * t0 * t3
    store_lanes(factor, diagonal, pack_lanes(t0, 0.0, t2, t3))
    store_pair(problem.forward, column, sign * t0 * (y0 - x0), sign * (t2 * (y0 - x0) + t3 * (y1 - x1)))
    for block in range(diagonal + 1, pattern.column_start[column + 1]):
        store_lanes(factor, block, multiply_blocks(load_lanes(factor, block), pack_lanes(t0, t2, 0.0, t3)))


@compile_inline
def _substitute_backward(pattern: Pattern, factor: FloatArray, forward: FloatArray, solution: FloatArray) -> None:
    for column in range(len(pattern.column_start) - 2, -1, -1):
        diagonal, sign, known = pattern.column_start[column], pattern.signs[column], broadcast_value(0.0)
        for block in range(pattern.column_start[column + 1] - 1, diagonal, -1):
            values = _repeat_pair(solution, pattern.block_row[make_unsigned(block)])
            known += transpose_block(load_lanes(factor, block)) * values
        (t0, _, t2, t3), (y0, y1), (x0, x1) = (
            _load_quadruple(factor, diagonal),
            load_pair(forward, column),
            _sum_rows(known),
        )
        y0, y1 = y0 - sign * x0, y1 - sign * x1
        store_pair(solution, column, t0 * y0 + t2 * y1, t3 * y1)


@compile_entry
def solve_problem(pattern: Pattern, problem: LeastSquares) -> float:
    """Update the factor, set `step` and the `residuals` after it, and return their weighted sum of squares."""
    is_dirty = problem.is_dirty
    for element in range(len(problem.is_changed)):
        if problem.is_changed[element]:
            problem.is_changed[element], is_dirty[pattern.multipliers[element]] = False, True
            for entry in _get_range(pattern.entry_start, element):
                is_dirty[pattern.entry_variable[entry]] = True
    for column in range(len(is_dirty)):
        if is_dirty[column]:
            _eliminate_column(pattern, problem, column)
            if pattern.column_start[column] + 1 < pattern.column_start[column + 1]:
                is_dirty[pattern.block_row[pattern.column_start[column] + 1]] = True
            is_dirty[column] = False
    _substitute_backward(pattern, problem.factor, problem.forward, problem.step)
    squares = 0.0
    for element in range(len(problem.is_changed)):
        change = broadcast_value(0.0)
        for entry in _get_range(pattern.entry_start, element):
            step = _repeat_pair(problem.step, pattern.entry_variable[entry])
            change += load_lanes(problem.jacobian, entry) * step
        (r0, r1), (x0, x1), (w0, w1) = (
            load_pair(problem.mismatches, element),
            _sum_rows(change),
            load_pair(problem.weights, element),
        )
        store_pair(problem.residuals, element, r0 - x0, r1 - x1)
        squares += w0 * (r0 - x0) ** 2 + w1 * (r1 - x1) ** 2
    return squares


@compile_entry
def compute_row_variances(pattern: Pattern, problem: LeastSquares, variances: FloatArray) -> None:
    """Invert the gain matrix on the factor's pattern (Takahashi), and set the variance of each row's estimate."""
    factor, covariance, unit, jacobian = problem.factor, problem.covariance, problem.unit, problem.jacobian
    variances[:], identity = 0.0, len(pattern.entry_variable)
    for column in range(len(pattern.column_start) - 2, -1, -1):
        diagonal, stop = widen_integer(pattern.column_start[column]), widen_integer(pattern.column_start[column + 1])
        inverse, sign = load_lanes(factor, diagonal), pattern.signs[column]
        own = multiply_blocks(transpose_block(inverse), inverse * broadcast_value(sign))
        inverse = inverse * broadcast_value(-sign)
        for block in range(diagonal + 1, stop):
            store_lanes(unit, block - diagonal, multiply_blocks(load_lanes(factor, block), inverse))
            store_lanes(covariance, block, broadcast_value(0.0))
        for block in range(diagonal + 1, stop):
            shift, multiplier = pattern.target_start[make_unsigned(block)] - block, load_lanes(unit, block - diagonal)
            known = load_lanes(covariance, pattern.targets[make_unsigned(shift + block)])
            total = load_lanes(covariance, block) + multiply_blocks(known, multiplier)
            for other in range(block + 1, stop):
                known = load_lanes(covariance, pattern.targets[make_unsigned(shift + other)])
                _add_product(covariance, other, known, multiplier)
                total += multiply_blocks(transpose_block(known), load_lanes(unit, other - diagonal))
            store_lanes(covariance, block, total)
            own += multiply_blocks(transpose_block(multiplier), total)
        d0, d1, _, d3 = unpack_lanes(own)
        store_lanes(covariance, diagonal, pack_lanes(d0, d1, d1, d3))
        for pair in _get_range(pattern.pair_start, column):
            left, right, block, element = _load_quadruple(pattern.pairs, pair)
            product = multiply_blocks(load_lanes(jacobian, left), load_lanes(covariance, block))
            v0, v1 = _sum_rows(product * load_lanes(jacobian, right))
            # With a multiplier, the variance is H times the covariance of the variables and the multiplier.
            count = 1.0 + ((block != diagonal) & (max(left, right) < identity)) - (left > identity)
            first, second = load_pair(variances, element)
            store_pair(variances, element, first + count * v0, second + count * v1)


@compile_entry
def compute_row_covariance(pattern: Pattern, problem: LeastSquares, first_row: int, second_row: int) -> float:
    """Return the covariance of two rows' estimates: the product of their forward substitutions."""
    unit, is_dirty, covariance = problem.unit, problem.is_dirty, 0.0
    unit[:] = 0.0
    for side, row in enumerate((first_row, second_row)):
        for entry in _get_range(pattern.entry_start, row // 2):
            variable, (a0, a1) = pattern.entry_variable[entry], load_pair(problem.jacobian, 2 * entry + row % 2)
            x0, x1 = load_pair(unit, 2 * variable + side)
            store_pair(unit, 2 * variable + side, x0 + a0, x1 + a1)
            is_dirty[variable] = True
    for column in range(len(is_dirty)):
        if is_dirty[column]:
            diagonal, is_dirty[column] = pattern.column_start[column], False
            t0, _, t2, t3 = _load_quadruple(problem.factor, diagonal)
            x0, x1, y0, y1 = _load_quadruple(unit, column)
            x0, x1, y0, y1 = -t0 * x0, -t2 * x0 - t3 * x1, -t0 * y0, -t2 * y0 - t3 * y1
            sign = pattern.signs[column]
            covariance += sign * (x0 * y0 + x1 * y1)
            x0, x1, y0, y1 = sign * x0, sign * x1, sign * y0, sign * y1
            for block in range(diagonal + 1, pattern.column_start[column + 1]):
                target = pattern.block_row[block]
                _add_product(
                    unit, target, pack_lanes(x0, x1, y0, y1), transpose_block(load_lanes(problem.factor, block))
                )
                is_dirty[target] = True
    return covariance


@compile_entry
def compute_occam_term(pattern: Pattern, problem: LeastSquares) -> float:
    """Return ln det(gain) plus the log variances of all rows: the part of -2 ln(marginal likelihood) without data."""
    total = 0.0
    for diagonal in pattern.column_start[:-1]:
        t0, _, _, t3 = _load_quadruple(problem.factor, diagonal)
        total -= 2 * math.log(t0 * t3)
    for element in range(len(problem.is_changed)):
        w0, w1 = load_pair(problem.weights, element)
        total -= math.log((w0 if w0 > 0 else 1.0) * (w1 if w1 > 0 else 1.0))
        if pattern.signs[pattern.multipliers[element]] < 0:
            total -= math.log((w0 + MIN_WEIGHT) * (w1 + MIN_WEIGHT))
    return total
