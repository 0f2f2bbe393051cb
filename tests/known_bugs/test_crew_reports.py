"""Open bugs in how readings dispute and overrule crew reports."""

import asyncio

import numpy as np
import pytest

from gridtwin.model.sensors import SensorKind
from gridtwin.model.times import get_system_time_us
from tests.estimation.support import create_case
from tests.history.support import send_readings, wait_for_complete_version
from tests.rollout.test_moved_gateways import cluster  # noqa: F401
from tests.rollout.test_moved_reports import kill_old_shard_before_activation, move_after_late_operation
from tests.telemetry.support import CLOSED, OPEN
from tests.telemetry.test_crew_report_invariant import shard  # noqa: F401
from tests.telemetry.test_overruling import site  # noqa: F401


@pytest.mark.xfail(raises=AssertionError, reason="Q36: no record says that flows have confirmed the report")
async def test_a_failing_contact_does_not_overrule_a_report_when_its_flows_end(site):  # noqa: F811
    system, sensors = site.system, np.arange(len(site.system.sensors))
    case = create_case(system)
    breaker = int(np.abs(case.branch_truth[system.breakers.branch_index, 0]).argmax())
    sensor_id, values = system.sensors.id[system.breakers.sensor_index[breaker]].decode(), case.value.copy()
    await site.client.report_breaker(sensor_id, "closed", reason="seen", duration_s=3600)
    for position in (CLOSED, CLOSED, *[OPEN] * 6):
        values[(system.sensors.kind == SensorKind.BREAKER) & (system.sensor_target_index == breaker)] = position
        await send_readings(site.supervisor, system, sensors, np.full(len(sensors), get_system_time_us()), values)
    await asyncio.sleep(6)
    await wait_for_complete_version(site.supervisor)
    assert not (await site.client.list_overrides())[-1].overruled_at


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="Q53: the versions of release 0.3.0 have logged no marks")
async def test_a_dispute_from_before_an_upgrade_holds(shard):  # noqa: F811
    shard.add_reading(("cb-second", 0.5, CLOSED))
    shard.time_s = 60  # Versions have evaluated the reading, so the backfill omits it.
    shard.restart_node()
    assert await shard.publish_versions(5) == (False, False)


@pytest.mark.parametrize("cluster", [2], indirect=True)
@pytest.mark.xfail(raises=AssertionError, reason="Q35: a moved report applies while its old shard is down")
async def test_a_move_without_the_old_shard_does_not_revive_a_report(cluster, small_system, monkeypatch):  # noqa: F811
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
