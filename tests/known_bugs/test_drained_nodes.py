"""An open bug of drained log nodes. It is in docs/known-issues.md."""

import asyncio

import pytest

from gridtwin.log.membership import Membership, store_membership
from gridtwin.metadata.memory import MemoryStore
from tests.log.harness import LogCluster


@pytest.mark.xfail(raises=AssertionError, strict=False, reason="A25: only the absent spares know the membership")
async def test_drained_nodes_with_empty_disks_form_no_shard_while_its_members_are_down(tmp_path):
    initial_names, spare_names = ("a0", "b0", "c0"), ("s0", "s1", "s2")
    async with LogCluster(tmp_path, spare_count=3) as cluster:
        await cluster.stop(*initial_names)
        await store_membership(cluster.metadata, Membership(0, 6, tuple(map(cluster.config.get_node, spare_names))), 0)
        await cluster.wait_until_serving(*spare_names)
        await cluster.stop(*spare_names)
        cluster.metadata = MemoryStore()
        for name in initial_names:
            cluster.wipe(name)
        await cluster.start(*initial_names)
        for _ in range(100):
            assert "serving" not in {cluster.services[name].get_status().state for name in initial_names}
            await asyncio.sleep(0.1)
