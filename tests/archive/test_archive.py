"""When a local copy may go, crashes on the way, and what retention deletes."""

import asyncio
import contextlib
import errno
import io
import shutil
import sqlite3
import threading
from pathlib import Path
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from gridtwin.api import audit_files
from gridtwin.errors import DataDeletedError, UnavailableError
from gridtwin.log import archiver
from gridtwin.log.archive import Archive
from gridtwin.log.archiver import RetentionState
from gridtwin.log.budget import IDLE_BYTES_PER_S, DiskBudget
from gridtwin.log.catalog import MAX_TIME_US, Catalog
from gridtwin.log.disk import FillForecast
from gridtwin.log.object_stores import DirectoryObjectStore, VerifiedObjects
from gridtwin.model.times import get_system_time_us
from gridtwin.protocol.operator import AuditRecord
from gridtwin.runtime.clock import ClusterClock
from tests.archive.support import NAMES, append_segments, archive_all, check_payloads, list_local_files
from tests.log import harness
from tests.log.harness import TIMEOUT_S, LogCluster, flip_byte, retry_call, wait_until


def create_cluster(directory, **settings):
    settings = {"archive": str(directory / "archive"), "archive_after_s": 0, "archive_is_redundant": True} | settings
    return LogCluster(directory, **settings)


def count_rows(cluster, name, table="segments"):
    with contextlib.closing(sqlite3.connect(cluster.get_shard_directory(name) / "catalog.sqlite")) as database:
        return database.execute(f"SELECT count(*) FROM {table}").fetchone()[0]


async def wait_for_problem(cluster, text):
    await wait_until(lambda: all(text in (cluster.services[name].get_status().archive_problem or "") for name in NAMES))


async def test_replicas_share_objects_and_keep_no_index(tmp_path):
    async with create_cluster(tmp_path) as cluster:
        written = await append_segments(cluster)
        await archive_all(cluster)
        ranges = [path.name[:27] for path in tmp_path.glob("archive/shard-0/*/*.seg")]
        assert len(ranges) == len(set(ranges)) >= 6
        ref = next(iter(written.blobs))
        assert cluster["b0"].store.catalog.find_segment(ref.stream_id, ref.index).locations == []
        await check_payloads(cluster, written)


@pytest.mark.parametrize("has_mirror", [False, True])
async def test_no_local_copy_goes_to_an_archive_on_one_disk(tmp_path, has_mirror):
    mirror = str(tmp_path / "mirror") if has_mirror else None
    async with create_cluster(tmp_path, archive_is_redundant=None, archive_mirror=mirror) as cluster:
        await append_segments(cluster, 1)
        await wait_for_problem(cluster, "one file system")
        assert all(list_local_files(cluster, name) for name in NAMES)
        assert cluster.services["a0"].get_status().needs_attention


async def test_an_unmounted_archive_gets_nothing(tmp_path):
    async with create_cluster(tmp_path) as cluster:
        await append_segments(cluster, 1)
        await archive_all(cluster)
        (tmp_path / "archive").rename(tmp_path / "unmounted")
        await append_segments(cluster, 1)
        await wait_for_problem(cluster, "mount it")
        assert not (tmp_path / "archive").exists()
        (tmp_path / "unmounted").rename(tmp_path / "archive")
        await archive_all(cluster)


async def test_a_node_with_an_empty_disk_does_not_make_a_mount_point_an_archive(tmp_path):
    async with create_cluster(tmp_path) as cluster:
        await append_segments(cluster, 1)
        await archive_all(cluster)
        await cluster.stop("c0")
        cluster.wipe("c0")
        (tmp_path / "archive").rename(tmp_path / "unmounted")
        (tmp_path / "archive").mkdir()
        await cluster.start("c0")
        await wait_until(lambda: "mount it" in (cluster["c0"].archive_problem or ""))
        await cluster.append("a0", b"reading", 100)
        await cluster.seal("a0")
        await wait_until(lambda: "mount it" in (cluster["a0"].archive_problem or ""))
        assert list_local_files(cluster, "a0")
        assert not list((tmp_path / "archive").iterdir())


async def test_an_archive_that_is_unmounted_during_an_upload_evicts_nothing(tmp_path, monkeypatch):
    store_index = Archive.store_index

    def unmount_and_store_index(archive, segment):
        with contextlib.suppress(OSError):
            (tmp_path / "archive").rename(tmp_path / "unmounted")
        return store_index(archive, segment)

    async with create_cluster(tmp_path, archive_after_s=1000) as cluster:
        await append_segments(cluster, 1)
        store, service = cluster["a0"].store, cluster.services["a0"]
        await wait_until(lambda: all((tmp_path / name / "archive.used").exists() for name in NAMES))
        monkeypatch.setattr(Archive, "store_index", unmount_and_store_index)
        (segment,) = store.catalog.find_local_segments(True, MAX_TIME_US, 10)
        with pytest.raises(UnavailableError, match="mount it"):
            await service.archiver._upload_segment(store.archive, segment)
        assert store.get_sealed_path(segment).exists()


