"""Samples the main thread of each log node, scanner and gateway process by its CPU time.

An external sampler also counts the time for which a thread waits for a core, which misleads on a busy machine.
Usage: PYTHONPATH=this_directory PROFILE_DIRECTORY=output gridtwin bench ...
It samples while the file `output/enabled` exists. `print_profile.py` creates that file and prints the result.
The time of a C function counts for the line that called it, or for the next Python function that starts.
"""

import collections
import ctypes
import os
import signal
import sys
import threading
import time
from pathlib import Path

CLOCK_THREAD_CPUTIME_ID, SIGEV_THREAD_ID, INTERVAL_NS = 3, 4, 1_000_000


def get_role():
    command = " ".join(sys.orig_argv)
    if " simulate " in command or "--part=gateways" in command:
        return "gateways"
    if "history.scanner" in command:
        return "scanner"
    return sys.orig_argv[-1] if sys.orig_argv[-1].startswith("log-") else None


def format_frame(code, offset):
    line = next((line for start, end, line in code.co_lines() if start <= offset < end), 0)
    return f"{code.co_qualname} {Path(code.co_filename).stem}:{line}"


def start_profiler(directory, role):
    stacks, library, timer = collections.Counter(), ctypes.CDLL(None), ctypes.c_void_p()
    clock = time.pthread_getcpuclockid(threading.get_ident())

    def record_stack(_, frame):
        stack = []
        while frame is not None:
            stack.append((frame.f_code, frame.f_lasti))
            frame = frame.f_back
        stacks[tuple(stack)] += 1

    def set_timer(interval_ns):
        library.timer_settime(timer, 0, (ctypes.c_long * 4)(0, interval_ns, 0, interval_ns), None)
        return time.monotonic(), time.clock_gettime(clock), time.process_time()

    def run_profiler():
        while not (directory / "enabled").exists():
            time.sleep(0.5)
        before = set_timer(INTERVAL_NS)
        while (directory / "enabled").exists():
            time.sleep(0.5)
        elapsed_s, main_s, process_s = (end - start for start, end in zip(before, set_timer(0), strict=True))
        lines = [f"{main_s / elapsed_s} {process_s / elapsed_s}"]
        lines += [f"{';'.join(format_frame(*item) for item in stack)} {count}" for stack, count in list(stacks.items())]
        (directory / f"{role}.{os.getpid()}.stacks").write_text("\n".join(lines))

    signal.signal(signal.SIGPROF, record_stack)
    signal.siginterrupt(signal.SIGPROF, False)
    event = (ctypes.c_int * 16)(0, 0, signal.SIGPROF, SIGEV_THREAD_ID, threading.get_native_id())
    library.timer_create(CLOCK_THREAD_CPUTIME_ID, event, ctypes.byref(timer))
    threading.Thread(target=run_profiler, daemon=True).start()


if "PROFILE_DIRECTORY" in os.environ and get_role():
    start_profiler(Path(os.environ["PROFILE_DIRECTORY"]), get_role())
