"""Open bugs of the field gateway. Each is in docs/known-issues.md."""

import pytest

from tests.connectors.harness import CLOSED
from tests.connectors.test_rules import BREAKER, POWER, Station


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="D1: it sends the same frames as a quiet station")
@pytest.mark.parametrize("rows", [["cb,g,1", "p,g,2"], ["cb,g,1", "p,g,2", "q,other,3"]])
def test_a_station_that_was_dead_before_the_start_is_voided_within_5_s(rows):
    station = Station(rows)
    for _ in range(3):
        station.send_snapshot({BREAKER: CLOSED, POWER: 50})
        station.wait(2)
    assert station.get_value("cb") is None
