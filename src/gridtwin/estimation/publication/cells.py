"""Where a frame has the reading of each published value. The final checks use it, and none of the solver's tables."""

import math
from typing import Final

import numpy as np

from gridtwin.arrays import FloatArray, IndexArray, Int64Array, RecordArray
from gridtwin.estimation.compilation import compile_entry, compile_inline, make_unsigned
from gridtwin.model.grid import get_end_buses
from gridtwin.model.sensors import MAX_READING_AGE_US, SETTING_KINDS, SensorKind, compute_max_reading_age_us
from gridtwin.model.system import System
from gridtwin.structs import Struct, define_struct

CELLS_PER_ELEMENT = 4
"""A *cell* is a value that a sensor can measure: the columns of each bus, then those of each branch but its loading."""
VOLTAGE_COLUMN, ANGLE_COLUMN, LOADING_COLUMN = 0, 1, 4
NO_ROW = -1
SETTING_KEY_STRIDE = 1 << 32
HOP_COUNT = 2
"""Fitted: a value without a reading rests on the readings within this distance."""


@define_struct
class CellIndex(Struct):
    """For consecutive areas. Rows are those of their concatenated frames, and buses and branches of their state."""

    cell_rows: IndexArray
    """NO_ROW without a sensor, and for a flow that another area measures."""
    row_buses: IndexArray
    """The home bus of each voltage magnitude and power; NO_ROW for other quantities."""
    max_ages_us: IndexArray
    """For each row, the greatest age at which one of its sensors' readings is evidence."""
    end_buses: IndexArray
    """Shape (branch_count, 2). A branch to another area has its from bus at both ends."""
    far_slots: IndexArray
    """For a branch to another area, its to end's row in the table of tie ends; otherwise NO_ROW."""
    loading_scales: FloatArray
    """For each branch, its loading in percent for 1 MVA; 0 without a rating."""
    breaker_branches: IndexArray
    """NO_ROW if another area publishes the branch."""
    setting_keys: Int64Array
    """Sorted: SETTING_KEY_STRIDE times the SettingKind, plus the element's index in the `System`."""
    setting_rows: IndexArray
    max_age_us: Final[int]
    """The greatest age at which any reading of the whole grid is evidence."""


def create_cell_index(system: System, areas: range, max_age_us: int, far_slots: IndexArray | None = None) -> CellIndex:
    """`far_slots` is needed unless `areas` are all."""
    partition, table = system.partition, system.quantities
    buses, branches, breakers, quantities, gateways = (
        slice(int(start[areas.start]), int(start[areas.stop]))
        for start in (
            partition.bus_start,
            partition.branch_start,
            partition.breaker_start,
            partition.quantity_start,
            partition.gateway_start,
        )
    )
    bus_count, branch_count = buses.stop - buses.start, branches.stop - branches.start
    kind, element, side = (item[quantities].astype(np.int64) for item in (table.kind, table.element_index, table.side))
    is_on_bus = kind <= SensorKind.Q_INJECTION_MVAR  # BUS_COLUMNS has the order of these kinds.
    is_flow = (kind == SensorKind.P_FLOW_MW) | (kind == SensorKind.Q_FLOW_MVAR)
    is_published = is_on_bus | (is_flow & (branches.start <= element) & (element < branches.stop))
    cells = np.where(
        is_on_bus,
        CELLS_PER_ELEMENT * (element - buses.start) + kind,
        CELLS_PER_ELEMENT * (bus_count + element - branches.start) + 2 * side + kind - SensorKind.P_FLOW_MW,
    )
    cell_rows = np.full(CELLS_PER_ELEMENT * (bus_count + branch_count), NO_ROW, np.int32)
    cell_rows[cells[is_published]] = np.flatnonzero(is_published)

    all_end_buses = get_end_buses(system.grid)
    row_buses = np.where(is_on_bus & (kind != SensorKind.ANGLE_DEG), element - buses.start, NO_ROW)
    row_buses[is_flow] = all_end_buses[element[is_flow], side[is_flow]] - buses.start
    end_buses = all_end_buses[branches] - buses.start
    end_buses = np.where((end_buses >= 0) & (end_buses < bus_count), end_buses, end_buses[:, :1])

    first_sensor, sensor_stop = system.gateway_sensor_start[[gateways.start, gateways.stop]]
    scanned = first_sensor + np.flatnonzero(system.sensors.scan_period_s[first_sensor:sensor_stop] > 0)
    scanned = scanned[system.sensors.kind[scanned] != SensorKind.BREAKER]
    max_ages_us = np.full(len(kind), MAX_READING_AGE_US, np.int64)
    scanned_rows = system.sensor_target_index[scanned] - quantities.start
    np.maximum.at(max_ages_us, scanned_rows, compute_max_reading_age_us(system.sensors, scanned))

    breaker_branches = system.breakers.branch_index[breakers] - branches.start
    breaker_branches[(breaker_branches < 0) | (breaker_branches >= branch_count)] = NO_ROW
    setting_rows = np.flatnonzero(kind >= min(SETTING_KINDS))
    setting_keys = SETTING_KEY_STRIDE * (kind[setting_rows] - min(SETTING_KINDS)) + element[setting_rows]
    order, ratings_mva = np.argsort(setting_keys), system.grid.branches.rating_mva[branches]
    return CellIndex(
        cell_rows,
        row_buses.astype(np.int32),
        max_ages_us.astype(np.int32),
        np.ascontiguousarray(end_buses, np.int32),
        np.full(branch_count, NO_ROW, np.int32) if far_slots is None else np.ascontiguousarray(far_slots, np.int32),
        100 / np.where(ratings_mva > 0, ratings_mva, np.inf).astype(np.float64),
        breaker_branches.astype(np.int32),
        setting_keys[order],
        setting_rows[order].astype(np.int32),
        max_age_us,
    )


@compile_inline
def get_cell(buses: RecordArray, branches: RecordArray, cell: int) -> RecordArray:
    element, column = cell // CELLS_PER_ELEMENT, cell % CELLS_PER_ELEMENT
    record: RecordArray = buses[element, column] if element < len(buses) else branches[element - len(buses), column]
    return record


@compile_entry
def find_oldest_ages(
    index: CellIndex, quantities: RecordArray, nearer_ages_us: IndexArray, ages_us: IndexArray
) -> None:
    """Write to `ages_us` the age of the oldest reading within HOP_COUNT branches of each bus. The other is scratch."""
    for bus in range(len(ages_us)):
        ages_us[bus] = 0
    for row in range(len(index.row_buses)):
        bus = index.row_buses[row]
        if bus != NO_ROW and math.isfinite(quantities[row].value):
            ages_us[make_unsigned(bus)] = max(ages_us[make_unsigned(bus)], quantities[row].oldest_age_us)
    for _ in range(HOP_COUNT):
        for bus in range(len(ages_us)):
            nearer_ages_us[bus] = ages_us[bus]
        for branch in range(len(index.end_buses)):
            first, second = make_unsigned(index.end_buses[branch, 0]), make_unsigned(index.end_buses[branch, 1])
            ages_us[first] = max(ages_us[first], nearer_ages_us[second])
            ages_us[second] = max(ages_us[second], nearer_ages_us[first])