async def test_a_rebuilt_catalog_has_the_cluster_time_despite_a_wrong_local_clock(tmp_path, monkeypatch):
    async with create_cluster(tmp_path, archive=None) as cluster:
        written = await append_segments(cluster, 1)
        await cluster.stop("a0")
        for path in cluster.get_shard_directory("a0").glob("catalog.sqlite*"):
            path.unlink()
        monkeypatch.setattr(harness, "ClusterClock", lambda: ClusterClock(lambda: get_system_time_us() + 10**11))
        await cluster.start("a0")
        await check_payloads(cluster, written)
        assert not cluster["a0"].store.catalog.find_expired_segments(get_system_time_us() + 10**10, 0, 10)


@pytest.mark.parametrize("problem", ["checksum", "No space"])
async def test_a_write_that_the_archive_corrupts_or_refuses_evicts_nothing(tmp_path, monkeypatch, problem):
    write_object = DirectoryObjectStore.write_object

    def write_damaged_object(store, key, source, **options):
        # The damage precedes the write, so that no other replica can read an intact object meanwhile.
        if key.endswith(".seg"):
            data = bytearray(source.read())
            data[70] ^= 0xFF
            source = io.BytesIO(data)
            if problem == "No space":
                source.read = source.readinto = Mock(side_effect=OSError(errno.ENOSPC, "No space left on device"))
        write_object(store, key, source, **options)

    monkeypatch.setattr(DirectoryObjectStore, "write_object", write_damaged_object)
    async with create_cluster(tmp_path) as cluster:
        written = await append_segments(cluster, 1)
        await wait_for_problem(cluster, problem)
        assert all(list_local_files(cluster, name) for name in NAMES)
        monkeypatch.undo()
        await archive_all(cluster)
        await check_payloads(cluster, written)


async def test_damaged_objects_are_repaired_from_the_mirror(tmp_path):
    async with create_cluster(tmp_path, archive_mirror=str(tmp_path / "mirror")) as cluster:
        written = await append_segments(cluster, 1)
        await archive_all(cluster)
        for path in tmp_path.glob("archive/shard-0/live/*"):
            flip_byte(path, 10)
        await check_payloads(cluster, written)


@pytest.mark.parametrize(
    ("owner", "step"), [(Path, "replace"), (Archive, "store_index"), (Catalog, "store_segment"), (Path, "unlink")]
)
async def test_a_crash_at_any_step_of_archiving_loses_and_leaks_nothing(tmp_path, monkeypatch, owner, step):
    async with create_cluster(tmp_path, archive_after_s=1000) as cluster:
        written = await append_segments(cluster, 2)
        await asyncio.gather(*(cluster.services[name].archiver.archive_segments() for name in NAMES))
        store, function = cluster["a0"].store, getattr(owner, step)

        def crash_before_step(subject, *arguments, **options):
            directories = {"sealed"} if step == "unlink" else {"archive"}
            if not isinstance(subject, Path) or directories & set(subject.relative_to(tmp_path).parts):
                raise OSError("the process ends here")
            return function(subject, *arguments, **options)

        with monkeypatch.context() as patch:
            patch.setattr(owner, step, crash_before_step)
            if step == "replace":
                patch.setattr("os.link", Mock(side_effect=OSError("the file system has no hard links")))
            for segment in store.catalog.find_local_segments(True, MAX_TIME_US, 10):
                with pytest.raises(Exception, match="the process ends here"):
                    await cluster.services["a0"].archiver._upload_segment(store.archive, segment)
    async with create_cluster(tmp_path) as cluster:
        await archive_all(cluster)
        await check_payloads(cluster, written)


async def test_the_indexes_of_segments_that_an_earlier_release_archived_move_too(tmp_path):
    async with create_cluster(tmp_path, archive_after_s=1000) as cluster:
        written = await append_segments(cluster, 1)
        store = cluster["a0"].store
        (segment,) = store.catalog.find_local_segments(True, MAX_TIME_US, 10)
        archived = replace(store.add_file_checksum(segment), is_archived=True)
        path = tmp_path / "archive/shard-0/live" / f"{segment}-{archived.file_checksum:016x}.seg"
        path.parent.mkdir(parents=True)
        shutil.copyfile(store.get_sealed_path(segment), path)
        store.install_segment(archived, None)
        await wait_until(lambda: store.catalog.find_segment(segment.stream_id, 0).summary)
        await check_payloads(cluster, written)


