"""An 8x8 matrix as one value in kernels, whose rows stay in vector registers. See journal/tiled-fronts.md.

The operations are LLVM's portable vector instructions. Offsets and strides count doubles from the start of a
C-contiguous array, and are not checked.
"""

import math
from collections.abc import Callable
from typing import Any, NewType, TypeAlias, cast

import numba
import numpy as np
from llvmlite import ir
from numba import extending, types
from numba.core.codegen import get_host_cpu_features

from gridtwin.arrays import FloatArray
from gridtwin.estimation.compilation import compile_inline

TILE_SIZE = 8
HAS_WIDE_REGISTERS = "+avx512f" in (numba.config.CPU_FEATURES or get_host_cpu_features())
"""Whether two tiles fit in the registers. Otherwise half of one does."""
_FIRST_ROWS = "01234567" if HAS_WIDE_REGISTERS else "0123"
Tile = NewType("Tile", object)
Strip: TypeAlias = tuple[FloatArray, int, int]
"""An array, the offset of a row of TILE_SIZE doubles in it, and the stride to the next row."""


class _TileType(types.Type):  # type: ignore[misc]
    pass


_TILE, _ROW = _TileType("Tile"), ir.VectorType(ir.DoubleType(), TILE_SIZE)
_ROWS, _LANES, _WORD = ir.ArrayType(_ROW, TILE_SIZE), ir.VectorType(ir.IntType(32), TILE_SIZE), ir.IntType(64)
_INTEGER, _FUSED = types.int64, ("contract",)
extending.register_model(_TileType)(lambda manager, tile: extending.models.PrimitiveModel(manager, tile, _ROWS))


