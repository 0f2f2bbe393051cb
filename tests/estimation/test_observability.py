"""Labels against the exact null space, under random loss of sensors."""

import itertools

import numpy as np
import pytest

from gridtwin.estimation.estimator import Estimator
from gridtwin.estimation.explanations.screening import Screening
from gridtwin.estimation.local import estimate_frames
from gridtwin.model.sensors import Readings, SensorKind
from gridtwin.model.state import Label, Reason, ValueFlag
from gridtwin.telemetry.offline import build_frames
from tests.estimation.sensor_plans import create_plan_case, find_withheld_values
from tests.estimation.support import (
    POWER_KINDS,
    assert_power_balances,
    assert_ties_agree,
    create_case,
    create_system,
    find_leaf,
    find_undeterminable,
    flatten_state,
    get_coverage,
    get_errors,
    get_reference_sigma,
    get_region,
)

FLOW_KINDS = (SensorKind.P_FLOW_MW, SensorKind.Q_FLOW_MVAR)


def lose_sensors(case, pattern, random):
    sensors = case.system.sensors
    if pattern == "region":
        is_lost = get_region(case.system.grid, random.integers(len(case.bus_truth)), 30)[case.home_bus]
    elif pattern == "gateways":
        is_lost = (random.random(len(sensors.gateway_id)) < 0.4)[sensors.gateway_index]
    else:
        is_paired = (pattern == "pairs") & np.isin(sensors.kind, POWER_KINDS)
        key = (sensors.element_index * 2 + sensors.side) * 8 + np.where(is_paired, sensors.kind & 6, sensors.kind)
        is_lost = (random.random(key.max() + 1) < random.uniform(0.3, 0.7))[key]
    case.is_present &= (~is_lost | (sensors.kind == SensorKind.BREAKER)) & (sensors.kind != SensorKind.CURRENT_KA)


def test_only_determinable_values_are_published_and_nearly_all_of_them():
    determinable_count = covered_count = undeterminable_count = 0
    errors = []
    for pattern, seed in itertools.product(["region", "gateways", "pairs", "quantities"], range(24)):
        random = np.random.default_rng(seed)
        case = create_case(create_system(("case57", "case118", 150)[seed % 3], (1, 5)[seed % 2], 10), seed)
        lose_sensors(case, pattern, random)
        state, sigma = case.estimate(), get_reference_sigma(case.estimate_reference())
        is_published = flatten_state(state, "label") != Label.UNKNOWN
        assert not (is_published & find_undeterminable(case)).any(), f"pattern={pattern} seed={seed}"
        limits = np.concatenate([np.tile([0.02, 0, 5, 5], len(state.buses)), np.full(4 * len(state.branches), 5)])
        determinable_count += (sigma < limits).sum()
        covered_count += (is_published & (sigma < limits)).sum()
        undeterminable_count += np.isnan(sigma).sum()
        errors.append(get_errors(case, state))
        assert_power_balances(case.system, state)
    assert undeterminable_count > 500
    assert covered_count / determinable_count > 0.99
    assert (np.concatenate(errors) < 3).mean() > 0.99


@pytest.mark.parametrize(
    ("kinds", "expected_p_label"),
    [
        ([SensorKind.CURRENT_KA], Label.UNKNOWN),
        ([SensorKind.P_FLOW_MW], Label.OBSERVED),
        ([SensorKind.P_FLOW_MW, SensorKind.CURRENT_KA], Label.OBSERVED),
    ],
)
def test_a_current_or_an_unpaired_flow_does_not_determine_the_other_component(kinds, expected_p_label):
    case = create_case(create_system(300, 4))
    bus, branch, side = find_leaf(case, [SensorKind.CURRENT_KA, SensorKind.P_FLOW_MW])
    case.is_present[case.find_sensors(range(4), bus)] = False
    case.is_present[case.find_sensors(range(4, 7), branch)] = False
    case.is_present[case.find_sensors(kinds, branch, side)] = True
    silence_balance(case, branch, 1 - side)
    state = case.estimate()
    assert state.branches["label"][branch, 2 * side] == expected_p_label
    assert state.branches["label"][branch, 2 * side + 1] == Label.UNKNOWN
    assert state.buses["label"][bus, 0] == Label.UNKNOWN
    assert np.isnan(state.buses["value"][bus, 0])


def silence_balance(case, branch, side):
    """Remove the injection readings that would determine the branch's flow from the others at its bus."""
    branches = case.system.grid.branches
    case.is_present[
        case.find_sensors(POWER_KINDS[:2], (branches.from_bus_index, branches.to_bus_index)[side][branch])
    ] = False


