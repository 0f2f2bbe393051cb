"""The state of one crew report, which each version stores beside its cuts. It reads no clock and does no I/O.

Invariant: a version applies a report only if the state proves that no watched reading in the version's cuts, from the
newest agreement on, differs or is unevaluated. A report without a state does not apply.

Rules (docs/telemetry.md gives the reasons):

1. Coverage. Each watched shard has a cursor: a cut and an as-of time. The state reflects every watched reading in that
   cut up to that time. A report applies only if every cursor has reached the version.
2. A good status with the other position disputes the report, however late it arrives. So does an earlier on-change
   reading that the gateway's heartbeats confirm after the report.
3. Only a fresh status is an agreement, and only if no copy of it is void. A void copy that arrives later revokes it.
4. An analog reading is unevaluated until a later version has estimated it while it was fresh, with a verdict, or until
   a review has. An expired, unevaluated reading withholds the report.
5. A status agreement settles all earlier evidence. Flows settle nothing: a summary cannot tell a conflicting copy of a
   flow from a new one.
6. A review clears no time for which a reading has arrived since it started, or has yet to be forwarded after a move.
7. Flows that exclude the position overrule the report for good. So does an operation: a sensor's change to the other
   position that no flows refute, that is no chatter, and that follows no suppression.
8. Flows can exclude "closed" at both ends of a branch, but at neither alone. A version that lacks both reports then
   leaves its readings to a review, which applies both.
9. A report whose proof can no longer be made counts as overruled: its state is lost, or a wrong clock has dated it.

For each version the caller runs `add_frame`, `add_statuses` and `add_analogs` as summaries arrive, `start_version`, and
`add_verdict` after the estimate.
"""

from collections.abc import Collection, Iterable
from enum import Enum, IntEnum
from typing import NamedTuple

import msgspec

from gridtwin.model.frame import CrewReport, Evidence, StatusEvidence
from gridtwin.model.sensors import MAX_READING_AGE_US, Position
from gridtwin.protocol.batch import MAX_CLOCK_LEAD_US, MAX_EVENT_TIME_US
from gridtwin.protocol.overrides import MAX_OVERRIDE_DURATION_US
from gridtwin.telemetry.crew_reports.spans import Span, clip_spans, merge_spans, subtract_spans
from gridtwin.telemetry.crew_reports.watches import NO_AREA
from gridtwin.telemetry.layout import STATUS_LOOKBACK_US

ReportId = tuple[int, int, int]
"""The breaker's permanent key, the creation time and the position. No model change affects it."""
LOSS_MARKER_KEY = -1
"""The `breaker_key` of a state that says that its area has lost the states of all reports up to `created_at_us`."""


class ReadingKind(IntEnum):
    VOID = 0
    """Flagged, or a status that is neither open nor closed."""
    OPEN = int(Position.OPEN)
    CLOSED = int(Position.CLOSED)
    ANALOG = 3


class Outcome(Enum):
    """What one estimate says about a report's position."""

    UNDECIDED = 0
    NEUTRAL = 1
    CONFIRMED = 2
    EXCLUDED = 3


class Verdict(NamedTuple):
    outcome: Outcome
    evidence_time_us: int = 0
    """Of the oldest reading that confirms or excludes the position."""


class Cursor(msgspec.Struct, frozen=True, array_like=True):
    cut: bytes | None
    """None before the shard's first summary, which then omits everything up to `as_of_us`."""
    as_of_us: int


