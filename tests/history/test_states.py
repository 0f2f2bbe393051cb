"""The queue of new past states is bounded."""

import asyncio
import contextlib
from types import SimpleNamespace

import numpy as np
import pytest

from gridtwin.errors import UnavailableError
from gridtwin.history.messages import Element, GetSeries
from gridtwin.history.past_reports import PastReports
from gridtwin.history.series import SeriesReader
from gridtwin.history.states import MAX_OPEN_STATE_COUNT, MAX_OPEN_STATES_PER_OWNER, PastStates
from gridtwin.runtime.rate_limits import RateLimit, RateLimitedError
from tests.estimation.support import create_case


class EmptyReader:
    def __init__(self, system):
        self.system = system

    async def load_model(self, manifest, time_us):
        return self.system

    async def find_version_as_of(self, time_us, head):
        return None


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

    states = PastStates(
        small_system,
        EmptyReader(small_system),
        answers,
        SimpleNamespace(fetch_frames=fetch_frames),
        PastReports(None, None),
    )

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
    states = PastStates(small_system, None, StoredAnswers(), None, None)
    with pytest.raises(UnavailableError, match="was queued for"):
        await states.read_encoded_areas("person", SimpleNamespace(version=1, as_of_us=10**6), 1, [0])


async def test_one_person_stores_a_limited_number_of_new_states(small_system, monkeypatch):
    monkeypatch.setattr("gridtwin.history.states.NEW_STATES", RateLimit("new_past_states", 1e-9, 2))
    case, answers = create_case(small_system), StoredAnswers()

    async def fetch_frames(model_hash, manifest, time_us, areas):
        return dict(enumerate(case.get_frames())), None

    states = PastStates(
        small_system,
        EmptyReader(small_system),
        answers,
        SimpleNamespace(fetch_frames=fetch_frames),
        PastReports(None, None),
    )

    def read_state(owner, time_us):
        return states.read_encoded_areas(owner, SimpleNamespace(version=1, as_of_us=10**6, model_hash=""), time_us, [0])

    for time_us in (1, 2, 1):
        await read_state("eve", time_us)
    with pytest.raises(UnavailableError, match="new_past_states"):
        await read_state("eve", 3)
    assert await read_state("ada", 3) == await read_state("eve", 3)
    assert len(answers) == 3


async def test_retries_during_a_shard_outage_do_not_use_the_quota_of_new_states(small_system, monkeypatch):
    monkeypatch.setattr("gridtwin.history.states.NEW_STATES", RateLimit("new_past_states", 1e-9, 3))
    case, answers, is_shard_down = create_case(small_system), StoredAnswers(), True

    async def fetch_frames(model_hash, manifest, time_us, areas):
        if is_shard_down:
            raise UnavailableError("shard=0 cannot be read")
        return dict(enumerate(case.get_frames())), None

    states = PastStates(
        small_system,
        EmptyReader(small_system),
        answers,
        SimpleNamespace(fetch_frames=fetch_frames),
        PastReports(None, None),
    )
    manifest = SimpleNamespace(version=1, as_of_us=10**6, model_hash="")
    for _ in range(10):
        with contextlib.suppress(UnavailableError):
            await states.read_encoded_areas("person", manifest, 1, [0])
    is_shard_down = False
    for time_us in (1, 2, 3, 4):
        with contextlib.suppress(UnavailableError):
            await states.read_encoded_areas("person", manifest, time_us, [0])
    assert len(answers) == 3


async def test_a_series_beyond_the_quota_uses_none_and_stored_points_are_free(small_system, monkeypatch):
    monkeypatch.setattr("gridtwin.history.states.NEW_STATES", RateLimit("new_past_states", 1e-9, 3))
    case, answers, reader = create_case(small_system), StoredAnswers(), EmptyReader(small_system)

    async def fetch_frames(model_hash, manifest, time_us, areas):
        return dict(enumerate(case.get_frames())), None

    states = PastStates(
        small_system, reader, answers, SimpleNamespace(fetch_frames=fetch_frames), PastReports(None, None)
    )

    def read_series(point_count):
        query = GetSeries("person", 1, 13, 1, Element("bus", 0), "voltage_pu", point_count, True)
        manifest = SimpleNamespace(version=1, as_of_us=10**6, model_hash="")
        return SeriesReader(reader, reader, states).read_series(query, manifest)

    with pytest.raises(RateLimitedError):
        await read_series(4)
    assert not answers
    assert await read_series(3) == await read_series(3)
