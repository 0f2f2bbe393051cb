"""Later clock steps and restarts change no verdict."""

import asyncio
import contextlib
import itertools
import math
from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np
import pytest

from gridtwin.client.gateway_clock import GatewayClock
from gridtwin.client.spool import Spool
from gridtwin.client.spool_records import SpoolRecord
from gridtwin.model.times import get_monotonic_time_us, get_system_time_us
from gridtwin.protocol.batch import READING_DTYPE, create_batches, decode_batch
from tests.ingest.harness import TIMEOUT_S, AdjustableClock, start_shard, wait_until
from tests.ingest.test_clock_evidence import replay_spool
from tests.ingest.test_clock_verdicts import SLOW, gateway_machine, pause_machine, read_qualities, simulate_reboot

__all__ = ["gateway_machine"]

ORIGIN_US = 1_800_000_000 * 10**6


@pytest.fixture
def monotonic_clock(monkeypatch):
    """`offset_us` is the sum of the wall clock's steps."""
    clock = SimpleNamespace(time_us=0, offset_us=0)
    monkeypatch.setattr("gridtwin.client.gateway_clock.get_monotonic_time_us", lambda: clock.time_us)
    return clock


def create_stamp(clock, batch):
    clock.advance_time()
    return clock.create_stamp(batch, clock.get_state())


def judge_batch(clock, batch, stamp):
    verdict = clock.judges[0].judge_stamp(stamp)
    assert not verdict.is_undecided
    return decode_batch(clock.judges[0].encode_batch(batch, 1, stamp, verdict))


def list_qualities(clock, batch, stamp):
    body = judge_batch(clock, batch, stamp).body
    return (np.frombuffer(body, READING_DTYPE)["stamp"] & 0xFF).tolist()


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


async def test_restarts_change_no_verdict_of_a_later_spool_segment(tmp_path, gateway_machine, monkeypatch):
    monkeypatch.setattr("gridtwin.client.spool.MAX_SEGMENT_BYTES", 1)
    async with start_shard(tmp_path) as shard:
        directory = shard.spool_directory
        async with shard.create_client(spool_directory=directory) as client:
            client.disconnect()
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
        spool.close()
        pause_machine(gateway_machine, 2)
        await replay_spool(shard)
        assert read_qualities(shard) == {1: 0, 2: 0}


@pytest.mark.parametrize("reboots", [False, True])
async def test_a_late_reading_does_not_make_its_batch_good_after_a_pause(shard, gateway_machine, monkeypatch, reboots):
    async with shard.create_client(clock=gateway_machine, spool_directory=shard.spool_directory) as client:
        client.report("v", 1.0, time_us := gateway_machine())
        await client.drain(TIMEOUT_S)
        client.disconnect()
        await asyncio.sleep(1.3)
        pause_machine(gateway_machine, 2)
        client.report("v", 1.0, time_us)
        client.report("v", 2.0)
    segments = {path: path.read_bytes() for path in shard.spool_directory.glob("*.spool")}
    await replay_spool(shard, gateway_machine)
    if reboots:
        for path, data in segments.items():  # The process has ended before the segment's last acknowledgement.
            path.write_bytes(data)
        simulate_reboot(monkeypatch)
        await replay_spool(shard)
    assert read_qualities(shard) == {1: 0, 2: SLOW}


@pytest.mark.parametrize("errors_s", list(itertools.product([-3, 0, 3], repeat=3)))
@pytest.mark.parametrize(("last_s", "has_claim"), [(14, False), (20, False), (14, True), (20, True)])
def test_a_restart_changes_no_verdict_of_late_readings(tmp_path, monotonic_clock, errors_s, last_s, has_claim):
    """The clock has `errors_s` at 0, 10 and 30 s. Readings from 5 s to `last_s` are reported and spooled at 20 s."""
    clock = GatewayClock(lambda: ORIGIN_US + monotonic_clock.time_us, math.inf, True)
    for monotonic_clock.time_us, error_s in zip((0, 10**7), errors_s, strict=False):
        clock.judges[0].record_cluster_time(clock.read_time_us() - error_s * 10**6, monotonic_clock.time_us)
    monotonic_clock.time_us = 20 * 10**6
    (batch,) = create_batches(0, ORIGIN_US + np.arange(5, last_s + 1) * 10**6, 1.0)
    if has_claim:
        batch.reported_from_us, batch.reported_until_us = batch.base_time_us, ORIGIN_US + last_s * 10**6
    stamp = create_stamp(clock, batch)
    next_clock, spooled_batch, spooled_stamp = restart_clock(tmp_path, clock, batch, stamp)
    monotonic_clock.time_us = 30 * 10**6
    for item in (clock, next_clock):
        item.judges[0].record_cluster_time(clock.read_time_us() - errors_s[2] * 10**6, monotonic_clock.time_us)
    expected = judge_batch(clock, batch, stamp)
    assert judge_batch(next_clock, spooled_batch, spooled_stamp) == expected
    assert any(errors_s) or bytes(expected.body) == bytes(batch.body)


