"""The decorators through which kernels are compiled."""

from collections.abc import Callable
from typing import Any, TypeVar, cast

import numba
from numba.core import serialize
from numba.core.caching import NullCache
from numba.core.compiler import CompileResult

from gridtwin.kernel_cache import read_entry, write_entry
from gridtwin.kernel_digest import compute_kernel_digest

Function = TypeVar("Function", bound=Callable[..., Any])


class _KernelCache(NullCache):  # type: ignore[misc]
    """Replaces Numba's cache, which misses changed callees and raises on a truncated file."""

    def __init__(self, function: Callable[..., Any]) -> None:
        self._function = function
        self._name = f"{function.__module__}.{function.__qualname__}"

    def load_overload(self, signature: Any, target_context: Any) -> Any:
        target_context.refresh()
        digest = compute_kernel_digest(self._function, signature, target_context.codegen().magic_tuple())
        payload = read_entry(self._name, digest)
        return None if payload is None else CompileResult._rebuild(target_context, *serialize.loads(payload))

    def save_overload(self, signature: Any, result: Any) -> None:
        if result.library.has_dynamic_globals:
            raise TypeError(f"kernel {self._name} embeds an address, such as that of a global array of over 1 MB")
        digest = compute_kernel_digest(self._function, signature, result.codegen.magic_tuple())
        write_entry(self._name, digest, serialize.dumps(result._reduce()))


def record_options(function: Function, **options: object) -> dict[str, object]:
    """Return Numba's options for `function`, with IEEE division, and make them part of its callers' digests."""
    options["error_model"] = "numpy"
    vars(function)["compile_options"] = options
    return options


def create_cached_kernel(function: Function, **options: bool) -> Any:
    """Return a Numba dispatcher that is cached on disk and runs without the GIL."""
    kernel = numba.njit(**record_options(function, nogil=True, **options))(function)
    kernel._cache = _KernelCache(function)
    return kernel


def compile_kernel(function: Function) -> Function:
    """Compile `function` with Numba: cached on disk, without the GIL, and with IEEE division."""
    return cast(Function, create_cached_kernel(function))


def compile_leaf_kernel(function: Function) -> Function:
    """Like `compile_kernel`, for a function that neither allocates nor returns an array.

    It omits reference counting, which otherwise costs two atomic operations per array in each call of a helper.
    """
    return cast(Function, create_cached_kernel(function, _nrt=False))


def compile_inline_kernel(function: Function) -> Function:
    """Like `compile_leaf_kernel`, for a short function that kernels call in an inner loop."""
    return cast(Function, numba.njit(**record_options(function, nogil=True, _nrt=False, forceinline=True))(function))
