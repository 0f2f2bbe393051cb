"""Open bugs of storage, recovery and keys. Each is in docs/known-issues.md."""

import asyncio

import pytest

from gridtwin.client.gateway import GatewayClient
from gridtwin.cluster.initialization import get_profile_path, initialize_cluster
from gridtwin.cluster.supervisor import Supervisor
from gridtwin.model.sensors import SensorKind
from gridtwin.model.times import get_system_time_us, parse_time
from gridtwin.runtime.config import EstimationConfig
from gridtwin.runtime.profile import load_gateway_profiles
from tests.archive.test_restored_gateways import LAYOUT
from tests.cluster.test_clock_correction import DAY_S, get_status, restart_cluster, wait_for_clock_offset
from tests.polling import TIMEOUT_S

ESTIMATION = EstimationConfig(version_interval_ms=200.0)


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="C6: readings from the wrong time hold the as-of time")
async def test_versions_follow_a_corrected_clock_that_the_gateways_shared(small_system, tmp_path):
    config_path = initialize_cluster(tmp_path, small_system, LAYOUT, estimation=ESTIMATION)
    row = (small_system.sensors.kind == SensorKind.VOLTAGE_PU).argmax()
    gateway_id = small_system.sensors.gateway_id[small_system.sensors.gateway_index[row]].decode()
    profile = load_gateway_profiles(get_profile_path(config_path, "gateways"))[gateway_id]
    with Supervisor(config_path) as cluster:
        await restart_cluster(cluster, DAY_S)
        await wait_for_clock_offset(cluster, DAY_S)
        options = {"spool_directory": None, "clock": lambda: get_system_time_us() + DAY_S * 10**6}
        async with GatewayClient.from_profile(gateway_id, profile, **options) as gateway:
            gateway.report(small_system.sensors.id[row].decode(), 1.0)
            await gateway.drain(TIMEOUT_S)
        await restart_cluster(cluster, 0)
        await asyncio.sleep(5)
        assert parse_time((await get_status(cluster)).as_of) < get_system_time_us()
