"""Finds the steady state of a case: rebalance each island, solve, and shed load where no solution exists."""

import math
from collections import defaultdict
from dataclasses import dataclass, field, replace
from functools import cached_property

import numpy as np

from gridtwin.arrays import BoolArray, ComplexArray, FloatArray, IndexArray
from gridtwin.jit import compile_leaf_kernel
from gridtwin.model.graph import find_group_maxima
from gridtwin.model.power_flow import solve_power_flow
from gridtwin.whatif import newton
from gridtwin.whatif.case import Case
from gridtwin.whatif.network import NodeSolution

REACTIVE_TOLERANCE_MVAR = 1.0
RELEASE_TOLERANCE_PU = 0.002
RELEASE_BACKOFF = 8.0
"""Each release of a generator multiplies its tolerance by this, so that it cannot alternate between limits forever."""
MAX_REACTIVE_ROUND_COUNT = 8
COLLAPSE_RELIEF_FRACTION = 0.3
POCKET_THRESHOLD = 0.4
"""A bus collapses if its last Newton step exceeds this fraction of its island's largest."""
MAX_RELIEF_COUNT = 3
"""A pocket that still collapses after this many rounds of relief in one step is disconnected."""
MAX_COLLAPSE_ROUND_COUNT = 100
"""An island that has no solution after this many rounds of relief in one step is lost."""


@dataclass
class Relief:
    """What protection did in one step."""

    shed_mw: defaultdict[str, float] = field(default_factory=lambda: defaultdict(float))
    curtailed_mw: float = 0.0
    """Generation removed from collapsing pockets."""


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

    @cached_property
    def is_energized(self) -> BoolArray:
        return np.asarray(self.magnitude_pu != 0)

    @cached_property
    def magnitude_pu(self) -> FloatArray:
        return np.abs(self.voltage_pu)


def get_branch_ends(case: Case) -> IndexArray:
    return case.network.ends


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
    case.network.set_topology(case.is_closed)
    return _solve_dc(case) if case.network.mode == "dc" else _complete_solution(case, _solve_with_cold_start(case))


def _solve_with_cold_start(case: Case) -> _Voltages:
    """Solve from the case's voltages and, where that diverges, from those that the power flow library finds."""
    voltages = _solve_ac(case)
    if not voltages.nodes.is_diverged.any():
        return voltages
    start = solve_power_flow(
        replace(case.grid, generators=case.generators),
        is_from_closed=case.is_closed[0],
        is_to_closed=case.is_closed[1],
        load_p_mw=case.load_mva.real,
        load_q_mvar=case.load_mva.imag,
        initial_voltage=case.voltage_pu,
    ).voltage_pu
    np.copyto(case.voltage_pu, start, where=voltages.nodes.is_diverged[case.network.bus_island] & (np.abs(start) > 0))
    return _solve_ac(case)


