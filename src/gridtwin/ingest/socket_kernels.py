"""Kernels that read or write many non-blocking sockets in one call, through the C library's `read` and `write`."""

from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic

from gridtwin.arrays import ByteArray, IndexArray
from gridtwin.jit import compile_leaf_kernel


@intrinsic(prefer_literal=True)  # type: ignore[untyped-decorator]
def _transfer_bytes(typing_context: Any, function_name: Any, descriptor: Any, data: Any) -> Any:
    """Return the result of the C function `function_name` for `descriptor` and all of the contiguous `data`."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        array = context.make_array(signature.args[2])(context, builder, arguments[2])
        values = arguments[1], array.data, array.nitems
        function_type = ir.FunctionType(array.nitems.type, [value.type for value in values])
        return builder.call(cgutils.get_or_insert_function(builder.module, function_type, name), values)

    name = function_name.literal_value
    return types.intp(function_name, types.int32, data), generate_code


@compile_leaf_kernel
def read_descriptors(descriptors: IndexArray, max_size: int, buffer: ByteArray, offsets: IndexArray) -> None:
    """Read up to `max_size` bytes from descriptor k into buffer[offsets[k]:offsets[k + 1]]. An error reads none."""
    offsets[0] = end = 0
    for index in range(len(descriptors)):
        end += max(_transfer_bytes("read", descriptors[index], buffer[end : end + max_size]), 0)
        offsets[index + 1] = end


@compile_leaf_kernel
def write_descriptors(descriptors: IndexArray, piece_size: int, data: ByteArray) -> int:
    """Write piece k of `data` to descriptor k, until one is negative or takes less. Returns the bytes written.

    Consecutive pieces for one descriptor share a write.
    """
    start = 0
    for index in range(len(descriptors)):
        if descriptors[index] < 0:
            break
        if index + 1 == len(descriptors) or descriptors[index + 1] != descriptors[index]:
            end = (index + 1) * piece_size
            start += max(_transfer_bytes("write", descriptors[index], data[start:end]), 0)
            if start < end:
                break
    return start
