"""SciPy's BLAS, callable from cached kernels on submatrices in place.

A C-ordered array is passed as its transpose, so its upper triangle is Fortran's lower triangle.
"""

import llvmlite.binding
import numpy as np
from numba import types
from numba.extending import get_cython_function_address

from gridtwin.estimation.compilation import compile_helper, compile_inline, widen_integer


def _bind_routine(name: str, argument_count: int) -> types.ExternalFunction:
    symbol = f"gridtwin_{name}"
    llvmlite.binding.add_symbol(symbol, get_cython_function_address("scipy.linalg.cython_blas", name))
    return types.ExternalFunction(symbol, types.void(*[types.intp] * argument_count))


_dgemm = _bind_routine("dgemm", 13)
_dsymm = _bind_routine("dsymm", 12)
_dsyrk = _bind_routine("dsyrk", 10)
_dtrsm = _bind_routine("dtrsm", 11)

LEFT, LOWER, NORMAL, RIGHT, TRANSPOSED = (ord(letter) for letter in "LLNRT")
# Fortran takes every scalar by address. These tables are never written, so all threads can share them.
_LETTERS = np.arange(128, dtype=np.uint8)
_INTEGERS = np.arange(1 << 15, dtype=np.int32)
_FACTORS = np.array([-1.0, 0.0, 1.0])
MAX_DIMENSION = len(_INTEGERS) - 1


@compile_inline
def _get_letter(letter: int) -> int:
    return (widen_integer(_LETTERS.ctypes.data)) + letter


@compile_inline
def _get_integer(value: int) -> int:
    return (widen_integer(_INTEGERS.ctypes.data)) + 4 * value


@compile_inline
def _get_factor(value: int) -> int:
    return (widen_integer(_FACTORS.ctypes.data)) + 8 * (value + 1)


Matrix = tuple[int, int]
"""The address of the first item, and the leading dimension."""


@compile_helper
def multiply_general(
    operations: tuple[int, int], shape: tuple[int, int, int], alpha: int, a: Matrix, b: Matrix, beta: int, c: Matrix
) -> None:
    """C = alpha op(A) op(B) + beta C, for shape (m, n, k) and factors in {-1, 0, 1}."""
    m, n, k = _get_integer(shape[0]), _get_integer(shape[1]), _get_integer(shape[2])
    lda, ldb, ldc = _get_integer(a[1]), _get_integer(b[1]), _get_integer(c[1])
    first, second = _get_letter(operations[0]), _get_letter(operations[1])
    _dgemm(first, second, m, n, k, _get_factor(alpha), a[0], lda, b[0], ldb, _get_factor(beta), c[0], ldc)


@compile_helper
def multiply_symmetric_negated(shape: tuple[int, int], a: Matrix, b: Matrix, c: Matrix) -> None:
    """C = -A B, for C of `shape` and the lower triangle of a symmetric A."""
    m, n = _get_integer(shape[0]), _get_integer(shape[1])
    lda, ldb, ldc = _get_integer(a[1]), _get_integer(b[1]), _get_integer(c[1])
    _dsymm(
        _get_letter(LEFT), _get_letter(LOWER), m, n, _get_factor(-1), a[0], lda, b[0], ldb, _get_factor(0), c[0], ldc
    )


@compile_helper
def subtract_outer_product(shape: tuple[int, int], a: Matrix, c: Matrix) -> None:
    """C -= A A' in the lower triangle, for A of `shape`."""
    n, k, lda, ldc = _get_integer(shape[0]), _get_integer(shape[1]), _get_integer(a[1]), _get_integer(c[1])
    _dsyrk(_get_letter(LOWER), _get_letter(NORMAL), n, k, _get_factor(-1), a[0], lda, _get_factor(1), c[0], ldc)


@compile_helper
def solve_triangular(side: int, operation: int, shape: tuple[int, int], a: Matrix, b: Matrix) -> None:
    """B = op(A)^-1 B for LEFT or B op(A)^-1 for RIGHT, for B of `shape` and a lower triangular A."""
    m, n, lda, ldb = _get_integer(shape[0]), _get_integer(shape[1]), _get_integer(a[1]), _get_integer(b[1])
    lower, normal = _get_letter(LOWER), _get_letter(NORMAL)
    _dtrsm(_get_letter(side), lower, _get_letter(operation), normal, m, n, _get_factor(1), a[0], lda, b[0], ldb)
