"""The doubt about a stuck status is the same in every form of a group, and ends only by evidence about its switch."""

from dataclasses import replace

import numpy as np
import pytest

from gridtwin.model.assembly import build_system
from gridtwin.model.sensors import Position, SensorKind
from gridtwin.model.shard_map import create_initial_map
from gridtwin.model.state import Label, Reason, ValueFlag
from gridtwin.simulator.placement import create_sensors
from gridtwin.simulator.substations import add_substations
from gridtwin.telemetry.crew_reports.watches import create_watches
from gridtwin.topology.groups import SwitchGroups
from tests.estimation.support import load_grid
from tests.topology.scenarios import move_to_new_gateway
from tests.topology.support import (
    create_substations,
    create_switched_case,
    estimate_offline,
    find_feeder,
    get_position,
    list_bay_switches,
    remove_statuses,
)
from tests.topology.test_ambiguities import fix_expansion
from tests.topology.test_live import assert_settles, start_workers


def assert_doubted(results, switch):
    assert {get_position(*result, switch)["reason"] for result in results} == {Reason.CONTRADICTED}


@pytest.mark.parametrize("is_expanded", [False, True])
def test_disconnector_does_not_end_the_doubt_about_its_breaker(monkeypatch, is_expanded):
    system = create_substations("single_busbar", "case30", 1)
    node, breaker, disconnector = find_feeder(system)
    fix_expansion(monkeypatch, [node] * is_expanded)
    workers, stuck = start_workers(system, 1), {breaker: Position.CLOSED}
    workers.run(12, [breaker], stuck)
    assert_doubted(workers.run(4, [breaker, disconnector], stuck) + workers.run(4, [breaker], stuck), breaker)
    _, state = workers.run(2, [breaker])[-1]
    assert (state.breakers["label"] == Label.OBSERVED).all()
    assert state.energized["reason"][node] == Reason.DE_ENERGIZED
    assert_settles(workers.run(6))


def test_opening_that_is_reported_just_after_its_flow_has_ended_leaves_no_doubt():
    system = create_substations("single_busbar", "case30", 1)
    _, _, disconnector = find_feeder(system)
    workers = start_workers(system, 1)
    workers.run(2, [disconnector], {disconnector: Position.CLOSED})
    assert (workers.run(12, [disconnector])[-1][1].breakers["label"] == Label.OBSERVED).all()


def test_failover_beside_a_silent_gateway_keeps_the_doubt():
    system = create_substations("single_busbar", "case30", 1)
    _, breaker, _ = find_feeder(system)
    workers, stuck = start_workers(system, 1), {breaker: Position.CLOSED}

    def remove_gateway(case, _):
        gateway_index = system.sensors.gateway_index
        case.is_present &= gateway_index != gateway_index[case.find_sensors(SensorKind.BREAKER, breaker)]
        return case.get_frames()

    workers.run(6, [breaker], stuck)
    workers.run(4, [breaker], stuck, remove_gateway)
    workers.replace_worker(0)
    workers.run(2, [breaker], stuck, remove_gateway)
    assert_doubted(workers.run(8, [breaker], stuck)[2:], breaker)


def test_switching_in_another_bay_does_not_revive_a_refuted_opening():
    system = create_substations("single_busbar", "case30", 1)
    _, breaker, disconnector = find_feeder(system)
    branches, stuck = system.grid.branches, {breaker: Position.OPEN}
    neighbours = np.flatnonzero(branches.from_bus_index == branches.from_bus_index[disconnector])
    other = next(int(row) for row in neighbours if row != disconnector)
    workers = start_workers(system, 1)
    workers.run(22, reports=stuck)
    for case, state in workers.run(4, [other], stuck):
        assert get_position(case, state, breaker)["flags"] & ValueFlag.CONFLICT


def test_expanded_group_doubts_the_breaker_of_its_second_injection(monkeypatch):
    system = create_substations("single_busbar", "case30", 1)
    case, sensors = create_switched_case(system), system.sensors
    metered = sensors.element_index[sensors.kind == SensorKind.P_INJECTION_MW]
    node = int(max(metered[SwitchGroups(system).is_satellite[metered]], key=lambda bus: case.bus_truth[bus, 2]))
    fix_expansion(monkeypatch, [node])
    breaker, _ = list_bay_switches(system, node)
    assert_doubted(start_workers(system, 1).run(8, [breaker], {breaker: Position.CLOSED})[4:], breaker)


def test_group_with_statuses_of_two_gateways_doubts_the_breaker_of_an_ended_injection():
    system = create_substations("single_busbar", "case30", 1)
    _, breaker, disconnector = find_feeder(system)
    rows = create_switched_case(system).find_sensors(SensorKind.BREAKER, disconnector)
    workers = start_workers(build_system(system.grid, move_to_new_gateway(system.sensors, rows), 1), 1)
    assert_doubted(workers.run(8, [breaker], {breaker: Position.CLOSED}), breaker)
    assert_settles(workers.run(6))
    assert not workers.estimators[0].expanded_groups  # It needs no other reduced system.


@pytest.mark.parametrize("is_expanded", [False, True])
def test_breaker_of_a_bank_whose_reactive_power_has_ended_is_doubted(monkeypatch, is_expanded):
    grid = load_grid("case30")
    grid = replace(grid, buses=replace(grid.buses, shunt_susceptance_pu=0.2 * (grid.buses.id == 7)))
    system = build_system(*add_substations(grid, create_sensors(grid, 900, 5, 1), 1, "single_busbar"), 1)
    node = int(system.grid.buses.shunt_susceptance_pu.argmax())
    fix_expansion(monkeypatch, [node] * is_expanded)
    workers, (breaker, _) = start_workers(system, 1), list_bay_switches(system, node)
    assert_doubted(results := workers.run(16, [breaker], {breaker: Position.CLOSED})[6:], breaker)
    assert results[-1][1].energized["label"][node] == Label.UNKNOWN
    assert_settles(workers.run(12))


@pytest.mark.parametrize("has_sensor", [False, True])
def test_inferred_position_has_the_age_of_its_flow(has_sensor):
    system = create_substations("single_busbar", "case30", 1)
    _, _, disconnector = find_feeder(system)
    case = create_switched_case(system if has_sensor else remove_statuses(system, [disconnector]))
    case.time_us[case.system.sensors.kind != SensorKind.BREAKER] -= 3_000_000
    case.is_present[case.find_sensors(SensorKind.BREAKER, disconnector)] = False
    row = get_position(case, estimate_offline(case), disconnector)
    assert (row["reason"], row["evidence_age_us"]) == (Reason.INFERRED_FROM_FLOWS, 3_000_000)


def test_crew_report_of_a_switch_watches_the_meter_of_its_bay():
    system = create_substations("single_busbar", "case30", 1)
    case, (node, *switches) = create_switched_case(system), find_feeder(system)
    meters = set(case.find_sensors(SensorKind.P_INJECTION_MW, node).tolist())
    breakers = [case.find_breaker(switch, 0) for switch in switches]
    for watch in create_watches(system, breakers, create_initial_map(1, 1)):
        assert meters <= set(watch.analog_sensors)
