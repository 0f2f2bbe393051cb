"""An outcome that errors within the version's sigmas would change is not given as the only one."""

import pandapower
import pytest

from tests.whatif.cases import run_actions
from tests.whatif.networks import create_network, estimate_network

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


@pytest.mark.parametrize("load_mw", [80, 130])
def test_an_outcome_far_from_a_threshold_has_no_range(tmp_path, load_mw):
    result = lose_parallel_line(tmp_path, load_mw, "ac")
    assert (result.outcome_range, result.warnings) == (None, [])
