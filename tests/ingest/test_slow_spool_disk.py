"""A slow spool disk delays only the batches that are on it."""

import asyncio
import json
import os
import threading
import time

import pytest

from gridtwin.model.times import get_monotonic_time_us, get_system_time_us
from tests.ingest.harness import TIMEOUT_S, wait_until
from tests.ingest.test_clock_verdicts import gateway_machine, pause_machine, read_qualities

__all__ = ["gateway_machine"]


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
async def test_only_spooled_batches_wait_until_a_clock_sample_is_synced(shard, monkeypatch, channel):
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
            if channel == "replay":
                await wait_until(lambda: client._delivery.replay.link.connection)
            await asyncio.sleep(0.5)
            assert read_qualities(shard) == {2: 0}
        finally:
            can_sync.set()
        await client.drain(TIMEOUT_S)
        assert read_qualities(shard) == {1: 0, 2: 0}


async def test_a_new_sensor_table_and_new_addresses_are_synced_outside_the_event_loop(shard, monkeypatch):
    client = shard.create_client(spool_directory=shard.spool_directory)
    can_sync, syncing_threads = delay_spool_syncs(shard, monkeypatch)
    can_sync.set()
    async with client:
        assert b'"v"' in (shard.spool_directory / "gateway.json").read_bytes()
        assert (shard.spool_directory / "addresses.json").exists()
    assert syncing_threads
    assert threading.main_thread() not in syncing_threads


async def test_no_claim_is_sent_before_the_evidence_of_a_pause_is_synced(shard, gateway_machine):
    path, contents = shard.spool_directory / "clock.json", []
    async with shard.create_client(spool_directory=shard.spool_directory) as client:
        await wait_until(shard.list_intervals)
        client.disconnect()
        pause_machine(gateway_machine, 2)
        client._clock.read_time_us = gateway_machine
        client.report("v", 1.0)
        client.flush()
        await client._delivery.spool_remaining()
        client._on_connected = lambda: contents.append(json.loads(path.read_bytes()))
        client.start()
        await wait_until(lambda: contents)
    assert any(entry["period"]["stored_until_us"] for entry in contents[0]["copy"]["document"]["entries"].values())


async def test_repeated_undecided_samples_do_not_hold_back_a_spooled_batch(shard):
    async with shard.create_client(spool_directory=shard.spool_directory) as client:
        client.disconnect()
        client.report("v", 1.0, client._clock.time_us - 60_000_000)
        client.flush()
        delivery = client._delivery
        item = delivery.replay.queue[-1]
        await delivery.spool_remaining()
        for expected in (True, False):
            delivery.live.record_cluster_time(get_system_time_us(), get_monotonic_time_us() - 3_000_000, None)
            assert delivery.has_unsaved_verdict(item) == expected
            await delivery.metadata_writer.wait_until_written()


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
