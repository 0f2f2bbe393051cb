"""A power flow solver for a series of similar cases, which keeps its factorized Jacobian between them.

A solution is accepted only on its true mismatch, so an outdated Jacobian costs time and never accuracy.
journal/what-if.md compares it with calling the power flow library for every case.
"""

import copy
from collections.abc import Callable
from dataclasses import dataclass
from functools import lru_cache

import numpy as np
from numpy.typing import DTypeLike, NDArray

from gridtwin.arrays import BoolArray, ByteArray, ComplexArray, FloatArray, IndexArray
from gridtwin.contingency import factorization, islands, newton
from gridtwin.contingency.coupler_flows import CouplerFlows
from gridtwin.contingency.hints import Hints
from gridtwin.model.grid import Branches, BranchKind, Grid
from gridtwin.model.power_flow import MIN_VOLTAGE_PU, compute_branch_admittance, sum_by_index
from gridtwin.model.tables import compute_group_starts, invert_permutation, select_rows
from gridtwin.protocol.what_if import Mode

TOLERANCE_PU = 1e-4
MIN_DC_REACTANCE_PU = 1e-5
RENEWAL_TOLERANCE = 0.01
"""The change of a branch's voltage product, in per unit, from which its part of the Jacobian is renewed."""
PIVOT_TOLERANCE_PU = 0.02
"""A pending change of a pivot from which its column is renewed."""
MAX_SINGLE_PRECISION_PU = 2e4
"""With no larger admittance, the factor is stored in single precision, which halves a substitution's memory traffic."""
SLOW_CONTRACTION = 0.25
"""After a step above this fraction of the one before it, the Jacobian is renewed more exactly."""
MAX_OUTDATED_RESPONSE = 0.02
"""The largest part of a step that may come from an earlier response to the slack."""
MAX_ITERATION_COUNT = 30
MAX_STEP = 1.5
"""In radians or per unit. A larger step means that the island has no solution near its start."""
SMALL_STEP = 0.02
"""So does a step above both this and the step before it. After a smaller step the Jacobian is kept."""
DIFFERENCE_STEP = 1e-6
"""The relative change in magnitude over which a withdrawal is differentiated."""


@dataclass(frozen=True)
class _Structure:
    """What depends only on the model and on the positions of its couplers."""

    bus_node: IndexArray
    node_bus: IndexArray
    graph: newton.Graph
    pattern: factorization.Pattern
    couplers: CouplerFlows


@dataclass(frozen=True)
class NodeSolution:
    voltage_pu: ComplexArray
    """0 in a de-energized island, and the start in an island that diverged."""
    mismatch_pu: ComplexArray
    """The scheduled injection minus the solved one, for each of the problem's `balancing_nodes`."""
    is_diverged: BoolArray
    """For each island."""
    divergence: FloatArray
    """In an island that diverged: the size of each node's last step. It peaks where the voltage collapses.
    Empty if none diverged."""


@lru_cache(maxsize=2)
def _analyze_buses(bus_count: int, end_bytes: bytes) -> tuple[IndexArray, islands.BusGraph]:
    """Return each bus's position in the elimination order, and their graph."""
    ends = np.frombuffer(end_bytes, np.int32).reshape(2, -1).copy()
    return factorization.order_vertices(bus_count, ends[0], ends[1]), islands.create_bus_graph(bus_count, ends)