class StatusHistory(msgspec.Struct, array_like=True):
    """The event times of one status sensor's readings, or 0."""

    agreed_us: int = 0
    matched_us: int = 0
    """The newest good reading with the reported position, also a late one or one from before the report."""
    differed_us: int = 0
    changed_us: int = 0
    """The first known reading with the other position after `matched_us`."""
    suppressed_until_us: int = 0
    is_suppressed: bool = False
    voids: list[Span] = []
    """From `agreed_us` on. Each span ends at a void reading."""

    def add_void(self, span: Span) -> None:
        if span[1] >= self.agreed_us:
            if span[0] <= self.agreed_us:
                span = self.revoke_agreement(span)
            self.voids = merge_spans([*self.voids, span])

    def revoke_agreement(self, void: Span) -> Span:
        """Rule 3. Return the times that no longer agree: the voids before the agreement have been dropped."""
        self.agreed_us = 0
        return 0, void[1]

    def add_agreement(self, time_us: int) -> None:
        if time_us > self.agreed_us and not self.may_be_void(time_us):
            self.agreed_us, self.voids = time_us, [span for span in self.voids if span[0] > time_us]

    def may_be_void(self, time_us: int) -> bool:
        return any(first_us <= time_us <= last_us for first_us, last_us in self.voids)

    def add_positions(self, span: Span, is_match: bool) -> None:
        """`span` starts and ends at a good reading."""
        first_us, last_us = span
        if first_us == last_us and any(first_us in void for void in self.voids):
            return
        if not is_match:
            self.differed_us = max(self.differed_us, last_us)
            if last_us > self.matched_us:
                time_us = first_us if first_us > self.matched_us else last_us
                self.changed_us = min(self.changed_us or time_us, time_us)
        elif last_us > self.matched_us:
            self.matched_us = last_us
            if self.changed_us <= last_us:
                self.changed_us = self.differed_us if self.differed_us > last_us else 0


