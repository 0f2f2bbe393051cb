"""Retention deletes nothing early, whatever the cluster clock shows, and leaves no damage behind."""

import asyncio
import contextlib
import math
import random

import pytest
from msgspec.structs import replace

from gridtwin.errors import DataDeletedError
from gridtwin.log import archiver
from gridtwin.log.archiver import RetentionState
from gridtwin.log.blobs import PutBlob
from gridtwin.log.catalog import MAX_TIME_US, Catalog
from gridtwin.log.disk import DiskState
from gridtwin.log.segment import BLOCK_BYTES, Deletion, EntryLocation, Segment
from gridtwin.log.tagged_blobs import create_series_tag
from gridtwin.model.times import get_system_time_us
from gridtwin.runtime.clock import ClusterClock
from tests.archive.support import NAMES, append_segments, archive_all, check_payloads, list_local_files
from tests.archive.test_archive import create_cluster
from tests.log import harness
from tests.log.harness import flip_byte, wait_until

DAY_US = 86_400 * 10**6


def set_clock_offset(monkeypatch, offset_us):
    monkeypatch.setattr(harness, "ClusterClock", lambda: ClusterClock(lambda: get_system_time_us() + offset_us))


async def run_expiry(cluster):
    """Return once each replica has finished a pass."""
    cluster.retention_state = RetentionState(MAX_TIME_US, [])
    archivers = [cluster.services[name].archiver for name in NAMES]
    await wait_until(lambda: all(item._retention_step and item._pending_state is None for item in archivers))


@pytest.mark.parametrize("offsets_us", [(0, 30 * DAY_US), (-30 * DAY_US, 0)], ids=["ahead", "behind"])
@pytest.mark.parametrize("has_empty_disk", [False, True])
async def test_a_wrong_clock_deletes_nothing(tmp_path, monkeypatch, offsets_us, has_empty_disk):
    """The second cluster has an empty metadata store, and the first has no `retention_s`."""
    set_clock_offset(monkeypatch, offsets_us[0])
    async with create_cluster(tmp_path) as cluster:
        written = await append_segments(cluster, 1)
        await archive_all(cluster)
    if has_empty_disk:
        cluster.wipe("a0")
    set_clock_offset(monkeypatch, offsets_us[1])
    async with create_cluster(tmp_path, retention_s=86_400.0) as cluster:
        await run_expiry(cluster)
        await check_payloads(cluster, written)


@pytest.mark.parametrize("seed", range(5))
def test_the_horizon_never_passes_a_recent_stamp(monkeypatch, seed):
    from gridtwin.log import clock_history

    monkeypatch.setattr(clock_history, "MAX_PERIOD_COUNT", 6)
    generator, history, stamps_us, offset_us = random.Random(seed), clock_history.ClockHistory(), [], 0
    for second in range(2000):
        if second < 1500 and generator.random() < 0.03:
            offset_us = generator.choice([0, 0, DAY_US, -DAY_US, 50 * 10**6, -50 * 10**6])
        stamps_us.append(second * 10**6 + offset_us)
        history.add_sample(stamps_us[-1], 10**6)
        assert history.find_horizon_us(300 * 10**6) <= min(stamps_us[-301:])
    assert history.find_horizon_us(300 * 10**6) == stamps_us[-301]


async def test_a_full_disk_is_freed_although_no_version_is_published(tmp_path, monkeypatch):
    monkeypatch.setattr(archiver, "MIN_RETENTION_STEP_S", 0.1)
    async with create_cluster(tmp_path, archive=None, retention_s=0.0) as cluster:
        cluster.retention_state = RetentionState(get_system_time_us(), [])
        await append_segments(cluster, 1)
        await asyncio.sleep(0.3)
        await cluster.services["a0"].archiver.expire_segments()
        assert list_local_files(cluster, "a0")
        monkeypatch.setattr("gridtwin.log.maintenance.classify_disk_usage", lambda *_: DiskState.RESULTS_REFUSED)
        await wait_until(lambda: not list_local_files(cluster, "a0"))


