"""A line with a small flow keeps its known position while its area searches, unless its meters suggest an opening."""

import pytest

from gridtwin.model.state import Label
from tests.estimation.timeline import GENERATORS, Timeline, import_tables

WEAK_LINE_ID = 3


def create_timeline(flow_sigmas):
    """Return a triangle whose weak line carries `flow_sigmas` of its own meters' sigma."""

    def create_system(weak_sigma):
        points = [("voltage_pu", bus, "", 0.002) for bus in (1, 2, 3)]
        points += [(kind, line, "from", 0.4) for line in (1, 2) for kind in ("p_flow_mw", "q_flow_mvar")]
        points += [(kind, WEAK_LINE_ID, "from", weak_sigma) for kind in ("p_flow_mw", "q_flow_mvar")]
        rows = [f"s{index},g1,{','.join(map(str, point))},periodic,," for index, point in enumerate(points)]
        for line in (1, 2, WEAK_LINE_ID):
            rows += [f"cb{line}{side},g1,breaker,{line},{side},,on_change,," for side in ("from", "to")]
        lines = [(1, 2, 0.005, 0.03, 0, 0), (1, 3, 0.005, 0.03, 0, 0), (2, 3, 0.5, 3.0, 0, 0)]
        return import_tables({1: (0, 0), 2: (20, 20), 3: (80, 80)}, GENERATORS[:1], lines, rows, 1)

    timeline = Timeline(create_system(1.0))
    return Timeline(create_system(timeline.truths[0].branches[timeline.find_branch(WEAK_LINE_ID), 0] / flow_sigmas))


@pytest.mark.parametrize("flow_sigmas", [0.5, 2.1, 5])
def test_a_small_flow_that_continues_is_shown_closed(flow_sigmas):
    timeline = create_timeline(flow_sigmas)
    timeline.advance(2)
    timeline.filters["s0"] = lambda value: value + 0.05
    timeline.advance(7)
    labels = [sample.state.breakers["label"][timeline.find_breaker(WEAK_LINE_ID, 0)] for sample in timeline.samples]
    assert labels.count(Label.UNKNOWN) <= len(labels) // 10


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
