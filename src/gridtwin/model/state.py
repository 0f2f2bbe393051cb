"""The labelled estimate of one area, or of consecutive areas."""

import functools
from collections.abc import Sequence
from dataclasses import dataclass, field, fields
from enum import IntEnum, IntFlag

import numpy as np

from gridtwin.arrays import RecordArray
from gridtwin.model.frame import NO_AGE_US
from gridtwin.model.system import Partition

BUS_COLUMNS = ("voltage_pu", "angle_deg", "p_injection_mw", "q_injection_mvar")
BRANCH_COLUMNS = ("p_from_mw", "q_from_mvar", "p_to_mw", "q_to_mvar", "loading_percent")


class Label(IntEnum):
    UNKNOWN = 0
    OBSERVED = 1
    INFERRED = 2


class Reason(IntEnum):
    """Why a value has its label. The numbers are stored: append only."""

    NO_FRAME = 0
    MEASURED = 1
    DETERMINED = 2
    UNOBSERVABLE = 3
    NOT_CONVERGED = 4
    DE_ENERGIZED = 5
    BREAKER_OPEN = 6
    SENSOR_REJECTED = 7
    TOPOLOGY_UNKNOWN = 8
    NO_RATING = 9
    NO_ANGLE_REFERENCE = 10
    INFERRED_FROM_FLOWS = 11
    NO_EVIDENCE = 12
    CONTRADICTED = 13
    OVERRIDE = 14
    REPORTED_DEAD = 15
    ASSUMED = 16
    """A switch has neither a sensor nor a crew report, and the estimate assumes its normal position."""


class ValueFlag(IntFlag):
    CRITICAL = 1
    """The value rests on one sensor that no other reading can check; a position or energization, on one gateway."""
    CONFLICT = 2
    """The reported position contradicts the flows."""
    OVERRIDE = 4


ANALOG_DTYPE = np.dtype(
    [("value", "<f8"), ("sigma", "<f4"), ("label", "u1"), ("reason", "u1"), ("flags", "u1")], align=True
)
"""`value` and `sigma` are NaN exactly where `label` is UNKNOWN."""

ENERGIZED_DTYPE = np.dtype(
    [("value", "u1"), ("label", "u1"), ("reason", "u1"), ("flags", "u1"), ("evidence_age_us", "<i4")]
)
"""`evidence_age_us` is 0 unless `flags` has CRITICAL, or the value is inferred from positions."""

BREAKER_DTYPE = np.dtype(
    [
        ("last_report_time_us", "<i8"),
        ("evidence_age_us", "<i4"),  # Of the evidence for `position`, reported or inferred.
        ("position", "u1"),  # Position.OPEN or Position.CLOSED; 0 where `label` is UNKNOWN.
        ("label", "u1"),
        ("reason", "u1"),
        ("flags", "u1"),
        ("evidence", "u1"),  # The frame's Evidence.
        ("last_report_position", "u1"),
    ],
    align=True,
)

REJECTION_DTYPE = np.dtype([("since_us", "<i8"), ("sensor_index", "<i4"), ("reason", "u1")], align=True)


class SettingKind(IntEnum):
    """What a row of `State.settings` gives. The numbers are stored: append only."""

    TAP_POSITION = 0
    SHUNT_STEP = 1
    GENERATOR_STATUS = 2
    TAP_RATIO = 3
    """This and the following kinds are estimated parameters that differ from the model's."""
    PHASE_SHIFT_DEG = 4
    REACTANCE_PU = 5
    SHUNT_MVAR = 6
    """The reactive power that all shunts of a bus generate at 1 per unit."""


SETTING_DTYPE = np.dtype(
    [
        ("value", "<f8"),  # NaN exactly where `label` is UNKNOWN.
        ("reported_value", "<f8"),  # The position that the sensors report; NaN without a usable reading.
        ("sigma", "<f4"),  # 0 for a position, and NaN where `label` is UNKNOWN.
        ("element_index", "<i4"),  # A row of the table that `SETTING_ELEMENT_TYPES[kind]` names.
        ("kind", "u1"),
        ("label", "u1"),
        ("reason", "u1"),
        ("flags", "u1"),
    ],
    align=True,
)


@dataclass(frozen=True, slots=True)
class State:
    buses: RecordArray
    """ANALOG_DTYPE, shape (bus_count, len(BUS_COLUMNS))."""
    energized: RecordArray
    """ENERGIZED_DTYPE, shape (bus_count,)."""
    branches: RecordArray
    """ANALOG_DTYPE, shape (branch_count, len(BRANCH_COLUMNS))."""
    breakers: RecordArray
    """BREAKER_DTYPE, shape (breaker_count,)."""
    rejections: RecordArray
    """REJECTION_DTYPE, sorted by sensor, with a RejectionReason each."""
    settings: RecordArray = field(default_factory=lambda: np.zeros(0, SETTING_DTYPE))
    """SETTING_DTYPE, sorted by (area, kind, element): the settings that have a sensor or differ from the model."""


def allocate_state(bus_count: int, branch_count: int, breaker_count: int) -> State:
    """Return a state whose bytes are 0, for the caller to fill."""
    buses = np.zeros((bus_count, len(BUS_COLUMNS)), ANALOG_DTYPE)
    branches = np.zeros((branch_count, len(BRANCH_COLUMNS)), ANALOG_DTYPE)
    breakers = np.zeros(breaker_count, BREAKER_DTYPE)
    return State(buses, np.zeros(bus_count, ENERGIZED_DTYPE), branches, breakers, np.zeros(0, REJECTION_DTYPE))


def create_unknown_state(bus_count: int, branch_count: int, breaker_count: int) -> State:
    """Return a state in which every value is unknown for the reason NO_FRAME."""
    state = allocate_state(bus_count, branch_count, breaker_count)
    for table in (state.buses, state.branches):
        table["value"] = table["sigma"] = np.nan
    state.breakers["evidence_age_us"] = NO_AGE_US
    return state


def create_unknown_area_state(partition: Partition, area: int) -> State:
    starts = (partition.bus_start, partition.branch_start, partition.breaker_start)
    return create_unknown_state(*(int(start[area + 1] - start[area]) for start in starts))


@functools.cache
def _get_opaque_dtype(item_bytes: int) -> np.dtype[np.void]:
    return np.dtype((np.void, item_bytes))


def put_records(table: RecordArray, rows: RecordArray | slice, records: RecordArray) -> None:
    """Do `table[rows] = records`, as fast as `concatenate_records` copies."""
    opaque = _get_opaque_dtype(table.itemsize)
    table.view(opaque)[rows] = records.view(opaque)


def concatenate_records(parts: Sequence[RecordArray]) -> RecordArray:
    # NumPy copies padded records field by field, and opaque items ten times faster.
    opaque = _get_opaque_dtype(parts[0].itemsize)
    return np.concatenate([part.view(opaque) for part in parts]).view(parts[0].dtype)


def take_records(table: RecordArray, rows: RecordArray) -> RecordArray:
    """Return `table[rows]` for an array of indices, as fast as `concatenate_records` copies."""
    return table.view(_get_opaque_dtype(table.itemsize)).take(rows, axis=0).view(table.dtype)


def concatenate_states(states: Sequence[State]) -> State:
    """Join area states. With every area in order, the rows are the `System`'s indices."""
    tables = ([getattr(state, table.name) for state in states] for table in fields(State))
    return State(*map(concatenate_records, tables))
