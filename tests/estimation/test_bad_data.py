"""Rejection and recovery of sensors."""

import numpy as np
import pytest

from gridtwin.estimation.estimator import Estimator
from gridtwin.estimation.local import estimate_frames
from gridtwin.model.frame import RejectionReason
from gridtwin.model.sensors import SensorKind
from gridtwin.model.state import Label, Reason
from tests.estimation.support import (
    POWER_KINDS,
    assert_matches_reference,
    assert_power_balances,
    create_case,
    create_system,
    find_leaf,
    find_meshed_branches,
    get_coverage,
    get_errors,
    replace_branches,
)


@pytest.fixture(scope="module")
def system():
    return create_system(1000, 8)


def find_flow_sensors(case, is_tie=False, count=1):
    return case.find_sensors(SensorKind.P_FLOW_MW, find_meshed_branches(case.system, is_tie, count), 0)


@pytest.mark.parametrize("is_tie", [False, True])
@pytest.mark.parametrize(
    ("gain", "bias_mw", "expected_reason"),
    [
        (1, 77, RejectionReason.RESIDUAL),
        (1, 1e12, RejectionReason.RESIDUAL),
        (-1, 0, RejectionReason.REVERSED),
        (10, 0, RejectionReason.MISSCALED),
        (0, 0, RejectionReason.RESIDUAL),
    ],
)
def test_errors_that_all_redundant_sensors_share_are_rejected_with_their_reason(
    system, is_tie, gain, bias_mw, expected_reason, has_protection
):
    case = create_case(system)
    sensors = find_flow_sensors(case, is_tie, 5)
    case.value[sensors] += (gain - 1) * create_case(system, noise=0).value[sensors] + bias_mw
    state = case.estimate()
    assert state.rejections["sensor_index"].tolist() == sensors.tolist()
    assert (state.rejections["reason"] == expected_reason).all()
    values = state.branches[system.sensors.element_index[sensors], 0]
    assert (values["label"] == Label.INFERRED).all()
    assert (values["reason"] == Reason.SENSOR_REJECTED).all()
    case.is_present[sensors] = False
    assert_matches_reference(state, case.estimate_reference(), has_protection)


def test_gross_errors_in_one_percent_of_the_quantities_are_removed(system):
    case, random = create_case(system), np.random.default_rng(0)
    sensors = system.sensors
    is_analog = sensors.kind != SensorKind.BREAKER
    bias = (random.random(len(system.quantities)) < 0.01) * random.uniform(20, 100, len(system.quantities))
    bias_sigmas = np.where(is_analog, bias[system.sensor_target_index], 0)
    case.value += bias_sigmas * np.nan_to_num(sensors.sigma)
    state = case.estimate()
    is_rejected = np.isin(np.arange(len(sensors)), state.rejections["sensor_index"])
    assert is_rejected[bias_sigmas > 0].mean() > 0.95
    assert is_rejected[bias_sigmas == 0].mean() < 0.001
    assert (get_errors(case, state) < 3).mean() > 0.99
    assert get_coverage(state) > 0.99


def test_a_rejected_sensor_keeps_its_time_moves_with_its_area_and_returns_when_repaired(system):
    estimator, state = Estimator(system), None
    for step in range(4):
        case = create_case(system, step, time_s=0.1 * step)
        sensors = find_flow_sensors(case)
        case.value[sensors] += 80
        if step == 2:
            estimator = Estimator(system)
            for area, area_state in enumerate(case.split_state(state)):
                estimator.adopt(area, area_state)
        state = case.estimate(estimator, is_live=True) if step else case.estimate_after_search(estimator)
        assert get_coverage(state) == 1
        assert state.rejections["sensor_index"].tolist() == sensors.tolist()
        assert (state.rejections["since_us"] == case.as_of_us - 100_000 * step).all()
        assert step == 0 or estimator.round_count == 1
    state = create_case(system, time_s=0.4).estimate(estimator, is_live=True)
    assert len(state.rejections) == 0
    assert (state.branches["label"][system.sensors.element_index[sensors], 0] == Label.OBSERVED).all()


