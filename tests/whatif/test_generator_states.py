"""Generators at a reactive limit, at no load, or on a stopped DC line."""

import copy

import pandapower
import pytest

from tests.whatif.cases import run_actions
from tests.whatif.networks import create_network, create_parallel_network, estimate_network, solve_network

pytestmark = pytest.mark.filterwarnings("ignore")


def check_line_loss(directory, model):
    """Assert that line 1 has pandapower's flow after line 0 is lost, and return the result."""
    result = run_actions(*estimate_network(directory, model), [("lose_branch", 0)])
    change = next(item for item in result.flow_changes if item.branch_id == 1)
    expected = solve_network(model, [0]).res_line.loc[1]
    assert (change.p_from_mw, change.q_from_mvar) == pytest.approx((expected.p_from_mw, expected.q_from_mvar), abs=1)
    return result


def test_units_of_one_bus_supply_at_most_the_sum_of_their_reactive_limits(tmp_path):
    model = create_parallel_network(130, 70)
    for min_mvar, max_mvar in ((-70, 5), (0, 55)):
        pandapower.create_gen(model, 1, 20, 1.006, min_q_mvar=min_mvar, max_q_mvar=max_mvar)
    check_line_loss(tmp_path, model)


@pytest.mark.parametrize(
    ("load_mvar", "setpoint_pu", "min_mvar", "max_mvar"), [(40, 0.97, -5, 100), (-60, 1.06, -100, 5)]
)
def test_a_unit_at_a_reactive_limit_has_the_setpoint_of_the_model(tmp_path, load_mvar, setpoint_pu, min_mvar, max_mvar):
    model = create_parallel_network(100, load_mvar)
    pandapower.create_gen(model, 1, 30, setpoint_pu, min_q_mvar=min_mvar, max_q_mvar=max_mvar)
    assert any("at a reactive limit" in text for text in check_line_loss(tmp_path, model).assumptions)


@pytest.mark.parametrize("is_terminal_energized", [True, False])
def test_a_stopped_dc_line_has_no_power_at_the_terminal_beside_a_load(tmp_path, is_terminal_energized):
    model = create_network(3, (0, 1), (0, 2))
    pandapower.create_ext_grid(model, 0, 1.02)
    pandapower.create_dcline(model, 2, 1, 80, 0, 0, 1.01, 1.01)
    pandapower.create_load(model, 2, 120, 10)
    truth = copy.deepcopy(model)
    truth.dcline["in_service"] = False
    system, state = estimate_network(tmp_path, model, solve_network(truth, [] if is_terminal_energized else [0]))
    assert run_actions(system, state, [("lose_branch", 1)]).lost_mw == pytest.approx(120, abs=1)


def test_a_unit_at_no_load_can_be_synchronized(tmp_path):
    model = create_network(3, (0, 1), (1, 2))
    pandapower.create_ext_grid(model, 0, 1.02)
    pandapower.create_load(model, 1, 50, 10)
    pandapower.create_gen(model, 2, 40, 1.01)
    truth = copy.deepcopy(model)
    truth.gen["slack"] = True
    pandapower.create_switch(truth, 1, 1, "l", closed=False)
    result = run_actions(*estimate_network(tmp_path, model, solve_network(truth)), [("close_breaker", "cb1from")])
    assert (result.cannot_answer, result.island_count, result.lost_mw) == (None, 1, 0)
