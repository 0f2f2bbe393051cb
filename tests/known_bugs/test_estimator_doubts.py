"""Open bugs in the estimator's doubts about statuses. Each is in docs/known-issues.md."""

import pytest

from tests.estimation.test_ended_flows import (
    LOOP,
    assert_stopped_load_leaves_no_doubt,
    create_loop_timeline,
)


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="X32: no area sees a whole idle loop through three areas")
def test_a_load_that_stops_in_a_loop_through_three_areas_leaves_no_doubt():
    assert_stopped_load_leaves_no_doubt(create_loop_timeline(LOOP, 4))
