"""Concurrent overrides, and overrides across model changes, on a cluster of real processes."""

import asyncio
import random
import sys
from functools import partial
from types import SimpleNamespace
from unittest.mock import AsyncMock

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from gridtwin.cli import model_changes
from gridtwin.client.operator import OperatorClient
from gridtwin.cluster.initialization import get_profile_path
from gridtwin.errors import InvalidInputError
from gridtwin.metadata.factory import create_store
from gridtwin.model.sensors import SensorKind
from gridtwin.model.times import format_time, get_system_time_us, parse_time
from gridtwin.rollout.apply import ModelRollout
from gridtwin.runtime import clock
from gridtwin.runtime.profile import load_profile
from gridtwin.telemetry.override_writer import TARGET_PREFIX, TargetRecord, _identify_write
from gridtwin.verification.model_edits import EditedModel
from tests.history.support import create_supervisor, wait_for_complete_version
from tests.polling import TIMEOUT_S
from tests.rollout.support import run_command, save_model
from tests.support.credentials import fetch_credential


@pytest.fixture(scope="module")
def supervisor(small_system, tmp_path_factory):
    with create_supervisor(tmp_path_factory.mktemp("overrides"), small_system) as supervisor:
        supervisor.wait_until_ready()
        yield supervisor


@pytest.fixture
async def cluster(supervisor, small_system, tmp_path):
    """Each test starts with the first model, and uses its own breakers."""
    system, original = small_system, EditedModel(small_system.grid, small_system.sensors)
    profile = load_profile(get_profile_path(supervisor.config_path, "operator"))
    is_single = np.bincount(system.sensor_target_index[system.sensors.kind == SensorKind.BREAKER]) == 1
    rows = system.breakers.sensor_index[is_single & (system.breakers.side == 0)]
    breaker_ids = [sensor_id.decode() for sensor_id in system.sensors.id[rows]]

    def create_operator(name, node_index):
        credential = fetch_credential(supervisor.config_path, "operator", name)
        addresses = (profile.addresses[node_index],)
        return OperatorClient(replace(profile, addresses=addresses, credential=credential), timeout_s=TIMEOUT_S)

    def list_arguments(model):
        return "model", "apply", str(supervisor.config_path), "--model", str(save_model(model, tmp_path / "next"))

    async def apply_model(model, *options):
        status, output = await run_command(*list_arguments(model), *options)
        assert status == 0, output
        await wait_for_complete_version(supervisor)

    async def list_reasons(*sensor_ids):
        return [item.reason for item in await client.list_overrides() if item.sensor.sensor_id in sensor_ids]

    await apply_model(original, "--end-overrides")
    async with create_operator("first", 0) as client, create_operator("second", 1) as other_client:
        yield SimpleNamespace(**locals())


async def post_report(client, breaker_id, reason, duration_s=3600, **fields):
    body = {"kind": "breaker_position", "sensor_id": breaker_id, "position": "open", "reason": reason}
    return await client.request("POST", "/v1/overrides", body={**body, "duration_s": duration_s, **fields})


async def test_exactly_one_of_concurrent_conditional_reports_succeeds(cluster):
    for breaker_id in cluster.breaker_ids[10:20]:
        clients = [cluster.client, cluster.other_client] * 2
        requests = [post_report(client, breaker_id, str(n), replaces=None) for n, client in enumerate(clients)]
        results = await asyncio.gather(*requests, return_exceptions=True)
        accepted = [str(n) for n, result in enumerate(results) if not isinstance(result, InvalidInputError)]
        assert accepted == await cluster.list_reasons(breaker_id)


async def test_a_write_dated_before_the_newest_one_is_refused_and_a_repeated_one_is_not(cluster):
    client, breaker_id = cluster.client, cluster.breaker_ids[0]
    created_at = (await client.report_breaker(breaker_id, "open", reason="seen", duration_s=3600)).created_at
    with pytest.raises(InvalidInputError, match="newer override"):
        await post_report(client, breaker_id, "early", 0, created_at=format_time(parse_time(created_at) - 1000))
    await post_report(cluster.client, breaker_id, "seen", created_at=created_at, replaces=None)
    assert await cluster.list_reasons(breaker_id) == ["seen"]
    await client.withdraw_override("breaker_position", breaker_id, reason="wrong bay")
    with pytest.raises(InvalidInputError, match="withdrawn: wrong bay"):
        await post_report(client, breaker_id, "late", created_at=created_at)


