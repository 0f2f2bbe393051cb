"""Alarm commands between two tables, each of which raises its own alarms."""

import random

import pytest
from msgspec.structs import replace

from gridtwin.alarms.copying import PartnerAlarms, list_handled
from gridtwin.alarms.table import AlarmTable, Change, Checkpoint
from gridtwin.model.times import format_time
from gridtwin.protocol.alarms import AlarmCommand, Condition, ShelveCommand

ORIGIN_US = 1_800_000_000_000_000


def get_time_us(time_s):
    return ORIGIN_US + round(time_s * 1e6)


class Centre:
    def __init__(self, first_id):
        self.table, self.partner_alarms = AlarmTable(Checkpoint(revision=first_id, last_id=first_id)), PartnerAlarms()
        self._key_offset, self._conditions = first_id, {}

    def commit(self, alarms):
        if alarms:
            self.table.apply_change(Change(alarms))
        return alarms

    def raise_alarm(self, time_s, element=1, kind="overload", priority="medium"):
        names = {"key": f"{kind}/{element + self._key_offset}", "name": f"Line {element}", "group": "", "cause": ""}
        fields = {"kind": kind, "priority": priority, "element_kind": "branch", "element_id": element, "area": 0}
        self._conditions[element] = Condition(**names, **fields, started_at=format_time(get_time_us(time_s)))
        self.change_alarm(element)

    def change_alarm(self, element=1, **fields):
        self._conditions[element] = replace(self._conditions[element], **fields)
        self.commit(self.table.plan_conditions([self._conditions[element]]))

    def end_alarm(self, time_s, element=1):
        self.change_alarm(element, ended_at=format_time(get_time_us(time_s)))

    def acknowledge(self, time_s, ids=None):
        command = AlarmCommand(ids=ids or [*self.table.open], revision=self.table.revision)
        self.commit(self.table.plan_acknowledgement(command, "ada", get_time_us(time_s)))

    def shelve(self, time_s, duration_s, ids=None):
        fields = {"ids": ids or [*self.table.open], "revision": self.table.revision}
        command = ShelveCommand(**fields, reason="Known", duration_s=duration_s)
        self.commit(self.table.plan_shelving(command, "ada", get_time_us(time_s)))

    def copy_from(self, other, time_s):
        now_us = get_time_us(time_s)
        self.partner_alarms.apply_reply(list_handled(other.table, self.partner_alarms.revision, now_us), now_us)
        return self.commit(self.partner_alarms.plan_copies(self.table, now_us))

    @property
    def states(self):
        return [alarm.state for alarm in sorted(self.table.open.values(), key=lambda alarm: alarm.element_id)]


@pytest.fixture
def north():
    return Centre(100)


@pytest.fixture
def south():
    return Centre(5000)


def test_an_acknowledgement_waits_for_a_centre_that_raises_the_alarm_later(north, south):
    north.raise_alarm(0)
    north.acknowledge(10)
    south.copy_from(north, 11)
    south.raise_alarm(12)
    south.copy_from(north, 13)
    assert south.states == ["acknowledged"]


@pytest.mark.parametrize(("start_s", "end_s"), [(30, None), (-20, -10)])
def test_another_occurrence_is_not_acknowledged(north, south, start_s, end_s):
    north.raise_alarm(0)
    north.acknowledge(5)
    north.end_alarm(20)
    south.raise_alarm(start_s)
    if end_s is not None:
        south.end_alarm(end_s)
    assert not south.copy_from(north, 40)


def test_a_closed_alarm_closes_its_counterpart(north, south):
    for centre in (north, south):
        centre.raise_alarm(0)
        centre.end_alarm(10)
    north.acknowledge(20)
    south.copy_from(north, 3600)
    assert south.states == []


def test_a_higher_priority_stays_unacknowledged(north, south):
    north.raise_alarm(0)
    south.raise_alarm(0, priority="high")
    north.acknowledge(5)
    assert not south.copy_from(north, 6)


def test_an_escalation_is_not_acknowledged_again_by_the_same_command(north, south):
    north.raise_alarm(0, priority="high")
    south.raise_alarm(0)
    north.acknowledge(5)
    south.copy_from(north, 6)
    south.change_alarm(priority="high")
    assert not south.copy_from(north, 7)
    assert south.states == ["unacknowledged"]


@pytest.mark.parametrize("fields", [{"kind": "silent_gateway"}, {"is_unknown": True}])
def test_an_alarm_that_begins_after_the_command_is_news_if_the_partner_cannot_have_seen_it(north, south, fields):
    kind = fields.get("kind", "overload")
    north.raise_alarm(0, kind=kind)
    north.change_alarm(**fields)
    north.acknowledge(5)
    south.raise_alarm(60, kind=kind)
    assert not south.copy_from(north, 61)


def test_an_expired_shelving_is_not_copied(north, south):
    for centre in (north, south):
        centre.raise_alarm(0)
    north.shelve(1, 10)
    assert not south.copy_from(north, 12)


def test_a_command_outranks_what_its_author_saw_although_the_partners_clock_is_ahead(north, south):
    for centre in (north, south):
        centre.raise_alarm(0)
    north.shelve(100, 600)
    south.copy_from(north, 2)
    south.shelve(3, 0)
    north.copy_from(south, 103)
    south.copy_from(north, 4)
    assert north.states == south.states == ["unacknowledged"]


@pytest.mark.parametrize("seed", range(50))
def test_any_commands_and_copies_converge_and_then_change_nothing(north, south, seed):
    generator = random.Random(seed)
    for element in range(3):
        for centre in (north, south):
            centre.raise_alarm(generator.random(), element)
    for time_s in range(2, 60):
        centre, other = generator.sample([north, south], 2)
        ids, draw = [generator.choice([*centre.table.open])], generator.random()
        if draw < 0.2:
            centre.acknowledge(time_s, ids)
        elif draw < 0.6:
            centre.shelve(time_s, generator.choice([0, 600]), ids)
        elif draw < 0.7:
            centre.partner_alarms = PartnerAlarms()
        else:
            centre.copy_from(other, time_s)
    north.copy_from(south, 60)
    south.copy_from(north, 60)
    assert north.states == south.states
    assert not north.copy_from(south, 61) + south.copy_from(north, 61)


@pytest.mark.parametrize(("circuit_id", "expected_state"), [(7.0, "shelved"), (8.0, "unacknowledged")])
def test_a_shelving_is_not_copied_to_a_parallel_circuit_that_has_got_the_same_id(
    north, south, circuit_id, expected_state
):
    """A602."""
    for centre in (north, south):
        centre.raise_alarm(0)
    north.shelve(10, 600)
    reply = list_handled(north.table, None, get_time_us(11))
    south.partner_alarms.apply_reply(replace(reply, circuit_ids={reply.alarms[0].id: 7.0}), get_time_us(11))
    south.commit(south.partner_alarms.plan_copies(south.table, get_time_us(11), [0.0] * 5001 + [circuit_id]))
    assert south.states == [expected_state]
