"""The decorators through which kernels are compiled."""

from collections.abc import Callable
from typing import Any, TypeVar, cast

import numba

Function = TypeVar("Function", bound=Callable[..., Any])


def compile_kernel(function: Function) -> Function:
    """Compile `function` with Numba: cached on disk, without the GIL, and with IEEE division."""
    return cast(Function, numba.njit(cache=True, nogil=True, error_model="numpy")(function))


def compile_leaf_kernel(function: Function) -> Function:
    """Like `compile_kernel`, for a function that neither allocates nor returns an array.

    It omits reference counting, which otherwise costs two atomic operations per array in each call of a helper.
    """
    return cast(Function, numba.njit(cache=True, nogil=True, error_model="numpy", _nrt=False)(function))


def compile_inline_kernel(function: Function) -> Function:
    """Like `compile_leaf_kernel`, for a short function that kernels call in an inner loop."""
    return cast(Function, numba.njit(nogil=True, error_model="numpy", _nrt=False, forceinline=True)(function))
