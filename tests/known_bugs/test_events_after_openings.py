"""Open bugs of events that follow an opening. Each is in the README's known issues."""

import pytest

from tests.estimation.test_dead_buses import assert_opening_is_observed
from tests.estimation.test_input_cards import create_substation_timeline
from tests.estimation.timeline import LOADS, Timeline, create_ring_system, list_flow_sensors


@pytest.mark.xfail(
    raises=AssertionError, strict=False, reason="X51: the trip of an exporting feeder discredits its gateway"
)
def test_trip_of_an_exporting_feeder_is_no_failed_gateway(monkeypatch):
    monkeypatch.setitem(LOADS, 9, (-20, 3))
    timeline = create_substation_timeline(omitted=())
    timeline.switch_branch(10, False)
    assert_opening_is_observed(timeline, timeline.advance(6), 10)


@pytest.mark.xfail(raises=AssertionError, strict=False, reason="X57: a blackout ends a doubt that only a search holds")
def test_deenergization_ends_no_doubt_about_an_unmetered_branch():
    timeline = Timeline(create_ring_system(omitted=["p8", "q8", "p9", "q9", *list_flow_sensors(10)]))
    timeline.has_zero_clamp = True
    timeline.advance(4)
    timeline.freeze_sensors("cb10from", "cb10to")
    timeline.switch_branch(10, False)
    state = timeline.advance(8)
    assert not timeline.list_errors(timeline.time_s, state)
    timeline.switch_branch(9, False)
    state = timeline.advance(7)
    assert not timeline.list_errors(timeline.time_s, state)
