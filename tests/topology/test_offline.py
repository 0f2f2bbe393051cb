"""One estimate of a node-breaker grid."""

from dataclasses import replace

import numpy as np
import pytest

from gridtwin.contingency.actions import ActionResolver
from gridtwin.errors import NotFoundError
from gridtwin.estimation.estimator import Estimator
from gridtwin.model.assembly import build_system
from gridtwin.model.sensors import Position, SensorKind
from gridtwin.model.state import Label, Reason, ValueFlag
from gridtwin.model.tables import join_text
from gridtwin.protocol.what_if import Action
from gridtwin.simulator.substations import LAYOUTS, BayFinder
from gridtwin.topology.estimator import create_estimator
from gridtwin.topology.groups import SwitchGroups
from gridtwin.topology.reduction import Reduction
from tests.estimation.support import create_system, flatten_state, get_errors
from tests.topology.support import (
    assert_no_false_value,
    create_substations,
    create_switched_case,
    estimate_offline,
    find_loaded_coupler,
    find_loaded_line,
    get_position,
    list_line_breakers,
    remove_statuses,
    set_report,
)


def test_bus_branch_system_gets_the_plain_estimator():
    assert type(create_estimator(create_system("case57", 2))) is Estimator


@pytest.mark.parametrize("layout", LAYOUTS)
def test_reduced_system_has_about_the_buses_of_the_bus_branch_grid(layout):
    groups = SwitchGroups(system := create_substations(layout))
    reduced = Reduction(groups, np.zeros(len(groups.groups), bool)).system
    assert len(system.grid.buses) > 400
    assert len(reduced.grid.buses) == 57 + groups.is_satellite.sum() < 70


