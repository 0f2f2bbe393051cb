"""De-energized buses whose sensors are all correct, and gateways whose zeros are not."""

import numpy as np
import pytest

from gridtwin.estimation.local import estimate_frames
from gridtwin.model.sensors import Position
from gridtwin.model.state import Label, Reason
from tests.estimation.timeline import (
    FEEDER_ID,
    SPUR_ID,
    TRANSFORMER_ID,
    Timeline,
    create_ring_system,
    list_flow_sensors,
    list_points,
)

BUS_2_ENDS = {1: 1, 2: 0, 7: 0}
"""The branches at bus 2, each with its side there."""


def estimate_last_frames(timeline):
    return estimate_frames(timeline.system, timeline.samples[-1].frames, timeline.as_of_us)


def assert_reported_dead(timeline, state, *bus_ids):
    """Exactly `bus_ids` have an unknown energization, with that reason, and nothing is wrong or rejected."""
    assert timeline.list_errors(timeline.time_s, state) == timeline.list_rejected_sensors(state) == []
    is_unknown = state.energized["label"] == Label.UNKNOWN
    assert sorted(timeline.system.grid.buses.id[is_unknown].tolist()) == list(bus_ids)
    for cells in (state.energized[is_unknown], state.buses[is_unknown, 0]):
        assert (cells["label"] == Label.UNKNOWN).all()
        assert (cells["reason"] == Reason.REPORTED_DEAD).all()


@pytest.mark.parametrize("area_count", [1, 3])
@pytest.mark.parametrize("charging_pu", [0.2, 0.4, 0.5])
@pytest.mark.parametrize("omitted", [["v2"], ["v2", "cb1to"]], ids=["reported", "unreported"])
def test_a_closed_breaker_at_a_dead_bus_without_a_voltage_sensor_is_not_open(omitted, charging_pu, area_count):
    timeline = Timeline(create_ring_system(area_count, omitted=omitted, charging_pu=charging_pu))
    timeline.advance(1)
    for branch_id in (2, 7):
        timeline.switch_branch(branch_id, False)
    timeline.advance(1)
    timeline.switch_branch(1, False, [0])
    live = timeline.advance(7)
    assert timeline.list_lasting_errors() == []
    for state in (live, estimate_last_frames(timeline)):
        assert timeline.list_errors(timeline.time_s, state) == timeline.list_rejected_sensors(state) == []
        assert (state.energized["label"] != Label.UNKNOWN).all()


def open_ends(ends, area_count, has_zero_clamp=True, **options):
    timeline = Timeline(create_ring_system(area_count, **options))
    timeline.has_zero_clamp = has_zero_clamp
    timeline.advance(1)
    for branch_id, side in ends.items():
        timeline.switch_branch(branch_id, False, [side])
    return timeline


@pytest.mark.parametrize("area_count", [1, 3])
@pytest.mark.parametrize(
    ("ends", "has_zero_clamp"),
    [(BUS_2_ENDS, False), ({FEEDER_ID: 0}, True), ({FEEDER_ID: 1}, True), ({SPUR_ID: 0}, True)],
    ids=["noisy voltage", "both witnesses", "second gateway's zero", "second gateway's status"],
)
def test_an_outage_with_a_witness_is_known(ends, has_zero_clamp, area_count):
    timeline = open_ends(ends, area_count, has_zero_clamp)
    live = timeline.advance(3)
    assert timeline.list_lasting_errors() == []
    for state in (live, estimate_last_frames(timeline)):
        assert_reported_dead(timeline, state)
        breakers = state.breakers[[timeline.find_breaker(*end) for end in ends.items()]]
        assert (breakers["label"] == Label.OBSERVED).all()


@pytest.mark.parametrize("area_count", [1, 3])
def test_a_busbar_that_only_its_own_gateway_shows_open_is_reported_dead(area_count):
    timeline = open_ends(BUS_2_ENDS, area_count)
    live = timeline.advance(3)
    assert timeline.list_lasting_errors() == []
    for state in (live, estimate_last_frames(timeline)):
        assert_reported_dead(timeline, state, 2)


@pytest.mark.parametrize("omitted", [["v9"], ["v8", "v9"], ["v8", "v9", "p8", "q8", "p9", "q9"]], ids=str)
def test_buses_without_a_voltage_sensor_are_reported_dead_too(omitted):
    timeline = open_ends({FEEDER_ID: 0}, 1, substation=(7, 8, 9), omitted=omitted)
    for state in (timeline.advance(3), estimate_last_frames(timeline)):
        assert_reported_dead(timeline, state, 8, 9)


