"""An administrator's side of a move of areas between shards: two model changes, and a backfill between them.

The active model holds all of its state, so it can be interrupted anywhere and repeated. See journal/shard-map.md.
"""

import asyncio
import time
import types
from collections.abc import Callable, Mapping
from dataclasses import replace

from gridtwin.errors import InvalidInputError, UnavailableError
from gridtwin.log.client import ShardClient
from gridtwin.log.head.manifest import Manifest
from gridtwin.log.membership import fetch_membership
from gridtwin.log.writer_order import order_writer_first
from gridtwin.model.shard_map import ShardMap
from gridtwin.model.storage import compute_content_hash
from gridtwin.model.system import System
from gridtwin.model.times import format_time
from gridtwin.protocol.batch import MAX_CLOCK_LEAD_US
from gridtwin.rollout.apply import ModelRollout
from gridtwin.rollout.area_backfill import BackfillAreas, BackfillResult, ConfirmCopying
from gridtwin.runtime.config import NodeConfig
from gridtwin.runtime.context import NodeContext
from gridtwin.telemetry.messages import WatermarkRequest

REQUEST_TIMEOUT_S = 10.0
PROBE_TIMEOUT_S = 1.0


class TimeGuard:
    """Delays the activation until the as-of time is past the backfill.

    A replica serves frames only if it is complete up to about their as-of time, so each of the targets' then has the
    backfill. A correction of the clock cannot go back past an activation.
    """

    def __init__(self, context: NodeContext, min_as_of_us: int) -> None:
        self._context, self._min_as_of_us = context, min_as_of_us

    async def prepare_activation(self) -> None:
        if (head := await self._context.models.read_head()) is None or head.as_of_us < self._min_as_of_us:
            raise UnavailableError(f"no version has an as-of time from {format_time(self._min_as_of_us)} on")

    async def remove_fence(self) -> None:
        pass


def validate_moves(shard_map: ShardMap, target_shards: Mapping[int, int], reading_shards: list[int]) -> None:
    area_count = len(shard_map.area_shards)
    for area, shard in target_shards.items():
        if not 0 <= area < area_count:
            raise InvalidInputError(f"{area=} does not exist; expected 0 to {area_count - 1}")
        if shard not in reading_shards:
            raise InvalidInputError(f"{shard=} stores no readings; expected one of {reading_shards}")
    remaining = {target_shards.get(area, shard) for area, shard in enumerate(shard_map.area_shards)}
    if emptied := sorted(set(shard_map.shards) - remaining):
        raise InvalidInputError(f"shard={emptied[0]} would lose its last area, whose cuts name its history; keep one")


class AreaMove:
    def __init__(self, context: NodeContext, timeout_s: float, report_progress: Callable[[str], None]) -> None:
        """`timeout_s` applies to each step."""
        self._context, self._timeout_s, self._report_progress = context, timeout_s, report_progress
        self._shards = ShardClient(context)
        self._retry_request = self._create_rollout().retry_request

    async def read_map(self) -> tuple[Manifest, System, ShardMap]:
        head, system = await self._create_rollout().read_active_model()
        return head, system, self._shards.get_map(system)

    async def move_areas(self, target_shards: Mapping[int, int]) -> None:
        """Return once versions read each area from its target. It replaces an unfinished move to other targets."""
        head, system, shard_map = await self.read_map()
        validate_moves(shard_map, target_shards, self._context.config.reading_shards)
        moves = {area: shard for area, shard in target_shards.items() if shard_map.area_shards[area] != shard}
        if moves != shard_map.target_shards:
            await asyncio.gather(*map(self._wait_for_shard, set(moves.values())))
            if moves:
                self._report_progress(f"Step 1 of 3: storing new readings of {len(moves)} areas on two shards")
            await self._apply_map(head, system, shard_map.begin_moves(moves))
        if not moves:
            return
        head, system, shard_map = await self.read_map()
        if shard_map.target_shards != moves:
            raise InvalidInputError("another command has changed the shard map meanwhile; repeat this one")
        self._report_progress("Step 2 of 3: copying their recent readings and their overrides")
        request = BackfillAreas(system.content_hash, max(head.as_of_us, shard_map.last_start_us))
        sources = {shard_map.area_shards[area] for area in moves}
        start_s = time.monotonic()
        results = await asyncio.gather(*(self._backfill_from_shard(shard, request) for shard in sources))
        size_mb = sum(item.copied_bytes for item in results) / 1e6
        self._report_progress(f"Copied {size_mb:.1f} MB in {time.monotonic() - start_s:.1f} s")
        self._report_progress("Step 3 of 3: switching to the new shards")
        min_as_of_us = max(request.start_us, *(item.finished_at_us for item in results)) + MAX_CLOCK_LEAD_US
        await self._apply_map(head, system, shard_map.finish_moves(request.start_us), min_as_of_us)

    def _create_rollout(self) -> ModelRollout:
        return ModelRollout(self._context, self._timeout_s, self._report_progress)

    async def _apply_map(self, base: Manifest, previous: System, shard_map: ShardMap, min_as_of_us: int = 0) -> None:
        system = replace(previous, shard_map=shard_map)
        system = replace(system, content_hash=await asyncio.to_thread(compute_content_hash, system))
        activation = await self._create_rollout().apply_model(base, system, TimeGuard(self._context, min_as_of_us))
        self._report_progress(f"Model {system.content_hash} is active from version {activation.first_version}")

    async def _wait_for_shard(self, shard: int) -> None:
        try:
            await self._retry_request(lambda: self._shards.call(shard, WatermarkRequest(), int, PROBE_TIMEOUT_S))
        except UnavailableError as error:
            raise UnavailableError(
                f"{shard=} does not serve; start its nodes, and repeat the command: {error}"
            ) from None

    async def _backfill_from_shard(self, shard: int, request: BackfillAreas) -> BackfillResult:
        context = self._context

        async def confirm_member(member: NodeConfig) -> None:
            try:
                client = context.peers.get(member.rpc_address, "", shard)
                await client.call(ConfirmCopying(request.model_hash), types.NoneType, REQUEST_TIMEOUT_S)
            except UnavailableError as error:
                raise UnavailableError(
                    f"the move waits for {member.name}; once that runs or is replaced, repeat the command: {error}"
                ) from None

        async def confirm_and_copy() -> BackfillResult:
            # Any replica can acknowledge an entry. One that joins later first reads the newest model.
            membership, _ = await fetch_membership(context.metadata, context.config, shard)
            await asyncio.gather(*map(confirm_member, membership.members))
            reader = order_writer_first(membership.members, shard)[-1]
            return await context.peers.get(reader.rpc_address, "", shard).call(request, BackfillResult, self._timeout_s)

        return await self._retry_request(confirm_and_copy)
