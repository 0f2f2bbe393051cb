"""An audit record is in the log before its request runs, and so outlasts the disk of the only API node."""

import shutil
from unittest.mock import Mock

import pytest

from gridtwin.api.audit import AuditLog
from gridtwin.errors import UnavailableError
from gridtwin.log import marked_blobs
from gridtwin.log.blobs import PutBlob
from gridtwin.log.marked_blobs import create_audit_mark, create_count_mark
from gridtwin.log.status import GetLogStatus
from gridtwin.log.tagged_blobs import RECENT_SEGMENT_COUNT
from gridtwin.model.times import format_time, get_system_time_us
from gridtwin.protocol.operator import AuditRecord
from tests.archive.support import NAMES, archive_all, create_client_context
from tests.log.harness import LogCluster, retry_call


def start_audit_log(cluster, context):
    """The node's disk is empty."""
    shutil.rmtree(context.data_directory, ignore_errors=True)
    context.data_directory.mkdir()
    context.server = Mock()
    return AuditLog(context, cluster.blobs)


def create_record(number, time_us):
    return AuditRecord(id=str(number), time=format_time(time_us), name="ada", role="", method="", path="", body="")


@pytest.mark.parametrize("is_archived", [False, True])
async def test_records_are_read_back_after_the_loss_of_every_api_disk(tmp_path, monkeypatch, is_archived):
    monkeypatch.setattr(marked_blobs, "MAX_PAGE_RECORD_COUNT", 3)
    settings = {"archive": str(tmp_path / "archive"), "archive_after_s": 0, "archive_is_redundant": True}
    async with LogCluster(tmp_path, **(settings if is_archived else {})) as cluster:
        context, now_us = create_client_context(cluster), get_system_time_us()
        audit_log = start_audit_log(cluster, context)
        # The older ones get a trail of their own.
        records = [create_record(number, now_us - (7 - number) * 20_000_000) for number in range(8)]
        for number, record in enumerate(records):
            await retry_call(audit_log.append, record)
            await cluster.blobs.put(b"bucket", 60, tag=-1024, mark=create_count_mark(number + 1))
        if is_archived:
            await cluster.wait_until_replicated(*NAMES)
            await cluster.seal(*NAMES)
            await archive_all(cluster)
        assert await retry_call(audit_log.read, 100) == records[::-1]
        assert await retry_call(start_audit_log(cluster, context).read, 100) == records[::-1]
        await cluster.wait_until_replicated(*NAMES)
        assert (await cluster.services["a0"]._report_status(GetLogStatus(needs_version=True))).write_count == 8


async def test_without_the_log_a_record_is_refused_and_so_is_a_query(tmp_path):
    async with LogCluster(tmp_path) as cluster:
        audit_log = start_audit_log(cluster, create_client_context(cluster))
        await cluster.stop(*NAMES)
        for operation in (audit_log.append(create_record(1, 0)), audit_log.read(100)):
            with pytest.raises(UnavailableError):
                await operation


async def test_later_records_hide_neither_the_last_version_nor_the_write_count(tmp_path):
    async with LogCluster(tmp_path) as cluster:
        requests = [PutBlob(b"manifest", 7), PutBlob(b"bucket", -1024, create_count_mark(3))]
        for request in (*requests, *[PutBlob(b"record", 0, create_audit_mark(1))] * 2 * RECENT_SEGMENT_COUNT):
            await retry_call(cluster.services["a0"]._put_blob, request)
            await cluster.wait_until_replicated(*NAMES)
            await cluster.seal(*NAMES)
        status = await cluster.services["b0"]._report_status(GetLogStatus(needs_version=True))
        assert (status.version, status.write_count) == (7, 3)
