"""A copy is deleted only after its replacement has been verified, and a damaged copy is repaired."""

import asyncio
import os
import shutil
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from gridtwin.api import audit_files
from gridtwin.api.audit import AuditLog
from gridtwin.backup.create import _fetch_segment
from gridtwin.backup.restore import RestoreOptions, _choose_archive
from gridtwin.errors import UnavailableError
from gridtwin.log import loss, store
from gridtwin.log.archive import open_archive_objects, require_safe_archive
from gridtwin.log.catalog import MAX_TIME_US
from gridtwin.log.export import DescribeEntries
from gridtwin.log.object_stores import DirectoryObjectStore, VerifiedObjects
from gridtwin.log.segment import CorruptSegmentError, SegmentWriter, compute_file_checksum
from gridtwin.runtime.config import LogConfig
from tests.archive.support import NAMES, append_segments, archive_all, check_payloads, list_local_files
from tests.archive.test_archive import create_cluster, wait_for_problem
from tests.log.harness import flip_byte, retry_call, wait_until


def has_content(path, data):
    return path.exists() and path.read_bytes() == data


async def archive_one_segment(cluster):
    """Return what was written, and the segment of readings as a0 has archived it."""
    written = await append_segments(cluster, 1)
    await archive_all(cluster)
    catalog = cluster["a0"].store.catalog
    (key,) = catalog.find_overlapping_segments(0, MAX_TIME_US)
    return written, catalog.find_segment(*key)


def find_object(directory, segment, suffix):
    (path,) = directory.glob(f"shard-0/live/*-{segment.file_checksum:016x}*{suffix}")
    return path


@pytest.mark.parametrize(("suffix", "is_missing"), [(".seg", True), (".index", True), (".index", False)])
async def test_a_read_from_the_mirror_repairs_the_archive(tmp_path, suffix, is_missing):
    async with create_cluster(tmp_path, archive_mirror=str(tmp_path / "mirror")) as cluster:
        written, segment = await archive_one_segment(cluster)
        await cluster.stop(*NAMES)
        path = find_object(tmp_path / "archive", segment, suffix)
        data = path.read_bytes()
        path.unlink() if is_missing else flip_byte(path, 10)
        await cluster.start(*NAMES)
        await check_payloads(cluster, written)
        await cluster.services["a0"].archiver.repair_objects()
        await wait_until(lambda: has_content(path, data))


async def test_a_backup_reads_the_mirror_if_the_padding_of_an_object_is_damaged(tmp_path, peers):
    async with create_cluster(tmp_path, archive_mirror=str(tmp_path / "mirror")) as cluster:
        _, segment = await archive_one_segment(cluster)
        path = find_object(tmp_path / "archive", segment, ".seg")
        data = path.read_bytes()
        flip_byte(path, -1)
        request = DescribeEntries(0, segment.stream_id, 0, segment.end_index)
        assert (await _fetch_segment(request, peers.get(cluster.config.get_node("a0").rpc_address)))[1] == data
        await wait_until(lambda: has_content(path, data))


@pytest.mark.parametrize("name", ["archive", "mirror"])
async def test_scrubbing_repairs_an_object_that_nobody_reads(tmp_path, name):
    async with create_cluster(tmp_path, archive_mirror=str(tmp_path / "mirror"), scrub_interval_s=0.02) as cluster:
        _, segment = await archive_one_segment(cluster)
        path = find_object(tmp_path / name, segment, ".seg")
        data = path.read_bytes()
        flip_byte(path, 60)
        await wait_until(lambda: has_content(path, data))


async def test_an_unmounted_archive_does_not_count_as_damage(tmp_path):
    async with create_cluster(tmp_path) as cluster:
        await archive_one_segment(cluster)
        (tmp_path / "archive").rename(tmp_path / "unmounted")
        with pytest.raises(UnavailableError, match="mount it"):
            await cluster.read_payloads("a0")
        assert not cluster["a0"].store.damaged_segments


