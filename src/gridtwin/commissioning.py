"""What a point list determines, from an estimate on exact readings of the model's own power flow."""

from dataclasses import replace
from pathlib import Path
from typing import Literal

import msgspec
import numpy as np

from gridtwin.arrays import BoolArray, Int64Array, RecordArray
from gridtwin.errors import InvalidInputError
from gridtwin.model.assembly import build_system, choose_area_count
from gridtwin.model.graph import find_components
from gridtwin.model.grid import Grid, get_end_buses
from gridtwin.model.importers.measurements import EMBEDDED_TIME_US
from gridtwin.model.importers.system import read_model_with_sensors
from gridtwin.model.power_flow import MIN_VOLTAGE_PU, PowerFlow, solve_power_flow
from gridtwin.model.sensors import FIRST_BRANCH_KIND, QUANTITY_KINDS, Position, Readings, SensorKind
from gridtwin.model.state import Label, State, ValueFlag
from gridtwin.model.system import System
from gridtwin.model.tables import select_rows
from gridtwin.model.validation import compute_unit_scales
from gridtwin.offline import estimate_readings
from gridtwin.topology.estimator import create_estimator

MAX_REDUNDANCY = 1e-4
"""A sensor is critical if its residual has less than this share of its variance: an error of 400 sigmas leaves 4."""
VOLTAGE_VARIANCE_ERROR = 0.05
"""Beside tight constraints, the variance of a critical voltage comes out up to 1.5% too small."""
SIGMA_PU = 5e-4
MAX_SUGGESTION_COUNT = 100
OPERATING_POINTS = ((0.3, False), (1.0, True), (0.3, True), (0.01, True))
"""For an island without a solution, in turn: the factor of its schedules, and whether its setpoints become 1 pu."""


class Suggestion(msgspec.Struct):
    kinds: list[str]
    element_id: int
    element_name: str
    side: Literal["from", "to"] | None
    min_gained_bus_count: int


class Check(msgspec.Struct):
    bus_count: int
    sensor_count: int
    invalid_rows: list[str]
    unobservable_bus_ids: list[int]
    """The buses whose voltage, or whose angle within their island, the sensors leave open."""
    unobservable_parts: list[list[int]]
    """The same buses by connected part, the largest first."""
    unobservable_branch_ids: list[int]
    de_energized_bus_ids: list[int]
    """In the model's positions. They are not checked."""
    critical_sensor_ids: list[str]
    suggested_sensors: list[Suggestion]
    notes: list[str]


def check_files(model_path: Path, sensors_path: Path | None, frequency_hz: float | None = None) -> Check:
    invalid_rows: list[str] = []
    model = read_model_with_sensors(model_path, sensors_path, frequency_hz, invalid_rows)
    assert model.sensors is not None
    check = check_system(build_system(model.grid, model.sensors, choose_area_count(model.grid)))
    return msgspec.structs.replace(check, invalid_rows=invalid_rows, notes=[*model.grid_notes, *model.notes])


def check_system(system: System) -> Check:
    grid, flow, system = system.grid, _solve_base_case(system.grid), _equalize_sigmas(system)
    state = estimate_readings(
        create_estimator(system, rejects_bad_data=False), _create_readings(system, flow), EMBEDDED_TIME_US
    )
    is_unobservable = flow.is_energized & (state.buses["label"][:, :2] == Label.UNKNOWN).any(axis=1)
    ends, is_closed = get_end_buses(grid), grid.branches.is_from_closed & grid.branches.is_to_closed
    is_flow_unknown = (state.branches["label"][:, :4] == Label.UNKNOWN).any(axis=1) & flow.is_energized[ends].any(
        axis=1
    )
    part = find_components(len(grid.buses), *ends[is_closed & is_unobservable[ends].all(axis=1)].T)[1]
    buses = np.flatnonzero(is_unobservable)
    buses = buses[np.lexsort((grid.buses.id[buses], part[buses]))]
    parts = np.split(grid.buses.id[buses], np.flatnonzero(np.diff(part[buses])) + 1) if len(buses) else []
    return Check(
        bus_count=len(grid.buses),
        sensor_count=int(np.count_nonzero(~system.sensors.is_manual)),
        invalid_rows=[],
        unobservable_bus_ids=sorted(grid.buses.id[buses].tolist()),
        unobservable_parts=sorted((ids.tolist() for ids in parts), key=lambda ids: (-len(ids), ids[0])),
        unobservable_branch_ids=sorted(grid.branches.id[is_flow_unknown].tolist()),
        de_energized_bus_ids=sorted(grid.buses.id[~flow.is_energized].tolist()),
        critical_sensor_ids=sorted(
            text.decode() for text in system.sensors.id[_find_critical_sensors(system, state)].tolist()
        ),
        suggested_sensors=_suggest_sensors(grid, state, is_unobservable, is_closed, is_flow_unknown),
        notes=[],
    )


