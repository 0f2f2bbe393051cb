"""Whatever a client was shown or told is in the log.

One process crashes at each step of a script in turn. Then every node loses its memory and its disk, and the metadata
store returns as each of its earlier states. Each confirmed item must be read back, or the read must be refused.
"""

import asyncio
import contextlib
import copy
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from gridtwin.errors import UnavailableError
from gridtwin.files import write_checked_json
from gridtwin.log.head import witness as witness_module
from gridtwin.log.head.checked_store import CheckedStore
from gridtwin.log.head.manifest import HEAD_KEY, Head, Manifest, decode_record, encode_record
from gridtwin.log.head.witness import VersionWitness, WitnessSources
from gridtwin.log.marked_blobs import create_count_mark
from gridtwin.pipeline import head
from gridtwin.runtime.config import ClusterConfig, NodeConfig
from gridtwin.runtime.metadata_store import Versioned
from gridtwin.versions import answers, reader
from gridtwin.versions.answers import AnswerStore
from gridtwin.versions.models.follower import ModelFollower
from gridtwin.versions.reader import SAVED_MANIFEST_NAME, GetNewestManifest, VersionReader
from tests.support.blobs import MemoryBlobs

SCRIPT = ("commit", "serve", "answer", "commit", "serve", "answer", "answer", "serve", "commit", "serve", "answer")


class CrashError(Exception):
    pass


class World(MemoryBlobs):
    """The log, and a metadata store that keeps its earlier states. The caller of step `crash_step` crashes after it."""

    def __init__(self, directory, crash_step=None):
        super().__init__()
        self.directory, self.crash_step, self.step_count = directory, crash_step, 0
        self.entries, self.images = {}, [{}]
        self.served_manifests, self.confirmed_answers = {}, {}

    def finish_step(self, result):
        self.step_count += 1
        if self.step_count == self.crash_step:
            raise CrashError
        return result

    async def get(self, key):
        return self.finish_step(self.entries.get(key) if isinstance(key, str) else await super().get(key))

    async def put(self, data, **labels):
        return self.finish_step(await super().put(data, **labels))

    async def compare_and_swap(self, key, expected_revision, value):
        if self.entries.get(key, Versioned(b"", 0)).revision != expected_revision:
            return self.finish_step(None)
        revision = len(self.images)
        self.entries = {name: entry for name, entry in self.entries.items() if name != key}
        self.entries |= {} if value is None else {key: Versioned(value, revision)}
        self.images.append(self.entries)
        return self.finish_step(revision)

    def start_node(self):
        """Its witness knows only what the log says."""
        witness = VersionWitness()
        witness.version = max([0, *self.tags])
        witness.write_count = max([0, *(create_count_mark(0) - mark for mark in self.marks)])
        store = CheckedStore(self, witness)
        return SimpleNamespace(
            writer=head.HeadWriter(store, self, witness),
            reader=VersionReader(SimpleNamespace(metadata=store), self, data_directory=self.directory),
            answers=AnswerStore(store, self),
        )

    async def run_action(self, action, time_us):
        node = self.start_node()
        if action == "commit":
            await node.writer.read_head()
            await node.writer.start_term()
            await node.writer.commit_version(time_us, time_us, "", ())
        elif action == "serve":
            manifest = await node.reader.get_head()
            assert self.served_manifests.setdefault(manifest.version, manifest) == manifest, "a version was reused"
        else:
            self.confirmed_answers[str(time_us)] = await node.answers.put_answer(str(time_us), b"%d" % time_us)

    async def check_confirmations(self):
        logged = [decode_record(data, Manifest) for data, tag in zip(self.blobs, self.tags, strict=True) if tag > 0]
        for version, manifest in self.served_manifests.items():
            assert manifest in logged, f"{version=} was served, but is not in the log"
            with contextlib.suppress(UnavailableError):
                assert await self.start_node().reader.get_manifest(version) == manifest
        for key, answer in self.confirmed_answers.items():
            with contextlib.suppress(UnavailableError):
                assert await self.start_node().answers.get_answer(key) == answer, f"the answer for {key=} has vanished"


async def run_script(directory, crash_step):
    world = World(directory, crash_step)
    for time_us, action in enumerate(SCRIPT, 1):
        with contextlib.suppress(CrashError, UnavailableError):
            await world.run_action(action, time_us)
    return world


async def check_every_crash(directory):
    """Return the number of cases."""
    case_count = 0
    for crash_step in range(1, (await run_script(directory, None)).step_count + 2):
        crashed_world = await run_script(directory, crash_step)
        for image in crashed_world.images:
            world = copy.copy(crashed_world)
            vars(world).update({name: copy.copy(value) for name, value in vars(world).items()})
            world.crash_step, world.entries = None, image
            await world.check_confirmations()
            for time_us, action in enumerate(("commit", "answer", "answer", "serve"), 100):
                with contextlib.suppress(UnavailableError):
                    await world.run_action(action, time_us)
            await world.check_confirmations()
            case_count += 1
    return case_count


@pytest.fixture(autouse=True)
def remove_delays(monkeypatch):
    monkeypatch.setattr(head, "LOST_STORE_DELAY_S", 0.0)
    monkeypatch.setattr(head, "logger", SimpleNamespace(error=lambda *_, **__: None))
    monkeypatch.setattr(reader, "NOTIFICATION_TIMEOUT_S", 0.0)
    monkeypatch.setattr(reader, "LOG_TIMEOUT_S", 60.0)


