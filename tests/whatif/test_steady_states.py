"""A result shows only the effects of its actions."""

import pandapower.networks
import pytest

from gridtwin.model.importers import load_model
from tests.whatif.cases import CASE_DIRECTORY, create_exact_state, create_system, run_actions
from tests.whatif.networks import estimate_network

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.mark.parametrize("mode", ["ac", "dc"])
@pytest.mark.parametrize("name", ["case118", "case300", "case1354pegase"])
def test_closing_a_closed_breaker_changes_no_flow(name, mode):
    system = create_system(load_model(CASE_DIRECTORY / f"{name}.m")[0])
    breaker_id = system.sensors.id[system.breakers.sensor_index[0]].decode()
    result = run_actions(system, create_exact_state(system), [("close_breaker", breaker_id)], mode)
    assert (result.flow_change_count, len(result.steps)) == (0, 1)


@pytest.mark.parametrize("line", [2, 5])
def test_an_opening_with_a_power_flow_solution_loses_no_load(tmp_path, line):
    model = pandapower.networks.create_cigre_network_hv()
    model.line["max_i_ka"] *= 10
    model.trafo["df"] = 10.0
    system, state = estimate_network(tmp_path, model)
    assert run_actions(system, state, [("open_breaker", f"cb{line}from")]).steps[0].lost_mw == 0
