"""Open bugs that show only at 38,000 buses. Each is in docs/known-issues.md.

A run needs an idle machine with 32 cores, so these tests run only with GRIDTWIN_FULL_SIZE_TESTS=1, and one at a time.
"""

import json
import os
import subprocess
import sys
import tomllib
from pathlib import Path

import pytest

SCENARIO_DIRECTORY = Path(__file__).parents[2] / "scenarios"
CASES = {
    "E23": ("storm", {"freshness_p99_ms": 250, "what_if_p95_s": 3, "server_cores": 12}),
    "S15-S29": ("faults", {"freshness_p99_ms": 250, "max_version_gap_ms": 1000, "history_p95_s": 2}),
    "S14-E24": ("model_changes", {"max_version_gap_ms": 1000, "model_change_max_s": 30, "violation_count": 0}),
    "S16": ("reconnect", {"freshness_p99_ms": 250, "violation_count": 0}),
    "S32": ("what_if_burst", {"freshness_p99_ms": 250, "violation_count": 0}),
    "S20": ("overload", {"max_version_gap_ms": 1000, "violation_count": 0}),
    "S33": ("normal", {"max_version_gap_ms": 1000}),
    "S13-S19": ("soak", {"server_memory_gib": 24, "server_memory_growth_gib_per_min": 0.01}),
}


def add_worker_upgrade(path, output_directory):
    """Return a copy of the scenario in which all workers restart together, as in an upgrade to another release."""
    text = path.read_text()
    for index in range(tomllib.loads(text)["cluster"]["worker_count"]):
        text += f'\n[[node_faults]]\naction = "kill"\nrole = "worker"\nindex = {index}\nstart_s = 10\nduration_s = 0\n'
    (output_path := output_directory / path.name).write_text(text)
    return output_path


@pytest.mark.skipif(os.environ.get("GRIDTWIN_FULL_SIZE_TESTS") != "1", reason="GRIDTWIN_FULL_SIZE_TESTS=1 is not set")
@pytest.mark.xfail(raises=AssertionError, reason="the scenario misses a target")
@pytest.mark.timeout(3 * 3600)
@pytest.mark.parametrize("bug_id", CASES)
def test_a_full_size_scenario_meets_its_targets(tmp_path, bug_id):
    name, limits = CASES[bug_id]
    path = SCENARIO_DIRECTORY / f"{name}.toml"
    if bug_id == "S33":
        path = add_worker_upgrade(path, tmp_path)
    options = ["--skip-compaction", "--read-back-fraction", "0.02", "--output", tmp_path / "report.json"]
    subprocess.run([sys.executable, "-m", "gridtwin", "bench", path, *options], check=False)
    report = json.loads((tmp_path / "report.json").read_text())
    assert {key: report[key] for key, limit in limits.items() if report[key] > limit} == {}
