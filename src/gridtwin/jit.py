"""The one decorator through which kernels are compiled."""

from collections.abc import Callable
from typing import Any, TypeVar, cast

import numba

Function = TypeVar("Function", bound=Callable[..., Any])


def compile_kernel(function: Function) -> Function:
    """Compile `function` with Numba: cached on disk, without the GIL, and with IEEE division."""
    return cast(Function, numba.njit(cache=True, nogil=True, error_model="numpy")(function))
