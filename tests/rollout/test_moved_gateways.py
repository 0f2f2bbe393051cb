"""A gateway that a model change moves to another area keeps its overrides, and can still revise the past."""

import asyncio
import json
from types import SimpleNamespace
from unittest.mock import AsyncMock

import numpy as np
import pytest

from gridtwin.cli import model_changes
from gridtwin.client.operator import OperatorClient
from gridtwin.cluster.initialization import get_profile_path, initialize_cluster
from gridtwin.cluster.layout import Layout
from gridtwin.cluster.supervisor import Supervisor
from gridtwin.errors import InvalidInputError
from gridtwin.model.sensors import MAX_READING_AGE_US, SensorKind
from gridtwin.model.system import get_gateway_areas
from gridtwin.model.times import format_time, get_system_time_us, parse_time
from gridtwin.runtime.config import EstimationConfig
from gridtwin.verification.model_edits import EditedModel
from tests.polling import TIMEOUT_S
from tests.rollout.support import SteadyField, run_command, save_model, wait_until


def list_sensor_rows(system, gateway_index, kind):
    return np.flatnonzero((system.sensors.gateway_index == gateway_index) & (system.sensors.kind == kind))


def create_tied_model(system, gateway_index, area):
    """Return a model in which very short lines tie the gateway to all other gateways of `area`."""
    model, sensors = EditedModel(system.grid, system.sensors), system.sensors
    others = np.setdiff1d(np.flatnonzero(get_gateway_areas(system) == area), gateway_index)
    own_bus, *buses = (
        int(system.grid.buses.id[sensors.element_index[list_sensor_rows(system, index, SensorKind.VOLTAGE_PU)[0]]])
        for index in (gateway_index, *others)
    )
    assert len(buses) > 1
    for number, bus_id in enumerate(buses[:2]):
        model = model.add_open_line(10**6 + number, own_bus, bus_id, reactance_pu=1e-5)
    return model


@pytest.fixture(params=[1, 2])
async def cluster(request, small_system, tmp_path):
    """The parameter is the number of shards. The first gateway is in area 0."""
    layout = Layout(request.param, worker_count=1, sequencer_count=1, api_count=1, history_count=1, whatif_count=0)
    estimation = EstimationConfig(version_interval_ms=200.0)
    config_path = initialize_cluster(tmp_path / "cluster", small_system, layout, estimation=estimation)
    gateway_id = small_system.sensors.gateway_id[0].decode()
    voltage_rows = list_sensor_rows(small_system, 0, SensorKind.VOLTAGE_PU)
    bus_id = int(small_system.grid.buses.id[small_system.sensors.element_index[voltage_rows[0]]])

    async def move_gateway(area):
        path = save_model(create_tied_model(small_system, 0, area), tmp_path / "next")
        status, output = await run_command("model", "apply", config_path, "--model", path)
        assert status == 0, output
        await wait_for_later_state()
        assert get_bus(await client.get_state())["area"] == area

    async def wait_for_later_state():
        time_us = get_system_time_us()

        async def is_later():
            return parse_time((await client.get_state())["as_of"]) > time_us

        await wait_until(is_later)

    def get_bus(state):
        return next(bus for bus in state["buses"] if bus["id"] == bus_id)

    with Supervisor(config_path) as supervisor:
        await asyncio.to_thread(supervisor.wait_until_ready)
        field = SteadyField(small_system, config_path, tmp_path / "spools")
        values, field.values[gateway_id] = field.values[gateway_id], {}
        async with (
            OperatorClient(get_profile_path(config_path, "operator"), timeout_s=TIMEOUT_S) as client,
            field.run(),
        ):
            yield SimpleNamespace(**locals())


async def test_overrides_follow_their_sensors_and_ended_ones_stay_ended(cluster, small_system, monkeypatch):
    client, sensors = cluster.client, small_system.sensors
    breaker_id = sensors.id[list_sensor_rows(small_system, 0, SensorKind.BREAKER)[0]].decode()
    kept_id, ended_id = (
        sensors.id[row].decode() for row in list_sensor_rows(small_system, 0, SensorKind.P_FLOW_MW)[:2]
    )
    await client.report_breaker(breaker_id, "closed", reason="seen", duration_s=3600)
    for sensor_id in (kept_id, ended_id):
        await client.suppress_sensor(sensor_id, reason="stuck", duration_s=3600)

    async def list_overrides():
        return [(item.sensor.sensor_id, item.author, item.created_at) for item in await client.list_overrides()]

    with monkeypatch.context() as patch:
        patch.setattr("gridtwin.telemetry.override_writer.FENCE_LIFETIME_US", 1_000_000)
        abandon = AsyncMock(side_effect=InvalidInputError("abandoned"))
        patch.setattr("gridtwin.rollout.apply.ModelRollout._request_activation", abandon)
        path = save_model(create_tied_model(small_system, 0, 1), cluster.tmp_path / "next")
        with pytest.raises(InvalidInputError, match="abandoned"):
            await asyncio.to_thread(model_changes.apply_model, cluster.config_path, path)
    await client.withdraw_override("suppression", ended_id, reason="repaired")
    expected = await list_overrides()
    assert [item[0] for item in expected] == [breaker_id, kept_id]
    for area in (1, 0):
        await cluster.move_gateway(area)
        assert await list_overrides() == expected
        breaker = next(item for item in (await client.get_state())["breakers"] if item["id"] == breaker_id)
        assert (breaker["position"]["value"], breaker["position"]["reason"]) == ("closed", "override")
    await client.withdraw_override("breaker_position", breaker_id, reason="done")
    await client.withdraw_override("suppression", kept_id, reason="repaired")
    await cluster.move_gateway(1)
    assert await list_overrides() == []


