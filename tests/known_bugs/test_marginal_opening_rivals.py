"""An open bug of E29. See journal/pegase-wrong-answers.md."""

import pytest

from tests.estimation.test_marginal_openings import WEAK_LINE_ID, create_timeline


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="E29: an opening within the margin is no rival")
@pytest.mark.parametrize("flow_sigmas", [2.1, 2.7])
def test_a_small_flow_that_stops_behind_stuck_statuses_is_not_shown_closed(flow_sigmas):
    """The wrong voltage `s0` keeps the area searching. The weak line's meters have almost no noise."""
    timeline = create_timeline(flow_sigmas)
    timeline.advance(2)
    timeline.freeze_sensors("cb3from", "cb3to")
    timeline.switch_branch(WEAK_LINE_ID, False)
    timeline.filters |= {"s0": lambda value: value + 0.05} | dict.fromkeys(["s7", "s8"], lambda value: value / 100)
    timeline.advance(7)
    assert timeline.list_lasting_errors(5.0) == []
