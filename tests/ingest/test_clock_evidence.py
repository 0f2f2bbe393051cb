"""A reading's verdict follows the evidence on its clock, whichever batch, connection or process carries it."""

import asyncio

import pytest

from gridtwin.client.gateway_clock_verdicts import Boot, ClockSample, ClockStamp, judge_stamp
from gridtwin.model.sensors import Quality
from gridtwin.model.times import get_system_time_us
from gridtwin.protocol import gateway as wire
from gridtwin.protocol.batch import create_batches
from tests.ingest.harness import TIMEOUT_S, AdjustableClock, start_shard, wait_until
from tests.ingest.test_clock_verdicts import (
    FAST,
    SLOW,
    gateway_machine,
    pause_machine,
    read_qualities,
    simulate_reboot,
)
from tests.ingest.test_server import create_message
from tests.telemetry.support import get_wire_index

__all__ = ["gateway_machine"]


async def replay_spool(shard, clock=get_system_time_us):
    async with shard.create_client(clock=clock, spool_directory=shard.spool_directory) as client:
        await client.drain(TIMEOUT_S)


@pytest.mark.parametrize("method", ["report", "submit_encoded", "spool"])
async def test_a_resend_after_a_slew_judges_each_reading_by_its_own_time(shard, gateway_machine, method):
    gateway_machine.offset_s = -2
    async with shard.create_client(clock=gateway_machine, spool_directory=shard.spool_directory) as client:
        slow_us, gateway_machine.offset_s = gateway_machine(), 0
        await wait_until(lambda: not client._clock.judges[0].is_wrong)
        client.report("v", 2.0, good_us := gateway_machine() + 1000)
        await client.drain(TIMEOUT_S)
        await asyncio.sleep(5.1 if method == "report" else 1.1)
        if method == "spool":
            client.disconnect()
        if method == "report":
            client.report("v", 1.0, slow_us)
            client.report("v", 2.0, good_us)
        else:
            for batch in create_batches(get_wire_index("v"), [slow_us, good_us], [1.0, 2.0]):
                client.submit_encoded(batch.body, batch.base_time_us, 0)
        if method != "spool":
            await client.drain(TIMEOUT_S)
    await replay_spool(shard)
    assert read_qualities(shard) == {1: SLOW, 2: 0}


async def test_an_acknowledged_reading_that_is_reported_again_after_a_pause_stays_good(shard, gateway_machine):
    async with shard.create_client(clock=gateway_machine) as client:
        client.report("v", 1.0, time_us := gateway_machine())
        await client.drain(TIMEOUT_S)
        client.disconnect()
        await asyncio.sleep(1.5)
        pause_machine(gateway_machine, 2)
        client.start()
        await client.wait_until_connected(TIMEOUT_S)
        client.submit_encoded(create_batches(get_wire_index("v"), time_us, 1.0)[0].body, time_us, 0)
        await client.drain(TIMEOUT_S)
    assert read_qualities(shard) == {1: 0}


@pytest.mark.parametrize("restarts", [False, True])
async def test_a_step_in_an_outage_is_judged_after_a_reboot(shard, monkeypatch, restarts):
    clock = AdjustableClock()
    options = {"clock": clock, "spool_directory": shard.spool_directory, "may_be_paused": False}
    async with shard.create_client(**options) as client:
        client.disconnect()
        for value, clock.offset_s in enumerate((0, -20, 20, 0)):
            if restarts:
                await client.close()
                client = shard.create_client(**options)
            client.report("v", value)
            client.flush()
        await client.close()
    simulate_reboot(monkeypatch)
    await replay_spool(shard)
    assert read_qualities(shard) == {0: 0, 1: SLOW, 2: FAST, 3: 0}


