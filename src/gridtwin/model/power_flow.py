"""AC power flow on a `Grid`, solved by lightsim2grid's Newton-Raphson method. Reactive limits are not enforced.

Ground truth and the what-if's cold starts use this module. The estimator and the reference estimator must not.
"""

from dataclasses import dataclass
from typing import Any, TypeVar

import numpy as np
from lightsim2grid import lightsim2grid_cpp as lightsim
from numpy.typing import NDArray
from scipy.sparse import csc_matrix, diags_array
from scipy.sparse.linalg import SuperLU, splu

from gridtwin.arrays import BoolArray, ComplexArray, FloatArray, IndexArray
from gridtwin.model.graph import find_components, find_group_maxima
from gridtwin.model.grid import UNLIMITED_MW, Branches, BranchKind, Grid
from gridtwin.model.tables import compute_group_starts, invert_permutation

_TOLERANCE_PU = 1e-8
_WARM_ITERATION_LIMIT = 8
_COLD_ITERATION_LIMIT = 25
MIN_VOLTAGE_PU = 0.3
"""A solution with a lower voltage is taken to be on the unstable branch of the PV curve, and is discarded."""

_Value = TypeVar("_Value")


@dataclass(frozen=True)
class PowerFlow:
    """Values are 0 in a de-energized island and NaN in an island that did not converge."""

    voltage_pu: ComplexArray
    injection_mva: ComplexArray
    """Generation minus load at each bus, without shunts."""
    from_power_mva: ComplexArray
    """Positive into the branch. Couplers that form a loop share their flow as equal impedances would."""
    to_power_mva: ComplexArray
    generator_p_mw: FloatArray
    """Including each generator's share of the slack."""
    island_index: IndexArray
    is_energized: BoolArray

    @property
    def is_converged(self) -> bool:
        return not np.isnan(self.voltage_pu).any()


@dataclass(frozen=True)
class _Network:
    """The grid's nodes: buses merged across closed couplers, and sorted by island."""

    bus_node: IndexArray
    node_island: IndexArray
    island_start: IndexArray
    from_node: IndexArray
    to_node: IndexArray
    branch_admittance: ComplexArray
    """Shape (4, branch_count): y_ff, y_ft, y_tf and y_tt."""
    admittance: csc_matrix
    is_closed: BoolArray


