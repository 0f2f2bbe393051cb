"""The order in which a machine's CPU and disk serve the work of a cluster. No step needs a privilege.

1. Acknowledgements and versions keep the default priority.
2. `Priority.INTERACTIVE` is for work that a person waits for: what-ifs, history and rendered answers.
3. `Priority.BACKGROUND` is for work that nobody waits for, such as compaction.

Niceness divides a core's time, but Linux still regards that core as busy, and queues live threads behind each other
on the remaining cores. Only the idle scheduling policy avoids that (journal/priorities.md).
"""

import contextlib
import enum
import functools
import os
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import ParamSpec, TypeVar

SAMPLE_INTERVAL_S = 1.0
MIN_SPARE_CORES = 0.5
"""With less, a thread with the idle policy could starve, and interactive work relies on its niceness instead."""
MAX_IDLE_THREAD_COUNT = 8

Parameters = ParamSpec("Parameters")
Result = TypeVar("Result")


class Priority(enum.IntEnum):
    """Each value is a niceness."""

    INTERACTIVE = 6
    """A fifth of a busy core. A niceness of 15 would leave 3%, in which no history query is answered."""
    BACKGROUND = 19


def set_priority(priority: Priority) -> None:
    """Lower the priority of the calling thread and of all that it starts. Repeating the call changes nothing."""
    import psutil

    os.nice(max(priority - os.nice(0), 0))
    is_background = priority is Priority.BACKGROUND
    if is_background:
        _set_idle_policy()
    with contextlib.suppress(AttributeError, psutil.Error, OSError):
        psutil.Process().ionice(*((psutil.IOPRIO_CLASS_IDLE,) if is_background else (psutil.IOPRIO_CLASS_BE, 7)))


def run_on_spare_cpu(
    function: Callable[Parameters, Result], *args: Parameters.args, **kwargs: Parameters.kwargs
) -> Result:
    """Call `function` in a thread with the idle policy or, while the live path fills the machine, in this thread.

    A thread cannot leave that policy without a privilege, hence the second thread. It can lose the CPU while it holds
    the GIL, so a process that serves the live path must not call this.
    """
    if has_idle_policy() or not _get_monitor().has_spare_cpu:
        return function(*args, **kwargs)
    return _get_idle_executor().submit(function, *args, **kwargs).result()


def has_idle_policy() -> bool:
    """Return whether the calling thread runs only on cores that no other thread needs."""
    return hasattr(os, "SCHED_IDLE") and os.sched_getscheduler(0) == os.SCHED_IDLE


def _set_idle_policy() -> None:
    with contextlib.suppress(AttributeError, OSError):
        os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))


def read_spare_cpu_s(statistics_path: Path = Path("/proc/stat")) -> float:
    """Return the time that this thread's cores have spent idle or on niced threads, or 0 if that is unknown."""
    with contextlib.suppress(AttributeError, OSError):
        names = {f"cpu{index}" for index in os.sched_getaffinity(0)}
        rows = (line.split() for line in statistics_path.read_text().splitlines())
        # The columns after the name are user, nice, system, idle and iowait.
        tick_count = sum(int(row[2]) + int(row[4]) + int(row[5]) for row in rows if row[0] in names)
        return tick_count / os.sysconf("SC_CLK_TCK")
    return 0.0


class _SpareCpuMonitor:
    def __init__(self) -> None:
        self.has_spare_cpu = False
        """During the last SAMPLE_INTERVAL_S."""
        threading.Thread(target=self._take_samples, name="spare-cpu", daemon=True).start()

    def _take_samples(self) -> None:
        time_s, spare_s = time.monotonic(), read_spare_cpu_s()
        while True:
            time.sleep(SAMPLE_INTERVAL_S)
            previous_time_s, previous_spare_s = time_s, spare_s
            time_s, spare_s = time.monotonic(), read_spare_cpu_s()
            self.has_spare_cpu = spare_s - previous_spare_s >= MIN_SPARE_CORES * (time_s - previous_time_s)


@functools.cache
def _get_monitor() -> _SpareCpuMonitor:
    return _SpareCpuMonitor()


@functools.cache
def _get_idle_executor() -> ThreadPoolExecutor:
    return ThreadPoolExecutor(MAX_IDLE_THREAD_COUNT, "idle", _set_idle_policy)
