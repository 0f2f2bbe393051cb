"""The fault of one shard costs only what depends on that shard."""

import asyncio
import contextlib
import signal
import time

import numpy as np
import pytest

from gridtwin.cluster.initialization import initialize_cluster
from gridtwin.cluster.layout import Layout
from gridtwin.cluster.supervisor import Supervisor
from gridtwin.errors import UnavailableError
from gridtwin.model.times import format_time, get_system_time_us
from gridtwin.runtime.config import EstimationConfig
from tests.cluster.test_rollback import connect, wait_for_version
from tests.history.support import send_readings
from tests.polling import TIMEOUT_S

RESULT_SHARD_NAMES = ["log-1-0", "log-1-1", "log-1-2"]


@pytest.fixture
def cluster(small_system, tmp_path):
    """A ready cluster with one shard of readings, one result shard and no gateway."""
    layout = Layout(1, 1, worker_count=2, sequencer_count=1, api_count=1, history_count=0, whatif_count=0)
    estimation = EstimationConfig(version_interval_ms=200.0)
    with Supervisor(initialize_cluster(tmp_path / "grid", small_system, layout, estimation=estimation)) as supervisor:
        supervisor.wait_until_ready()
        yield supervisor


async def has_current_areas(cluster, min_version, timeout_s=TIMEOUT_S):
    """Return whether a version from `min_version` on has no stale area within `timeout_s`."""
    deadline_s = time.monotonic() + timeout_s
    while time.monotonic() < deadline_s:
        with contextlib.suppress(UnavailableError):
            async with connect(cluster, 1.0) as client:
                if (status := await client.get_status()).version >= min_version and not status.stale_areas:
                    return True
        await asyncio.sleep(0.2)
    return False


async def wait_for_current_version(cluster):
    if not await has_current_areas(cluster, await wait_for_version(cluster, 10)):
        raise RuntimeError(f"some area is stale for {TIMEOUT_S} s before the fault")
    return await wait_for_version(cluster, 1)


async def restart_without_node(cluster, absent_name):
    names = [node.name for node in cluster.nodes]
    cluster.processes.stop(names, signal.SIGKILL)
    cluster.processes.start([name for name in names if name != absent_name])
    await asyncio.to_thread(cluster.wait_until_ready, names=["sequencer-0", "worker-0", "worker-1", "log-0-0"])


async def test_a_worker_fails_over_while_the_result_shard_is_down(cluster):
    version = await wait_for_current_version(cluster)
    cluster.processes.stop(["worker-0", *RESULT_SHARD_NAMES], signal.SIGKILL)
    assert await has_current_areas(cluster, version + 20)


async def test_areas_whose_checkpoints_no_running_node_has_are_stale_until_their_shard_returns(cluster):
    """Q2. Without its checkpoint, an area would have forgotten which sensors it has rejected."""
    version = await wait_for_current_version(cluster)
    cluster.processes.stop(["worker-0", "api-0", *RESULT_SHARD_NAMES], signal.SIGKILL)
    cluster.processes.start(["api-0"])
    assert not await has_current_areas(cluster, version + 20, 10.0)
    cluster.processes.start(RESULT_SHARD_NAMES)
    assert await has_current_areas(cluster, version + 20)


async def test_a_cold_start_without_one_replica_serves_stored_versions_and_intact_shards(cluster, small_system):
    """Q4. Only the absent replica could tell a power loss from an old disk image, so no version follows without it."""
    time_us, gateway_id = get_system_time_us(), small_system.sensors.gateway_id[0].decode()
    version = await send_readings(cluster, small_system, np.zeros(1, int), np.array([time_us]), np.ones(1))

    async def read_stored_data(client):
        readings = await client.request_json(
            "GET",
            "/v1/readings",
            {"gateway_id": gateway_id, "start": format_time(time_us), "end": format_time(time_us + 1)},
        )
        return readings["readings"], await client.request_json("GET", "/v1/state", {"version": version})

    async with connect(cluster) as client:
        expected = await read_stored_data(client)
    await restart_without_node(cluster, "log-1-2")
    async with connect(cluster) as client:
        assert len(expected[0]) == 1
        assert await read_stored_data(client) == expected
    with pytest.raises(UnavailableError, match="log-1-2 did not answer"):
        async with connect(cluster, 5.0) as client:
            await client.get_status()
    cluster.wipe_node("log-1-2")
    assert await has_current_areas(cluster, version + 5)
