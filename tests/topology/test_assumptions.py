"""The normal position of a switch without a sensor completes the solve, and proves nothing."""

from dataclasses import replace

import numpy as np
import pytest

from gridtwin.history.estimator import Version
from gridtwin.history.substations import create_past_estimate
from gridtwin.model.assembly import build_system
from gridtwin.model.grid import get_end_buses
from gridtwin.model.importers.switches import add_manual_points
from gridtwin.model.sensors import Position, SensorKind
from gridtwin.model.state import Label, Reason
from gridtwin.model.tables import concatenate_tables, select_rows
from gridtwin.simulator.placement import create_sensors
from gridtwin.simulator.substations import BayFinder, add_substations
from gridtwin.telemetry.crew_reports.core import Outcome
from gridtwin.telemetry.crew_reports.frames import find_verdict
from tests.estimation.support import load_grid
from tests.topology.scenarios import add_bypasses, add_crew_reports, add_switch_meters
from tests.topology.support import (
    assert_no_false_value,
    create_substations,
    create_switched_case,
    estimate_offline,
    find_feeder,
    find_loaded_coupler,
    get_position,
    list_line_breakers,
    list_loaded_transfer,
    remove_statuses,
)
from tests.topology.test_live import assert_settles, start_workers


def open_normally(system, switches):
    branches = system.grid.branches
    is_closed = branches.is_from_closed & ~np.isin(np.arange(len(branches)), switches)
    return replace(system, grid=replace(system.grid, branches=replace(branches, is_from_closed=is_closed)))


def remove_voltage_sensors(system, buses):
    sensors = system.sensors
    is_removed = (sensors.kind == SensorKind.VOLTAGE_PU) & np.isin(sensors.element_index, buses)
    return replace(system, sensors=select_rows(sensors, ~is_removed))


def list_outcomes(case, state, edit_frames):
    (frame,) = edit_frames(case, case.get_frames())
    return [find_verdict(case.system, 0, frame, state, report, case.as_of_us).outcome for report in frame.reports]


@pytest.mark.parametrize("has_status_sensors", [False, True])
def test_flow_overrules_two_outdated_reports_in_series(has_status_sensors):
    system = create_substations("single_busbar", "case30", 1)
    node, *switches = find_feeder(system)
    edit_frames = add_crew_reports(dict.fromkeys(switches, Position.OPEN))
    results = start_workers(system if has_status_sensors else remove_statuses(system, switches), 1).run(
        6, edit_frames=edit_frames
    )
    for case, state in results:
        assert_no_false_value(case, state)
    assert state.energized["value"][node]
    assert not (system.sensors.kind[state.rejections["sensor_index"]] == SensorKind.P_INJECTION_MW).any()
    assert list_outcomes(case, state, edit_frames) == [Outcome.EXCLUDED] * 2


@pytest.mark.parametrize("layout", ["single_busbar", "double_busbar"])
def test_imbalance_of_a_busbar_withholds_two_reports_that_isolate_an_unmetered_feeder(layout):
    system = create_substations(layout, "case30", 1)
    node, *switches = find_feeder(system)
    sensors = system.sensors
    is_meter = np.isin(sensors.kind, (SensorKind.P_INJECTION_MW, SensorKind.Q_INJECTION_MVAR))
    system = replace(system, sensors=select_rows(sensors, ~is_meter | (sensors.element_index != node)))
    edit_frames = add_crew_reports(dict.fromkeys(switches, Position.OPEN))
    results = start_workers(remove_statuses(system, switches), 1).run(10, edit_frames=edit_frames)
    assert_settles(results, is_complete=False)


def test_flow_passes_two_assumed_openings_in_an_expanded_group():
    system = create_substations("double_busbar", "case30", 1)
    _, *switches = find_feeder(system)
    other_selector = next(pair[0] for pair in BayFinder(system.grid).list_transfers() if pair[1] in switches)
    system = remove_statuses(open_normally(system, switches), [*switches, other_selector])
    case = create_switched_case(system, switches)
    assert_no_false_value(case, state := estimate_offline(case))
    assert [get_position(case, state, switch)["position"] for switch in switches] == [Position.CLOSED, 0]
    assert not len(state.rejections["sensor_index"])


def test_scheduled_loads_do_not_prove_an_outage_behind_an_assumed_opening():
    system = create_substations("single_busbar", "case30", 1)
    (tie, _), (breaker, _) = (list_line_breakers(system, line) for line in (36, 37))  # Buses 29 and 30 are beyond.
    is_dead = ~create_switched_case(system, [tie, breaker]).is_energized
    assert (system.grid.buses.load_p_mw[is_dead] > 0).sum() == 2
    system = remove_statuses(remove_voltage_sensors(open_normally(system, [tie]), np.flatnonzero(is_dead)), [tie])
    state = estimate_offline(create_switched_case(system, [breaker]))
    assert (state.energized["label"][is_dead] == Label.UNKNOWN).all()


