"""Live versions while gateways are late or silent, so that a frame mixes readings from before and after an event."""

from dataclasses import replace

import numpy as np
import pytest

from gridtwin.estimation.estimator import Estimator
from gridtwin.estimation.explanations.screening import Screening
from gridtwin.estimation.local import estimate_frames
from gridtwin.model.sensors import Position, SensorKind
from gridtwin.model.state import Label, Reason
from tests.estimation.support import (
    POWER_KINDS,
    assert_ties_agree,
    create_case,
    create_system,
    find_leaf,
    find_meshed_branches,
    flatten_state,
    get_coverage,
    get_errors,
    get_region,
    subtract_values,
)


@pytest.fixture(scope="module")
def system():
    return create_system(1000, 16)


def get_breaker_gateway(case, branch, side):
    return case.system.sensors.gateway_index[case.find_sensors(SensorKind.BREAKER, branch, side)[0]]


def hold_readings(case, earlier_case, is_held):
    case.value[is_held], case.time_us[is_held] = earlier_case.value[is_held], earlier_case.time_us[is_held]


def estimate_after_operation(case, estimator, branch, side):
    """Return two successive states, because a neighbouring area learns of an operation one attempt later."""
    frames = case.get_frames()
    area, row = case.find_breaker_row(branch, side)
    frames[area].breakers["change_age_us"][row] = 100_000
    return [estimate_frames(case.system, frames, case.as_of_us, estimator, is_live=True) for _ in range(2)]


def declare_flush_interval(system, interval_s):
    intervals_s = np.full(len(system.sensors.gateway_id), interval_s)
    return replace(system, sensors=replace(system.sensors, gateway_flush_interval_s=intervals_s))


@pytest.mark.parametrize(
    ("interval_s", "silence_s", "is_published"),
    [(0.1, 0.9, True), (0.1, 1.2, False), (2.0, 2.9, True), (2.0, 3.1, False), (np.nan, 2.2, True)],
)
def test_a_live_version_withholds_what_a_silent_gateway_no_longer_confirms(interval_s, silence_s, is_published):
    case = create_case(declare_flush_interval(create_system(300, 4), interval_s))
    sensors = case.system.sensors
    is_silent = sensors.gateway_index == 7
    case.time_us[is_silent] -= round(silence_s * 1e6)
    state, buses = case.estimate(is_live=True), np.unique(case.home_bus[is_silent]).tolist()
    assert np.flatnonzero(state.buses["label"][:, 0] == Label.UNKNOWN).tolist() == ([] if is_published else buses)
    assert np.flatnonzero(state.energized["label"] == Label.UNKNOWN).tolist() == ([] if is_published else buses)
    is_withheld = is_silent[case.system.breakers.sensor_index] & (not is_published)
    np.testing.assert_array_equal(state.breakers["label"] == Label.UNKNOWN, is_withheld)
    assert (state.breakers["position"][is_withheld] == 0).all()
    offline_state = case.estimate()
    assert get_coverage(offline_state) == 1
    assert (offline_state.breakers["label"] == Label.OBSERVED).all()


def test_a_de_energized_bus_of_a_silent_gateway_may_have_been_restored(system):
    bus, branch, side = find_leaf(create_case(system), [SensorKind.BREAKER])
    case = create_case(declare_flush_interval(system, 0.1), open_ends=[(branch, side)])
    case.time_us[system.sensors.gateway_index == get_breaker_gateway(case, branch, side)] -= 1_500_000
    assert case.estimate(is_live=True).buses["reason"][bus, 0] == Reason.NO_EVIDENCE


@pytest.mark.parametrize("late_side", [0, 1])
def test_old_flows_of_a_late_gateway_do_not_refute_the_opening_of_a_tie(system, late_side):
    before = create_case(system, 1, time_s=-0.3)
    charged = [
        branch for branch in find_meshed_branches(system, True, 20) if system.grid.branches.from_susceptance_pu[branch]
    ]
    for branch in charged[:3]:
        estimator, case = Estimator(system), create_case(system, open_ends=[(branch, 0), (branch, 1)])
        before.estimate(estimator)
        gateway_area = np.searchsorted(system.partition.gateway_start, system.sensors.gateway_index, side="right") - 1
        hold_readings(case, before, gateway_area == case.find_breaker_row(branch, late_side)[0])
        breaker = case.find_breaker(branch, 1 - late_side)
        for state in estimate_after_operation(case, estimator, branch, 1 - late_side):
            assert_ties_agree(system, state)
            assert state.breakers["position"][breaker] != Position.CLOSED
            assert not (np.abs(state.branches["value"][branch, [0, 2]]) > 1).any()
        assert state.breakers["position"][breaker] == Position.OPEN


def test_a_de_energized_bus_balances_although_the_breaker_of_its_tie_is_unreported(system):
    branches, healthy = system.grid.branches, create_case(system)
    tie = next(
        branch
        for branch in find_meshed_branches(system, True, 20)
        if branches.from_susceptance_pu[branch]
        and len(healthy.find_sensors(SensorKind.VOLTAGE_PU, branches.to_bus_index[branch]))
        and branches.to_bus_index[branch] not in system.grid.generators.bus_index
    )
    bus = branches.to_bus_index[tie]
    incident = np.flatnonzero((branches.from_bus_index == bus) | (branches.to_bus_index == bus))
    case = create_case(system, open_ends=[(branch, side) for branch in incident for side in (0, 1)])
    case.is_present[case.find_sensors(SensorKind.BREAKER, tie, 1)] = False
    case.value[case.find_sensors(SensorKind.P_FLOW_MW, tie, 1)] = 0.15
    state = case.estimate(is_live=True)
    assert state.buses["reason"][bus, 0] == Reason.DE_ENERGIZED
    assert not np.nan_to_num(state.branches["value"][tie, :4]).any()
    assert_ties_agree(system, state)