def allocate_aligned(*shape: int) -> FloatArray:
    """Return zeros that start at a cache line."""
    buffer = np.zeros(math.prod(shape) + TILE_SIZE - 1)
    return buffer[-buffer.ctypes.data // 8 % TILE_SIZE :][: math.prod(shape)].reshape(shape)


def _unpack_rows(builder: Any, tile: Any) -> list[Any]:
    return [builder.extract_value(tile, index) for index in range(TILE_SIZE)]


def _pack_rows(builder: Any, rows: list[Any]) -> Any:
    tile = ir.Constant(_ROWS, None)
    for index, row in enumerate(rows):
        tile = builder.insert_value(tile, row, index)
    return tile


def _locate_item(context: Any, builder: Any, array_type: Any, array: Any, offset: Any) -> Any:
    return builder.gep(context.make_array(array_type)(context, builder, array).data, [offset], inbounds=True)


def _advance(builder: Any, address: Any, stride: Any, count: int) -> Any:
    return builder.gep(address, [builder.mul(stride, _WORD(count))], inbounds=True)


def _load_broadcast(builder: Any, address: Any) -> Any:
    row = builder.insert_element(ir.Constant(_ROW, None), builder.load(address), _WORD(0))
    return builder.shuffle_vector(row, row, ir.Constant(_LANES, None))


def _subtract_multiple(builder: Any, target: Any, factor_address: Any, row: Any) -> Any:
    return builder.fsub(target, builder.fmul(_load_broadcast(builder, factor_address), row, flags=_FUSED), flags=_FUSED)


def _create_zero_tile(_context: Any) -> Any:
    return _TILE(), lambda *_: ir.Constant(_ROWS, None)


def _load_tile(_context: Any, array: Any, _offset: Any, _stride: Any) -> Any:
    def generate_code(context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        first = _locate_item(context, builder, array, *arguments[:2])
        addresses = (_advance(builder, first, arguments[2], index) for index in range(TILE_SIZE))
        return _pack_rows(builder, [builder.load(builder.bitcast(a, _ROW.as_pointer()), align=8) for a in addresses])

    return _TILE(array, _INTEGER, _INTEGER), generate_code


def _store_tile(_context: Any, array: Any, _offset: Any, _stride: Any, _tile: Any) -> Any:
    def generate_code(context: Any, builder: Any, _signature: Any, arguments: Any) -> None:
        first = _locate_item(context, builder, array, *arguments[:2])
        for index, row in enumerate(_unpack_rows(builder, arguments[3])):
            address = _advance(builder, first, arguments[2], index)
            builder.store(row, builder.bitcast(address, _ROW.as_pointer()), align=8)

    return types.void(array, _INTEGER, _INTEGER, _TILE), generate_code


def _negate_tile(_context: Any, _tile: Any) -> Any:
    def generate_code(_context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        return _pack_rows(builder, [builder.fneg(row) for row in _unpack_rows(builder, arguments[0])])

    return _TILE(_TILE), generate_code


def _transpose_tile(_context: Any, _tile: Any) -> Any:
    def generate_code(_context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        rows = _unpack_rows(builder, arguments[0])
        for bit in (1, 2, 4):  # Each stage exchanges one bit of the row's index with that of the column's.
            lanes = [lane ^ bit | TILE_SIZE if lane & bit else lane for lane in range(TILE_SIZE)]
            masks = [ir.Constant(_LANES, [lane | high for lane in lanes]) for high in (0, bit)]
            rows = [builder.shuffle_vector(rows[i & ~bit], rows[i | bit], masks[i & bit > 0]) for i in range(TILE_SIZE)]
        return _pack_rows(builder, rows)

    return _TILE(_TILE), generate_code


def _subtract_outer_product(
    _context: Any, _tile: Any, left: Any, _left_offset: Any, _stride: Any, right: Any, _right_offset: Any, changed: Any
) -> Any:
    def generate_code(context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        rows, column = _unpack_rows(builder, arguments[0]), _locate_item(context, builder, left, *arguments[1:3])
        address = _locate_item(context, builder, right, *arguments[4:6])
        row = builder.load(builder.bitcast(address, _ROW.as_pointer()), align=8)
        for index in map(int, changed.literal_value):
            rows[index] = _subtract_multiple(builder, rows[index], _advance(builder, column, arguments[3], index), row)
        return _pack_rows(builder, rows)

    signature = _TILE(_TILE, left, _INTEGER, _INTEGER, right, _INTEGER, changed)
    return (signature, generate_code) if isinstance(changed, types.StringLiteral) else None


def _solve_triangle(
    _context: Any, _tile: Any, array: Any, _offset: Any, _stride: Any, inverses: Any, _first: Any, is_transposed: Any
) -> Any:
    def generate_code(context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        rows, corner = _unpack_rows(builder, arguments[0]), _locate_item(context, builder, array, *arguments[1:3])
        first_inverse, one = _locate_item(context, builder, inverses, *arguments[4:6]), _WORD(1)
        order = list(range(TILE_SIZE))[:: 1 if is_transposed.literal_value else -1]
        for position, solved in enumerate(order):
            rows[solved] = builder.fmul(
                rows[solved], _load_broadcast(builder, _advance(builder, first_inverse, one, solved))
            )
            for other in order[position + 1 :]:
                line = _advance(builder, corner, arguments[3], min(solved, other))
                factor = _advance(builder, line, one, max(solved, other))
                rows[other] = _subtract_multiple(builder, rows[other], factor, rows[solved])
        return _pack_rows(builder, rows)

    signature = _TILE(_TILE, array, _INTEGER, _INTEGER, inverses, _INTEGER, is_transposed)
    return (signature, generate_code) if isinstance(is_transposed, types.BooleanLiteral) else None


create_zero_tile = cast(Callable[[], Tile], extending.intrinsic(_create_zero_tile))
load_tile = cast(Callable[[FloatArray, int, int], Tile], extending.intrinsic(_load_tile))
store_tile = cast(Callable[[FloatArray, int, int, Tile], None], extending.intrinsic(_store_tile))
negate_tile = cast(Callable[[Tile], Tile], extending.intrinsic(_negate_tile))
transpose_tile = cast(Callable[[Tile], Tile], extending.intrinsic(_transpose_tile))
subtract_outer_product = cast(
    Callable[[Tile, FloatArray, int, int, FloatArray, int, str], Tile],
    extending.intrinsic(prefer_literal=True)(_subtract_outer_product),
)
"""Subtracts the product of a column (array, offset, stride) and a contiguous row (array, offset), from the rows that
the last literal lists."""
solve_triangle = cast(
    Callable[[Tile, FloatArray, int, int, FloatArray, int, bool], Tile],
    extending.intrinsic(prefer_literal=True)(_solve_triangle),
)
"""Divides by an upper triangle (array, offset, stride) from the left or, if the last literal is true, by its transpose.
The inverses of its diagonal are given apart (array, offset)."""


@compile_inline
def _subtract_outer_products(tile: Tile, left: Strip, step: int, right: Strip, count: int) -> Tile:
    """Each of the `count` columns of `left` has the stride of `left`, and starts `step` after the previous one."""
    (columns, first, stride), (rows, offset, row_stride) = left, right
    for index in range(count):
        tile = subtract_outer_product(
            tile, columns, first + index * step, stride, rows, offset + index * row_stride, _FIRST_ROWS
        )
    for index in range(0 if HAS_WIDE_REGISTERS else count):
        tile = subtract_outer_product(
            tile, columns, first + index * step, stride, rows, offset + index * row_stride, "4567"
        )
    return tile


@compile_inline
def subtract_product(tile: Tile, left: Strip, right: Strip, row_count: int) -> Tile:
    """Return `tile` - `left` `right`. `left` has TILE_SIZE rows of `row_count` doubles."""
    return _subtract_outer_products(tile, left, 1, right, row_count)


@compile_inline
def subtract_transposed_product(tile: Tile, left: Strip, right: Strip, row_count: int) -> Tile:
    """Return `tile` - `left`' `right`, for strips of `row_count` rows."""
    return _subtract_outer_products(tile, (left[0], left[1], 1), left[2], right, row_count)


@compile_inline
def store_negated_products(left: Strip, right: Strip, gap: int, row_count: int, target: Strip, count: int) -> None:
    """Write -`left`' R to `count` adjacent tiles of `target`, for the strips R that start `gap` apart at `right`."""
    (array, offset, stride), (output, first, output_stride) = right, target
    for index in range(0, count - 1 if HAS_WIDE_REGISTERS else 0, 2):  # Two tiles share the loads of `left`.
        low = high = create_zero_tile()
        for row in range(row_count):
            column, line = left[1] + row * left[2], offset + index * gap + row * stride
            low = subtract_outer_product(low, left[0], column, 1, array, line, "01234567")
            high = subtract_outer_product(high, left[0], column, 1, array, line + gap, "01234567")
        store_tile(output, first + TILE_SIZE * index, output_stride, low)
        store_tile(output, first + TILE_SIZE * (index + 1), output_stride, high)
    for index in range(count & ~1 if HAS_WIDE_REGISTERS else 0, count):
        tile = subtract_transposed_product(create_zero_tile(), left, (array, offset + index * gap, stride), row_count)
        store_tile(output, first + TILE_SIZE * index, output_stride, tile)
