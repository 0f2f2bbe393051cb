"""The alarm list and its state transitions, without I/O.

A `plan_*` method returns the alarms that a change would replace. They take effect in `apply_change`, once stored.
"""

import hashlib
import itertools
from collections.abc import Iterable, Iterator
from typing import Any, get_args

import msgspec
from msgspec.structs import asdict, replace

from gridtwin.model.times import format_time, parse_time
from gridtwin.protocol.alarms import (
    EARLIER_KEY_SUFFIX,
    Alarm,
    AlarmCommand,
    AlarmState,
    Condition,
    EvaluationGap,
    Priority,
    ShelveCommand,
)

PAGE_ALARM_COUNT = 500
MAX_GAP_COUNT = 100
GAP_MERGE_INTERVAL_US = 10_000_000
PRIORITY_RANKS = {priority: rank for rank, priority in enumerate(get_args(Priority))}


class Change(msgspec.Struct):
    alarms: list[Alarm] = []
    is_page_archived: bool = False
    """The oldest PAGE_ALARM_COUNT closed alarms have been stored as the next page of the history."""
    gaps: list[EvaluationGap] = []


class Checkpoint(msgspec.Struct, kw_only=True):
    revision: int
    last_id: int = 0
    page_count: int = 0
    archived_revision: int = 0
    """The changes up to this revision can no longer be listed."""
    open: list[Alarm] = []
    closed: list[Alarm] = []
    gaps: list[EvaluationGap] = []


