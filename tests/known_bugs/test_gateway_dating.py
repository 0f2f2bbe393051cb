"""Open bugs in the dating of a gateway's readings. Each is in docs/known-issues.md."""

import pytest

from tests.connectors.harness import OPEN
from tests.connectors.test_iec104 import Rtu
from tests.connectors.test_rules import POWER, Station, list_good_readings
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