def test_an_outage_is_reported_dead_once_its_second_witness_has_expired():
    timeline = open_ends({FEEDER_ID: 1}, 1)
    assert_reported_dead(timeline, timeline.advance(3))
    timeline.filters["v9"] = lambda _: np.nan
    assert_reported_dead(timeline, timeline.advance(8), 8, 9)


def test_one_voltage_of_exactly_zero_beside_flows_is_only_a_rejected_sensor():
    timeline = open_ends({}, 1)
    timeline.filters["v2"] = lambda _: 0.0
    state = timeline.advance(3)
    assert timeline.list_rejected_sensors(state) == ["v2"]
    assert state.energized["value"].all()
    assert (state.breakers["label"] == Label.OBSERVED).all()


def restart_gateway_of_bus_2(omitted):
    timeline = Timeline(create_ring_system(omitted=omitted))
    timeline.advance(1)
    for name, (bus_id, kind, *_) in list_points().items():
        if bus_id == 2:
            timeline.filters[name] = lambda _, value=Position.OPEN * (kind == "breaker"): value
    timeline.scan_sensors()
    state = timeline.advance(3)
    assert timeline.list_lasting_errors() == []
    return timeline, state


def test_a_restarted_gateway_whose_zeros_other_meters_refute_is_rejected():
    timeline, state = restart_gateway_of_bus_2([])
    assert "p2" in timeline.list_rejected_sensors(state)
    assert state.energized["value"].all()


def test_a_restarted_gateway_that_no_other_meter_checks_is_reported_dead():
    power_sensors = [name for name, point in list_points().items() if name[0] in "pq" and point[0] != 2]
    assert_reported_dead(*restart_gateway_of_bus_2(power_sensors), 2)


SUBSTATION = (3, 7, 8)


def assert_opening_is_observed(timeline, state, branch_id):
    assert timeline.list_errors(timeline.time_s, state) == timeline.list_rejected_sensors(state) == []
    assert (state.energized["label"] != Label.UNKNOWN).all()
    assert state.breakers["label"][timeline.find_breaker(branch_id, 0)] == Label.OBSERVED


def open_inside_substation(branch_id, sides, area_count, omitted=()):
    timeline = Timeline(create_ring_system(area_count, substation=SUBSTATION, omitted=omitted))
    timeline.has_zero_clamp = True
    timeline.advance(1)
    timeline.switch_branch(branch_id, False, sides)
    return timeline


@pytest.mark.parametrize("area_count", [1, 3])
@pytest.mark.parametrize("sides", [[0], [0, 1]], ids=str)
@pytest.mark.parametrize("branch_id", [TRANSFORMER_ID, FEEDER_ID])
def test_an_opening_inside_a_substation_is_no_failed_gateway(branch_id, sides, area_count):
    timeline = open_inside_substation(branch_id, sides, area_count)
    for state in (timeline.advance(1), timeline.advance(14), estimate_last_frames(timeline)):
        assert_opening_is_observed(timeline, state, branch_id)


@pytest.mark.parametrize("area_count", [1, 3])
@pytest.mark.parametrize("unmetered_ids", [(), (TRANSFORMER_ID,)], ids=str)
def test_steps_of_the_supply_confirm_an_opening_at_a_bus_with_an_unmetered_load(unmetered_ids, area_count):
    omitted = ["p3", "q3", *list_flow_sensors(*unmetered_ids)]
    timeline = open_inside_substation(TRANSFORMER_ID, [0, 1], area_count, omitted)
    for duration_s in (1, 16, 3):
        assert_opening_is_observed(timeline, timeline.advance(duration_s), TRANSFORMER_ID)
        timeline.move_areas()


def test_a_substation_that_restarts_reading_by_reading_gives_no_lasting_error():
    timeline = Timeline(create_ring_system(substation=SUBSTATION))
    timeline.advance(1)
    is_analog = ~timeline.system.sensors.is_on_change
    timeline.due_times_s[is_analog] = timeline.time_s + np.arange(is_analog.sum()) % 5 / 10 + 0.1
    timeline.advance(1)
    for name, (bus_id, kind, *_) in list_points().items():
        if bus_id in SUBSTATION:
            timeline.filters[name] = lambda _, value=Position.OPEN * (kind == "breaker"): value
    timeline.due_times_s[~is_analog] = 0.0
    state = timeline.advance(4)
    assert timeline.list_lasting_errors() == []
    assert "p8" in timeline.list_rejected_sensors(state)
