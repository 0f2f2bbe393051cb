"""Estimates that rounding or a second solution would falsify."""

import pytest

from gridtwin.estimation.estimator import Estimator
from gridtwin.model.state import Label
from tests.estimation.sensor_plans import create_plan_case
from tests.estimation.support import get_coverage, get_errors
from tests.estimation.timeline import Timeline, create_chain_system


@pytest.mark.parametrize("seed", [1, 7])
def test_sigmas_stay_calibrated_with_injections_only_in_many_small_areas(seed):
    case = create_plan_case("case2869pegase", "injections", 179, seed)
    errors = get_errors(case, case.estimate())
    assert errors.max() < 6
    assert (errors < 1).mean() < 0.8


@pytest.mark.parametrize("current_sigma_ka", [None, 0.02, 0.04])
def test_losses_and_a_current_do_not_confirm_a_reversed_reading(current_sigma_ka):
    points = [("voltage_pu", 1, "", 0.002), ("p_flow_mw", 1, "to", 4)]
    points += [("q_flow_mvar", 1, side, 3) for side in ("from", "to")]
    points += [("current_ka", 1, "from", current_sigma_ka)] * bool(current_sigma_ka)
    timeline = Timeline(create_chain_system([(0, 0), (440, 40)], (0.0, 0.015, 0), points))
    assert timeline.advance(2).branches["label"][0, 0] == Label.INFERRED
    timeline.filters["s1"] = lambda value: -value
    timeline.scan_sensors()
    labels = [timeline.advance(0.1).branches["label"][0, 0] for _ in range(30)]
    assert labels == [Label.UNKNOWN] * 30


@pytest.mark.parametrize("seed", [0, 3, 8, 11, 12, 15])
def test_the_low_voltage_solution_is_not_published(seed):
    case = create_plan_case("case300", "source", 8, seed)
    assert get_errors(case, case.estimate()).max() < 6


def test_the_estimate_continues_from_the_low_voltage_solution_to_the_stable_one():
    assert get_coverage(create_plan_case("case300", "source", 8, 8).estimate()) > 0.98


def test_live_versions_leave_the_low_voltage_solution():
    case = create_plan_case("case300", "source", 8, 9)
    estimator = Estimator(case.system)
    for _ in range(8):
        case.time_us[:] = case.as_of_us = case.as_of_us + 100_000
        state = case.estimate(estimator, is_live=True)
    assert get_errors(case, state).max() < 6


def compute_largest_live_error(case, version_count):
    estimator, errors = Estimator(case.system), []
    for _ in range(version_count):
        case.time_us[:] = case.as_of_us = case.as_of_us + 100_000
        errors.append(get_errors(case, case.estimate(estimator, is_live=True)).max(initial=0.0))
    return max(errors)


@pytest.mark.parametrize("seed", [0, 3, 8])
def test_an_area_without_flow_readings_publishes_no_unconverged_first_version(seed):
    assert compute_largest_live_error(create_plan_case("case300", "source", 8, seed), 2) < 6


@pytest.mark.parametrize(("area_count", "seed"), [(1, 0), (3, 4)])
def test_a_reading_that_returns_to_an_undetermined_row_gets_a_new_variance(area_count, seed):
    assert compute_largest_live_error(create_plan_case("case300", "source", area_count, seed), 13) < 6
