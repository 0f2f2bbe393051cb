"""`model apply` waits for a shard's present members, not for the configured ones."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from gridtwin.cluster.initialization import initialize_cluster
from gridtwin.cluster.layout import Layout
from gridtwin.errors import UnavailableError
from gridtwin.log.membership import Membership, store_membership
from gridtwin.metadata.memory import MemoryStore
from gridtwin.rollout.apply import ModelRollout
from gridtwin.runtime.config_file import load_config


@pytest.mark.parametrize("are_members_running", [True, False])
async def test_only_the_present_members_decide_whether_a_shard_is_prepared(small_system, tmp_path, are_members_running):
    config = load_config(initialize_cluster(tmp_path, small_system, Layout(1, 0)))
    former_members = config.get_nodes("log")
    members = tuple(replace(node, name=f"spare-of-{node.name}", shard=None) for node in former_members)
    context = SimpleNamespace(
        config=replace(config, nodes=(*config.nodes, *members)), metadata=MemoryStore(), models=AsyncMock()
    )
    await store_membership(context.metadata, Membership(0, 6, members), 0)
    rollout, stopped_nodes = ModelRollout(context, 0.0, print), former_members if are_members_running else members
    rollout._progress = {node: "unreachable" if node in stopped_nodes else "prepared" for node in context.config.nodes}
    rollout._request_preparation, rollout._find_activation = AsyncMock(), lambda _: asyncio.sleep(0.001)
    expected = "a version with the model" if are_members_running else "every node of shard 0"
    with pytest.raises(UnavailableError, match=f"waiting for {expected};"):
        await rollout.apply_model(Mock(), small_system, AsyncMock())
