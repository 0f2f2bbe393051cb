"""A flow ends, or seems to, while both statuses of its branch stay closed."""

import numpy as np
import pytest

from gridtwin.model.state import Label
from tests.estimation.test_hidden_openings import assert_no_errors_after, trip_with_stuck_statuses
from tests.estimation.timeline import (
    END_BUSES,
    GENERATORS,
    LOADS,
    SETTING_POINTS,
    Timeline,
    create_ring_system,
    import_tables,
    list_flow_sensors,
    list_points,
)


def assert_no_rejections(timeline):
    assert {name for sample in timeline.samples for name in timeline.list_rejected_sensors(sample.state)} == set()


@pytest.mark.parametrize("branch_id", [9, 10])
def test_an_unmetered_tie_that_trips_leaves_no_dead_bus_live(branch_id):
    system = create_ring_system(10, omitted=[*list_flow_sensors(9, 10), "v9", f"v{branch_id - 1}"])
    timeline = trip_with_stuck_statuses(system, branch_id)
    for duration_s in (1, 14):
        assert_no_errors_after(timeline, duration_s)


@pytest.mark.parametrize("unmetered_ids", [(), (10,), (8, 9, 10)], ids=str)
@pytest.mark.parametrize(("area_count", "bus_ids"), [(1, [9]), (10, [9]), (10, [8, 9])], ids=str)
def test_loads_that_stop_cause_no_conflict_and_no_lasting_doubt(monkeypatch, area_count, bus_ids, unmetered_ids):
    for bus_id in bus_ids:
        monkeypatch.setitem(LOADS, bus_id, (20, 0))
    omitted = list_flow_sensors(*unmetered_ids)
    timeline = Timeline(create_ring_system(area_count, scanned_buses=LOADS, scan_period_s=4, omitted=omitted))
    timeline.advance(3.5)
    for bus_id in bus_ids:
        timeline.change_load(bus_id, -20)
    for duration_s in (6, 10):
        assert (timeline.advance(duration_s).breakers["label"] == Label.OBSERVED).all()
    assert_no_rejections(timeline)


@pytest.mark.parametrize(("area_count", "scan_period_s"), [(1, 20), (10, 40)])
@pytest.mark.parametrize("has_failover", [False, True])
def test_a_late_voltage_scan_ends_the_doubt_after_a_load_stops(monkeypatch, has_failover, area_count, scan_period_s):
    monkeypatch.setitem(LOADS, 9, (20, 0))
    omitted = ["p9", "q9", "p10to", "q10to"]
    timeline = Timeline(create_ring_system(area_count, scanned_buses=[9], scan_period_s=scan_period_s, omitted=omitted))
    timeline.advance(3)
    timeline.change_load(9, -20)
    timeline.advance(15)
    if has_failover:
        timeline.move_areas()
    assert (timeline.advance(scan_period_s - 15).breakers["label"] == Label.OBSERVED).all()


PARALLEL_LINES = [(1, 2), (2, 3), (2, 3), (2, 4)]
LOOP = [(1, 2), (2, 3), (3, 4), (2, 4)]


def create_loop_timeline(end_buses, area_count, omitted=(), scan_period_s=""):
    """Bus 2 has a load, and supplies that of bus 3 over two paths."""
    rows, bus_ids = [], sorted({bus for buses in end_buses for bus in buses})
    for bus in bus_ids:
        rows.append(f"v{bus},g{bus},voltage_pu,{bus},,0.002,periodic,,")
        rows += [f"{kind}{bus},g{bus},{kind},{bus},,0.4,periodic,," for kind in ("p_injection_mw", "q_injection_mvar")]
    for branch, buses in enumerate(end_buses, 1):
        for bus, side in zip(buses, ("from", "to"), strict=True):
            rows.append(f"cb{branch}{side},g{bus},breaker,{branch},{side},,on_change,,")
            for kind in ("p_flow_mw", "q_flow_mvar"):
                rows.append(f"{kind[0]}{branch}{side},g{bus},{kind},{branch},{side},0.4,periodic,,")
    rows = [row for row in rows if row.partition(",")[0] not in omitted]
    rows = [row.replace("periodic,", f"periodic,{scan_period_s}") for row in rows]
    lines, loads = [(*buses, 0.004, 0.1, 0, 0) for buses in end_buses], {1: (0, 0), 2: (30, 8), 3: (32, 0), 4: (0, 0)}
    timeline = Timeline(import_tables({bus: loads[bus] for bus in bus_ids}, GENERATORS[:1], lines, rows, area_count))
    timeline.advance(4)
    return timeline


