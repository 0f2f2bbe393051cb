"""Limits a what-if node with a backlog to the CPU that the live path leaves on its machine.

Niceness does not do that: a waking thread of the live path finds no idle core. See journal/what-if-bursts.md.
"""

import asyncio
import math
import os
import threading
import time
from collections.abc import Callable
from typing import NamedTuple

import psutil

MIN_BACKLOG_JOB_COUNT = 8
"""With fewer queued jobs, each runs as fast as it can."""
LIVE_RESERVE_FACTOR = 1.4
"""The live path works in bursts, so it queues unless it has this multiple of its mean number of cores."""
MIN_CORES = 0.5
"""A backlog also ends on a full machine."""
SAMPLE_INTERVAL_S = 0.5
MAX_CREDIT_S = 0.02
MAX_PAUSE_S = 1.0
MAX_DEFERRAL_S = 180.0
"""For how long one backlog on a full machine can hold up continuous N-1."""


class CpuSample(NamedTuple):
    """Running totals in seconds, for the cores that this process may use."""

    time_s: float
    live_s: float
    """At the default priority or above, or withheld by the host."""
    niced_s: float
    """Of other processes."""
    core_count: int


def read_cpu_sample() -> CpuSample:
    cores = os.sched_getaffinity(0)
    times = [item for core, item in enumerate(psutil.cpu_times(percpu=True)) if core in cores]
    live_s = sum(item.user + item.system + item.irq + item.softirq + item.steal for item in times)
    own = os.times()
    niced_s = sum(item.nice for item in times) - own.user
    return CpuSample(time.monotonic(), live_s - own.system, niced_s, len(cores))


def compute_spare_cores(before: CpuSample, after: CpuSample) -> float:
    used_s = LIVE_RESERVE_FACTOR * (after.live_s - before.live_s) + after.niced_s - before.niced_s
    return after.core_count - used_s / (after.time_s - before.time_s)


class JobThrottle:
    def __init__(self, count_queued_jobs: Callable[[], int]) -> None:
        self.cores = math.inf
        """What the node may use; infinite without a backlog."""
        self._count_queued_jobs = count_queued_jobs
        self._backlog_start_s = 0.0
        self._lock = threading.Lock()
        self._updated_s = self._cpu_s = self._credit_s = 0.0

    @property
    def defers_background_work(self) -> bool:
        return self.cores < 1 and time.monotonic() - self._backlog_start_s < MAX_DEFERRAL_S

    async def run(self) -> None:
        before = read_cpu_sample()
        while True:
            await asyncio.sleep(SAMPLE_INTERVAL_S)
            self.record_spare_cores(compute_spare_cores(before, before := read_cpu_sample()))

    def record_spare_cores(self, spare_cores: float) -> None:
        cores = max(spare_cores, MIN_CORES)
        if self._count_queued_jobs() < MIN_BACKLOG_JOB_COUNT:
            self.cores = math.inf
        elif math.isinf(self.cores):
            self._backlog_start_s = self._updated_s = time.monotonic()
            self._cpu_s, self._credit_s, self.cores = time.process_time(), 0.0, cores
        else:  # The nodes of one machine each see what the others leave, and would oscillate with a full step.
            self.cores += (cores - self.cores) / 2

    def wait_for_share(self) -> None:
        """Block a job's thread until the whole process is within `cores` again."""
        if math.isinf(cores := self.cores):
            return
        with self._lock:
            now_s, cpu_s = time.monotonic(), time.process_time()
            credit_s = self._credit_s + cores * (now_s - self._updated_s) - (cpu_s - self._cpu_s)
            credit_s = min(max(credit_s, -MAX_PAUSE_S * cores), MAX_CREDIT_S)
            self._updated_s, self._cpu_s, self._credit_s = now_s, cpu_s, credit_s
        if credit_s < 0:
            time.sleep(-credit_s / cores)
