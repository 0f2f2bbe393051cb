"""A seeded synthetic grid of any size, with a solved base case (journal/synthetic-grid.md)."""

from dataclasses import replace

import numpy as np
from scipy.spatial import KDTree

from gridtwin.arrays import ComplexArray, FloatArray, Int64Array, TextArray
from gridtwin.errors import InvalidInputError
from gridtwin.model.grid import Branches, BranchKind, Buses, Generators, Grid, Substations
from gridtwin.model.power_flow import PowerFlow, solve_linear_flows, solve_power_flow
from gridtwin.model.tables import concatenate_tables, join_text
from gridtwin.simulator.synthetic_topology import BranchRole, BusRole, Topology, create_topology

MIN_BUS_COUNT = 30
MAX_BUS_COUNT = 1_000_000
_BASE_MVA = 100.0
_SETPOINT_PU = 1.025
_MIN_BASE_VOLTAGE_PU = 0.985
_LOSS_FRACTION = 0.01

# By BusRole.
_BASE_KV = np.array([110, 110, 380, 21, 20, 20])
_BUS_SUFFIX = np.array([b" 110 kV", b" 110 kV B", b" 380 kV", b" plant", b" 20 kV", b" 20 kV"])
_MEDIAN_LOAD_MW = np.array([12.0, 0, 0, 0, 6.0, 1.5])
_LOAD_PROBABILITY = np.array([0.75, 0, 0, 0, 0.8, 0.95])

# By BranchRole. A line's reactance and charging are per km.
_KIND = np.array([BranchKind.LINE] * 3 + [BranchKind.TRANSFORMER] * 3 + [BranchKind.COUPLER], np.uint8)
_REACTANCE_PU = np.array([0.0032, 0.00019, 0.03, 0.04, 0.03, 0.3, 0])
_RESISTANCE_RATIO = np.array([0.25, 0.09, 0.5, 0.02, 0.02, 0.04, 0])
_CHARGING_PU = np.array([0.00035, 0.004, 0.00002, 0, 0, 0, 0])
_MAX_ANGLE_RAD = np.array([0.025, 0.04, 0.005, 0.06, 0.08, 0.05, 1])
_MIN_RATING_MVA = np.array([60, 500, 10, 200, 100, 25, 200])

_NAME_STEMS = b"Ald Ash Bel Birk Bram Cold Dal East Elm Fair Fern Glen Hart High Holm Kes Lang Lin Mar Mill".split()
_NAME_ENDINGS = b"bridge brook bury by cliff combe dale field ford gate ham haven holt ley mere stead ton wick".split()


def create_synthetic_grid(bus_count: int, seed: int) -> Grid:
    """Return a connected grid with meshed 380 kV and 110 kV levels and radial 20 kV feeders.

    The stored voltages and generator outputs are an AC power flow solution, in which no branch is overloaded.
    """
    if not MIN_BUS_COUNT <= bus_count <= MAX_BUS_COUNT:
        raise InvalidInputError(f"bus_count={bus_count}; expected {MIN_BUS_COUNT} to {MAX_BUS_COUNT}")
    if seed < 0:
        raise InvalidInputError(f"seed={seed}; expected a non-negative integer")
    random = np.random.default_rng([seed, 1])
    topology = create_topology(bus_count, random)
    position = topology.substation_position_km
    substations = Substations(_create_names(len(position), random), position[:, 0].copy(), position[:, 1].copy())
    buses = _create_buses(topology, substations, random)
    generators = _create_generators(topology, buses.load_p_mw, random)
    is_slack = np.arange(bus_count) == generators.bus_index[np.argmax(generators.max_p_mw)]
    generation_mw = np.bincount(generators.bus_index, generators.p_mw, bus_count)
    has_generator = np.bincount(generators.bus_index, minlength=bus_count) > 0
    buses = replace(buses, is_slack=is_slack, is_zero_injection=(buses.load_p_mw == 0) & ~has_generator)
    injection_pu = (generation_mw * buses.load_p_mw.sum() / generation_mw.sum() - buses.load_p_mw) / _BASE_MVA
    branches = _create_branches(topology, substations, injection_pu, random)
    return _solve_base_case(Grid(_BASE_MVA, buses, branches, generators, substations), topology, random)


def _create_names(count: int, random: np.random.Generator) -> TextArray:
    words = random.permutation([stem + ending for stem in _NAME_STEMS for ending in _NAME_ENDINGS])
    repetition, word = np.divmod(np.arange(count), len(words))
    return join_text(words[word], np.where(repetition > 0, join_text(b" ", repetition + 1), b""))


