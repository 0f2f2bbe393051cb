"""`flow_changes` has every branch of which a flow changes."""

import pandapower
import pytest

from tests.whatif.cases import run_actions
from tests.whatif.networks import create_network, estimate_network

pytestmark = pytest.mark.filterwarnings("ignore")


def test_a_change_of_reactive_power_alone_is_listed(tmp_path):
    model = create_network(2, (0, 1))
    model.line["r_ohm_per_km"] = 0.01
    pandapower.create_ext_grid(model, 0, 1.02)
    pandapower.create_load(model, 1, 30, 80)
    pandapower.create_gen(model, 1, 0, 1.02)
    result = run_actions(*estimate_network(tmp_path, model), [("lose_generator", 1)])
    assert [item.q_to_mvar for item in result.flow_changes] == pytest.approx([-80], abs=1)


@pytest.mark.parametrize("mode", ["ac", "dc"])
def test_a_cable_that_is_open_at_its_from_end_is_listed_when_it_loses_its_supply(tmp_path, mode):
    model = create_network(3, (0, 1), (2, 1), (0, 2))
    model.line.loc[1, "c_nf_per_km"] = 20000.0
    pandapower.create_ext_grid(model, 0, 1.02)
    pandapower.create_switch(model, 2, 1, "l", closed=False)
    pandapower.create_loads(model, [1, 2], 30, 10)
    result = run_actions(*estimate_network(tmp_path, model), [("lose_branch", 0)], mode)
    assert {item.branch_id: item.p_to_mw for item in result.flow_changes} == {0: 0, 1: 0}
