"""Open bugs of the estimator under field faults. Each is in docs/known-issues.md."""

import pytest

from benchmarks.outside.cases import create_field, judge_states, replay_field
from tests.estimation.sensor_plans import create_plan_case
from tests.estimation.support import get_coverage
from tests.estimation.test_sigma_coverage import measure_three_sigma_fraction
from tests.support.instances import replay_seed


def mark_open_bug(reason):
    return pytest.mark.xfail(raises=AssertionError, strict=True, reason=reason)


@mark_open_bug("E11: values that the readings determine are withheld")
async def test_a_random_instance_keeps_the_coverage():
    result = await replay_seed(200023)
    assert "coverage" not in result.list_failures(), result.examples


@mark_open_bug("E7, E4: a model error that fits as other faults gives false values, live and in past states")
@pytest.mark.parametrize(("fault", "seed"), [("busbar_split", 306), ("capacitor_bypass", 12)])
async def test_a_wrong_model_gives_no_false_value(fault, seed):
    field = create_field(fault, seed)
    result, _ = judge_states(fault, seed, field, *await replay_field(field))
    assert set(result.list_failures()) <= {"coverage"}, result.examples


@mark_open_bug("E12: one relaxed branch makes all flows depend on losses, so that they are withheld")
def test_injections_and_one_voltage_determine_the_state():
    assert get_coverage(create_plan_case("case300", "source", 1, 1).estimate()) > 0.95


@mark_open_bug("E16: bursts of noise withhold values that the other readings determine")
async def test_bursts_of_noise_keep_the_coverage():
    result = await replay_seed(310022, faults=["noise_bursts"], fault_counts=[1])
    assert "coverage" not in result.list_failures()


@mark_open_bug("E21: sigmas do not cover an oscillating load")
@pytest.mark.parametrize("seeds", [(100, 101), (103,)], ids=str)
async def test_99_percent_of_the_values_are_within_three_sigmas(seeds):
    assert await measure_three_sigma_fraction("oscillating_load", seeds) >= 0.99
