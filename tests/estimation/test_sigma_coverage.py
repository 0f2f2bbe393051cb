"""Sigmas cover the errors that redundant sensors share: of all impedances, and of reports in transit."""

import pytest

from benchmarks.outside.cases import create_field, judge_states, replay_field
from tests.estimation.timeline import Timeline, create_ring_system


async def replay_outside_fault(fault, seed):
    field = create_field(fault, seed)
    return judge_states(fault, seed, field, *await replay_field(field))[0]


async def measure_three_sigma_fraction(fault, seeds):
    sums = [(await replay_outside_fault(fault, seed)).sums for seed in seeds]
    return sum(item["three_sigma_count"] for item in sums) / sum(item["published_value_count"] for item in sums)


@pytest.mark.parametrize("fault", ["lines_10_percent", "oscillating_load"])
async def test_99_percent_of_the_values_are_within_three_sigmas(fault):
    assert await measure_three_sigma_fraction(fault, (100, 101)) >= 0.99


def test_a_sigma_covers_recurring_steps_only_while_they_recur():
    timeline, sigmas_mw = Timeline(create_ring_system()), []
    bus = timeline.find_bus(5)
    timeline.advance(2)
    for change_mw in [20, -20] * 4:
        timeline.change_load(5, change_mw)
        sigmas_mw.append(timeline.advance(0.5).buses["sigma"][bus, 2])
    assert max(sigmas_mw[:4]) < 2
    assert sigmas_mw[-1] > 20 / 3
    assert timeline.advance(1).buses["sigma"][bus, 2] < 2
