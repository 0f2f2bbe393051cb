"""Measures history queries on a running cluster: python experiments/measure_history.py PROFILE [DURATION_S] [RATE].

Queries are open loop, for (T, K) pairs that were not asked before, and one in ten is for the whole grid. T lies
between the first version with readings and K's as-of time. The console's breaker events are polled every 3 s.
"""

import asyncio
import json
import random
import sys
import time
from collections import defaultdict

import numpy as np

from gridtwin.client.operator import OperatorClient
from gridtwin.model.times import parse_time

EVENT_INTERVAL_S = 3
EVENT_WINDOW_US = 600 * 10**6
AREAS_PER_QUERY = 10


async def has_readings(client, version):
    return bool((await client.get_update([0], version=version)).get_state(0).buses["label"].any())


async def find_version_range(client):
    """Wait for traffic, and return the first and last version that have readings, to within 20 versions."""
    while True:
        versions = range(1, (await client.get_status()).version, 20)
        if found := [version for version in versions if await has_readings(client, version)]:
            return found[0], None if found[-1] == versions[-1] else found[-1]
        await asyncio.sleep(2)


async def measure_queries(profile, duration_s, rate):
    durations_s = defaultdict(list)
    async with OperatorClient(profile, timeout_s=60) as client:
        area_count = (await client.get_model()).area_count
        first_version, last_version = await find_version_range(client)
        start_us = parse_time((await client.get_version(first_version)).as_of)

        async def time_query(name, delay_s):
            await asyncio.sleep(delay_s)
            version = random.randint(first_version + 1, last_version or (await client.get_status()).version)
            as_of_us = parse_time((await client.get_version(version)).as_of)
            areas = None if name == "whole_grid" else random.sample(range(area_count), min(AREAS_PER_QUERY, area_count))
            started_s = time.monotonic()
            if name == "events":
                await client.list_breaker_events(as_of_us - EVENT_WINDOW_US, known_at=last_version, limit=500)
            else:
                await client.export_past_state(random.randrange(start_us, as_of_us), version, areas)
                durations_s["all_states"].append(time.monotonic() - started_s)
            durations_s[name].append(time.monotonic() - started_s)

        names = ["whole_grid" if number % 10 == 5 else "areas" for number in range(int(duration_s * rate))]
        await asyncio.gather(
            *(time_query(name, 1 + number / rate) for number, name in enumerate(names)),
            *(time_query("events", 1 + delay_s) for delay_s in range(0, int(duration_s), EVENT_INTERVAL_S)),
        )
    for name, values in durations_s.items():
        p50, p95, maximum = np.percentile(values, [50, 95, 100]).round(2).tolist()
        print(json.dumps({"query": name, "count": len(values), "p50_s": p50, "p95_s": p95, "max_s": maximum}))


if __name__ == "__main__":
    arguments = [float(argument) for argument in sys.argv[2:]]
    asyncio.run(measure_queries(sys.argv[1], *arguments, *(30.0, 1.0)[len(arguments) :]))
