"""Products of 2x2 blocks as four-lane vector operations, which Numba does not generate from scalar code."""

from collections.abc import Callable
from typing import Any, cast

from llvmlite import ir
from numba import types
from numba.extending import intrinsic

from gridtwin.arrays import FloatArray

Block = tuple[float, float, float, float]
_VECTOR = ir.VectorType(ir.DoubleType(), 4)


def _define_update(is_stored_first: bool) -> Callable[[FloatArray, Any, Any, Block], None]:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        data = context.make_array(signature.args[0])(context, builder, arguments[0]).data
        target, source = (
            builder.gep(
                builder.bitcast(data, _VECTOR.as_pointer()),
                [context.cast(builder, arguments[index], signature.args[index], types.intp)],
            )
            for index in (1, 2)
        )
        given = ir.Constant(_VECTOR, None)
        for lane in range(4):
            given = builder.insert_element(given, builder.extract_value(arguments[3], lane), ir.IntType(32)(lane))
        stored = builder.load(source, align=8)
        operands, result = (stored, given) if is_stored_first else (given, stored), builder.load(target, align=8)
        for term in (([0, 0, 2, 2], [0, 1, 0, 1]), ([1, 1, 3, 3], [2, 3, 2, 3])):
            left, right = (
                builder.shuffle_vector(operand, operand, ir.Constant(ir.VectorType(ir.IntType(32), 4), lanes))
                for operand, lanes in zip(operands, term, strict=True)
            )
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
