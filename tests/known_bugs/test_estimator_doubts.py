"""Open bugs in the estimator's doubts about gateways, statuses and settings."""

import pytest

from gridtwin.model.state import Label, SettingKind, ValueFlag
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


def mark_open_bug(reason):
    return pytest.mark.xfail(raises=AssertionError, reason=reason)


def start_timeline(system):
    timeline = Timeline(system)
    timeline.advance(4.1)
    return timeline


def trip_with_stuck_statuses(timeline, branch_id):
    timeline.freeze_sensors(f"cb{branch_id}from", f"cb{branch_id}to")
    timeline.switch_branch(branch_id, False)


@mark_open_bug("X11: the tap of a phase shifter that no reading checks lacks the flag critical")
def test_an_unchecked_phase_shifter_is_critical():
    rows = [
        f"{name},g{bus},{kind},{element_id},{side},{sigma},periodic,,"
        for name, (bus, kind, element_id, side, sigma) in list_points().items()
        if sigma and not side
    ]
    lines = [(*buses, 0.002, 0.05, 0, int(branch_id == CHORD_ID)) for branch_id, buses in END_BUSES.items()]
    rows.append(f"tap,g2,tap_position,{CHORD_ID},,,on_change,,")
    system = import_tables(LOADS, GENERATORS, lines, rows, 1, tap_changer=[(CHORD_ID, -12, 12, 0, 0, 1)])
    settings = start_timeline(system).samples[-1].state.settings
    assert settings["flags"][settings["kind"] == SettingKind.TAP_POSITION].item() & ValueFlag.CRITICAL


@mark_open_bug("X12: a failover ends the doubt about a tripped line with stuck statuses")
def test_a_hidden_opening_stays_doubted_after_a_failover():
    timeline = start_timeline(create_ring_system(scanned_buses=[10], omitted=UNMETERED_CHORD))
    trip_with_stuck_statuses(timeline, CHORD_ID)
    state = timeline.advance(15)
    if "breaker 7 side 0" in timeline.list_errors(timeline.time_s, state):
        pytest.fail("branch 7 was not doubted before the failover")
    timeline.move_areas()
    state = timeline.advance(4)
    assert timeline.list_errors(timeline.time_s, state) == []


@mark_open_bug("X13: the end of a tie's inferred flow raises no doubt")
def test_an_unmetered_tie_that_trips_leaves_no_dead_bus_live():
    timeline = start_timeline(create_ring_system(10, omitted=[*list_flow_sensors(10), "v9"]))
    trip_with_stuck_statuses(timeline, 10)
    state = timeline.advance(7)
    assert timeline.list_errors(timeline.time_s, state) == []


@mark_open_bug("X14: an unrelated step leaves a closed line doubted while two loads differ from their schedules")
def test_a_constant_departure_from_the_schedules_leaves_no_doubt():
    timeline = Timeline(create_ring_system(scanned_buses=[10], omitted=UNMETERED_CHORD))
    timeline.change_load(2, -30)
    timeline.change_load(5, 35)
    timeline.advance(4)
    timeline.change_load(6, 8)
    assert timeline.advance(18).breakers["label"][timeline.find_breaker(CHORD_ID, 0)] == Label.OBSERVED


@mark_open_bug("X15: an area without slow sensors never tests for a hidden opening")
def test_a_hidden_opening_is_doubted_among_prompt_sensors():
    timeline = start_timeline(create_ring_system(omitted=UNMETERED_CHORD))
    trip_with_stuck_statuses(timeline, CHORD_ID)
    state = timeline.advance(7)
    assert timeline.list_errors(timeline.time_s, state) == []
