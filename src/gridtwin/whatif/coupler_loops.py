"""The split of a flow among couplers that form a loop, which only the version shows: the model splits it equally."""

from dataclasses import replace

import numpy as np

from gridtwin.model.grid import BranchKind
from gridtwin.model.power_flow import sum_by_index
from gridtwin.whatif.case import Case
from gridtwin.whatif.equilibrium import Solution

SPLIT_SIGMAS = 10.0
"""A published flow of this many sigmas gives its split the same weight as the model's."""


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
    node, base_mva = structure.bus_node[ends[0]], np.nan_to_num(base.flow_mva[0, rows])
    change_mva = np.nan_to_num(solution.flow_mva[0, rows]) - base_mva
    weight = np.bincount(node, np.abs(base_mva) ** 2 + (SPLIT_SIGMAS * case.flow_sigma_mva[rows]) ** 2 + 1e-18)
    relative_change = sum_by_index(node, change_mva * base_mva.conj(), bus_count)[node] / weight[node]
    added_mva = (offset_mva - through_mva[:, rows]) * relative_change * solution.is_energized[ends[0]]
    flow_mva = solution.flow_mva.copy()
    flow_mva[:, rows] += added_mva if network.mode == "ac" else added_mva.real
    return replace(solution, flow_mva=flow_mva)
