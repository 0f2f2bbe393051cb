"""Sigmas cover the errors that redundant sensors share, and keep a measured power distinct from zero."""

from benchmarks.outside.cases import create_field, judge_states, replay_field
from gridtwin.model.generation import OUTPUT_SIGMAS
from tests.estimation.timeline import Timeline, create_ring_system


async def replay_outside_fault(fault, seed):
    field = create_field(fault, seed)
    return judge_states(fault, seed, field, *await replay_field(field))[0]


async def measure_three_sigma_fraction(fault, seeds):
    sums = [(await replay_outside_fault(fault, seed)).sums for seed in seeds]
    return sum(item["three_sigma_count"] for item in sums) / sum(item["published_value_count"] for item in sums)


async def test_99_percent_of_the_values_are_within_three_sigmas():
    assert await measure_three_sigma_fraction("lines_10_percent", (100, 101)) >= 0.99


def test_a_fluctuating_injection_stays_significant():
    timeline = Timeline(create_ring_system())
    timeline.advance(2)
    for change_mw in [20, -20] * 4:
        timeline.change_load(5, change_mw)
        cell = timeline.advance(0.5).buses[timeline.find_bus(5), 2]
        assert abs(cell["value"]) > OUTPUT_SIGMAS * cell["sigma"]
