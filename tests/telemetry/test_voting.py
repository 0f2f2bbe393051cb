import numpy as np
import pytest

from gridtwin.model.frame import NO_AGE_US, QuantityFlag, RejectionReason
from gridtwin.model.sensors import Quality, Readings, SensorKind
from gridtwin.telemetry.offline import build_frames
from tests.telemetry.support import build_view, create_payload

HEARD = (-10, 0)


def test_simultaneous_readings_are_fused_by_inverse_variance():
    view = build_view(create_payload("gw-a", [("p1", -1, 10), ("p2", -1, 11), ("p3", -1, 12), ("p4", -1, 13)]))
    quantity = view.get_quantity("p1")
    assert (quantity["value"], quantity["variance"], quantity["sensor_count"]) == (11.5, 0.25, 4)
    assert not view.excluded


def test_an_older_reading_has_less_weight():
    quantity = build_view(create_payload("gw-a", [("p1", -4, 10), ("p2", 0, 12)])).get_quantity("p1")
    assert 11 < quantity["value"] < 12
    assert 0.5 < quantity["variance"] < 1
    assert (quantity["newest_age_us"], quantity["oldest_age_us"]) == (0, 4_000_000)


@pytest.mark.parametrize(("time_s", "expected_count"), [(-5.0, 1), (-5.000001, 0), (0.0, 1), (0.000001, 0)])
def test_a_reading_counts_for_exactly_five_seconds(time_s, expected_count):
    quantity = build_view(create_payload("gw-a", [("v", time_s, 1.0)])).get_quantity("v")
    assert quantity["sensor_count"] == expected_count
    assert np.isnan(quantity["value"]) == (quantity["newest_age_us"] == NO_AGE_US) == (expected_count == 0)


def test_a_gross_error_is_outvoted_although_it_is_newest():
    view = build_view(create_payload("gw-a", [("p1", -0.6, 10), ("p2", -0.3, 10), ("p3", -0.1, 90)], HEARD))
    assert view.get_quantity("p1")["value"] == 10
    assert view.excluded == {"p3": RejectionReason.OUTVOTED}


def test_a_step_that_two_sensors_report_wins_over_any_number_of_older_readings():
    older = create_payload("gw-a", [(name, -0.11, 10) for name in ("p1", "p2", "p3", "p4")], HEARD)
    view = build_view(older, create_payload("gw-b", [("p5", -0.1, 90), ("p6", -0.1, 90)], HEARD))
    assert view.get_quantity("p1")["value"] == 90


def test_readings_of_a_silent_gateway_never_outvote_a_newer_one():
    older = create_payload("gw-a", [(name, -0.3, 10) for name in ("p1", "p2", "p3")], (-10, -0.2))
    view = build_view(older, create_payload("gw-b", [("p5", -0.1, 90)], HEARD))
    assert view.get_quantity("p1")["value"] == 90
    assert set(view.excluded.values()) == {RejectionReason.SUPERSEDED}


def test_much_older_readings_never_outvote_a_newer_one():
    view = build_view(create_payload("gw-a", [("p1", -3, 10), ("p2", -3, 10), ("p3", -3, 10), ("p4", 0, 90)], HEARD))
    assert view.get_quantity("p1")["value"] == 90


@pytest.mark.parametrize("values", [(10, 90), (10, 10, 90, 90), (10, 50, 90)])
def test_a_tie_yields_no_value(values):
    view = build_view(create_payload("gw-a", [(f"p{index + 1}", -1, value) for index, value in enumerate(values)]))
    quantity = view.get_quantity("p1")
    assert np.isnan(quantity["value"])
    assert quantity["flags"] == QuantityFlag.DISPUTED
    assert list(view.excluded.values()) == [RejectionReason.DISPUTED] * len(values)


def test_angles_are_fused_across_the_wrap():
    view = build_view(create_payload("gw-a", [("angle1", -1, 179.9375), ("angle2", -1, -179.9375)]))
    assert view.get_quantity("angle1")["value"] == pytest.approx(180)


def test_one_identity_with_two_values_is_distrusted():
    view = build_view(*(create_payload("gw-a", [("v", -2, 1.0), ("v", -1, value)]) for value in (1.0, 1.001)))
    assert view.get_quantity("v")["sensor_count"] == 0
    assert view.excluded == {"v": RejectionReason.IDENTITY_CONFLICT}


@pytest.mark.parametrize("quality", [Quality.SUBSTITUTED, Quality.COMMUNICATION_LOST, Quality.TEST])
def test_a_flagged_reading_also_ends_the_use_of_an_older_good_one(quality):
    view = build_view(create_payload("gw-a", [("v", -2, 1.0), ("v", -1, 1.0, quality)]))
    assert view.get_quantity("v")["sensor_count"] == 0
    assert view.excluded == {"v": RejectionReason.BAD_QUALITY}


def test_a_noise_burst_gets_a_larger_variance_and_clean_gateways_keep_theirs(small_system):
    sensors = small_system.sensors
    analog = np.flatnonzero(sensors.kind != SensorKind.BREAKER)
    noisy_gateway = np.bincount(sensors.gateway_index).argmax()
    noise = np.random.default_rng(1).normal(size=len(analog)) * sensors.sigma[analog]
    value = noise * np.where(sensors.gateway_index[analog] == noisy_gateway, 3, 1)
    readings = Readings(analog, np.zeros(len(analog), np.int64), value, np.zeros(len(analog), np.uint8))
    quantities = np.concatenate([frame.quantities for frame in build_frames(small_system, readings, 0)])
    quantity_index = small_system.sensor_target_index[analog]
    factor = quantities["variance"] * np.bincount(quantity_index, sensors.sigma[analog] ** -2.0)
    is_noisy = np.bincount(quantity_index, sensors.gateway_index[analog] == noisy_gateway) > 0
    assert factor[~is_noisy] == pytest.approx(1, rel=1e-5)
    assert 6 < np.nanmedian(factor[is_noisy]) < 12


@pytest.mark.parametrize("biased_id", ["p1", "p2", "p4"])
def test_a_bias_that_only_the_mean_of_the_others_reveals_is_outvoted(biased_id):
    readings = [(name, -1, 17.5 if name == biased_id else 10) for name in ("p1", "p2", "p3", "p4")]
    view = build_view(create_payload("gw-a", readings))
    assert view.get_quantity("p1")["value"] == 10
    assert view.excluded == {biased_id: RejectionReason.OUTVOTED}
