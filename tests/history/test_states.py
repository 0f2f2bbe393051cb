"""A past estimate depends on its frames alone, and the queue in front of it is bounded."""

import asyncio
import copy
from dataclasses import replace
from types import SimpleNamespace

import numpy as np
import pytest

from gridtwin.errors import InvalidInputError, NotFoundError, UnavailableError
from gridtwin.estimation.estimator import Estimator
from gridtwin.estimation.local import estimate_frames
from gridtwin.history.lag_variance import add_lag_variances
from gridtwin.history.states import MAX_OPEN_STATE_COUNT, MAX_OPEN_STATES_PER_OWNER, PastEstimator, PastStates
from gridtwin.model.sensors import SensorKind
from gridtwin.model.state import concatenate_states
from gridtwin.runtime.rate_limits import RateLimit
from gridtwin.versions.codec import decode_keyframe, decode_state
from tests.estimation.support import create_case


def estimate_case(estimator, case):
    return estimator.estimate_state(dict(enumerate(case.get_frames())), case.as_of_us)


def decode_answer(answer):
    pairs = zip(answer.keyframes, answer.deltas, strict=True)
    return concatenate_states([decode_state(decode_keyframe(keyframe), delta) for keyframe, delta in pairs])


def test_an_earlier_query_and_a_failed_one_leave_no_trace(small_system):
    estimator, case = PastEstimator(small_system), create_case(small_system)
    first = estimate_case(estimator, case)
    other = create_case(small_system, seed=1, time_s=1.0)
    other.value[other.find_sensors([SensorKind.P_FLOW_MW], [3, 40])] += 200.0
    assert estimate_case(estimator, other) != first
    frames = dict(enumerate(case.get_frames()))
    frames[3] = replace(frames[3], quantities=frames[3].quantities[1:])
    with pytest.raises(InvalidInputError, match="area=3"):
        estimator.estimate_state(frames, case.as_of_us)
    assert estimate_case(estimator, case) == first

    state = decode_answer(first)
    expected = estimate_frames(small_system, case.get_frames(), case.as_of_us, Estimator(small_system, is_exact=False))
    np.testing.assert_allclose(state.branches["value"], expected.branches["value"], atol=0.02)
    exact = case.estimate().branches
    assert (np.abs(state.branches["value"] - exact["value"]) <= state.branches["sigma"] + 0.02).all()
    assert np.array_equal(state.branches["label"], exact["label"])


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


def test_lag_variances_come_from_the_first_version_that_knew_the_grid(small_system):
    estimator, case = PastEstimator(small_system), create_case(small_system)
    frames = dict(enumerate(case.get_frames()))
    plain = estimator.estimate_state(frames, case.as_of_us)

    def create_version(sigma_factor):
        state = decode_answer(plain)
        state.buses["sigma"] *= sigma_factor
        return state

    revised = estimator.estimate_state(frames, case.as_of_us, [create_version(np.nan), create_version(4.0)])
    control = estimator.estimate_state(frames, case.as_of_us, [create_version(1.0)])
    before, after = (decode_answer(answer).buses for answer in (control, revised))
    np.testing.assert_array_equal(after["value"], before["value"])
    assert np.median(after["sigma"][:, 0] / before["sigma"][:, 0]) == pytest.approx(4.0, rel=0.1)


class EmptyReader:
    async def find_version_near(self, time_us, tolerance_us, head):
        return None

    def __init__(self, system):
        self.system = system

    async def load_model(self, manifest, time_us):
        return self.system

    async def find_version_at(self, time_us):
        raise NotFoundError("no version was published")


class StoredAnswers(dict):
    async def get_answer(self, key):
        return self.get(key)

    async def put_answer(self, key, answer):
        return self.setdefault(key, answer)


