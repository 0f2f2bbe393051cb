"""Finds the steady state of a case: rebalance each island, solve, and shed load where no solution exists."""

import math
from collections import defaultdict
from dataclasses import dataclass, field, replace
from functools import cached_property, partial

import numpy as np

from gridtwin.arrays import BoolArray, ComplexArray, FloatArray, IndexArray, Int64Array
from gridtwin.contingency import newton
from gridtwin.contingency.case import Case
from gridtwin.contingency.generator_rules import (
    RELEASE_TOLERANCE_PU,
    ReactiveLimits,
    dispatch_units,
    switch_reactive_limits,
)
from gridtwin.contingency.network import TOLERANCE_PU, NodeSolution
from gridtwin.contingency.starts import join_voltages
from gridtwin.contingency.units import compute_reactive_ranges, share_reactive_power
from gridtwin.jit import compile_kernel, compile_leaf_kernel
from gridtwin.model.grid import UNLIMITED_MW
from gridtwin.model.power_flow import solve_power_flow

REACTIVE_TOLERANCE_MVAR = 1.0
REACTIVE_TOLERANCE_FRACTION = 0.01
MAX_REACTIVE_ROUND_COUNT = 8
MAX_BALANCING_ROUND_COUNT = 20
COLLAPSE_RELIEF_FRACTION = 0.3
POCKET_THRESHOLD = 0.4
"""A bus collapses if its last Newton step exceeds this fraction of its island's largest."""
MIN_REACTIVE_RELIEF_FRACTION = 0.02
MAX_RELIEF_COUNT = 3
"""A pocket that still collapses after this many rounds of relief in one step is disconnected."""
MAX_COLLAPSE_ROUND_COUNT = 100
"""An island that has no solution after this many rounds of relief in one step is lost."""


@dataclass
class Relief:
    """What protection did in one step."""

    shed_mw: defaultdict[str, float] = field(default_factory=lambda: defaultdict(float))
    curtailed_mw: float = 0.0
    """Generation removed from collapsing pockets, and from islands that cannot absorb it."""
    has_collapsed: bool = False


@dataclass(frozen=True)
class _Voltages:
    """An AC solution before its flows are computed."""

    nodes: NodeSolution
    is_solved: BoolArray
    """For each island."""
    generator_q_mvar: FloatArray


@dataclass(frozen=True)
class Solution:
    voltage_pu: ComplexArray
    """0 at a de-energized bus, NaN in an island without a solution, and otherwise 1 in DC mode."""
    flow_mva: ComplexArray
    """Shape (2, branch_count)."""
    island_index: IndexArray
    generator_q_mvar: FloatArray
    """Like the limits, it is converted to `VoltageResponse.reference_pu` for a unit with a `voltage_exponent`."""
    excess_q_mvar: FloatArray | float = 0.0
    """For each generator: how far `generator_q_mvar` is outside the limits at its solved output."""

    @cached_property
    def is_energized(self) -> BoolArray:
        return np.asarray(self.magnitude_pu != 0)

    @cached_property
    def magnitude_pu(self) -> FloatArray:
        return np.abs(self.voltage_pu)


def get_branch_ends(case: Case) -> IndexArray:
    return case.network.ends


def compute_reactive_tolerances(case: Case) -> FloatArray:
    """Return how far each generator may pass a reactive limit, in Mvar: a fraction of its larger finite limit."""
    limits_mvar = np.abs(case.generators.min_q_mvar), np.abs(case.generators.max_q_mvar)
    size_mvar = np.maximum(*(np.where(limit_mvar < UNLIMITED_MW, limit_mvar, 0) for limit_mvar in limits_mvar))
    resolution_mvar = 2 * TOLERANCE_PU * case.grid.base_mva
    tolerance_mvar = case.tolerance_scale * np.minimum(REACTIVE_TOLERANCE_FRACTION * size_mvar, REACTIVE_TOLERANCE_MVAR)
    return np.asarray(np.maximum(tolerance_mvar, min(resolution_mvar, REACTIVE_TOLERANCE_MVAR)))


def expand_neighbourhood(case: Case, is_member: BoolArray, radius: int) -> BoolArray:
    """Add the buses that are at most `radius` closed branches away."""
    ends = np.compress(case.is_closed.all(axis=0), get_branch_ends(case), axis=1)
    is_member = is_member.copy()
    for _ in range(radius):
        is_crossing = is_member[ends[0]] != is_member[ends[1]]
        if not is_crossing.any():
            break
        is_member[ends[:, is_crossing]] = True
    return is_member


