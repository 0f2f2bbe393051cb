"""Statuses and gateways that are wrong although no residual shows it, and branches whose position nothing confirms."""

from dataclasses import replace

import numpy as np
import pytest

from gridtwin.estimation.estimator import Estimator
from gridtwin.estimation.local import estimate_frames
from gridtwin.model.frame import Evidence, QuantityFlag
from gridtwin.model.grid import get_end_buses
from gridtwin.model.sensors import MAX_READING_AGE_US, Position, SensorKind
from gridtwin.model.state import Label, Reason
from tests.estimation.support import (
    POWER_KINDS,
    assert_power_balances,
    assert_ties_agree,
    create_case,
    create_system,
    find_leaf,
    find_meshed_branches,
    get_coverage,
    get_errors,
)
from tests.estimation.test_breakers import assert_no_wrong_position, get_ends, set_reports

FLOW_KINDS = range(SensorKind.P_FLOW_MW, SensorKind.BREAKER)


@pytest.fixture(scope="module")
def system():
    return create_system(300, 4)


def estimate_after_operation(case, ends, age_s, estimator=None, is_live=True):
    """Estimate `case` with the breakers at `ends` having operated `age_s` earlier."""
    frames = case.get_frames()
    for end in ends if age_s < 5 else ():
        area, row = case.find_breaker_row(*end)
        frames[area].breakers["change_age_us"][row] = round(age_s * 1e6)
    return estimate_frames(case.system, frames, case.as_of_us, estimator, is_live=is_live)


def assert_no_wrong_energization(case, state):
    assert (state.energized["value"] == case.is_energized)[state.energized["label"] != Label.UNKNOWN].all()


def remove_analog_readings(case, buses):
    case.is_present &= ~(np.isin(case.home_bus, buses) & (case.system.sensors.kind != SensorKind.BREAKER))


def test_a_status_that_does_not_follow_the_far_end_of_a_line_without_charging_is_unknown():
    system = create_system("case69", 2)
    estimator, branch, side = Estimator(system), 20, 0
    create_case(system).estimate(estimator)
    for step in range(1, 9):
        case = create_case(system, step, get_ends([branch]), time_s=step)
        case.value[case.find_sensors(SensorKind.BREAKER, branch, side)] = Position.CLOSED
        state = estimate_after_operation(case, [(branch, 1 - side)], step - 0.5, estimator)
        assert_no_wrong_position(case, state)
    assert state.breakers["position"][case.find_breaker(branch, 1 - side)] == Position.OPEN
    for step in (9, 10):
        state = estimate_after_operation(create_case(system, step, time_s=step), [(branch, 1 - side)], 0.5, estimator)
    assert (state.breakers["label"] == Label.OBSERVED).all()


def test_a_line_whose_flow_ends_is_not_shown_closed_although_nothing_checks_its_voltages(system):
    (branch,) = find_meshed_branches(system, False, 1)
    end_bus, estimator = get_end_buses(system.grid), Estimator(system)
    bus = end_bus[branch, 1]
    other_branches = np.setdiff1d(np.flatnonzero((end_bus == bus).any(axis=1)), branch)
    for step in range(4):
        case = create_case(system, step, get_ends([branch]) if step else (), time_s=0.1 * step)
        set_reports(case, [branch], Position.CLOSED)
        remove_analog_readings(case, [bus])
        case.is_present[case.find_sensors(FLOW_KINDS, other_branches)] = False
        case.is_present[case.find_sensors(POWER_KINDS[:2], np.setdiff1d(end_bus[other_branches], bus))] = False
        state = case.estimate(estimator, is_live=True)
        assert_no_wrong_position(case, state)
        assert get_errors(case, state).max() < 6


@pytest.mark.parametrize("branch", [17, 18, 19])
@pytest.mark.parametrize("is_live", [False, True])
def test_any_breaker_between_a_live_and_a_dead_bus_may_be_the_open_one(branch, is_live):
    system = create_system("case69", 1)
    estimator, chain = Estimator(system), get_end_buses(system.grid)[17:20]
    assert (chain[1:, 0] == chain[:-1, 1]).all()
    for step in range(not is_live, 5):
        case = create_case(system, step, get_ends([branch]) if step else (), time_s=0.1 * step)
        set_reports(case, [branch], Position.CLOSED)
        remove_analog_readings(case, chain[1:, 0])
        case.is_present[case.find_sensors(FLOW_KINDS, [17, 18, 19])] = False
        case.is_present[case.find_sensors(POWER_KINDS[:2], chain[0, 0])] = False
        state = case.estimate(estimator, is_live)
    assert_no_wrong_position(case, state)
    assert_no_wrong_energization(case, state)
    assert (state.energized["label"] != Label.UNKNOWN).sum() == len(system.grid.buses) - 2


