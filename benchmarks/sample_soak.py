"""Prints the memory of a running benchmark's processes and the size of its directories, as JSON lines.

    python benchmarks/sample_soak.py BENCH_PID DATA_DIRECTORY > samples.jsonl

The report has only sums for each sixth of a run. These samples show which process or directory grows.
"""

import argparse
import collections
import contextlib
import json
import os
import re
import time
from pathlib import Path

import psutil

INTERVAL_S = 15.0
MIB = 2**20


def get_process_name(process: psutil.Process) -> str:
    command = " ".join(process.cmdline())
    if match := re.search(r"--part=(\w+) --index=(\d+)", command):
        return f"bench-{match[1]}-{match[2]}"
    if match := re.search(r"\b((?:log|worker|sequencer|api|history|whatif|etcd)-[\w-]*\d)\b", command):
        return match[1]
    match = re.search(r"\bgridtwin\.([\w.]+)", command)
    return f"{get_process_name(parent)}/{match[1] if match else process.name()}" if (parent := process.parent()) else ""


def sample_processes(bench: psutil.Process) -> list[tuple[str, int, int, int, float, int]]:
    """Return each descendant's name, PID, resident and private MiB, CPU seconds and open file count."""
    rows = []
    for process in bench.children(recursive=True):
        with contextlib.suppress(psutil.Error):
            memory, cpu_s = process.memory_info(), round(sum(process.cpu_times()[:2]), 1)
            resident_mib, private_mib = memory.rss // MIB, (memory.rss - memory.shared) // MIB
            rows.append((get_process_name(process), process.pid, resident_mib, private_mib, cpu_s, process.num_fds()))
    return rows


def sample_directories(root: Path) -> dict[str, tuple[float, int]]:
    """Return the MiB and the file count of each directory, with digits removed from all but the nodes' names."""
    sizes, counts = collections.Counter[str](), collections.Counter[str]()
    for parent, _, names in os.walk(root):
        parts = Path(parent).relative_to(root).parts[1:]
        for name in names:
            key = "/".join((*parts[:3], *(re.sub(r"[\da-f]{4,}|\d+", "", part) for part in (*parts[3:], name))))
            with contextlib.suppress(OSError):
                sizes[key] += os.stat(os.path.join(parent, name)).st_blocks * 512
                counts[key] += 1
    return {key: (round(size / MIB, 2), counts[key]) for key, size in sizes.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("pid", type=int)
    parser.add_argument("directory", type=Path)
    arguments = parser.parse_args()
    bench = psutil.Process(arguments.pid)
    with contextlib.suppress(psutil.NoSuchProcess):
        while True:
            sample = {"time_s": round(time.time()), "processes": sample_processes(bench)}
            print(json.dumps(sample | {"directories": sample_directories(arguments.directory)}), flush=True)
            time.sleep(INTERVAL_S)


if __name__ == "__main__":
    main()
