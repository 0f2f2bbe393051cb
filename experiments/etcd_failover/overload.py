"""Measures how two etcd members that are short of CPU recover from a pause while 18 clients keep reading.

The third member is down. The other two share one core with some busy processes.
Usage: python experiments/etcd_failover/overload.py
"""

import asyncio
import contextlib
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import aiohttp
import numpy as np
import psutil

from gridtwin.cluster.initialization import initialize_cluster
from gridtwin.cluster.layout import Layout
from gridtwin.cluster.supervisor import Supervisor
from gridtwin.errors import UnavailableError
from gridtwin.metadata.factory import create_store
from gridtwin.model.assembly import build_system
from gridtwin.simulator.placement import create_sensors
from gridtwin.simulator.synthetic import create_synthetic_grid

CLIENT_COUNT = 18
BUSY_PROCESS_COUNT = 6
DURATION_S = 15.0


async def read_repeatedly(store, success_times_s):
    while True:
        with contextlib.suppress(UnavailableError):
            await store.get("head")
            success_times_s.append(time.monotonic())
        await asyncio.sleep(0.25)


async def measure(supervisor):
    connections = []
    create_connection = aiohttp.TCPConnector._create_connection

    async def record_connection(connector, request, *arguments):
        if request.port != supervisor.config.get_nodes("etcd")[2].public_address.port:
            connections.append(request.port)
        return await create_connection(connector, request, *arguments)

    aiohttp.TCPConnector._create_connection = record_connection
    stores = [create_store(supervisor.config, supervisor.security) for _ in range(CLIENT_COUNT)]
    times_s = []
    tasks = [asyncio.create_task(read_repeatedly(store, times_s)) for store in stores]
    await asyncio.sleep(3)
    supervisor.pause_node("etcd-1")
    await asyncio.sleep(2)
    supervisor.resume_node("etcd-1")
    times_s[:] = [time.monotonic()]
    connections.clear()
    await asyncio.sleep(DURATION_S)
    max_gap_s = np.diff([*times_s, time.monotonic()]).max()
    print(f"read_count={len(times_s) - 1} connection_count={len(connections)} {max_gap_s=:.2f}")
    for task in tasks:
        task.cancel()
    await asyncio.gather(*(store.close() for store in stores))


def main():
    grid = create_synthetic_grid(120, 1)
    system = build_system(grid, create_sensors(grid, 2000, 12, 1), 4)
    core = int(np.random.default_rng().choice(sorted(os.sched_getaffinity(0))))
    with tempfile.TemporaryDirectory() as directory:
        supervisor = Supervisor(initialize_cluster(Path(directory), system, Layout(metadata="etcd")))
        busy_processes = [
            subprocess.Popen([sys.executable, "-c", "while True: pass"]) for _ in range(BUSY_PROCESS_COUNT)
        ]
        try:
            supervisor.start(["etcd-0", "etcd-1", "etcd-2"])
            supervisor.wait_until_ready()
            supervisor.kill_node("etcd-2", restart=False)
            pids = [pid for name, pid in supervisor.get_pids().items() if name.endswith(".server")]
            for pid in pids + [process.pid for process in busy_processes]:
                for thread in psutil.Process(pid).threads():
                    os.sched_setaffinity(thread.id, {core})
            asyncio.run(measure(supervisor))
        finally:
            for process in busy_processes:
                process.kill()
            supervisor.stop()


if __name__ == "__main__":
    main()