async def test_close_spools_the_unacknowledged_batches_if_its_flush_fails(shard, monkeypatch):
    async with shard.create_client(spool_directory=shard.spool_directory) as client:
        client.disconnect()
        client.report("v", 1.0)
        client.flush()
        client.report("v", 2.0)
        monkeypatch.setattr(client._clock, "read_time_us", Mock(side_effect=OSError("the clock is unreadable")))
        with pytest.raises(OSError, match="unreadable"):
            await client.close()
    await replay_spool(shard)
    assert read_qualities(shard) == {1: 0, 2: 0}


def test_small_steps_do_not_flag_an_earlier_late_reading_after_several_samples(monotonic_clock):
    clock = GatewayClock(lambda: ORIGIN_US + monotonic_clock.time_us + monotonic_clock.offset_us, math.inf, True)
    clock.judges[0].record_cluster_time(ORIGIN_US, 0)
    monotonic_clock.time_us = 5 * 10**6
    (batch,) = create_batches(0, ORIGIN_US + np.array([3, 5]) * 10**6, 1.0)
    stamp = create_stamp(clock, batch)
    for monotonic_clock.time_us, monotonic_clock.offset_us in ((20 * 10**6, -600_000), (22 * 10**6, -1_200_000)):
        clock.advance_time()
    for monotonic_clock.time_us in range(25 * 10**6, 29 * 10**6, 10**6):
        clock.judges[0].record_cluster_time(ORIGIN_US + monotonic_clock.time_us, monotonic_clock.time_us)
        assert clock.judges[0].is_wrong
        assert list_qualities(clock, batch, stamp) == [0, 0]
        assert list_qualities(clock, batch, create_stamp(clock, batch)) == [0, 0]


@pytest.mark.parametrize("drift_rate", [-100e-6, 100e-6])
def test_a_clock_that_small_steps_keep_correct_flags_no_history(monotonic_clock, drift_rate):
    """In an outage of 8 h, a step corrects the oscillator's drift every 10 minutes. The history is reported later."""
    clock = GatewayClock(lambda: ORIGIN_US + monotonic_clock.time_us + monotonic_clock.offset_us, math.inf, True)
    clock.judges[0].record_cluster_time(ORIGIN_US, 0)
    batches = []
    for monotonic_clock.time_us in range(600 * 10**6, 8 * 3600 * 10**6, 600 * 10**6):
        monotonic_clock.offset_us = round(drift_rate * monotonic_clock.time_us)
        clock.advance_time()
        batches += create_batches(0, clock.time_us, 1.0)
    for _ in range(3):
        monotonic_clock.time_us += 10**7
        clock.judges[0].record_cluster_time(clock.read_time_us(), monotonic_clock.time_us)
        assert [list_qualities(clock, batch, create_stamp(clock, batch)) for batch in batches] == [[0]] * len(batches)


async def test_a_pause_on_an_open_connection_is_noticed_after_the_first_batch(shard, gateway_machine, monkeypatch):
    monkeypatch.setattr("gridtwin.client.gateway_clock.SAMPLE_INTERVAL_US", math.inf)
    monkeypatch.setattr("gridtwin.ingest.commit.MAX_UNPROVEN_DURATION_S", math.inf)
    async with shard.create_client(clock=gateway_machine) as client:
        await wait_until(shard.list_intervals)
        pause_machine(gateway_machine, 2)
        await wait_until(lambda: client._clock.judges[0].is_wrong)
        client.report("v", 1.0)
        await client.drain(TIMEOUT_S)
    assert read_qualities(shard) == {1: SLOW}


@pytest.mark.parametrize("may_be_paused", [False, True])
async def test_a_delay_on_an_open_connection_causes_no_flag_and_no_new_connection(shard, monkeypatch, may_be_paused):
    """Only a machine that may be paused can have to resend the delayed batches, with a proof."""
    on_refused, on_connected = Mock(), Mock()
    options = {"on_refused": on_refused, "on_connected": on_connected, "may_be_paused": may_be_paused}
    async with shard.create_client(**options) as client:
        await wait_until(shard.list_intervals)
        live, messages = client._delivery.live, []
        monkeypatch.setattr(live.link, "handle_tick", lambda _: None)
        with monkeypatch.context() as patch:
            patch.setattr(live, "write_message", messages.append)
            client.report("v", 1.0)
            client.flush()
            await asyncio.sleep(1.5)
        live.write_message(b"".join(messages))
        await client.drain(TIMEOUT_S)
        client.report("v", 2.0)
        await client.drain(TIMEOUT_S)
    assert read_qualities(shard) == {1: 0, 2: 0}
    assert on_connected.call_count == 1
    assert may_be_paused or not on_refused.called


