"""Without any evidence in the grid, workers repeat their states instead of estimating them."""

import asyncio
from dataclasses import fields, replace

import numpy as np
import pytest

from gridtwin.estimation.area import Area
from gridtwin.estimation.boundary.exchange import create_memory_exchanges
from gridtwin.estimation.estimator import Estimator
from gridtwin.estimation.idleness import IdleStates
from gridtwin.estimation.network.layout import BOTH_CLOSED, TIE_END_DTYPE
from gridtwin.estimation.publication.labels import label_breakers
from gridtwin.model.frame import Evidence
from gridtwin.model.sensors import Position
from gridtwin.model.state import Label, Reason, State, concatenate_states
from tests.estimation.timeline import AS_OF_US, Timeline, create_ring_system

AREA_COUNT = 3


@pytest.fixture(scope="module")
def outage():
    """The system and the samples of 1 s with readings, 30 s without, and 3 s in which the gateways return."""
    timeline = Timeline(create_ring_system(AREA_COUNT))
    timeline.advance(1)
    timeline.silent_gateways = set(timeline.system.sensors.gateway_id.astype(str))
    timeline.advance(30)
    timeline.silent_gateways.remove("g2")
    timeline.advance(1)
    timeline.silent_gateways = set()
    timeline.advance(2)
    return timeline.system, timeline.samples


async def run_attempts(system, samples):
    """Return the state of each sample, with one worker for each area."""
    estimators, area_worker, states = [Estimator(system) for _ in range(AREA_COUNT)], np.arange(AREA_COUNT), []
    for sample in samples:
        as_of_us, frames = AS_OF_US + round(sample.time_s * 1e6), dict(enumerate(sample.frames))
        exchanges = create_memory_exchanges(AREA_COUNT)
        while sum(estimator.advance_deferred_search() for estimator in estimators):
            pass
        for index, estimator in enumerate(estimators):
            estimator.preload_frames(as_of_us, {index: frames[index]})
        calls = [
            item.estimate(as_of_us, frames, area_worker, index, exchanges[index])
            for index, item in enumerate(estimators)
        ]
        parts = await asyncio.wait_for(asyncio.gather(*calls), 60)
        states.append(concatenate_states([part[index] for index, part in enumerate(parts)]))
    return states


async def test_repeated_states_equal_estimated_ones_and_end_with_the_first_reading(outage, monkeypatch):
    system, samples = outage
    loaded_times_us, load_frame = set(), Area.load_frame
    monkeypatch.setattr(Area, "load_frame", lambda *items: loaded_times_us.add(items[2]) or load_frame(*items))
    states = await run_attempts(system, samples)
    assert not any(26e6 < time_us - AS_OF_US < 30e6 for time_us in loaded_times_us)
    monkeypatch.setattr(IdleStates, "is_idle", False)
    for sample, state, expected in zip(samples, states, await run_attempts(system, samples), strict=True):
        for table, expected_table in (
            (getattr(item, column.name) for item in (state, expected)) for column in fields(State)
        ):
            for name in table.dtype.names:
                tolerance = 0.05 if name in ("value", "sigma") and sample.time_s > 31 else 0
                np.testing.assert_allclose(table[name], expected_table[name], rtol=tolerance, atol=tolerance)
    assert (states[-1].buses["label"] != Label.UNKNOWN).all()


@pytest.mark.parametrize(
    "changes", [{"evidence": Evidence.OVERRIDE, "position": Position.OPEN}, {"last_report_time_us": 7}]
)
async def test_a_crew_report_or_a_replayed_status_is_published_without_any_reading(outage, changes):
    system, samples = outage
    *samples, last = (sample for sample in samples if sample.time_s < 28)
    breakers = last.frames[0].breakers.copy()
    for name, value in (changes | {"evidence_age_us": 0}).items():
        breakers[name][0] = value
    last = replace(last, frames=[replace(last.frames[0], breakers=breakers), *last.frames[1:]])
    breaker = (await run_attempts(system, [*samples, last]))[-1].breakers[0]
    assert {name: breaker[name] for name in changes} == changes


def test_a_conclusion_shows_no_breaker_as_closed_in_an_island_without_readings():
    timeline = Timeline(create_ring_system(1))
    timeline.silent_gateways = set(timeline.system.sensors.gateway_id.astype(str))
    timeline.advance(0.2)
    tables = timeline.estimator.get_area(0).tables
    # A search can conclude this from zero injections and line charging alone.
    tables.branches["plausible"] = tables.branches["accepted"] = BOTH_CLOSED
    breakers = np.zeros_like(timeline.samples[-1].state.breakers)
    label_breakers(tables, np.zeros(0, TIE_END_DTYPE), timeline.samples[-1].frames[0].breakers, breakers)
    assert (breakers["label"] == Label.UNKNOWN).all()
    assert (breakers["reason"] == Reason.NO_EVIDENCE).all()
