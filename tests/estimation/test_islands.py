"""Islands, their angle references, blackouts and restoration."""

from dataclasses import replace
from functools import cache

import numpy as np
import pytest

from gridtwin.estimation.estimator import Estimator
from gridtwin.estimation.local import estimate_frames
from gridtwin.model.frame import NO_AGE_US
from gridtwin.model.power_flow import solve_power_flow
from gridtwin.model.sensors import Position, SensorKind
from gridtwin.model.state import Label, Reason
from tests.estimation.support import (
    assert_matches_reference,
    assert_power_balances,
    create_case,
    create_system,
    find_leaf,
    get_coverage,
    get_errors,
    get_region,
)


@cache
def find_island(has_angles):
    """Return a region that spans areas and has generation but no slack bus, and the ends that separate it."""
    system = create_system(1000, 16, has_angles=has_angles)
    grid = system.grid
    for seed_bus in grid.generators.bus_index:
        is_inside = get_region(grid, seed_bus, 70)
        is_cut = is_inside[grid.branches.from_bus_index] != is_inside[grid.branches.to_bus_index]
        ends = [(branch, side) for branch in np.flatnonzero(is_cut) for side in (0, 1)]
        areas = np.searchsorted(system.partition.bus_start, np.flatnonzero(is_inside), side="right")
        angle_buses = system.quantities.element_index[system.quantities.kind == SensorKind.ANGLE_DEG]
        if (
            (not has_angles or is_inside[angle_buses].sum() > 1)
            and not grid.buses.is_slack[is_inside].any()
            and len(set(areas)) > 1
        ):
            is_closed = grid.branches.is_from_closed & ~is_cut
            flow = solve_power_flow(grid, is_from_closed=is_closed, is_to_closed=is_closed)
            if (
                flow.is_converged
                and flow.is_energized.mean() > 0.99
                and np.abs(flow.voltage_pu[flow.is_energized]).min() > 0.85
            ):
                return is_inside, ends
    raise AssertionError("no region qualifies")


def assert_energization(case, state):
    """Only a lone generator bus without a voltage sensor may be unknown."""
    is_known = state.energized["label"] != Label.UNKNOWN
    assert is_known.mean() > 0.995
    assert (state.energized["value"] == case.is_energized)[is_known].all()


@pytest.mark.parametrize("has_angles", [True, False])
def test_an_island_across_areas_has_its_own_reference(has_angles):
    system = create_system(1000, 16, has_angles=has_angles)
    is_inside, ends = find_island(has_angles)
    case = create_case(system, open_ends=ends)
    state = case.estimate()
    assert get_errors(case, state).max() < 5
    assert (state.buses["label"][case.is_energized] != Label.UNKNOWN).mean() > 0.995
    assert_energization(case, state)
    if not has_angles:
        lowest = np.flatnonzero(is_inside)[np.argmin(system.grid.buses.id[is_inside])]
        assert state.buses["value"][lowest, 1] == pytest.approx(0, abs=1e-4)


def test_angles_are_unknown_where_only_undecided_breakers_lead_to_the_reference():
    system = create_system(1000, 16, has_angles=False)
    is_inside, ends = find_island(False)
    case = create_case(system, open_ends=ends)
    case.is_present[case.find_sensors(range(4, 8), [branch for branch, _ in ends])] = False
    case.is_present[case.find_sensors(range(2, 4), np.flatnonzero(is_inside))] = False
    state = case.estimate()
    assert (state.buses["reason"][is_inside, 1] == Reason.NO_ANGLE_REFERENCE).all()
    assert (state.buses["label"][is_inside, 0] != Label.UNKNOWN).mean() > 0.9