def solve_case(case: Case) -> Solution:
    """Solve once. Generators share each island's imbalance in proportion to their capacity."""
    network, bus, held_rad = case.network, case.generators.bus_index, case.held_angle_rad
    network.set_topology(case.is_closed)
    # The injections set the angles between an island's external grids, which then hold those angles.
    case.held_angle_rad = np.full(len(bus), np.nan)
    if network.mode == "dc":
        case.loss_mw -= _compute_dc_balancing(case)[1]
        solution, angle_rad = _solve_dc(case)
    else:
        solution = _complete_solution(case, _solve_with_cold_start(case))
        angle_rad = np.angle(case.voltage_pu)
    rows, turn_rad = np.flatnonzero(~np.isnan(held_rad) & case.generators.is_in_service), np.zeros(network.island_count)
    turn_rad[network.bus_island[bus[rows]]] = held_rad[rows] - angle_rad[bus[rows]]
    case.held_angle_rad[rows] = angle_rad[bus[rows]] + turn_rad[network.bus_island[bus[rows]]]
    case.voltage_pu *= np.exp(1j * turn_rad)[network.bus_island]
    return solution


def _find_held_generators(case: Case) -> IndexArray:
    """Return one external grid for each node that has one, in the islands with several such nodes."""
    network, bus = case.network, case.generators.bus_index
    rows = np.flatnonzero(~np.isnan(case.held_angle_rad) & case.generators.is_in_service)
    rows = rows[np.unique(network.structure.bus_node[bus[rows]], return_index=True)[1]]
    island = network.bus_island[bus[rows]]
    return rows[np.bincount(island)[island] > 1].astype(np.int32)


def _compute_withdrawals(case: Case) -> ComplexArray:
    """Return the loads and `loss_mw`, less the offsets of open branches, which the other branches carry instead."""
    network = case.network
    rows = network.open_rows
    end_mva = case.offset_mva[:, rows]
    if case.half_open_mw is not None:
        end_mva -= case.half_open_mw[:, rows] * case.is_closed[:, rows]
    withdrawal_mva = _sum_loads(case) + case.loss_mw if network.mode == "dc" else _sum_loads(case).copy()
    newton.add_by_index(withdrawal_mva, network.ends[:, rows].ravel(), -end_mva.ravel())
    return np.asarray(withdrawal_mva)


def _sum_loads(case: Case) -> ComplexArray:
    """Return what the loads and the passive compensators draw at the version's voltages."""
    if case.response is None:
        return case.load_mva
    return case.load_mva + case.response.compensator_mva + case.response.correction_mva


def _solve_with_cold_start(case: Case) -> _Voltages:
    """Solve from the case's voltages and, where that diverges, from those that the power flow library finds."""
    voltages = _solve_ac(case)
    if not voltages.nodes.is_diverged.any():
        return voltages
    start = solve_power_flow(
        replace(case.grid, generators=case.generators),
        is_from_closed=case.is_closed[0],
        is_to_closed=case.is_closed[1],
        load_p_mw=_sum_loads(case).real,
        load_q_mvar=_sum_loads(case).imag,
        initial_voltage=case.voltage_pu,
    ).voltage_pu
    np.copyto(case.voltage_pu, start, where=voltages.nodes.is_diverged[case.network.bus_island] & (np.abs(start) > 0))
    return _solve_ac(case)


@compile_kernel
def _find_largest_units(island: IndexArray, capacity_mw: FloatArray, island_count: int) -> IndexArray:
    """Like `model.graph.find_group_maxima`, without its sort."""
    rows = np.full(island_count, -1, np.int32)
    for row, index in enumerate(island):
        if rows[index] < 0 or capacity_mw[row] > capacity_mw[rows[index]]:
            rows[index] = row
    return rows[rows >= 0]


@compile_kernel
def _find_first_units(node: IndexArray, node_count: int) -> Int64Array:
    """Return, for each unit, the first one with the same `node`."""
    first = np.empty(node_count, np.int32)
    for row in range(len(node) - 1, -1, -1):
        first[node[row]] = row
    return first[node].astype(np.int64)


