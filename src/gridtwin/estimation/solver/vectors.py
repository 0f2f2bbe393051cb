"""A row-major 2x2 block as one vector of four doubles, which Numba does not generate from scalar code.

These functions check no bounds, and work only in kernels. Tables are flat arrays of doubles.
"""

from collections.abc import Callable
from typing import Any, TypeAlias, cast

from llvmlite import ir
from numba import extending, types

from gridtwin.estimation.compilation import compile_inline

Block: TypeAlias = Any
_LANE_INDEX = ir.IntType(32)


class _BlockType(types.Type):  # type: ignore[misc]
    pass


@extending.register_model(_BlockType)
class _BlockModel(extending.models.PrimitiveModel):  # type: ignore[misc]
    def __init__(self, manager: Any, block_type: _BlockType) -> None:
        super().__init__(manager, block_type, ir.VectorType(ir.DoubleType(), 4))


_BLOCK, _TABLE = _BlockType("Block"), types.float64[::1]


def _define_intrinsic(signature: Any) -> Callable[[Callable[..., Any]], Callable[..., Any]]:
    """Return a decorator for a function that takes Numba's context, the IR builder and the arguments."""

    def define(generate: Callable[..., Any]) -> Callable[..., Any]:
        def generate_code(context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
            return generate(context, builder, *arguments)

        result = signature, generate_code
        resolvers = (
            lambda _context, first: result,
            lambda _context, first, second: result,
            lambda _context, first, second, third: result,
            lambda _context, first, second, third, fourth: result,
        )
        return cast(Callable[..., Any], extending.intrinsic(resolvers[len(signature.args) - 1]))

    return define


def _locate_vector(context: Any, builder: Any, table: Any, index: Any, lane_count: int) -> Any:
    data = context.make_array(_TABLE)(context, builder, table).data
    return builder.gep(builder.bitcast(data, ir.VectorType(ir.DoubleType(), lane_count).as_pointer()), [index])


def _shuffle_lanes(builder: Any, vector: Any, lanes: tuple[int, ...]) -> Any:
    return builder.shuffle_vector(vector, vector, ir.Constant(ir.VectorType(_LANE_INDEX, 4), list(lanes)))


@_define_intrinsic(_BLOCK(_TABLE, types.int64))
def load_block(context: Any, builder: Any, table: Any, index: Any) -> Any:
    return builder.load(_locate_vector(context, builder, table, index, 4), align=8)


@_define_intrinsic(_BLOCK(_TABLE, types.int64))
def load_repeated_pair(context: Any, builder: Any, table: Any, index: Any) -> Any:
    """Return the block whose two rows are pair `index`."""
    pair = builder.load(_locate_vector(context, builder, table, index, 2), align=8)
    return _shuffle_lanes(builder, pair, (0, 1, 0, 1))


@_define_intrinsic(types.void(_TABLE, types.int64, _BLOCK))
def write_block(context: Any, builder: Any, table: Any, index: Any, block: Any) -> Any:
    builder.store(block, _locate_vector(context, builder, table, index, 4), align=8)


@_define_intrinsic(_BLOCK(*[types.float64] * 4))
def create_block(_context: Any, builder: Any, *values: Any) -> Any:
    block = ir.Constant(ir.VectorType(ir.DoubleType(), 4), None)
    for lane, value in enumerate(values):
        block = builder.insert_element(block, value, _LANE_INDEX(lane))
    return block


@_define_intrinsic(types.UniTuple(types.float64, 4)(_BLOCK))
def unpack_block(context: Any, builder: Any, block: Any) -> Any:
    lanes = [builder.extract_element(block, _LANE_INDEX(lane)) for lane in range(4)]
    return context.make_tuple(builder, types.UniTuple(types.float64, 4), lanes)


@_define_intrinsic(_BLOCK(_BLOCK, _BLOCK))
def add_blocks(_context: Any, builder: Any, first: Any, second: Any) -> Any:
    return builder.fadd(first, second, flags=["contract"])


@_define_intrinsic(_BLOCK(_BLOCK, _BLOCK))
def multiply_lanes(_context: Any, builder: Any, first: Any, second: Any) -> Any:
    return builder.fmul(first, second, flags=["contract"])


def _define_shuffle(*lanes: int) -> Callable[[Block], Block]:
    return _define_intrinsic(_BLOCK(_BLOCK))(lambda _context, builder, block: _shuffle_lanes(builder, block, lanes))


transpose_block = _define_shuffle(0, 2, 1, 3)
_repeat_first_column, _repeat_second_column = _define_shuffle(0, 0, 2, 2), _define_shuffle(1, 1, 3, 3)
_repeat_first_row, _repeat_second_row = _define_shuffle(0, 1, 0, 1), _define_shuffle(2, 3, 2, 3)


@compile_inline
def fill_block(value: float) -> Block:
    return create_block(value, value, value, value)


@compile_inline
def multiply_blocks(first: Block, second: Block) -> Block:
    product = multiply_lanes(_repeat_first_column(first), _repeat_first_row(second))
    return add_blocks(product, multiply_lanes(_repeat_second_column(first), _repeat_second_row(second)))


@compile_inline
def add_product(total: Block, first: Block, second: Block) -> Block:
    total = add_blocks(total, multiply_lanes(_repeat_first_column(first), _repeat_first_row(second)))
    return add_blocks(total, multiply_lanes(_repeat_second_column(first), _repeat_second_row(second)))


@compile_inline
def sum_rows(block: Block) -> tuple[float, float]:
    """Return the sum of each row."""
    a0, a1, a2, a3 = unpack_block(block)
    return a0 + a1, a2 + a3
