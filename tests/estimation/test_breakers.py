"""Breaker positions: reported, missing, wrong and overridden."""

from dataclasses import replace

import numpy as np
import pytest

from gridtwin.estimation.estimator import Estimator
from gridtwin.estimation.local import estimate_frames
from gridtwin.model.assembly import build_system
from gridtwin.model.frame import Evidence, RejectionReason
from gridtwin.model.grid import BranchKind
from gridtwin.model.sensors import Position, SensorKind
from gridtwin.model.state import Label, Reason, ValueFlag
from gridtwin.model.tables import select_rows
from gridtwin.simulator.placement import create_sensors
from tests.estimation.support import (
    assert_matches_reference,
    assert_power_balances,
    create_case,
    create_system,
    find_leaf,
    find_meshed_branches,
    get_coverage,
    get_errors,
    get_region,
    load_grid,
    replace_branches,
)


@pytest.fixture(scope="module")
def system():
    return create_system(1000, 8)


def get_ends(branches):
    return [(branch, side) for branch in branches for side in (0, 1)]


def set_reports(case, branches, position):
    sensors = case.find_sensors(SensorKind.BREAKER, branches)
    case.value[sensors], case.is_present[sensors] = position or 0, position is not None


def assert_no_wrong_position(case, state):
    breakers = case.system.breakers
    expected = np.where(case.is_closed[breakers.branch_index, breakers.side], Position.CLOSED, Position.OPEN)
    assert ((state.breakers["position"] == expected) | (state.breakers["label"] == Label.UNKNOWN)).all()


@pytest.mark.parametrize("is_tie", [False, True])
@pytest.mark.parametrize("sides", [(0,), (1,), (0, 1)])
def test_reported_open_ends_match_the_reference(system, is_tie, sides):
    branches = find_meshed_branches(system, is_tie, 3)
    case = create_case(system, open_ends=[(branch, side) for branch in branches for side in sides])
    state = case.estimate()
    assert_matches_reference(state, case.estimate_reference())
    assert (state.breakers["label"] == Label.OBSERVED).all()
    assert (state.branches["value"][branches, 2 * sides[0]] == 0).all()
    assert (state.branches["reason"][branches, 2 * sides[0]] == Reason.BREAKER_OPEN).all()


@pytest.mark.parametrize("is_tie", [False, True])
@pytest.mark.parametrize("position", [None, Position.INTERMEDIATE, Position.OPEN])
def test_flows_show_that_several_branches_are_closed(system, is_tie, position, has_protection):
    branches = find_meshed_branches(system, is_tie, 4)
    case = create_case(system)
    set_reports(case, branches, position)
    state = case.estimate()
    breakers = state.breakers[[case.find_breaker(*end) for end in get_ends(branches)]]
    assert (breakers["position"] == Position.CLOSED).all()
    assert (breakers["label"] == Label.INFERRED).all()
    assert (breakers["flags"] == (ValueFlag.CONFLICT if position == Position.OPEN else 0)).all()
    expected_reasons = [RejectionReason.CONTRADICTED_BY_FLOWS] * 8 if position == Position.OPEN else []
    assert state.rejections["reason"].tolist() == expected_reasons
    assert_matches_reference(state, case.estimate_reference(), has_protection and position == Position.OPEN)


@pytest.mark.parametrize("is_live", [False, True])
@pytest.mark.parametrize("is_tie", [False, True])
def test_open_branches_that_report_closed_are_never_shown_closed(system, is_tie, is_live):
    branches = find_meshed_branches(system, is_tie, 4)
    estimator = Estimator(system)
    if is_live:
        create_case(system, 1, time_s=-0.1).estimate(estimator)
    case = create_case(system, open_ends=get_ends(branches))
    set_reports(case, branches, Position.CLOSED)
    for _ in range(3):
        state = case.estimate(estimator, is_live)
        assert_no_wrong_position(case, state)
        assert (
            state.breakers["flags"][[case.find_breaker(*end) for end in get_ends(branches)]] == ValueFlag.CONFLICT
        ).all()
        assert (state.breakers["label"] != Label.OBSERVED).sum() <= 16
        assert set(state.rejections["reason"]) == {RejectionReason.CONTRADICTED_BY_FLOWS}
        assert not (np.abs(state.branches["value"][branches, 0]) > 2).any()
        assert get_errors(case, state).max() < 5
        assert get_coverage(state) > 0.99
        assert_power_balances(system, state)

    repaired = create_case(system, 2, time_s=0.1)
    repaired.estimate(estimator, is_live)
    state = repaired.estimate(estimator, is_live)
    assert (state.breakers["label"] == Label.OBSERVED).all()
    assert get_coverage(state) == 1