async def test_the_queue_refuses_beyond_its_limits_and_a_failed_scan_stores_nothing(small_system, monkeypatch):
    monkeypatch.setattr("gridtwin.history.states.MAX_QUEUE_WAIT_S", np.inf)
    case, answers, is_released, scanned_times_us = create_case(small_system), StoredAnswers(), asyncio.Event(), []

    async def fetch_frames(model_hash, manifest, time_us, areas):
        scanned_times_us.append(time_us)
        await is_released.wait()
        if time_us == 1:
            raise UnavailableError("shard=0 cannot be read")
        return dict(enumerate(case.get_frames())), None

    states = PastStates(small_system, EmptyReader(small_system), answers, SimpleNamespace(fetch_frames=fetch_frames))

    def read_state(owner, time_us):
        return states.read_encoded_areas(owner, SimpleNamespace(version=1, as_of_us=10**6, model_hash=""), time_us, [0])

    owners = [f"person-{number // MAX_OPEN_STATES_PER_OWNER}" for number in range(MAX_OPEN_STATE_COUNT)]
    tasks = []
    for time_us, owner in enumerate(owners, 1):
        tasks.append(asyncio.create_task(read_state(owner, time_us)))
        await asyncio.sleep(0)
        if time_us == MAX_OPEN_STATES_PER_OWNER:
            with pytest.raises(UnavailableError, match="person-0 has 8 past states queued"):
                await read_state(owner, 100)
    with pytest.raises(UnavailableError, match="16 past states are queued"):
        await read_state("another", 100)
    repeated = asyncio.create_task(read_state("another", 2))
    is_released.set()
    failure, *results = await asyncio.gather(*tasks, return_exceptions=True)
    assert isinstance(failure, UnavailableError)
    assert await repeated == results[0] == await read_state("another", 2)
    assert sorted(scanned_times_us) == list(range(1, MAX_OPEN_STATE_COUNT + 1))
    assert (len(answers), states.open_count) == (MAX_OPEN_STATE_COUNT - 1, 0)


async def test_a_state_that_waited_too_long_is_refused_without_a_scan(small_system, monkeypatch):
    monkeypatch.setattr("gridtwin.history.states.MAX_QUEUE_WAIT_S", -1.0)
    states = PastStates(small_system, None, StoredAnswers(), None)
    with pytest.raises(UnavailableError, match="was queued for"):
        await states.read_encoded_areas("person", SimpleNamespace(version=1, as_of_us=10**6), 1, [0])


async def test_one_person_stores_a_limited_number_of_new_states(small_system, monkeypatch):
    monkeypatch.setattr("gridtwin.history.states.NEW_STATES", RateLimit("new_past_states", 1e-9, 2))
    case, answers = create_case(small_system), StoredAnswers()

    async def fetch_frames(model_hash, manifest, time_us, areas):
        return dict(enumerate(case.get_frames())), None

    states = PastStates(small_system, EmptyReader(small_system), answers, SimpleNamespace(fetch_frames=fetch_frames))

    def read_state(owner, time_us):
        return states.read_encoded_areas(owner, SimpleNamespace(version=1, as_of_us=10**6, model_hash=""), time_us, [0])

    for time_us in (1, 2, 1):
        await read_state("eve", time_us)
    with pytest.raises(UnavailableError, match="new_past_states"):
        await read_state("eve", 3)
    assert await read_state("ada", 3) == await read_state("eve", 3)
    assert len(answers) == 3


def test_a_wrong_published_version_supplies_only_the_start(small_system):
    estimator, case = PastEstimator(small_system), create_case(small_system)
    frames, published = dict(enumerate(case.get_frames())), create_case(small_system, open_ends=[(3, 0)]).estimate()
    published.branches["value"][::7] += 50.0
    published.buses["value"][::5, 1] += 20.0
    flat, started = (
        decode_answer(estimator.estimate_state(frames, case.as_of_us, items)) for items in ([], [published])
    )
    assert np.array_equal(started.branches["label"], flat.branches["label"])
    assert (np.abs(started.branches["value"] - flat.branches["value"]) <= flat.branches["sigma"] + 0.02).all()


def test_an_area_whose_search_exceeds_the_budget_is_unknown(small_system, monkeypatch):
    case = create_case(small_system)
    case.value[case.find_sensors([SensorKind.P_FLOW_MW], [3])] += 200.0
    assert np.isfinite(decode_answer(estimate_case(PastEstimator(small_system), case)).buses["value"][:, 0]).all()
    monkeypatch.setattr("gridtwin.history.states.SOLVE_COUNT", 1)
    flows = decode_answer(estimate_case(PastEstimator(small_system), case)).branches[:, 0]
    assert flows["label"][3] == 0
    assert flows["label"].any()
    assert not (np.abs(flows["value"] - case.branch_truth[:, 0]) > 6 * flows["sigma"] + 0.01).any()
