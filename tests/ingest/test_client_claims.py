"""A claim or a repetition covers only time in which the application ran, on one clock, with no unusable report."""

import os
import shutil
import threading
import time

import numpy as np
import pytest

from gridtwin.errors import InvalidInputError, UnavailableError
from gridtwin.model.frame import Evidence
from gridtwin.model.sensors import Quality
from gridtwin.model.times import get_system_time_us
from tests.ingest.harness import TIMEOUT_S, AdjustableClock, wait_until, wait_until_reported
from tests.ingest.test_client import has_position
from tests.ingest.test_clock_verdicts import simulate_reboot
from tests.telemetry.support import CLOSED, OPEN, build_view, create_payload

HOUR_US = 3600 * 10**6


def get_analog_count(shard, as_of_us=None):
    return shard.build_view(as_of_us).get_quantity("q-change")["sensor_count"]


def list_trusted_positions(shard):
    """Return the distinct successive positions of the good readings without a conflict."""
    readings = shard.read_readings("cb-change")
    values = readings["value"][(readings["quality"] == 0) & (readings["is_conflict"] == 0)]
    return values[np.flatnonzero(np.diff(values, prepend=-1))].tolist()


async def force_repetition(shard, client, after_us):
    """Reconnect, and wait for a repetition with an event time after `after_us`."""
    await wait_until(lambda: get_system_time_us() > after_us + 1_000_000)
    client.disconnect()
    client.start()
    await wait_until(lambda: (shard.read_readings("cb-change")["event_time_us"] > after_us).any())


@pytest.mark.parametrize(("sensor_id", "old", "new"), [("q-change", 5.0, 50.0), ("cb-change", "closed", "open")])
@pytest.mark.parametrize("fault", ["future", "1970", "invalid value"])
async def test_an_unusable_report_ends_the_use_of_the_previous_one(shard, sensor_id, old, new, fault):
    def is_known():
        return get_analog_count(shard) if sensor_id == "q-change" else has_position(shard, CLOSED)

    async with shard.create_client() as client:
        client.report(sensor_id, old)
        await wait_until(is_known)
        if fault == "future":
            client.report(sensor_id, new, get_system_time_us() + HOUR_US)
        elif fault == "1970":
            client.report(sensor_id, new, 20_000_000, Quality.CLOCK_UNSYNCHRONIZED)
        else:
            with pytest.raises(InvalidInputError):
                client.report(sensor_id, float("nan"))
        client.disconnect()
        client.start()
        await wait_until_reported(shard, get_system_time_us() + 1_200_000)
        assert not is_known()
        client.report(sensor_id, old, get_system_time_us() - 300_000)
        await wait_until(is_known)


def test_the_node_voids_the_claim_of_a_batch_with_an_unsynchronized_earlier_report():
    before = create_payload("gw-a", [("cb-change", -3, CLOSED)], (-4, -1))
    trip = create_payload("gw-a", [("cb-change", -10, OPEN, Quality.CLOCK_UNSYNCHRONIZED)], (-1, -0.5))
    view = build_view(before, trip, create_payload("gw-a", claim=(-0.5, 0)))
    assert view.get_breaker("cb-change")["evidence"] == Evidence.SEQUENCE_GAP


@pytest.mark.parametrize("lag_s", [5, 1.7e9])
async def test_the_correction_of_a_clock_does_not_close_the_gap_of_a_reboot(shard, lag_s):
    async with shard.create_client() as client:
        client.report("q-change", 5.0)
        await client.drain(TIMEOUT_S)
    clock = AdjustableClock(-lag_s)
    async with shard.create_client(clock=clock) as client:
        client.report("cb-change", "closed")
        await client.drain(TIMEOUT_S)
        clock.offset_s, corrected_us = 0, get_system_time_us()
        await wait_until_reported(shard, corrected_us)
        assert shard.list_intervals()[0][0] >= corrected_us
        await wait_until(lambda: has_position(shard, CLOSED))


async def test_a_pause_is_a_gap_and_what_was_reported_before_it_is_claimed(shard):
    async with shard.create_client() as client:
        client.report("cb-change", "closed")
        await wait_until(lambda: has_position(shard, CLOSED))
        client.report("q-change", 5.0)
        client.report("cb-change", "open")
        paused_us = get_system_time_us()
        time.sleep(2.5)  # noqa: ASYNC251
        resumed_us = get_system_time_us()
        await wait_until_reported(shard, resumed_us)
        await client.drain(TIMEOUT_S)
        assert not any(start < resumed_us and end > paused_us for start, end in shard.list_intervals())
        view = shard.build_view(paused_us)
        assert (view.get_quantity("q-change")["value"], view.get_breaker("cb-change")["position"]) == (5, OPEN)
        await wait_until(lambda: has_position(shard, OPEN))
    # The application has had time to report a change from during the pause.
    times_us = shard.read_readings("cb-change")["event_time_us"]
    assert times_us[times_us > paused_us].min() >= resumed_us + 2_000_000


