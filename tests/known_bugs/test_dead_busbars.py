"""Open bugs where correct readings are zero."""

import pytest

from gridtwin.model.state import Label
from tests.estimation.test_dead_buses import SUBSTATION, estimate_last_frames
from tests.estimation.timeline import GENERATORS, TRANSFORMER_ID, Timeline, create_ring_system, import_tables


@pytest.mark.xfail(raises=AssertionError, reason="X32: the trace follows a parallel branch back to the supply")
def test_load_that_stops_behind_parallel_lines_rejects_no_status():
    end_buses, rows = [(1, 2), (2, 3), (2, 3)], []
    for bus in (1, 2, 3):
        rows.append(f"v{bus},g{bus},voltage_pu,{bus},,0.002,periodic,,")
        rows += [f"{kind}{bus},g{bus},{kind},{bus},,0.4,periodic,," for kind in ("p_injection_mw", "q_injection_mvar")]
    for branch, buses in enumerate(end_buses, 1):
        for bus, side in zip(buses, ("from", "to"), strict=True):
            rows.append(f"cb{branch}{side},g{bus},breaker,{branch},{side},,on_change,,")
            for kind in ("p_flow_mw", "q_flow_mvar"):
                rows.append(f"{kind}{branch}{side},g{bus},{kind},{branch},{side},0.4,periodic,,")
    lines = [(*buses, 0.004, 0.1, 0, 0) for buses in end_buses]
    timeline = Timeline(import_tables({1: (0, 0), 2: (30, 8), 3: (32, 0)}, GENERATORS[:1], lines, rows, 1))
    timeline.advance(4)
    timeline.change_load(3, -32)
    assert not timeline.list_rejected_sensors(timeline.advance(16))


@pytest.mark.xfail(raises=AssertionError, reason="X21: no other gateway sees an opening inside a substation")
@pytest.mark.parametrize("area_count", [1, 3])
@pytest.mark.parametrize("sides", [[0], [0, 1]])
def test_an_opening_inside_a_substation_is_no_failed_gateway(sides, area_count):
    timeline = Timeline(create_ring_system(area_count, substation=SUBSTATION))
    timeline.has_zero_clamp = True
    timeline.advance(1)
    timeline.switch_branch(TRANSFORMER_ID, False, sides)
    for state in (timeline.advance(1), timeline.advance(14), estimate_last_frames(timeline)):
        assert timeline.list_errors(timeline.time_s, state) == timeline.list_rejected_sensors(state) == []
        assert (state.energized["label"] != Label.UNKNOWN).all()
        assert state.breakers["label"][timeline.find_breaker(TRANSFORMER_ID, 0)] == Label.OBSERVED
