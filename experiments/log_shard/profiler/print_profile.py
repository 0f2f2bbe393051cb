"""Starts and stops the profiler of `sitecustomize.py`, and prints thousandths of a core by function and by line.

Usage: print_profile.py PROFILE_DIRECTORY [--wait-for BENCH_LOG] [--delay-s 20] [--duration-s 25] [--count 30]
With --duration-s 0 it only prints. The processes of one kind are added up.
"""

import argparse
import time
from collections import Counter, defaultdict
from pathlib import Path


def classify_process(path, stacks):
    role = path.name.partition(".")[0]
    if not role.startswith("log"):
        return role
    total = sum(count for _, count in stacks)
    if sum(count for stack, count in stacks if "_commit_forever" in stack) > 0.3 * total:
        return "writers"
    return "followers" if any("FrameService" in stack for stack, _ in stacks) else "results"


def print_profile(directory, line_count):
    groups = defaultdict(lambda: ([], Counter(), Counter()))
    for path in sorted(directory.glob("*.stacks")):
        header, *lines = path.read_text().splitlines()
        main_cores, process_cores = map(float, header.split())
        stacks = [(line.rpartition(" ")[0], int(line.rpartition(" ")[2])) for line in lines]
        cores, own, cumulative = groups[classify_process(path, stacks)]
        cores.append(f"{main_cores:.2f}/{process_cores:.2f}")
        scale = 1000 * main_cores / max(sum(count for _, count in stacks), 1)
        for stack, count in stacks:
            frames = stack.split(";")
            own[frames[0].rpartition(".")[2].replace(" ", "@")] += scale * count
            cumulative.update(
                dict.fromkeys({frame.split()[0].rpartition(".")[2] for frame in frames if frame}, scale * count)
            )
    for name, (cores, own, cumulative) in groups.items():
        inner = [item for item in cumulative.most_common() if item[1] < 0.9 * own.total()]
        print(f"{name}, main thread/process:", *cores)
        print(" functions:", *(f"{function}={value:.0f}" for function, value in inner[:line_count]))
        print(" lines:", *(f"{line}={value:.0f}" for line, value in own.most_common(line_count // 2)))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--wait-for", type=Path, help="The delay starts when this log says that the benchmark runs.")
    parser.add_argument("--delay-s", type=float, default=20)
    parser.add_argument("--duration-s", type=float, default=25)
    parser.add_argument("--count", type=int, default=30)
    arguments = parser.parse_args()
    if arguments.duration_s:
        while arguments.wait_for and not (arguments.wait_for.exists() and "Running" in arguments.wait_for.read_text()):
            time.sleep(1)
        time.sleep(arguments.delay_s)
        (arguments.directory / "enabled").touch()
        time.sleep(arguments.duration_s)
        (arguments.directory / "enabled").unlink()
        time.sleep(1.5)
    print_profile(arguments.directory, arguments.count)


if __name__ == "__main__":
    main()
