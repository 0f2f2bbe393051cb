"""Run a scenario undisturbed, and again beside each misbehaving client, each time on a new cluster.

    python -m benchmarks.isolation scenarios/normal.toml --clients none,gateway,viewer,operator

A client can be narrowed to some behaviours, as in `viewer:sockets+exports`. The figures are those of the scenario's
own gateways and subscribers. The exit status is 1 if a p99 freshness rises by 25% over that of `none`.
"""

import argparse
import json
import multiprocessing
import subprocess
import sys
import tempfile
from pathlib import Path

from benchmarks.isolation.clients import run_client
from gridtwin.cluster.initialization import initialize_cluster
from gridtwin.cluster.supervisor import Supervisor
from gridtwin.runtime.process import configure_environment
from gridtwin.simulator.deployment import get_cluster_settings, get_layout
from gridtwin.simulator.scenario import load_scenario
from gridtwin.simulator.simulation import load_scenario_system
from gridtwin.verification.overrides import apply_overrides

MAX_FRESHNESS_RATIO = 1.25
START_DELAY_S = 2.0
"""About how long the benchmark lets its gateways connect before the warm-up."""
REPORT_KEYS = ("freshness_p50_ms", "freshness_p99_ms", "max_version_gap_ms", "coverage", "violation_count")


def measure_run(arguments, scenario, specification, directory):
    system = load_scenario_system(scenario, arguments.seed)
    settings = get_cluster_settings(scenario)
    config_path = initialize_cluster(directory / "cluster", system, get_layout(scenario), **settings)
    report_path = directory / "report.json"
    # The flood is no part of the scenario, so reading it back would be reported as invented readings.
    command = [*create_bench_command(arguments), f"--config={config_path}", "--read-back-fraction=0"]
    client = multiprocessing.get_context("spawn").Process(
        target=run_client,
        args=(config_path, specification, scenario.warmup_s + START_DELAY_S, scenario.duration_s),
        daemon=True,
    )
    with Supervisor(config_path) as supervisor:
        supervisor.wait_until_ready()
        options = {"stdout": subprocess.DEVNULL, "stderr": subprocess.PIPE, "text": True}
        with subprocess.Popen([*command, f"--output={report_path}"], **options) as bench:
            lines = []
            for line in bench.stderr:
                lines.append(line)
                if line.startswith("Running:") and specification != "none":
                    client.start()
        if not report_path.exists():
            sys.exit("".join(lines))
        if specification != "none":
            client.join()
            if client.exitcode:
                sys.exit(f"client={specification} failed with exit code {client.exitcode}")
    return json.loads(report_path.read_text())


def create_bench_command(arguments):
    overrides = [f"--set={override}" for override in arguments.set]
    return [sys.executable, "-m", "gridtwin", "bench", str(arguments.scenario), f"--seed={arguments.seed}", *overrides]


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--clients", default="none,gateway,viewer,operator")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    arguments = parser.parse_args()
    configure_environment()
    scenario = apply_overrides(load_scenario(arguments.scenario), arguments.set)
    subprocess.run([*create_bench_command(arguments), "--prepare"], check=True, capture_output=True)
    freshness_ms = {}
    for specification in arguments.clients.split(","):
        with tempfile.TemporaryDirectory() as directory:
            report = measure_run(arguments, scenario, specification, Path(directory))
        print(specification, *(f"{key}={report[key]}" for key in REPORT_KEYS), flush=True)
        for violation in report["violations"][:2]:
            print(f"  {violation[:150]}")
        freshness_ms[specification] = report["freshness_p99_ms"]
    if "none" in freshness_ms:
        ratio = max(freshness_ms.values()) / freshness_ms["none"]
        print(f"worst_freshness_p99_ratio={ratio:.3f}")
        sys.exit(ratio >= MAX_FRESHNESS_RATIO)


if __name__ == "__main__":
    main()
