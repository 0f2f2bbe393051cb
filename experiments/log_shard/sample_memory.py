"""Runs a command, and prints the resident MiB of each node that it starts, and of their children, every 20 s.

Usage: python sample_memory.py gridtwin bench memory.toml --output REPORT.json
An asterisk marks a new process.
"""

import contextlib
import sys
import time
from collections import defaultdict

import psutil

INTERVAL_S = 20
ROLES = ("log", "worker", "sequencer", "api", "history", "whatif")


def main():
    command, samples, pids = psutil.Popen(sys.argv[1:]), defaultdict(list), {}
    while command.poll() is None:
        for process in command.children(recursive=True):
            with contextlib.suppress(psutil.Error, IndexError):
                if (name := process.cmdline()[-1]).partition("-")[0] in ROLES:
                    size_mib = process.memory_info().rss >> 20
                    child_mib = sum(child.memory_info().rss for child in process.children(recursive=True)) >> 20
                    marker = "*" * (pids.setdefault(name, process.pid) != process.pid)
                    samples[name].append(f"{marker}{size_mib}{f'+{child_mib}' * bool(child_mib)}")
                    pids[name] = process.pid
        time.sleep(INTERVAL_S)
    for name, row in sorted(samples.items()):
        print(name, *row)


if __name__ == "__main__":
    main()