@pytest.mark.parametrize("is_tie", [False, True])
def test_an_open_line_without_flow_sensors_carries_no_invented_flow(system, is_tie):
    branches = find_meshed_branches(system, is_tie, 2)
    case = create_case(system, open_ends=get_ends(branches))
    set_reports(case, branches, Position.CLOSED)
    case.is_present[case.find_sensors(range(4, 7), branches)] = False
    state = case.estimate()
    assert_no_wrong_position(case, state)
    assert get_errors(case, state).max() < 5


def test_a_tie_that_opens_at_one_end_is_open_in_both_areas(system):
    (tie,) = find_meshed_branches(system, True, 1)
    case = create_case(system, open_ends=[(tie, 1)])
    case.is_present[case.find_sensors(range(4, 7), tie)] = False
    state = case.estimate()
    assert abs(state.branches["value"][tie, 0]) < 0.5
    assert_matches_reference(state, case.estimate_reference())


def test_zero_flow_alone_does_not_prove_a_position(system):
    (branch,) = find_meshed_branches(system, False, 1, kind=BranchKind.TRANSFORMER)
    case = create_case(system, open_ends=[(branch, 0)])
    set_reports(case, [branch], None)
    breakers = case.estimate().breakers[[case.find_breaker(*end) for end in get_ends([branch])]]
    assert (breakers["label"] == Label.UNKNOWN).all()
    assert (breakers["reason"] == Reason.NO_EVIDENCE).all()


@pytest.mark.parametrize("position", [Position.OPEN, Position.CLOSED])
def test_a_bus_split_is_found_whatever_the_coupler_reports(system, position):
    couplers = find_meshed_branches(system, False, 1, kind=BranchKind.COUPLER)
    case = create_case(system, open_ends=get_ends(couplers))
    set_reports(case, couplers, position)
    state = case.estimate()
    assert_no_wrong_position(case, state)
    assert get_errors(case, state).max() < 5
    assert get_coverage(state) > 0.999


def test_a_trip_in_a_silent_region_is_never_shown_closed(system):
    is_silent = get_region(system.grid, 500, 200)
    branches = system.grid.branches
    is_inside = is_silent[branches.from_bus_index] & is_silent[branches.to_bus_index]
    tripped = [branch for branch in find_meshed_branches(system, False, 60) if is_inside[branch]][:3]
    assert tripped
    case = create_case(system, open_ends=get_ends(tripped))
    case.is_present &= ~is_silent[case.home_bus]
    state = case.estimate()
    assert_no_wrong_position(case, state)
    assert get_errors(case, state).max() < 5


@pytest.mark.parametrize("is_tie", [False, True])
def test_readings_from_before_a_trip_do_not_corrupt_the_estimate(system, is_tie):
    branches = find_meshed_branches(system, is_tie, 1)
    before, case = create_case(system, 1, time_s=-1.0), create_case(system, open_ends=get_ends(branches))
    is_old = (np.random.default_rng(0).random(len(system.sensors.gateway_id)) < 0.25)[system.sensors.gateway_index]
    is_old &= system.sensors.kind != SensorKind.BREAKER
    case.value[is_old], case.time_us[is_old] = before.value[is_old], before.time_us[is_old]
    frames = case.get_frames()
    for end in get_ends(branches):
        area, row = case.find_breaker_row(*end)
        frames[area].breakers["change_age_us"][row] = 100_000
    state = estimate_frames(system, frames, case.as_of_us)
    plain = estimate_frames(system, case.get_frames(), case.as_of_us, Estimator(system, rejects_bad_data=False))
    assert (get_errors(case, state) > 10).mean() <= (get_errors(case, plain) > 10).mean() / 2
    assert get_coverage(state) > 0.95
    assert len(state.rejections) < 0.001 * len(system.sensors)