async def test_a_replica_with_a_longer_retention_adopts_its_peers_deletions(tmp_path, monkeypatch):
    monkeypatch.setattr(archiver, "MIN_RETENTION_STEP_S", 0.1)
    async with create_cluster(tmp_path, retention_s=0.0) as cluster:
        await append_segments(cluster, 1)
        await archive_all(cluster)
        lagging = cluster.services["c0"].archiver
        lagging._config = replace(lagging._config, retention_s=1e6)
        cluster.retention_state = RetentionState(MAX_TIME_US, [])
        stores = [cluster[name].store for name in NAMES]
        (key,) = stores[2].catalog.find_overlapping_segments(0, MAX_TIME_US)
        await wait_until(lambda: all(store.find_stored_segment(*key).deletion for store in stores[:2]))
        with pytest.raises(DataDeletedError, match="retention_s"):
            await harness.retry_call(cluster.read_payloads, "c0")
        assert not stores[2].damaged_segments


def test_the_rest_of_an_expired_range_has_its_own_times(tmp_path):
    times_us = [1000 * index for index in range(1000)]
    times_us[300] = 5
    with contextlib.closing(Catalog(tmp_path / "catalog", is_synchronous=False)) as catalog:
        for index, time_us in enumerate(times_us):
            segment = Segment(4, index, [EntryLocation(0, 1, time_us, time_us)])
            catalog.store_segment(segment, 1)
            catalog.store_segment(segment.create_tombstone(Deletion.EXPIRED), 1)
        merged = catalog.find_segment(4, 0)
    assert merged.end_index == 1000
    for index in range(1000):
        min_us = merged.create_tombstone(Deletion.EXPIRED, index).summary.min_event_us
        assert min_us <= min(times_us[index:])
        assert index < 400 or min_us >= times_us[index] - 100 * (1000 - index)


@pytest.mark.parametrize("pinned_positions", [(0,), (1, 3)])
async def test_a_pinned_blob_keeps_no_other_entry_of_its_local_segment(tmp_path, monkeypatch, pinned_positions):
    monkeypatch.setattr(archiver, "MIN_RETENTION_STEP_S", 0.1)
    async with create_cluster(tmp_path, retention_s=0.0, archive=None) as cluster:
        blobs = {}
        for data in (b"first", b"second", b"third", b"fourth"):
            blobs[await cluster.services["a0"]._put_blob(PutBlob(data))] = data
        await cluster.wait_until_replicated(*NAMES)
        await cluster.seal(*NAMES)
        pinned = [list(blobs)[position] for position in pinned_positions]

        def list_files(name):
            return [path for path in list_local_files(cluster, name) if path.match("blob/*/*")]

        def list_stored_blobs(name):
            stored = {}
            for blob in blobs:
                with contextlib.suppress(DataDeletedError):
                    stored[blob] = cluster[name].store.read_entry(blob.stream_id, blob.index).payload
            return stored

        (path,) = cluster.get_shard_directory("a0").glob(f"sealed/blob/{pinned[0].stream_id:016x}/*")
        flip_byte(path, pinned[0].index * BLOCK_BYTES + 60)
        cluster.retention_state = RetentionState(MAX_TIME_US, pinned)
        await wait_until(
            lambda: all(
                len(cluster[name].store.catalog.find_segment(blob.stream_id, blob.index).locations) == 1
                for name in NAMES
                for blob in pinned
            )
        )
        await cluster.stop(*NAMES)
        cluster.wipe("c0")
        await cluster.start(*NAMES)
        await cluster.wait_until_replicated(*NAMES)
        await wait_until(lambda: all(len(list_files(name)) == len(pinned) for name in NAMES[:2]))
        for name in NAMES:
            assert list_stored_blobs(name) == {blob: blobs[blob] for blob in pinned}
            cluster[name].store.catalog.check_integrity()
        assert sum(path.stat().st_size for path in list_files("a0")) == len(pinned) * BLOCK_BYTES


