"""Open bugs in the dating of a gateway's readings. Each is in docs/known-issues.md."""

import struct

import pytest

from tests.connectors.harness import CLOSED, OPEN
from tests.connectors.test_iec104 import INTERROGATION, TEST_ACTIVATION, TEST_CONFIRMATION, Rtu
from tests.connectors.test_rules import BREAKER, POWER, Station, list_good_readings
from tests.ingest.harness import TIMEOUT_S, start_shard
from tests.ingest.test_clock_verdicts import read_qualities, simulate_reboot


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="D505: the oldest events come before any future time")
def test_a_fast_clock_that_only_the_end_of_a_backlog_shows_flags_all_of_it():
    station = Station()
    for age_s in range(14, -12, -1):
        station.send_sample(POWER, 60 + age_s, age_s)
    assert list_good_readings(station, "p", 0) == []


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="D607: an answer does not name its request")
def test_an_answer_that_was_queued_for_an_earlier_connection_is_not_the_present_value():
    rtu = Rtu()
    rtu.send_asdu(3, b"\x02")  # Its N(R) shows that the device has not had this connection's interrogation yet.
    assert rtu.get_value("cb") in (None, OPEN)


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="D652: only prompt events give the lowest age")
def test_timed_events_with_a_steady_delay_replace_polls_on_a_link_that_is_never_silent():
    """The polls have the changes within the deadband, so nothing proves the queue empty."""
    station = Station()
    for step in range(1, 1400):
        station.wait(0.1)
        if step % 20 == 0:
            station.send_snapshot({BREAKER: CLOSED, POWER: step - 0.5}, is_drained=False)
        station.send_sample(POWER, step, age_s=0.5)
        assert step < 1300 or station.get_value("p") == step


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="D653: an answer without a termination counts as overdue")
def test_a_busy_device_that_never_terminates_its_answers_is_interrogated_again():
    rtu, requests = Rtu(), b""
    rtu.acknowledgement += 1
    rtu.send_asdu(3, b"\x02")
    for step in range(50):
        output = rtu.advance_time(0.2) + rtu.send_asdu(13, struct.pack("<fB", step, 0), 2, cause=3)
        if TEST_ACTIVATION in output:
            rtu.receive_data(rtu.create_frame(13, struct.pack("<fB", step, 0), 3, cause=3) + TEST_CONFIRMATION)
        requests += output
    assert INTERROGATION in requests


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="D654: a value in history ends at a multiple of 3 s")
def test_buffered_analog_values_that_are_1_s_apart_leave_no_unknown_time():
    station = Station()
    times_us = [station.send_sample(POWER, 60 + step, age_s=50 - step) for step in range(10)]
    assert not [item for item in station.list_readings("p") if item.quality and item.time_us < times_us[-1]]


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="K56: a pause equals a longer reboot")
async def test_a_right_backlog_of_a_virtual_machine_is_good_after_a_reboot(tmp_path, monkeypatch):
    async with start_shard(tmp_path) as shard:
        options = {"spool_directory": shard.spool_directory, "may_be_paused": True}
        async with shard.create_client(**options) as client:
            client.disconnect()
            client.report("v", 1.0)
        simulate_reboot(monkeypatch)
        async with shard.create_client(**options) as client:
            await client.drain(TIMEOUT_S)
        assert read_qualities(shard) == {1: 0}
