"""Finds the steady state of a case: rebalance each island, solve, and shed load where no solution exists."""

from collections import defaultdict
from dataclasses import dataclass, replace

import numpy as np

from gridtwin.arrays import BoolArray, ComplexArray, FloatArray, IndexArray
from gridtwin.model.graph import find_components
from gridtwin.model.power_flow import solve_linear_flows, solve_power_flow, sum_by_index
from gridtwin.protocol.what_if import Mode
from gridtwin.whatif.case import Case

MIN_DC_REACTANCE_PU = 1e-5
REACTIVE_TOLERANCE_MVAR = 1.0
MAX_REACTIVE_ROUND_COUNT = 3
COLLAPSE_SHEDDING = ((3, 0.5), (6, 0.5), (12, 0.5), (10**6, 0.25), (10**6, 0.5))
"""Successive rounds of (radius in branches, fraction of load) around a collapse; then the island is lost."""


@dataclass(frozen=True)
class Solution:
    voltage_pu: ComplexArray
    """0 at a de-energized bus, NaN in an island without a solution, and of magnitude 1 in DC mode."""
    flow_mva: ComplexArray
    """Shape (2, branch_count)."""
    island_index: IndexArray
    generator_q_mvar: FloatArray

    @property
    def is_energized(self) -> BoolArray:
        return np.asarray(self.voltage_pu != 0)


def get_branch_ends(case: Case) -> IndexArray:
    return np.stack([case.grid.branches.from_bus_index, case.grid.branches.to_bus_index])


def expand_neighbourhood(case: Case, is_member: BoolArray, radius: int) -> BoolArray:
    """Add the buses that are at most `radius` closed branches away."""
    ends = get_branch_ends(case)[:, case.is_closed.all(axis=0)]
    is_member = is_member.copy()
    for _ in range(radius):
        is_crossing = is_member[ends[0]] != is_member[ends[1]]
        if not is_crossing.any():
            break
        is_member[ends[:, is_crossing]] = True
    return is_member


def solve_case(case: Case, mode: Mode, *, allow_cold_start: bool = True) -> Solution:
    """Solve once. Regulating generators share each island's imbalance in proportion to their capacity."""
    if mode == "dc":
        return _solve_dc(case)
    generators, bus_count = case.generators, len(case.load_mva)
    flow = solve_power_flow(
        replace(case.grid, generators=generators),
        is_from_closed=case.is_closed[0],
        is_to_closed=case.is_closed[1],
        load_p_mw=case.load_mva.real,
        load_q_mvar=case.load_mva.imag,
        initial_voltage=case.voltage_pu,
        allow_cold_start=allow_cold_start,
        chord=case.chord,
    )
    is_solved = np.abs(flow.voltage_pu) > 0
    case.voltage_pu[is_solved] = flow.voltage_pu[is_solved]
    bus = generators.bus_index
    generators.p_mw[is_solved[bus]] = flow.generator_p_mw[is_solved[bus]]
    is_regulating = _find_regulating(case)
    fixed_mvar = generators.q_mvar * (generators.is_in_service & ~is_regulating)
    regulated_mvar = (flow.injection_mva + case.load_mva).imag - np.bincount(bus, fixed_mvar, bus_count)
    weight = np.clip(generators.max_q_mvar - generators.min_q_mvar, 1e-3, 1e5) * is_regulating
    share = weight / np.maximum(np.bincount(bus, weight, bus_count), 1e-12)[bus]
    q_mvar = np.where(is_regulating & is_solved[bus], regulated_mvar[bus] * share, fixed_mvar)
    return Solution(flow.voltage_pu, np.stack([flow.from_power_mva, flow.to_power_mva]), flow.island_index, q_mvar)


def find_equilibrium(case: Case, mode: Mode, previous: Solution, shed_mw: defaultdict[str, float]) -> Solution:
    """Solve `case` within generator limits, changing it as protection would. Adds shed load to `shed_mw`."""
    is_excluded = np.isnan(previous.voltage_pu)
    collapse_rounds = iter(COLLAPSE_SHEDDING)
    reactive_round_count = 0
    is_epicentre = None
    while True:
        _rebalance_islands(case, previous, shed_mw)
        solution = solve_case(case, mode, allow_cold_start=is_epicentre is None and reactive_round_count == 0)
        is_collapsed = np.isnan(solution.voltage_pu) & ~is_excluded
        if not is_collapsed.any():
            reactive_round_count += 1
            if mode == "dc" or reactive_round_count > MAX_REACTIVE_ROUND_COUNT or not _limit_reactive(case, solution):
                return solution
            previous = solution
            continue
        if is_epicentre is None or not (is_epicentre & is_collapsed).any():
            is_epicentre = _locate_collapse(case, previous, solution.island_index, is_collapsed)
        if (shedding := next(collapse_rounds, None)) is None:
            case.generators.is_in_service[is_collapsed[case.generators.bus_index]] = False
        else:
            is_near = expand_neighbourhood(case, is_epicentre & is_collapsed, shedding[0])
            shed_mw["voltage_collapse"] += shed_load(case, np.where(is_near, shedding[1], 0.0))


def shed_load(case: Case, fraction: FloatArray) -> float:
    """Remove `fraction` of each bus's load, and return its total in MW."""
    shed_mva = case.load_mva * fraction * (case.load_mva.real > 0)
    case.load_mva -= shed_mva
    return float(shed_mva.real.sum())


def _find_regulating(case: Case) -> BoolArray:
    return case.generators.is_in_service & ~np.isnan(case.generators.voltage_setpoint_pu)


