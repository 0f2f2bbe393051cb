"""Open bugs of telemetry. Each is in docs/known-issues.md."""

import numpy as np
import pytest

from gridtwin.model.frame import Evidence
from gridtwin.model.sensors import MAX_READING_AGE_US
from gridtwin.model.state import Reason
from gridtwin.model.times import get_system_time_us
from tests.cluster.test_clock_correction import (
    DAY_S,
    connect_operator,
    post_report,
    restart_cluster,
    wait_for_clock_offset,
)
from tests.history.support import create_supervisor, deliver_readings, get_whole_state, wait_for_complete_version
from tests.support.cluster_time import wait_until_time
from tests.support.crew_simulation import AGREES, DIFFERS, FAR_FLOW, NEAR_FLOW, Reading, World
from tests.telemetry.support import CLOSED, build_view, create_payload


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="S10: only 32 reported intervals are kept")
def test_gaps_that_are_all_closed_later_void_no_report():
    report = create_payload("gw-a", [("cb-change", -8, CLOSED)], (-9, -8))
    claims = [create_payload("gw-a", claim=((step - 80) / 10, (step - 79) / 10)) for step in range(80)]
    breaker = build_view(report, *claims[1::2], *claims[::2]).get_breaker("cb-change")
    assert breaker["evidence"] == Evidence.FRESH


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="S10: only 4 intervals of future readings are kept")
def test_future_readings_do_not_void_a_good_one_between_them():
    marked = [create_payload("gw-a", [("v", time_s, 9.0)], arrival_s=-2) for time_s in (100, 200, 400, 600, 800)]
    good = create_payload("gw-a", [("v", 150, 1.0)], arrival_s=150)
    assert build_view(*marked, good, as_of_s=150.5).get_quantity("v")["value"] == 1


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="Q110: only a flagged copy revokes a confirmation")
def test_a_conflicting_copy_of_a_confirming_flow_withholds_the_report():
    with World() as world:
        world.publish_versions(10)
        world.add_reading(FAR_FLOW, 2, DIFFERS)
        world.add_reading(NEAR_FLOW, 10, AGREES)
        world.publish_version(0.05)
        world.add_reading(NEAR_FLOW, 10, DIFFERS)
        assert not world.publish_versions(10).is_applied


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="Q111: a review lacks the flows of a former shard")
def test_a_flow_that_a_former_shard_has_not_forwarded_withholds_the_report():
    with World() as world:
        world.publish_versions(10)
        world.move_gateway()
        world.store_reading(world.models[0], Reading(NEAR_FLOW, 10.5, DIFFERS))
        assert not world.publish_versions(15).is_applied


@pytest.mark.xfail(raises=AssertionError, reason="Q112: a corrected clock dates a report after the contrary reading")
async def test_a_report_that_a_wrong_clock_has_dated_is_disputed_by_a_later_status(small_system, tmp_path):
    sensors = small_system.breakers.sensor_index[:1]
    with create_supervisor(tmp_path, small_system) as cluster:
        await restart_cluster(cluster, DAY_S)
        await wait_for_clock_offset(cluster, DAY_S)
        await post_report(cluster, small_system.sensors.id[sensors[0]].decode(), "seen open", 3600)
        times_us = np.array([get_system_time_us()])
        await deliver_readings(cluster, small_system, sensors, times_us, np.array([CLOSED]))
        await wait_until_time(times_us[0] + 2 * MAX_READING_AGE_US)
        await restart_cluster(cluster, 0)
        await wait_for_clock_offset(cluster, 0)
        await wait_for_complete_version(cluster)
        async with connect_operator(cluster) as client:
            assert get_whole_state(await client.get_update()).breakers["reason"][0] != Reason.OVERRIDE
