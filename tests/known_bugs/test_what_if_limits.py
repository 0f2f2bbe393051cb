"""Open bugs of what-ifs. Each is in the README's known issues."""

import copy

import pandapower
import pandas
import pytest
from pandapower.control.util.auxiliary import create_q_capability_characteristics_object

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


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="Z67: the model keeps one point of a capability curve")
def test_a_capability_curve_applies_at_the_published_output(tmp_path):
    truth = create_parallel_network(160, 60)
    truth.bus["min_vm_pu"], truth.bus["max_vm_pu"] = 0.93, 1.1
    curve = {
        "id_q_capability_characteristic": 0,
        "reactive_capability_curve": True,
        "curve_style": "straightLineYValues",
    }
    pandapower.create_gen(truth, 1, 100, 1.0, max_p_mw=100, min_q_mvar=-25, max_q_mvar=25, **curve)
    columns = {"id_q_capability_curve": 0, "p_mw": [10.0, 100.0], "q_min_mvar": -25.0, "q_max_mvar": [90.0, 25.0]}
    truth["q_capability_curve_table"] = pandas.DataFrame(columns)
    create_q_capability_characteristics_object(truth)
    model = copy.deepcopy(truth)
    model.gen["p_mw"] = 10.0
    assert solve_network(truth, [0]).res_bus.vm_pu[1] < 0.91
    assert run_actions(*estimate_network(tmp_path, model, solve_network(truth)), [("lose_branch", 0)]).violations