@pytest.mark.parametrize("is_live", [False, True])
def test_a_false_opening_of_a_line_without_flow_sensors_shows_no_flow_of_zero(system, is_live):
    (branch,), estimator = find_meshed_branches(system, False, 1), Estimator(system)
    before, case = create_case(system), create_case(system, time_s=0.5)
    for item in (before, case):
        item.is_present[item.find_sensors(FLOW_KINDS, branch)] = False
    if is_live:
        before.estimate(estimator)
    case.time_us[system.sensors.kind != SensorKind.BREAKER] = before.as_of_us
    case.value[case.find_sensors(SensorKind.BREAKER, branch, 0)] = Position.OPEN
    state = estimate_after_operation(case, [(branch, 0)], 0.1, estimator, is_live)
    assert get_errors(case, state).max() < 6
    assert get_coverage(state) > 0.99
    position = state.breakers["position"][case.find_breaker(branch, 0)]
    assert position == (Position.OPEN if is_live else 0)  # A live version does not wait for the confirmation.


@pytest.mark.parametrize("branch", [5, 10, 20])
def test_an_opening_is_not_shown_while_the_feeder_behind_it_has_a_voltage_and_no_source(branch):
    system = create_system("case69", 1)
    estimator = Estimator(system)
    create_case(system).estimate(estimator)
    for step in range(1, 8):
        case = create_case(system, step, time_s=step)
        case.value[case.find_sensors(SensorKind.BREAKER, branch, 0)] = Position.OPEN
        assert_no_wrong_position(case, estimate_after_operation(case, [(branch, 0)], step - 0.5, estimator))


def test_an_opening_at_one_end_is_withheld_while_its_rejected_meter_shows_the_earlier_flow(system):
    (branch,), estimator = find_meshed_branches(system, False, 1), Estimator(system)
    create_case(system).estimate(estimator)
    for step in range(1, 9):
        case = create_case(system, step, [(branch, 0)], time_s=step)
        meter = case.find_sensors(FLOW_KINDS[:-1], branch, 0)
        case.value[meter] = create_case(system, step).value[meter]
        case.is_present[case.find_sensors(FLOW_KINDS, branch, 1)] = False
        state = estimate_after_operation(case, [(branch, 0)], step - 0.5, estimator)
        assert step < 3 or state.breakers["label"][case.find_breaker(branch, 0)] == Label.UNKNOWN
    assert get_errors(case, state).max() < 6


def test_a_refuted_opening_is_not_believed_when_the_readings_that_refuted_it_expire(system):
    estimator, (_, branch, _) = Estimator(system), find_leaf(create_case(system), [SensorKind.P_FLOW_MW])
    buses = get_end_buses(system.grid)[branch]
    for step in range(24):
        case = create_case(system, step, time_s=0.5 * step)
        if step > 0:
            case.value[case.find_sensors(SensorKind.BREAKER, branch, 0)] = Position.OPEN
        if step > 8:
            remove_analog_readings(case, buses)
            case.is_present[case.find_sensors(SensorKind.BREAKER, branch, 1)] = False
        state = estimate_after_operation(case, [(branch, 0)], 0.5 * step - 0.4 if step else 5, estimator)
        if step > 6:
            assert_no_wrong_position(case, state)
            assert_no_wrong_energization(case, state)


@pytest.mark.parametrize("age_us", [3_000_000, 6_000_000])
def test_a_scanned_reading_loses_weight_once_its_gateway_has_expired(system, age_us):
    system = replace(system, sensors=replace(system.sensors, scan_period_s=np.full(len(system.sensors), 10.0)))
    case = create_case(system)
    (branch,), frames = find_meshed_branches(system, False, 1), case.get_frames()
    for frame in frames:
        frame.quantities["flags"] |= np.uint8(QuantityFlag.SCANNED)
        frame.quantities["newest_age_us"] = frame.quantities["oldest_age_us"] = age_us
    before = estimate_frames(system, frames, case.as_of_us).branches["sigma"][branch, 0]
    for frame in frames:
        frame.gateway_age_us[:] = age_us
    after = estimate_frames(system, frames, case.as_of_us).branches["sigma"][branch, 0]
    assert (after > 5 * before) == (age_us > MAX_READING_AGE_US)


