"""Construction of an area's tables from the model."""

import numpy as np

from gridtwin.arrays import IndexArray, RecordArray
from gridtwin.columns import Columns
from gridtwin.estimation.boundary.blocks import Boundary
from gridtwin.estimation.network import layout
from gridtwin.estimation.network.corrections import set_all_branch_terms, update_branch_terms
from gridtwin.estimation.network.layout import Tables
from gridtwin.estimation.parameters import MAX_CONDITIONAL_SIGMA
from gridtwin.model.frame import NO_AGE_US
from gridtwin.model.grid import Branches, find_source_buses
from gridtwin.model.sensors import (
    FIRST_BRANCH_KIND,
    IS_DISCRETE,
    MAX_READING_AGE_US,
    SensorKind,
    compute_max_reading_age_us,
)
from gridtwin.model.settings import count_setting_quantities
from gridtwin.model.system import System
from gridtwin.model.tables import select_rows
from gridtwin.model.validation import compute_unit_scales

SHORT_IMPEDANCE_PU = 2e-4
MIN_IMPEDANCE_PU = 1e-6
"""A tie is always in admittance form, with at least this impedance."""
MIN_VOLTAGE_SIGMA = 2e-8
"""No constraint is tighter than this in terms of voltage: gain entries stay near 1e15 and rounding errors below 1."""
MAX_VOLTAGE_SIGMA = 1e-5
HIGH_IMPEDANCE_SIGMA_PU = 1e-5
"""A zero injection is tightened, down to this, until its sigma drops at most MAX_VOLTAGE_SIGMA across any branch."""
MEASURED_PIVOT_RATIO = 0.1
MIN_BUS_PIVOT = 1.0
MAX_CONSTRAINT_SIGMA_PU = 1e-4
CONSTRAINT_SIGMA_RATIO = 0.01
"""The sigma of a zero injection, relative to that of the most accurate power sensor nearby."""


def create_ends(
    model: Branches, base_mva: float, branch_index: IndexArray, is_tie: RecordArray
) -> tuple[RecordArray, RecordArray]:
    """Return the tables of ends, with shape (branch_count, 2), and of branches, with the electrical fields set."""
    impedance = model.resistance_pu[branch_index] + 1j * model.reactance_pu[branch_index]
    impedance[is_tie & (np.abs(impedance) < MIN_IMPEDANCE_PU)] = 1j * MIN_IMPEDANCE_PU
    branches = np.zeros(len(branch_index), layout.BRANCH_DTYPE)
    branches["nominal_impedance"] = impedance
    branches["nominal_tap"] = model.ratio[branch_index] * np.exp(1j * np.radians(model.shift_deg[branch_index]))
    branches["from_shunt"] = model.from_conductance_pu[branch_index] + 1j * model.from_susceptance_pu[branch_index]
    branches["to_shunt"] = model.to_conductance_pu[branch_index] + 1j * model.to_susceptance_pu[branch_index]
    branches["rating"] = model.rating_mva[branch_index] / base_mva
    branches["is_tie"] = is_tie
    branches["is_short"] = (np.abs(impedance) < SHORT_IMPEDANCE_PU) & ~is_tie
    branches["accepted"] = layout.ALL_HYPOTHESES
    ends = np.zeros((len(branch_index), 2), layout.END_DTYPE)
    set_all_branch_terms(ends.ravel(), branches)
    is_closed = np.transpose([model.is_from_closed[branch_index], model.is_to_closed[branch_index]])
    ends["report"] = np.where(is_closed, layout.CLOSED, layout.OPEN)
    return ends, branches


def set_branch_parameters(tables: Tables, rows: IndexArray, model: Branches) -> None:
    """Give the area's branches `rows`, none of which is a tie, the electrical parameters of the rows of `model`."""
    _, branches = create_ends(model, 1.0, np.arange(len(rows), dtype=np.int32), np.zeros(len(rows), np.bool_))
    for name in ("nominal_impedance", "nominal_tap", "from_shunt", "to_shunt", "is_short"):
        tables.branches[name][rows] = branches[name]
    tables.branches["applied"][rows] = tables.branches["estimated"][rows] = 0
    update_branch_terms(tables)