def _solve_ac(case: Case) -> _Voltages:
    """Solve from `case.voltage_pu`, and update it and the generators' output in the islands that converge."""
    generators, network, base_mva = case.generators, case.network, float(case.grid.base_mva)
    bus_node, node_bus, island = network.structure.bus_node, network.structure.node_bus, network.bus_island
    is_source, generator_island = _find_sources(case), island.take(generators.bus_index)
    has_source = np.bincount(generator_island, is_source, network.island_count) > 0
    # In an island whose sources are all at a reactive limit, they regulate again.
    regulator_count = np.bincount(generator_island, is_source & (case.reactive_limit == 0), network.island_count)
    case.reactive_limit[regulator_count.take(generator_island) == 0] = 0
    is_regulating = is_source & (case.reactive_limit == 0)
    q_mvar = generators.q_mvar * (generators.is_in_service & ~is_regulating)
    power, node_island, flags, node_start = newton.gather_nodes(
        bus_node, node_bus, island, has_source, case.load_mva, case.voltage_pu, base_mva
    )
    generator_node = bus_node.take(generators.bus_index)
    np.add.at(power, generator_node, (generators.p_mw * generators.is_in_service + 1j * q_mvar) * (1 / base_mva))

    rows = np.flatnonzero(is_regulating)
    node, regulator_island = generator_node.take(rows), generator_island.take(rows)
    capacity_mw = np.clip(generators.max_p_mw.take(rows), 1e-3, 1e5)
    island_capacity_mw = np.bincount(regulator_island, capacity_mw, network.island_count)
    generator_share = capacity_mw / island_capacity_mw.take(regulator_island)
    share = np.bincount(node, generator_share, len(node_bus)).astype(np.float64, copy=False)
    references = node.take(find_group_maxima(regulator_island, capacity_mw))
    node_start[node] *= generators.voltage_setpoint_pu.take(rows) / np.abs(node_start.take(node))
    flags[node] |= newton.REGULATED
    regulated_nodes = np.flatnonzero(flags > newton.ENERGIZED).astype(np.int32)
    flags[references] |= newton.REFERENCE
    problem = newton.Problem(power, share, node_island, flags, regulated_nodes)
    result = network.solve_nodes(problem, references, node_start)

    # A node's generators share its P in proportion to capacity, and its Q in proportion to their reactive ranges.
    balancing_mva = -base_mva * result.mismatch_pu.take(node) * ~result.is_diverged.take(regulator_island)
    range_mvar = np.clip((generators.max_q_mvar - generators.min_q_mvar).take(rows), 1e-3, 1e5)
    q_mvar[rows] = balancing_mva.imag * range_mvar / np.bincount(node, range_mvar).take(node)
    generators.p_mw[rows] += balancing_mva.real * generator_share / share.take(node)
    is_solved = has_source & ~result.is_diverged
    newton.scatter_voltages(bus_node, island, is_solved, result.voltage_pu, case.voltage_pu)
    return _Voltages(result, is_solved, q_mvar)


def _complete_solution(case: Case, voltages: _Voltages) -> Solution:
    network, nodes = case.network, voltages.nodes
    voltage = nodes.voltage_pu.take(network.structure.bus_node)
    generators, injection_mva = case.generators, -case.load_mva
    generation_mva = generators.p_mw * generators.is_in_service + 1j * voltages.generator_q_mvar
    np.add.at(injection_mva, generators.bus_index, generation_mva)
    injection_mva[(~voltages.is_solved).take(network.bus_island)] = 0
    flow_mva = network.compute_flows(nodes.voltage_pu, voltage, injection_mva)
    if nodes.is_diverged.any():
        is_failed = nodes.is_diverged[network.bus_island]
        voltage[is_failed] = flow_mva[is_failed[network.ends] & case.is_closed] = np.nan
    return Solution(voltage, flow_mva, network.bus_island, voltages.generator_q_mvar)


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
        return _solve_dc(case)
    network, is_included = case.network, ~np.isnan(previous.magnitude_pu)
    relief_count, is_restarted = np.zeros(len(is_included), np.int32), np.zeros_like(is_included)
    reactive_round_count = collapse_round_count = 0
    voltages = _solve_with_cold_start(case) if allow_cold_start else _solve_ac(case)
    while True:
        is_collapsed = voltages.nodes.is_diverged.take(network.bus_island) & is_included
        if not is_collapsed.any():
            reactive_round_count += 1
            if reactive_round_count > MAX_REACTIVE_ROUND_COUNT or not _limit_reactive(case, voltages):
                return _complete_solution(case, voltages)
        elif (is_collapsed & ~is_restarted).any():
            scale = np.abs(base_voltage_pu / case.voltage_pu)
            np.multiply(case.voltage_pu, scale, out=case.voltage_pu, where=is_collapsed)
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


def shed_load(case: Case, is_shed: BoolArray, fraction: FloatArray | float) -> float:
    """Remove `fraction`, a number or one for each island, of the selected buses' load. Return its total in MW."""
    rows = np.flatnonzero(is_shed & (case.load_mva.real > 0))
    shed_mva = case.load_mva[rows] * (
        fraction if isinstance(fraction, float) else fraction[case.network.bus_island[rows]]
    )
    case.load_mva[rows] -= shed_mva
    return float(shed_mva.real.sum())


