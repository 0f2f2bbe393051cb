"""Open bugs where readings are exactly zero."""

import pytest

from gridtwin.model.sensors import Position
from tests.estimation.test_dead_buses import assert_opening_is_observed, open_inside_substation
from tests.estimation.timeline import LOADS, TRANSFORMER_ID, Timeline, create_ring_system, list_flow_sensors
from tests.known_bugs.test_field_faults import mark_open_bug, replay_seed


@pytest.mark.xfail(raises=AssertionError, reason="X21: neither the load nor every branch of the live bus is metered")
def test_an_opening_inside_a_partly_metered_substation_is_no_failed_gateway():
    timeline = open_inside_substation(TRANSFORMER_ID, [0, 1], 1, ["p3", "q3", "p4", "q4", *list_flow_sensors(3)])
    assert_opening_is_observed(timeline, timeline.advance(3), TRANSFORMER_ID)


@pytest.mark.xfail(raises=AssertionError, reason="X45: one balance cannot resolve a flow of a few sigmas")
def test_opening_an_unloaded_line_inside_a_substation_is_no_failed_gateway(monkeypatch):
    monkeypatch.setitem(LOADS, 10, (0, 0))
    timeline = Timeline(create_ring_system(substation=(6, 10)))
    timeline.has_zero_clamp = True
    timeline.advance(3)
    timeline.switch_branch(11, False)
    assert_opening_is_observed(timeline, timeline.advance(8), 11)


@pytest.mark.xfail(raises=AssertionError, reason="X31: zeros with closed statuses pass as an unreported trip")
def test_a_failed_analog_card_deenergizes_no_bus():
    timeline = Timeline(create_ring_system(substation=(3, 7, 8, 9), omitted=("p8", "q8", "p10to", "q10to")))
    timeline.advance(4)
    timeline.filters |= dict.fromkeys(["v9", "p9", "q9", *list_flow_sensors(10)], lambda _: 0.0)
    timeline.advance(7)
    assert not timeline.list_lasting_errors()


@mark_open_bug("X31: a restarted gateway at a bus without any flow reads as a real de-energization does")
async def test_a_restart_at_an_idle_bus_gives_no_false_past_state():
    result = await replay_seed(371006, faults=["reboot_zeros_and_open", "reboot_zeros"], fault_counts=[1])
    assert "past_state" not in result.list_failures(), result.examples


@pytest.mark.xfail(raises=AssertionError, reason="X46: a disputed opening still fixes the flow at 0")
def test_false_opening_of_a_branchs_only_status_gives_no_lasting_zero_flow():
    omitted = ["p8", "q8", "p9", "q9", "cb10to", *list_flow_sensors(10)]
    timeline = Timeline(create_ring_system(omitted=omitted))
    timeline.advance(4)
    timeline.filters["cb10from"] = lambda _: Position.OPEN
    timeline.scan_gateway(8)
    state = timeline.advance(8)
    assert not timeline.list_errors(timeline.time_s, state)
