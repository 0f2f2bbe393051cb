"""Values that rest on a position are withheld with it. See journal/late-gateways.md."""

import pytest

from gridtwin.estimation.explanations.explainer import Explainer
from gridtwin.model.sensors import Position
from gridtwin.model.state import Label
from gridtwin.pipeline.old_positions import withhold_old_positions
from tests.estimation.timeline import LOADS, Timeline, create_ring_system

SENSORS_OF_BUS_9 = ("v9", "p9", "q9", "p10to", "q10to", "cb10to")


@pytest.fixture(params=[1, 3])
def timeline(request, monkeypatch):
    """Bus 9 has no sensor, and its load is below the noise of the flow sensors upstream."""
    monkeypatch.setitem(LOADS, 9, (0.5, 0.1))
    timeline = Timeline(create_ring_system(request.param, omitted=SENSORS_OF_BUS_9, status_period_s=2))
    assert timeline.advance(2).energized[timeline.find_bus(9)]["label"] == Label.INFERRED
    return timeline


def test_bus_without_sensors_is_not_shown_energized_behind_a_withheld_bus(timeline):
    timeline.silent_gateways = {"g7", "g8"}
    timeline.advance(0.5)
    timeline.switch_branch(10, False)
    state = timeline.advance(3)
    assert [state.energized[timeline.find_bus(bus_id)]["label"] for bus_id in (8, 9)] == [Label.UNKNOWN] * 2
    assert (state.buses[timeline.find_bus(9), :2]["label"] == Label.UNKNOWN).all()
    timeline.silent_gateways = set()
    energized = timeline.advance(3).energized[timeline.find_bus(9)]
    assert (energized["label"], energized["value"]) == (Label.INFERRED, 0)


def test_bus_without_sensors_is_not_shown_dead_behind_a_withheld_opening(timeline):
    timeline.switch_branch(10, False)
    assert timeline.advance(3).energized[timeline.find_bus(9)]["label"] == Label.INFERRED
    timeline.silent_gateways = {"g7", "g8"}
    timeline.advance(0.5)
    timeline.switch_branch(10, True)
    state = timeline.advance(2)
    assert state.energized[timeline.find_bus(9)]["label"] == Label.UNKNOWN
    assert (state.buses[timeline.find_bus(9)]["label"] == Label.UNKNOWN).all()


def test_energization_expires_on_display_with_its_position(timeline):
    state, bus, breaker = timeline.advance(1.5), timeline.find_bus(9), timeline.find_breaker(10, 0)
    age_us = int(state.breakers[breaker]["evidence_age_us"])
    assert state.energized[bus]["evidence_age_us"] == age_us > 1_000_000
    assert withhold_old_positions(state, 5_000_000 - age_us).energized[bus]["label"] == Label.INFERRED
    late = withhold_old_positions(state, 5_000_001 - age_us)
    assert late.breakers[breaker]["label"] == late.energized[bus]["label"] == Label.UNKNOWN
    assert late.energized[timeline.find_bus(8)]["label"] == Label.OBSERVED


@pytest.mark.parametrize("area_count", [1, 3])
@pytest.mark.parametrize(("branch_id", "from_bus_id"), [(2, 2), (5, 5), (7, 2)])
def test_reclosed_branch_has_no_zero_flow_while_searches_are_starved(monkeypatch, area_count, branch_id, from_bus_id):
    """Only the to end has meters, the statuses are unusable, and the charging is too small to locate the opening."""
    omitted = (f"p{from_bus_id}", f"q{from_bus_id}", f"p{branch_id}from", f"q{branch_id}from")
    timeline = Timeline(create_ring_system(area_count, omitted=omitted, charging_pu=0.001))
    timeline.filters = {f"cb{branch_id}{side}": lambda _: float(Position.BAD) for side in ("from", "to")}
    timeline.advance(2)
    timeline.switch_branch(branch_id, False)
    timeline.advance(4)
    with monkeypatch.context() as patch:
        patch.setattr(Explainer, "advance_search", lambda *_: False)
        patch.setattr(Explainer, "advance_deferred_search", lambda *_: False)
        timeline.switch_branch(branch_id, True)
        state = timeline.advance(8)
    assert timeline.list_errors(timeline.time_s, state) == []
    state = timeline.advance(3)
    assert timeline.list_errors(timeline.time_s, state) == []
    assert state.branches[timeline.find_branch(branch_id), 0]["label"] == Label.INFERRED
