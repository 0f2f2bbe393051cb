"""Analog sensors that report on change or are scanned slowly, and the facts that frames carry about readings."""

import numpy as np
import pytest

from gridtwin.model.assembly import build_system
from gridtwin.model.frame import QuantityFlag, RejectionReason
from gridtwin.model.sensors import Quality, Readings, SensorKind, Sensors
from gridtwin.telemetry.offline import build_frames
from tests.telemetry.support import build_view, create_payload


def test_an_on_change_reading_counts_while_its_gateway_reports_without_a_gap():
    report = create_payload("gw-a", [("q-change", -29, 7)], (-30, -28))
    quantity = build_view(report, create_payload("gw-a", claim=(-28, -0.5))).get_quantity("q-change")
    assert (quantity["value"], quantity["newest_age_us"]) == (7, 500_000)
    assert quantity["flags"] == QuantityFlag.ON_CHANGE
    assert quantity["variance"] == pytest.approx(1 + 3**2 / 3)
    for claim in ((-27, 0), (-28, -5.1)):
        assert build_view(report, create_payload("gw-a", claim=claim)).get_quantity("q-change")["sensor_count"] == 0


def test_a_gap_leaves_an_on_change_reading_its_own_age():
    payloads = create_payload("gw-a", [("q-change", -3, 7)], (-4, -2)), create_payload("gw-a", claim=(-1, 0))
    assert build_view(*payloads).get_quantity("q-change")["newest_age_us"] == 3_000_000


def test_an_old_flagged_on_change_reading_replaces_the_good_one():
    view = build_view(create_payload("gw-a", [("q-change", -9, 7), ("q-change", -8, 7, Quality.INVALID)], (-10, 0)))
    assert view.get_quantity("q-change")["sensor_count"] == 0
    assert view.excluded == {"q-change": RejectionReason.BAD_QUALITY}


@pytest.mark.parametrize(("age_s", "expected_count"), [(4, 1), (12.9, 1), (13.1, 0)])
def test_a_slow_scan_counts_for_its_period_and_the_delivery(age_s, expected_count):
    quantity = build_view(create_payload("gw-far", [("q-scanned", -age_s, 7)])).get_quantity("q-scanned")
    assert quantity["sensor_count"] == expected_count
    if expected_count:
        assert (quantity["value"], quantity["flags"]) == (7, QuantityFlag.SCANNED)
        assert quantity["variance"] == pytest.approx(1)


def test_frames_show_exact_zeros_and_repeats():
    def get_quantity(*values):
        readings = [(name, -generator.random(), value) for name, value in zip(("p1", "p2"), values, strict=True)]
        return build_view(create_payload("gw-a", readings)).get_quantity("p1")

    generator = np.random.default_rng(1)
    assert get_quantity(0, 0)["flags"] == QuantityFlag.ZERO
    assert get_quantity(0, 0.5)["flags"] == 0
    assert get_quantity(10.1, 10.3)["fingerprint"] == get_quantity(10.1, 10.3)["fingerprint"]
    assert get_quantity(10.1, 10.3)["fingerprint"] != get_quantity(10.1, 10.31)["fingerprint"]


@pytest.mark.parametrize("noise_ratio", [6, 12])
def test_a_strong_burst_is_calibrated_and_spares_the_readings_before_it(small_system, noise_ratio):
    sensors, generator = small_system.sensors, np.random.default_rng(2)
    analog = np.flatnonzero((sensors.kind != SensorKind.BREAKER) & (sensors.kind != SensorKind.ANGLE_DEG))
    is_large = np.bincount(sensors.gateway_index)[sensors.gateway_index[analog]] > 100
    analog = analog[is_large]
    is_noisy = generator.random(len(analog)) < 0.5
    value = generator.normal(size=len(analog)) * sensors.sigma[analog] * np.where(is_noisy, noise_ratio, 1)
    readings = Readings(analog, np.where(is_noisy, 0, -500_000), value, np.zeros(len(analog), np.uint8))
    frames = build_frames(small_system, readings, 0)
    quantities = np.concatenate([frame.quantities for frame in frames])
    target = small_system.sensor_target_index[analog]
    fused = quantities[np.unique(target)]
    assert 0.8 < np.nanmean(fused["value"] ** 2 / fused["variance"]) < 1.3
    assert sum(len(frame.excluded) for frame in frames) < 0.005 * len(analog)
    clean_variance = sensors.sigma[analog[~is_noisy]] ** 2
    assert np.nanmean(quantities["value"][target[~is_noisy]] ** 2 / clean_variance) < 1.2


def test_a_voltage_in_kilovolts_is_fused_with_one_in_per_unit(small_system):
    grid, base_kv = small_system.grid, small_system.grid.buses.base_kv[0]
    kind, zeros = np.array([SensorKind.VOLTAGE_PU, SensorKind.VOLTAGE_KV], np.uint8), np.zeros(2, np.int32)
    ids, sigma = np.array([b"pu", b"kv"]), np.array([0.01, 0.01 * base_kv])
    system = build_system(grid, Sensors(ids, zeros, kind, zeros, zeros.astype(np.uint8), sigma, zeros > 0, ids[:1]), 1)
    readings = Readings(np.arange(2), np.zeros(2, np.int64), np.array([1.0, 1.02 * base_kv]), np.zeros(2, np.uint8))
    (quantity,) = build_frames(system, readings, 0)[0].quantities
    assert (quantity["value"], quantity["variance"]) == pytest.approx((1.01, 0.5e-4))
