"""A past state is its base version, revised around the readings that the version does not reflect."""

import copy
from dataclasses import replace

import numpy as np
import pytest

from gridtwin.errors import InvalidInputError
from gridtwin.estimation.local import estimate_frames
from gridtwin.history.estimator import VERSION_OFFSETS_US, EstimatorCache, PastEstimate, Version, encode_areas
from gridtwin.history.hindsight import withhold_rows
from gridtwin.history.lag_variance import add_lag_variances
from gridtwin.model.grid import get_end_buses
from gridtwin.model.sensors import Position, SensorKind
from gridtwin.model.state import REJECTION_DTYPE, Label, Reason, ValueFlag, create_unknown_state
from gridtwin.verification.check_state import Observable, StateChecker
from gridtwin.verification.summary import Findings
from tests.estimation.support import create_case

BRANCH = 3
UNSEEN_CHANGE_MW = 1.0
"""A smaller change since the base version is within the noise of a reading."""


def create_versions(case, base, earlier=None, later=None):
    """The base is 50 ms old. The versions on each side equal it, unless that side is given."""
    states = [
        base if offset_us == 0 else (earlier if offset_us < 0 else later) or base for offset_us in VERSION_OFFSETS_US
    ]
    times_us = [case.as_of_us + offset_us - 50_000 for offset_us in VERSION_OFFSETS_US]
    return list(map(Version, times_us, states))


def create_estimate(case, versions=None, cache=None):
    frames = dict(enumerate(case.get_frames()))
    return PastEstimate(case.system, case.as_of_us, frames, versions or [None] * len(VERSION_OFFSETS_US), cache)


def check_state(case, state, tolerance_mw=0.01):
    """No flow is false, every label is valid, buses balance and ties agree."""
    findings, system = Findings(), case.system
    StateChecker(system, findings).check(state, Observable(system, np.ones(len(system.sensors), bool)), "")
    assert not findings.examples
    flows = state.branches[:, :4]
    errors_mw = np.abs(flows["value"] - case.branch_truth[:, :4])
    assert errors_mw[errors_mw > 6 * flows["sigma"] + tolerance_mw].tolist() == []


@pytest.fixture
def small_budget(monkeypatch):
    """The grid no longer fits into the budget, so that only excerpts are estimated."""
    monkeypatch.setattr("gridtwin.history.innovations.MAX_OPTIONAL_COST", 45)
    monkeypatch.setattr("gridtwin.history.innovations.AREA_COST", 0)
    monkeypatch.setattr("gridtwin.history.innovations.HALO_HOP_COUNT", 2)
    monkeypatch.setattr("gridtwin.history.innovations.MAX_EXCERPT_SHARE", 1.0)


def test_an_earlier_query_and_a_failed_one_leave_no_trace(small_system):
    cache, case = EstimatorCache(), create_case(small_system)

    def encode_case(item):
        return encode_areas(small_system, create_estimate(item, cache=cache).compute_state({}))

    first = encode_case(case)
    other = create_case(small_system, seed=1, time_s=1.0)
    other.value[other.find_sensors([SensorKind.P_FLOW_MW], [3, 40])] += 200.0
    assert encode_case(other) != first
    frames = dict(enumerate(other.get_frames()))
    frames[3] = replace(frames[3], quantities=frames[3].quantities[1:])
    with pytest.raises(InvalidInputError, match="area=3"):
        create_estimate(case, cache=cache).compute_state({case.as_of_us - 1: frames})
    assert encode_case(case) == first


def test_without_a_version_the_whole_grid_is_estimated(small_system):
    case = create_case(small_system)
    state, exact = create_estimate(case).compute_state({}).branches, case.estimate().branches
    assert (np.abs(state["value"] - exact["value"]) <= state["sigma"] + 0.02).all()
    assert np.array_equal(state["label"], exact["label"])


