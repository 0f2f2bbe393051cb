"""N-1: the batch solver against the what-if's solver and against another program, and what a report claims."""

import json
from dataclasses import replace

import numpy as np
import pandapower
import pytest
from typer.testing import CliRunner

from benchmarks.contingency_reference import ReferenceAnalysis
from gridtwin import offline_contingencies
from gridtwin.cli.main import create_app
from gridtwin.contingency.security.base_cases import prepare_model, prepare_version
from gridtwin.errors import InvalidInputError, NotFoundError
from gridtwin.model.grid import BranchKind
from gridtwin.model.importers import load_model
from gridtwin.model.settings import create_uniform_taps
from gridtwin.model.state import Label, SettingKind, create_unknown_state
from gridtwin.protocol.contingencies import OutageId, create_report
from gridtwin.simulator.placement import create_sensors
from gridtwin.simulator.substations import add_substations
from gridtwin.simulator.synthetic import create_synthetic_grid
from tests.model.support import create_settings
from tests.whatif.cases import CASE_DIRECTORY, create_exact_state, create_system, hide_buses, run_actions
from tests.whatif.networks import create_network

pytestmark = pytest.mark.filterwarnings("ignore")


def load_case(name):
    return load_model(CASE_DIRECTORY / f"{name}.m")[0]


def load_network(network, directory):
    pandapower.to_json(network, directory / "network.json")
    return load_model(directory / "network.json")[0]


def analyze_all(prepared):
    return create_report(prepared.summary, prepared.analysis.analyze_outages(prepared.outages.tolist()))


def assert_solvers_agree(prepared, stride=1, max_fallback_fraction=0.1):
    """Compare the loading of every branch above 20%, which the lowered thresholds make a violation."""
    analysis, numbers = prepared.analysis, prepared.outages[::stride].tolist()
    thresholds = analysis._thresholds
    thresholds.loading_percent[:] = 20
    states = list(analysis.solve_outages(numbers))
    assert analysis.fallback_count <= max_fallback_fraction * len(numbers)
    for number, state in states:
        expected = analysis.solve_as_what_if(number)
        assert (state.has_collapsed, state.exceeds_limit) == (expected.has_collapsed, expected.exceeds_limit)
        assert (state.lost_load_mw, state.min_voltage_pu) == pytest.approx(
            (expected.lost_load_mw, expected.min_voltage_pu), abs=1e-3, nan_ok=True
        )
        assert state.lost_generation_mw == pytest.approx(expected.lost_generation_mw, abs=1)
        values, expected_values = ({item[:2]: item[2] for item in result.violations} for result in (state, expected))
        for kind, index in values.keys() | expected_values.keys():
            threshold = (thresholds.loading_percent, thresholds.low_pu, thresholds.high_pu)[kind][index]
            value, expected_value = (table.get((kind, index), threshold) for table in (values, expected_values))
            assert value == pytest.approx(expected_value, abs=1e-3 if kind else 0.3), (number, kind, index)


@pytest.mark.parametrize(("name", "stride"), [("case30", 1), ("case_ACTIVSg200", 3), ("case_ACTIVSg500", 9)])
def test_batches_agree_with_the_first_step_of_a_what_if(name, stride):
    assert_solvers_agree(prepare_model(load_case(name)), stride)


def test_batches_agree_on_a_version_with_couplers_and_offsets():
    system = create_system(create_synthetic_grid(300, 1))
    state = create_exact_state(system)
    state.branches["value"][:, :4] *= 1.02
    assert (system.grid.branches.kind == 2).any()
    assert_solvers_agree(prepare_version(system, state, 1, 0), 3)


def test_batches_agree_on_a_node_breaker_model_whose_switches_are_listed_only_on_request():
    grid = create_synthetic_grid(120, 1)
    grid = add_substations(grid, create_sensors(grid, 2000, 12, 1), 1)[0]
    is_switch, buses = grid.branches.switch_kind > 0, grid.buses
    rated_row = np.flatnonzero(is_switch & grid.branches.is_from_closed)[5]
    rating_mva = np.where(np.arange(len(is_switch)) == rated_row, 10, grid.branches.rating_mva)
    buses = replace(buses, min_voltage_pu=np.where(buses.min_voltage_pu > 0, 0.99, 0))
    grid = replace(grid, buses=buses, branches=replace(grid.branches, rating_mva=rating_mva))
    rows = analyze_all(prepare_model(grid)).contingencies
    assert not {row.id for row in rows if row.kind == "branch"} & set(grid.branches.id[is_switch])
    assert any(item.kind == "under_voltage" for row in rows for item in row.violations)
    assert_solvers_agree(prepare_model(grid), 3)
    switches = [OutageId("branch", key) for key in grid.branches.id[is_switch][:12].tolist()]
    assert_solvers_agree(prepare_model(grid, switches), max_fallback_fraction=1)


