"""Open bugs in the estimator's doubts about statuses and sensors. Each is in the README's known issues."""

import numpy as np
import pytest

from gridtwin.model.state import Label
from tests.estimation.test_ended_flows import assert_no_rejections
from tests.estimation.timeline import LOADS, Timeline, create_ring_system


@pytest.mark.xfail(raises=AssertionError, reason="X24: a voltage over 13 s after a load has stopped ends no doubt")
def test_a_late_voltage_scan_ends_the_doubt_after_a_load_stops(monkeypatch):
    monkeypatch.setitem(LOADS, 9, (20, 0))
    omitted = ["p9", "q9", "p10to", "q10to"]
    timeline = Timeline(create_ring_system(scanned_buses=[9], scan_period_s=20, omitted=omitted))
    timeline.advance(3)
    timeline.change_load(9, -20)
    assert (timeline.advance(20).breakers["label"] == Label.OBSERVED).all()


@pytest.mark.xfail(raises=AssertionError, reason="H9: staggered scans after a load step reject correct analog sensors")
def test_staggered_scans_after_a_load_step_reject_no_sensor():
    for seed in range(20):
        timeline = Timeline(create_ring_system(scanned_buses=LOADS), seed)
        timeline.advance(0.5)
        timeline.due_times_s[:] = np.random.default_rng(seed).uniform(0.5, 10, len(timeline.due_times_s))
        timeline.advance(4)
        timeline.change_load(5, 30)
        timeline.advance(10)
        assert_no_rejections(timeline)
