"""The decorators for this package's kernels, which call each other across files and pass many arrays."""

from collections.abc import Callable
from functools import wraps
from typing import Any, TypeAlias, cast, get_args, get_origin

import numba
import numpy as np

from gridtwin.jit import Function, create_cached_kernel, record_options

Signatures: TypeAlias = dict[Any, tuple[Any, ...]]
"""The argument types of each Numba dispatcher."""
_recordings: list[Signatures] = []


def _create_placeholder(annotation: Any) -> Any:
    """Return a result of the type `annotation`, made of ones, or Ellipsis if that type contains an array."""
    if get_origin(annotation) is tuple:
        items = tuple(map(_create_placeholder, get_args(annotation)))
        return Ellipsis if Ellipsis in items else items
    return None if annotation is None else annotation(1) if annotation in (bool, int, float) else Ellipsis


def record_signatures(run: Callable[[], None]) -> Signatures:
    """Call `run` and return the signatures of the kernels that it needs, without compiling or executing them.

    Kernels that return arrays are compiled and executed, because the types of later calls depend on their results.
    """
    _recordings.append({})
    try:
        run()
        return _recordings[-1]
    finally:
        _recordings.pop()


def load_kernel(kernel: Callable[..., Any], *arguments: Any) -> None:
    """Compile, load or record `kernel` for the types of `arguments`, without running it."""
    dispatcher, signature = vars(kernel)["__wrapped__"], tuple(map(numba.typeof, arguments))
    if _recordings:
        _recordings[-1][dispatcher] = signature
    else:
        dispatcher.compile(signature)


class _KernelType(numba.types.Dispatcher):  # type: ignore[misc]
    """Lets a kernel call another, with the one signature that Python uses too: a constant argument is no new type."""

    def get_call_type(self, context: Any, arguments: Any, keywords: Any) -> Any:
        return super().get_call_type(context, tuple(map(numba.types.unliteral, arguments)), keywords)


numba.extending.register_model(_KernelType)(numba.extending.models.OpaqueModel)


def _compile_cached(function: Function, **options: bool) -> Function:
    """Compile `function` for the argument types of its first call, which every later call must repeat."""
    kernel = create_cached_kernel(function, no_cfunc_wrapper=True, **options)

    target: Callable[..., Any]

    def call_first(*arguments: Any) -> Any:
        nonlocal target
        signature = tuple(map(numba.typeof, arguments))
        if _recordings and (placeholder := _create_placeholder(function.__annotations__["return"])) is not Ellipsis:
            _recordings[-1][kernel] = signature
            return placeholder
        # Dispatch on record arrays takes several times as long as a call of the compiled function.
        target = kernel.compile(signature)
        return target(*arguments)

    target = call_first

    @wraps(kernel, updated=())
    def call_kernel(*arguments: Any) -> Any:
        return target(*arguments)

    vars(call_kernel)["_numba_type_"] = _KernelType(kernel)
    return cast(Function, call_kernel)


def _register_helper(function: Function, **options: bool) -> Function:
    return cast(Function, numba.extending.register_jitable(**record_options(function, **options))(function))


def compile_allocating(function: Function) -> Function:
    """Compile a kernel that Python or other kernels call, and that creates or returns arrays."""
    return _compile_cached(function)


def compile_entry(function: Function) -> Function:
    """Compile a kernel that Python or other kernels call, and that creates no array. It omits reference counting."""
    return _compile_cached(function, _nrt=False)


def compile_allocating_helper(function: Function) -> Function:
    """Compile a function that creates arrays, and that only allocating kernels call."""
    return _register_helper(function)


def compile_helper(function: Function) -> Function:
    """Compile a function that creates no array and that only kernels call."""
    return _register_helper(function, _nrt=False)


def compile_inline(function: Function) -> Function:
    """Like `compile_helper`, for a short function in an inner loop."""
    return _register_helper(function, _nrt=False, forceinline=True)


widen_integer = cast(Callable[[Any], int], np.int64)
"""Gives a table's integer the one type for which helpers are compiled."""
make_unsigned = cast(Callable[[Any], int], np.uint32)
"""An unsigned index spares the check for a negative one."""
