"""A search that is late costs coverage, and never gives a wrong answer."""

import numpy as np
import pytest

from benchmarks.replay import workers
from benchmarks.replay.instances import replay_instance
from benchmarks.replay.pipeline import START_US, PipelineOptions
from gridtwin.simulator.instances import NETWORKS, InstanceSpace, create_instance
from tests.estimation.support import get_coverage
from tests.support.instances import replay_seed


@pytest.mark.parametrize(
    ("seed", "search_budget"),
    [
        pytest.param(1200015, 0, id="error_far_from_the_residual"),
        pytest.param(1200038, 0, id="pocket_hides_the_residual"),
        pytest.param(1200007, 0, id="frozen_gateway"),
        pytest.param(1200026, 0, id="conflict_across_a_border"),
        pytest.param(1310101, 0, id="wrong_model_at_the_start"),
        pytest.param(1310210, 0.05, id="wrong_breaker"),
        pytest.param(1310060, 0.05, id="wrong_energization"),
    ],
)
async def test_an_instance_without_time_for_searches_has_no_wrong_answer(seed, search_budget):
    result = await replay_seed(seed, search_budget)
    assert set(result.list_failures()) <= {"coverage"}, result.examples


async def test_the_coverage_returns_within_two_seconds_of_the_time_for_searches(monkeypatch):
    instance = create_instance(1310101, START_US, InstanceSpace(networks=NETWORKS["held_out"]))
    return_us, steps_per_ms, versions = (
        instance.simulation.measurement_start_us + 6_000_000,
        workers.IDLE_STEPS_PER_MS,
        [],
    )

    def record_version(_pipeline, sample, _frames):
        versions.append((sample.as_of_us - return_us, get_coverage(sample.state)))
        monkeypatch.setattr(workers, "IDLE_STEPS_PER_MS", steps_per_ms * (sample.as_of_us >= return_us))

    monkeypatch.setattr(workers, "IDLE_STEPS_PER_MS", 0)
    await replay_instance(instance, PipelineOptions(100.0, keeps_entries=True), record_version)
    times_us, coverages = np.array(versions).T
    assert coverages[times_us < 0][-1] == 0
    assert coverages[times_us > 2_000_000].min() > 0.95
