"""Prepares a base case for `iteration.solve_batch`, and turns its results into limit violations."""

from collections.abc import Sequence
from dataclasses import astuple, dataclass, replace

import numpy as np

from gridtwin.arrays import BoolArray, ComplexArray
from gridtwin.contingency import factorization, newton
from gridtwin.contingency.cascade import BaseCase
from gridtwin.contingency.case import Case
from gridtwin.contingency.equilibrium import create_reactive_limits, find_sources, get_balancing_capacities, solve_case
from gridtwin.contingency.generator_rules import ReactiveLimits
from gridtwin.contingency.network import Network
from gridtwin.contingency.security import compensation, iteration, passes
from gridtwin.contingency.security.lanes import LANE_COUNT, create_lane_array
from gridtwin.contingency.violations import Thresholds
from gridtwin.jit import compile_kernel
from gridtwin.model.grid import BranchKind, get_end_rating_voltages
from gridtwin.model.power_flow import MIN_VOLTAGE_PU, solve_linear_flows
from gridtwin.model.tables import compute_group_starts

COUPLER_REACTANCE_PU = 1e-6
FIT_STEP_PU = 0.05


@dataclass(frozen=True)
class OutageState:
    """The grid after one outage."""

    max_loading_percent: float
    min_voltage_pu: float
    max_voltage_pu: float
    lost_load_mw: float
    lost_generation_mw: float
    violations: list[tuple[int, int, float]]
    """The kind, as in `passes`, the branch or bus index, and the value of each that is new or worse."""
    exceeds_limit: bool
    """Also by a violation that the base case has."""
    has_collapsed: bool = False


def _find_modelled_couplers(case: Case) -> BoolArray:
    """Return the closed couplers of each node in which one has a rating or is no switch. Other nodes stay merged."""
    branches, node = case.grid.branches, case.network.structure.bus_node[case.network.ends[0]]
    is_coupler = case.network.is_conducting & (branches.kind == BranchKind.COUPLER)
    is_needed = is_coupler & ((branches.switch_kind == 0) | np.isfinite(branches.rating_mva))
    return np.asarray(is_coupler & np.isin(node, node[is_needed]))


def _separate_coupled_buses(base: BaseCase, is_coupler: BoolArray) -> BaseCase:
    """Return the same state with a small reactance in these couplers, whose flows and outages are then a line's."""
    case, branches = base.case.copy(), base.case.grid.branches
    reactance_pu = np.where(is_coupler, COUPLER_REACTANCE_PU / base.coupler_split.admittance, branches.reactance_pu)
    lines = replace(
        branches,
        kind=np.where(is_coupler, BranchKind.LINE, branches.kind).astype(np.uint8),
        reactance_pu=reactance_pu,
        ratio=np.where(is_coupler, 1.0, branches.ratio),
        shift_deg=branches.shift_deg * ~is_coupler,
    )
    # The setpoints take the couplers' voltage drops, so that the generators of coupled buses keep their outputs.
    rows, bus_count = np.flatnonzero(is_coupler), len(case.load_mva)
    first, second = case.network.ends[:, rows]
    current_pu = base.solution.flow_mva[0, rows].imag / np.maximum(base.solution.magnitude_pu[first], MIN_VOLTAGE_PU)
    current_pu = np.nan_to_num(current_pu) / case.grid.base_mva
    injection = np.bincount(first, current_pu, bus_count) - np.bincount(second, current_pu, bus_count)
    rise_pu = solve_linear_flows(first, second, 1 / reactance_pu[rows], injection)
    bus, setpoint_pu = case.generators.bus_index, case.generators.voltage_setpoint_pu
    is_regulating = find_sources(case) & (case.reactive_limit == 0)
    setpoint_pu[:] = np.where(is_regulating, np.abs(case.voltage_pu[bus]), setpoint_pu) + rise_pu[bus]
    case.grid = replace(case.grid, branches=lines)
    case.network = Network(case.grid, case.is_closed, "ac", case.nodes.is_internal)
    solution = solve_case(case)
    case.offset_mva = np.nan_to_num(base.flow_mva - solution.flow_mva) * case.network.is_conducting
    return BaseCase(case, solution, base.published_mva, case.offset_mva)


