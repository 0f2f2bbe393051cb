"""Unreported changes that only some of the slow scans have shown so far."""

import numpy as np
import pytest

from tests.estimation.test_ended_flows import assert_no_rejections
from tests.estimation.test_unreported_trips import ANY_FAULTS, assert_no_wrong_answers, replay_seed
from tests.estimation.timeline import LOADS, Timeline, create_ring_system


def create_staggered_timeline(seed):
    timeline = Timeline(create_ring_system(scanned_buses=LOADS), seed)
    timeline.advance(0.5)
    timeline.due_times_s[:] = np.random.default_rng(seed).uniform(0.5, 10, len(timeline.due_times_s))
    timeline.advance(4)
    return timeline


@pytest.mark.parametrize("seed", range(20))
def test_the_first_scan_after_a_load_step_is_not_listed_as_rejected(seed):
    timeline = create_staggered_timeline(seed)
    timeline.change_load(5, 30)
    timeline.advance(10)
    assert_no_rejections(timeline)


@pytest.mark.parametrize("seed", range(4))
def test_a_biased_sensor_is_listed_once_the_other_sensors_have_been_scanned(seed):
    timeline = create_staggered_timeline(seed)
    timeline.filters["p4from"] = lambda value: value + 12
    delay_s = timeline.due_times_s[timeline.sensor_ids == "p4from"].item() - timeline.time_s
    assert timeline.list_rejected_sensors(timeline.advance(delay_s + 11)) == ["p4from"]


async def test_a_reading_without_a_step_that_only_older_scans_contradict_is_not_listed():
    assert_no_wrong_answers(await replay_seed(201142, ANY_FAULTS))


async def test_a_voltage_in_a_burst_of_noise_that_fits_as_a_tap_gives_no_false_value():
    assert (await replay_seed(200894, ANY_FAULTS)).durations_s["false_value"] < 0.5


@pytest.mark.parametrize("seed", range(2))
def test_a_reported_tap_change_keeps_a_biased_sensor_listed(seed):
    omitted = [f"{part}{bus}" for part in "pq" for bus in LOADS]
    timeline = Timeline(create_ring_system(scanned_buses=LOADS, omitted=omitted), seed)
    timeline.filters["p5from"] = lambda value: value + 5.6
    timeline.advance(0.5)
    timeline.due_times_s[:] = np.random.default_rng(seed).uniform(0.5, 10, len(timeline.due_times_s))
    assert timeline.list_rejected_sensors(timeline.advance(13)) == ["p5from"]
    timeline.change_setting("tap", 1)
    for _ in range(8):
        timeline.due_times_s[timeline.sensor_ids == "p5from"] = 0
        assert timeline.list_rejected_sensors(timeline.advance(1)) == ["p5from"]


@pytest.mark.parametrize("seed", [142, 160])
def test_a_load_step_that_fits_as_a_load_that_the_model_lacks_gives_no_false_value(seed):
    """The flow into bus 7, which has no injection, is scanned seconds before the flow out of it."""
    timeline = create_staggered_timeline(seed)
    timeline.change_load(8, 12)
    timeline.advance(10)
    assert not any(timeline.list_errors(sample.time_s, sample.state, 5.0) for sample in timeline.samples)


@pytest.mark.parametrize("area_count", [1, 3])
def test_a_flow_that_a_reported_generator_stop_reverses_is_not_listed_as_reversed(area_count):
    """Q101. The other sensors have only their advanced scans from before the stop."""
    timeline = Timeline(create_ring_system(area_count, scanned_buses=LOADS), 7)
    timeline.change_load(3, 23.8)
    timeline.advance(2)
    timeline.change_setting("generator", 0)
    before_mw, after_mw = (truth.branches[timeline.find_branch(4), 0] for truth in timeline.truths[-2:])
    assert after_mw == pytest.approx(-before_mw, abs=0.1)
    timeline.advance(1)
    timeline.due_times_s[timeline.sensor_ids == "p4from"] = 0
    timeline.advance(5)
    assert not any(timeline.list_rejected_sensors(sample.state) for sample in timeline.samples[30:])
    assert timeline.list_lasting_errors() == []
