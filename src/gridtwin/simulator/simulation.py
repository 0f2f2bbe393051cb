"""One run of a scenario, as pure functions of the scenario, the seed and the start time.

Every time in this interface is in microseconds since the Unix epoch.
"""

from dataclasses import dataclass
from functools import cached_property

import numpy as np

from gridtwin.arrays import BoolArray, ByteArray, FloatArray, IndexArray, Int64Array, RecordArray
from gridtwin.model.sensors import Position, Readings, SensorKind
from gridtwin.simulator import kernels
from gridtwin.simulator.compilation import warm_up_traffic
from gridtwin.simulator.preparation import get_run_directory, load_scenario_system
from gridtwin.simulator.scenario import Scenario
from gridtwin.simulator.steps import StepKind
from gridtwin.simulator.tables import (
    CORRUPT_FLAG,
    ISLAND_COLUMN,
    NOISY_FLAG,
    POSITION_COLUMN,
    CorruptionKind,
    find_active,
    load_run_tables,
    split_row,
)
from gridtwin.simulator.traffic import NO_TIME_US, Traffic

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
    def __init__(self, scenario: Scenario, seed: int, start_time_us: int) -> None:
        """`start_time_us` is the start of the warm-up."""
        self.scenario = scenario
        self.seed = seed
        self.start_time_us = start_time_us
        self.measurement_start_us = start_time_us + scenario.get_offset_us(0)
        self.end_us = start_time_us + scenario.length_us
        self.system = load_scenario_system(scenario, seed)
        self._directory = get_run_directory(scenario, seed)
        self.tables = load_run_tables(self._directory)
        self.flow_times_us: Int64Array = start_time_us + self.tables.flow_times_us
        self.clock_offset_us: Int64Array = self.tables.gateways["clock_offset_us"]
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

    def get_reference_readings(self, time_us: int) -> Readings:
        """Return each sensor's newest uncorrupted reading that was offered by `time_us`, if at most 5 s old."""
        offset_us = time_us - self.start_time_us
        newest = self.traffic.find_newest_readings(offset_us, offset_us, NOISY_FLAG | CORRUPT_FLAG)
        has_right_clock = self.clock_offset_us[self.system.sensors.gateway_index] == 0
        indices = np.flatnonzero((newest["time_us"] != NO_TIME_US) & has_right_clock)
        return self._convert_readings(indices, newest[indices], 0)

    def get_newest_good_times(self, time_us: int, offered_by_us: int) -> Int64Array:
        """Return the event time of each sensor's newest offered reading with good quality, corrupt or not.

        Only event times in the 5 s up to `time_us` count, as stamped by the gateway's clock; otherwise the result is 0.
        """
        times_us = np.zeros(len(self.tables.sensors), np.int64)
        for clock_offset_us in np.unique(self.clock_offset_us).tolist():
            epoch_us = self.start_time_us + clock_offset_us
            gateways = np.flatnonzero(self.clock_offset_us == clock_offset_us)
            newest = self.traffic.find_newest_readings(
                time_us - epoch_us, offered_by_us - self.start_time_us, 0, gateways
            )["time_us"]
            times_us[newest != NO_TIME_US] = epoch_us + newest[newest != NO_TIME_US]
        return times_us

    def get_flush_time_us(self, gateway_index: int, flush_index: int) -> int:
        phase_us = int(self.tables.gateways["phase_us"][gateway_index])
        return self.start_time_us + flush_index * self.scenario.flush_interval_us + phase_us

    def generate_flush(self, gateway_index: int, flush_index: int) -> Readings:
        """Return the readings that one flush offers, duplicates of earlier ones included."""
        flushes, readings = self.traffic.generate_flushes(np.array([gateway_index], np.int32), flush_index)
        return self._convert_gateway_readings(gateway_index, readings[: flushes["end"][0]])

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

    def _convert_gateway_readings(self, gateway_index: int, readings: RecordArray) -> Readings:
        indices = self.system.gateway_sensor_start[gateway_index] + readings["sensor"].astype(np.int64)
        return self._convert_readings(indices, readings, int(self.clock_offset_us[gateway_index]))

    def _convert_readings(self, sensor_index: Int64Array, readings: RecordArray, clock_offset_us: int) -> Readings:
        return Readings(
            sensor_index=sensor_index.astype(np.int32),
            event_time_us=readings["time_us"] + (self.start_time_us + clock_offset_us),
            value=readings["value"].astype(np.float64),
            quality=readings["quality"].copy(),
        )
