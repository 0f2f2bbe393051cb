"""Fetches frames and watermarks from whichever replica of a shard answers first."""

import asyncio
from collections import defaultdict
from collections.abc import Sequence
from typing import NamedTuple, Protocol

import msgspec

from gridtwin.log.client import Response
from gridtwin.model.frame import Frame
from gridtwin.model.shard_map import ShardMap
from gridtwin.model.system import System
from gridtwin.telemetry.columns import decode_columns, split_frames
from gridtwin.telemetry.messages import FramesRequest, FramesResponse, ProgressRequest, ShardProgress, WatermarkRequest

FRAMES_CHANNEL = "frames"
HEDGE_DELAY_S = 0.05
"""A replica that has not served an area must first apply a second of its readings, so an earlier hedge rarely wins."""
MAX_HEDGE_DELAY_S = 0.2
RETRY_DELAY_S = 0.01
MAX_WATERMARK_WAIT_S = 0.2
"""With the time to build the frames, it stays below that at which a worker reports a delay."""
MIN_URGENT_LEAD_S = 0.001
"""As-of times are rounded by up to this. Attempts that follow each other without a pause have no other lead."""
PROGRESS_HEDGE_DELAY_S = 0.08


class ShardCaller(Protocol):
    """The part of `ShardClient` that a worker can also have through another worker."""

    def get_map(self, system: System) -> ShardMap: ...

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
    ) -> Response: ...


class FrameSet(NamedTuple):
    frames: list[Frame]
    cut: bytes
    newest_event_time_us: int


class FrameClient:
    def __init__(self, shard_client: ShardCaller) -> None:
        self._shard_client = shard_client
        self._latency_s: defaultdict[int, float] = defaultdict(float)
        """For each shard, a moving average over successful requests."""

    async def fetch_frames(
        self,
        shard: int,
        areas: Sequence[int],
        as_of_us: int,
        previous_cuts: list[bytes],
        timeout_s: float,
        model_hash: str,
        lead_us: int | None = None,
    ) -> FrameSet:
        """Return the frames of `areas`, in their order, at a cut that contains each of `previous_cuts`.

        A replica declines an as-of time below one that it has served for the same area, or over 1 s in the past
        (up to 4.5 s after earlier late requests). If no replica answers, this raises UnavailableError.
        With `lead_us`, the replica waits for its watermark, which is expected to reach `as_of_us` in that time.
        """
        lead_s, max_wait_s = (
            (0.0, 0.0) if lead_us is None else (lead_us / 1e6, min(MAX_WATERMARK_WAIT_S, timeout_s / 2))
        )
        request = FramesRequest(
            list(areas), as_of_us, previous_cuts, model_hash, max_wait_s, lead_s > MIN_URGENT_LEAD_S
        )
        # With a fixed delay, saturated replicas would all build every frame, which keeps them saturated.
        hedge_delay_s = lead_s + min(max(HEDGE_DELAY_S, 2 * self._latency_s[shard]), MAX_HEDGE_DELAY_S)
        get_time_s = asyncio.get_running_loop().time
        start_s = get_time_s()
        response = await self._shard_client.call(
            shard,
            request,
            FramesResponse,
            timeout_s,
            hedge_delay_s=hedge_delay_s,
            retry_delay_s=RETRY_DELAY_S,
            channel=FRAMES_CHANNEL,
        )
        self._latency_s[shard] += 0.1 * (get_time_s() - start_s - lead_s - self._latency_s[shard])
        frames = split_frames(areas, decode_columns(response.columns, response.reports))
        return FrameSet(frames, response.cut, response.newest_event_time_us)

    async def get_progress(self, shard: int, request: ProgressRequest, timeout_s: float) -> ShardProgress:
        return await self._shard_client.call(
            shard, request, ShardProgress, timeout_s, hedge_delay_s=PROGRESS_HEDGE_DELAY_S, channel="progress"
        )

    async def get_watermark(self, shard: int, timeout_s: float = 1.0) -> int:
        """Return the newest acknowledged event time that is not marked FUTURE, or 0 if there is no recent one."""
        return await self._shard_client.call(shard, WatermarkRequest(), int, timeout_s, retry_delay_s=RETRY_DELAY_S)
