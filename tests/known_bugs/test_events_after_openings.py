"""Open bugs of events that follow an opening. Each is in docs/known-issues.md."""

import pytest

from gridtwin.model.state import Label
from tests.estimation.test_reported_outages import create_deadband_timeline
from tests.estimation.timeline import END_BUSES, LOADS


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="X58: a load transfer is taken for a hidden opening")
def test_load_transfer_before_its_status_scan_leaves_the_closed_branch_observed():
    end_buses, loads = [*END_BUSES.values(), (5, 11), (11, 12), (12, 10)], LOADS | {11: (12, 3), 12: (22, 6)}
    timeline = create_deadband_timeline(end_buses, loads, {}, (4, 8, 10, 12), "periodic,1")
    timeline.switch_branch(13, False)
    assert timeline.advance(15).breakers["label"][timeline.find_breaker(14, 0)] == Label.OBSERVED
