"""Alarms, as the API spells them. The log stores `Alarm` too, so a new field needs a default."""

from typing import Annotated, Literal

import msgspec

from gridtwin.protocol.operator import LabelName

MAX_COMMAND_ALARM_COUNT = 2000
MAX_SHELF_DURATION_S = 86_400
MAX_REASON_LENGTH = 500
EARLIER_KEY_SUFFIX = "/earlier"

AlarmKind = Literal[
    "overload",
    "undervoltage",
    "overvoltage",
    "breaker_conflict",
    "loss_of_supply",
    "silent_gateway",
    "unknown_region",
    "contingency",
]
Priority = Literal["high", "medium", "low"]
AlarmState = Literal["unacknowledged", "acknowledged", "returned", "shelved", "closed"]
"""`returned` has ended and awaits its acknowledgement. `closed` has left the list."""


class AlarmValue(msgspec.Struct, frozen=True, gc=False, omit_defaults=True):
    """A loading in percent or a voltage in per unit."""

    value: float
    sigma: float
    label: LabelName
    version: int
    as_of: str
    limit: float
    is_lower_bound: bool = False
    """The loading is unknown, and the known flows show that it is at least `value`."""


class Condition(msgspec.Struct, frozen=True, kw_only=True, gc=False):
    """What the estimate says about an alarm."""

    key: str
    """The kind and the element's permanent identity. Every occurrence has the same key.

    One that stays listed beside a milder recurrence gets EARLIER_KEY_SUFFIX.
    """
    kind: AlarmKind
    priority: Priority
    element_kind: Literal["bus", "branch", "breaker", "gateway", "area"]
    element_id: int | str
    """In the active model while the alarm is listed. -1 if the element is removed and another one has its ID."""
    name: str
    area: int
    group: str
    """Equal for the alarms that have one probable cause."""
    cause: str
    started_at: str
    ended_at: str | None = None
    is_unknown: bool = False
    """The value has turned unknown, so the alarm can be neither confirmed nor cleared."""
    worst: AlarmValue | None = None
    branch_end: tuple[int, int] | None = None
    """Of a breaker: its branch's key, and 0 for the from side or 1. None if it closed before release 0.5.0."""


class Alarm(Condition, frozen=True, kw_only=True, gc=False):
    """One occurrence of a condition, and what operators have done about it."""

    id: int
    state: AlarmState
    revision: int
    """The list's revision at the last change."""
    annunciated_revision: int
    """The list's revision when the alarm was last raised, escalated or returned from the shelf."""
    occurrence_count: int = 1
    """Including earlier occurrences that this one replaced in the list."""
    acknowledged_by: str | None = None
    acknowledged_at: str | None = None
    shelved_by: str | None = None
    shelved_until: str | None = None
    shelf_reason: str | None = None
    raised_revision: int = 0
    """The list's revision when this occurrence was raised; 0 if that was before release 0.4.0."""
    shelved_revision: int = 0
    """The list's revision when a command last shelved this occurrence."""
    shelf_command_hash: str | None = None
    """Identifies that command while it is in force, so that a repeated request gets the same response."""
    handled_at: str | msgspec.UnsetType = msgspec.UNSET
    """When an operator of either centre last acknowledged, shelved or unshelved it."""
    centre: str | msgspec.UnsetType = msgspec.UNSET
    """Set by an `OperatorClient` with two centres: the one whose `id` and revisions these are."""

    def is_seen_at(self, revision: int) -> bool:
        """Return whether the list at `revision` had this alarm's last annunciation and its last shelving."""
        return max(self.annunciated_revision, self.shelved_revision) <= revision


class EvaluationGap(msgspec.Struct, frozen=True, gc=False):
    """As-of times between which versions were skipped, so that an alarm may have come and gone unlisted."""

    start: str
    end: str
    max_interval_s: float
    """The longest time between two samples."""
    revision: int = 0
    """The list's revision at the last change. A gap that grows keeps its `start`."""


class AlarmList(msgspec.Struct, kw_only=True):
    revision: int
    version: int | None
    """The newest version that has been evaluated."""
    as_of: str | None
    age_s: float | None
    stale: bool
    """No version of the last 5 s has been evaluated, so alarms may be missing."""
    is_complete: bool
    """If false, `alarms` has only those that changed after the request's `after`, closed ones included."""
    alarms: list[Alarm]
    gaps: list[EvaluationGap] = []
    """The last 100, oldest first; like `alarms`, only the changed ones unless `is_complete`."""


class AlarmHistory(msgspec.Struct):
    alarms: list[Alarm]
    """The most recently closed first."""
    next_page: int | None


class AlarmCommand(msgspec.Struct, kw_only=True, forbid_unknown_fields=True):
    ids: Annotated[list[int], msgspec.Meta(min_length=1, max_length=MAX_COMMAND_ALARM_COUNT)]
    revision: int
    """Of the list that the operator saw. An alarm that was annunciated or shelved later is left as it is."""


class ShelveCommand(AlarmCommand, kw_only=True):
    reason: Annotated[str, msgspec.Meta(max_length=MAX_REASON_LENGTH)]
    duration_s: Annotated[float, msgspec.Meta(ge=0, le=MAX_SHELF_DURATION_S)]
    """0 takes the alarms off the shelf."""
