"""Crew reports on a cluster of real processes: late evidence, restarts, failovers and model changes."""

import asyncio
import json
from dataclasses import replace
from types import SimpleNamespace

import numpy as np
import pytest

from gridtwin.client.gateway import GatewayClient
from gridtwin.client.operator import OperatorClient
from gridtwin.cluster.initialization import get_profile_path, initialize_cluster
from gridtwin.cluster.layout import Layout
from gridtwin.cluster.supervisor import Supervisor
from gridtwin.model.assembly import build_system
from gridtwin.model.frame import Evidence
from gridtwin.model.sensors import MAX_READING_AGE_US, Position, SensorKind
from gridtwin.model.state import Label, Reason
from gridtwin.model.times import get_system_time_us, parse_time
from gridtwin.runtime.profile import load_gateway_profiles, load_profile
from gridtwin.telemetry.layout import STATUS_LOOKBACK_US
from gridtwin.verification.model_edits import EditedModel
from tests.estimation.support import create_case, find_meshed_branches, replace_branches
from tests.history.support import (
    create_supervisor,
    deliver_readings,
    get_whole_state,
    send_readings,
    wait_for_complete_version,
)
from tests.polling import TIMEOUT_S
from tests.rollout.support import run_command, save_model
from tests.support.cluster_time import wait_until_expired, wait_until_time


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


async def test_a_report_is_overruled_when_the_versions_with_its_state_are_lost(small_system, tmp_path):
    """Q113. The report itself is on the shard of the readings, which keeps its disks."""
    layout = Layout(shard_count=1, result_shard_count=1, worker_count=1, api_count=1, history_count=1, whatif_count=0)
    config_path = initialize_cluster(tmp_path / "cluster", small_system, layout)
    breaker_id = small_system.sensors.id[small_system.breakers.sensor_index[0]].decode()

    async def get_reason():
        await wait_for_complete_version(supervisor)
        return get_whole_state(await client.get_update()).breakers[0]["reason"]

    with Supervisor(config_path) as supervisor:
        supervisor.wait_until_ready()
        async with OperatorClient(get_profile_path(config_path, "operator"), timeout_s=TIMEOUT_S) as client:
            await client.report_breaker(breaker_id, "open", reason="seen on site", duration_s=3600)
            assert await get_reason() == Reason.OVERRIDE
            lost_names = [node.name for node in supervisor.nodes if node.shard == 1]
            # A worker can also read the states from an API node's cache, and they are then not lost.
            supervisor.processes.stop(["worker-0", "api-0"])
            for name in lost_names:
                supervisor.wipe_node(name, restart=False)
            supervisor.processes.start([*lost_names, "worker-0", "api-0"])
            async with asyncio.timeout(TIMEOUT_S):
                while "--confirm" not in (output := (await run_command("log", "accept-loss", config_path, 1))[1]):
                    pass
            status, output = await run_command("log", "accept-loss", config_path, 1, "--confirm", output.split()[-1])
            assert status == 0, output
            async with asyncio.timeout(TIMEOUT_S):
                while (await run_command("cluster", "status", config_path))[0]:
                    pass
            assert await get_reason() != Reason.OVERRIDE
            assert (await client.list_overrides())[0].overruled_at
            await client.report_breaker(breaker_id, "open", reason="seen again", duration_s=3600)
            assert await get_reason() == Reason.OVERRIDE


@pytest.fixture
async def site(request, small_system, tmp_path):
    """A cluster in which only the sensors of one breaker report, so that no flow tells its position."""
    periodic = replace(small_system.sensors, is_on_change=np.zeros(len(small_system.sensors), np.bool_))
    grid, zeros = small_system.grid, np.zeros(len(small_system.grid.branches))
    if getattr(request, "param", None) == "uncharged":
        grid = replace_branches(grid, from_susceptance_pu=zeros, to_susceptance_pu=zeros)
    system = build_system(grid, periodic, 4)
    sensors = np.flatnonzero((system.sensors.kind == SensorKind.BREAKER) & (system.sensor_target_index == 0))
    sensor_ids = [sensor_id.decode() for sensor_id in system.sensors.id[sensors]]

    async def send_positions(*positions):
        """Return once a version has had the last position as fresh evidence."""
        values, evidence = np.repeat(np.array(positions, float), len(sensors)), None
        while evidence not in (Evidence.FRESH, Evidence.CONFLICT):
            times_us = np.repeat(get_system_time_us() - 100_000 * np.arange(len(positions))[::-1], len(sensors))
            version = await send_readings(supervisor, system, np.tile(sensors, len(positions)), times_us, values)
            evidence = get_whole_state(await client.get_update(version=version)).breakers[0]["evidence"]

    async def wait_for_breaker(is_expected):
        while not is_expected(row := get_whole_state(await client.get_update()).breakers[0]):
            await asyncio.sleep(0.1)
        return row

    with create_supervisor(tmp_path, system) as supervisor:
        supervisor.wait_until_ready()
        profile = load_profile(get_profile_path(supervisor.config_path, "operator"))
        async with OperatorClient(profile, timeout_s=TIMEOUT_S) as client:
            await client.report_breaker(sensor_ids[0], "open", reason="seen on site", duration_s=3600)
            await wait_for_complete_version(supervisor)
            yield SimpleNamespace(**locals())


