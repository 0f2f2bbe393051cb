"""Stalls a disk for STALL_S in every STALL_PERIOD_S of a traced run: in turn, that of each log node in STALLED_NODES.

The stalls begin STALL_DELAY_S after a node's first write of readings or results. See run.sh.
WITHOUT_PACING turns the pacing of the third copy off.
With REPORT_BLOCKED_LOOPS, each node appends its main thread's stack to a file whenever that waits for a disk or a lock.
"""

import os
import re
import runpy
import sys
import threading
import time
import traceback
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


def report_blocked_loop(path):
    blocked_count = 0
    while True:
        time.sleep(0.05)
        state = Path(f"/proc/self/task/{os.getpid()}/stat").read_text().rpartition(")")[2].split()[0]
        frame = sys._current_frames()[threading.main_thread().ident]
        is_blocked = state == "D" or (state == "S" and not frame.f_code.co_filename.endswith("runners.py"))
        if (blocked_count := (blocked_count + 1) * is_blocked) == 6:
            with path.open("a") as output:
                print(time.time(), file=output)
                traceback.print_stack(frame, 6, output)


if "REPORT_BLOCKED_LOOPS" in os.environ and re.fullmatch(r"[a-z]+(-\d+)+", sys.orig_argv[-1]):
    output_path = Path(os.environ["TRACE_DIRECTORY"], sys.orig_argv[-1] + ".blocked")
    threading.Thread(target=report_blocked_loop, args=(output_path,), daemon=True).start()
if sys.orig_argv[-1] in (names := os.environ.get("STALLED_NODES", "").split(",")):
    stall_writes(names.index(sys.orig_argv[-1]), len(names))
if "WITHOUT_PACING" in os.environ and sys.orig_argv[-1].startswith("log-"):
    from gridtwin.runtime.process import configure_environment

    configure_environment()
    from gridtwin.log.core import ReplicationCore

    ReplicationCore.can_peers_commit = lambda *_: False
runpy.run_path(str(Path(__file__).parents[3] / "benchmarks/live_path/sitecustomize.py"))
