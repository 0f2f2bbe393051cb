"""Open bugs of what-ifs. Each is in the README's known issues."""

import copy

import pandapower
import pytest

from tests.whatif.cases import run_actions
from tests.whatif.networks import create_network, estimate_network, solve_network
from tests.whatif.test_unit_outputs import create_feeder, run_with_changed_unit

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


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="Z35: the model does not show storage without a schedule")
def test_unscheduled_storage_beside_a_running_unit_starts_no_retired_unit(tmp_path):
    model = create_feeder()
    pandapower.create_gen(model, 2, 50, 1.02, max_p_mw=200, in_service=False)
    pandapower.create_sgen(model, 2, 1)
    pandapower.create_storage(model, 2, 0, 10)
    result, _ = run_with_changed_unit(tmp_path, model, "storage", ("lose_branch", 0), p_mw=-5.0)
    assert result.lost_mw >= 79
