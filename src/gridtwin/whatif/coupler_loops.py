"""The split of a flow among couplers that form a loop, which only the version shows: the model splits it equally."""

from dataclasses import replace

import numpy as np

from gridtwin.arrays import IndexArray
from gridtwin.model.graph import find_components
from gridtwin.model.grid import BranchKind
from gridtwin.model.power_flow import sum_by_index
from gridtwin.whatif.case import Case
from gridtwin.whatif.equilibrium import Solution

SPLIT_SIGMAS = 10.0
"""A published flow of this many sigmas gives its split the same weight as the model's."""


def _find_biconnected_components(ends: IndexArray, roots: IndexArray, bus_count: int) -> IndexArray:
    """Return an equal number for edges that share a cycle. `roots` has one bus of each connected component."""
    edge_count = ends.shape[1]
    source, target = np.concatenate([ends, ends[::-1]], axis=1)
    depth, parent_arc = np.full(bus_count, -1), np.zeros(bus_count, np.int64)
    depth[roots] = 0
    while len(arcs := np.flatnonzero((depth[source] >= 0) & (depth[target] < 0))):
        depth[target[arcs]], parent_arc[target[arcs]] = depth[source[arcs]] + 1, arcs
    # Each edge is joined to those on the spanning tree's path between its ends.
    edges, (first, second) = np.arange(edge_count), ends
    pairs = []
    while len(edges):
        deeper, other = np.where(depth[first] >= depth[second], [first, second], [second, first])
        pairs.append(np.stack([edges, parent_arc[deeper] % edge_count]))
        parent = source[parent_arc[deeper]]
        edges, first, second = (column[parent != other] for column in (edges, parent, other))
    return find_components(edge_count, *np.concatenate(pairs, axis=1))[1]


def scale_circulating_flows(case: Case, base: Solution, solution: Solution) -> Solution:
    """Return `solution` with flows that make the circulating part of `case.offset_mva` follow its couplers' load."""
    network, structure, bus_count = case.network, case.network.structure, len(case.load_mva)
    rows = np.flatnonzero(network.is_conducting & (case.grid.branches.kind == BranchKind.COUPLER))
    if len(rows) == bus_count - len(structure.node_bus):  # The couplers form no loop.
        return solution
    ends, offset_mva = network.ends[:, rows], np.outer([1, -1], case.offset_mva[0, rows])
    through_mva, injection_mva = (
        np.zeros_like(case.offset_mva),
        sum_by_index(ends.ravel(), offset_mva.ravel(), bus_count),
    )
    structure.couplers.set_flows(case.grid, np.zeros(bus_count, np.complex128), injection_mva, through_mva)
    block, base_mva = (
        _find_biconnected_components(ends, structure.node_bus, bus_count),
        np.nan_to_num(base.flow_mva[0, rows]),
    )
    change_mva = np.nan_to_num(solution.flow_mva[0, rows]) - base_mva
    weight = np.bincount(block, np.abs(base_mva) ** 2 + (SPLIT_SIGMAS * case.flow_sigma_mva[rows]) ** 2 + 1e-18)
    relative_change = sum_by_index(block, change_mva * base_mva.conj(), len(rows))[block] / weight[block]
    added_mva = (offset_mva - through_mva[:, rows]) * relative_change * solution.is_energized[ends[0]]
    flow_mva = solution.flow_mva.copy()
    flow_mva[:, rows] += added_mva if network.mode == "ac" else added_mva.real
    return replace(solution, flow_mva=flow_mva)
