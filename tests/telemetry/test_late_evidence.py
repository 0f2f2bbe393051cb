"""Evidence that arrives after a model change or a restart."""

import asyncio
import json

import numpy as np
import pytest

from gridtwin.model.sensors import MAX_READING_AGE_US, Quality, SensorKind
from gridtwin.model.times import get_system_time_us
from gridtwin.protocol.batch import create_batches
from gridtwin.verification.model_edits import EditedModel
from tests.estimation.support import create_case
from tests.history.support import send_readings
from tests.polling import TIMEOUT_S
from tests.rollout.support import run_command, save_model, wait_until
from tests.rollout.test_moved_gateways import cluster, list_sensor_rows
from tests.telemetry.support import CLOSED, OPEN, create_payload, get_gateway, get_time_us
from tests.telemetry.test_crew_report_invariant import shard
from tests.telemetry.test_evidence import create_override
from tests.telemetry.test_overruling import report_loaded_breaker_open, send_analog_readings, site

__all__ = ["cluster", "shard", "site"]


async def poll_overruling(client):
    for _ in range(125):
        if (await client.list_overrides())[-1].overruled_at:
            return True
        await asyncio.sleep(0.2)
    return False


async def send_statuses(cluster, breaker_id, times_us, values, quality=0):
    gateway = cluster.field.clients[cluster.gateway_id]
    for batch in create_batches(gateway.sensor_ids.index(breaker_id), times_us, values, quality):
        gateway.submit_encoded(batch.body, batch.base_time_us, 0)
    await gateway.drain(TIMEOUT_S)


async def stop_field(cluster):
    """Return the ID of a breaker of the gateway that moves."""
    cluster.field.values.update({name: {} for name in cluster.field.values})
    await asyncio.sleep(1)
    return cluster.small_system.sensors.id[list_sensor_rows(cluster.small_system, 0, SensorKind.BREAKER)[0]].decode()


def get_position(state, breaker_id):
    return next(item for item in state["breakers"] if item["id"] == breaker_id)["position"]


async def test_late_flows_from_before_a_model_change_overrule_a_report(site, tmp_path):
    await report_loaded_breaker_open(site)
    time_us, grid = get_system_time_us() + 100_000, site.system.grid
    await asyncio.sleep(7)
    model = EditedModel(grid, site.system.sensors).add_open_line(10**6, *grid.buses.id[[0, -1]].tolist())
    path = save_model(model, tmp_path / "next")
    status, output = await run_command("model", "apply", site.supervisor.config_path, "--model", path)
    if status:
        raise RuntimeError(output)
    await asyncio.sleep(1)
    await send_analog_readings(site, time_us)
    assert await poll_overruling(site.client)


async def test_late_flows_after_the_restart_of_one_replica_overrule_a_report(site):
    await report_loaded_breaker_open(site)
    time_us, sensors = get_system_time_us() + 100_000, np.flatnonzero(site.system.sensors.kind == SensorKind.VOLTAGE_PU)
    await asyncio.sleep(7)
    times_us, values = np.full(len(sensors), get_system_time_us()), create_case(site.system).value[sensors]
    await send_readings(site.supervisor, site.system, sensors, times_us, values)
    await asyncio.sleep(7)
    site.supervisor.processes.stop(names := [f"log-{index}-2" for index in range(site.supervisor.config.shard_count)])
    site.supervisor.processes.start(names)
    await asyncio.to_thread(site.supervisor.wait_until_ready)
    await send_analog_readings(site, time_us)
    assert await poll_overruling(site.client)


@pytest.mark.parametrize("offset_s", [0, 6])
async def test_late_voltages_do_not_hide_flows_that_arrive_after_them(site, offset_s):
    await report_loaded_breaker_open(site)
    time_us, sensors = get_system_time_us() + 100_000, np.flatnonzero(site.system.sensors.kind == SensorKind.VOLTAGE_PU)
    await asyncio.sleep(7 + offset_s)
    times_us, values = np.full(len(sensors), time_us + offset_s * 10**6), create_case(site.system).value[sensors]
    await send_readings(site.supervisor, site.system, sensors, times_us, values)
    await asyncio.sleep(3)
    await send_analog_readings(site, time_us)
    assert await poll_overruling(site.client)


