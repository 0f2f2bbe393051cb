"""Open bugs of telemetry. Each is in docs/known-issues.md."""

import pytest

from gridtwin.model.frame import Evidence
from gridtwin.model.sensors import Quality
from gridtwin.protocol import gateway as wire
from tests.ingest.harness import start_shard
from tests.ingest.test_server import create_message
from tests.telemetry.support import CLOSED, build_view, create_payload


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="S10: only 32 reported intervals are kept")
def test_gaps_that_are_all_closed_later_void_no_report():
    report = create_payload("gw-a", [("cb-change", -8, CLOSED)], (-9, -8))
    claims = [create_payload("gw-a", claim=((step - 80) / 10, (step - 79) / 10)) for step in range(80)]
    breaker = build_view(report, *claims[1::2], *claims[::2]).get_breaker("cb-change")
    assert breaker["evidence"] == Evidence.FRESH


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="S10: only 4 intervals of future readings are kept")
def test_future_readings_do_not_void_a_good_one_between_them():
    marked = [create_payload("gw-a", [("v", time_s, 9.0)], arrival_s=-2) for time_s in (100, 200, 400, 600, 800)]
    good = create_payload("gw-a", [("v", 150, 1.0)], arrival_s=150)
    assert build_view(*marked, good, as_of_s=150.5).get_quantity("v")["value"] == 1


@pytest.mark.xfail(raises=AssertionError, reason="S6: a lag under 10 s cannot be told from a delay for 30 s")
async def test_a_clock_that_drifts_behind_on_an_open_connection_is_flagged(tmp_path):
    async with start_shard(tmp_path) as shard:
        connection = await shard.connect()
        for accepted in shard.servers[0]._connections:
            accepted.welcome_time_us -= 100 * 10**6
        for batch_id, lag_s in enumerate((0.5, 0.9, 1.3), 1):
            connection.writer.write(create_message(batch_id, values=batch_id, age_s=lag_s, clock_lead_s=-lag_s))
            response = await connection.receive()
        qualities = dict(shard.read_readings("v")[["value", "quality"]].tolist())
        assert isinstance(response, wire.Refusal) or qualities[3] == Quality.CLOCK_UNSYNCHRONIZED
