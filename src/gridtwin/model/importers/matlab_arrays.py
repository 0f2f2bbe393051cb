"""MATLAB's operators, functions and indexing on two-dimensional arrays of real or logical values.

An operation that MATLAB refuses, or whose result would be complex, raises ValueError.
"""

from collections.abc import Callable, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

MAX_ELEMENT_COUNT = 50_000_000

Matrix = NDArray[Any]
Subscript = Matrix | None
"""None is the colon."""

_ELEMENTWISE: dict[str, Any] = {
    **{"+": np.add, "-": np.subtract, ".*": np.multiply, "./": np.divide, ".^": np.power, ".\\": lambda a, b: b / a},
    **{"==": np.equal, "~=": np.not_equal, "!=": np.not_equal, "<": np.less, "<=": np.less_equal},
    **{">": np.greater, ">=": np.greater_equal},
}


def to_numbers(value: Any) -> Matrix:
    if not isinstance(value, np.ndarray):
        raise ValueError("an operand is not numeric")
    return value.astype(np.float64, copy=False)


def to_logicals(value: Any) -> Matrix:
    if np.isnan(to_numbers(value)).any():
        raise ValueError("NaN is neither true nor false")
    return np.asarray(value != 0)


def to_scalar(value: Any) -> float:
    if to_numbers(value).size != 1:
        raise ValueError(f"an operand has shape {value.shape}; expected a scalar")
    return float(value.item())


def require_size(*shape: float) -> None:
    if not np.prod(np.maximum(shape, 1), dtype=np.float64) <= MAX_ELEMENT_COUNT:
        raise ValueError(f"an array would exceed the limit of {MAX_ELEMENT_COUNT} elements")


def _apply_real(function: Callable[..., Any], *operands: Matrix) -> Matrix:
    result = np.asarray(function(*operands))
    if (np.isnan(result) & np.isfinite(sum(operands))).any():
        raise ValueError("the result is complex")
    return result


def apply_unary(symbol: str, operand: Any) -> Matrix:
    if symbol in "~!":
        return ~to_logicals(operand)
    numbers = to_numbers(operand)
    return np.asarray(operand.T if symbol == "'" else -numbers if symbol == "-" else numbers)


def apply_binary(symbol: str, left: Any, right: Any) -> Matrix:
    left, right = to_numbers(left), to_numbers(right)
    if symbol == "*" and left.size != 1 and right.size != 1:
        require_size(*left.shape, right.shape[1])
        return np.asarray(left @ right)
    if symbol in ("*", "/", "\\", "^"):
        if (symbol in "/^" and right.size != 1) or (symbol in "\\^" and left.size != 1):
            raise ValueError(f"{symbol} on a matrix is not supported; .{symbol} works on elements")
        symbol = "." + symbol
    require_size(*np.broadcast_shapes(left.shape, right.shape))
    if symbol in "&|":
        return np.asarray((np.logical_and if symbol == "&" else np.logical_or)(to_logicals(left), to_logicals(right)))
    return _apply_real(np.power, left, right) if symbol == ".^" else np.asarray(_ELEMENTWISE[symbol](left, right))


def create_range(first: float, step: float, last: float) -> Matrix:
    count = np.floor((last - first) / step * (1 + 2e-15)) + 1 if step else 0
    require_size(count)
    return np.asarray(first + step * np.arange(max(int(count), 0)))[None]


def concatenate(parts: Sequence[Matrix], axis: int) -> Matrix:
    parts = [part for part in parts if part.size] or [np.zeros((0, 0))]
    for number, part in enumerate(parts, 1):
        if part.shape[1 - axis] != parts[0].shape[1 - axis]:
            name, unit = (("row", "columns"), ("element", "rows"))[axis]
            expected = f"expected {parts[0].shape[1 - axis]}, as in {name} 1"
            raise ValueError(f"{name} {number} has {part.shape[1 - axis]} {unit}; {expected}")
    require_size(sum(part.size for part in parts))
    return np.concatenate(parts, axis)


def _to_indices(subscript: Subscript, size: int) -> NDArray[np.intp]:
    if subscript is None:
        return np.arange(size)
    if isinstance(subscript, np.ndarray) and subscript.dtype == np.bool_:
        return np.flatnonzero(subscript.T)
    index = to_numbers(subscript).ravel("F")
    if not ((index >= 1) & (index <= MAX_ELEMENT_COUNT) & (index == np.floor(index))).all():
        raise ValueError("an index is not a positive integer")
    return index.astype(np.intp) - 1


def _locate_elements(matrix: Matrix, subscripts: Sequence[Subscript], may_grow: bool) -> list[NDArray[np.intp]]:
    if len(subscripts) not in (1, 2):
        raise ValueError(f"there are {len(subscripts)} subscripts; expected 1 or 2")
    sizes = matrix.shape if len(subscripts) == 2 else (matrix.size,)
    indices = [_to_indices(*pair) for pair in zip(subscripts, sizes, strict=True)]
    require_size(*map(len, indices))
    for index, size in zip(indices, sizes, strict=True):
        if not may_grow and index.max(initial=-1) >= size:
            raise ValueError(f"index {index.max() + 1} exceeds the size {size}")
    return indices


