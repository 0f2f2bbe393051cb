"""Open bugs of the estimate after a gateway's return. Each is in the README's known issues."""

from types import SimpleNamespace

import numpy as np
import pytest

from gridtwin.estimation.parameters import RETRY_INTERVAL_US
from gridtwin.estimation.publication import relaxation
from gridtwin.model.sensors import MAX_READING_AGE_US


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="Z40: a relaxation in advance counts as no change")
def test_branches_that_are_relaxed_for_a_returning_gateway_are_retried_within_a_second(monkeypatch):
    monkeypatch.setattr(relaxation, "relax_unmeasured_branches", lambda *_: True)
    monkeypatch.setattr(relaxation.Relaxation, "_has_gained_evidence", lambda *_: False)
    state, start_us = relaxation.Relaxation(SimpleNamespace(branches=np.ones(1, [("is_relaxed", "?")])), 1), 10**9
    for time_us, age_us in ((start_us, MAX_READING_AGE_US + 1), (start_us + 100_000, 0)):
        state.restore_branches(time_us, None, True)
        state.relax_returning_gateways(time_us, np.array([age_us]))
    assert state.restore_branches(start_us + RETRY_INTERVAL_US, None, True)