def _create_buses(topology: Topology, substations: Substations, random: np.random.Generator) -> Buses:
    role, bus_count = topology.bus_role, len(topology.bus_role)
    has_load = random.random(bus_count) < _LOAD_PROBABILITY[role]
    load_mw = _MEDIAN_LOAD_MW[role] * np.clip(random.lognormal(0, 0.6, bus_count), 0.25, 4) * has_load
    return Buses(
        id=np.arange(bus_count) + 1,
        name=join_text(substations.name[topology.bus_substation], _BUS_SUFFIX[role]),
        substation_index=topology.bus_substation.astype(np.int32),
        base_kv=_BASE_KV[role].astype(np.float64),
        shunt_conductance_pu=np.zeros(bus_count),
        shunt_susceptance_pu=np.zeros(bus_count),
        load_p_mw=np.round(load_mw, 2),
        load_q_mvar=np.round(load_mw * random.uniform(0.1, 0.35, bus_count), 2),
        is_zero_injection=~has_load,
        is_slack=np.zeros(bus_count, np.bool_),
        voltage_pu=np.zeros(bus_count),
        angle_deg=np.zeros(bus_count),
        min_voltage_pu=np.full(bus_count, 0.9),
        max_voltage_pu=np.full(bus_count, 1.1),
    )


