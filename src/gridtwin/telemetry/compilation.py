"""The decorator for this package's inner loops."""

from typing import cast

import numba

from gridtwin.jit import Function


def compile_leaf_kernel(function: Function) -> Function:
    """Like `compile_kernel`, for a function that neither allocates nor returns an array.

    It omits reference counting, which otherwise costs two atomic operations per array in each call of a helper.
    """
    return cast(Function, numba.njit(cache=True, nogil=True, error_model="numpy", _nrt=False)(function))
