"""A branch without flow sensors trips while both of its statuses are stuck."""

import pytest

from gridtwin.model.state import Label
from tests.estimation.test_reported_outages import create_deadband_timeline
from tests.estimation.timeline import (
    END_BUSES,
    GENERATORS,
    LOADS,
    Timeline,
    create_ring_system,
    import_tables,
    list_flow_sensors,
    list_points,
)

CHORD_ID = 7
UNMETERED_CHORD = [*list_flow_sensors(CHORD_ID), "p2", "q2", "p5", "q5"]


def trip_with_stuck_statuses(system, branch_id):
    timeline = Timeline(system)
    timeline.advance(4.1)
    timeline.freeze_sensors(f"cb{branch_id}from", f"cb{branch_id}to")
    timeline.switch_branch(branch_id, False)
    return timeline


def assert_no_errors_after(timeline, duration_s):
    state = timeline.advance(duration_s)
    assert timeline.list_errors(timeline.time_s, state) == []


@pytest.fixture(params=[(1, []), (1, [10]), (3, []), (10, [10])], ids=str)
def system(request):
    area_count, scanned_buses = request.param
    return create_ring_system(area_count, scanned_buses=scanned_buses, omitted=UNMETERED_CHORD)


def test_a_hidden_opening_is_doubted_within_a_second(system):
    timeline = trip_with_stuck_statuses(system, CHORD_ID)
    timeline.advance(7)
    assert timeline.list_lasting_errors() == []


def test_a_hidden_opening_stays_doubted_after_failovers(system):
    timeline = trip_with_stuck_statuses(system, CHORD_ID)
    assert_no_errors_after(timeline, 15)
    for duration_s in (0.1, 4):
        timeline.move_areas()
        assert_no_errors_after(timeline, duration_s)


def test_a_hidden_opening_during_a_failover_is_doubted(system):
    timeline = trip_with_stuck_statuses(system, CHORD_ID)
    timeline.move_areas()
    assert_no_errors_after(timeline, 2)


def test_a_hidden_opening_just_before_a_failover_is_doubted(system):
    timeline = trip_with_stuck_statuses(system, CHORD_ID)
    timeline.advance(0.1)
    timeline.move_areas()
    assert_no_errors_after(timeline, 2)


def test_a_hidden_opening_stays_doubted_after_a_gateway_outage(system):
    timeline = trip_with_stuck_statuses(system, CHORD_ID)
    timeline.advance(2)
    timeline.silent_gateways = {"g1", "g2", "g3"}
    timeline.advance(16)
    timeline.silent_gateways = set()
    timeline.scan_sensors()
    assert_no_errors_after(timeline, 3)


@pytest.mark.parametrize("gateway_id", ["g2", "g5"])
def test_a_hidden_opening_stays_doubted_while_its_flow_is_undetermined(gateway_id):
    powers = [f"{part}{name}" for part in "pq" for name in (*LOADS, "3from", "3to", "2to", "4from", "8from")]
    timeline = trip_with_stuck_statuses(create_ring_system(omitted=["v3", "v4", *powers]), 3)
    timeline.advance(15)
    timeline.silent_gateways = {gateway_id}
    timeline.advance(7)
    assert timeline.list_lasting_errors() == []


def test_a_reclosing_ends_the_doubt_and_a_second_opening_renews_it(system):
    timeline = trip_with_stuck_statuses(system, CHORD_ID)
    timeline.advance(24)
    timeline.switch_branch(CHORD_ID, True)
    assert timeline.advance(14).breakers["label"][timeline.find_breaker(CHORD_ID, 0)] == Label.OBSERVED
    timeline.switch_branch(CHORD_ID, False)
    assert_no_errors_after(timeline, 2)


def test_a_constant_departure_from_the_schedules_leaves_no_doubt(system):
    timeline = Timeline(system)
    timeline.change_load(2, -30)
    timeline.change_load(5, 35)
    timeline.advance(4)
    timeline.change_load(6, 8)
    assert timeline.advance(18).breakers["label"][timeline.find_breaker(CHORD_ID, 0)] == Label.OBSERVED


def test_a_load_step_that_no_opening_would_explain_leaves_no_doubt():
    """The step has the size of the flow in each of two parallel transformers, either of which would take over."""
    rows = [
        f"{name},g{bus},{kind},{element_id},{side},{sigma},periodic,{10 if name == 'v10' else ''},"
        for name, (bus, kind, element_id, side, sigma) in list_points().items()
        if kind == "breaker" or (sigma and bus not in (2, 3, 7))
    ]
    lines = [(*buses, 0.01, 0.1 if buses == (3, 7) else 0.05, 0, 0) for buses in [*END_BUSES.values(), (3, 7)]]
    timeline = Timeline(import_tables(LOADS | {2: (70, 9)}, GENERATORS, lines, rows, 1))
    timeline.advance(4)
    timeline.change_load(3, 18)
    timeline.change_load(2, -8)
    assert (timeline.advance(16).breakers["label"] == Label.OBSERVED).all()


def test_load_transfer_before_its_status_scan_leaves_the_closed_branch_observed():
    end_buses, loads = [*END_BUSES.values(), (5, 11), (11, 12), (12, 10)], LOADS | {11: (12, 3), 12: (22, 6)}
    timeline = create_deadband_timeline(end_buses, loads, {}, (4, 8, 10, 12), "periodic,1")
    timeline.switch_branch(13, False)
    assert timeline.advance(15).breakers["label"][timeline.find_breaker(14, 0)] == Label.OBSERVED
