"""Waiting until a time has passed, on the clock or in a cluster's versions."""

import asyncio

from gridtwin.model.sensors import MAX_READING_AGE_US
from gridtwin.model.times import get_system_time_us
from tests.polling import TIMEOUT_S


async def wait_until_time(time_us):
    while (remaining_us := time_us - get_system_time_us()) >= 0:
        await asyncio.sleep(remaining_us / 1e6)


async def wait_until_expired(client, time_us):
    """Return once a reading with the event time `time_us` is too old for the newest version."""
    await wait_until_time(time_us + MAX_READING_AGE_US)
    async with asyncio.timeout(TIMEOUT_S):
        while (await client.get_update()).as_of_us <= time_us + MAX_READING_AGE_US:
            await asyncio.sleep(0.1)