def _solve_ac(case: Case) -> _Voltages:
    """Solve from `case.voltage_pu`, and update it and the generators' output in the islands that converge."""
    generators, network, base_mva = case.generators, case.network, float(case.grid.base_mva)
    bus_node, node_bus, island = network.structure.bus_node, network.structure.node_bus, network.bus_island
    has_source, generator_island = _find_islands(case), island.take(generators.bus_index)
    is_source = find_sources(case) & has_source.take(generator_island)
    # In an island whose sources are all at a reactive limit, they regulate again.
    regulator_count = np.bincount(generator_island, is_source & (case.reactive_limit == 0), network.island_count)
    case.reactive_limit[regulator_count.take(generator_island) == 0] = 0
    is_regulating = is_source & (case.reactive_limit == 0)
    q_mvar = generators.q_mvar * (generators.is_in_service & ~is_regulating)
    power, node_island, flags, node_start = newton.gather_nodes(
        bus_node, node_bus, island, has_source, _compute_withdrawals(case), case.voltage_pu, base_mva
    )
    generator_node = bus_node.take(generators.bus_index)
    output_mva, response = generators.p_mw * generators.is_in_service + 1j * q_mvar, case.response
    newton.add_by_index(power, generator_node, output_mva * (1 / base_mva))

    rows = np.flatnonzero(is_regulating)
    node, regulator_island = generator_node.take(rows), generator_island.take(rows)
    capacity_mw = np.clip(get_balancing_capacities(case), 1e-3, 1e5)
    # Where only condensers and compensators regulate, the units at a reactive limit balance P.
    has_supplier = np.bincount(generator_island, is_regulating & case.can_supply_island, network.island_count) > 0
    balancing = np.flatnonzero(is_regulating | (is_source & ~has_supplier.take(generator_island)))
    balancing_node, balancing_island = generator_node.take(balancing), generator_island.take(balancing)
    island_capacity_mw = np.bincount(balancing_island, capacity_mw.take(balancing), network.island_count)
    generator_share = capacity_mw.take(balancing) / island_capacity_mw.take(balancing_island)
    references = node.take(_find_largest_units(regulator_island, capacity_mw.take(rows), network.island_count))
    node_start[node] *= generators.voltage_setpoint_pu.take(rows) / np.abs(node_start.take(node))
    flags[node] |= newton.REGULATED
    held = _find_held_generators(case)
    held_nodes, is_held = generator_node[held], np.bincount(generator_island[held], minlength=network.island_count) > 0
    node_start[held_nodes] = np.abs(node_start[held_nodes]) * np.exp(1j * case.held_angle_rad[held])
    references = references[~is_held[node_island[references]]]
    flags[references] |= newton.REFERENCE
    flags[held_nodes] |= newton.HELD
    problem = newton.Problem(
        power, node_island, flags, balancing_node, generator_share * ~is_held.take(balancing_island)
    )
    compute_changes = None if response is None else partial(response.compute_changes, generators, output_mva)
    result = network.solve_nodes(problem, references, node_start, compute_changes)

    # Each node's first unit stands for it, which keeps the sums by node as short as the units' arrays.
    group = _find_first_units(generator_node, len(node_bus))
    total_mvar = -base_mva * result.mismatch_pu.imag[is_regulating.take(balancing)]
    shares_mvar = share_reactive_power(
        generators, rows, group.take(rows), total_mvar, case.reactive_bias_mvar.take(rows)
    )
    q_mvar[rows] = shares_mvar * ~result.is_diverged.take(regulator_island)
    if response is not None:
        q_mvar[rows] /= response.compute_generator_scales(generators, np.abs(result.voltage_pu).take(bus_node))[rows]
    balancing_mw = -base_mva * result.mismatch_pu.real * ~result.is_diverged.take(balancing_island)
    group = group.take(balancing)
    generators.p_mw[balancing] += balancing_mw * generator_share / np.bincount(group, generator_share).take(group)
    is_solved = has_source & ~result.is_diverged
    newton.scatter_voltages(bus_node, island, is_solved, result.voltage_pu, case.voltage_pu)
    return _Voltages(result, is_solved, q_mvar)


