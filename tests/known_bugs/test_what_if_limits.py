"""Open bugs of what-ifs. Each is in docs/known-issues.md."""

import copy

import pandapower
import pytest

from tests.whatif.cases import run_actions
from tests.whatif.networks import create_network, estimate_network, get_final_flow, solve_network
from tests.whatif.test_ambiguous_inputs import run_with_hidden_unit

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


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="Z78: one version does not determine a ring's impedances")
def test_a_ring_of_couplers_has_its_true_split_after_a_load_is_lost(tmp_path):
    """Coupler 2 carries nothing between equal loads, so every impedance of it gives the same readings."""
    truth = create_network(6, (1, 2), (1, 3), (2, 3), (0, 1), (2, 4), (3, 5))
    truth.line.loc[[0, 1, 2], ["r_ohm_per_km", "x_ohm_per_km"]] = [[0, 0.002], [0, 0.002], [0, 0.008]]
    pandapower.create_ext_grid(truth, 0)
    pandapower.create_loads(truth, [4, 5], 100, 10)
    model = copy.deepcopy(truth)
    model.line.loc[[0, 1, 2], "x_ohm_per_km"] = 0.0
    pandapower.set_user_pf_options(truth, tolerance_mva=1e-5)
    system, state = estimate_network(tmp_path, model, solve_network(truth))
    flow_mw = get_final_flow(system, state, run_actions(system, state, [("lose_branch", 5)]), 0)
    assert flow_mw == pytest.approx(solve_network(truth, [5]).res_line.p_from_mw[0], abs=5)


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="Z86: variants do not vary the status of a unit")
@pytest.mark.parametrize("is_in_service", [False, True])
def test_the_range_covers_an_island_whose_only_regulating_unit_is_offline(tmp_path, is_in_service):
    result = run_with_hidden_unit(tmp_path, is_in_service)
    assert (result.outcome_range.max_lost_mw if result.outcome_range else result.lost_mw) > 45
