"""The as-of time follows a clock back only if that shows no old reading as current."""

import asyncio

import numpy as np
import pytest

from gridtwin.client.operator import OperatorClient
from gridtwin.cluster.initialization import get_profile_path
from gridtwin.errors import UnavailableError
from gridtwin.model.sensors import MAX_READING_AGE_US, SensorKind
from gridtwin.model.state import Reason
from gridtwin.model.times import get_system_time_us, parse_time
from gridtwin.runtime.process import CLOCK_OFFSET_VARIABLE
from tests.cluster.test_rollback import connect, wait_for_version
from tests.history.support import create_supervisor, get_whole_state, send_readings
from tests.polling import TIMEOUT_S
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
    breaker_id = small_system.sensors.id[small_system.breakers.sensor_index[0]].decode()
    with pytest.raises(UnavailableError):  # It would have expired once the clock is right.
        await post_report(cluster, breaker_id, "seen", 3600, timeout_s=3.0)
    await wait_for_clock_offset(cluster, 0)


@pytest.fixture
def cluster(small_system, tmp_path):
    with create_supervisor(tmp_path, small_system) as supervisor:
        supervisor.wait_until_ready()
        yield supervisor


def connect_operator(cluster, timeout_s=TIMEOUT_S):
    return OperatorClient(get_profile_path(cluster.config_path, "operator"), timeout_s=timeout_s)


async def post_report(cluster, breaker_id, reason, duration_s, timeout_s=TIMEOUT_S):
    body = {"kind": "breaker_position", "sensor_id": breaker_id, "position": "open", "reason": reason}
    async with connect_operator(cluster, timeout_s) as client:
        await client.request("POST", "/v1/overrides", body=body | {"duration_s": duration_s})


async def test_overrides_that_a_wrong_clock_has_dated_keep_their_order(cluster, small_system):
    """Q112: the true time of such a crew report is unknown, so it applies only when it is entered again."""
    breakers = [0, 2, 4]
    withdrawn_id, reported_id, later_id = (
        small_system.sensors.id[row].decode() for row in small_system.breakers.sensor_index[breakers]
    )

    async def list_reports(offset_s):
        """Return the listed reasons, and whether a report applies to each of `breakers` in a new version."""
        status = await wait_for_clock_offset(cluster, offset_s)

        async def get_complete_state():
            update = await client.get_update()
            state = get_whole_state(update)
            return update.as_of_us > parse_time(status.as_of) + 10**6 and state.buses["reason"].all() and state

        async with connect_operator(cluster) as client:
            is_applied = (await wait_until(get_complete_state)).breakers["reason"][breakers] == Reason.OVERRIDE
            return sorted(item.reason for item in await client.list_overrides()), is_applied.tolist()

    await wait_for_version(cluster, 3)
    await post_report(cluster, withdrawn_id, "withdrawn", 3 * DAY_S)
    await restart_cluster(cluster, DAY_S)
    await wait_for_clock_offset(cluster, DAY_S)
    await post_report(cluster, withdrawn_id, "withdrawal", 0)
    await post_report(cluster, reported_id, "standing", 3 * DAY_S)
    await post_report(cluster, later_id, "withdrawn later", 3 * DAY_S)
    await restart_cluster(cluster, 0)
    assert await list_reports(0) == (["standing", "withdrawn later"], [False, False, False])
    async with connect_operator(cluster) as client:
        assert all(item.overruled_at for item in await client.list_overrides())
    await post_report(cluster, reported_id, "standing", 3 * DAY_S)

    await post_report(cluster, later_id, "withdrawal", 0)
    await post_report(cluster, withdrawn_id, "renewed", 3 * DAY_S)
    await restart_cluster(cluster, 2 * DAY_S)
    assert await list_reports(2 * DAY_S) == (["renewed", "standing"], [True, True, False])


async def test_a_clock_that_is_set_back_in_an_outage_shows_no_old_reading_as_current(cluster, small_system):
    sensors, reading_us = np.flatnonzero(small_system.sensors.kind == SensorKind.VOLTAGE_PU)[:1], get_system_time_us()
    await send_readings(cluster, small_system, sensors, np.array([reading_us]), np.ones(1))
    start_us = get_system_time_us()
    await restart_cluster(cluster, DAY_S)
    await wait_for_clock_offset(cluster, DAY_S)
    # The next restart must end before the clock reaches the reading.
    now_us = get_system_time_us()
    await restart_cluster(cluster, (reading_us - now_us - (now_us - start_us)) // 10**6 - 10)
    assert parse_time((await wait_for_clock_offset(cluster, 0)).as_of) > reading_us + MAX_READING_AGE_US
