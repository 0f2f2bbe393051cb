"""Known bugs of the log, the versions and their failover. Each test fails on its assertion until its bug is fixed."""

import signal

import pytest

from tests.cluster.test_shard_outages import (  # noqa: F401
    RESULT_SHARD_NAMES,
    cluster,
    has_current_areas,
    restart_without_node,
    wait_for_current_version,
)

RECOVERY_TIMEOUT_S = 15.0


@pytest.mark.xfail(raises=AssertionError, reason="Q4: after a power loss, one absent replica stops all new versions")
async def test_versions_resume_after_a_power_loss_without_one_replica(cluster):  # noqa: F811
    version = await wait_for_current_version(cluster)
    await restart_without_node(cluster, "log-1-2")
    assert await has_current_areas(cluster, version + 5, RECOVERY_TIMEOUT_S)


@pytest.mark.xfail(raises=AssertionError, reason="Q2: a checkpoint is only on a lost shard if the API nodes fail too")
async def test_a_worker_fails_over_with_every_api_node_while_the_result_shard_is_down(cluster):  # noqa: F811
    version = await wait_for_current_version(cluster)
    cluster.processes.stop(["worker-0", "api-0", *RESULT_SHARD_NAMES], signal.SIGKILL)
    cluster.processes.start(["api-0"])
    assert await has_current_areas(cluster, version + 20, 2 * RECOVERY_TIMEOUT_S)
