"""Open bugs of what-ifs. Each is in the README's known issues."""

import copy

import pandapower
import pytest

from tests.whatif.cases import run_actions
from tests.whatif.networks import create_network, estimate_network, get_final_flow, solve_network

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="E22: variants do not vary the line parameters")
def test_the_range_covers_a_trip_that_an_error_of_a_reactance_hides(tmp_path):
    """Line 1 carries nothing until line 0 is lost, so no reading shows that its reactance is 20% lower."""
    model = create_network(3, (0, 1), (0, 2), (0, 2), (1, 2), rating_mva=1000)
    pandapower.create_ext_grid(model, 0, 1.0)
    pandapower.create_load(model, 1, 200)
    model.line.loc[0, ["r_ohm_per_km", "x_ohm_per_km"]] = 0.001, 0.004
    model.line.loc[1, "max_i_ka"] = 106 / 110 / 3**0.5
    truth = copy.deepcopy(model)
    truth.line.loc[1, "x_ohm_per_km"] *= 0.8
    system, state = estimate_network(tmp_path, model, solve_network(truth))
    result = run_actions(system, state, [("lose_branch", 0)])
    if solve_network(truth, [0]).res_line.loading_percent[1] < 103:
        pytest.fail("the true grid has no overload")
    assert len(result.steps) > 1 or result.outcome_range is not None


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="Z63: load beside storage is taken from the schedules")
def test_a_bus_whose_load_and_storage_are_off_loses_nothing(tmp_path):
    truth = create_network(3, (0, 1), (0, 2))
    pandapower.create_ext_grid(truth, 0)
    pandapower.create_load(truth, 2, 20, 5)
    model = copy.deepcopy(truth)
    pandapower.create_load(model, 1, 60, 5)
    pandapower.create_storage(model, 1, -50, 100)
    result = run_actions(*estimate_network(tmp_path, model, solve_network(truth)), [("lose_branch", 0)])
    assert result.lost_mw < 5 or result.outcome_range is not None


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="Z73: a consuming plant is put at its schedule")
def test_a_plant_that_draws_auxiliary_power_loses_only_that(tmp_path):
    truth = create_network(2, (0, 1))
    pandapower.create_ext_grid(truth, 0)
    pandapower.create_sgen(truth, 1, -3)
    model = copy.deepcopy(truth)
    model.sgen["p_mw"] = 80.0
    assert run_actions(*estimate_network(tmp_path, model, solve_network(truth)), [("lose_branch", 0)]).lost_mw < 5


@pytest.mark.xfail(raises=AssertionError, strict=False, reason="Z78: only a pair of couplers keeps its split")
def test_the_loss_of_one_of_three_couplers_keeps_the_split_of_the_others(tmp_path):
    truth = create_network(4, (0, 1), (1, 2), (1, 2), (1, 2), (2, 3))
    truth.line.loc[[1, 2, 3], ["r_ohm_per_km", "x_ohm_per_km"]] = [[0, 0.001], [0, 0.002], [0, 0.006]]
    pandapower.create_ext_grid(truth, 0)
    pandapower.create_load(truth, 3, 200, 10)
    model = copy.deepcopy(truth)
    model.line.loc[[1, 2, 3], "x_ohm_per_km"] = 0.0
    system, state = estimate_network(tmp_path, model, solve_network(truth))
    result = run_actions(system, state, [("lose_branch", 1)])
    assert get_final_flow(system, state, result, 2) == pytest.approx(150, abs=5)
