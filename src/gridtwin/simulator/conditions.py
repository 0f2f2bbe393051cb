"""Plans the state of the telemetry in a run: gateway outages and faults, sensor corruption, and traffic shares."""

import numpy as np

from gridtwin.arrays import Int64Array, RecordArray
from gridtwin.model.sensors import IS_DISCRETE, SensorKind
from gridtwin.model.system import System
from gridtwin.model.validation import find_home_buses
from gridtwin.simulator.corruptions import CorruptionPlanner
from gridtwin.simulator.events import EventPlan
from gridtwin.simulator.sampling import create_generator, order_candidates
from gridtwin.simulator.scenario import Scenario
from gridtwin.simulator.tables import (
    DRIFT_DTYPE,
    GATEWAY_DTYPE,
    OFFLINE_DTYPE,
    PHASE_SPACING_US,
    SENSOR_DTYPE,
    CorruptionKind,
    get_sensor_columns,
)
from gridtwin.simulator.timing import set_gateway_timing, set_sensor_timing


def plan_gateways(
    scenario: Scenario, system: System, plan: EventPlan, seed: int
) -> tuple[RecordArray, RecordArray, list[Int64Array]]:
    """Return the gateway table (GATEWAY_DTYPE), the offline periods (OFFLINE_DTYPE) and each fault's gateways."""
    random = create_generator(seed, "gateways")
    gateway_count = len(system.sensors.gateway_id)
    gateways = np.zeros(gateway_count, GATEWAY_DTYPE)
    set_gateway_timing(scenario, system.sensors, seed, gateways)
    phase_count = scenario.flush_interval_us // PHASE_SPACING_US
    gateway_phase = random.permutation(gateway_count) * phase_count // gateway_count
    gateways["phase_us"] = scenario.flush_interval_us - gateway_phase * PHASE_SPACING_US
    gateways["traffic_rank"] = random.permutation(gateway_count) + 1
    first_sensors = np.minimum(system.gateway_sensor_start[:-1], len(system.sensors) - 1)
    sensors = system.sensors
    gateway_bus = find_home_buses(system.grid, sensors.kind, sensors.element_index, sensors.side)[first_sensors]
    substation = system.grid.buses.substation_index[gateway_bus]
    heading = random.uniform(0.0, 2 * np.pi)
    x_km, y_km = system.grid.substations.x_km[substation], system.grid.substations.y_km[substation]
    gateways["front_rank"] = np.argsort(np.argsort(x_km * np.cos(heading) + y_km * np.sin(heading), kind="stable"))

    periods = [np.zeros(0, OFFLINE_DTYPE)]

    def add_periods(indices: Int64Array, start_s: float, duration_s: float) -> None:
        rows = np.zeros(len(indices), OFFLINE_DTYPE)
        rows["gateway_index"] = indices
        rows["start_us"] = scenario.get_offset_us(start_s)
        rows["end_us"] = scenario.get_offset_us(start_s + duration_s)
        periods.append(rows)

    for region in plan.regions:
        if region.spec.kind == "gateway_outage":
            add_periods(np.flatnonzero(region.contains_bus[gateway_bus]), region.spec.start_s, region.spec.duration_s)
    fault_gateways = []
    for fault in scenario.gateway_faults:
        chosen = order_candidates(system.grid, np.arange(gateway_count), gateway_bus, fault.location, seed, random)
        chosen = chosen[: fault.count]
        fault_gateways.append(chosen)
        if fault.kind == "reboot":
            add_periods(chosen, fault.start_s, fault.duration_s)
            if fault.returns_with == "unset_clock":
                return_s = fault.start_s + fault.duration_s
                gateways["unset_clock_start_us"][chosen] = scenario.get_offset_us(return_s)
                gateways["unset_clock_end_us"][chosen] = scenario.get_offset_us(return_s + fault.recovery_s)
        elif fault.kind == "wrong_clock":
            gateways["clock_offset_us"][chosen] = round(fault.clock_offset_s * 1e6)
        else:
            gateways[fault.kind][chosen] = True
    if scenario.backlog and scenario.backlog.disconnect_s:
        backlog = scenario.backlog
        add_periods(np.arange(gateway_count), backlog.start_s - backlog.disconnect_s, backlog.disconnect_s)
    return gateways, np.concatenate(periods), fault_gateways


def plan_sensors(
    scenario: Scenario, system: System, plan: EventPlan, fault_gateways: list[Int64Array], seed: int
) -> tuple[RecordArray, ...]:
    """Return the `sensors`, `corruptions`, `drifts` and `drift_buses` of RunTables."""
    random = create_generator(seed, "sensors")
    sensors = system.sensors
    table = np.zeros(len(sensors), SENSOR_DTYPE)
    table["column"] = get_sensor_columns(system.grid, sensors)
    table["sigma"] = np.where(IS_DISCRETE[sensors.kind], 0.0, sensors.sigma)
    table["kind"], table["is_on_change"] = sensors.kind, sensors.is_on_change
    table["corruption_index"] = table["drift_index"] = -1
    set_sensor_timing(scenario, sensors, seed, table)

    # Within each gateway, the periodic sensors take the first ranks in a random order.
    order = np.argsort(sensors.gateway_index + (sensors.is_on_change + random.random(len(sensors))) / 2)
    rank = np.empty(len(sensors))
    rank[order] = np.arange(len(sensors)) - system.gateway_sensor_start[sensors.gateway_index] + 1
    is_slow = np.bincount(sensors.gateway_index, (table["scan_interval"] > 0) | (table["deadband"] > 0)) > 0
    weight = np.where(sensors.is_on_change | is_slow[sensors.gateway_index], 0.0, rank**-scenario.traffic.zipf_exponent)
    table["share"] = weight / np.maximum(np.bincount(sensors.gateway_index, weight), 1.0)[sensors.gateway_index]

    islands = [region for region in plan.regions if region.spec.kind == "island"]
    drifts = [(island.start_row, island.end_row, 360.0 * island.spec.frequency_offset_hz) for island in islands]
    drift_buses = np.array([island.contains_bus for island in islands], bool).reshape(-1, len(system.grid.buses))
    angle_sensors = np.flatnonzero(sensors.kind == SensorKind.ANGLE_DEG)
    for drift_index, contains_bus in enumerate(drift_buses):
        table["drift_index"][angle_sensors[contains_bus[sensors.element_index[angle_sensors]]]] = drift_index

    planner = CorruptionPlanner(scenario, system, plan, table, seed, random)
    planner.add_event_failures()
    for fault, gateways in zip(scenario.gateway_faults, fault_gateways, strict=True):
        if fault.kind == "reboot" and fault.returns_with.startswith("zeros"):
            kind = CorruptionKind[fault.returns_with.upper()]
            planner.add_gateway_failure(kind, gateways, fault.start_s, fault.duration_s + fault.recovery_s)
    for spec in scenario.corruptions:
        planner.add_corruption(spec)
    return table, planner.corruptions, np.array(drifts, DRIFT_DTYPE), drift_buses
