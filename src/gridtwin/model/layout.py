"""Substations and map positions for models that have neither."""

import numpy as np
from scipy.sparse.csgraph import dijkstra

from gridtwin.arrays import FloatArray, IndexArray, TextArray
from gridtwin.model.graph import build_adjacency, find_components
from gridtwin.model.grid import Branches, BranchKind, Substations

_PIVOT_COUNT = 12
_HOP_KM = 10.0


def derive_substations(
    bus_name: TextArray, branches: Branches, bus_position_km: FloatArray | None = None
) -> tuple[IndexArray, Substations]:
    """Group the buses that transformers and couplers join. Return each bus's substation index, and the substations.

    A substation takes the name of its first bus, and that bus's row of `bus_position_km` (shape (bus_count, 2)).
    """
    is_internal = branches.kind != BranchKind.LINE
    from_bus, to_bus = branches.from_bus_index, branches.to_bus_index
    substation_count, substation = find_components(len(bus_name), from_bus[is_internal], to_bus[is_internal])
    first_bus = np.unique(substation, return_index=True)[1]
    if bus_position_km is None:
        position = compute_layout(substation_count, substation[from_bus], substation[to_bus])
    else:
        position = bus_position_km[first_bus]
    return substation, Substations(bus_name[first_bus], position[:, 0].copy(), position[:, 1].copy())


def compute_layout(vertex_count: int, first: IndexArray, second: IndexArray) -> FloatArray:
    """Return positions, shape (vertex_count, 2), by pivot multidimensional scaling (Brandes and Pich, 2006)."""
    if vertex_count < 3:
        return np.column_stack([np.arange(vertex_count) * _HOP_KM, np.zeros(vertex_count)])
    # Virtual edges join the components in a binary tree, which makes every distance finite.
    roots = np.unique(find_components(vertex_count, first, second)[1], return_index=True)[1]
    parents = roots[np.arange(len(roots) - 1) // 2]
    graph = build_adjacency(vertex_count, np.concatenate([first, parents]), np.concatenate([second, roots[1:]]))
    distance = np.empty((min(_PIVOT_COUNT, vertex_count), vertex_count))
    nearest = np.full(vertex_count, np.inf)
    for row in distance:
        row[:] = dijkstra(graph, indices=int(np.argmax(nearest)), unweighted=True)
        np.minimum(nearest, row, out=nearest)
    centered = distance**2
    centered -= centered.mean(axis=0)
    centered -= centered.mean(axis=1, keepdims=True)
    axes = np.linalg.eigh(centered @ centered.T)[1][:, :-3:-1]
    position = centered.T @ (axes * np.where(axes[0] < 0, -1, 1))
    position *= _HOP_KM * distance.max() / max(np.ptp(position[:, 0]), 1e-9)
    # Vertices with equal distances to all pivots would coincide.
    position += np.random.default_rng(0).uniform(-0.3, 0.3, position.shape) * _HOP_KM
    return np.asarray(np.round(position - position.min(axis=0), 2))
