"""A past estimate depends on its frames alone."""

from dataclasses import replace

import numpy as np
import pytest

from gridtwin.errors import InvalidInputError
from gridtwin.history.states import PastEstimator
from gridtwin.model.sensors import SensorKind
from gridtwin.model.state import concatenate_states
from gridtwin.versions.codec import decode_keyframe, decode_state
from tests.estimation.support import create_case


def estimate_case(estimator, case):
    return estimator.estimate_state(dict(enumerate(case.get_frames())), case.as_of_us)


def test_an_earlier_query_and_a_failed_one_leave_no_trace(small_system):
    estimator, case = PastEstimator(small_system), create_case(small_system)
    first = estimate_case(estimator, case)
    other = create_case(small_system, seed=1, time_s=1.0)
    other.value[other.find_sensors([SensorKind.P_FLOW_MW], [3, 40])] += 200.0
    assert estimate_case(estimator, other) != first
    frames = dict(enumerate(case.get_frames()))
    frames[3] = replace(frames[3], quantities=frames[3].quantities[1:])
    with pytest.raises(InvalidInputError, match="area=3"):
        estimator.estimate_state(frames, case.as_of_us)
    assert estimate_case(estimator, case) == first

    pairs = zip(first.keyframes, first.deltas, strict=True)
    state = concatenate_states([decode_state(decode_keyframe(keyframe), delta) for keyframe, delta in pairs])
    np.testing.assert_allclose(state.branches["value"], case.estimate().branches["value"], atol=0.02)