def _create_structure(grid: Grid, ends: IndexArray, is_merged: BoolArray, is_internal: BoolArray) -> _Structure:
    buses = grid.buses
    bus_node = islands.label_islands(len(buses), ends, is_merged)
    node_count, (bus_position, bus_graph) = int(bus_node.max()) + 1, _analyze_buses(len(buses), ends.tobytes())
    # A node is eliminated where its last bus would be.
    node_position = np.zeros(node_count, np.int32)
    np.maximum.at(node_position, bus_node, bus_position)
    order = np.argsort(node_position)
    bus_node, node_bus = invert_permutation(order)[bus_node], invert_permutation(bus_position)[node_position[order]]
    end_node = np.ascontiguousarray(bus_node[ends.T], np.uint32)
    incident_ends = np.argsort(end_node.ravel(), kind="stable").astype(np.uint32)
    incident_start = compute_group_starts(bus_node[ends].ravel(), node_count).astype(np.uint32)
    shunt = sum_by_index(bus_node, buses.shunt_conductance_pu - 1j * buses.shunt_susceptance_pu, node_count)
    graph = newton.Graph(end_node, incident_start, incident_ends, end_node.ravel()[incident_ends ^ 1], shunt)
    pattern = factorization.create_pattern(incident_start, graph.neighbours)
    return _Structure(
        bus_node, node_bus, graph, pattern, CouplerFlows(grid, bus_graph, bus_node, is_merged, is_internal)
    )


