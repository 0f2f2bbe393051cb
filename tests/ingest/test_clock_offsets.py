"""Later clock steps and restarts change no verdict."""

import asyncio

import pytest

from gridtwin.client.spool import Spool
from tests.ingest.harness import TIMEOUT_S, AdjustableClock, start_shard
from tests.ingest.test_clock_evidence import replay_spool
from tests.ingest.test_clock_verdicts import gateway_machine, pause_machine, read_qualities

__all__ = ["gateway_machine"]


async def test_later_small_steps_do_not_flag_a_late_reading(tmp_path):
    clock = AdjustableClock()
    async with start_shard(tmp_path) as shard, shard.create_client(clock=clock) as client:
        client.disconnect()
        await asyncio.sleep(1.7)
        client.report("v", 1.0, clock() - 1_300_000)
        client.flush()
        for clock.offset_s in (0.6, 1.2):
            client.flush()
        await asyncio.sleep(1.5)
        client.start()
        await client.drain(TIMEOUT_S)
        assert read_qualities(shard) == {1: 0}


async def test_restarts_keep_the_period_of_a_later_spool_segment(tmp_path, gateway_machine, monkeypatch):
    monkeypatch.setattr("gridtwin.client.spool.MAX_SEGMENT_BYTES", 1)
    async with start_shard(tmp_path) as shard:
        directory = shard.spool_directory
        async with shard.create_client(spool_directory=directory) as client:
            client.disconnect()
            pause_machine(gateway_machine, 2)  # The wall clock is corrected at once.
            for value in (1.0, 2.0):
                client.report("v", value)
                client.flush()
                await client._delivery.spool_remaining()
        segments = {path: path.read_bytes() for path in directory.glob("*.spool")}
        async with shard.create_client(spool_directory=directory) as client:
            await client.wait_until_connected(TIMEOUT_S)
            segments[directory / "clock.json"] = (directory / "clock.json").read_bytes()
            await client.drain(TIMEOUT_S)
        if read_qualities(shard) != {1: 0, 2: 0}:
            pytest.fail("the first replay was expected to store both readings as good")
        # The process takes one more sample, and ends before the last segment's last acknowledgement.
        for path, data in segments.items():
            path.write_bytes(data)
        spool = Spool(directory, "gw-a")
        for location in spool.recovered:
            if location.segment_number < spool.recovered[-1].segment_number:
                spool.release_batch(location)
        spool.save_samples(None)
        spool.close()
        await replay_spool(shard)
        assert read_qualities(shard) == {1: 0, 2: 0}