def test_batches_agree_with_two_islands_and_two_external_grids(tmp_path):
    network = create_network(7, (0, 1), (1, 2), (2, 3), (0, 2), (1, 3), (4, 5), (5, 6), (4, 6))
    for bus in (0, 3, 4):
        pandapower.create_ext_grid(network, bus, 1.02)
    pandapower.create_loads(network, [1, 2, 5, 6], [60, 40, 50, 30], 10)
    pandapower.create_gen(network, 2, 20, 1.01, min_q_mvar=-5, max_q_mvar=12, max_p_mw=50)
    assert_solvers_agree(prepare_model(load_network(network, tmp_path)), max_fallback_fraction=0.3)


def test_batches_agree_where_loads_follow_the_voltage(tmp_path):
    network = create_network(4, (0, 1), (1, 2), (2, 3), (0, 2), (1, 3))
    pandapower.create_ext_grid(network, 0, 1.02)
    for bus in (1, 2, 3):
        pandapower.create_load(network, bus, 40, 25, const_z_p_percent=60, const_i_q_percent=70)
    prepared = prepare_model(load_network(network, tmp_path))
    assert prepared.analysis.base.case.response is not None
    assert_solvers_agree(prepared, max_fallback_fraction=0.2)


def test_findings_are_those_of_a_full_newton_solution_by_another_program():
    grid = load_case("case_ACTIVSg200")
    grid = replace(grid, branches=replace(grid.branches, rating_mva=0.75 * grid.branches.rating_mva))
    reference, overload_count = ReferenceAnalysis(grid), 0
    for row in analyze_all(prepare_model(grid)).contingencies:
        table = grid.branches if row.kind == "branch" else grid.generators
        loading, voltage = reference.solve_outage(row.kind, np.flatnonzero(table.id == row.id)[0])
        assert row.max_loading_percent == pytest.approx(np.nanmax(loading), abs=0.5)
        assert row.min_voltage_pu == pytest.approx(np.nanmin(voltage), abs=1e-3)
        assert set(grid.branches.id[loading > 101]) <= {item.element_id for item in row.violations}
        overload_count += (loading > 101).sum()
    assert overload_count > 0


def test_a_result_depends_on_neither_its_batch_nor_the_process_count(monkeypatch):
    monkeypatch.setattr(offline_contingencies, "MIN_PARALLEL_WORK", 0)
    prepared = prepare_model(load_case("case_ACTIVSg200"))
    expected = analyze_all(prepared)
    shuffled = replace(prepared, outages=np.random.default_rng(0).permutation(prepared.outages))
    assert analyze_all(shuffled) == expected
    assert offline_contingencies.analyze_in_processes(prepared, 2) == expected


def create_feeder(tmp_path, load_mw):
    """Two parallel lines supply bus 1, and a third continues to bus 2."""
    network = create_network(3, (0, 1), (0, 1), (1, 2))
    pandapower.create_ext_grid(network, 0, 1.02)
    pandapower.create_loads(network, [1, 2], [load_mw, 5], 0)
    grid = load_network(network, tmp_path)
    buses = replace(grid.buses, min_voltage_pu=np.full(3, 0.5))
    ratings = {"rating_mva": np.full(3, 100.0), "rating_voltage_pu": np.full(3, np.nan)}
    return replace(grid, buses=buses, branches=replace(grid.branches, **ratings))


def test_findings_rank_by_emergency_rating_normal_rating_and_lost_load(tmp_path):
    grid = create_feeder(tmp_path, 105)
    grid = replace(grid, branches=replace(grid.branches, emergency_rating_mva=np.array([130, np.nan, np.nan])))
    rows = [row for row in analyze_all(prepare_model(grid)).contingencies if row.kind == "branch"]
    assert [(row.id, row.outcome, row.finding) for row in rows] == [
        (0, "violation", "limit"),
        (1, "violation", "normal_rating"),
        (2, "violation", "lost_load"),
    ]
    assert [(item.element_id, item.limit) for row in rows for item in row.violations] == [(1, 100), (0, 130)]
    assert rows[2].lost_load_mw == pytest.approx(5)


def test_a_case_without_a_solution_is_the_first_finding():
    row = analyze_all(prepare_model(load_case("case14"))).contingencies[0]
    assert (row.id, row.outcome, row.max_loading_percent, row.min_voltage_pu) == (1, "no_solution", None, None)
    assert row.lost_load_mw > 0


