"""A frozen gateway whose sensors report on change repeats no reading, but its changes stop."""

import numpy as np
import pytest

from gridtwin.model.state import Label
from tests.estimation.timeline import END_BUSES, GENERATORS, LOADS, SPUR_ID, Timeline, import_tables, list_points

SUBSTATION_BUS_IDS = (6, 10)


def create_timeline():
    """One gateway with deadbands has both ends of the spur, whose trip is within the other gateways' noise."""
    rows = []
    for name, (bus_id, kind, element_id, side, sigma) in list_points().items():
        if sigma or kind == "breaker":
            is_inside = bus_id in SUBSTATION_BUS_IDS
            timing = "on_change,," if not sigma else f"on_change,,{sigma}" if is_inside else "periodic,,"
            rows.append(f"{name},g{6 if is_inside else bus_id},{kind},{element_id},{side},{sigma},{timing}")
    lines = [(*buses, 0.008, 0.045, 0, 0) for buses in END_BUSES.values()]
    return Timeline(import_tables(LOADS | {10: (0.3, 0)}, GENERATORS, lines, rows, 1))


def get_substation_mask(timeline):
    sensors = timeline.system.sensors
    return sensors.gateway_id.astype(str)[sensors.gateway_index] == "g6"


def report_changes(timeline, interval_s, duration_s):
    for _ in range(round(duration_s / interval_s)):
        timeline.due_times_s[timeline.sensor_ids == "p6"] = 0.0
        timeline.advance(interval_s)


def trip_unreported(timeline):
    timeline.switch_branch(SPUR_ID, False)
    timeline.due_times_s[get_substation_mask(timeline)] = np.inf


def get_spur_labels(timeline):
    breakers = timeline.samples[-1].state.breakers
    return [breakers["label"][timeline.find_breaker(SPUR_ID, side)] for side in (0, 1)]


@pytest.mark.parametrize("has_failover", [False, True])
def test_a_gateway_whose_changes_stop_is_distrusted_until_the_next_one(has_failover):
    timeline = create_timeline()
    report_changes(timeline, 0.5, 11)
    assert get_spur_labels(timeline) == [Label.OBSERVED] * 2
    trip_unreported(timeline)
    timeline.advance(2.5)
    if has_failover:
        timeline.move_areas()
    state = timeline.advance(2)
    assert get_spur_labels(timeline) == [Label.UNKNOWN] * 2
    assert timeline.list_errors(timeline.time_s, state) == []

    timeline.scan_gateway(6)
    state = timeline.advance(1.5)
    assert get_spur_labels(timeline) == [Label.OBSERVED] * 2
    assert timeline.list_errors(timeline.time_s, state) == []


@pytest.mark.parametrize(("interval_s", "duration_s"), [(2, 12), (0.5, 5)], ids=["rare changes", "brief activity"])
def test_a_steady_gateway_stays_trusted(interval_s, duration_s):
    timeline = create_timeline()
    report_changes(timeline, interval_s, duration_s)
    state = timeline.advance(7)
    assert get_spur_labels(timeline) == [Label.OBSERVED] * 2
    assert timeline.list_rejected_sensors(state) == []


def test_a_gateway_whose_last_change_was_an_outage_stays_trusted():
    timeline = create_timeline()
    report_changes(timeline, 0.5, 11)
    timeline.switch_branch(SPUR_ID, False)
    state = timeline.advance(6)
    assert get_spur_labels(timeline) == [Label.OBSERVED] * 2
    assert timeline.list_rejected_sensors(state) == []
