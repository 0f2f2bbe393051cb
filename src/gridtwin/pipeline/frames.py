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
SLOWDOWN_FACTOR = 3.0
MAX_FRAME_TIMEOUT_S = 3.0
"""A shard gets SLOWDOWN_FACTOR times as long as the others have needed, in this attempt or the previous one, within
these limits. So a slow machine delays frames, and only a shard that is much slower than the rest loses them."""

logger = structlog.get_logger()
_Request = asyncio.Task[tuple[list[Frame], bytes] | None]


def _scale_timeout_s(latency_s: float) -> float:
    return min(max(SLOWDOWN_FACTOR * latency_s, FRAME_TIMEOUT_S), MAX_FRAME_TIMEOUT_S)


class FrameFetcher:
    def __init__(self, client: FrameClient, area_shards: Sequence[int], model_hash: str) -> None:
        self._model_hash = model_hash
        self._client = client
        self.area_shards = area_shards
        self._required_cuts: dict[int, list[bytes]] = {}
        """After a move of areas, by shard, what its next cut must contain. An attempt fails without such a cut."""
        self._failed_shards: set[int] = set()
        self._latency_s = 0.0
        """Of the slowest shard that supplied frames for the previous attempt; without any, of a probe since then."""
        self._errors: dict[int, str] = {}
        self._probes: dict[int, tuple[_Request, float]] = {}
        """By shard, the newest request and its start time. Attempts do not wait for that of a failed shard."""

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
        `handle_frames` gets each healthy shard's frames as soon as they arrive. `report_delay` is called after each
        DELAY_REPORT_S without them.
        """
        is_first = attempt.generation is not None
        shard_areas: dict[int, list[int]] = defaultdict(list)
        for area in previous_cuts:
            shard_areas[self.area_shards[area]].append(area)
        requests, timeout_s = {}, _scale_timeout_s(self._latency_s)
        start_s = asyncio.get_running_loop().time()
        # Without a healthy shard the usual latency is unknown, so a probe may outlast the start of the next one.
        probe_timeout_s = MAX_FRAME_TIMEOUT_S if self._failed_shards.issuperset(shard_areas) else timeout_s
        for shard, areas in shard_areas.items():
            if shard in self._failed_shards and not is_first:
                probe, probed_at_s = self._probes[shard]
                if not probe.done() and start_s < probed_at_s + timeout_s:
                    continue
            distinct_cuts = sorted(
                {*(previous_cuts[area] for area in areas), *self._required_cuts.get(shard, ())} - {b""}
            )
            max_timeout_s = probe_timeout_s if shard in self._failed_shards else MAX_FRAME_TIMEOUT_S
            task = asyncio.create_task(self._fetch_shard(shard, areas, attempt, distinct_cuts, max_timeout_s))
            requests[shard], self._probes[shard] = task, (task, start_s)
        suspect = [task for shard, task in requests.items() if shard in self._failed_shards]
        healthy = {task: shard for shard, task in requests.items() if shard not in self._failed_shards}
        if suspect:
            await asyncio.wait(suspect, timeout=DELAY_REPORT_S if is_first else FAILED_SHARD_WAIT_S)

        async def handle_reply(shard: int, frames: list[Frame]) -> None:
            await handle_frames(dict(zip(shard_areas[shard], frames, strict=True)))

        if healthy:
            await self._wait_for_shards(healthy, start_s, report_delay, handle_reply)
        frames: dict[int, Frame | None] = dict.fromkeys(previous_cuts)
        cuts = dict(previous_cuts)
        for shard, task in requests.items():
            if task.done() and not task.cancelled() and (result := task.result()) is not None:
                frames.update(zip(shard_areas[shard], result[0], strict=True))
                cuts.update(dict.fromkeys(shard_areas[shard], result[1]))
                self._required_cuts.pop(shard, None)
        if missing_shards := sorted(self._required_cuts.keys() & shard_areas.keys()):
            raise UnavailableError(
                f"shards={missing_shards} have no frames, which the first version after a move needs"
            )
        return frames, cuts

    async def _wait_for_shards(
        self,
        pending: dict[_Request, int],
        start_s: float,
        report_delay: Callable[[], object],
        handle_reply: Callable[[int, list[Frame]], Awaitable[None]],
    ) -> None:
        """Cancel the requests that time out. While none of several shards has answered, a version would be empty."""
        get_time_s, latency_s = asyncio.get_running_loop().time, 0.0
        timeout_s = MAX_FRAME_TIMEOUT_S if len(pending) > 1 else _scale_timeout_s(self._latency_s)
        report_at_s = start_s + DELAY_REPORT_S
        try:
            while pending:
                wait_s = min(start_s + timeout_s, report_at_s) - get_time_s()
                # A starved process polls its sockets once more before it gives a shard up.
                done, _ = await asyncio.wait(pending, timeout=max(wait_s, RETRY_DELAY_S), return_when="FIRST_COMPLETED")
                now_s = get_time_s()
                for task in [task for task in pending if task in done]:
                    shard = pending.pop(task)
                    if (result := task.result()) is not None:
                        latency_s = now_s - start_s
                        timeout_s = _scale_timeout_s(max(latency_s, self._latency_s))
                        await handle_reply(shard, result[0])
                if not done and wait_s <= 0 and now_s >= start_s + timeout_s:
                    for shard in pending.values():
                        self._record_failure(shard)
                    break
                if not done and now_s >= report_at_s:
                    report_at_s = now_s + DELAY_REPORT_S
                    report_delay()
        finally:
            for task in pending:
                task.cancel()
        self._latency_s = latency_s

    def _record_failure(self, shard: int) -> None:
        if shard not in self._failed_shards:
            logger.warning("shard_has_no_frames", shard=shard, error=self._errors.get(shard, "timeout"))
        self._failed_shards.add(shard)

    async def _fetch_shard(
        self, shard: int, areas: list[int], attempt: RunAttempt, previous_cuts: list[bytes], timeout_s: float
    ) -> tuple[list[Frame], bytes] | None:
        is_probe = shard in self._failed_shards
        lead_us = None if is_probe else attempt.lead_us
        if lead_us is not None and shard in attempt.late_shards:
            await asyncio.sleep(lead_us / 1e6)  # Its punctual gateways report as those of the other shards do.
            lead_us = None
        get_time_s = asyncio.get_running_loop().time
        start_s = get_time_s()
        deadline_s = start_s + timeout_s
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
                if self._probes[shard][0] is not asyncio.current_task():
                    return None  # A newer request decides whether the shard has failed.
                self._errors[shard] = str(error)
                if get_time_s() + RETRY_DELAY_S < deadline_s:
                    await asyncio.sleep(RETRY_DELAY_S)
                    continue
                self._record_failure(shard)
                return None
            if is_probe and timeout_s == MAX_FRAME_TIMEOUT_S:
                self._latency_s = max(self._latency_s, get_time_s() - start_s)
            self._failed_shards.discard(shard)
            self._errors.pop(shard, None)
            return reply.frames, reply.cut
