"""Faults that only one test of competing explanations tells apart, for one area and for several."""

from dataclasses import replace

import numpy as np
import pytest

from gridtwin.estimation.boundary.placement import assign_areas
from gridtwin.estimation.estimator import Estimator
from gridtwin.estimation.explanations import explainer
from gridtwin.model.grid import BranchKind
from gridtwin.model.sensors import Position, SensorKind
from gridtwin.model.state import Label, SettingKind
from tests.estimation.support import (
    assert_ties_agree,
    create_case,
    create_system,
    estimate_distributed,
    find_meshed_branches,
    flatten_state,
    get_coverage,
    get_errors,
    replace_branches,
)


@pytest.fixture(scope="module", params=[1, 5])
def system(request):
    return create_system("case118", request.param, has_angles=False)


def get_setting(state, kind, element_index):
    (setting,) = state.settings[(state.settings["kind"] == kind) & (state.settings["element_index"] == element_index)]
    return setting


def assert_explained(case, state, min_coverage=0.99):
    assert get_errors(case, state).max() < 5
    assert get_coverage(state) >= min_coverage
    assert_ties_agree(case.system, state)


def replace_buses(grid, **columns):
    return replace(grid, buses=replace(grid.buses, **columns))


def test_a_tap_that_moves_without_a_sensor_is_estimated(system):
    (branch,) = find_meshed_branches(system, False, 1, kind=BranchKind.TRANSFORMER)
    ratio = system.grid.branches.ratio.copy()
    ratio[branch] *= 1.05
    case = create_case(system, true_grid=replace_branches(system.grid, ratio=ratio))
    state = case.estimate()
    assert_explained(case, state)
    assert len(state.rejections) == 0
    setting = get_setting(state, SettingKind.TAP_RATIO, branch)
    assert setting["value"] == pytest.approx(ratio[branch], abs=4 * float(setting["sigma"]))
    assert setting["sigma"] < 0.005


def test_a_capacitor_that_switches_without_a_sensor_falsifies_no_injection(system):
    susceptance = system.grid.buses.shunt_susceptance_pu.copy()
    measured_buses = system.sensors.element_index[system.sensors.kind == SensorKind.Q_INJECTION_MVAR]
    bus = measured_buses[susceptance[measured_buses].argmax()]
    susceptance[bus] *= 3
    case = create_case(system, true_grid=replace_buses(system.grid, shunt_susceptance_pu=susceptance))
    state = case.estimate()
    assert_explained(case, state)
    assert len(state.rejections) == 0
    get_setting(state, SettingKind.SHUNT_MVAR, bus)


def test_a_load_that_the_model_lacks_is_not_published_as_zero(system):
    buses = system.grid.buses
    bus = np.flatnonzero(buses.is_zero_injection)[0]
    load_p_mw = buses.load_p_mw + 50 * (np.arange(len(buses)) == bus)
    true_grid = replace_buses(
        system.grid, load_p_mw=load_p_mw, is_zero_injection=buses.is_zero_injection & (load_p_mw == 0)
    )
    case = create_case(system, true_grid=true_grid)
    state = case.estimate()
    assert_explained(case, state)
    assert len(state.rejections) == 0
    assert state.buses["value"][bus, 2] == pytest.approx(-50, abs=10)


def test_errors_in_all_line_parameters_widen_the_sigmas_and_blame_no_sensor(system):
    branches, random = system.grid.branches, np.random.default_rng(0)
    factors = 1 + random.uniform(0.03, 0.1, (2, len(branches))) * random.choice([-1, 1], (2, len(branches)))
    true_grid = replace_branches(
        system.grid, resistance_pu=branches.resistance_pu * factors[0], reactance_pu=branches.reactance_pu * factors[1]
    )
    case = create_case(system, true_grid=true_grid)
    state = case.estimate()
    errors = np.abs(state.branches["value"][:, :4] - case.branch_truth) / state.branches["sigma"][:, :4]
    assert (errors < 3).mean() > 0.98
    assert len(state.rejections) < 0.005 * len(system.sensors)
    assert_ties_agree(system, state)


@pytest.mark.parametrize("largest_error", [0.02, 0.1])
@pytest.mark.parametrize(("step_count", "interval_s", "min_share"), [(4, 0.2, 0.98), (5, 1.0, 0.99)])
def test_the_error_of_all_lines_is_estimated_for_the_whole_grid(largest_error, step_count, interval_s, min_share):
    system = create_system(1000, 8)
    branches, estimator = system.grid.branches, Estimator(system)
    factors = 1 + np.random.default_rng(0).uniform(-largest_error, largest_error, (2, len(branches)))
    true_grid = replace_branches(
        system.grid, resistance_pu=branches.resistance_pu * factors[0], reactance_pu=branches.reactance_pu * factors[1]
    )
    for step in range(step_count):
        case = create_case(system, step, true_grid=true_grid, time_s=interval_s * step)
        state = case.estimate_after_search(estimator)
    assert estimator.model_sigma == pytest.approx(largest_error / np.sqrt(3), rel=0.35)
    assert (get_errors(case, state) < 3).mean() > min_share
    assert get_coverage(state) > 0.99
    assert_ties_agree(system, state)


@pytest.mark.parametrize("sends_open", [False, True])
def test_a_gateway_that_sends_zeros_de_energizes_nothing(system, sends_open):
    estimator, sensors = Estimator(system), system.sensors
    create_case(system).estimate(estimator)
    is_faulty, is_status = sensors.gateway_index == 7, sensors.kind == SensorKind.BREAKER
    for step in range(1, 4):
        case = create_case(system, step, time_s=0.1 * step)
        case.value[is_faulty & ~is_status] = 0.0
        case.value[is_faulty & is_status] = Position.OPEN if sends_open else Position.CLOSED
        state = case.estimate(estimator, is_live=True)
        assert (state.energized["value"][state.energized["label"] != Label.UNKNOWN] == 1).all()
    assert (state.breakers["position"] != Position.OPEN).all()
    assert_explained(case, state, 0.9)
    assert is_faulty[state.rejections["sensor_index"]].all()


