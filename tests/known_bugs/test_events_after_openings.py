"""Open bugs of events that follow an opening. Each is in the README's known issues."""

import pytest

from tests.estimation.test_dead_buses import assert_opening_is_observed
from tests.estimation.test_ended_flows import create_loop_timeline
from tests.estimation.test_input_cards import create_substation_timeline, fail_input_card
from tests.estimation.timeline import LOADS, Timeline, create_ring_system


@pytest.mark.xfail(
    raises=AssertionError, strict=False, reason="X51: the trip of an exporting feeder discredits its gateway"
)
def test_trip_of_an_exporting_feeder_is_no_failed_gateway(monkeypatch):
    monkeypatch.setitem(LOADS, 9, (-20, 3))
    timeline = create_substation_timeline(omitted=())
    timeline.switch_branch(10, False)
    assert_opening_is_observed(timeline, timeline.advance(6), 10)


@pytest.mark.xfail(
    raises=AssertionError, strict=False, reason="X52: a failed card hides the restoration of a reduced load"
)
def test_failed_card_hides_no_restoration_of_a_reduced_load():
    timeline = create_substation_timeline()
    timeline.switch_branch(10, False)
    fail_input_card(timeline)
    timeline.change_load(9, -11)
    timeline.switch_branch(10, True)
    state = timeline.advance(7)
    assert not timeline.list_errors(timeline.time_s, state)


@pytest.mark.xfail(
    raises=AssertionError, strict=False, reason="X53: a failed card hides a restored export after a failover"
)
def test_failed_card_hides_no_restoration_of_an_export_after_a_failover():
    timeline = create_substation_timeline()
    timeline.change_load(9, -65)
    timeline.advance(6)
    timeline.switch_branch(10, False)
    fail_input_card(timeline)
    timeline.move_areas()
    timeline.advance(3)
    timeline.switch_branch(10, True)
    state = timeline.advance(7)
    assert not timeline.list_errors(timeline.time_s, state)


@pytest.mark.xfail(
    raises=AssertionError, strict=False, reason="X55: a later opening nearby ends the doubt about a refuted status"
)
def test_later_opening_nearby_ends_no_doubt_about_a_refuted_status():
    timeline = create_loop_timeline([(1, 2), (2, 4), (2, 4), (4, 3)], 1)
    timeline.freeze_sensors("cb2from", "cb2to")
    timeline.switch_branch(2, False)
    state = timeline.advance(6)
    assert not timeline.list_errors(timeline.time_s, state)
    timeline.switch_branch(4, False)
    state = timeline.advance(10)
    assert not timeline.list_errors(timeline.time_s, state)


@pytest.mark.xfail(raises=AssertionError, strict=False, reason="X56: unrelated steps revoke a confirmed opening")
def test_brief_error_of_a_supply_meter_leaves_an_opening_observed():
    timeline = create_substation_timeline()
    timeline.switch_branch(10, False)
    timeline.advance(15)
    timeline.filters["p9to"] = lambda value: value - 24
    timeline.advance(1.5)
    timeline.filters.clear()
    assert_opening_is_observed(timeline, timeline.advance(16), 10)


@pytest.mark.xfail(raises=AssertionError, strict=False, reason="X57: a blackout ends the doubt about a refuted status")
def test_deenergization_ends_no_doubt_about_a_refuted_status():
    timeline = Timeline(create_ring_system())
    timeline.advance(4)
    timeline.freeze_sensors("cb10from", "cb10to")
    timeline.switch_branch(10, False)
    state = timeline.advance(16)
    assert not timeline.list_errors(timeline.time_s, state)
    timeline.switch_branch(9, False)
    state = timeline.advance(7)
    assert not timeline.list_errors(timeline.time_s, state)
