"""An area's covariance and null space under pairwise consensus, which by itself yields neither.

Both are computed exactly from the readings of the area and of its direct neighbours. More readings only reduce
variances and shrink the null space, so the covariance is an upper bound on that of the agreed estimate, and a value
that only more distant readings determine is labelled unknown.
"""

from collections.abc import Sequence
from functools import cache

import numpy as np
from numpy.typing import NDArray

from gridtwin.arrays import BoolArray, FloatArray, IndexArray
from gridtwin.errors import InvalidInputError
from gridtwin.estimation.boundary.blocks import BoundaryBlock
from gridtwin.estimation.boundary.fronts import MAX_FRONT_SIZE, Front, Workspace, eliminate_front, solve_front
from gridtwin.estimation.network.layout import SIDE_COUNT

_NO_INDICES = np.zeros(0, np.int32)


def get_unknowns(positions: NDArray[np.integer]) -> IndexArray:
    """Return the indices of the angle and the magnitude of each bus position."""
    return (2 * positions[:, None] + np.arange(2)).ravel().astype(np.int32)


@cache
def _get_upper_mask(size: int) -> BoolArray:
    return np.triu(np.ones((size, size), np.bool_))


def unpack_matrix(information: FloatArray, size: int) -> FloatArray:
    """Return the symmetric matrix in a `BoundaryBlock.information` with `size` unknowns."""
    matrix, is_upper = np.empty((size, size)), _get_upper_mask(size)
    matrix[is_upper] = matrix.T[is_upper] = information[SIDE_COUNT * size : -1]
    return matrix


class Neighbourhood:
    """The boundary unknowns of an area and its neighbours. The area's own come last."""

    def __init__(self, area: int, variables: IndexArray, neighbour_variables: Sequence[IndexArray]) -> None:
        outer = np.setdiff1d(np.concatenate([variables, *neighbour_variables]), variables)
        ordered = np.concatenate([outer, variables])
        sorter = np.argsort(ordered)
        self._unknowns = [get_unknowns(sorter[np.searchsorted(ordered, v, sorter=sorter)]) for v in neighbour_variables]
        self._size, self._outer_size, self._seed = 2 * len(ordered), 2 * len(outer), 7919 * (area + 1)
        if self._size > MAX_FRONT_SIZE:
            raise InvalidInputError(
                f"area={area} and its neighbours have {self._size} boundary unknowns; expected at most {MAX_FRONT_SIZE}"
            )

    def solve_block(
        self, block: BoundaryBlock, neighbour_information: Sequence[FloatArray], threshold: float
    ) -> FloatArray:
        """Set `block.result` from the neighbourhood's readings, and return their information about its unknowns."""
        size, own_size = self._size, self._size - self._outer_size
        matrix, sides, scale = np.zeros((size, size)), np.zeros((SIDE_COUNT, size)), 0.0
        for unknowns, information in zip(self._unknowns, neighbour_information, strict=True):
            matrix[np.ix_(unknowns, unknowns)] += unpack_matrix(information, len(unknowns))
            sides[:, unknowns] += information[: SIDE_COUNT * len(unknowns)].reshape(SIDE_COUNT, -1)
            scale = max(scale, information[-1])
        outside = np.concatenate([sides.ravel(), matrix[_get_upper_mask(size)], [scale]])

        positions, workspace = np.arange(size, dtype=np.int32), Workspace(size)
        front = Front(self._seed, positions[self._outer_size :], positions, self._outer_size, size)
        condensed = np.zeros_like(block.information)
        eliminate_front(front, block.information, outside, threshold, workspace, condensed)
        front = Front(self._seed + size, positions[:own_size], _NO_INDICES, own_size, own_size)
        empty = BoundaryBlock(_NO_INDICES)
        eliminate_front(front, condensed, empty.information, threshold, workspace, empty.information)
        solve_front(front, empty.result, (True, True, False), workspace, block.result, empty.result)
        return condensed