def test_two_readings_that_only_check_each_other_are_both_distrusted():
    case = create_case(create_system(300, 4))
    bus, branch, side = find_leaf(case, [SensorKind.P_FLOW_MW, SensorKind.Q_FLOW_MVAR])
    branches = case.system.grid.branches
    far_bus = (branches.to_bus_index, branches.from_bus_index)[side][branch]
    case.is_present[case.find_sensors(POWER_KINDS[:2], far_bus)] = False
    case.is_present[case.find_sensors(range(4, 7), branch, 1 - side)] = False
    case.is_present[case.find_sensors(range(2), bus)] = case.is_present[case.find_sensors(6, branch)] = False
    case.value[case.find_sensors(SensorKind.P_INJECTION_MW, bus)] -= 8
    state = case.estimate()
    assert state.buses[bus, 2][["label", "reason"]].tolist() == (Label.UNKNOWN, Reason.SENSOR_REJECTED)
    assert get_errors(case, state).max() < 5


def test_a_dispute_between_two_sensors_is_resolved_against_the_estimate(system):
    case = create_case(system)
    for branch in find_meshed_branches(system, False, 30):
        sensors = case.find_sensors(SensorKind.P_FLOW_MW, branch, 0)
        if len(sensors) == 2:
            break
    case.value[sensors[1]] *= -1
    assert [frame.excluded["reason"].tolist() for frame in case.get_frames() if len(frame.excluded)] == [[2, 2]]
    assert case.estimate().rejections[["sensor_index", "reason"]].tolist() == [(sensors[1], RejectionReason.REVERSED)]


@pytest.mark.parametrize("gain", [-1.0, 2.0])
def test_a_faulty_gateway_is_rejected_as_a_whole_and_returns(system, gain):
    sensors, estimator = system.sensors, Estimator(system)
    case = create_case(system)
    gateway = sensors.gateway_index[find_flow_sensors(case, False, 3)[-1]]
    is_faulty = (sensors.gateway_index == gateway) & np.isin(sensors.kind, POWER_KINDS)
    case.value[is_faulty] *= gain
    state = case.estimate(estimator)
    is_rejected = np.isin(np.arange(len(sensors)), state.rejections["sensor_index"])
    assert is_rejected[is_faulty & (np.abs(case.value) > 40 * sensors.sigma)].all()
    assert not is_rejected[sensors.gateway_index != gateway].any()
    assert get_errors(case, state).max() < 5
    for step in (1, 2):
        state = create_case(system, step, time_s=step).estimate(estimator, is_live=True)
    assert len(state.rejections) == 0


@pytest.mark.parametrize("parameter_error", [0.005, 0.02])
def test_small_parameter_errors_cause_no_mass_rejection(system, parameter_error):
    branches = system.grid.branches
    factors = 1 + parameter_error * np.random.default_rng(0).standard_normal((2, len(branches)))
    true_grid = replace_branches(
        system.grid, resistance_pu=branches.resistance_pu * factors[0], reactance_pu=branches.reactance_pu * factors[1]
    )
    state = create_case(system, true_grid=true_grid).estimate()
    assert len(state.rejections) < 0.001 * len(system.sensors)
    assert (state.breakers["label"] == Label.OBSERVED).all()
    assert get_coverage(state) > 0.999
    assert_power_balances(system, state)


def test_load_steps_show_at_once_although_the_flow_sensors_around_them_have_not_reported(system):
    sensors, estimator = system.sensors, Estimator(system)
    before = create_case(system)
    before.estimate(estimator)
    candidates = np.flatnonzero(sensors.kind == SensorKind.P_INJECTION_MW)
    candidates = candidates[system.grid.buses.load_p_mw[sensors.element_index[candidates]] > 0]
    chosen = np.random.default_rng(0).choice(candidates, 60)
    buses, step_mw = sensors.element_index[chosen], np.zeros(len(system.grid.buses))
    step_mw[buses] = 22 * sensors.sigma[chosen]
    changes = {"time_s": 0.1, "load_p_mw": system.grid.buses.load_p_mw + step_mw}
    case = create_case(system, 1, **changes)
    movement = np.abs(create_case(system, noise=0, **changes).value - create_case(system, noise=0).value)
    is_unreported = movement < 3 * sensors.sigma
    case.value[is_unreported], case.time_us[is_unreported] = before.value[is_unreported], before.time_us[is_unreported]
    state = case.estimate(estimator, is_live=True)
    shown = (state.buses["value"] - before.bus_truth)[buses, 2] / (case.bus_truth - before.bus_truth)[buses, 2]
    assert shown.min() > 0.8
    assert len(state.rejections) < 0.001 * len(sensors)


