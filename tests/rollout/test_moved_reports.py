"""The evidence against a crew report follows a gateway that moves."""

import asyncio
import json
import signal

import numpy as np
import pytest

from gridtwin.cli import model_changes
from gridtwin.errors import InvalidInputError
from gridtwin.model.sensors import Quality, SensorKind
from gridtwin.model.times import format_time, get_system_time_us
from gridtwin.protocol.batch import create_batches
from gridtwin.rollout.apply import ModelRollout
from gridtwin.rollout.overrides import OverrideGuard
from tests.polling import TIMEOUT_S
from tests.rollout.support import save_model, wait_until
from tests.rollout.test_forwarding_after_crash import crash_old_shard_at_activation
from tests.rollout.test_moved_gateways import cluster, create_tied_model, list_sensor_rows
from tests.support.cluster_time import wait_until_expired, wait_until_time
from tests.telemetry.support import CLOSED, OPEN

__all__ = ["cluster"]


def kill_old_shard_before_activation(cluster, monkeypatch):
    """The nodes start again at once, because `model apply` may need a record that their shard stores."""
    names = [node.name for node in cluster.supervisor.config.get_nodes("log") if node.shard == 0]
    request_activation = ModelRollout._request_activation

    async def stop_old_shard(*arguments):
        if names:
            cluster.supervisor.processes.stop(names, signal.SIGKILL)
            cluster.supervisor.processes.start(names)
            names.clear()
        return await request_activation(*arguments)

    monkeypatch.setattr(ModelRollout, "_request_activation", stop_old_shard)


async def move_after_late_operation(cluster, small_system, monkeypatch):
    """Return the ID of the breaker, which has closed since a crew has reported it open."""
    client, gateway, loop = cluster.client, cluster.field.clients[cluster.gateway_id], asyncio.get_running_loop()
    breaker_id = await stop_field(cluster)
    await client.report_breaker(breaker_id, "open", reason="seen", duration_s=3600)
    time_us, prepare_activation = get_system_time_us(), OverrideGuard.prepare_activation
    await wait_until_expired(client, time_us + 100_000)
    sent = asyncio.Event()

    async def send_operation():
        if not sent.is_set():
            sent.set()
            wire_index = np.full(2, gateway.sensor_ids.index(breaker_id))
            for batch in create_batches(wire_index, time_us + np.array([0, 100_000]), np.array([OPEN, CLOSED])):
                gateway.submit_encoded(batch.body, batch.base_time_us, 0)
            await gateway.drain(TIMEOUT_S)

    async def prepare_and_send(guard):
        await prepare_activation(guard)
        await asyncio.wrap_future(asyncio.run_coroutine_threadsafe(send_operation(), loop))

    monkeypatch.setattr(OverrideGuard, "prepare_activation", prepare_and_send)
    path = save_model(create_tied_model(small_system, 0, 1), cluster.tmp_path / "next")
    await asyncio.to_thread(model_changes.apply_model, cluster.config_path, path)
    return breaker_id


@pytest.mark.parametrize("cluster", [2], indirect=True)
@pytest.mark.parametrize("inject_crash", [None, crash_old_shard_at_activation, kill_old_shard_before_activation])
async def test_a_late_operation_just_before_a_move_overrules_the_report(
    cluster,
    small_system,
    monkeypatch,
    inject_crash,
):
    if inject_crash:
        inject_crash(cluster, monkeypatch)
    await move_after_late_operation(cluster, small_system, monkeypatch)
    async with asyncio.timeout(TIMEOUT_S):
        while not (await cluster.client.list_overrides())[0].overruled_at:
            await asyncio.sleep(0.2)


async def test_the_first_version_after_a_move_does_not_revive_the_report(cluster, small_system, monkeypatch):
    update = first_update = await cluster.client.get_update()
    breaker_id = await move_after_late_operation(cluster, small_system, monkeypatch)
    while update.model_hash == first_update.model_hash:
        update = await cluster.client.get_update(version=update.version + 1)
    state = await cluster.client.request_json("GET", "/v1/state", {"version": update.version})
    assert next(item for item in state["breakers"] if item["id"] == breaker_id)["position"]["value"] != "open"