class AlarmTable:
    """Holds at most one open alarm for each key. `open` and `closed` are in the order of their revisions."""

    def __init__(self, checkpoint: Checkpoint) -> None:
        self.revision = checkpoint.revision
        self.page_count = checkpoint.page_count
        self.open = {alarm.id: alarm for alarm in checkpoint.open}
        self.closed = list(checkpoint.closed)
        self.gaps = list(checkpoint.gaps)
        self._last_id = checkpoint.last_id
        self._archived_revision = checkpoint.archived_revision
        self._ids = {alarm.key: alarm.id for alarm in checkpoint.open}
        self._shelf_ends_us: dict[int, int] = {}
        for alarm in checkpoint.open:
            self._record_shelf(alarm)

    def create_checkpoint(self) -> Checkpoint:
        return Checkpoint(
            revision=self.revision,
            last_id=self._last_id,
            page_count=self.page_count,
            archived_revision=self._archived_revision,
            open=list(self.open.values()),
            closed=list(self.closed),
            gaps=list(self.gaps),
        )

    def apply_change(self, change: Change) -> None:
        self.revision += 1
        if change.is_page_archived:
            self._archived_revision = self.closed[PAGE_ALARM_COUNT - 1].revision
            self.page_count += 1
            del self.closed[:PAGE_ALARM_COUNT]
        for gap in change.gaps:
            self._record_gap(gap)
        for alarm in change.alarms:
            self._last_id = max(self._last_id, alarm.id)
            self.open.pop(alarm.id, None)
            self._record_shelf(alarm)
            if alarm.state == "closed":
                del self._ids[alarm.key]
                self.closed.append(alarm)
            else:
                self.open[alarm.id], self._ids[alarm.key] = alarm, alarm.id

    def _record_gap(self, gap: EvaluationGap) -> None:
        if self.gaps and 0 <= parse_time(gap.start) - parse_time(self.gaps[-1].end) <= GAP_MERGE_INTERVAL_US:
            last = self.gaps.pop()
            gap = EvaluationGap(last.start, gap.end, max(last.max_interval_s, gap.max_interval_s))
        self.gaps = [*self.gaps, replace(gap, revision=self.revision)][-MAX_GAP_COUNT:]

    def list_changed(self, after_revision: int) -> list[Alarm] | None:
        """Return the alarms that changed after `after_revision`, or None if they are not known."""
        if not self._archived_revision <= after_revision <= self.revision:
            return None
        return [
            alarm
            for alarms in (reversed(self.closed), reversed(self.open.values()))
            for alarm in itertools.takewhile(lambda alarm: alarm.revision > after_revision, alarms)
        ]

    def plan_conditions(self, conditions: Iterable[Condition]) -> list[Alarm]:
        """`conditions` have distinct keys. An alarm that is listed twice takes its last state."""
        alarms, revision, ids = [], self.revision + 1, itertools.count(self._last_id + 1)
        # A renamed earlier occurrence comes first, because a recurrence may then close it.
        for condition in sorted(conditions, key=lambda item: not item.key.endswith(EARLIER_KEY_SUFFIX)):
            previous, fields = self._find_open(condition.key), asdict(condition)
            if previous is not None and previous.ended_at is None:
                if PRIORITY_RANKS[condition.priority] < PRIORITY_RANKS[previous.priority]:
                    fields |= self._get_annunciation()
                alarms.append(self._revise(previous, **fields))
            elif condition.ended_at is None:
                fields |= {"annunciated_revision": revision, "raised_revision": revision}
                alarm = Alarm(**fields, id=next(ids), state="unacknowledged", revision=0)
                if previous is not None:
                    shelf = {name: getattr(previous, name) for name in _NO_SHELF}
                    if previous.state == "shelved" and self._is_within_shelved_priority(previous, condition):
                        alarm = replace(alarm, **shelf, handled_at=previous.handled_at)
                    if self._must_stay_listed(previous, condition):
                        alarms += self._plan_earlier_occurrence(previous)
                    else:
                        alarms.append(replace(previous, state="closed", revision=revision))
                        alarm = replace(alarm, occurrence_count=previous.occurrence_count + 1)
                alarms.append(self._revise(alarm))
            elif previous is not None:
                alarms.append(self._revise(previous, **{name: fields[name] for name in _ELEMENT_FIELDS}))
        return alarms

    def _find_open(self, key: str) -> Alarm | None:
        return self.open.get(self._ids.get(key, 0))

    def _must_stay_listed(self, ended: Alarm, recurrence: Condition) -> bool:
        """Return whether `ended` is unacknowledged, and more severe than all that would stay listed for its key."""
        others = filter(None, (recurrence, self._find_open(ended.key + EARLIER_KEY_SUFFIX)))
        return ended.acknowledged_by is None and _rank_severity(ended) > max(map(_rank_severity, others))

    def _plan_earlier_occurrence(self, ended: Alarm) -> list[Alarm]:
        """Move `ended` to the key of earlier occurrences, where it replaces a milder one."""
        key = ended.key + EARLIER_KEY_SUFFIX
        if (milder := self._find_open(key)) is None:
            return [self._revise(ended, key=key)]
        occurrence_count = ended.occurrence_count + milder.occurrence_count
        closed = replace(milder, state="closed", revision=self.revision + 1)
        return [closed, self._revise(ended, key=key, occurrence_count=occurrence_count)]

    def plan_acknowledgement(self, command: AlarmCommand, name: str, now_us: int) -> list[Alarm]:
        time = format_time(now_us)
        return [
            self._revise(_stamp_handling(alarm, now_us), acknowledged_by=name, acknowledged_at=time)
            for alarm in self._select_seen(command)
            if alarm.state in ("unacknowledged", "returned")
        ]

    def plan_shelving(self, command: ShelveCommand, name: str, now_us: int) -> list[Alarm]:
        alarms = (_stamp_handling(alarm, now_us) for alarm in self._select_seen(command))
        if not command.duration_s:
            return [self._unshelve(alarm) for alarm in alarms if alarm.state == "shelved"]
        shelf = {
            "shelved_by": name,
            "shelved_until": format_time(now_us + round(command.duration_s * 1e6)),
            "shelf_reason": command.reason,
            "shelved_revision": self.revision + 1,
            "shelf_command_hash": _hash_command(command, name),
        }
        return [self._revise(alarm, **shelf) for alarm in alarms]

    def plan_handling(self, alarm: Alarm, source: Alarm) -> Alarm:
        """Give `alarm` the acknowledgement and shelving of `source`, an occurrence at the other centre."""
        fields = self._get_annunciation()
        if source.state == "shelved":
            fields = {name: getattr(source, name) for name in _NO_SHELF} | {"shelved_revision": self.revision + 1}
        elif source.acknowledged_by is not None:
            fields = dict(_NO_SHELF)
        fields |= {name: getattr(source, name) for name in ("acknowledged_by", "acknowledged_at", "handled_at")}
        return self._revise(alarm, **fields)

    def list_shelved_by_command(self, command: ShelveCommand, name: str) -> list[Alarm]:
        """Return the alarms on which an earlier request with `command` is still in force."""
        command_hash = _hash_command(command, name)
        return [alarm for alarm in self._select_open(command) if alarm.shelf_command_hash == command_hash]

    def plan_expiry(self, now_us: int) -> list[Alarm]:
        return [self._unshelve(self.open[key]) for key, end_us in self._shelf_ends_us.items() if end_us <= now_us]

    def plan_clock_correction(self, step_us: int) -> list[Alarm]:
        """Move the end of each shelving `step_us` back, as the clock has, so that no shelving lasts longer."""
        return [
            self._revise(self.open[key], shelved_until=format_time(end_us - step_us))
            for key, end_us in self._shelf_ends_us.items()
        ]

    @staticmethod
    def _is_within_shelved_priority(shelved: Alarm, condition: Condition) -> bool:
        return PRIORITY_RANKS[condition.priority] >= PRIORITY_RANKS[shelved.priority]

    def _select_open(self, command: AlarmCommand) -> Iterator[Alarm]:
        return filter(None, map(self.open.get, dict.fromkeys(command.ids)))

    def _select_seen(self, command: AlarmCommand) -> Iterator[Alarm]:
        return (alarm for alarm in self._select_open(command) if alarm.is_seen_at(command.revision))

    def _unshelve(self, alarm: Alarm) -> Alarm:
        if alarm.ended_at is not None and alarm.acknowledged_by is not None:
            return replace(alarm, state="closed", revision=self.revision + 1)
        return self._revise(alarm, **self._get_annunciation())

    def _get_annunciation(self) -> dict[str, Any]:
        """Return the fields that make an alarm new to every operator."""
        return {
            **_NO_SHELF,
            "acknowledged_by": None,
            "acknowledged_at": None,
            "annunciated_revision": self.revision + 1,
        }

    def _revise(self, alarm: Alarm, **fields: Any) -> Alarm:
        alarm = replace(alarm, **fields)
        return replace(alarm, state=_get_state(alarm), revision=self.revision + 1)

    def _record_shelf(self, alarm: Alarm) -> None:
        if alarm.state == "shelved" and alarm.shelved_until is not None:
            self._shelf_ends_us[alarm.id] = parse_time(alarm.shelved_until)
        else:
            self._shelf_ends_us.pop(alarm.id, None)


_ELEMENT_FIELDS = ("element_id", "name", "area", "branch_end")
_NO_SHELF = dict.fromkeys(("shelved_by", "shelved_until", "shelf_reason", "shelf_command_hash"))


def _stamp_handling(alarm: Alarm, now_us: int) -> Alarm:
    """A command outranks what its author saw, even if the other centre's clock is ahead."""
    return replace(
        alarm, handled_at=format_time(max(now_us, parse_time(alarm.handled_at) + 1 if alarm.handled_at else 0))
    )


def _rank_severity(condition: Condition) -> tuple[int, float]:
    worst = condition.worst
    return -PRIORITY_RANKS[condition.priority], abs(worst.value - worst.limit) if worst else 0.0


def _hash_command(command: ShelveCommand, name: str) -> str:
    return hashlib.blake2b(msgspec.json.encode((name, command)), digest_size=8).hexdigest()


def _get_state(alarm: Alarm) -> AlarmState:
    if alarm.shelved_until is not None:
        return "shelved"
    if alarm.acknowledged_by is None:
        return "unacknowledged" if alarm.ended_at is None else "returned"
    return "acknowledged" if alarm.ended_at is None else "closed"