async def test_no_crash_and_rollback_loses_a_confirmed_item(tmp_path):
    world = await run_script(tmp_path, None)
    assert (len(world.served_manifests), len(world.confirmed_answers)) == (3, 4)
    assert await check_every_crash(tmp_path) > 1000


async def skip_step(*_):
    return 0


@pytest.mark.parametrize(
    ("owner", "name", "message"),
    [(VersionReader, "_log_manifest", "not in the log"), (answers, "count_write", "has vanished")],
)
async def test_the_check_fails_without_a_rule(tmp_path, monkeypatch, owner, name, message):
    monkeypatch.setattr(owner, name, skip_step)
    with pytest.raises(AssertionError, match=message):
        await check_every_crash(tmp_path)


async def test_only_the_first_commit_after_a_counted_write_reads_the_count(tmp_path):
    world, step_counts = World(tmp_path), []
    node = world.start_node()
    await node.writer.start_term()
    for time_us in range(1, 5):
        if time_us == 3:
            await node.answers.put_answer("key", b"answer")
        world.step_count = 0
        await node.writer.commit_version(time_us, time_us, "", ())
        step_counts.append(world.step_count)
    assert step_counts == [2, 2, 3, 2]


async def test_a_leader_that_has_not_noticed_a_rollback_gives_up_the_store(tmp_path):
    world = World(tmp_path)
    node = world.start_node()
    await node.writer.start_term()
    await node.writer.commit_version(1, 1, "", ())
    image = world.entries
    await node.answers.put_answer("key", b"answer")
    world.entries = image
    with pytest.raises(UnavailableError, match="gone back"):
        await node.writer.commit_version(2, 2, "", ())
    with pytest.raises(UnavailableError, match="the log has write_count=1"):
        await node.writer.start_term()
    assert HEAD_KEY not in world.entries


@pytest.mark.parametrize("is_reachable", [True, False])
async def test_a_leader_that_misses_the_notification_of_a_write_notices_its_rollback(
    tmp_path, monkeypatch, is_reachable
):
    """K14. Without the leader's acknowledgement, the answer waits for its next version."""
    monkeypatch.setattr(witness_module, "WRITE_COUNT_TIMEOUT_S", 600.0)
    world = World(tmp_path)
    leader = head.HeadWriter(CheckedStore(world, leader_witness := VersionWitness()), world, leader_witness)
    await leader.start_term()
    await leader.commit_version(1, 1, "", ())

    async def call_leader(request, *_):
        if not is_reachable or not isinstance(request, witness_module.WriteCounted):
            raise UnavailableError("the leader is cut off")
        leader_witness.handle_write_count(request)

    peers = SimpleNamespace(get=lambda _: SimpleNamespace(notify=Mock(), call=call_leader))
    witness = VersionWitness(WitnessSources(ClusterConfig(1, (NodeConfig("leader", "sequencer", 1),)), peers, world))
    witness.record_version(1)
    image, time_us = world.entries, 2
    writing = asyncio.create_task(AnswerStore(CheckedStore(world, witness), world).put_answer("key", b"answer"))
    while (await asyncio.wait([writing], timeout=0.2))[1]:
        await leader.commit_version(time_us, time_us, "", ())
        time_us += 1
    assert writing.result() == b"answer"
    world.entries = image
    with pytest.raises((UnavailableError, head.TermLostError)):
        await leader.commit_version(time_us, time_us, "", ())
    with pytest.raises(UnavailableError, match="the log has"):  # noqa: PT012
        await leader.read_head()
        await leader.start_term()


@pytest.mark.parametrize("is_store_lost", [False, True])
async def test_a_head_that_cannot_be_confirmed_is_refused(tmp_path, monkeypatch, is_store_lost):
    """Either the log refuses the manifest, or a restore may have searched the log before it arrived."""
    world = World(tmp_path)
    await world.run_action("commit", 1)
    await world.run_action("commit", 2)

    async def put_blob(*_, **__):
        if not is_store_lost:
            raise UnavailableError("every shard is down")
        world.entries = {}

    monkeypatch.setattr(reader, "LOG_TIMEOUT_S", 0.01)
    monkeypatch.setattr(world, "put", put_blob)
    node = world.start_node()
    assert (await node.reader.get_manifest(1)).version == 1
    with pytest.raises(UnavailableError):
        await node.reader.get_head()
    assert node.reader.newest_manifest is None


async def test_a_manifest_that_0_4_0_has_saved_is_offered_until_the_log_has_its_version(tmp_path):
    world, saved = World(tmp_path), Manifest(8, 1, 1, "", (), ())
    write_checked_json(tmp_path / SAVED_MANIFEST_NAME, saved)
    node = world.start_node()
    for version, expected_versions in ((7, [7, 8]), (8, [8])):
        world.entries = {HEAD_KEY: Versioned(encode_record(Head(1, Manifest(version, 1, 1, "", (), ()))), version)}
        await node.reader.get_head()
        assert [item.version for item in node.reader._list_newest_manifests(GetNewestManifest())] == expected_versions
        assert (tmp_path / SAVED_MANIFEST_NAME).exists() == (version < 8)
    assert world.tags == [7, 8]


async def test_a_node_without_the_store_follows_the_newest_of_the_manifests_of_an_api_node():
    """One of 0.4.0 lists its saved manifest first."""
    client = AsyncMock(**{"call.return_value": [Manifest(version, 1, 1, "", (), ()) for version in (3, 9)]})
    node = NodeConfig("api", "api", 1)
    context = SimpleNamespace(config=ClusterConfig(1, (node,)), node=node, peers=SimpleNamespace(get=lambda _: client))
    assert (await ModelFollower(context)._fetch_seen_manifest(node)).version == 9
