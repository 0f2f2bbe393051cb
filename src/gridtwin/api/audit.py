"""The audit trail: a JSON Lines file on every API node, to which each node also sends its records."""

import asyncio
from pathlib import Path

import msgspec
import structlog

from gridtwin.api.audit_files import AuditFiles, AuditQuery, merge_records
from gridtwin.errors import GridtwinError, UnavailableError
from gridtwin.protocol.operator import AuditRecord
from gridtwin.runtime.context import NodeContext

PEER_TIMEOUT_S = 1.0

logger = structlog.get_logger()


class AppendAuditRecord(msgspec.Struct):
    record: AuditRecord


class ReadAuditRecords(AuditQuery):
    """Answered from one node's files."""


class AuditRecords(msgspec.Struct):
    records: list[AuditRecord]


class AuditLog:
    def __init__(self, context: NodeContext) -> None:
        self._files = AuditFiles(Path(context.data_directory))
        self._pool = context.peers
        self._peers = [node.rpc_address for node in context.config.get_nodes("api") if node.name != context.node.name]
        self._copy_tasks: set[asyncio.Task[None]] = set()
        context.server.register(AppendAuditRecord, self._store)
        context.server.register(ReadAuditRecords, self._read_local)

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
