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
from gridtwin.estimation.solver.patterns import Pattern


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
    return LeastSquares(
        jacobian=np.concatenate([np.zeros(4 * len(pattern.entry_variable)), [1, 0, 0, 1, -1, 0, 0, -1]]),
        weights=np.zeros(2 * element_count),
        mismatches=np.zeros(2 * element_count),
        is_changed=np.ones(element_count, np.bool_),
        is_dirty=np.ones(variable_count, np.bool_),
        factor=np.zeros(4 * len(pattern.block_row)),
        forward=np.zeros(2 * variable_count),
        step=np.zeros(2 * variable_count),
        residuals=np.zeros(2 * element_count),
        covariance=np.zeros(4 * len(pattern.block_row)),
        unit=np.zeros(4 * variable_count),
    )


@compile_inline
def load_pair(table: NDArray[Any], index: int) -> tuple[Any, Any]:
    return table[np.uint64(2 * widen_integer(index))], table[np.uint64(2 * widen_integer(index) + 1)]


@compile_inline
def store_pair(table: FloatArray, index: int, first: float, second: float) -> None:
    table[np.uint64(2 * widen_integer(index))], table[np.uint64(2 * widen_integer(index) + 1)] = first, second


@compile_inline
def _load_block(table: NDArray[Any], index: int) -> tuple[Any, Any, Any, Any]:
    return load_pair(table, 2 * widen_integer(index)) + load_pair(table, 2 * widen_integer(index) + 1)


@compile_inline
def store_block(table: FloatArray, index: int, a0: float, a1: float, a2: float, a3: float) -> None:
    store_pair(table, 2 * widen_integer(index), a0, a1)
    store_pair(table, 2 * widen_integer(index) + 1, a2, a3)


@compile_inline
def _add_block(table: FloatArray, index: int, a0: float, a1: float, a2: float, a3: float) -> None:
    t0, t1, t2, t3 = _load_block(table, index)
    store_block(table, index, t0 + a0, t1 + a1, t2 + a2, t3 + a3)


@compile_inline
def _get_range(starts: IndexArray, index: int) -> range:
    return range(starts[make_unsigned(index)], starts[make_unsigned(index + 1)])


@compile_inline
def _load_weights(problem: LeastSquares, element: int) -> tuple[float, float]:
    first, second = load_pair(problem.weights, element)
    return first + MIN_WEIGHT, second + MIN_WEIGHT


@compile_inline
def _assemble_column(pattern: Pattern, problem: LeastSquares, column: int) -> tuple[float, float]:
    """Set a column of H' W H in `factor`, and return its part of H' W `mismatches`."""
    for block in _get_range(pattern.column_start, column):
        store_block(problem.factor, block, 0.0, 0.0, 0.0, 0.0)
    for pair in _get_range(pattern.pair_start, column):
        left, right, block, element = _load_block(pattern.pairs, pair)
        w0, w1 = _load_weights(problem, element)
        a0, a1, a2, a3 = _load_block(problem.jacobian, left)
        b0, b1, b2, b3 = _load_block(problem.jacobian, right)
        b0, b1, b2, b3 = w0 * b0, w0 * b1, w1 * b2, w1 * b3
        _add_block(problem.factor, block, a0 * b0 + a2 * b2, a0 * b1 + a2 * b3, a1 * b0 + a3 * b2, a1 * b1 + a3 * b3)
    y0 = y1 = 0.0
    for position in _get_range(pattern.column_entry_start, column):
        entry, element = load_pair(pattern.column_entries, position)
        (w0, w1), (r0, r1) = _load_weights(problem, element), load_pair(problem.mismatches, element)
        a0, a1, a2, a3 = _load_block(problem.jacobian, entry)
        y0, y1 = y0 + (a0 * w0 * r0 + a2 * w1 * r1), y1 + (a1 * w0 * r0 + a3 * w1 * r1)
    return y0, y1


