"""Products of 2x2 blocks and complex numbers as four-lane vector operations, which Numba does not generate."""

from collections.abc import Callable
from typing import Any, cast

import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic
from numpy.typing import NDArray

from gridtwin.arrays import ComplexArray, FloatArray

Block = tuple[Any, Any, Any, Any]
BlockArray = NDArray[np.floating[Any]]
"""Shape (block_count, 4), in single or double precision."""
_BLOCK_ARRAY_TYPES = (types.float32[:, ::1], types.float64[:, ::1])
_DOUBLE_BLOCK = ir.VectorType(ir.DoubleType(), 4)


def _shuffle_lanes(builder: Any, vector: Any, lanes: list[int]) -> Any:
    return builder.shuffle_vector(vector, vector, ir.Constant(ir.VectorType(ir.IntType(32), len(lanes)), lanes))


def _get_row_pointer(context: Any, builder: Any, array_type: Any, array: Any, index: Any, lane_count: int) -> Any:
    data = context.make_array(array_type)(context, builder, array).data
    row_type = ir.VectorType(context.get_value_type(array_type.dtype), lane_count)
    return builder.gep(builder.bitcast(data, row_type.as_pointer()), [index])


def _define_update(is_stored_first: bool) -> Callable[[BlockArray, Any, Any, Block], None]:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        indices = (context.cast(builder, arguments[index], signature.args[index], types.intp) for index in (1, 2))
        target, source = (_get_row_pointer(context, builder, signature.args[0], arguments[0], i, 4) for i in indices)
        stored, result = builder.load(source, align=4), builder.load(target, align=4)
        given = ir.Constant(stored.type, None)
        for lane in range(4):
            given = builder.insert_element(given, builder.extract_value(arguments[3], lane), ir.IntType(32)(lane))
        operands = (stored, given) if is_stored_first else (given, stored)
        for term in (([0, 0, 2, 2], [0, 1, 0, 1]), ([1, 1, 3, 3], [2, 3, 2, 3])):
            left, right = (_shuffle_lanes(builder, *item) for item in zip(operands, term, strict=True))
            result = builder.fsub(result, builder.fmul(left, right, flags=["contract"]), flags=["contract"])
        builder.store(result, target, align=4)

    def resolve_types(_context: Any, blocks: Any, target: Any, source: Any, block: Any) -> Any:
        is_supported = blocks in _BLOCK_ARRAY_TYPES and block == types.UniTuple(blocks.dtype, 4)
        return (types.void(blocks, target, source, block), generate_code) if is_supported else None

    return cast(Callable[[BlockArray, Any, Any, Block], None], intrinsic(resolve_types))


def _define_substitution(is_forward: bool) -> Callable[[BlockArray, Any, FloatArray, Any, Any, Any], None]:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        blocks, rows, vector = zip(signature.args[:3], arguments[:3], strict=True)
        column, start, stop = (context.cast(builder, arguments[i], signature.args[i], types.intp) for i in (3, 4, 5))
        row_data = context.make_array(rows[0])(context, builder, rows[1]).data

        def load_pair(pointer: Any) -> Any:
            return _shuffle_lanes(builder, builder.load(pointer, align=8), [0, 1, 0, 1])

        def subtract_row_sums(pointer: Any, products: Any) -> None:
            sums = builder.fadd(_shuffle_lanes(builder, products, [0, 2]), _shuffle_lanes(builder, products, [1, 3]))
            builder.store(builder.fsub(builder.load(pointer, align=8), sums), pointer, align=8)

        own = _get_row_pointer(context, builder, vector[0], vector[1], column, 2)
        own_pair, total = load_pair(own), cgutils.alloca_once_value(builder, ir.Constant(_DOUBLE_BLOCK, None))
        with cgutils.for_range(builder, stop, start) as loop:
            row = builder.zext(builder.load(builder.gep(row_data, [loop.index])), stop.type)
            other = _get_row_pointer(context, builder, vector[0], vector[1], row, 2)
            stored = builder.load(_get_row_pointer(context, builder, blocks[0], blocks[1], loop.index, 4), align=4)
            block = builder.fpext(stored, _DOUBLE_BLOCK)
            if is_forward:
                subtract_row_sums(other, builder.fmul(block, own_pair))
            else:
                builder.store(builder.fadd(builder.load(total), builder.fmul(block, load_pair(other))), total)
        if not is_forward:
            subtract_row_sums(own, builder.load(total))

    def resolve_types(_context: Any, blocks: Any, rows: Any, vector: Any, column: Any, start: Any, stop: Any) -> Any:
        is_supported = blocks in _BLOCK_ARRAY_TYPES and (rows, vector) == (types.uint32[::1], types.float64[:, ::1])
        return (types.void(blocks, rows, vector, column, start, stop), generate_code) if is_supported else None

    return cast(Callable[[BlockArray, Any, FloatArray, Any, Any, Any], None], intrinsic(resolve_types))


def _define_row_product() -> Callable[[ComplexArray, Any, ComplexArray, Any, Any], complex]:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        values, columns, vector = (
            context.make_array(kind)(context, builder, array).data
            for kind, array in zip(signature.args[:3], arguments[:3], strict=True)
        )
        start, stop = (context.cast(builder, arguments[i], signature.args[i], types.intp) for i in (3, 4))

        def load_pair(data: Any, index: Any, lanes: list[int]) -> Any:
            pointer = builder.gep(builder.bitcast(data, ir.VectorType(ir.DoubleType(), 2).as_pointer()), [index])
            return _shuffle_lanes(builder, builder.load(pointer, align=8), lanes)

        total = cgutils.alloca_once_value(builder, ir.Constant(_DOUBLE_BLOCK, None))
        with cgutils.for_range(builder, stop, start) as loop:
            column = builder.zext(builder.load(builder.gep(columns, [loop.index])), stop.type)
            factors = load_pair(values, loop.index, [0, 0, 1, 1]), load_pair(vector, column, [0, 1, 0, 1])
            product = builder.fmul(*factors, flags=["contract"])
            builder.store(builder.fadd(builder.load(total), product, flags=["contract"]), total)
        sums = [builder.extract_element(builder.load(total), ir.IntType(32)(lane)) for lane in range(4)]
        result = context.make_complex(builder, types.complex128)
        result.real, result.imag = builder.fsub(sums[0], sums[3]), builder.fadd(sums[1], sums[2])
        return result._getvalue()

    def resolve_types(_context: Any, values: Any, columns: Any, vector: Any, start: Any, stop: Any) -> Any:
        is_supported = values == vector == types.complex128[::1] and columns == types.uint32[::1]
        return (types.complex128(values, columns, vector, start, stop), generate_code) if is_supported else None

    return cast(Callable[[ComplexArray, Any, ComplexArray, Any, Any], complex], intrinsic(resolve_types))


multiply_row = _define_row_product()
"""(values, columns, vector, start, stop): the sum of values[i] * vector[columns[i]], for start <= i < stop."""
subtract_times_right = _define_update(True)
"""(blocks, target, source, block): blocks[target] -= blocks[source] @ block."""
subtract_times_left = _define_update(False)
"""(blocks, target, source, block): blocks[target] -= block @ blocks[source]."""
scatter_column = _define_substitution(True)
"""(blocks, rows, vector, column, start, stop): vector[rows[i]] -= blocks[i] @ vector[column], for start <= i < stop."""
gather_column = _define_substitution(False)
"""(blocks, rows, vector, column, start, stop): vector[column] -= blocks[i] @ vector[rows[i]], for start <= i < stop."""
