"""The review of late flows leaves status readings to the live tables, which also have the later ones."""

from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

from gridtwin.history import late_flows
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
