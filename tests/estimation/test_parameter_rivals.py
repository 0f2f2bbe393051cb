"""An estimated parameter must not make a value more certain than the readings do."""

from dataclasses import replace

import numpy as np

from gridtwin.estimation.explanations.search import Search
from gridtwin.model.state import Label
from tests.estimation.timeline import GENERATORS, Timeline, import_tables


def create_system(lines, points):
    rows = [f"s{index},g1,{','.join(map(str, point))},periodic,," for index, point in enumerate(points)]
    return import_tables({1: (0, 0), 2: (30, 10), 3: (90, 40)}, GENERATORS[:1], lines, rows, 1)


def test_a_tap_that_is_fitted_to_the_flows_of_parallel_transformers_determines_no_voltage():
    points = [("voltage_pu", 1, "", 0.002)]
    points += [(kind, branch, "from", 0.4) for branch in (2, 3) for kind in ("p_flow_mw", "q_flow_mvar")]
    timeline = Timeline(create_system([(1, 2, 0.005, 0.03, 0, 0), *[(2, 3, 0.001, 0.04, 0, 0.98)] * 2], points))
    timeline.filters["s2"] = lambda value: value + 7
    timeline.advance(3)
    for sample in timeline.samples:
        assert (sample.state.buses["label"][[timeline.find_bus(2), timeline.find_bus(3)], 0] == Label.UNKNOWN).all()


def test_a_reversed_injection_that_fits_as_a_shunt_gives_no_false_value_between_challenges(monkeypatch):
    points = [("q_injection_mvar", 3, "", 2.0), ("p_injection_mw", 3, "", 2.0), ("voltage_pu", 1, "", 0.002)]
    points += [(kind, branch, "from", 0.4) for branch in (1, 2) for kind in ("p_flow_mw", "q_flow_mvar")]
    lines = [(1, 2, 0.005, 0.03, 0, 0), (2, 3, 0.005, 0.03, 0, 0)]
    system = create_system(lines, points)
    buses = replace(system.grid.buses, shunt_susceptance_pu=np.where(system.grid.buses.id == 3, 0.4, 0.0))
    timeline = Timeline(replace(system, grid=replace(system.grid, buses=buses)))
    timeline.advance(1)
    monkeypatch.setattr(Search, "_list_challenges", lambda *_: [])
    timeline.filters["s0"] = np.negative
    timeline.advance(4)
    assert timeline.list_lasting_errors() == []
