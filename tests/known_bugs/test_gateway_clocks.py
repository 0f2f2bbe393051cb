"""Open bugs of gateway clocks. Each is in docs/known-issues.md."""

import asyncio

import pytest

from gridtwin.model.sensors import Quality
from gridtwin.model.times import get_system_time_us
from gridtwin.protocol.batch import create_batches
from tests.ingest.harness import TIMEOUT_S, AdjustableClock, start_shard, wait_until
from tests.ingest.test_client_claims import force_repetition, list_trusted_positions
from tests.ingest.test_clock_evidence import replay_spool
from tests.ingest.test_clock_offsets import monotonic_clock
from tests.ingest.test_clock_verdicts import (
    gateway_machine,
    pause_machine,
    read_qualities,
    send_with_clock,
    simulate_reboot,
)
from tests.telemetry.support import CLOSED, OPEN, get_wire_index

__all__ = ["gateway_machine", "monotonic_clock"]


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="J1: a resend with the slow clock's own time is flagged")
async def test_a_single_resent_reading_with_the_present_time_of_a_slow_clock_stays_good(tmp_path):
    clock = AdjustableClock(-7)
    async with start_shard(tmp_path) as shard, shard.create_client(clock=clock) as slow_client:
        time_us = get_system_time_us() - 7_000_000
        async with shard.create_client() as client:
            client.report("v", 1.0, time_us)
            await client.drain(TIMEOUT_S)
        slow_client.report("v", 1.0, time_us)
        await slow_client.drain(TIMEOUT_S)
        assert read_qualities(shard) == {1: 0}


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="J4: a machine's pause in an outage has no date")
async def test_a_pause_of_the_machine_does_not_flag_the_backlog_from_before_it(tmp_path, gateway_machine):
    async with start_shard(tmp_path) as shard, shard.create_client(clock=gateway_machine) as client:
        client.disconnect()
        client.report("v", 1.0)
        client.flush()
        pause_machine(gateway_machine, 2)
        client.start()
        await client.drain(TIMEOUT_S)
        assert read_qualities(shard) == {1: 0}


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="J5: no node saw a 0.3.0 gateway's clock turn slow")
async def test_the_backlog_of_an_old_gateway_from_before_the_first_proof_is_flagged(tmp_path):
    async with start_shard(tmp_path) as shard:
        for value, age_s in ((1.0, 4), (2.0, 7)):
            await send_with_clock(shard, value, get_system_time_us() - age_s * 10**6, -4)
        assert read_qualities(shard) == {1: Quality.CLOCK_UNSYNCHRONIZED, 2: Quality.CLOCK_UNSYNCHRONIZED}


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="J12: no sample follows a pause before a reboot")
@pytest.mark.parametrize(("step_s", "expected"), [(0, Quality.CLOCK_UNSYNCHRONIZED), (2, 0)])
async def test_a_pause_in_an_outage_is_judged_after_a_reboot(tmp_path, gateway_machine, monkeypatch, step_s, expected):
    clock = AdjustableClock()
    async with start_shard(tmp_path) as shard:
        async with shard.create_client(clock=clock, spool_directory=shard.spool_directory) as client:
            client.disconnect()
            pause_machine(gateway_machine, 2)
            clock.offset_s = step_s - 2
            client.report("v", 1.0)
        simulate_reboot(monkeypatch)
        await replay_spool(shard)
        assert read_qualities(shard) == {1: expected}


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="J13: the loss of an unclaimed batch is unknown")
async def test_a_lost_batch_without_a_claim_is_judged_again_after_a_pause(tmp_path, gateway_machine):
    async with start_shard(tmp_path) as shard, shard.create_client(clock=gateway_machine) as client:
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
        assert read_qualities(shard) == {1: Quality.CLOCK_UNSYNCHRONIZED}


@pytest.mark.xfail(raises=AssertionError, strict=False, reason="J4: a short pause looks like a delay until a sample")
async def test_a_short_pause_of_the_machine_on_an_open_connection_is_flagged(tmp_path, gateway_machine):
    async with start_shard(tmp_path) as shard, shard.create_client(clock=gateway_machine) as client:
        pause_machine(gateway_machine, 2)
        client.report("v", 1.0)
        await client.drain(TIMEOUT_S)
        assert read_qualities(shard) == {1: Quality.CLOCK_UNSYNCHRONIZED}


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="Z50: a crash loses the record of repetitions")
async def test_a_trip_that_is_reported_after_a_crash_is_one_change(tmp_path):
    async with start_shard(tmp_path) as shard:
        async with shard.create_client(spool_directory=shard.spool_directory) as client:
            client.report("cb-change", "closed", get_system_time_us() - 2_000_000)
            await client.drain(TIMEOUT_S)
            await force_repetition(shard, client, trip_us := get_system_time_us())
        (shard.spool_directory / "repetitions.json").unlink()  # Only `close` writes it.
        async with shard.create_client(spool_directory=shard.spool_directory) as client:
            for time_us in (trip_us, None):
                client.report("cb-change", "open", time_us)
            await client.drain(TIMEOUT_S)
        assert list_trusted_positions(shard) == [CLOSED, OPEN]
