"""A model change neither adds nor hides a breaker event, on a real cluster."""

import pytest

from gridtwin.model.sensors import Quality, SensorKind
from gridtwin.model.times import get_system_time_us
from gridtwin.verification.model_edits import EditedModel
from tests.polling import TIMEOUT_S
from tests.rollout.support import run_command, save_model
from tests.rollout.test_moved_gateways import cluster, list_sensor_rows  # noqa: F401

with_two_shards = pytest.mark.parametrize("cluster", [2], indirect=True)


def get_breaker_id(system):
    return system.sensors.id[list_sensor_rows(system, 0, SensorKind.BREAKER)[0]].decode()


async def report_position(running, breaker_id, position, time_us=None):
    gateway = running.field.clients[running.gateway_id]
    gateway.report(breaker_id, position, time_us)
    await gateway.drain(TIMEOUT_S)
    await running.wait_for_later_state()


async def list_positions(running, breaker_id, start_us):
    report = await running.client.list_breaker_events(start_us, breaker_id=breaker_id)
    return [event.position for event in reversed(report.events)]


@pytest.mark.parametrize("cluster", [1], indirect=True)
async def test_reports_after_the_removal_of_a_sensor_are_no_events(cluster, small_system):  # noqa: F811
    breaker_id, model = get_breaker_id(small_system), EditedModel(small_system.grid, small_system.sensors)
    model = model.change_sensor(breaker_id, id=b"cb-new")
    path = save_model(model, cluster.tmp_path / "next")
    status, output = await run_command("model", "apply", cluster.config_path, "--model", path)
    if status:
        raise RuntimeError(output)
    await cluster.wait_for_later_state()
    start_us = get_system_time_us()
    for position in ("closed", "open", "closed"):
        await report_position(cluster, breaker_id, position)
    assert await list_positions(cluster, "cb-new", start_us) == []


@with_two_shards
async def test_a_resend_after_a_move_adds_no_event(cluster, small_system):  # noqa: F811
    breaker_id, start_us = get_breaker_id(small_system), get_system_time_us()
    await report_position(cluster, breaker_id, "closed")
    await report_position(cluster, breaker_id, "open", trip_us := get_system_time_us())
    await report_position(cluster, breaker_id, "closed")
    await cluster.move_gateway(1)
    await report_position(cluster, breaker_id, "closed")
    await report_position(cluster, breaker_id, "open", trip_us)
    assert await list_positions(cluster, breaker_id, start_us) == ["open", "closed"]


@with_two_shards
async def test_a_trip_across_a_move_is_listed(cluster, small_system):  # noqa: F811
    breaker_id, start_us = get_breaker_id(small_system), get_system_time_us()
    await report_position(cluster, breaker_id, "closed")
    cluster.field.clients[cluster.gateway_id].report(breaker_id, "closed", quality=Quality.COMMUNICATION_LOST)
    await cluster.move_gateway(1)
    await report_position(cluster, breaker_id, "open")
    assert await list_positions(cluster, breaker_id, start_us) == ["open"]
