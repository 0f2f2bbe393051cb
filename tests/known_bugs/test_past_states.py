"""Open bugs of past states. Each is in docs/known-issues.md."""

import numpy as np
import pytest

from gridtwin.model.state import Label
from gridtwin.telemetry.layout import STATUS_LOOKBACK_US
from tests.estimation.timeline import create_ring_system, list_points
from tests.history.late_timeline import LateTimeline, convert_time
from tests.history.test_late_readings import end_delays


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="H10: inferred values of a brief step stay wide")
def test_a_brief_step_leaves_every_sigma_narrow():
    timeline = LateTimeline(create_ring_system(omitted=["p5", "q5"]))
    timeline.advance(5)
    timeline.late_sensors = {name for name, (*_, sigma) in list_points().items() if sigma}
    timeline.change_load(5, 60)
    timeline.advance(0.8)
    timeline.change_load(5, -60)
    timeline.advance(1)
    end_delays(timeline)
    assert timeline.compute_past_state(5.7).buses[timeline.find_bus(5), 2]["sigma"] < 2


@pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="S27: a setting that is not repeated has no evidence after 16 s"
)
def test_a_setting_that_is_not_repeated_stays_observed():
    timeline = LateTimeline(create_ring_system())
    timeline.lookback_us = STATUS_LOOKBACK_US
    timeline.advance(18)
    timeline.late_gateways = {"g10"}
    timeline.advance(2)
    end_delays(timeline)
    assert (timeline.compute_past_state(19.5).settings["label"] == Label.OBSERVED).all()


@pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="E19: a rejection that the base lacks has the state's time as `since`"
)
def test_a_late_rejection_has_the_time_at_which_the_error_began():
    timeline = LateTimeline(create_ring_system())
    timeline.advance(5)
    timeline.late_gateways, timeline.filters["p5"] = {"g5"}, lambda value: value + 40
    timeline.advance(4)
    end_delays(timeline)
    (rejection,) = timeline.compute_past_state(8.5).rejections
    assert np.abs(rejection["since_us"] - convert_time(5)) < 1_500_000
