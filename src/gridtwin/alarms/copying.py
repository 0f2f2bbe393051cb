"""Applies to one centre's alarms what operators have done at the other. It does no I/O.

Each centre raises its own alarms, so IDs differ. An occurrence takes the acknowledgement and shelving of the partner's
occurrence of the same condition that overlaps it in time, if that was handled later and has no lower priority.
"""

from collections import defaultdict
from collections.abc import Iterable, Sequence

from gridtwin.alarms.table import PRIORITY_RANKS, AlarmTable
from gridtwin.alarms.timers import MAX_SAMPLE_INTERVAL_US
from gridtwin.model.times import parse_time
from gridtwin.protocol.alarms import EARLIER_KEY_SUFFIX, Alarm
from gridtwin.protocol.centres import AlarmsReply

CLOSED_LIFETIME_US = 600_000_000
"""How long a closed alarm is kept after it was received, for a centre whose evaluation is catching up."""
LOCAL_KINDS = ("silent_gateway", "unknown_region")
"""Their cause may be the link to one centre. If they begin at the other too, that is news."""

UNKNOWN_CIRCUIT_ID = -1.0

_Identity = tuple[int | str, ...]


class PartnerAlarms:
    """The partner's handled alarms."""

    def __init__(self) -> None:
        self.revision: int | None = None
        self._as_of_us = 0
        self._alarms: defaultdict[_Identity, dict[int, Alarm]] = defaultdict(dict)
        self._identities: dict[int, _Identity] = {}
        self._closed_at_us: dict[int, int] = {}
        self._circuit_ids: dict[int, float] = {}

    def apply_reply(self, reply: AlarmsReply, now_us: int) -> None:
        expired = (key for key, time_us in self._closed_at_us.items() if time_us < now_us - CLOSED_LIFETIME_US)
        self._remove_alarms([*(self._identities if reply.is_complete else expired)])
        self._remove_alarms(alarm.id for alarm in reply.alarms)
        self.revision, self._as_of_us = reply.revision, reply.as_of_us
        for alarm in reply.alarms:
            if alarm.state == "closed" and alarm.acknowledged_by is None:
                continue  # A recurrence has replaced it.
            identity = self._identities[alarm.id] = _get_identity(alarm)
            self._alarms[identity][alarm.id] = alarm
            if alarm.id in reply.circuit_ids:
                self._circuit_ids[alarm.id] = reply.circuit_ids[alarm.id]
            if alarm.state == "closed":
                self._closed_at_us[alarm.id] = now_us

    def plan_copies(self, table: AlarmTable, now_us: int, circuit_ids: Sequence[float] = ()) -> list[Alarm]:
        """`circuit_ids` are by this centre's branch keys."""
        changed = []
        for alarm in table.open.values() if self._alarms else ():
            others = self._alarms.get(_get_identity(alarm), {}).values()
            sources = [
                other
                for other in others
                if self._is_same_circuit(other, alarm, circuit_ids) and self._is_source(other, alarm, now_us)
            ]
            if sources:
                changed.append(table.plan_handling(alarm, max(sources, key=_rank_handling)))
        return changed

    def _is_same_circuit(self, other: Alarm, alarm: Alarm, circuit_ids: Sequence[float]) -> bool:
        """Parallel circuits can have one name, and each other's IDs while the centres' models differ."""
        circuit_id = self._circuit_ids.get(other.id)
        return circuit_id is None or circuit_id == find_circuit_id(alarm, circuit_ids) != UNKNOWN_CIRCUIT_ID

    def _is_source(self, other: Alarm, alarm: Alarm, now_us: int) -> bool:
        if other.handled_at == alarm.handled_at or _rank_handling(other) < _rank_handling(alarm):
            return False
        if other.state == "shelved" and parse_time(str(other.shelved_until)) <= now_us:
            return False
        end_us = parse_time(other.ended_at) if other.ended_at else self._as_of_us
        if other.is_unknown or other.kind in LOCAL_KINDS:
            end_us = min(end_us, _rank_handling(other))
        # The centres sample at different times.
        first_us = parse_time(other.started_at) - MAX_SAMPLE_INTERVAL_US
        is_overlapping = parse_time(alarm.started_at) <= end_us + MAX_SAMPLE_INTERVAL_US
        is_overlapping &= alarm.ended_at is None or parse_time(alarm.ended_at) >= first_us
        return is_overlapping and PRIORITY_RANKS[alarm.priority] >= PRIORITY_RANKS[other.priority]

    def _remove_alarms(self, ids: Iterable[int]) -> None:
        for alarm_id in ids:
            self._closed_at_us.pop(alarm_id, None)
            self._circuit_ids.pop(alarm_id, None)
            if (identity := self._identities.pop(alarm_id, None)) is not None:
                del self._alarms[identity][alarm_id]
                if not self._alarms[identity]:
                    del self._alarms[identity]


def list_handled(table: AlarmTable, after_revision: int | None, as_of_us: int) -> AlarmsReply:
    changed = None if after_revision is None else table.list_changed(after_revision)
    alarms = (*table.closed, *table.open.values()) if changed is None else changed
    return AlarmsReply(table.revision, as_of_us, changed is None, [alarm for alarm in alarms if alarm.handled_at])


def find_circuit_id(alarm: Alarm, circuit_ids: Sequence[float]) -> float:
    """Return the item of `circuit_ids` for the alarm's branch, or 0 if it has none."""
    if alarm.element_kind == "branch":
        branch_key = int(alarm.key.split("/")[1])
    elif alarm.branch_end is not None:
        branch_key = alarm.branch_end[0]
    else:
        return 0.0
    return circuit_ids[branch_key] if branch_key < len(circuit_ids) else UNKNOWN_CIRCUIT_ID


def _get_identity(alarm: Alarm) -> _Identity:
    """It omits the element's part of `key`, because the centres can give a branch different keys."""
    details = alarm.key.removesuffix(EARLIER_KEY_SUFFIX).split("/")[2:] if alarm.kind == "contingency" else ()
    return alarm.kind, alarm.element_id, alarm.name, *details


def _rank_handling(alarm: Alarm) -> int:
    return parse_time(alarm.handled_at) if alarm.handled_at else 0
