"""Repairs and drains keep a shard in two failure domains, and never cost it the ability to commit."""

import asyncio
import errno
import shutil
import time
from unittest.mock import AsyncMock

import pytest

from gridtwin.errors import UnavailableError
from gridtwin.log import identity
from gridtwin.log.administration import describe_drain_delay, request_drain
from gridtwin.log.entries import StreamKind
from gridtwin.log.membership import fetch_node_records
from tests.log.harness import TIMEOUT_S, LogCluster, wait_until
from tests.log.test_recovery import append_until, has_members


async def wait_for_records(cluster):
    while len(await fetch_node_records(cluster.metadata)) < len(cluster.config.nodes):
        await asyncio.sleep(0.01)


async def drain_node(cluster, name):
    await wait_for_records(cluster)
    await request_drain(cluster.metadata, cluster.config, name)


async def wait_for_members(cluster, name, expected_names):
    await asyncio.wait_for(append_until(cluster, name, lambda: has_members(cluster, name, expected_names)), TIMEOUT_S)


async def test_two_members_of_one_domain_acknowledge_nothing_and_get_no_third(tmp_path):
    cluster = LogCluster(tmp_path, spare_count=2, replace_after_s=3.0)
    cluster.failure_domains = {"a0": "a", "b0": "b", "c0": "c", "s0": "b", "s1": "b"}
    async with cluster:
        await cluster.stop("a0")
        await append_until(cluster, "b0", lambda: cluster["b0"].core.membership.epoch >= 2)
        names = cluster["b0"].core.membership.names
        await cluster.wait_until_serving(*names)
        await cluster.stop("c0")
        with pytest.raises(UnavailableError):
            await cluster["b0"].append(StreamKind.LIVE, b"in one domain", 0, 0)
        await wait_until(lambda: cluster["b0"].core.get_suspects(time.monotonic() - 2))
        assert has_members(cluster, "b0", set(names))
        await cluster.start("c0")
        await cluster.append("b0", b"in two domains")


async def test_a_drain_waits_while_the_others_cannot_commit_together(tmp_path, monkeypatch):
    async with LogCluster(tmp_path, spare_count=1, replace_after_s=600.0) as cluster:
        monkeypatch.setattr(cluster["b0"].writer, "write_entry", lambda entry: None)  # Its disk hangs.
        await drain_node(cluster, "c0")
        get_status = cluster.services["c0"].get_status
        await wait_until(lambda: cluster.services["c0"]._identity.value.is_drain_requested)
        await asyncio.sleep(0.5)
        await cluster.append("a0", b"on a0 and c0")
        assert has_members(cluster, "a0", {"a0", "b0", "c0"})
        await wait_until(lambda: get_status().drain_problem == "member b0 does not store entries")
        assert has_members(cluster, "a0", {"a0", "b0", "c0"})


async def test_a_spare_that_cannot_write_is_passed_over(tmp_path):
    async with LogCluster(tmp_path, spare_count=2, replace_after_s=600.0) as cluster:
        await wait_for_records(cluster)
        shutil.rmtree(tmp_path / "s0")
        await drain_node(cluster, "c0")
        await append_until(cluster, "a0", lambda: cluster["a0"].core.membership.epoch >= 2)
        assert has_members(cluster, "a0", {"a0", "b0", "s1"})


async def break_disk(cluster, monkeypatch):
    shutil.rmtree(cluster.directory / "s0")


async def block_members(cluster, monkeypatch):
    client = AsyncMock(**{"call.side_effect": UnavailableError("blocked")})
    monkeypatch.setattr(cluster.services["s0"]._context.peers, "get", lambda *_: client)


async def block_store(cluster, monkeypatch):
    coordinator, register_disk = cluster.services["s0"]._coordinator, AsyncMock(side_effect=UnavailableError("blocked"))
    monkeypatch.setattr(coordinator, "_register_disk", register_disk)
    await wait_until(lambda: register_disk.called)
    coordinator._spare_polled_s -= TIMEOUT_S


@pytest.mark.parametrize(
    ("inject_fault", "expected_cause"),
    [(break_disk, "write to its disk"), (block_members, "reach a0"), (block_store, "register in the metadata store")],
)
async def test_a_drain_waits_for_a_spare_that_can_join(tmp_path, monkeypatch, inject_fault, expected_cause):
    async with LogCluster(tmp_path, spare_count=2, replace_after_s=600.0) as cluster:
        await wait_for_records(cluster)
        await cluster.stop("s1")
        await inject_fault(cluster, monkeypatch)
        await drain_node(cluster, "c0")
        expected = f"c0 waits: no running spare can take its place; s0: it cannot {expected_cause}"
        async with asyncio.timeout(TIMEOUT_S):
            while expected not in await describe_drain_delay([cluster.config.get_node("c0")], cluster._pools["a0"]):
                assert cluster["a0"].core.membership.epoch == 0
                await asyncio.sleep(0.05)
        await cluster.append("c0", b"c0 still stores")
        await cluster.start("s1")
        await append_until(cluster, "a0", lambda: cluster["a0"].core.membership.epoch >= 2)
        assert has_members(cluster, "a0", {"a0", "b0", "s1"})


async def test_a_repair_passes_over_a_spare_that_accepts_connections_but_can_open_none(tmp_path, monkeypatch):
    async with LogCluster(tmp_path, spare_count=2, replace_after_s=3.0) as cluster:
        await wait_for_records(cluster)
        await block_members(cluster, monkeypatch)
        await cluster.stop("c0")
        await append_until(cluster, "a0", lambda: cluster["a0"].core.membership.epoch >= 2)
        assert has_members(cluster, "a0", {"a0", "b0", "s1"})


async def test_a_member_that_cannot_write_its_identity_is_drained(tmp_path, monkeypatch):
    write_checked_json = identity.write_checked_json

    def write_unless_full(path, value):
        if path.parent.name == "c0":
            raise OSError(errno.ENOSPC, "No space left on device")
        write_checked_json(path, value)

    async with LogCluster(tmp_path, spare_count=1, replace_after_s=600.0) as cluster:
        await wait_for_records(cluster)
        monkeypatch.setattr(identity, "write_checked_json", write_unless_full)
        await drain_node(cluster, "c0")
        await wait_for_members(cluster, "a0", {"a0", "b0", "s0"})


async def test_a_member_whose_disk_hangs_is_replaced(tmp_path, monkeypatch):
    async with LogCluster(tmp_path, spare_count=1, replace_after_s=3.0) as cluster:
        monkeypatch.setattr(cluster["c0"].writer, "write_entry", lambda entry: None)
        await wait_for_members(cluster, "a0", {"a0", "b0", "s0"})
