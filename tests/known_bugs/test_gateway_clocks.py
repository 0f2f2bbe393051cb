"""Open bugs of gateway clocks. For each, the journal has a second history that looks the same."""

import pytest

from gridtwin.model.sensors import Quality
from gridtwin.model.times import get_system_time_us
from tests.ingest.harness import TIMEOUT_S, AdjustableClock, start_shard
from tests.ingest.test_clock_verdicts import gateway_machine, pause_machine, read_qualities, send_with_clock

__all__ = ["gateway_machine"]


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
