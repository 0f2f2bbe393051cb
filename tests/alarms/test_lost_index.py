"""The alarm list after an accepted loss of its blobs, or of sealed runs of the index of answers."""

import pytest

from gridtwin.alarms.store import HEAD_KEY, LOST_LIST_TIMEOUT_US, Progress
from gridtwin.alarms.table import PAGE_ALARM_COUNT
from gridtwin.errors import DataDeletedError, UnavailableError
from gridtwin.model.times import get_system_time_us
from gridtwin.versions import answers
from gridtwin.versions.answers import AnswerStore
from tests.alarms.test_store import ENDED, MemoryBlobs, Node, create_condition
from tests.versions.test_answers import create_metadata


class Storage(MemoryBlobs):
    def __init__(self, metadata):
        super().__init__()
        self.metadata, self.lost_blobs, self.answers = metadata, set(), AnswerStore(metadata, self)

    async def get(self, reference, *_):
        if reference in self.lost_blobs:
            raise DataDeletedError(f"{reference} is lost")
        return await super().get(reference)

    def create_node(self):
        return Node(self.metadata, self, get_system_time_us)

    async def lose_sealed_runs(self):
        for number in range(100):
            await self.answers.put_answer(f"query/{number}", b"answer")
        self.lost_blobs.update((await self.answers.describe_index())[0])

    async def delete_head(self):
        await self.metadata.compare_and_swap(HEAD_KEY, (await self.metadata.get(HEAD_KEY)).revision, None)


@pytest.fixture
async def storage(monkeypatch):
    monkeypatch.setattr(answers, "BUCKET_COUNT", 8)
    monkeypatch.setattr(answers, "MAX_RECENT_COUNT", 2)
    return Storage(await create_metadata())


async def acknowledge_new_alarms(node, branch_ids):
    for branch_id in branch_ids:
        await node.acknowledge(await node.observe(create_condition(branch_id)))


async def archive_new_alarms(node, branch_ids):
    await node.acknowledge(await node.observe(*map(create_condition, branch_ids)))
    await node.observe(*(create_condition(branch_id, ended_at=ENDED.ended_at) for branch_id in branch_ids))
    for _ in range(len(branch_ids) // PAGE_ALARM_COUNT):
        await node.archive_page()


@pytest.mark.parametrize("writer", ["current", "outdated", "restarted"])
async def test_a_command_after_the_loss_outlasts_a_restore_and_retention(storage, writer):
    nodes = {name: storage.create_node() for name in ("current", "outdated", "restarted")}
    await acknowledge_new_alarms(nodes["outdated"], range(2))
    await acknowledge_new_alarms(nodes["current"], range(2, 10))
    await storage.lose_sealed_runs()
    await acknowledge_new_alarms(nodes["current"], range(10, 40))
    await acknowledge_new_alarms(nodes[writer], [40])
    await acknowledge_new_alarms(nodes["current"], [41])
    await storage.delete_head()
    assert set(await storage.create_node().list_blobs()) == set(await nodes["current"].list_blobs())
    assert await storage.create_node().list_states() == ["acknowledged"] * 42


async def test_a_command_is_backed_up_after_a_gap_in_the_backups_of_an_earlier_release(storage):
    node = storage.create_node()
    raised = await node.observe(create_condition())
    for number in range(1, 5):
        await storage.answers.put_answer(f"alarms/backup/{number}", (await storage.metadata.get(HEAD_KEY)).value)
    await node.acknowledge(raised)
    await storage.delete_head()
    assert await storage.create_node().list_states() == ["acknowledged"]


async def test_a_new_list_reuses_no_number_of_a_lost_history_page(storage):
    node = storage.create_node()
    await archive_new_alarms(node, range(3 * PAGE_ALARM_COUNT))
    storage.lost_blobs.update(await node.list_blobs())
    await storage.lose_sealed_runs()
    await storage.delete_head()
    await node.observe(create_condition())
    assert (await node.read_history(None)).next_page == 1
    with pytest.raises(DataDeletedError):
        await node.read_history(1)


async def test_a_requested_checkpoint_replaces_the_lost_blobs_of_a_running_list(storage):
    node = storage.create_node()
    await acknowledge_new_alarms(node, range(2))
    storage.lost_blobs.update(await node.list_blobs())
    await storage.create_node().request_checkpoint()
    await node.commit_alarms(lambda _: [], (None, Progress(1, 1)))
    assert await storage.create_node().list_states() == ["acknowledged"] * 2
    await node.store_backup()
    await storage.delete_head()
    assert await storage.create_node().list_states() == ["acknowledged"] * 2


@pytest.mark.parametrize("has_running_node", [False, True])
async def test_a_lost_list_outlasts_the_restart_of_an_api_node(storage, tmp_path, has_running_node):
    """K92."""
    now_us = get_system_time_us()
    node, restarted = (Node(storage.metadata, storage, lambda: now_us, tmp_path / "copy") for _ in range(2))
    await acknowledge_new_alarms(node, range(2))
    await node.save_local_copy()
    await node.observe(create_condition(2))
    storage.lost_blobs.update(await node.list_blobs())
    await storage.create_node().request_checkpoint()
    with pytest.raises(UnavailableError):
        await restarted.list_states()
    if has_running_node:
        await node.commit_alarms(lambda _: [], (None, Progress(1, 1)))
    else:
        now_us += LOST_LIST_TIMEOUT_US
        with pytest.raises(UnavailableError):
            await restarted.list_states()
    assert await restarted.list_states() == ["acknowledged"] * 2 + ["unacknowledged"] * has_running_node
