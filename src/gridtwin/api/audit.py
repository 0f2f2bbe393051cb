"""The audit trail: a JSON Lines file on every API node, to which each node also sends its records."""

import asyncio
import functools
import time
from pathlib import Path

import msgspec
import structlog

from gridtwin.api.audit_files import AuditFiles, AuditQuery, merge_records
from gridtwin.errors import GridtwinError, UnavailableError
from gridtwin.log.archive import open_archive_objects, require_safe_archive
from gridtwin.log.object_stores import VerifiedObjects
from gridtwin.protocol.operator import AuditRecord
from gridtwin.runtime.context import NodeContext

PEER_TIMEOUT_S = 1.0
ARCHIVE_INTERVAL_S = 60.0

logger = structlog.get_logger()


class AppendAuditRecord(msgspec.Struct):
    record: AuditRecord


class ReadAuditRecords(AuditQuery):
    """Answered from one node's files."""


class ListAuditFiles(msgspec.Struct):
    """Answered with the checksum of each full file, by its number."""


class ReadAuditFile(msgspec.Struct):
    number: int
    """0 for the file that is being written."""


class AuditRecords(msgspec.Struct):
    records: list[AuditRecord]


class AuditLog:
    def __init__(self, context: NodeContext) -> None:
        self._directory, self._config = Path(context.data_directory), context.config.log
        self._open_archive = functools.cache(functools.partial(open_archive_objects, self._config))
        self._files = AuditFiles(self._directory, self._open_archive)
        self._pool = context.peers
        self._peers = [node.rpc_address for node in context.config.get_nodes("api") if node.name != context.node.name]
        self._copy_tasks: set[asyncio.Task[None]] = set()
        context.server.register(AppendAuditRecord, self._store)
        context.server.register(ReadAuditRecords, self._read_local)
        context.server.register(ListAuditFiles, lambda _: asyncio.to_thread(self._files.list_checksums))
        context.server.register(ReadAuditFile, lambda item: asyncio.to_thread(self._files.read_file, item.number))

    async def run_archiving(self) -> None:
        while self._config.archive:
            try:
                await asyncio.to_thread(self._archive_files)
            except (OSError, GridtwinError) as error:
                logger.warning("audit_archiving_failed", error=str(error))
            await asyncio.sleep(ARCHIVE_INTERVAL_S)

    def _archive_files(self) -> None:
        for number in self._files.list_local_numbers(time.time() - self._config.archive_after_s):
            self._files.archive_file(number, self._open_safe_archive())
        for number in list(self._files.damaged_numbers):
            self._files.repair_file(number, self._open_safe_archive())

    def _open_safe_archive(self) -> VerifiedObjects:
        objects = self._open_archive()
        assert objects is not None
        require_safe_archive(objects, self._config, self._directory)
        return objects

    async def append(self, record: AuditRecord) -> None:
        """Return once `record` is synced on this node; copies to the other API nodes follow in the background."""
        logger.info("audit", person=record.name, method=record.method, path=record.path, status=record.status)
        request = AppendAuditRecord(record)
        await self._store(request)
        task = asyncio.create_task(self._copy(request))
        self._copy_tasks.add(task)
        task.add_done_callback(self._copy_tasks.discard)

    async def read(self, limit: int, before: str | None = None, name: str | None = None) -> list[AuditRecord]:
        """Merge the records of every API node that answers."""
        request = ReadAuditRecords(limit, before, name)
        records = (await self._read_local(request)).records
        calls = [self._pool.get(peer).call(request, AuditRecords, PEER_TIMEOUT_S) for peer in self._peers]
        for response in await asyncio.gather(*calls, return_exceptions=True):
            if isinstance(response, AuditRecords):
                records += response.records
        return merge_records(records, request)

    async def _store(self, request: AppendAuditRecord) -> AuditRecords:
        try:
            await asyncio.to_thread(self._files.append_record, request.record)
        except OSError as error:
            raise UnavailableError(f"the audit record cannot be written: {error}", 1.0) from error
        return AuditRecords([])

    async def _read_local(self, request: ReadAuditRecords) -> AuditRecords:
        return AuditRecords(await asyncio.to_thread(self._files.read_records, request))

    async def _copy(self, request: AppendAuditRecord) -> None:
        calls = [self._pool.get(peer).call(request, AuditRecords, PEER_TIMEOUT_S) for peer in self._peers]
        for peer, result in zip(self._peers, await asyncio.gather(*calls, return_exceptions=True), strict=True):
            if isinstance(result, GridtwinError):
                logger.warning("audit_copy_failed", peer=str(peer), error=str(result))