@compile_inline
def _eliminate_column(pattern: Pattern, problem: LeastSquares, column: int) -> None:
    factor, diagonal = problem.factor, pattern.column_start[column]
    y0, y1 = _assemble_column(pattern, problem, column)
    d0, _, _, d3 = _load_block(factor, diagonal)
    sign, min_pivot = pattern.signs[column], max(MIN_PIVOT, ROUNDING_RATIO * max(d0, d3))
    min_first, min_second = (min_pivot, min_pivot) if sign > 0 else (-d0, -d3)
    for update in _get_range(pattern.update_start, column):
        first, source = load_pair(pattern.updates, update)
        b0, b1, b2, b3 = _load_block(factor, first)
        x0, x1 = load_pair(problem.forward, source)
        y0, y1 = y0 - (b0 * x0 + b1 * x1), y1 - (b2 * x0 + b3 * x1)
        scale, block = -pattern.signs[source], widen_integer(first)
        b0, b1, b2, b3 = scale * b0, scale * b1, scale * b2, scale * b3
        for position in _get_range(pattern.target_start, first):
            a0, a1, a2, a3 = _load_block(factor, block)
            target, block = pattern.targets[position], block + 1
            _add_block(factor, target, a0 * b0 + a1 * b1, a0 * b2 + a1 * b3, a2 * b0 + a3 * b1, a2 * b2 + a3 * b3)
    d0, _, d2, d3 = _load_block(factor, diagonal)
    t0 = 1 / math.sqrt(max(sign * d0, min_first))
    t3 = 1 / math.sqrt(max(sign * d3 - (d2 * t0) ** 2, min_second))
    t2 = -sign * d2 * t0 * t0 * t3
    store_block(factor, diagonal, t0, 0.0, t2, t3)
    store_pair(problem.forward, column, sign * t0 * y0, sign * (t2 * y0 + t3 * y1))
    for block in range(diagonal + 1, pattern.column_start[column + 1]):
        a0, a1, a2, a3 = _load_block(factor, block)
        store_block(factor, block, a0 * t0, a0 * t2 + a1 * t3, a2 * t0, a2 * t2 + a3 * t3)


@compile_inline
def _substitute_backward(pattern: Pattern, factor: FloatArray, forward: FloatArray, solution: FloatArray) -> None:
    for column in range(len(pattern.column_start) - 2, -1, -1):
        diagonal, sign, (y0, y1) = pattern.column_start[column], pattern.signs[column], load_pair(forward, column)
        y0, y1 = sign * y0, sign * y1
        for block in range(pattern.column_start[column + 1] - 1, diagonal, -1):
            a0, a1, a2, a3 = _load_block(factor, block)
            x0, x1 = load_pair(solution, pattern.block_row[make_unsigned(block)])
            y0, y1 = y0 - (a0 * x0 + a2 * x1), y1 - (a1 * x0 + a3 * x1)
        t0, _, t2, t3 = _load_block(factor, diagonal)
        store_pair(solution, column, sign * (t0 * y0 + t2 * y1), sign * t3 * y1)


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
        r0, r1 = load_pair(problem.mismatches, element)
        for entry in _get_range(pattern.entry_start, element):
            a0, a1, a2, a3 = _load_block(problem.jacobian, entry)
            x0, x1 = load_pair(problem.step, pattern.entry_variable[entry])
            r0, r1 = r0 - (a0 * x0 + a1 * x1), r1 - (a2 * x0 + a3 * x1)
        store_pair(problem.residuals, element, r0, r1)
        w0, w1 = load_pair(problem.weights, element)
        squares += w0 * r0 * r0 + w1 * r1 * r1
    return squares


