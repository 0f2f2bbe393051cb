"""Open bugs in the estimator's doubts about statuses and sensors. Each is in docs/known-issues.md."""

import numpy as np
import pytest

from tests.estimation.test_ended_flows import (
    LOOP,
    assert_no_rejections,
    assert_stopped_load_leaves_no_doubt,
    create_loop_timeline,
)
from tests.estimation.timeline import LOADS, Timeline, create_ring_system


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="X32: no area sees a whole idle loop through three areas")
def test_a_load_that_stops_in_a_loop_through_three_areas_leaves_no_doubt():
    assert_stopped_load_leaves_no_doubt(create_loop_timeline(LOOP, 4))


@pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="H9: staggered scans after a load step reject correct analog sensors"
)
def test_staggered_scans_after_a_load_step_reject_no_sensor():
    for seed in range(20):
        timeline = Timeline(create_ring_system(scanned_buses=LOADS), seed)
        timeline.advance(0.5)
        timeline.due_times_s[:] = np.random.default_rng(seed).uniform(0.5, 10, len(timeline.due_times_s))
        timeline.advance(4)
        timeline.change_load(5, 30)
        timeline.advance(10)
        assert_no_rejections(timeline)
