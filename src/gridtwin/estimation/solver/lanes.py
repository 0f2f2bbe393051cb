"""Four doubles as one value in kernels: a 2x2 block, or one unknown in all right-hand sides.

Numba does not vectorize the scalar form, which takes four times the instructions. The operations are LLVM's portable
vector instructions. Indices count groups of four from the start of a C-contiguous array, and are not checked.
"""

import operator
from collections.abc import Callable
from typing import Any, Protocol, cast

from llvmlite import ir
from numba import extending, types
from numba.core.typing.templates import ConcreteTemplate, infer_global

from gridtwin.arrays import FloatArray
from gridtwin.estimation.compilation import compile_inline


class Lanes(Protocol):
    def __add__(self, other: "Lanes") -> "Lanes": ...
    def __sub__(self, other: "Lanes") -> "Lanes": ...
    def __mul__(self, other: "Lanes") -> "Lanes": ...


class _LanesType(types.Type):  # type: ignore[misc]
    pass


_LANES, _VECTOR, _INDEX = _LanesType("Lanes"), ir.VectorType(ir.DoubleType(), 4), ir.IntType(32)
_PAIR = ir.VectorType(ir.DoubleType(), 2)
extending.register_model(_LanesType)(
    lambda manager, lanes_type: extending.models.PrimitiveModel(manager, lanes_type, _VECTOR)
)


def _define_operator(function: Any, instruction: str) -> None:
    infer_global(function)(type(instruction, (ConcreteTemplate,), {"cases": [_LANES(_LANES, _LANES)]}))
    extending.lower_builtin(function, _LANES, _LANES)(
        lambda _context, builder, _signature, operands: getattr(builder, instruction)(*operands, flags=["contract"])
    )


for _name in ("add", "sub", "mul"):
    _define_operator(getattr(operator, _name), f"f{_name}")
    _define_operator(getattr(operator, f"i{_name}"), f"f{_name}")


def _is_double_array(array: Any) -> bool:
    return isinstance(array, types.Array) and array.dtype == types.float64 and array.layout == "C"


def _locate_lanes(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    data = context.make_array(signature.args[0])(context, builder, arguments[0]).data
    return builder.gep(builder.bitcast(data, _VECTOR.as_pointer()), [arguments[1]], inbounds=True)


def _load_lanes(_context: Any, array: Any, _index: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.load(_locate_lanes(context, builder, signature, arguments), align=8)

    return (_LANES(array, types.int64), generate_code) if _is_double_array(array) else None


def _store_lanes(_context: Any, array: Any, _index: Any, _lanes: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        builder.store(arguments[2], _locate_lanes(context, builder, signature, arguments), align=8)

    return (types.void(array, types.int64, _LANES), generate_code) if _is_double_array(array) else None


def _locate_half(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    data = context.make_array(signature.args[0])(context, builder, arguments[0]).data
    return builder.bitcast(builder.gep(data, [arguments[1]], inbounds=True), _PAIR.as_pointer())


def _load_half(_context: Any, array: Any, _index: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        pair = builder.load(_locate_half(context, builder, signature, arguments), align=8)
        return builder.shuffle_vector(pair, pair, ir.Constant(ir.VectorType(_INDEX, 4), [0, 1, 0, 1]))

    return (_LANES(array, types.int64), generate_code) if _is_double_array(array) else None


def _store_half(_context: Any, array: Any, _index: Any, _lanes: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        pair = builder.shuffle_vector(arguments[2], arguments[2], ir.Constant(ir.VectorType(_INDEX, 2), [0, 1]))
        builder.store(pair, _locate_half(context, builder, signature, arguments), align=8)

    return (types.void(array, types.int64, _LANES), generate_code) if _is_double_array(array) else None


def _pack_lanes(_context: Any, _first: Any, _second: Any, _third: Any, _fourth: Any) -> Any:
    def generate_code(_context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        vector = ir.Constant(_VECTOR, None)
        for lane, value in enumerate(arguments):
            vector = builder.insert_element(vector, value, _INDEX(lane))
        return vector

    return _LANES(*[types.float64] * 4), generate_code


def _unpack_lanes(_context: Any, _lanes: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        values = [builder.extract_element(arguments[0], _INDEX(lane)) for lane in range(4)]
        return context.make_tuple(builder, signature.return_type, values)

    return types.UniTuple(types.float64, 4)(_LANES), generate_code


def _shuffle_lanes(_context: Any, _lanes: Any, order: Any) -> Any:
    def generate_code(_context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        mask = ir.Constant(ir.VectorType(_INDEX, 4), [int(digit) for digit in order.literal_value])
        return builder.shuffle_vector(arguments[0], arguments[0], mask)

    return (_LANES(_LANES, order), generate_code) if isinstance(order, types.StringLiteral) else None


def _broadcast_value(_context: Any, _value: Any) -> Any:
    def generate_code(_context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        vector = builder.insert_element(ir.Constant(_VECTOR, None), arguments[0], _INDEX(0))
        return builder.shuffle_vector(vector, vector, ir.Constant(ir.VectorType(_INDEX, 4), None))

    return _LANES(types.float64), generate_code


load_lanes = cast(Callable[[FloatArray, Any], Lanes], extending.intrinsic(_load_lanes))
store_lanes = cast(Callable[[FloatArray, Any, Lanes], None], extending.intrinsic(_store_lanes))
load_half = cast(Callable[[FloatArray, Any], Lanes], extending.intrinsic(_load_half))
"""Loads two doubles into the lanes 0 and 1, and again into 2 and 3. The index counts doubles."""
store_half = cast(Callable[[FloatArray, Any, Lanes], None], extending.intrinsic(_store_half))
"""Stores the lanes 0 and 1."""
pack_lanes = cast(Callable[[float, float, float, float], Lanes], extending.intrinsic(_pack_lanes))
unpack_lanes = cast(Callable[[Lanes], tuple[float, float, float, float]], extending.intrinsic(_unpack_lanes))
shuffle_lanes = cast(Callable[[Lanes, str], Lanes], extending.intrinsic(prefer_literal=True)(_shuffle_lanes))
"""The second argument is a literal, such as "0022", with the source of each lane."""
broadcast_value = cast(Callable[[float], Lanes], extending.intrinsic(_broadcast_value))


@compile_inline
def multiply_blocks(a: Lanes, b: Lanes) -> Lanes:
    return shuffle_lanes(a, "0022") * shuffle_lanes(b, "0101") + shuffle_lanes(a, "1133") * shuffle_lanes(b, "2323")


@compile_inline
def transpose_block(block: Lanes) -> Lanes:
    return shuffle_lanes(block, "0213")
