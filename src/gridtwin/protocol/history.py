"""The JSON bodies of history queries. `version` is always the version K whose knowledge was used."""

from typing import Literal

import msgspec

from gridtwin.protocol.operator import LabelName, VersionReport

ElementKind = Literal["bus", "branch", "breaker"]
SeriesFormat = Literal["json", "csv", "parquet"]
PositionName = Literal["intermediate", "open", "closed", "bad"]


class LabelledValue(msgspec.Struct, kw_only=True):
    value: bool | float | str | None
    sigma: float | None
    label: LabelName
    reason: str
    flags: list[str]


class ExplainedValue(LabelledValue, kw_only=True):
    explanation: str


class SensorReading(msgspec.Struct, kw_only=True):
    """A sensor's newest reading at the as-of time."""

    sensor_id: str
    kind: str
    element_id: int
    side: Literal["from", "to"] | None
    event_time: str
    age_s: float
    value: float | str
    quality: list[str]
    is_conflict: bool


class ReviewedReading(SensorReading, kw_only=True):
    status: str
    """`used`, or the reason why it was not."""
    residual_sigmas: float | None
    """The reading minus the estimate, in the sensor's sigmas; null for a breaker or an unknown estimate."""


class Provenance(VersionReport, kw_only=True):
    version: int
    as_of: str
    element_kind: ElementKind
    element_id: int | str
    values: dict[str, ExplainedValue]
    readings: list[ReviewedReading]
    """Of the element's own sensors."""
    adjacent_readings: list[ReviewedReading]
    """Of the sensors on the elements that it is connected to, from which a value is usually inferred."""
    silent_sensor_ids: list[str]
    """The element's own sensors that have no recent reading."""


class ValueChange(msgspec.Struct, kw_only=True):
    element_kind: ElementKind
    element_id: int | str
    quantity: str
    before: LabelledValue
    after: LabelledValue


class LateReading(SensorReading, kw_only=True):
    replaced: SensorReading | None
    """The sensor's newest reading as known at `from_version`, if it had a recent one."""


class ChangeReport(msgspec.Struct, kw_only=True):
    """Both lists are truncated to the request's limit, with the most significant items first."""

    version: int
    from_version: int
    as_of: str
    change_count: int
    changes: list[ValueChange]
    late_reading_count: int
    late_readings: list[LateReading]


class SeriesPoint(LabelledValue, kw_only=True):
    version: int
    as_of: str


class Series(VersionReport, kw_only=True):
    version: int
    as_of: str
    element_kind: ElementKind
    element_id: int | str
    quantity: str
    points: list[SeriesPoint]


class BreakerEvent(msgspec.Struct):
    """A reported change of position. It is what a sensor said, not an estimate."""

    breaker_id: str
    event_time: str
    position: PositionName
    previous_position: PositionName
    earliest_time: str = ""
    """The change happened from this time to `event_time`. They differ across an outage, and for a periodic sensor.
    A cluster of release 0.2.0 omits it, like the other fields with a default here and in a group."""


class BreakerEventGroup(msgspec.Struct, kw_only=True):
    """Consecutive changes of one breaker, each less than 10 s after the one before."""

    breaker_id: str
    earliest_time: str = ""
    """That of the first change."""
    first_event_time: str
    last_earliest_time: str = ""
    """The `earliest_time` of the last change."""
    last_event_time: str
    change_count: int
    previous_position: PositionName
    position: PositionName
    positions: list[PositionName] = []
    """After each of the first 10 changes."""
    is_chatter: bool


class BreakerEventReport(VersionReport, kw_only=True):
    """Both lists are newest first, and each is truncated to the request's limit."""

    version: int
    as_of: str
    event_count: int
    events: list[BreakerEvent]
    group_count: int
    groups: list[BreakerEventGroup]
