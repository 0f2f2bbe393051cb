"""Unmetered branches regain their equations soon after their gateway has started or returned."""

import numpy as np
import pytest

from gridtwin.estimation.estimator import Estimator
from gridtwin.estimation.parameters import RETRY_INTERVAL_US
from gridtwin.estimation.publication import relaxation
from gridtwin.model.sensors import MAX_READING_AGE_US
from gridtwin.model.state import Label
from tests.estimation.timeline import SPUR_ID, Timeline, create_ring_system, list_flow_sensors


@pytest.mark.usefixtures("interpreted_stages")
def test_branches_that_are_relaxed_for_a_returning_gateway_are_retried_within_a_second(monkeypatch):
    monkeypatch.setattr(relaxation, "relax_unmeasured_branches", lambda *_: True)
    monkeypatch.setattr(relaxation, "_has_gained_evidence", lambda *_: False)
    state, start_us = relaxation.Relaxation(Estimator(create_ring_system(1)).get_area(0).tables, 1), 10**9
    for time_us, age_us in ((start_us, MAX_READING_AGE_US + 1), (start_us + 100_000, 0)):
        relaxation.restore_branches(state, time_us, None, True)
        relaxation.relax_returning_gateways(state, time_us, np.array([age_us], np.int32))
    assert relaxation.restore_branches(state, start_us + RETRY_INTERVAL_US, None, True)


@pytest.mark.parametrize("area_count", [1, 3])
def test_the_angle_behind_an_unmetered_branch_is_known_soon_after_its_gateway_starts(area_count):
    timeline = Timeline(create_ring_system(area_count, omitted=list_flow_sensors(SPUR_ID)))
    timeline.silent_gateways = {"g6"}
    timeline.advance(3.2)
    timeline.silent_gateways = set()
    # The far end determines these flows, so their delayed readings trigger no retry.
    timeline.due_times_s[np.isin(timeline.sensor_ids, ["p5to", "q5to"])] = timeline.time_s + 0.4
    assert (timeline.advance(1.5).buses["label"] != Label.UNKNOWN).all()
    assert timeline.list_lasting_errors(0.0) == []
