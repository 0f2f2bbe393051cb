"""Moving an area makes no value more certain."""

import numpy as np
import pytest

from gridtwin.estimation.estimator import Estimator
from gridtwin.model.state import Label
from tests.estimation.timeline import END_BUSES, SPUR_ID, Timeline, create_ring_system, list_points

SPUR_SENSORS = ["v10", "p10", "q10", "p11to", "q11to"]


def trip_spur_with_stuck_statuses(timeline):
    timeline.freeze_sensors("cb11from", "cb11to")
    timeline.switch_branch(SPUR_ID, False)


def reverse_critical_meter(timeline):
    timeline.filters["p11from"] = np.negative
    timeline.due_times_s[:] = 0.0


def freeze_gateway(timeline):
    timeline.freeze_sensors(*(name for name, point in list_points().items() if point[0] == 2))


FAULTS = {
    "stuck": (trip_spur_with_stuck_statuses, SPUR_SENSORS),
    "reversed": (reverse_critical_meter, [*SPUR_SENSORS, "p6", "q6"]),
    "frozen": (freeze_gateway, []),
}


def list_labels(state):
    return np.concatenate(
        [table["label"].ravel() for table in (state.buses, state.energized, state.branches, state.breakers)]
    )


def assert_no_value_is_more_certain(before, state):
    old, new = list_labels(before), list_labels(state)
    assert (new[old == Label.UNKNOWN] == Label.UNKNOWN).all()
    assert (new[old == Label.INFERRED] != Label.OBSERVED).all()


@pytest.mark.parametrize("area_count", [1, 3])
@pytest.mark.parametrize("delay_s", [2, 15])
@pytest.mark.parametrize("fault", FAULTS)
def test_verdicts_outlast_failovers_and_hold_in_past_states(fault, delay_s, area_count):
    apply_fault, omitted = FAULTS[fault]
    timeline = Timeline(create_ring_system(area_count, omitted=omitted))
    healthy = timeline.advance(2)
    apply_fault(timeline)
    before = timeline.advance(delay_s)
    assert (list_labels(before) != list_labels(healthy)).any()
    timeline.samples[:-1] = []
    for _ in range(2):
        timeline.move_areas()
        state = timeline.advance(1.5)
    for sample in timeline.samples:
        assert_no_value_is_more_certain(before, sample.state)
    np.testing.assert_array_equal(list_labels(state), list_labels(before))
    assert_no_value_is_more_certain(before, timeline.estimate_past(timeline.samples[-1], timeline.samples[0]))


@pytest.mark.parametrize("fault", ["stuck", "reversed"])
def test_a_fault_between_the_last_version_and_the_failover_is_noticed(fault):
    apply_fault, omitted = FAULTS[fault]
    timeline = Timeline(create_ring_system(omitted=omitted))
    timeline.advance(2)
    apply_fault(timeline)
    timeline.move_areas()
    timeline.advance(3)
    assert timeline.list_lasting_errors() == []


def test_a_worker_that_gets_an_area_back_forgets_its_own_doubts():
    timeline = Timeline(create_ring_system(omitted=SPUR_SENSORS))
    timeline.advance(1)
    healthy, first_estimator = timeline.samples[-1], timeline.estimator
    trip_spur_with_stuck_statuses(timeline)
    timeline.advance(2)
    states = []
    for estimator in (first_estimator, Estimator(timeline.system)):
        estimator.adopt(0, healthy.state, healthy.checkpoints[0])
        states.append(estimator.create_checkpoints([0]))
    assert states[0] == states[1]


@pytest.mark.parametrize("position", ["closed", "reported_open", "inferred_open"])
@pytest.mark.parametrize("is_restarted", [False, True])
def test_only_a_line_that_was_closed_keeps_its_flow_in_an_outage(position, is_restarted):
    timeline = Timeline(create_ring_system(omitted=["p2", "q2", "p5", "q5"]))
    timeline.advance(1)
    if position == "inferred_open":
        timeline.filters |= dict.fromkeys(["cb7from", "cb7to"], lambda _: 0)
    if position != "closed":
        timeline.switch_branch(7, False)
    timeline.advance(15)
    timeline.silent_gateways = {f"g{bus}" for bus in END_BUSES[7]}
    timeline.advance(6)
    if is_restarted:
        timeline.restart_telemetry()
        timeline.move_areas()
        timeline.scan_sensors()
    flow = timeline.advance(2).branches[timeline.find_branch(7), 0]
    assert (flow["label"] == Label.INFERRED) == (position == "closed")


@pytest.mark.parametrize("silence_s", [0.2, 1.5])
def test_a_failover_does_not_extend_the_time_for_which_a_silent_gateway_counts(silence_s):
    timeline = Timeline(create_ring_system(3))
    timeline.advance(5)
    timeline.silent_gateways = {"g10"}
    timeline.advance(silence_s)
    timeline.move_areas()
    timeline.advance(3 - silence_s)
    for sample in timeline.samples[-18:]:
        assert sample.state.buses["label"][timeline.find_bus(10), 0] == Label.UNKNOWN
        assert sample.state.breakers["label"][timeline.find_breaker(SPUR_ID, 1)] != Label.OBSERVED


def test_a_failover_withholds_nothing_of_a_gateway_that_flushes_slowly():
    timeline = Timeline(create_ring_system(3))
    for period in range(6):
        timeline.silent_gateways = set()
        timeline.advance(0.1)
        timeline.silent_gateways = {"g10"}
        if period == 4:
            timeline.move_areas()
        timeline.advance(1.7)
    assert all(item.state.buses["label"][timeline.find_bus(10), 0] == Label.OBSERVED for item in timeline.samples)
