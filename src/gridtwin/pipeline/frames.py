"""Fetches a worker's frames, so that each area's cut includes the one before."""

import asyncio
from collections import defaultdict
from collections.abc import Awaitable, Callable, Mapping, Sequence

import structlog

from gridtwin.errors import UnavailableError
from gridtwin.log.head.version_cuts import VersionCuts
from gridtwin.model.frame import Frame
from gridtwin.telemetry.client import RETRY_DELAY_S, FrameClient
from gridtwin.versions.messages import FRAME_TIMEOUT_S, RunAttempt

DELAY_REPORT_S = 0.25
"""A longer wait is reported, which must happen well before the sequencer's shortest attempt timeout."""
FAILED_SHARD_WAIT_S = 0.02
"""How long an attempt waits for a shard whose last request failed, so that a lost shard slows nobody."""

logger = structlog.get_logger()


class FrameFetcher:
    def __init__(self, client: FrameClient, area_shards: Sequence[int], model_hash: str) -> None:
        self._model_hash = model_hash
        self._client = client
        self.area_shards = area_shards
        self._required_cuts: dict[int, list[bytes]] = {}
        """After a move of areas, by shard, what its next cut must contain. An attempt fails without such a cut."""
        self._failed_shards: set[int] = set()
        self._probes: dict[int, asyncio.Task[tuple[list[Frame], bytes] | None]] = {}

    def start_generation(self, base_cuts: VersionCuts, areas: Sequence[int]) -> dict[int, bytes]:
        """Return the `previous_cuts` of the generation's first attempt."""
        moves = ((shard, self.area_shards[area]) for area, shard in base_cuts.get_area_shards().items())
        self._required_cuts = {
            shard: base_cuts.list_cuts(shard) for move in moves if move[0] != move[1] for shard in move
        }
        return {area: base_cuts.get_cut(area, self.area_shards[area]) for area in areas}

    async def fetch_frames(
        self,
        attempt: RunAttempt,
        previous_cuts: Mapping[int, bytes],
        report_delay: Callable[[], object],
        handle_frames: Callable[[Mapping[int, Frame]], Awaitable[None]],
    ) -> tuple[dict[int, Frame | None], dict[int, bytes]]:
        """Return the frame and cut of each area in `previous_cuts`. An area without a frame keeps its cut.

        The first attempt of a generation waits longer for failed shards: this worker may have been the one cut off.
        `handle_frames` gets each healthy shard's frames as soon as they arrive.
        """
        is_first = attempt.generation is not None
        shard_areas: dict[int, list[int]] = defaultdict(list)
        for area in previous_cuts:
            shard_areas[self.area_shards[area]].append(area)
        requests = {}
        for shard, areas in shard_areas.items():
            if shard in self._failed_shards and not is_first and not self._probes[shard].done():
                continue
            distinct_cuts = sorted(
                {*(previous_cuts[area] for area in areas), *self._required_cuts.get(shard, ())} - {b""}
            )
            task = asyncio.create_task(self._fetch_shard(shard, areas, attempt, distinct_cuts))
            requests[shard] = self._probes[shard] = task
        suspect = [task for shard, task in requests.items() if shard in self._failed_shards]
        healthy = {task: shard for shard, task in requests.items() if shard not in self._failed_shards}
        if suspect:
            await asyncio.wait(suspect, timeout=DELAY_REPORT_S if is_first else FAILED_SHARD_WAIT_S)
        timer = asyncio.get_running_loop().call_later(DELAY_REPORT_S, report_delay)
        try:
            while healthy:
                await asyncio.wait(healthy, return_when=asyncio.FIRST_COMPLETED)
                for task in [task for task in healthy if task.done()]:
                    areas = shard_areas[healthy.pop(task)]
                    if (result := task.result()) is not None:
                        await handle_frames(dict(zip(areas, result[0], strict=True)))
        finally:
            timer.cancel()
        frames: dict[int, Frame | None] = dict.fromkeys(previous_cuts)
        cuts = dict(previous_cuts)
        for shard, task in requests.items():
            if task.done() and (result := task.result()) is not None:
                frames.update(zip(shard_areas[shard], result[0], strict=True))
                cuts.update(dict.fromkeys(shard_areas[shard], result[1]))
                self._required_cuts.pop(shard, None)
        if missing_shards := sorted(self._required_cuts.keys() & shard_areas.keys()):
            raise UnavailableError(
                f"shards={missing_shards} have no frames, which the first version after a move needs"
            )
        return frames, cuts

    async def _fetch_shard(
        self, shard: int, areas: list[int], attempt: RunAttempt, previous_cuts: list[bytes]
    ) -> tuple[list[Frame], bytes] | None:
        lead_us = None if shard in self._failed_shards else attempt.lead_us
        if lead_us is not None and shard in attempt.late_shards:
            await asyncio.sleep(lead_us / 1e6)  # Its punctual gateways report as those of the other shards do.
            lead_us = None
        get_time_s = asyncio.get_running_loop().time
        deadline_s = get_time_s() + FRAME_TIMEOUT_S
        while True:
            try:
                reply = await self._client.fetch_frames(
                    shard,
                    areas,
                    attempt.as_of_us,
                    previous_cuts,
                    max(deadline_s - get_time_s(), RETRY_DELAY_S),
                    self._model_hash,
                    lead_us,
                )
            except UnavailableError as error:
                if get_time_s() + RETRY_DELAY_S < deadline_s:
                    await asyncio.sleep(RETRY_DELAY_S)
                    continue
                if shard not in self._failed_shards:
                    logger.warning("shard_has_no_frames", shard=shard, error=str(error))
                self._failed_shards.add(shard)
                return None
            self._failed_shards.discard(shard)
            return reply.frames, reply.cut
