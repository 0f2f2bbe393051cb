"""The end of a flow that is too small for its loop's angles to show. See journal/switch-statuses.md."""

from dataclasses import replace

import pytest

from gridtwin.model.state import Label
from tests.estimation.timeline import GENERATORS, Timeline, import_tables

END_BUS_IDS = (1, 2), (1, 3), (2, 3)


def create_triangle_system():
    rows = [f"v{bus},g{bus},voltage_pu,{bus},,0.002,periodic,," for bus in (1, 2, 3)]
    for branch, buses in enumerate(END_BUS_IDS, 1):
        for bus, side in zip(buses, ("from", "to"), strict=True):
            rows.append(f"p{branch}{side},g{bus},p_flow_mw,{branch},{side},0.02,periodic,,")
            rows.append(f"q{branch}{side},g{bus},q_flow_mvar,{branch},{side},0.02,periodic,,")
            rows.append(f"cb{branch}{side},g{bus},breaker,{branch},{side},,on_change,,")
    lines = [(*buses, 0.001, 0.01, 0, 0) for buses in END_BUS_IDS]
    return import_tables({1: (0, 0), 2: (90, 10), 3: (90, 10)}, GENERATORS[:1], lines, rows, 1)


@pytest.mark.parametrize("seed", range(2))
def test_angles_that_a_line_error_explains_confirm_no_stuck_status(seed):
    """T3. Only an error of 2% in one reactance gives branch 3 its flow, so in the model its trip leaves no mismatch."""
    timeline = Timeline(system := create_triangle_system(), seed)
    reactance_pu = system.grid.branches.reactance_pu * (1 + 0.02 * (system.grid.branches.id == 2))
    branches = replace(system.grid.branches, reactance_pu=reactance_pu)
    timeline.system = replace(system, grid=replace(system.grid, branches=branches))
    timeline.change_load(2, 0)
    timeline.advance(3)
    timeline.freeze_sensors("cb3from", "cb3to")
    timeline.switch_branch(3, False)
    state = timeline.advance(6)
    assert (state.breakers["label"][[timeline.find_breaker(3, side) for side in (0, 1)]] == Label.UNKNOWN).all()
    assert timeline.list_lasting_errors() == []
