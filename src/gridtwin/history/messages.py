"""The RPC messages of history queries: from API nodes to history nodes, and from those to log nodes."""

import msgspec
import numpy as np

from gridtwin.model.frame import CrewReport
from gridtwin.protocol.history import ElementKind, SeriesFormat

UNRESOLVED_US = -1
INDEX_WINDOW_US = 630_000_000
"""The 10 minutes of events that the console shows, and their lookback."""

LATE_READING_DTYPE = np.dtype(
    [
        ("sensor_index", "<i4"),
        ("significance", "<f4"),
        ("stamp", "<i8"),
        ("value", "<f8"),
        ("replaced_stamp", "<i8"),
        ("replaced_value", "<f8"),
    ]
)
"""Stamps and values are those of SLOT_DTYPE."""

POSITION_CHANGE_DTYPE = np.dtype(
    [
        ("event_time_us", "<i8"),
        ("breaker_index", "<i4"),
        ("position", "u1"),
        ("previous_position", "u1"),
        ("earliest_time_us", "<i8"),  # Up to which the previous position was confirmed.
    ]
)


class Element(msgspec.Struct, frozen=True, array_like=True):
    kind: ElementKind
    index: int


class GetHistoryLoad(msgspec.Struct, frozen=True):
    """Answered with the number of states that the node would compute before this one; -1 if it has begun this one."""

    time_us: int
    version: int


class HistoryQuery(msgspec.Struct, frozen=True):
    """Rows are those of the model in force at `time_us`, as `version` knows it."""

    owner: str
    """The person whose share of the queue the query uses."""
    version: int
    time_us: int


class GetPastState(HistoryQuery, frozen=True):
    areas: list[int]


class EncodedAreas(msgspec.Struct, frozen=True):
    """Areas as `versions.codec` encoded them. With all areas, this is the stored form of an answer."""

    keyframes: list[bytes]
    deltas: list[bytes]

    def select_areas(self, areas: list[int]) -> "EncodedAreas":
        return EncodedAreas([self.keyframes[area] for area in areas], [self.deltas[area] for area in areas])


class GetProvenance(HistoryQuery, frozen=True):
    """This and the following queries are answered with the JSON of a `protocol.history` body."""

    element: Element


class ListChanges(HistoryQuery, frozen=True):
    from_version: int
    areas: list[int]
    limit: int


class GetSeries(HistoryQuery, frozen=True):
    """The range ends at `time_us`, inclusive."""

    start_us: int
    element: Element
    quantity: str
    point_count: int
    is_revised: bool
    format: SeriesFormat = "json"
    model_hash: str = ""
    """The model of which `element` is a row; by default, the one in force at `time_us`."""


class ListBreakerEvents(HistoryQuery, frozen=True):
    """The range ends at `time_us`, inclusive."""

    start_us: int
    areas: list[int]
    breaker_index: int | None
    limit: int


class ProbeScanner(msgspec.Struct, frozen=True):
    """Answered at once, so that a paused replica is passed over before it gets an expensive request."""


class _ModelScan(msgspec.Struct, frozen=True, kw_only=True):
    model_hash: str = ""
    """The model whose rows the request and the response have; by default, the active one."""


class Scan(_ModelScan, frozen=True, tag=True):
    """Work for a replica's scanner process."""

    cuts: dict[int, bytes]
    """The cut of each selected area of the shard."""

    def list_cuts(self) -> set[bytes]:
        return set(self.cuts.values())


class ScanFrames(Scan, frozen=True):
    time_us: int
    sensors: list[int]


class ScannedFrames(msgspec.Struct, frozen=True):
    columns: list[memoryview]
    """The fields of FrameColumns."""
    slots: memoryview
    """SLOT_DTYPE, for each of the request's `sensors`."""
    reports: dict[int, list[CrewReport]] | None = None
    """That field of FrameColumns. Release 0.4.0 sends none."""


class ScanLateReadings(Scan, frozen=True):
    time_us: int
    earlier_cuts: dict[int, bytes]
    limit: int

    def list_cuts(self) -> set[bytes]:
        return {*self.cuts.values(), *self.earlier_cuts.values()}


class ScannedLateReadings(msgspec.Struct, frozen=True):
    total_count: int
    readings: memoryview
    """LATE_READING_DTYPE."""


class Retirement(msgspec.Struct, frozen=True):
    """The reports of `sensor_keys` from `start_us` to the exclusive `end_us` are ignored: the model lacked them."""

    start_us: int
    end_us: int
    sensor_keys: list[int]


class ScanBreakerChanges(Scan, frozen=True):
    """Answered with the bytes of a POSITION_CHANGE_DTYPE array. Both times are inclusive."""

    start_us: int
    end_us: int
    breaker_index: int | None
    retirements: list[Retirement]
    skipped_breakers: list[int]
    min_us: int = 0
    """Earlier reports may be on another shard. A breaker that needs them gets a row with UNRESOLVED_US as its time."""


class ScanBreakerRuns(Scan, frozen=True):
    """Requests the shard's reports, from `first_us` to `end_us`, of breakers that other shards have reports of too."""

    first_us: int
    start_us: int
    """The start of the query's range."""
    end_us: int
    breakers: list[int]
    retirements: list[Retirement]
    interrupted_runs: bytes
    """RUN_DTYPE. These runs are returned as single readings."""


class ScannedBreakerRuns(msgspec.Struct, frozen=True):
    runs: bytes
    """RUN_DTYPE."""
    claims: bytes
    """CLAIM_DTYPE."""
    earlier_us: int
    """The next `first_us` of a search for previous reports; unchanged if the search has reached its limit."""


class IndexSegments(Scan, frozen=True):
    """Keeps the scanner running and lets it summarize recent entries between other scans. It is answered at once."""

    start_us: int
    """INDEX_WINDOW_US before the present."""


AnyScan = ScanFrames | ScanLateReadings | ScanBreakerChanges | ScanBreakerRuns | IndexSegments
