"""Profiles the nodes of a benchmark that is starting on this machine. Needs py-spy.

Usage: profile_nodes.py OUTPUT_DIRECTORY NODE...
Writes `processes.txt`, with every node's CPU time and disk traffic, and `NODE.txt`, with its busiest functions.
"""

import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

import psutil

START_DELAY_S = 20
DURATION_S = 20


def find_processes():
    """Return the nodes and their children, by name."""
    processes = {}
    for process in psutil.process_iter(["cmdline"]):
        name = (process.info["cmdline"] or [""])[-1]
        if name.partition("-")[0] in ("log", "worker", "sequencer", "api", "etcd", "history", "whatif"):
            processes[name] = process
            processes |= {f"{name}+{index}": child for index, child in enumerate(process.children(recursive=True))}
    return dict(sorted(processes.items()))


def read_usage(process):
    try:
        times, traffic = process.cpu_times(), process.io_counters()
    except psutil.Error:
        return [0, 0, 0, 0]
    return [100 * times.user, 100 * times.system, traffic.write_bytes / 1e6, traffic.read_bytes / 1e6]


def summarize_stacks(path):
    """Return the share of samples of each innermost function, with its caller."""
    counts = Counter()
    for line in path.read_text().splitlines():
        stack, _, count = line.rpartition(" ")
        frames = [frame.replace(" (", "@").split(".py")[0] for frame in stack.split(";")]
        caller = frames[-2].partition("@")[0] if len(frames) > 1 else ""
        counts[f"{frames[-1].replace('gridtwin/', '')}<{caller}"] += int(count)
    shares = (f"{100 * count / counts.total():.1f} {name}" for name, count in counts.most_common(60))
    return "\n".join([f"{path.stem}: {counts.total()} samples", *shares])


def main():
    directory, names = Path(sys.argv[1]), sys.argv[2:]
    while not any("--part=gateways" in (item.info["cmdline"] or ()) for item in psutil.process_iter(["cmdline"])):
        time.sleep(1)
    time.sleep(START_DELAY_S)
    processes = find_processes()
    command = ["py-spy", "record", "--nonblocking", "--format=raw", "--function", f"--duration={DURATION_S}"]
    profilers = [
        subprocess.Popen([*command, f"--pid={processes[name].pid}", f"--output={directory / name}.stacks"])
        for name in names
    ]
    before = {name: read_usage(process) for name, process in processes.items()}
    time.sleep(DURATION_S)
    lines = ["process, user and system % of a core, MB/s written and read"]
    for name, process in processes.items():
        rates = [(end - start) / DURATION_S for start, end in zip(before[name], read_usage(process), strict=True)]
        if rates[0] >= 1:
            lines.append(" ".join([name, *(f"{rate:.0f}" for rate in rates)]))
    (directory / "processes.txt").write_text("\n".join(lines))
    for name, profiler in zip(names, profilers, strict=True):
        profiler.wait()
        (directory / f"{name}.txt").write_text(summarize_stacks(directory / f"{name}.stacks"))


if __name__ == "__main__":
    main()
