"""A crew report that flows have contradicted, on a cluster of real processes."""

import asyncio

import numpy as np

from gridtwin.client.operator import OperatorClient
from gridtwin.cluster.initialization import get_profile_path
from gridtwin.model.frame import Evidence
from gridtwin.model.sensors import Position
from gridtwin.model.state import Label, Reason
from gridtwin.model.times import get_system_time_us
from gridtwin.runtime.profile import load_profile
from tests.estimation.support import create_case
from tests.history.support import create_supervisor, get_whole_state, send_readings, wait_for_complete_version
from tests.polling import TIMEOUT_S


async def test_a_contradicted_report_returns_neither_in_an_outage_nor_after_a_restart(small_system, tmp_path):
    case, sensors = create_case(small_system), np.arange(len(small_system.sensors))
    breaker = int(np.abs(case.branch_truth[small_system.breakers.branch_index, 0]).argmax())
    breaker_id = small_system.sensors.id[small_system.breakers.sensor_index[breaker]].decode()

    def create_operator():
        return OperatorClient(load_profile(get_profile_path(supervisor.config_path, "operator")), timeout_s=TIMEOUT_S)

    async def get_breaker():
        await wait_for_complete_version(supervisor)
        async with create_operator() as client:
            return get_whole_state(await client.get_update()).breakers[breaker]

    with create_supervisor(tmp_path, small_system) as supervisor:
        supervisor.wait_until_ready()
        async with create_operator() as client:
            await client.report_breaker(breaker_id, "open", reason="seen on site", duration_s=3600)
        assert (await get_breaker())["reason"] == Reason.OVERRIDE
        async with asyncio.timeout(TIMEOUT_S):
            while (row := await get_breaker())["label"] != Label.OBSERVED:
                times_us = np.full(len(sensors), get_system_time_us())
                await send_readings(supervisor, small_system, sensors, times_us, case.value)
            assert row["position"] == Position.CLOSED
            while (row := await get_breaker())["evidence"] == Evidence.FRESH:
                pass
        assert (row["label"], row["evidence"]) == (Label.UNKNOWN, Evidence.EXPIRED)
    with type(supervisor)(supervisor.config_path) as supervisor:
        supervisor.wait_until_ready()
        assert (await get_breaker())["label"] == Label.UNKNOWN
