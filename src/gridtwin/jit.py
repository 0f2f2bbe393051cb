"""The decorators through which kernels are compiled."""

import hashlib
import re
from collections.abc import Callable
from functools import cache
from pathlib import Path
from typing import Any, TypeVar, cast

import numba

Function = TypeVar("Function", bound=Callable[..., Any])

_PACKAGE_DIRECTORY = Path(__file__).parent
_IMPORT = re.compile(r"^from gridtwin\.([\w.]+) import (\([^)]*\)|.*)", re.MULTILINE)
_HASHED_PREFIXES = ("protocol.batch", "protocol.bit_fields", "protocol.packing")
"""The modules that define stored formats, which kernels of several packages read."""


def _get_source_path(module: str) -> Path:
    return _PACKAGE_DIRECTORY.joinpath(*module.split(".")).with_suffix(".py")


@cache
def _hash_sources(module: str, prefixes: tuple[str, ...]) -> str:
    """Hash a module of `gridtwin` together with the modules from which it imports kernels or constants."""
    source = _get_source_path(module).read_text(encoding="utf-8")
    imported = [
        name
        for parent, items in _IMPORT.findall(source)
        for name in (parent, *(f"{parent}.{item}" for item in re.findall(r"\w+", items)))
        if name.startswith(prefixes) and _get_source_path(name).is_file()
    ]
    return hashlib.sha256("".join([source, *(_hash_sources(name, prefixes) for name in imported)]).encode()).hexdigest()


def stamp_cache(kernel: Any, prefixes: tuple[str, ...] = _HASHED_PREFIXES) -> Any:
    """Numba's own stamp covers only the kernel's file, so a changed callee would leave a stale kernel in use."""
    if kernel.__module__.startswith("gridtwin."):
        kernel._cache._cache_file._source_stamp = _hash_sources(kernel.__module__.removeprefix("gridtwin."), prefixes)
    return kernel


def compile_kernel(function: Function) -> Function:
    """Compile `function` with Numba: cached on disk, without the GIL, and with IEEE division."""
    return cast(Function, stamp_cache(numba.njit(cache=True, nogil=True, error_model="numpy")(function)))


def compile_leaf_kernel(function: Function) -> Function:
    """Like `compile_kernel`, for a function that neither allocates nor returns an array.

    It omits reference counting, which otherwise costs two atomic operations per array in each call of a helper.
    """
    return cast(Function, stamp_cache(numba.njit(cache=True, nogil=True, error_model="numpy", _nrt=False)(function)))


def compile_inline_kernel(function: Function) -> Function:
    """Like `compile_leaf_kernel`, for a short function that kernels call in an inner loop."""
    return cast(Function, numba.njit(nogil=True, error_model="numpy", _nrt=False, forceinline=True)(function))