def _create_generators(topology: Topology, load_mw: FloatArray, random: np.random.Generator) -> Generators:
    """Add small generators at 110 kV, and size each plant to within 25% of the remaining load that is nearest."""
    position = topology.substation_position_km[topology.bus_substation]
    plants = np.flatnonzero(topology.bus_role == BusRole.PLANT)
    sites = np.flatnonzero(topology.bus_role == BusRole.SUBTRANSMISSION)
    small = np.sort(random.choice(sites, max(2, len(sites) // 12), replace=False))
    small_mw = random.uniform(15, 60, len(small))
    net_load_mw = load_mw * (1 + _LOSS_FRACTION) - np.bincount(small, small_mw, len(load_mw))
    regional_mw = np.bincount(KDTree(position[plants]).query(position)[1], net_load_mw, len(plants))
    plant_mw = np.maximum(regional_mw, 20) * random.uniform(0.75, 1.25, len(plants))
    p_mw = np.concatenate([plant_mw, small_mw])
    p_mw *= load_mw.sum() * (1 + _LOSS_FRACTION) / p_mw.sum()
    max_p_mw = np.ceil(p_mw * random.uniform(1.2, 1.5, len(p_mw)) / 5) * 5
    return _create_regulating_generators(np.concatenate([plants, small]), np.round(p_mw, 2), max_p_mw)


def _create_regulating_generators(bus_index: Int64Array, p_mw: FloatArray, max_p_mw: FloatArray) -> Generators:
    count = len(bus_index)
    return Generators(
        id=np.arange(count) + 1,
        bus_index=bus_index.astype(np.int32),
        p_mw=p_mw,
        q_mvar=np.zeros(count),
        min_p_mw=np.zeros(count),
        max_p_mw=max_p_mw,
        min_q_mvar=-max_p_mw / 2,
        max_q_mvar=max_p_mw / 2,
        voltage_setpoint_pu=np.full(count, _SETPOINT_PU),
        is_in_service=np.ones(count, np.bool_),
    )


def _create_branches(
    topology: Topology, substations: Substations, injection_pu: FloatArray, random: np.random.Generator
) -> Branches:
    """Derive impedances from length, then reinforce each branch whose DC angle difference exceeds its limit."""
    role, (from_bus, to_bus) = topology.branch_role, topology.branch_ends
    from_site, to_site = topology.bus_substation[topology.branch_ends]
    count, kind = len(role), _KIND[role]
    is_line, is_coupler = kind == BranchKind.LINE, kind == BranchKind.COUPLER
    position = topology.substation_position_km
    length_km = np.maximum(1.15 * np.linalg.norm(position[from_site] - position[to_site], axis=1), 1.0)
    reactance = _REACTANCE_PU[role] * np.where(is_line, length_km, 1) * random.uniform(0.9, 1.1, count)
    reactance = np.maximum(reactance, 1e-3)
    for _ in range(2):
        angle = solve_linear_flows(from_bus, to_bus, 1 / reactance, injection_pu)
        reinforcement = np.maximum(np.abs(angle[from_bus] - angle[to_bus]) / _MAX_ANGLE_RAD[role], 1)
        reactance = np.maximum(reactance / reinforcement, 1e-3)
    reactance = np.round(reactance, 5) * ~is_coupler
    charging = np.round(_CHARGING_PU[role] * length_km / 2, 6)
    tap_position = np.where(role == BranchRole.DISTRIBUTION_TRANSFORMER, -1, 0) + random.integers(-1, 2, count)
    grid_transformers = np.flatnonzero(role == BranchRole.GRID_TRANSFORMER)
    shift_deg = np.zeros(count)
    shift_deg[grid_transformers[::20]] = random.choice([-2.0, -1.0, 1.0, 2.0], len(grid_transformers[::20]))
    suffix = np.array([b" 110 kV", b" 380 kV", b" 20 kV", b" 380/110 kV", b" step-up", b" 110/20 kV", b" coupler"])
    remote_name = np.where(is_line, join_text(b" - ", substations.name[to_site]), b"")
    return Branches(
        id=np.arange(count) + 1,
        name=join_text(substations.name[from_site], remote_name, suffix[role]),
        kind=kind,
        from_bus_index=from_bus.astype(np.int32),
        to_bus_index=to_bus.astype(np.int32),
        resistance_pu=np.round(reactance * _RESISTANCE_RATIO[role], 6),
        reactance_pu=reactance,
        from_conductance_pu=np.zeros(count),
        from_susceptance_pu=charging,
        to_conductance_pu=np.zeros(count),
        to_susceptance_pu=charging.copy(),
        ratio=np.where(kind == BranchKind.TRANSFORMER, 1 + tap_position / 100, 1.0),
        shift_deg=shift_deg,
        rating_mva=np.full(count, np.nan),
        is_from_closed=np.ones(count, np.bool_),
        is_to_closed=np.ones(count, np.bool_),
    )


def _solve_base_case(grid: Grid, topology: Topology, random: np.random.Generator) -> Grid:
    """Size the shunts, and store the solution with ratings 25 to 120% above its flows.

    Temporary synchronous condensers hold the voltage at some buses; their output becomes those buses' shunts.
    """
    buses, generators = grid.buses, grid.generators
    probability = np.select(
        [topology.bus_role == BusRole.SUBTRANSMISSION, topology.bus_role == BusRole.TRANSMISSION], [0.08, 0.15]
    )
    probability[generators.bus_index] = 0
    probability[np.flatnonzero(probability)[0]] = 1
    setpoint = np.where(random.random(len(buses)) < probability, _SETPOINT_PU, np.nan)
    flow = _solve_with_condensers(grid, setpoint, None)
    is_low = (np.abs(flow.voltage_pu) < _MIN_BASE_VOLTAGE_PU) & (topology.bus_role == BusRole.SUBTRANSMISSION)
    setpoint[is_low] = _MIN_BASE_VOLTAGE_PU
    flow = _solve_with_condensers(grid, setpoint, flow.voltage_pu)
    output_mvar = flow.injection_mva.imag + buses.load_q_mvar
    susceptance = np.round(np.nan_to_num(output_mvar / _BASE_MVA / setpoint**2), 4)
    q_mvar = np.round(output_mvar[generators.bus_index], 2)
    max_q_mvar = np.maximum(generators.max_q_mvar, np.ceil(1.5 * np.abs(q_mvar)))
    flow_mva = np.maximum(np.abs(flow.from_power_mva), np.abs(flow.to_power_mva))
    rating_mva = np.ceil(flow_mva * random.uniform(1.25, 2.2, len(flow_mva)) / 5) * 5
    return replace(
        grid,
        buses=replace(
            buses,
            shunt_susceptance_pu=susceptance + 0.0,
            voltage_pu=np.abs(flow.voltage_pu).round(4),
            angle_deg=np.round(np.angle(flow.voltage_pu, deg=True), 3) + 0.0,
        ),
        branches=replace(grid.branches, rating_mva=np.maximum(rating_mva, _MIN_RATING_MVA[topology.branch_role])),
        generators=replace(
            generators,
            p_mw=np.round(flow.generator_p_mw[: len(generators)], 2),
            q_mvar=q_mvar + 0.0,
            min_q_mvar=-max_q_mvar,
            max_q_mvar=max_q_mvar,
        ),
    )


def _solve_with_condensers(grid: Grid, setpoint_pu: FloatArray, initial_voltage: ComplexArray | None) -> PowerFlow:
    bus_index = np.flatnonzero(~np.isnan(setpoint_pu))
    condensers = _create_regulating_generators(bus_index, np.zeros(len(bus_index)), np.zeros(len(bus_index)))
    generators = concatenate_tables([grid.generators, replace(condensers, voltage_setpoint_pu=setpoint_pu[bus_index])])
    flow = solve_power_flow(replace(grid, generators=generators), initial_voltage=initial_voltage)
    assert flow.is_converged, f"the base case of bus_count={len(grid.buses)} did not converge"
    return flow
