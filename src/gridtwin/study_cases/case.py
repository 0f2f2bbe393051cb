"""Reduces a what-if's base case to the bus-branch model that every power flow program accepts."""

from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

from gridtwin.arrays import BoolArray, FloatArray, IndexArray, Int64Array, TextArray
from gridtwin.contingency.case import build_case
from gridtwin.model.graph import find_components, find_group_maxima
from gridtwin.model.grid import Branches, BranchKind, Buses, Generators, get_emergency_ratings, get_end_buses
from gridtwin.model.importers.matpower import BusType
from gridtwin.model.power_flow import sum_by_index
from gridtwin.model.state import Label, State
from gridtwin.model.system import System
from gridtwin.model.tables import join_text, select_rows

MAX_BUS_NUMBER = 999_997
"""That of PSS/E."""
MAX_POWER_MW = 99_999.0
DEFAULT_BASE_KV = 100.0
MAX_VOLTAGE_PU = 2.0
BUS_LABEL_COLUMNS = ("voltage", "injection", "topology")
_LABEL_NAMES = np.array([label.name.lower() if label else "assumed" for label in Label], object)


@dataclass(frozen=True)
class StudyCase:
    """A label is `observed`, `inferred` or `assumed`. `source_id` is never empty, and unique within its table."""

    base_mva: float
    buses: Buses
    """With the estimate as their voltages and loads. `id` is that of the bus's first busbar."""
    bus_number: Int64Array
    bus_type: IndexArray
    bus_labels: NDArray[np.object_]
    """For each of BUS_LABEL_COLUMNS."""
    generators: Generators
    """Each at a bus whose voltage it regulates has that voltage as its setpoint."""
    generator_labels: NDArray[np.object_]
    """Of the status."""
    branches: Branches
    """A line has equal end shunts, and a transformer none. Both ends have one status. A rating is at 1 per unit."""
    branch_labels: NDArray[np.object_]
    """Of the status."""


def _name_labels(is_assumed: BoolArray) -> NDArray[np.object_]:
    return _LABEL_NAMES[np.where(is_assumed, Label.UNKNOWN, Label.INFERRED)]


def _complete_ids(source_id: TextArray, prefix: bytes, ids: Int64Array) -> TextArray:
    return np.where(source_id == b"", join_text(prefix, ids), source_id)


def rank_within_groups(group: IndexArray | Int64Array) -> Int64Array:
    """Number the rows with equal items of `group` from 0."""
    order, ranks = np.argsort(group, kind="stable"), np.empty(len(group), np.int64)
    ranks[order] = np.arange(len(group)) - np.searchsorted(group[order], group[order])
    return ranks


