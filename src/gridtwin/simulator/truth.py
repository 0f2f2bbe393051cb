"""Solves the AC power flows of a run and writes them to the truth table."""

import shutil
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

import numpy as np

from gridtwin.arrays import BoolArray, Int64Array, RecordArray
from gridtwin.errors import InvalidInputError
from gridtwin.model.grid import Grid, get_end_buses
from gridtwin.model.power_flow import PowerFlow, solve_power_flow
from gridtwin.model.sensors import Position
from gridtwin.model.system import System
from gridtwin.runtime.process import get_core_count
from gridtwin.simulator.events import EventPlan, EventPlanner, Region, get_closed_ends
from gridtwin.simulator.grid_changes import apply_grid_changes, perturb_parameters
from gridtwin.simulator.sampling import create_generator
from gridtwin.simulator.scenario import Scenario
from gridtwin.simulator.setting_sensors import compute_setting_values
from gridtwin.simulator.tables import (
    GRID_CHANGE_DTYPE,
    LOAD_CHANGE_DTYPE,
    find_active,
    get_first_setting_column,
    split_row,
)

MAX_THREAD_COUNT = 8
"""lightsim2grid releases the GIL, and takes about four fifths of the time."""
MAX_VOLTAGE_DEVIATION_PU = 0.2
"""A change that moves a voltage further than this from the base case is implausible, and is withdrawn."""
DRIFT_PERIOD_S = 600.0
DRIFT_WAVE_COUNT = 4
"""The number of periods of the load drift across the grid's extent."""
FLUCTUATION_PERIODS_S = (30.0, 120.0)
MIN_THREADED_BUS_COUNT = 1000


class TruthSolver:
    """Solves any row by itself, starting from the base case, so that the result is independent of the order."""

    def __init__(self, scenario: Scenario, grid: Grid, seed: int) -> None:
        random = create_generator(seed, "truth")
        substations = grid.substations
        self.grid = perturb_parameters(grid, scenario.grid, random)
        self._drift_amplitude = scenario.events.load_drift
        extent_km = max(np.ptp(substations.x_km), np.ptp(substations.y_km), 1.0)
        heading = random.uniform(0.0, 2 * np.pi)
        distance_km = substations.x_km * np.cos(heading) + substations.y_km * np.sin(heading)
        self._drift_phase = (DRIFT_WAVE_COUNT * distance_km / extent_km)[grid.buses.substation_index]
        self._fluctuation_amplitude = scenario.events.load_fluctuation
        self._fluctuation_phase = random.random(len(grid.buses))
        self._fluctuation_period_s = random.uniform(*FLUCTUATION_PERIODS_S, len(grid.buses))
        self._base = solve_power_flow(self.grid)
        if not self._base.is_converged:
            raise InvalidInputError(f"the power flow of grid={scenario.grid} does not converge")

    def solve_row(self, plan: EventPlan, row: int) -> PowerFlow | None:
        """Return None if the power flow does not converge or is implausible."""
        grid = apply_grid_changes(self.grid, plan.grid_changes, row)
        phase = self._drift_phase + plan.flow_times_us[row] * 1e-6 / DRIFT_PERIOD_S
        load_scale = 1.0 + self._drift_amplitude * np.sin(2 * np.pi * phase)
        phase = self._fluctuation_phase + plan.flow_times_us[row] * 1e-6 / self._fluctuation_period_s
        load_scale += self._fluctuation_amplitude * np.sin(2 * np.pi * phase)
        changes = plan.load_changes[find_active(plan.load_changes, row)]
        change_mw = np.bincount(changes["bus_index"], changes["change_mw"], len(grid.buses))
        is_in_service = np.array(grid.generators.is_in_service)
        for region in plan.regions:
            if region.spec.kind == "blackout" and region.start_row <= row < region.end_row:
                is_in_service &= ~region.contains_bus[grid.generators.bus_index]
        is_closed = get_closed_ends(grid, plan.trips, row)
        flow = solve_power_flow(
            grid,
            is_from_closed=is_closed[:, 0],
            is_to_closed=is_closed[:, 1],
            load_p_mw=grid.buses.load_p_mw * load_scale + change_mw,
            load_q_mvar=grid.buses.load_q_mvar * load_scale,
            is_generator_in_service=is_in_service,
            initial_voltage=self._base.voltage_pu,
        )
        deviation_pu = np.abs(np.abs(flow.voltage_pu) - np.abs(self._base.voltage_pu))[flow.is_energized]
        return flow if flow.is_converged and (deviation_pu <= MAX_VOLTAGE_DEVIATION_PU).all() else None

    def is_region_usable(self, region: Region, trips: RecordArray) -> bool:
        """Return whether the rest of the grid, and most of an island, operate once `trips` have cut the region off."""
        times_us = np.zeros(region.start_row + 1, np.int64)
        plan = EventPlan(times_us, [region], trips, np.zeros(0, LOAD_CHANGE_DTYPE), np.zeros(0, GRID_CHANGE_DTYPE))
        flow = self.solve_row(plan, region.start_row)
        return flow is not None and (
            region.spec.kind != "island" or flow.is_energized[region.contains_bus].mean() > 0.5
        )