def _complete_solution(case: Case, voltages: _Voltages) -> Solution:
    network, nodes = case.network, voltages.nodes
    voltage = nodes.voltage_pu.take(network.structure.bus_node)
    generators, injection_mva = case.generators, -_compute_withdrawals(case)
    generation_mva = generators.p_mw * generators.is_in_service + 1j * voltages.generator_q_mvar
    newton.add_by_index(injection_mva, generators.bus_index, generation_mva)
    if case.response is not None:
        injection_mva -= case.response.compute_changes(generators, generation_mva, np.abs(voltage))
    np.copyto(injection_mva, 0, where=(~voltages.is_solved).take(network.bus_island))
    flow_mva = network.compute_flows(nodes.voltage_pu, voltage, injection_mva)
    if nodes.is_diverged.any():
        is_failed = nodes.is_diverged[network.bus_island]
        voltage[is_failed] = flow_mva[is_failed[network.ends] & case.is_closed] = np.nan
    q_mvar = voltages.generator_q_mvar
    excess_mvar = np.abs(q_mvar - np.clip(q_mvar, generators.min_q_mvar, generators.max_q_mvar))
    return Solution(voltage, flow_mva, network.bus_island, q_mvar, excess_mvar)


def find_equilibrium(
    case: Case, previous: Solution, relief: Relief, base_voltage_pu: ComplexArray, allow_cold_start: bool
) -> Solution:
    """Solve `case` within generator limits, changing it as protection would. Adds those changes to `relief`.

    Newton's method can diverge from a start close to a collapse although a solution exists, so only divergence from
    the magnitudes of `base_voltage_pu` counts as a collapse. Its angles are not used: they drift across a large grid
    by over a radian, and undoing that would look like a collapse of half the grid.
    """
    _rebalance_islands(case, previous, relief)
    if case.network.mode == "dc":
        return _solve_dc(case)[0]
    if allow_cold_start:
        is_held = np.zeros(len(case.load_mva), np.bool_)
        is_held[case.generators.bus_index[~np.isnan(case.held_angle_rad) & case.generators.is_in_service]] = True
        known = np.where(previous.is_energized, case.voltage_pu, np.nan)
        start = join_voltages(case.grid, case.network.is_conducting, known, previous.island_index, is_held)
        np.copyto(case.voltage_pu, start, where=~np.isnan(start))
    network, is_included = case.network, ~np.isnan(previous.magnitude_pu)
    relief_count, is_restarted = np.zeros(len(is_included), np.int32), np.zeros_like(is_included)
    reactive_round_count = collapse_round_count = balancing_round_count = 0
    may_release = allow_cold_start
    voltages = _solve_with_cold_start(case) if allow_cold_start else _solve_ac(case)
    while True:
        is_diverged = voltages.nodes.is_diverged
        is_collapsed = (
            is_included & is_diverged.take(network.bus_island) if is_diverged.any() else np.zeros_like(is_included)
        )
        if not is_collapsed.any():
            reactive_round_count += 1
            if reactive_round_count > MAX_REACTIVE_ROUND_COUNT or not _limit_reactive(case, voltages):
                reactive_round_count, collapse_round_count = 0, collapse_round_count + 1
                if collapse_round_count > MAX_COLLAPSE_ROUND_COUNT or not _relieve_reactive(case, voltages, relief):
                    previous, balancing_round_count = _complete_solution(case, voltages), balancing_round_count + 1
                    if balancing_round_count > MAX_BALANCING_ROUND_COUNT or not _limit_outputs(case, previous):
                        return previous
                _rebalance_islands(case, previous, relief)
        elif (is_collapsed & ~is_restarted).any():
            scale = np.abs(base_voltage_pu / case.voltage_pu)
            np.multiply(case.voltage_pu, scale, out=case.voltage_pu, where=is_collapsed)
        elif may_release and _release_pockets(case, is_collapsed, voltages):
            may_release = False
        else:
            reactive_round_count, collapse_round_count = 0, collapse_round_count + 1
            if collapse_round_count > MAX_COLLAPSE_ROUND_COUNT:
                case.generators.is_in_service[is_collapsed[case.generators.bus_index]] = False
            else:
                divergence = voltages.nodes.divergence[network.structure.bus_node]
                _relieve_collapse(case, is_collapsed, divergence, relief_count, relief)
            _rebalance_islands(case, previous, relief)
        is_restarted = is_collapsed
        voltages = _solve_ac(case)


