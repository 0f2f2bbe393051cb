"""Plans the state of the telemetry in a run: gateway outages and faults, sensor corruption, and traffic shares."""

from typing import Any

import numpy as np

from gridtwin.arrays import BoolArray, Int64Array, RecordArray
from gridtwin.model.sensors import Position, Quality, SensorKind
from gridtwin.model.system import System
from gridtwin.model.validation import find_home_buses
from gridtwin.simulator.events import EventPlan, create_generator, find_event_rows
from gridtwin.simulator.scenario import CorruptionSpec, Scenario
from gridtwin.simulator.tables import (
    CORRUPTION_DTYPE,
    DRIFT_DTYPE,
    GATEWAY_DTYPE,
    OFFLINE_DTYPE,
    PHASE_SPACING_US,
    SENSOR_DTYPE,
    CorruptionKind,
    get_sensor_columns,
)

POWER_KINDS = (SensorKind.P_INJECTION_MW, SensorKind.Q_INJECTION_MVAR, SensorKind.P_FLOW_MW, SensorKind.Q_FLOW_MVAR)
GROSS_ERROR_SIGMAS = (20.0, 100.0)
SUBSTITUTION_ERROR_SIGMAS = 10.0
SCALE_ERRORS = (0.5, 0.8, 1.25, 2.0)


def plan_gateways(scenario: Scenario, system: System, plan: EventPlan, seed: int) -> tuple[RecordArray, RecordArray]:
    """Return the gateway table (GATEWAY_DTYPE) and the offline periods (OFFLINE_DTYPE)."""
    random = create_generator(seed, "gateways")
    gateway_count = len(system.sensors.gateway_id)
    gateways = np.zeros(gateway_count, GATEWAY_DTYPE)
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
    for fault in scenario.gateway_faults:
        chosen = random.permutation(gateway_count)[: fault.count]
        if fault.kind == "reboot":
            add_periods(chosen, fault.start_s, fault.duration_s)
        elif fault.kind == "wrong_clock":
            gateways["clock_offset_us"][chosen] = round(fault.clock_offset_s * 1e6)
        else:
            gateways[fault.kind][chosen] = True
    if scenario.backlog and scenario.backlog.disconnect_s:
        backlog = scenario.backlog
        add_periods(np.arange(gateway_count), backlog.start_s - backlog.disconnect_s, backlog.disconnect_s)
    return gateways, np.concatenate(periods)


def plan_sensors(scenario: Scenario, system: System, plan: EventPlan, seed: int) -> tuple[RecordArray, ...]:
    """Return the `sensors`, `corruptions`, `drifts` and `drift_buses` of RunTables."""
    random = create_generator(seed, "sensors")
    sensors = system.sensors
    table = np.zeros(len(sensors), SENSOR_DTYPE)
    table["column"] = get_sensor_columns(system.grid, sensors)
    table["sigma"] = np.where(sensors.kind == SensorKind.BREAKER, 0.0, sensors.sigma)
    table["kind"], table["is_on_change"] = sensors.kind, sensors.is_on_change
    table["corruption_index"] = table["drift_index"] = -1

    # Within each gateway, the periodic sensors take the first ranks in a random order.
    order = np.argsort(sensors.gateway_index + (sensors.is_on_change + random.random(len(sensors))) / 2)
    rank = np.empty(len(sensors))
    rank[order] = np.arange(len(sensors)) - system.gateway_sensor_start[sensors.gateway_index] + 1
    weight = np.where(sensors.is_on_change, 0.0, rank**-scenario.traffic.zipf_exponent)
    table["share"] = weight / np.maximum(np.bincount(sensors.gateway_index, weight), 1.0)[sensors.gateway_index]

    islands = [region for region in plan.regions if region.spec.kind == "island"]
    drifts = [(island.start_row, island.end_row, 360.0 * island.spec.frequency_offset_hz) for island in islands]
    drift_buses = np.array([island.contains_bus for island in islands], bool).reshape(-1, len(system.grid.buses))
    angle_sensors = np.flatnonzero(sensors.kind == SensorKind.ANGLE_DEG)
    for drift_index, contains_bus in enumerate(drift_buses):
        table["drift_index"][angle_sensors[contains_bus[sensors.element_index[angle_sensors]]]] = drift_index

    corruptions = np.zeros(0, CORRUPTION_DTYPE)
    for spec in scenario.corruptions:
        rows = find_event_rows(scenario, plan.flow_times_us, spec.start_s, spec.duration_s)
        if rows[0] == rows[1]:
            continue
        is_candidate = _find_corruptible(spec, system, plan, rows) & (table["corruption_index"] < 0)
        added = _create_corruptions(spec, system, table, _choose_sensors(spec, system, is_candidate, random), random)
        added["start_row"], added["end_row"] = rows
        table["corruption_index"][added["sensor_index"]] = len(corruptions) + np.arange(len(added))
        corruptions = np.concatenate([corruptions, added], dtype=CORRUPTION_DTYPE)
    return table, corruptions, np.array(drifts, DRIFT_DTYPE), drift_buses


