"""Times `gridtwin model import` of a node-breaker XIIDM file, and pypowsybl's own load of it, in turn.

    python -m benchmarks.measure_import DIRECTORY --substation-count 38000

Each substation has 8 nodes and 13 sensors. The files in DIRECTORY are reused. Each time is that of a new process.
"""

import argparse
import csv
import resource
import shutil
import subprocess
import sys
import time
from pathlib import Path

LOAD_SCRIPT = "import os, sys; sys.modules['pandapower'] = None; import pypowsybl; pypowsybl.network.load(sys.argv[1])"
"""Like the importer's child, it skips pandapower, and the caller skips the runtime's shutdown."""


def write_files(directory, count):
    from tests.model.test_powsybl import create_double_busbar_ring, save_network

    directory.mkdir(parents=True, exist_ok=True)
    save_network(create_double_busbar_ring(count), directory, ".xiidm")
    with (directory / "sensors.csv").open("w") as file:
        file.write("sensor_id,gateway_id,kind,element_id,side,sigma\n")
        for index in range(count):
            points = [("breaker", f"V{index}-Q{number}", "", "") for number in range(10)]
            points += [(kind, f"L{index}", "from", 0.5) for kind in ("p_flow_mw", "q_flow_mvar")]
            points += [("voltage_pu", f"V{index}-B0", "", 0.002)]
            csv.writer(file).writerows((f"s{index}-{row}", f"g{index // 6}", *item) for row, item in enumerate(points))


def time_command(*command):
    """Return the wall time and the CPU time, in seconds."""
    start_s, start_cpu_s = time.monotonic(), sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
    subprocess.run(list(map(str, command)), check=True, stdout=subprocess.DEVNULL)
    return time.monotonic() - start_s, sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - start_cpu_s


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--substation-count", type=int, default=38_000)
    parser.add_argument("--run-count", type=int, default=3)
    options = parser.parse_args()
    model, sensors, output = (options.directory / name for name in ("grid.xiidm", "sensors.csv", "system"))
    if not sensors.exists():
        write_files(options.directory, options.substation_count)
    for _ in range(options.run_count):
        shutil.rmtree(output, ignore_errors=True)
        own = time_command(sys.executable, "-c", f"{LOAD_SCRIPT}; os._exit(0)", model)
        ours = time_command("gridtwin", "model", "import", model, "--sensors", sensors, "--output", output)
        print("wall and CPU s: pypowsybl {:.1f} {:.1f}, import {:.1f} {:.1f}".format(*own, *ours), end="; ")
        print(f"ratio of wall times {ours[0] / own[0]:.2f}", flush=True)


if __name__ == "__main__":
    main()
