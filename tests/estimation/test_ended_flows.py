"""A flow ends, or seems to, while both statuses of its branch stay closed."""

import numpy as np
import pytest

from gridtwin.model.state import Label
from tests.estimation.test_hidden_openings import assert_no_errors_after, trip_with_stuck_statuses
from tests.estimation.timeline import (
    END_BUSES,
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