async def test_a_repeated_request_that_was_never_logged_is_not_confirmed(cluster, supervisor):
    client, breaker_id = cluster.client, cluster.breaker_ids[21]
    store = create_store(supervisor.config, supervisor.security)
    earlier_keys = await store.list_prefix(TARGET_PREFIX)
    await post_report(client, breaker_id, "first")
    ((key, entry),) = (item for item in (await store.list_prefix(TARGET_PREFIX)).items() if item[0] not in earlier_keys)
    # The claim of a writer that stopped before its append, after PENDING_LIFETIME_US.
    record, time_us = msgspec.json.decode(entry.value, type=TargetRecord), get_system_time_us() // 1000 * 1000
    claimed = replace(record.last, reason="lost", created_at_us=time_us, expires_at_us=time_us + 3600 * 10**6)
    claim = TargetRecord(claimed, 0, [_identify_write(claimed)])
    assert await store.compare_and_swap(key, entry.revision, msgspec.json.encode(claim))
    await store.close()
    await post_report(client, breaker_id, "second")
    with pytest.raises(InvalidInputError, match="newer override"):
        await post_report(client, breaker_id, "lost", created_at=format_time(time_us))


async def test_undoing_a_change_revives_no_ended_override(cluster):
    client, (ended_id, kept_id) = cluster.client, cluster.breaker_ids[1:3]
    await client.report_breaker(ended_id, "open", reason="ended", duration_s=3600)
    await client.suppress_sensor(ended_id, reason="ended too", duration_s=3600)
    await client.report_breaker(kept_id, "open", reason="kept", duration_s=3600)
    model = cluster.original.remove_sensors(cluster.original.sensors.id == ended_id.encode())
    await cluster.apply_model(model, "--end-overrides")
    status, output = await run_command(*cluster.list_arguments(cluster.original))
    assert (status, f"suppression of {ended_id} by first: 'ended too'" in output) == (1, True), output
    await cluster.apply_model(cluster.original, "--end-overrides")
    assert await cluster.list_reasons(ended_id, kept_id) == ["kept"]
    await client.report_breaker(ended_id, "open", reason="again", duration_s=3600)
    assert await cluster.list_reasons(ended_id) == ["again"]


async def test_all_sensors_of_a_breaker_share_one_crew_report(cluster, small_system):
    client, breaker_id, sensors = cluster.client, cluster.breaker_ids[3], small_system.sensors
    await client.report_breaker(breaker_id, "open", reason="old", duration_s=3600)
    branch_id = small_system.grid.branches.id[sensors.element_index[sensors.id == breaker_id.encode()][0]]
    await cluster.apply_model(cluster.original.add_sensor("added", "a-gateway", SensorKind.BREAKER, branch_id, np.nan))
    assert "added" in [breaker["id"] for breaker in (await client.get_state())["breakers"]]
    await client.report_breaker("added", "closed", reason="new", duration_s=3600)
    assert await cluster.list_reasons(breaker_id, "added") == ["new"]
    await client.withdraw_override("breaker_position", breaker_id, reason="by its earlier ID")
    assert await cluster.list_reasons(breaker_id, "added") == []
    await cluster.apply_model(cluster.original)
    assert await cluster.list_reasons(breaker_id, "added") == []


