"""Runs the log in a node: as a spare until the node is a member of a shard, then as a replica until it is removed."""

import asyncio
import time
from collections.abc import Callable, Coroutine
from pathlib import Path
from typing import TYPE_CHECKING, Any

import msgspec
import structlog

from gridtwin.errors import UnavailableError
from gridtwin.log.archive import Archive, open_object_store
from gridtwin.log.blobs import BlobRef, GetBlob, GetShardSummary, PutBlob, ShardSummary
from gridtwin.log.catalog import CorruptCatalogError
from gridtwin.log.client import LogPing
from gridtwin.log.coordinator import Coordinator
from gridtwin.log.entries import EntryId, StreamKind
from gridtwin.log.identity import IdentityFile
from gridtwin.log.maintenance import Maintenance
from gridtwin.log.membership import Membership
from gridtwin.log.replica import Replica
from gridtwin.log.state import ProtocolLimits
from gridtwin.log.status import CompactLog, GetLogStatus, LogNodeStatus, describe_replica
from gridtwin.log.store import SegmentCodec, SegmentStore
from gridtwin.log.tagged_blobs import find_tagged_blob
from gridtwin.log.transfer import SegmentTransfer

if TYPE_CHECKING:
    from gridtwin.runtime.context import NodeContext

CORRUPTION_MARKER_NAME = "catalog.corrupt"
COMPLETENESS_TIMEOUT_S = 2.0

logger = structlog.get_logger()


class LogService:
    def __init__(
        self,
        context: "NodeContext",
        run_application: Callable[[Replica], Coroutine[Any, Any, None]],
        codec: SegmentCodec | None = None,
    ) -> None:
        """`run_application` runs while the node is a member, and is cancelled when it is removed."""
        config = context.config.log
        self.replica: Replica | None = None
        self.maintenance: Maintenance | None = None
        self.limits = ProtocolLimits(replacement_timeout_s=config.replace_after_s, segment_bytes=config.segment_bytes)
        self._context = context
        self._run_application = run_application
        self._codec = codec
        self._is_spare = True
        self._objects = open_object_store(config.archive, config.archive_endpoint_url) if config.archive else None
        context.data_directory.mkdir(parents=True, exist_ok=True)
        self._identity = IdentityFile(context.data_directory / "log.identity", context.node.name)

    async def run(self) -> None:
        context = self._context
        context.server.register(GetLogStatus, lambda _: self.get_status())
        context.server.register(CompactLog, self._compact_log)
        context.server.register(LogPing, lambda _: None)
        context.server.register(PutBlob, self._put_blob)
        context.server.register(GetBlob, self._get_blob)
        context.server.register(GetShardSummary, self._get_summary)
        context.add_status("log", lambda: msgspec.to_builtins(self.get_status()))
        coordinator = Coordinator(context, self._identity)
        while True:
            membership = await coordinator.wait_for_membership()
            self._is_spare = False
            await self._run_replica(coordinator, membership)
            self._is_spare = True

    def get_status(self) -> LogNodeStatus:
        if self.replica is None:
            return LogNodeStatus("spare" if self._is_spare else "starting")
        return describe_replica(self.replica)

    async def _run_replica(self, coordinator: Coordinator, membership: Membership) -> None:
        context = self._context
        store, stored_counts = await asyncio.to_thread(self._open_store, membership.shard)
        replica = self.replica = Replica(
            context.node.name, membership, store, stored_counts, context.peers, self.limits
        )
        try:
            transfer = SegmentTransfer(replica, context.clock.get_time_us)
            self.maintenance = Maintenance(replica, transfer, context.config.log)
            await self.maintenance.check_disk()
            async with asyncio.TaskGroup() as group:
                coroutines = (self._run_application(replica), replica.run(), transfer.run(), self.maintenance.run())
                tasks = [group.create_task(coroutine) for coroutine in coroutines]
                replica.register_handlers(context.server)
                transfer.register_handlers(context.server)
                await coordinator.run(replica)
                logger.warning("log_node_removed", shard=membership.shard)
                for task in tasks:
                    task.cancel()
        finally:
            self.replica = self.maintenance = None
            replica.close()
            store.close()
            if store.catalog.is_corrupt:
                (store.directory / CORRUPTION_MARKER_NAME).touch()

    def _open_store(self, shard: int) -> tuple[SegmentStore, dict[int, tuple[int, int]]]:
        if shard < self._context.config.shard_count:
            self._identity.confirm_shard_count(self._context.config.shard_count)
        directory = self._context.data_directory / f"shard-{shard}"
        catalog_path = directory / "catalog.sqlite"
        has_catalog = catalog_path.exists() and catalog_path.stat().st_size > 0
        if not has_catalog and self._identity.value.has_store:
            self._report_damage()
        if (directory / CORRUPTION_MARKER_NAME).exists() or (not has_catalog and (directory / "sealed").exists()):
            self._set_aside(directory)
        try:
            return self._recover_store(directory, shard)
        except CorruptCatalogError:
            self._set_aside(directory)
            return self._recover_store(directory, shard)

    def _recover_store(self, directory: Path, shard: int) -> tuple[SegmentStore, dict[int, tuple[int, int]]]:
        archive = None if self._objects is None else Archive(self._objects, shard, directory / "archive-cache")
        store = SegmentStore(directory, self._codec, archive)
        try:
            if not self._identity.value.has_store:
                self._identity.update(has_store=True)
            return store, store.recover(self._report_damage)
        except BaseException:
            store.close()
            raise

    def _set_aside(self, directory: Path) -> None:
        """Keep a directory whose catalog is unusable for the administrator; the replica copies everything again."""
        self._report_damage()
        target = directory.rename(directory.with_name(f"{directory.name}.damaged-{time.time_ns()}"))
        logger.error("log_catalog_unusable", moved_to=str(target))

    def _report_damage(self) -> None:
        self._identity.update(is_in_standing=False)

    def _get_replica(self, shard: int | None = None) -> Replica:
        if self.replica is None or shard not in (None, self.replica.shard):
            raise UnavailableError(f"log node {self._context.node.name} is not serving the requested shard")
        return self.replica

    async def _compact_log(self, request: CompactLog) -> int:
        if self.maintenance is None:
            raise UnavailableError(f"log node {self._context.node.name} is not serving a shard")
        return await self.maintenance.request_compaction(request.is_first_request)

    async def _put_blob(self, request: PutBlob) -> BlobRef:
        replica = self._get_replica()
        entry_id = await replica.append(StreamKind.BLOB, request.data, request.tag, request.tag)
        return BlobRef(replica.shard, entry_id.stream_id, entry_id.index, len(request.data))

    async def _get_summary(self, request: GetShardSummary) -> ShardSummary:
        replica = self._get_replica(request.shard)
        await replica.wait_until_complete(COMPLETENESS_TIMEOUT_S)
        streams = replica.core.streams.values()
        counts = {stream.stream_id: stream.visible_count for stream in streams if stream.kind == StreamKind.BLOB}
        tagged_blob = await asyncio.to_thread(find_tagged_blob, replica.store, replica.shard, counts)
        return ShardSummary(replica.core.membership, tagged_blob)

    def _get_blob(self, request: GetBlob) -> bytes | asyncio.Future[bytes]:
        return self._get_replica(request.ref.shard).read_blob(EntryId(request.ref.stream_id, request.ref.index))
