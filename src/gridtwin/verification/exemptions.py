"""Decides which errors no estimator could have avoided.

An error is exempt only if the fresh readings, corrupt ones included, determine the wrong value and none contradicts it.
The reference decides that on the model and the published topology, in a pocket around the error.
"""

from dataclasses import dataclass, replace

import numpy as np

from gridtwin.arrays import BoolArray, FloatArray, IndexArray, Int64Array, RecordArray
from gridtwin.errors import GridtwinError
from gridtwin.model.grid import Grid, get_end_buses
from gridtwin.model.sensors import FIRST_BRANCH_KIND, Position, SensorKind
from gridtwin.model.tables import select_rows
from gridtwin.verification.field import Field, get_true_voltages
from gridtwin.verification.network import find_components, find_supplied_buses, get_kind_offsets, get_sensor_rows
from gridtwin.verification.reference import estimate_reference, get_reading_sigmas, wrap_angle

CONTRADICTION_SIGMAS = 6.0
"""In sigmas of a reading minus its prediction from all other readings."""
POCKET_HOP_COUNT = 4
MIN_RESIDUAL_VARIANCE_SHARE = 0.01
"""Keeps the convergence error of a critical reading, whose residual has no variance, from counting."""
MIN_ENERGIZED_VOLTAGE_PU = 0.5
PERIOD_STEP_US = 1_000_000


@dataclass(frozen=True)
class PublishedTopology:
    """Where a published state differs from truth. An unknown position or energization counts as the true one."""

    as_of_us: int
    delivered_by_us: int
    wrong_breakers: Int64Array
    wrong_buses: Int64Array | None
    """None if the energization is that which the positions imply."""


def get_row_buses(grid: Grid) -> RecordArray:
    """Return, for each row of the quantity vector, its bus or the bus at its branch end."""
    return np.concatenate([np.arange(len(grid.buses))] * 4 + [get_end_buses(grid).ravel()] * 3)


