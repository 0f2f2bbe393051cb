"""The as-of time follows a clock back only if that shows no old reading as current."""

import asyncio

from gridtwin.model.times import get_system_time_us, parse_time
from gridtwin.runtime.process import CLOCK_OFFSET_VARIABLE
from tests.cluster.test_rollback import connect, wait_for_version
from tests.rollout.support import SteadyField, run_command, wait_until

DAY_S = 86_400


async def restart_cluster(cluster, clock_offset_s):
    names = [node.name for node in cluster.nodes]
    cluster.processes.stop(names)
    cluster.processes.start(names, {CLOCK_OFFSET_VARIABLE: str(clock_offset_s)})
    await asyncio.to_thread(cluster.wait_until_ready)


async def get_status(cluster):
    async with connect(cluster) as client:
        return await client.get_status()


async def wait_for_clock_offset(cluster, offset_s):
    async def get_matching_status():
        status = await get_status(cluster)
        return abs(parse_time(status.as_of) - get_system_time_us() - offset_s * 10**6) < 3600 * 10**6 and status

    return await wait_until(get_matching_status)


async def test_versions_follow_a_corrected_clock_but_not_one_that_is_behind(running_cluster, small_system, tmp_path):
    cluster = running_cluster
    await wait_for_version(cluster, 3)
    before = await get_status(cluster)
    await restart_cluster(cluster, DAY_S)
    await wait_for_clock_offset(cluster, DAY_S)
    await restart_cluster(cluster, 0)
    corrected = await wait_for_clock_offset(cluster, 0)

    async def is_current():
        status = await get_status(cluster)
        return not (status.stale or status.silent_areas or status.telemetry_lost)

    async with SteadyField(small_system, cluster.config_path, tmp_path).run():
        await wait_until(is_current)
    async with connect(cluster) as client:
        for status in (before, corrected):
            committed_at = (await client.get_version(status.version)).committed_at
            assert (await client.find_version_at(parse_time(committed_at))).version == status.version

    await restart_cluster(cluster, -DAY_S)

    async def is_refusal_reported():
        return "has good readings ahead" in (await run_command("cluster", "status", cluster.config_path))[1]

    await wait_until(is_refusal_reported)
    assert (await get_status(cluster)).stale
    await wait_for_clock_offset(cluster, 0)
