"""Values that depend on which of several equally plausible faults a substation has."""

import copy
from dataclasses import replace

import numpy as np
import pytest

from gridtwin.model.assembly import build_system
from gridtwin.model.grid import get_end_buses
from gridtwin.model.sensors import Position, SensorKind
from gridtwin.model.state import Label, Reason
from gridtwin.model.tables import select_rows
from gridtwin.simulator.substations import BayFinder
from gridtwin.topology.estimator import TopologyEstimator
from gridtwin.topology.groups import SwitchGroups
from gridtwin.topology.reduction import Reduction
from tests.topology.support import (
    create_substations,
    create_switched_case,
    find_loaded_coupler,
    find_loaded_line,
    get_position,
    list_line_breakers,
    remove_statuses,
)
from tests.topology.test_live import assert_settles, start_workers


def fix_expansion(monkeypatch, nodes):
    """Expand the groups of `nodes`, and no other."""
    monkeypatch.setattr(
        TopologyEstimator, "_list_requested_groups", lambda self, *_: frozenset(self._groups.bus_group[nodes].tolist())
    )


def edit_reduced_states(monkeypatch, edit_state):
    """Call `edit_state` with the reduced system's row maps and each state of the inner estimator."""
    expand_state = Reduction.expand_state

    def expand_edited_state(self, area, state, *arguments):
        edit_state(self._areas[area], state := copy.deepcopy(state))
        return expand_state(self, area, state, *arguments)

    monkeypatch.setattr(Reduction, "expand_state", expand_edited_state)


def create_idle_busbar(has_second_voltage):
    """Return a system, and its breaker whose opening de-energizes a busbar with a voltage sensor and no terminal."""
    system, breaker = create_substations("breaker_and_a_half", "case30"), 313
    breaker_id, sensors, grid = system.grid.branches.id[breaker], system.sensors, system.grid
    group = SwitchGroups(system).bus_group
    is_neighbour = group == group[grid.branches.from_bus_index[breaker]]
    live_nodes = np.flatnonzero(is_neighbour & create_switched_case(system, [breaker]).is_energized)
    is_second = (sensors.kind == SensorKind.VOLTAGE_PU) & np.isin(sensors.element_index, live_nodes)
    assert is_second.any()
    assert len(live_nodes) < is_neighbour.sum()
    system = build_system(grid, select_rows(sensors, ~is_second | has_second_voltage), 2)
    return system, int(np.argmax(system.grid.branches.id == breaker_id))


@pytest.mark.parametrize("has_second_voltage", [False, True])
@pytest.mark.parametrize("is_expanded", [False, True])
def test_idle_busbar_that_reads_zero_behind_a_stuck_status_is_not_live(monkeypatch, is_expanded, has_second_voltage):
    system, breaker = create_idle_busbar(has_second_voltage)
    fix_expansion(monkeypatch, system.grid.branches.from_bus_index[[breaker] * is_expanded])
    workers = start_workers(system)
    assert_settles(results := workers.run(12, [breaker], {breaker: Position.CLOSED}), is_complete=False)
    assert get_position(*results[-1], breaker)["reason"] == Reason.CONTRADICTED
    assert_settles(workers.run(8))


def test_load_that_the_model_lacks_may_be_at_any_node_of_an_expanded_group(monkeypatch):
    system = create_substations("double_busbar", area_count=1)
    branches, coupler = system.grid.branches, find_loaded_coupler(system)
    node, other_node = branches.from_bus_index[coupler], branches.to_bus_index[coupler]
    fix_expansion(monkeypatch, [node])
    workers = start_workers(system, 1)

    def add_load(tables, state):
        state.buses["value"][tables.bus_rows[node], 2] = -10.0

    edit_reduced_states(monkeypatch, add_load)
    state = workers.run(1)[0][1]
    assert (state.buses["label"][[node, other_node], 2] == Label.UNKNOWN).all()
    assert (state.branches["label"][coupler, :4] == Label.UNKNOWN).all()
    assert state.buses["label"][node, 0] != Label.UNKNOWN