def _fit_voltage_dependence(base: BaseCase) -> ComplexArray:
    """Return `Linearization.dependence` for each bus. It is exact except for a source behind a resistance."""
    case, magnitude_pu = base.case, np.nan_to_num(base.solution.magnitude_pu)
    if case.response is None:
        return np.zeros((len(magnitude_pu), 2), np.complex128)
    generators, is_regulating = case.generators, find_sources(case) & (case.reactive_limit == 0)
    output_mva = (generators.p_mw + 1j * generators.q_mvar * ~is_regulating) * generators.is_in_service
    low, middle, high = (
        case.response.compute_changes(generators, output_mva, magnitude_pu + change_pu * (magnitude_pu > 0))
        for change_pu in (-FIT_STEP_PU, 0.0, FIT_STEP_PU)
    )
    terms = (high - low) / (2 * FIT_STEP_PU), (high + low - 2 * middle) / (2 * FIT_STEP_PU**2)
    return np.column_stack(terms) / case.grid.base_mva


@compile_kernel
def _compute_depths(pattern: factorization.Pattern) -> factorization.UnsignedArray:
    depth = np.zeros(len(pattern.column_start) - 1, np.uint32)
    for column in range(len(depth) - 1, -1, -1):
        if pattern.column_start[column] < pattern.column_start[column + 1]:
            depth[column] = depth[pattern.row[pattern.column_start[column]]] + 1
    return depth


