"""Measures one API node's delivery at full size, from the commit's notification to each client's iterator.

The node has half of the storm's clients, which share two processes. From the repository root:
PYTHONPATH=. python experiments/measure_delivery.py
"""

import asyncio
import gc
import multiprocessing
import tempfile
import time
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
import uvloop

from experiments.measure_api import AREA_COUNT, create_parts
from gridtwin.client.operator import OperatorClient
from gridtwin.cluster.initialization import get_profile_path, initialize_cluster
from gridtwin.cluster.layout import Layout
from gridtwin.log.head.manifest import Part
from gridtwin.runtime.process import retain_freed_memory
from tests.api.harness import ApiCluster, create_system

DURATION_S = 8
VERSION_INTERVAL_S = 0.05


async def run_clients(profile, indices):
    """Return the delays by version, and the CPU time of each version."""
    delays_ms = defaultdict(list)

    async def follow_areas(index):
        areas = None if index < 3 else range(6 * index, 6 * index + 10)
        async with OperatorClient(profile) as client, client.subscribe(areas) as updates:
            async for update in updates:
                delays_ms[update.version].append(time.time() * 1e3 - update.as_of_us / 1e3)

    tasks = [asyncio.create_task(follow_areas(index)) for index in indices]
    await asyncio.sleep(2)
    delays_ms.clear()
    start_cpu_s = time.process_time()
    await asyncio.sleep(DURATION_S)
    cpu_ms = 1e3 * (time.process_time() - start_cpu_s) / len(delays_ms)
    for task in tasks:
        task.cancel()
    await asyncio.wait(tasks)
    return delays_ms, cpu_ms


def run_client_process(profile, indices):
    return uvloop.run(run_clients(profile, indices))


async def run_node(directory):
    system = create_system(38_000, AREA_COUNT)
    config_path = initialize_cluster(directory / "cluster", system, Layout(api_count=1))
    keyframe_part, delta_part = create_parts(system)
    loop, profile, cpu_times_s = asyncio.get_running_loop(), get_profile_path(config_path, "viewer"), []
    async with ApiCluster(config_path, directory) as cluster:
        with ProcessPoolExecutor(2, multiprocessing.get_context("spawn")) as executor:
            jobs = [loop.run_in_executor(executor, run_client_process, profile, range(i, 45, 2)) for i in range(2)]
            clients, reader = asyncio.gather(*jobs), cluster.services[0].reader
            gc.freeze()
            while not clients.done():
                await cluster.commit(delta_part if cpu_times_s else keyframe_part)
                blob = cluster.manifest.parts[0].blob
                reader._cache[blob] = (
                    Part(delta_part.areas, [] if cpu_times_s else keyframe_part.keyframes),
                    0,
                )  # Pushed.
                start_cpu_s = time.process_time()
                await asyncio.wait([clients], timeout=VERSION_INTERVAL_S)
                cpu_times_s.append(time.process_time() - start_cpu_s)
    (first, first_cpu_ms), (second, second_cpu_ms) = clients.result()
    rows = np.array([row for version in first if len(row := first[version] + second.get(version, [])) == 45])
    print(f"median version, ms: mean client {np.median(rows.mean(1)):.1f}, last client {np.median(rows.max(1)):.1f}")
    print(f"CPU ms a version: node {1e3 * np.mean(cpu_times_s[-100:]):.1f}, clients {first_cpu_ms + second_cpu_ms:.1f}")


if __name__ == "__main__":
    retain_freed_memory()
    with tempfile.TemporaryDirectory() as name:
        uvloop.run(run_node(Path(name)))