def create_study_case(system: System, state: State) -> StudyCase:
    """Closed couplers merge their buses. The open end of a branch that is closed at the other gets a bus of its own."""
    case, assumptions = build_case(system, state, "ac")
    grid, generators, node_count = case.grid, case.generators, len(case.grid.buses)
    ends, is_coupler = get_end_buses(grid), grid.branches.kind == BranchKind.COUPLER
    is_assumed = assumptions.is_end_assumed[0] | assumptions.is_end_assumed[1]
    count, node_bus = find_components(node_count, *ends[is_coupler & case.is_closed.all(axis=0)].T)
    generation_mva = (generators.p_mw + 1j * generators.q_mvar) * generators.is_in_service
    load_mva = sum_by_index(generators.bus_index, generation_mva, node_count) - assumptions.injection_mva
    shunt_pu = grid.buses.shunt_conductance_pu + 1j * grid.buses.shunt_susceptance_pu

    is_busbar = np.isfinite(grid.buses.max_voltage_pu)
    is_used = is_busbar | (load_mva != 0) | (shunt_pu != 0)
    is_used[generators.bus_index] = is_used[ends[~is_coupler]] = True
    heads = find_group_maxima(node_bus, 2 * is_busbar + is_used)
    heads = heads[is_used[heads]]
    heads = heads[np.argsort(grid.buses.id[heads])]
    merged = np.full(count, -1, np.int32)
    merged[node_bus[heads]] = np.arange(len(heads))
    node_bus, rows = merged[node_bus], np.flatnonzero(~is_coupler)
    rows = rows[np.argsort(grid.branches.id[rows])]
    is_closed, end_bus = case.is_closed.T[rows], node_bus[ends[rows]]
    is_dangling = ~is_closed & is_closed[:, ::-1]
    end_bus[is_dangling] = len(heads) + np.arange(np.count_nonzero(is_dangling))
    nodes = np.concatenate([heads, ends[rows][is_dangling]])
    far_nodes = np.concatenate([heads, ends[rows][is_dangling[:, ::-1]]])

    def sum_by_bus(values: FloatArray | BoolArray) -> FloatArray:
        return np.bincount(node_bus[node_bus >= 0], values[node_bus >= 0], len(nodes)).astype(np.float64)

    generators = replace(generators, bus_index=node_bus[generators.bus_index])
    is_in_service = is_closed.any(axis=1)
    is_slack = sum_by_bus(system.grid.buses.is_slack) > 0
    bus_type = _choose_bus_types(generators, case.can_supply_island, is_slack, end_bus[is_in_service])
    is_in_service &= (bus_type[end_bus] != BusType.ISOLATED).all(axis=1)
    base_kv = np.where(grid.buses.base_kv[nodes] > 0, grid.buses.base_kv[nodes], DEFAULT_BASE_KV)
    branches, end_shunts = _convert_branches(select_rows(grid.branches, rows), end_bus, is_in_service, base_kv)
    shunt_pu = sum_by_bus(shunt_pu.real) + 1j * sum_by_bus(shunt_pu.imag)
    shunt_pu += sum_by_index(end_bus.ravel(), end_shunts.ravel(), len(nodes))
    voltage, is_added = case.voltage_pu[far_nodes], np.arange(len(nodes)) >= len(heads)
    source_id = _complete_ids(grid.buses.source_id[nodes], b"B", grid.buses.id[nodes])
    buses = select_rows(
        grid.buses,
        nodes,
        source_id=np.where(is_added, join_text(source_id, b"/open", np.arange(len(nodes)) - len(heads)), source_id),
        base_kv=base_kv,
        shunt_conductance_pu=shunt_pu.real,
        shunt_susceptance_pu=shunt_pu.imag,
        load_p_mw=sum_by_bus(load_mva.real),
        load_q_mvar=sum_by_bus(load_mva.imag),
        voltage_pu=np.where(np.abs(voltage) > 0, np.abs(voltage), 1.0),
        angle_deg=np.angle(voltage, deg=True),
        max_voltage_pu=grid.buses.max_voltage_pu[nodes].clip(max=MAX_VOLTAGE_PU),
    )
    # Only the sum of a node's load and generation is estimated.
    is_divided = (
        np.bincount(case.generators.bus_index, case.generators.is_in_service, node_count) + (load_mva != 0)
    ) > 1
    has_assumed_coupler = np.bincount(ends[is_coupler & is_assumed].ravel(), minlength=node_count) > 0
    bus_labels = (
        _LABEL_NAMES[state.buses["label"][nodes, 0] * (~is_added & (bus_type != BusType.ISOLATED))],
        _name_labels(sum_by_bus(assumptions.is_injection_assumed | is_divided) > 0),
        _name_labels(sum_by_bus(has_assumed_coupler) > 0),
    )
    number = np.where(is_added, buses.id.max() + np.cumsum(is_added), buses.id)
    is_status_known = np.pad(assumptions.units.is_known, (0, len(generators) - len(assumptions.units.is_known)))
    is_kept = end_bus[:, 0] != end_bus[:, 1]
    return StudyCase(
        grid.base_mva,
        buses,
        number if 0 < number.min() <= number.max() <= MAX_BUS_NUMBER else np.arange(len(nodes)) + 1,
        bus_type,
        np.column_stack(bus_labels),
        _convert_generators(generators, buses, bus_type),
        _name_labels(~is_status_known),
        select_rows(branches, is_kept),
        _name_labels(is_assumed[rows][is_kept]),
    )


