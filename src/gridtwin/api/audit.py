"""The audit trail: a JSON Lines file on every API node, to which each node also sends its records."""

import asyncio
import os
from pathlib import Path

import msgspec
import structlog

from gridtwin.errors import GridtwinError, UnavailableError
from gridtwin.protocol.operator import AuditRecord
from gridtwin.runtime.context import NodeContext
from gridtwin.runtime.files import sync_directory

PEER_TIMEOUT_S = 1.0
MAX_TAIL_BYTES = 4 * 2**20
"""The API serves this much of the end of each node's file; older records stay in the file."""

logger = structlog.get_logger()


class AppendAuditRecord(msgspec.Struct):
    record: AuditRecord


class ReadAuditRecords(msgspec.Struct):
    limit: int


class AuditRecords(msgspec.Struct):
    records: list[AuditRecord]


def merge_records(records: list[AuditRecord], limit: int) -> list[AuditRecord]:
    """Return the newest `limit` requests, newest first, each with its outcome where one was recorded."""
    by_id = {record.id: record for record in sorted(records, key=lambda record: record.status is not None)}
    return sorted(by_id.values(), key=lambda record: (record.time, record.id), reverse=True)[:limit]


def append_record(path: Path, record: AuditRecord) -> None:
    is_new = not path.exists()
    with path.open("ab", buffering=0) as file:
        # The leading newline separates this record from a line that a crash left incomplete.
        line = b"\n" + msgspec.json.encode(record)
        if file.write(line) != len(line):
            raise OSError(f"short write to {path}")
        os.fsync(file.fileno())
    if is_new:
        sync_directory(path.parent)


def read_records(path: Path, limit: int) -> list[AuditRecord]:
    if not path.exists():
        return []
    with path.open("rb") as file:
        file.seek(max(0, path.stat().st_size - MAX_TAIL_BYTES))
        lines = file.read().split(b"\n")
    records = []
    for line in lines[-2 * limit - 2 :]:
        try:
            records.append(msgspec.json.decode(line, type=AuditRecord))
        except (msgspec.DecodeError, UnicodeDecodeError):
            continue  # An empty line, or one that the seek or a crash cut.
    return merge_records(records, limit)


class AuditLog:
    def __init__(self, context: NodeContext) -> None:
        self._path = Path(context.data_directory) / "audit.jsonl"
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

    async def read(self, limit: int) -> list[AuditRecord]:
        """Merge the records of every API node that answers."""
        request = ReadAuditRecords(limit)
        records = (await self._read_local(request)).records
        calls = [self._pool.get(peer).call(request, AuditRecords, PEER_TIMEOUT_S) for peer in self._peers]
        for response in await asyncio.gather(*calls, return_exceptions=True):
            if isinstance(response, AuditRecords):
                records += response.records
        return merge_records(records, limit)

    async def _store(self, request: AppendAuditRecord) -> AuditRecords:
        try:
            await asyncio.to_thread(append_record, self._path, request.record)
        except OSError as error:
            raise UnavailableError(f"the audit record cannot be written: {error}", 1.0) from error
        return AuditRecords([])

    async def _read_local(self, request: ReadAuditRecords) -> AuditRecords:
        return AuditRecords(await asyncio.to_thread(read_records, self._path, request.limit))

    async def _copy(self, request: AppendAuditRecord) -> None:
        calls = [self._pool.get(peer).call(request, AuditRecords, PEER_TIMEOUT_S) for peer in self._peers]
        for peer, result in zip(self._peers, await asyncio.gather(*calls, return_exceptions=True), strict=True):
            if isinstance(result, GridtwinError):
                logger.warning("audit_copy_failed", peer=str(peer), error=str(result))
