"""Neither a setting's unusable report nor a schedule determines a value."""

from dataclasses import replace

import numpy as np
import pytest

from gridtwin.estimation.estimator import Estimator
from gridtwin.estimation.local import estimate_frames
from gridtwin.model.state import Label, SettingKind, ValueFlag
from tests.estimation.support import assert_ties_agree
from tests.estimation.timeline import Timeline, create_ring_system, list_flow_sensors

FEEDER_VOLTAGES = ("v7", "v8", "v9")
KINDS = {
    "tap": SettingKind.TAP_POSITION,
    "capacitor": SettingKind.SHUNT_STEP,
    "generator": SettingKind.GENERATOR_STATUS,
}
INVALID_POSITION = 99


def get_setting(state, name):
    (row,) = state.settings[state.settings["kind"] == KINDS[name]]
    return row


def start_timeline(area_count=1, **options):
    timeline = Timeline(create_ring_system(area_count, **options))
    timeline.advance(1)
    return timeline


def move_unreported(timeline, name, position):
    timeline.filters[name] = lambda _: INVALID_POSITION
    timeline.scan_sensors()
    timeline.change_setting(name, position)
    return timeline.advance(2.5)


def assert_no_errors(timeline, state):
    assert timeline.list_errors(timeline.time_s, state) == []
    assert_ties_agree(timeline.system, state)


@pytest.mark.parametrize("area_count", [1, 3])
def test_voltages_behind_a_tap_without_a_usable_report_are_unknown_until_it_reports(area_count):
    timeline = start_timeline(area_count, omitted=FEEDER_VOLTAGES)
    state, bus = move_unreported(timeline, "tap", -5), timeline.find_bus(9)
    assert timeline.list_lasting_errors() == []
    assert state.buses["label"][bus].tolist() == [Label.UNKNOWN, Label.UNKNOWN, Label.OBSERVED, Label.OBSERVED]
    assert get_setting(state, "tap")["label"] == Label.UNKNOWN
    assert_no_errors(timeline, state)

    del timeline.filters["tap"]
    state = timeline.scan_sensors()
    assert (state.buses["label"] != Label.UNKNOWN).all()
    assert_no_errors(timeline, state)


@pytest.mark.parametrize("area_count", [1, 3])
@pytest.mark.parametrize(("name", "position"), [("tap", 0), ("tap", 11), ("capacitor", 0), ("capacitor", 3)])
def test_readings_that_determine_a_setting_replace_its_unusable_report(area_count, name, position):
    timeline = start_timeline(area_count)
    state = move_unreported(timeline, name, position)
    assert get_setting(state, name)[["value", "label"]].tolist() == (position, Label.INFERRED)
    assert (state.buses["label"] != Label.UNKNOWN).all()
    assert len(state.rejections) == 0
    assert_no_errors(timeline, state)


def test_an_unmetered_injection_beside_a_shunt_without_a_usable_report_is_unknown():
    timeline = start_timeline(omitted=["q8"])
    state = move_unreported(timeline, "capacitor", 3)
    assert np.argwhere(state.buses["label"] == Label.UNKNOWN).tolist() == [[timeline.find_bus(8), 3]]
    assert_no_errors(timeline, state)


def test_flows_that_rest_on_a_shunt_without_a_usable_report_are_unknown():
    reactive_flows = [name for name in list_flow_sensors(8, 9) if name.startswith("q")]
    timeline = start_timeline(omitted=[*FEEDER_VOLTAGES, *reactive_flows, "q3"])
    state = move_unreported(timeline, "capacitor", 3)
    assert state.buses["label"][timeline.find_bus(8), 3] == Label.OBSERVED
    assert state.branches["label"][timeline.find_branch(9), 1] == Label.UNKNOWN
    assert_no_errors(timeline, state)


@pytest.mark.parametrize("rejects_bad_data", [True, False])
def test_an_offline_estimate_does_not_assume_the_models_tap(rejects_bad_data):
    timeline = start_timeline(omitted=FEEDER_VOLTAGES)
    move_unreported(timeline, "tap", -5)
    estimator = Estimator(timeline.system, rejects_bad_data=rejects_bad_data)
    state = estimate_frames(timeline.system, timeline.samples[-1].frames, timeline.as_of_us, estimator)
    assert_no_errors(timeline, state)
    assert state.buses["label"][timeline.find_bus(3), 0] == Label.OBSERVED