def solve_power_flow(
    grid: Grid,
    *,
    is_from_closed: BoolArray | None = None,
    is_to_closed: BoolArray | None = None,
    load_p_mw: FloatArray | None = None,
    load_q_mvar: FloatArray | None = None,
    generator_p_mw: FloatArray | None = None,
    is_generator_in_service: BoolArray | None = None,
    initial_voltage: ComplexArray | None = None,
    distribute_slack: bool = True,
    prefer_external_grids: bool = False,
) -> PowerFlow:
    """Solve each island separately. An argument that is None takes the grid's column.

    An island is energized if it has a slack bus or a voltage-regulating generator in service. Its angle reference is
    its slack bus at the model's angle, or else its lowest bus ID at 0. With `distribute_slack`, its regulating
    generators share the imbalance in proportion to `max_p_mw`; otherwise one bus takes all of it. With
    `prefer_external_grids`, external grids hold their angles, and the generators of their islands keep their schedules.
    """
    buses, branches, generators = grid.buses, grid.branches, grid.generators
    bus_count, generator_bus = len(buses), generators.bus_index
    network = _build_network(
        grid, _get_default(is_from_closed, branches.is_from_closed), _get_default(is_to_closed, branches.is_to_closed)
    )
    bus_node, node_count = network.bus_node, len(network.node_island)
    is_in_service = _get_default(is_generator_in_service, generators.is_in_service)
    is_regulating = is_in_service & ~np.isnan(generators.voltage_setpoint_pu)
    generation_mw = _get_default(generator_p_mw, generators.p_mw) * is_in_service
    generation_mva = generation_mw + 1j * generators.q_mvar * (is_in_service & ~is_regulating)
    scheduled_mva = sum_by_index(generator_bus, generation_mva, bus_count)
    scheduled_mva -= _get_default(load_p_mw, buses.load_p_mw) + 1j * _get_default(load_q_mvar, buses.load_q_mvar)

    capacity_mw = np.clip(generators.max_p_mw, 1e-3, 1e5) * is_regulating
    bus_capacity_mw = np.bincount(generator_bus, capacity_mw, bus_count).astype(np.float64)
    bus_capacity_mw[buses.is_slack & (bus_capacity_mw == 0)] = 1.0
    node_capacity_mw = np.bincount(bus_node, bus_capacity_mw, node_count).astype(np.float64)
    setpoint = np.full(node_count, np.nan)
    setpoint[bus_node[buses.is_slack]] = np.where(buses.voltage_pu > 0, buses.voltage_pu, 1)[buses.is_slack]
    setpoint[bus_node[generator_bus[is_regulating]]] = generators.voltage_setpoint_pu[is_regulating]
    bus_island = network.node_island[bus_node]
    slack_node = bus_node[find_group_maxima(bus_island, np.where(buses.is_slack, np.inf, bus_capacity_mw))]
    unit_weight, bus_weight, is_external = capacity_mw, bus_capacity_mw, np.zeros(bus_count, np.bool_)
    if prefer_external_grids:
        unit_weight, bus_weight, is_external = _weigh_external_grids(grid, capacity_mw, bus_capacity_mw, bus_island)
        slack_node = bus_node[
            find_group_maxima(bus_island, np.where(buses.is_slack & (bus_weight > 0), np.inf, bus_weight))
        ]
    node_weight = np.bincount(bus_node, bus_weight, node_count).astype(np.float64)
    slack_weight = node_weight * (distribute_slack | np.isin(np.arange(node_count), slack_node))

    start = np.empty(node_count, np.complex128)
    stored = buses.voltage_pu * np.exp(1j * np.deg2rad(buses.angle_deg))
    start[bus_node] = np.nan_to_num(_get_default(initial_voltage, stored))
    power = sum_by_index(bus_node, scheduled_mva, node_count) / grid.base_mva
    node_voltage = _solve_islands(branches, network, power, setpoint, slack_node, slack_weight, start)
    if is_external.any():
        held_rad = np.full(node_count, np.nan)
        held_rad[bus_node[is_external]] = np.deg2rad(buses.angle_deg[is_external])
        _hold_angles(network, power, setpoint, held_rad, node_voltage)
    voltage = _rotate_to_references(grid, node_voltage[bus_node], bus_island)
    node_voltage[bus_node] = voltage

    is_energized = voltage != 0
    balancing_mva = (node_voltage * np.conj(network.admittance @ node_voltage) - power) * grid.base_mva
    p_share = (balancing_mva / np.where(node_weight > 0, node_weight, np.inf)).real[bus_node]
    q_share = (balancing_mva / np.where(node_capacity_mw > 0, node_capacity_mw, np.inf)).imag[bus_node]
    injection_mva = (scheduled_mva + (p_share * bus_weight + 1j * q_share * bus_capacity_mw)) * is_energized
    generation_mw = (generation_mw + p_share[generator_bus] * unit_weight) * is_energized[generator_bus]
    from_power_mva, to_power_mva = _compute_flows(grid, network, voltage, injection_mva)
    return PowerFlow(voltage, injection_mva, from_power_mva, to_power_mva, generation_mw, bus_island, is_energized)


def _weigh_external_grids(
    grid: Grid, unit_weight: FloatArray, bus_weight: FloatArray, bus_island: IndexArray
) -> tuple[FloatArray, FloatArray, BoolArray]:
    """Return the slack weights of generators and buses, and the buses of external grids.

    In an island with an external grid, the others have the weight 0. A slack bus without a regulating unit is one too.
    """
    generators, bus = grid.generators, grid.generators.bus_index
    is_external = (generators.max_p_mw >= UNLIMITED_MW) & grid.buses.is_slack[bus] & (unit_weight > 0)
    external_weight = np.bincount(bus, unit_weight * is_external, len(bus_weight)).astype(np.float64)
    is_implicit = grid.buses.is_slack.copy()
    is_implicit[bus[~np.isnan(generators.voltage_setpoint_pu)]] = False
    external_weight[is_implicit] = bus_weight[is_implicit]
    has_external = np.bincount(bus_island, external_weight)[bus_island] > 0
    unit_weight = unit_weight * (is_external | ~has_external[bus])
    return unit_weight, np.where(has_external, external_weight, bus_weight), external_weight > 0


