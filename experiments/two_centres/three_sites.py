"""Runs a scenario on one cluster whose three sites are a given round trip apart, and prints the report's figures.

    python -m experiments.two_centres.three_sites SCENARIO ROUND_TRIP_MS DIRECTORY

Gateways and operators reach every site without delay. With 0 ms the traffic still passes the proxy, so that run is the
cluster of one centre. journal/two-centres.md has the results.
"""

import contextlib
import json
import os
import shutil
import subprocess
import sys
from pathlib import Path

from gridtwin.cluster.host_export import export_host_directory
from gridtwin.runtime.config_file import load_config

HOSTS = "127.0.1.1", "127.0.2.1", "127.0.3.1"
GRIDTWIN = sys.executable, "-m", "gridtwin"
HERE = Path(__file__).parent.absolute()


@contextlib.contextmanager
def run_process(*command, **options):
    process = subprocess.Popen([*map(str, command)], **options)
    try:
        yield process
    finally:
        process.terminate()
        process.wait()


def list_routes(config):
    for node in config.nodes:
        remote = node.host.replace("127.0.", "127.1.")
        yield from (f"{remote}:{port}={node.host}:{port}" for port in node.ports[:2])
        if node.role == "etcd":
            yield f"{node.host}:{node.ports[3]}={node.host.replace('127.0.', '127.2.')}:{node.ports[3]}"


def main(scenario, round_trip_ms, directory):
    grid, report_path = Path(directory, "grid").absolute(), Path(directory, "report.json")
    options = "--hosts", ",".join(HOSTS), "--tls", "--data-directory", grid / "data"
    subprocess.run([*GRIDTWIN, "cluster", "init", grid, "--scenario", scenario, *options], check=True)
    with contextlib.ExitStack() as stack:
        stack.callback(shutil.rmtree, directory)
        routes = list_routes(load_config(grid))
        stack.enter_context(run_process(sys.executable, HERE / "proxy.py", float(round_trip_ms) / 2000, *routes))
        for host in HOSTS:
            export_host_directory(grid, host, exported := grid.with_name(host))
            environment = os.environ | {"SITE_HOST": host, "PYTHONPATH": str(HERE / "site_links")}
            stack.enter_context(run_process(*GRIDTWIN, "node", exported, "--host", host, env=environment))
        while subprocess.run([*GRIDTWIN, "cluster", "status", grid], capture_output=True).returncode:
            pass
        options = "--config", grid, "--output", report_path, "--skip-accuracy", "--skip-compaction"
        subprocess.run([*GRIDTWIN, "bench", scenario, *options], stdout=subprocess.DEVNULL)
        report = json.loads(report_path.read_text())
    names = ("freshness", "acknowledgement", "version_count", "version_gap", "violation_count", "step_count")
    print("RESULT", round_trip_ms, {key: value for key, value in report.items() if any(name in key for name in names)})


if __name__ == "__main__":
    main(*sys.argv[1:])
