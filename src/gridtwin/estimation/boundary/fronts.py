"""Dense elimination at one node of the merge tree: of its front, the leading unknowns are eliminated.

The columns of a front are the eliminated unknowns, padding up to a multiple of TILE_SIZE, the retained unknowns and the
right-hand sides. With the Cholesky factor R of the eliminated part, the panel is [R P y]. See journal/tiled-fronts.md.
"""

import math
from typing import Final

import numpy as np

from gridtwin.arrays import FloatArray, IndexArray
from gridtwin.estimation.compilation import compile_entry, compile_helper, compile_inline, widen_integer
from gridtwin.estimation.network.layout import PROBE_COUNT, SIDE_COUNT
from gridtwin.estimation.parameters import COVARIANCE_TOLERANCE, DIFFERENCE_TOLERANCE, ROUNDING_RATIO
from gridtwin.estimation.solver.lanes import broadcast_value, load_half, load_lanes, store_half, store_lanes
from gridtwin.estimation.solver.sparse import compute_probe
from gridtwin.estimation.solver.tiles import (
    TILE_SIZE,
    allocate_aligned,
    create_zero_tile,
    load_tile,
    negate_tile,
    solve_triangle,
    store_negated_products,
    store_tile,
    subtract_product,
    subtract_transposed_product,
    transpose_tile,
)
from gridtwin.structs import Struct, define_struct

MAX_FRONT_SIZE = (1 << 15) - 1
UNIT_ROUNDOFF = 2.0**-53


def _compute_stride(size: int) -> int:
    """Return a row's length: an odd number of cache lines, so that a column uses all sets of the cache."""
    return TILE_SIZE * (math.ceil((size + SIDE_COUNT) / TILE_SIZE) | 1)


@define_struct
class Workspace(Struct):
    """Scratch for fronts of up to `size` unknowns."""

    sides: FloatArray
    """Shape (unknowns, SIDE_COUNT)."""
    strip: FloatArray
    """TILE_SIZE rows, or two strips of as many columns."""
    solution: FloatArray
    """Shape (unknowns, TILE_SIZE), with a column for each side."""
    multipliers: FloatArray
    """[T U]' = (R^-1 [I P])', as one strip for each TILE_SIZE eliminated unknowns."""
    covariance: FloatArray

    def __init__(self, size: int) -> None:
        stride = _compute_stride(size + TILE_SIZE)
        self.sides, self.solution = allocate_aligned(stride, SIDE_COUNT), allocate_aligned(stride, TILE_SIZE)
        self.strip = allocate_aligned(2 * stride * TILE_SIZE)
        self.multipliers, self.covariance = allocate_aligned(stride * stride), allocate_aligned(stride * stride)


@define_struct
class Front(Struct):
    seed: Final[int]
    eliminated_count: Final[int]
    retained_start: Final[int]
    retained_stop: Final[int]
    stride: Final[int]
    left_columns: IndexArray
    right_columns: IndexArray
    panel: FloatArray
    inverses: FloatArray
    """Of the diagonal of R; 0 for the padding and for an undetermined unknown, which is held fixed."""
    prescribed: FloatArray
    """Shape (eliminated_count, SIDE_COUNT): the values of the undetermined unknowns."""

    def __init__(self, seed: int, left: IndexArray, right: IndexArray, eliminated_count: int, size: int) -> None:
        """`left` and `right` are the increasing positions of the children's unknowns among the `size` of the front."""
        padding = -eliminated_count % TILE_SIZE
        self.seed, self.eliminated_count, self.stride = seed, eliminated_count, _compute_stride(size + padding)
        self.retained_start, self.retained_stop = eliminated_count + padding, size + padding
        self.left_columns, self.right_columns = (
            np.array(positions + padding * (positions >= eliminated_count), np.int32) for positions in (left, right)
        )
        self.panel, self.inverses = allocate_aligned(self.retained_start * self.stride), np.zeros(self.retained_start)
        self.prescribed = np.zeros((eliminated_count, SIDE_COUNT))


