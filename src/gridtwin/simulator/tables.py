"""The layout of the ground truth table, and of the records that describe a run.

The truth table is float32, with one row for each power flow. Inside the simulator, times are offsets from the
start of the run. Their residue keeps distinct readings of one sensor apart: periodic and integrity reports have even
offsets, power flows and their exception reports 1 modulo 4, and chatter 3 modulo 4.
"""

from dataclasses import dataclass, fields
from enum import IntEnum
from pathlib import Path

import numpy as np

from gridtwin.arrays import BoolArray, FloatArray, IndexArray, Int64Array, RecordArray
from gridtwin.model.grid import Grid
from gridtwin.model.sensors import FIRST_BRANCH_KIND, SETTING_KINDS, SensorKind, Sensors
from gridtwin.model.system import System

BUS_WIDTH = 5
"""A bus has one column for each bus SensorKind, then its island index (-1 where it is de-energized)."""
ISLAND_COLUMN = 4
END_WIDTH = 4
"""A branch end has one column for each branch SensorKind."""
POSITION_COLUMN = 3

LIVE_START_US = -1_999_999
"""The time of the first live row. The backlog lies before it, and no live reading does."""
EXCEPTION_SIGMAS = 3.0
CHATTER_INTERVAL_US = 300_000
PHASE_SPACING_US = 2000
"""The flush times of gateways lie on a grid of this spacing, so that one kernel call serves several gateways."""

GATEWAY_DTYPE = np.dtype(
    [
        ("phase_us", "<i8"),  # In (0, flush_interval_us]: when a flush leaves the link.
        ("link_delay_us", "<i8"),  # Even.
        ("clock_offset_us", "<i8"),
        ("unset_clock_start_us", "<i8"),  # The flushes that are scheduled in this half-open range count from 1970.
        ("unset_clock_end_us", "<i8"),
        ("flush_period", "<i4"),  # The gateway makes the flushes with index % flush_period == flush_residue.
        ("flush_residue", "<i4"),
        ("traffic_rank", "<i4"),  # 1 for the busiest gateway.
        ("front_rank", "<i4"),  # The order in which the front reaches the gateways.
        ("ignores_retry_delay", "?"),
        ("replays_on_live_connection", "?"),
        ("ignores_credits", "?"),
    ],
    align=True,
)
OFFLINE_DTYPE = np.dtype([("gateway_index", "<i4"), ("start_us", "<i8"), ("end_us", "<i8")])
"""The gateway omits the flushes that are scheduled in [start_us, end_us); their readings are lost."""

TRIP_DTYPE = np.dtype(
    [
        ("branch_index", "<i4"),
        ("is_opened", "?", (2,)),
        ("start_row", "<i4"),
        ("end_row", "<i4"),
        ("is_boundary", "?"),
        ("event_index", "<i4"),  # In `Scenario.grid_events`; -1 for any other trip.
    ]
)
"""A boundary trip disconnects an island or a blackout; the others are at random branches. A switch that is
normally open closes instead."""
LOAD_CHANGE_DTYPE = np.dtype([("bus_index", "<i4"), ("change_mw", "<f8"), ("start_row", "<i4"), ("end_row", "<i4")])


class GridChangeKind(IntEnum):
    """The lower-case name is the spelling in scenario files."""

    GENERATOR_TRIP = 0
    """The element is a generator, and the value 0."""
    TAP_STEP = 1
    """The element is a branch, and the value its ratio."""
    CAPACITOR_STEP = 2
    """The element is a bus, and the value its shunt_susceptance_pu."""
    UNMODELLED_LOAD = 3
    """The element is a bus without any injection in the model, and the value its load_p_mw."""
    WRONG_REACTANCE = 4
    """The element is a branch, and the value the factor of its reactance."""


GRID_CHANGE_DTYPE = np.dtype(
    [
        ("kind", "u1"),
        ("element_index", "<i4"),
        ("value", "<f8"),
        ("start_row", "<i4"),
        ("end_row", "<i4"),
        ("stuck_sensor_index", "<i4"),  # The position sensor that misses the change; -1 without one.
    ]
)


class CorruptionKind(IntEnum):
    """The lower-case name is the spelling in scenario files."""

    GROSS = 0
    STUCK = 1
    REVERSED = 2
    MISSCALED = 3
    MISWIRED = 4
    SUBSTITUTED = 5
    COMMUNICATION_LOST = 6
    WRONG_STATUS = 7
    INTERMEDIATE_STATUS = 8
    BAD_STATUS = 9
    CHATTER = 10
    SEQUENCE_GAP = 11
    STUCK_STATUS = 12
    SWAPPED = 13
    NOISY = 14
    ZEROS = 15
    ZEROS_AND_OPEN = 16
    FROZEN = 17
    FROZEN_WITH_NOISE = 18


CORRUPTION_DTYPE = np.dtype(
    [
        ("sensor_index", "<i4"),
        ("start_row", "<i4"),
        ("end_row", "<i4"),
        ("column", "<i4"),  # The sensor reads gain * truth[row, column] + bias.
        ("gain", "<f4"),
        ("bias", "<f4"),
        ("noise_gain", "<f4"),  # The standard deviation of its noise, in sigmas.
        ("kind", "u1"),
        ("quality", "u1"),
        ("is_frozen", "?"),  # It repeats the value of start_row.
        ("is_start_reported", "?"),  # Whether the start causes a report even if it does not move the value.
    ],
    align=True,
)

