"""Dense elimination at one node of the merge tree: of its front, the leading unknowns are eliminated."""

import math
from typing import NamedTuple

import numpy as np

from gridtwin.arrays import BoolArray, FloatArray, IndexArray
from gridtwin.estimation.compilation import (
    compile_allocating,
    compile_helper,
    compile_inline,
    make_unsigned,
    widen_integer,
)
from gridtwin.estimation.network.layout import PROBE_COUNT, SIDE_COUNT
from gridtwin.estimation.parameters import COVARIANCE_TOLERANCE, DIFFERENCE_TOLERANCE, ROUNDING_RATIO
from gridtwin.estimation.solver import blas
from gridtwin.estimation.solver.blas import LEFT, NORMAL, TRANSPOSED, Matrix
from gridtwin.estimation.solver.lanes import load_half, store_half
from gridtwin.estimation.solver.sparse import compute_probe

BLOCK_SIZE = 4
"""Rows that one loop solves together. OpenBLAS's own triangular solve reaches a sixth of its products' speed."""
CORNER_BLOCK_SIZE = 32
UNIT_ROUNDOFF = 2.0**-53


class Front(NamedTuple):
    seed: int
    left_positions: IndexArray
    """The front position of each unknown of the left child; increasing."""
    right_positions: IndexArray
    panel: FloatArray
    """Shape (eliminated_count, size): the transposed columns of the Cholesky factor."""
    is_fixed: BoolArray
    forward: FloatArray
    """Shape (SIDE_COUNT, size)."""
    prescribed: FloatArray


@compile_inline
def _locate(array: FloatArray, row: int, column: int) -> Matrix:
    return (widen_integer(array.ctypes.data)) + 8 * (row * array.shape[1] + column), array.shape[1]


@compile_helper
def _add_child(information: FloatArray, positions: IndexArray, matrix: FloatArray, forward: FloatArray) -> None:
    count = len(positions)
    cursor = SIDE_COUNT * count
    for row in range(count):
        for side in range(SIDE_COUNT):
            forward[side, positions[row]] += information[side * count + row]
        target, source, columns = matrix[positions[row]], information[cursor : cursor + count - row], positions[row:]
        first = row & 1  # The two unknowns of a bus have consecutive positions.
        if first:
            target[make_unsigned(columns[0])] += source[0]
        for pair in range(len(source) >> 1):
            offset = np.uint64(first + 2 * pair)
            store_half(target, columns[offset], load_half(target, columns[offset]) + load_half(source, offset))
        cursor += count - row


@compile_inline
def _copy_vector(source: FloatArray, target: FloatArray) -> None:
    for index in range(len(source)):
        target[index] = source[index]


@compile_inline
def _scale_vector(factor: float, target: FloatArray) -> None:
    for index in range(len(target)):
        target[index] *= factor


@compile_inline
def _subtract_multiple(source: FloatArray, factor: float, target: FloatArray) -> None:
    for index in range(len(source)):
        target[index] -= factor * source[index]


@compile_inline
def _substitute_rows(rows: tuple[FloatArray, ...], inverses: tuple[float, ...], factors: tuple[float, ...]) -> None:
    """Solve a triangular system of four `rows` in place. `factors` are its entries left of the diagonal, by row."""
    (first, second, third, fourth), (f10, f20, f21, f30, f31, f32) = rows, factors
    for column in range(len(first)):
        x0 = first[column] * inverses[0]
        x1 = (second[column] - f10 * x0) * inverses[1]
        x2 = (third[column] - f20 * x0 - f21 * x1) * inverses[2]
        x3 = (fourth[column] - f30 * x0 - f31 * x1 - f32 * x2) * inverses[3]
        first[column], second[column], third[column], fourth[column] = x0, x1, x2, x3


@compile_inline
def _get_update_span(row_count: int) -> int:
    """Return how many of the first `row_count` rows now update as many further ones, as in a recursive bisection."""
    return row_count & -row_count


@compile_helper
def _fix_unknown(front: Front, matrix: FloatArray, row: int, scale: float) -> None:
    """Give an undetermined unknown its probe values, and remove it from the front."""
    panel = front.panel
    for side in range(1, 1 + PROBE_COUNT):
        probe = front.prescribed[side, row] = compute_probe(panel[row, row], scale, front.seed + row, side)
        for other in range(len(matrix)):
            front.forward[side, other] -= probe * matrix[min(row, other), max(row, other)]
    for earlier in range(row):
        panel[earlier, row] = 0.0
    panel[row, row:].fill(0.0)
    panel[row, row] = 1.0


