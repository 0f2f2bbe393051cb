"""Open bugs in the clock evidence that a gateway's spool keeps."""

import asyncio
import os
import time

import pytest

from tests.ingest.harness import TIMEOUT_S, start_shard
from tests.ingest.test_clock_evidence import replay_spool
from tests.ingest.test_clock_verdicts import SLOW, gateway_machine, pause_machine, read_qualities

__all__ = ["gateway_machine"]


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="J22: clock.json is synced in the event loop")
async def test_a_slow_spool_disk_opens_no_sequence_gap(tmp_path, monkeypatch):
    gaps = []
    async with (
        start_shard(tmp_path) as shard,
        shard.create_client(spool_directory=shard.spool_directory, on_gap=lambda: gaps.append(True)) as client,
    ):
        client.disconnect()
        client.report("v", 1.0)
        client.flush()
        await client._delivery.spool_remaining()
        with monkeypatch.context() as patch:
            patch.setattr(os, "fsync", lambda _: time.sleep(1.2))
            client.start()
            await client.drain(TIMEOUT_S)
        assert not gaps


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="J24: a batch with a late reading is spooled as final")
async def test_a_late_reading_does_not_make_its_batch_good_after_a_pause(tmp_path, gateway_machine):
    async with start_shard(tmp_path) as shard:
        async with shard.create_client(clock=gateway_machine, spool_directory=shard.spool_directory) as client:
            client.report("v", 1.0, time_us := gateway_machine())
            await client.drain(TIMEOUT_S)
            client.disconnect()
            await asyncio.sleep(1.3)
            pause_machine(gateway_machine, 2)
            client.report("v", 1.0, time_us)
            client.report("v", 2.0)
        await replay_spool(shard, gateway_machine)
        assert read_qualities(shard) == {1: 0, 2: SLOW}