DRIFT_DTYPE = np.dtype([("start_row", "<i4"), ("end_row", "<i4"), ("deg_per_s", "<f8")])
"""The rotation of all angles in an island whose frequency differs from that of the main grid."""

SENSOR_DTYPE = np.dtype(
    [
        ("column", "<i4"),
        ("corruption_index", "<i4"),  # -1 without one.
        ("sigma", "<f4"),  # 0 for a breaker.
        ("share", "<f4"),  # Of its gateway's readings above the minimum rate.
        ("deadband", "<f4"),  # 0 without one.
        ("report_delay_us", "<i4"),  # From a change to its report; a multiple of 4.
        ("scan_interval", "<i2"),  # In flush intervals. 0 unless it is scanned, and never reports by exception.
        ("drift_index", "<i2"),  # -1 without one.
        ("kind", "u1"),
        ("is_on_change", "?"),
    ],
    align=True,
)

READING_DTYPE = np.dtype(
    [("time_us", "<i8"), ("value", "<f4"), ("sensor", "<u2"), ("quality", "u1"), ("flags", "u1")], align=True
)
"""`sensor` is the index within the gateway. `flags` never leaves the simulator."""
NOISY_FLAG = 1
CORRUPT_FLAG = 2
DUPLICATE_FLAG = 4
UNSET_CLOCK_FLAG = 8
UNSET_CLOCK_START_US = 20_000_000
"""What an unset clock shows when its gateway comes online."""

FLUSH_DTYPE = np.dtype(
    [
        ("start", "<i8"),  # The flush's rows in the reading buffer.
        ("end", "<i8"),
        ("lost_status_count", "<i4"),  # Change reports that the gateway lost, which make a sequence gap.
        ("is_online", "?"),
        ("is_due", "?"),  # False between the flushes of a gateway with a longer interval.
        ("is_integrity", "?"),
        ("has_unset_clock", "?"),
    ],
    align=True,
)


@dataclass(frozen=True)
class RunTables:
    """Everything that is precomputed for one scenario and seed. Each field is stored as a .npy file of its name."""

    truth: RecordArray
    flow_times_us: Int64Array
    trips: RecordArray
    load_changes: RecordArray
    grid_changes: RecordArray
    gateways: RecordArray
    offline_periods: RecordArray
    sensors: RecordArray
    corruptions: RecordArray
    drifts: RecordArray
    drift_buses: BoolArray
    """Shape (len(drifts), bus_count)."""


def load_run_tables(directory: Path) -> RunTables:
    """Map the tables into memory, so that all processes of a machine share one copy."""
    return RunTables(*(np.asarray(np.load(directory / f"{field.name}.npy", "r")) for field in fields(RunTables)))


def find_active(periods: RecordArray, row: int) -> BoolArray:
    """Return which records with `start_row` and `end_row` are in effect in `row`."""
    return np.asarray((periods["start_row"] <= row) & (row < periods["end_row"]))


def find_next_flushes(flush_interval_us: int, gateways: RecordArray, time_us: Int64Array | int) -> Int64Array:
    """Return the index of each gateway's first flush that is scheduled at or after `time_us`."""
    index = -((gateways["phase_us"] - gateways["link_delay_us"] - time_us) // flush_interval_us)
    return np.asarray(index + (gateways["flush_residue"] - index) % gateways["flush_period"])


def get_flush_times_us(flush_interval_us: int, gateways: RecordArray, flush_index: Int64Array | int) -> Int64Array:
    """Return when the flushes are scheduled, which is before the delay of their links."""
    return np.asarray(flush_index * flush_interval_us + gateways["phase_us"] - gateways["link_delay_us"])


def get_first_setting_column(grid: Grid) -> int:
    """The buses' and branch ends' columns are followed by one for each sensor of SETTING_KINDS."""
    return len(grid.buses) * BUS_WIDTH + len(grid.branches) * 2 * END_WIDTH


def split_row(grid: Grid, row: RecordArray) -> tuple[RecordArray, RecordArray]:
    """Return views of a table row with the shapes (bus_count, BUS_WIDTH) and (branch_count, 2, END_WIDTH)."""
    boundary = len(grid.buses) * BUS_WIDTH
    return row[:boundary].reshape(-1, BUS_WIDTH), row[boundary : get_first_setting_column(grid)].reshape(
        -1, 2, END_WIDTH
    )


def get_sensor_columns(grid: Grid, sensors: Sensors) -> IndexArray:
    kind = sensors.kind.astype(np.int32)
    bus_column = sensors.element_index * BUS_WIDTH + kind
    end_index = sensors.element_index * 2 + sensors.side
    end_column = len(grid.buses) * BUS_WIDTH + end_index * END_WIDTH + kind - FIRST_BRANCH_KIND
    columns = np.where(kind < FIRST_BRANCH_KIND, bus_column, end_column).astype(np.int32)
    settings = np.flatnonzero(np.isin(kind, SETTING_KINDS))
    columns[settings] = get_first_setting_column(grid) + np.arange(len(settings))
    return columns


def get_injection_sigmas(system: System) -> FloatArray:
    """Return, for each bus, the largest sigma among its active power injection sensors; 0 without one."""
    sensors = system.sensors
    is_injection = sensors.kind == SensorKind.P_INJECTION_MW
    sigma_mw = np.zeros(len(system.grid.buses))
    np.maximum.at(sigma_mw, sensors.element_index[is_injection], sensors.sigma[is_injection])
    return sigma_mw
