"""A past state is what the readings determine, whether they were prompt or late."""

import numpy as np
import pytest

from gridtwin.model.state import Label
from gridtwin.telemetry.layout import STATUS_LOOKBACK_US
from tests.estimation.timeline import (
    END_BUSES,
    GENERATORS,
    LOADS,
    SPUR_ID,
    create_ring_system,
    import_tables,
    list_flow_sensors,
    list_points,
)
from tests.history.late_timeline import LateTimeline


def create_spur_system(checks):
    """The spur has one flow meter. `checks` are the (kind, element ID, side, sigma) of the gateway `checks`."""
    omitted = {"tap", "capacitor", "generator", "p11to", "q11to", "p6", "q6", "p10", "q10"}
    rows = [
        f"{name},g{bus},{kind},{element_id},{side},{sigma},{'periodic' if sigma else 'on_change'},,"
        for name, (bus, kind, element_id, side, sigma) in list_points().items()
        if name not in omitted
    ]
    rows += [f"check{index},checks,{','.join(map(str, point))},periodic,," for index, point in enumerate(checks)]
    return import_tables(LOADS, GENERATORS, [(*buses, 0.008, 0.045, 0.02, 0) for buses in END_BUSES.values()], rows, 1)


def list_cells(state):
    return np.r_[state.buses[:, [0, 2, 3]].ravel(), state.branches[:, :4].ravel()]


def stagger_scans(timeline, seed):
    timeline.advance(0.5)
    periods_s = np.nan_to_num(timeline.system.sensors.scan_period_s, nan=0.5)
    timeline.due_times_s[:] = 0.5 + periods_s * np.random.default_rng(seed).random(len(periods_s))


def end_delays(timeline, duration_s=4.0):
    timeline.late_gateways, timeline.late_sensors = set(), set()
    timeline.advance(duration_s)


@pytest.mark.parametrize("is_grid_small", [True, False])
@pytest.mark.parametrize(
    "checks",
    [
        [("current_a", SPUR_ID, side, 2) for side in ("from", "to")],
        [("p_injection_mw", 10, "", 0.4), ("q_injection_mvar", 10, "", 0.4)],
    ],
    ids=["currents", "power"],
)
def test_replayed_readings_refute_a_false_value_of_the_versions(checks, is_grid_small, monkeypatch):
    if not is_grid_small:
        monkeypatch.setattr("gridtwin.history.innovations.MAX_OPTIONAL_COST", 0)
    timeline = LateTimeline(create_spur_system(checks))
    timeline.advance(1)
    timeline.late_gateways = {"checks"}
    timeline.advance(6)
    timeline.filters["p11from"] = lambda value: value + 20
    assert timeline.list_errors(17, timeline.advance(10))
    end_delays(timeline)
    for time_s in range(8, 17):
        assert timeline.list_errors(time_s, timeline.compute_past_state(time_s)) == [], time_s


def test_a_value_whose_readings_are_disputed_after_a_replay_is_not_observed():
    omitted = [*list_flow_sensors(SPUR_ID), "p6", "q6"]
    timeline = LateTimeline(create_ring_system(omitted=omitted, backups=["p10", "q10"]))
    timeline.advance(1)
    timeline.late_gateways = {"g10-backup"}
    timeline.advance(6)
    timeline.filters["p10"] = lambda value: value - 20
    timeline.advance(8)
    end_delays(timeline)
    for time_s in range(8, 15):
        state = timeline.compute_past_state(time_s)
        assert state.buses["label"][timeline.find_bus(10), 2] != Label.OBSERVED, time_s
        assert timeline.list_rejected_sensors(state) == ["p10", "p10-backup"]
        assert timeline.list_errors(time_s, state) == []


def test_replayed_meters_are_used_where_the_breaker_reports_were_prompt():
    timeline = LateTimeline(create_ring_system())
    timeline.advance(1)
    timeline.late_sensors = {name for name, (bus, *_, sigma) in list_points().items() if sigma and bus in (7, 8, 9)}
    timeline.advance(12)
    end_delays(timeline)
    for time_s in range(2, 13):
        assert list_cells(timeline.compute_past_state(time_s))["label"].all(), time_s