def test_no_node_of_an_expanded_group_injects_exactly_zero_while_another_may_have_a_missing_load(monkeypatch):
    system = create_substations("double_busbar", area_count=1)
    branches, coupler = system.grid.branches, find_loaded_coupler(system)
    node, other_node = branches.from_bus_index[coupler], branches.to_bus_index[coupler]
    fix_expansion(monkeypatch, [node])
    workers = start_workers(system, 1)

    def withhold_injection(tables, state):
        state.buses[tables.bus_rows[node], 2] = (np.nan, np.nan, Label.UNKNOWN, Reason.CONTRADICTED, 0)

    edit_reduced_states(monkeypatch, withhold_injection)
    assert workers.run(1)[0][1].buses["label"][other_node, 2] == Label.UNKNOWN


def test_flows_are_unknown_in_a_loop_that_an_unknown_switch_of_an_expanded_group_may_close(monkeypatch):
    system = create_substations("double_busbar", area_count=1)
    nodes, coupler = system.grid.branches.from_bus_index, find_loaded_coupler(system)
    fix_expansion(monkeypatch, nodes[[coupler]])
    workers = start_workers(system, 1)
    group = workers.estimators[0]._groups.bus_group[nodes]
    opened, closed = next(pair for pair in BayFinder(system.grid).list_transfers() if group[pair[0]] == group[coupler])
    case, state = workers.run(1)[0]
    assert (state.branches["label"][[coupler, closed], 0] != Label.UNKNOWN).all()

    def withhold_position(tables, state):
        row = state.breakers[tables.breaker_rows[case.find_breaker(opened, 0)]]
        row["position"], row["label"], row["reason"] = 0, Label.UNKNOWN, Reason.CONTRADICTED

    edit_reduced_states(monkeypatch, withhold_position)
    assert (workers.run(1)[0][1].branches["label"][[coupler, opened, closed], :4] == Label.UNKNOWN).all()


@pytest.mark.parametrize("is_expanded", [False, True])
def test_generator_behind_an_assumed_closing_is_not_shown_as_de_energized(monkeypatch, is_expanded):
    disconnector, line_breaker = 88, 86
    system = remove_statuses(create_substations("double_busbar", "case30"), [disconnector], 2)
    node = system.grid.branches.to_bus_index[disconnector]
    fix_expansion(monkeypatch, [node] * is_expanded)
    results = start_workers(system).run(12, [disconnector, line_breaker])
    assert results[-1][0].is_energized[node]
    assert not results[-1][0].is_energized[system.grid.branches.from_bus_index[disconnector]]
    assert_settles(results, is_complete=False)


@pytest.mark.parametrize("expanded_end", [[], [0]])
@pytest.mark.parametrize("is_far_end_reducible", [False, True])
def test_line_that_only_an_assumed_opening_separates_from_a_busbar_may_be_energized(
    monkeypatch, expanded_end, is_far_end_reducible
):
    system = create_substations("single_busbar", "case30", 1)
    grid, line = system.grid, 2 if is_far_end_reducible else find_loaded_line(system)
    near_breaker, far_breaker = list_line_breakers(system, line)
    is_closed = grid.branches.is_from_closed & (np.arange(len(grid.branches)) != far_breaker)
    grid = replace(grid, branches=replace(grid.branches, is_from_closed=is_closed))
    system, nodes = remove_statuses(replace(system, grid=grid), [far_breaker]), get_end_buses(grid)[line]
    groups = SwitchGroups(system)
    assert groups.is_irreducible[groups.bus_group[nodes[1]]] != is_far_end_reducible
    fix_expansion(monkeypatch, nodes[expanded_end])
    state = start_workers(system, 1).run(12, [near_breaker])[-1][1]
    assert (state.energized["label"][nodes] == Label.UNKNOWN).all()
