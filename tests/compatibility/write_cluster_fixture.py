"""Writes a cluster directory, without secrets, as an archive that later versions must open.

    python -m tests.compatibility.write_cluster_fixture tests/compatibility/cluster-VERSION.tar.xz

Of `secrets/` it has only PUBLIC_FILE_NAMES. Add an archive for each release that changes a stored format, and never
rewrite one. The cluster's clocks start in 2020, so that the stored times are in the past wherever the test runs.
"""

import asyncio
import json
import os
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

from gridtwin.client.gateway import GatewayClient, get_system_time_us
from gridtwin.client.operator import OperatorClient
from gridtwin.cluster.initialization import get_profile_path, initialize_cluster
from gridtwin.cluster.layout import Layout
from gridtwin.cluster.supervisor import Supervisor
from gridtwin.model.assembly import build_system
from gridtwin.model.sensors import SensorKind
from gridtwin.model.times import parse_time
from gridtwin.runtime.config import EstimationConfig
from gridtwin.runtime.launcher import get_module_command
from gridtwin.runtime.process import CLOCK_OFFSET_VARIABLE
from gridtwin.runtime.profile import load_gateway_profiles
from gridtwin.simulator.placement import create_sensors
from gridtwin.simulator.synthetic import create_synthetic_grid
from tests.estimation.support import create_case
from tests.polling import TIMEOUT_S

LAYOUT = Layout(
    shard_count=1, result_shard_count=1, worker_count=1, sequencer_count=1, api_count=1, history_count=1, whatif_count=0
)
START_TIME_US = parse_time("2020-01-01T00:00:00Z")
STEP_COUNT = 5
COMPACTED_STEP_COUNT = 3
"""The later steps stay in raw segments, as packed entries."""
PUBLIC_FILE_NAMES = ["secrets/ca.pem", "secrets/credentials.registry"]
"""The authority's certificate without its key, and the hashes of credentials that no longer exist."""


async def read_stored_readings(client, readings):
    """Return (time, sensor index, value) of all that is stored from the first to the last of `readings`."""
    stored = set()
    for gateway_id in (await client.get_model()).gateway_ids:
        rows = await client.read_readings(readings[0][0], readings[-1][0] + 1, gateway_id=gateway_id)
        assert not rows["quality"].any()
        stored.update(rows[["event_time_us", "sensor_index", "value"]].tolist())
    return stored


async def record_cluster(config_path, system, clock):
    """Send readings. Return them with the positions that the clients repeated, and the responses to reproduce."""
    profiles = load_gateway_profiles(get_profile_path(config_path, "gateways"))
    gateways = [
        GatewayClient.from_profile(gateway_id, profiles[gateway_id], spool_directory=None, clock=clock)
        for gateway_id in map(bytes.decode, system.sensors.gateway_id)
    ]
    for gateway in gateways:
        await gateway.__aenter__()
    values = [create_case(system, step).value.astype("float32").tolist() for step in range(STEP_COUNT)]
    readings = []
    for step, step_values in enumerate(values, 1):
        time_us = clock()
        for index, value in enumerate(step_values):
            is_breaker = system.sensors.kind[index] == SensorKind.BREAKER
            reported_value = {1: "open", 2: "closed"}[value] if is_breaker else value
            gateway = gateways[system.sensors.gateway_index[index]]
            gateway.report(system.sensors.id[index].decode(), reported_value, time_us)
            readings.append([time_us, index, value])
        await asyncio.gather(*(gateway.drain(TIMEOUT_S) for gateway in gateways))
        await asyncio.sleep(0.5)
        if step == COMPACTED_STEP_COUNT:
            command = get_module_command("gridtwin", "log", "compact", config_path)
            await asyncio.to_thread(subprocess.run, command, check=True)
    async with OperatorClient(get_profile_path(config_path, "viewer"), timeout_s=TIMEOUT_S) as client:
        version = (await client.get_status()).version
        info, state = await client.get_version(version), await client.get_state(version=version)
        past_time_us = readings[len(readings) // 2][0]
        past_state = json.loads(await client.export_past_state(past_time_us, version))
        repetitions = await read_stored_readings(client, readings) - set(map(tuple, readings))
    for gateway in gateways:
        await gateway.close()
    assert all(system.sensors.kind[index] == SensorKind.BREAKER for _, index, _ in repetitions)
    for answer in (state, past_state):
        assert all(bus["voltage_pu"]["value"] for bus in answer["buses"])
    return {
        "readings": sorted([*readings, *map(list, repetitions)], key=lambda reading: reading[0]),
        "committed_at": info.committed_at,
        "state": state,
        "past_state": past_state,
    }


def write_fixture(archive_path, directory):
    grid = create_synthetic_grid(120, seed=1)
    system = build_system(grid, create_sensors(grid, 2000, 12, seed=1), 4)
    config_path = initialize_cluster(directory, system, LAYOUT, estimation=EstimationConfig(version_interval_ms=200.0))
    offset_s = (START_TIME_US - get_system_time_us()) // 10**6
    os.environ[CLOCK_OFFSET_VARIABLE] = str(offset_s)
    with Supervisor(config_path) as supervisor:
        supervisor.wait_until_ready()
        expected = asyncio.run(record_cluster(config_path, system, lambda: get_system_time_us() + offset_s * 10**6))
    (directory / "expected.json").write_text(json.dumps(expected))
    names = ["cluster.toml", "expected.json", "model", *PUBLIC_FILE_NAMES]
    names += [f"data/{node.name}" for node in supervisor.nodes]
    with tarfile.open(archive_path, "x:xz") as archive:
        for name in names:
            if (directory / name).exists():
                archive.add(directory / name, name, filter=remove_owner)


def remove_owner(member):
    return member.replace(uid=0, gid=0, uname="", gname="", mtime=START_TIME_US // 10**6, deep=False)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        write_fixture(sys.argv[1], Path(temporary_directory))
