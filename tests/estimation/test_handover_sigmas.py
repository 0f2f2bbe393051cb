"""A doubt about the model outlasts the conclusion that raised it. See journal/switch-statuses.md."""

import numpy as np
import pytest

from gridtwin.estimation.explanations.explainer import Explainer
from tests.estimation.timeline import Timeline, create_chain_system


def create_timeline(area_count):
    """The model has no load at bus 2. The flows around it show one by 7 sigma, which withholds nothing at once."""
    points = [("voltage_pu", bus, "", 0.002) for bus in (1, 2, 3)]
    for branch, side in ((1, "from"), (2, "to")):
        points += [("p_flow_mw", branch, side, 0.7), ("q_flow_mvar", branch, side, 0.7)]
    timeline = Timeline(create_chain_system([(0, 0), (0, 0), (60, 15)], (0.005, 0.03, 0), points, area_count))
    timeline.change_load(2, 7)
    timeline.advance(6)
    assert timeline.list_errors(timeline.time_s, timeline.samples[-1].state) == []
    return timeline


@pytest.mark.parametrize("area_count", [1, 2])
def test_load_that_the_model_lacks_is_covered_until_the_next_worker_has_searched(monkeypatch, area_count):
    timeline = create_timeline(area_count)
    timeline.move_areas()
    with monkeypatch.context() as patch:
        patch.setattr(Explainer, "advance_deferred_search", lambda *_: False)
        timeline.advance(1.5)
    timeline.advance(2)
    assert [timeline.list_errors(sample.time_s, sample.state) for sample in timeline.samples[60:]] == [[]] * 35


def test_sigmas_of_a_handover_end_with_the_doubt():
    timeline = create_timeline(1)
    timeline.move_areas()
    timeline.change_load(2, -7)
    np.testing.assert_array_equal(timeline.advance(4).buses[timeline.find_bus(2), 2:]["sigma"], 0)
