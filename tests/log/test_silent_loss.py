"""Disks that lose entries without a trace, and catalogs with flipped bits."""

import asyncio
import contextlib
import os
import random
import shutil
import sqlite3

import pytest

from gridtwin.errors import UnavailableError
from gridtwin.log.catalog import MAX_TIME_US, Catalog, CorruptCatalogError
from gridtwin.log.entries import Entry
from gridtwin.log.membership import fetch_membership
from gridtwin.log.recovery import open_store
from gridtwin.log.segment import BLOCK_BYTES, EntryLocation, Segment
from gridtwin.metadata.memory import MemoryStore
from tests.log.harness import LogCluster, flip_byte, retry_call, wait_until
from tests.log.test_recovery import (
    NAMES,
    PAYLOADS,
    append_payloads,
    find_segment_file,
    has_members,
    wait_until_registered,
)

REPLACE_AFTER_S = 2.0


@pytest.fixture
async def cluster(tmp_path):
    limits = {"segment_idle_s": 1000}
    async with LogCluster(tmp_path, spare_count=1, limits=limits, replace_after_s=REPLACE_AFTER_S) as cluster:
        for name in (*NAMES, "s0"):
            await wait_until_registered(cluster, name)
        await cluster.stop("s0")
        yield cluster


async def leave_the_only_copy_on_b0(cluster, is_published):
    """a0 returns on a disk image that has its current token, and c0 has missed the entries."""
    await cluster.stop("c0")
    image = shutil.copytree(cluster.get_shard_directory("a0"), cluster.directory / "image")
    await append_payloads(cluster)
    if is_published:
        await cluster.publish_cut(await cluster["a0"].wait_until_complete(60))
    await cluster.stop("a0", "b0")
    shutil.rmtree(cluster.get_shard_directory("a0"))
    image.rename(cluster.get_shard_directory("a0"))
    await cluster.start("a0", "c0", "s0")


@pytest.mark.parametrize("is_published", [False, True])
async def test_survivors_that_may_lack_entries_refuse_reads_and_keep_the_absent_member(cluster, is_published):
    await leave_the_only_copy_on_b0(cluster, is_published)
    await cluster.append("c0", b"stored meanwhile")
    await wait_until(lambda: all(cluster[name].core.has_published_entries for name in ("a0", "c0")))
    for name in ("a0", "c0"):
        with pytest.raises(UnavailableError):
            await cluster[name].wait_until_complete(REPLACE_AFTER_S)
        status = cluster.services[name].get_status()
        assert status.state == ("incomplete" if is_published else "recovering")
        assert "without b0; start it" in status.describe_problem()
    assert (await fetch_membership(cluster.metadata, cluster.config, 0))[0].epoch == 0
    await cluster.start("b0")
    for name in ("a0", "c0"):
        assert set(await cluster.read_payloads(name)) == PAYLOADS | {b"stored meanwhile"}


async def test_an_empty_disk_is_not_trusted_although_the_metadata_store_is_empty_too(cluster):
    await cluster.stop("c0")
    await append_payloads(cluster)
    await cluster.stop("a0", "b0")
    cluster.wipe("a0")
    cluster.metadata = MemoryStore()
    await cluster.start("a0", "c0")
    with pytest.raises(UnavailableError):
        await cluster["c0"].wait_until_complete(REPLACE_AFTER_S)
    assert cluster.services["a0"].get_status().state == "empty"
    await cluster.start("b0")
    assert set(await cluster.read_payloads("a0")) == PAYLOADS


async def test_the_entries_of_a_member_that_returns_after_its_replacement_are_merged(cluster):
    await leave_the_only_copy_on_b0(cluster, is_published=False)
    # An empty node stands in for b0, until it is replaced and the real disk is found.
    disk = (cluster.directory / "b0").rename(cluster.directory / "b0-disk")
    await cluster.start("b0")
    await cluster.wait_until_serving(*NAMES)
    await cluster.stop("b0")
    await wait_until(lambda: has_members(cluster, "s0", {"a0", "c0", "s0"}))
    cluster.wipe("b0")
    disk.rename(cluster.directory / "b0")
    await cluster.start("b0")
    await wait_until(lambda: {entry.payload for entry in cluster.delivered["s0"]} == PAYLOADS)
    await cluster.stop("b0", "a0")
    assert set(await cluster.read_payloads("c0")) == PAYLOADS


async def test_a_former_member_repairs_a_segment_that_is_damaged_on_every_member(cluster):
    await append_payloads(cluster)
    await cluster.wait_until_replicated(*NAMES)
    await cluster.stop("b0")
    await cluster.start("s0")
    await wait_until(lambda: has_members(cluster, "s0", {"a0", "c0", "s0"}))
    await cluster.wait_until_replicated("a0", "c0", "s0")
    await cluster.seal("a0", "c0", "s0")
    for name in ("a0", "c0", "s0"):
        flip_byte(find_segment_file(cluster, name, "sealed/live/*/*"), 100)
    await cluster.start("b0")
    assert set(await retry_call(cluster.read_payloads, "a0")) == PAYLOADS


