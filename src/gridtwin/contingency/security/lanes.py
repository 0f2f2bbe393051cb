"""A vector of LANE_COUNT floats as a value in kernels. Numba does not reliably vectorize short inner loops.

Vectors support +, -, * and /, with each other and with numbers. Only `sum_lanes` mixes lanes.
"""

import functools
import math
import operator
from collections.abc import Callable
from typing import Any, cast

import numpy as np
from llvmlite import ir
from numba import extending, types

from gridtwin.arrays import FloatArray
from gridtwin.jit import compile_inline_kernel

LANE_COUNT = 8
Lanes = Any
_VECTOR = ir.VectorType(ir.DoubleType(), LANE_COUNT)
_VECTOR_BYTES = 8 * LANE_COUNT


class _LanesType(types.Type):  # type: ignore[misc]
    def __init__(self) -> None:
        super().__init__(f"float64x{LANE_COUNT}")


_LANES = _LanesType()


@extending.register_model(_LanesType)
class _LanesModel(extending.models.PrimitiveModel):  # type: ignore[misc]
    def __init__(self, manager: Any, lanes_type: Any) -> None:
        super().__init__(manager, lanes_type, _VECTOR)


def create_lane_array(*shape: int) -> FloatArray:
    """Return zeros of shape (*shape, LANE_COUNT), in which no vector crosses a cache line."""
    size = math.prod(shape) * LANE_COUNT
    buffer = np.zeros(size + LANE_COUNT)
    start = -buffer.ctypes.data % _VECTOR_BYTES // 8
    return buffer[start : start + size].reshape(*shape, LANE_COUNT)


def _convert_operands(context: Any, builder: Any, operand_types: Any, operands: Any) -> list[Any]:
    vectors = []
    for operand_type, operand in zip(operand_types, operands, strict=True):
        vector = operand
        if operand_type != _LANES:
            number, empty = context.cast(builder, operand, operand_type, types.float64), _VECTOR(None)
            first = builder.insert_element(empty, number, ir.IntType(32)(0))
            vector = builder.shuffle_vector(first, empty, ir.VectorType(ir.IntType(32), LANE_COUNT)(None))
        vectors.append(vector)
    return vectors


def _get_vector_pointer(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    data = context.make_array(signature.args[0])(context, builder, arguments[0]).data
    index = context.cast(builder, arguments[1], signature.args[1], types.intp)
    return builder.gep(builder.bitcast(data, _VECTOR.as_pointer()), [index])


def _is_lane_array(array_type: Any) -> bool:
    return bool(isinstance(array_type, types.Array) and array_type.dtype == types.float64 and array_type.layout == "C")


def _type_load(_context: Any, array: Any, index: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.load(_get_vector_pointer(context, builder, signature, arguments), align=8)

    return (_LANES(array, index), generate_code) if _is_lane_array(array) else None


def _type_store(_context: Any, array: Any, index: Any, value: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        [vector] = _convert_operands(context, builder, signature.args[2:], arguments[2:])
        builder.store(vector, _get_vector_pointer(context, builder, signature, arguments), align=8)

    return (types.void(array, index, value), generate_code) if _is_lane_array(array) else None


def _type_selection(_context: Any, first: Any, second: Any, if_greater: Any, otherwise: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        vectors = _convert_operands(context, builder, signature.args, arguments)
        return builder.select(builder.fcmp_ordered(">", *vectors[:2]), *vectors[2:])

    return _LANES(first, second, if_greater, otherwise), generate_code


def _type_comparison(_context: Any, first: Any, second: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        is_greater = builder.fcmp_ordered(">", *_convert_operands(context, builder, signature.args, arguments))
        bits = builder.bitcast(is_greater, ir.IntType(LANE_COUNT))
        return builder.icmp_unsigned("!=", bits, bits.type(0))

    return types.boolean(first, second), generate_code


def _type_filling(_context: Any, number: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return _convert_operands(context, builder, signature.args, arguments)[0]

    return _LANES(number), generate_code


def _type_sum(_context: Any, vector: Any) -> Any:
    def generate_code(_context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        lanes = (builder.extract_element(arguments[0], ir.IntType(32)(lane)) for lane in range(LANE_COUNT))
        return functools.reduce(builder.fadd, lanes)

    return types.float64(vector), generate_code


def _define_operator(functions: tuple[Any, ...], instruction: str) -> None:
    def type_operation(_context: Any) -> Any:
        return lambda first, second: _LANES if _LANES in (first, second) else None

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        operands = _convert_operands(context, builder, signature.args, arguments)
        return getattr(builder, instruction)(*operands, flags=["contract"])

    for function in functions:
        extending.type_callable(function)(type_operation)
        for operand_types in ((_LanesType, _LanesType), (_LanesType, types.Number), (types.Number, _LanesType)):
            extending.lower_builtin(function, *operand_types)(generate_code)


_define_operator((operator.add, operator.iadd), "fadd")
_define_operator((operator.sub, operator.isub), "fsub")
_define_operator((operator.mul, operator.imul), "fmul")
_define_operator((operator.truediv,), "fdiv")

load_lanes = cast(Callable[[FloatArray, Any], Lanes], extending.intrinsic(_type_load))
"""(array, index): `index` counts the vectors of the flattened array."""
store_lanes = cast(Callable[[FloatArray, Any, Lanes], None], extending.intrinsic(_type_store))
select_greater = cast(Callable[[Lanes, Lanes, Lanes, Lanes], Lanes], extending.intrinsic(_type_selection))
"""(first, second, if_greater, otherwise): in each lane, `if_greater if first > second else otherwise`."""
fill_lanes = cast(Callable[[float], Lanes], extending.intrinsic(_type_filling))
sum_lanes = cast(Callable[[Lanes], float], extending.intrinsic(_type_sum))
is_any_greater = cast(Callable[[Lanes, Lanes], bool], extending.intrinsic(_type_comparison))


@compile_inline_kernel
def load_pair(array: FloatArray, index: Any) -> tuple[Lanes, Lanes]:
    """`array` has the shape (count, 2, LANE_COUNT)."""
    return load_lanes(array, 2 * np.int64(index)), load_lanes(array, 2 * np.int64(index) + 1)


@compile_inline_kernel
def store_pair(array: FloatArray, index: Any, first: Lanes, second: Lanes) -> None:
    store_lanes(array, 2 * np.int64(index), first)
    store_lanes(array, 2 * np.int64(index) + 1, second)
