"""A model change that would discard the doubt about a breaker is listed."""

from dataclasses import replace

import numpy as np
import pytest

from gridtwin.rollout.doubts import describe_ended_doubts, find_lost_breakers
from gridtwin.rollout.successor import build_successor
from gridtwin.verification.model_edits import EditedModel
from tests.estimation.test_checkpoints import SPUR_SENSORS, trip_spur_with_stuck_statuses
from tests.estimation.timeline import SPUR_ID, Timeline, create_ring_system

EXPECTED_LINE = "  cb11from (branch 11): its report 'closed' is contradicted"


@pytest.fixture(scope="module")
def timeline():
    timeline = Timeline(create_ring_system(omitted=SPUR_SENSORS))
    timeline.advance(2)
    trip_spur_with_stuck_statuses(timeline)
    timeline.advance(15)
    return timeline


def remove_sensor(system, sensor_id):
    return EditedModel(system.grid, system.sensors).remove_sensors(system.sensors.id == sensor_id)


def list_lines(timeline, model, state=None):
    old, sample = timeline.system, timeline.samples[-1]
    new = build_successor(old, model.grid, model.sensors)
    return describe_ended_doubts(
        find_lost_breakers(old, new), 0, state or sample.state, sample.checkpoints[0], old, new
    )


def test_removing_the_sensor_of_a_contradicted_breaker_is_listed(timeline):
    assert list_lines(timeline, remove_sensor(timeline.system, b"cb11from")) == [EXPECTED_LINE]
    assert list_lines(timeline, remove_sensor(timeline.system, b"cb1from")) == []


def test_a_doubt_that_only_the_checkpoint_has_is_listed(timeline):
    state = timeline.samples[-1].state
    state = replace(state, breakers=np.zeros_like(state.breakers))
    assert list_lines(timeline, remove_sensor(timeline.system, b"cb11from"), state) == [EXPECTED_LINE]


def test_replacing_the_branch_under_its_sensors_is_listed(timeline):
    model = EditedModel(timeline.system.grid, timeline.system.sensors)
    assert EXPECTED_LINE in list_lines(timeline, model.change_branch(SPUR_ID, from_bus_index=model.find_bus(5)))


def test_a_model_with_the_other_position_or_without_the_branch_ends_no_doubt(timeline):
    model = remove_sensor(timeline.system, b"cb11from")
    assert list_lines(timeline, model.change_branch(SPUR_ID, is_from_closed=False)) == []
    assert list_lines(timeline, model.remove_branch(SPUR_ID)) == []