async def test_the_application_is_told_of_a_step_of_the_clock(shard):
    clock = AdjustableClock(-3600)
    async with shard.create_client(clock=clock, on_gap=lambda: client.report("q-change", 7.0)) as client:
        clock.offset_s = 0
        await wait_until(lambda: get_analog_count(shard))


@pytest.mark.parametrize("is_repeated_first", [False, True])
async def test_a_trip_that_is_reported_late_is_one_change(shard, is_repeated_first):
    async with shard.create_client() as client:
        client.report("cb-change", "closed", get_system_time_us() - 2_000_000)
        await client.drain(TIMEOUT_S)
        trip_us = get_system_time_us()
        if is_repeated_first:
            await force_repetition(shard, client, trip_us)
        else:
            client.disconnect()
            client.start()
            await wait_until_reported(shard, get_system_time_us())
        client.report("cb-change", "open", trip_us)
        await client.drain(TIMEOUT_S)
        await wait_until(lambda: has_position(shard, OPEN))
    assert list_trusted_positions(shard) == [CLOSED, OPEN]


@pytest.mark.parametrize("earlier_report", ["loss", "gap", "present position"])
async def test_a_trip_that_is_reported_after_a_later_report_is_one_change(shard, earlier_report):
    async with shard.create_client() as client:
        client.report("cb-change", "closed", get_system_time_us() - 2_000_000)
        await client.drain(TIMEOUT_S)
        trip_us = get_system_time_us()
        await force_repetition(shard, client, trip_us)
        if earlier_report == "loss":
            client.report("cb-change", "closed", quality=Quality.COMMUNICATION_LOST)
        elif earlier_report == "gap":
            client.report_gap(get_system_time_us())
        else:
            client.report("cb-change", "open")
        client.report("cb-change", "open", trip_us)
        client.report("cb-change", "open")
        await client.drain(TIMEOUT_S)
    assert list_trusted_positions(shard) == [CLOSED, OPEN]


async def test_a_resend_of_an_earlier_position_retracts_no_repetition(shard):
    async with shard.create_client() as client:
        closed_us = get_system_time_us() - 2_000_000
        client.report("cb-change", "closed", closed_us)
        await force_repetition(shard, client, get_system_time_us())
        client.report_gap(get_system_time_us())
        client.report("cb-change", "open", closed_us - 100_000)
        await client.drain(TIMEOUT_S)
    assert not shard.read_readings("cb-change")["is_conflict"].any()


async def test_a_future_report_is_flagged_after_an_outage(shard):
    async with shard.create_client() as client:
        client.disconnect()
        future_us = get_system_time_us() + 2_000_000
        client.report("q-change", 5.0, future_us)
        await wait_until(lambda: get_system_time_us() > future_us)
        client.start()
        await client.drain(TIMEOUT_S)
    assert shard.read_readings("q-change")["quality"].tolist() == [Quality.CLOCK_UNSYNCHRONIZED, Quality.FUTURE]


async def test_a_spooled_future_report_is_flagged_after_a_reboot(shard, monkeypatch):
    async with shard.create_client(spool_directory=shard.spool_directory) as client:
        client.disconnect()
        future_us = get_system_time_us() + 2_000_000
        client.report("q-change", 5.0, future_us)
    simulate_reboot(monkeypatch)
    await wait_until(lambda: get_system_time_us() > future_us)
    async with shard.create_client(spool_directory=shard.spool_directory) as client:
        await client.drain(TIMEOUT_S)
    assert shard.read_readings("q-change")["quality"].all()


async def test_an_unsynchronized_trip_ends_the_position_after_a_slow_clock_was_slewed(shard):
    clock = AdjustableClock(-1.5)
    async with shard.create_client(clock=clock) as client:
        for index in range(29, -1, -1):
            clock.offset_s = -0.05 * index
            client.flush()
        client.report("cb-change", "closed")
        await wait_until(lambda: has_position(shard, CLOSED))
        client.report("cb-change", "open", 20_000_000, Quality.CLOCK_UNSYNCHRONIZED)
        await wait_until_reported(shard, get_system_time_us() + 200_000)
        assert not has_position(shard, CLOSED)