def create_tie_with_bypass(has_bypass):
    """Return a system of two areas with crew reports that expand both ends of a tie, the tie, and its breakers."""
    system = create_substations("single_busbar", "case30")
    ends, finder = get_end_buses(system.grid), BayFinder(system.grid)
    is_tie = (ends < system.partition.bus_start[1]).sum(axis=1) == 1
    flow_mw = np.abs(create_switched_case(system).branch_truth[:, 0])
    tie = int(np.argmin(np.where(is_tie & (flow_mw > 1), flow_mw, np.inf)))
    breakers = [finder.list_breakers(node)[0] for node in ends[tie].tolist()]
    disconnectors = [int(np.argmax(ends[:, 1] == ends[breaker, 0])) for breaker in breakers]
    grid = add_bypasses(system.grid, ends[[tie] * has_bypass, 1], ends[disconnectors[1:] * has_bypass, 0])
    sensors = system.sensors
    sensors = select_rows(
        sensors, (sensors.kind != SensorKind.BREAKER) | ~np.isin(sensors.element_index, disconnectors)
    )
    result = build_system(grid, add_manual_points(grid, sensors), 2)
    row_of_id = {key: row for row, key in enumerate(result.grid.branches.id.tolist())}
    tie, *switches = (row_of_id[key] for key in grid.branches.id[[tie, *breakers, *disconnectors]].tolist())
    assert (get_end_buses(result.grid)[tie] < result.partition.bus_start[1]).sum() == 1
    return result, tie, switches


@pytest.mark.parametrize("has_bypass", [True, False])
def test_assumed_opening_in_another_area_proves_no_outage_of_a_tie(has_bypass):
    system, tie, switches = create_tie_with_bypass(has_bypass)
    edit_frames, nodes = add_crew_reports(dict.fromkeys(switches[2:], Position.OPEN)), get_end_buses(system.grid)[tie]
    *_, (base_case, base), (case, state) = results = start_workers(system).run(8, switches, edit_frames=edit_frames)
    frames = dict(enumerate(edit_frames(case, case.get_frames())))
    past = create_past_estimate(system, case.as_of_us, frames, [Version(base_case.as_of_us, base)]).compute_state({})
    for item in [past, *(item for _, item in results)] if has_bypass else [past, state]:
        assert (item.energized["reason"][nodes] != Reason.DE_ENERGIZED).all()
    for item in (past, state):
        assert (item.energized["reason"][nodes] == Reason.REPORTED_DEAD).tolist() == [not has_bypass] * 2


def test_assumed_closing_of_a_generator_withholds_only_its_own_outage():
    grid = load_grid("case30")
    unit = select_rows(grid.generators, [1], id=np.array([99]), bus_index=np.array([25], np.int32))
    units = concatenate_tables([grid.generators, replace(unit, is_in_service=np.array([False]))])
    grid = replace(grid, generators=units)
    system = build_system(*add_substations(grid, create_sensors(grid, 600, 5, 1), 1, "single_busbar"), 1)
    grid, ends = system.grid, get_end_buses(system.grid)
    node = int(grid.generators.bus_index[grid.generators.id == 99][0])
    (breaker,) = BayFinder(grid).list_breakers(node)
    case = create_switched_case(remove_statuses(system, [breaker]), list_line_breakers(system, 33))
    (load,) = np.flatnonzero(~case.is_energized & (grid.buses.load_p_mw > 0))
    state = estimate_offline(case)
    assert state.energized["reason"][[load, ends[breaker, 0]]].tolist() == [Reason.DE_ENERGIZED] * 2
    assert state.energized["label"][node] == Label.UNKNOWN


@pytest.mark.parametrize("is_applied", [True, False])
def test_assumption_about_one_selector_does_not_overrule_the_report_of_the_other(is_applied):
    system = create_substations("double_busbar", "case30", 1)
    pair = list_loaded_transfer(system, find_loaded_coupler(system))
    edit_frames = add_crew_reports({pair[1]: Position.OPEN}, [] if is_applied else pair)
    workers = start_workers(remove_statuses(system, BayFinder(system.grid).list_transfers()), 1)
    for case, state in workers.run(10, pair, edit_frames=edit_frames):
        assert_no_false_value(case, state)
        assert list_outcomes(case, state, edit_frames) != [Outcome.EXCLUDED]


@pytest.mark.parametrize("is_applied", [True, False])
def test_refutation_of_a_closed_report_in_series_with_an_assumption_overrules_nothing(is_applied):
    system = create_substations("single_busbar", "case30", 1)
    ends, flow_mw = get_end_buses(system.grid), np.abs(create_switched_case(system).branch_truth[:, 0])
    breaker = list_line_breakers(system, int(np.argmax(flow_mw[:10])))[0]
    disconnector = int(np.argmax(ends[:, 1] == ends[breaker, 0]))
    edit_frames = add_crew_reports({disconnector: Position.CLOSED}, [] if is_applied else [disconnector])
    workers = start_workers(remove_statuses(system, [breaker, disconnector]), 1)
    workers.run(2, edit_frames=edit_frames)
    for case, state in workers.run(10, [breaker], edit_frames=edit_frames):
        assert get_position(case, state, disconnector)["position"] != Position.OPEN
        assert list_outcomes(case, state, edit_frames) != [Outcome.EXCLUDED]


@pytest.mark.parametrize("has_invalid_status", [False, True])
def test_transfer_without_a_status_does_not_outvote_the_meter_of_the_coupler(has_invalid_status):
    system = create_substations("double_busbar", "case30", 1)
    pair = list_loaded_transfer(system, coupler := find_loaded_coupler(system))
    system = build_system(system.grid, add_switch_meters(system.sensors, [coupler]), 1)
    workers = start_workers(system if has_invalid_status else remove_statuses(system, pair), 1)
    results = workers.run(8, pair, {pair[1]: Position.INTERMEDIATE} if has_invalid_status else None)
    assert_settles(results, is_complete=False)
    case, state = results[-1]
    assert not np.isin(case.find_sensors(SensorKind.P_FLOW_MW, coupler), state.rejections["sensor_index"]).any()