@pytest.mark.parametrize(("drops_packets", "restarts"), [(True, False), (False, True), (True, True)])
async def test_a_pause_in_an_outage_flags_what_no_node_has_stored(shard, gateway_machine, drops_packets, restarts):
    async with shard.create_client(clock=gateway_machine, spool_directory=shard.spool_directory) as client:
        client.report("v", 1.0)
        await client.drain(TIMEOUT_S)
        if not drops_packets:
            client.disconnect()
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(client._delivery.live, "write_message", lambda _: None)
            pause_machine(gateway_machine, 2)
            client.report("v", 2.0)
            client.flush()
            client.disconnect()
        if not restarts:
            client.start()
            await client.drain(TIMEOUT_S)
    await replay_spool(shard, gateway_machine)
    assert read_qualities(shard) == {1: 0, 2: SLOW}


@pytest.mark.parametrize("damages_file", [False, True])
async def test_a_spooled_reading_that_was_acknowledged_stays_good_after_a_pause(shard, gateway_machine, damages_file):
    async with shard.create_client(clock=gateway_machine, spool_directory=shard.spool_directory) as client:
        client.disconnect()
        client.report("v", 1.0)
    segments = {path: path.read_bytes() for path in shard.spool_directory.glob("*.spool")}
    await replay_spool(shard, gateway_machine)
    for path, data in segments.items():  # The process has ended before the segment's last acknowledgement.
        path.write_bytes(data)
    if damages_file:
        (shard.spool_directory / "clock.json").write_bytes(b"\xff")
    pause_machine(gateway_machine, 2)
    await replay_spool(shard, gateway_machine)
    assert read_qualities(shard) == {1: 0}


async def test_a_future_report_that_the_link_delays_is_flagged(shard, monkeypatch):
    async with shard.create_client(flush_interval_s=None) as client:
        live, messages = client._delivery.live, []
        with monkeypatch.context() as patch:
            patch.setattr(live, "write_message", messages.append)
            patch.setattr(live.link, "handle_tick", lambda _: None)
            future_us = get_system_time_us() + 2_000_000
            client.submit_encoded(create_batches(get_wire_index("v"), future_us, 1.0)[0].body, future_us, 0)
            await wait_until(lambda: messages and get_system_time_us() > future_us)
            live.link.connection.transport.write(b"".join(messages))
            await client.drain(TIMEOUT_S)
    assert read_qualities(shard) == {1: FAST}


@pytest.mark.parametrize(
    ("end", "is_undecided", "is_flagged"),
    [
        (ClockSample(5_600_000, 7_000_000, 500, 1_400_000), True, False),
        (ClockSample(8_000_000, 8_001_000, -500, 500), False, True),
        (ClockSample(8_000_000, 8_001_000, 1_999_500, 2_000_500), False, False),
    ],
)
def test_a_future_report_is_excused_only_by_a_sample_that_shows_a_pause(end, is_undecided, is_flagged):
    boot = Boot(True, (ClockSample(0, 200, -100, 100), end), 20_000_000)
    verdict = judge_stamp(boot, ClockStamp(0, 5_600_000, 7_600_000, ()))
    assert (verdict.is_undecided, bool(verdict.flagged_ranges)) == (is_undecided, is_flagged)


async def test_a_single_resent_reading_with_the_present_time_of_a_slow_clock_stays_good(shard):
    async with shard.create_client(clock=AdjustableClock(-7)) as slow_client:
        time_us = get_system_time_us() - 7_000_000
        async with shard.create_client() as client:
            client.report("v", 1.0, time_us)
            await client.drain(TIMEOUT_S)
        slow_client.report("v", 1.0, time_us)
        await slow_client.drain(TIMEOUT_S)
    assert read_qualities(shard) == {1: 0}


async def test_a_pause_in_an_outage_has_no_date_and_flags_the_backlog_from_before_it(shard, gateway_machine):
    async with shard.create_client(clock=gateway_machine) as client:
        client.disconnect()
        client.report("v", 1.0)
        client.flush()
        pause_machine(gateway_machine, 2)
        client.start()
        await client.drain(TIMEOUT_S)
    assert read_qualities(shard) == {1: SLOW}


