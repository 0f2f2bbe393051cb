"""Measures EtcdStore's latency, and the longest gap between writes when etcd's leader is killed, paused or cut off.

Usage, as root: python experiments/etcd_failover/measure.py [--without-hedging]
"""

import asyncio
import contextlib
import itertools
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
from gridtwin.runtime.config_file import load_config
from gridtwin.simulator.placement import create_sensors
from gridtwin.simulator.synthetic import create_synthetic_grid
from gridtwin.verification import network_faults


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
    for index in itertools.cycle(range(3)):
        with contextlib.suppress(UnavailableError):
            status = await store.post(index, "maintenance/status", {})
            if status.get("leader") == status["header"]["member_id"]:
                return f"etcd-{index}"


@contextlib.contextmanager
def inject_fault(supervisor, name, action):
    if action in network_faults.DIRECTIONS:
        with network_faults.cut_off_node(supervisor.config, supervisor.config.get_node(name), action):
            yield
    else:
        (supervisor.kill_node if action == "kill" else supervisor.pause_node)(name)
        yield
        supervisor.resume_node(name)


async def measure(supervisor):
    store = create_store(supervisor.config, supervisor.security)
    print("write p50 and p99, ms:", np.percentile(await write_repeatedly(store, 3), [50, 99]).round(1))
    for action in ("kill", "pause", *network_faults.DIRECTIONS):
        gaps_ms = []
        for _ in range(6):
            leader = await find_leader(store)
            writer = asyncio.create_task(write_repeatedly(store, 1.5))
            await asyncio.sleep(0.2)
            with contextlib.ExitStack() as stack:
                await asyncio.to_thread(stack.enter_context, inject_fault(supervisor, leader, action))
                gaps_ms.append(round((await writer).max()))
            await asyncio.to_thread(supervisor.wait_until_ready)
            await asyncio.sleep(3 if action in network_faults.DIRECTIONS else 0.7)
        print(action, "gaps, ms:", sorted(gaps_ms), flush=True)
    await store.close()


def main():
    if "--without-hedging" in sys.argv:
        etcd.HEDGE_DELAY_S = 1.0
    grid = create_synthetic_grid(120, 1)
    system = build_system(grid, create_sensors(grid, 2000, 12, 1), 4)
    with tempfile.TemporaryDirectory() as directory:
        network_faults.create_namespace()
        config_path = initialize_cluster(Path(directory), system, Layout(metadata="etcd"))
        config = load_config(config_path)
        prefixes = {node.name: network_faults.get_command_prefix(config, node) for node in config.nodes}
        supervisor = Supervisor(config_path, command_prefixes=prefixes)
        try:
            supervisor.start(["etcd-0", "etcd-1", "etcd-2"])
            supervisor.wait_until_ready()
            asyncio.run(measure(supervisor))
        finally:
            supervisor.stop()


if __name__ == "__main__":
    main()