def test_a_value_that_rests_on_one_uncheckable_sensor_is_flagged():
    case = create_case(create_system(300, 4))
    bus, branch, side = find_leaf(case, FLOW_KINDS)
    assert not case.estimate().buses["flags"][bus].any()
    case.is_present[case.find_sensors(range(4), bus)] = False
    case.is_present[case.find_sensors(range(4, 7), branch)] = False
    case.is_present[[case.find_sensors(kind, branch, side)[0] for kind in FLOW_KINDS]] = True
    silence_balance(case, branch, 1 - side)
    state = case.estimate()
    assert state.buses["label"][bus, 2] == Label.INFERRED
    assert state.buses["flags"][bus, 2] == state.branches["flags"][branch, 2 * side] == ValueFlag.CRITICAL
    assert (state.branches["flags"] != 0).any(axis=1).sum() < 5


def test_a_silent_region_is_unknown_and_the_rest_is_published():
    case = create_case(create_system(1000, 8))
    is_silent = get_region(case.system.grid, 500, 120)
    case.is_present &= ~is_silent[case.home_bus]
    state = case.estimate()
    voltage = state.buses[:, 0]
    assert (voltage["label"][~is_silent] != Label.UNKNOWN).all()
    assert (voltage["label"][is_silent] != Label.OBSERVED).all()
    assert (voltage["reason"][is_silent] == Reason.UNOBSERVABLE).mean() > 0.5
    assert (voltage["label"][is_silent] == Label.INFERRED).any()
    assert (state.energized["value"][state.energized["label"] != Label.UNKNOWN] == 1).all()
    assert get_errors(case, state).max() < 5


def test_arrival_order_and_duplicates_change_nothing():
    case = create_case(create_system("case118", 4))
    readings = case.get_readings()
    order = np.random.default_rng(0).permutation(np.tile(np.arange(len(readings)), 2))
    shuffled = Readings(*(column[order] for column in vars(readings).values()))
    state = estimate_frames(case.system, build_frames(case.system, shuffled, case.as_of_us), case.as_of_us)
    assert state.branches.tobytes() == case.estimate().branches.tobytes()


def expire_region(seed):
    """Yield the same case again and again, as the analog readings of a region expire in random order."""
    system, random = create_system(400, 4, 12), np.random.default_rng(seed)
    case = create_case(system, seed)
    is_silent = get_region(system.grid, random.integers(400), 120)[case.home_bus]
    is_silent &= system.sensors.kind != SensorKind.BREAKER
    order = random.random(len(is_silent))
    for share in (0, 0.2, 0.4, 0.5, 0.6, 0.7, 0.75, 0.8, 0.85, 0.9, 0.95, 1):
        case.is_present &= ~(is_silent & (order < share))
        case.time_us[:] = case.as_of_us = case.as_of_us + 50_000
        yield case


@pytest.mark.parametrize("is_live", [True, False])
@pytest.mark.parametrize("seed", [1, 3, 13, 19, 25, 38])
def test_expiring_readings_leave_no_undetermined_value_no_second_root_and_no_outdated_sigma(seed, is_live):
    estimator = Estimator(create_system(400, 4, 12))
    for step, case in enumerate(expire_region(seed)):
        state = case.estimate(estimator if is_live else None, is_live)
        assert get_errors(case, state).max() < 6, f"step={step}"
        assert_ties_agree(case.system, state)
        if 7 <= step <= 9:
            assert not ((flatten_state(state, "label") == Label.INFERRED) & find_undeterminable(case)).any()


def test_an_unobservable_region_with_closed_branches_converges_and_returns_with_its_readings():
    *_, case = expire_region(1)
    estimator = Estimator(case.system)
    state = case.estimate(estimator)
    assert estimator.round_count <= 6
    assert (flatten_state(state, "reason") != Reason.NOT_CONVERGED).all()
    for _ in range(2):
        case.estimate(estimator, is_live=True)
    assert estimator.round_count == 1
    assert get_coverage(create_case(case.system, time_s=0.7).estimate(estimator, is_live=True)) == 1


def test_nothing_is_inferred_at_a_silent_gateway_whose_readings_are_expiring():
    case = create_case(create_system(300, 4))
    bus, branch, _ = find_leaf(case, FLOW_KINDS)
    gateway = case.system.sensors.gateway_index
    is_silent = gateway == gateway[case.find_sensors(SensorKind.VOLTAGE_PU, bus)[0]]
    case.is_present[case.find_sensors(POWER_KINDS[:2], bus)] = False
    case.is_present[case.find_sensors(FLOW_KINDS[1], branch)] = False
    for silence_us, expected_label in ((2_000_000, Label.INFERRED), (4_000_000, Label.UNKNOWN)):
        case.time_us[is_silent] = case.as_of_us - silence_us
        state = case.estimate(is_live=True)
        assert state.buses["label"][bus, 2] == expected_label
        assert Label.OBSERVED in state.branches["label"][branch]