def _limit_outputs(case: Case, solution: Solution) -> bool:
    """Clip the outputs that the response to the solved voltages took beyond a limit. Return whether there are any."""
    if case.response is None:
        return False
    generators, island = case.generators, solution.island_index[case.generators.bus_index]
    is_running = generators.is_in_service & (solution.magnitude_pu[generators.bus_index] > 0)
    is_minimum_feasible = np.bincount(island, np.where(is_running, generators.p_mw - generators.min_p_mw, 0)) > 0
    minimum_mw = np.where(is_minimum_feasible[island], generators.min_p_mw, -np.inf)
    limited_mw = np.clip(generators.p_mw, minimum_mw, generators.max_p_mw)
    is_limited = is_running & (np.abs(limited_mw - generators.p_mw) > TOLERANCE_PU * case.grid.base_mva)
    generators.p_mw[is_limited] = limited_mw[is_limited]
    return bool(is_limited.any())


def shed_load(case: Case, is_shed: BoolArray, fraction: FloatArray | float) -> float:
    """Remove `fraction`, a number or one for each island, of the selected buses' load. Return its total in MW."""
    rows = np.flatnonzero(is_shed & (case.load_mva.real > 0))
    bus_fraction = fraction if isinstance(fraction, float) else fraction[case.network.bus_island[rows]]
    shed_mw = float((case.load_mva.real[rows] * bus_fraction).sum())
    case.scale_loads(rows, 1 - bus_fraction)
    return shed_mw


def find_sources(case: Case) -> BoolArray:
    """Return the generators that regulate voltage, including those now at a reactive limit."""
    return case.generators.is_in_service & ~np.isnan(case.generators.voltage_setpoint_pu)


def _find_islands(case: Case) -> BoolArray:
    """Update the network's islands, and return whether each has a generator that can supply it."""
    network = case.network
    network.set_topology(case.is_closed)
    is_supplier = find_sources(case) & case.can_supply_island
    return np.bincount(network.bus_island[case.generators.bus_index], is_supplier, network.island_count) > 0


def get_balancing_capacities(case: Case) -> FloatArray:
    """Return the weights by which generators share an imbalance. A DC line keeps its power.

    An external grid holds the frequency, so the other generators of its island keep their output too.
    """
    generators, island = case.generators, case.network.bus_island[case.generators.bus_index]
    is_external = ~np.isnan(case.held_angle_rad) & generators.is_in_service
    is_fixed = (generators.dc_line_number > 0) | (~is_external & (np.bincount(island, is_external) > 0).take(island))
    return np.where(is_fixed, 0, np.maximum(generators.max_p_mw, 0))


@compile_leaf_kernel
def _add_demand(
    island: IndexArray, load_mva: ComplexArray, shunt_mw: FloatArray, magnitude_pu: FloatArray, total_mw: FloatArray
) -> None:
    """Add each island's loads and shunts to `total_mw`. A shunt without a voltage counts as 0."""
    current, sum_mw = 0, 0.0
    for bus in range(len(island)):
        if island[bus] != current:
            total_mw[current], current, sum_mw = total_mw[current] + sum_mw, island[bus], 0.0
        drawn_mw = shunt_mw[bus] * magnitude_pu[bus] ** 2
        sum_mw += load_mva[bus].real + (0.0 if math.isnan(drawn_mw) else drawn_mw)
    total_mw[current] += sum_mw


@compile_leaf_kernel
def _add_losses(
    island: IndexArray, from_bus: IndexArray, is_conducting: BoolArray, flow_mva: ComplexArray, total_mw: FloatArray
) -> None:
    for branch in range(len(from_bus)):
        loss_mw = flow_mva[0, branch].real + flow_mva[1, branch].real
        if is_conducting[branch] and not math.isnan(loss_mw):
            total_mw[np.uint32(island[np.uint32(from_bus[branch])])] += loss_mw


