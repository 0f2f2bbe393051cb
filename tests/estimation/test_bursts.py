"""Bursts of noise in sensors without redundancy, which only their successive readings show."""

from dataclasses import replace

import numpy as np
import pytest

from gridtwin.estimation.estimator import Estimator
from gridtwin.estimation.local import estimate_frames
from gridtwin.model.sensors import SensorKind
from gridtwin.model.state import Label
from tests.estimation.support import create_case, create_system, get_coverage, get_errors


@pytest.fixture(scope="module")
def system():
    return create_system(300, 2, sensors_per_bus=9)


class Field:
    """A steady grid whose sensors report once a second, at random phases. It is estimated every 0.2 s."""

    def __init__(self, system):
        self.case, self.estimator, self._random = create_case(system), Estimator(system), np.random.default_rng(0)
        self.true_value = create_case(system, noise=0).value
        self._phase = self._random.integers(5, size=len(system.sensors))
        self.clean_state = self.run_attempts(15)

    def run_attempts(self, count, noisy_gateways=()):
        case, sensors = self.case, self.case.system.sensors
        sigma = np.nan_to_num(sensors.sigma) * np.where(np.isin(sensors.gateway_index, noisy_gateways), 12, 1)
        for _ in range(count):
            case.as_of_us += 200_000
            is_due = self._phase == case.as_of_us // 200_000 % 5
            case.value[is_due] = self._random.normal(self.true_value, sigma)[is_due]
            case.time_us[is_due] = case.as_of_us
            state = case.estimate(self.estimator, is_live=True)
        return state

    def get_flow_error_mw(self, state):
        return np.sqrt(np.nanmean((state.branches["value"][:, :4] - self.case.branch_truth) ** 2))

    def get_max_sigma_ratio(self, state):
        return np.nanmax(state.buses["sigma"][:, 2] / np.fmax(self.clean_state.buses["sigma"][:, 2], 1e-3))


def test_a_burst_costs_neither_accuracy_nor_coverage(system):
    field = Field(system)
    state = field.run_attempts(5, np.arange(0, 50, 7))
    assert field.get_flow_error_mw(state) < 1.5 * field.get_flow_error_mw(field.clean_state)
    assert get_coverage(state) == get_coverage(field.clean_state)
    assert len(state.rejections) <= 1


def test_lasting_noise_widens_the_sigmas_once_the_clean_readings_have_expired(system):
    field = Field(system)
    field.run_attempts(5, [3, 17])
    for _ in range(7):
        state = field.run_attempts(5, [3, 17])
        assert get_errors(field.case, state).max() < 6
        assert np.isin(system.sensors.gateway_index[state.rejections["sensor_index"]], [3, 17]).all()
        assert get_coverage(state) == get_coverage(field.clean_state)
    assert field.get_max_sigma_ratio(state) > 5
    assert field.get_max_sigma_ratio(field.run_attempts(15)) < 3


def test_a_load_step_is_not_taken_for_a_burst_in_a_grid_that_has_bursts(system):
    field, sensors, loads = Field(system), system.sensors, system.grid.buses
    for first_gateway in range(3):
        field.run_attempts(5, np.arange(first_gateway, 50, 6))
    field.run_attempts(12)
    candidates = np.flatnonzero(sensors.kind == SensorKind.P_INJECTION_MW)
    chosen = candidates[loads.load_p_mw[sensors.element_index[candidates]] > 0][::15]
    buses, step_mw = sensors.element_index[chosen], np.zeros(len(loads))
    step_mw[buses] = 22 * sensors.sigma[chosen]
    changes = {"load_p_mw": loads.load_p_mw + step_mw, "load_q_mvar": loads.load_q_mvar + 0.33 * step_mw}
    case, change = field.case, create_case(system, noise=0, **changes).value - field.true_value
    is_reported = np.abs(change) > 3 * sensors.sigma
    case.value[is_reported] += change[is_reported]
    case.time_us[is_reported], field.true_value = case.as_of_us + 1, field.true_value + change
    for _ in range(5):
        state = field.run_attempts(1)
        assert ((case.bus_truth[buses, 2] - state.buses["value"][buses, 2]) / step_mw[buses]).min() > 0.8


def test_analog_values_stay_with_wider_sigmas_while_every_gateway_is_silent(system):
    field = Field(system)
    field.case.as_of_us += 2_900_000
    frames = field.case.get_frames()
    for frame in frames:
        frame.gateway_age_us[:] = 2_900_000
    state = estimate_frames(system, frames, field.case.as_of_us, field.estimator, is_live=True)
    assert (state.buses["label"][:, 0] != Label.UNKNOWN).all()
    assert (state.buses["sigma"][:, 0] > 2 * field.clean_state.buses["sigma"][:, 0]).all()
    assert (state.energized["label"] == Label.UNKNOWN).mean() > 0.9
    assert (state.breakers["label"] == Label.UNKNOWN).all()


def test_a_change_between_the_scans_of_redundant_sensors_lists_none_of_them():
    system = create_system(300, 2)
    sensors = system.sensors
    periods_s = np.where(sensors.kind < SensorKind.BREAKER, 4.0, sensors.scan_period_s)
    system = replace(system, sensors=replace(sensors, scan_period_s=periods_s))
    estimator, case = Estimator(system), create_case(system)
    case.estimate(estimator)
    flows = np.flatnonzero(sensors.kind == SensorKind.P_FLOW_MW)
    targets = system.sensor_target_index[flows]
    first = flows[np.bincount(targets)[targets] > 2][0]
    case.value[first] += 40 * sensors.sigma[first]
    case.time_us[:] = case.as_of_us = case.as_of_us + 2_000_000
    frames = case.get_frames()
    for age_us, expected in ((200_000, []), (1_200_000, [first])):
        for frame in frames:
            frame.excluded["age_us"] = age_us
        state = estimate_frames(system, frames, case.as_of_us + age_us, estimator, is_live=True)
        assert state.rejections["sensor_index"].tolist() == expected


def test_voltages_of_a_silent_area_are_withheld_while_other_areas_report(system):
    field = Field(system)
    field.case.as_of_us += 2_900_000
    frames = field.case.get_frames()
    for area, frame in enumerate(frames):
        frame.gateway_age_us[:] = 0 if area else 2_900_000
    state = estimate_frames(system, frames, field.case.as_of_us, field.estimator, is_live=True)
    is_known = state.buses["label"][:, 0] != Label.UNKNOWN
    assert is_known[: system.partition.bus_start[1]].mean() < 0.1
    assert is_known[system.partition.bus_start[1] :].mean() > 0.9