@pytest.mark.parametrize("has_archive", [True, False])
async def test_retention_deletes_all_but_pinned_blobs_and_reads_say_so(tmp_path, monkeypatch, has_archive):
    monkeypatch.setattr(archiver, "MIN_RETENTION_STEP_S", 0.1)
    settings = {} if has_archive else {"archive": None}
    async with create_cluster(tmp_path, retention_s=0.0, **settings) as cluster:
        written = await append_segments(cluster, 1)
        await cluster.stop("c0")
        written.blobs.update((await append_segments(cluster, 3, NAMES[:2])).blobs)
        if has_archive:
            await archive_all(cluster, NAMES[:2])
        published_us = get_system_time_us() + 100_000
        await asyncio.sleep(0.2)
        await cluster.append("a0", b"retained", 100)
        await cluster.seal("a0", "b0")
        first, *_, pinned = written.blobs
        cluster.retention_state = RetentionState(published_us, [pinned])
        await wait_until(lambda: all(count_rows(cluster, name, "event_times") == 2 for name in NAMES[:2]))

        cluster.wipe("c0")
        await cluster.start("c0")
        await cluster.stop("b0")
        await cluster.start("b0")
        await cluster.wait_until_replicated(*NAMES)
        for name in NAMES:
            with pytest.raises(DataDeletedError, match=r"older than log\.retention_s"):
                await cluster.read_payloads(name)
            assert await retry_call(cluster.read_payloads, name, None, 50) == [b"retained"]
            cluster[name].store.catalog.check_integrity()
        with pytest.raises(DataDeletedError, match="versions and answers"):
            cluster["a0"].store.read_entry(first.stream_id, first.index)
        assert cluster["c0"].store.read_entry(pinned.stream_id, pinned.index).payload == written.blobs[pinned]
        assert len(list(tmp_path.glob("archive/shard-0/live/*.seg"))) <= has_archive
        assert len(list_local_files(cluster, "a0")) <= 2


async def test_what_a_restart_reads_stays_local(tmp_path):
    async with create_cluster(tmp_path) as cluster:
        await cluster.append("b0", b"override", 1, max_event_us=get_system_time_us() + 10**9)
        await append_segments(cluster, 1)
        await wait_until(lambda: all(len(list_local_files(cluster, name)) == 1 for name in NAMES))
        await cluster.services["a0"].archiver.archive_segments()
        (tmp_path / "archive").rename(tmp_path / "unmounted")
        assert await cluster.read_payloads("a0", None, get_system_time_us()) == [b"override"]


async def test_nothing_expires_without_the_setting(tmp_path):
    async with create_cluster(tmp_path) as cluster:
        written = await append_segments(cluster, 1)
        cluster.retention_state = RetentionState(MAX_TIME_US, [])
        cluster["a0"].store.get_time_us = lambda: MAX_TIME_US
        await cluster.services["a0"].archiver.expire_segments()
        await check_payloads(cluster, written)


def test_days_until_full_follow_the_last_hour():
    forecast = FillForecast()
    days = [forecast.estimate_days(time_s, 10e6 - 100 * min(time_s, 3600)) for time_s in range(0, 7300, 10)]
    assert days[0] is None
    assert days[360] == pytest.approx(9.64e6 / 100 / 86_400, abs=1e-3)
    assert days[-1] is None


def test_archived_audit_files_are_still_read(tmp_path, monkeypatch):
    monkeypatch.setattr(audit_files, "MAX_FILE_BYTES", 1)
    objects = VerifiedObjects([DirectoryObjectStore(tmp_path / "archive")])
    objects.create_markers()
    (tmp_path / "api-0").mkdir()
    files = audit_files.AuditFiles(tmp_path / "api-0", lambda: objects)
    for name in "abcd":
        files.append_records(
            AuditRecord(
                id=name,
                time=name,
                name="ada",
                role="operator",
                method="POST",
                path="/",
                body="",
                status=200,
            )
        )
        checksums = files.list_checksums()
        for number in files.list_local_numbers(float("inf")):
            files.archive_file(number, objects)
        assert files.list_checksums() == checksums
    assert [path.name for path in tmp_path.glob("api-0/*.jsonl")] == ["audit.jsonl"]
    assert [record.id for record in files.read_records(audit_files.AuditQuery(10))] == list("dcba")