def assert_stopped_load_leaves_no_doubt(timeline):
    timeline.change_load(3, -32)
    for duration_s in (2, 14):
        assert (timeline.advance(duration_s).breakers["label"] == Label.OBSERVED).all()
    assert_no_rejections(timeline)


@pytest.mark.parametrize(
    ("end_buses", "area_count"),
    [
        (PARALLEL_LINES[:3], 1),
        (PARALLEL_LINES, 1),
        (PARALLEL_LINES, 2),
        (PARALLEL_LINES, 4),
        (LOOP, 1),
        (LOOP, 2),
        (LOOP, 4),
    ],
)
def test_a_load_that_stops_behind_two_paths_rejects_no_status(end_buses, area_count):
    assert_stopped_load_leaves_no_doubt(create_loop_timeline(end_buses, area_count))


@pytest.mark.parametrize("area_count", [1, 4])
@pytest.mark.parametrize("unmetered_ids", [(), (3,)], ids=str)
@pytest.mark.parametrize("delay_s", [4, 15])
def test_a_load_that_stops_later_ends_no_doubt_about_a_tripped_parallel_line(delay_s, unmetered_ids, area_count):
    timeline = create_loop_timeline(PARALLEL_LINES, area_count, list_flow_sensors(*unmetered_ids))
    timeline.freeze_sensors("cb2from", "cb2to")
    timeline.switch_branch(2, False)
    timeline.advance(delay_s)
    timeline.change_load(3, -32)
    timeline.advance(4)
    assert timeline.list_lasting_errors() == []


@pytest.mark.parametrize("late_bus_id", [1, 2])
def test_staggered_scans_of_a_stopped_load_end_no_doubt_about_a_tripped_parallel_line(late_bus_id):
    timeline = create_loop_timeline(PARALLEL_LINES, 1, scan_period_s=2)
    timeline.advance(0.3)
    timeline.scan_gateway(late_bus_id)
    timeline.advance(1)
    timeline.freeze_sensors("cb2from", "cb2to")
    timeline.switch_branch(2, False)
    timeline.advance(8)
    timeline.change_load(3, -32)
    state = timeline.advance(6)
    assert not timeline.list_errors(timeline.time_s, state)


def test_readings_that_a_guessed_opening_has_advanced_refute_no_status():
    """The first two scans after the load step fit an opening of branch 5 too."""
    rows = [
        f"{name},g{bus},{kind},{element_id},{side},{sigma},{'periodic,10' if sigma else 'on_change,'},"
        for name, (bus, kind, element_id, side, sigma) in list_points().items()
        if name not in SETTING_POINTS
    ]
    loads = LOADS | {2: (40, 10), 3: (30, 8), 5: (50, 12), 6: (35, 9), 8: (18, 5), 9: (14, 4), 10: (25, 6)}
    generators = [(1, 150, 0, 900, -900, 1.04, 100, 1, 600, 0), (4, 60, 0, 900, -900, 1.03, 100, 1, 100, 20)]
    parameters = {8: (0.004, 0.1, 0, 1), 9: (0.02, 0.04, 0, 0), 10: (0.02, 0.04, 0, 0)}
    lines = [(*buses, *parameters.get(branch_id, (0.01, 0.05, 0.02, 0))) for branch_id, buses in END_BUSES.items()]
    timeline = Timeline(import_tables(loads, generators, lines, rows, 1), 18)
    timeline.advance(0.5)
    timeline.due_times_s[:] = np.random.default_rng(18).uniform(0.5, 10, len(rows))
    timeline.advance(4)
    timeline.change_load(5, 30)
    timeline.advance(4)
    assert not any(
        name.startswith("cb") for item in timeline.samples for name in timeline.list_rejected_sensors(item.state)
    )


