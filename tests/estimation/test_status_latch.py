"""A report that a version has published as contradicted is not trusted again without a reason."""

import numpy as np
import pytest

from gridtwin.estimation import checkpoints
from gridtwin.estimation.checkpoints import Section, read_section, read_status_doubts
from gridtwin.model.sensors import Position
from gridtwin.model.state import Label
from tests.estimation.timeline import Timeline, create_ring_system, list_flow_sensors
from tests.support.instances import replay_seed


def lose_supply_after_a_hidden_trip(area_count, delay_s):
    """Branch 10 has no meter and trips with stuck statuses. After `delay_s`, both of its buses are de-energized."""
    timeline = Timeline(create_ring_system(area_count, omitted=["p8", "q8", "p9", "q9", *list_flow_sensors(10)]))
    timeline.advance(4)
    timeline.freeze_sensors("cb10from", "cb10to")
    timeline.switch_branch(10, False)
    timeline.advance(delay_s)
    timeline.switch_branch(9, False)
    timeline.advance(3)
    return timeline


def get_labels(timeline, state):
    return state.breakers["label"][[timeline.find_breaker(10, side) for side in range(2)]].tolist()


@pytest.mark.parametrize("area_count", [1, 3, 10])
@pytest.mark.parametrize("delay_s", [1.5, 8])
def test_a_doubt_outlasts_a_blackout_and_failovers_and_holds_in_past_states(area_count, delay_s):
    timeline = lose_supply_after_a_hidden_trip(area_count, delay_s)
    for _ in range(2):
        timeline.move_areas()
        timeline.advance(7)
    past = timeline.estimate_past(timeline.samples[-1], timeline.samples[-2])
    for state in (past, *(sample.state for sample in timeline.samples[-170:])):
        assert get_labels(timeline, state) == [Label.UNKNOWN] * 2


@pytest.mark.parametrize("area_count", [1, 10])
def test_a_doubt_ends_when_the_report_changes(area_count):
    timeline = lose_supply_after_a_hidden_trip(area_count, 2)
    timeline.filters.clear()
    state = timeline.scan_sensors()
    assert get_labels(timeline, state) == [Label.OBSERVED] * 2
    assert state.breakers["position"][timeline.find_breaker(10, 0)] == Position.OPEN
    assert not any(read_section(item, Section.STATUS_DOUBTS) for item in timeline.samples[-1].checkpoints)


@pytest.mark.parametrize("area_count", [1, 10])
def test_a_doubt_ends_when_the_branch_supplies_its_bus_again(area_count):
    timeline = lose_supply_after_a_hidden_trip(area_count, 2)
    timeline.switch_branch(10, True)
    assert get_labels(timeline, timeline.advance(3)) == [Label.UNKNOWN] * 2
    timeline.switch_branch(9, True)
    assert get_labels(timeline, timeline.advance(3)) == [Label.OBSERVED] * 2


def test_a_doubt_in_a_checkpoint_of_release_0_4_is_continued():
    timeline = lose_supply_after_a_hidden_trip(1, 8)
    (checkpoint,) = timeline.samples[-1].checkpoints
    records = np.zeros(2, checkpoints._BREAKER_DTYPE)
    records["key"], records["position"] = read_status_doubts(checkpoint)["key"], Position.CLOSED
    records["refuted_at_us"], records["has_been_closed"] = -1, True
    header = checkpoints._HEADER.pack(1, timeline.as_of_us, True, np.nan, len(records), 0, 0, 0, 0)
    timeline.samples[-1].checkpoints[0] = header + records.tobytes()
    timeline.move_areas()
    assert get_labels(timeline, timeline.advance(7)) == [Label.UNKNOWN] * 2


@pytest.mark.parametrize("area_count", [1, 3, 10])
def test_a_doubt_at_a_bus_without_a_voltage_sensor_outlasts_a_blackout(area_count):
    timeline = Timeline(create_ring_system(area_count, omitted=["v8"]))
    timeline.advance(4)
    timeline.filters["cb10from"] = lambda _: Position.OPEN
    timeline.scan_sensors()
    timeline.advance(2.5)
    timeline.switch_branch(9, False)
    timeline.advance(6)
    assert {get_labels(timeline, sample.state)[0] for sample in timeline.samples[-55:]} == {Label.UNKNOWN}


@pytest.mark.parametrize("area_count", [1, 10])
def test_a_doubt_outlasts_a_restoration_and_the_silence_of_the_gateway_that_raised_it(area_count):
    timeline = lose_supply_after_a_hidden_trip(area_count, 8)
    timeline.switch_branch(9, True)
    timeline.advance(3)
    timeline.silent_gateways = {"g9"}
    timeline.advance(8)
    assert {get_labels(timeline, sample.state)[0] for sample in timeline.samples[-110:]} == {Label.UNKNOWN}


async def test_an_inverted_contact_is_not_trusted_again_when_its_branch_trips():
    result = await replay_seed(1201346)
    assert result.list_failures() == [], result.examples
