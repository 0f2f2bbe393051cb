"""Recursive graph bisection, which yields the parts and their merge tree together (journal/partitioning.md)."""

from dataclasses import dataclass

import numpy as np
import pymetis

from gridtwin.arrays import BoolArray, IndexArray, Int64Array
from gridtwin.model.graph import find_components
from gridtwin.model.tables import compute_group_starts

_IMBALANCE_PER_MILLE = 30
_LARGE_GRAPH_VERTEX_COUNT = 64
"""Smaller graphs get one METIS trial and no fragment repair; the Python overhead would dominate."""
_TRIAL_COUNT = 8
_MAX_FRAGMENT_FRACTION = 0.1


@dataclass(frozen=True)
class _Subgraph:
    """Holds each edge in both directions, sorted by (source, target), in local vertex numbers."""

    vertices: Int64Array
    vertex_weight: Int64Array
    source: Int64Array
    target: Int64Array
    edge_weight: Int64Array

    def select(self, is_selected: BoolArray) -> "_Subgraph":
        local_index = np.cumsum(is_selected) - 1
        is_kept = is_selected[self.source] & is_selected[self.target]
        return _Subgraph(
            self.vertices[is_selected],
            self.vertex_weight[is_selected],
            local_index[self.source[is_kept]],
            local_index[self.target[is_kept]],
            self.edge_weight[is_kept],
        )


def partition_graph(
    vertex_weight: Int64Array, first: IndexArray, second: IndexArray, part_count: int
) -> tuple[IndexArray, IndexArray]:
    """Split a graph into min(`part_count`, vertex count) non-empty parts of similar weight with few cut edges.

    Returns:
        Each vertex's part, and the merge tree as `Partition.merge_children` defines it.
    """
    vertex_count = len(vertex_weight)
    part_count = min(part_count, vertex_count)
    is_edge = first != second
    ends = np.stack([first[is_edge], second[is_edge]]).astype(np.int64)
    keys, edge_weight = np.unique(ends * vertex_count + ends[::-1], return_counts=True)
    part_index = np.empty(vertex_count, np.int32)
    merges: list[tuple[int, int]] = []

    def assign_parts(graph: _Subgraph, first_part: int, count: int) -> int:
        if count == 1:
            part_index[graph.vertices] = first_part
            return first_part
        is_left = _bisect_graph(graph, (count // 2) / count)
        left_size = int(is_left.sum())
        left_count = min(max(count // 2, count - (len(is_left) - left_size)), left_size)
        left = assign_parts(graph.select(is_left), first_part, left_count)
        right = assign_parts(graph.select(~is_left), first_part + left_count, count - left_count)
        merges.append((left, right))
        return part_count + len(merges) - 1

    vertices = np.arange(vertex_count)
    assign_parts(_Subgraph(vertices, vertex_weight, *np.divmod(keys, vertex_count), edge_weight), 0, part_count)
    return part_index, np.array(merges, np.int32).reshape(-1, 2)


def _bisect_graph(graph: _Subgraph, left_fraction: float) -> BoolArray:
    """Return the left side of a bisection in which neither side is empty."""
    vertex_count = len(graph.vertices)
    is_large = vertex_count > _LARGE_GRAPH_VERTEX_COUNT
    if vertex_count > 2 and len(graph.source):
        result = pymetis.part_graph(
            2,
            pymetis.CSRAdjacency(compute_group_starts(graph.source, vertex_count).astype(np.int64), graph.target),
            vweights=graph.vertex_weight,
            eweights=graph.edge_weight,
            tpwgts=[left_fraction, 1 - left_fraction],
            recursive=True,
            options=pymetis.Options(seed=0, ncuts=_TRIAL_COUNT if is_large else 1, ufactor=_IMBALANCE_PER_MILLE),
        )
        is_left: BoolArray = np.asarray(result.vertex_part) == 0
        if is_large:
            is_left = _move_fragments(graph, _move_fragments(graph, is_left, True), False)
        if 0 < is_left.sum() < vertex_count:
            return is_left
    cumulative_weight = np.cumsum(graph.vertex_weight)
    left_size = np.searchsorted(cumulative_weight, left_fraction * cumulative_weight[-1], side="right")
    return np.arange(vertex_count) < min(max(int(left_size), 1), vertex_count - 1)


def _move_fragments(graph: _Subgraph, is_left: BoolArray, side: bool) -> BoolArray:
    """Move the small components of one side that METIS used to fill its weight; each move reduces the cut."""
    is_cut = is_left[graph.source] != is_left[graph.target]
    component_count, component = find_components(len(is_left), graph.source[~is_cut], graph.target[~is_cut])
    weight = np.bincount(component, graph.vertex_weight, component_count)
    candidates = np.unique(component[graph.source[is_cut & (is_left[graph.source] == side)]])
    candidates = candidates[np.argsort(weight[candidates], kind="stable")][:-1]
    weight_limit = _MAX_FRAGMENT_FRACTION * graph.vertex_weight[is_left == side].sum()
    is_moved: BoolArray = np.isin(component, candidates[np.cumsum(weight[candidates]) <= weight_limit])
    return is_left ^ is_moved
