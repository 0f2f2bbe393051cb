"""Equivalents of NumPy functions whose overhead is 10 to 100 microseconds on a region's small arrays."""

from collections.abc import Collection
from typing import Any

import numpy as np
from numpy.typing import NDArray

from gridtwin.arrays import BoolArray

MAX_COMPARED_COUNT = 16


def reduce_any(pairs: BoolArray) -> BoolArray:
    """This and the next three reduce the last axis, whose length is 2."""
    return pairs[..., 0] | pairs[..., 1]


def reduce_all(pairs: BoolArray) -> BoolArray:
    return pairs[..., 0] & pairs[..., 1]


def reduce_max(pairs: NDArray[Any]) -> NDArray[Any]:
    return np.asarray(np.maximum(pairs[..., 0], pairs[..., 1]))


def reduce_min(pairs: NDArray[Any]) -> NDArray[Any]:
    return np.asarray(np.minimum(pairs[..., 0], pairs[..., 1]))


def match_values(values: NDArray[Any], members: Collection[int] | NDArray[Any]) -> BoolArray:
    """Like `np.isin`."""
    if len(members) > MAX_COMPARED_COUNT:
        return np.isin(values, members if isinstance(members, np.ndarray) else list(members))
    is_member = np.zeros(values.shape, np.bool_)
    for member in members:
        is_member |= values == member
    return is_member


def compute_median(values: NDArray[Any]) -> float:
    """`values` has one axis, and is not empty."""
    ordered = np.sort(values)
    return (float(ordered[(len(values) - 1) // 2]) + float(ordered[len(values) // 2])) / 2