def _rebalance_islands(case: Case, previous: Solution, relief: Relief) -> None:
    """Match generation to load plus the last known losses, within limits; shed a deficit, and curtail a surplus.

    A DC line stops as a whole if a terminal is lost or de-energized, or if its island cannot balance with it.
    """
    generators, network = case.generators, case.network
    has_source = _find_islands(case)
    island, island_count = network.bus_island, network.island_count
    generator_island = island.take(generators.bus_index)
    is_stopped = ~generators.is_in_service | ~has_source.take(generator_island)
    stopped_lines = generators.dc_line_number[is_stopped & (generators.p_mw != 0) & (generators.dc_line_number > 0)]
    is_stopped = (generators.dc_line_number[:, None] == stopped_lines).any(axis=1)
    if (is_stopped & generators.is_in_service).any():
        generators.is_in_service[is_stopped] = False
        return _rebalance_islands(case, previous, relief)
    demand_mw = np.zeros(island_count)
    shunt_mw = case.grid.buses.shunt_conductance_pu * case.grid.base_mva
    withdrawal_mva = _compute_withdrawals(case)
    change_mva: ComplexArray | float = 0.0
    if case.response is not None and network.mode == "ac":
        output_mva = (generators.p_mw * generators.is_in_service).astype(np.complex128)
        change_mva = case.response.compute_changes(generators, output_mva, previous.magnitude_pu)
        withdrawal_mva += change_mva
    _add_demand(island, withdrawal_mva, shunt_mw, previous.magnitude_pu, demand_mw)
    _add_losses(island, network.ends[0], network.is_conducting, previous.flow_mva, demand_mw)
    if network.mode == "ac":  # In DC mode, the withdrawals have the losses of branches that are open at one end.
        rows = np.flatnonzero(case.is_closed[0] != case.is_closed[1])
        closed_bus = np.where(case.is_closed[0, rows], *network.ends[:, rows])
        # A branch that has only just opened still has its earlier flow.
        loss_mw = np.nan_to_num(previous.flow_mva[:, rows].real.sum(axis=0))
        was_open = (np.abs(previous.flow_mva[:, rows]) < TOLERANCE_PU * case.grid.base_mva).any(axis=0)
        demand_mw += np.bincount(island[closed_bus], loss_mw * was_open, island_count)
    is_running = generators.is_in_service & has_source.take(generator_island)
    lowest_mw = np.bincount(generator_island, generators.min_p_mw * is_running, island_count)
    # Units go below their minimum output, down to 0, only in an island that has no other way to balance.
    is_terminal, capacity_mw = generators.dc_line_number > 0, get_balancing_capacities(case)
    is_released = (lowest_mw > demand_mw)[generator_island] & ~is_terminal
    minimum_mw = np.where(is_released, np.minimum(generators.min_p_mw, 0), generators.min_p_mw)
    initial_mw = generators.p_mw.copy()
    deficit_mw = dispatch_units(
        generator_island, is_running, capacity_mw, minimum_mw, generators.max_p_mw, demand_mw, generators.p_mw
    )
    deficit_mw *= np.bincount(generator_island, is_running, island_count) > 0
    below_minimum_mw = np.maximum(np.minimum(initial_mw, generators.min_p_mw) - generators.p_mw, 0)
    relief.curtailed_mw += float(below_minimum_mw[is_running].sum())
    if (deficit_mw > 1e-3).any():
        deficit_mw -= _shed_consuming_units(case, deficit_mw, relief)
    case.update_reactive_limits()
    if not (np.abs(deficit_mw) > 1e-3).any():
        return None
    consumption_mw = np.bincount(island, np.maximum((case.load_mva + change_mva).real, 0) * (case.load_mva.real > 0))
    production_mw = np.bincount(island, np.maximum(-case.load_mva.real, 0))
    unbalanced_mw = deficit_mw - np.clip(deficit_mw, -production_mw - 1e-3, consumption_mw + 1e-3)
    is_stopped = is_running & is_terminal & (unbalanced_mw[generator_island] * generators.p_mw < 0)
    if is_stopped.any():
        generators.is_in_service[is_stopped] = False
        return _rebalance_islands(case, previous, relief)
    if (deficit_mw > 1e-3).any():
        fraction = np.clip(deficit_mw / np.maximum(consumption_mw, 1e-9), 0, 1)
        relief.shed_mw["generation_deficit"] += shed_load(case, (deficit_mw > 1e-3).take(island), fraction)
    if (deficit_mw < -1e-3).any():
        curtailed = np.clip(-deficit_mw / np.maximum(production_mw, 1e-9), 0, 1) * (deficit_mw < -1e-3)
        is_producing = case.load_mva.real < 0
        case.scale_loads(is_producing, 1 - curtailed[island[is_producing]])
        relief.curtailed_mw += float((curtailed * production_mw).sum())
    return None


