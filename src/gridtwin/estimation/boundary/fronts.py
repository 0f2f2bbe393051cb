"""Dense elimination at one node of the merge tree: of its front, the leading unknowns are eliminated."""

import math
from typing import NamedTuple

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
from gridtwin.estimation.solver.blas import LEFT, NORMAL, RIGHT, TRANSPOSED, Matrix
from gridtwin.estimation.solver.sparse import compute_probe

BLOCK_SIZE = 16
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
        for offset in range(len(source)):
            target[make_unsigned(columns[offset])] += source[offset]
        cursor += count - row


@compile_inline
def _copy_vector(source: FloatArray, target: FloatArray) -> None:
    for index in range(len(source)):
        target[index] = source[index]


@compile_inline
def _subtract_multiple(source: FloatArray, factor: float, target: FloatArray) -> None:
    for index in range(len(source)):
        target[index] -= factor * source[index]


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

    # LAPACK's Cholesky factorization cannot skip a pivot, so the diagonal block is factorized here.
    for row in range(count):
        _copy_vector(matrix[row, row:], panel[row, row:])
    for row in range(count):
        first = row - row % BLOCK_SIZE
        if row == first and row > 0:
            done, shape = _locate(panel, 0, row), (count - row, min(BLOCK_SIZE, count - row), row)
            blas.multiply_general((NORMAL, TRANSPOSED), shape, -1, done, done, 1, _locate(panel, row, row))
        line = panel[row, row:count]
        for earlier in range(first, row):
            _subtract_multiple(panel[earlier, row:count], panel[earlier, row], line)
        pivot = line[0]
        is_fixed[row] = not pivot > threshold
        if is_fixed[row]:
            for side in range(1, 1 + PROBE_COUNT):
                probe = prescribed[side, row] = compute_probe(pivot, scale, front.seed + row, side)
                for other in range(size):
                    forward[side, other] -= probe * matrix[min(row, other), max(row, other)]
            for earlier in range(row):
                panel[earlier, row] = 0.0
            panel[row, row:].fill(0.0)
            line[0] = 1.0
        else:
            inverse = 1 / math.sqrt(pivot)
            for column in range(len(line)):
                line[column] *= inverse
    for row in range(count):
        if is_fixed[row]:
            for side in range(SIDE_COUNT):
                forward[side, row] = 0.0
    if count > 0:
        diagonal, below, sides = _locate(panel, 0, 0), _locate(panel, 0, count), _locate(forward, 0, 0)
        blas.solve_triangular(LEFT, NORMAL, (count, SIDE_COUNT), diagonal, sides)
        if retained > 0:
            blas.solve_triangular(RIGHT, TRANSPOSED, (retained, count), diagonal, below)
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
        for offset in range(len(target)):
            target[offset] = source[make_unsigned(columns[offset])]
        cursor += count - row
    return is_updated


@compile_helper
def _add_rounding_errors(unit: FloatArray, covariance: FloatArray) -> None:
    """Add the size of its rounding error to the variance of each eliminated unknown, so that no sigma is too small.

    Large multipliers in `unit` cancel, and the fronts below amplify what rounding leaves of them.
    """
    count, size = unit.shape
    for row in range(count):
        magnitude = 0.0
        for column in range(count, size):
            magnitude += unit[row, column] ** 2 * abs(covariance[column, column])
        covariance[row, row] += UNIT_ROUNDOFF * magnitude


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
        for row in range(count):
            unit[row, :count].fill(0.0)
            unit[row, row] = 0.0 if front.is_fixed[row] else 1.0
            _copy_vector(panel[row, count:], unit[row, count:])
        inverse, multipliers = _locate(unit, 0, 0), _locate(unit, 0, count)
        corner, cross = _locate(covariance, 0, 0), _locate(covariance, 0, count)
        blas.solve_triangular(RIGHT, NORMAL, (size, count), diagonal, inverse)
        blas.multiply_general((TRANSPOSED, NORMAL), (count, count, count), 1, inverse, inverse, 0, corner)
        if retained > 0:
            blas.multiply_symmetric_negated((retained, count), _locate(covariance, count, count), multipliers, cross)
            blas.multiply_general((TRANSPOSED, NORMAL), (count, count, retained), -1, multipliers, cross, 1, corner)
            _add_rounding_errors(unit, covariance)
    return (
        _extract_child(solution, covariance, front.left_positions, int(flags[0]) + int(flags[1]), left),
        _extract_child(solution, covariance, front.right_positions, int(flags[0]) + int(flags[2]), right),
    )
