"""Copies the audit records of all API nodes from the log to this node's files, before retention deletes them."""

import asyncio
import contextlib
import secrets
from pathlib import Path

import msgspec
import structlog

from gridtwin.api.audit_trails import AuditTrails
from gridtwin.errors import GridtwinError, UnavailableError
from gridtwin.files import read_checked_json, write_checked_json
from gridtwin.log.blobs import BlobStore
from gridtwin.log.marked_blobs import AuditBlobs
from gridtwin.model.times import format_time
from gridtwin.protocol.operator import AuditRecord
from gridtwin.runtime.context import NodeContext

POLL_INTERVAL_S = 1.0
SAVE_INTERVAL_S = 60.0
"""For a position that has passed no record."""
MAX_LATENESS_US = 60_000_000
"""A query relies on the order of each trail. Older records, as after the loss of a disk, get a trail of their own."""

logger = structlog.get_logger()


class _Position(msgspec.Struct):
    trail_id: str
    next_indexes: dict[int, int]


class AuditFollower:
    """For one shard."""

    def __init__(
        self, context: NodeContext, shard: int, blobs: BlobStore, trails: AuditTrails, own_payloads: set[bytes]
    ) -> None:
        """`own_payloads` are in this node's files already. Each is removed when the log returns it."""
        self._context, self._shard, self._blobs, self._trails = context, shard, blobs, trails
        self._own_payloads = own_payloads
        self._path = Path(context.data_directory) / f"audit-position-{shard}.json"
        self._position = _Position(secrets.token_hex(8), {})
        with contextlib.suppress(OSError, msgspec.DecodeError):
            self._position = read_checked_json(self._path, _Position)
        self._save_due_s = 0.0
        self._lock = asyncio.Lock()

    async def run(self) -> None:
        while True:
            try:
                await self.catch_up()
            except GridtwinError as error:
                logger.debug("audit_records_not_read", shard=self._shard, error=str(error))
            await asyncio.sleep(POLL_INTERVAL_S)

    async def catch_up(self) -> None:
        """Return once the files have every record that the shard had acknowledged before the call, and still has."""
        async with self._lock:
            while True:
                page = await self._blobs.read_audit_blobs(self._shard, self._position.next_indexes)
                now_s = asyncio.get_running_loop().time()
                if page.payloads or now_s >= self._save_due_s:
                    try:
                        await asyncio.to_thread(self._store_page, page)
                    except OSError as error:
                        raise UnavailableError(f"the audit records cannot be written: {error}", 1.0) from error
                    self._save_due_s = now_s + SAVE_INTERVAL_S
                self._position.next_indexes = page.next_indexes
                self._own_payloads.difference_update(page.payloads)
                if page.is_last_page:
                    return

    def _store_page(self, page: AuditBlobs) -> None:
        records = [
            msgspec.json.decode(data, type=AuditRecord) for data in page.payloads if data not in self._own_payloads
        ]
        min_time = format_time(self._context.clock.get_time_us() - MAX_LATENESS_US)
        self._trails.own_files.append_records(*(record for record in records if record.time >= min_time))
        if late_records := [record for record in records if record.time < min_time]:
            name = f"{self._position.trail_id}/{self._context.node.name}.shard-{self._shard}"
            self._trails.open_trail(name).append_records(*late_records)
        write_checked_json(self._path, _Position(self._position.trail_id, page.next_indexes))