def test_no_outage_that_keeps_a_violation_of_the_base_case_is_secure():
    report = analyze_all(prepare_model(load_case("case14")))
    assert report.existing_violations
    assert report.outcome_counts["secure"] == 0
    assert sum(row.finding is None for row in report.contingencies) > 15


def test_an_unfinished_or_unanswerable_analysis_is_not_secure():
    system = create_system(load_case("case_ACTIVSg200"))
    state = create_exact_state(system)
    report = analyze_all(prepare_version(system, state, 1, 0))
    [first, second, *_] = (OutageId(row.kind, row.id) for row in report.contingencies if row.outcome == "secure")
    prepared = prepare_version(system, state, 1, 0, [first, second, first])
    assert analyze_all(prepared).verdict == "secure"
    assert analyze_all(replace(prepared, outages=prepared.outages[:1])).verdict == "incomplete"
    unknown = create_unknown_state(len(state.buses), len(state.branches), len(state.breakers))
    report = analyze_all(prepare_version(system, unknown, 1, 0))
    assert (report.verdict, report.cannot_answer, report.contingencies) == (
        "incomplete",
        "The version has no voltage.",
        [],
    )


def test_rows_near_unknown_inputs_are_flagged_and_match_their_what_ifs():
    system = create_system(load_case("case_ACTIVSg200"))
    state, branches = create_exact_state(system), system.grid.branches
    index = np.argmax(system.grid.buses.load_p_mw[branches.from_bus_index])
    hide_buses(system, state, np.isin(np.arange(200), [branches.from_bus_index[index], branches.to_bus_index[index]]))
    report = analyze_all(prepare_version(system, state, 1, 0))
    flagged = {row.id for row in report.contingencies if row.kind == "branch" and row.has_assumed_inputs}
    assert branches.id[index] in flagged
    assert len(flagged) < len(branches) / 4
    assert any("injections" in text for text in report.assumptions)
    row = next(row for row in report.contingencies if row.finding == "lost_load")
    assert run_actions(system, state, [(f"lose_{row.kind}", row.id)]).steps[0].lost_mw == pytest.approx(
        row.lost_load_mw
    )


@pytest.fixture
def secure_system(tmp_path):
    """Two meshed islands, each with two external grids."""
    network = create_network(6, (0, 1), (1, 2), (0, 2), (3, 4), (4, 5), (3, 5))
    for bus in (0, 1, 3, 4):
        pandapower.create_ext_grid(network, bus, 1.02)
    pandapower.create_loads(network, [2, 5], [10, 10], 1)
    grid = load_network(network, tmp_path)
    system = create_system(replace(grid, buses=replace(grid.buses, min_voltage_pu=np.full(6, 0.9))))
    assert analyze_all(prepare_version(system, create_exact_state(system), 1, 0)).verdict == "secure"
    return system


@pytest.mark.parametrize("hidden_ids", [[3, 4, 5], [1, 2, 3, 4, 5]])
def test_buses_without_a_known_voltage_are_unchecked(secure_system, hidden_ids):
    state = create_exact_state(secure_system)
    hide_buses(secure_system, state, np.isin(secure_system.grid.buses.id, hidden_ids))
    report = analyze_all(prepare_version(secure_system, state, 1, 0))
    assert (report.verdict, sorted(report.unchecked_bus_ids)) == ("incomplete", hidden_ids)
    assert "no known voltage" in report.warnings[0]


def test_a_blackout_is_not_secure(secure_system):
    state = create_exact_state(secure_system)
    state.buses["value"], state.branches["value"], state.energized["value"] = 0, 0, 0
    report = analyze_all(prepare_version(secure_system, state, 1, 0))
    assert (report.verdict, report.cannot_answer) == ("incomplete", "The version has no voltage.")


def test_a_published_violation_that_the_base_case_lacks_is_not_secure(secure_system):
    state = create_exact_state(secure_system)
    state.buses["value"][secure_system.grid.buses.id == 2, 0] = 0.89
    report = analyze_all(prepare_version(secure_system, state, 1, 0))
    assert ([item.kind for item in report.existing_violations], report.verdict) == (["under_voltage"], "insecure")


def test_rows_near_an_unknown_tap_or_unit_status_are_flagged():
    grid = load_case("case_ACTIVSg200")
    rows = np.flatnonzero(grid.branches.kind == BranchKind.TRANSFORMER)[:1]
    taps = create_uniform_taps(grid.branches, rows, lowest=-5, highest=5, initial=0, ratio_step=0.01)
    system = create_system(replace(grid, taps=taps))
    branches, generators = system.grid.branches, system.grid.generators
    tap_row, unit_bus = system.grid.taps.branch_index[0], generators.bus_index[~generators.is_in_service][0]
    [unit_row] = np.flatnonzero((branches.from_bus_index == unit_bus) | (branches.to_bus_index == unit_bus))
    settings = create_settings((SettingKind.TAP_POSITION, tap_row, np.nan))
    settings["label"] = Label.UNKNOWN
    outages = [OutageId("branch", key) for key in branches.id[[tap_row, unit_row]].tolist()]
    report = analyze_all(prepare_version(system, replace(create_exact_state(system), settings=settings), 1, 0, outages))
    assert [row.has_assumed_inputs for row in report.contingencies] == [True, True]


