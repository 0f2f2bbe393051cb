"""Waits for a benchmark's cluster, and prints where the named nodes spend their time. It needs py-spy."""

import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

import psutil

delay_s, names, directory = float(sys.argv[1]), sys.argv[2:], Path(tempfile.mkdtemp())


def find_nodes():
    children = psutil.Process().parent().children(recursive=True)
    return {name: child for child in children for name in names if child.cmdline()[-1:] == [name]}


while True:
    time.sleep(1)
    try:
        if len(nodes := find_nodes()) == len(names):
            break
    except psutil.Error:
        continue
time.sleep(delay_s)
options = ["py-spy", "record", "--nonblocking", "-r", "40", "-d", "25", "-f", "raw", "-F"]
for profiler in [
    subprocess.Popen([*options, "-p", str(node.pid), "-o", directory / name], stdout=subprocess.DEVNULL)
    for name, node in nodes.items()
]:
    profiler.wait()
totals = {name.split("-")[0]: Counter() for name in names}
for name in names:
    for line in (directory / name).read_text().splitlines():
        stack, count = line.rsplit(" ", 1)
        for function in {frame.split(" ")[0].rsplit(".", 1)[-1] for frame in stack.split(";")}:
            totals[name.split("-")[0]][function] += int(count)
for role, counts in totals.items():
    print(role, *(f"{function}={count}" for function, count in counts.most_common(55)))
