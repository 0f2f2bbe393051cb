"""Open bugs of what-ifs. Each is in the README's known issues."""

import copy

import pandapower
import pytest

from tests.whatif.cases import run_actions
from tests.whatif.networks import create_network, estimate_network, solve_network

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


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="Z64: a pump with a rating supplies its own island")
def test_a_rated_pump_that_is_islanded_counts_as_lost(tmp_path):
    model = create_network(2, (0, 1))
    pandapower.create_ext_grid(model, 0)
    pandapower.create_gen(model, 1, -60, sn_mva=70)
    assert run_actions(*estimate_network(tmp_path, model), [("lose_branch", 0)]).lost_mw > 59