def _hold_angles(
    network: _Network, power: ComplexArray, setpoint: FloatArray, held_rad: FloatArray, voltage: ComplexArray
) -> None:
    """Update `voltage` in each solved island with several nodes that have a `held_rad`."""
    is_held = ~np.isnan(held_rad)
    for island in np.flatnonzero(np.bincount(network.node_island, is_held & ~np.isnan(voltage)) > 1):
        nodes = slice(*network.island_start[island : island + 2])
        held, angle_rad = np.flatnonzero(is_held[nodes]), held_rad[nodes]
        start = voltage[nodes] * np.exp(1j * (angle_rad[held[0]] - np.angle(voltage[nodes][held[0]])))
        start[held] = np.abs(start[held]) * np.exp(1j * angle_rad[held])
        problem = (network.admittance[nodes, nodes], power[nodes], setpoint[nodes], is_held[nodes].astype(np.float64))
        solution = start if len(held) == len(start) else _run_newton(*problem, int(held[0]), start, True, is_held=True)
        voltage[nodes] = np.nan if solution is None else solution


def solve_linear_flows(
    first: NDArray[Any], second: NDArray[Any], weight: FloatArray, injection: NDArray[Any]
) -> FloatArray:
    """Return potentials x such that the edge flows weight * (x[first] - x[second]) balance `injection`.

    The lowest vertex of each component has x = 0 and takes the component's imbalance.
    """
    return np.asarray(factorize_laplacian(len(injection), first, second, weight).solve(injection))


def factorize_laplacian(vertex_count: int, first: NDArray[Any], second: NDArray[Any], weight: FloatArray) -> SuperLU:
    grounding = np.zeros(vertex_count)
    grounding[np.unique(find_components(vertex_count, first, second)[1], return_index=True)[1]] = 1e12
    laplacian = _assemble_matrix(first, second, np.stack([weight, -weight, -weight, weight]), grounding)
    return splu(laplacian, permc_spec="MMD_AT_PLUS_A", diag_pivot_thresh=0.01, options={"SymmetricMode": True})


class CouplerNetwork:
    """Closed couplers. Their flows follow from the power balance at their buses, as with equal impedances."""

    def __init__(self, grid: Grid, rows: NDArray[Any]) -> None:
        ends = np.stack([grid.branches.from_bus_index, grid.branches.to_bus_index])
        self._rows = rows
        self._buses, positions = np.unique(ends[:, rows], return_inverse=True)
        self._first, self._second = positions.reshape(2, -1)
        self._sides, self._branches = np.nonzero(np.isin(ends, self._buses))
        self._end_positions = np.searchsorted(self._buses, ends[self._sides, self._branches]).astype(np.int32)
        if len(rows):
            self._factor = factorize_laplacian(len(self._buses), self._first, self._second, np.ones(len(rows)))

    def set_flows(self, grid: Grid, voltage: ComplexArray, injection_mva: ComplexArray, flow_mva: ComplexArray) -> None:
        """Complete `flow_mva`, of shape (2, branch_count), from the flows of all other branches."""
        buses = self._buses
        if len(buses) == 0:
            return
        shunt = grid.buses.shunt_conductance_pu[buses] - 1j * grid.buses.shunt_susceptance_pu[buses]
        surplus = np.nan_to_num(injection_mva[buses]) - np.abs(voltage[buses]) ** 2 * shunt * grid.base_mva
        surplus -= sum_by_index(self._end_positions, flow_mva[self._sides, self._branches], len(buses))
        potential = self._factor.solve(np.column_stack([surplus.real, surplus.imag])) @ np.array([1, 1j])
        flow_mva[0, self._rows] = potential[self._first] - potential[self._second]
        flow_mva[1, self._rows] = -flow_mva[0, self._rows]


def _get_default(value: _Value | None, default: _Value) -> _Value:
    return default if value is None else value


def sum_by_index(index: IndexArray, values: NDArray[Any], count: int) -> ComplexArray:
    return np.asarray(np.bincount(index, values.real, count) + 1j * np.bincount(index, values.imag, count))