@pytest.mark.parametrize("cluster", [2], indirect=True)
async def test_a_move_without_the_old_shard_does_not_revive_a_report(cluster, small_system, monkeypatch):
    update = first_update = await cluster.client.get_update()
    kill_old_shard_before_activation(cluster, monkeypatch)
    breaker_id = await move_after_late_operation(cluster, small_system, monkeypatch)
    await asyncio.to_thread(cluster.supervisor.wait_until_ready)
    await cluster.wait_for_later_state()
    while update.model_hash == first_update.model_hash:
        update = await cluster.client.get_update(version=update.version + 1)
    for version in range(update.version, (await cluster.client.get_status()).version + 1):
        state = await cluster.client.request_json("GET", "/v1/state", {"version": version})
        assert next(item for item in state["breakers"] if item["id"] == breaker_id)["position"]["value"] != "open"


@pytest.mark.parametrize("cluster", [2], indirect=True)
async def test_a_repeated_request_after_a_move_revives_no_suppression(cluster):
    client, sensor_ids = cluster.client, cluster.field.clients[cluster.gateway_id].sensor_ids
    body = {"kind": "suppression", "reason": "stuck", "duration_s": 3600, "sensor_id": sensor_ids[0]}
    body["created_at"] = format_time(get_system_time_us())
    await client.request("POST", "/v1/overrides", body=body)
    await client.withdraw_override("suppression", sensor_ids[0], reason="repaired")
    await cluster.move_gateway(1)
    with pytest.raises(InvalidInputError):
        await client.request("POST", "/v1/overrides", body=body)
    assert await client.list_overrides() == []


async def send_statuses(cluster, breaker_id, times_us, values, quality=0):
    gateway = cluster.field.clients[cluster.gateway_id]
    for batch in create_batches(gateway.sensor_ids.index(breaker_id), times_us, values, quality):
        gateway.submit_encoded(batch.body, batch.base_time_us, 0)
    await gateway.drain(TIMEOUT_S)


async def stop_field(cluster):
    """Return the ID of a breaker of the gateway that moves."""
    cluster.field.values.update({name: {} for name in cluster.field.values})
    for gateway in cluster.field.clients.values():
        await gateway.drain(TIMEOUT_S)
    await cluster.wait_for_later_state()
    return cluster.small_system.sensors.id[list_sensor_rows(cluster.small_system, 0, SensorKind.BREAKER)[0]].decode()


def get_position(state, breaker_id):
    return next(item for item in state["breakers"] if item["id"] == breaker_id)["position"]


@pytest.mark.parametrize("cluster", [2], indirect=True)
async def test_an_operation_from_a_replay_after_a_move_holds_before_the_move(cluster):
    client, breaker_id = cluster.client, await stop_field(cluster)
    await client.report_breaker(breaker_id, "open", reason="seen", duration_s=3600)
    time_us = get_system_time_us()
    await wait_until_expired(client, time_us + 15_000_000)
    await cluster.move_gateway(1)
    await send_statuses(cluster, breaker_id, [time_us, time_us + 100_000], [OPEN, CLOSED])

    async def is_overruled():
        return (await client.list_overrides())[-1].overruled_at

    await wait_until(is_overruled)
    await cluster.wait_for_later_state()
    state = json.loads(await client.export_past_state(time_us + 19_000_000, (await client.get_status()).version))
    assert get_position(state, breaker_id)["value"] != "open"


@pytest.mark.parametrize("cluster", [2], indirect=True)
async def test_a_future_reading_stays_void_after_a_move(cluster):
    breaker_id, time_us = await stop_field(cluster), get_system_time_us() + 25_000_000
    await send_statuses(cluster, breaker_id, time_us, OPEN, Quality.FUTURE)
    await cluster.move_gateway(1)
    await wait_until_time(time_us)
    await send_statuses(cluster, breaker_id, time_us, OPEN)
    await cluster.wait_for_later_state()
    assert get_position(await cluster.client.get_state(), breaker_id)["label"] != "observed"
