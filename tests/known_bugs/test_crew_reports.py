"""Open bugs in how readings dispute and overrule crew reports."""

import asyncio
import time

import numpy as np
import pytest
from msgspec.structs import replace

from gridtwin.cli import model_changes
from gridtwin.client.gateway import GatewayClient
from gridtwin.cluster.initialization import get_profile_path
from gridtwin.model.frame import NO_AGE_US, Evidence
from gridtwin.model.sensors import SensorKind
from gridtwin.model.times import get_system_time_us
from gridtwin.protocol.batch import create_batches
from gridtwin.rollout.overrides import OverrideGuard
from gridtwin.runtime.profile import load_gateway_profiles
from gridtwin.telemetry.overrides import decode_override, encode_override
from tests.estimation.support import create_case
from tests.history.support import send_readings
from tests.polling import TIMEOUT_S
from tests.rollout.support import save_model
from tests.rollout.test_moved_gateways import cluster, create_tied_model, list_sensor_rows  # noqa: F401
from tests.telemetry.support import CLOSED, OPEN, build_view, create_payload, get_time_us
from tests.telemetry.test_evidence import create_override, get_evidence
from tests.telemetry.test_overruling import report_loaded_breaker_open, send_analog_readings, site  # noqa: F401


def create_disputed_report(sensor_id, created_s, disputed_s):
    report = decode_override(create_override(sensor_id, created_s, 10, "open"))
    return encode_override(replace(report, disputed_at_us=get_time_us(disputed_s)))


@pytest.mark.xfail(raises=AssertionError, reason="Q32: a reading from before a dispute settles it")
def test_a_resent_agreement_from_before_the_dispute_does_not_settle_it():
    """A rebuilt table lacks the reading that caused the dispute."""
    resent = create_payload("gw-far", [("cb-periodic", -100, OPEN)])
    report = create_disputed_report("cb-periodic", -60, -50)
    assert get_evidence(report, resent, sensor_id="cb-periodic") != Evidence.OVERRIDE


@pytest.mark.xfail(raises=AssertionError, reason="Q33: a settled dispute depends on a reading that a rebuild omits")
def test_a_rebuilt_table_applies_the_same_disputed_reports():
    overrides = create_disputed_report("cb-change", -60, -50), create_override("cb-change", -40, 10)
    stuck = create_payload("gw-a", [("cb-change", -1, CLOSED)])
    old_agreement = create_payload("gw-b", [("cb-second", -100, OPEN)])
    assert get_evidence(*overrides, stuck) == get_evidence(*overrides, stuck, old_agreement)


@pytest.mark.xfail(raises=AssertionError, reason="Q34: a change during a suppression overrules a report afterwards")
def test_a_change_of_a_suppressed_sensor_only_disputes_a_report_after_the_suppression():
    scans = [("cb-periodic", time_s, CLOSED if time_s >= -40 else OPEN) for time_s in range(-45, 1)]
    payloads = [create_payload("gw-far", [scan]) for scan in scans]
    overrides = create_override("cb-periodic", -50, 10, "open"), create_override("cb-periodic", -50, -2)
    assert build_view(*overrides, *payloads).get_breaker("cb-periodic")["change_age_us"] == NO_AGE_US


@pytest.mark.parametrize("cluster", [2], indirect=True)
@pytest.mark.xfail(raises=AssertionError, reason="Q35: a mark just before a move stays on the old shard")
async def test_a_late_operation_just_before_a_move_overrules_the_report(cluster, small_system, monkeypatch):  # noqa: F811
    client, gateway, loop = cluster.client, cluster.field.clients[cluster.gateway_id], asyncio.get_running_loop()
    breaker_id = small_system.sensors.id[list_sensor_rows(small_system, 0, SensorKind.BREAKER)[0]].decode()
    cluster.field.values.update({name: {} for name in cluster.field.values})
    await asyncio.sleep(1)
    await client.report_breaker(breaker_id, "open", reason="seen", duration_s=3600)
    time_us, prepare_activation = get_system_time_us(), OverrideGuard.prepare_activation
    await asyncio.sleep(7)
    sent = asyncio.Event()

    async def send_operation():
        if not sent.is_set():
            sent.set()
            wire_index = np.full(2, gateway.sensor_ids.index(breaker_id))
            for batch in create_batches(wire_index, time_us + np.array([0, 100_000]), np.array([OPEN, CLOSED])):
                gateway.submit_encoded(batch.body, batch.base_time_us, 0)
            await gateway.drain(TIMEOUT_S)

    async def prepare_and_send(guard):
        await prepare_activation(guard)
        await asyncio.wrap_future(asyncio.run_coroutine_threadsafe(send_operation(), loop))

    monkeypatch.setattr(OverrideGuard, "prepare_activation", prepare_and_send)
    path = save_model(create_tied_model(small_system, 0, 1), cluster.tmp_path / "next")
    await asyncio.to_thread(model_changes.apply_model, cluster.config_path, path)
    await asyncio.sleep(4)
    assert (await client.list_overrides())[0].overruled_at


@pytest.mark.xfail(raises=AssertionError, reason="Q36: a status change overrules a report before flows can confirm it")
async def test_a_failing_contact_does_not_overrule_a_report_that_flows_confirm(site):  # noqa: F811
    system, sensors = site.system, np.arange(len(site.system.sensors))
    case = create_case(system)
    breaker = int(np.abs(case.branch_truth[system.breakers.branch_index, 0]).argmax())
    sensor_id, values = system.sensors.id[system.breakers.sensor_index[breaker]].decode(), case.value.copy()
    await site.client.report_breaker(sensor_id, "closed", reason="seen", duration_s=3600)
    for position in (CLOSED, CLOSED, *[OPEN] * 6):
        values[(system.sensors.kind == SensorKind.BREAKER) & (system.sensor_target_index == breaker)] = position
        await send_readings(site.supervisor, system, sensors, np.full(len(sensors), get_system_time_us()), values)
    assert not (await site.client.list_overrides())[-1].overruled_at


@pytest.mark.xfail(raises=AssertionError, reason="Q37: a timely heartbeat makes late flows count as used")
async def test_late_flows_of_gateways_with_timely_heartbeats_overrule_a_report(site):  # noqa: F811
    await report_loaded_breaker_open(site)
    time_us = get_system_time_us() + 100_000

    async def send_heartbeats(gateway_id, profile):
        async with GatewayClient.from_profile(
            gateway_id, profile, spool_directory=None, flush_interval_s=None
        ) as client:
            for _ in range(14):
                await asyncio.sleep(0.5)
                client.submit_encoded(b"", now_us := get_system_time_us(), now_us)

    profiles = load_gateway_profiles(get_profile_path(site.supervisor.config_path, "gateways"))
    await asyncio.gather(*(send_heartbeats(*item) for item in profiles.items()))
    await send_analog_readings(site, time_us)
    deadline_s = time.monotonic() + 10
    while not (report := (await site.client.list_overrides())[-1]).overruled_at and time.monotonic() < deadline_s:
        await asyncio.sleep(0.2)
    assert report.overruled_at