@pytest.mark.parametrize("layout", LAYOUTS)
def test_exact_readings_give_every_value_that_the_whole_system_determines(layout):
    case = create_switched_case(create_substations(layout), noise=0)
    state, plain = estimate_offline(case), case.estimate()
    assert get_errors(case, state).max() < 0.1
    assert (state.buses["label"][:, :2] != Label.UNKNOWN).all()
    assert (state.breakers["label"] == Label.OBSERVED).all()
    # The area of a tie's to end lacks its flow, so a switch between it and a second such terminal has none.
    is_different = flatten_state(state, "label") != flatten_state(plain, "label")
    assert not is_different[: state.buses.size].any()
    assert case.system.grid.branches.switch_kind[np.flatnonzero(is_different[state.buses.size :]) // 4].all()
    assert is_different.mean() < 0.003
    assert not (flatten_state(state, "sigma") < 0.95 * flatten_state(plain, "sigma") - 0.02).any()


@pytest.mark.parametrize("layout", LAYOUTS)
@pytest.mark.parametrize("seed", range(4))
def test_random_positions_lose_no_voltage_of_the_whole_system(layout, seed):
    system = create_substations(layout)
    flow_mw = np.abs(create_switched_case(system).branch_truth[:, 0])
    switches = np.flatnonzero((system.grid.branches.switch_kind > 0) & (flow_mw < 12))
    case = create_switched_case(system, np.random.default_rng(seed).choice(switches, 8), seed)
    assert_no_false_value(case, state := estimate_offline(case))
    assert not (np.isnan(state.buses["value"][:, 0]) & (case.estimate().buses["value"][:, 0] > 0)).any()


@pytest.mark.parametrize("layout", LAYOUTS)
def test_stuck_statuses_of_a_tripped_line_are_not_trusted(layout):
    system = create_substations(layout)
    case = create_switched_case(system, breakers := list_line_breakers(system, find_loaded_line(system)))
    for breaker in breakers:
        set_report(case, breaker, Position.CLOSED)
    assert_no_false_value(case, estimate_offline(case))


def test_wrong_open_status_is_a_conflict():
    system = create_substations("single_busbar")
    breaker = list_line_breakers(system, find_loaded_line(system))[0]
    case = set_report(create_switched_case(system), breaker, Position.OPEN)
    assert_no_false_value(case, state := estimate_offline(case))
    assert get_position(case, state, breaker)["flags"] & ValueFlag.CONFLICT
    assert state.rejections["sensor_index"].tolist() == case.find_sensors(SensorKind.BREAKER, breaker).tolist()


def test_split_with_a_stuck_coupler_status_gives_no_false_value():
    system = create_substations("double_busbar")
    coupler = find_loaded_coupler(system)
    case = set_report(create_switched_case(system, [coupler]), coupler, Position.CLOSED)
    assert_no_false_value(case, estimate_offline(case))


def test_switch_without_a_sensor_is_inferred_or_shown_as_assumed():
    system = create_substations("double_busbar", area_count=1)
    pairs = np.array(BayFinder(system.grid).list_transfers())
    case = create_switched_case(remove_statuses(system, pairs))
    assert_no_false_value(case, state := estimate_offline(case))
    positions = np.array([[get_position(case, state, switch) for switch in pair] for pair in pairs])
    assert (positions["reason"][:, 0] == Reason.ASSUMED).all()
    assert (positions["position"][:, 0] == 0).all()
    assert (positions["reason"][:, 1] == Reason.ASSUMED).all()  # A transfer would change no reading.
    assert (state.branches["label"][pairs] == Label.UNKNOWN).all()
    assert (state.buses["label"][:, :2] != Label.UNKNOWN).all()
    breakers = list_line_breakers(system, find_loaded_line(system))
    case = create_switched_case(remove_statuses(system, breakers))
    assert_no_false_value(case, state := estimate_offline(case))
    assert {get_position(case, state, switch)["reason"] for switch in breakers} == {Reason.INFERRED_FROM_FLOWS}


def test_assumed_opening_proves_no_outage():
    system = create_substations("double_busbar", area_count=1)
    selector, closed_selector = BayFinder(system.grid).list_transfers()[2]
    node = system.grid.branches.to_bus_index[selector]
    operated = [closed_selector, *BayFinder(system.grid).list_breakers(int(node))]
    operated = [
        row
        for row in operated
        if node in (system.grid.branches.from_bus_index[row], system.grid.branches.to_bus_index[row])
    ]
    case = create_switched_case(system, operated)
    assert estimate_offline(case).energized[node]["reason"] == Reason.REPORTED_DEAD
    case = create_switched_case(remove_statuses(system, [selector]), operated)
    assert estimate_offline(case).energized[node][["label", "reason"]].tolist() == (
        Label.UNKNOWN,
        Reason.TOPOLOGY_UNKNOWN,
    )


def test_manual_point_on_a_branch_end_of_a_bus_branch_grid():
    system = create_system("case57", 1)
    is_manual = np.arange(len(system.sensors)) == system.breakers.sensor_index[5]
    case = create_switched_case(build_system(system.grid, replace(system.sensors, is_manual=is_manual), 1))
    assert_no_false_value(case, state := estimate_offline(case))
    assert state.breakers[5]["reason"] == Reason.ASSUMED
    assert (state.branches["label"][:, :4] != Label.UNKNOWN).all()


def test_what_if_may_name_a_switch_by_its_source_id():
    system = create_substations("double_busbar")
    branches, switch = system.grid.branches, int(np.argmax(system.grid.branches.switch_kind))
    branches = replace(branches, source_id=join_text(b"source-", np.arange(len(branches))))
    resolver = ActionResolver(replace(system, grid=replace(system.grid, branches=branches)))
    assert resolver.resolve_actions([Action("open_breaker", f"source-{switch}")]).end_positions == {(switch, 0): False}
    for unknown_id in ("", f"source-{np.argmin(branches.switch_kind)}"):
        with pytest.raises(NotFoundError):
            resolver.resolve_actions([Action("open_breaker", unknown_id)])
