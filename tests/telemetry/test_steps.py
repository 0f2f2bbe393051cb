"""The detection of steps in arriving readings."""

import numpy as np
import pytest

from gridtwin.telemetry.steps import StepDetector
from tests.telemetry.support import CLOSED, OPEN, create_payload, create_table, get_layout, get_time_us

POWER_SENSORS = ("p1", "p2", "p3", "p4")
EARLIER = [*((name, -1.0, 100.0) for name in POWER_SENSORS), ("v", -1.0, 1.0), ("cb-change", -1.0, CLOSED)]


def detect_steps(*batches, table=None):
    detector, table = StepDetector(get_layout()), table or create_table()
    for readings in batches:
        detector.add_entry(create_payload("gw-a", readings), table.arrays.slots, get_time_us(-5))
    return detector.take_step_times_us()


@pytest.mark.parametrize(
    "readings",
    [
        [(name, time_s, 100.0 + 20 * (time_s > 0.02)) for name in POWER_SENSORS for time_s in (0.01, 0.03, 0.09)],
        [("v", 0.03, 0.8)],
        [("cb-change", 0.03, OPEN), ("p1", 0.05, 0.0)],
    ],
    ids=["redundant_sensors", "only_sensor", "breaker"],
)
def test_a_step_has_the_time_of_its_first_reading(readings):
    assert detect_steps(EARLIER, readings) == [get_time_us(0.03)]


def test_a_noisy_reading_before_a_step_does_not_date_it():
    readings = [(name, 0.03, 120.0) for name in POWER_SENSORS]
    assert detect_steps(EARLIER, [("p1", 0.0, 112.0), *readings]) == [get_time_us(0.03)]


def test_a_step_whose_reports_arrive_in_several_flushes_is_detected():
    batches = [[(name, 0.1 * index, 120.0)] for index, name in enumerate(POWER_SENSORS)]
    assert detect_steps(EARLIER, *batches)


@pytest.mark.parametrize(
    "readings",
    [
        [("p1", 0.0, 500.0), ("p2", 0.0, 100.0)],
        [("p1", 0.0, 130.0), ("p2", 0.0, 70.0)],
        [(name, -2.0, 0.0) for name in POWER_SENSORS],
        [(name, 0.0, 0.0, 1) for name in POWER_SENSORS],
        [("cb-change", 0.0, CLOSED)],
    ],
    ids=["gross_error", "disagreeing_errors", "late_readings", "bad_quality", "integrity_report"],
)
def test_no_step_is_detected_in(readings):
    assert detect_steps(EARLIER, readings) == []


def test_a_burst_of_three_times_the_noise_is_no_step():
    noise = np.random.default_rng(0).normal(100.0, 3.0, (500, len(POWER_SENSORS)))
    batches = [
        [(name, 0.1 * index, value) for name, value in zip(POWER_SENSORS, row, strict=True)]
        for index, row in enumerate(noise)
    ]
    assert detect_steps(*batches) == []


def test_the_end_of_a_burst_of_noise_is_no_step():
    noisy = [(name, 0.0, value) for name, value in zip(POWER_SENSORS, (120.0, 80.0, 135.0, 65.0), strict=True)]
    assert detect_steps(EARLIER, noisy, [(name, 1.9, 100.0) for name in POWER_SENSORS]) == []


def test_a_sensor_without_redundancy_makes_no_step_in_a_noisy_gateway():
    noisy = [(name, 0.0, value) for name, value in zip(POWER_SENSORS, (107.0, 93.0, 108.0, 94.0), strict=True)]
    assert detect_steps(EARLIER, noisy, [("v", 0.1, 0.8)]) == []


@pytest.mark.parametrize(("readings", "expected_times_s"), [([], []), ([("cb-change", 9.0, OPEN)], [9.0])])
def test_after_a_reading_has_expired_only_a_changed_position_is_a_step(readings, expected_times_s):
    returned = [*readings, *((name, 9.0, 150.0) for name in POWER_SENSORS)]
    assert detect_steps(EARLIER, returned) == [get_time_us(time_s) for time_s in expected_times_s]


def test_what_changed_during_an_outage_is_no_step_but_a_later_operation_is():
    detector, slots = StepDetector(get_layout()), create_table().arrays.slots

    def add_batch(readings, until_s):
        detector.add_entry(create_payload("gw-a", readings, (until_s - 0.1, until_s)), slots, get_time_us(-5))
        return detector.take_step_times_us()

    assert add_batch(EARLIER, -1.0) == []
    assert add_batch([("cb-change", 8.95, OPEN)], 9.0) == []
    assert add_batch([(name, 7.0, 150.0) for name in POWER_SENSORS], 7.0) == []  # Replayed.
    assert add_batch([(name, 9.5, 100.0) for name in POWER_SENSORS], 9.5) == []
    assert add_batch([("cb-change", 9.55, CLOSED)], 9.6) == [get_time_us(9.55)]
    assert add_batch([(name, 9.7, 150.0) for name in POWER_SENSORS], 9.7) == [get_time_us(9.7)]
    detector.forget_reports()
    assert add_batch([("cb-change", 19.95, OPEN)], 20.0) == [get_time_us(19.95)]


@pytest.mark.parametrize(("value", "expected_times_s"), [(100.0, []), (120.0, [0.0])])
def test_a_new_detector_compares_with_the_table(value, expected_times_s):
    table = create_table([create_payload("gw-a", EARLIER)], as_of_s=-0.5)
    readings = [(name, 0.0, value) for name in POWER_SENSORS]
    assert detect_steps(readings, table=table) == [get_time_us(time_s) for time_s in expected_times_s]
