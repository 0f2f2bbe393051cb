"""The decorators for this package's kernels, which call each other across files and pass many arrays."""

import hashlib
import re
from collections.abc import Callable
from functools import cache, wraps
from pathlib import Path
from typing import Any, cast

import numba
import numpy as np

from gridtwin.jit import Function

_IMPORT = re.compile(r"^from gridtwin\.(estimation\.\w+|model\.(?:frame|state)) import", re.MULTILINE)


@cache
def _hash_sources(module: str) -> str:
    """Hash a module of `gridtwin` together with the modules from which it imports kernels or constants."""
    source = Path(__file__).parents[1].joinpath(*module.split(".")).with_suffix(".py").read_text(encoding="utf-8")
    return hashlib.sha256("".join([source, *map(_hash_sources, _IMPORT.findall(source))]).encode()).hexdigest()


def _compile_cached(function: Function, **options: bool) -> Function:
    """Compile `function` for the argument types of its first call, which every later call must repeat."""
    kernel = numba.njit(cache=True, nogil=True, error_model="numpy", no_cfunc_wrapper=True, **options)(function)
    # Numba's own stamp covers only the kernel's file, so a changed callee would leave a stale kernel in use.
    kernel._cache._cache_file._source_stamp = _hash_sources(function.__module__.removeprefix("gridtwin."))

    target: Callable[..., Any]

    def call_first(*arguments: Any) -> Any:
        nonlocal target
        # Dispatch on `Tables` takes 3 to 7 microseconds, ten times as long as a call of the compiled function.
        target = kernel.compile(tuple(map(numba.typeof, arguments)))
        return target(*arguments)

    target = call_first

    @wraps(kernel, updated=())
    def call_kernel(*arguments: Any) -> Any:
        return target(*arguments)

    return cast(Function, call_kernel)


def compile_allocating(function: Function) -> Function:
    """Compile a kernel that Python calls, and that creates or returns arrays."""
    return _compile_cached(function)


def compile_entry(function: Function) -> Function:
    """Compile a kernel that Python calls, and that creates no array. It omits reference counting."""
    return _compile_cached(function, _nrt=False)


def compile_allocating_helper(function: Function) -> Function:
    """Compile a function that creates arrays, and that only allocating kernels call."""
    return cast(Function, numba.extending.register_jitable(error_model="numpy")(function))


def compile_helper(function: Function) -> Function:
    """Compile a function that creates no array and that only kernels call."""
    return cast(Function, numba.extending.register_jitable(error_model="numpy", _nrt=False)(function))


def compile_inline(function: Function) -> Function:
    """Like `compile_helper`, for a short function in an inner loop."""
    return cast(Function, numba.extending.register_jitable(error_model="numpy", _nrt=False, forceinline=True)(function))


widen_integer = cast(Callable[[Any], int], np.int64)
"""Gives a table's integer the one type for which helpers are compiled."""
make_unsigned = cast(Callable[[Any], int], np.uint32)
"""An unsigned index spares the check for a negative one."""
