"""Measures how much two busy processes delay short tasks, for several priorities of theirs. Run it on four cores."""

import ctypes
import multiprocessing
import os
import random
import struct
import time

import numpy as np

DURATION_S = 3
SCHED_SETATTR = 314
"""The system call's number on x86-64."""
TASK_DURATIONS_S = [0.0005] * 4 + [0.005] * 2
SETTINGS = {
    "absent": None,
    "niceness 0": (os.SCHED_OTHER, 0, 0),
    "niceness 6": (os.SCHED_OTHER, 6, 0),
    "niceness 15": (os.SCHED_OTHER, 15, 0),
    "batch, niceness 19": (os.SCHED_BATCH, 19, 0),
    "batch, niceness 19, slice of 10 ms": (os.SCHED_BATCH, 19, 10**7),
    "idle": (os.SCHED_IDLE, 0, 0),
}


def compute_until(end_s, policy, niceness, slice_ns):
    attributes = struct.pack("IIQiIQQQ", 48, policy, 0, niceness, 0, slice_ns, 0, 0)
    assert ctypes.CDLL(None).syscall(SCHED_SETATTR, 0, attributes, 0) == 0
    while time.monotonic() < end_s:
        pass
    return time.process_time()


def measure_delays(end_s, task_s):
    delays_ms = []
    while (start_s := time.monotonic()) < end_s:
        time.sleep(pause_s := random.uniform(0, 4 * task_s))
        start_cpu_s = time.thread_time()
        while time.thread_time() - start_cpu_s < task_s:
            pass
        delays_ms.append(1e3 * (time.monotonic() - start_s - pause_s - task_s))
    return delays_ms


if __name__ == "__main__":
    for name, setting in SETTINGS.items():
        with multiprocessing.Pool(8) as pool:
            end_s = time.monotonic() + DURATION_S
            busy = [pool.apply_async(compute_until, (end_s, *setting)) for _ in range(2 if setting else 0)]
            delays_ms = pool.starmap(measure_delays, [(end_s, task_s) for task_s in TASK_DURATIONS_S], 1)
            groups = np.concatenate(delays_ms[:4]), np.concatenate(delays_ms[4:])
            figures = [f"mean {group.mean():.2f}, p99 {np.percentile(group, 99):.1f} ms" for group in groups]
            print(name, *figures, f"{sum(item.get() for item in busy) / DURATION_S:.2f} cores", sep="; ")