@pytest.mark.parametrize("is_live", [True, False])
def test_the_critical_flag_crosses_areas(is_live):
    case = create_case(create_system(300, 4))
    angle_sensors = np.flatnonzero(case.system.sensors.kind == SensorKind.ANGLE_DEG)
    estimator = Estimator(case.system)
    assert not case.estimate(estimator, is_live).buses["flags"][:, 1].any()
    case.is_present[angle_sensors[1:]] = False
    for _ in range(1 + is_live):
        state = case.estimate(estimator, is_live)
    assert (state.buses["flags"][:, 1] == ValueFlag.CRITICAL).all()


def test_a_large_flow_is_not_inferred_from_its_reactive_loss():
    case = create_case(create_system("case_ACTIVSg500", 5, 12))
    bus, branch, side = 401, 481, 0
    assert case.branch_truth[branch, 2 * side] == pytest.approx(case.bus_truth[bus, 2]) == pytest.approx(157.6, abs=1)
    case.is_present[case.find_sensors(range(3), bus)] = False
    case.is_present[case.find_sensors((SensorKind.P_FLOW_MW, SensorKind.CURRENT_KA), branch)] = False
    case.is_present[case.find_sensors(range(4), 399)] = case.is_present[case.find_sensors(range(4, 7), 478)] = False
    state = case.estimate()
    assert list(state.branches["label"][branch, :4]) == [Label.UNKNOWN, Label.OBSERVED] * 2


@pytest.mark.parametrize("area_count", [1, 8, 24])
@pytest.mark.parametrize(
    ("name", "plan", "sigma_scale"),
    [
        *(("case118", plan, 1) for plan in ("injections", "flows", "both", "source")),
        ("case118", "injections", 3),
        ("case145", "flows", 1),
        ("case_ACTIVSg500", "injections", 1),
        ("case141", "pseudo", 1),
    ],
)
def test_every_determined_value_is_published_for_any_partition(name, plan, sigma_scale, area_count):
    case = create_plan_case(name, plan, area_count, sigma_scale=sigma_scale)
    state = case.estimate()
    is_determined, is_withheld = find_withheld_values(state, case.estimate_reference())
    assert is_determined.mean() > 0.5
    assert not is_withheld.any()
    assert get_errors(case, state).max() < 5


def test_the_labels_around_an_unobservable_region_do_not_change_every_second():
    *_, case = expire_region(1)
    estimator, labels = Estimator(case.system), []
    is_voltage = case.is_present & (case.system.sensors.kind == SensorKind.VOLTAGE_PU)
    sigma = case.estimate().buses["sigma"][case.home_bus, 0]
    sensor = np.where(is_voltage, sigma / case.system.sensors.sigma, np.inf).argmin()
    for step in range(150):
        case.time_us[:] = case.as_of_us = case.as_of_us + 100_000
        case.is_present[case.find_sensors(SensorKind.VOLTAGE_PU, case.home_bus[sensor])] = step % 7 > 0
        labels.append(flatten_state(case.estimate(estimator, is_live=step > 0), "label") != Label.UNKNOWN)
    assert not labels[-1].all()
    assert np.diff(labels[30:], axis=0).any(axis=1).sum() <= 4


def test_a_flat_start_converges_with_stiff_phase_shifters():
    case = create_plan_case("case6470rte", "both", 1)
    assert get_coverage(case.estimate()) > 0.99


def test_screening_blames_a_bus_without_a_solution_and_not_its_area(monkeypatch):
    case, worst_rows, run = create_case(create_system(300, 1)), [], Screening.run

    def record_worst_row(screening, is_flat):
        is_analyzed = run(screening, is_flat)
        worst_rows.extend([screening.scores.argmax()] if screening.score > 50 else [])
        return is_analyzed

    monkeypatch.setattr(Screening, "run", record_worst_row)
    bus, branch, side = find_leaf(case, FLOW_KINDS)
    estimator = Estimator(case.system)
    case.estimate(estimator)
    case.is_present[case.find_sensors(range(4), bus)] = case.is_present[case.find_sensors(range(4, 7), branch)] = False
    silence_balance(case, branch, 1 - side)
    sensors = [case.find_sensors(kind, branch, side)[0] for kind in FLOW_KINDS]
    transfer_limit_mw = case.system.grid.base_mva / case.system.grid.branches.reactance_pu[branch]
    case.is_present[sensors], case.value[sensors] = True, (-2 * transfer_limit_mw, 0)
    for _ in range(3):
        case.time_us[:] = case.as_of_us = case.as_of_us + 100_000
        state = case.estimate(estimator, is_live=True)
    assert worst_rows[0] == 2 * bus + 1
    assert state.buses["label"][bus, 0] == Label.UNKNOWN
    assert get_coverage(state) > 0.95


def test_a_flat_start_converges_with_injections_only_in_many_areas_of_the_largest_grid():
    case = create_plan_case("case_ACTIVSg70k", "injections", 546)
    state = case.estimate()
    assert (flatten_state(state, "label") != Label.UNKNOWN).all()
    assert len(state.rejections) == 0
    assert get_errors(case, state).max() < 6
