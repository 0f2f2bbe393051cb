"""One run of a scenario, as pure functions of the scenario, the seed and the start time.

Every time in this interface is in microseconds since the Unix epoch.
"""

from dataclasses import dataclass
from functools import cached_property
from pathlib import Path

import numpy as np

from gridtwin.arrays import BoolArray, ByteArray, FloatArray, IndexArray, Int64Array, RecordArray
from gridtwin.model.grid import Grid
from gridtwin.model.sensors import Position, Readings, SensorKind
from gridtwin.model.system import System
from gridtwin.model.tables import select_rows
from gridtwin.simulator import kernels
from gridtwin.simulator.compilation import warm_up_traffic
from gridtwin.simulator.delivery import find_usable_readings
from gridtwin.simulator.grid_changes import apply_grid_changes, perturb_parameters
from gridtwin.simulator.preparation import get_run_directory, load_scenario_system
from gridtwin.simulator.sampling import create_generator
from gridtwin.simulator.scenario import MAX_CLOCK_ERROR_US, Scenario
from gridtwin.simulator.steps import StepKind
from gridtwin.simulator.tables import (
    CORRUPT_FLAG,
    ISLAND_COLUMN,
    NOISY_FLAG,
    POSITION_COLUMN,
    UNSET_CLOCK_START_US,
    CorruptionKind,
    find_active,
    load_run_tables,
    split_row,
)
from gridtwin.simulator.traffic import Traffic

__all__ = ["CorruptionKind", "Simulation", "StepKind", "Truth", "load_scenario_system", "prepare_simulation"]

CORRUPTION_PERIOD_DTYPE = np.dtype([("sensor_index", "<i4"), ("kind", "u1"), ("start_us", "<i8"), ("end_us", "<i8")])


@dataclass(frozen=True)
class Truth:
    buses: FloatArray
    """Shape (bus_count, len(BUS_COLUMNS)). A de-energized bus has voltage 0 and angle NaN."""
    branches: FloatArray
    """Shape (branch_count, len(BRANCH_COLUMNS)). The loading is NaN without a rating."""
    island_index: IndexArray
    """-1 for a de-energized bus."""
    is_closed: BoolArray
    """Shape (branch_count, 2), by Side."""
    breaker_positions: ByteArray

    @property
    def is_energized(self) -> BoolArray:
        return self.island_index >= 0


def prepare_simulation(scenario: Scenario, seed: int) -> None:
    """Build the grid, solve ground truth and compile the kernels, unless they are cached."""
    warm_up_traffic(Simulation(scenario, seed, 0).traffic)


