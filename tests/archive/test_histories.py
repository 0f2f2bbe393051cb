"""Locations that several incarnations have written to, and backups that overlap other commands."""

import asyncio
import contextlib
import math
import shutil
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from gridtwin.backup import create
from gridtwin.backup.restore import RestoreOptions, restore_cluster
from gridtwin.backup.snapshots import Backup
from gridtwin.backup.verification import find_damage
from gridtwin.cli.connections import create_context, run_operation
from gridtwin.cluster import durability
from gridtwin.cluster.initialization import initialize_cluster
from gridtwin.cluster.node_process import _create_context
from gridtwin.cluster.supervisor import Supervisor
from gridtwin.errors import InvalidInputError
from gridtwin.log.entries import StreamKind, get_stream_kind
from gridtwin.log.segment import Deletion
from gridtwin.log.store import SegmentStore
from gridtwin.metadata.memory import MemoryStore
from gridtwin.model.times import get_system_time_us
from gridtwin.protocol.overrides import decode_override, is_override
from gridtwin.runtime.config_file import load_config
from tests.archive.test_backup import connect
from tests.archive.test_lost_model import LAYOUT
from tests.cluster.test_commands import run_command
from tests.cluster.test_rollback import wait_for_version


def run_backup(config, config_path, location):
    backup = Backup(str(location), None)
    return run_operation(
        config, lambda cluster: create.BackupRun(create_context(cluster), config_path, backup, print).run()
    )


@pytest.fixture(scope="module")
def locations(small_system, tmp_path_factory):
    """The second incarnation is restored from `local`. The first runs before it, and again afterwards."""
    directory, fetch_segment = tmp_path_factory.mktemp("histories"), create._fetch_segment

    async def suppress_sensor(row, reason):
        async with connect(first.config_path) as client:
            await client.suppress_sensor(small_system.sensors.id[row].decode(), reason=reason, duration_s=3600)

    async def fetch_expired_readings(request, client):
        segment, data = await fetch_segment(request, client)
        is_live = get_stream_kind(segment.stream_id) == StreamKind.LIVE
        return (segment.create_tombstone(Deletion.EXPIRED), b"") if is_live else (segment, data)

    def back_up(supervisor, name):
        return run_backup(supervisor.config, supervisor.config_path, directory / name)

    with Supervisor(initialize_cluster(directory / "first", small_system, LAYOUT)) as first:
        first.wait_until_ready()
        asyncio.run(wait_for_version(first, 1))
        asyncio.run(suppress_sensor(0, "kept"))
        run_command("backup", first.config_path, directory / "local")
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(create, "_fetch_segment", fetch_expired_readings)
            back_up(first, "expired")
        asyncio.run(suppress_sensor(1, "abandoned"))
        back_up(first, "offsite")
        run_command("shards", "add", first.config_path)
        back_up(first, "overlapped")  # `first.config` was loaded before that command.
    restore_cluster(Backup(str(directory / "local"), None), directory / "second", RestoreOptions(), print)
    with Supervisor(directory / "second") as second:
        second.wait_until_ready()
        asyncio.run(wait_for_version(second, 10**12))
        for name in ("offsite", "expired", "local"):
            back_up(second, name)
    with Supervisor(directory / "first") as first:
        first.wait_until_ready()
        back_up(first, "local")
    return SimpleNamespace(directory=directory, open_backup=lambda name: Backup(str(directory / name), None))


def restore_reasons(backup, directory, **options):
    """Return the reasons of the overrides in the restored log."""
    state, reasons = restore_cluster(backup, directory, RestoreOptions(**options), print), set()
    with contextlib.closing(SegmentStore(directory / "data/log-0-0/shard-0")) as store:
        for stream_id in filter(lambda item: get_stream_kind(item) == StreamKind.LIVE, state.entry_counts[0]):
            count = next(row.sealed_count for row in store.catalog.list_streams() if row.stream_id == stream_id)
            payloads = [store.read_entry(stream_id, index).payload for index in range(count)]
            reasons |= {decode_override(payload).reason for payload in payloads if is_override(payload)}
    return reasons


@pytest.mark.parametrize("name", ["offsite", "expired"], ids=["A510", "A511"])
def test_a_restore_has_the_entries_of_the_incarnation_that_was_backed_up(locations, tmp_path, name):
    assert restore_reasons(locations.open_backup(name), tmp_path, snapshot_number=2) == {"kept"}


def test_a_restore_does_not_take_a_trial_that_was_backed_up_last(locations, tmp_path):
    """K17."""
    with pytest.raises(InvalidInputError, match=r"one of --snapshot 1 .* --snapshot 2 "):
        restore_reasons(locations.open_backup("offsite"), tmp_path)