async def test_a_wrong_second_read_does_not_define_the_checksum(tmp_path, monkeypatch):
    def compute_checksum_after_damage(path):
        flip_byte(path, 60)
        return compute_file_checksum(path)

    async with create_cluster(tmp_path, archive=None) as cluster:
        await append_segments(cluster, 1)
        segment_store = cluster["a0"].store
        (segment,) = segment_store.catalog.find_local_segments(True, MAX_TIME_US, 10)
        expected = compute_file_checksum(segment_store.get_sealed_path(segment))
        monkeypatch.setattr(store, "compute_file_checksum", compute_checksum_after_damage)
        assert segment_store.add_file_checksum(segment).file_checksum == expected


async def test_an_object_whose_checksum_covers_corrupt_bytes_is_not_adopted(tmp_path):
    async with create_cluster(tmp_path, archive_after_s=1000) as cluster:
        written = await append_segments(cluster, 1)
        (segment,) = cluster["a0"].store.catalog.find_local_segments(True, MAX_TIME_US, 10)
        names = sorted(NAMES, key=lambda name: hash((segment.stream_id, 0, *name.encode())))
        uploader, adopter = cluster[names[0]].store, cluster[names[1]].store
        await cluster.services[names[0]].archiver.archive_segments()
        segment = uploader.catalog.find_segment(segment.stream_id, 0)
        flip_byte(path := uploader.get_sealed_path(segment), 60)
        corrupt = replace(segment, file_checksum=compute_file_checksum(path))
        with path.open("rb") as file:
            uploader.install_segment(uploader.archive.store_segment(corrupt, file), None)
        own = adopter.catalog.find_segment(segment.stream_id, 0)
        assert not await cluster.services[names[1]].archiver._share_archived_segment(adopter.archive, own)
        await check_payloads(cluster, written)


async def test_a_repaired_file_is_read_back_before_it_replaces_the_damaged_one(tmp_path, monkeypatch):
    close_writer = SegmentWriter.close

    def close_and_corrupt(writer):
        close_writer(writer)
        for path in tmp_path.glob("a0/shard-0/temporary/*"):
            flip_byte(path, 60)

    async with create_cluster(tmp_path, archive=None) as cluster:
        written = await append_segments(cluster, 1)
        (segment,) = cluster["a0"].store.catalog.find_local_segments(True, MAX_TIME_US, 10)
        monkeypatch.setattr(SegmentWriter, "close", close_and_corrupt)
        with pytest.raises(UnavailableError, match="not stored correctly"):
            await cluster.services["a0"].maintenance._transfer.repair_segment(segment)
        assert await cluster.read_payloads("a0") == written.payloads


async def test_a_peer_whose_reads_fail_does_not_count_as_damaged(tmp_path, peers, monkeypatch):
    def refuse_read(*_):
        raise UnavailableError("the disk is busy")

    async with create_cluster(tmp_path, archive=None) as cluster:
        written = await append_segments(cluster, 1)
        for name in NAMES[1:]:
            monkeypatch.setattr(cluster[name].store, "read_entries", refuse_read)
        flip_byte(next(cluster.get_shard_directory("a0").glob("sealed/live/*/*")), 60)
        with pytest.raises(CorruptSegmentError):
            await cluster.read_payloads("a0")
        with pytest.raises(UnavailableError):
            await loss.find_loss(cluster["a0"].core.membership, peers, 0)
        monkeypatch.undo()
        assert await retry_call(cluster.read_payloads, "a0") == written.payloads