def _find_islands(case: Case) -> tuple[IndexArray, BoolArray]:
    """Return each bus's island, and whether that has a generator that can hold its voltage."""
    ends = get_branch_ends(case)[:, case.is_closed.all(axis=0)]
    island_count, island = find_components(len(case.load_mva), ends[0], ends[1])
    has_source = np.bincount(island[case.generators.bus_index], _find_regulating(case), island_count) > 0
    return island, has_source[island]


def _rebalance_islands(case: Case, previous: Solution, shed_mw: defaultdict[str, float]) -> None:
    """Match generation to load plus the last known losses, within limits; shed a deficit, and trip a surplus."""
    generators = case.generators
    island, is_energized = _find_islands(case)
    island_count, generator_island = island.max() + 1, island[generators.bus_index]
    loss_mw = np.nan_to_num(previous.flow_mva.real.sum(axis=0)) * case.is_closed.all(axis=0)
    shunt_mw = np.nan_to_num(np.abs(previous.voltage_pu)) ** 2 * case.grid.buses.shunt_conductance_pu
    demand_mw = np.bincount(island, case.load_mva.real + shunt_mw * case.grid.base_mva)
    demand_mw += np.bincount(island[case.grid.branches.from_bus_index], loss_mw, island_count)
    is_running = generators.is_in_service & is_energized[generators.bus_index]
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
    consumption_mw = np.bincount(island, np.maximum(case.load_mva.real, 0))
    fraction = np.clip(deficit_mw / np.maximum(consumption_mw, 1e-9), 0, 1) * (deficit_mw > 1e-3)
    shed_mw["generation_deficit"] += shed_load(case, fraction[island] * is_energized)
    production_mw = np.bincount(island, np.maximum(-case.load_mva.real, 0))
    curtailed = np.clip(-deficit_mw / np.maximum(production_mw, 1e-9), 0, 1) * (deficit_mw < -1e-3)
    case.load_mva *= 1 - curtailed[island] * (is_energized & (case.load_mva.real < 0))


def _limit_reactive(case: Case, solution: Solution) -> bool:
    """Fix generators that passed a reactive limit at that limit. Each island keeps its largest regulator."""
    generators = case.generators
    limited_mvar = np.clip(solution.generator_q_mvar, generators.min_q_mvar, generators.max_q_mvar)
    is_regulating = _find_regulating(case)
    is_limited = is_regulating & (np.abs(limited_mvar - solution.generator_q_mvar) > REACTIVE_TOLERANCE_MVAR)
    island = solution.island_index[generators.bus_index]
    for index in np.setdiff1d(island[is_limited], island[is_regulating & ~is_limited]):
        is_limited[np.argmax(np.where(is_limited & (island == index), generators.max_p_mw, -np.inf))] = False
    generators.q_mvar[is_limited] = limited_mvar[is_limited]
    generators.voltage_setpoint_pu[is_limited] = np.nan
    return bool(is_limited.any())


def _locate_collapse(case: Case, previous: Solution, island: IndexArray, is_collapsed: BoolArray) -> BoolArray:
    """Return the ends of the branches whose DC angle difference grew most, in each collapsed island."""
    ends = get_branch_ends(case)
    growth_mw = np.abs(_solve_dc(case).flow_mva[0].real) - np.abs(np.nan_to_num(previous.flow_mva[0].real))
    stress = np.maximum(growth_mw, 0) * np.abs(case.grid.branches.reactance_pu) * is_collapsed[ends[0]]
    peak = np.zeros(island.max() + 1)
    np.maximum.at(peak, island[ends[0]], stress)
    is_epicentre = np.zeros(len(island), np.bool_)
    is_epicentre[ends[:, stress >= 0.5 * peak[island[ends[0]]]]] = True
    return is_epicentre & is_collapsed


def _solve_dc(case: Case) -> Solution:
    generators, branches, bus_count = case.generators, case.grid.branches, len(case.load_mva)
    island, is_energized = _find_islands(case)
    bus = generators.bus_index
    injection_mw = (sum_by_index(bus, generators.p_mw * generators.is_in_service, bus_count) - case.load_mva).real
    weight = generators.max_p_mw * _find_regulating(case)
    island_weight = np.maximum(np.bincount(island[bus], weight, island.max() + 1), 1e-12)
    change_mw = -weight * (np.bincount(island, injection_mw) / island_weight)[island[bus]]
    injection_mw = (injection_mw + np.bincount(bus, change_mw, bus_count)) * is_energized
    rows = np.flatnonzero(case.is_closed.all(axis=0) & is_energized[branches.from_bus_index])
    first, second = get_branch_ends(case)[:, rows]
    reactance = branches.reactance_pu[rows] * branches.ratio[rows]
    susceptance = case.grid.base_mva / np.where(np.abs(reactance) < MIN_DC_REACTANCE_PU, MIN_DC_REACTANCE_PU, reactance)
    shift_mw = susceptance * np.deg2rad(branches.shift_deg[rows])
    injection_mw += np.bincount(first, shift_mw, bus_count) - np.bincount(second, shift_mw, bus_count)
    angle = solve_linear_flows(first, second, susceptance, injection_mw)
    flow_mva = np.zeros((2, len(branches)), np.complex128)
    flow_mva[0, rows] = susceptance * (angle[first] - angle[second]) - shift_mw
    flow_mva[1] = -flow_mva[0]
    return Solution(np.exp(1j * angle) * is_energized, flow_mva, island, generators.q_mvar)
