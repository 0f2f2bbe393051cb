"""Open bugs of events that follow an opening. Each is in docs/known-issues.md."""

import numpy as np
import pytest

from gridtwin.model.state import Label
from tests.estimation.test_dead_buses import assert_opening_is_observed
from tests.estimation.test_ended_flows import assert_deenergization_keeps_unmetered_branch_doubted
from tests.estimation.test_input_cards import create_substation_timeline, fail_input_card
from tests.estimation.timeline import END_BUSES, GENERATORS, LOADS, SPUR_ID, Timeline, create_ring_system, import_tables


@pytest.mark.xfail(
    raises=AssertionError, strict=False, reason="X51: the trip of an exporting feeder discredits its gateway"
)
def test_trip_of_an_exporting_feeder_is_no_failed_gateway(monkeypatch):
    monkeypatch.setitem(LOADS, 9, (-20, 3))
    timeline = create_substation_timeline(omitted=())
    timeline.switch_branch(10, False)
    assert_opening_is_observed(timeline, timeline.advance(6), 10)


@pytest.mark.xfail(raises=AssertionError, strict=False, reason="X57: a blackout within 5 s ends the doubt about a tie")
def test_prompt_deenergization_ends_no_doubt_about_an_unmetered_tie():
    assert_deenergization_keeps_unmetered_branch_doubted(area_count=10, delay_s=2)


@pytest.mark.xfail(raises=AssertionError, strict=False, reason="X56: a meter's longer error revokes an opening")
def test_longer_error_of_a_supply_meter_leaves_an_opening_observed():
    timeline = create_substation_timeline()
    timeline.switch_branch(10, False)
    for offset_mw in (0, 24, 0):
        timeline.filters["p9to"] = lambda value, offset_mw=offset_mw: value - offset_mw
        state = timeline.advance(6)
    assert_opening_is_observed(timeline, state, 10)


def open_spur_among_staggered_scans(scan_period_s):
    system = create_ring_system(
        substation=(6, 10), omitted=("p6", "q6"), scanned_buses=LOADS, scan_period_s=scan_period_s
    )
    timeline, is_scanned = Timeline(system), system.sensors.scan_period_s > 0
    timeline.has_zero_clamp = True
    timeline.advance(0.1)
    timeline.due_times_s[is_scanned] = np.random.default_rng(0).uniform(0, scan_period_s, is_scanned.sum())
    timeline.advance(5)
    timeline.switch_branch(SPUR_ID, False)
    return timeline


@pytest.mark.xfail(raises=AssertionError, strict=False, reason="X56: scans merge an opening with the next event")
def test_generator_that_stops_among_staggered_scans_leaves_an_opening_observed():
    timeline = open_spur_among_staggered_scans(2)
    timeline.advance(1)
    timeline.change_setting("generator", 0)
    assert_opening_is_observed(timeline, timeline.advance(12), SPUR_ID)


@pytest.mark.xfail(raises=AssertionError, strict=False, reason="X63: a failover between two scans revokes an opening")
def test_failover_after_remote_switching_leaves_an_opening_observed():
    timeline = open_spur_among_staggered_scans(4)
    timeline.advance(11)
    timeline.switch_branch(4, False)
    timeline.advance(2.5)
    timeline.move_areas()
    assert_opening_is_observed(timeline, timeline.advance(12), SPUR_ID)


def create_deadband_timeline(end_buses, loads, gateways, unmetered_buses=(), status_timing="on_change,"):
    """Deadbands are 10 sigma, and no injection is metered. `gateways` maps a bus to the bus whose gateway it shares."""
    points, rows = [(bus, "voltage_pu", bus, "", 0.002) for bus in loads], []
    for branch_id, buses in enumerate(end_buses, 1):
        for bus, side in zip(buses, ("from", "to"), strict=True):
            points += [(bus, kind, branch_id, side, 0.4) for kind in ("p_flow_mw", "q_flow_mvar")]
            rows.append(f"cb{branch_id}{side},g{gateways.get(bus, bus)},breaker,{branch_id},{side},,{status_timing},")
    rows += [
        f"s{index},g{gateways.get(bus, bus)},{kind},{element_id},{side},{sigma},on_change,,{10 * sigma}"
        for index, (bus, kind, element_id, side, sigma) in enumerate(points)
        if bus not in unmetered_buses
    ]
    lines = [(*buses, 0.008, 0.045, 0.02, 0) for buses in end_buses]
    timeline = Timeline(import_tables(loads, GENERATORS, lines, rows, 1))
    timeline.has_zero_clamp = True
    timeline.advance(8.3)
    return timeline


@pytest.mark.xfail(raises=AssertionError, strict=False, reason="X66: wide deadbands leave an opening unconfirmed")
def test_opening_among_wide_deadbands_is_observed():
    timeline = create_deadband_timeline(END_BUSES.values(), LOADS, {10: 6})
    timeline.switch_branch(SPUR_ID, False)
    assert_opening_is_observed(timeline, timeline.advance(8), SPUR_ID)


@pytest.mark.xfail(raises=AssertionError, strict=False, reason="X58: a load transfer is taken for a hidden opening")
def test_load_transfer_before_its_status_scan_leaves_the_closed_branch_observed():
    end_buses, loads = [*END_BUSES.values(), (5, 11), (11, 12), (12, 10)], LOADS | {11: (12, 3), 12: (22, 6)}
    timeline = create_deadband_timeline(end_buses, loads, {}, (4, 8, 10, 12), "periodic,1")
    timeline.switch_branch(13, False)
    assert timeline.advance(15).breakers["label"][timeline.find_breaker(14, 0)] == Label.OBSERVED


@pytest.mark.xfail(raises=AssertionError, strict=False, reason="X62: an unmetered load's step revokes an opening")
def test_load_step_at_the_supplying_bus_leaves_a_dead_bus_known():
    timeline = Timeline(create_ring_system(omitted=("p6", "q6", "p11from", "q11from")))
    timeline.has_zero_clamp = True
    timeline.advance(4)
    timeline.switch_branch(11, False, (1,))
    timeline.advance(5)
    timeline.change_load(6, -8)
    assert (timeline.advance(5).energized["label"] != Label.UNKNOWN).all()


@pytest.mark.xfail(raises=AssertionError, strict=False, reason="X67: a hidden restoration waits for the next scan")
def test_hidden_restoration_before_an_outage_gives_no_lasting_false_value():
    timeline = Timeline(
        create_ring_system(substation=(8, 9), omitted=("p8", "q8"), scanned_buses=LOADS, scan_period_s=2)
    )
    timeline.has_zero_clamp = True
    timeline.advance(5.9)
    timeline.switch_branch(10, False)
    fail_input_card(timeline, delay_s=2)
    timeline.advance(5)
    for branch_id, is_closed, duration_s in ((10, True, 2), (9, False, 2), (9, True, 9)):
        timeline.switch_branch(branch_id, is_closed)
        timeline.advance(duration_s)
    assert not timeline.list_lasting_errors()


@pytest.mark.xfail(raises=AssertionError, strict=False, reason="X61: an equal fall of a load cancels a restoration")
def test_simultaneous_fall_of_a_load_hides_no_restoration():
    timeline = create_substation_timeline()
    timeline.switch_branch(10, False)
    fail_input_card(timeline)
    timeline.change_load(9, -6)
    timeline.switch_branch(10, True)
    timeline.change_load(8, -14)
    state = timeline.advance(7)
    assert not timeline.list_errors(timeline.time_s, state)