def test_an_island_that_drifts_in_frequency_keeps_its_flows_and_its_sensors():
    system = create_system(1000, 16)
    is_inside, ends = find_island(True)
    estimator, random = Estimator(system), np.random.default_rng(0)
    all_angles = np.flatnonzero(system.sensors.kind == SensorKind.ANGLE_DEG)
    angles = all_angles[is_inside[system.sensors.element_index[all_angles]]]
    assert len(set(system.sensor_target_index[angles])) > 1
    age_s = random.uniform(0, 0.5, len(system.quantities))[system.sensor_target_index[angles]]
    for step in range(8):
        case = create_case(system, step, ends, time_s=0.5 * step)
        case.value[angles] = (case.value[angles] - 18 * (0.5 * step - age_s) + 180) % 360 - 180
        case.time_us[angles] -= (age_s * 1e6).astype(np.int64)
        state = case.estimate(estimator, is_live=step > 0)
        assert len(state.rejections) == 0
        assert (
            np.nanmax(
                np.abs(state.branches["value"][:, :4] - case.branch_truth) / (state.branches["sigma"][:, :4] + 0.01)
            )
            < 5
        )
        angles_deg = state.buses[is_inside & case.is_energized, 1]
        error_deg = (
            angles_deg["value"] - case.bus_truth[is_inside & case.is_energized, 1] + 9 * step + 180
        ) % 360 - 180
        assert (angles_deg["label"] != Label.UNKNOWN).mean() == pytest.approx(float(step > 0), abs=0.05)
        assert not (np.abs(error_deg) > 0.15).any()


@pytest.mark.parametrize("has_angles", [True, False])
def test_blackout_restoration_and_resynchronization_each_take_one_version(has_angles):
    system = create_system(1000, 16, has_angles=has_angles)
    is_inside, ends = find_island(has_angles)
    is_in_service = system.grid.generators.is_in_service & ~is_inside[system.grid.generators.bus_index]
    estimator = Estimator(system)
    create_case(system).estimate(estimator)
    changes = [{"open_ends": ends, "is_generator_in_service": is_in_service}, {"open_ends": ends}, {}]
    for step, change in enumerate(changes, 1):
        case = create_case(system, step, time_s=step, **change)
        is_dead_angle = (system.sensors.kind == SensorKind.ANGLE_DEG) & ~case.is_energized[case.home_bus]
        case.is_present &= ~is_dead_angle
        state = case.estimate(estimator, is_live=True)
        assert_energization(case, state)
        dead = state.buses[~case.is_energized & (state.energized["label"] != Label.UNKNOWN)]
        assert (dead["value"][:, [0, 2, 3]] == 0).all()
        assert (dead["reason"] == Reason.DE_ENERGIZED).all()
        assert (dead["label"][:, 1] == Label.UNKNOWN).all()
        assert get_errors(case, state).max() < 6
        assert get_coverage(state) > 0.98
        assert len(state.rejections) == 0
        assert_power_balances(system, state)


def test_a_current_that_grows_tenfold_at_a_resynchronization_is_confirmed():
    system = create_system(1000, 16, has_angles=False)
    _, ends = find_island(False)
    estimator, sensors = Estimator(system), system.sensors
    islanded, joined = create_case(system, 2, ends, time_s=2), create_case(system, 3, time_s=3)
    is_tenfold = np.abs(joined.value / 10 - islanded.value) < 5 * sensors.sigma
    assert (is_tenfold & (sensors.kind == SensorKind.CURRENT_KA) & islanded.is_present).any()
    for case in (islanded, joined, create_case(system, 4, time_s=4), create_case(system, 5, time_s=5)):
        state = case.estimate(estimator, is_live=True)
    assert state.rejections["sensor_index"].tolist() == []


@pytest.mark.parametrize(
    ("omitted_kinds", "expected_label"),
    [((), Label.INFERRED), (range(4, 7), Label.UNKNOWN), (range(4, 8), Label.UNKNOWN)],
    ids=["status and meter", "status", "neither"],
)
def test_a_bus_without_readings_is_de_energized_only_behind_a_measured_opening(omitted_kinds, expected_label):
    system = create_system(300, 4)
    bus, branch, side = find_leaf(create_case(system), [SensorKind.P_FLOW_MW])
    case = create_case(system, open_ends=[(branch, 1 - side)])
    case.is_present &= case.home_bus != bus
    case.is_present[case.find_sensors(omitted_kinds, branch)] = False
    state = case.estimate()
    assert (state.energized["reason"][bus] == Reason.REPORTED_DEAD) == (len(omitted_kinds) == 3)
    assert state.energized[bus][["value", "label"]].tolist() == (0, expected_label)
    assert state.buses["label"][bus, 0] == expected_label


