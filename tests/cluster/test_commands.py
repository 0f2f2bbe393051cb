"""The administrator's commands, run as processes against a real cluster."""

import contextlib
import json
import re
import signal
import subprocess
import sys
import urllib.error
import urllib.request
from pathlib import Path

import psutil
import pytest

from gridtwin.cluster.initialization import initialize_cluster
from gridtwin.cluster.layout import choose_layout
from gridtwin.model.storage import save_system
from gridtwin.runtime.config_file import load_config
from gridtwin.runtime.launcher import bind_to_parent
from gridtwin.runtime.profile import load_gateway_profiles, load_profile
from tests.polling import has_exited, wait_until

GRIDTWIN = [sys.executable, "-m", "gridtwin"]


def run_command(*arguments, expected_status=0):
    result = subprocess.run([*GRIDTWIN, *map(str, arguments)], capture_output=True, text=True, timeout=800)
    assert result.returncode == expected_status, result.stdout + result.stderr
    return result.stdout + result.stderr


@contextlib.contextmanager
def start_command(*arguments, until):
    """Yield the process and the first line of its output that contains `until`."""
    command = bind_to_parent([*GRIDTWIN, *map(str, arguments)])
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as process:
        try:
            lines = []
            while not lines or until not in lines[-1]:
                lines.append(process.stdout.readline())
                assert lines[-1], "".join(lines)
            yield process, lines[-1]
        finally:
            process.kill()


def fetch_url(url, credential=None, ssl_context=None):
    request = urllib.request.Request(url, headers={"Authorization": f"Bearer {credential}"} if credential else {})
    opener = urllib.request.build_opener(
        urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=ssl_context)
    )
    try:
        with opener.open(request, timeout=60) as response:
            return response.status, response.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()


def wait_for_processes(config_path):
    """Return each node's process status, once all are healthy."""

    def fetch_if_healthy():
        result = subprocess.run([*GRIDTWIN, "cluster", "status", config_path, "--json"], capture_output=True)
        return result.returncode == 0 and json.loads(result.stdout)["nodes"]

    return {node["name"]: node["process"] for node in wait_until(fetch_if_healthy, 300)}


def test_life_cycle_with_tls(small_system, tmp_path):
    directory = tmp_path / "cluster"
    save_system(small_system, tmp_path / "model")
    options = ["--model", tmp_path / "model", "--areas", 4, "--tls", "--sequencers", 1, "--api-nodes", 1]
    run_command("cluster", "init", directory, *options)
    assert "is not empty" in run_command("cluster", "init", directory, *options, expected_status=1)
    assert len(load_gateway_profiles(directory / "clients" / "gateways.toml")) == len(small_system.sensors.gateway_id)
    try:
        run_command("cluster", "up", directory, "--detach")
        assert "already running" in run_command("cluster", "up", directory, expected_status=1)
        initial = wait_for_processes(directory)

        run_command("credentials", "issue", directory, "ada", "--role", "viewer", "--output", tmp_path / "ada.toml")
        profile = load_profile(tmp_path / "ada.toml")
        url, ssl_context = profile.get_url(profile.addresses[0]), profile.get_ssl_context(profile.addresses[0])
        assert fetch_url(f"{url}/v1/model", profile.credential, ssl_context)[0] == 200
        run_command("credentials", "revoke", directory, "ada")
        wait_until(lambda: fetch_url(f"{url}/v1/model", profile.credential, ssl_context)[0] == 401)
        assert re.search(r"revoked +ada", run_command("credentials", "list", directory))
        assert "no person" in run_command("credentials", "revoke", directory, "adda", expected_status=1)

        psutil.Process(initial["worker-0"]["pid"]).kill()
        run_command("cluster", "restart", directory, "log-0-1", "metadata-0")
        final = wait_for_processes(directory)
        restarted_names = {name for name in final if final[name]["instance_id"] != initial[name]["instance_id"]}
        assert restarted_names == {"worker-0", "log-0-1", "metadata-0"}
        processes = [psutil.Process(status["pid"]) for status in final.values()]
    finally:
        run_command("cluster", "down", directory)
    assert all(map(has_exited, processes))
    assert "unreachable" in run_command("cluster", "status", directory, expected_status=1)
    output = run_command("cluster", "restart", directory, "log-0-1", "--timeout-s", "1", expected_status=1)
    assert "until these nodes are healthy: log-0-0, log-0-2" in output
    assert all(profile.credential not in path.read_text() for path in directory.glob("data/*.log"))