def _shed_consuming_units(case: Case, deficit_mw: FloatArray, relief: Relief) -> FloatArray:
    """Reduce pumps and dispatchable loads before any other load. Return the reduction in each island."""
    island, consumed_mw = case.network.bus_island[case.generators.bus_index], case.compute_unit_consumption()
    total_mw = np.bincount(island, consumed_mw, len(deficit_mw))
    shed_mw = np.clip(deficit_mw, 0, total_mw) * (total_mw > 1e-3)
    case.generators.p_mw[:] += consumed_mw * (shed_mw / np.maximum(total_mw, 1e-9))[island]
    np.maximum(case.generators.max_p_mw, case.generators.p_mw, out=case.generators.max_p_mw, where=consumed_mw > 0)
    relief.shed_mw["generation_deficit"] += float(shed_mw.sum())
    return np.asarray(shed_mw)


def create_reactive_limits(case: Case) -> ReactiveLimits:
    generators, structure = case.generators, case.network.structure
    midpoint_mvar, range_mvar = compute_reactive_ranges(generators)
    return ReactiveLimits(
        _find_first_units(structure.bus_node.take(generators.bus_index), len(structure.node_bus)),
        case.network.bus_island.take(generators.bus_index),
        generators.min_q_mvar,
        generators.max_q_mvar,
        midpoint_mvar + case.reactive_bias_mvar,
        range_mvar,
        compute_reactive_tolerances(case),
        generators.voltage_setpoint_pu,
        case.tolerance_scale * RELEASE_TOLERANCE_PU,
        generators.max_p_mw,
    )


def _limit_reactive(case: Case, voltages: _Voltages) -> bool:
    """Return whether any generator reached or left a reactive limit."""
    limits, generators = create_reactive_limits(case), case.generators
    return switch_reactive_limits(
        limits,
        case.network.island_count,
        find_sources(case) & ~voltages.nodes.is_diverged.take(limits.island),
        voltages.generator_q_mvar,
        np.abs(case.voltage_pu.take(generators.bus_index)),
        case.reactive_limit,
        case.release_count,
        generators.q_mvar,
    )


def _relieve_reactive(case: Case, voltages: _Voltages, relief: Relief) -> bool:
    """Shed load in each island whose last regulator exceeds its upper reactive limit. Return whether any was shed."""
    generators, island, island_count = case.generators, case.network.bus_island, case.network.island_count
    generator_island = island[generators.bus_index]
    is_source = find_sources(case) & voltages.is_solved[generator_island]
    output_mvar = np.bincount(generator_island, voltages.generator_q_mvar * is_source, island_count)
    limit_mvar = np.bincount(generator_island, np.where(is_source, generators.max_q_mvar, 0), island_count)
    if not (output_mvar > limit_mvar).any():
        return False
    tolerance_mvar = np.zeros(island_count)
    np.maximum.at(tolerance_mvar, generator_island, compute_reactive_tolerances(case) * is_source)
    is_short = output_mvar > limit_mvar + tolerance_mvar
    is_shed = is_short[island] & (case.load_mva.real > TOLERANCE_PU * case.grid.base_mva)
    if not is_shed.any():
        return False
    demand_mvar = np.maximum(np.bincount(island, np.maximum(case.load_mva.imag, 0) * is_shed), output_mvar)
    fraction = (output_mvar - limit_mvar) / np.maximum(demand_mvar, 1e-9)
    fraction = np.clip(fraction, MIN_REACTIVE_RELIEF_FRACTION, COLLAPSE_RELIEF_FRACTION)
    relief.has_collapsed = True
    relief.shed_mw["voltage_collapse"] += shed_load(case, is_shed, fraction)
    return True


def _find_pockets(case: Case, is_collapsed: BoolArray, divergence: FloatArray) -> tuple[BoolArray, BoolArray]:
    """Return the buses that collapse, and the worst of each island.

    Close to a collapse, Newton's step is the Jacobian's singular vector, so the pocket is where that step is large.
    """
    island, peak = case.network.bus_island, np.zeros(case.network.island_count)
    np.maximum.at(peak, island, divergence)
    return is_collapsed & (divergence >= POCKET_THRESHOLD * peak[island]), is_collapsed & (divergence == peak[island])


