"""An area frame: everything that the estimator knows about one area at one as-of time."""

from collections.abc import Sequence
from dataclasses import dataclass
from enum import IntEnum, IntFlag

import msgspec
import numpy as np

from gridtwin.arrays import RecordArray

NO_AGE_US = np.iinfo(np.int32).max
"""The age of something that never happened, or is older than 32 bits can hold. Ages count back from the as-of time."""


class QuantityFlag(IntFlag):
    DISPUTED = 1
    """Usable readings disagree and have no majority; `value` is NaN, and each is listed in `Frame.excluded`."""
    ZERO = 2
    """Every fused reading is exactly 0."""
    ON_CHANGE = 4
    """A fused reading is from a sensor that reports on change. Its age counts from its gateway's confirmation."""
    SCANNED = 8
    """A fused reading is from a sensor with a declared scan period, which does not report a change at once."""


QUANTITY_DTYPE = np.dtype(
    [
        ("value", "<f8"),  # The fused value in the unit of the quantity's kind; NaN without a usable reading.
        ("variance", "<f4"),  # With the deadbands, and the noise that redundant sensors show.
        ("newest_age_us", "<i4"),  # Of the fused readings.
        ("oldest_age_us", "<i4"),
        ("sensor_count", "u1"),  # The number of fused readings.
        ("flags", "u1"),
        ("fingerprint", "<u2"),  # A hash of the fused readings' values, which reveals exact repeats.
    ],
    align=True,
)


class Evidence(IntEnum):
    """What the telemetry says about a breaker. Only FRESH and OVERRIDE carry a usable position."""

    NONE = 0
    FRESH = 1
    EXPIRED = 2
    SEQUENCE_GAP = 3
    BAD_QUALITY = 4
    INDETERMINATE = 5
    CONFLICT = 6
    CHATTER = 7
    OVERRIDE = 8
    """A crew report that applies. No table sets it: that takes the state of `telemetry.crew_reports`."""


BREAKER_EVIDENCE_DTYPE = np.dtype(
    [
        ("last_report_time_us", "<i8"),  # The event time of the newest reading; 0 without one.
        ("evidence_age_us", "<i4"),  # Since the position was last confirmed, by a reading or by gateway liveness.
        ("change_age_us", "<i4"),  # Since the first report of the present position after the other, if at most 5 s.
        ("position", "u1"),  # The newest reported Position, also where it is not usable; with OVERRIDE, the crew's.
        ("evidence", "u1"),
        ("sensor_position", "u1"),  # That of the newest reading.
    ],
    align=True,
)


class RejectionReason(IntEnum):
    """Why a sensor's newest reading is not used."""

    OUTVOTED = 1
    DISPUTED = 2
    IDENTITY_CONFLICT = 3
    BAD_QUALITY = 4
    CLOCK_ERROR = 5
    SUPPRESSED = 6
    RESIDUAL = 7
    REVERSED = 8
    MISSCALED = 9
    CONTRADICTED_BY_FLOWS = 10
    SUPERSEDED = 11
    """Newer readings of the same quantity show that it has changed since. The sensor is not at fault."""


EXCLUDED_DTYPE = np.dtype(
    [("sensor_index", "<i4"), ("value", "<f4"), ("age_us", "<i4"), ("reason", "u1")],
    align=True,
)


class StatusEvidence(msgspec.Struct, frozen=True, array_like=True):
    """The newest reading of one sensor of a breaker that has a crew report."""

    sensor_id: str
    time_us: int
    confirmed_us: int
    """The time up to which the gateway's heartbeats confirm an on-change reading; `time_us` for a periodic one."""
    position: int
    """Position.OPEN or CLOSED, or 0 without a good reading."""
    evidence: int
    """As if the breaker had no other sensor."""
    suppressed_until_us: int
    """The end of the newest suppression that has begun, or 0."""


class CrewReport(msgspec.Struct, frozen=True, array_like=True):
    breaker_key: int
    created_at_us: int
    position: int
    expires_at_us: int
    row: int
    """In `Frame.breakers`."""
    evidence: int
    """The breaker's, without the report. The frame has CONFLICT instead if a fresh position differs."""
    statuses: list[StatusEvidence]
    disputed_at_us: int = 0
    confirmed_at_us: int = 0
    """These two are the marks that releases up to 0.4.0 logged."""


@dataclass(frozen=True, slots=True)
class Frame:
    quantities: RecordArray
    """QUANTITY_DTYPE, one row for each of the area's `System.quantities`."""
    breakers: RecordArray
    """BREAKER_EVIDENCE_DTYPE, one row for each of the area's `System.breakers`."""
    excluded: RecordArray
    """EXCLUDED_DTYPE, sorted by sensor: the unexpired readings that were not fused."""
    gateway_age_us: RecordArray
    """int32, for each of the area's gateways: the age of the event time up to which it has reported, at least 0."""
    reports: Sequence[CrewReport] | None = ()
    """The crew reports in force. None from a log node of release 0.4.0."""
