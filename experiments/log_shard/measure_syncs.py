"""Prints the device's requests, the latency and the CPU time of one synchronous append, for several kinds of file.

Usage: python measure_syncs.py DIRECTORY DEVICE (such as vda). The disk must otherwise be idle.
"""

import mmap
import os
import sys
import time
from pathlib import Path

import numpy as np

WRITE_COUNT = 100
WRITE_BYTES = 440 << 10
INTERVAL_S = 0.02


def read_device_counters(device):
    """Return the writes, the written bytes and the flushes. Each flush also counts as a write."""
    fields = Path(f"/sys/block/{device}/stat").read_text().split()
    return np.array([int(fields[4]), 512 * int(fields[6]), int(fields[15])])


def measure_variant(path, device, variant):
    buffer = mmap.mmap(-1, WRITE_BYTES)
    buffer.write(os.urandom(WRITE_BYTES))
    flags = os.O_DIRECT * (variant != "buffered") | os.O_DSYNC * (variant != "unsynced")
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | flags)
    if variant == "allocated":
        os.posix_fallocate(descriptor, 0, WRITE_COUNT * WRITE_BYTES)
    if variant == "prewritten":
        for index in range(WRITE_COUNT):
            os.pwrite(descriptor, buffer, index * WRITE_BYTES)
    os.fsync(descriptor)
    before, latencies_s, cpu_s = read_device_counters(device), [], 0.0
    for index in range(WRITE_COUNT):
        time.sleep(INTERVAL_S)
        start_s, start_cpu_s = time.perf_counter(), time.thread_time()
        os.pwrite(descriptor, buffer, index * WRITE_BYTES)
        cpu_s += time.thread_time() - start_cpu_s
        latencies_s.append(time.perf_counter() - start_s)
    writes, size, flushes = (read_device_counters(device) - before) / WRITE_COUNT
    os.close(descriptor)
    path.unlink()
    print(
        f"{variant:10} {writes - flushes:.1f} writes, {flushes:.1f} flushes, {size - WRITE_BYTES:.0f} more bytes, "
        f"p50 and p95 {np.percentile(latencies_s, [50, 95]).round(4) * 1e3} ms, "
        f"{1e6 * cpu_s / WRITE_COUNT:.0f} µs of CPU"
    )


if __name__ == "__main__":
    for name in 2 * ("growing", "allocated", "prewritten", "buffered", "unsynced"):
        measure_variant(Path(sys.argv[1]) / "syncs", sys.argv[2], name)
