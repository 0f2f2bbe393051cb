"""Leaves the only copy of 5 s of readings on a dead replica for longer than `replace_after_s`, under load.

Usage: python experiments/lose_second_copy.py
"""

import asyncio
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from msgspec.structs import replace

from gridtwin.client.operator import OperatorClient
from gridtwin.cluster.initialization import get_profile_path, initialize_cluster
from gridtwin.cluster.supervisor import Supervisor
from gridtwin.errors import UnavailableError
from gridtwin.simulator.deployment import get_cluster_settings, get_layout
from gridtwin.simulator.scenario import load_scenario
from gridtwin.simulator.simulation import load_scenario_system

SCENARIO_PATH = Path("scenarios/smoke.toml")
GRIDTWIN = [sys.executable, "-m", "gridtwin"]


async def count_readings(config_path, start_us, end_us, timeout_s):
    async with OperatorClient(get_profile_path(config_path, "viewer"), timeout_s=timeout_s) as client:
        try:
            return int((await client.get_checksums(start_us, end_us, end_us - start_us))["count"].sum())
        except UnavailableError as error:
            return f"refused: {error}"


def run_faults(cluster):
    shard_directory = Path(cluster.config.data_directory) / "log-0-0/shard-0"
    cluster.kill_node("log-0-2", restart=False)
    cluster.pause_node("log-0-0")
    image = shutil.copytree(shard_directory, shard_directory.with_name("image"))
    cluster.resume_node("log-0-0")
    start_us = time.time_ns() // 1000
    time.sleep(5)
    interval = (cluster.config_path, start_us, start_us + 2_000_000)
    print("before:", asyncio.run(count_readings(*interval, 10)))
    cluster.processes.stop(["log-0-0", "log-0-1"], 9)
    shutil.rmtree(shard_directory)
    image.rename(shard_directory)
    cluster.processes.start(["log-0-0", "log-0-2"])
    time.sleep(cluster.config.log.replace_after_s + 10)
    print("without the holder:", asyncio.run(count_readings(*interval, 8)), flush=True)
    for command in ("log", "cluster"):
        subprocess.run([*GRIDTWIN, command, "status", cluster.config_path], check=False)
    start_s = time.monotonic()
    cluster.start_node("log-0-1")
    print("with it:", asyncio.run(count_readings(*interval, 60)), f"after {time.monotonic() - start_s:.1f} s")


if __name__ == "__main__":
    scenario = load_scenario(SCENARIO_PATH)
    layout = get_layout(replace(scenario, cluster=replace(scenario.cluster, spare_log_count=1)))
    with tempfile.TemporaryDirectory() as directory:
        system = load_scenario_system(scenario, 1)
        path = initialize_cluster(Path(directory) / "cluster", system, layout, **get_cluster_settings(scenario))
        with Supervisor(path) as supervisor:
            supervisor.wait_until_ready()
            load = subprocess.Popen([*GRIDTWIN, "simulate", SCENARIO_PATH, "--config", path, "--repeat"])
            try:
                time.sleep(10)
                run_faults(supervisor)
            finally:
                load.terminate()
