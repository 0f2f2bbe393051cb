"""A gateway whose sensors changed after the backup keeps working, and loses nothing that it reports."""

import asyncio
import shutil

import pytest

from gridtwin.client.gateway import GatewayClient
from gridtwin.client.operator import OperatorClient
from gridtwin.cluster.initialization import get_profile_path, initialize_cluster
from gridtwin.cluster.layout import Layout
from gridtwin.cluster.supervisor import Supervisor
from gridtwin.errors import NotFoundError
from gridtwin.model.sensors import SensorKind
from gridtwin.model.times import get_system_time_us
from gridtwin.runtime.config import EstimationConfig
from gridtwin.runtime.profile import load_gateway_profiles
from gridtwin.verification.model_edits import EditedModel
from tests.polling import TIMEOUT_S
from tests.rollout.support import run_command, save_model, wait_until

LAYOUT = Layout(1, 0, worker_count=1, sequencer_count=1, api_count=1, history_count=0, whatif_count=0)


async def require_command(*arguments):
    status, output = await run_command(*arguments)
    assert status == 0, output


async def test_a_gateway_with_a_later_sensor_table_delivers_its_readings(small_system, tmp_path):
    estimation, sensors = EstimationConfig(version_interval_ms=200.0), small_system.sensors
    config_path = initialize_cluster(tmp_path / "cluster", small_system, LAYOUT, estimation=estimation)
    row = int((sensors.kind == SensorKind.VOLTAGE_PU).argmax())
    gateway_id, sensor_id = sensors.gateway_id[sensors.gateway_index[row]].decode(), sensors.id[row].decode()
    profile = load_gateway_profiles(get_profile_path(config_path, "gateways"))[gateway_id]
    start_us, gaps = get_system_time_us(), []

    async def add_sensors(*sensor_ids, kind=SensorKind.VOLTAGE_PU):
        model, bus_id = EditedModel(small_system.grid, sensors), small_system.grid.buses.id[sensors.element_index[row]]
        for added_id in sensor_ids:
            model = model.add_sensor(added_id, gateway_id, kind, bus_id, 0.01)
        await require_command(
            "model", "apply", config_path, "--model", save_model(model, tmp_path / f"{sensor_ids[0]}-{kind}")
        )

    async def read_values(sensor_id):
        async with OperatorClient(get_profile_path(config_path, "viewer"), timeout_s=TIMEOUT_S) as client:
            readings = await client.read_readings(start_us, get_system_time_us(), sensor_id=sensor_id)
        return readings["value"].tolist()

    gateway = GatewayClient.from_profile(
        gateway_id, profile, spool_directory=tmp_path / "spool", on_gap=lambda: gaps.append(get_system_time_us())
    )
    try:
        with Supervisor(config_path) as supervisor:
            await asyncio.to_thread(supervisor.wait_until_ready)
            await require_command("backup", config_path, tmp_path / "backup")
            await add_sensors("added", kind=SensorKind.ANGLE_DEG)  # Only its correction is repeated.
            await add_sensors("added")
            await gateway.__aenter__()
        gateway.report(sensor_id, 1.0)
        gateway.report("added", 1.25)
        shutil.rmtree(config_path.parent)
        await require_command("restore", tmp_path / "backup", config_path.parent)
        with Supervisor(config_path) as supervisor:
            await asyncio.to_thread(supervisor.wait_until_ready)
            await gateway.wait_until_connected(TIMEOUT_S)
            assert await wait_until(lambda: read_values(sensor_id)) == [1.0]
            changed_at_us = get_system_time_us()
            await add_sensors("other", "added")
            await gateway.drain(TIMEOUT_S)
            gateway.report("other", 1.5)
            await gateway.drain(TIMEOUT_S)
            assert [await read_values(name) for name in ("added", "other")] == [[1.25], [1.5]]
            assert gaps[-1] > changed_at_us
    finally:
        await gateway.close()


async def test_a_gateway_that_was_added_after_the_backup_is_refused_until_the_change_is_repeated(
    small_system, tmp_path
):
    """M6. It loses nothing meanwhile."""
    estimation = EstimationConfig(version_interval_ms=200.0)
    config_path = initialize_cluster(tmp_path / "cluster", small_system, LAYOUT, estimation=estimation)
    model = EditedModel(small_system.grid, small_system.sensors)
    model = model.add_sensor("v-added", "added", SensorKind.VOLTAGE_PU, small_system.grid.buses.id[0], 0.01)
    change, start_us = (
        ("model", "apply", config_path, "--model", save_model(model, tmp_path / "model")),
        get_system_time_us(),
    )
    with Supervisor(config_path) as supervisor:
        await asyncio.to_thread(supervisor.wait_until_ready)
        await require_command("backup", config_path, tmp_path / "backup")
        await require_command(*change)
        profile = load_gateway_profiles(get_profile_path(config_path, "gateways"))["added"]
        gateway = await GatewayClient.from_profile("added", profile, spool_directory=tmp_path / "spool").__aenter__()
    try:
        gateway.report("v-added", 1.25)
        shutil.rmtree(config_path.parent)
        await require_command("restore", tmp_path / "backup", config_path.parent)
        with Supervisor(config_path) as supervisor:
            await asyncio.to_thread(supervisor.wait_until_ready)
            with pytest.raises(NotFoundError, match="not in the model"):
                await gateway.drain(TIMEOUT_S)
            await require_command(*change)
            await wait_until(lambda: asyncio.sleep(0, gateway.is_connected))
            await gateway.drain(TIMEOUT_S)
            async with OperatorClient(get_profile_path(config_path, "viewer"), timeout_s=TIMEOUT_S) as client:
                readings = await client.read_readings(start_us, get_system_time_us(), sensor_id="v-added")
            assert readings["value"].tolist() == [1.25]
    finally:
        await gateway.close()