@pytest.mark.parametrize("position", [Position.OPEN, Position.CLOSED])
def test_a_crew_override_is_never_observed_and_yields_to_flows(system, position):
    (branch,) = find_meshed_branches(system, False, 1)
    case = create_case(system)
    frames = case.get_frames()
    area, row = case.find_breaker_row(branch, 0)
    frames[area].breakers["evidence"][row], frames[area].breakers["position"][row] = Evidence.OVERRIDE, position
    breaker = estimate_frames(system, frames, case.as_of_us).breakers[case.find_breaker(branch, 0)]
    assert (breaker["position"], breaker["label"]) == (Position.CLOSED, Label.INFERRED)
    assert breaker["flags"] == (ValueFlag.OVERRIDE if position == Position.CLOSED else ValueFlag.CONFLICT)


@pytest.mark.parametrize("is_tie", [False, True])
def test_a_silent_gateway_does_not_vouch_for_a_branch_whose_far_end_has_operated_since(system, is_tie):
    branches, sensors = system.grid.branches, system.sensors
    before = create_case(system, 1, time_s=-2.0)
    for branch in find_meshed_branches(system, is_tie, 20):
        gateways = sensors.gateway_index[[before.find_sensors(SensorKind.BREAKER, branch, side)[0] for side in (0, 1)]]
        if gateways[0] != gateways[1] and branches.from_susceptance_pu[branch] > 0:
            break
    estimator, is_silent = Estimator(system), sensors.gateway_index == gateways[1]
    before.estimate(estimator)
    case = create_case(system, open_ends=get_ends([branch]))
    case.value[is_silent], case.time_us[is_silent] = before.value[is_silent], before.time_us[is_silent]
    frames = case.get_frames()
    area, row = case.find_breaker_row(branch, 0)
    frames[area].breakers["change_age_us"][row] = 100_000
    for _ in range(1 + is_tie):  # A neighbour's operation is known from the next attempt on.
        state = estimate_frames(system, frames, case.as_of_us, estimator, is_live=True)
    assert_no_wrong_position(case, state)
    assert state.branches["label"][branch, 3] != Label.OBSERVED


@pytest.mark.parametrize("area_count", [1, 4])
@pytest.mark.parametrize("is_really_open", [True, False])
def test_readings_refute_the_model_status_of_a_branch_without_breaker_sensors(area_count, is_really_open):
    grid = load_grid("case118")
    sensors = create_sensors(grid, 2400, 20, 1)
    sensors = select_rows(sensors, sensors.kind != SensorKind.BREAKER, gateway_id=sensors.gateway_id)
    system = build_system(grid, sensors, area_count)
    (branch,) = np.flatnonzero(system.grid.branches.id == 38)
    case = create_case(system, open_ends=get_ends([branch]) if is_really_open else ())
    if not is_really_open:
        is_closed = np.arange(len(grid.branches)) != branch
        case.system = replace(
            system, grid=replace_branches(system.grid, is_from_closed=is_closed, is_to_closed=is_closed)
        )
    state = case.estimate()
    assert len(state.rejections) == 0
    assert get_errors(case, state).max() < 5
    assert get_coverage(state) > 0.99


@pytest.mark.parametrize("open_side", [0, 1])
def test_a_small_measured_flow_refutes_an_open_report_although_the_readings_are_old(system, open_side):
    healthy = create_case(system, noise=0)
    sigma_mw = np.full((len(system.grid.branches), 2), np.inf)
    sensors = np.flatnonzero(system.sensors.kind == SensorKind.P_FLOW_MW)
    sigma_mw[system.sensors.element_index[sensors], system.sensors.side[sensors]] = system.sensors.sigma[sensors]
    flow_sigmas = np.abs(healthy.branch_truth[:, :2]).max(axis=1) / sigma_mw[:, 0]
    is_candidate = (flow_sigmas > 7) & (flow_sigmas < 10) & (np.abs(healthy.branch_truth[:, 0]) > 7 * sigma_mw[:, 0])
    branches = [
        branch for branch in np.flatnonzero(is_candidate) if len(healthy.find_sensors(SensorKind.BREAKER, branch)) > 1
    ]
    branches.sort(key=lambda branch: -system.grid.branches.from_susceptance_pu[branch])
    assert branches
    for branch in branches[:4]:
        case = create_case(system, noise=0)
        case.time_us[system.sensors.kind != SensorKind.BREAKER] -= 1_500_000
        case.is_present[case.find_sensors(range(SensorKind.P_FLOW_MW, SensorKind.BREAKER), branch, 1)] = False
        case.value[case.find_sensors(SensorKind.BREAKER, branch, open_side)] = Position.OPEN
        assert_no_wrong_position(case, case.estimate(is_live=True))


