"""Open bugs of events that follow an opening. Each is in the README's known issues."""

import pytest

from tests.estimation.test_dead_buses import assert_opening_is_observed
from tests.estimation.test_ended_flows import assert_deenergization_keeps_unmetered_branch_doubted
from tests.estimation.test_input_cards import create_substation_timeline
from tests.estimation.timeline import LOADS


@pytest.mark.xfail(
    raises=AssertionError, strict=False, reason="X51: the trip of an exporting feeder discredits its gateway"
)
def test_trip_of_an_exporting_feeder_is_no_failed_gateway(monkeypatch):
    monkeypatch.setitem(LOADS, 9, (-20, 3))
    timeline = create_substation_timeline(omitted=())
    timeline.switch_branch(10, False)
    assert_opening_is_observed(timeline, timeline.advance(6), 10)


@pytest.mark.xfail(raises=AssertionError, strict=False, reason="X57: a blackout ends the doubt about an unmetered tie")
def test_deenergization_ends_no_doubt_about_an_unmetered_tie():
    assert_deenergization_keeps_unmetered_branch_doubted(area_count=10)


@pytest.mark.xfail(raises=AssertionError, strict=False, reason="X56: a meter's longer error revokes an opening")
def test_longer_error_of_a_supply_meter_leaves_an_opening_observed():
    timeline = create_substation_timeline()
    timeline.switch_branch(10, False)
    for offset_mw in (0, 24, 0):
        timeline.filters["p9to"] = lambda value, offset_mw=offset_mw: value - offset_mw
        state = timeline.advance(6)
    assert_opening_is_observed(timeline, state, 10)
