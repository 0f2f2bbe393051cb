"""Random substations in which one wrong report still decides a published value."""

import pytest

from tests.topology.scenarios import run_scenario


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="T3: no reading checks the wrong report")
@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(3006, id="a stuck open status proves the closing of the other selector"),
    ],
)
def test_one_wrong_report_gives_no_false_value(seed):
    assert not any(scenario.list_violations(case, state) for scenario, case, state in run_scenario(seed))