class BatchSolver:
    """For a base case in AC mode."""

    def __init__(self, base: BaseCase, thresholds: Thresholds) -> None:
        is_solved, original = base.solution.magnitude_pu > 0, base
        if (is_coupler := _find_modelled_couplers(base.case)).any():
            base = _separate_coupled_buses(base, is_coupler)
        self._base, case, structure = base, base.case, base.case.network.structure
        self._is_solved = is_solved & (base.solution.magnitude_pu > 0)
        self._node_bus, self._unit_node = structure.node_bus, structure.bus_node[case.generators.bus_index]
        self._limits, self._bus_load_mw = create_reactive_limits(case), case.compute_bus_loads()
        self._is_regulating = find_sources(case) & (case.reactive_limit == 0)
        self._is_external = ~np.isnan(case.held_angle_rad) & case.generators.is_in_service
        self._capacity_mw = get_balancing_capacities(case)
        self._linearize_case()
        self._thresholds, self._monitor, node_count = thresholds, self._create_monitor(thresholds), len(self._node_bus)
        self._node_buses, self._node_start = (
            np.argsort(structure.bus_node, kind="stable"),
            compute_group_starts(structure.bus_node, node_count),
        )
        self._has_impedance = case.network.is_conducting & (case.grid.branches.kind != BranchKind.COUPLER)
        self._batch = iteration.Batch(
            create_lane_array(node_count, 2), create_lane_array(node_count, 2), create_lane_array(3)
        )
        self._slots = [compensation.create_compensation(self._linearization) for _ in range(LANE_COUNT)]
        self._island_index, self._bus_node, self._q_mvar = -1, structure.bus_node, base.solution.generator_q_mvar
        # The separated case has the same islands, and its network is the larger part of the memory.
        self._base, self._generators = original, case.generators

    def _linearize_case(self) -> None:
        case, island = self._base.case, self._limits.island
        is_energized = self._base.solution.magnitude_pu[self._node_bus] > 0
        voltage, flags = case.voltage_pu[self._node_bus] * is_energized, is_energized.astype(np.uint8)
        is_regulating = self._is_regulating & is_energized[self._unit_node]
        flags[self._unit_node[is_regulating]] |= newton.REGULATED
        externals = np.unique(self._unit_node[self._is_external & is_energized[self._unit_node]])
        node_island = case.network.bus_island[self._node_bus]
        self._is_held = np.bincount(node_island[externals], minlength=case.network.island_count) > 1
        flags[externals[self._is_held[node_island[externals]]]] |= newton.HELD
        # The regulator that is eliminated last has the shortest path.
        self._references = np.zeros(case.network.island_count, np.int32)
        np.maximum.at(self._references, island[is_regulating], self._unit_node[is_regulating])
        flags[self._references[np.unique(island[is_regulating & ~self._is_held[island]])]] |= newton.REFERENCE
        self._flags, self._jacobian = flags, case.network.create_jacobian(np.float64)
        graph, pattern, nodes, admittance, rows, points, load_slope, factor = self._jacobian
        dependence = np.zeros((len(voltage), 2), np.complex128)
        np.add.at(dependence, case.network.structure.bus_node, _fit_voltage_dependence(self._base))
        load_slope[:], is_dependent = dependence[:, 0] * np.abs(voltage), dependence.any(axis=1)
        newton.renew_branches(graph, voltage, 0.0, points, factor.error)
        newton.renew_columns(self._jacobian, voltage, flags, 0.0, compensation.REGULATION_PU)
        power, depth = np.empty_like(voltage), _compute_depths(pattern)
        newton.compute_injections(graph, rows, voltage, nodes, power)
        is_entry = rows.mutual != 0  # Most branches of a node-breaker model are switches, which have none.
        inverse = np.repeat(factor.inverse_diagonal, np.diff(pattern.column_start), axis=0).reshape(-1, 2, 2)
        self._linearization = passes.Linearization(
            ends=graph.ends,
            incident_start=np.r_[0, np.cumsum(is_entry)][graph.incident_start].astype(np.uint32),
            neighbours=graph.neighbours[is_entry],
            admittance=admittance,
            diagonal=rows.diagonal,
            mutual=rows.mutual[is_entry],
            voltage=voltage,
            power=power,
            dependent_nodes=np.flatnonzero(is_dependent).astype(np.int32),
            dependence=dependence[is_dependent],
            offset=np.ascontiguousarray(case.offset_mva.T / case.grid.base_mva),
            column_start=pattern.column_start,
            row=pattern.row,
            inverse_diagonal=factor.inverse_diagonal,
            lower=np.asarray(factor.lower, np.float64),
            upper=np.asarray(factor.upper, np.float64),
            transposed_upper=(inverse @ factor.upper.reshape(-1, 2, 2)).transpose(0, 2, 1).reshape(-1, 4),
            depth=depth,
            row_depth=depth[pattern.row],
            response=np.zeros((len(voltage), 2)),
        )

    def _create_monitor(self, thresholds: Thresholds) -> passes.Monitor:
        grid, ends = self._base.case.grid, self._base.case.network.ends
        rating_voltage_pu = get_end_rating_voltages(grid.branches)
        is_current, is_solved = rating_voltage_pu >= 0, self._is_solved
        scale = 100 * grid.base_mva / grid.branches.rating_mva * np.where(is_current, rating_voltage_pu, 1)
        weight = np.nan_to_num(scale * is_solved[ends]) ** 2
        # A node has the narrowest limits of its buses.
        bus_node, signs = self._base.case.network.structure.bus_node, np.array([1, -1, 1, -1])
        narrowest = np.full((len(self._node_bus), 4), -np.inf)
        np.maximum.at(narrowest, bus_node, np.column_stack(astuple(thresholds)[1:]) * signs)
        voltages = np.where(is_solved[self._node_bus, None], np.maximum(narrowest * signs, 0), np.nan)
        rated_rows = np.flatnonzero(weight.any(axis=0)).astype(np.int32)
        capacity = LANE_COUNT * (len(rated_rows) + 2 * len(self._node_bus))
        return passes.Monitor(
            rated_rows,
            np.ascontiguousarray(weight.T),
            np.ascontiguousarray(is_current.T),
            thresholds.loading_percent**2,
            voltages**2,
            *(create_lane_array(4), np.empty((capacity, 3), np.int32), np.empty(capacity), 0),
        )

    def _list_violated_elements(self, kind: int, element: int, value: float) -> list[int]:
        """`element` is a branch, or a node, whose buses may have different limits."""
        if kind == passes.OVERLOAD:
            return [element]
        buses, thresholds = (
            self._node_buses[self._node_start[element] : self._node_start[element + 1]],
            self._thresholds,
        )
        is_violated = (
            value < thresholds.low_pu[buses] if kind == passes.UNDER_VOLTAGE else value > thresholds.high_pu[buses]
        )
        return list(buses[is_violated].tolist())

    def _select_island(self, index: int) -> None:
        case, generators, linearization = self._base.case, self._generators, self._linearization
        units = np.flatnonzero(generators.is_in_service & (self._limits.island == index))
        units = units[np.argsort(self._unit_node[units], kind="stable")]
        node, self._unit_position = self._unit_node[units], np.full(len(generators), -1)
        self._island_index, self._unit_position[units] = index, np.arange(len(units))
        columns = (item[units] if isinstance(item, np.ndarray) else item for item in self._limits)
        self._island_limits = ReactiveLimits(*columns)._replace(  # type: ignore[arg-type]
            group=np.searchsorted(node, node), island=np.zeros(len(units), np.int32)
        )
        is_held = self._flags[node] & newton.HELD > 0
        self._island = iteration.Island(
            base_mva=case.grid.base_mva,
            reference=int(self._references[index]),
            has_slack=not self._is_held[index],
            held_nodes=np.unique(node[is_held]),
            node=node,
            p_mw=generators.p_mw[units],
            q_mvar=self._q_mvar[units],
            min_p_mw=generators.min_p_mw[units],
            capacity_mw=self._capacity_mw[units],
            side=case.reactive_limit[units],
            is_source=find_sources(case)[units],
            is_supplier=(find_sources(case) & case.can_supply_island)[units],
            is_essential=(self._is_external | (generators.dc_line_number > 0) | (generators.voltage_exponent > 0))[
                units
            ],
            follows_voltage=generators.voltage_exponent[units] > 0,
            is_node_regulated=self._flags[node] & newton.REGULATED > 0,
            bus_node=self._bus_node,
            bus_load_mw=self._bus_load_mw,
            is_conducting=case.network.is_conducting.copy(),
        )
        self._lanes = tuple(iteration.create_lane(len(self._node_bus), len(units), slots) for slots in self._slots)
        share = np.clip(self._capacity_mw[units], 1e-3, 1e5) * self._is_regulating[units]
        linearization.response[:] = 0
        linearization.response[:, 0] = np.bincount(node, share / share.sum(), len(self._node_bus))
        for substitute in (factorization.substitute_forward, factorization.substitute_backward):
            substitute(self._jacobian.pattern, self._jacobian.factor, self._jacobian.nodes, linearization.response)

    def solve_outages(self, bus: int, branches: Sequence[int], generators: Sequence[int]) -> list[OutageState | None]:
        """Solve up to LANE_COUNT outages in the island of `bus`. Each has a branch or a generator, and -1 as the other.

        The result is None for an outage that needs the what-if's solver.
        """
        if not self._is_solved[bus]:
            return [None] * len(branches)
        network, monitor, lost_branch = self._base.case.network, self._monitor, np.full(LANE_COUNT, -1.0)
        if network.bus_island[bus] != self._island_index:
            self._select_island(int(network.bus_island[bus]))
        lanes, lost_branch[: len(branches)] = self._lanes[: len(branches)], branches
        for lane, branch, generator in zip(lanes, branches, generators, strict=True):
            lane.branch, lane.unit = branch, -1 if generator < 0 else self._unit_position[generator]
            is_in_service = lane.unit >= 0 if branch < 0 else self._has_impedance[branch]
            lane.status = iteration.ITERATING if is_in_service else iteration.UNSOLVED
        inputs = self._linearization, self._island, self._island_limits, network.bus_graph
        iteration.solve_batch(*inputs, self._batch, self._lanes)
        passes.check_limits(self._linearization, self._batch.voltage, lost_branch, monitor)
        violations: list[list[tuple[int, int, float]]] = [[] for _ in range(LANE_COUNT)]
        findings, values = monitor.findings[: monitor.finding_count], monitor.values[: monitor.finding_count]
        is_kept = np.array([lane.status == iteration.SOLVED for lane in self._lanes])[findings[:, 0]]
        for (index, kind, element), value in zip(findings[is_kept].tolist(), values[is_kept].tolist(), strict=True):
            violations[index] += [(kind, row, value) for row in self._list_violated_elements(kind, element, value)]
        return [
            OutageState(
                loading, low, high, lane.lost_load_mw, lane.lost_generation_mw, found, loading > 100 or is_beyond > 0
            )
            if lane.status == iteration.SOLVED and low >= MIN_VOLTAGE_PU
            else None
            for lane, (loading, low, high, is_beyond), found in zip(
                lanes, np.sqrt(monitor.extremes).T.tolist(), violations, strict=False
            )
        ]