def create_stepped_clock(monotonic_clock, offsets_s, interval_s=1.0):
    """The clock is exact until it steps to the first of `offsets_s` at 21 s. It is advanced every 50 ms."""
    clock = GatewayClock(lambda: ORIGIN_US + monotonic_clock.time_us + monotonic_clock.offset_us, math.inf, True)
    monotonic_clock.time_us = 18 * 10**6
    clock.judges[0].record_cluster_time(clock.read_time_us(), monotonic_clock.time_us)
    steps = {round((21 + index * interval_s) * 1e6): round(item * 1e6) for index, item in enumerate(offsets_s)}
    for monotonic_clock.time_us in range(18 * 10**6, 30 * 10**6, 50_000):
        monotonic_clock.offset_us = steps.get(monotonic_clock.time_us, monotonic_clock.offset_us)
        clock.advance_time()
    return clock


def restart_clock(directory, clock, batch, stamp):
    """Spool `batch`, and return the clock of the next process, and the batch and the stamp that it reads."""
    with contextlib.closing(Spool(directory, "gw-a")) as spool:
        spool.save_boots(clock.judges[0].boots, True)
        spool.write_batches([SpoolRecord(batch, stamp)])
    with contextlib.closing(Spool(directory, "gw-a")) as spool:
        next_clock = GatewayClock(clock.read_time_us, math.inf, True)
        next_clock.judges[0].adopt_boots(spool.boots)
        return next_clock, spool.read_batch(spool.recovered[0]), spool.recovered_stamps[0]


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize(
    ("offsets_s", "interval_s", "expected"),
    [
        ((-0.9, -1.8, -2.7), 1.0, {20.3: SLOW}),
        ((-0.9, -1.8, -2.7), 1.0, {19: 0, 20.1: 0, 20.17: SLOW, 20.9: SLOW, 22: SLOW}),
        ((-0.9,), 1.0, {20: 0, 20.5: 0, 22: 0}),
        ((-0.55, -1.1, -0.55), 0.2, {19: 0, 20: 0, 20.2: SLOW, 20.35: 0, 20.36: 0, 20.37: 0, 20.38: 0, 22: 0}),
    ],
)
def test_a_repeated_time_is_flagged_if_the_clock_was_wrong_at_any_occurrence(
    tmp_path, monotonic_clock, offsets_s, interval_s, expected, restarts
):
    clock = create_stepped_clock(monotonic_clock, offsets_s, interval_s)
    (batch,) = create_batches(0, ORIGIN_US + np.array([round(time_s * 1e6) for time_s in expected]), 1.0)
    stamp = create_stamp(clock, batch)
    if restarts:
        clock, batch, stamp = restart_clock(tmp_path, clock, batch, stamp)
    assert clock.judges[0].judge_stamp(stamp).is_undecided
    clock.judges[0].record_cluster_time(ORIGIN_US + monotonic_clock.time_us, monotonic_clock.time_us)
    assert list_qualities(clock, batch, stamp) == list(expected.values())


@pytest.mark.parametrize(("time_s", "reboots"), [(12, False), (12, True), (5, False)])
def test_an_undecided_sample_is_no_proof_after_a_restart(tmp_path, monotonic_clock, monkeypatch, time_s, reboots):
    """The sample at 10 s has a round trip of 1.5 s, and the next one shows a pause. Another boot's proves nothing."""
    clock = GatewayClock(lambda: ORIGIN_US + monotonic_clock.time_us, math.inf, True)
    clock.judges[0].record_cluster_time(ORIGIN_US, 0)
    (batch,) = create_batches(0, ORIGIN_US + time_s * 10**6, 1.0)
    for monotonic_clock.time_us in sorted([time_s * 10**6, 10**7]):
        if monotonic_clock.time_us == 10**7:
            clock.judges[0].record_cluster_time(clock.read_time_us(), monotonic_clock.time_us - 1_500_000)
        else:
            stamp = create_stamp(clock, batch)
    assert clock.judges[0].judge_stamp(stamp).is_undecided
    if reboots:
        simulate_reboot(monkeypatch)
    monotonic_clock.time_us = 20 * 10**6
    clock, batch, stamp = restart_clock(tmp_path, clock, batch, stamp)
    clock.judges[0].record_cluster_time(clock.read_time_us() + (0 if reboots else 20 * 10**6), monotonic_clock.time_us)
    assert list_qualities(clock, batch, stamp) == [SLOW]


@pytest.mark.parametrize("pause_s", [2, 20])
async def test_a_pause_after_an_undecided_sample_is_judged_after_a_restart(shard, gateway_machine, pause_s):
    async with shard.create_client(clock=gateway_machine, spool_directory=shard.spool_directory) as client:
        client.disconnect()
        client._clock.judges[0].record_cluster_time(get_system_time_us(), get_monotonic_time_us() - 1_500_000)
        pause_machine(gateway_machine, pause_s)
        client.report("v", 1.0)
    await replay_spool(shard, gateway_machine)
    assert read_qualities(shard) == {1: SLOW}
