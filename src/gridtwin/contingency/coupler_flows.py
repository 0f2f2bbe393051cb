"""The flows of closed couplers, from the power balance at their buses."""

from typing import NamedTuple

import numpy as np

from gridtwin.arrays import BoolArray, ComplexArray, IndexArray
from gridtwin.contingency.islands import BusGraph, label_biconnected_components
from gridtwin.jit import compile_kernel, compile_leaf_kernel
from gridtwin.model.grid import Grid
from gridtwin.model.power_flow import CouplerNetwork


class _Forest(NamedTuple):
    """Spans the buses that couplers join. A parent precedes its children."""

    bus: IndexArray
    parent: IndexArray
    """An index of `bus`, or -1."""
    parent_end: IndexArray
    """The end, as 2 * branch + side, at which the coupler to the parent meets the bus."""
    incident_start: IndexArray
    incident_ends: IndexArray
    """Those of the branches at each bus that are no closed couplers."""


def label_loops(graph: BusGraph, is_coupler: BoolArray, is_internal: BoolArray) -> tuple[IndexArray, IndexArray]:
    """Return the rows of the couplers that lie on a loop of them, and the biconnected component of each.

    It omits the components that have only internal switches.
    """
    block = label_biconnected_components(graph, is_coupler)
    rows = np.flatnonzero(block >= 0).astype(np.int32)
    is_reported = (np.bincount(block[rows]) > 1) & (np.bincount(block[rows], ~is_internal[rows]) > 0)
    rows = rows[is_reported[block[rows]]]
    return rows, np.unique(block[rows], return_inverse=True)[1].astype(np.int32)


class CouplerFlows:
    """A loop shares its flow as equal impedances would. In a loop of internal switches, one carries none instead."""

    def __init__(
        self, grid: Grid, graph: BusGraph, bus_node: IndexArray, is_closed: BoolArray, is_internal: BoolArray
    ) -> None:
        """`is_closed` marks the closed couplers, and `bus_node` has the sets of buses that they join."""
        bus_counts, node = np.bincount(bus_node), bus_node[graph.ends[0]]
        self.loops = label_loops(graph, is_closed, is_internal)
        has_loop = np.bincount(node[self.loops[0]], minlength=len(bus_counts)) > 0
        self._network = CouplerNetwork(grid, np.flatnonzero(is_closed & has_loop[node])) if has_loop.any() else None
        self._forest = _Forest(*_span_couplers(graph, is_closed, ((bus_counts > 1) & ~has_loop)[bus_node]))
        buses, rows = grid.buses, self._forest.bus
        shunt_pu = buses.shunt_conductance_pu[rows] - 1j * buses.shunt_susceptance_pu[rows]
        self._shunt_mva = np.asarray(shunt_pu * grid.base_mva, np.complex128)

    def set_flows(self, grid: Grid, voltage: ComplexArray, injection_mva: ComplexArray, flow_mva: ComplexArray) -> None:
        """Complete `flow_mva`, of shape (2, branch_count), from the flows of all other branches."""
        surplus_mva = np.empty(len(self._shunt_mva), np.complex128)
        _set_tree_flows(self._forest, self._shunt_mva, voltage, injection_mva, surplus_mva, flow_mva)
        if self._network is not None:
            self._network.set_flows(grid, voltage, injection_mva, flow_mva)


@compile_kernel
def _span_couplers(
    graph: BusGraph, is_closed: BoolArray, is_selected: BoolArray
) -> tuple[IndexArray, IndexArray, IndexArray, IndexArray, IndexArray]:
    """Return the fields of the `_Forest` of the buses with `is_selected`. Each tree's root is its lowest bus."""
    size, is_pending = np.count_nonzero(is_selected), is_selected.copy()
    bus, parent, parent_end = np.empty(size, np.int32), np.full(size, -1, np.int32), np.full(size, -1, np.int32)
    incident_start, incident_ends = np.zeros(size + 1, np.int32), np.empty(graph.ends.size, np.int32)
    count = index = end_count = 0
    for root in range(len(is_selected)):
        if is_pending[root]:
            bus[count], is_pending[root], count = root, False, count + 1
        while index < count:
            near = bus[index]
            for branch in graph.incident_branches[graph.incident_start[near] : graph.incident_start[near + 1]]:
                side = int(graph.ends[0, branch] != near)
                far = graph.ends[1 - side, branch]
                if is_closed[branch] and is_pending[far]:
                    bus[count], parent[count], parent_end[count] = far, index, 2 * branch + 1 - side
                    is_pending[far], count = False, count + 1
                elif not is_closed[branch]:
                    # A branch with both ends here is listed once among the from ends, and again among the to ends.
                    is_repeated = far == near and 2 * branch in incident_ends[incident_start[index] : end_count]
                    incident_ends[end_count], end_count = 2 * branch + side + is_repeated, end_count + 1
            index += 1
            incident_start[index] = end_count
    return bus, parent, parent_end, incident_start, incident_ends[:end_count].copy()


@compile_leaf_kernel
def _set_tree_flows(
    forest: _Forest,
    shunt_mva: ComplexArray,
    voltage: ComplexArray,
    injection_mva: ComplexArray,
    surplus_mva: ComplexArray,
    flow_mva: ComplexArray,
) -> None:
    for index, bus in enumerate(forest.bus):
        surplus = 0j if np.isnan(injection_mva[bus]) else injection_mva[bus]
        surplus -= (voltage[bus].real ** 2 + voltage[bus].imag ** 2) * shunt_mva[index]
        for end in forest.incident_ends[forest.incident_start[index] : forest.incident_start[index + 1]]:
            surplus -= flow_mva[end & 1, end >> 1]
        surplus_mva[index] = surplus
    for index in range(len(forest.bus) - 1, 0, -1):
        if forest.parent[index] >= 0:
            end = forest.parent_end[index]
            flow_mva[end & 1, end >> 1], flow_mva[1 - (end & 1), end >> 1] = surplus_mva[index], -surplus_mva[index]
            surplus_mva[forest.parent[index]] += surplus_mva[index]
