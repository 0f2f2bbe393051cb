"""The log nodes of a gateway's old shard crash before they have forwarded its last readings."""

import asyncio
import signal
import time

import pytest

from gridtwin.cli import model_changes
from gridtwin.model.times import format_time
from gridtwin.rollout.overrides import OverrideGuard
from tests.rollout.support import save_model
from tests.rollout.test_moved_gateways import cluster, create_tied_model  # noqa: F401


def crash_old_shard_at_activation(cluster, monkeypatch):  # noqa: F811
    processes, remove_fence = cluster.supervisor.processes, OverrideGuard.remove_fence
    names = [node.name for node in cluster.supervisor.config.get_nodes("log") if node.shard == 0]

    async def restart_old_shard(guard):
        processes.stop(names, signal.SIGKILL)
        processes.start(names)
        await remove_fence(guard)

    monkeypatch.setattr(OverrideGuard, "remove_fence", restart_old_shard)  # It directly follows the activation.


@pytest.mark.parametrize("cluster", [2], indirect=True)
async def test_restarted_log_nodes_forward_the_readings_of_the_earlier_key(cluster, small_system, monkeypatch):  # noqa: F811
    async def has_voltage_reading():
        parameters = {"bus_id": cluster.bus_id, "time": format_time(update.as_of_us + 1)}
        parameters["version"] = (await cluster.client.get_status()).version
        items = (await cluster.client.request_json("GET", "/v1/provenance", parameters))["readings"]
        return any(item["kind"] == "voltage_pu" and item["event_time"] for item in items)

    crash_old_shard_at_activation(cluster, monkeypatch)
    cluster.field.values[cluster.gateway_id] = cluster.values
    await cluster.wait_for_later_state()
    update = first_update = await cluster.client.get_update()
    path = save_model(create_tied_model(small_system, 0, 1), cluster.tmp_path / "next")
    await asyncio.to_thread(model_changes.apply_model, cluster.config_path, path)
    while update.model_hash == first_update.model_hash:
        update = await cluster.client.get_update(version=update.version + 1)
    await asyncio.to_thread(cluster.supervisor.wait_until_ready)
    deadline_s = time.monotonic() + 10
    while not await has_voltage_reading() and time.monotonic() < deadline_s:
        await asyncio.sleep(1)
    assert await has_voltage_reading()
