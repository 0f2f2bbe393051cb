"""Readings, checksums, gateways and overrides, through a running cluster."""

import asyncio
import time

import pytest

from gridtwin.client.gateway import GatewayClient
from gridtwin.client.operator import OperatorClient
from gridtwin.cluster.initialization import get_profile_path
from gridtwin.errors import InvalidInputError, NotFoundError, PermissionDeniedError
from gridtwin.model.sensors import Quality, SensorKind
from gridtwin.model.times import format_time
from gridtwin.runtime.profile import load_gateway_profiles
from tests.polling import TIMEOUT_S


def create_client(supervisor, role):
    return OperatorClient(get_profile_path(supervisor.config_path, role), timeout_s=TIMEOUT_S)


@pytest.fixture
async def operator(running_cluster):
    async with create_client(running_cluster, "operator") as client:
        yield client


def create_gateway(supervisor, system, gateway):
    gateway_id = system.sensors.gateway_id[gateway].decode()
    profile = load_gateway_profiles(get_profile_path(supervisor.config_path, "gateways"))[gateway_id]
    return GatewayClient.from_profile(gateway_id, profile, spool_directory=None)


async def wait_for_overrides(client, expected):
    """The replica that answers may apply an override a moment after two others have stored it."""
    async with asyncio.timeout(TIMEOUT_S):
        while await client.list_overrides() != expected:
            await asyncio.sleep(0.05)


def find_sensor_id(system, gateway, kind):
    sensors = system.sensors
    return sensors.id[(sensors.gateway_index == gateway) & (sensors.kind == kind)][0].decode()


async def test_acknowledged_readings_read_back_once_with_conflicts_and_checksums(
    running_cluster, small_system, operator
):
    voltage_id, breaker_id = (
        find_sensor_id(small_system, 0, kind) for kind in (SensorKind.VOLTAGE_PU, SensorKind.BREAKER)
    )
    start_us = time.time_ns() // 1000 - 600_000_000
    async with create_gateway(running_cluster, small_system, 0) as gateway:
        await gateway.wait_until_connected(TIMEOUT_S)
        for value in (1.0, 1.0, 1.5):
            gateway.report(voltage_id, 1.0, start_us)
            gateway.report(voltage_id, value, start_us + 1000)
            gateway.report(breaker_id, "open", start_us + 2000, Quality.SUBSTITUTED)
            await gateway.drain(TIMEOUT_S)
    end_us = start_us + 4000
    query = {"gateway_id": gateway.gateway_id, "start": format_time(start_us), "end": format_time(end_us), "limit": 1}
    rows, after = [], None
    while not rows or after:
        page = await operator.request_json("GET", "/v1/readings", {**query, "after": after})
        rows += [(item["sensor_id"], item["value"], item["quality"], item["is_conflict"]) for item in page["readings"]]
        after = page["next_after"]
    assert rows == [
        (voltage_id, 1.0, [], False),
        (voltage_id, 1.0, [], True),
        (voltage_id, 1.5, [], True),
        (breaker_id, "open", ["substituted"], False),
    ]
    assert (await operator.read_readings(start_us, end_us, sensor_id=voltage_id))["value"].tolist() == [1, 1, 1.5]

    checksums = await operator.get_checksums(start_us, end_us, 2000, gateway_indices=[1, 0])
    assert checksums["count"].tolist() == [[0, 0], [3, 1]]
    query = {"gateway_id": gateway.gateway_id, "start": query["start"], "end": query["end"], "interval_us": 2000}
    (row,) = await operator.request_json("GET", "/v1/checksums", query)
    assert [int(text, 16) for text in row["checksums"]] == checksums["checksum"][1].tolist()


async def test_gateway_that_reports_is_told_from_silent_ones(running_cluster, small_system, operator):
    async with create_gateway(running_cluster, small_system, 1) as gateway, asyncio.timeout(TIMEOUT_S):
        while gateway.gateway_id not in [
            item.gateway_id for item in (await operator.list_gateways(status="reporting")).gateways
        ]:
            await asyncio.sleep(0.2)
    report = await operator.list_gateways(limit=3)
    assert sum(report.counts.values()) == len(small_system.sensors.gateway_id)
    assert [item.status in ("silent", "unknown") for item in report.gateways] == [True] * 3


async def test_override_has_its_author_is_audited_and_can_be_withdrawn(running_cluster, small_system, operator):
    breaker_id = small_system.sensors.id[small_system.breakers.sensor_index[0]].decode()
    created = await operator.report_breaker(breaker_id, "open", reason="seen on site", duration_s=3600)
    assert (created.author, created.position, created.sensor.sensor_id) == ("operator", "open", breaker_id)
    await wait_for_overrides(operator, [created])

    await operator.withdraw_override("breaker_position", breaker_id, reason="wrong bay")
    await wait_for_overrides(operator, [])
    # A copy of the first request, which a paused node executes late, must not bring the report back.
    body = {"kind": "breaker_position", "sensor_id": breaker_id, "position": "open", "reason": "seen on site"}
    await operator.request("POST", "/v1/overrides", body={**body, "duration_s": 3600, "created_at": created.created_at})
    await wait_for_overrides(operator, [])

    async with create_client(running_cluster, "administrator") as administrator:
        records = await administrator.list_audit_records()
        assert any(
            record.name == "operator" and "wrong bay" in record.body and record.status == 200 for record in records
        )
        assert len((await administrator.get_cluster_status())["nodes"]) == len(running_cluster.config.nodes)


async def test_invalid_overrides_are_refused_with_their_cause(running_cluster, small_system, operator):
    voltage_id = find_sensor_id(small_system, 0, SensorKind.VOLTAGE_PU)
    with pytest.raises(InvalidInputError, match="not the ID of a breaker"):
        await operator.report_breaker(voltage_id, "open", reason="x", duration_s=60)
    with pytest.raises(InvalidInputError, match="reason"):
        await operator.suppress_sensor(voltage_id, reason=" ", duration_s=60)
    with pytest.raises(InvalidInputError, match="duration_s"):
        await operator.suppress_sensor(voltage_id, reason="x", duration_s=1e9)
    with pytest.raises(NotFoundError, match="sensor_id='missing'"):
        await operator.suppress_sensor("missing", reason="x", duration_s=60)
    body = {"kind": "suppression", "sensor_id": voltage_id, "reason": "x", "duration_s": 60}
    with pytest.raises(InvalidInputError, match="created_at"):
        await operator.request("POST", "/v1/overrides", body={**body, "created_at": "2020-01-01T00:00:00Z"})
    async with create_client(running_cluster, "viewer") as viewer:
        with pytest.raises(PermissionDeniedError):
            await viewer.suppress_sensor(voltage_id, reason="x", duration_s=60)
