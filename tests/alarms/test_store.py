"""The states of an alarm, and the list's replication between nodes."""

import asyncio
import itertools
from functools import partial

import pytest
from msgspec.structs import replace

from gridtwin.alarms import store as store_module
from gridtwin.alarms.store import HEAD_KEY, AlarmStore, EvaluationLostError, Progress
from gridtwin.alarms.table import PAGE_ALARM_COUNT, AlarmTable
from gridtwin.errors import UnavailableError
from gridtwin.log.blobs import BlobRef
from gridtwin.model.times import format_time, get_system_time_us
from gridtwin.protocol.alarms import AlarmCommand, AlarmValue, Condition, ShelveCommand
from tests.versions.test_answers import create_metadata

NOW_US = 10**15


class MemoryBlobs:
    def __init__(self):
        self.blobs = []

    async def put(self, data, *_, **__):
        await asyncio.sleep(0)
        self.blobs.append(data)
        return BlobRef(0, 0, len(self.blobs) - 1, len(data))

    async def get(self, reference, *_):
        await asyncio.sleep(0)
        return self.blobs[reference.index]


def create_condition(branch_id=1, **fields):
    condition = Condition(
        key=f"overload/{branch_id}",
        kind="overload",
        priority="medium",
        element_kind="branch",
        element_id=branch_id,
        name="Line",
        area=0,
        group="overload/0",
        cause="Overloads in area 0",
        started_at=format_time(NOW_US),
    )
    return replace(condition, **fields)


ENDED = create_condition(ended_at=format_time(NOW_US + 1))


class Node(AlarmStore):
    async def observe(self, *conditions):
        return await self.commit_alarms(partial(AlarmTable.plan_conditions, conditions=conditions))

    async def acknowledge(self, alarms, name="ada"):
        command = AlarmCommand(ids=[alarm.id for alarm in alarms], revision=alarms[0].revision)
        return await self.commit_command(lambda table: table.plan_acknowledgement(command, name, NOW_US))

    async def shelve(self, alarm, duration_s):
        command = ShelveCommand(ids=[alarm.id], revision=alarm.revision, reason="known", duration_s=duration_s)
        return await self.commit_command(lambda table: table.plan_shelving(command, "ada", NOW_US))

    async def list_states(self):
        return [alarm.state for alarm in (await self.refresh_table()).open.values()]


@pytest.fixture
async def metadata():
    return await create_metadata()


@pytest.fixture
def create_node(metadata):
    return partial(Node, metadata, MemoryBlobs(), get_system_time_us)


async def test_ended_alarm_stays_until_it_is_acknowledged(create_node):
    node = create_node()
    raised = await node.observe(create_condition())
    await node.observe(ENDED)
    assert await create_node().list_states() == ["returned"]
    await create_node().acknowledge(raised)
    assert await node.list_states() == []
    (closed,) = (await node.read_history(None)).alarms
    assert (closed.acknowledged_by, closed.ended_at) == ("ada", ENDED.ended_at)
    assert node.table.list_changed(raised[0].revision) == [closed]


async def test_acknowledgement_never_covers_what_the_operator_has_not_seen(create_node):
    node = create_node()
    raised = await node.observe(create_condition())
    assert [alarm.state for alarm in await node.acknowledge(raised)] == ["acknowledged"]
    escalated = await node.observe(create_condition(priority="high"))
    assert await node.acknowledge(raised) == []
    await node.observe(replace(ENDED, priority="high"))
    _, recurrence = await node.observe(create_condition(priority="high"))
    assert await node.acknowledge(escalated) == []
    assert (await node.list_states(), recurrence.occurrence_count) == (["unacknowledged"], 2)


def create_overload(loading_percent, **fields):
    worst = AlarmValue(loading_percent, 1.0, "observed", 1, format_time(NOW_US), 100.0)
    return create_condition(priority="high" if loading_percent >= 120 else "medium", worst=worst, **fields)


@pytest.mark.parametrize("is_shelved", [False, True])
@pytest.mark.parametrize("loadings_percent", list(itertools.permutations([105, 115, 130, 150], 3)))
async def test_the_worst_occurrence_stays_listed_until_it_is_acknowledged(create_node, loadings_percent, is_shelved):
    """U202"""
    node = create_node()
    for index, loading_percent in enumerate([*loadings_percent, 101]):
        *_, raised = await node.observe(create_overload(loading_percent))
        if is_shelved and index == 0:
            await node.shelve(raised, 60)
        await node.observe(create_overload(loading_percent, ended_at=ENDED.ended_at))
    await node.commit_alarms(lambda table: table.plan_expiry(NOW_US + 60 * 10**6))
    listed = sorted((await create_node().refresh_table()).open.values(), key=lambda alarm: alarm.id)
    expected = [("high", max(loadings_percent), "returned"), ("medium", 101, "returned")]
    assert [(alarm.priority, alarm.worst.value, alarm.state) for alarm in listed] == expected
    assert sum(alarm.occurrence_count for alarm in listed) == 4
    await node.acknowledge(sorted(listed, key=lambda alarm: -alarm.revision))
    assert await node.list_states() == []


