"""An outcome that errors within the version's sigmas would change is not given as the only one."""

import copy

import pandapower
import pytest

from tests.whatif.cases import get_loss_range, run_actions
from tests.whatif.networks import create_network, estimate_network, solve_network

pytestmark = pytest.mark.filterwarnings("ignore")


def lose_parallel_line(directory, load_mw, mode):
    """Lose one of two lines of 100 MVA, whose flows have a sigma of 1 MW."""
    net = create_network(2, (0, 1), (0, 1), rating_mva=100)
    pandapower.create_ext_grid(net, 0, 1.0)
    pandapower.create_load(net, 1, load_mw)
    system, state = estimate_network(directory, net)
    state.branches["sigma"][:, [0, 2]] = 1
    return run_actions(system, state, [("lose_branch", 0)], mode)


@pytest.mark.parametrize("mode", ["ac", "dc"])
@pytest.mark.parametrize(("load_mw", "lost_mw"), [(99, 0), (102, 102)])
def test_a_trip_within_the_noise_gives_both_outcomes(tmp_path, load_mw, lost_mw, mode):
    result = lose_parallel_line(tmp_path, load_mw, mode)
    assert result.lost_mw == pytest.approx(lost_mw, abs=0.2)
    assert result.outcome_range is not None
    actual = result.outcome_range.min_lost_mw, result.outcome_range.max_lost_mw
    assert actual == pytest.approx((0, load_mw), abs=0.2)
    assert any("within the version's sigmas" in warning for warning in result.warnings)


@pytest.mark.parametrize(("load_mw", "lost_mw"), [(80, 0), (130, 130)])
def test_an_outcome_far_from_a_threshold_has_a_narrow_range_and_no_warning(tmp_path, load_mw, lost_mw):
    result = lose_parallel_line(tmp_path, load_mw, "ac")
    assert get_loss_range(result) == pytest.approx((lost_mw, lost_mw), abs=0.1)
    assert (result.near_pickups, result.warnings) == ([], [])


@pytest.mark.parametrize("mode", ["ac", "dc"])
def test_a_branch_that_an_error_of_a_reactance_would_trip_is_listed(tmp_path, mode):
    """E22: line 1 carries nothing until line 0 is lost, so no reading shows that its reactance is 20% lower."""
    model = create_network(3, (0, 1), (0, 2), (0, 2), (1, 2), rating_mva=1000)
    pandapower.create_ext_grid(model, 0, 1.0)
    pandapower.create_load(model, 1, 200)
    model.line.loc[0, ["r_ohm_per_km", "x_ohm_per_km"]] = 0.001, 0.004
    model.line.loc[1, "max_i_ka"] = 106 / 110 / 3**0.5
    truth = copy.deepcopy(model)
    truth.line.loc[1, "x_ohm_per_km"] *= 0.8
    assert solve_network(truth, [0]).res_line.loading_percent[1] > 103
    result = run_actions(*estimate_network(tmp_path, model, solve_network(truth)), [("lose_branch", 0)], mode)
    assert [(item.branch_id, item.pickup_percent) for item in result.near_pickups] == [(1, pytest.approx(96, abs=3))]
    assert any("near their relays' pickup" in warning for warning in result.warnings)
    assert result.outcome_range is not None