def _assemble_matrix(
    first: NDArray[Any], second: NDArray[Any], blocks: NDArray[Any], diagonal: NDArray[Any]
) -> csc_matrix:
    rows, columns = np.concatenate([first, first, second, second]), np.concatenate([first, second, first, second])
    matrix = csc_matrix((blocks.ravel(), (rows, columns)), shape=(len(diagonal), len(diagonal)))
    return csc_matrix(matrix + diags_array(diagonal))


def compute_branch_admittance(branches: Branches, is_from_closed: BoolArray, is_to_closed: BoolArray) -> ComplexArray:
    """Return y_ff, y_ft, y_tf and y_tt, shape (4, branch_count). A coupler has no series term."""
    is_closed, is_coupler = is_from_closed & is_to_closed, branches.kind == BranchKind.COUPLER
    series = ~is_coupler / (branches.resistance_pu + 1j * branches.reactance_pu + is_coupler)
    tap = branches.ratio * np.exp(1j * np.deg2rad(branches.shift_deg))
    y_ff = (series + branches.from_conductance_pu + 1j * branches.from_susceptance_pu) / branches.ratio**2
    y_tt = series + branches.to_conductance_pu + 1j * branches.to_susceptance_pu
    y_ft, y_tf = -series / np.conj(tap), -series / tap
    # No current flows at an open end, which eliminates that end's voltage from the other end's equation.
    blocks = np.stack([y_ff * is_from_closed, y_ft * is_closed, y_tf * is_closed, y_tt * is_to_closed])
    for block, is_end_closed, other_end in ((0, is_from_closed, y_tt), (3, is_to_closed, y_ff)):
        rows = np.flatnonzero(is_end_closed & ~is_closed & ~is_coupler)
        blocks[block, rows] -= y_ft[rows] * y_tf[rows] / other_end[rows]
    return blocks


def _build_network(grid: Grid, is_from_closed: BoolArray, is_to_closed: BoolArray) -> _Network:
    buses, branches = grid.buses, grid.branches
    from_bus, to_bus = branches.from_bus_index, branches.to_bus_index
    is_closed, is_coupler = is_from_closed & is_to_closed, branches.kind == BranchKind.COUPLER
    is_merged = is_closed & is_coupler
    node_count, bus_node = find_components(len(buses), from_bus[is_merged], to_bus[is_merged])
    island_count, island = find_components(node_count, bus_node[from_bus[is_closed]], bus_node[to_bus[is_closed]])
    order = np.argsort(island, kind="stable")
    bus_node = invert_permutation(order)[bus_node]

    blocks = compute_branch_admittance(branches, is_from_closed, is_to_closed)
    shunt = sum_by_index(bus_node, buses.shunt_conductance_pu + 1j * buses.shunt_susceptance_pu, node_count)
    from_node, to_node = bus_node[from_bus], bus_node[to_bus]
    admittance = _assemble_matrix(from_node, to_node, blocks, shunt)
    island_start = compute_group_starts(island, island_count)
    return _Network(bus_node, island[order], island_start, from_node, to_node, blocks, admittance, is_closed)


def _solve_islands(
    branches: Branches,
    network: _Network,
    power: ComplexArray,
    setpoint: FloatArray,
    slack_node: IndexArray,
    slack_weight: FloatArray,
    start: ComplexArray,
) -> ComplexArray:
    """Return node voltages. An island is solved from `start` or, failing that, from a DC power flow."""
    island_weight = np.bincount(network.node_island, slack_weight)
    slack_share = slack_weight / np.where(island_weight > 0, island_weight, 1)[network.node_island]
    magnitude = np.where(np.isnan(setpoint), np.where(start != 0, np.abs(start), 1.0), setpoint)
    warm_start = magnitude * np.exp(1j * np.angle(start))
    cold_start = None
    voltage = np.zeros(len(power), np.complex128)
    for island in np.flatnonzero(island_weight):
        first_node = network.island_start[island]
        nodes = slice(first_node, network.island_start[island + 1])
        if nodes.stop == first_node + 1:
            voltage[nodes] = warm_start[nodes]
            continue
        problem = (network.admittance[nodes, nodes], power[nodes], setpoint[nodes], slack_share[nodes])
        reference = int(slack_node[island] - first_node)
        solution = _run_newton(*problem, reference, warm_start[nodes], False) if start[nodes].all() else None
        if solution is None:
            if cold_start is None:
                cold_start = magnitude * np.exp(1j * _solve_dc_angles(branches, network, power.real, slack_share))
            solution = _run_newton(*problem, reference, cold_start[nodes], True)
        voltage[nodes] = np.nan if solution is None else solution
    return voltage