def test_a_frozen_gateway_is_distrusted_although_its_readings_fit(system):
    estimator, first = Estimator(system), create_case(system)
    bus, _, _ = find_leaf(first, [SensorKind.P_FLOW_MW])
    gateway = system.sensors.gateway_index[first.find_sensors(SensorKind.VOLTAGE_PU, bus)[0]]
    is_frozen = system.sensors.gateway_index == gateway
    for step in range(9):
        case = create_case(system, step, time_s=0.2 * step)
        if step < 5:
            case.value[is_frozen] = first.value[is_frozen]
        state = case.estimate(estimator, is_live=True)
        if step == 4:
            assert state.buses["label"][bus, 0] != Label.OBSERVED
            assert set(system.sensors.gateway_index[state.rejections["sensor_index"]]) == {gateway}
    assert len(state.rejections) == 0
    assert get_coverage(state) == 1


def test_a_feed_without_noise_has_no_frozen_gateway_and_reports_a_radial_trip(system):
    estimator, (bus, branch, _) = Estimator(system), find_leaf(create_case(system), [SensorKind.P_FLOW_MW])
    for step in range(10):
        case = create_case(system, 0, get_ends([branch]) if step > 4 else (), noise=0, time_s=0.4 * step)
        state = case.estimate(estimator, is_live=True)
        assert len(state.rejections) == 0
    assert np.flatnonzero(state.energized["label"] == Label.UNKNOWN).tolist() == [bus]
    assert state.energized["reason"][bus] == Reason.REPORTED_DEAD
    assert (state.breakers["label"][system.breakers.branch_index != branch] == Label.OBSERVED).all()


def test_a_gateway_that_replaces_its_readings_with_zeros_one_by_one_is_distrusted_early(system):
    estimator, before = Estimator(system), create_case(system)
    before.estimate(estimator)
    sensors = system.sensors
    is_own, is_injection = sensors.gateway_index == 10, np.isin(sensors.kind, POWER_KINDS[:2])
    case = create_case(system, 1, time_s=1.0)
    case.value[is_own], case.time_us[is_own] = before.value[is_own], before.time_us[is_own]
    is_zero = is_own & is_injection
    case.value[is_zero], case.time_us[is_zero] = 0.0, case.as_of_us
    state = case.estimate_after_search(estimator)
    assert (
        state.breakers["label"][system.sensor_target_index[is_own & (sensors.kind == SensorKind.BREAKER)]]
        != Label.OBSERVED
    ).all()
    assert get_errors(case, state).max() < 6


@pytest.mark.parametrize("is_tie", [False, True])
@pytest.mark.parametrize("is_open", [False, True])
def test_the_flow_of_an_unreported_line_has_a_sigma_that_covers_its_opening(is_tie, is_open):
    system = create_system("case118", 2)
    has_load = ~system.grid.buses.is_zero_injection[get_end_buses(system.grid)].any(axis=1)
    branch = [item for item in find_meshed_branches(system, is_tie, 30) if has_load[item]][-1]
    case = create_case(system, open_ends=get_ends([branch]) if is_open else ())
    set_reports(case, [branch], None)
    case.is_present[case.find_sensors(FLOW_KINDS, branch)] = False
    case.is_present[case.find_sensors(POWER_KINDS[:2], get_end_buses(system.grid)[branch])] = False
    frames = case.get_frames()
    for end in get_ends([branch]):
        area, row = case.find_breaker_row(*end)
        frames[area].breakers[["evidence", "sensor_position"]][row] = Evidence.EXPIRED, Position.CLOSED
    state = estimate_frames(system, frames, case.as_of_us)
    assert state.breakers["label"][case.find_breaker(branch, 0)] == Label.UNKNOWN
    assert (state.branches["label"][branch, :4] == Label.INFERRED).all()
    assert 3 < abs(state.branches["value"][branch, 0]) / state.branches["sigma"][branch, 0] < 5
    assert get_errors(case, state).max() < 6
    assert_power_balances(system, state)
    assert_ties_agree(system, state)
