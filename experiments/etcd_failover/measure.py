"""Measures EtcdStore's latency, and the longest gap between writes when etcd's leader is killed or paused.

Usage: python experiments/etcd_failover/measure.py [--without-hedging]
"""

import asyncio
import contextlib
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

from gridtwin.cluster.initialization import initialize_cluster
from gridtwin.cluster.layout import Layout
from gridtwin.cluster.supervisor import Supervisor
from gridtwin.errors import UnavailableError
from gridtwin.metadata import etcd
from gridtwin.metadata.factory import create_store
from gridtwin.model.assembly import build_system
from gridtwin.simulator.placement import create_sensors
from gridtwin.simulator.synthetic import create_synthetic_grid


async def write_repeatedly(store, duration_s):
    """Return the gaps between successful writes, in ms."""
    times_s = [time.monotonic()]
    revision = None
    while times_s[-1] < times_s[0] + duration_s:
        with contextlib.suppress(UnavailableError):
            if revision is None:
                entry = await store.get("head")
                revision = entry.revision if entry else 0
            expected_revision, revision = revision, None
            if revision := await store.compare_and_swap("head", expected_revision, bytes(200)):
                times_s.append(time.monotonic())
    return np.diff(times_s) * 1000


async def find_leader(store):
    for index in range(3):
        status = await store.post(index, "maintenance/status", {})
        if status["leader"] == status["header"]["member_id"]:
            return f"etcd-{index}"


async def measure(supervisor):
    store = create_store(supervisor.config, supervisor.security)
    print("write p50 and p99, ms:", np.percentile(await write_repeatedly(store, 3), [50, 99]).round(1))
    for inject_fault in (supervisor.kill_node, supervisor.pause_node):
        gaps_ms = []
        for _ in range(5):
            leader = await find_leader(store)
            writer = asyncio.create_task(write_repeatedly(store, 1.2))
            await asyncio.sleep(0.2)
            await asyncio.to_thread(inject_fault, leader)
            gaps_ms.append(round((await writer).max()))
            supervisor.resume_node(leader)
            await asyncio.to_thread(supervisor.wait_until_ready)
            await asyncio.sleep(0.7)
        print(inject_fault.__name__, "gaps, ms:", sorted(gaps_ms))
    await store.close()


def main():
    if "--without-hedging" in sys.argv:
        etcd.HEDGE_DELAY_S = 1.0
    grid = create_synthetic_grid(120, 1)
    system = build_system(grid, create_sensors(grid, 2000, 12, 1), 4)
    with tempfile.TemporaryDirectory() as directory:
        supervisor = Supervisor(initialize_cluster(Path(directory), system, Layout(metadata="etcd")))
        try:
            supervisor.start(["etcd-0", "etcd-1", "etcd-2"])
            supervisor.wait_until_ready()
            asyncio.run(measure(supervisor))
        finally:
            supervisor.stop()


if __name__ == "__main__":
    main()
