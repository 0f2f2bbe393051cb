"""Known bugs of gateways that a model change moves."""

import json

import pytest

from gridtwin.model.times import get_system_time_us
from tests.polling import TIMEOUT_S
from tests.rollout.test_moved_gateways import cluster  # noqa: F401


@pytest.mark.parametrize("cluster", [2], indirect=True)
@pytest.mark.xfail(raises=AssertionError, strict=False, reason="Q14: a past state reads only the new key after a move")
async def test_a_past_state_trusts_no_second_value_just_after_a_move(cluster):  # noqa: F811
    client, gateway = cluster.client, cluster.field.clients[cluster.gateway_id]
    cluster.field.values[cluster.gateway_id] = cluster.values
    update = await client.get_update()
    old_hash = (await client.get_version(update.version)).model_hash
    await cluster.move_gateway(1)
    while (await client.get_version(update.version)).model_hash == old_hash:
        update = await client.get_update(version=update.version + 1)
    await gateway.drain(TIMEOUT_S)
    readings = await client.read_readings(update.as_of_us + 1, get_system_time_us(), gateway_id=cluster.gateway_id)
    for time_us in readings["event_time_us"][:1].tolist():
        for sensor_id, value in cluster.values.items():
            if sensor_id.startswith("v"):
                gateway.report(sensor_id, value + 0.001, time_us)
        await gateway.drain(TIMEOUT_S)
        await cluster.wait_for_later_state()
        state = json.loads(await client.export_past_state(time_us, (await client.get_status()).version))
        assert cluster.get_bus(state)["voltage_pu"]["label"] != "observed"