def run_command(*arguments):
    return CliRunner().invoke(create_app(), ["contingencies", *map(str, arguments)], catch_exceptions=False)


def test_the_command_writes_a_row_for_each_branch_and_generator_in_service(tmp_path):
    grid, output = load_case("case_ACTIVSg200"), tmp_path / "n1.json"
    assert run_command(CASE_DIRECTORY / "case_ACTIVSg200.m", "--jobs", 2, "--output", output).exit_code == 0
    rows = json.loads(output.read_text())["contingencies"]
    expected = [("branch", key) for key in grid.branches.id[grid.branches.is_from_closed]]
    expected += [("generator", key) for key in grid.generators.id[grid.generators.is_in_service]]
    assert sorted((row["kind"], row["id"]) for row in rows) == sorted(expected)
    assert {"outcome", "max_loading_percent", "min_voltage_pu", "lost_load_mw"} <= rows[0].keys()


def test_the_command_refuses_an_unknown_branch_and_sensors_without_readings(tmp_path):
    arguments = CASE_DIRECTORY / "case14.m", "--output", tmp_path / "n1.json"
    with pytest.raises(NotFoundError, match="branch id='99'"):
        run_command(*arguments, "--branch", 99)
    with pytest.raises(InvalidInputError, match="pass --readings"):
        run_command(*arguments, "--sensors", tmp_path / "sensors.csv")
    assert not (tmp_path / "n1.json").exists()


def test_the_command_uses_the_estimate_from_readings(tmp_path):
    grid, sensors, readings = load_case("case9"), ["sensor_id,gateway_id,kind,element_id,side,sigma"], []
    system = create_system(replace(grid, buses=replace(grid.buses, load_p_mw=0.5 * grid.buses.load_p_mw)))
    for bus_id, values in zip(system.grid.buses.id, create_exact_state(system).buses["value"], strict=True):
        for kind, column in (("voltage_pu", 0), ("p_injection_mw", 2), ("q_injection_mvar", 3)):
            sensors.append(f"{kind}-{bus_id},gateway,{kind},{bus_id},,0.01")
            readings.append(f"{kind}-{bus_id},2026-01-08T12:00:00Z,{values[column]}")
    (tmp_path / "sensors.csv").write_text("\n".join(sensors))
    (tmp_path / "readings.csv").write_text("\n".join(["sensor_id,event_time,value", *readings]))
    files = "--sensors", tmp_path / "sensors.csv", "--readings", tmp_path / "readings.csv"
    report = json.loads(run_command(CASE_DIRECTORY / "case9.m", *files, "--generator", 2, "-o", "-").stdout)
    [row] = report["contingencies"]
    expected_mw = create_exact_state(system).buses["value"][system.grid.buses.id == 2, 2].item()
    assert row["lost_generation_mw"] == pytest.approx(expected_mw, abs=0.1)
    assert expected_mw < 130
    assert report["as_of"].startswith("2026-01-08T12:00:00")


@pytest.mark.parametrize(("distance_pu", "is_listed"), [(-1e-5, True), (4e-4, True), (7e-4, False)])
def test_a_voltage_within_the_accuracy_of_its_limit_is_a_violation(distance_pu, is_listed):
    """On case9241pegase, three voltages that a full Newton solution has 1e-5 pu below their limit were missed."""
    grid, outages = load_case("case14"), [OutageId("branch", 17)]
    grid = replace(grid, buses=replace(grid.buses, min_voltage_pu=np.zeros(14), max_voltage_pu=np.full(14, 2.0)))
    prepared = prepare_model(grid, outages)
    lowest_pu = analyze_all(prepared).contingencies[0].min_voltage_pu
    assert np.nanmin(prepared.analysis.base.solution.magnitude_pu) > lowest_pu + 0.005
    grid.buses.min_voltage_pu[:] = lowest_pu - distance_pu
    (row,) = analyze_all(prepare_model(grid, outages)).contingencies
    assert (row.outcome, row.finding) == (("violation", "limit") if is_listed else ("secure", None))
    assert [item.kind for item in row.violations] == ["under_voltage"] * is_listed