def _equalize_sigmas(system: System) -> System:
    """With equal and small sigmas, the result depends on where the sensors are, and not on their accuracy."""
    sensors, kind = system.sensors, QUANTITY_KINDS[system.sensors.kind]
    sigma = np.select(
        [kind == SensorKind.VOLTAGE_PU, kind == SensorKind.ANGLE_DEG], [1, 180 / np.pi], system.grid.base_mva
    )
    sigma = np.where(
        kind < SensorKind.CURRENT_KA, SIGMA_PU * sigma / compute_unit_scales(system.grid, sensors), sensors.sigma
    )
    undeclared = np.full(len(sensors), np.nan)
    return replace(system, sensors=replace(sensors, sigma=sigma, deadband=undeclared, scan_period_s=undeclared))


def _solve_base_case(grid: Grid) -> PowerFlow:
    """Which values the sensors determine does not depend on the operating point."""
    buses, units, flow = grid.buses, grid.generators, solve_power_flow(grid)
    scale, is_flat = np.ones(len(buses)), np.zeros(len(buses), np.bool_)
    for point in OPERATING_POINTS:
        if not (is_unsolved := _find_unsolved_buses(flow)).any():
            break
        scale[is_unsolved], is_flat[is_unsolved] = point
        unit_scale, setpoint_pu = scale[units.bus_index], units.voltage_setpoint_pu
        setpoint_pu = np.where(is_flat[units.bus_index] & ~np.isnan(setpoint_pu), 1.0, setpoint_pu)
        scaled = replace(
            units, p_mw=unit_scale * units.p_mw, q_mvar=unit_scale * units.q_mvar, voltage_setpoint_pu=setpoint_pu
        )
        flow = solve_power_flow(
            replace(grid, buses=replace(buses, voltage_pu=buses.voltage_pu * ~is_flat), generators=scaled),
            load_p_mw=scale * buses.load_p_mw,
            load_q_mvar=scale * buses.load_q_mvar,
        )
    if (is_unsolved := _find_unsolved_buses(flow)).any():
        raise InvalidInputError(
            f"the power flow of the island of bus {buses.id[is_unsolved].min()} has no solution even at 1% of its load"
        )
    if not flow.is_energized.any():
        raise InvalidInputError("the model has no source")
    return flow


def _find_unsolved_buses(flow: PowerFlow) -> BoolArray:
    """An island of one node always converges, even to a placeholder setpoint."""
    return np.asarray(flow.is_energized & ~(np.abs(flow.voltage_pu) > MIN_VOLTAGE_PU))


def _create_readings(system: System, flow: PowerFlow) -> Readings:
    """Currents are left out, because they only refine what other readings determine."""
    grid, sensors = system.grid, system.sensors
    kind, element, side = QUANTITY_KINDS[sensors.kind], sensors.element_index, sensors.side
    voltage, injection, power = flow.voltage_pu, flow.injection_mva, np.stack([flow.from_power_mva, flow.to_power_mva])
    is_closed = np.stack([grid.branches.is_from_closed, grid.branches.is_to_closed])
    positions, steps = np.zeros(len(grid.branches)), np.zeros(len(grid.shunt_steps))
    positions[grid.taps.branch_index[grid.taps.is_initial]] = grid.taps.position[grid.taps.is_initial]
    first_rows = np.flatnonzero(np.diff(grid.shunt_steps.shunt_id, prepend=grid.shunt_steps.shunt_id[:1] - 1))
    steps[first_rows] = grid.shunt_steps.step[grid.shunt_steps.is_initial]
    tables: dict[SensorKind, RecordArray] = {
        SensorKind.VOLTAGE_PU: np.abs(voltage),
        SensorKind.ANGLE_DEG: np.angle(voltage, deg=True),
        SensorKind.P_INJECTION_MW: injection.real,
        SensorKind.Q_INJECTION_MVAR: injection.imag,
        SensorKind.P_FLOW_MW: power.real,
        SensorKind.Q_FLOW_MVAR: power.imag,
        SensorKind.BREAKER: np.where(is_closed, Position.CLOSED, Position.OPEN),
        SensorKind.TAP_POSITION: positions,
        SensorKind.SHUNT_STEP: steps,
        SensorKind.GENERATOR_STATUS: grid.generators.is_in_service,
    }
    value = np.full(len(sensors), np.nan)
    for key, table in tables.items():
        rows = np.flatnonzero((kind == key) & ~sensors.is_manual)
        value[rows] = np.atleast_2d(table)[side[rows], element[rows]]
    # Exact zeros would look like a failed input.
    is_analog = kind < SensorKind.CURRENT_KA
    value[is_analog] = (value / compute_unit_scales(grid, sensors) + 1e-6 * sensors.sigma)[is_analog]
    count = len(sensors)
    readings = Readings(
        np.arange(count, dtype=np.int32), np.full(count, EMBEDDED_TIME_US), value, np.zeros(count, np.uint8)
    )
    return select_rows(readings, ~np.isnan(value))


