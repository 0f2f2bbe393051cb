"""Open bugs of telemetry. Each is in docs/known-issues.md."""

import pytest

from gridtwin.model.frame import Evidence
from tests.telemetry.support import CLOSED, build_view, create_payload


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="S10: only 32 reported intervals are kept")
def test_gaps_that_are_all_closed_later_void_no_report():
    report = create_payload("gw-a", [("cb-change", -8, CLOSED)], (-9, -8))
    claims = [create_payload("gw-a", claim=((step - 80) / 10, (step - 79) / 10)) for step in range(80)]
    breaker = build_view(report, *claims[1::2], *claims[::2]).get_breaker("cb-change")
    assert breaker["evidence"] == Evidence.FRESH


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="S10: only 4 intervals of future readings are kept")
def test_future_readings_do_not_void_a_good_one_between_them():
    marked = [create_payload("gw-a", [("v", time_s, 9.0)], arrival_s=-2) for time_s in (100, 200, 400, 600, 800)]
    good = create_payload("gw-a", [("v", 150, 1.0)], arrival_s=150)
    assert build_view(*marked, good, as_of_s=150.5).get_quantity("v")["value"] == 1
