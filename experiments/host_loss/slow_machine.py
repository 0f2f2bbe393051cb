"""Withholds half of every core in random bursts of a few milliseconds, as a busy hypervisor does. It needs root.

Usage: slow_machine.py START_TIME_S DURATION_S, with a Unix time. See journal/nine-machines.md.
"""

import os
import random
import sys
import time

MEAN_BURST_S = 0.008


def withhold_core(core, end_time_s):
    os.sched_setaffinity(0, {core})
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    generator = random.Random(core)
    while (now_s := time.time()) < end_time_s:
        burst_end_s = now_s + generator.expovariate(1 / MEAN_BURST_S)
        while time.time() < burst_end_s:
            pass
        time.sleep(generator.expovariate(1 / MEAN_BURST_S))


start_time_s, duration_s = map(float, sys.argv[1:])
time.sleep(max(start_time_s - time.time(), 0))
for core in os.sched_getaffinity(0):
    if os.fork() == 0:
        withhold_core(core, start_time_s + duration_s)
        os._exit(0)
