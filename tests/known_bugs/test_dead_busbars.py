"""Open bugs where readings are exactly zero."""

import numpy as np
import pytest

from tests.estimation.test_dead_buses import assert_opening_is_observed, open_inside_substation
from tests.estimation.test_input_cards import (
    assert_failover_hides_no_failed_card,
    create_large_substation_timeline,
    fail_input_card,
)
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


@mark_open_bug("X31: a restarted gateway at a bus without any flow reads as a real de-energization does")
async def test_a_restart_at_an_idle_bus_gives_no_false_past_state():
    result = await replay_seed(371006, faults=["reboot_zeros_and_open", "reboot_zeros"], fault_counts=[1])
    assert "past_state" not in result.list_failures(), result.examples


@mark_open_bug("X31: the supply contradicts no opening that interrupts under 20 sigma")
def test_failed_card_of_a_small_load_deenergizes_no_bus():
    timeline = create_large_substation_timeline()
    timeline.change_load(9, -18)
    fail_input_card(timeline, 3)
    state = timeline.advance(7)
    assert not timeline.list_errors(timeline.time_s, state)


@mark_open_bug("X31: a card's zeros are believed until the supply is scanned")
def test_failed_card_deenergizes_no_bus_before_the_supply_is_scanned():
    timeline = create_large_substation_timeline(scanned_buses=[3, 7, 8, 9], scan_period_s=4)
    timeline.advance(0.5)
    timeline.due_times_s[:] = np.random.default_rng(2).uniform(0.5, 4, len(timeline.due_times_s))
    fail_input_card(timeline, 9, delay_s=8)
    timeline.due_times_s[np.isin(timeline.sensor_ids, ["cb10from", "cb10to"])] = 0
    timeline.advance(8)
    assert not timeline.list_lasting_errors()


@mark_open_bug("X31: a failover loses the supply's reading from before the flow's last nonzero one")
def test_failed_card_deenergizes_no_bus_after_a_failover_among_staggered_scans():
    assert_failover_hides_no_failed_card(has_supply_scan=True)


@mark_open_bug("X31: a card with few of its gateway's points hides a restoration")
def test_failed_card_with_few_points_hides_no_restoration():
    timeline = create_large_substation_timeline()
    timeline.advance(4)
    timeline.switch_branch(10, False)
    fail_input_card(timeline, 3)
    timeline.switch_branch(10, True)
    state = timeline.advance(7)
    assert not timeline.list_errors(timeline.time_s, state)