def _choose_bus_types(
    generators: Generators, can_supply: BoolArray, is_slack: BoolArray, ends: IndexArray
) -> IndexArray:
    """The reference of an island is its slack bus, or else that of its largest unit."""
    island, bus = find_components(len(is_slack), *ends.T)[1], generators.bus_index
    bus_type, suppliers = np.full(len(is_slack), BusType.PQ, np.int32), np.flatnonzero(can_supply)
    bus_type[bus[generators.is_in_service & ~np.isnan(generators.voltage_setpoint_pu)]] = BusType.PV
    score = np.minimum(generators.max_p_mw, MAX_POWER_MW) + 2 * MAX_POWER_MW * is_slack[bus]
    references = bus[suppliers[find_group_maxima(island[bus[suppliers]], score[suppliers])]]
    bus_type[references] = BusType.REFERENCE
    bus_type[~np.isin(island, island[references])] = BusType.ISOLATED
    return bus_type


def _convert_generators(generators: Generators, buses: Buses, bus_type: IndexArray) -> Generators:
    """A unit that regulates no voltage has its Q as both limits, since most programs let every unit of a bus do so."""
    bus, is_regulating = generators.bus_index, ~np.isnan(generators.voltage_setpoint_pu)
    ids = np.where(generators.id < 0, 0 - np.cumsum(generators.id < 0, dtype=np.int64), generators.id)
    setpoint_pu = np.where(bus_type[bus] == BusType.PQ, generators.voltage_setpoint_pu, buses.voltage_pu[bus])
    limits = {name: getattr(generators, name).clip(-MAX_POWER_MW, MAX_POWER_MW) for name in ("min_p_mw", "max_p_mw")}
    for name in ("min_q_mvar", "max_q_mvar"):
        limit_mvar = getattr(generators, name).clip(-MAX_POWER_MW, MAX_POWER_MW)
        limits[name] = np.where(is_regulating, limit_mvar, generators.q_mvar)
    return replace(
        generators,
        source_id=_complete_ids(generators.source_id, b"G", ids),
        voltage_setpoint_pu=np.where(is_regulating, setpoint_pu, np.nan),
        is_in_service=generators.is_in_service & (bus_type[bus] != BusType.ISOLATED),
        **limits,
    )


def _convert_branches(
    branches: Branches, end_bus: IndexArray, is_in_service: BoolArray, base_kv: FloatArray
) -> tuple[Branches, FloatArray]:
    """Also return the admittance that each end adds to its bus: all of it, if both ends have one bus."""
    is_line = (branches.ratio == 1) & (branches.shift_deg == 0) & (base_kv[end_bus[:, 0]] == base_kv[end_bus[:, 1]])
    is_line &= branches.kind == BranchKind.LINE
    is_loop = end_bus[:, 0] == end_bus[:, 1]
    charging = (branches.from_susceptance_pu + branches.to_susceptance_pu) / 2 * (is_line & ~is_loop)
    tap = branches.ratio * np.exp(1j * np.radians(branches.shift_deg))
    circulating = is_loop * np.abs(1 / tap - 1) ** 2 / (branches.resistance_pu + 1j * branches.reactance_pu)
    from_shunt = (branches.from_conductance_pu + 1j * (branches.from_susceptance_pu - charging)) / branches.ratio**2
    to_shunt = branches.to_conductance_pu + 1j * (branches.to_susceptance_pu - charging) + circulating
    voltage_pu = np.fmax(branches.rating_voltage_pu, branches.to_rating_voltage_pu)
    voltage_pu = np.where(voltage_pu > 0, voltage_pu, 1.0)
    converted = replace(
        branches,
        source_id=_complete_ids(branches.source_id, b"L", branches.id),
        kind=np.where(is_line, BranchKind.LINE, BranchKind.TRANSFORMER).astype(np.uint8),
        from_bus_index=end_bus[:, 0],
        to_bus_index=end_bus[:, 1],
        from_conductance_pu=0 * charging,
        from_susceptance_pu=charging,
        to_conductance_pu=0 * charging,
        to_susceptance_pu=charging,
        rating_mva=branches.rating_mva / voltage_pu,
        emergency_rating_mva=get_emergency_ratings(branches) / voltage_pu,
        is_from_closed=is_in_service,
        is_to_closed=is_in_service,
    )
    return converted, np.column_stack([from_shunt, to_shunt]) * is_in_service[:, None]
