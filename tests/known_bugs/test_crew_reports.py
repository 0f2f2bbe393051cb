"""Open bugs in how readings dispute and overrule crew reports."""

import asyncio

import numpy as np
import pytest

from gridtwin.model.sensors import SensorKind
from gridtwin.model.times import get_system_time_us
from tests.estimation.support import create_case
from tests.history.support import send_readings, wait_for_complete_version
from tests.rollout.test_moved_gateways import cluster  # noqa: F401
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