def test_a_branch_that_leaves_its_test_does_not_start_from_a_misaligned_angle(system):
    """A bus behind free branches keeps its angle while the rest of its island is rotated."""
    estimator, case = Estimator(system), create_case(system)
    bus, branch, _ = find_leaf(case, [SensorKind.P_FLOW_MW])
    case.estimate(estimator)
    area = np.searchsorted(system.partition.bus_start, bus, side="right") - 1
    tables = estimator.get_area(int(area)).tables
    tables.branches["modelled"][branch - system.partition.branch_start[area]] = 0
    tables.estimate_point[bus - system.partition.bus_start[area], 0] += 0.5
    case = create_case(system, 1, time_s=0.05)
    state = case.estimate(estimator, is_live=True)
    assert estimator.round_count == 1
    assert get_coverage(state) == 1
    assert get_errors(case, state).max() < 5


def report_false_openings(system, breaker_sensors, estimator):
    """Return a case and its live state just after `breaker_sensors` have turned open, before any new flow reading."""
    before, case = create_case(system), create_case(system, time_s=0.05)
    before.estimate(estimator)
    is_analog = system.sensors.kind != SensorKind.BREAKER
    case.time_us[is_analog], case.value[breaker_sensors] = before.time_us[is_analog], Position.OPEN
    frames = case.get_frames()
    for sensor in breaker_sensors:
        area, row = case.find_breaker_row(system.sensors.element_index[sensor], system.sensors.side[sensor])
        frames[area].breakers["change_age_us"][row] = 10_000
    return case, estimate_frames(system, frames, case.as_of_us, estimator, is_live=True)


def test_an_opening_that_no_flow_reading_confirms_moves_no_power_to_unmeasured_injections(system):
    healthy, branches = create_case(system), system.grid.branches
    end_bus = np.column_stack([branches.from_bus_index, branches.to_bus_index])
    is_absorbing = ~system.grid.buses.is_zero_injection
    is_absorbing[system.sensors.element_index[system.sensors.kind == SensorKind.P_INJECTION_MW]] = False
    branch = next(item for item in find_meshed_branches(system, False, 200) if is_absorbing[end_bus[item]].all())
    case, state = report_false_openings(system, healthy.find_sensors(SensorKind.BREAKER, branch), Estimator(system))
    assert get_errors(case, state).max() < 5
    assert get_coverage(state) > 0.99


def test_a_gateway_with_many_refuted_reports_loses_its_uncheckable_reports_too(system):
    sensors, estimator = system.sensors, Estimator(system)
    faulty = np.flatnonzero((sensors.gateway_index == 20) & (sensors.kind == SensorKind.BREAKER))
    report_false_openings(system, faulty, estimator)
    for step in range(2, 6):
        case = create_case(system, step, time_s=0.05 * step)
        case.value[faulty[1:]] = Position.OPEN
        state = case.estimate(estimator, is_live=True)
    breakers = state.breakers[system.sensor_target_index[faulty]]
    assert_no_wrong_position(case, state)
    assert (breakers["label"] != Label.OBSERVED).all()
    assert (breakers["flags"][1:] & ValueFlag.CONFLICT.value != 0).mean() > 0.5
    for step in range(6, 9):
        state = create_case(system, step, time_s=0.05 * step).estimate(estimator, is_live=True)
    assert (state.breakers["label"] == Label.OBSERVED).all()