def test_an_area_whose_search_exceeds_the_budget_is_unknown_or_keeps_its_version(small_system, monkeypatch):
    case = create_case(small_system)
    case.value[case.find_sensors([SensorKind.P_FLOW_MW], [BRANCH])] += 200.0
    base = create_estimate(case).compute_state({})
    assert np.isfinite(base.buses["value"][:, 0]).all()
    monkeypatch.setattr("gridtwin.history.estimator.SOLVE_COUNT", 1)
    monkeypatch.setattr("gridtwin.history.estimator.SOLVES_PER_REQUIRED_BUS", 0)
    state = create_estimate(case).compute_state({})
    assert state.branches["label"][BRANCH, 0] == Label.UNKNOWN
    assert state.branches["label"].any()
    check_state(case, state)
    state = create_estimate(case, create_versions(case, base)).compute_state({})
    assert state.branches["value"][BRANCH, 0] == base.branches["value"][BRANCH, 0]
    assert np.array_equal(state.rejections["sensor_index"], base.rejections["sensor_index"])
    check_state(case, state)


@pytest.mark.parametrize("max_cost", [0, 45])
def test_past_flows_far_from_a_trip_are_within_six_sigma(small_system, small_budget, monkeypatch, max_cost):
    monkeypatch.setattr("gridtwin.history.innovations.MAX_OPTIONAL_COST", max_cost)
    base, case = create_case(small_system).estimate(), create_case(small_system, open_ends=[(BRANCH, 0), (BRANCH, 1)])
    check_state(case, create_estimate(case, create_versions(case, base, later=case.estimate())).compute_state({}))


def test_a_version_that_fits_the_readings_needs_no_estimate(small_system, small_budget):
    case = create_case(small_system)
    base = case.estimate()
    estimate = create_estimate(case, create_versions(case, base))
    assert estimate.areas == []
    state = estimate.compute_state({})
    for name in ("value", "sigma", "label"):
        np.testing.assert_array_equal(state.branches[name], base.branches[name])


def test_a_trip_after_the_base_is_estimated_in_an_excerpt(small_system, small_budget):
    base, case = create_case(small_system).estimate(), create_case(small_system, open_ends=[(BRANCH, 0), (BRANCH, 1)])
    versions = create_versions(case, base, later=case.estimate())
    original = copy.deepcopy(versions)
    state = create_estimate(case, versions).compute_state({})
    assert state.branches[["value", "reason"]][BRANCH, 0].tolist() == (0, Reason.BREAKER_OPEN)
    assert (state.breakers["position"][small_system.breakers.branch_index == BRANCH] == Position.OPEN).all()
    assert (state.branches["value"][:, 0] == base.branches["value"][:, 0]).mean() > 0.5
    assert (state.branches["label"] != Label.UNKNOWN).mean() > 0.9
    buses = get_end_buses(small_system.grid)[BRANCH]
    assert (np.abs(state.buses["value"] - case.bus_truth) < 4 * state.buses["sigma"] + 1e-3)[buses].all()
    check_state(case, state, UNSEEN_CHANGE_MW)
    np.testing.assert_array_equal(versions[0].state.branches["value"], original[0].state.branches["value"])


def test_a_trip_beyond_the_budget_is_not_shown_as_closed(small_system, small_budget, monkeypatch):
    monkeypatch.setattr("gridtwin.history.innovations.MAX_OPTIONAL_COST", 0)
    base, case = create_case(small_system).estimate(), create_case(small_system, open_ends=[(BRANCH, 0), (BRANCH, 1)])
    estimate = create_estimate(case, create_versions(case, base, later=case.estimate()))
    state = estimate.compute_state({})
    assert estimate.areas == []
    assert not state.breakers["label"][small_system.breakers.branch_index == BRANCH].any()
    check_state(case, state, UNSEEN_CHANGE_MW)


def test_a_brief_trip_that_no_version_saw_is_estimated_beyond_the_budget(small_system, monkeypatch):
    monkeypatch.setattr("gridtwin.history.innovations.MAX_OPTIONAL_COST", 0)
    base, case = create_case(small_system).estimate(), create_case(small_system, open_ends=[(BRANCH, 0), (BRANCH, 1)])
    state = create_estimate(case, create_versions(case, base)).compute_state({})
    assert state.branches[["value", "reason"]][BRANCH, 0].tolist() == (0, Reason.BREAKER_OPEN)
    assert (state.breakers["position"][small_system.breakers.branch_index == BRANCH] == Position.OPEN).all()


