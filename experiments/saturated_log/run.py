"""Runs a benchmark whose three replicas share one core with a busy process, once the gateways have connected.

Usage, as root: python experiments/saturated_log/run.py CORE gridtwin bench experiments/saturated_log/scenario.toml
"""

import contextlib
import os
import subprocess
import sys
import time

import psutil

CONNECTION_TIME_S = 15.0


def pin_log_nodes(pid, core):
    for child in psutil.Process(pid).children(recursive=True):
        with contextlib.suppress(psutil.Error, OSError, IndexError):
            if child.cmdline()[-1].startswith("log-"):
                for thread in child.threads():
                    os.sched_setaffinity(thread.id, {core})


def main():
    core, busy_process = int(sys.argv[1]), None
    with subprocess.Popen(sys.argv[2:], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as bench:
        try:
            for line in bench.stdout:
                print(line, end="", flush=True)
                if line.startswith("Running"):
                    time.sleep(CONNECTION_TIME_S)
                    pin_log_nodes(bench.pid, core)
                    busy_process = subprocess.Popen([sys.executable, "-c", "while True: pass"])
                    os.sched_setaffinity(busy_process.pid, {core})
        finally:
            if busy_process is not None:
                busy_process.kill()


if __name__ == "__main__":
    main()
