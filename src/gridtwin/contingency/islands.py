"""The electrical islands of a grid in which branches open one after the other."""

from typing import NamedTuple

import numpy as np

from gridtwin.arrays import BoolArray, IndexArray
from gridtwin.jit import compile_kernel
from gridtwin.model.tables import compute_group_starts


class BusGraph(NamedTuple):
    ends: IndexArray
    """Shape (2, branch_count)."""
    incident_start: IndexArray
    incident_branches: IndexArray


def create_bus_graph(bus_count: int, ends: IndexArray) -> BusGraph:
    branches = np.argsort(ends.ravel(), kind="stable") % max(ends.shape[1], 1)
    return BusGraph(ends, compute_group_starts(ends.ravel(), bus_count).astype(np.int32), branches.astype(np.int32))


@compile_kernel
def label_islands(bus_count: int, ends: IndexArray, is_conducting: BoolArray) -> IndexArray:
    """Like `model.graph.find_components`, by union-find, which is faster."""
    parent = np.arange(bus_count, dtype=np.int32)
    for branch in range(len(is_conducting)):
        first, second = ends[0, branch], ends[1, branch]
        # Rem's algorithm: a parent is never above its child.
        while is_conducting[branch] and parent[first] != parent[second]:
            if parent[first] < parent[second]:
                first, second = second, first
            above = parent[first]
            parent[first] = parent[second]
            first = above
    island_count = 0
    for bus in range(bus_count):
        is_root = parent[bus] == bus
        parent[bus] = island_count if is_root else parent[parent[bus]]
        island_count += is_root
    return parent


@compile_kernel
def find_separated_buses(graph: BusGraph, is_conducting: BoolArray, opened_branch: int) -> IndexArray:
    """Return the smaller of the islands at the ends of `opened_branch`, or no bus if they are the same.

    Both ends are searched in turn, so the cost is that of the smaller island, or of the shortest other path.
    """
    bus_count = len(graph.incident_start) - 1
    side_of, queue = np.full(bus_count, -1, np.int8), np.empty((2, bus_count + 1), np.int32)
    queue[:, 0], counts = graph.ends[:, opened_branch], np.ones(2, np.int64)
    side_of[queue[0, 0]], side_of[queue[1, 0]] = 0, 1
    for position in range(bus_count if queue[0, 0] != queue[1, 0] else 0):
        for side in range(2):
            if position == counts[side]:
                return queue[side, :position].copy()
            bus = queue[side, position]
            for branch in graph.incident_branches[graph.incident_start[bus] : graph.incident_start[bus + 1]]:
                other = graph.ends[0, branch] + graph.ends[1, branch] - bus
                if not is_conducting[branch] or side_of[other] == side:
                    continue
                if side_of[other] >= 0:
                    return np.zeros(0, np.int32)
                side_of[other], queue[side, counts[side]] = side, other
                counts[side] += 1
    return np.zeros(0, np.int32)


@compile_kernel
def label_biconnected_components(graph: BusGraph, is_included: BoolArray) -> IndexArray:
    """Return an equal number for included branches that share a cycle, and -1 for the others (Hopcroft and Tarjan)."""
    bus_count, block = len(graph.incident_start) - 1, np.full(len(is_included), -1, np.int32)
    order, lowest, cursor = (
        np.zeros(bus_count, np.int32),
        np.zeros(bus_count, np.int32),
        graph.incident_start[:-1].copy(),
    )
    parent_branch, pending = np.full(bus_count, -1, np.int32), np.empty(len(is_included), np.int32)
    visit_count = pending_count = block_count = 0
    for root in range(bus_count):
        bus = root if order[root] == 0 else -1
        while bus >= 0:
            if order[bus] == 0:
                visit_count += 1
                order[bus] = lowest[bus] = visit_count
            is_finished = cursor[bus] == graph.incident_start[bus + 1]
            branch = parent_branch[bus] if is_finished else graph.incident_branches[cursor[bus]]
            other = graph.ends[0, branch] + graph.ends[1, branch] - bus if branch >= 0 else -1
            if not is_finished:
                cursor[bus] += 1
                if is_included[branch] and branch != parent_branch[bus] and order[other] < order[bus]:
                    pending[pending_count], pending_count = branch, pending_count + 1
                    if order[other] == 0:
                        parent_branch[other], bus = branch, other
                    else:
                        lowest[bus] = min(lowest[bus], order[other])
                continue
            if other >= 0:
                lowest[other] = min(lowest[other], lowest[bus])
                if lowest[bus] >= order[other]:
                    while block[branch] < 0:
                        pending_count -= 1
                        block[pending[pending_count]] = block_count
                    block_count += 1
            bus = other
    return block
