"""A reading's verdict follows the evidence on its clock, whichever batch, connection or process carries it."""

import asyncio

import pytest

from gridtwin.client.gateway_clock_verdicts import ClockPeriod, ClockSample, ClockStamp, ClockStatus, TimeSource
from gridtwin.client.spool import Spool
from gridtwin.model.times import get_system_time_us
from gridtwin.protocol.batch import create_batches
from tests.ingest.harness import TIMEOUT_S, AdjustableClock, wait_until
from tests.ingest.test_clock_verdicts import (
    FAST,
    SLOW,
    gateway_machine,
    pause_machine,
    read_qualities,
    send_with_clock,
    simulate_reboot,
)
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
        await wait_until(lambda: not client._clock.is_wrong)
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
    async with shard.create_client(clock=clock, spool_directory=shard.spool_directory) as client:
        client.disconnect()
        for value, clock.offset_s in enumerate((0, -20, 20, 0)):
            if restarts:
                await client.close()
                client = shard.create_client(clock=clock, spool_directory=shard.spool_directory)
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
        await asyncio.sleep(1.5)  # The node judges the last second before a connection itself.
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


@pytest.mark.parametrize(("pause_us", "expected"), [(0, ClockStatus.FAST), (2_000_000, ClockStatus.UNVERIFIED)])
def test_a_delayed_sample_excuses_a_future_report_only_if_it_shows_a_pause(pause_us, expected):
    period = ClockPeriod(0, ClockSample(0, -100, 100), ClockSample(7_000_000, pause_us + 500, pause_us + 1_400_000))
    assert ClockStamp(2_000_000, TimeSource.OTHER, monotonic_us=5_600_000, period=period).compute_status() == expected


async def test_a_spool_without_epochs_is_flagged_from_the_start_of_a_proven_error(shard):
    clock = AdjustableClock(-20)
    await send_with_clock(shard, 1.0, start_us := clock(), -20)
    spool = Spool(shard.spool_directory, "gw-a")
    spool.write_batches(create_batches(get_wire_index("v"), [start_us + 100_000, start_us - 5_000_000], [2.0, 3.0]))
    spool.close()
    await wait_until(lambda: all(shard.servers[index]._wrong_clocks._clocks for index in range(3)))
    await replay_spool(shard, clock)
    assert read_qualities(shard) == {1: SLOW, 2: SLOW, 3: 0}