def _find_corruptible(spec: CorruptionSpec, system: System, plan: EventPlan, rows: list[int]) -> BoolArray:
    kind, sensors = CorruptionKind[spec.kind.upper()], system.sensors
    is_breaker: BoolArray = sensors.kind == SensorKind.BREAKER
    if kind == CorruptionKind.SEQUENCE_GAP:  # Only a breaker that operates has a report to lose.
        trips = plan.trips[(rows[0] <= plan.trips["start_row"]) & (plan.trips["start_row"] < rows[1])]
        return is_breaker & sensors.is_on_change & np.isin(sensors.element_index, trips["branch_index"])
    if kind >= CorruptionKind.WRONG_STATUS:
        return is_breaker
    if kind == CorruptionKind.REVERSED:
        return np.isin(sensors.kind, POWER_KINDS)
    if kind == CorruptionKind.MISSCALED:
        return ~np.isin(sensors.kind, (SensorKind.ANGLE_DEG, SensorKind.BREAKER))
    return ~is_breaker


def _choose_sensors(
    spec: CorruptionSpec, system: System, is_candidate: BoolArray, random: np.random.Generator
) -> Int64Array:
    """Return the candidates in `spec.count` random groups. A breaker's sensors share its auxiliary contact."""
    if spec.scope == "gateway":
        group = system.sensors.gateway_index
    elif CorruptionKind[spec.kind.upper()] >= CorruptionKind.WRONG_STATUS:
        group = system.sensor_target_index
    else:
        group = np.arange(len(is_candidate), dtype=np.int32)
    chosen = random.permutation(np.unique(group[is_candidate]))[: spec.count]
    return np.flatnonzero(is_candidate & np.isin(group, chosen))


def _create_corruptions(
    spec: CorruptionSpec, system: System, table: RecordArray, indices: Int64Array, random: np.random.Generator
) -> RecordArray:
    kind, count, sigma = CorruptionKind[spec.kind.upper()], len(indices), table["sigma"][indices]
    fields: dict[CorruptionKind, dict[str, Any]] = {
        CorruptionKind.GROSS: {
            "bias": sigma * random.uniform(*GROSS_ERROR_SIGMAS, count) * random.choice([-1, 1], count)
        },
        CorruptionKind.STUCK: {"is_frozen": True},
        CorruptionKind.REVERSED: {"gain": -1.0},
        CorruptionKind.MISSCALED: {"gain": random.choice(SCALE_ERRORS, count)},
        CorruptionKind.SUBSTITUTED: {
            "is_frozen": True,
            "bias": sigma * SUBSTITUTION_ERROR_SIGMAS,
            "quality": Quality.SUBSTITUTED,
        },
        CorruptionKind.COMMUNICATION_LOST: {"is_frozen": True, "quality": Quality.COMMUNICATION_LOST},
        CorruptionKind.WRONG_STATUS: {"gain": -1.0, "bias": Position.OPEN + Position.CLOSED},
        CorruptionKind.INTERMEDIATE_STATUS: {"gain": 0.0, "bias": Position.INTERMEDIATE},
        CorruptionKind.BAD_STATUS: {"gain": 0.0, "bias": Position.BAD},
    }
    rows = np.zeros(count, CORRUPTION_DTYPE)
    rows["sensor_index"], rows["kind"], rows["column"], rows["gain"] = indices, kind, table["column"][indices], 1.0
    for name, value in fields.get(kind, {}).items():
        rows[name] = value
    if kind == CorruptionKind.MISWIRED:
        rows["column"] = [_find_other_column(system, table, int(index)) for index in indices]
        rows = rows[rows["column"] != table["column"][indices]]
    return rows


def _find_other_column(system: System, table: RecordArray, sensor_index: int) -> int:
    """Return the next quantity of the sensor's kind in its gateway, cyclically; its own if there is no other."""
    gateway = system.sensors.gateway_index[sensor_index]
    peers = table[system.gateway_sensor_start[gateway] : system.gateway_sensor_start[gateway + 1]]
    columns = np.unique(peers["column"][peers["kind"] == table["kind"][sensor_index]])
    return int(columns[np.searchsorted(columns, table["column"][sensor_index], side="right") % len(columns)])
