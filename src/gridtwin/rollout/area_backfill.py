"""A log node's part in a move of areas: it gives the targets what it had stored before it began to copy to them."""

import asyncio
import contextlib
import time
from collections.abc import Iterable, Iterator

import msgspec
import numpy as np

from gridtwin.errors import UnavailableError
from gridtwin.ingest.moved_areas import select_entry_part, send_copy
from gridtwin.ingest.server import IngestServer
from gridtwin.log.client import ShardClient
from gridtwin.log.entries import Entry
from gridtwin.log.replica import Replica
from gridtwin.model.catalog import PointCatalog
from gridtwin.model.shard_map import PENDING_US
from gridtwin.protocol.batch import MAX_EVENT_TIME_US
from gridtwin.protocol.ingest import AreaEntry
from gridtwin.protocol.overrides import is_override
from gridtwin.runtime.context import NodeContext
from gridtwin.runtime.rpc import CancellableRequest
from gridtwin.telemetry.service import COMPLETENESS_TIMEOUT_S, FrameService

MAX_COPY_BYTES = 256 << 10
MAX_COPY_SPAN_US = 2_000_000
"""Of the event times in one copy, unless one entry spans more: a scan reads every entry that its range overlaps."""
PAUSE_FACTOR = 1.0
"""Each copy is followed by a pause of this multiple of its duration, which leaves live entries half of the time."""
MAX_SEND_ATTEMPT_COUNT = 5


class ConfirmCopying(msgspec.Struct, frozen=True):
    """Answered once the node acknowledges no entry of a moving area without its copy, also after a restart."""

    model_hash: str


class BackfillAreas(CancellableRequest, frozen=True):
    """Send it once every member has answered ConfirmCopying. Answered with a BackfillResult.

    The targets can then build the frames of the moving areas from `start_us` on.
    """

    model_hash: str
    start_us: int


class BackfillResult(msgspec.Struct, frozen=True):
    copied_bytes: int
    finished_at_us: int
    """On the cluster clock."""


class AreaBackfill:
    def __init__(self, context: NodeContext, replica: Replica, ingest: IngestServer, frames: FrameService) -> None:
        self._context, self._replica, self._ingest, self._frames = context, replica, ingest, frames
        self._shards = ShardClient(context)
        context.server.register(ConfirmCopying, self._confirm_copying)
        context.server.register(BackfillAreas, self._backfill_areas)

    def _require_model(self, model_hash: str) -> PointCatalog:
        if (catalog := self._ingest.models.active.catalog).system.content_hash != model_hash:
            self._context.models.request_poll()
            raise UnavailableError(f"log node {self._context.node.name} has not activated {model_hash=}")
        return catalog

    async def _confirm_copying(self, request: ConfirmCopying) -> None:
        self._require_model(request.model_hash)
        await self._context.models.require_saved_model()
        await self._ingest.wait_for_deferred_batches()
        await self._replica.wait_for_appends()

    async def _backfill_areas(self, request: BackfillAreas) -> BackfillResult:
        catalog, shard = self._require_model(request.model_hash), self._replica.shard
        shard_map = self._shards.get_map(catalog.system)
        moves = {
            area: target for area, target in shard_map.target_shards.items() if shard_map.area_shards[area] == shard
        }
        cut = await self._replica.wait_until_complete(COMPLETENESS_TIMEOUT_S)
        first_us, copied_bytes = request.start_us - self._frames.models.active.layout.lookback_us, 0
        # The event time range of an override includes all of the time for which it matters.
        entries = self._replica.scan_entries(first_us, MAX_EVENT_TIME_US, cut, sorted(moves), skips_deleted=True)
        copies = collect_copies(catalog, entries, moves, [shard])
        while item := await asyncio.to_thread(next, copies, None):
            start_s = time.monotonic()
            await self._send_copy(*item)
            copied_bytes += len(item[1].payload)
            await asyncio.sleep(PAUSE_FACTOR * (time.monotonic() - start_s))
        return BackfillResult(copied_bytes, self._context.clock.get_time_us())

    async def _send_copy(self, shard: int, copy: AreaEntry) -> None:
        for _ in range(MAX_SEND_ATTEMPT_COUNT - 1):
            with contextlib.suppress(UnavailableError):
                return await send_copy(self._shards, shard, copy)
            await asyncio.sleep(0.2)
        return await send_copy(self._shards, shard, copy)


def collect_copies(
    catalog: PointCatalog, entries: Iterable[Entry], moves: dict[int, int], path: list[int]
) -> Iterator[tuple[int, AreaEntry]]:
    """Yield a target shard and an entry for it, until all that `entries` have of the areas in `moves` is yielded.

    They are live entries, because a replica that may lack a replayed one still serves frames.
    """
    area_targets = np.array([moves.get(area, -1) for area in range(catalog.system.partition.area_count)])
    ends_us = {target: np.where(area_targets == target, PENDING_US, 0) for target in set(moves.values())}
    pending: dict[int, AreaEntry] = {}
    for entry in entries:
        for target, end_us in ends_us.items():
            if not (part := select_entry_part(catalog, entry.payload, end_us)):
                continue
            copy = AreaEntry(part, entry.min_event_us, entry.max_event_us, True, catalog.system.content_hash, path)
            if is_override(part):
                yield target, copy
            elif (previous := pending.get(target)) is None or (merged := _merge_copies(previous, copy)) is None:
                pending[target] = copy
                yield from [] if previous is None else [(target, previous)]
            else:
                pending[target] = merged
    yield from pending.items()


def _merge_copies(first: AreaEntry, second: AreaEntry) -> AreaEntry | None:
    min_us, max_us = min(first.min_event_us, second.min_event_us), max(first.max_event_us, second.max_event_us)
    if max_us - min_us > MAX_COPY_SPAN_US or len(first.payload) + len(second.payload) > MAX_COPY_BYTES:
        return None
    payload = first.payload + second.payload
    return msgspec.structs.replace(first, payload=payload, min_event_us=min_us, max_event_us=max_us)
