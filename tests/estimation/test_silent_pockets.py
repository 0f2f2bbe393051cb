"""Buses whose gateways are silent, beside a live ring of the buses 1 to 3."""

import pytest

from gridtwin.model.state import Label
from tests.estimation.timeline import GENERATORS, Timeline, import_tables

RING_LOADS = {1: (0, 0), 2: (30, 8), 3: (20, 5)}
RING_LINES = [(1, 2, 0.003, 0.002), (2, 3, 0.003, 0.1), (3, 1, 0.03, 0.1)]


def create_timeline(pocket_loads, pocket_lines, *, has_flow_sensors, area_count=1, live_duration_s=1, shunt_mvar=0):
    """`pocket_lines` are (from bus, to bus, x, b), with branch IDs from 4. The pocket's readings have expired."""
    loads, lines, rows = RING_LOADS | pocket_loads, RING_LINES + pocket_lines, []
    for bus, load in loads.items():
        rows.append(f"v{bus},g{bus},voltage_pu,{bus},,0.002,periodic,,")
        for kind in ("p_injection_mw", "q_injection_mvar") if load[0] or bus == 1 else ():
            rows.append(f"{kind[0]}{bus},g{bus},{kind},{bus},,0.4,periodic,,")
    for branch, line in enumerate(lines, 1):
        for bus, side in zip(line, ("from", "to"), strict=False):
            rows.append(f"cb{branch}{side},g{bus},breaker,{branch},{side},,on_change,,")
            for kind in ("p_flow_mw", "q_flow_mvar") if has_flow_sensors or branch <= len(RING_LINES) else ():
                rows.append(f"{kind[0]}{branch}{side},g{bus},{kind},{branch},{side},0.4,periodic,,")
    lines = [(*line[:2], 0.005, *line[2:], 0) for line in lines]
    buses = [
        (bus, 3 if bus == 1 else 1, *load, 0, shunt_mvar * (bus in pocket_loads), 1, 1, 0, 110, 1, 1.1, 0.9)
        for bus, load in loads.items()
    ]
    timeline = Timeline(import_tables(loads, GENERATORS[:1], lines, rows, area_count, bus=buses))
    if live_duration_s:
        timeline.advance(live_duration_s)
    timeline.silent_gateways = {f"g{bus}" for bus in pocket_loads}
    if live_duration_s:
        timeline.advance(9)
    return timeline


@pytest.mark.parametrize("has_flow_sensors", [False, True])
@pytest.mark.parametrize(("charging_pu", "shunt_mvar"), [(0.002, 0), (0.3, 0), (0.002, 10), (0.02, -10)])
def test_the_voltage_prior_closes_no_breaker_of_a_pocket(has_flow_sensors, charging_pu, shunt_mvar):
    lines = [(*buses, 0.03, charging_pu) for buses in ((3, 4), (4, 5), (5, 6), (6, 4), (6, 7))]
    loads = dict.fromkeys(range(4, 8), (0, 0))
    timeline = create_timeline(
        loads, lines, has_flow_sensors=has_flow_sensors, live_duration_s=0, shunt_mvar=shunt_mvar
    )
    timeline.advance(0.1)
    timeline.switch_branch(4, False, sides=[1])
    state = timeline.advance(2)
    breakers = [timeline.find_breaker(branch_id, side) for branch_id in range(5, 9) for side in range(2)]
    assert (state.breakers["label"][breakers] == Label.UNKNOWN).all()
    assert timeline.list_errors(timeline.time_s, state) == []


@pytest.mark.parametrize("shunt_mvar", [10, -10])
def test_a_meter_at_the_live_end_lets_the_prior_close_no_breaker_at_the_silent_end(shunt_mvar):
    lines = [(3, 4, 0.1, 0.3), (4, 5, 0.003, 0.002), (5, 6, 0.1, 0.02), (4, 7, 0.03, 0.002), (4, 7, 0.003, 0)]
    loads = dict.fromkeys(range(4, 8), (0, 0))
    timeline = create_timeline(loads, lines, has_flow_sensors=True, live_duration_s=0, shunt_mvar=shunt_mvar)
    timeline.switch_branch(4, False, sides=[1])
    timeline.advance(2)
    assert timeline.list_lasting_errors() == []


def test_parallel_branches_of_unknown_position_show_no_bus_as_energized():
    lines = [(3, 4, 0.1, 0.3), (4, 5, 0.03, 0.002), (5, 6, 0.03, 0.3), (4, 7, 0.003, 0.1), (4, 5, 0.03, 0.002)]
    loads = {4: (0, 0), 5: (0, 0), 6: (0, 0), 7: (17, 2)}
    timeline = create_timeline(loads, [*lines, (4, 2, 0.003, 0.02)], has_flow_sensors=False)
    for branch_id, sides in ((4, [0]), (5, [0, 1]), (6, [0, 1]), (7, [1]), (8, [1])):
        timeline.switch_branch(branch_id, False, sides)
    state = timeline.advance(2)
    assert timeline.list_lasting_errors() == []
    assert state.energized["label"][timeline.find_bus(5)] == Label.UNKNOWN


def test_a_tie_loses_its_inferred_position_when_either_area_finds_it_undecided():
    lines = [(3, 4, 0.03, 0), (4, 5, 0.003, 0.3), (5, 6, 0.03, 0.1), (6, 7, 0.003, 0.3), (6, 8, 0.1, 0.1)]
    lines += [(5, 9, 0.1, 0.1), (2, 5, 0.1, 0)]
    loads = {4: (2.1, 2)} | dict.fromkeys(range(5, 10), (0, 0))
    timeline = create_timeline(loads, lines, has_flow_sensors=True, area_count=2)
    assert timeline.samples[-1].state.breakers["label"][timeline.find_breaker(5, 0)] == Label.INFERRED
    timeline.switch_branch(4, False, sides=[1])
    timeline.switch_branch(5, False, sides=[0])
    timeline.advance(2)
    assert timeline.list_lasting_errors() == []


def test_a_step_in_the_live_area_renews_the_positions_that_a_silent_area_has_inferred():
    lines = [(3, 4, 0.03, 0.3), (4, 5, 0.003, 0.02), (4, 6, 0.003, 0.02), (6, 7, 0.003, 0.02), (2, 5, 0.003, 0.3)]
    loads = {4: (0, 0), 5: (13, 2), 6: (0, 0), 7: (0, 0)}
    timeline = create_timeline(loads, [*lines, (3, 2, 0.1, 0.1)], has_flow_sensors=True, area_count=3)
    assert timeline.samples[-1].state.breakers["label"][timeline.find_breaker(4, 1)] == Label.INFERRED
    timeline.switch_branch(4, False, sides=[1])
    timeline.switch_branch(5, False, sides=[1])
    timeline.advance(2)
    assert timeline.list_lasting_errors(0.5) == []