async def archive_pinned_blobs(cluster):
    """Archive a segment of four blobs, and return the two pinned ones. No version is published, so nothing expires."""
    payloads = (b"pinned first", b"expired second", b"pinned third", b"expired fourth")
    blobs = {await cluster.services["a0"]._put_blob(PutBlob(data)): data for data in payloads}
    pinned = {blob: data for blob, data in blobs.items() if data.startswith(b"pinned")}
    cluster.retention_state = RetentionState(0, list(pinned))
    await cluster.wait_until_replicated(*NAMES)
    await cluster.seal(*NAMES)
    await archive_all(cluster)
    await wait_until(lambda: all(len(list_blob_copies(cluster, name)) == len(pinned) for name in NAMES))
    return pinned


def list_blob_copies(cluster, name):
    return sorted(cluster.get_shard_directory(name).glob("live-blobs/*.blob"))


def is_in_archive(directory, data):
    for path in directory.glob("archive/**/*.seg"):
        with contextlib.suppress(FileNotFoundError):
            if data in path.read_bytes():
                return True
    return False


def is_split(cluster, name, blob):
    return cluster[name].store.find_stored_segment(blob.stream_id, blob.index + 1).deletion == Deletion.EXPIRED


def check_blobs(cluster, blobs):
    for name in NAMES:
        assert {blob: cluster[name].store.read_entry(blob.stream_id, blob.index).payload for blob in blobs} == blobs
        cluster[name].store.catalog.check_integrity()


async def test_a_pinned_blob_keeps_no_other_entry_of_its_archived_segment(tmp_path, monkeypatch):
    monkeypatch.setattr(archiver, "MIN_RETENTION_STEP_S", 0.1)
    async with create_cluster(tmp_path, retention_s=0.0) as cluster:
        pinned = await archive_pinned_blobs(cluster)
        assert is_in_archive(tmp_path, b"expired")
        cluster.retention_state = RetentionState(MAX_TIME_US, list(pinned))
        await wait_until(lambda: all(is_split(cluster, name, blob) for name in NAMES for blob in pinned))
        await archive_all(cluster)
        assert not is_in_archive(tmp_path, b"expired")
        await cluster.stop(*NAMES)
        cluster.wipe("c0")
        await cluster.start(*NAMES)
        await cluster.wait_until_replicated(*NAMES)
        check_blobs(cluster, pinned)
        first = min(pinned)
        with pytest.raises(DataDeletedError) as failure:
            await harness.retry_call(cluster.blobs.get, replace(first, index=first.index + 1))
        assert failure.value.is_expiry
        cluster.retention_state = RetentionState(MAX_TIME_US, [])
        await wait_until(lambda: not is_in_archive(tmp_path, b"pinned"))


@pytest.mark.parametrize("fault", ["stopped", "damaged_copy"])
async def test_an_object_stays_while_a_member_lacks_a_copy_of_its_pinned_blobs(tmp_path, monkeypatch, fault):
    monkeypatch.setattr(archiver, "MIN_RETENTION_STEP_S", 0.1)
    async with create_cluster(tmp_path, retention_s=0.0) as cluster:
        pinned = await archive_pinned_blobs(cluster)
        if fault == "stopped":
            await cluster.stop("c0")
        else:
            cluster.services["c0"].archiver._live_blobs._copy_due_s = math.inf
            flip_byte(list_blob_copies(cluster, "c0")[1], 60)
        cluster.retention_state = RetentionState(MAX_TIME_US, list(pinned))
        expiring = cluster.services["a0"].archiver
        await expiring._expire_before(MAX_TIME_US, await expiring._live_blobs.fetch_state())
        assert is_in_archive(tmp_path, b"expired")
        await cluster.stop(*NAMES[: 2 if fault == "stopped" else 3])
        await cluster.start(*NAMES)
        await wait_until(lambda: all(is_split(cluster, name, blob) for name in NAMES for blob in pinned))
        assert not is_in_archive(tmp_path, b"expired")
        check_blobs(cluster, pinned)


