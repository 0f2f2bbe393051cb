"""A reading never refutes a later reported change, however slowly its sensor is scanned."""

import numpy as np
import pytest

from gridtwin.model.frame import RejectionReason
from gridtwin.model.sensors import Position
from gridtwin.model.state import Label
from tests.estimation.timeline import FEEDER_ID, LOADS, TRANSFORMER_ID, Timeline, create_ring_system, list_flow_sensors


def start_timeline(system):
    timeline = Timeline(system)
    timeline.advance(1)
    timeline.scan_sensors()
    return timeline


def assert_no_error_or_rejection(timeline):
    assert timeline.list_lasting_errors() == []
    rejecting = [sample.time_s for sample in timeline.samples if len(sample.state.rejections)]
    assert len(rejecting) < 10, rejecting


@pytest.mark.parametrize("scan_period_s", [10, 20])
@pytest.mark.parametrize("area_count", [1, 3])
@pytest.mark.parametrize("branch_id", [3, 6])
def test_older_scans_do_not_refute_an_opening(branch_id, area_count, scan_period_s):
    timeline = start_timeline(create_ring_system(area_count, scanned_buses=LOADS, scan_period_s=scan_period_s))
    timeline.switch_branch(branch_id, False)
    state = timeline.advance(scan_period_s - 1)
    breaker = state.breakers[timeline.find_breaker(branch_id, 0)]
    assert (breaker["position"], breaker["label"]) == (Position.OPEN, Label.OBSERVED)
    state = timeline.advance(2)
    assert_no_error_or_rejection(timeline)
    assert (state.branches["label"] != Label.UNKNOWN).all()


@pytest.mark.parametrize("area_count", [1, 4])
@pytest.mark.parametrize("scanned_buses", [(8, 9), LOADS], ids=["feeder", "all"])
def test_older_zeros_do_not_refute_a_restoration(scanned_buses, area_count):
    omitted = list_flow_sensors(FEEDER_ID, 10)
    timeline = start_timeline(create_ring_system(area_count, scanned_buses=scanned_buses, omitted=omitted))
    apply_change(timeline, "restoration")
    state = timeline.advance(9)
    if len(scanned_buses) == 2:  # The flow through the transformer confirms the restoration.
        assert state.energized["value"].all()
    state = timeline.advance(2)
    assert_no_error_or_rejection(timeline)
    assert (state.buses["label"] != Label.UNKNOWN).all()


def apply_change(timeline, name):
    if name == "restoration":
        timeline.switch_branch(FEEDER_ID, False, [0])
        timeline.scan_sensors()
        timeline.advance(6)
        timeline.scan_sensors()
        timeline.samples.clear()
        timeline.switch_branch(FEEDER_ID, True, [0])
    elif name == "opening":
        timeline.switch_branch(3, False)
    else:
        timeline.change_setting(name, {"tap": -3, "capacitor": 2, "generator": 0}[name])


@pytest.mark.parametrize("area_count", [1, 4])
@pytest.mark.parametrize("name", ["opening", "restoration", "tap", "capacitor", "generator"])
def test_a_change_outlasts_a_failover_and_holds_in_past_states_and_for_files(name, area_count):
    timeline = start_timeline(create_ring_system(area_count, scanned_buses=LOADS))
    apply_change(timeline, name)
    timeline.advance(6)
    timeline.move_areas()
    timeline.advance(3)
    assert_no_error_or_rejection(timeline)
    # The base is too old to be kept, so the whole grid is estimated again.
    for state in (timeline.estimate_past(timeline.samples[-1], timeline.samples[-25]), timeline.estimate_files()):
        assert timeline.list_errors(timeline.time_s, state) == []
        assert RejectionReason.CONTRADICTED_BY_FLOWS not in state.rejections["reason"]


@pytest.mark.parametrize("name", ["opening", "tap", "generator"])
def test_older_scans_do_not_refute_a_change_whose_report_has_expired(name):
    timeline = start_timeline(create_ring_system(scanned_buses=LOADS))
    apply_change(timeline, name)
    timeline.advance(0.5)
    timeline.silent_gateways = {"g3", "g4"}
    timeline.advance(12)
    assert timeline.list_lasting_errors() == []


@pytest.mark.parametrize(("name", "value"), [("tap", -3), ("capacitor", 2)])
def test_older_scans_of_a_restored_feeder_do_not_refute_a_new_setting(name, value):
    timeline = start_timeline(create_ring_system(scanned_buses=LOADS))
    timeline.switch_branch(TRANSFORMER_ID, False)
    timeline.scan_sensors()
    timeline.switch_branch(TRANSFORMER_ID, True)
    timeline.scan_sensors()
    timeline.change_setting(name, value)
    timeline.advance(9)
    assert timeline.list_lasting_errors() == []


@pytest.mark.parametrize("area_count", [1, 4])
def test_older_scans_do_not_keep_a_disconnected_feeder_live(area_count):
    timeline = start_timeline(create_ring_system(area_count, scanned_buses=LOADS))
    timeline.switch_branch(TRANSFORMER_ID, False, [0])
    timeline.advance(3)
    timeline.samples.clear()
    state = timeline.advance(9)
    assert not np.any([sample.state.energized["value"][timeline.find_bus(9)] for sample in timeline.samples])
    assert timeline.list_rejected_sensors(state) == []


def test_a_false_opening_is_not_confirmed_by_older_scans():
    timeline = start_timeline(create_ring_system(scanned_buses=LOADS))
    timeline.filters["cb3from"] = lambda _: Position.OPEN
    timeline.due_times_s[timeline.sensor_ids == "cb3from"] = 0
    state = timeline.advance(12)
    errors = timeline.list_lasting_errors()
    assert all(names == ["breaker 3 side 0"] for _, names in errors)
    assert timeline.list_lasting_errors(tolerance_s=3) == []
    assert timeline.list_rejected_sensors(state) == ["cb3from"]


def test_a_false_closing_does_not_energize_a_feeder_whose_zeros_are_older():
    timeline = start_timeline(create_ring_system(scanned_buses=LOADS))
    timeline.switch_branch(FEEDER_ID, False, [0])
    timeline.scan_sensors()
    timeline.advance(6)
    timeline.scan_sensors()
    timeline.filters[f"cb{FEEDER_ID}from"] = lambda _: Position.CLOSED
    timeline.due_times_s[timeline.sensor_ids == f"cb{FEEDER_ID}from"] = 0
    timeline.samples.clear()
    timeline.advance(9)
    assert not np.any([sample.state.energized["value"][timeline.find_bus(9)] for sample in timeline.samples])


@pytest.mark.parametrize("area_count", [1, 3])
@pytest.mark.parametrize("scanned_buses", [(3, 7, 8, 9), (4, 8), LOADS], ids=["feeder", "two", "all"])
@pytest.mark.parametrize(("name", "value"), [("tap", -3), ("capacitor", 2), ("generator", 0)])
def test_older_scans_do_not_refute_a_new_setting(name, value, scanned_buses, area_count):
    timeline = start_timeline(create_ring_system(area_count, scanned_buses=scanned_buses))
    timeline.change_setting(name, value)
    state = timeline.advance(9)
    assert (state.settings["label"] == Label.OBSERVED).all()
    assert (state.buses["label"][:, 0] != Label.UNKNOWN).all()
    timeline.advance(2)
    assert_no_error_or_rejection(timeline)