def test_a_gateway_that_freezes_across_a_trip_does_not_keep_its_breaker_closed(system):
    (branch,), estimator, before = find_meshed_branches(system, False, 1), Estimator(system), create_case(system)
    before.estimate(estimator)
    gateway = system.sensors.gateway_index
    is_frozen = gateway == gateway[before.find_sensors(SensorKind.BREAKER, branch, 0)[0]]
    for step in range(1, 6):
        case = create_case(system, step, [(branch, 0), (branch, 1)], time_s=0.1 * step)
        case.value[is_frozen] = before.value[is_frozen]
        state = case.estimate(estimator, is_live=True)
    assert state.breakers["position"][case.find_breaker(branch, 0)] != Position.CLOSED
    assert_explained(case, state, 0.9)


async def test_a_search_gives_the_same_values_wherever_its_evidence_is():
    system = create_system(1000, 8)
    (tie,) = find_meshed_branches(system, True, 1)
    case = create_case(system, open_ends=[(tie, 0), (tie, 1)])
    case.value[case.find_sensors(SensorKind.BREAKER, tie)] = Position.CLOSED
    expected = case.estimate()
    state = await estimate_distributed(case, assign_areas(system.partition, 8), is_live=False)
    assert (state.breakers["position"][[case.find_breaker(tie, side) for side in (0, 1)]] != Position.CLOSED).all()
    np.testing.assert_allclose(flatten_state(state, "value"), flatten_state(expected, "value"), atol=1e-6)


def test_a_search_that_spans_versions_publishes_no_false_value_meanwhile(monkeypatch):
    system = create_system(1000, 8)
    estimator, (branch,), coverages = Estimator(system), find_meshed_branches(system, False, 1), []
    create_case(system).estimate(estimator)
    for step in range(1, 16):
        case = create_case(system, step, time_s=0.05 * step)
        case.value[case.find_sensors(SensorKind.P_FLOW_MW, branch, 0)] += 80
        step_results = [estimator.advance_deferred_search() for _ in range(2)]
        with monkeypatch.context() as patch:
            patch.setattr(Estimator, "advance_deferred_search", lambda _: False)
            state = case.estimate(estimator, is_live=True)
        assert step not in (2, 3) or all(step_results)
        assert get_errors(case, state).max() < 6
        coverages.append(get_coverage(state))
    assert 0.95 < coverages[0] < coverages[-1] == 1


def complete_survey(estimator):
    for _ in range(2):
        create_case(estimator.system).estimate_after_search(estimator)


def test_quiet_areas_never_search_after_the_survey_of_the_model(monkeypatch):
    system = create_system(1000, 8)
    estimator = Estimator(system)
    complete_survey(estimator)
    assert estimator.model_sigma == 0
    monkeypatch.delattr(explainer.Explainer, "start_search")
    for step in range(1, 10):
        assert get_coverage(create_case(system, step, time_s=0.05 * step).estimate(estimator, is_live=True)) == 1


def estimate_with_small_error(error_steps, step_count):
    """Yield the estimator and state of each live attempt. In `error_steps`, one flow reading is 9 sigma off."""
    system = create_system(1000, 8)
    estimator, (branch,) = Estimator(system), find_meshed_branches(system, False, 1)
    complete_survey(estimator)
    for step in range(1, 1 + step_count):
        case = create_case(system, time_s=0.1 * step)
        sensors = case.find_sensors(SensorKind.P_FLOW_MW, branch, 0)
        case.value[sensors] += 9 * system.sensors.sigma[sensors] / np.sqrt(len(sensors)) * (step in error_steps)
        yield estimator, case.estimate(estimator, is_live=True)


def test_the_search_for_a_small_residual_runs_between_attempts():
    step_counts, rejection_counts = [], []
    for estimator, state in estimate_with_small_error(range(2, 6), 5):
        step_counts.append(sum(iter(estimator.advance_deferred_search, False)))
        rejection_counts.append(len(state.rejections))
    assert np.flatnonzero(step_counts)[0] == 2
    assert np.flatnonzero(rejection_counts).tolist() == [3, 4]


def test_a_small_residual_in_a_single_attempt_costs_no_solve():
    for estimator, state in estimate_with_small_error([2], 5):
        assert not estimator.advance_deferred_search()
        assert len(state.rejections) == 0


def test_the_values_around_a_small_residual_are_withheld_while_its_search_is_overdue(monkeypatch):
    monkeypatch.setattr(Estimator, "advance_deferred_search", lambda _: False)
    coverages = [get_coverage(state) for _, state in estimate_with_small_error(range(1, 11), 12)]
    assert coverages[:7] == [1] * 7
    assert all(0.95 < coverage < 1 for coverage in coverages[7:10])
    assert coverages[-1] == 1


def test_a_conclusion_is_replaced_within_its_refresh_period_although_its_search_is_deferred():
    ages_us = []
    for estimator, _ in estimate_with_small_error(range(2, 26), 25):
        explainers = [estimator.get_area(area).explainer for area in range(8)]
        ages_us += [item._as_of_us - item._concluded_as_of_us for item in explainers if item.conclusion is not None]
        while estimator.advance_deferred_search():
            pass
    assert max(ages_us) == 800_000
