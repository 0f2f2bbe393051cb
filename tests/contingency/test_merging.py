"""Studies of a node-breaker version on merged buses, compared with the same studies on every node."""

from dataclasses import replace

import numpy as np
import pytest

from gridtwin.contingency import merging
from gridtwin.contingency.security.base_cases import prepare_version
from gridtwin.model.grid import SwitchKind, get_end_buses
from gridtwin.model.state import Label
from gridtwin.simulator.substations import LAYOUTS
from tests.contingency.test_security import analyze_all
from tests.topology.support import (
    create_substations,
    create_switched_case,
    estimate_offline,
    find_loaded_coupler,
    find_loaded_line,
    list_line_breakers,
)
from tests.whatif.cases import create_exact_state, hide_buses, run_actions


def run_with_and_without_merging(monkeypatch, run):
    merged = run()
    monkeypatch.setattr(merging, "has_sparse_versions", lambda _: False)
    whole = run()
    monkeypatch.undo()
    return merged, whole


def narrow_voltage_limits(system):
    buses = system.grid.buses
    limits = replace(buses, min_voltage_pu=np.where(buses.min_voltage_pu > 0, 0.99, 0))
    return replace(system, grid=replace(system.grid, buses=limits))


def get_values(violations):
    return {(item.kind, item.element_id, getattr(item, "label", None)): item.value for item in violations}


def assert_results_agree(system, merged, whole):
    assert merged.cannot_answer is None
    assert merged.base_state_sha256 == whole.base_state_sha256
    assert [(step.lost_bus_ids, step.restored_bus_ids, step.shed_bus_ids) for step in merged.steps] == [
        (step.lost_bus_ids, step.restored_bus_ids, step.shed_bus_ids) for step in whole.steps
    ]
    assert (merged.lost_bus_count, merged.lost_mw) == (whole.lost_bus_count, pytest.approx(whole.lost_mw, abs=0.05))
    assert [(item.lowest_bus_id, item.bus_count) for item in merged.islands] == [
        (item.lowest_bus_id, item.bus_count) for item in whole.islands
    ]
    for name in ("violations", "existing_violations"):
        assert get_values(getattr(merged, name)) == pytest.approx(get_values(getattr(whole, name)), abs=1e-3)
    for name, key in (("assumed_breakers", "id"), ("assumed_buses", "bus_id"), ("assumed_injections", "bus_id")):
        assert [getattr(item, key) for item in getattr(merged, name)] == [
            getattr(item, key) for item in getattr(whole, name)
        ]
    flows_mw = {item.branch_id: item.p_from_mw for item in whole.flow_changes}
    lines = set(system.grid.branches.id[system.grid.branches.switch_kind == 0].tolist())
    changed = {item.branch_id for item in whole.flow_changes if abs(item.p_from_mw - (item.base_p_from_mw or 0)) > 0.2}
    assert changed & lines <= {item.branch_id for item in merged.flow_changes}
    for item in merged.flow_changes:
        assert item.p_from_mw == pytest.approx(flows_mw.get(item.branch_id, item.base_p_from_mw), abs=0.1)


@pytest.mark.parametrize("layout", LAYOUTS)
def test_an_outage_has_the_same_result_on_a_fifth_of_the_buses(monkeypatch, layout):
    system = narrow_voltage_limits(create_substations(layout))
    state, branches = estimate_offline(create_switched_case(system)), system.grid.branches
    assert len(merging.merge_nodes(system, state).system.grid.buses) < len(system.grid.buses) / 5
    lines = branches.id[branches.switch_kind == 0].tolist()
    for actions in ([("lose_branch", line) for line in lines[::9]], [("lose_substation", 20)], [("lose_generator", 3)]):
        merged, whole = run_with_and_without_merging(monkeypatch, lambda a=actions: run_actions(system, state, a))
        assert merged.existing_violations
        assert_results_agree(system, merged, whole)


def test_the_level_of_an_operated_switch_keeps_the_flows_of_its_switches(monkeypatch):
    system = create_substations("double_busbar")
    state, branches = estimate_offline(create_switched_case(system)), system.grid.branches
    actions = [("lose_branch", int(branches.id[find_loaded_coupler(system)]))]
    merged, whole = run_with_and_without_merging(monkeypatch, lambda: run_actions(system, state, actions))
    assert_results_agree(system, merged, whole)
    is_listed = np.isin(branches.id, [item.branch_id for item in merged.flow_changes]) & (branches.switch_kind > 0)
    assert is_listed.sum() > 3
    assert len(set(system.grid.buses.substation_index[branches.from_bus_index[is_listed]])) == 1


def test_open_bays_and_a_silent_region_are_simulated_and_listed_as_on_every_node(monkeypatch):
    system = create_substations()
    line, grid = find_loaded_line(system), system.grid
    state = estimate_offline(create_switched_case(system, opened := list_line_breakers(system, line)))
    hide_buses(system, state, np.isin(grid.buses.substation_index, [30, 31, 32]))
    names = system.sensors.id[system.breakers.sensor_index[np.isin(system.breakers.branch_index, opened)]]
    actions = [("close_breaker", name.decode()) for name in names]
    merged, whole = run_with_and_without_merging(monkeypatch, lambda: run_actions(system, state, actions))
    assert len(merged.assumed_breakers) > 5
    assert merged.steps[0].restored_bus_ids
    assert_results_agree(system, merged, whole)


def test_a_rated_switch_keeps_its_overload(monkeypatch):
    system = create_substations("single_busbar")
    branches, line = system.grid.branches, find_loaded_line(system)
    is_rated = np.isin(get_end_buses(system.grid), branches.from_bus_index[line]).any(axis=1)
    is_rated &= branches.switch_kind == SwitchKind.BREAKER
    branches = replace(branches, rating_mva=np.where(is_rated, 1.0, np.nan))
    system = replace(system, grid=replace(system.grid, branches=branches))
    merged, whole = run_with_and_without_merging(
        monkeypatch, lambda: run_actions(system, create_exact_state(system), [])
    )
    assert branches.id[is_rated][0] in [item.element_id for item in merged.existing_violations]
    assert_results_agree(system, merged, whole)


def test_a_node_whose_voltage_is_withheld_is_not_merged():
    system = create_substations("ring")
    state = create_exact_state(system)
    state.buses[7, 0] = (np.nan, np.nan, Label.UNKNOWN, 0, 0)
    bus_index = merging.merge_nodes(system, state).nodes.bus_index
    assert np.count_nonzero(bus_index == bus_index[7]) == 1


def test_n_minus_1_names_every_busbar_as_on_every_node(monkeypatch):
    system = narrow_voltage_limits(create_substations("double_busbar", "case14", 1))
    state = estimate_offline(create_switched_case(system))
    reports = run_with_and_without_merging(monkeypatch, lambda: analyze_all(prepare_version(system, state, 1, 0)))
    merged, whole = ({(row.kind, row.id): row for row in report.contingencies} for report in reports)
    assert merged.keys() == whole.keys()
    assert any(row.violations for row in merged.values())
    for key, row in merged.items():
        assert (row.outcome, row.lost_load_mw) == (whole[key].outcome, pytest.approx(whole[key].lost_load_mw, abs=0.05))
        assert get_values(row.violations) == pytest.approx(get_values(whole[key].violations), abs=1e-3)
