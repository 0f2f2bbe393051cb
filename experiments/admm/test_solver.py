"""The pairwise consensus solver, against the merge tree and against truth."""

import numpy as np
import pytest

from experiments.admm import solver as admm
from gridtwin.estimation.estimator import Estimator
from gridtwin.estimation.local import estimate_frames
from gridtwin.model.state import Label, Reason
from tests.estimation.support import (
    assert_power_balances,
    create_case,
    create_system,
    estimate_distributed,
    flatten_state,
    get_coverage,
    get_errors,
    get_sigma_floor,
)

AREA_COUNT = 12


@pytest.fixture(scope="module")
def system():
    return create_system(1200, AREA_COUNT)


def assert_matches_merge_tree(case, state, expected=None):
    """Published values equal the exact solver's, are determined by its analysis too, and have no smaller sigmas."""
    expected = expected or case.estimate()
    is_published = flatten_state(state, "label") != Label.UNKNOWN
    sigma, floor = flatten_state(expected, "sigma"), get_sigma_floor(expected)
    difference = np.abs(flatten_state(state, "value") - flatten_state(expected, "value")) / np.maximum(sigma, floor)
    assert difference[is_published].max() < 0.1
    assert (np.maximum(flatten_state(state, "sigma"), floor) >= 0.98 * sigma)[is_published].all()
    assert get_coverage(state) > 0.85 * get_coverage(expected)
    assert_power_balances(case.system, state)


def assert_matches_truth(case, state):
    assert get_coverage(state) > 0.99
    assert np.mean(get_errors(case, state) < 3) > 0.99
    assert_power_balances(case.system, state)


@pytest.mark.parametrize("has_angles", [True, False])
def test_flat_start_matches_the_merge_tree(has_angles):
    case = create_case(create_system(1200, AREA_COUNT, has_angles=has_angles))
    assert_matches_merge_tree(case, case.estimate(Estimator(case.system, admm.AdmmSolver)))


def test_single_area_needs_no_consensus():
    case = create_case(create_system("case14", 1))
    assert_matches_merge_tree(case, case.estimate(Estimator(case.system, admm.AdmmSolver)))


async def test_workers_agree_after_their_areas_move(system):
    estimators = [Estimator(system, admm.AdmmSolver) for _ in range(3)]
    for seed in range(3):
        # The two ends of a link then have warm starts from different attempts, or none.
        case, area_worker = create_case(system, seed, time_s=10 * seed), np.arange(AREA_COUNT, dtype=np.int32) % 3
        state = await estimate_distributed(case, np.random.default_rng(seed).permutation(area_worker), estimators)
        assert_matches_truth(case, state)
        if seed == 0:  # A live estimate depends on its start, so only equal starts are comparable to 0.1 sigma.
            assert_matches_merge_tree(case, state, await estimate_distributed(case, area_worker))


def test_area_without_a_frame_is_unknown_and_the_rest_agree(system):
    case = create_case(system)
    frames = [None if area == 5 else frame for area, frame in enumerate(case.get_frames())]
    state = estimate_frames(system, frames, case.as_of_us, Estimator(system, admm.AdmmSolver))
    assert (state.buses["label"][slice(*system.partition.bus_start[5:7])] == Label.UNKNOWN).all()
    assert_matches_merge_tree(case, state, estimate_frames(system, frames, case.as_of_us))


def test_values_that_readings_do_not_determine_are_unknown(system):
    case = create_case(system)
    case.is_present &= np.random.default_rng(1).random(len(system.grid.buses))[case.home_bus] > 0.5
    state = case.estimate(Estimator(system, admm.AdmmSolver))
    assert get_coverage(state) < 0.99
    assert_matches_merge_tree(case, state)


async def test_values_are_unknown_without_agreement_and_return_with_it(system, monkeypatch):
    case, estimators = create_case(system), [Estimator(system, admm.AdmmSolver) for _ in range(2)]
    area_worker = (np.arange(AREA_COUNT) >= 6).astype(np.int32)
    with monkeypatch.context() as patch:
        patch.setattr(admm, "MAX_ITERATION_COUNT", admm.CHECK_INTERVAL)
        state = await estimate_distributed(case, area_worker, estimators)
    assert np.isnan(flatten_state(state, "value")).all()
    assert (state.buses["reason"] == Reason.NOT_CONVERGED).all()
    state = await estimate_distributed(case, area_worker, estimators)
    assert_matches_truth(case, state)