def is_in_outage(row):
    return row["evidence"] in (Evidence.EXPIRED, Evidence.SEQUENCE_GAP, Evidence.OVERRIDE)


async def test_a_reported_operation_overrules_an_earlier_report(site):
    async with asyncio.timeout(TIMEOUT_S):
        await site.send_positions(Position.OPEN, Position.CLOSED)
        assert (await site.wait_for_breaker(is_in_outage))["label"] == Label.UNKNOWN
    assert (await site.client.list_overrides())[0].overruled_at


async def test_an_operation_that_arrives_late_overrules_an_earlier_report(site):
    times_us = np.repeat(get_system_time_us() + np.array([0, 100_000]), len(site.sensors))
    values = np.repeat(np.array([Position.OPEN, Position.CLOSED], float), len(site.sensors))
    await wait_until_expired(site.client, times_us[-1])
    version = await send_readings(site.supervisor, site.system, np.tile(site.sensors, 2), times_us, values)
    assert get_whole_state(await site.client.get_update(version=version)).breakers[0]["label"] == Label.UNKNOWN
    async with asyncio.timeout(TIMEOUT_S):
        assert (await site.wait_for_breaker(is_in_outage))["label"] == Label.UNKNOWN
    assert parse_time((await site.client.list_overrides())[0].overruled_at) == times_us[-1] + MAX_READING_AGE_US


async def test_an_operation_before_a_long_restart_overrules_an_earlier_report(site):
    processes, log_names = site.supervisor.processes, [node.name for node in site.supervisor.config.get_nodes("log")]
    processes.stop(["sequencer-0"])
    times_us = np.repeat(get_system_time_us() + np.array([0, 100_000]), len(site.sensors))
    values = np.repeat(np.array([Position.OPEN, Position.CLOSED], float), len(site.sensors))
    await deliver_readings(site.supervisor, site.system, np.tile(site.sensors, 2), times_us, values)
    await wait_until_time(times_us[-1] + STATUS_LOOKBACK_US + 3_000_000)
    processes.stop(log_names)
    processes.start([*log_names, "sequencer-0"])
    version = await wait_for_complete_version(site.supervisor)
    assert get_whole_state(await site.client.get_update(version=version)).breakers[0]["label"] == Label.UNKNOWN


async def send_analog_readings(site, time_us, kind=None):
    kinds = site.system.sensors.kind
    sensors = np.flatnonzero(kinds != SensorKind.BREAKER if kind is None else kinds == kind)
    values = create_case(site.system).value[sensors]
    await deliver_readings(site.supervisor, site.system, sensors, np.full(len(sensors), time_us), values)


async def report_loaded_breaker_open(site):
    """Return the index of the breaker with the largest flow, which then has the newest report."""
    breakers = site.system.breakers
    breaker = int(np.abs(create_case(site.system).branch_truth[breakers.branch_index, 0]).argmax())
    sensor_id = site.system.sensors.id[breakers.sensor_index[breaker]].decode()
    await site.client.report_breaker(sensor_id, "open", reason="seen on site", duration_s=3600)
    return breaker


async def wait_until_overruled(site):
    async with asyncio.timeout(TIMEOUT_S):
        while not (await site.client.list_overrides())[-1].overruled_at:
            await asyncio.sleep(0.2)


async def test_a_disputed_report_applies_in_an_outage_only_if_the_sensor_is_suppressed(site):
    async with asyncio.timeout(TIMEOUT_S):
        await site.send_positions(Position.CLOSED)
        assert (await site.wait_for_breaker(is_in_outage))["label"] == Label.UNKNOWN
        await site.client.suppress_sensor(site.sensor_ids[0], reason="stuck", duration_s=3600)
        row = await site.wait_for_breaker(lambda row: row["reason"] == Reason.OVERRIDE)
    assert row["position"] == Position.OPEN


