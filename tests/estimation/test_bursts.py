"""Bursts of noise in sensors without redundancy, which only their successive readings show."""

import numpy as np
import pytest

from gridtwin.estimation.estimator import Estimator
from gridtwin.model.sensors import SensorKind
from tests.estimation.support import create_case, create_system, get_coverage, get_errors


@pytest.fixture(scope="module")
def system():
    return create_system(300, 2, sensors_per_bus=9)


def create_warm_estimator(system):
    estimator = Estimator(system)
    for step in range(4):
        state = create_case(system, step, time_s=0.5 * step).estimate(estimator, is_live=True)
    return estimator, state


def create_noisy_case(system, seed, time_s, gateways):
    case, noisy = create_case(system, seed, time_s=time_s), create_case(system, seed, time_s=time_s, noise=12)
    is_noisy = np.isin(system.sensors.gateway_index, gateways)
    case.value[is_noisy] = noisy.value[is_noisy]
    return case


def get_power_error_mw(case, state):
    return np.sqrt(np.nanmean((state.branches["value"][:, :4] - case.branch_truth) ** 2))


def test_a_burst_costs_no_accuracy_and_starts_no_search(system):
    estimator, before = create_warm_estimator(system)
    case = create_noisy_case(system, 4, 2.0, np.arange(0, 50, 7))
    state = case.estimate(estimator, is_live=True)
    assert get_power_error_mw(case, state) < 1.5 * get_power_error_mw(case, before)
    assert get_coverage(state) == get_coverage(before)
    assert len(state.rejections) == 0
    assert all(estimator.get_area(area).explainer.conclusion is None for area in range(2))


def test_lasting_noise_widens_the_sigmas_once_the_clean_readings_have_expired(system):
    estimator, before = create_warm_estimator(system)
    for step in range(4, 18):
        case = create_noisy_case(system, step, 0.5 * step, [3, 17])
        state = case.estimate(estimator, is_live=True)
        assert get_errors(case, state).max() < 6
        assert len(state.rejections) == 0
    assert np.nanmax(state.buses["sigma"][:, 2] / np.fmax(before.buses["sigma"][:, 2], 1e-3)) > 5
    for step in range(18, 21):
        state = create_case(system, step, time_s=0.5 * step).estimate(estimator, is_live=True)
    assert np.nanmax(state.buses["sigma"][:, 2] / np.fmax(before.buses["sigma"][:, 2], 1e-3)) < 3


def test_a_load_step_is_not_taken_for_a_burst_in_a_grid_that_has_bursts(system):
    estimator, _ = create_warm_estimator(system)
    for step in range(4, 10):
        before = create_noisy_case(system, step, 0.5 * step, np.arange(step, 50, 6) if step < 8 else [])
        before.estimate(estimator, is_live=True)
    sensors, loads = system.sensors, system.grid.buses
    candidates = np.flatnonzero(sensors.kind == SensorKind.P_INJECTION_MW)
    chosen = candidates[loads.load_p_mw[sensors.element_index[candidates]] > 0][::15]
    buses, step_mw = sensors.element_index[chosen], np.zeros(len(loads))
    step_mw[buses] = 22 * sensors.sigma[chosen]
    changes = {"load_p_mw": loads.load_p_mw + step_mw, "load_q_mvar": loads.load_q_mvar + 0.33 * step_mw}
    state = create_case(system, 10, time_s=4.6, **changes).estimate(estimator, is_live=True)
    assert ((before.bus_truth[buses, 2] - state.buses["value"][buses, 2]) / step_mw[buses]).min() > 0.8
