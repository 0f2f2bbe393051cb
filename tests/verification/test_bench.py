"""`gridtwin bench` and `gridtwin verify` on a real cluster. Speed is not asserted."""

import json
import os
import re
import signal
import subprocess
import sys
from pathlib import Path

import psutil
import pytest

from tests.polling import wait_until

DIRECTORY = Path(__file__).parent
SMOKE_PATH = DIRECTORY.parents[1] / "scenarios" / "smoke.toml"
REQUIRED_KEYS = {
    *("freshness_p99_ms", "breaker_freshness_p99_ms", "worst_area_freshness_p95_ms", "max_version_gap_ms"),
    *("server_cores", "compaction_cores", "server_memory_gib", "error_ratio", "coverage", "three_sigma_fraction"),
    *("wrong_breaker_max_s", "backlog_readings_per_s", "what_if_p95_s", "history_p95_s", "stored_bytes_per_reading"),
    *("bus_count", "sensor_count", "gateway_count", "area_count", "client_count", "offered_readings_per_s"),
    *("wrong_energization_max_s", "false_value_max_s", "false_value_fraction"),
    *("acknowledged_readings_per_s", "version_count", "node_fault_count", "violation_count", "checked_promises"),
}
# Each bug must be found by its own check, not through a side effect of another bug.
PLANTED_BUG_EVIDENCE = (
    "P1 .*acknowledged readings",
    "P2 .*(returned twice|is_conflict)",
    "P3 .*gateway index 0 got no acknowledgement",
    "P4 .*energized=",
    "P5 .*is observed without a good reading",
    "P6 .*returned version=",
    "P7 .*an HTTP poll showed .* as current",
    "P8 .*contains a late reading .* sent after it",
    "P9 .*shows an older report",
    "P10 .*ran on a state that differs",
    "P11 .*(mismatch|disagree)",
)


def get_command(*arguments):
    return [sys.executable, "-m", "gridtwin", *map(str, arguments)]


def run_command(*arguments, environment=None):
    return subprocess.run(get_command(*arguments), capture_output=True, text=True, env=environment, timeout=850)


def find_processes(directory):
    processes = psutil.process_iter(["cmdline"])
    return [process for process in processes if any(str(directory) in word for word in process.info["cmdline"] or ())]


def test_smoke_scenario_keeps_the_promises_and_its_record_can_be_checked_again(tmp_path):
    data_directory, record, output = tmp_path / "data", tmp_path / "record", tmp_path / "report.json"
    data_directory.mkdir()
    result = run_command(
        "bench", SMOKE_PATH, "--output", output, "--record", record, "--data-directory", data_directory
    )
    assert result.returncode == 0, result.stdout + result.stderr
    report = json.loads(output.read_text())
    assert REQUIRED_KEYS - set(report) == set()
    assert not any(isinstance(value, dict) for value in report.values())
    assert {"P1", "P2", "P3", "P4", "P5", "P6", "P7", "P9", "P11"} <= set(report["checked_promises"])
    assert (report["violation_count"], report["client_count"], report["backlog_readings_per_s"]) == (0, 3, None)
    assert report["read_back_reading_count"] > 0
    assert not list(data_directory.iterdir())
    assert not find_processes(data_directory)
    assert max(path.stat().st_size for path in record.glob("*.json")) < 50_000

    for arguments in (("verify", record), ("bench", SMOKE_PATH, "--merge", record)):
        assert run_command(*arguments, "--output", output).returncode == 0
        repeated = json.loads(output.read_text())
        assert {key: repeated[key] for key in REQUIRED_KEYS} == {key: report[key] for key in REQUIRED_KEYS}
    assert run_command("verify", record, "--strict").returncode == bool(report["missed_targets"])
    assert "not seed=2" in run_command("bench", SMOKE_PATH, "--merge", record, "--seed", 2).stderr
    (record / "gateways-0.record").unlink()
    assert "part=gateways has 0 summaries" in run_command("verify", record, "--skip-accuracy").stderr


def test_each_planted_bug_violates_its_promise(tmp_path):
    python_path = [str(DIRECTORY / "planted_bugs"), *filter(None, [os.environ.get("PYTHONPATH")])]
    output, environment = tmp_path / "report.json", {**os.environ, "PYTHONPATH": os.pathsep.join(python_path)}
    options = ("--output", output, "--data-directory", tmp_path, "--skip-accuracy", "--skip-compaction")
    result = run_command("bench", SMOKE_PATH, *options, environment=environment)
    assert output.exists(), result.stderr
    assert result.returncode == 1
    report = json.loads(output.read_text())
    for evidence in PLANTED_BUG_EVIDENCE:
        assert any(re.match(evidence, violation) for violation in report["violations"]), (evidence, result.stdout)
    assert (report["error_ratio"], report["coverage"], report["stored_bytes_per_reading"]) == (None, None, None)


def test_interrupted_run_leaves_no_process_and_no_data(tmp_path):
    with subprocess.Popen(get_command("bench", SMOKE_PATH, "--data-directory", tmp_path)) as process:
        try:
            wait_until(lambda: list(tmp_path.glob("*/output/prober-0.log")), timeout_s=800)
        finally:
            process.send_signal(signal.SIGTERM)
    assert not list(tmp_path.iterdir())
    wait_until(lambda: not find_processes(tmp_path))


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (("bench", "absent.toml"), "absent.toml is unreadable: No such file"),
        (("bench", SMOKE_PATH, "--output", "/absent/report.json"), "--output=/absent/report.json"),
        (("bench", SMOKE_PATH, "--part", "clients"), "needs --config"),
        (("verify", DIRECTORY), "has no *.record files"),
    ],
)
def test_invalid_arguments_are_named(arguments, message):
    result = run_command(*arguments)
    assert result.returncode == 1
    assert message in result.stderr
