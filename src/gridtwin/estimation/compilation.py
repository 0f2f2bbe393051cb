"""The decorators for this package's kernels, which call each other across files and pass many arrays."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial, update_wrapper
from typing import Any, TypeAlias, cast, get_args, get_origin

import numba
import numpy as np

from gridtwin.jit import Function, create_cached_kernel, create_call_type, record_options

Signatures: TypeAlias = dict[Any, tuple[Any, ...]]
"""The argument types of each Numba dispatcher."""
_recordings: list[Signatures] = []
_calls: list[partial[Any]] = []
"""Python calls each kernel through one of these."""
_stages: dict[Any, Callable[..., Any]] = {}
"""The function that interprets each stage, by its dispatcher."""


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
        with interpret_stages():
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


@contextmanager
def interpret_stages() -> Iterator[None]:
    """Have Python execute the stages, so that a profiler or a test's patch sees the kernels that they call."""
    targets = [
        (call, call.func, _stages.get(vars(call)["__wrapped__"]) or partial(_call_visibly, call.func))
        for call in _calls
    ]
    for call, _, temporary in targets:
        _redirect_calls(call, temporary)
    try:
        yield
    finally:
        for call, previous, temporary in targets:
            if call.func is temporary:  # Otherwise its first call has bound it meanwhile.
                _redirect_calls(call, previous)


def _call_visibly(kernel: Callable[..., Any], *arguments: Any) -> Any:
    """A profiler sees only the calls that the interpreter makes."""
    return kernel(*arguments)


def is_stage(kernel: Any) -> bool:
    return kernel in _stages


def _redirect_calls(call: partial[Any], target: Callable[..., Any]) -> None:
    """A `partial` forwards a call without the interpreter's frame that a function would need."""
    cast(Any, call).__setstate__((target, (), None, vars(call)))


def _compile_cached(function: Function, **options: bool) -> Function:
    """Compile `function` for the argument types of its first call from Python, which every later one must repeat."""
    kernel = create_cached_kernel(function, no_cfunc_wrapper=True, **options)

    def call_first(*arguments: Any) -> Any:
        signature = tuple(map(numba.typeof, arguments))
        if _recordings and (placeholder := _create_placeholder(function.__annotations__["return"])) is not Ellipsis:
            _recordings[-1][kernel] = signature
            return placeholder
        # Dispatch on record arrays takes several times as long as a call of the compiled function.
        _redirect_calls(call, kernel.compile(signature))
        return call(*arguments)

    call = partial(call_first)
    update_wrapper(call, kernel, updated=())
    vars(call)["_numba_type_"] = create_call_type(kernel)
    _calls.append(call)
    return cast(Function, call)


def compile_stage(function: Function) -> Function:
    """Compile a function that only calls kernels and uses the scalars of structs, so that Python can execute it too.

    Unless it returns an array, it omits reference counting, which allocates a header for each array that Python passes.
    """
    returns_array = _create_placeholder(function.__annotations__["return"]) is Ellipsis
    call_stage = _compile_cached(function, _nrt=returns_array)
    kernel = vars(call_stage)["__wrapped__"]

    def interpret(*arguments: Any) -> Any:
        if _recordings:
            _recordings[-1][kernel] = tuple(map(numba.typeof, arguments))
        return function(*arguments)

    _stages[kernel] = interpret
    return call_stage


def _register_helper(function: Function, **options: bool) -> Function:
    return cast(Function, numba.extending.register_jitable(**record_options(function, **options))(function))


def compile_allocating(function: Function) -> Function:
    """Compile a kernel that Python or other kernels call, and that creates or returns arrays."""
    return _compile_cached(function, _nrt=True)  # It would otherwise inherit the option of the stage that compiles it.


def compile_entry(function: Function) -> Function:
    """Compile a kernel that Python or other kernels call, and that creates no array. It omits reference counting."""
    return _compile_cached(function, _nrt=False)


def compile_allocating_helper(function: Function) -> Function:
    """Compile a function that creates arrays, and that only allocating kernels call."""
    return _register_helper(function, _nrt=True)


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
