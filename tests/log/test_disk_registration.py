from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from gridtwin.log import coordinator as coordinator_module
from gridtwin.log.coordinator import TOKEN_INTERVAL_S, Coordinator
from gridtwin.log.identity import IdentityFile
from gridtwin.log.membership import NODE_PREFIX, fetch_node_record, update_node_record
from gridtwin.metadata.memory import MemoryStore
from gridtwin.runtime.config import ClusterConfig, NodeConfig

NODE = NodeConfig("log-0-0", "log", 1, shard=0)


class RegisteringNode:
    def __init__(self, directory, clock):
        self.store, self._directory, self._clock = MemoryStore(), directory, clock
        self.restart()

    def restart(self):
        context = SimpleNamespace(
            node=NODE,
            config=ClusterConfig(1, (NODE,)),
            data_directory=self._directory,
            metadata=self.store,
            add_status=lambda *_: None,
        )
        self._coordinator = Coordinator(context, IdentityFile(self._directory / "identity", NODE.name))

    async def poll_after(self, delay_s):
        """Return the revision of the node's record after one poll."""
        self._clock.time_s += delay_s
        await self._coordinator._register_disk(self.store)
        return (await self.store.get(NODE_PREFIX + NODE.name)).revision


@pytest.fixture
def node(tmp_path, monkeypatch):
    clock = SimpleNamespace(time_s=0.0)
    monkeypatch.setattr(coordinator_module, "time", SimpleNamespace(monotonic=lambda: clock.time_s))
    return RegisteringNode(tmp_path, clock)


async def test_node_writes_its_record_once_for_each_start(node):
    revision = await node.poll_after(0)
    assert [await node.poll_after(TOKEN_INTERVAL_S) for _ in range(3)] == [revision] * 3
    node.restart()
    assert await node.poll_after(0) > revision


async def test_node_restores_a_deleted_record(node):
    await node.store.compare_and_swap(NODE_PREFIX + NODE.name, await node.poll_after(0), None)
    await node.poll_after(1)
    assert (await fetch_node_record(node.store, NODE.name)).shard == 0


async def test_drain_request_outlasts_a_rollback_to_the_record_before_it(node):
    await node.poll_after(0)
    await node.poll_after(TOKEN_INTERVAL_S)
    earlier = await fetch_node_record(node.store, NODE.name)
    await update_node_record(
        node.store, NODE.name, lambda _: replace(earlier, is_drain_requested=True, drain_changed_us=1)
    )
    await node.poll_after(1)
    await node.poll_after(TOKEN_INTERVAL_S)
    await update_node_record(node.store, NODE.name, lambda _: earlier)
    await node.poll_after(1)
    assert (await fetch_node_record(node.store, NODE.name)).is_drain_requested
