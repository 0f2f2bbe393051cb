"""Compares the fused readings of the whole grid with a state, and with the readings that its version had."""

from collections.abc import Mapping
from dataclasses import dataclass

import numpy as np

from gridtwin.arrays import BoolArray, FloatArray, IndexArray, RecordArray
from gridtwin.estimation.parameters import STEP_SIGMAS
from gridtwin.model.frame import Frame, QuantityFlag
from gridtwin.model.gateways import DELIVERY_ALLOWANCE_US
from gridtwin.model.sensors import FIRST_BRANCH_KIND, MAX_FLUSH_INTERVAL_S, SensorKind
from gridtwin.model.state import BRANCH_COLUMNS, BUS_COLUMNS, State, concatenate_records, put_records
from gridtwin.model.system import System, list_area_rows
from gridtwin.model.validation import find_home_buses

MAX_PROMPT_DELAY_US = round(1e6 * MAX_FLUSH_INTERVAL_S) + DELIVERY_ALLOWANCE_US
"""Derived: the longest flush interval and its delivery. A version that lacked a source for longer had an outage."""
UNKNOWN_VOLTAGE_SIGMA_PU = 0.05
"""Derived: a current is converted at 1 pu if its voltage is unknown, and voltages stay within 10% of that."""
_IS_COMPARED_KIND = np.isin(np.arange(256), np.setdiff1d(range(SensorKind.BREAKER), SensorKind.ANGLE_DEG))


@dataclass(frozen=True)
class FusedReadings:
    """Fused readings of voltages, powers and currents."""

    quantity: IndexArray
    cell: IndexArray
    """An index into a state's bus values, followed by its branch values. That of a current is its active power's."""
    bus: IndexArray
    value: FloatArray
    variance: FloatArray
    mva_per_ka: FloatArray
    """At 1 pu for a current, and 0 for other kinds."""

    def get_cells(self, state: State) -> RecordArray:
        cells, is_on_branch = state.buses.take(self.cell, mode="clip"), self.cell >= state.buses.size
        put_records(cells, is_on_branch, state.branches.take(self.cell[is_on_branch] - state.buses.size))
        rows = np.flatnonzero(self.mva_per_ka)
        active, reactive = cells[rows], state.branches.take(self.cell[rows] + 1 - state.buses.size)
        voltage = state.buses[self.bus[rows], 0]
        voltage_pu = np.where(voltage["value"] > 0, voltage["value"], 1.0)
        voltage_sigma = np.nan_to_num(voltage["sigma"], nan=UNKNOWN_VOLTAGE_SIGMA_PU)
        power_mva, scale = np.hypot(active["value"], reactive["value"]), self.mva_per_ka[rows] * voltage_pu
        cells["value"][rows] = power_mva / scale
        cells["sigma"][rows] = (
            np.hypot(np.maximum(active["sigma"], reactive["sigma"]), power_mva * voltage_sigma) / scale
        )
        return cells

    def compute_scores(self, state: State) -> FloatArray:
        """Return each reading's distance from its cell in sigmas, or NaN where either is unknown."""
        return _compute_scores(self.value, self.variance, self.get_cells(state))


def _compute_scores(value: FloatArray, variance: FloatArray, cells: RecordArray) -> FloatArray:
    return np.asarray(np.abs(value - cells["value"]) / np.sqrt(variance + cells["sigma"] ** 2))


def has_flag(quantities: RecordArray, flag: QuantityFlag) -> BoolArray:
    return np.asarray(quantities["flags"] & flag.value != 0)


def find_quantity_buses(system: System, rows: IndexArray) -> IndexArray:
    table = system.quantities
    return find_home_buses(system.grid, table.kind[rows], table.element_index[rows], table.side[rows])


def find_gateway_buses(system: System, gateways: IndexArray) -> IndexArray:
    if len(gateways) == 0:
        return gateways
    rows, sensors = list_area_rows(system.gateway_sensor_start, gateways.tolist()), system.sensors
    return find_home_buses(system.grid, sensors.kind[rows], sensors.element_index[rows], sensors.side[rows])


def list_unfitted_readings(system: System, quantities: RecordArray, state: State) -> FusedReadings:
    """Return the readings that have no value, whose cell of `state` has none, or that are over STEP_SIGMAS from it."""
    table = system.quantities
    kind, element = table.kind, table.element_index
    cell = np.where(
        kind >= FIRST_BRANCH_KIND,
        state.buses.size + len(BRANCH_COLUMNS) * element + 2 * table.side + (kind & 1),
        len(BUS_COLUMNS) * element + kind,  # BUS_COLUMNS has the order of the sensor kinds.
    )

    def select_readings(is_selected: BoolArray) -> FusedReadings:
        rows = np.flatnonzero(is_selected).astype(np.int32)
        buses = find_quantity_buses(system, rows)
        mva_per_ka = np.where(kind[rows] == SensorKind.CURRENT_KA, np.sqrt(3) * system.grid.buses.base_kv[buses], 0.0)
        value, variance = quantities["value"][rows], quantities["variance"][rows]
        return FusedReadings(rows, cell[rows], buses, value, variance, mva_per_ka)

    cells = concatenate_records([state.buses.ravel(), state.branches.ravel()]).take(cell, mode="clip")
    is_unfitted = ~(_compute_scores(quantities["value"], quantities["variance"], cells) <= STEP_SIGMAS)
    currents = select_readings(kind == SensorKind.CURRENT_KA)
    is_unfitted[currents.quantity] = currents.compute_scores(state) > STEP_SIGMAS
    return select_readings(is_unfitted & _IS_COMPARED_KIND[kind])


def compare_frames(
    system: System, frames: Mapping[int, Frame], base_frames: Mapping[int, Frame], elapsed_us: int
) -> tuple[BoolArray, BoolArray, IndexArray]:
    """Compare `frames` with those of the same time inside the cuts of a version that is `elapsed_us` older.

    Returns:
        For each quantity, whether the version had its readings, and whether it lacked them; neither holds outside
        the areas of `base_frames`. Then the buses of the sources that it lacked for over MAX_PROMPT_DELAY_US.
    """
    partition, limit_us = system.partition, elapsed_us + MAX_PROMPT_DELAY_US
    is_seen, is_unseen, is_overdue = np.zeros((3, len(system.quantities)), np.bool_)
    gateway_delays_us = np.zeros(partition.gateway_start[-1], np.int64)
    for area, base_frame in base_frames.items():
        new, old, rows = frames[area].quantities, base_frame.quantities, slice(*partition.quantity_start[area:][:2])
        is_disputed, was_disputed = has_flag(new, QuantityFlag.DISPUTED), has_flag(old, QuantityFlag.DISPUTED)
        has_value, had_value = np.isfinite(new["value"]), np.isfinite(old["value"])
        is_same = np.where(has_value, new["value"] == old["value"], ~had_value & (is_disputed == was_disputed))
        # A version also lacks the readings inside its cuts that are newer than its as-of time.
        is_seen[rows], is_unseen[rows] = is_same & (new["newest_age_us"] >= elapsed_us), ~is_same
        is_overdue[rows] = ~is_same & has_value & np.where(had_value, new["newest_age_us"] > limit_us, ~was_disputed)
        gateway_delays_us[slice(*partition.gateway_start[area:][:2])] = (
            base_frame.gateway_age_us - frames[area].gateway_age_us
        )
    quantities, gateways = (
        np.flatnonzero(mask).astype(np.int32) for mask in (is_overdue, gateway_delays_us > limit_us)
    )
    return is_seen, is_unseen, np.r_[find_quantity_buses(system, quantities), find_gateway_buses(system, gateways)]
