"""Sensors, their gateways, and readings."""

from dataclasses import dataclass, field
from enum import IntEnum, IntFlag

import numpy as np

from gridtwin.arrays import BoolArray, ByteArray, FloatArray, IndexArray, Int64Array, TextArray
from gridtwin.model.grid import create_undeclared_column, create_undeclared_flags, expand_undeclared_column
from gridtwin.model.tables import IS_NOT_INDEXED_BY_ROW

MAX_READING_AGE_US = 5_000_000
"""A reading that is older than the as-of time by more than this is no evidence."""
SCAN_DELIVERY_ALLOWANCE_US = 3_000_000
"""The time in which the next scan must arrive: a flush interval of 2 s, and 1 s for the link and the clocks."""
MAX_SCAN_PERIOD_S = 60.0
MAX_FLUSH_INTERVAL_S = 3.0
"""With a longer interval, live versions would drop a gateway's readings, at 4 s, before it counts as silent."""


class SensorKind(IntEnum):
    """The lower-case name is the spelling in files; its suffix is the unit of values and sigmas."""

    VOLTAGE_PU = 0
    ANGLE_DEG = 1
    P_INJECTION_MW = 2
    Q_INJECTION_MVAR = 3
    P_FLOW_MW = 4
    Q_FLOW_MVAR = 5
    CURRENT_KA = 6
    BREAKER = 7
    TAP_POSITION = 8
    SHUNT_STEP = 9
    GENERATOR_STATUS = 10
    """0 offline, 1 online."""
    VOLTAGE_KV = 11
    CURRENT_A = 12


class ElementType(IntEnum):
    """The table to which an element index refers."""

    BUS = 0
    BRANCH = 1
    SHUNT = 2
    GENERATOR = 3


SETTING_KINDS = (SensorKind.TAP_POSITION, SensorKind.SHUNT_STEP, SensorKind.GENERATOR_STATUS)
"""Their values are integers. They are sent, stored and fused as analog readings with the sigma SETTING_SIGMA."""
SETTING_SIGMA = 0.01
"""Small enough that two sensors that differ by one position dispute each other."""

QUANTITY_KINDS = np.array(
    [
        {SensorKind.VOLTAGE_KV: SensorKind.VOLTAGE_PU, SensorKind.CURRENT_A: SensorKind.CURRENT_KA}.get(kind, kind)
        for kind in SensorKind
    ],
    np.uint8,
)
"""For each SensorKind, the kind of the quantity that it measures. They differ for a kind in field units."""

FIRST_BRANCH_KIND = SensorKind.P_FLOW_MW
"""Of the kinds up to BREAKER, those below this one are on a bus, and the others on a branch end."""

HAS_SIDE = np.isin(QUANTITY_KINDS, range(FIRST_BRANCH_KIND, SensorKind.BREAKER + 1))
"""For each SensorKind, whether it is at one end of a branch."""

ELEMENT_TYPES = np.where(HAS_SIDE, ElementType.BRANCH, ElementType.BUS).astype(np.uint8)
"""The ElementType of each SensorKind."""
ELEMENT_TYPES[list(SETTING_KINDS)] = ElementType.BRANCH, ElementType.SHUNT, ElementType.GENERATOR

IS_DISCRETE = np.isin(list(SensorKind), (SensorKind.BREAKER, *SETTING_KINDS))
"""For each SensorKind, whether its values are positions instead of measurements."""


class Side(IntEnum):
    FROM = 0
    TO = 1


class Position(IntEnum):
    """The value of a breaker reading, numbered as in IEC 61850 and DNP3."""

    INTERMEDIATE = 0
    OPEN = 1
    CLOSED = 2
    BAD = 3


class Quality(IntFlag):
    """A reading with any flag set is stored but is no evidence."""

    GOOD = 0
    INVALID = 1
    QUESTIONABLE = 2
    SUBSTITUTED = 4
    COMMUNICATION_LOST = 8
    OUT_OF_RANGE = 16
    TEST = 32
    CLOCK_UNSYNCHRONIZED = 64
    FUTURE = 128
    """Set by a log node on a reading that was ahead of the cluster clock when it arrived."""


@dataclass(frozen=True)
class Sensors:
    """The point list. The columns with a default are optional declarations: NaN where undeclared."""

    id: TextArray
    gateway_index: IndexArray
    kind: ByteArray
    element_index: IndexArray
    """A row of the table that `ELEMENT_TYPES[kind]` names."""
    side: ByteArray
    """0 unless `HAS_SIDE[kind]`."""
    sigma: FloatArray
    """NaN for a breaker sensor."""
    is_on_change: BoolArray
    gateway_id: TextArray = field(metadata={IS_NOT_INDEXED_BY_ROW: True})
    """Shape (gateway_count,)."""
    scan_period_s: FloatArray = field(default_factory=create_undeclared_column)
    deadband: FloatArray = field(default_factory=create_undeclared_column)
    """In the sensor's unit: the change from the last reported value that causes a report."""
    gateway_flush_interval_s: FloatArray = field(
        default_factory=create_undeclared_column, metadata={IS_NOT_INDEXED_BY_ROW: True}
    )
    """Shape (gateway_count,)."""
    is_manual: BoolArray = field(default_factory=create_undeclared_flags)
    """A breaker point without a device. It takes crew reports; without one, the model's status is assumed."""

    def __post_init__(self) -> None:
        row_counts = {"scan_period_s": len(self), "deadband": len(self), "is_manual": len(self)}
        for name, row_count in (row_counts | {"gateway_flush_interval_s": len(self.gateway_id)}).items():
            expand_undeclared_column(self, name, row_count)

    def __len__(self) -> int:
        return len(self.id)


def compute_max_reading_age_us(sensors: Sensors, rows: IndexArray | slice = slice(None)) -> Int64Array:
    """Return, for the sensors in `rows`, the greatest age at which a reading is evidence.

    It is MAX_READING_AGE_US or, for a periodic analog sensor, its scan period plus SCAN_DELIVERY_ALLOWANCE_US if
    that is longer. For a sensor that reports on change, the age counts from the event time up to which its gateway
    has reported without a sequence gap.
    """
    if np.isnan(sensors.scan_period_s[rows]).all():
        return np.full(len(sensors.kind[rows]), MAX_READING_AGE_US, np.int64)
    is_scanned = ~IS_DISCRETE[sensors.kind[rows]] & ~sensors.is_on_change[rows]
    period_us = np.where(is_scanned, np.nan_to_num(sensors.scan_period_s[rows]) * 1e6, 0.0).round().astype(np.int64)
    return np.maximum(period_us + SCAN_DELIVERY_ALLOWANCE_US, MAX_READING_AGE_US)


@dataclass(frozen=True)
class Readings:
    """Readings in any order. A reading's identity is (sensor, event time)."""

    sensor_index: IndexArray
    event_time_us: Int64Array
    """Microseconds since the Unix epoch."""
    value: FloatArray
    quality: ByteArray

    def __len__(self) -> int:
        return len(self.sensor_index)
