"""An outage or a step takes the whole three-winding transformer, and a study starts from its version's grid."""

from dataclasses import replace

import numpy as np
import pandapower
import pytest

from gridtwin.contingency.security.base_cases import prepare_version
from gridtwin.model.importers import load_model
from gridtwin.protocol.contingencies import OutageId, create_report
from tests.contingency import networks
from tests.contingency.test_switching import list_problems, run_order
from tests.whatif.cases import create_exact_state, create_system, run_actions
from tests.whatif.networks import create_network, estimate_network, solve_network

pytestmark = pytest.mark.filterwarnings("ignore")
WINDING_IDS = [2_000_000, 3_000_000, 4_000_000]


def analyze_version(system, state, outages=None, max_violation_count=None):
    prepared = prepare_version(system, state, 1, 0, outages)
    rows = prepared.analysis.analyze_outages(prepared.outages.tolist(), max_violation_count)
    return create_report(prepared.summary, rows)


@pytest.fixture(scope="module")
def meshed(tmp_path_factory):
    """Return a system with a three-winding transformer in a mesh, and the loading of line 0 without it."""
    net = create_network(3, (0, 2), (0, 1), (1, 2), rating_mva=100)
    net.line.loc[[1, 2], "max_i_ka"] = 10.0
    pandapower.create_ext_grid(net, 0)
    pandapower.create_loads(net, [1, 2], [20, 160], 0)
    pandapower.create_transformer3w_from_parameters(
        net, 0, 1, 2, *[110] * 3, *[500] * 3, *[10] * 3, *[0.5] * 3, pfe_kw=0, i0_percent=0
    )
    pandapower.to_json(net, str(path := tmp_path_factory.mktemp("model") / "model.json"))
    net.trafo3w["in_service"] = False
    return create_system(load_model(path)[0]), solve_network(net).res_line.loading_percent[0]


def test_each_winding_s_row_is_the_outage_of_the_whole_transformer(meshed):
    system, expected_percent = meshed
    rows = [row for row in analyze_version(system, create_exact_state(system)).contingencies if row.id in WINDING_IDS]
    assert [(row.outcome, row.max_loading_percent) for row in rows] == [
        ("violation", pytest.approx(expected_percent, abs=0.1))
    ] * 3


def test_a_what_if_and_an_order_switch_the_whole_transformer(meshed):
    system, expected_percent = meshed
    state = create_exact_state(system)
    assert (
        sorted(run_actions(system, state, [("lose_branch", WINDING_IDS[1])]).steps[0].opened_branch_ids) == WINDING_IDS
    )
    result = run_order(
        system, state, ("open_branch", WINDING_IDS[0]), ("close_branch", WINDING_IDS[2]), max_angle_deg=1
    )
    assert list_problems(result) == [["overload"], ["angle"]]
    assert result.steps[0].violations[0].value == pytest.approx(expected_percent, abs=0.1)
    assert result.steps[1].violations == []


def test_a_transformer_is_named_by_its_own_source_id(tmp_path):
    stations, windings = networks.create_stations(1, 1, 1), {}
    stations[0].add_generator("G", 50)
    for number, station in enumerate(stations, 1):
        station.add_load(f"LOAD{number}", 10)
        values = {"node": station.add_bay(f"T.{number}"), "rated_u": networks.BASE_KV, "r": 0.1, "x": 5, "g": 0, "b": 0}
        windings |= {f"voltage_level{number}_id": station.name} | {f"{key}{number}": values[key] for key in values}
    stations[0].network.create_3_windings_transformers(id="7", rated_u0=networks.BASE_KV, **windings)
    system = networks.import_system(stations[0].network, tmp_path)
    for source_id in ("7", "7/3"):
        [row] = analyze_version(system, create_exact_state(system), [OutageId("branch", source_id)]).contingencies
        assert row.lost_load_mw == pytest.approx(20)


def create_weak_stations(load_mvar):
    first, second = networks.create_stations(1, 1)
    for number in "12":
        first.add_generator(f"G{number}", 65)
        second.add_load(f"LOAD{number}", 65, load_mvar)
        first.add_line(f"L{number}", second, x_ohm=13)
    return first.network


def test_unmetered_loads_on_one_busbar_draw_the_published_reactive_power(tmp_path):
    truth, model = (networks.import_system(create_weak_stations(load_mvar), tmp_path) for load_mvar in (31, 5))
    state, grid = create_exact_state(truth), model.grid
    [expected] = analyze_version(truth, state, outages := [OutageId("branch", "L1")]).contingencies
    networks.hide_values(state.buses, (networks.find_rows(grid.buses, "LOAD1", "LOAD2"), slice(2, 4)))
    networks.hide_values(state.branches, np.char.startswith(grid.branches.source_id, b"LOAD"))
    [row] = analyze_version(model, state, outages).contingencies
    assert (row.outcome, row.min_voltage_pu) == ("violation", pytest.approx(expected.min_voltage_pu, abs=1e-3))


def test_nothing_is_secure_or_passes_where_the_base_case_departs_from_the_version(tmp_path):
    net = create_network(2, (0, 1), (0, 1))
    pandapower.create_ext_grid(net, 0)
    pandapower.create_load(net, 1, 120, 60)
    system, state = estimate_network(tmp_path, net)
    outages = [OutageId("branch", 0)]
    assert analyze_version(system, state, outages).verdict == "secure"
    branches = replace(system.grid.branches, reactance_pu=0.1 * system.grid.branches.reactance_pu)
    system = replace(system, grid=replace(system.grid, branches=branches))
    report = analyze_version(system, state, outages)
    assert (report.verdict, report.contingencies[0].has_assumed_inputs) == ("incomplete", True)
    assert 1 in report.unchecked_bus_ids
    assert report.departing_bus_ids == report.unchecked_bus_ids
    assert list_problems(run_order(system, state, ("open_branch", 0))) == [["assumed_input"]]
    assert "does not reproduce" in " ".join(run_actions(system, state, [("lose_branch", 0)]).warnings)


def test_a_row_lists_each_violation_that_raises_an_alarm(tmp_path):
    net = create_network(6, (0, 1), (0, 1), *((1, bus) for bus in range(2, 6)), rating_mva=125)
    net.line.loc[[0, 1], "x_ohm_per_km"], net.bus["min_vm_pu"] = 25.0, 0.9
    pandapower.create_ext_grid(net, 0)
    pandapower.create_loads(net, range(2, 6), 25, 12)
    [row] = analyze_version(*estimate_network(tmp_path, net), [OutageId("branch", 0)], 2).contingencies
    assert sorted(item.kind for item in row.violations) == ["overload", *["under_voltage"] * 5]