def test_replayed_readings_fill_an_outage_and_take_the_lag_of_another_version(small_system, small_budget):
    case = create_case(small_system)
    latest = case.estimate()
    outage = create_unknown_state(len(latest.buses), len(latest.branches), len(latest.breakers))
    estimate = create_estimate(case, create_versions(case, outage))
    assert estimate.needs_lag_variances
    plain = estimate.compute_state({})
    assert np.array_equal(plain.branches["label"], latest.branches["label"])
    check_state(case, plain)
    latest.buses["sigma"] *= 4
    lagging = estimate.compute_state({}, Version(2 * case.as_of_us, latest))
    assert np.median(lagging.buses["sigma"][:, 0] / plain.buses["sigma"][:, 0]) == pytest.approx(4.0, rel=0.1)


def test_a_value_is_not_observed_once_its_reading_is_unusable(small_system, small_budget, monkeypatch):
    monkeypatch.setattr("gridtwin.history.innovations.MAX_OPTIONAL_COST", 0)
    case = create_case(small_system)
    base, frames = case.estimate(), dict(enumerate(case.get_frames()))
    frames[0].quantities["value"] = np.nan
    frames[0].breakers["evidence"] = 0
    state = PastEstimate(small_system, case.as_of_us, frames, create_versions(case, base)).compute_state({})
    voltages = state.buses[: small_system.partition.bus_start[1], 0]
    assert not (voltages["label"] == Label.OBSERVED).any()
    assert (voltages["reason"] == Reason.NO_EVIDENCE).any()
    assert not state.breakers["label"][: small_system.partition.breaker_start[1]].any()


def test_lag_variances_are_adopted_but_not_the_uncertainty_that_late_readings_removed(small_system):
    past = create_case(small_system).estimate()
    past.buses["sigma"][:, 2], past.buses["sigma"][0, 2] = 0.3, 0.0
    published = copy.deepcopy(past)
    published.buses["sigma"][:, 2] = 0.5
    published.buses["sigma"][1:4, 2] = 50.0, np.nan, 0.1
    branch_sigmas = past.branches["sigma"].copy()
    add_lag_variances(past, published)
    np.testing.assert_allclose(past.buses["sigma"][:5, 2], [0.0, 0.5, 0.5, 0.3, 0.5], rtol=1e-6)
    np.testing.assert_allclose(past.branches["sigma"], branch_sigmas, rtol=1e-6)


def test_an_estimate_in_a_gap_between_versions_is_tested_against_them(small_system):
    case = create_case(small_system)
    other = case.estimate()
    other.branches["value"][BRANCH, 0] += 100.0
    state = create_estimate(case, [None, *create_versions(case, other)[1:]]).compute_state({})
    assert state.branches["sigma"][BRANCH, 0] == pytest.approx(100 / np.sqrt(12), rel=0.05)


def test_a_single_old_reading_is_estimated_in_an_excerpt(small_system, small_budget):
    case = create_case(small_system)
    frames, quantities = dict(enumerate(case.get_frames())), small_system.quantities
    voltage_pu = frames[0].quantities["value"][0]
    for frame in frames.values():
        frame.quantities["value"], frame.breakers["evidence"], frame.breakers["sensor_position"] = np.nan, 0, 0
    frames[0].quantities["value"][0] = voltage_pu
    estimate = PastEstimate(small_system, case.as_of_us, frames, [None])
    assert len(estimate.areas) < small_system.partition.area_count
    voltages = estimate.compute_state({}).buses[:, 0]
    assert np.flatnonzero(voltages["label"]).tolist() == [quantities.element_index[0]]
    assert np.nanmax(voltages["value"]) == pytest.approx(voltage_pu, abs=1e-4)