@pytest.mark.parametrize(("is_late", "max_optional_cost"), [(False, 3000), (True, 3000), (True, 0)])
def test_a_brief_step_that_all_readings_confirm_has_a_narrow_sigma(is_late, max_optional_cost, monkeypatch):
    monkeypatch.setattr("gridtwin.history.innovations.MAX_OPTIONAL_COST", max_optional_cost)
    timeline = LateTimeline(create_ring_system())
    timeline.advance(5)
    timeline.late_sensors = {name for name, (*_, sigma) in list_points().items() if sigma and is_late}
    timeline.change_load(5, 60)
    timeline.advance(0.8)
    timeline.change_load(5, -60)
    timeline.advance(1)
    end_delays(timeline)
    cell = timeline.compute_past_state(5.7).buses[timeline.find_bus(5), 2]
    assert cell["value"] == pytest.approx(-LOADS[5][0] - 60, abs=2)
    assert cell["sigma"] < 2


@pytest.mark.parametrize(("seed", "solve_count"), [(57, 800), (0, 1)])
def test_a_load_step_between_slow_scans_costs_no_status_and_no_value(seed, solve_count, monkeypatch):
    monkeypatch.setattr("gridtwin.history.estimator.SOLVE_COUNT", solve_count)
    timeline = LateTimeline(create_ring_system(scanned_buses=LOADS), seed)
    stagger_scans(timeline, seed)
    timeline.advance(3)
    timeline.change_load(5, 30)
    timeline.advance(12)
    for time_s in np.arange(4, 13.5, 0.7).round(1).tolist():
        state = timeline.compute_past_state(time_s)
        versions = [sample.state for sample in timeline.samples if abs(sample.time_s - time_s) < 4]
        rejected = set(timeline.list_rejected_sensors(state)).difference(*map(timeline.list_rejected_sensors, versions))
        assert [name for name in rejected if name.startswith("cb")] == [], time_s
        is_known = np.all([list_cells(version)["label"] for version in versions], axis=0)
        assert np.count_nonzero(list_cells(state)["label"][is_known] == Label.UNKNOWN) <= 10, time_s


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("change", ["opening", "restoration", "tap"])
def test_older_scans_do_not_refute_a_change_that_was_reported_late(change, seed):
    timeline = LateTimeline(create_ring_system(scanned_buses=LOADS), seed)
    timeline.switch_branch(SPUR_ID, change != "restoration")
    stagger_scans(timeline, seed)
    timeline.advance(10.5)
    timeline.late_gateways = {"g3", "g5", "g6", "g10"}
    timeline.advance(1)
    if change == "tap":
        timeline.change_setting("tap", 4)
    else:
        timeline.switch_branch(5 if change == "opening" else SPUR_ID, change == "restoration")
    timeline.advance(10)
    end_delays(timeline)
    for time_s in np.arange(12.5, 22).tolist():
        assert timeline.list_errors(time_s, timeline.compute_past_state(time_s)) == [], time_s


@pytest.mark.parametrize("fault", ["flagged tap", "zeros", "dead bus"])
def test_a_replayed_fault_gives_no_false_value(fault):
    timeline = LateTimeline(create_ring_system(omitted=["v10"]))
    timeline.change_setting("tap", -4)
    timeline.advance(2)
    timeline.late_gateways = {"g3", "g6", "g10"}
    timeline.advance(1)
    if fault == "dead bus":
        timeline.switch_branch(SPUR_ID, False, sides=[0])
    elif fault == "zeros":
        names = [name for name, (bus, kind, *_) in list_points().items() if bus == 3 and kind != "breaker"]
        timeline.filters = dict.fromkeys(names, lambda _: 0.0)
    else:
        timeline.filters["tap"] = lambda _: 99.0
        timeline.change_setting("tap", 3)
    timeline.scan_sensors()
    timeline.advance(8)
    end_delays(timeline)
    for time_s in range(4, 12):
        assert timeline.list_errors(time_s, timeline.compute_past_state(time_s)) == [], time_s


def test_a_status_that_is_not_repeated_stays_observed_while_its_gateway_reports():
    timeline = LateTimeline(create_ring_system())
    timeline.lookback_us = STATUS_LOOKBACK_US
    timeline.advance(18)
    timeline.late_gateways = timeline.silent_gateways = {"g10"}
    timeline.advance(6.5)
    assert (timeline.compute_past_state(17.5).breakers["label"] == Label.OBSERVED).all()
    labels = timeline.compute_past_state(24).breakers["label"]
    assert np.flatnonzero(labels != Label.OBSERVED).tolist() == [timeline.find_breaker(SPUR_ID, 1)]
