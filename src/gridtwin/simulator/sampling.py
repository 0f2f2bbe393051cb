"""Seeded random choices that the planners share."""

import numpy as np
from scipy.sparse.csgraph import dijkstra

from gridtwin.arrays import IndexArray, Int64Array
from gridtwin.model.graph import build_adjacency
from gridtwin.model.grid import Grid

LOCATION_RADIUS_HOPS = 2.0
"""Candidates whose distances from a location differ by less than this can be chosen in either order."""


def create_generator(seed: int, purpose: str) -> np.random.Generator:
    """Return a random generator that is independent of those for other purposes."""
    return np.random.default_rng([seed, *purpose.encode()])


def order_candidates(
    grid: Grid,
    candidates: Int64Array,
    buses: IndexArray | Int64Array,
    location: int | None,
    seed: int,
    random: np.random.Generator,
) -> Int64Array:
    """Return `candidates` in a random order or, with a `location`, by the distance of their `buses` from it."""
    if location is None:
        return random.permutation(candidates)
    centre = int(create_generator(seed, f"location {location}").integers(len(grid.buses)))
    graph = build_adjacency(len(grid.buses), grid.branches.from_bus_index, grid.branches.to_bus_index)
    hop_count = dijkstra(graph, indices=centre, unweighted=True)[buses]
    return candidates[np.argsort(hop_count + random.uniform(0.0, LOCATION_RADIUS_HOPS, len(buses)), kind="stable")]
