"""A sigma covers the quantity's own reading, and a change that no later reading has confirmed."""

import numpy as np
import pytest

from gridtwin.estimation.checkpoints import Section, encode_section, read_section
from gridtwin.estimation.estimator import Estimator
from gridtwin.model.state import Label
from tests.estimation.test_switching_sequences import list_false_values, run_rapid_sequence
from tests.estimation.timeline import GENERATORS, SPUR_ID, Timeline, create_ring_system, import_tables
from tests.support.instances import replay_seed

INTERFACES = {
    "live": lambda timeline: timeline.samples[-1].state,
    "past": lambda timeline: timeline.estimate_past(timeline.samples[-1], timeline.samples[-2]),
    "files": Timeline.estimate_files,
}


@pytest.mark.parametrize("interface", INTERFACES)
@pytest.mark.parametrize("sensor_sigma", [0.004, 0.0045, 0.005])
def test_the_sigma_covers_a_tap_that_only_a_coarse_voltage_sensor_shows(interface, sensor_sigma):
    points = [("voltage_pu", 1, "", 0.001), ("voltage_pu", 2, "", sensor_sigma)]
    points += [(kind, 1, "from", 0.1) for kind in ("p_flow_mw", "q_flow_mvar")]
    rows = [f"s{index},g,{','.join(map(str, point))},periodic,," for index, point in enumerate(points)]
    timeline = Timeline(import_tables({1: (0, 0), 2: (20, 5)}, GENERATORS[:1], [(1, 2, 0.003, 0.1, 0, 1)], rows, 1))
    bus = timeline.find_bus(2)
    true_voltage_pu = timeline.truths[0].buses[bus, 0] / 1.025
    timeline.filters["s1"] = lambda _: true_voltage_pu + 1e-6 * timeline.time_s
    timeline.advance(2)
    voltage = INTERFACES[interface](timeline).buses[bus, 0]
    assert not abs(voltage["value"] - true_voltage_pu) > 6 * voltage["sigma"]


@pytest.mark.parametrize("interface", INTERFACES)
def test_the_sigma_of_an_injection_covers_a_step_once_its_reading_is_five_seconds_old(interface):
    timeline = Timeline(create_ring_system(scanned_buses=range(1, 11)))
    timeline.advance(4)
    assert INTERFACES[interface](timeline).buses["sigma"][timeline.find_bus(5), 2] < 1.5
    timeline.advance(3)
    injection = INTERFACES[interface](timeline).buses[timeline.find_bus(5), 2]
    assert 6 * injection["sigma"] > 0.29 * abs(injection["value"])


def test_the_sigma_of_an_old_flow_covers_a_step_of_the_old_injection_that_it_supplies():
    timeline = Timeline(create_ring_system(scanned_buses=range(1, 11)))
    timeline.advance(2.5)
    timeline.change_load(10, 7)
    flows = timeline.advance(6).branches[timeline.find_branch(SPUR_ID), :4:2]
    assert (6 * flows["sigma"] > 7).all()
    assert timeline.list_errors(timeline.time_s, timeline.samples[-1].state) == []


def step_load(area_count):
    """Return a timeline whose last version is the first to show a step of 40 MW at bus 5."""
    timeline = Timeline(create_ring_system(area_count))
    timeline.advance(2)
    timeline.change_load(5, 40)
    timeline.advance(0.1)
    return timeline


def get_injection(timeline):
    return timeline.samples[-1].state.buses[timeline.find_bus(5), 2]


@pytest.mark.parametrize("area_count", [1, 3])
def test_a_step_shows_at_once_with_a_sigma_that_covers_the_old_value_until_the_next_reading(area_count):
    timeline = step_load(area_count)
    for _ in range(4):
        assert get_injection(timeline)[["value", "sigma"]].item() == pytest.approx((-95, 8), abs=1)
        timeline.advance(0.1)
    timeline.advance(0.6)
    assert get_injection(timeline)["label"] == Label.OBSERVED
    assert get_injection(timeline)["sigma"] < 1
    assert not any(read_section(item, Section.UNCONFIRMED_VALUES) for item in timeline.samples[-1].checkpoints)


@pytest.mark.parametrize("area_count", [1, 3])
@pytest.mark.parametrize("has_state", [True, False])
def test_an_unconfirmed_step_outlasts_a_failover(area_count, has_state):
    timeline = step_load(area_count)
    timeline.move_areas()
    if not has_state:
        for area, checkpoint in enumerate(timeline.samples[-1].checkpoints):
            timeline.estimator.adopt(area, None, checkpoint)
    timeline.advance(0.2)
    assert get_injection(timeline)["sigma"] == pytest.approx(8, abs=1)
    timeline.advance(2)
    assert get_injection(timeline)["sigma"] < 4  # The adopted sigma decays as a term for lag.


def test_a_step_during_a_failover_is_unconfirmed():
    timeline = Timeline(create_ring_system())
    timeline.advance(2)
    timeline.move_areas()
    timeline.change_load(5, 40)
    timeline.advance(0.1)
    assert get_injection(timeline)["sigma"] == pytest.approx(8, abs=1)


@pytest.mark.parametrize("size", [1, 8, 13])
def test_sections_are_read_back_and_do_not_disturb_the_rest_of_a_checkpoint(size):
    timeline = Timeline(create_ring_system())
    timeline.advance(3)
    (checkpoint,), payload = timeline.samples[-1].checkpoints, np.arange(size, dtype=np.uint8).tobytes()
    assert read_section(checkpoint, Section.FLUSH_INTERVALS) == read_section(b"", Section.FLUSH_INTERVALS) == b""
    extended = checkpoint + encode_section(99, payload) + encode_section(98, 2 * payload)
    assert (read_section(extended, 99), read_section(extended, 98)) == (payload, 2 * payload)
    estimators = [Estimator(timeline.system) for _ in range(2)]
    for estimator, item in zip(estimators, (checkpoint, extended), strict=True):
        estimator.adopt(0, None, item)
    assert estimators[0].create_checkpoints([0]) == estimators[1].create_checkpoints([0])


@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(300050, id="E1: only older scans contradict the first reading after a load step"),
        pytest.param(460593, id="E1: old scans refute a tap that has moved since"),
        pytest.param(200916, id="E6: a load's change is missed until its slow scan"),
        pytest.param(350112, id="E6: one wrong location explains two changes in one scan interval"),
        pytest.param(441025, id="E16: a stuck capacitor in bursts of noise"),
        pytest.param(460814, id="a doubt about a noisy scan ends before the next scan"),
        pytest.param(460624, id="a rejected scan is accepted again before the next scan"),
        pytest.param(461498, id="an unmetered injection follows from flows that misfit their readings"),
        pytest.param(461236, id="a past state fuses readings from both sides of a step"),
        pytest.param(700279, id="flows show an opening that no version has"),
        pytest.param(461638, id="E4: the doubt about an inverted status comes and goes"),
        pytest.param(461942, id="E4: old readings of an idle branch fit its inverted status"),
    ],
)
async def test_an_instance_has_no_lasting_false_value_and_no_false_past_state(seed):
    result = await replay_seed(seed)
    assert set(result.list_failures()) <= {"coverage"}, result.examples


def test_a_trip_and_a_reclosing_between_two_status_scans_leave_no_false_value():
    timeline, changes = run_rapid_sequence(10072, status_period_s=2)
    assert list_false_values(timeline) == [], changes
