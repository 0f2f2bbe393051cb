"""A gateway of a real cluster outlives every replica that its profile names."""

import asyncio

from msgspec.structs import replace

from gridtwin.client.gateway import GatewayClient
from gridtwin.cluster.control import fetch_statuses
from gridtwin.cluster.initialization import get_profile_path, initialize_cluster
from gridtwin.cluster.layout import Layout
from gridtwin.cluster.supervisor import Supervisor
from gridtwin.model.sensors import SensorKind
from gridtwin.runtime.config_file import validate_config
from gridtwin.runtime.profile import load_gateway_profiles, load_profile
from tests.cluster.test_commands import run_command

TIMEOUT_S = 120


async def test_a_gateway_reconnects_after_two_drains_a_crash_and_its_own_reboot(small_system, tmp_path):
    config_path = initialize_cluster(tmp_path / "grid", small_system, Layout(shard_count=1, spare_count=2))
    sensors = small_system.sensors
    sensor = int((sensors.kind == SensorKind.VOLTAGE_PU).argmax())
    gateway_id = sensors.gateway_id[sensors.gateway_index[sensor]].decode()
    profile = load_gateway_profiles(get_profile_path(config_path, "gateways"))[gateway_id]

    async def store_reading(client):
        client.report(sensors.id[sensor].decode(), 1.0)
        await client.drain(TIMEOUT_S)

    supervisor = Supervisor(config_path)
    names = [node.name for node in supervisor.config.nodes if node.role in ("log", "metadata")]
    replicas = [node.name for node in supervisor.config.nodes if node.shard == 0]
    try:
        supervisor.start(names)
        supervisor.wait_until_ready(800, names)
        async with GatewayClient.from_profile(gateway_id, profile, spool_directory=tmp_path / "spool") as client:
            for name in replicas[:2]:
                await asyncio.to_thread(run_command, "log", "drain", config_path, name)
                supervisor.stop_node(name)
            listed_names = {status.name for status in await fetch_statuses(supervisor.config)}
            assert listed_names == {node.name for node in supervisor.config.nodes} - set(replicas[:2])
            arguments = ("cluster", "restart", config_path, replicas[2], "--timeout-s", TIMEOUT_S)
            await asyncio.to_thread(run_command, *arguments)
            validate_config(replace(supervisor.config, nodes=tuple(map(supervisor.config.get_node, listed_names))))
            supervisor.kill_node(replicas[2], restart=False)
            await store_reading(client)
        async with GatewayClient.from_profile(gateway_id, profile, spool_directory=tmp_path / "spool") as client:
            await store_reading(client)
        run_command("credentials", "issue", config_path, gateway_id, "--role=gateway", f"--output={tmp_path}/new.toml")
        assert len(set(load_profile(tmp_path / "new.toml").addresses) - set(profile.addresses)) == 2
    finally:
        supervisor.stop()