def _find_sources(case: Case) -> BoolArray:
    """Return the generators that can hold an island's voltage, including those now at a reactive limit."""
    return case.generators.is_in_service & ~np.isnan(case.generators.voltage_setpoint_pu)


def _find_islands(case: Case) -> BoolArray:
    """Update the network's islands, and return whether each has a generator that can hold its voltage."""
    network = case.network
    network.set_topology(case.is_closed)
    return np.bincount(network.bus_island[case.generators.bus_index], _find_sources(case), network.island_count) > 0


@compile_leaf_kernel
def _add_demand(
    island: IndexArray, load_mva: ComplexArray, shunt_mw: FloatArray, magnitude_pu: FloatArray, total_mw: FloatArray
) -> None:
    """Add each island's loads and shunts to `total_mw`. A shunt without a voltage counts as 0."""
    for bus in range(len(island)):
        drawn_mw = shunt_mw[bus] * magnitude_pu[bus] ** 2
        total_mw[np.uint32(island[bus])] += load_mva[bus].real + (0.0 if math.isnan(drawn_mw) else drawn_mw)


@compile_leaf_kernel
def _add_losses(
    island: IndexArray, from_bus: IndexArray, is_conducting: BoolArray, flow_mva: ComplexArray, total_mw: FloatArray
) -> None:
    for branch in range(len(from_bus)):
        loss_mw = flow_mva[0, branch].real + flow_mva[1, branch].real
        if is_conducting[branch] and not math.isnan(loss_mw):
            total_mw[np.uint32(island[np.uint32(from_bus[branch])])] += loss_mw


def _rebalance_islands(case: Case, previous: Solution, relief: Relief) -> None:
    """Match generation to load plus the last known losses, within limits; shed a deficit, and curtail a surplus."""
    generators, network = case.generators, case.network
    has_source = _find_islands(case)
    island, island_count = network.bus_island, network.island_count
    generator_island = island.take(generators.bus_index)
    demand_mw = np.zeros(island_count)
    shunt_mw = case.grid.buses.shunt_conductance_pu * case.grid.base_mva
    _add_demand(island, case.load_mva, shunt_mw, previous.magnitude_pu, demand_mw)
    _add_losses(island, network.ends[0], network.is_conducting, previous.flow_mva, demand_mw)
    is_running = generators.is_in_service & has_source.take(generator_island)
    lowest_mw = np.bincount(generator_island, generators.min_p_mw * is_running, island_count)
    # Units go below their minimum output, down to 0, only in an island that has no other way to balance.
    minimum_mw = np.where(
        (lowest_mw > demand_mw)[generator_island], np.minimum(generators.min_p_mw, 0), generators.min_p_mw
    )
    for _ in range(20):
        deficit_mw = demand_mw - np.bincount(generator_island, generators.p_mw * is_running, island_count)
        is_raising = deficit_mw[generator_island] > 0
        has_room = np.where(is_raising, generators.p_mw < generators.max_p_mw, generators.p_mw > minimum_mw)
        weight = generators.max_p_mw * (is_running & has_room)
        island_weight = np.bincount(generator_island, weight, island_count)
        change_mw = weight * (deficit_mw / np.maximum(island_weight, 1e-12))[generator_island]
        if np.abs(change_mw).max(initial=0) < 1e-6:
            break
        generators.p_mw[:] = np.clip(generators.p_mw + change_mw, minimum_mw, generators.max_p_mw)
    deficit_mw = demand_mw - np.bincount(generator_island, generators.p_mw * is_running, island_count)
    deficit_mw *= np.bincount(generator_island, is_running, island_count) > 0
    if (deficit_mw > 1e-3).any():
        consumption_mw = np.bincount(island, np.maximum(case.load_mva.real, 0))
        fraction = np.clip(deficit_mw / np.maximum(consumption_mw, 1e-9), 0, 1)
        relief.shed_mw["generation_deficit"] += shed_load(case, (deficit_mw > 1e-3).take(island), fraction)
    if (deficit_mw < -1e-3).any():
        production_mw = np.bincount(island, np.maximum(-case.load_mva.real, 0))
        curtailed = np.clip(-deficit_mw / np.maximum(production_mw, 1e-9), 0, 1) * (deficit_mw < -1e-3)
        case.load_mva *= 1 - curtailed[island] * (case.load_mva.real < 0)