class ReportState(msgspec.Struct, array_like=True):
    breaker_key: int
    created_at_us: int
    position: int
    expires_at_us: int
    as_of_us: int = 0
    """Of the newest version whose frame listed the report."""
    is_covered: bool = False
    """Whether every cursor had reached that version."""
    is_orphan: bool = False
    """The breaker has left this area. The state stays until the report expires, for the area that has it now."""
    overruled_at_us: int = 0
    cursors: dict[int, Cursor] = {}
    """By shard."""
    statuses: dict[str, StatusHistory] = {}
    """By sensor ID, which a move keeps."""
    no_operation_until_us: int = 0
    """Status changes up to this time were chatter, or flows have refuted them."""
    arrivals: list[tuple[int, int, Span]] = []
    """The analog readings that the newest frames may lack: the as-of time at their arrival, their area and times."""
    unevaluated: dict[int, list[Span]] = {}
    """The times of earlier arrivals, by area."""
    evaluated: Span = (0, 0)
    """The readings of these times in any version up to their end are evaluated, so that a review skips their copies."""
    overtaking: list[Span] | None = None
    """During a review, the times of the readings that have arrived since its start."""
    void_times: list[Span] = []
    """Of all status sensors, for `adopt_proof`."""

    @property
    def id(self) -> ReportId:
        return self.breaker_key, self.created_at_us, self.position

    def get_cursor(self, shard: int) -> Cursor:
        """A shard that a model change adds has no earlier reading that the other shards lack."""
        if (cursor := self.cursors.get(shard)) is None:
            start_us = min((item.as_of_us for item in self.cursors.values()), default=self._get_start_us())
            cursor = self.cursors[shard] = Cursor(None, start_us)
        return cursor

    def _get_start_us(self) -> int:
        """Return the time after which a first summary starts.

        Only earlier statuses tell whether a differing one is an operation. Otherwise no report waits for their scan.
        """
        has_change = any(item.changed_us > self.created_at_us for item in self.statuses.values())
        return self.created_at_us - STATUS_LOOKBACK_US * has_change

    def add_frame(self, report: CrewReport, as_of_us: int) -> None:
        self.no_operation_until_us = max(self.no_operation_until_us, report.confirmed_at_us)
        self.expires_at_us = report.expires_at_us
        for status in self.statuses.values():
            status.is_suppressed = False
        for item in report.statuses:
            status = self._get_status(item.sensor_id)
            status.is_suppressed = item.suppressed_until_us > as_of_us
            status.suppressed_until_us = max(status.suppressed_until_us, min(item.suppressed_until_us, as_of_us))
            status.differed_us = max(status.differed_us, report.disputed_at_us)
            if item.position:
                self._add_newest_status(status, item, as_of_us)

    def _add_newest_status(self, status: StatusHistory, item: StatusEvidence, as_of_us: int) -> None:
        status.add_positions((item.time_us, item.time_us), item.position == self.position)
        if item.evidence == Evidence.CHATTER:
            self.no_operation_until_us = max(self.no_operation_until_us, as_of_us)
        elif item.evidence == Evidence.FRESH and item.position == self.position:
            status.add_agreement(item.time_us)
        if item.position != self.position and item.time_us <= self.created_at_us < item.confirmed_us:  # Rule 2.
            status.differed_us = max(status.differed_us, self.created_at_us + 1)

    def add_statuses(self, sensor_id: str, kind: int, span: Span) -> None:
        """Rule 2. Add a summary's void readings before its good ones."""
        if kind == ReadingKind.VOID:
            self.void_times = merge_spans([*self.void_times, span])
            self._get_status(sensor_id).add_void(span)
        else:
            self._get_status(sensor_id).add_positions(span, kind == self.position)

    def add_analogs(self, area: int, kind: int, span: Span, as_of_us: int) -> None:
        """`as_of_us` is that of the newest frames that have been requested."""
        if kind != ReadingKind.VOID and span[1] > self.created_at_us:
            self.arrivals.append((as_of_us, area, span))
            if self.overtaking is not None:
                self.overtaking = merge_spans([*self.overtaking, span])

    def start_version(self, as_of_us: int, is_covered: bool) -> None:
        is_clock_corrected = as_of_us < self.as_of_us
        self.as_of_us, self.is_covered, arrivals, self.arrivals = as_of_us, is_covered, self.arrivals, []
        for arrival in arrivals:
            arrived_us, area, span = arrival
            if arrived_us < as_of_us or is_clock_corrected:
                self.unevaluated[area] = merge_spans([*self.unevaluated.get(area, ()), span])
            else:
                self.arrivals.append(arrival)
        if is_covered and not self.list_unreviewed(as_of_us):
            end_us = as_of_us - MAX_READING_AGE_US - 1
            self.evaluated = (
                1 + max((span[1] for span in clip_spans(self.list_pending(), 0, end_us)), default=0),
                end_us,
            )

    def is_applicable(self, report: CrewReport, as_of_us: int) -> bool:
        """Rule 1."""
        return self.is_covered and self.is_uncontested(report) and not self.list_unreviewed(as_of_us)

    def is_uncontested(self, report: CrewReport) -> bool:
        """Return whether the statuses leave the position to the report."""
        return not (
            self.overruled_at_us
            or report.evidence == Evidence.FRESH
            or any(item.evidence == Evidence.FRESH and item.position != self.position for item in report.statuses)
            or self.is_disputed
        )

    @property
    def is_disputed(self) -> bool:
        differed_us = max((item.differed_us for item in self._list_used_statuses()), default=0)
        return differed_us >= self._get_settled_time_us()

    def list_pending(self) -> list[Span]:
        """Return the times of all unevaluated readings, fresh and settled ones too, in no order."""
        return [*(span for spans in self.unevaluated.values() for span in spans), *(item[2] for item in self.arrivals)]

    def list_unreviewed(self, as_of_us: int) -> list[Span]:
        """Rules 4 and 5."""
        if not (pending := self.list_pending()):
            return pending
        return merge_spans(clip_spans(pending, self._get_settled_time_us(), as_of_us - MAX_READING_AGE_US - 1))

    def add_verdict(self, verdict: Verdict, as_of_us: int, areas: Collection[int]) -> None:
        """Rules 4 and 7. `areas` are the watched ones that had a frame."""
        if verdict.outcome == Outcome.EXCLUDED:
            self.overrule_report(verdict.evidence_time_us, as_of_us)
        elif verdict.outcome != Outcome.UNDECIDED:
            self._clear_times(areas, [(as_of_us - MAX_READING_AGE_US, as_of_us)])
            if verdict.outcome == Outcome.CONFIRMED:
                refuted_us = verdict.evidence_time_us - MAX_CLOCK_LEAD_US
                self.no_operation_until_us = max(self.no_operation_until_us, refuted_us)
            elif 0 < (operated_us := self._find_operation()) <= as_of_us:
                self.overrule_report(operated_us, as_of_us)

    def overrule_report(self, evidence_time_us: int, as_of_us: int) -> None:
        """Late evidence counts in past states from its expiry on; until then it is fresh in their frames."""
        if evidence_time_us > self.created_at_us and not self.overruled_at_us:
            self.overruled_at_us = min(as_of_us, evidence_time_us + MAX_READING_AGE_US)
            self.cursors, self.statuses, self.arrivals, self.unevaluated = {}, {}, [], {}

    def apply_loss_markers(self, states: Iterable["ReportState"], as_of_us: int) -> None:
        """Rule 9, for a new state. `states` are those of the areas that may have had an earlier one."""
        if any(item.breaker_key == LOSS_MARKER_KEY and item.created_at_us >= self.created_at_us for item in states):
            self.overrule_report(as_of_us, as_of_us)

    def require_origin(self, as_of_us: int) -> None:
        """Rule 9. The log may lack the readings since a renewed report was entered, so only its state is a proof."""
        if not self.cursors and as_of_us - self.created_at_us > MAX_OVERRIDE_DURATION_US:
            self.overrule_report(as_of_us, as_of_us)

    def require_review(self, as_of_us: int) -> None:
        """Rule 8. No version clears the times of NO_AREA."""
        span = as_of_us - MAX_READING_AGE_US - 1, as_of_us
        self.unevaluated[NO_AREA] = merge_spans([*self.unevaluated.get(NO_AREA, ()), span])

    def start_review(self) -> None:
        self.overtaking = []

    def finish_review(self, reviewed: list[Span]) -> None:
        """Rule 6."""
        self._clear_times(list(self.unevaluated), subtract_spans(reviewed, self.overtaking or ()))
        self.overtaking = None

    def adopt_proof(self, later: "ReportState") -> bool:
        """For a past state: take what summaries would add from `later`, the state in the version that knows it.

        Return False if that cannot tell: a status has differed since, or an agreement may have got a void copy.
        """
        if not later.is_covered or later.overruled_at_us:
            return False
        for sensor_id, item in later.statuses.items():
            if not (own := self._get_status(sensor_id)).is_suppressed and item.differed_us > own.differed_us:
                return False
        if any(clip_spans(later.void_times, item.agreed_us, item.agreed_us) for item in self._list_used_statuses()):
            return False
        self.arrivals, self.unevaluated = [], {0: later.list_pending()}
        return True

    def adopt_reviews(self, later: "ReportState") -> None:
        """Otherwise, after the summaries: accept what `later` has evaluated since."""
        if later.is_covered and not later.overruled_at_us:
            cleared = subtract_spans([(0, MAX_EVENT_TIME_US)], later.list_pending())
            self._clear_times(list(self.unevaluated), cleared)

    def _clear_times(self, areas: Iterable[int], cleared: list[Span]) -> None:
        for area in areas:
            if spans := subtract_spans(self.unevaluated.pop(area, []), cleared):
                self.unevaluated[area] = spans

    def _get_status(self, sensor_id: str) -> StatusHistory:
        return self.statuses.get(sensor_id) or self.statuses.setdefault(sensor_id, StatusHistory())

    def _list_used_statuses(self) -> list[StatusHistory]:
        return [item for item in self.statuses.values() if not item.is_suppressed]

    def _get_settled_time_us(self) -> int:
        """Return the event time from which on evidence counts."""
        return max([self.created_at_us + 1, *(item.agreed_us for item in self._list_used_statuses())])

    def _find_operation(self) -> int:
        """Return the time of a change that overrules the report, or 0."""
        statuses = self._list_used_statuses()
        matched_us = max((item.matched_us for item in statuses if item.matched_us >= item.differed_us), default=0)
        return max(
            (
                item.changed_us
                for item in statuses
                if item.matched_us and item.changed_us > max(self.created_at_us, self.no_operation_until_us)
                if item.suppressed_until_us <= max(item.matched_us, self.created_at_us)
                # While another sensor keeps agreeing, a change is no operation.
                if item.changed_us > matched_us or item.differed_us > matched_us + STATUS_LOOKBACK_US
            ),
            default=0,
        )


def get_report_id(report: CrewReport) -> ReportId:
    return report.breaker_key, report.created_at_us, report.position


def create_state(report: CrewReport) -> ReportState:
    return ReportState(*get_report_id(report), report.expires_at_us)


def create_loss_marker(as_of_us: int) -> ReportState:
    """For an area whose states in the version of `as_of_us` are lost. Like any orphan, it stays until it expires."""
    return ReportState(LOSS_MARKER_KEY, as_of_us, 0, as_of_us + MAX_OVERRIDE_DURATION_US, is_orphan=True)
