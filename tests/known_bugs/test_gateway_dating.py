"""Open bugs in the dating of a gateway's readings. Each is in docs/known-issues.md."""

import pytest

from tests.connectors.test_rules import POWER, Station, list_good_readings
from tests.ingest.harness import TIMEOUT_S, start_shard
from tests.ingest.test_clock_verdicts import read_qualities, simulate_reboot


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="D505: the oldest events come before any future time")
def test_a_fast_clock_that_only_the_end_of_a_backlog_shows_flags_all_of_it():
    station = Station()
    for age_s in range(14, -12, -1):
        station.send_sample(POWER, 60 + age_s, age_s)
    assert list_good_readings(station, "p", 0) == []


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="D654: an end that has been flushed cannot be moved")
def test_buffered_analog_values_that_arrive_in_separate_flushes_leave_no_unknown_time():
    station = Station()
    for step in range(10):
        time_us = station.send_sample(POWER, 60 + step, age_s=50 - step)
        assert not [item for item in station.list_readings("p") if item.quality and item.time_us < time_us]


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
