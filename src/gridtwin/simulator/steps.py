"""Derives from ground truth the steps on which freshness is measured."""

from enum import IntEnum

import numpy as np

from gridtwin.arrays import IndexArray, Int64Array, RecordArray
from gridtwin.model.sensors import SensorKind
from gridtwin.model.system import System
from gridtwin.simulator.scenario import MAX_CLOCK_ERROR_US, Scenario
from gridtwin.simulator.tables import (
    BUS_WIDTH,
    ISLAND_COLUMN,
    RunTables,
    find_next_flushes,
    get_flush_times_us,
    get_injection_sigmas,
)

MIN_STEP_SIGMAS = 20.0
MIN_HOLD_US = 2_000_000
"""A step's new value lasts at least this long, with its gateways online."""
MIN_SETTLE_US = 1_000_000
"""A step's old value has lasted at least this long, with its gateways online."""


class StepKind(IntEnum):
    LOAD = 0
    """The element is a bus, and the watched value its p_injection_mw."""
    BREAKER = 1
    """The element is a row of `System.breakers`, and the watched value its Position."""


STEP_DTYPE = np.dtype(
    [
        ("kind", "u1"),
        ("element_index", "<i4"),
        ("area", "<i4"),
        ("before", "<f8"),
        ("after", "<f8"),
        ("event_time_us", "<i8"),
        ("flush_time_us", "<i8"),  # The first scheduled flush that carries the watched value; it starts the timer.
        ("hold_until_us", "<i8"),
    ]
)
BREAKER_CHANGE_DTYPE = np.dtype([("time_us", "<i8"), ("breaker_index", "<i4"), ("position", "u1")])


def find_breaker_changes(system: System, tables: RunTables) -> RecordArray:
    """Return every true change of a breaker's position during the run, sorted by time."""
    breakers = np.flatnonzero(np.isin(system.breakers.branch_index, tables.trips["branch_index"]))
    positions = tables.truth[:, tables.sensors["column"][system.breakers.sensor_index[breakers]]]
    rows, columns = np.nonzero(positions[1:] != positions[:-1])
    changes = np.zeros(len(rows), BREAKER_CHANGE_DTYPE)
    changes["time_us"], changes["breaker_index"] = tables.flow_times_us[rows + 1], breakers[columns]
    changes["position"] = positions[rows + 1, columns]
    return changes[changes["time_us"] > 0]


def find_steps(scenario: Scenario, system: System, tables: RunTables) -> RecordArray:
    """Return the steps of the measured period (STEP_DTYPE), sorted by time.

    A change is no step if a sensor of the watched value is ever corrupt, is offline, has a wrong clock or is
    only scanned.
    """
    finder = _StepFinder(scenario, system, tables)
    partition, sensor_columns = system.partition, tables.sensors["column"]
    for breaker in np.flatnonzero(np.isin(system.breakers.branch_index, tables.trips["branch_index"])):
        column = int(sensor_columns[system.breakers.sensor_index[breaker]])
        rows = np.flatnonzero(np.diff(tables.truth[:, column])) + 1
        finder.add_steps(StepKind.BREAKER, int(breaker), partition.breaker_start, column, rows, rows, 1.0)
    sigma_mw, changes = get_injection_sigmas(system), tables.load_changes
    for bus in np.unique(changes["bus_index"]):
        own = changes[changes["bus_index"] == bus]
        rows = np.unique([own["start_row"], own["end_row"]])
        rows = rows[rows < len(tables.truth)]
        column, min_change = int(bus) * BUS_WIDTH + SensorKind.P_INJECTION_MW, MIN_STEP_SIGMAS * float(sigma_mw[bus])
        # De-energization and redispatch move the watched value too.
        is_energized = tables.truth[:, bus * BUS_WIDTH + ISLAND_COLUMN] >= 0
        is_disturbed = np.diff(is_energized) | (np.abs(np.diff(tables.truth[:, column])) > 0.2 * min_change)
        disturbed_rows = np.union1d(rows, np.flatnonzero(is_disturbed) + 1)
        finder.add_steps(StepKind.LOAD, int(bus), partition.bus_start, column, rows, disturbed_rows, min_change)
    return np.sort(np.array(finder.steps, STEP_DTYPE), order=["event_time_us", "kind", "element_index"])


class _StepFinder:
    def __init__(self, scenario: Scenario, system: System, tables: RunTables) -> None:
        self._scenario, self._system, self._tables = scenario, system, tables
        self._sensor_order = np.argsort(tables.sensors["column"], kind="stable")
        self._sorted_columns = tables.sensors["column"][self._sensor_order]
        self.steps: list[tuple[object, ...]] = []

    def add_steps(
        self,
        kind: StepKind,
        element: int,
        area_start: IndexArray,
        column: int,
        rows: Int64Array,
        disturbed_rows: Int64Array,
        min_change: float,
    ) -> None:
        """Add those of `rows` that qualify as steps of `column`, whose value changes in `disturbed_rows`."""
        scenario, tables = self._scenario, self._tables
        first, last = np.searchsorted(self._sorted_columns, np.array([column, column + 1], np.int32))
        sensors = self._sensor_order[first:last]
        gateways = np.unique(self._system.sensors.gateway_index[sensors])
        senders, own = tables.gateways[self._system.sensors.gateway_index[sensors]], tables.sensors[sensors]
        has_wrong_clock = np.abs(senders["clock_offset_us"]) > MAX_CLOCK_ERROR_US
        has_wrong_clock |= senders["unset_clock_end_us"] > 0
        if (has_wrong_clock | (own["corruption_index"] >= 0) | (own["scan_interval"] > 0)).any():
            return
        offline = tables.offline_periods[np.isin(tables.offline_periods["gateway_index"], gateways)]
        change_times_us = np.r_[-MIN_SETTLE_US, tables.flow_times_us[disturbed_rows], scenario.length_us]
        area = int(np.searchsorted(area_start, element, side="right")) - 1
        for row, index in zip(rows, np.searchsorted(disturbed_rows, rows), strict=True):
            previous_us, time_us, next_us = change_times_us[index : index + 3]
            before, after = tables.truth[row - 1 : row + 1, column]
            flushes = find_next_flushes(scenario.flush_interval_us, senders, time_us + own["report_delay_us"])
            flush_us = get_flush_times_us(scenario.flush_interval_us, senders, flushes).min()
            start_us, end_us = (
                time_us - MIN_SETTLE_US,
                max(time_us, flush_us - scenario.flush_interval_us) + MIN_HOLD_US,
            )
            is_stable = previous_us <= start_us and end_us <= next_us
            is_online = not ((offline["start_us"] < end_us) & (start_us < offline["end_us"])).any()
            if is_stable and is_online and time_us >= scenario.get_offset_us(0) and abs(after - before) >= min_change:
                self.steps.append((kind, element, area, before, after, time_us, flush_us, next_us))
