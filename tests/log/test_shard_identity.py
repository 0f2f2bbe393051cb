"""A log node serves one shard, whatever the metadata store says."""

import pytest
from msgspec.structs import replace

from gridtwin.errors import InvalidInputError, UnavailableError
from gridtwin.log.administration import request_drain
from gridtwin.log.blobs import BlobRef, PutBlob
from gridtwin.log.membership import (
    Membership,
    fetch_membership,
    fetch_node_record,
    store_membership,
    update_node_record,
)
from tests.log.harness import LogCluster, retry_call, wait_until
from tests.log.test_recovery import has_members, wait_until_registered


@pytest.fixture
async def cluster(tmp_path):
    """The spare s0 has replaced a0 in shard 0."""
    async with LogCluster(tmp_path, shard_count=2, spare_count=1) as cluster:
        for name in ("a0", "a1", "s0"):
            await wait_until_registered(cluster, name)
        await request_drain(cluster.metadata, cluster.config, "a0")
        await wait_until(lambda: has_members(cluster, "s0", {"b0", "c0", "s0"}))
        yield cluster


async def test_a_member_whose_record_has_gone_back_in_time_is_no_spare(cluster):
    await cluster.stop("s0")
    record = await update_node_record(cluster.metadata, "s0", lambda record: replace(record, shard=None))
    with pytest.raises(InvalidInputError, match="no spare"):
        await request_drain(cluster.metadata, cluster.config, "a1")
    await cluster.start("s0")
    await wait_until_registered(cluster, "s0", record)
    assert (await fetch_node_record(cluster.metadata, "s0")).shard == 0


async def test_a_request_for_another_shard_is_refused(cluster):
    _, revision = await fetch_membership(cluster.metadata, cluster.config, 1)
    await cluster.stop("a1", "b1", "c1")
    await store_membership(cluster.metadata, Membership(1, 2, (cluster.config.get_node("s0"),)), revision)
    await wait_until(lambda: len(cluster.client.get_members(1)) == 1)
    assert (await retry_call(cluster.client.call, 0, PutBlob(b"x"), BlobRef, 5.0)).shard == 0
    with pytest.raises(UnavailableError, match="serves shard=0; expected shard=1"):
        await cluster.client.call(1, PutBlob(b"x"), BlobRef, 30.0)