async def test_late_flows_of_gateways_with_timely_heartbeats_overrule_a_report(site):
    await report_loaded_breaker_open(site)
    time_us = get_system_time_us() + 100_000

    async def send_heartbeats(gateway_id, profile):
        async with GatewayClient.from_profile(
            gateway_id, profile, spool_directory=None, flush_interval_s=None
        ) as client:
            while get_system_time_us() < time_us + MAX_READING_AGE_US + 2_000_000:
                await asyncio.sleep(0.5)
                client.submit_encoded(b"", now_us := get_system_time_us(), now_us)

    profiles = load_gateway_profiles(get_profile_path(site.supervisor.config_path, "gateways"))
    await asyncio.gather(*(send_heartbeats(*item) for item in profiles.items()))
    await send_analog_readings(site, time_us)
    await wait_until_overruled(site)


async def test_flows_before_a_long_restart_overrule_an_earlier_report(site):
    processes, log_names = site.supervisor.processes, [node.name for node in site.supervisor.config.get_nodes("log")]
    await report_loaded_breaker_open(site)
    processes.stop(["sequencer-0"])
    await send_analog_readings(site, time_us := get_system_time_us())
    await wait_until_time(time_us + STATUS_LOOKBACK_US + 3_000_000)
    processes.stop([*log_names, "history-0"])
    processes.start([*log_names, "history-0", "sequencer-0"])
    await wait_until_overruled(site)


@pytest.mark.parametrize("trigger", [None, "restart"])
async def test_late_flows_of_gateways_with_a_newer_reading_overrule_a_report(site, trigger):
    await report_loaded_breaker_open(site)
    await wait_until_expired(site.client, time_us := get_system_time_us() + 100_000)
    await send_analog_readings(site, voltage_time_us := get_system_time_us(), SensorKind.VOLTAGE_PU)
    if trigger:
        await wait_until_expired(site.client, voltage_time_us)
        site.supervisor.processes.stop(
            names := [f"log-{shard}-2" for shard in range(site.supervisor.config.shard_count)]
        )
        site.supervisor.processes.start(names)
        await asyncio.to_thread(site.supervisor.wait_until_ready)
    await send_analog_readings(site, time_us)
    await wait_until_overruled(site)


@pytest.mark.parametrize("offset_s", [0, 6])
async def test_late_voltages_keep_a_report_and_hide_no_flows_that_arrive_after_them(site, offset_s):
    breaker, time_us = await report_loaded_breaker_open(site), get_system_time_us() + 100_000
    await wait_until_expired(site.client, time_us + offset_s * 10**6)
    await send_analog_readings(site, time_us + offset_s * 10**6, SensorKind.VOLTAGE_PU)
    await wait_until_applied(site, breaker)
    await send_analog_readings(site, time_us)
    await wait_until_overruled(site)


async def test_late_flows_from_before_a_model_change_overrule_a_report(site, tmp_path):
    await report_loaded_breaker_open(site)
    time_us, grid = get_system_time_us() + 100_000, site.system.grid
    await wait_until_expired(site.client, time_us)
    model = EditedModel(grid, site.system.sensors).add_open_line(10**6, *grid.buses.id[[0, -1]].tolist())
    path = save_model(model, tmp_path / "next")
    status, output = await run_command("model", "apply", site.supervisor.config_path, "--model", path)
    assert status == 0, output
    await send_analog_readings(site, time_us)
    await wait_until_overruled(site)


async def wait_until_applied(site, breaker):
    """Return once a version from after this call rests on the breaker's report."""
    await wait_for_complete_version(site.supervisor)
    async with asyncio.timeout(TIMEOUT_S):
        while get_whole_state(await site.client.get_update()).breakers["reason"][breaker] != Reason.OVERRIDE:
            await asyncio.sleep(0.1)


async def test_late_flows_withhold_a_report_until_a_history_node_has_reviewed_them(site):
    """Y210. The report on breaker 0 is correct, and the other is not."""
    processes, names = site.supervisor.processes, [node.name for node in site.supervisor.config.get_nodes("history")]
    await site.client.report_breaker(site.sensor_ids[0], "closed", reason="seen on site", duration_s=3600)
    breaker, time_us = await report_loaded_breaker_open(site), get_system_time_us() + 100_000
    await wait_until_applied(site, breaker)
    processes.stop(names)
    await wait_until_expired(site.client, time_us)
    await send_analog_readings(site, time_us)
    for restarted_names in ([], ["worker-0"]):
        processes.stop(restarted_names)
        processes.start(restarted_names)
        update = await site.client.get_update(version=await wait_for_complete_version(site.supervisor))
        assert get_whole_state(update).breakers["label"][[0, breaker]].tolist() == [Label.UNKNOWN] * 2
    processes.start(names)
    await wait_until_overruled(site)
    await wait_until_applied(site, 0)
    state = json.loads(
        await site.client.export_past_state(update.as_of_us - 1, (await site.client.get_status()).version)
    )
    labels = {item["id"]: item["position"]["label"] for item in state["breakers"]}
    breaker_ids = site.system.sensors.id[site.system.breakers.sensor_index[[0, breaker]]]
    assert [labels[item.decode()] for item in breaker_ids] == ["inferred", "unknown"]


