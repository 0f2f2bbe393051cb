"""Strict forms of relaxed or missing checks, marked where the code fails them. See journal/changed-tests.md."""

import numpy as np
import pytest

from benchmarks.outside.cases import create_field, judge_states, replay_field
from benchmarks.replay.instances import MIN_COVERAGE, replay_instance
from benchmarks.replay.pipeline import START_US, PipelineOptions
from gridtwin.estimation.estimator import Estimator
from gridtwin.estimation.local import estimate_frames
from gridtwin.model.sensors import SensorKind
from gridtwin.simulator.instances import InstanceSpace, create_instance
from gridtwin.verification.exemptions import MIN_ENERGIZED_VOLTAGE_PU, Pocket
from tests.estimation.support import (
    assert_matches_reference,
    create_case,
    create_system,
    find_meshed_branches,
    get_coverage,
)
from tests.estimation.test_bad_data import find_flow_sensors


def expect_failure(reason):
    return pytest.mark.xfail(raises=AssertionError, strict=True, reason=reason)


@pytest.fixture(scope="module")
def system():
    return create_system(1000, 8)


LOW_COVERAGE = expect_failure("E11: too many values around the fault are withheld")


@pytest.mark.parametrize(
    ("fault", "seed"),
    [
        *(("missing_line", seed) for seed in (0, 1, 29, 49)),
        *(("wrong_connection", seed) for seed in (102, 204)),
        ("capacitor_bypass", 209),
        ("p_q_swapped", 115),
        ("vt_ratio", 8),
        pytest.param("wrong_connection", 5, marks=LOW_COVERAGE),
        ("busbar_split", 0),
        pytest.param("busbar_split", 2, marks=LOW_COVERAGE),
        pytest.param("capacitor_bypass", 0, marks=LOW_COVERAGE),
        pytest.param("capacitor_bypass", 102, marks=LOW_COVERAGE),
        pytest.param("crossed_bays", 8, marks=LOW_COVERAGE),
        ("vt_ratio", 2),
    ],
)
async def test_an_ambiguous_fault_keeps_the_coverage(fault, seed):
    field = create_field(fault, seed)
    result, _ = judge_states(fault, seed, field, *await replay_field(field))
    assert result.coverage >= MIN_COVERAGE


async def test_a_gateway_that_is_blamed_for_a_wrong_connection_has_no_false_value():
    field = create_field("wrong_connection", 14)
    result, _ = judge_states("wrong_connection", 14, field, *await replay_field(field))
    assert set(result.list_failures()) <= {"coverage"}, result.examples


async def assert_instance_passes(seed, space):
    result, _ = await replay_instance(
        create_instance(seed, START_US, space), PipelineOptions(100.0, keeps_entries=True)
    )
    assert result.list_failures() == [], (result.faults, result.coverage, result.examples)


@pytest.mark.parametrize("seed", [pytest.param(seed, marks=[LOW_COVERAGE] * (seed in (5, 27))) for seed in range(38)])
async def test_the_first_instance_of_each_fault_passes(seed):
    await assert_instance_passes(seed, InstanceSpace(fault_counts=[1], networks=["synthetic120"]))


SPARSE_SPACE = InstanceSpace(
    ["radial_trip", "stuck_both_ends", "unmodelled_load"], [1, 2], sensor_densities=[5], area_counts=[1]
)


async def test_energization_is_right_without_the_exemption_for_closed_statuses(monkeypatch):
    monkeypatch.setattr(Pocket, "_find_live_buses", lambda pocket: pocket.value > MIN_ENERGIZED_VOLTAGE_PU)
    await assert_instance_passes(25, SPARSE_SPACE)


@expect_failure("E21: protection levels raise the sigmas near a rejected sensor up to 130 times")
def test_sigmas_near_rejected_sensors_match_the_reference(system):
    case = create_case(system)
    sensors = find_flow_sensors(case, True, 3)
    case.value[sensors] += 77
    state = case.estimate()
    case.is_present[sensors] = False
    assert_matches_reference(state, case.estimate_reference())


@expect_failure("E11: the values around faulty sensors are unknown until a deferred search has run")
def test_faulty_sensors_after_a_switching_event_cost_no_coverage_in_the_first_version(system):
    estimator, case = Estimator(system), create_case(system, 1, time_s=1.0)
    create_case(system).estimate(estimator)
    case.time_us[system.sensors.kind != SensorKind.BREAKER] -= 50_000
    branches = find_meshed_branches(system, False, 3)
    case.value[case.find_sensors(SensorKind.P_FLOW_MW, branches, 0)] += 77
    frames = case.get_frames()
    area, row = case.find_breaker_row(branches[0], 0)
    frames[area].breakers["change_age_us"][row] = 20_000
    assert get_coverage(estimate_frames(system, frames, case.as_of_us, estimator, is_live=True)) == 1


def test_the_coverage_returns_in_the_first_version_after_a_trip_between_silent_gateways(system):
    branch, gateway, estimator = 32, system.sensors.gateway_index, Estimator(system)
    before, case = create_case(system, 1, time_s=-2.0), create_case(system, open_ends=[(branch, 0), (branch, 1)])
    is_silent = np.isin(gateway, gateway[case.find_sensors(SensorKind.BREAKER, branch)])
    case.value[is_silent], case.time_us[is_silent] = before.value[is_silent], before.time_us[is_silent]
    for previous in (before, case, case):
        previous.estimate(estimator, is_live=True)
    assert get_coverage(create_case(system, time_s=0.1).estimate(estimator, is_live=True)) > 0.999
