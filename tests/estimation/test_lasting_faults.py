"""A sensor's fault outlasts the step with which it began, and the search that found it."""

import numpy as np
import pytest

from gridtwin.model.state import Label
from tests.estimation.timeline import (
    GENERATORS,
    Timeline,
    create_chain_system,
    create_ring_system,
    import_tables,
    list_flow_sensors,
)
from tests.support.instances import replay_seed

LINE = (0.008, 0.045, 0)


def create_critical_timeline():
    """Only `s1` shows the load of bus 2."""
    points = [("voltage_pu", 1, "", 0.002), ("p_injection_mw", 2, "", 0.4), ("q_injection_mvar", 2, "", 0.4)]
    timeline = Timeline(create_chain_system([(0, 0), (40, 8)], LINE, points, scan_period_s=0.5))
    timeline.advance(2)
    return timeline


def test_the_sigmas_cover_the_step_of_an_unchecked_sensor_at_any_age():
    timeline = create_critical_timeline()
    timeline.filters["s1"] = lambda value: 2 * value
    timeline.advance(15)
    timeline.filters["s2"] = lambda value: value + 3  # It starts another search.
    timeline.advance(3)
    assert timeline.list_lasting_errors() == []


@pytest.mark.parametrize("delay_s", [0.1, 1, 15])
def test_the_sigmas_cover_the_step_of_an_unchecked_sensor_after_failovers(delay_s):
    timeline = create_critical_timeline()
    timeline.filters["s1"] = lambda value: 2 * value
    timeline.advance(delay_s)
    for duration_s in (0.1, 2, 3):
        timeline.move_areas()
        timeline.advance(duration_s)
    assert timeline.list_lasting_errors() == []


def test_a_step_stays_unconfirmed_until_its_search_has_ended(monkeypatch):
    timeline = create_critical_timeline()
    monkeypatch.setattr(timeline.estimator, "advance_deferred_search", lambda: False)
    timeline.filters["s1"] = lambda value: 2 * value
    timeline.advance(3)
    assert timeline.list_lasting_errors() == []


def test_two_reversed_readings_do_not_confirm_each_other_against_a_correct_one():
    points = [("voltage_pu", 1, "", 0.002), ("p_flow_mw", 1, "from", 0.4), ("p_flow_mw", 2, "from", 0.4)]
    points += [("p_flow_mw", 2, "to", 0.4), ("q_flow_mvar", 1, "from", 0.4)]
    rows = [f"s{index},g{point[1]},{','.join(map(str, point))},periodic,," for index, point in enumerate(points)]
    lines = [(1, 2, 0.0005, 0.01, 0, 0), (2, 3, 0.0005, 0.01, 0, 0)]
    timeline = Timeline(import_tables({1: (0, 0), 2: (0, 0), 3: (77, 0)}, GENERATORS[:1], lines, rows, 1))
    timeline.advance(2)
    timeline.filters |= dict.fromkeys(["s1", "s3"], np.negative)
    timeline.advance(20)
    assert timeline.list_lasting_errors() == []


@pytest.mark.parametrize("area_count", [1, 3])
def test_the_isolated_step_of_one_sensor_disputes_no_gateway(area_count):
    timeline = Timeline(create_ring_system(area_count, omitted=list_flow_sensors(5, 6, 11)))
    timeline.advance(4)
    timeline.filters["p10"] = lambda value: value / 2
    state = timeline.advance(5)
    assert (state.breakers["label"] == Label.OBSERVED).all()
    assert (state.buses["label"][:, 0] == Label.OBSERVED).all()


async def test_an_unrelated_discarded_reading_does_not_keep_a_real_reversal_rejected():
    result = await replay_seed(461165)
    assert "rejections" not in result.list_failures()