async def test_a_report_that_is_entered_during_a_change_stops_it(cluster, supervisor):
    breaker_id, paused_name = cluster.breaker_ids[4], supervisor.config.get_nodes("worker")[0].name
    model = cluster.original.remove_sensors(cluster.original.sensors.id == breaker_id.encode())
    supervisor.pause_node(paused_name)  # The command waits for the only worker.
    try:
        process = await asyncio.create_subprocess_exec(
            sys.executable, "-m", "gridtwin", *cluster.list_arguments(model), stdout=asyncio.subprocess.PIPE
        )
        await process.stdout.readuntil(b"preparing")
        await cluster.client.report_breaker(breaker_id, "open", reason="meanwhile", duration_s=3600)
    finally:
        supervisor.resume_node(paused_name)
    output, _ = await process.communicate()
    assert (process.returncode, await cluster.list_reasons(breaker_id)) == (1, ["meanwhile"])
    assert f"breaker_position of {breaker_id} by first" in output.decode()
    await cluster.client.withdraw_override("breaker_position", breaker_id, reason="done")


async def test_a_wrong_clock_on_the_administrators_machine_hides_no_override(
    cluster, supervisor, monkeypatch, tmp_path
):
    breaker_id = cluster.breaker_ids[5]
    await cluster.client.report_breaker(breaker_id, "open", reason="recent", duration_s=3600)
    path = save_model(cluster.original.remove_sensors(cluster.original.sensors.id == breaker_id.encode()), tmp_path)
    monkeypatch.setattr(clock, "ClusterClock", partial(clock.ClusterClock, lambda: get_system_time_us() - 600 * 10**6))
    with pytest.raises(InvalidInputError, match="would end 1 overrides"):
        await asyncio.to_thread(model_changes.apply_model, supervisor.config_path, path)


async def test_random_writes_and_model_changes_agree_with_a_reference_model(cluster, small_system):
    """An override lasts until a later write to its target, or until the sensor that named the target leaves."""
    generator, sensors, breaker_ids = random.Random(1), small_system.sensors, cluster.breaker_ids[20:24]
    expected = {}  # The sensor ID and the reason, by kind and target.
    for step in range(6):
        model = cluster.original
        for breaker_id in breaker_ids:
            row, added_id = np.flatnonzero(sensors.id == breaker_id.encode())[0], f"{breaker_id}-added"
            if generator.random() < 0.5:
                branch_id = small_system.grid.branches.id[sensors.element_index[row]]
                model = model.add_sensor(added_id, f"a-{added_id}", SensorKind.BREAKER, branch_id, np.nan)
            if generator.random() < 0.3:
                model = model.remove_sensors(model.sensors.id == breaker_id.encode())
        await cluster.apply_model(model, "--end-overrides")
        listed_ids = (await cluster.client.get_model()).breakers.id
        first_ids = {
            name.removesuffix("-added"): name for name in listed_ids if name.removesuffix("-added") in breaker_ids
        }
        expected = {target: item for target, item in expected.items() if item[0].encode() in model.sensors.id}
        for index in range(6):
            listed = await cluster.list_reasons(*breaker_ids, *(f"{name}-added" for name in breaker_ids))
            assert sorted(listed) == sorted(reason for _, reason in expected.values()), (step, index)
            breaker_id, reason = generator.choice(sorted(first_ids)), f"{step}.{index}"
            kind, sensor_id = generator.choice(["breaker_position"] * 2 + ["suppression"]), first_ids[breaker_id]
            target = kind, sensor_id if kind == "suppression" else breaker_id
            duration_s, client = (
                generator.choice([0, 3600, 3600]),
                generator.choice([cluster.client, cluster.other_client]),
            )
            position = None if kind == "suppression" else "open"
            await post_report(client, sensor_id, reason, duration_s, kind=kind, position=position)
            expected.pop(target, None)
            if duration_s:
                expected[target] = sensor_id, reason


async def test_a_fence_that_is_renewed_after_the_activation_does_not_fail_the_change():
    context = SimpleNamespace(config=SimpleNamespace(nodes=(), get_nodes=lambda _: ()))
    rollout, activation = ModelRollout(context, TIMEOUT_S, print), object()
    rollout._find_activation = AsyncMock(side_effect=[None, None, activation])
    overrides = SimpleNamespace(prepare_activation=AsyncMock(side_effect=[None, InvalidInputError("retired")]))
    assert await rollout._activate_change(None, [], overrides) is activation
