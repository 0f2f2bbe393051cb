"""Open bugs in the estimator's doubts about gateways, statuses and settings."""

import pytest

from gridtwin.model.state import SettingKind, ValueFlag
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


@mark_open_bug("X13: the end of a tie's inferred flow raises no doubt")
def test_an_unmetered_tie_that_trips_leaves_no_dead_bus_live():
    timeline = start_timeline(create_ring_system(10, omitted=[*list_flow_sensors(10), "v9"]))
    trip_with_stuck_statuses(timeline, 10)
    state = timeline.advance(7)
    assert timeline.list_errors(timeline.time_s, state) == []
