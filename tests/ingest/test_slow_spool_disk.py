"""A slow spool disk delays no transmission."""

import asyncio
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.ingest.harness import TIMEOUT_S, wait_until
from tests.ingest.test_clock_verdicts import read_qualities


def delay_spool_syncs(shard, monkeypatch):
    can_sync, fsync, syncing_threads = threading.Event(), os.fsync, []

    def delay_fsync(descriptor):
        if os.path.realpath(f"/proc/self/fd/{descriptor}").startswith(str(shard.spool_directory.resolve())):
            syncing_threads.append(threading.current_thread())
            if threading.current_thread() is not threading.main_thread():
                can_sync.wait()
        fsync(descriptor)

    monkeypatch.setattr(os, "fsync", delay_fsync)
    return can_sync, syncing_threads


@pytest.mark.parametrize("channel", ["live", "replay"])
async def test_no_batch_waits_until_a_clock_sample_is_synced(shard, monkeypatch, channel):
    async with shard.create_client(spool_directory=shard.spool_directory) as client:
        client.disconnect()
        client.report("v", 1.0, None if channel == "live" else client._clock.time_us - 60_000_000)
        client.flush()
        await client._delivery.spool_remaining()
        can_sync, syncing_threads = delay_spool_syncs(shard, monkeypatch)
        try:
            client.start()
            await client.wait_until_connected(TIMEOUT_S)
            client.report("v", 2.0)
            await wait_until(lambda: syncing_threads and 2 in read_qualities(shard))
            assert threading.main_thread() not in syncing_threads
            await client.drain(TIMEOUT_S)
        finally:
            can_sync.set()
        assert read_qualities(shard) == {1: 0, 2: 0}


async def test_the_spool_does_not_wait_for_the_default_thread_pool(shard):
    """Name lookups occupy that pool while no name server answers."""
    async with shard.create_client(spool_directory=shard.spool_directory) as client:
        client.disconnect()
        gate, loop = threading.Event(), asyncio.get_running_loop()
        loop.set_default_executor(ThreadPoolExecutor(1))
        blocker = loop.run_in_executor(None, gate.wait)
        try:
            client.report("v", 1.0)
            await wait_until(lambda: any(shard.spool_directory.glob("*.spool")))
        finally:
            gate.set()
            await blocker


async def test_a_new_sensor_table_and_new_addresses_are_synced_outside_the_event_loop(shard, monkeypatch):
    client = shard.create_client(spool_directory=shard.spool_directory)
    can_sync, syncing_threads = delay_spool_syncs(shard, monkeypatch)
    can_sync.set()
    async with client:
        assert b'"v"' in (shard.spool_directory / "gateway.json").read_bytes()
        assert (shard.spool_directory / "addresses.json").exists()
    assert syncing_threads
    assert threading.main_thread() not in syncing_threads


async def test_a_slow_spool_disk_opens_no_sequence_gap(shard, monkeypatch):
    gaps = []
    async with shard.create_client(spool_directory=shard.spool_directory, on_gap=lambda: gaps.append(True)) as client:
        client.disconnect()
        client.report("v", 1.0)
        client.flush()
        await client._delivery.spool_remaining()
        with monkeypatch.context() as patch:
            patch.setattr(os, "fsync", lambda _: time.sleep(1.2))
            client.start()
            await client.drain(TIMEOUT_S)
        assert not gaps
