"""Open bugs beside late and silent gateways. See journal/late-gateways.md."""

import pytest

from gridtwin.model.state import Label
from tests.estimation.timeline import LOADS, Timeline, create_ring_system


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="N210: a bus without sensors has no gateway to withhold")
def test_bus_without_sensors_is_not_shown_energized_behind_a_withheld_bus(monkeypatch):
    monkeypatch.setitem(LOADS, 9, (0.5, 0.1))  # Below the noise of the flow sensors upstream.
    timeline = Timeline(create_ring_system(omitted=("v9", "p9", "q9", "p10to", "q10to", "cb10to")))
    timeline.advance(2)
    timeline.silent_gateways = {"g7", "g8"}
    timeline.advance(0.5)
    timeline.switch_branch(10, False)
    labels = timeline.advance(3).energized["label"]
    assert [labels[timeline.find_bus(bus_id)] for bus_id in (8, 9)] == [Label.UNKNOWN, Label.UNKNOWN]