def test_a_restore_does_not_choose_between_incarnations_that_ran_at_the_same_time(locations, tmp_path):
    """K17."""
    backup = locations.open_backup("local")
    with pytest.raises(InvalidInputError, match=r"one of --snapshot 2 .* --snapshot 3 "):
        restore_reasons(backup, tmp_path)
    assert restore_reasons(backup, tmp_path / "second", snapshot_number=2) == {"kept"}
    assert restore_reasons(backup, tmp_path / "first", snapshot_number=3) == {"kept", "abandoned"}
    assert backup.read_snapshot(3).parent_number == 1


def append_snapshot(locations, directory, change_counts):
    """Return a copy of the first snapshot of `offsite`, and a second with changed counts, as 0.5.0 writes it."""
    shutil.copytree(locations.directory / "offsite", directory)
    for path in directory.glob("snapshot*/00000002"):
        path.unlink()
    backup = Backup(str(directory), None)
    first = backup.read_snapshot(1)
    state = replace(first.state, entry_counts={0: change_counts(first.state.entry_counts[0])})
    backup.write_snapshot(2, type(first)(first.cluster_id, first.stored_counts, [], state))
    return backup


def test_a_restore_names_a_chain_that_its_incarnation_has_not_continued(locations, tmp_path):
    """A655: only that chain has what retention had deleted when the next one began."""
    backup = append_snapshot(locations, tmp_path / "backup", lambda counts: counts)
    backup.write_snapshot(3, backup.read_snapshot(1))
    with pytest.raises(InvalidInputError, match=r"one of --snapshot 2 .* --snapshot 3 "):
        restore_reasons(backup, tmp_path / "cluster")


def test_a_restore_omits_the_entries_of_a_segment_that_follow_the_snapshot(locations, tmp_path):
    earlier_counts = locations.open_backup("local").read_snapshot(1).state.entry_counts[0]
    backup = append_snapshot(locations, tmp_path / "backup", lambda _: earlier_counts)
    assert restore_reasons(backup, tmp_path / "cluster") == {"kept"}


def test_no_node_starts_on_a_failed_restore_until_it_is_repeated(locations, tmp_path):
    backup = append_snapshot(locations, tmp_path / "backup", lambda counts: counts | {1: 1})
    with pytest.raises(InvalidInputError, match="lacks entries"):
        restore_reasons(backup, tmp_path / "cluster")
    config = replace(load_config(locations.directory / "second"), data_directory=str(tmp_path / "cluster/data"))
    with pytest.raises(InvalidInputError, match="only a part of a backup"):
        _create_context(config, config.get_node("log-0-0"))
    assert restore_reasons(backup, tmp_path / "cluster", snapshot_number=1) == {"kept", "abandoned"}
    _create_context(config := load_config(tmp_path / "cluster"), config.get_node("log-0-0"))


def test_the_verification_finds_entries_that_no_segment_has(locations, tmp_path):
    backup = append_snapshot(locations, tmp_path / "backup", lambda counts: counts | {1: 1})
    assert ["lacks entries" in line for line in find_damage(backup, 2)] == [True]


def test_a_backup_that_overlaps_the_addition_of_a_shard_is_restored(locations, tmp_path):
    """A504."""
    assert restore_reasons(locations.open_backup("overlapped"), tmp_path) == {"kept", "abandoned"}
    assert load_config(tmp_path).total_shard_count == 2


@pytest.mark.parametrize("name", ["first", "second"])
async def test_a_log_node_knows_the_age_of_the_backup_without_the_metadata_store(locations, name):
    """A508."""
    path = locations.directory / name / "data/log-0-0/last-backup.json"
    assert math.isfinite(await durability.fetch_backup_age_s(MemoryStore(), get_system_time_us(), path))


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (("backup", "first", ""), "is empty"),
        (("backup", "first", "s3:/bucket"), "expected s3://"),
        (("backup", "first", "first/model/backup"), "which is backed up"),
        (("restore", "local", "third", "--archive", ""), "is empty"),
        (("metadata", "snapshot", "first", ""), "is a directory"),
    ],
)
def test_a_mistaken_location_is_refused(locations, monkeypatch, arguments, message):
    monkeypatch.chdir(locations.directory)
    assert message in run_command(*arguments, expected_status=1)


@pytest.mark.parametrize("endpoint_url", ["127.0.0.1:9000", "http://", "http://[::1", "http://127.0.0.1:port"])
def test_an_invalid_endpoint_is_named(monkeypatch, endpoint_url):
    """F518."""
    for name in ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"):
        monkeypatch.setenv(name, "test")
    with pytest.raises(InvalidInputError, match="endpoint_url="):
        Backup("s3://bucket/prefix", endpoint_url)