@pytest.mark.parametrize(("age_s", "has_later", "is_used"), [(3, True, True), (3, False, False), (6, True, False)])
def test_an_old_base_must_cover_a_later_version(small_system, small_budget, age_s, has_later, is_used):
    case = create_case(small_system)
    base, later = (
        Version(case.as_of_us - age_s * 10**6, case.estimate()),
        Version(case.as_of_us + 10**6, case.estimate()),
    )
    later.state.branches["value"][BRANCH, 0] += 100.0
    estimate = create_estimate(case, [base, base, base, later if has_later else base])
    assert (estimate.areas == []) == is_used
    if is_used:
        assert estimate.compute_state({}).branches["sigma"][BRANCH, 0] == pytest.approx(100 / np.sqrt(12), rel=0.05)


def test_an_area_that_only_the_base_had_no_frame_for_is_estimated(small_system, monkeypatch):
    monkeypatch.setattr("gridtwin.history.innovations.MAX_OPTIONAL_COST", 0)
    case = create_case(small_system)
    complete = case.estimate()
    base = estimate_frames(small_system, [None, *case.get_frames()[1:]], case.as_of_us)
    state = create_estimate(case, create_versions(case, base, complete, complete)).compute_state({})
    assert (state.branches["label"] != Label.UNKNOWN).mean() > 0.98 * (complete.branches["label"] != 0).mean()
    check_state(case, state)


def test_late_readings_of_a_load_step_that_no_version_saw_replace_the_base(small_system, small_budget):
    grid, earlier = small_system.grid, create_case(small_system)
    base = earlier.estimate()
    buses = np.flatnonzero((base.buses["label"][:, 2] == Label.OBSERVED) & (grid.buses.load_p_mw > 10))
    for bus in buses[:8]:
        load_p_mw = grid.buses.load_p_mw + 40 * (np.arange(len(grid.buses)) == bus)
        case = create_case(small_system, true_grid=replace(grid, buses=replace(grid.buses, load_p_mw=load_p_mw)))
        state = create_estimate(case, create_versions(case, base)).compute_state({})
        cell = state.buses[bus, 2]
        assert cell["label"] == Label.UNKNOWN or abs(cell["value"] - case.bus_truth[bus, 2]) < 6 * cell["sigma"], bus


def test_late_readings_beyond_the_budget_withhold_the_values_that_they_contradict(
    small_system, small_budget, monkeypatch
):
    monkeypatch.setattr("gridtwin.history.innovations.MAX_OPTIONAL_COST", 0)
    grid, base = small_system.grid, create_case(small_system).estimate()
    bus = np.flatnonzero((base.buses["label"][:, 2] == Label.OBSERVED) & (grid.buses.load_p_mw > 10))[0]
    load_p_mw = grid.buses.load_p_mw + 40 * (np.arange(len(grid.buses)) == bus)
    case = create_case(small_system, true_grid=replace(grid, buses=replace(grid.buses, load_p_mw=load_p_mw)))
    state = create_estimate(case, create_versions(case, base)).compute_state({})
    assert state.buses["label"][bus, 2] == Label.UNKNOWN
    check_state(case, state)


def test_a_status_that_the_base_only_doubts_is_not_rejected_without_a_new_reading(small_system, monkeypatch):
    """An estimate of one frame can blame a status for old scans, which the series of live frames has explained."""
    case = create_case(small_system)
    base, blaming = case.estimate(), case.estimate()
    withhold_rows(base.breakers, slice(1))
    withhold_rows(blaming.breakers, slice(1))
    blaming.breakers["flags"][0] = ValueFlag.CONFLICT
    rejections = np.zeros(1, REJECTION_DTYPE)
    rejections["sensor_index"] = small_system.breakers.sensor_index[0]
    monkeypatch.setattr(
        "gridtwin.history.estimator.estimate_frames", lambda *_: replace(blaming, rejections=rejections)
    )
    state = create_estimate(case, create_versions(case, base)).compute_state({})
    assert state.rejections["sensor_index"].tolist() == []
