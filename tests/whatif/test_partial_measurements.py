"""A what-if uses what the version shows indirectly."""

import copy

import pandapower
import pytest

from tests.whatif.cases import run_actions
from tests.whatif.networks import create_network, estimate_network, get_final_flow, solve_network

pytestmark = pytest.mark.filterwarnings("ignore")


def lose_dc_line(directory, sending_load_mw, omitted_sensors=()):
    """The line carries 80 MW instead of its scheduled 20, to a bus with a load of 120 MW."""
    model = create_network(3, (0, 1), (0, 2))
    pandapower.create_ext_grid(model, 0, 1.02)
    pandapower.create_dcline(model, 1, 2, 20, 0, 0, 1.015, 1.015, max_p_mw=100)
    pandapower.create_loads(model, [1, 2], [sending_load_mw, 120], [0, 5])
    truth = copy.deepcopy(model)
    truth.dcline["p_mw"] = 80
    system, state = estimate_network(directory, model, solve_network(truth), omitted_sensors)
    return system, state, run_actions(system, state, [("lose_substation", "B1")])


def test_a_dc_line_has_the_power_that_one_terminal_shows(tmp_path):
    system, state, result = lose_dc_line(tmp_path, 0)
    assert get_final_flow(system, state, result, 1) == pytest.approx(121, abs=1)
    assert result.assumed_outputs == []


def test_a_dc_line_that_no_terminal_shows_is_listed_as_assumed(tmp_path):
    assert lose_dc_line(tmp_path, 30)[2].assumed_outputs


def test_a_dc_line_whose_lone_terminal_has_an_unknown_injection_is_listed_as_assumed(tmp_path):
    result = lose_dc_line(tmp_path, 0, ("p0from", "p0to", "q0from", "q0to", "v1"))[2]
    assert result.assumed_outputs


def test_an_overload_that_a_lower_bound_shows_is_not_new(tmp_path):
    model = create_network(3, (0, 1), (0, 2), rating_mva=50)
    pandapower.create_ext_grid(model, 0, 1.02)
    pandapower.create_loads(model, [1, 2], [80, 10], [10, 1])
    system, state = estimate_network(tmp_path, model, omitted_sensors=("q0from", "q0to", "v1"))
    result = run_actions(system, state, [("lose_branch", 1)])
    assert result.violations == []
    assert [(item.kind, item.element_id) for item in result.existing_violations] == [("overload", 0)]
    assert result.existing_violations[0].is_lower_bound


def test_an_overload_that_only_the_base_case_shows_is_not_new(tmp_path):
    model = create_network(3, (0, 1), (0, 2), rating_mva=50)
    pandapower.create_ext_grid(model, 0, 1.02)
    pandapower.create_loads(model, [1, 2], [45, 10], [35, 1])
    system, state = estimate_network(tmp_path, model, omitted_sensors=("q0from", "q0to", "v1"))
    result = run_actions(system, state, [("lose_branch", 1)])
    assert result.violations == []
    assert [(item.element_id, item.label) for item in result.existing_violations] == [(0, "simulated")]