def test_the_settings_of_a_gateway_that_sends_zeros_are_not_observed():
    timeline = start_timeline(omitted=FEEDER_VOLTAGES)
    timeline.change_setting("tap", -5)
    timeline.advance(1)
    sensors = timeline.system.sensors
    is_failed = np.isin(sensors.gateway_id[sensors.gateway_index], [b"g3", b"g4"])
    names = [name for name in timeline.sensor_ids[is_failed].tolist() if not name.startswith("cb")]
    timeline.filters = dict.fromkeys(names, lambda _: 0.0)
    timeline.scan_sensors()
    live = timeline.advance(2)
    offline = estimate_frames(timeline.system, timeline.samples[-1].frames, timeline.as_of_us)
    for state in (live, offline):
        assert Label.OBSERVED not in (get_setting(state, "tap")["label"], get_setting(state, "generator")["label"])
        assert_no_errors(timeline, state)


def test_a_silent_gateways_settings_expire_with_its_readings():
    timeline = start_timeline()
    timeline.silent_gateways.add("g4")
    assert get_setting(timeline.advance(4.5), "generator")["label"] != Label.OBSERVED


def test_a_silent_gateways_settings_are_withheld_with_its_positions():
    timeline = start_timeline()
    timeline.advance(6)
    unknown_count = (timeline.advance(0.5).breakers["label"] == Label.UNKNOWN).sum()
    timeline.silent_gateways.add("g4")
    while ((state := timeline.advance(0.25)).breakers["label"] == Label.UNKNOWN).sum() == unknown_count:
        assert get_setting(state, "generator")["label"] == Label.OBSERVED
    assert get_setting(state, "generator")["label"] == Label.UNKNOWN


def test_a_version_without_a_frame_reports_no_position():
    timeline = start_timeline()
    timeline.change_setting("tap", -5)
    timeline.advance(0.5)
    move_unreported(timeline, "tap", -5)
    estimate_frames(timeline.system, [None], timeline.as_of_us + 50_000, timeline.estimator, is_live=True)
    assert get_setting(timeline.advance(0.5), "tap")["reported_value"] == -5


@pytest.mark.parametrize("adopted_step", [INVALID_POSITION, 3], ids=["removed step", "reassigned sensor"])
def test_an_adopted_state_supplies_no_report(adopted_step):
    timeline = start_timeline(omitted=["q8", *FEEDER_VOLTAGES])
    timeline.change_setting("tap", -5)
    state = move_unreported(timeline, "capacitor", 0)
    settings = state.settings.copy()
    settings["reported_value"][settings["kind"] == SettingKind.SHUNT_STEP] = adopted_step
    timeline.estimator = Estimator(timeline.system)
    timeline.estimator.adopt(0, replace(state, settings=settings))
    state = timeline.advance(1)
    assert np.isnan(get_setting(state, "capacitor")["reported_value"])
    assert_no_errors(timeline, state)


def create_loaded_generator_timeline(scheduled_load_mw, true_load_mw):
    system = create_ring_system()
    is_generator_bus = system.grid.buses.id == 4
    buses = replace(system.grid.buses, load_p_mw=system.grid.buses.load_p_mw + scheduled_load_mw * is_generator_bus)
    timeline = Timeline(replace(system, grid=replace(system.grid, buses=buses)))
    timeline.change_load(4, true_load_mw - scheduled_load_mw)
    return timeline


@pytest.mark.parametrize(("scheduled_load_mw", "true_load_mw"), [(50, 20), (50, 85), (0, 8)])
def test_a_load_far_from_its_schedule_does_not_refute_an_offline_generator(scheduled_load_mw, true_load_mw):
    timeline = create_loaded_generator_timeline(scheduled_load_mw, true_load_mw)
    timeline.change_setting("generator", 0)
    state = timeline.advance(1)
    assert get_setting(state, "generator")[["value", "label"]].tolist() == (0, Label.OBSERVED)
    assert len(state.rejections) == 0


@pytest.mark.parametrize(("is_online", "true_load_mw"), [(True, 20 + 65), (False, 20)])
def test_a_bus_that_draws_its_scheduled_load_determines_no_generator_status(is_online, true_load_mw):
    timeline = create_loaded_generator_timeline(20, true_load_mw)
    timeline.change_setting("generator", is_online)
    timeline.filters["generator"] = lambda _: INVALID_POSITION
    setting = get_setting(timeline.advance(1), "generator")
    assert setting["label"] == Label.UNKNOWN
    assert not setting["flags"] & ValueFlag.CONFLICT


def test_a_loaded_bus_that_exports_puts_an_offline_report_in_doubt():
    timeline = create_loaded_generator_timeline(20, 20)
    timeline.filters["generator"] = lambda _: 0
    assert get_setting(timeline.advance(1), "generator")["label"] == Label.UNKNOWN


@pytest.mark.parametrize(("omitted", "is_critical"), [(FEEDER_VOLTAGES, True), ((), False)])
def test_a_tap_is_critical_if_no_reading_would_show_that_it_is_stuck(omitted, is_critical):
    tap = get_setting(start_timeline(omitted=omitted).advance(1.5), "tap")
    assert tap["label"] == Label.OBSERVED
    assert bool(tap["flags"] & ValueFlag.CRITICAL) == is_critical
