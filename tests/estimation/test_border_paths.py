"""Buses without sensors have the same energization in any partition. See journal/border-paths.md."""

import pytest

from gridtwin.history.estimator import split_state
from gridtwin.model.state import Label, concatenate_states
from gridtwin.pipeline.old_positions import withhold_old_positions
from tests.estimation.timeline import LOADS, TRANSFORMER_ID, Timeline, create_ring_system, list_points

FEEDER_BUS_IDS = (7, 8, 9)


@pytest.fixture(params=[1, 2, 3, 5, 10])
def timeline(request, monkeypatch):
    """The feeder has no sensor, and its load is below the noise of the flow sensors upstream."""
    for bus_id in (8, 9, 10):
        monkeypatch.setitem(LOADS, bus_id, (0.5, 0.1))
    omitted = [name for name, point in list_points().items() if point[0] in FEEDER_BUS_IDS]
    return Timeline(create_ring_system(request.param, omitted=omitted, status_period_s=2))


def list_energizations(timeline, state):
    cells = state.energized[[timeline.find_bus(bus_id) for bus_id in FEEDER_BUS_IDS]]
    return [None if cell["label"] == Label.UNKNOWN else bool(cell["value"]) for cell in cells]


def test_first_version_and_estimate_from_files_show_the_feeder_live(timeline):
    assert list_energizations(timeline, timeline.advance(0.1)) == [True] * 3
    assert list_energizations(timeline, timeline.estimate_files()) == [True] * 3


@pytest.mark.parametrize("was_closed", [True, False])
def test_feeder_is_withheld_in_the_same_version_as_its_silent_gateway(timeline, was_closed):
    timeline.switch_branch(TRANSFORMER_ID, was_closed, sides=(0,))
    assert list_energizations(timeline, timeline.advance(3)) == [was_closed] * 3
    timeline.silent_gateways = {"g3"}
    timeline.advance(0.5)
    timeline.switch_branch(TRANSFORMER_ID, not was_closed, sides=(0,))
    timeline.advance(3)
    states = [sample.state for sample in timeline.samples if sample.state.energized["label"][timeline.find_bus(3)] == 0]
    assert len(states) > 20
    for state in states:
        assert list_energizations(timeline, state) == [None] * 3
        assert not state.buses["label"][[timeline.find_bus(bus_id) for bus_id in FEEDER_BUS_IDS], :2].any()
    timeline.silent_gateways = set()
    assert list_energizations(timeline, timeline.advance(3)) == [not was_closed] * 3


@pytest.mark.parametrize("is_closed", [True, False])
def test_feeder_expires_on_display_with_its_position(timeline, is_closed):
    timeline.switch_branch(TRANSFORMER_ID, is_closed, sides=(0,))
    state = timeline.advance(3.5)
    age_us = int(state.breakers[timeline.find_breaker(TRANSFORMER_ID, 0)]["evidence_age_us"])
    assert age_us > 1_000_000
    parts = list(split_state(timeline.system, state))
    early, late = (
        concatenate_states([withhold_old_positions(part, limit_us - age_us) for part in parts])
        for limit_us in (5_000_000, 5_000_001)
    )
    assert list_energizations(timeline, early) == [is_closed] * 3
    assert list_energizations(timeline, late) == [None if is_closed else False] * 3  # A meter shows the opening too.