async def test_open_segments_that_are_damaged_differently_on_both_holders_are_salvaged(cluster):
    await cluster.stop("c0")
    await append_payloads(cluster)
    await cluster.stop("a0", "b0")
    for index, name in enumerate(("a0", "b0"), 1):
        flip_byte(find_segment_file(cluster, name, "open/*"), index * BLOCK_BYTES + 100)
    await cluster.start(*NAMES)
    await wait_until(lambda: {entry.payload for entry in cluster.delivered["c0"]} == PAYLOADS)
    await wait_until(lambda: not list(cluster.directory.glob("*/shard-0/damaged/*")))


async def test_a_truncation_below_the_recorded_committed_count_costs_the_standing(cluster):
    await cluster.stop("c0")
    await append_payloads(cluster)
    await cluster["a0"].wait_until_complete(60)
    await cluster.services["a0"].maintenance.seal_segments()
    await cluster.stop("a0", "b0")
    os.truncate(find_segment_file(cluster, "a0", "open/*"), BLOCK_BYTES)
    await cluster.start("a0", "c0")
    with pytest.raises(UnavailableError):
        await cluster["a0"].wait_until_complete(2.0)


async def test_a_shard_resumes_once_an_empty_node_stands_in_for_the_member_that_never_returns(cluster):
    await append_payloads(cluster)
    await cluster.publish_cut(await cluster["c0"].wait_until_complete(60))
    await cluster.stop(*NAMES)
    cluster.wipe("a0")
    cluster.wipe("b0")
    await cluster.start(*NAMES, "s0")
    assert set(await asyncio.wait_for(cluster.read_payloads("a0"), 60)) == PAYLOADS
    await cluster.wait_until_serving(*NAMES)
    await cluster.stop("b0")
    await wait_until(lambda: has_members(cluster, "s0", {"a0", "c0", "s0"}))


async def test_a_flipped_stream_id_in_the_catalog_does_not_spread(cluster):
    await append_payloads(cluster)
    await cluster.wait_until_replicated(*NAMES)
    await cluster.seal(*NAMES)
    stream_ids = set(cluster["b0"].core.streams)
    await cluster.stop("a0")
    connection = sqlite3.connect(cluster.get_shard_directory("a0") / "catalog.sqlite")
    with connection:
        connection.execute("UPDATE streams SET stream_id = ?", (min(stream_ids) ^ 1024,))
    connection.close()
    await cluster.start("a0")
    await cluster.wait_until_serving("a0")
    for name in NAMES:
        assert set(cluster[name].core.streams) == stream_ids
        assert set(await cluster.read_payloads(name)) == PAYLOADS


async def test_any_flipped_bit_of_a_catalog_gives_a_complete_scan_or_a_refusal_and_then_a_rebuild(tmp_path):
    def scan(store):
        return list(store.scan_entries(0, MAX_TIME_US, expected_counts, None))

    expected_counts = {4: 3, 9: 3}
    entries = [Entry(key, index, 10**index, 10**index + key, b"x", True) for key in (4, 9) for index in range(3)]
    store, _ = open_store(tmp_path / "intact", None, None, lambda: None)
    for entry in entries:
        store.write_entries([entry])
        store.close_segment(entry.stream_id)
    store.seal_segments()
    store.close()
    data = (tmp_path / "intact" / "catalog.sqlite").read_bytes()
    offsets = [offset for offset, byte in enumerate(data) if byte or offset % 4096 < 12 or offset < 100]
    generator, directory, rebuild_count = random.Random(1), tmp_path / "damaged", 0
    for offset in generator.sample(offsets, int(os.environ.get("CATALOG_FLIP_COUNT", "300"))):
        shutil.rmtree(directory, ignore_errors=True)
        shutil.copytree(tmp_path / "intact", directory)
        damaged, reports = bytearray(data), []
        damaged[offset] ^= 1 << generator.randrange(8)
        (directory / "catalog.sqlite").write_bytes(damaged)
        store, counts = open_store(directory, None, None, lambda reports=reports: reports.append(True))
        try:
            scanned = scan(store)
        except UnavailableError:
            store.close()
            store, counts = open_store(directory, None, None, lambda reports=reports: reports.append(True))
            scanned = scan(store)
        store.close()
        assert (scanned, counts) == (entries, {4: (3, 0), 9: (3, 0)}), f"{offset=}"
        rebuild_count += bool(reports)
        await asyncio.sleep(0)
    assert rebuild_count > 100


def test_the_integrity_check_reads_the_disk_and_not_the_cached_pages(tmp_path):
    path, segment = tmp_path / "catalog.sqlite", Segment(4, 0, [EntryLocation(0, 0x55667788, 1, 2)])
    with contextlib.closing(Catalog(path)) as catalog:
        catalog.store_segment(segment, 0)
    with contextlib.closing(Catalog(path)) as catalog:
        assert catalog.find_segment(4, 0) == segment
        flip_byte(path, path.read_bytes().index(bytes.fromhex("55667788")))
        with pytest.raises(CorruptCatalogError):
            catalog.check_integrity()
        assert catalog.is_corrupt