class Simulation:
    def __init__(
        self, scenario: Scenario, seed: int, start_time_us: int, prepared: tuple[System, Path] | None = None
    ) -> None:
        """`start_time_us` is the start of the warm-up. `prepared`, a system and its `build_run`, bypasses the cache."""
        self.scenario = scenario
        self.seed = seed
        self.start_time_us = start_time_us
        self.measurement_start_us = start_time_us + scenario.get_offset_us(0)
        self.end_us = start_time_us + scenario.length_us
        self.system, self._directory = prepared or (
            load_scenario_system(scenario, seed),
            get_run_directory(scenario, seed),
        )
        self.tables = load_run_tables(self._directory)
        self.flow_times_us: Int64Array = start_time_us + self.tables.flow_times_us
        self.clock_offset_us: Int64Array = self.tables.gateways["clock_offset_us"]
        self.has_wrong_clock: BoolArray = np.abs(self.clock_offset_us) > MAX_CLOCK_ERROR_US
        self._steps: RecordArray = np.load(self._directory / "steps.npy")
        self._breaker_changes: RecordArray = np.load(self._directory / "breaker_changes.npy")

    @cached_property
    def traffic(self) -> Traffic:
        return Traffic(self.scenario, self.system, self.tables, self.seed)

    @property
    def backlog_window_count(self) -> int:
        return len(self.traffic.backlog_window_starts_us)

    def get_truth(self, time_us: int) -> Truth:
        grid, tables = self.system.grid, self.tables
        row = self._find_row(time_us)
        buses, ends = split_row(grid, tables.truth[row].astype(np.float64))
        for drift, contains_bus in zip(tables.drifts, tables.drift_buses, strict=True):
            if drift["start_row"] <= row < drift["end_row"]:
                elapsed_s = (time_us - self.flow_times_us[drift["start_row"]]) % self.scenario.length_us * 1e-6
                buses[contains_bus, SensorKind.ANGLE_DEG] += drift["deg_per_s"] * elapsed_s
        buses[:, SensorKind.ANGLE_DEG] = (buses[:, SensorKind.ANGLE_DEG] + 180.0) % 360.0 - 180.0
        loading = 100.0 * np.hypot(ends[..., 0], ends[..., 1]).max(axis=1) / grid.branches.rating_mva
        positions, breakers = ends[..., POSITION_COLUMN].astype(np.uint8), self.system.breakers
        return Truth(
            buses=buses[:, :ISLAND_COLUMN].copy(),
            branches=np.column_stack([ends[:, 0, :2], ends[:, 1, :2], loading]),
            island_index=buses[:, ISLAND_COLUMN].astype(np.int32),
            is_closed=positions == Position.CLOSED,
            breaker_positions=positions[breakers.branch_index, breakers.side],
        )

    @cached_property
    def _cell_columns(self) -> Int64Array:
        buses, ends = split_row(self.system.grid, np.arange(self.tables.truth.shape[1]))
        return np.concatenate([buses[:, :ISLAND_COLUMN].ravel(), ends[..., :2].ravel()])

    def get_true_cells(self, time_us: int, cells: Int64Array) -> FloatArray:
        """`cells` index the values of all buses, followed by the flows of all branches. Angles lack their drift."""
        return np.asarray(self.tables.truth[self._find_row(time_us), self._cell_columns[cells]], np.float64)

    @cached_property
    def _perturbed_grid(self) -> Grid:
        return perturb_parameters(self.system.grid, self.scenario.grid, create_generator(self.seed, "truth"))

    def get_true_grid(self, time_us: int) -> Grid:
        """Return the grid with its true parameters, taps, shunts and injections. `get_truth` has the positions."""
        return apply_grid_changes(self._perturbed_grid, self.tables.grid_changes, self._find_row(time_us))

    def get_steps(self) -> RecordArray:
        """Return the steps of the measured period (steps.STEP_DTYPE), sorted by time."""
        return self._convert_offsets(self._steps)

    def get_breaker_changes(self) -> RecordArray:
        """Return every true change of position (steps.BREAKER_CHANGE_DTYPE), reported or not, sorted by time."""
        return self._convert_offsets(self._breaker_changes)

    def get_offline_periods(self) -> RecordArray:
        """Return the periods (tables.OFFLINE_DTYPE) in which gateways omit their flushes."""
        return self._convert_offsets(self.tables.offline_periods)

    def get_online_gateways(self, time_us: int) -> BoolArray:
        periods = self.get_offline_periods()
        is_online = np.ones(len(self.tables.gateways), bool)
        is_online[periods["gateway_index"][(periods["start_us"] <= time_us) & (time_us < periods["end_us"])]] = False
        return is_online

    def get_corruptions(self) -> RecordArray:
        """Return, as CORRUPTION_PERIOD_DTYPE, which sensors are corrupt, how and when."""
        corruptions, row_times_us = self.tables.corruptions, np.append(self.flow_times_us, self.end_us)
        periods = np.zeros(len(corruptions), CORRUPTION_PERIOD_DTYPE)
        periods["sensor_index"], periods["kind"] = corruptions["sensor_index"], corruptions["kind"]
        periods["start_us"] = row_times_us[corruptions["start_row"]]
        periods["end_us"] = row_times_us[corruptions["end_row"]]
        return periods

    def get_corruption_sigmas(self, time_us: int) -> FloatArray:
        """Return the magnitude of each sensor's bias in sigmas: 0 if healthy, infinite for a wrong position."""
        tables, row = self.tables, self._find_row(time_us)
        active = tables.corruptions[find_active(tables.corruptions, row)]
        sensors = tables.sensors[active["sensor_index"]]
        source = tables.truth[np.where(active["is_frozen"], active["start_row"], row), active["column"]]
        bias = np.abs(active["gain"] * source + active["bias"] - tables.truth[row, sensors["column"]])
        sigmas = np.zeros(len(tables.sensors))
        with np.errstate(divide="ignore", invalid="ignore"):
            sigmas[active["sensor_index"]] = np.where(bias > 0, bias / sensors["sigma"], 0.0)
        return sigmas

    def get_delivered_readings(
        self, as_of_us: int, delivered_by_us: int, gateways: Int64Array | None = None
    ) -> tuple[Readings, BoolArray, BoolArray]:
        """Return each sensor's newest reading that the label rules allow, and which are corrupt and which noisy.

        Only the flushes that left their links by `delivered_by_us` count. A clock that is wrong by more than
        MAX_CLOCK_ERROR_US makes its readings corrupt.
        """
        readings, flags = self._find_usable_readings(as_of_us, delivered_by_us, 0, gateways)
        has_wrong_clock = self.has_wrong_clock[self.system.sensors.gateway_index[readings.sensor_index]]
        return readings, (flags & CORRUPT_FLAG != 0) | has_wrong_clock, flags & NOISY_FLAG != 0

    def get_reference_readings(self, as_of_us: int, delivered_by_us: int | None = None) -> Readings:
        """Return each sensor's newest reading that the label rules allow and that is neither corrupt nor noisy."""
        gateways = np.flatnonzero(~self.has_wrong_clock)
        readings, _ = self._find_usable_readings(
            as_of_us, delivered_by_us or as_of_us, NOISY_FLAG | CORRUPT_FLAG, gateways
        )
        # A corrupt on-change sensor does not confirm its last correct report.
        corruptions = self.tables.corruptions
        corrupt = corruptions["sensor_index"][find_active(corruptions, self._find_row(as_of_us))]
        return select_rows(
            readings, ~np.isin(readings.sensor_index, corrupt[self.system.sensors.is_on_change[corrupt]])
        )

    def get_epoch_us(self, gateway_index: int, has_unset_clock: bool = False) -> int:
        """Return what a gateway's clock, or its unset clock, shows at the start of the run."""
        gateway = self.tables.gateways[gateway_index]
        if has_unset_clock:
            return UNSET_CLOCK_START_US - int(gateway["unset_clock_start_us"])
        return self.start_time_us + int(gateway["clock_offset_us"])

    def get_flush_time_us(self, gateway_index: int, flush_index: int) -> int:
        """Return when a flush leaves its gateway's link."""
        phase_us = int(self.tables.gateways["phase_us"][gateway_index])
        return self.start_time_us + flush_index * self.scenario.flush_interval_us + phase_us

    def generate_flush(self, gateway_index: int, flush_index: int) -> Readings:
        """Return the readings that one flush offers, duplicates of earlier ones included."""
        flushes, readings = self.traffic.generate_flushes(np.array([gateway_index], np.int32), flush_index)
        return self._convert_gateway_readings(
            gateway_index, readings[: flushes["end"][0]], flushes["has_unset_clock"][0]
        )

    def generate_backlog_window(self, gateway_index: int, window_index: int) -> Readings:
        readings = self.traffic.generate_backlog_window(gateway_index, window_index)
        return self._convert_gateway_readings(gateway_index, readings)

    def _find_row(self, time_us: int) -> int:
        return kernels.find_row(self.tables.flow_times_us, self.scenario.length_us, time_us - self.start_time_us)[0]

    def _convert_offsets(self, records: RecordArray) -> RecordArray:
        converted = records.copy()
        for name in records.dtype.names or ():
            if name.endswith("_us"):
                converted[name] += self.start_time_us
        return converted

    def _find_usable_readings(
        self, as_of_us: int, delivered_by_us: int, excluded_flags: int, gateways: Int64Array | None
    ) -> tuple[Readings, ByteArray]:
        gateways = np.arange(len(self.tables.gateways)) if gateways is None else np.asarray(gateways)
        offsets_us = as_of_us - self.start_time_us, delivered_by_us - self.start_time_us
        indices, newest = find_usable_readings(
            self.traffic, self.system, self.tables, *offsets_us, excluded_flags, gateways
        )
        epoch_us = self.start_time_us + self.clock_offset_us[self.system.sensors.gateway_index[indices]]
        return _convert_readings(indices, newest, epoch_us), newest["flags"]

    def _convert_gateway_readings(
        self, gateway_index: int, readings: RecordArray, has_unset_clock: bool = False
    ) -> Readings:
        indices = self.system.gateway_sensor_start[gateway_index] + readings["sensor"].astype(np.int64)
        return _convert_readings(indices, readings, self.get_epoch_us(gateway_index, has_unset_clock))


def _convert_readings(sensor_index: Int64Array, readings: RecordArray, epoch_us: Int64Array | int) -> Readings:
    return Readings(
        sensor_index=sensor_index.astype(np.int32),
        event_time_us=readings["time_us"] + epoch_us,
        value=readings["value"].astype(np.float64),
        quality=readings["quality"].copy(),
    )