@compile_entry
def compute_row_variances(pattern: Pattern, problem: LeastSquares, variances: FloatArray) -> None:
    """Invert the gain matrix on the factor's pattern (Takahashi), and set the variance of each row's estimate."""
    factor, covariance, unit = problem.factor, problem.covariance, problem.unit
    variances[:], identity = 0.0, len(pattern.entry_variable)
    for column in range(len(pattern.column_start) - 2, -1, -1):
        diagonal, stop = widen_integer(pattern.column_start[column]), widen_integer(pattern.column_start[column + 1])
        (t0, _, t2, t3), sign = _load_block(factor, diagonal), pattern.signs[column]
        d0, d1, d3 = sign * (t0 * t0 + t2 * t2), sign * t2 * t3, sign * t3 * t3
        t0, t2, t3 = -sign * t0, -sign * t2, -sign * t3
        for block in range(diagonal + 1, stop):
            a0, a1, a2, a3 = _load_block(factor, block)
            store_block(unit, block - diagonal, a0 * t0 + a1 * t2, a1 * t3, a2 * t0 + a3 * t2, a3 * t3)
            store_block(covariance, block, 0.0, 0.0, 0.0, 0.0)
        for block in range(diagonal + 1, stop):
            shift = pattern.target_start[make_unsigned(block)] - block
            u0, u1, u2, u3 = _load_block(unit, block - diagonal)
            z0, z1, _, z3 = _load_block(covariance, pattern.targets[make_unsigned(shift + block)])
            s0, s1, s2, s3 = _load_block(covariance, block)
            s0, s1 = s0 + (z0 * u0 + z1 * u2), s1 + (z0 * u1 + z1 * u3)
            s2, s3 = s2 + (z1 * u0 + z3 * u2), s3 + (z1 * u1 + z3 * u3)
            for other in range(block + 1, stop):
                z0, z1, z2, z3 = _load_block(covariance, pattern.targets[make_unsigned(shift + other)])
                v0, v1, v2, v3 = _load_block(unit, other - diagonal)
                _add_block(
                    covariance, other, z0 * u0 + z1 * u2, z0 * u1 + z1 * u3, z2 * u0 + z3 * u2, z2 * u1 + z3 * u3
                )
                s0, s1 = s0 + (z0 * v0 + z2 * v2), s1 + (z0 * v1 + z2 * v3)
                s2, s3 = s2 + (z1 * v0 + z3 * v2), s3 + (z1 * v1 + z3 * v3)
            store_block(covariance, block, s0, s1, s2, s3)
            d0, d1, d3 = d0 + (u0 * s0 + u2 * s2), d1 + (u0 * s1 + u2 * s3), d3 + (u1 * s1 + u3 * s3)
        store_block(covariance, diagonal, d0, d1, d1, d3)
        for pair in _get_range(pattern.pair_start, column):
            left, right, block, element = _load_block(pattern.pairs, pair)
            a0, a1, a2, a3 = _load_block(problem.jacobian, left)
            b0, b1, b2, b3 = _load_block(problem.jacobian, right)
            z0, z1, z2, z3 = _load_block(covariance, block)
            # With a multiplier, the variance is H times the covariance of the variables and the multiplier.
            count = 1.0 + ((block != diagonal) & (max(left, right) < identity)) - (left > identity)
            first, second = load_pair(variances, element)
            first += count * (a0 * (z0 * b0 + z1 * b1) + a1 * (z2 * b0 + z3 * b1))
            second += count * (a2 * (z0 * b2 + z1 * b3) + a3 * (z2 * b2 + z3 * b3))
            store_pair(variances, element, first, second)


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
            t0, _, t2, t3 = _load_block(problem.factor, diagonal)
            x0, x1, y0, y1 = _load_block(unit, column)
            x0, x1, y0, y1 = -t0 * x0, -t2 * x0 - t3 * x1, -t0 * y0, -t2 * y0 - t3 * y1
            sign = pattern.signs[column]
            covariance += sign * (x0 * y0 + x1 * y1)
            x0, x1, y0, y1 = sign * x0, sign * x1, sign * y0, sign * y1
            for block in range(diagonal + 1, pattern.column_start[column + 1]):
                target, (a0, a1, a2, a3) = pattern.block_row[block], _load_block(problem.factor, block)
                _add_block(unit, target, a0 * x0 + a1 * x1, a2 * x0 + a3 * x1, a0 * y0 + a1 * y1, a2 * y0 + a3 * y1)
                is_dirty[target] = True
    return covariance


@compile_entry
def compute_occam_term(pattern: Pattern, problem: LeastSquares) -> float:
    """Return ln det(gain) plus the log variances of all rows: the part of -2 ln(marginal likelihood) without data."""
    total = 0.0
    for diagonal in pattern.column_start[:-1]:
        t0, _, _, t3 = _load_block(problem.factor, diagonal)
        total -= 2 * math.log(t0 * t3)
    for element in range(len(problem.is_changed)):
        w0, w1 = load_pair(problem.weights, element)
        total -= math.log((w0 if w0 > 0 else 1.0) * (w1 if w1 > 0 else 1.0))
        if pattern.signs[pattern.multipliers[element]] < 0:
            total -= math.log((w0 + MIN_WEIGHT) * (w1 + MIN_WEIGHT))
    return total