def test_a_gateway_stays_trusted_if_other_gateways_show_where_the_flow_has_moved():
    omitted = [f"{part}{end}" for part in "pq" for end in ("7to", "4to", "5from")]
    timeline = Timeline(create_ring_system(scanned_buses=[10], omitted=omitted))
    timeline.advance(4.1)
    timeline.switch_branch(7, False, (0,))
    assert timeline.advance(7).buses["label"][timeline.find_bus(5), 0] == Label.OBSERVED


@pytest.mark.parametrize("area_count", [1, 4])
@pytest.mark.parametrize("delay_s", [2, 6])
def test_later_opening_nearby_ends_no_doubt_about_a_refuted_status(delay_s, area_count):
    timeline = create_loop_timeline([(1, 2), (2, 4), (2, 4), (4, 3)], area_count)
    timeline.freeze_sensors("cb2from", "cb2to")
    timeline.switch_branch(2, False)
    state = timeline.advance(delay_s)
    assert not timeline.list_errors(timeline.time_s, state)
    timeline.switch_branch(4, False)
    state = timeline.advance(10)
    assert not timeline.list_errors(timeline.time_s, state)


@pytest.mark.parametrize("area_count", [1, 10])
@pytest.mark.parametrize("delay_s", [4, 16])
@pytest.mark.parametrize("stuck_ids", [("cb10from", "cb10to"), ("cb10to",)], ids=str)
def test_deenergization_ends_no_doubt_about_a_refuted_status(stuck_ids, delay_s, area_count):
    timeline = Timeline(create_ring_system(area_count))
    timeline.advance(4)
    timeline.freeze_sensors(*stuck_ids)
    timeline.switch_branch(10, False)
    state = timeline.advance(delay_s)
    assert not timeline.list_errors(timeline.time_s, state)
    timeline.switch_branch(9, False)
    state = timeline.advance(7)
    assert not timeline.list_errors(timeline.time_s, state)


def assert_deenergization_keeps_unmetered_branch_doubted(area_count, delay_s=8, has_failover=False):
    timeline = Timeline(create_ring_system(area_count, omitted=["p8", "q8", "p9", "q9", *list_flow_sensors(10)]))
    timeline.has_zero_clamp = True
    timeline.advance(4)
    timeline.freeze_sensors("cb10from", "cb10to")
    timeline.switch_branch(10, False)
    state = timeline.advance(delay_s)
    assert not timeline.list_errors(timeline.time_s, state)
    if has_failover:
        timeline.move_areas()
    timeline.switch_branch(9, False)
    state = timeline.advance(7)
    assert not timeline.list_errors(timeline.time_s, state)


@pytest.mark.parametrize(("area_count", "delay_s"), [(1, 8), (1, 2), (10, 8), (10, 2)])
@pytest.mark.parametrize("has_failover", [False, True])
def test_deenergization_ends_no_doubt_about_an_unmetered_branch(area_count, delay_s, has_failover):
    assert_deenergization_keeps_unmetered_branch_doubted(area_count, delay_s, has_failover)


@pytest.mark.parametrize("delay_s", [2, 4])
def test_reenergization_ends_no_doubt_about_a_stuck_status(delay_s):
    timeline = Timeline(create_ring_system(omitted=["p8", "q8", "p9", "q9"]))
    timeline.has_zero_clamp = True
    timeline.advance(4)
    timeline.freeze_sensors("cb10from", "cb10to")
    for branch_id, is_closed in ((10, False), (9, False), (9, True)):
        timeline.switch_branch(branch_id, is_closed)
        timeline.advance(delay_s)
    timeline.advance(3)
    assert not timeline.list_lasting_errors()
