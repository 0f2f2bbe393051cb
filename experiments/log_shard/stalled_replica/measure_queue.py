"""Measures acknowledgements and a version's syncs on an emulated disk with one queue, without gateways or workers.

One shard of the storm and a result shard share the disk. Run it from the repository's root, with PYTHONPATH=.
Usage: measure_queue.py DISK_INDEX [--without-pacing | --without-pauses]
"""

import asyncio
import os
import random
import sys
import tempfile
import threading
import time
from pathlib import Path

import numpy as np

from gridtwin.log import write_pacing
from gridtwin.log.core import ReplicationCore
from gridtwin.log.entries import StreamKind
from tests.log.harness import LogCluster

DURATION_S = 16
ENTRY_INTERVAL_S, ENTRY_BYTES, PART_BYTES = 0.02, 450_000, 200_000
REQUEST_S = 0.0003
DISKS = {
    "200 MB/s": lambda _: 200e6,
    "90 MB/s": lambda _: 90e6,
    "78 MB/s": lambda _: 78e6,
    "110 MB/s, and 55 for 1 s in 4": lambda time_s: 55e6 if time_s % 4 < 1 else 110e6,
    "110 MB/s, and 5 for 0.2 s in 4": lambda time_s: 5e6 if time_s % 4 < 0.2 else 110e6,
}


def emulate_disk(get_bytes_per_s, counts):
    lock, free_s, write = threading.Lock(), 0.0, os.pwrite

    def write_late(descriptor, data, offset):
        """The data, the inode and the flush are three requests in series."""
        nonlocal free_s
        counts.append(len(data))
        for size in (len(data), 4096, 0):
            with lock:
                free_s = max(free_s, time.monotonic())
                for start in range(0, size, 65536):
                    free_s += min(size - start, 65536) / get_bytes_per_s(free_s)
                end_s = free_s + REQUEST_S
            time.sleep(max(end_s - time.monotonic(), 0))
        return write(descriptor, data, offset)

    os.pwrite = write_late


async def measure_cluster(cluster):
    acknowledgements_s, versions_s, end_s = [], [], time.monotonic() + DURATION_S

    async def append_entry(size):
        start_s = time.monotonic()
        await cluster.append("a0", bytes(size), kind=StreamKind.LIVE)
        acknowledgements_s.append(time.monotonic() - start_s)

    async def store_version():
        start_s = time.monotonic()
        for size, tag in ((PART_BYTES, 0), (10_000, 1)):
            await cluster.blobs.put(bytes(size), tag=tag)
        versions_s.append(time.monotonic() - start_s)

    generator = random.Random(0)
    async with asyncio.TaskGroup() as tasks:
        for index, due_s in enumerate(np.arange(time.monotonic(), end_s, ENTRY_INTERVAL_S)):
            await asyncio.sleep(due_s - time.monotonic())
            tasks.create_task(append_entry(int(ENTRY_BYTES * generator.uniform(0.5, 1.5))))
            if index % 8 == 0:
                tasks.create_task(store_version())
    return [(1e3 * np.percentile(items, (50, 90, 99))).round() for items in (acknowledgements_s, versions_s)]


async def main():
    name, get_bytes_per_s = list(DISKS.items())[int(sys.argv[1])]
    if "--without-pacing" in sys.argv:
        ReplicationCore.can_peers_commit = lambda *_: False
    if "--without-pauses" in sys.argv:
        write_pacing.MAX_PAUSE_S = 0.0
    emulate_disk(get_bytes_per_s, counts := [])
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        async with LogCluster(Path(directory), result_shard_count=1) as cluster:
            for replica_name in cluster.delivered:
                cluster[replica_name]._publisher.listeners[:] = [lambda _: None]
            await cluster.append("a0", b"first")
            acknowledgements, versions = await measure_cluster(cluster)
    print(f"{name}, {sys.argv[2:]}: {acknowledgements=} {versions=} MB={sum(counts) / 1e6:.0f}", flush=True)


if __name__ == "__main__":
    asyncio.run(main())