def write_row(grid: Grid, flow: PowerFlow, is_closed: BoolArray, row: RecordArray) -> None:
    buses, ends = split_row(grid, row)
    magnitude_pu = np.abs(flow.voltage_pu)
    angle_deg = np.where(flow.is_energized, np.angle(flow.voltage_pu, deg=True), np.nan)
    island = np.where(flow.is_energized, flow.island_index, -1)
    buses[:] = np.column_stack([magnitude_pu, angle_deg, flow.injection_mva.real, flow.injection_mva.imag, island])
    power_mva = np.column_stack([flow.from_power_mva, flow.to_power_mva])
    voltage_kv = (magnitude_pu * grid.buses.base_kv)[get_end_buses(grid)]
    current_ka = np.abs(power_mva) / (np.sqrt(3.0) * np.where(voltage_kv > 0, voltage_kv, np.inf))
    position = np.where(is_closed, Position.CLOSED, Position.OPEN)
    ends[:] = np.stack([power_mva.real, power_mva.imag, current_ka, position], axis=2)


def solve_truth(scenario: Scenario, system: System, seed: int, path: Path) -> EventPlan:
    """Write the truth table to `path`. Return the plan that it follows, without the changes that had no solution."""
    planner = EventPlanner(scenario, system, seed)
    first_setting = get_first_setting_column(system.grid)
    shape = (len(planner.flow_times_us), first_setting + len(compute_setting_values(system, system.grid)))
    size, free_size = 4 * shape[0] * shape[1], shutil.disk_usage(path.parent).free
    if size > free_size // 2:
        raise InvalidInputError(
            f"ground truth for duration_s={scenario.duration_s} needs {size >> 20} MiB, over half of the "
            f"{free_size >> 20} MiB free in {path.parent.parent}; shorten the run or set GRIDTWIN_CACHE"
        )
    solver = TruthSolver(scenario, system.grid, seed)
    plan = planner.plan_events(solver.is_region_usable)
    table = np.lib.format.open_memmap(path, "w+", np.float32, shape)

    def fill_row(row: int) -> bool:
        if flow := solver.solve_row(plan, row):
            write_row(solver.grid, flow, get_closed_ends(solver.grid, plan.trips, row), table[row])
            if first_setting < shape[1]:
                true_grid = apply_grid_changes(solver.grid, plan.grid_changes, row)
                table[row, first_setting:] = compute_setting_values(system, true_grid)
        return flow is not None

    rows = np.arange(shape[0])
    thread_count = min(MAX_THREAD_COUNT, get_core_count()) if len(system.grid.buses) >= MIN_THREADED_BUS_COUNT else 1
    with ThreadPoolExecutor(thread_count) as pool:
        while len(rows):
            is_solved = np.array(list(pool.map(fill_row, rows.tolist())))
            plan, rows = _withdraw_changes(plan, rows[~is_solved].tolist())
    return plan


def _withdraw_changes(plan: EventPlan, failed_rows: list[int]) -> tuple[EventPlan, Int64Array]:
    """Remove the likeliest cause of each run of failed rows. Return the new plan and the rows to solve again."""
    trips, changes, grid_changes = plan.trips, plan.load_changes, plan.grid_changes
    is_grid_change_withdrawn = np.zeros(len(grid_changes), bool)
    is_random = ~trips["is_boundary"]
    is_trip_withdrawn, is_change_withdrawn = np.zeros(len(trips), bool), np.zeros(len(changes), bool)
    is_outdated = np.zeros(len(plan.flow_times_us), bool)
    is_outdated[failed_rows] = True
    for row in [row for row in failed_rows if row == 0 or not is_outdated[row - 1]]:
        for is_withdrawn, is_suspect in (
            (is_trip_withdrawn, is_random & (trips["start_row"] == row)),
            (is_grid_change_withdrawn, grid_changes["start_row"] == row),
            (is_change_withdrawn, changes["start_row"] == row),
            (is_trip_withdrawn, is_random & find_active(trips, row)),
            (is_change_withdrawn, find_active(changes, row)),
            (is_grid_change_withdrawn, find_active(grid_changes, row)),
        ):
            if is_suspect.any():
                is_withdrawn |= is_suspect
                break
        else:
            raise InvalidInputError(
                f"the grid has no plausible power flow {plan.flow_times_us[row] * 1e-6:.1f} s into the run; "
                "reduce events.load_drift or the region events"
            )
    for change in (*trips[is_trip_withdrawn], *changes[is_change_withdrawn], *grid_changes[is_grid_change_withdrawn]):
        is_outdated[change["start_row"] : change["end_row"]] = True
    plan = replace(plan, trips=trips[~is_trip_withdrawn], load_changes=changes[~is_change_withdrawn])
    return replace(plan, grid_changes=grid_changes[~is_grid_change_withdrawn]), np.flatnonzero(is_outdated)