@compile_helper
def _factorize_panel(front: Front, matrix: FloatArray, scale: float, threshold: float) -> None:
    """Write the leading rows of the Cholesky factor of `matrix` to the panel. LAPACK cannot skip a pivot."""
    panel = front.panel
    count, size = panel.shape
    for row in range(count):
        _copy_vector(matrix[row, row:], panel[row, row:])
    for first in range(0, count, BLOCK_SIZE):
        stop = min(first + BLOCK_SIZE, count)
        width = stop if stop - first == BLOCK_SIZE else size
        for row in range(first, stop):
            line = panel[row, row:width]
            for earlier in range(first, row):
                _subtract_multiple(panel[earlier, row:width], panel[earlier, row], line)
            front.is_fixed[row] = not line[0] > threshold
            if front.is_fixed[row]:
                _fix_unknown(front, matrix, row, scale)
            else:
                _scale_vector(1 / math.sqrt(line[0]), line)
        if width < size:
            block = panel[first:stop, first:stop]
            rows = panel[first, stop:], panel[first + 1, stop:], panel[first + 2, stop:], panel[first + 3, stop:]
            inverses = 1 / block[0, 0], 1 / block[1, 1], 1 / block[2, 2], 1 / block[3, 3]
            _substitute_rows(
                rows, inverses, (block[0, 1], block[0, 2], block[1, 2], block[0, 3], block[1, 3], block[2, 3])
            )
        if stop < count:
            span = _get_update_span(stop)
            done, shape = _locate(panel, stop - span, stop), (size - stop, min(span, count - stop), span)
            blas.multiply_general((NORMAL, TRANSPOSED), shape, -1, done, done, 1, _locate(panel, stop, stop))


@compile_helper
def _solve_multipliers(front: Front, unit: FloatArray) -> None:
    """Set `unit` to [T U] = L11'^-1 [I L21'], without the fixed unknowns. T is upper triangular."""
    panel = front.panel
    count, size = panel.shape
    for row in range(count):
        unit[row, :count].fill(0.0)
        unit[row, row] = 0.0 if front.is_fixed[row] else 1.0
        _copy_vector(panel[row, count:], unit[row, count:])
    for stop in range(count, 0, -BLOCK_SIZE):
        first = max(stop - BLOCK_SIZE, 0)
        if stop - first == BLOCK_SIZE:
            block = panel[first:stop, first:stop]
            rows = unit[first + 3, first:], unit[first + 2, first:], unit[first + 1, first:], unit[first, first:]
            inverses = 1 / block[3, 3], 1 / block[2, 2], 1 / block[1, 1], 1 / block[0, 0]
            _substitute_rows(
                rows, inverses, (block[2, 3], block[1, 3], block[1, 2], block[0, 3], block[0, 2], block[0, 1])
            )
        else:
            for row in range(stop - 1, -1, -1):
                for later in range(row + 1, stop):
                    _subtract_multiple(unit[later], panel[row, later], unit[row])
                _scale_vector(1 / panel[row, row], unit[row])
        if first > 0:
            span = _get_update_span(count - first)
            target = max(first - span, 0)
            shape, done = (size - first, first - target, span), _locate(unit, first, first)
            blas.multiply_general(
                (NORMAL, NORMAL), shape, -1, done, _locate(panel, target, first), 1, _locate(unit, target, first)
            )


@compile_allocating
def eliminate_front(
    front: Front, left: FloatArray, right: FloatArray, threshold: float, workspace: FloatArray, information: FloatArray
) -> None:
    """Merge two children's `BoundaryBlock.information`, and condense it into `information`."""
    panel, forward, prescribed, is_fixed = front.panel, front.forward, front.prescribed, front.is_fixed
    count, size = panel.shape
    retained = size - count
    matrix = workspace[: size * size].reshape(size, size)
    for row in range(size):
        matrix[row, row:].fill(0.0)
    forward.fill(0.0)
    prescribed.fill(0.0)
    _add_child(left, front.left_positions, matrix, forward)
    _add_child(right, front.right_positions, matrix, forward)
    scale = max(left[-1], right[-1])
    threshold = max(threshold, ROUNDING_RATIO * scale)

    _factorize_panel(front, matrix, scale, threshold)
    for row in range(count):
        if is_fixed[row]:
            for side in range(SIDE_COUNT):
                forward[side, row] = 0.0
    if count > 0:
        diagonal, below, sides = _locate(panel, 0, 0), _locate(panel, 0, count), _locate(forward, 0, 0)
        blas.solve_triangular(LEFT, NORMAL, (count, SIDE_COUNT), diagonal, sides)
        if retained > 0:
            blas.subtract_outer_product((retained, count), below, _locate(matrix, count, count))
            blas.multiply_general(
                (NORMAL, NORMAL), (retained, SIDE_COUNT, count), -1, below, sides, 1, _locate(forward, 0, count)
            )
    for side in range(SIDE_COUNT):
        _copy_vector(forward[side, count:], information[side * retained :])
    cursor = SIDE_COUNT * retained
    for row in range(count, size):
        _copy_vector(matrix[row, row:], information[cursor:])
        cursor += size - row
    information[cursor] = scale


@compile_helper
def _has_covariance_changed(covariance: FloatArray, positions: IndexArray, packed: FloatArray) -> bool:
    """Compare the child's part of `covariance` with its previous one, the upper triangle `packed`."""
    count, cursor = len(positions), 0
    for row in range(count):
        line, previous = covariance[positions[row]], packed[cursor]
        variance = line[positions[row]]
        if abs(variance - previous) > COVARIANCE_TOLERANCE * previous:
            return True
        diagonal = cursor
        for column in range(row + 2, count, 2):
            diagonal += 2 * (count - column) + 3
            position = positions[column]
            old = previous + packed[diagonal] - 2 * packed[cursor + column - row]
            new = variance + covariance[position, position] - 2 * line[position]
            if abs(new - old) > DIFFERENCE_TOLERANCE * old + 1e-6 * previous:
                return True
        cursor += count - row
    return False


