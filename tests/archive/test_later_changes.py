"""Backups and restores of a cluster that has changed since its first snapshot."""

import contextlib

import pytest

from gridtwin.backup.create import BackupRun
from gridtwin.backup.restore import _ShardWriter
from gridtwin.backup.snapshots import Backup
from gridtwin.errors import InvalidInputError
from gridtwin.log.membership import NodeRecord, update_node_record
from gridtwin.model.times import get_system_time_us
from gridtwin.runtime.config import LogConfig, NodeConfig
from tests.archive.support import NAMES, create_client_context
from tests.archive.test_loss import (
    accept_loss,
    append_override,
    copy_log,
    damage_segment,
    end_segment,
    list_active_overrides,
)
from tests.log.harness import LogCluster


async def test_a_restore_omits_the_overrides_of_an_accepted_loss_and_keeps_its_readings(tmp_path, peers):
    start_us = get_system_time_us() - 10**8
    async with LogCluster(tmp_path / "original") as cluster:
        await append_override(cluster, "breaker_position", 1, start_us, 10**10)
        await cluster.append("a0", b"reading", start_us - 1)
        await append_override(cluster, "suppression", 2, start_us, 10**10)
        await end_segment(cluster)
        await append_override(cluster, "breaker_position", 3, start_us + 10**7, 10**10)
        await end_segment(cluster)
        backup, segments = await copy_log(cluster, tmp_path)
        await damage_segment(cluster, 0)
        await accept_loss(cluster, peers)
        lost_overrides = await BackupRun(
            create_client_context(cluster), tmp_path, backup, print
        )._fetch_lost_overrides()
    with contextlib.ExitStack() as stack:
        paths = [tmp_path / "restored" / name for name in NAMES]
        writer = _ShardWriter(backup, LogConfig(), 0, paths, get_system_time_us(), stack, lost_overrides[0])
        for segment in segments:
            writer.add_segment(segment, None)
    async with LogCluster(tmp_path / "restored") as cluster:
        assert await list_active_overrides(cluster, "b0") == [("breaker_position", 3)]
        assert await cluster.read_payloads("b0", None, 0, start_us - 1) == [b"reading"]


async def test_a_backup_refuses_a_configuration_that_lacks_a_shard(tmp_path):
    async with LogCluster(tmp_path) as cluster:
        record = NodeRecord(NodeConfig("added", "log", 9, shard=1), 1, 1)
        await update_node_record(cluster.metadata, "added", lambda _: record)
        run = BackupRun(create_client_context(cluster), tmp_path, Backup(str(tmp_path / "backup"), None), print)
        with pytest.raises(InvalidInputError, match="shard=1"):
            await run._fetch_entry_counts()