async def report_both_ends_closed(site, branch):
    """Return the indices of the breakers of `branch`, which then have the only reports."""
    breakers = np.flatnonzero(site.system.breakers.branch_index == branch)
    assert len(breakers) == 2
    await site.client.withdraw_override("breaker_position", site.sensor_ids[0], reason="not needed")
    for sensor_id in site.system.sensors.id[site.system.breakers.sensor_index[breakers]]:
        await site.client.report_breaker(sensor_id.decode(), "closed", reason="seen on site", duration_s=3600)
    return breakers


@pytest.mark.parametrize("site", ["uncharged"], indirect=True)
@pytest.mark.parametrize("is_tie", [False, True])
async def test_a_trip_overrules_the_reports_at_both_ends_while_they_are_withheld(site, is_tie):
    system, processes = site.system, site.supervisor.processes
    branch = find_meshed_branches(system, is_tie, 1)[0]
    breakers, time_us = await report_both_ends_closed(site, branch), get_system_time_us() + 100_000
    await wait_until_applied(site, breakers[0])
    processes.stop(names := [node.name for node in site.supervisor.config.get_nodes("history")])
    await wait_until_expired(site.client, time_us)
    await send_analog_readings(site, time_us)
    sensors = np.flatnonzero(system.sensors.kind != SensorKind.BREAKER)
    values = create_case(system, open_ends=[(branch, 0), (branch, 1)]).value[sensors]
    async with asyncio.timeout(TIMEOUT_S):
        while get_whole_state(await site.client.get_update()).branches["reason"][branch, 0] != Reason.BREAKER_OPEN:
            times_us = np.full(len(sensors), get_system_time_us())
            await send_readings(site.supervisor, system, sensors, times_us, values)
    await wait_until_expired(site.client, times_us[0])
    processes.start(names)
    async with asyncio.timeout(TIMEOUT_S):
        while not all(item.overruled_at for item in await site.client.list_overrides()):
            assert Reason.OVERRIDE not in get_whole_state(await site.client.get_update()).breakers["reason"][breakers]
            await asyncio.sleep(0.2)


@pytest.mark.parametrize("site", ["uncharged"], indirect=True)
async def test_a_trip_late_in_a_replay_overrules_the_reports_at_both_ends(site):
    """Without charging, no flow tells which end is open. The start of the replay withholds both reports meanwhile."""
    system, branch = site.system, int(find_meshed_branches(site.system, False, 2)[1])
    cases = create_case(system), create_case(system, open_ends=[(branch, 0), (branch, 1)])
    await report_both_ends_closed(site, branch)
    sensors, times_us = (
        np.flatnonzero(system.sensors.kind != SensorKind.BREAKER),
        get_system_time_us() + np.array([0, 7_000_000]),
    )
    await wait_until_expired(site.client, times_us[-1])
    values = np.concatenate([case.value[sensors] for case in cases])
    await deliver_readings(site.supervisor, system, np.tile(sensors, 2), np.repeat(times_us, len(sensors)), values)
    async with asyncio.timeout(TIMEOUT_S):
        while not all(item.overruled_at for item in await site.client.list_overrides()):
            await asyncio.sleep(0.2)


async def test_a_failing_contact_does_not_overrule_a_report_that_flows_confirm(site):
    system, sensors = site.system, np.arange(len(site.system.sensors))
    case = create_case(system)
    breaker = int(np.abs(case.branch_truth[system.breakers.branch_index, 0]).argmax())
    sensor_id, values = system.sensors.id[system.breakers.sensor_index[breaker]].decode(), case.value.copy()
    await site.client.report_breaker(sensor_id, "closed", reason="seen", duration_s=3600)
    for position in (Position.CLOSED, Position.CLOSED, *[Position.OPEN] * 6):
        values[(system.sensors.kind == SensorKind.BREAKER) & (system.sensor_target_index == breaker)] = position
        await send_readings(site.supervisor, system, sensors, np.full(len(sensors), get_system_time_us()), values)
    assert not (await site.client.list_overrides())[-1].overruled_at
    await wait_until_expired(site.client, get_system_time_us())
    assert not (await site.client.list_overrides())[-1].overruled_at
    assert get_whole_state(await site.client.get_update()).breakers[breaker]["label"] == Label.UNKNOWN
