"""Polls each shard for its watermark and its steps, on behalf of a sequencer."""

import asyncio
from collections.abc import Callable, Collection

from gridtwin.errors import GridtwinError
from gridtwin.log.client import run_for_each_shard
from gridtwin.telemetry.client import FrameClient
from gridtwin.telemetry.messages import ProgressRequest, ShardProgress

MIN_POLLING_INTERVAL_S = 0.025
MAX_POLLS_PER_S = 400
STANDBY_INTERVAL_FACTOR = 4
"""A standby needs the watermarks only for the first attempt of its term."""
POLL_TIMEOUT_S = 0.3


def get_polling_interval_s(shard_count: int) -> float:
    return max(MIN_POLLING_INTERVAL_S, shard_count / MAX_POLLS_PER_S)


async def poll_shards(
    client: FrameClient,
    list_shards: Callable[[], Collection[int]],
    get_interval_s: Callable[[], float],
    create_request: Callable[[], ProgressRequest],
    handle_progress: Callable[[int, ShardProgress | None], None],
) -> None:
    """Run until cancelled. `handle_progress` gets None for a shard of which no replica has answered."""
    get_time_s = asyncio.get_running_loop().time

    async def poll_shard(shard: int) -> None:
        while True:
            polled_at_s, request = get_time_s(), create_request()
            try:
                progress = await client.get_progress(shard, request, POLL_TIMEOUT_S)
            except GridtwinError:  # Log nodes of release 0.4.0 refuse the request.
                progress = None
            handle_progress(shard, progress)
            factor = 1 if request.takes_steps and progress is not None else STANDBY_INTERVAL_FACTOR
            await asyncio.sleep(polled_at_s + factor * get_interval_s() - get_time_s())

    await run_for_each_shard(list_shards, poll_shard)
