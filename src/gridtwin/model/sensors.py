"""Sensors, their gateways, and readings."""

from dataclasses import dataclass
from enum import IntEnum, IntFlag

from gridtwin.arrays import BoolArray, ByteArray, FloatArray, IndexArray, Int64Array, TextArray

MAX_READING_AGE_US = 5_000_000
"""A reading that is older than the as-of time by more than this is no evidence."""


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


FIRST_BRANCH_KIND = SensorKind.P_FLOW_MW
"""Kinds below this one are on a bus; the others are on a branch end."""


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
    id: TextArray
    gateway_index: IndexArray
    kind: ByteArray
    element_index: IndexArray
    """A bus index or a branch index, according to `kind`."""
    side: ByteArray
    """0 for a bus sensor."""
    sigma: FloatArray
    """NaN for a breaker sensor."""
    is_on_change: BoolArray
    gateway_id: TextArray
    """Shape (gateway_count,)."""

    def __len__(self) -> int:
        return len(self.id)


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