@pytest.mark.parametrize("subdirectory", ["", "grid"])
async def test_a_mount_point_that_was_never_mounted_gets_nothing(tmp_path, subdirectory):
    (mount_point := tmp_path / "mount").mkdir()
    async with create_cluster(tmp_path, archive=str(mount_point / subdirectory)) as cluster:
        written = await append_segments(cluster, 1)
        await asyncio.gather(
            *(cluster.services[name].archiver.archive_segments() for name in NAMES), return_exceptions=True
        )
        assert not list(mount_point.iterdir())
        await wait_for_problem(cluster, "mount it")
        assert all(list_local_files(cluster, name) for name in NAMES)
        (mount_point / subdirectory).mkdir(exist_ok=True)
        (mount_point / subdirectory / "gridtwin-store").touch()
        await archive_all(cluster)
        await check_payloads(cluster, written)


def test_a_possible_mount_point_with_other_files_needs_the_marker(tmp_path):
    for name in ("mount", "node"):
        (tmp_path / name).mkdir()
    (tmp_path / "mount" / "README").touch()
    config = LogConfig(archive=str(tmp_path / "mount" / "archive"), archive_is_redundant=True)
    with pytest.raises(UnavailableError, match="may be unmounted"):
        require_safe_archive(open_archive_objects(config), config, tmp_path / "node")


def test_a_directory_below_a_bare_mount_point_of_fstab_is_refused(tmp_path, monkeypatch):
    (tmp_path / "my disk" / "other").mkdir(parents=True)
    (tmp_path / "fstab").write_text(f"# comment\n/dev/a / ext4\n/dev/b {tmp_path}/my\\040disk ext4 nofail 0 2\n")
    monkeypatch.setattr("gridtwin.log.mounts.FSTAB_PATH", tmp_path / "fstab")
    config = LogConfig(archive=str(tmp_path / "my disk" / "archive"), archive_is_redundant=True)
    with pytest.raises(UnavailableError, match="lists; mount it"):
        require_safe_archive(open_archive_objects(config), config, tmp_path)


@pytest.mark.parametrize(("earlier", "expected"), [(False, False), (True, None), (None, None)])
def test_a_restore_to_another_prefix_remembers_that_the_server_has_one_disk(earlier, expected):
    config = LogConfig(archive="s3://grid/first", archive_is_redundant=earlier)
    assert (
        _choose_archive(config, RestoreOptions(archive="s3://grid/second"), "/backup").archive_is_redundant is expected
    )


def test_an_audit_file_is_repaired_from_the_mirror(tmp_path):
    objects = VerifiedObjects([DirectoryObjectStore(tmp_path / name) for name in ("archive", "mirror")])
    objects.create_markers()
    (tmp_path / "api-0").mkdir()
    files = audit_files.AuditFiles(tmp_path / "api-0", lambda: objects)
    files.get_path(1).write_bytes(b"records")
    files.archive_file(1, objects)
    shutil.rmtree(tmp_path / "archive" / "audit")
    assert files.read_file(1) == b"records"
    for number in list(files.damaged_numbers):
        files.repair_file(number, objects)
    assert [path.read_bytes() for path in tmp_path.glob("archive/audit/*/*")] == [b"records"]


def test_scrubbing_repairs_an_audit_file_that_nobody_reads(tmp_path):
    archive, mirror, directory = (tmp_path / name for name in ("archive", "mirror", "api-0"))
    log_config = LogConfig(
        archive=str(archive), archive_mirror=str(mirror), archive_is_redundant=True, scrub_interval_s=1e-9
    )
    directory.mkdir()
    for number in (1, 2):
        (path := audit_files.AuditFiles(directory).get_path(number)).write_bytes(b"records %d" % number)
        os.utime(path, (0, 0))
    config = SimpleNamespace(log=log_config, get_nodes=lambda _: (), total_shard_count=0, blob_shards=[])
    node = SimpleNamespace(role="api")
    audit_log = AuditLog(
        SimpleNamespace(data_directory=directory, config=config, node=node, peers=None, server=Mock(), clock=None), None
    )
    audit_log._archive_files()
    for path in (min(archive.glob("audit/*/*")), *mirror.glob("audit/*/*")):
        flip_byte(path, 0)
    audit_log._archive_files()
    assert max(mirror.glob("audit/*/*")).read_bytes() == b"records 2"