def _limit_reactive(case: Case, voltages: _Voltages) -> bool:
    """Fix generators at a reactive limit that they passed, and release those whose voltage has passed its setpoint.

    Return whether any changed. Each island keeps one regulator.
    """
    generators, limit = case.generators, case.reactive_limit
    limited_mvar = np.clip(voltages.generator_q_mvar, generators.min_q_mvar, generators.max_q_mvar)
    excess_mvar = voltages.generator_q_mvar - limited_mvar
    island, voltage_pu = case.network.bus_island[generators.bus_index], np.abs(case.voltage_pu[generators.bus_index])
    is_source = _find_sources(case) & ~voltages.nodes.is_diverged[island]
    tolerance_pu = RELEASE_TOLERANCE_PU * RELEASE_BACKOFF**case.release_count
    is_released = is_source & (limit * (voltage_pu - generators.voltage_setpoint_pu) > tolerance_pu)
    case.release_count += is_released
    is_regulating = is_source & (limit == 0)
    is_limited = is_regulating & (np.abs(excess_mvar) > REACTIVE_TOLERANCE_MVAR)
    keeps_regulator = np.bincount(island, is_released | (is_regulating & ~is_limited)) > 0
    for index in set(island[is_limited & ~keeps_regulator[island]].tolist()):
        is_limited[np.argmax(np.where(is_limited & (island == index), generators.max_p_mw, -np.inf))] = False
    generators.q_mvar[is_limited] = limited_mvar[is_limited]
    limit[is_limited], limit[is_released] = np.sign(excess_mvar[is_limited]), 0
    return bool((is_limited | is_released).any())


def _relieve_collapse(
    case: Case, is_collapsed: BoolArray, divergence: FloatArray, relief_count: IndexArray, relief: Relief
) -> None:
    """In each island without a solution, reduce the exchange between the collapsing pocket and the rest.

    Close to a collapse, Newton's step is the Jacobian's singular vector, so the pocket is where that step is large. A
    pocket that imports sheds load, one that exports curtails generation, and one that keeps collapsing is lost.
    """
    generators, island, island_count = case.generators, case.network.bus_island, case.network.island_count
    bus, peak = generators.bus_index, np.zeros(island_count)
    np.maximum.at(peak, island, divergence)
    is_pocket = is_collapsed & (divergence >= POCKET_THRESHOLD * peak[island])
    is_exhausted = is_pocket & (divergence == peak[island]) & (relief_count >= MAX_RELIEF_COUNT)
    is_lost = is_pocket & np.isin(island, island[is_exhausted])
    ends = get_branch_ends(case)
    case.is_closed[:, is_lost[ends[0]] != is_lost[ends[1]]] = False
    generators.is_in_service[is_lost[bus]] = False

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
    case.load_mva[is_producing] *= 1 - COLLAPSE_RELIEF_FRACTION
    generators.max_p_mw[rows] = generators.p_mw[rows] = generators.p_mw[rows] * (1 - COLLAPSE_RELIEF_FRACTION)
    generators.min_p_mw[rows] = np.minimum(generators.min_p_mw[rows], generators.p_mw[rows])


def _solve_dc(case: Case) -> Solution:
    generators, bus_count = case.generators, len(case.load_mva)
    is_energized = _find_islands(case).take(case.network.bus_island)
    island = case.network.bus_island
    bus = generators.bus_index
    injection_mw = np.bincount(bus, generators.p_mw * generators.is_in_service, bus_count) - case.load_mva.real
    weight = generators.max_p_mw * _find_sources(case)
    island_weight = np.maximum(np.bincount(island[bus], weight, case.network.island_count), 1e-12)
    change_mw = -weight * (np.bincount(island, injection_mw) / island_weight)[island[bus]]
    injection_mw = (injection_mw + np.bincount(bus, change_mw, bus_count)) * is_energized
    flow_mva = case.network.solve_linear_flows(injection_mw, is_energized)
    return Solution(is_energized.astype(np.complex128), flow_mva, island, generators.q_mvar)