@pytest.mark.parametrize("step_s", [0, 2])
async def test_a_reboot_flags_the_unproven_backlog_of_a_machine_that_may_be_paused(
    shard, gateway_machine, monkeypatch, step_s
):
    clock = AdjustableClock()
    async with shard.create_client(clock=clock, spool_directory=shard.spool_directory) as client:
        client.disconnect()
        pause_machine(gateway_machine, 2)
        clock.offset_s = step_s - 2
        client.report("v", 1.0)
    simulate_reboot(monkeypatch)
    await replay_spool(shard)
    assert read_qualities(shard) == {1: FAST if step_s else SLOW}


@pytest.mark.parametrize("has_sample", [False, True])
async def test_a_boot_that_never_reached_the_cluster_is_flagged(shard, monkeypatch, has_sample):
    options = {"spool_directory": shard.spool_directory, "may_be_paused": False}
    await replay_spool(shard)
    with monkeypatch.context() as patch:
        if not has_sample:
            simulate_reboot(patch)
        client = shard.create_client(**options)
        client.report("v", 1.0)
        await client.close()
    monkeypatch.setattr("gridtwin.client.gateway_clock.read_boot_id", lambda: 54321)
    await replay_spool(shard)
    assert read_qualities(shard) == {1: 0 if has_sample else SLOW}


async def test_a_proof_outlasts_a_reboot(shard, monkeypatch):
    async with shard.create_client(spool_directory=shard.spool_directory) as client:
        client.disconnect()
        client.report("v", 1.0)
    async with shard.create_client(spool_directory=shard.spool_directory) as client:
        monkeypatch.setattr(client._delivery.replay, "handle_tick", lambda _: None)
        await client.wait_until_connected(TIMEOUT_S)
    assert not read_qualities(shard)
    simulate_reboot(monkeypatch)
    await replay_spool(shard)
    assert read_qualities(shard) == {1: 0}


async def test_a_lost_batch_without_a_claim_is_judged_again_after_a_pause(shard, gateway_machine):
    async with shard.create_client(clock=gateway_machine) as client:
        await wait_until(shard.list_intervals)
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(client._delivery.live, "write_message", lambda _: None)
            pause_machine(gateway_machine, 2)
            (batch,) = create_batches(get_wire_index("v"), gateway_machine(), 1.0)
            client.submit_encoded(batch.body, batch.base_time_us, 0)
            client.disconnect()
        await asyncio.sleep(1.5)
        client.start()
        await client.drain(TIMEOUT_S)
    assert read_qualities(shard) == {1: SLOW}


async def test_a_short_pause_of_the_machine_on_an_open_connection_is_flagged(shard, gateway_machine):
    async with shard.create_client(clock=gateway_machine) as client:
        pause_machine(gateway_machine, 2)
        client.report("v", 1.0)
        await client.drain(TIMEOUT_S)
    assert read_qualities(shard) == {1: SLOW}


async def test_a_time_that_was_read_before_the_correction_of_a_clock_is_flagged(shard):
    clock = AdjustableClock(-3600)
    async with shard.create_client(clock=clock) as client:
        time_us, clock.offset_s = clock(), 0
        client.report("v", 1.0, time_us)
        await client.drain(TIMEOUT_S)
    assert read_qualities(shard) == {1: SLOW}


async def test_a_clock_that_drifts_behind_on_an_open_connection_is_flagged(tmp_path):
    async with start_shard(tmp_path) as shard:
        connection = await shard.connect()
        for accepted in shard.servers[0]._connections:
            accepted.welcome_time_us -= 100 * 10**6
        for batch_id, lag_s in enumerate((0.5, 0.9, 1.3), 1):
            connection.writer.write(create_message(batch_id, values=batch_id, age_s=lag_s, clock_lead_s=-lag_s))
            response = await connection.receive()
        qualities = dict(shard.read_readings("v")[["value", "quality"]].tolist())
        assert isinstance(response, wire.Refusal) or qualities[3] == Quality.CLOCK_UNSYNCHRONIZED
