"""Correct telemetry that still leaves a false value."""

import pytest

from tests.estimation.test_switching_sequences import list_false_values, run_rapid_sequence


@pytest.mark.xfail(
    raises=AssertionError, reason="X17: an operation that no status scan has shown looks like a load step"
)
@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(10072, id="a trip and reclose between two status scans"),
    ],
)
def test_operation_between_status_scans_leaves_no_false_value(seed):
    timeline, changes = run_rapid_sequence(seed, status_period_s=2)
    assert list_false_values(timeline) == [], changes