@pytest.mark.parametrize(("is_acknowledged", "expected"), [(False, ["returned"]), (True, [])])
async def test_the_shelf_does_not_replace_an_acknowledgement(create_node, is_acknowledged, expected):
    node = create_node()
    alarms = await node.observe(create_condition())
    (alarm,) = await node.acknowledge(alarms) if is_acknowledged else alarms
    await node.shelve(alarm, 60)
    (ended,) = await node.observe(ENDED)
    await node.shelve(ended, 0)
    assert await node.list_states() == expected


async def test_shelf_covers_recurrences_until_it_expires_but_not_an_escalation(create_node):
    node = create_node()
    (raised,) = await node.observe(create_condition())
    await node.shelve(raised, 60)
    await node.observe(ENDED)
    await node.observe(create_condition())
    node = create_node()
    assert await node.list_states() == ["shelved"]
    assert node.table.plan_expiry(NOW_US + 59 * 10**6) == []
    (returned,) = await node.commit_alarms(lambda table: table.plan_expiry(NOW_US + 60 * 10**6))
    assert (returned.state, returned.shelved_by) == ("unacknowledged", None)
    await node.shelve(returned, 60)
    await node.observe(create_condition(priority="high"))
    assert await node.list_states() == ["unacknowledged"]


async def test_concurrent_nodes_lose_no_change_across_checkpoints(create_node, monkeypatch):
    monkeypatch.setattr(store_module, "MAX_CHANGE_COUNT", 4)
    nodes = [create_node() for _ in range(3)]

    async def raise_and_acknowledge(number):
        await nodes[(number + 1) % 3].acknowledge(
            await nodes[number % 3].observe(create_condition(number)), str(number)
        )

    await asyncio.gather(*map(raise_and_acknowledge, range(30)))
    tables = [(await node.refresh_table()).create_checkpoint() for node in (*nodes, create_node())]
    assert all(table == tables[0] for table in tables)
    assert {alarm.element_id: alarm.acknowledged_by for alarm in tables[0].open} == {n: str(n) for n in range(30)}
    assert len({alarm.id for alarm in tables[0].open}) == 30


async def test_paused_evaluator_cannot_commit_after_its_successor(create_node):
    paused, successor = create_node(), create_node()
    await paused.commit_alarms(lambda _: [], (None, Progress(1, 1)))
    await successor.commit_alarms(lambda _: [], (Progress(1, 1), Progress(9, 9)))
    with pytest.raises(EvaluationLostError):
        await paused.commit_alarms(lambda table: table.plan_conditions([ENDED]), (Progress(1, 1), Progress(2, 2)))


async def test_history_is_paged(create_node):
    node, count = create_node(), 4 * PAGE_ALARM_COUNT + 7
    raised = await node.observe(*map(create_condition, range(count)))
    await node.acknowledge(raised)
    await node.observe(*(create_condition(number, ended_at=ENDED.ended_at) for number in range(count)))
    for _ in range(5):
        await asyncio.gather(node.archive_page(), node.archive_page())
    assert node.table.list_changed(raised[0].revision) is None

    async def list_history():
        pages = [await node.read_history(None)]
        while pages[-1].next_page is not None:
            pages.append(await node.read_history(pages[-1].next_page))
        return [alarm.element_id for page in pages for alarm in page.alarms][::-1]

    assert await list_history() == list(range(count))


async def test_confirmed_commands_outlast_a_loss_of_the_head(create_node, metadata):
    nodes = [create_node() for _ in range(3)]
    raised = await nodes[0].observe(*map(create_condition, range(20)))
    await asyncio.gather(*(nodes[alarm.id % 3].acknowledge([alarm]) for alarm in raised))
    revision = (await nodes[0].refresh_table()).revision
    await metadata.compare_and_swap(HEAD_KEY, (await metadata.get(HEAD_KEY)).revision, None)
    with pytest.raises(UnavailableError):
        await nodes[1].acknowledge(raised)
    await nodes[1].commit_alarms(lambda _: [], (None, Progress(1, 1)))
    assert await nodes[2].list_states() == ["acknowledged"] * 20
    assert nodes[2].table.list_changed(revision) is None