async def test_a_replay_after_the_move_revises_the_time_before_it(cluster, small_system):
    client, gateway = cluster.client, cluster.field.clients[cluster.gateway_id]
    await cluster.wait_for_later_state()
    await cluster.wait_for_later_state()
    time_us = get_system_time_us()
    await cluster.wait_for_later_state()
    await cluster.move_gateway(1)

    async def get_past_label():
        state = json.loads(await client.export_past_state(time_us, (await client.get_status()).version))
        return cluster.get_bus(state)["voltage_pu"]["label"]

    assert await get_past_label() != "observed"
    for sensor_id, value in cluster.values.items():
        gateway.report(sensor_id, value, time_us - 1000)
    await gateway.drain(TIMEOUT_S)
    await cluster.wait_for_later_state()
    assert await get_past_label() == "observed"
    readings = await client.read_readings(time_us - 1000, time_us, gateway_id=cluster.gateway_id)
    assert len(readings) == len(cluster.values)


async def test_a_past_state_after_the_move_has_the_readings_and_conflicts_of_the_earlier_key(cluster):
    client, gateway = cluster.client, cluster.field.clients[cluster.gateway_id]
    cluster.field.values[cluster.gateway_id] = cluster.values
    await cluster.wait_for_later_state()
    update = await client.get_update()
    old_hash = update.model_hash
    await cluster.move_gateway(1)
    while update.model_hash == old_hash:
        update = await client.get_update(version=update.version + 1)
    await gateway.drain(TIMEOUT_S)
    start_us = update.as_of_us - MAX_READING_AGE_US
    readings = await client.read_readings(start_us, get_system_time_us(), gateway_id=cluster.gateway_id)
    time_us = int(readings["event_time_us"][readings["sensor_index"] < len(cluster.small_system.sensors)].max())

    async def list_voltage_readings():
        parameters = {"bus_id": cluster.bus_id, "time": format_time(max(time_us, update.as_of_us) + 1)}
        parameters["version"] = (await client.get_status()).version
        items = (await client.request_json("GET", "/v1/provenance", parameters))["readings"]
        return [item for item in items if item["kind"] == "voltage_pu" and item["event_time"]]

    for item in await wait_until(list_voltage_readings):
        gateway.report(item["sensor_id"], item["value"] + 0.001, parse_time(item["event_time"]))
    await gateway.drain(TIMEOUT_S)
    await cluster.wait_for_later_state()
    assert {item["status"] for item in await list_voltage_readings()} == {"identity_conflict"}
    state = await client.export_past_state(max(time_us, update.as_of_us) + 1, (await client.get_status()).version)
    assert cluster.get_bus(json.loads(state))["voltage_pu"]["label"] != "observed"


@pytest.mark.parametrize("cluster", [2], indirect=True)
async def test_a_past_state_trusts_no_second_value_just_after_a_move(cluster):
    client, gateway = cluster.client, cluster.field.clients[cluster.gateway_id]
    cluster.field.values[cluster.gateway_id] = cluster.values
    update = await client.get_update()
    old_hash = (await client.get_version(update.version)).model_hash
    await cluster.move_gateway(1)
    while (await client.get_version(update.version)).model_hash == old_hash:
        update = await client.get_update(version=update.version + 1)
    await gateway.drain(TIMEOUT_S)
    start_us = update.as_of_us - MAX_READING_AGE_US
    readings = await client.read_readings(start_us, get_system_time_us(), gateway_id=cluster.gateway_id)
    row = list_sensor_rows(cluster.small_system, 0, SensorKind.VOLTAGE_PU)[0]
    sensor_id = cluster.small_system.sensors.id[row].decode()
    times_us = np.sort(readings["event_time_us"][readings["sensor_index"] == row])
    # The last reading before the activation always has the earlier key; the first one after it may have either.
    for time_us in map(int, (times_us[times_us <= update.as_of_us][-1], *times_us[times_us > update.as_of_us][:1])):
        gateway.report(sensor_id, cluster.values[sensor_id] + 0.001, time_us)
        await gateway.drain(TIMEOUT_S)
        await cluster.wait_for_later_state()
        version = (await client.get_status()).version
        state = json.loads(await client.export_past_state(max(time_us, update.as_of_us + 1), version))
        assert cluster.get_bus(state)["voltage_pu"]["label"] != "observed"
