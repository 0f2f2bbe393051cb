"""Stalls a disk for STALL_S in every STALL_PERIOD_S of a traced run: in turn, that of each log node in STALLED_NODES.

The stalls begin STALL_DELAY_S after a node's first write of readings or results. See run.sh.
"""

import os
import runpy
import sys
import time
from pathlib import Path

STALL_S = float(os.environ.get("STALL_S", 2))
PERIOD_S = float(os.environ.get("STALL_PERIOD_S", 5))
DELAY_S = float(os.environ.get("STALL_DELAY_S", 5))
MIN_FIRST_WRITE_BYTES = 32 << 10


def stall_writes(turn_index, turn_count):
    start_s, write, sync = None, os.pwrite, os.fsync

    def wait_for_disk():
        if start_s is not None and time.time() > start_s and time.time() // PERIOD_S % turn_count == turn_index:
            time.sleep(max(STALL_S - time.time() % PERIOD_S, 0))

    def write_late(descriptor, data, offset):
        nonlocal start_s
        if start_s is None and len(data) >= MIN_FIRST_WRITE_BYTES:
            start_s = time.time() + DELAY_S
        wait_for_disk()
        return write(descriptor, data, offset)

    def sync_late(descriptor):
        wait_for_disk()
        sync(descriptor)

    os.pwrite, os.fsync = write_late, sync_late


if sys.orig_argv[-1] in (names := os.environ.get("STALLED_NODES", "").split(",")):
    stall_writes(names.index(sys.orig_argv[-1]), len(names))
runpy.run_path(str(Path(__file__).parents[3] / "benchmarks/live_path/sitecustomize.py"))
