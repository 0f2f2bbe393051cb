"""The RPC messages with which a worker keeps the states of crew reports current."""

import msgspec

from gridtwin.runtime.rpc import CancellableRequest
from gridtwin.telemetry.crew_reports.core import Cursor, ReportId
from gridtwin.telemetry.crew_reports.spans import Span


class SummaryRequest(CancellableRequest, frozen=True):
    """Asks a log node for the readings of some points that lie between `start` and its own cut at `as_of_us`."""

    addresses: list[int]
    groups: list[int]
    """For each address, the number under which its readings are summarized. It is odd for a status sensor."""
    min_time_us: int
    start: Cursor
    as_of_us: int
    cut: bytes = b""
    """The summary ends at a cut that contains this one."""
    is_past: bool = False
    """The summary ends exactly at `cut`."""
    lists_times: bool = False
    """Each span is one event time."""


class ReadingSummary(msgspec.Struct, frozen=True, array_like=True):
    cut: bytes
    spans: list[tuple[int, int, int, int]]
    """Ascending: a group, a ReadingKind, and the first and last event time of some of its readings."""


class ReviewRequest(CancellableRequest, frozen=True):
    """Asks a history node to test a report against the past states of `unreviewed`, as far as it gets in seconds."""

    report_id: ReportId
    unreviewed: list[Span]
    evaluated: Span


class Review(msgspec.Struct, frozen=True):
    reviewed: list[Span]
    """Ascending. No reading of these times that was acknowledged before the request excludes the position."""
    excluded_at_us: int = 0
    """The time of a state that does."""
