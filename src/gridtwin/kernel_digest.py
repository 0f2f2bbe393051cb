"""Digests what a kernel's machine code depends on: its bytecode, its callees and the constants that they read.

Numba's own cache checks only the kernel's file, so it misses a changed callee or constant in another file.
"""

import enum
import sys
import types
from collections.abc import Iterator
from functools import cache, partial
from typing import Any

import llvmlite
import numba
import numpy as np
from numba.core.dispatcher import Dispatcher
from numba.core.extending import _Intrinsic
from xxhash import xxh3_128_hexdigest

_LIBRARY_NAMES = frozenset({*sys.stdlib_module_names, "llvmlite", "numba", "numpy", "scipy"})
_ENTRY_FORMAT = 2
_VERSIONS = (_ENTRY_FORMAT, sys.version, llvmlite.__version__, numba.__version__, np.__version__)
_COMPILER_SETTINGS = ("BOUNDSCHECK", "DEBUGINFO_DEFAULT", "LOOP_VECTORIZE", "OPT", "SLP_VECTORIZE")


def compute_kernel_digest(function: Any, signature: Any, processor: object) -> str:
    """`signature` is a Numba signature or a tuple of Numba types; `processor` names the target and its features."""
    descriptions, pending = {}, [function]
    while pending:
        if (current := pending.pop()) not in descriptions:
            descriptions[current], callees = _describe_function(current)
            pending += callees
    settings = [getattr(numba.config, name) for name in _COMPILER_SETTINGS]
    parts = (_VERSIONS, settings, processor, _describe_value(signature, (), []), list(descriptions.values()))
    return xxh3_128_hexdigest(repr(parts).encode())


@cache
def _describe_function(function: Any) -> tuple[str, list[Any]]:
    """Return the digest of `function` alone, and the functions to which it refers. Line numbers do not count."""
    codes = list(_walk_code(function.__code__))
    names = tuple(dict.fromkeys(name for code in codes for name in code.co_names))
    inputs = (
        function.__module__,
        function.__qualname__,
        getattr(function, "compile_options", None),
        function.__defaults__,
        [cell.cell_contents for cell in function.__closure__ or ()],
        [(code.co_code, code.co_consts, code.co_names, code.co_varnames) for code in codes],
        [(name, function.__globals__[name]) for name in names if name in function.__globals__],
    )
    callees: list[Any] = []
    return xxh3_128_hexdigest(repr(_describe_value(inputs, names, callees)).encode()), callees


def _walk_code(code: types.CodeType) -> Iterator[types.CodeType]:
    yield code
    for constant in code.co_consts:
        if isinstance(constant, types.CodeType):
            yield from _walk_code(constant)


def _describe_value(value: Any, names: tuple[str, ...], callees: list[Any]) -> object:
    """Return an object whose repr is the same in every process, and append the functions found to `callees`.

    Of a module or class, only the attributes in `names` count.
    """
    if isinstance(value, partial) and isinstance(getattr(value, "__wrapped__", None), Dispatcher):
        value = vars(value)["__wrapped__"]
    if isinstance(value, Dispatcher | _Intrinsic):
        value = value.py_func if isinstance(value, Dispatcher) else value._defn
    if isinstance(value, types.FunctionType | types.ModuleType | type):
        module_name = value.__name__ if isinstance(value, types.ModuleType) else value.__module__
        identity = (module_name, value.__name__)
        if module_name.partition(".")[0] in _LIBRARY_NAMES:
            return identity
        if isinstance(value, types.FunctionType):
            callees.append(value)
            return identity
        members = list(value) if isinstance(value, enum.EnumType) else getattr(value, "_fields", None)
        attributes = [(name, vars(value)[name]) for name in names if name in vars(value)]
        remaining_names = tuple(name for name in names if name not in vars(value))
        return identity, members, _describe_value(attributes, remaining_names, callees)
    if isinstance(value, types.CodeType):
        return value.co_name
    if isinstance(value, np.ndarray):
        return value.dtype, value.shape, xxh3_128_hexdigest(value.tobytes())
    if isinstance(value, frozenset):
        return sorted(map(repr, value))
    if isinstance(value, numba.types.BaseTuple):
        tuple_class = getattr(value, "instance_class", None)
        return _describe_value((tuple_class, value.types), (), callees)
    if isinstance(value, tuple | list):
        return getattr(value, "_fields", None), [_describe_value(item, names, callees) for item in value]
    return str(value) if isinstance(value, numba.types.Type) else value