class Network:
    """The branches of a case, its islands and its factorized Jacobian. Call `set_topology` after any switching."""

    def __init__(self, grid: Grid, is_closed: BoolArray, mode: Mode, is_internal: BoolArray) -> None:
        """`is_internal` is that of `ModelNodes`."""
        self._grid, self.mode, self._is_internal = grid, mode, is_internal
        self.hints: Hints | None = None
        self._switched_rows: tuple[int, ...] = ()
        self._change: tuple[int, ...] = (0,)
        self.ends: IndexArray = np.stack([grid.branches.from_bus_index, grid.branches.to_bus_index]).astype(np.int32)
        self._is_coupler = grid.branches.kind == BranchKind.COUPLER
        self._is_closed = is_closed.copy()
        self._admittance = np.ascontiguousarray(self._compute_admittance(grid.branches, is_closed))
        self.bus_graph = _analyze_buses(len(grid.buses), self.ends.tobytes())[1]
        # Rounding errors in the mismatch and in the factor grow with the largest admittance.
        largest_pu = np.abs(self._admittance).max(initial=0)
        self._tolerance_pu = max(TOLERANCE_PU, 1e-14 * largest_pu)
        # A DC solution is one substitution, which no iteration corrects.
        self._block_dtype = np.float32 if mode == "ac" and largest_pu <= MAX_SINGLE_PRECISION_PU else np.float64
        self._find_islands(np.zeros(0, np.intp))
        self._reset_structure()

    def copy(self) -> "Network":
        other = copy.copy(self)
        shared = {id(item): item for item in (self._jacobian.graph, self._jacobian.pattern, self._jacobian.nodes)}
        other._jacobian = copy.deepcopy(self._jacobian, shared)
        other._admittance = other._jacobian.admittance
        return other

    def set_topology(self, is_closed: BoolArray) -> None:
        if not (is_switched := is_closed != self._is_closed).any():
            return
        rows = np.flatnonzero(is_switched[0] | is_switched[1])
        opened_rows = rows if self.is_conducting[rows].all() else rows[:0]
        self._is_closed, self._switched_rows = is_closed.copy(), (*self._switched_rows, *rows.tolist())
        branches = select_rows(self._grid.branches, rows)
        self._admittance[rows] = self._compute_admittance(branches, is_closed[:, rows])
        self._jacobian.points[rows] = np.nan
        self._find_islands(opened_rows)
        if self._is_coupler[rows].any():
            self._reset_structure()
        graph = self.structure.graph
        newton.assemble_rows(graph, self._admittance, graph.ends[rows].ravel(), self._jacobian.rows)

    def _compute_admittance(self, branches: Branches, is_closed: BoolArray) -> ComplexArray:
        if self.mode == "ac":
            return compute_branch_admittance(branches, *is_closed).T
        reactance = branches.reactance_pu * branches.ratio
        reactance[np.abs(reactance) < MIN_DC_REACTANCE_PU] = MIN_DC_REACTANCE_PU
        is_series = is_closed.all(axis=0) & (branches.kind != BranchKind.COUPLER)
        return np.outer(is_series / reactance, [-1j, 1j, 1j, -1j])

    def _find_islands(self, opened_rows: NDArray[np.intp]) -> None:
        """`opened_rows` must be empty unless those branches alone have changed. Earlier results keep their arrays."""
        self.is_conducting: BoolArray = self._is_closed[0] & self._is_closed[1]
        self.open_rows = np.flatnonzero(~self.is_conducting)
        if len(opened_rows) != 1:
            self.bus_island = islands.label_islands(len(self._grid.buses), self.ends, self.is_conducting)
            self.island_count = int(self.bus_island.max()) + 1
        elif len(buses := islands.find_separated_buses(self.bus_graph, self.is_conducting, int(opened_rows[0]))):
            self.bus_island = self.bus_island.copy()
            self.bus_island[buses] = self.island_count
            self.island_count += 1

    def _reset_structure(self) -> None:
        self.structure = _create_structure(
            self._grid, self.ends, self.is_conducting & self._is_coupler, self._is_internal
        )
        self._jacobian, node_count = self.create_jacobian(self._block_dtype), len(self.structure.node_bus)
        self._flags = self._solved_flags = np.full(node_count, 255, np.uint8)
        self._references, self._response = np.zeros(0, np.int32), np.zeros((node_count, 2))
        self._response_gain = 0.0

    def create_jacobian(self, block_dtype: DTypeLike) -> newton.Jacobian:
        """Return one for the present topology, in which every branch and column has yet to be renewed."""
        node_count, graph, pattern = len(self.structure.node_bus), self.structure.graph, self.structure.pattern
        rows = newton.AdmittanceRows(np.empty(node_count, complex), np.empty(len(graph.neighbours), complex))
        nodes, points = np.arange(node_count, dtype=np.uint32), np.full((len(self._admittance), 2), np.nan, complex)
        newton.assemble_rows(graph, self._admittance, nodes, rows)
        load_slope, factor = np.zeros(node_count, complex), factorization.create_factor(pattern, block_dtype)
        return newton.Jacobian(graph, pattern, nodes, self._admittance, rows, points, load_slope, factor)

    def solve_nodes(
        self,
        problem: newton.Problem,
        references: IndexArray,
        start: ComplexArray,
        compute_withdrawals: Callable[[FloatArray], ComplexArray] | None,
    ) -> NodeSolution:
        """Solve all islands at once. `references` has one node of each energized island without HELD nodes.

        `problem.power` is overwritten. `compute_withdrawals` maps the buses' voltage magnitudes to what they draw
        beyond it, in MVA.
        """
        hints, key = self.hints, self._identify_change(problem.flags)
        if hints is not None and (hint := hints.find_hint(key)) is not None:
            slack = np.zeros(self.island_count)
            slack[problem.island[hint.references]] = hint.slack
            voltage, copied = hint.move_voltages(start, problem), problem._replace(power=problem.power.copy())
            solution = self._iterate(copied, references, start, voltage, slack, compute_withdrawals)
            if not solution.is_diverged.any():
                return solution
        slack = np.zeros(self.island_count)
        solution = self._iterate(problem, references, start, start.copy(), slack, compute_withdrawals)
        if hints is not None and not solution.is_diverged.any():
            hints.record_hint(key, start, solution.voltage_pu, references, slack[problem.island[references]])
        return solution

    def _identify_change(self, flags: ByteArray) -> tuple[int, ...]:
        """Return what was switched since the last call. A change of injections alone is counted from that."""
        changed_nodes = np.flatnonzero(flags != self._solved_flags).tolist()
        if self._switched_rows or changed_nodes:
            self._change = (0, len(flags), *self._switched_rows, -1, *changed_nodes)
        else:
            self._change = (self._change[0] + 1, *self._change[1:])
        self._switched_rows, self._solved_flags = (), flags
        return self._change

    def _iterate(
        self,
        problem: newton.Problem,
        references: IndexArray,
        start: ComplexArray,
        voltage: ComplexArray,
        slack: FloatArray,
        compute_withdrawals: Callable[[FloatArray], ComplexArray] | None,
    ) -> NodeSolution:
        """Move `voltage` and each island's `slack` to a solution. An island that diverges returns to `start`."""
        jacobian, island_count, step = self._jacobian, self.island_count, np.empty((len(start), 2))
        (is_diverged, is_unsolved), divergence = np.zeros((2, island_count), np.bool_), np.zeros(0)
        nodes, power = problem.balancing_nodes, problem.power
        scheduled, residual = power.take(nodes), step.view(complex).reshape(-1)
        fixed_power = power if compute_withdrawals is None else power.copy()
        previous_size, renewal_tolerance = np.full(island_count, np.inf), RENEWAL_TOLERANCE
        needs_response = not np.array_equal(references, self._references)
        for iteration in range(MAX_ITERATION_COUNT + 1):
            if compute_withdrawals is not None:
                np.subtract(fixed_power, self._linearize_withdrawals(compute_withdrawals, voltage), out=power)
                scheduled = power.take(nodes)
            newton.share_slack(problem, scheduled, slack)
            newton.compute_injections(jacobian.graph, jacobian.rows, voltage, jacobian.nodes, residual)
            newton.select_residual(problem, jacobian.nodes, self._tolerance_pu, residual, is_unsolved)
            is_moving = is_unsolved & ~is_diverged
            if not is_moving.any():
                break
            if needs_response or previous_size[is_moving].max() > SMALL_STEP:
                self._renew_factor(problem.flags, voltage, renewal_tolerance)
            self._solve_factorized(step)
            outdated_response = np.abs(step[references, 0]).max(initial=0) * self._response_gain
            if needs_response or outdated_response > MAX_OUTDATED_RESPONSE:
                self._renew_response(problem, references)
            slack_step = np.zeros(island_count)
            slack_step[problem.island[references]] = -step[references, 0] / self._response[references, 0]
            size, lowest_pu = newton.apply_step(problem, step, self._response, slack_step, is_moving, voltage)
            slack[is_moving] += slack_step[is_moving]

            is_growing = (size > MAX_STEP) | ((size > previous_size) & (size > SMALL_STEP))
            is_failing = is_moving & (is_growing | (lowest_pu < MIN_VOLTAGE_PU) | (iteration == MAX_ITERATION_COUNT))
            is_moving &= ~is_failing
            if is_failing.any():
                is_diverged |= is_failing
                divergence = divergence if len(divergence) else np.zeros(len(start))
                newton.undo_divergence(problem.island, is_failing, start, step, voltage, divergence)
                if not is_moving.any():
                    break
            needs_response = bool((is_moving & (size > SLOW_CONTRACTION * previous_size) & (size < 0.01)).any())
            renewal_tolerance /= 4 if needs_response else 1
            previous_size = size
        if is_diverged.any():
            # The next attempt must not fail because of an outdated response.
            self._references = np.zeros(0, np.int32)
        injections = np.empty_like(scheduled)
        newton.compute_injections(jacobian.graph, jacobian.rows, voltage, nodes.view(np.uint32), injections)
        return NodeSolution(voltage, scheduled - injections, is_diverged, divergence)

    def _linearize_withdrawals(
        self, compute_withdrawals: Callable[[FloatArray], ComplexArray], voltage: ComplexArray
    ) -> ComplexArray:
        """Return each node's withdrawal in per unit, and keep its derivative for the next renewal of the Jacobian."""
        bus_node = self.structure.bus_node
        magnitude_pu = np.abs(voltage).take(bus_node)
        power, raised_power = (
            sum_by_index(bus_node, compute_withdrawals(magnitude_pu * scale), len(voltage)) / self._grid.base_mva
            for scale in (1, 1 + DIFFERENCE_STEP)
        )
        slope = (raised_power - power) / DIFFERENCE_STEP
        self._jacobian.factor.error[:] += np.abs(slope - self._jacobian.load_slope)
        self._jacobian.load_slope[:] = slope
        return power

    def solve_linear_flows(
        self, injection_mw: FloatArray, is_energized: BoolArray, held_buses: IndexArray, held_angle_rad: FloatArray
    ) -> tuple[ComplexArray, FloatArray]:
        """Return the DC flows, shape (2, branch_count), and the angles, for injections that sum to 0 in each island.

        `held_buses`, each of another node, have `held_angle_rad` and inject whatever that takes.
        """
        structure, grid = self.structure, self._grid
        first, second, node_count = *structure.graph.ends.T, len(structure.node_bus)
        # At equal voltages, and with every magnitude regulated, the Jacobian is the susceptance matrix.
        flags = np.full(node_count, newton.ENERGIZED | newton.REGULATED, np.uint8)
        references = np.zeros(self.island_count, np.int32)
        references[self.bus_island] = structure.bus_node
        held_nodes = structure.bus_node[held_buses]
        flags[np.delete(references, self.bus_island[held_buses])] |= newton.REFERENCE
        flags[held_nodes] |= newton.HELD
        self._renew_factor(flags, np.ones(node_count, np.complex128), RENEWAL_TOLERANCE)
        susceptance = self._admittance[:, 1].imag * is_energized.take(self.ends[0])
        shift_mw = susceptance * np.deg2rad(grid.branches.shift_deg) * grid.base_mva
        vector = np.zeros((node_count, 2))
        vector[:, 0] = np.bincount(structure.bus_node, injection_mw) + np.bincount(first, shift_mw, node_count)
        vector[:, 0] -= np.bincount(second, shift_mw, node_count)
        vector[held_nodes, 0] = newton.HOLDING_PU * held_angle_rad * grid.base_mva
        self._solve_factorized(vector)
        flow_mva = np.outer([1 + 0j, -1], susceptance * (vector[first, 0] - vector[second, 0]) - shift_mw)
        injection_mva = injection_mw.astype(np.complex128)
        if len(held_buses):
            outflow_mva = sum_by_index(structure.bus_node[self.ends].ravel(), flow_mva.ravel(), node_count)
            injection_mva[held_buses] += (outflow_mva - np.bincount(structure.bus_node, injection_mw))[held_nodes]
        structure.couplers.set_flows(grid, np.zeros(len(injection_mw), np.complex128), injection_mva, flow_mva)
        return flow_mva, vector[structure.bus_node, 0] / grid.base_mva

    def _renew_response(self, problem: newton.Problem, references: IndexArray) -> None:
        """Solve for the voltages' response to one unit of slack in every island."""
        self._references, self._response = references, np.zeros((len(problem.power), 2))
        newton.add_by_index(self._response.view(complex)[:, 0], problem.balancing_nodes, problem.share.astype(complex))
        self._solve_factorized(self._response)
        smallest = np.abs(self._response[references, 0]).min(initial=np.inf)
        self._response_gain = float(max(self._response.max(), -self._response.min()) / smallest)

    def _renew_factor(self, flags: ByteArray, voltage: ComplexArray, tolerance: float) -> None:
        jacobian = self._jacobian
        jacobian.factor.error[flags != self._flags], self._flags = np.inf, flags
        newton.renew_branches(jacobian.graph, voltage, tolerance, jacobian.points, jacobian.factor.error)
        pivot_tolerance_pu = PIVOT_TOLERANCE_PU * tolerance / RENEWAL_TOLERANCE * (self.mode == "ac")
        newton.renew_columns(jacobian, voltage, flags, pivot_tolerance_pu, newton.REGULATION_PU)

    def _solve_factorized(self, vector: FloatArray) -> None:
        jacobian = self._jacobian
        factorization.substitute_forward(jacobian.pattern, jacobian.factor, jacobian.nodes, vector)
        factorization.substitute_backward(jacobian.pattern, jacobian.factor, jacobian.nodes, vector)

    def compute_flows(
        self, node_voltage: ComplexArray, bus_voltage: ComplexArray, injection_mva: ComplexArray
    ) -> ComplexArray:
        """Return the power into both ends of each branch, shape (2, branch_count)."""
        structure, grid = self.structure, self._grid
        flow_mva = newton.compute_flows(structure.graph, self._admittance, node_voltage, float(grid.base_mva))
        structure.couplers.set_flows(grid, bus_voltage, injection_mva, flow_mva)
        return flow_mva
