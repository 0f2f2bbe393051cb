"""The review of late flows: what it evaluates, and how long it pauses."""

from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from gridtwin.history import late_flows
from gridtwin.model.state import Reason
from tests.telemetry.support import CLOSED, OPEN, create_system, get_time_us
from tests.telemetry.test_crew_report_invariant import shard  # noqa: F401


async def test_a_past_status_change_is_no_contradiction_by_flows(shard, monkeypatch):  # noqa: F811
    shard.time_s = 5
    for reading in (("cb-second", 1, OPEN), ("cb-second", 3, CLOSED), ("cb-second", 5, OPEN)):
        shard.add_reading(reading)
    frames = dict(enumerate(shard.build_table(3).build_frames([0, 1], get_time_us(3))))
    monkeypatch.setattr(late_flows.ScanClient, "fetch_frames", AsyncMock(return_value=(frames, None)))
    reviewer = late_flows.LateFlowReviewer(Mock(system=create_system()), Mock(), Mock(), states := AsyncMock())
    for area, frame in frames.items():
        breakers = [{"reason": 0, "flags": 0}] * len(frame.breakers)
        states.compute_unstored_state.return_value = SimpleNamespace(breakers=breakers)
        assert await reviewer._find_contradictions(create_system(), Mock(), get_time_us(3), area) == []


@pytest.mark.parametrize(("wait_s", "compute_s", "expected_pause_s"), [(10, 0, 1), (10, 2, 8), (0, 2, 8)])
async def test_only_computation_extends_the_pause(shard, monkeypatch, wait_s, compute_s, expected_pause_s):  # noqa: F811
    system, clock = create_system(), Mock(return_value=0)
    (report,) = shard.live.table.overrides.select_active(get_time_us(0))
    context, reader = Mock(system=system), AsyncMock()
    context.clock.get_time_us.return_value, reader.read_areas.return_value = get_time_us(100), [Mock(), Mock()]
    reviewer = late_flows.LateFlowReviewer(context, Mock(shard_count=1), reader, Mock())

    def advance_clock(duration_s):
        clock.return_value += duration_s
        return Mock(model_hash=system.content_hash)

    reviewer._queries.fetch_shard_overrides = AsyncMock(return_value={0: [report]})
    reviewer._fetch_event_times = AsyncMock(return_value={0: {(get_time_us(1), 1)}})
    reviewer._wait_for_head = AsyncMock(side_effect=lambda *_: advance_clock(wait_s))
    reviewer._review_time = AsyncMock(side_effect=lambda *_: advance_clock(compute_s))
    state = SimpleNamespace(breakers={"reason": [Reason.OVERRIDE] * len(system.breakers)})
    monkeypatch.setattr(late_flows, "decode_area", lambda _: state)
    monkeypatch.setattr(late_flows, "_list_gateways", lambda *_: [0])
    monkeypatch.setattr(late_flows, "time", Mock(monotonic=clock))
    monkeypatch.setattr(late_flows.asyncio, "sleep", sleep := AsyncMock(side_effect=InterruptedError))
    with pytest.raises(InterruptedError):
        await reviewer.run()
    sleep.assert_called_once_with(expected_pause_s)
