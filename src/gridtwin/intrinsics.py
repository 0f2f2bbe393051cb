"""Single machine instructions that Numba has no Python spelling for. They check no bounds, and work only in kernels."""

from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic


@intrinsic  # type: ignore[untyped-decorator]
def load_word(typing_context: Any, data: Any, offset: Any) -> Any:
    """Return the int64 at any byte offset. The same through a slice and a view takes several times as long."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.load(_get_word_pointer(context, builder, signature, arguments), align=1)

    return types.int64(data, types.int64), generate_code


@intrinsic  # type: ignore[untyped-decorator]
def store_word(typing_context: Any, data: Any, offset: Any, word: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        builder.store(arguments[2], _get_word_pointer(context, builder, signature, arguments), align=1)
        return context.get_dummy_value()

    return types.none(data, types.int64, types.int64), generate_code


def _get_word_pointer(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    start = context.make_array(signature.args[0])(context, builder, arguments[0]).data
    return builder.bitcast(builder.gep(start, [arguments[1]]), context.get_value_type(types.int64).as_pointer())


@intrinsic  # type: ignore[untyped-decorator]
def prefetch_item(typing_context: Any, array: Any, index: Any) -> Any:
    """Start to load `array[index]` into the cache, without waiting for it."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        start = context.make_array(signature.args[0])(context, builder, arguments[0]).data
        address, int32 = builder.bitcast(builder.gep(start, [arguments[1]]), cgutils.voidptr_t), ir.IntType(32)
        function_type = ir.FunctionType(ir.VoidType(), [address.type, int32, int32, int32])
        function = cgutils.get_or_insert_function(builder.module, function_type, "llvm.prefetch.p0")
        builder.call(function, [address, int32(0), int32(3), int32(1)])  # A read of data, for every cache level.

    return types.void(array, types.uint64), generate_code


@intrinsic  # type: ignore[untyped-decorator]
def select_value(typing_context: Any, condition: Any, first: Any, second: Any) -> Any:
    """Return `first if condition else second` without a branch, which LLVM otherwise prefers for a loaded value."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        result = builder.select(*arguments)
        result.set_metadata("unpredictable", builder.module.add_metadata([]))
        return result

    return first(types.boolean, first, first), generate_code