def test_log_node_is_drained_to_an_added_spare(small_system, tmp_path):
    config_path = initialize_cluster(tmp_path, small_system, choose_layout(120, 2))
    try:
        run_command("cluster", "up", config_path, "--detach")
        assert "has no spare" in run_command("log", "drain", config_path, "log-0-1", expected_status=1)
        run_command("log", "add", config_path, "spare-0")
        with start_command("node", config_path, "spare-0", until=""):
            wait_for_processes(config_path)
            assert "log-0-1 is drained" in run_command("log", "drain", config_path, "log-0-1", "--timeout-s", 300)
            assert re.search(r"spare-0 +0 +\d+ +serving", run_command("log", "status", config_path))
            instance_id = wait_for_processes(config_path)["spare-0"]["instance_id"]
            run_command("cluster", "restart", config_path, "spare-0", "--timeout-s", 120)
            assert wait_for_processes(config_path)["spare-0"]["instance_id"] != instance_id
            assert "no longer marked" in run_command("log", "drain", config_path, "log-0-1", "--cancel")
    finally:
        run_command("cluster", "down", config_path)


def test_killed_supervisor_leaves_no_process_even_if_one_is_paused(small_system, tmp_path):
    config_path = initialize_cluster(tmp_path, small_system, choose_layout(120, 2))
    with start_command("node", config_path, until="is ready") as (supervisor, _):
        children = psutil.Process(supervisor.pid).children(recursive=True)
        assert len(children) >= len(load_config(config_path).nodes)
        children[0].suspend()
    wait_until(lambda: all(map(has_exited, children)))


def test_node_that_cannot_start_fails_the_command_with_its_cause(small_system, tmp_path):
    config_path = initialize_cluster(tmp_path, small_system, choose_layout(120, 2))
    (tmp_path / "data" / "metadata-0" / "metadata.sqlite").write_bytes(b"corrupt" * 1000)
    last_line = run_command("cluster", "up", config_path, expected_status=1).splitlines()[-1]
    assert re.match(r"error: node metadata-0 keeps failing: .*metadata\.sqlite cannot be opened", last_line)


@pytest.mark.parametrize("options", [(), ("--protocol", "iec104")])
def test_demo_serves_labelled_versions_and_cleans_up_after_an_interrupt(options):
    with start_command("demo", "--buses", 200, *options, until="Console: ") as (demo, line):
        url, credential = line.split()[1].split("/#token=")
        profile_path = Path(demo.stdout.readline().split()[-1])
        assert fetch_url(f"{url}/openapi.json")[0] == 200
        assert fetch_url(f"{url}/v1/state")[0] == 401

        def has_observed_voltage():
            status, body = fetch_url(f"{url}/v1/state", credential)
            return status == 200 and any(bus["voltage_pu"]["label"] == "observed" for bus in json.loads(body)["buses"])

        wait_until(has_observed_voltage)
        children = psutil.Process(demo.pid).children(recursive=True)
        demo.send_signal(signal.SIGINT)
        assert demo.wait() == 0
    wait_until(lambda: all(map(has_exited, children)))
    assert not profile_path.exists()


def test_monitoring_port(running_cluster):
    clients_directory = running_cluster.config_path.parent / "clients"
    viewer = load_profile(clients_directory / "viewer.toml")
    gateway = next(iter(load_gateway_profiles(clients_directory / "gateways.toml").values()))
    metrics = ""
    for group in json.loads(run_command("cluster", "targets", running_cluster.config_path)):
        url = f"http://{group['targets'][0]}"
        assert fetch_url(f"{url}/health")[0] == fetch_url(f"{url}/ready")[0] == 200
        assert fetch_url(f"{url}/metrics")[0] == 401
        assert fetch_url(f"{url}/metrics", gateway.credential)[0] == 403
        metrics += fetch_url(f"{url}/metrics", viewer.credential)[1]
    alert_rules = (Path(__file__).parents[2] / "deploy" / "prometheus" / "alerts.yml").read_text()
    for name in re.findall(r"gridtwin_\w+", alert_rules):
        assert f"# TYPE {re.sub('_(bucket|count)$', '', name)} " in metrics


@pytest.mark.parametrize("offset_s", [3600, -3600])
def test_node_with_a_wrong_clock_follows_the_others(running_cluster, offset_s):
    running_cluster.restart_node("sequencer-0", clock_offset_s=offset_s)
    for name, status in wait_for_processes(running_cluster.config_path).items():
        expected_error_s = offset_s if name == "sequencer-0" else 0
        assert status["clock_error_ms"] / 1000 == pytest.approx(expected_error_s, abs=5)
    running_cluster.restart_node("sequencer-0")
    running_cluster.wait_until_ready()