def test_a_voltage_sensor_that_reads_zero_does_not_de_energize_a_loaded_bus(has_protection):
    case = create_case(create_system(300, 4))
    bus, _, _ = find_leaf(case, [SensorKind.P_FLOW_MW])
    sensors = case.find_sensors(SensorKind.VOLTAGE_PU, bus)
    case.value[sensors] = 0.0
    state = case.estimate()
    assert state.energized["value"].all()
    assert state.rejections["sensor_index"].tolist() == sensors.tolist()
    case.is_present[sensors] = False
    assert_matches_reference(state, case.estimate_reference(), has_protection)


def test_a_stuck_voltage_sensor_does_not_energize_a_disconnected_load():
    system = create_system(300, 4)
    before = create_case(system)
    bus, branch, side = find_leaf(before, [SensorKind.P_FLOW_MW])
    case = create_case(system, open_ends=[(branch, 1 - side)])
    sensors = case.find_sensors(SensorKind.VOLTAGE_PU, bus)
    case.value[sensors] = before.value[sensors]
    state = case.estimate()
    assert state.energized[bus][["label", "reason"]].tolist() == (Label.UNKNOWN, Reason.CONTRADICTED)
    assert state.buses["label"][bus, 0] == Label.UNKNOWN


@pytest.mark.parametrize("nearby_switching_age_us", [100_000, NO_AGE_US])
def test_a_false_open_report_does_not_de_energize_a_bus_that_shows_a_voltage(nearby_switching_age_us):
    case = create_case(create_system(300, 1))
    bus, branch, side = find_leaf(case, [SensorKind.P_FLOW_MW])
    case = create_case(
        case.system, load_p_mw=case.system.grid.buses.load_p_mw * (np.arange(300) != bus), load_q_mvar=np.zeros(300)
    )
    case.is_present[case.find_sensors(range(4, 7), branch)] = False
    case.is_present[case.find_sensors((2, 3), np.arange(300))] = False
    case.value[case.find_sensors(SensorKind.BREAKER, branch, 1 - side)] = Position.OPEN
    case.time_us[case.find_sensors(SensorKind.VOLTAGE_PU, bus)] -= 500_000
    frames = case.get_frames()
    frames[0].breakers["change_age_us"][0] = nearby_switching_age_us
    state = estimate_frames(case.system, frames, case.as_of_us)
    assert state.energized["label"][bus] == Label.UNKNOWN
    assert state.breakers["label"][case.find_breaker(branch, 1 - side)] == Label.UNKNOWN


def test_a_de_energized_bus_with_a_shunt_and_no_voltage_sensor_does_not_fail_its_area():
    system = create_system(1000, 16)
    bus, branch, side = find_leaf(create_case(system), [SensorKind.BREAKER])
    susceptance_pu = np.where(np.arange(len(system.grid.buses)) == bus, 0.05, system.grid.buses.shunt_susceptance_pu)
    grid = replace(system.grid, buses=replace(system.grid.buses, shunt_susceptance_pu=susceptance_pu))
    system = replace(system, grid=grid)
    estimator = Estimator(system)
    create_case(system).estimate(estimator)
    for step in range(1, 5):
        case = create_case(system, step, [(branch, side)], time_s=0.05 * step)
        case.is_present[case.find_sensors((SensorKind.VOLTAGE_PU, SensorKind.ANGLE_DEG), bus)] = False
        state = case.estimate(estimator, is_live=True)
        assert get_coverage(state) > 0.999
        assert state.buses["reason"][bus, 0] == Reason.DE_ENERGIZED


def test_correct_breakers_are_not_listed_after_a_resynchronization():
    system = create_system(1000, 16, has_angles=False)
    is_inside, ends = find_island(False)
    is_in_service = system.grid.generators.is_in_service & ~is_inside[system.grid.generators.bus_index]
    estimator = Estimator(system)
    create_case(system).estimate(estimator)
    changes = [{"open_ends": ends, "is_generator_in_service": is_in_service}, {"open_ends": ends}, *[{}] * 14]
    for step, change in enumerate(changes, 1):
        state = create_case(system, step, time_s=step, **change).estimate(estimator, is_live=True)
    assert state.rejections["sensor_index"].tolist() == []