async def test_a_segment_that_expires_during_its_upload_leaves_no_object(tmp_path, monkeypatch):
    monkeypatch.setattr(archiver, "MIN_RETENTION_STEP_S", 0.1)
    is_uploading, may_finish, finished_segments = threading.Event(), threading.Event(), []
    store_segment = Archive.store_segment

    def store_slowly(archive, segment, file):
        is_uploading.set()
        may_finish.wait(TIMEOUT_S)
        finished_segments.append(archived := store_segment(archive, segment, file))
        return archived

    monkeypatch.setattr(Archive, "store_segment", store_slowly)
    async with create_cluster(tmp_path, retention_s=0.0) as cluster:
        await cluster.append("a0", b"reading", 1)
        await cluster.wait_until_replicated(*NAMES)
        await cluster.seal(*NAMES)
        await wait_until(is_uploading.is_set)
        cluster.retention_state = RetentionState(MAX_TIME_US, [])
        await asyncio.sleep(0.3)
        for name in NAMES:
            await cluster.services[name].archiver.expire_segments()
        may_finish.set()
        await wait_until(lambda: finished_segments and not list(tmp_path.glob("archive/shard-0/live/*")))


@pytest.mark.parametrize("max_failed_time_s", [0.0, 60.0])
async def test_an_archive_that_refuses_deletions_does_not_stop_local_expiry(tmp_path, monkeypatch, max_failed_time_s):
    monkeypatch.setattr(archiver, "MIN_RETENTION_STEP_S", 0.1)
    monkeypatch.setattr(archiver, "DELETION_RETRY_DELAY_S", 0.2)
    monkeypatch.setattr(archiver, "MAX_FAILED_DELETION_TIME_S", max_failed_time_s)
    async with create_cluster(tmp_path, retention_s=0.0) as cluster:
        await append_segments(cluster, 1)
        await archive_all(cluster)
        with monkeypatch.context() as full_archive:
            for name in ("delete_segment", "store_segment"):
                full_archive.setattr(Archive, name, Mock(side_effect=UnavailableError("the archive is full")))
            await append_segments(cluster, 1)
            assert all(list_local_files(cluster, name) for name in NAMES)
            cluster.retention_state = RetentionState(MAX_TIME_US, [])
            await wait_until(lambda: not any(list_local_files(cluster, name) for name in NAMES))
            assert list(tmp_path.glob("archive/shard-0/*/*.seg"))
        await wait_until(lambda: not list(tmp_path.glob("archive/shard-0/*/*.seg")))


async def test_a_starved_budget_does_not_hold_up_archiving_until_the_alarm(tmp_path, monkeypatch):
    async def wait_forever(*_):
        await asyncio.Event().wait()

    monkeypatch.setattr("gridtwin.log.maintenance.measure_capacity", lambda _, used_bytes, __: 2**30)
    monkeypatch.setattr("gridtwin.log.store.SegmentStore.get_used_bytes", lambda _: 2**30 * 65 // 100)
    monkeypatch.setattr("gridtwin.log.budget.DiskBudget.run_in_thread", wait_forever)
    async with create_cluster(tmp_path) as cluster:
        written = await append_segments(cluster, 1)
        await archive_all(cluster)
        assert cluster.services["a0"].get_status().disk_state == "normal"
        await check_payloads(cluster, written)


async def test_overdue_archiving_gets_a_multiple_of_the_write_rate(tmp_path, monkeypatch):
    async def wait_forever(*_):
        await asyncio.Event().wait()

    monkeypatch.setattr("gridtwin.log.budget.DiskBudget.run_in_thread", wait_forever)
    async with create_cluster(tmp_path) as cluster:
        maintenance, budget = cluster.services["a0"].maintenance, cluster["a0"].store.budget
        await append_segments(cluster, 1)
        await wait_until(lambda: maintenance.archiving_sealed_us < MAX_TIME_US)
        await maintenance.adjust_budget()
        assert budget.min_thread_bytes_per_s == 0
        monkeypatch.setattr("gridtwin.log.maintenance.MIN_OVERDUE_AGE_S", 0.0)
        await maintenance.adjust_budget()
        assert budget.min_thread_bytes_per_s > maintenance._write_bytes_per_s > 0


def test_the_floor_of_a_budget_applies_to_its_threads_but_not_to_replay():
    with contextlib.closing(DiskBudget()) as budget:
        budget.min_thread_bytes_per_s = 2**60
        with budget.reserve_chunk(2**40):
            assert budget.get_delay_s() < 0.01
        assert budget.get_unreserved_bytes_per_s() <= IDLE_BYTES_PER_S