def test_voltages_that_return_do_not_readmit_the_reversed_powers_of_their_gateway(system):
    sensors, estimator = system.sensors, Estimator(system)
    gateway = sensors.gateway_index[find_flow_sensors(create_case(system), False, 3)[-1]]
    is_voltage = (sensors.gateway_index == gateway) & (sensors.kind == SensorKind.VOLTAGE_PU)
    for step in range(3):
        case = create_case(system, step, time_s=0.05 * step)
        case.value[(sensors.gateway_index == gateway) & np.isin(sensors.kind, POWER_KINDS)] *= -1
        case.is_present[is_voltage] = step == 2
        state = case.estimate(estimator, is_live=step > 0)
        assert get_errors(case, state).max() < 6
        assert (state.buses["label"][sensors.element_index[is_voltage], 2:] != Label.OBSERVED).all()


def test_two_faulty_sensors_after_a_switching_event_do_not_discount_all_earlier_readings(system):
    estimator = Estimator(system)
    create_case(system).estimate(estimator)
    case = create_case(system, 1, time_s=1.0)
    case.time_us[system.sensors.kind != SensorKind.BREAKER] -= 50_000
    branches = find_meshed_branches(system, False, 3)
    case.value[case.find_sensors(SensorKind.P_FLOW_MW, branches, 0)] += 77
    frames = case.get_frames()
    area, row = case.find_breaker_row(branches[0], 0)
    frames[area].breakers["change_age_us"][row] = 20_000
    for min_coverage in (0.99, 0.99, 1):  # The pockets are unknown until they have been searched and solved.
        state = estimate_frames(system, frames, case.as_of_us, estimator, is_live=True)
        assert get_coverage(state) >= min_coverage
        assert get_errors(case, state).max() < 5


def test_a_gateway_whose_redundant_sensors_disagree_is_rejected_although_nothing_else_checks_it():
    system = create_system(1000, 8, sensors_per_bus=37)
    sensors, estimator = system.sensors, Estimator(system)
    is_faulty = (sensors.gateway_index == 20) & (sensors.kind != SensorKind.BREAKER)
    gains = np.random.default_rng(0).choice([0.5, 0.8, 1.25, 2.0], is_faulty.sum())
    for step in range(3):
        case = create_case(system, step, time_s=0.05 * step)
        case.is_present &= is_faulty | (sensors.kind == SensorKind.BREAKER)
        case.value[is_faulty] *= gains
        state = case.estimate(estimator, is_live=True)
        assert (state.buses["label"] != Label.OBSERVED).all()
        assert (state.branches["label"] != Label.OBSERVED).all()


def test_a_load_step_shows_at_once_although_its_gateway_is_noisy(system):
    sensors, estimator = system.sensors, Estimator(system)
    before = create_case(system, noise=0)
    before.estimate(estimator)
    candidates = np.flatnonzero(sensors.kind == SensorKind.P_INJECTION_MW)
    chosen = candidates[system.grid.buses.load_p_mw[sensors.element_index[candidates]] > 0][::40]
    buses, step_mw = sensors.element_index[chosen], np.zeros(len(system.grid.buses))
    step_mw[buses] = 24 * sensors.sigma[chosen]
    case = create_case(system, noise=0, time_s=0.05, load_p_mw=system.grid.buses.load_p_mw + step_mw)
    is_held = np.abs(case.value - before.value) <= 3 * np.nan_to_num(sensors.sigma)
    is_held &= sensors.kind != SensorKind.BREAKER
    case.value[is_held], case.time_us[is_held] = before.value[is_held], before.time_us[is_held]
    frames = case.get_frames()
    for sensor in chosen:
        quantity = system.sensor_target_index[sensor]
        area = np.searchsorted(system.partition.quantity_start, quantity, side="right") - 1
        frames[area].quantities["variance"][quantity - system.partition.quantity_start[area]] = (
            9 * sensors.sigma[sensor] ** 2
        )
    state = estimate_frames(system, frames, case.as_of_us, estimator, is_live=True)
    shares = (before.bus_truth[buses, 2] - state.buses["value"][buses, 2]) / step_mw[buses]
    assert shares.min() > 0.8