def _release_pockets(case: Case, is_collapsed: BoolArray, voltages: _Voltages) -> bool:
    """Let the pockets' generators regulate again, since one may be at the wrong limit now. Return whether any does."""
    divergence = voltages.nodes.divergence[case.network.structure.bus_node]
    is_released = _find_pockets(case, is_collapsed, divergence)[0][case.generators.bus_index] & (
        case.reactive_limit != 0
    )
    case.reactive_limit[is_released] = 0
    return bool(is_released.any())


def _relieve_collapse(
    case: Case, is_collapsed: BoolArray, divergence: FloatArray, relief_count: IndexArray, relief: Relief
) -> None:
    """In each island without a solution, reduce the exchange between the collapsing pocket and the rest.

    A pocket that imports sheds load, one that exports curtails generation, and one that keeps collapsing is lost.
    """
    generators, island, island_count = case.generators, case.network.bus_island, case.network.island_count
    bus, (is_pocket, is_worst) = generators.bus_index, _find_pockets(case, is_collapsed, divergence)
    is_exhausted = is_worst & (relief_count >= MAX_RELIEF_COUNT)
    is_lost = is_pocket & np.isin(island, island[is_exhausted])
    ends = get_branch_ends(case)
    case.is_closed[:, is_lost[ends[0]] != is_lost[ends[1]]] = False
    generators.is_in_service[is_lost[bus]] = False

    relief.has_collapsed = True
    is_pocket &= ~is_lost
    relief_count += is_pocket
    case.reactive_limit[is_pocket[bus]] = 0
    is_running = generators.is_in_service & is_pocket[bus]
    export_mw = np.bincount(island[bus], generators.p_mw * is_running, island_count)
    export_mw = export_mw - np.bincount(island[is_pocket], case.load_mva.real[is_pocket], island_count)
    is_exporting = is_pocket & (export_mw > 0)[island]
    relief.shed_mw["voltage_collapse"] += shed_load(case, is_pocket & ~is_exporting, COLLAPSE_RELIEF_FRACTION)
    rows = np.flatnonzero(is_running & is_exporting[bus] & (generators.p_mw > 0))
    is_producing = is_exporting & (case.load_mva.real < 0)
    production_mw = generators.p_mw[rows].sum() - case.load_mva.real[is_producing].sum()
    relief.curtailed_mw += float(COLLAPSE_RELIEF_FRACTION * production_mw)
    case.scale_loads(is_producing, 1 - COLLAPSE_RELIEF_FRACTION)
    generators.max_p_mw[rows] = generators.p_mw[rows] = generators.p_mw[rows] * (1 - COLLAPSE_RELIEF_FRACTION)
    generators.min_p_mw[rows] = np.minimum(generators.min_p_mw[rows], generators.p_mw[rows])


def _compute_dc_balancing(case: Case) -> tuple[FloatArray, FloatArray]:
    """Return each bus's injection, and the change by which its generators balance the island."""
    generators, bus_count = case.generators, len(case.load_mva)
    island = case.network.bus_island
    bus = generators.bus_index
    generation_mw = np.bincount(bus, generators.p_mw * generators.is_in_service, bus_count)
    injection_mw = generation_mw - _compute_withdrawals(case).real
    injection_mw -= case.grid.buses.shunt_conductance_pu * case.grid.base_mva
    weight = np.maximum(get_balancing_capacities(case), 1e-3) * find_sources(case)
    island_weight = np.maximum(np.bincount(island[bus], weight, case.network.island_count), 1e-12)
    change_mw = -weight * (np.bincount(island, injection_mw) / island_weight)[island[bus]]
    return injection_mw, np.bincount(bus, change_mw, bus_count).astype(np.float64, copy=False)


def _solve_dc(case: Case) -> tuple[Solution, FloatArray]:
    """Return the solution and the buses' angles in radians."""
    is_energized = _find_islands(case).take(case.network.bus_island)
    generators, island, bus = case.generators, case.network.bus_island, case.generators.bus_index
    injection_mw = np.add(*_compute_dc_balancing(case)) * is_energized
    held = _find_held_generators(case)
    flows, angle_rad = case.network.solve_linear_flows(injection_mw, is_energized, bus[held], case.held_angle_rad[held])
    return Solution(is_energized.astype(np.complex128), flows, island, generators.q_mvar), angle_rad
