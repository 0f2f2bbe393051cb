"""Wrong statuses that no reading can show: a grid without a fault gives the same readings. They are undecidable."""

from dataclasses import replace

import numpy as np
import pytest

from gridtwin.model.grid import SwitchKind
from gridtwin.model.sensors import Position
from gridtwin.model.state import Label, ValueFlag
from gridtwin.simulator.substations import BayFinder
from gridtwin.topology.groups import SwitchGroups
from tests.topology.support import create_substations, create_switched_case, get_position, set_report
from tests.topology.test_ambiguities import fix_expansion
from tests.topology.test_live import start_workers

pytestmark = pytest.mark.parametrize("is_expanded", [False, True])


def is_critical(cells):
    return cells["flags"] & ValueFlag.CRITICAL.value != 0


def run_wrong_status(monkeypatch, is_expanded, system, switch, is_operated, position):
    """Assert that the wrong `position` is undecidable and critical, and return the last case and state."""
    faulty = set_report(create_switched_case(system, [switch] * is_operated, noise=0), switch, position)
    sound = create_switched_case(system, [switch] * (not is_operated), noise=0)
    assert (np.abs(faulty.value - sound.value) <= 0.01 * np.nan_to_num(system.sensors.sigma)).all()
    fix_expansion(monkeypatch, system.grid.branches.from_bus_index[[switch] * is_expanded])
    case, state = start_workers(system).run(8, [switch] * is_operated, {switch: position})[-1]
    assert get_position(case, state, switch)["position"] == position
    assert is_critical(get_position(case, state, switch))
    return case, state


def list_group_switches(system, switch):
    branches = system.grid.branches
    group = SwitchGroups(system).bus_group[branches.from_bus_index]
    return np.flatnonzero((group == group[switch]) & (branches.switch_kind > 0))


def test_false_opening_in_a_ring_gives_no_flow_of_that_ring(monkeypatch, is_expanded):
    system = create_substations("ring", "case30")
    switch = int(np.argmax(system.grid.branches.switch_kind == SwitchKind.BREAKER))
    _, state = run_wrong_status(monkeypatch, is_expanded, system, switch, False, Position.OPEN)
    assert (state.branches["label"][list_group_switches(system, switch)] == Label.UNKNOWN).all()
    assert (state.buses["label"][:, 0] != Label.UNKNOWN).all()


def test_flows_that_an_unreported_second_path_would_change_are_critical(monkeypatch, is_expanded):
    system = create_substations("double_busbar", "case30")
    finder = BayFinder(system.grid)
    opened, closed = finder.list_transfers()[0]
    _, state = run_wrong_status(monkeypatch, is_expanded, system, opened, True, Position.OPEN)
    switches = list_group_switches(system, opened)
    (coupler,) = np.intersect1d(finder.list_bus_couplers(), switches)
    assert (state.branches["label"][[opened, closed, coupler], :4] != Label.UNKNOWN).all()
    assert is_critical(state.branches[[opened, closed, coupler], :4]).all()
    bay_breakers = switches[(system.grid.branches.switch_kind[switches] == SwitchKind.BREAKER) & (switches != coupler)]
    assert not is_critical(state.branches[bay_breakers, 0]).all()


def test_idle_nodes_behind_an_unchecked_closing_have_a_critical_energization(monkeypatch, is_expanded):
    system = create_substations("single_busbar", "case30")
    buses = system.grid.buses
    is_idle = np.arange(len(buses)) == np.argmax(buses.load_p_mw == 2.4)
    buses = replace(buses, load_p_mw=buses.load_p_mw * ~is_idle, load_q_mvar=buses.load_q_mvar * ~is_idle)
    system = replace(system, grid=replace(system.grid, buses=buses))
    (breaker,) = BayFinder(system.grid).list_breakers(int(np.argmax(is_idle)))
    case, state = run_wrong_status(monkeypatch, is_expanded, system, breaker, True, Position.CLOSED)
    assert (case.is_energized == ~is_idle).all()
    assert state.energized["value"].all()
    assert is_critical(state.energized[is_idle]).all()
    assert is_critical(state.buses[is_idle, :2]).all()
    assert 0 <= state.energized["evidence_age_us"][is_idle] <= 5_000_000
    assert is_critical(state.energized).mean() < 0.2
