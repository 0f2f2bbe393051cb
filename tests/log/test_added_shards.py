"""An added shard with empty disks is new only if a current metadata store, or an administrator, says so."""

import asyncio

from gridtwin.cluster import bootstrap
from gridtwin.log.head.checked_store import CheckedStore
from gridtwin.log.head.witness import VersionWitness
from gridtwin.log.membership import NODE_PREFIX, fetch_node_records
from tests.log.harness import LogCluster

NAMES = ("a1", "b1", "c1")


async def erase_result_shard(cluster):
    """Also remove its traces, as a rollback of the store does."""
    while len(await fetch_node_records(cluster.metadata)) < len(cluster.config.nodes):
        await asyncio.sleep(0.01)
    await cluster.stop(*NAMES)
    for name in NAMES:
        cluster.wipe(name)
        stored = await cluster.metadata.get(NODE_PREFIX + name)
        await cluster.metadata.compare_and_swap(NODE_PREFIX + name, stored.revision, None)


async def test_a_lost_result_shard_does_not_format_itself_beside_an_old_store(tmp_path):
    cluster, witness = LogCluster(tmp_path, result_shard_count=1), VersionWitness()
    cluster.metadata = CheckedStore(cluster.metadata, witness)
    async with cluster:
        await cluster.publish_cut(cluster["a0"].get_cut())
        await erase_result_shard(cluster)
        witness.version = 2
        await cluster.start(*NAMES)
        await asyncio.sleep(1.0)
        assert {cluster.services[name].get_status().state for name in NAMES} == {"empty"}
        assert await bootstrap.format_added_shards(cluster.config, cluster.metadata, cluster._pools["client"]) == []
        witness.version = 1
        await cluster.wait_until_serving(*NAMES)

        await erase_result_shard(cluster)
        witness.is_informed = False
        await cluster.start(*NAMES)
        assert await bootstrap.format_added_shards(cluster.config, cluster.metadata, cluster._pools["client"]) == [1]
        await cluster.wait_until_serving(*NAMES)