class Pocket:
    """The estimate that the fresh readings give near `buses`."""

    def __init__(self, field: Field, topology: PublishedTopology, buses: Int64Array) -> None:
        self._system = system = field.system
        grid, sensors, truth = system.grid, system.sensors, field.get_truth(topology.as_of_us)
        self._ends, self._row_bus = get_end_buses(grid), get_row_buses(grid)
        self._is_core = self._dilate(buses)
        self._branches = np.flatnonzero(self._is_core[self._ends].any(axis=1))
        self._buses = np.union1d(self._ends[self._branches], buses)
        self._subgrid = self._build_subgrid(grid)
        self._is_closed = truth.is_closed.copy()
        wrong_ends = (
            system.breakers.branch_index[topology.wrong_breakers],
            system.breakers.side[topology.wrong_breakers],
        )
        self._is_closed[wrong_ends] ^= True
        is_connected = self._is_closed[:, 0] & self._is_closed[:, 1]
        island = find_components(self._subgrid, is_connected[self._branches])
        if topology.wrong_buses is None:
            is_shown_energized = find_supplied_buses(grid, find_components(grid, is_connected))
            is_shown_energized &= truth.is_energized | ~find_supplied_buses(
                grid, find_components(grid, truth.is_closed[:, 0] & truth.is_closed[:, 1])
            )
        else:
            is_shown_energized = truth.is_energized ^ np.isin(np.arange(len(grid.buses)), topology.wrong_buses)
        self._is_energized = np.isin(island, island[is_shown_energized[self._buses]])
        self._voltage = get_true_voltages(truth)[self._buses]

        # A bus at the pocket's edge has branches outside it, so its injection says nothing.
        is_used, is_on_bus = np.zeros(len(sensors), bool), sensors.kind < FIRST_BRANCH_KIND
        is_on_branch = ~is_on_bus & (sensors.kind <= SensorKind.BREAKER)
        is_used[is_on_branch] = np.isin(sensors.element_index[is_on_branch], self._branches)
        is_used[is_on_bus] = self._is_core[sensors.element_index[is_on_bus]]
        gateways = np.unique(sensors.gateway_index[is_used]).astype(np.int64)
        readings, is_corrupt, is_noisy = field.get_delivered_readings(
            topology.as_of_us, topology.delivered_by_us, gateways
        )
        is_status = sensors.kind[readings.sensor_index] == SensorKind.BREAKER
        self._statuses = select_rows(readings, is_status)
        is_kept = is_used[readings.sensor_index] & ~is_status
        index, value = readings.sensor_index[is_kept], readings.value[is_kept]
        rows = get_sensor_rows(grid, sensors, index)
        corrupt_breakers = system.sensor_target_index[readings.sensor_index[is_corrupt & is_status]]
        corrupt_buses = [self._row_bus[rows[is_corrupt[is_kept]]], self.get_breaker_buses(corrupt_breakers)]
        self._has_corruption = self._dilate(np.concatenate(corrupt_buses))

        # A bad reading that is evidently bad must not contradict an unrelated error, so it is removed once.
        is_contradicting = self._estimate(index, value)
        is_removed = is_contradicting & (is_corrupt | is_noisy)[is_kept]
        if is_removed.any():
            is_contradicting[~is_removed] = self._estimate(index[~is_removed], value[~is_removed])
        self.value[rows[is_removed]] = np.nan
        self._is_contradicted = self._dilate(self._row_bus[rows[is_contradicting & ~is_removed]])

    def _dilate(self, buses: RecordArray) -> BoolArray:
        is_near = np.zeros(len(self._system.grid.buses), bool)
        is_near[buses] = True
        for _ in range(POCKET_HOP_COUNT):
            is_near[self._ends[is_near[self._ends].any(axis=1)]] = True
        return is_near

    def _build_subgrid(self, grid: Grid) -> Grid:
        is_zero_injection = (grid.buses.is_zero_injection & self._is_core)[self._buses]
        ends = np.searchsorted(self._buses, self._ends[self._branches]).astype(np.int32)
        return replace(
            grid,
            buses=select_rows(grid.buses, self._buses, is_zero_injection=is_zero_injection),
            branches=select_rows(grid.branches, self._branches, from_bus_index=ends[:, 0], to_bus_index=ends[:, 1]),
        )

    def _estimate(self, index: IndexArray, value: FloatArray) -> BoolArray:
        """Set `value` and `sigma`, in the whole grid's quantity vector; return which readings contradict the rest."""
        grid, sensors = self._system.grid, self._system.sensors
        offsets, kind, element = get_kind_offsets(grid), sensors.kind[index], sensors.element_index.copy()
        self.value, self.sigma = np.full((2, offsets[-1]), np.nan)
        element[index] = np.where(
            kind >= FIRST_BRANCH_KIND,
            *(np.searchsorted(rows, element[index]) for rows in (self._branches, self._buses)),
        )
        try:
            estimate = estimate_reference(
                self._subgrid,
                replace(sensors, element_index=element),
                self._is_closed[self._branches],
                index,
                value,
                is_energized=self._is_energized,
                initial_voltage=self._voltage,
            )
        except GridtwinError:
            return np.ones(len(index), bool)
        ends = (2 * self._branches[:, None] + [0, 1]).ravel()
        rows = np.concatenate(
            [offset + self._buses for offset in offsets[:4]] + [offset + ends for offset in offsets[4:-1]]
        )
        self.value[rows], self.sigma[rows] = estimate.value, estimate.sigma

        rows, variance = get_sensor_rows(grid, sensors, index), get_reading_sigmas(sensors, index) ** 2
        residual, estimate_variance = value - self.value[rows], self.sigma[rows] ** 2
        residual = np.where(kind == SensorKind.ANGLE_DEG, wrap_angle(residual, 180.0), residual)
        residual_variance = np.where(
            kind == SensorKind.CURRENT_KA,  # The reference may have left it out.
            variance + estimate_variance,
            np.maximum(variance - estimate_variance, MIN_RESIDUAL_VARIANCE_SHARE * variance),
        )
        return np.asarray(residual**2 > CONTRADICTION_SIGMAS**2 * residual_variance)

    def get_breaker_buses(self, breakers: RecordArray) -> RecordArray:
        return np.asarray(
            self._ends[self._system.breakers.branch_index[breakers], self._system.breakers.side[breakers]]
        )

    def find_exempt_values(
        self, rows: RecordArray, value: FloatArray, sigma: FloatArray, true_value: FloatArray
    ) -> BoolArray:
        """The readings must rule out the true value and give the published one."""
        difference, error = np.abs(self.value[rows] - value), np.abs(self.value[rows] - true_value)
        is_determined = difference <= CONTRADICTION_SIGMAS * np.maximum(sigma, self.sigma[rows]) + 1e-3
        is_determined &= error > np.maximum(difference, 3 * self.sigma[rows])
        return np.asarray(is_determined & ~self._is_contradicted[self._row_bus[rows]])

    def find_exempt_breakers(self, breakers: RecordArray) -> BoolArray:
        """Every fresh status must give the published position. Without a corrupt reading, a position is merely old."""
        system, reported = self._system, self._system.sensor_target_index[self._statuses.sensor_index]
        is_closed = self._is_closed[system.breakers.branch_index[reported], system.breakers.side[reported]]
        is_agreeing = self._statuses.value == np.where(is_closed, Position.CLOSED, Position.OPEN)
        is_determined = np.isin(breakers, reported[is_agreeing]) & ~np.isin(breakers, reported[~is_agreeing])
        buses = self.get_breaker_buses(breakers)
        return np.asarray(is_determined & self._has_corruption[buses] & ~self._is_contradicted[buses])

    def _find_live_buses(self) -> BoolArray:
        system, is_closed = self._system, np.zeros_like(self._is_closed)
        breakers = system.sensor_target_index[self._statuses.sensor_index]
        ends = system.breakers.branch_index[breakers], system.breakers.side[breakers]
        is_closed[ends] = self._is_closed[ends]
        np.logical_and.at(is_closed, ends, self._statuses.value == Position.CLOSED)
        island = find_components(self._subgrid, (is_closed[:, 0] & is_closed[:, 1])[self._branches])
        is_live = np.zeros(len(system.grid.buses), bool)
        is_live[self._buses] = np.isin(island, island[self.value[self._buses] > MIN_ENERGIZED_VOLTAGE_PU])
        return np.asarray(is_live & ~(self.value[: len(is_live)] <= MIN_ENERGIZED_VOLTAGE_PU))

    def find_exempt_energization(self, buses: RecordArray, is_shown_energized: BoolArray) -> BoolArray:
        """A bus is live by its voltage or, if that is undetermined, by fresh closed statuses up to such a bus."""
        is_determined = np.where(is_shown_energized, self._find_live_buses()[buses], self.value[buses] == 0)
        return np.asarray(is_determined & self._has_corruption[buses] & ~self._is_contradicted[buses])


def measure_non_exempt_durations(field: Field, periods: RecordArray) -> Int64Array:
    """Return the longest part of each period (WRONG_BREAKER_DTYPE) in which its wrong position is not exempt."""
    start_us, end_us, longest_us = periods["start_us"].copy(), periods["end_us"], np.zeros(len(periods), np.int64)
    for time_us in range(start_us.min() + PERIOD_STEP_US // 2, end_us.max(), PERIOD_STEP_US):
        rows = np.flatnonzero((periods["start_us"] <= time_us) & (time_us < end_us))
        if not len(rows):
            continue
        breakers = periods["breaker_index"][rows].astype(np.int64)
        buses = field.system.grid.branches.from_bus_index[field.system.breakers.branch_index[breakers]]
        pocket = Pocket(field, PublishedTopology(time_us, time_us, breakers, None), np.unique(buses))
        exempt = rows[pocket.find_exempt_breakers(breakers)]
        longest_us[exempt] = np.maximum(longest_us[exempt], time_us - PERIOD_STEP_US // 2 - start_us[exempt])
        start_us[exempt] = time_us + PERIOD_STEP_US // 2
    return np.asarray(np.maximum(longest_us, end_us - start_us))
