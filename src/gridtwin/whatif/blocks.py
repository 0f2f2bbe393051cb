"""Products of 2x2 blocks as four-lane vector operations, which Numba does not generate from scalar code."""

from collections.abc import Callable
from typing import Any, cast

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic

from gridtwin.arrays import FloatArray

Block = tuple[float, float, float, float]
_VECTOR = ir.VectorType(ir.DoubleType(), 4)


def _shuffle_lanes(builder: Any, vector: Any, lanes: list[int]) -> Any:
    return builder.shuffle_vector(vector, vector, ir.Constant(ir.VectorType(ir.IntType(32), len(lanes)), lanes))


def _point_to_row(context: Any, builder: Any, array_type: Any, array: Any, index: Any, lane_count: int) -> Any:
    data = context.make_array(array_type)(context, builder, array).data
    return builder.gep(builder.bitcast(data, ir.VectorType(ir.DoubleType(), lane_count).as_pointer()), [index])


def _define_substitution(is_forward: bool) -> Callable[[FloatArray, Any, FloatArray, Any, Any, Any], None]:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        blocks, rows, vector = zip(signature.args[:3], arguments[:3], strict=True)
        column, start, stop = (context.cast(builder, arguments[i], signature.args[i], types.intp) for i in (3, 4, 5))
        row_data = context.make_array(rows[0])(context, builder, rows[1]).data

        def load_pair(pointer: Any) -> Any:
            return _shuffle_lanes(builder, builder.load(pointer, align=8), [0, 1, 0, 1])

        def subtract_row_sums(pointer: Any, products: Any) -> None:
            sums = builder.fadd(_shuffle_lanes(builder, products, [0, 2]), _shuffle_lanes(builder, products, [1, 3]))
            builder.store(builder.fsub(builder.load(pointer, align=8), sums), pointer, align=8)

        own = _point_to_row(context, builder, *vector, column, 2)
        own_pair, total = load_pair(own), cgutils.alloca_once_value(builder, ir.Constant(_VECTOR, None))
        with cgutils.for_range(builder, stop, start) as loop:
            row = builder.zext(builder.load(builder.gep(row_data, [loop.index])), stop.type)
            other = _point_to_row(context, builder, *vector, row, 2)
            block = builder.load(_point_to_row(context, builder, *blocks, loop.index, 4), align=8)
            if is_forward:
                subtract_row_sums(other, builder.fmul(block, own_pair))
            else:
                builder.store(builder.fadd(builder.load(total), builder.fmul(block, load_pair(other))), total)
        if not is_forward:
            subtract_row_sums(own, builder.load(total))

    def resolve_types(_context: Any, blocks: Any, rows: Any, vector: Any, column: Any, start: Any, stop: Any) -> Any:
        is_supported = blocks == vector == types.float64[:, ::1] and rows == types.uint32[::1]
        return (types.void(blocks, rows, vector, column, start, stop), generate_code) if is_supported else None

    return cast(Callable[[FloatArray, Any, FloatArray, Any, Any, Any], None], intrinsic(resolve_types))


def _define_update(is_stored_first: bool) -> Callable[[FloatArray, Any, Any, Block], None]:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        indices = (context.cast(builder, arguments[index], signature.args[index], types.intp) for index in (1, 2))
        target, source = (_point_to_row(context, builder, signature.args[0], arguments[0], i, 4) for i in indices)
        given = ir.Constant(_VECTOR, None)
        for lane in range(4):
            given = builder.insert_element(given, builder.extract_value(arguments[3], lane), ir.IntType(32)(lane))
        stored = builder.load(source, align=8)
        operands, result = (stored, given) if is_stored_first else (given, stored), builder.load(target, align=8)
        for term in (([0, 0, 2, 2], [0, 1, 0, 1]), ([1, 1, 3, 3], [2, 3, 2, 3])):
            left, right = (_shuffle_lanes(builder, *item) for item in zip(operands, term, strict=True))
            result = builder.fsub(result, builder.fmul(left, right, flags=["contract"]), flags=["contract"])
        builder.store(result, target, align=8)

    def resolve_types(_context: Any, blocks: Any, target: Any, source: Any, block: Any) -> Any:
        is_supported = blocks == types.float64[:, ::1] and block == types.UniTuple(types.float64, 4)
        return (types.void(blocks, target, source, block), generate_code) if is_supported else None

    return cast(Callable[[FloatArray, Any, Any, Block], None], intrinsic(resolve_types))


subtract_times_right = _define_update(True)
"""(blocks, target, source, block): blocks[target] -= blocks[source] @ block. `blocks` has shape (n, 4)."""
subtract_times_left = _define_update(False)
"""(blocks, target, source, block): blocks[target] -= block @ blocks[source]."""
scatter_column = _define_substitution(True)
"""(blocks, rows, vector, column, start, stop): vector[rows[i]] -= blocks[i] @ vector[column], for start <= i < stop."""
gather_column = _define_substitution(False)
"""(blocks, rows, vector, column, start, stop): vector[column] -= blocks[i] @ vector[rows[i]], for start <= i < stop."""
