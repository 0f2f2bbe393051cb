"""The decorators through which kernels are compiled."""

from collections.abc import Callable
from typing import Any, TypeVar, cast

import llvmlite.binding
import numba
from numba.core import cgutils, serialize
from numba.core.caching import NullCache
from numba.core.compiler import CompileResult
from numba.core.typing.templates import AbstractTemplate
from xxhash import xxh3_64_hexdigest

from gridtwin.kernel_cache import read_entry, write_entry
from gridtwin.kernel_digest import compute_kernel_digest

Function = TypeVar("Function", bound=Callable[..., Any])
_kernels: dict[str, Any] = {}
"""The dispatchers that `create_call_type` has made callable by symbol, by their qualified names."""
_symbols: dict[str, tuple[str, tuple[Any, ...]]] = {}
"""The kernel and the argument types of each symbol that has been defined."""


class _KernelCache(NullCache):  # type: ignore[misc]
    """Replaces Numba's cache, which misses changed callees and raises on a truncated file."""

    def __init__(self, function: Callable[..., Any]) -> None:
        self._function = function
        self._name = f"{function.__module__}.{function.__qualname__}"

    def load_overload(self, signature: Any, target_context: Any) -> Any:
        target_context.refresh()
        digest = compute_kernel_digest(self._function, signature, target_context.codegen().magic_tuple())
        payload = read_entry(self._name, digest)
        if payload is None:
            return None
        callees, state = serialize.loads(payload)
        for callee in callees:
            _define_symbol(*callee)
        return CompileResult._rebuild(target_context, *state)

    def save_overload(self, signature: Any, result: Any) -> None:
        if result.library.has_dynamic_globals:
            raise TypeError(f"kernel {self._name} embeds an address, such as that of a global array of over 1 MB")
        digest = compute_kernel_digest(self._function, signature, result.codegen.magic_tuple())
        callees = [_symbols[item.name] for item in result.library._final_module.functions if item.name in _symbols]
        write_entry(self._name, digest, serialize.dumps((callees, result._reduce())))


def _define_symbol(name: str, argument_types: tuple[Any, ...]) -> str:
    """Load or compile a kernel, and return a symbol for it that is the same in every process."""
    symbol = f"{name}.{xxh3_64_hexdigest(str(argument_types).encode())}"
    if symbol not in _symbols:
        _kernels[name].compile(argument_types)
        result = _kernels[name].overloads[argument_types]
        llvmlite.binding.add_symbol(symbol, result.library.get_pointer_to_function(result.fndesc.llvm_func_name))
        _symbols[symbol] = name, argument_types
    return symbol


def create_call_type(kernel: Any) -> Any:
    """Return a Numba type through which other kernels call `kernel` by symbol.

    Numba itself would copy the callee into each caller and optimize it again, and once more for each constant argument.
    """
    name = f"{kernel.py_func.__module__}.{kernel.py_func.__qualname__}"
    _kernels[name] = kernel

    def resolve_call(_template: Any, arguments: tuple[Any, ...], _keywords: Any) -> Any:
        argument_types = tuple(map(numba.types.unliteral, arguments))
        _define_symbol(name, argument_types)
        return kernel.overloads[argument_types].signature

    def generate_call(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        convention, types = context.call_conv, (signature.return_type, signature.args)
        symbol = _define_symbol(name, signature.args)
        function = cgutils.get_or_insert_function(builder.module, convention.get_function_type(*types), symbol)
        status, result = convention.call_function(builder, function, *types, arguments)
        with cgutils.if_unlikely(builder, status.is_error):
            convention.return_status_propagate(builder, status)
        return result

    numba.extending.lower_builtin(resolve_call, numba.types.VarArg(numba.types.Any))(generate_call)
    return numba.types.Function(type(name, (AbstractTemplate,), {"key": resolve_call, "generic": resolve_call}))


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