def _find_critical_sensors(system: System, state: State) -> Int64Array:
    """The estimate of a critical sensor's quantity is no more accurate than its reading."""
    sensors, kind = system.sensors, QUANTITY_KINDS[system.sensors.kind]
    rows = np.flatnonzero(kind < SensorKind.CURRENT_KA)
    rows = rows[np.bincount(system.sensor_target_index[rows])[system.sensor_target_index[rows]] == 1]
    is_on_branch, element = kind[rows] >= FIRST_BRANCH_KIND, sensors.element_index[rows]
    cells = np.zeros(len(rows), state.buses.dtype)
    cells[~is_on_branch] = state.buses[element[~is_on_branch], kind[rows][~is_on_branch]]
    columns = 2 * sensors.side[rows] + kind[rows].astype(np.int64) - FIRST_BRANCH_KIND
    cells[is_on_branch] = state.branches[element[is_on_branch], columns[is_on_branch]]
    sigma = sensors.sigma * compute_unit_scales(system.grid, sensors)
    redundancy, has_flag = 1 - (cells["sigma"] / sigma[rows]) ** 2, cells["flags"] & ValueFlag.CRITICAL.value != 0
    is_voltage = kind[rows] <= SensorKind.ANGLE_DEG
    is_critical = (redundancy < MAX_REDUNDANCY) | (is_voltage & has_flag & (redundancy < VOLTAGE_VARIANCE_ERROR))
    return np.asarray(rows[is_critical & (cells["label"] == Label.OBSERVED)])


def _suggest_sensors(
    grid: Grid, state: State, is_unobservable: BoolArray, is_closed: BoolArray, is_flow_unknown: BoolArray
) -> list[Suggestion]:
    """Known flows join buses to a set whose voltages all follow from one. A meter joins a set to the known ones."""
    ends = get_end_buses(grid)
    is_joining = is_closed & (~is_flow_unknown | (grid.branches.reactance_pu == 0) & (grid.branches.resistance_pu == 0))
    flow_island = find_components(len(grid.buses), *ends[is_joining].T)[1]
    gains = np.bincount(flow_island, is_unobservable)
    branches = np.flatnonzero(is_closed & is_flow_unknown & (is_unobservable[ends].sum(axis=1) == 1))
    side = is_unobservable[ends[branches, 0]].astype(np.int64)  # The observable end.
    islands, first = np.unique(flow_island[ends[branches, 1 - side]], return_index=True)
    order = np.lexsort((grid.branches.id[branches[first]], -gains[islands]))[:MAX_SUGGESTION_COUNT]
    suggestions = [
        Suggestion(
            ["p_flow_mw", "q_flow_mvar"],
            int(grid.branches.id[row]),
            grid.branches.name[row].decode(),
            "to" if end else "from",
            int(gain),
        )
        for row, end, gain in zip(branches[first][order], side[first][order], gains[islands][order], strict=True)
    ]
    buses = np.flatnonzero(
        is_unobservable & (state.buses["label"][:, 0] == Label.UNKNOWN) & ~np.isin(flow_island, islands)
    )
    islands, first = np.unique(flow_island[buses], return_index=True)
    order = np.argsort(-gains[islands], kind="stable")[:MAX_SUGGESTION_COUNT]
    suggestions += [
        Suggestion(["voltage_pu"], int(grid.buses.id[row]), grid.buses.name[row].decode(), None, int(gain))
        for row, gain in zip(buses[first][order], gains[islands][order], strict=True)
    ]
    return sorted(suggestions, key=lambda item: -item.min_gained_bus_count)[:MAX_SUGGESTION_COUNT]