@pytest.mark.parametrize("has_event_times", [False, True])
async def test_a_small_step_back_does_not_reorder_a_trip_and_its_reclose(shard, has_event_times):
    clock = AdjustableClock(0.8)
    async with shard.create_client(clock=clock) as client:
        client.report("cb-change", "open", clock() if has_event_times else None)
        trip_us, clock.offset_s = clock(), 0
        client.report("cb-change", "closed", clock() if has_event_times else None)
        await force_repetition(shard, client, trip_us + 1000)
    assert list_trusted_positions(shard)[-1] == CLOSED


async def test_a_refused_analog_reading_does_not_end_the_repetition_of_positions(shard):
    async with shard.create_client(max_buffered_bytes=2000) as client:
        client.report("cb-change", "closed")
        await client.drain(TIMEOUT_S)
        client.disconnect()
        with pytest.raises(UnavailableError):  # noqa: PT012
            for _ in range(100):
                client.report("v", 1.0)
                client.flush()
        refused_us = get_system_time_us()
        client.start()
        await wait_until_reported(shard, refused_us)
        await wait_until(lambda: has_position(shard, CLOSED))


async def test_a_disconnected_client_spools_heartbeats(shard):
    async with shard.create_client(spool_directory=shard.spool_directory) as client:
        client.disconnect()
        disconnected_us = get_system_time_us()
        await wait_until(lambda: get_system_time_us() > disconnected_us + 4_200_000)
        client.flush()
    async with shard.create_client(spool_directory=shard.spool_directory) as client:
        await client.drain(TIMEOUT_S)
    assert any(start < disconnected_us + 4_000_000 and end > disconnected_us for start, end in shard.list_intervals())


@pytest.mark.parametrize("crashes", [False, True])
async def test_a_trip_that_is_reported_after_a_restart_is_one_change(shard, tmp_path, crashes):
    async with shard.create_client(spool_directory=shard.spool_directory) as client:
        client.report("cb-change", "closed", get_system_time_us() - 2_000_000)
        await client.drain(TIMEOUT_S)
        trip_us = get_system_time_us()
        await force_repetition(shard, client, trip_us)
        client.disconnect()
        (crashed_directory := tmp_path / "crashed").mkdir()
        for path in shard.spool_directory.glob("*.json"):
            shutil.copy(path, crashed_directory)
    async with shard.create_client(spool_directory=crashed_directory if crashes else shard.spool_directory) as client:
        client.report("cb-change", "open", trip_us)
        client.report("cb-change", "open")
        await client.drain(TIMEOUT_S)
    assert list_trusted_positions(shard) == [CLOSED, OPEN]


async def test_a_saved_repetition_that_a_crash_has_lost_becomes_no_reading(shard, monkeypatch):
    async with shard.create_client(spool_directory=shard.spool_directory) as client:
        client.report("cb-change", "closed", get_system_time_us() - 2_000_000)
        await client.drain(TIMEOUT_S)
        monkeypatch.setattr(client._buffer, "release_repetitions", (lost := []).extend)
        trip_us = get_system_time_us()
        await wait_until(lambda: get_system_time_us() > trip_us + 1_100_000)
        client._buffer.request_repetitions()
        await wait_until(lambda: lost and lost[-1].event_time_us > trip_us)
    async with shard.create_client(spool_directory=shard.spool_directory) as client:
        client.report("cb-change", "open", trip_us)
        await client.drain(TIMEOUT_S)
    readings = shard.read_readings("cb-change")
    assert readings[readings["event_time_us"] == lost[-1].event_time_us]["is_conflict"].tolist() == [True, True]


@pytest.mark.parametrize("max_delay_s", [TIMEOUT_S, 0.05])
async def test_only_a_repetition_waits_for_the_disk_and_not_for_long(shard, monkeypatch, max_delay_s):
    can_sync, is_syncing, fsync = threading.Event(), threading.Event(), os.fsync

    def delay_fsync(descriptor):
        if "repetitions" in os.path.realpath(f"/proc/self/fd/{descriptor}"):
            is_syncing.set()
            can_sync.wait()
        fsync(descriptor)

    monkeypatch.setattr(os, "fsync", delay_fsync)
    monkeypatch.setattr("gridtwin.client.spool_repetitions.MAX_SAVE_DELAY_S", max_delay_s)
    async with shard.create_client(spool_directory=shard.spool_directory) as client:
        try:
            client.report("cb-change", "closed", time_us := get_system_time_us() - 2_000_000)
            await wait_until(is_syncing.is_set)
            client.report("v", 1.0)
            await client.drain(TIMEOUT_S)
            if max_delay_s < TIMEOUT_S:
                await force_repetition(shard, client, get_system_time_us())
            else:
                assert shard.read_readings("cb-change")["event_time_us"].tolist() == [time_us]
        finally:
            can_sync.set()
        await wait_until(lambda: len(shard.read_readings("cb-change")) > 1)
