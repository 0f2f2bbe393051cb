"""Sends a worker's requests through another worker while no replica of their shard is reachable.

No node has to decide whether the link or the shard has failed, and no area moves.
See journal/bugs/Q15-cut-off-worker-regained-areas.md.
"""

import asyncio
from collections.abc import Coroutine
from functools import partial
from types import NoneType
from typing import Any

import msgspec
import structlog

from gridtwin.errors import UnavailableError
from gridtwin.log.client import LogPing, Response, ShardClient
from gridtwin.model.shard_map import ShardMap
from gridtwin.model.system import System
from gridtwin.runtime.config import NodeConfig
from gridtwin.runtime.context import NodeContext
from gridtwin.runtime.rpc import call_hedged
from gridtwin.telemetry.client import FRAMES_CHANNEL
from gridtwin.telemetry.crew_reports.messages import ReadingSummary, SummaryRequest
from gridtwin.telemetry.messages import FramesRequest, FramesResponse

PROBE_DELAY_S = 0.15
PROBE_TIMEOUT_S = 0.1
"""A shard counts as unreachable if no replica answers a ping in this time. A merely slow one gets no second request."""
RELAY_HEDGE_DELAY_S = 0.1
RELAY_CHANNEL = "relay"

logger = structlog.get_logger()


class RelayShardRequest(msgspec.Struct):
    """The arguments of `ShardClient.call`, for a worker that is cut off. Exactly one of the two requests is set."""

    shard: int
    timeout_s: float
    hedge_delay_s: float | None
    retry_delay_s: float | None
    channel: str
    frames: FramesRequest | None
    summary: SummaryRequest | None


class ShardRelay:
    """A `ShardCaller` for frames and summaries. It also relays those of other workers."""

    def __init__(self, context: NodeContext, shards: ShardClient) -> None:
        self._context, self._shards = context, shards
        self._unreachable_shards: set[int] = set()
        self._probes: dict[int, asyncio.Task[None]] = {}
        self._preferred_name = ""
        context.server.register(RelayShardRequest, self._forward_request)

    def get_map(self, system: System) -> ShardMap:
        return self._shards.get_map(system)

    async def call(
        self,
        shard: int,
        request: msgspec.Struct,
        response_type: type[Response],
        timeout_s: float,
        *,
        hedge_delay_s: float | None = None,
        retry_delay_s: float | None = None,
        channel: str = "",
    ) -> Response:
        get_time_s = asyncio.get_running_loop().time
        deadline_s = get_time_s() + timeout_s

        def call_directly() -> Coroutine[Any, Any, Response]:
            options = {"hedge_delay_s": hedge_delay_s, "retry_delay_s": retry_delay_s}
            return self._shards.call(shard, request, response_type, timeout_s, channel=channel, **options)

        async def call_worker(node: NodeConfig) -> Response:
            remaining_s = max(deadline_s - get_time_s(), 0.0)
            frames = request if isinstance(request, FramesRequest) else None
            summary = request if isinstance(request, SummaryRequest) else None
            message = RelayShardRequest(shard, remaining_s, hedge_delay_s, retry_delay_s, channel, frames, summary)
            client = self._context.peers.get(node.rpc_address, RELAY_CHANNEL)
            response = await client.call(message, response_type, remaining_s)
            self._preferred_name = node.name
            return response

        async def call_workers() -> Response:
            attempts = [partial(call_worker, node) for node in relays]
            return (await call_hedged(attempts, RELAY_HEDGE_DELAY_S + (hedge_delay_s or 0.0)))[1]

        async def call_workers_after_probe() -> Response:
            await asyncio.shield(self._start_probe(shard))
            if shard not in self._unreachable_shards:
                raise UnavailableError(f"{shard=} is reachable, but has not answered")
            return await call_workers()

        if not (relays := self._select_relays()):
            return await call_directly()
        if shard in self._unreachable_shards:
            self._start_probe(shard)
            return await call_workers()
        errors: list[UnavailableError] = []

        async def record_direct_error() -> Response:
            try:
                return await call_directly()
            except UnavailableError as error:
                errors.append(error)
                raise

        try:
            return (await call_hedged([record_direct_error, call_workers_after_probe], PROBE_DELAY_S))[1]
        except UnavailableError:
            raise errors.pop() from None

    def _select_relays(self) -> list[NodeConfig]:
        """Return up to two other workers: the one that last answered, and those on other hosts, first."""
        own, workers = self._context.node, self._context.config.get_nodes("worker")
        others = [node for node in workers if node.name != own.name]
        others.sort(key=lambda node: (node.name != self._preferred_name, node.host == own.host, node.name < own.name))
        return others[:1] + others[max(len(others) // 2, 1) :][:1]

    def _start_probe(self, shard: int) -> asyncio.Task[None]:
        if shard not in self._probes or self._probes[shard].done():
            self._probes[shard] = asyncio.create_task(self._probe_shard(shard))
        return self._probes[shard]

    async def _probe_shard(self, shard: int) -> None:
        """Uses the connections of the frames, since each connection leaves its retransmission backoff by itself."""
        peers = self._context.peers
        clients = [peers.get(node.rpc_address, FRAMES_CHANNEL, shard) for node in self._shards.get_members(shard)]
        try:
            await call_hedged([partial(item.call, LogPing(), NoneType, PROBE_TIMEOUT_S) for item in clients], 0.0)
        except UnavailableError as error:
            if shard not in self._unreachable_shards:
                logger.warning("shard_unreachable", shard=shard, error=str(error))
            self._unreachable_shards.add(shard)
        else:
            self._unreachable_shards.discard(shard)

    async def _forward_request(self, message: RelayShardRequest) -> FramesResponse | ReadingSummary:
        call = partial(
            self._shards.call,
            hedge_delay_s=message.hedge_delay_s,
            retry_delay_s=message.retry_delay_s,
            channel=message.channel,
        )
        if message.frames is not None:
            return await call(message.shard, message.frames, FramesResponse, message.timeout_s)
        if message.summary is not None:
            return await call(message.shard, message.summary, ReadingSummary, message.timeout_s)
        raise UnavailableError("RelayShardRequest has neither frames nor summary")
