"""Undirected graphs given as two arrays of edge ends."""

from typing import Any

import numpy as np
from numpy.typing import NDArray
from scipy.sparse import csr_array
from scipy.sparse.csgraph import connected_components

from gridtwin.arrays import IndexArray


def build_adjacency(vertex_count: int, first: NDArray[Any], second: NDArray[Any]) -> csr_array:
    """Return the symmetric matrix of edge multiplicities, without self-loops."""
    is_edge = first != second
    rows = np.concatenate([first[is_edge], second[is_edge]]).astype(np.int32)
    columns = np.concatenate([second[is_edge], first[is_edge]]).astype(np.int32)
    return csr_array((np.ones(len(rows)), (rows, columns)), shape=(vertex_count, vertex_count))


def find_components(vertex_count: int, first: NDArray[Any], second: NDArray[Any]) -> tuple[int, IndexArray]:
    """Return the component count and each vertex's component. Components are numbered by their lowest vertex."""
    graph = csr_array((np.ones(len(first)), (first, second)), shape=(vertex_count, vertex_count))
    component_count, component_index = connected_components(graph, directed=False)
    return int(component_count), component_index.astype(np.int32)


def find_group_maxima(group_index: NDArray[Any], score: NDArray[Any]) -> IndexArray:
    """Return, for each non-empty group in ascending order, the first row with the group's highest `score`."""
    order = np.lexsort((-score, group_index))
    return order[np.unique(group_index[order], return_index=True)[1]].astype(np.int32)