@pytest.mark.parametrize("cluster", [2], indirect=True)
async def test_a_mark_from_a_replay_after_a_move_holds_before_the_move(cluster):
    client, breaker_id = cluster.client, await stop_field(cluster)
    await client.report_breaker(breaker_id, "open", reason="seen", duration_s=3600)
    time_us = get_system_time_us()
    await asyncio.sleep(20)
    await cluster.move_gateway(1)
    await send_statuses(cluster, breaker_id, [time_us, time_us + 100_000], [OPEN, CLOSED])
    await wait_until(lambda: poll_overruling(client))
    await cluster.wait_for_later_state()
    state = json.loads(await client.export_past_state(time_us + 19_000_000, (await client.get_status()).version))
    assert get_position(state, breaker_id)["value"] != "open"


@pytest.mark.parametrize("cluster", [2], indirect=True)
async def test_a_future_reading_stays_void_after_a_move(cluster):
    breaker_id, time_us = await stop_field(cluster), get_system_time_us() + 25_000_000
    await send_statuses(cluster, breaker_id, time_us, OPEN, Quality.FUTURE)
    await cluster.move_gateway(1)
    await asyncio.sleep((time_us - get_system_time_us()) / 1e6)
    await send_statuses(cluster, breaker_id, time_us, OPEN)
    await cluster.wait_for_later_state()
    assert get_position(await cluster.client.get_state(), breaker_id)["label"] != "observed"


@pytest.mark.parametrize("trigger", ["move_gateways", "restart_node"])
@pytest.mark.parametrize(("reading_count", "has_late_closing"), [(6, True), (9, True), (9, False)])
async def test_the_late_end_of_chatter_does_not_settle_a_dispute(shard, trigger, reading_count, has_late_closing):
    await shard.publish_versions(2)
    shard.add_reading(("cb-second", 2, CLOSED))
    await shard.publish_versions(2)
    shard.add_override(create_override("cb-second", 4, 9))
    await shard.publish_versions(3)
    for index in range(reading_count):
        shard.add_reading(("cb-second", 6 + index / 10, (CLOSED, OPEN)[index % 2]))
    await shard.publish_versions(45)
    getattr(shard, trigger)()
    if has_late_closing:
        shard.add_reading(("cb-second", 6.8, CLOSED))
    shard.add_reading(("cb-second", 6.9, OPEN))
    assert await shard.publish_versions(3) == (False, False)


@pytest.mark.parametrize("arrival_s", [15, 18, 60])
async def test_every_expired_reading_of_a_long_batch_is_fresh_at_a_listed_time(shard, arrival_s):
    await shard.publish_versions(arrival_s)
    shard.live.table.add_entry(create_payload("gw-a", [("v", time_s, 1.0) for time_s in range(16)]))
    listed_us = shard.live.table.arrays.late_batches[get_gateway("gw-a"), :, 0]
    for time_us in map(get_time_us, range(min(16, arrival_s - 5))):
        assert any(0 <= item - time_us < MAX_READING_AGE_US for item in listed_us)


@pytest.mark.parametrize("trigger", [None, "move_gateways", "restart_node"])
@pytest.mark.parametrize("defect", ["future", "flag", "intermediate"])
@pytest.mark.parametrize(("first", "resent"), [(CLOSED, OPEN), (OPEN, CLOSED)])
async def test_a_good_copy_of_a_void_status_changes_no_report(shard, trigger, defect, first, resent):
    shard.add_reading(("cb-second", 1, first))
    await shard.publish_versions(2 if defect == "future" else 5)
    shard.add_reading(("cb-second", 5, 0 if defect == "intermediate" else resent, int(defect == "flag")))
    assert await shard.publish_versions(45) == (first == OPEN, False)
    if trigger:
        getattr(shard, trigger)()
    shard.add_reading(("cb-second", 5, resent))
    assert await shard.publish_versions(3) == (first == OPEN, False)
