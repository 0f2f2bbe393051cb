"""Open bugs of what-ifs. Each is in the README's known issues."""

import copy

import pandapower
import pytest

from tests.whatif.cases import run_actions
from tests.whatif.networks import create_network, create_parallel_network, estimate_network, solve_network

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


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="Z15: voltage-dependent injections have constant power")
@pytest.mark.parametrize("element", ["svc", "xward", "impedance_load"])
def test_an_injection_follows_its_voltage(tmp_path, element):
    model = create_parallel_network(70, 25)
    if element == "svc":
        pandapower.create_svc(model, 1, 20, -40, 1.005, 140)
    elif element == "xward":
        pandapower.create_xward(model, 1, 0, 0, 0, 0, 0.1, 5, 1.02)
    else:
        model.load[["const_z_p_percent", "const_z_q_percent"]] = 100.0
        pandapower.set_user_pf_options(model, max_iteration=100)
    result = run_actions(*estimate_network(tmp_path, model), [("lose_branch", 0)])
    change = next(item for item in result.flow_changes if item.branch_id == 1)
    assert change.q_from_mvar == pytest.approx(solve_network(model, [0]).res_line.q_from_mvar[1], abs=1)