def _run_newton(
    admittance: csc_matrix,
    power: ComplexArray,
    setpoint: FloatArray,
    slack_share: FloatArray,
    reference: int,
    start: ComplexArray,
    is_cold: bool,
    is_held: bool = False,
) -> ComplexArray | None:
    """With `is_held`, the nodes with a `slack_share` keep their voltages of `start` instead of sharing the slack."""
    is_slack, is_regulated = slack_share > 0, ~np.isnan(setpoint)
    others = np.flatnonzero(is_slack)
    slack = np.concatenate([[reference], others[others != reference]]).astype(np.int32)
    pv, pq = np.flatnonzero(is_regulated & ~is_slack).astype(np.int32), np.flatnonzero(~is_regulated).astype(np.int32)
    solver = lightsim.NRSing_KLU() if is_held else lightsim.NR_KLU()
    slack = slack[:1] if is_held else slack
    if is_cold:
        solver.set_scaling_policy(lightsim.ScalingPolicyType.MaxVoltageChange)
    iteration_limit = _COLD_ITERATION_LIMIT if is_cold else _WARM_ITERATION_LIMIT
    # Rounding errors in the mismatch grow with the largest admittance.
    tolerance = max(_TOLERANCE_PU, 1e-14 * np.abs(admittance.data).max(initial=0))
    if not solver.compute_pf(admittance, start, power, slack, slack_share, pv, pq, iteration_limit, tolerance):
        return None
    voltage = np.array(solver.get_V())
    return voltage if np.abs(voltage).min() > MIN_VOLTAGE_PU else None


def _solve_dc_angles(branches: Branches, network: _Network, power: FloatArray, slack_share: FloatArray) -> FloatArray:
    rows = np.flatnonzero(network.is_closed & (branches.kind != BranchKind.COUPLER))
    from_node, to_node = network.from_node[rows], network.to_node[rows]
    weight = np.abs(network.branch_admittance[1, rows])
    shift_flow = weight * np.deg2rad(branches.shift_deg[rows])
    injection = power - slack_share * np.bincount(network.node_island, power)[network.node_island]
    injection += np.bincount(from_node, shift_flow, len(power)) - np.bincount(to_node, shift_flow, len(power))
    return solve_linear_flows(from_node, to_node, weight, injection)


def _rotate_to_references(grid: Grid, voltage: ComplexArray, bus_island: IndexArray) -> ComplexArray:
    buses = grid.buses
    order = np.lexsort((buses.id, ~buses.is_slack))
    reference = order[np.unique(bus_island[order], return_index=True)[1]]
    angle = np.deg2rad(buses.angle_deg[reference]) * buses.is_slack[reference] - np.angle(voltage[reference])
    return np.where(voltage == 0, 0, voltage * np.exp(1j * angle)[bus_island])


def _compute_flows(
    grid: Grid, network: _Network, voltage: ComplexArray, injection_mva: ComplexArray
) -> tuple[ComplexArray, ComplexArray]:
    branches = grid.branches
    from_bus, to_bus = branches.from_bus_index, branches.to_bus_index
    # Zeros keep NaN from crossing open branches; it is restored below.
    is_failed, voltage = np.isnan(voltage), np.nan_to_num(voltage)
    y_ff, y_ft, y_tf, y_tt = network.branch_admittance
    from_mva = voltage[from_bus] * np.conj(y_ff * voltage[from_bus] + y_ft * voltage[to_bus]) * grid.base_mva
    to_mva = voltage[to_bus] * np.conj(y_tf * voltage[from_bus] + y_tt * voltage[to_bus]) * grid.base_mva
    flow_mva = np.stack([from_mva, to_mva])
    couplers = CouplerNetwork(grid, np.flatnonzero(network.is_closed & (branches.kind == BranchKind.COUPLER)))
    couplers.set_flows(grid, voltage, injection_mva, flow_mva)
    from_mva, to_mva = flow_mva
    from_mva[is_failed[from_bus] & (network.is_closed | (y_ff != 0))] = np.nan
    to_mva[is_failed[to_bus] & (network.is_closed | (y_tt != 0))] = np.nan
    return from_mva, to_mva