@compile_helper
def _extract_child(
    solution: FloatArray, covariance: FloatArray, positions: IndexArray, mode: int, result: FloatArray
) -> bool:
    """Write a child's result. Its covariance is kept for `mode` 0, updated if it differs for 1, and updated for 2."""
    count = len(positions)
    cursor = SIDE_COUNT * count
    for row in range(count):
        for side in range(SIDE_COUNT):
            result[side * count + row] = solution[side, positions[row]]
    is_updated = mode == 2 or (mode == 1 and _has_covariance_changed(covariance, positions, result[cursor:]))
    for row in range(count if is_updated else 0):
        source, target, columns = covariance[positions[row]], result[cursor : cursor + count - row], positions[row:]
        target[0] = source[make_unsigned(columns[0])]
        for pair in range(len(target) >> 1):
            offset = np.uint64((row & 1) + 2 * pair)
            store_half(target, offset, load_half(source, columns[offset]))
        cursor += count - row
    return is_updated


@compile_helper
def _add_rounding_errors(unit: FloatArray, covariance: FloatArray) -> None:
    """Add the size of its rounding error to the variance of each eliminated unknown, so that no sigma is too small.

    Large multipliers in `unit` cancel, and the fronts below amplify what rounding leaves of them.
    """
    count, size = unit.shape
    for row in range(0, count, 2):  # Two sums hide the latency of the additions.
        first = second = 0.0
        for column in range(make_unsigned(count), make_unsigned(size)):
            variance = abs(covariance[column, column])
            first, second = first + unit[row, column] ** 2 * variance, second + unit[row + 1, column] ** 2 * variance
        covariance[row, row] += UNIT_ROUNDOFF * first
        covariance[row + 1, row + 1] += UNIT_ROUNDOFF * second


@compile_allocating
def solve_front(
    front: Front,
    result: FloatArray,
    flags: tuple[bool, bool, bool],
    workspace: FloatArray,
    left: FloatArray,
    right: FloatArray,
) -> tuple[bool, bool]:
    """Derive the children's `BoundaryBlock.result` from this node's, and return whose covariance was updated.

    `flags` says whether to compute covariances, and whether the left and the right child need theirs in any case.
    """
    panel = front.panel
    count, size = panel.shape
    retained = size - count
    solution = front.forward.copy()
    for side in range(SIDE_COUNT):
        _copy_vector(result[side * retained : (side + 1) * retained], solution[side, count:])
    diagonal, below, sides = _locate(panel, 0, 0), _locate(panel, 0, count), _locate(solution, 0, 0)
    if count > 0:
        if retained > 0:
            known = _locate(solution, 0, count)
            blas.multiply_general((TRANSPOSED, NORMAL), (count, SIDE_COUNT, retained), -1, below, known, 1, sides)
        blas.solve_triangular(LEFT, TRANSPOSED, (count, SIDE_COUNT), diagonal, sides)
    for side in range(1, SIDE_COUNT):
        _subtract_multiple(front.prescribed[side], -1.0, solution[side])

    covariance = workspace[: size * size].reshape(size, size)
    if flags[0]:
        cursor = SIDE_COUNT * retained
        for row in range(count, size):
            _copy_vector(result[cursor : cursor + size - row], covariance[row, row:])
            cursor += size - row
    if flags[0] and count > 0:
        # With [T; U] = [I; L21] L11^-1: Z21 = -Z22 U and Z11 = T' T - U' Z21.
        unit = workspace[size * size : size * (size + count)].reshape(count, size)
        _solve_multipliers(front, unit)
        if retained > 0:
            known, cross = _locate(covariance, count, count), _locate(covariance, 0, count)
            blas.multiply_symmetric_negated((retained, count), known, _locate(unit, 0, count), cross)
        for first in range(0, count, CORNER_BLOCK_SIZE):  # Only the upper triangle is needed.
            row_count, corner, inverse = (
                min(CORNER_BLOCK_SIZE, count - first),
                _locate(covariance, first, first),
                _locate(unit, first, first),
            )
            blas.multiply_general(
                (TRANSPOSED, NORMAL), (count - first, row_count, count - first), 1, inverse, inverse, 0, corner
            )
            if retained > 0:
                shape, factors = (
                    (count - first, row_count, retained),
                    (_locate(unit, first, count), _locate(covariance, first, count)),
                )
                blas.multiply_general((TRANSPOSED, NORMAL), shape, -1, factors[0], factors[1], 1, corner)
        _add_rounding_errors(unit, covariance)
    return (
        _extract_child(solution, covariance, front.left_positions, int(flags[0]) + int(flags[1]), left),
        _extract_child(solution, covariance, front.right_positions, int(flags[0]) + int(flags[2]), right),
    )