@compile_inline
def _count_tiles(size: int) -> int:
    return -(-size // TILE_SIZE)


@compile_inline
def _locate_row(count: int, row: int) -> int:
    """Return the offset of a row's diagonal in the `information` or the `result` of `count` unknowns."""
    return SIDE_COUNT * count + row * count - (row * (row - 1) >> 1)


@compile_inline
def _get_column(columns: IndexArray, index: int) -> int:
    return widen_integer(columns[np.uint64(index)])


@compile_inline
def _copy_items(source: FloatArray, source_offset: int, target: FloatArray, target_offset: int, count: int) -> None:
    for index in range(count):
        target[np.uint64(target_offset + index)] = source[np.uint64(source_offset + index)]


@compile_helper
def _add_sides(information: FloatArray, columns: IndexArray, sides: FloatArray) -> None:
    count = len(columns)
    for row in range(count):
        for side in range(SIDE_COUNT):
            sides[np.uint64(columns[row]), side] += information[np.uint64(side * count + row)]


@compile_helper
def _add_rows(
    information: FloatArray, columns: IndexArray, row: int, rows: tuple[int, int], target: FloatArray, stride: int
) -> int:
    """Add a child's rows from `row` on to `target`, which holds the front's range `rows`. Return its next row."""
    count = len(columns)
    while row < count and _get_column(columns, row) < rows[1]:
        line, source = (_get_column(columns, row) - rows[0]) * stride, _locate_row(count, row) - row
        if row & 1:  # The two unknowns of a bus have consecutive columns.
            target[np.uint64(line + _get_column(columns, row))] += information[np.uint64(source + row)]
        for pair in range((row + 1) >> 1, count >> 1):
            offset = line + _get_column(columns, 2 * pair)
            store_half(target, offset, load_half(target, offset) + load_half(information, source + 2 * pair))
        row += 1
    return row


@compile_helper
def _subtract_probes(
    information: FloatArray, columns: IndexArray, fixed: int, prescribed: FloatArray, sides: FloatArray
) -> None:
    """Move a child's products with the values of the undetermined unknown `fixed` to the right-hand `sides`."""
    count = len(columns)
    for row in range(count):
        for other in range(count if columns[row] == fixed else 0):
            entry = broadcast_value(information[_locate_row(count, min(row, other)) + abs(row - other)])
            store_lanes(
                sides, columns[other], load_lanes(sides, columns[other]) - entry * load_lanes(prescribed, fixed)
            )


@compile_helper
def _factorize_diagonal(front: Front, first: int, scale: float, threshold: float) -> None:
    """Factorize the tile on the diagonal. LAPACK could not skip a pivot."""
    panel, stride, stop = front.panel, front.stride, min(first + TILE_SIZE, front.eliminated_count)
    for row in range(first, stop):
        pivot = panel[np.uint64(row * stride + row)]
        inverse = front.inverses[row] = 1 / math.sqrt(pivot) if pivot > threshold else 0.0
        for side in range(1, 1 + PROBE_COUNT):
            front.prescribed[row, side] = 0.0 if inverse else compute_probe(pivot, scale, front.seed + row, side)
        for column in range(row, stop):
            panel[np.uint64(row * stride + column)] *= inverse
        for later in range(row + 1, stop):
            factor = panel[np.uint64(row * stride + later)]
            for column in range(later, stop):
                panel[np.uint64(later * stride + column)] -= factor * panel[np.uint64(row * stride + column)]


@compile_helper
def _substitute_forward(front: Front, column: int, scale: float, threshold: float) -> None:
    """Complete TILE_SIZE columns of the panel, whose earlier columns are complete."""
    panel, stride = front.panel, front.stride
    for first in range(0, min(column + 1, front.retained_start), TILE_SIZE):
        offset = first * stride + column
        tile = load_tile(panel, offset, stride)
        tile = subtract_transposed_product(tile, (panel, first, stride), (panel, column, stride), first)
        if first < column:
            tile = solve_triangle(tile, panel, first * stride + first, stride, front.inverses, first, True)
        store_tile(panel, offset, stride, tile)
        if first == column:
            _factorize_diagonal(front, first, scale, threshold)


@compile_entry
def eliminate_front(
    front: Front, left: FloatArray, right: FloatArray, threshold: float, workspace: Workspace, information: FloatArray
) -> None:
    """Merge two children's `BoundaryBlock.information`, and condense it into `information`."""
    panel, stride, count, sides, strip = (
        front.panel,
        front.stride,
        front.eliminated_count,
        workspace.sides,
        workspace.strip,
    )
    start, stop, scale = front.retained_start, front.retained_stop, max(left[-1], right[-1])
    threshold = max(threshold, ROUNDING_RATIO * scale)
    for row in range(stop):
        store_lanes(sides, row, broadcast_value(0.0))
    _add_sides(left, front.left_columns, sides)
    _add_sides(right, front.right_columns, sides)
    left_row = right_row = 0
    for first in range(0, start, TILE_SIZE):
        for column in range(first, stop + SIDE_COUNT, TILE_SIZE):
            store_tile(panel, first * stride + column, stride, create_zero_tile())
        left_row = _add_rows(left, front.left_columns, left_row, (0, first + TILE_SIZE), panel, stride)
        right_row = _add_rows(right, front.right_columns, right_row, (0, first + TILE_SIZE), panel, stride)
    for column in range(0, start, TILE_SIZE):
        _substitute_forward(front, column, scale, threshold)
    for row in range(count):
        if front.inverses[row] == 0:
            _subtract_probes(left, front.left_columns, row, front.prescribed, sides)
            _subtract_probes(right, front.right_columns, row, front.prescribed, sides)
    for row in range(count):
        store_half(panel, row * stride + stop, load_half(sides, SIDE_COUNT * row))
        store_half(panel, row * stride + stop + 2, load_half(sides, SIDE_COUNT * row + 2))
    for column in range(start, stop + SIDE_COUNT, TILE_SIZE):
        _substitute_forward(front, column, scale, threshold)

    retained = stop - start
    for first in range(start, stop, TILE_SIZE):
        rows, tile_count = (panel, first, stride), _count_tiles(stop + SIDE_COUNT - first)
        store_negated_products(rows, rows, TILE_SIZE, count, (strip, first, stride), tile_count)
        left_row = _add_rows(left, front.left_columns, left_row, (first, first + TILE_SIZE), strip, stride)
        right_row = _add_rows(right, front.right_columns, right_row, (first, first + TILE_SIZE), strip, stride)
        for row in range(first, min(first + TILE_SIZE, stop)):
            line = (row - first) * stride
            _copy_items(strip, line + row, information, _locate_row(retained, row - start), stop - row)
            for side in range(SIDE_COUNT):
                total = sides[np.uint64(row), side] + strip[np.uint64(line + stop + side)]
                information[np.uint64(side * retained + row - start)] = total
    information[-1] = scale


@compile_helper
def _substitute_backward(front: Front, strip: FloatArray, first_stop: int, row_stop: int) -> None:
    """Replace the right-hand sides in `strip[:first_stop]` by solutions. The later rows to `row_stop` are known."""
    panel, stride = front.panel, front.stride
    for first in range(first_stop - TILE_SIZE, -1, -TILE_SIZE):
        known, tile = first + TILE_SIZE, load_tile(strip, TILE_SIZE * first, TILE_SIZE)
        factors = panel, first * stride + known, stride
        tile = subtract_product(tile, factors, (strip, TILE_SIZE * known, TILE_SIZE), row_stop - known)
        tile = solve_triangle(tile, panel, first * stride + first, stride, front.inverses, first, False)
        store_tile(strip, TILE_SIZE * first, TILE_SIZE, tile)


@compile_helper
def _solve_sides(front: Front, result: FloatArray, solution: FloatArray) -> None:
    start, stop = front.retained_start, front.retained_stop
    for row in range(stop):
        for side in range(SIDE_COUNT):
            source = front.panel if row < start else result
            offset = row * front.stride + stop + side if row < start else side * (stop - start) + row - start
            solution[np.uint64(row), side] = source[np.uint64(offset)]
    _substitute_backward(front, solution, start, stop)
    for row in range(front.eliminated_count):
        store_lanes(solution, 2 * row, load_lanes(solution, 2 * row) + load_lanes(front.prescribed, row))


@compile_helper
def _solve_multipliers(front: Front, strip: FloatArray, multipliers: FloatArray) -> None:
    """T is upper triangular, and the tiles of its zeros are not written."""
    start, stride = front.retained_start, front.stride
    for column in range(0, front.retained_stop, TILE_SIZE):
        row_stop = min(column + TILE_SIZE, start)
        for first in range(0, row_stop, TILE_SIZE):
            tile = create_zero_tile() if column < start else load_tile(front.panel, first * stride + column, stride)
            store_tile(strip, TILE_SIZE * first, TILE_SIZE, tile)
        for lane in range(TILE_SIZE if column < start else 0):
            strip[np.uint64(TILE_SIZE * (column + lane) + lane)] = 1.0
        _substitute_backward(front, strip, row_stop, min(row_stop, front.eliminated_count))
        for first in range(0, row_stop, TILE_SIZE):
            tile = transpose_tile(load_tile(strip, TILE_SIZE * first, TILE_SIZE))
            store_tile(multipliers, first * stride + TILE_SIZE * column, TILE_SIZE, tile)


@compile_helper
def _load_symmetric_columns(front: Front, covariance: FloatArray, column: int, strip: FloatArray) -> None:
    """Copy TILE_SIZE columns of the retained part of `covariance`, which has only its upper triangle, to `strip`."""
    stride = front.stride
    for first in range(front.retained_start, column + 1, TILE_SIZE):
        store_tile(strip, TILE_SIZE * first, TILE_SIZE, load_tile(covariance, first * stride + column, stride))
    for first in range(column + TILE_SIZE, front.retained_stop, TILE_SIZE):
        tile = transpose_tile(load_tile(covariance, column * stride + first, stride))
        store_tile(strip, TILE_SIZE * first, TILE_SIZE, tile)
    for row in range(TILE_SIZE):
        for lane in range(row):
            strip[np.uint64(TILE_SIZE * (column + row) + lane)] = strip[np.uint64(TILE_SIZE * (column + lane) + row)]


@compile_helper
def _add_rounding_errors(front: Front, multipliers: FloatArray, covariance: FloatArray, strip: FloatArray) -> None:
    """Add the size of its rounding error to the variance of each eliminated unknown, so that no sigma is too small.

    Large `multipliers` cancel, and the fronts below amplify what rounding leaves of them.
    """
    stride = front.stride
    for first in range(0, front.eliminated_count, TILE_SIZE):
        low = high = broadcast_value(0.0)
        for column in range(front.retained_start, front.retained_stop):
            variance, index = (
                broadcast_value(abs(covariance[np.uint64(column * (stride + 1))])),
                first * stride // 4 + 2 * column,
            )
            low += load_lanes(multipliers, index) * load_lanes(multipliers, index) * variance
            high += load_lanes(multipliers, index + 1) * load_lanes(multipliers, index + 1) * variance
        store_lanes(strip, 0, low)
        store_lanes(strip, 1, high)
        for lane in range(TILE_SIZE):
            covariance[np.uint64((first + lane) * (stride + 1))] += UNIT_ROUNDOFF * strip[lane]


@compile_helper
def _complete_covariance(front: Front, result: FloatArray, workspace: Workspace) -> None:
    """Write the upper triangle of the front's covariance Z: Z12 = -U Z22, and Z11 = T T' - U Z21."""
    start, stop, stride = front.retained_start, front.retained_stop, front.stride
    covariance, multipliers, strip = workspace.covariance, workspace.multipliers, workspace.strip
    for row in range(start, stop):
        store_lanes(covariance, (row * stride + stop >> 3 << 1), broadcast_value(0.0))
        store_lanes(covariance, (row * stride + stop >> 3 << 1) + 1, broadcast_value(0.0))
        _copy_items(result, _locate_row(stop - start, row - start), covariance, row * (stride + 1), stop - row)
    _solve_multipliers(front, strip, multipliers)
    for column in range(start, stop, 2 * TILE_SIZE):
        tile_count, gap = min(_count_tiles(stop - column), 2), TILE_SIZE * stride
        for index in range(tile_count):
            _load_symmetric_columns(front, covariance, column + TILE_SIZE * index, strip[index * gap :])
        for first in range(0, start, TILE_SIZE):
            factors = multipliers, first * stride + TILE_SIZE * start, TILE_SIZE
            known, target = (strip, TILE_SIZE * start, TILE_SIZE), (covariance, first * stride + column, stride)
            store_negated_products(factors, known, gap, stop - start, target, tile_count)
    for column in range(0, start, TILE_SIZE):
        for first in range(start, stop, TILE_SIZE):
            tile = transpose_tile(load_tile(covariance, column * stride + first, stride))
            store_tile(strip, TILE_SIZE * first, TILE_SIZE, tile)
        inverse = multipliers, column * stride + TILE_SIZE * column, TILE_SIZE
        for first in range(0, column + 1, TILE_SIZE):
            factors = multipliers, first * stride + TILE_SIZE * column, TILE_SIZE
            tile = negate_tile(
                subtract_transposed_product(create_zero_tile(), factors, inverse, front.eliminated_count - column)
            )
            factors, known = (
                (multipliers, first * stride + TILE_SIZE * start, TILE_SIZE),
                (strip, TILE_SIZE * start, TILE_SIZE),
            )
            tile = subtract_transposed_product(tile, factors, known, stop - start)
            store_tile(covariance, first * stride + column, stride, tile)
    _add_rounding_errors(front, multipliers, covariance, strip)


@compile_helper
def _has_covariance_changed(covariance: FloatArray, stride: int, columns: IndexArray, result: FloatArray) -> bool:
    """Compare the child's part of `covariance` with that in its previous `result`."""
    count = len(columns)
    for row in range(count):
        line, cursor = _get_column(columns, row) * stride, _locate_row(count, row)
        variance, previous = covariance[np.uint64(line + _get_column(columns, row))], result[np.uint64(cursor)]
        if abs(variance - previous) > COVARIANCE_TOLERANCE * previous:
            return True
        diagonal = cursor
        for other in range(row + 2, count, 2):
            diagonal += 2 * (count - other) + 3
            column = _get_column(columns, other)
            old = previous + result[np.uint64(diagonal)] - 2 * result[np.uint64(cursor + other - row)]
            new = variance + covariance[np.uint64(column * (stride + 1))] - 2 * covariance[np.uint64(line + column)]
            if abs(new - old) > DIFFERENCE_TOLERANCE * old + 1e-6 * previous:
                return True
    return False


@compile_helper
def _extract_child(workspace: Workspace, stride: int, columns: IndexArray, mode: int, result: FloatArray) -> bool:
    """Write a child's result. Its covariance is kept for `mode` 0, updated if it differs for 1, and updated for 2."""
    count, covariance = len(columns), workspace.covariance
    for row in range(count):
        for side in range(SIDE_COUNT):
            result[np.uint64(side * count + row)] = workspace.solution[np.uint64(columns[row]), side]
    is_updated = mode == 2 or (mode == 1 and _has_covariance_changed(covariance, stride, columns, result))
    for row in range(count if is_updated else 0):
        line, target = _get_column(columns, row) * stride, _locate_row(count, row) - row
        result[np.uint64(target + row)] = covariance[np.uint64(line + _get_column(columns, row))]
        for pair in range((row + 1) >> 1, count >> 1):
            store_half(result, target + 2 * pair, load_half(covariance, line + _get_column(columns, 2 * pair)))
    return is_updated


@compile_entry
def solve_front(
    front: Front,
    result: FloatArray,
    flags: tuple[bool, bool, bool],
    workspace: Workspace,
    left: FloatArray,
    right: FloatArray,
) -> tuple[bool, bool]:
    """Derive the children's `BoundaryBlock.result` from this node's, and return whose covariance was updated.

    `flags` says whether to compute covariances, and whether the left and the right child need theirs in any case.
    """
    _solve_sides(front, result, workspace.solution)
    if flags[0]:
        _complete_covariance(front, result, workspace)
    return (
        _extract_child(workspace, front.stride, front.left_columns, int(flags[0]) + int(flags[1]), left),
        _extract_child(workspace, front.stride, front.right_columns, int(flags[0]) + int(flags[2]), right),
    )