def read_elements(matrix: Matrix, subscripts: Sequence[Subscript]) -> Matrix:
    indices = _locate_elements(matrix, subscripts, False)
    if len(indices) == 2:
        return matrix[np.ix_(*indices)]
    values, subscript = matrix.ravel("F")[indices[0]], subscripts[0]
    if subscript is None:
        return values[:, None]
    if matrix.size > 1 and 1 in matrix.shape and (1 in subscript.shape or subscript.dtype == np.bool_):
        return values[None] if len(matrix) == 1 else values[:, None]
    if subscript.dtype == np.bool_:
        return values[None] if len(subscript) == 1 else values[:, None]
    return values.reshape(subscript.shape, order="F")


def write_elements(matrix: Matrix, subscripts: Sequence[Subscript], value: Matrix) -> Matrix:
    """Return a copy of `matrix` with the assignment, enlarged with zeros where the subscripts exceed it."""
    indices = _locate_elements(matrix, subscripts, len(subscripts) == 2 or min(matrix.shape) <= 1)
    extent = [int(index.max(initial=-1)) + 1 for index in indices]
    if len(indices) == 1:
        is_column = matrix.shape[1] == 1 and len(matrix) > 1
        extent = [0, 0] if extent[0] <= matrix.size else [extent[0], 1] if is_column else [1, extent[0]]
    shape = np.maximum(matrix.shape, extent)
    require_size(*shape)
    result = np.zeros(shape, np.result_type(matrix, value), order="F")
    result[: matrix.shape[0], : matrix.shape[1]] = matrix
    counts = [len(index) for index in indices]
    given = [value.size] if len(indices) == 1 else value.shape
    if value.size != 1 and [n for n in counts if n != 1] != [n for n in given if n != 1]:
        raise ValueError(f"the left side has shape {tuple(counts)} and the right side {value.shape}")
    values = value.item() if value.size == 1 else value.reshape(counts, order="F")
    (result if len(indices) == 2 else result.ravel("F"))[np.ix_(*indices)] = values
    return result


def delete_elements(matrix: Matrix, subscripts: Sequence[Subscript]) -> Matrix:
    indices = _locate_elements(matrix, subscripts, False)
    if len(indices) == 1 and 1 in matrix.shape:
        return np.delete(matrix, indices[0], int(len(matrix) == 1))
    for axis in (0, 1) if len(indices) == 2 else ():
        if subscripts[1 - axis] is None:
            return np.delete(matrix, indices[axis], axis)
    raise ValueError("a deletion needs a colon as one of two subscripts")


def _create_filled(fill: Any) -> Callable[..., Matrix]:
    def create(*sizes: Matrix) -> Matrix:
        shape = np.maximum(np.concatenate([[], *(size.ravel() for size in sizes)]), 0) if sizes else np.ones(1)
        rows, columns = np.broadcast_to(shape, 2)
        require_size(rows, columns)
        return np.full((int(rows), int(columns)), fill)

    return create


def _create_reduction(reduce: Any, pairwise: Any = None) -> Callable[..., Matrix]:
    def apply(matrix: Matrix, second: Matrix | None = None) -> Matrix:
        if second is not None and pairwise is not None:
            require_size(*np.broadcast_shapes(matrix.shape, second.shape))
            return np.asarray(pairwise(matrix, second))
        axis = int(len(matrix) == 1) if second is None else (1, 2).index(to_scalar(second))
        return np.asarray(reduce(matrix, None if matrix.shape == (0, 0) else axis, keepdims=True))

    return apply


def _find_nonzero(matrix: Matrix) -> Matrix:
    index = np.flatnonzero(matrix.T) + 1.0
    return index[None] if len(matrix) == 1 else index[:, None]


def _get_size(matrix: Matrix, dimension: Matrix | None = None) -> Matrix:
    size = np.array([matrix.shape], np.float64)
    return size if dimension is None else read_elements(size, [dimension])


def _create_elementwise(function: Any) -> Callable[[Matrix], Matrix]:
    return lambda matrix: _apply_real(function, matrix)


_NUMPY_NAMES = "abs sqrt exp log log10 sin cos tan asin acos atan floor ceil sign isnan isinf deg2rad rad2deg"
FUNCTIONS: dict[str, Callable[..., Matrix]] = {
    **{name: _create_elementwise(getattr(np, name)) for name in _NUMPY_NAMES.split()},
    **{name: _create_filled(fill) for name, fill in {"zeros": 0.0, "ones": 1.0, "true": True, "false": False}.items()},
    **{name: _create_filled(float(name)) for name in ("Inf", "inf", "NaN", "nan")},
    "pi": lambda: np.full((1, 1), np.pi),
    "eps": lambda: np.full((1, 1), np.finfo(np.float64).eps),
    "nargin": lambda: np.zeros((1, 1)),
    "round": lambda matrix: np.sign(matrix) * np.floor(np.abs(matrix) + 0.5),
    "sum": _create_reduction(np.sum),
    "any": _create_reduction(np.any),
    "all": _create_reduction(np.all),
    "max": _create_reduction(np.fmax.reduce, np.fmax),
    "min": _create_reduction(np.fmin.reduce, np.fmin),
    "find": _find_nonzero,
    "size": _get_size,
    "numel": lambda matrix: np.full((1, 1), float(matrix.size)),
    "length": lambda matrix: np.full((1, 1), float(max(matrix.shape) if matrix.size else 0)),
    "isempty": lambda matrix: np.full((1, 1), matrix.size == 0),
    "ismember": lambda matrix, members: np.isin(matrix, members),
}
"""Their arguments are numeric."""