@pytest.fixture
def screened_areas(monkeypatch):
    screenings, run = [], Screening.run
    monkeypatch.setattr(Screening, "run", lambda self, *arguments: screenings.append(self) or run(self, *arguments))
    return screenings


def test_the_readings_of_a_silent_gateway_expire_together_in_live_versions(system):
    case = create_case(system)
    is_silent = system.sensors.gateway_index == 20
    case.time_us[is_silent] -= 4_100_000
    buses = np.unique(case.home_bus[is_silent])
    assert (case.estimate(is_live=True).buses["label"][buses] != Label.OBSERVED).all()
    assert (case.estimate().buses["label"][buses] == Label.OBSERVED).any()


def test_a_steady_grid_with_unreported_breakers_is_rarely_screened(system, screened_areas):
    estimator = Estimator(system)
    is_missing = (system.sensors.kind == SensorKind.BREAKER) & (system.sensors.element_index % 20 == 0)
    labels = []
    for step in range(12):
        case = create_case(system, step, time_s=0.05 * step)
        case.is_present &= ~is_missing
        if step == 4:
            screened_areas.clear()
        labels.append(case.estimate(estimator, is_live=step > 0).breakers["label"])
    assert len(screened_areas) < 3 * 8
    assert (labels[-1] == Label.INFERRED).sum() >= 0.95 * (labels[0] == Label.INFERRED).sum() > 0


def test_gateways_that_return_gradually_need_few_rounds_and_publish_no_wrong_value(system):
    estimator, round_counts = Estimator(system), []
    gateways = np.unique(system.sensors.gateway_index[get_region(system.grid, 500, 120)[create_case(system).home_bus]])
    is_affected = np.isin(system.sensors.gateway_index, gateways)
    return_step = np.where(
        system.sensors.kind == SensorKind.BREAKER, 3, np.random.default_rng(0).integers(3, 13, len(is_affected))
    )
    for step in range(19):
        case = create_case(system, step, time_s=0.05 * step)
        case.is_present &= ~is_affected | (step >= return_step)
        state = case.estimate(estimator, is_live=step > 0)
        round_counts.append(estimator.round_count)
        assert_ties_agree(system, state)
        assert get_errors(case, state).max() < 6
    assert sum(round_counts[3:]) <= 16 + 3
    assert get_coverage(state) == 1


def test_no_power_is_inferred_from_readings_before_and_after_an_unreported_trip(system):
    (branch,) = find_meshed_branches(system, False, 1)
    before, case = create_case(system, 1, time_s=-0.6), create_case(system, 2, [(branch, 0), (branch, 1)])
    sensors, estimator = system.sensors, Estimator(system)
    is_missing = np.isin(sensors.kind, POWER_KINDS[:2]) & (sensors.element_index % 2 == 0)
    before.is_present &= ~is_missing
    case.is_present &= ~is_missing
    before.estimate(estimator)
    is_silent = np.random.default_rng(0).random(len(sensors.gateway_id)) < 0.33
    is_silent[get_breaker_gateway(case, branch, 0)] = True
    hold_readings(case, before, is_silent[sensors.gateway_index])
    state = case.estimate(estimator, is_live=True)
    old, new = (subtract_values(state, item.bus_truth, item.branch_truth) for item in (before, case))
    assert not ((old * new > 0) & (np.minimum(abs(old), abs(new)) > 5 + 10 * flatten_state(state, "sigma"))).any()
    assert get_coverage(state) > 0.9


def test_an_obsolete_reading_of_a_silent_gateway_holds_no_flow(system):
    system, (branch,) = declare_flush_interval(system, 0.1), find_meshed_branches(system, False, 1)
    before, case = create_case(system, 1, time_s=-1.5), create_case(system, 2, [(branch, 0), (branch, 1)])
    estimator, gateways = Estimator(system), system.sensors.gateway_index
    before.estimate(estimator)
    is_silent = (gateways % 2 == 0) & ~np.isin(gateways, [get_breaker_gateway(case, branch, side) for side in (0, 1)])
    hold_readings(case, before, is_silent)
    state, labels = estimate_after_operation(case, estimator, branch, 0)[-1], []
    for area in range(system.partition.area_count):
        tables, area_labels = estimator.get_area(area).tables, state.branches["label"][:, :4]
        area_labels = area_labels[slice(*system.partition.branch_start[area : area + 2])].ravel()
        rows = slice(2 * tables.flow_start, 2 * tables.flow_start + len(area_labels))
        history, is_used = tables.history.copy_records()[rows], tables.rows["weight"][rows] > 0
        is_obsolete = (history["doubt_variance"] > history["variance"]) & (history["oldest_age_us"] > 1_000_000)
        labels += area_labels[is_obsolete & is_used].tolist()
    assert set(labels) == {Label.UNKNOWN}