class TableBuilder:
    """Holds the whole-grid arrays that every area's tables need."""

    def __init__(self, system: System, boundary: Boundary) -> None:
        self._system = system
        self._boundary = boundary
        grid = system.grid
        # Rounding errors must stay below the information of a single voltage sensor, however coarse that is.
        self._min_voltage_sigma = MIN_VOLTAGE_SIGMA / (MAX_CONDITIONAL_SIGMA * np.sqrt(boundary.voltage_pivot))
        self.max_reading_age_us = int(compute_max_reading_age_us(system.sensors).max(initial=MAX_READING_AGE_US))
        """A reported change is remembered this long, because a search compares it with other areas' readings too."""
        is_status = system.sensors.kind == SensorKind.GENERATOR_STATUS
        is_available = grid.generators.is_in_service.copy()
        is_available[system.sensors.element_index[is_status]] = True
        self.is_source = find_source_buses(grid, is_available)
        self._reference_rank = np.argsort(np.lexsort((grid.buses.id, ~grid.buses.is_slack)))
        self._has_breaker = np.zeros((len(grid.branches), 2), np.bool_)
        self._has_breaker[system.breakers.branch_index, system.breakers.side] = True
        ends, self.tie_branches = self._create_branches(
            boundary.tie_branches, np.ones(len(boundary.tie_branches), bool)
        )
        self.tie_ends = ends.ravel()
        """The ends of all ties, for decisions that every worker must make identically."""

    def _create_branches(self, branch_index: RecordArray, is_tie: RecordArray) -> tuple[RecordArray, RecordArray]:
        ends, branches = create_ends(self._system.grid.branches, self._system.grid.base_mva, branch_index, is_tie)
        branches["link_weight"] = self._min_voltage_sigma**-2
        ends["report"][self._has_breaker[branch_index]] = layout.UNREPORTED
        ends["has_been_closed"] = ends["report"] == layout.CLOSED
        ends["tie_slot"] = self._boundary.end_slot[branch_index]
        ends["breaker"] = ends["current_element"] = -1
        ends["change_age_us"] = NO_AGE_US
        return ends, branches

    def get_analog_sensors(self, area: int) -> tuple[IndexArray, IndexArray]:
        """Return the area's analog sensors, and the row of each in the area's frame."""
        system, partition = self._system, self._system.partition
        first, stop = system.gateway_sensor_start[partition.gateway_start[area : area + 2]]
        sensors = (first + np.flatnonzero(~IS_DISCRETE[system.sensors.kind[first:stop]])).astype(np.int32)
        return sensors, system.sensor_target_index[sensors] - partition.quantity_start[area]

    def create_tables(self, area: int) -> tuple[Tables, RecordArray, IndexArray]:
        """Return the area's tables, the map from its frame's quantities to rows, and its boundary buses in order."""
        system, boundary = self._system, self._boundary
        grid, partition = system.grid, system.partition
        first_bus, bus_stop = (int(index) for index in partition.bus_start[area : area + 2])
        own_count = bus_stop - first_bus
        slots = slice(boundary.slot_start[area], boundary.slot_start[area + 1])
        incoming = boundary.slot_branch[slots][boundary.slot_side[slots] == 1]
        branch_index = np.concatenate([np.arange(*partition.branch_start[area : area + 2]), incoming])
        branch_order = np.argsort(branch_index)
        end_bus = np.stack([grid.branches.from_bus_index[branch_index], grid.branches.to_bus_index[branch_index]], 1)
        is_own = (end_bus >= first_bus) & (end_bus < bus_stop)
        ghosts = np.unique(end_bus[~is_own])

        def find_buses(index: RecordArray) -> RecordArray:
            is_own_bus = (index >= first_bus) & (index < bus_stop)
            return np.where(is_own_bus, index - first_bus, own_count + np.searchsorted(ghosts, index))

        def find_ends(index: RecordArray, side: RecordArray) -> RecordArray:
            return np.asarray(2 * branch_order[np.searchsorted(branch_index[branch_order], index)] + side)

        ends, branches = self._create_branches(branch_index, ~(is_own[:, 0] & is_own[:, 1]))
        ends["bus"] = find_buses(end_bus)
        ends["far_bus"] = ends["bus"][:, ::-1]
        ends["is_own"] = is_own
        ends = ends.ravel()
        breakers = slice(*partition.breaker_start[area : area + 2])
        breaker_ends = find_ends(system.breakers.branch_index[breakers], system.breakers.side[breakers])
        ends["breaker"][breaker_ends] = np.arange(len(breaker_ends))
        breaker_gateway = system.sensors.gateway_index[system.breakers.sensor_index[breakers]]
        ends["gateway"][breaker_ends] = breaker_gateway - partition.gateway_start[area]

        buses = np.zeros(own_count + len(ghosts), layout.BUS_DTYPE)
        own_buses, own = buses[:own_count], slice(first_bus, bus_stop)
        own_buses["shunt"] = grid.buses.shunt_conductance_pu[own] - 1j * grid.buses.shunt_susceptance_pu[own]
        own_buses["nominal_shunt"] = own_buses["shunt"]
        own_buses["reference_rank"] = self._reference_rank[own]
        own_buses["reference_angle"] = np.where(grid.buses.is_slack[own], np.radians(grid.buses.angle_deg[own]), 0)
        own_buses["is_slack"] = grid.buses.is_slack[own]
        own_buses["is_source"] = self.is_source[own]
        incident_ends = np.argsort(ends["bus"], kind="stable").astype(np.int32)
        incident_start = np.searchsorted(ends["bus"][incident_ends], np.arange(len(buses) + 1))
        buses["incident_start"], buses["incident_stop"] = incident_start[:-1], incident_start[1:]

        quantities = slice(*partition.quantity_start[area : area + 2])
        quantities = slice(quantities.start, quantities.stop - count_setting_quantities(system, area))
        kind, element = system.quantities.kind[quantities], system.quantities.element_index[quantities]
        on_branch, is_current = kind >= FIRST_BRANCH_KIND, kind == SensorKind.CURRENT_KA
        target = np.array(element - first_bus)
        target[on_branch] = find_ends(element[on_branch], system.quantities.side[quantities][on_branch])
        home_bus = target.copy()
        home_bus[on_branch] = ends["bus"][target[on_branch]]
        injection_start = len(buses)
        flow_start = injection_start + own_count
        current_start = flow_start + len(ends)
        link_start = current_start + int(is_current.sum())
        ends["current_element"][target[is_current]] = np.arange(current_start, link_start)
        end_index = np.where(on_branch, target, 0)
        target[is_current] = np.arange(link_start - current_start)
        first_row = [1, 0, 2 * injection_start, 2 * injection_start + 1, 2 * flow_start, 2 * flow_start + 1]
        quantity_map = np.zeros(len(kind), layout.QUANTITY_MAP_DTYPE)
        quantity_map["row"] = np.array([*first_row, 2 * current_start])[kind] + 2 * target
        quantity_map["scale"] = np.array([1, np.pi / 180, *[1 / grid.base_mva] * 5])[kind]
        quantity_map["scale"][is_current] *= np.sqrt(3) * grid.buses.base_kv[first_bus + home_bus[is_current]]

        is_injection = (kind >= SensorKind.P_INJECTION_MW) & ~on_branch
        quantity_map["is_constrained"] = is_injection & grid.buses.is_zero_injection[first_bus + home_bus]

        sensors, sensor_quantity = self.get_analog_sensors(area)
        quantity_map["gateway"][sensor_quantity] = system.sensors.gateway_index[sensors] - partition.gateway_start[area]
        buses["gateway"] = -1
        buses["gateway"][home_bus] = quantity_map["gateway"]
        sigma = np.full(len(kind), np.inf)
        unit_scales = compute_unit_scales(grid, select_rows(system.sensors, sensors))
        sensor_sigmas = unit_scales * system.sensors.sigma[sensors]
        np.minimum.at(sigma, sensor_quantity, sensor_sigmas)
        sigma *= quantity_map["scale"]
        row_count = 2 * (link_start + len(ends))
        history = Columns(row_count, layout.HISTORY_DTYPE)
        history["gateway"] = -1
        history["gateway"][quantity_map["row"]] = quantity_map["gateway"]
        history["sensor_sigma"][quantity_map["row"]] = sigma
        history["is_constrained"][quantity_map["row"]] = quantity_map["is_constrained"]
        targets = quantity_map[sensor_quantity]
        np.maximum.at(
            history["max_sensor_sigma"], targets["row"], (sensor_sigmas * targets["scale"]).astype(np.float32)
        )
        history["bus"][quantity_map["row"]], history["end"][quantity_map["row"]] = home_bus, end_index

        trends = Columns(row_count, layout.TREND_DTYPE)
        trends["sensor_sigma"] = history["sensor_sigma"]
        trends["kind"] = layout.OTHER_TREND
        trends["kind"][: 2 * injection_start : 2] = layout.ANGLE_TREND
        trends["kind"][2 * flow_start : 2 * current_start : 2] = layout.ACTIVE_FLOW_TREND
        flow_sigmas = trends["sensor_sigma"][2 * flow_start : 2 * current_start].reshape(-1, 2, 2)
        flow_sigmas[:] = flow_sigmas.max(axis=1, keepdims=True)

        is_power = (kind >= SensorKind.P_INJECTION_MW) & ~is_current
        typical_sigma = float(np.median(sigma[is_power])) if is_power.any() else 0.005
        bus_sigma = np.full(len(buses), typical_sigma)
        np.minimum.at(bus_sigma, home_bus[is_power], sigma[is_power])
        np.minimum.at(bus_sigma, ends["bus"], bus_sigma[ends["far_bus"]])
        stiffness = np.bincount(ends["bus"], np.abs(ends["mutual_term"]), len(buses))
        constraint_sigma = np.minimum(CONSTRAINT_SIGMA_RATIO * bus_sigma, MAX_CONSTRAINT_SIGMA_PU)
        softest = np.full(len(buses), np.inf)
        np.minimum.at(softest, ends["bus"], MAX_VOLTAGE_SIGMA / np.maximum(np.abs(ends["drop_slope"]), 1e-9))
        constraint_sigma = np.minimum(constraint_sigma, np.maximum(softest, HIGH_IMPEDANCE_SIGMA_PU))
        constraint_sigma = np.maximum(constraint_sigma, self._min_voltage_sigma * stiffness)[:own_count]
        own_buses["constraint_weight"] = own_buses["zero_injection_weight"] = (
            grid.buses.is_zero_injection[own] / constraint_sigma**2
        )

        point = np.zeros((len(buses) + len(ends), 2))
        point[: len(buses), 1] = 1.0
        flow_sigma = max(1000 * typical_sigma, 3 * sigma[is_power].max(initial=0.0))
        # Behind a very high impedance, even a measured flow determines the angle only roughly.
        end_sigma = history["sensor_sigma"][2 * flow_start : 2 * current_start : 2].astype(np.float64)
        end_sigma = np.maximum(end_sigma, typical_sigma)
        information = (np.maximum(np.abs(ends["drop_slope"]), 1e-9) * end_sigma) ** -2
        bus_pivots = np.full(len(buses), boundary.voltage_pivot)
        np.minimum.at(bus_pivots, ends["bus"], np.maximum(MEASURED_PIVOT_RATIO * information, MIN_BUS_PIVOT))
        for _ in range(2):
            np.minimum.at(bus_pivots, ends["bus"], bus_pivots[ends["far_bus"]])
        tables = Tables(
            own_count=own_count,
            injection_start=injection_start,
            flow_start=flow_start,
            current_start=current_start,
            link_start=link_start,
            min_pivots=np.concatenate([bus_pivots, np.full(len(ends), flow_sigma**-2)]),
            typical_sigma=typical_sigma,
            buses=Columns.from_records(buses),
            ends=Columns.from_records(ends),
            branches=Columns.from_records(branches),
            incident_ends=incident_ends,
            flow_source=np.zeros(len(ends), np.uint8),
            rows=Columns(row_count, layout.ROW_DTYPE),
            history=history,
            facts=Columns(row_count, layout.FACT_DTYPE),
            steps=np.zeros(len(kind) + 1, layout.STEP_DTYPE),
            step_count=np.zeros(1, np.int64),
            first_times_us=np.zeros(row_count, np.int64),
            reported_times_us=np.zeros(partition.gateway_start[area + 1] - partition.gateway_start[area], np.int64),
            doubts=Columns(row_count, layout.DOUBT_DTYPE),
            trends=trends,
            variance_basis=Columns(row_count, layout.BASIS_DTYPE),
            is_critical=np.zeros(row_count, np.bool_),
            variance_error=np.zeros(1),
            tie_ends=np.flatnonzero(ends["is_own"] & (ends["tie_slot"] >= 0)).astype(np.int32),
            reading_age_s=np.zeros(1),
            activity=np.zeros(2),
            noise_share=np.zeros(1),
            point=point,
            estimate_point=point.copy(),
            values=np.zeros(row_count),
            estimates=np.zeros(row_count),
        )
        boundary_buses = find_buses(boundary.bus_index[boundary.get_variables(area)]).astype(np.int32)
        return tables, quantity_map, boundary_buses