async def test_a_replica_with_a_longer_retention_adopts_its_peers_split(tmp_path, monkeypatch):
    monkeypatch.setattr(archiver, "MIN_RETENTION_STEP_S", 0.1)
    async with create_cluster(tmp_path, retention_s=0.0) as cluster:
        pinned = await archive_pinned_blobs(cluster)
        lagging, blob = cluster.services["c0"].archiver, next(iter(pinned))
        lagging._config = replace(lagging._config, retention_s=1e6)
        cluster.retention_state = RetentionState(MAX_TIME_US, list(pinned))
        await wait_until(lambda: all(is_split(cluster, name, blob) for name in NAMES[:2]))
        check_blobs(cluster, pinned)
        await lagging.scrub_objects()
        await wait_until(lambda: is_split(cluster, "c0", blob) and not cluster["c0"].store.damaged_segments)
        check_blobs(cluster, pinned)


async def test_a_tagged_blob_that_arrives_after_the_search_for_pins_does_not_expire(tmp_path):
    """An empty replica copies old segments while it expires others, and would delete the objects of all three."""
    async with create_cluster(tmp_path) as cluster:
        cluster.retention_state = RetentionState(MAX_TIME_US, [])
        expiring = cluster.services["a0"].archiver
        state = await expiring._live_blobs.fetch_state()
        blob = await cluster.blobs.put(b"newest bucket", tag=create_series_tag(7, 1))
        await cluster.wait_until_replicated(*NAMES)
        await cluster.seal(*NAMES)
        await archive_all(cluster)
        await expiring._expire_before(MAX_TIME_US, state)
        assert is_in_archive(tmp_path, b"newest bucket")
        check_blobs(cluster, {blob: b"newest bucket"})


async def test_every_replica_pins_the_same_copy_of_a_hedged_blob(tmp_path):
    """Otherwise each deletes the object of the copy that another has pinned. Stream IDs are random: try both orders."""
    async with create_cluster(tmp_path) as cluster:
        cluster.retention_state, copies = RetentionState(MAX_TIME_US, []), {7: [], 8: []}
        for series, name in ((7, "a0"), (7, "b0"), (8, "b0"), (8, "a0")):
            request = PutBlob(b"bucket %d" % series, create_series_tag(series, 1))
            copies[series].append(await cluster.services[name]._put_blob(request))
            await cluster.wait_until_replicated(*NAMES)
            await cluster.seal(*NAMES)
            await archive_all(cluster)
        await cluster.stop("c0")
        await cluster.start("c0")
        await cluster.wait_until_serving(*NAMES)
        archivers = [cluster.services[name].archiver for name in NAMES]
        states = [await item._live_blobs.fetch_state() for item in archivers]
        for item, state in zip(archivers, states, strict=True):
            await item._expire_before(MAX_TIME_US, state)
        pinned = {max(blobs): b"bucket %d" % series for series, blobs in copies.items()}
        assert all(is_in_archive(tmp_path, data) for data in pinned.values())
        assert all(set(state.pinned_blobs) == pinned.keys() for state in states)
        check_blobs(cluster, pinned)


async def test_the_first_replica_to_split_a_segment_may_lose_its_disk(tmp_path, monkeypatch):
    monkeypatch.setattr(archiver, "MIN_RETENTION_STEP_S", 0.1)
    async with create_cluster(tmp_path, retention_s=0.0) as cluster:
        pinned = await archive_pinned_blobs(cluster)
        lagging = [cluster.services[name].archiver for name in NAMES[:2]]
        for item in lagging:
            item._config = replace(item._config, retention_s=None)
        cluster.retention_state = RetentionState(MAX_TIME_US, list(pinned))
        await wait_until(lambda: all(is_split(cluster, "c0", blob) for blob in pinned))
        await cluster.stop("c0")
        cluster.wipe("c0")
        await cluster.start("c0")
        for item in lagging:
            item._config = replace(item._config, retention_s=0.0)
        await cluster.wait_until_replicated(*NAMES)
        check_blobs(cluster, pinned)
