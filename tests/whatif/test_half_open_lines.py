"""In DC mode, the loss of a line that is open at one end ends when the line is switched."""

import pandapower
import pytest

from tests.whatif.cases import run_actions
from tests.whatif.networks import create_network, estimate_network, get_final_flow

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.mark.parametrize("far_load_mw", [30, 60])
@pytest.mark.parametrize("action", [("close_breaker", "cb1to"), ("open_breaker", "cb1from"), ("lose_branch", 2)])
def test_the_bus_that_supplies_a_half_open_line_balances(tmp_path, action, far_load_mw):
    net = create_network(3, (1, 0), (1, 2), (0, 2))
    net.line.loc[1, "g_us_per_km"] = 200.0
    pandapower.create_ext_grid(net, 0)
    pandapower.create_loads(net, [1, 2], [30, far_load_mw])
    pandapower.create_switch(net, 2, 1, "l", closed=False)
    system, state = estimate_network(tmp_path, net)
    result = run_actions(system, state, [action], "dc")
    assert sum(get_final_flow(system, state, result, line) for line in (0, 1)) == pytest.approx(-30, abs=0.05)
    assert action[0] != "open_breaker" or get_final_flow(system, state, result, 1) == 0
