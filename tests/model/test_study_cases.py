"""Other programs read a study case, and solve it to the state from which it was exported."""

from dataclasses import replace
from functools import cache

import numpy as np
import pypowsybl
import pytest

from gridtwin.errors import InvalidInputError
from gridtwin.model.assembly import build_system
from gridtwin.model.export import get_file_format
from gridtwin.model.grid import BranchKind
from gridtwin.model.importers import read_model
from gridtwin.model.power_flow import solve_power_flow
from gridtwin.model.state import create_unknown_state
from gridtwin.model.tables import encode_text
from gridtwin.simulator.placement import create_sensors
from gridtwin.study_cases import export_state
from gridtwin.study_cases.case import create_study_case
from tests.estimation.support import create_case, load_grid
from tests.model.test_powsybl import PARAMETERS
from tests.topology.support import (
    create_substations,
    create_switched_case,
    estimate_offline,
    find_loaded_coupler,
    find_loaded_line,
    list_line_breakers,
)

pytestmark = pytest.mark.filterwarnings("ignore")
HOSTILE_NAME = 'a\', <b> & "c" / ö\n0 / END'


@cache
def create_node_breaker_estimate():
    """With a busbar split, and a line that is open at one end."""
    system = create_substations("double_busbar", "case30")
    operated = [find_loaded_coupler(system), list_line_breakers(system, find_loaded_line(system))[0]]
    case = create_switched_case(system, operated, noise=0)
    return case, estimate_offline(case)


@cache
def create_bus_branch_estimate():
    """With transformers, a phase shifter, emergency ratings, a half-open line and a de-energized load."""
    grid = load_grid("case57")
    branches, count = grid.branches, len(grid.branches)
    shift_deg = 2.0 * (np.arange(count) == np.argmax(branches.kind == BranchKind.TRANSFORMER))
    ratings = {"rating_mva": np.full(count, 200.0), "emergency_rating_mva": np.full(count, 250.0)}
    names = encode_text([HOSTILE_NAME] * len(grid.buses))
    grid = replace(
        grid, buses=replace(grid.buses, name=names), branches=replace(branches, shift_deg=shift_deg, **ratings)
    )
    system = build_system(grid, create_sensors(grid, 25 * len(grid.buses), 9, 1), 2)
    radial, meshed = (int(np.argmax(system.grid.branches.id == number)) for number in (45, 5))
    case = create_case(system, open_ends=[(radial, 0), (radial, 1), (meshed, 0)], noise=0)
    assert not case.is_energized.all()
    return case, estimate_offline(case)


def export_case(directory, name, system, state):
    path = directory / name
    path.write_bytes(export_state(system, state, None, 7, 1_800_000_000_000_000, get_file_format(path)))
    return path


@pytest.mark.parametrize("create_estimate", [create_node_breaker_estimate, create_bus_branch_estimate])
@pytest.mark.parametrize("name", ["a_study.m", "a.raw", "a.xiidm"])
def test_power_flow_of_a_study_case_is_the_estimate(tmp_path, create_estimate, name):
    case, state = create_estimate()
    path, model = export_case(tmp_path, name, case.system, state), case.system.grid
    flow = solve_power_flow(grid := read_model(path).grid)
    for true_pu in case.bus_truth[case.is_energized, 0]:
        assert np.abs(np.abs(flow.voltage_pu) - true_pu).min() < 1e-4
    expected_mw = np.abs(case.branch_truth[model.branches.kind != BranchKind.COUPLER, 0])
    np.testing.assert_allclose(np.sort(np.abs(flow.from_power_mva.real)), np.sort(expected_mw), atol=0.02)
    for column in ("max_q_mvar", "min_q_mvar", "min_p_mw"):
        assert sorted(getattr(grid.generators, column)) == pytest.approx(sorted(getattr(model.generators, column)))
    assert grid.generators.max_p_mw.sum() == pytest.approx(model.generators.max_p_mw.sum())
    # An unmetered load beside a unit is assumed.
    assert grid.buses.load_p_mw.sum() == pytest.approx(model.buses.load_p_mw[case.is_energized].sum(), rel=0.02)
    if name == "a.raw" and model.branches.emergency_rating_mva[0] == 250:  # pypowsybl reads only the first rating.
        assert path.read_text().count(",200.0,250.0,250.0,") == len(model.branches)
    for column in ("rating_mva", "emergency_rating_mva")[: 1 if name == "a.raw" else 2]:
        actual, expected = (getattr(table.branches, column) for table in (grid, model))
        assert np.nansum(actual) == pytest.approx(np.nansum(expected))
    if name != "a_study.m":
        network = pypowsybl.network.load(path)
        assert pypowsybl.loadflow.run_ac(network, PARAMETERS)[0].status.name == "CONVERGED"
        actual_mw = network.get_branches()["p1"].abs().fillna(0)
        np.testing.assert_allclose(np.sort(actual_mw), np.sort(expected_mw), atol=0.05)


def test_what_the_state_does_not_determine_is_labelled_as_assumed(tmp_path):
    system = create_substations("double_busbar", "case30")
    study = create_study_case(system, state := estimate_offline(create_switched_case(system)))
    assert len(study.buses) == 30
    assert set(study.bus_labels[:, 0]) == {"observed", "inferred"}
    assert set(study.bus_labels[:, 2]) == set(study.branch_labels) == {"inferred"}
    unknown = create_unknown_state(len(state.buses), len(state.branches), len(state.breakers))
    study = create_study_case(system, unknown)
    assert set(study.bus_labels[:, 0]) == set(study.bus_labels[:, 2]) == set(study.generator_labels) == {"assumed"}
    assert set(study.bus_labels[study.buses.load_p_mw != 0, 1]) == {"assumed"}
    for name in ("a_study.m", "a.raw", "a.xiidm"):
        text = (path := export_case(tmp_path, name, system, unknown)).read_text()
        assert "assumed" in text
        assert "nan" not in text.lower().replace("permanent", "")
        assert solve_power_flow(read_model(path).grid).is_converged


def test_study_case_needs_all_areas():
    case, state = create_node_breaker_estimate()
    with pytest.raises(InvalidInputError, match="format=raw needs all 2 areas"):
        export_state(case.system, state, [0], 1, 0, "raw")
