"""What-ifs on inputs that a version determines only indirectly: couplers' impedances and the division of injections."""

import copy

import pandapower
import pytest

from tests.whatif.cases import run_actions
from tests.whatif.networks import create_network, estimate_network, get_final_flow, solve_network

pytestmark = pytest.mark.filterwarnings("ignore")


def test_a_bus_whose_load_and_storage_are_off_loses_nothing(tmp_path):
    truth = create_network(3, (0, 1), (0, 2))
    pandapower.create_ext_grid(truth, 0)
    pandapower.create_load(truth, 2, 20, 5)
    model = copy.deepcopy(truth)
    pandapower.create_load(model, 1, 60, 5)
    pandapower.create_storage(model, 1, -50, 100)
    result = run_actions(*estimate_network(tmp_path, model, solve_network(truth)), [("lose_branch", 0)])
    assert result.outcome_range.min_lost_mw < 5


def test_a_plant_that_draws_auxiliary_power_loses_only_that(tmp_path):
    truth = create_network(2, (0, 1))
    pandapower.create_ext_grid(truth, 0)
    pandapower.create_sgen(truth, 1, -3)
    model = copy.deepcopy(truth)
    model.sgen["p_mw"] = 80.0
    assert run_actions(*estimate_network(tmp_path, model, solve_network(truth)), [("lose_branch", 0)]).lost_mw < 5


def test_the_loss_of_one_of_three_couplers_keeps_the_split_of_the_others(tmp_path):
    truth = create_network(4, (0, 1), (1, 2), (1, 2), (1, 2), (2, 3))
    truth.line.loc[[1, 2, 3], ["r_ohm_per_km", "x_ohm_per_km"]] = [[0, 0.001], [0, 0.002], [0, 0.006]]
    pandapower.create_ext_grid(truth, 0)
    pandapower.create_load(truth, 3, 200, 10)
    model = copy.deepcopy(truth)
    model.line.loc[[1, 2, 3], "x_ohm_per_km"] = 0.0
    system, state = estimate_network(tmp_path, model, solve_network(truth))
    result = run_actions(system, state, [("lose_branch", 1)])
    assert get_final_flow(system, state, result, 2) == pytest.approx(150, abs=5)


def estimate_couplers(directory, couplers, reactances_ohm, omitted_sensors=()):
    """Return the true network, its system and its state. The first lines are `couplers`, among buses 1 to 3."""
    truth, rows = create_network(5, *couplers, (0, 1), (3, 4)), list(range(len(couplers)))
    truth.line["r_ohm_per_km"], truth.line.loc[rows, "x_ohm_per_km"] = 0.0, reactances_ohm
    pandapower.create_ext_grid(truth, 0)
    pandapower.create_load(truth, 4, 200, 10)
    model = copy.deepcopy(truth)
    model.line.loc[rows, "x_ohm_per_km"] = 0.0
    pandapower.set_user_pf_options(truth, tolerance_mva=1e-5)
    return truth, *estimate_network(directory, model, solve_network(truth), omitted_sensors)


def check_coupler_losses(truth, system, state, lost_lines, mode):
    for lost_line in lost_lines:
        result = run_actions(system, state, [("lose_branch", lost_line)], mode)
        expected_mw = solve_network(truth, [lost_line]).res_line.p_from_mw[:3].tolist()
        assert [get_final_flow(system, state, result, line) for line in range(3)] == pytest.approx(expected_mw, abs=1)


@pytest.mark.parametrize("mode", ["ac", "dc"])
def test_parallel_couplers_keep_their_split_when_their_ring_opens(tmp_path, mode):
    case = estimate_couplers(tmp_path, [(1, 2), (2, 1), (2, 3), (1, 3)], [0.001, 0.005, 0.002, 0.001])
    check_coupler_losses(*case, [2, 3], mode)


@pytest.mark.parametrize("mode", ["ac", "dc"])
def test_unmeasured_couplers_carry_what_a_measured_parallel_one_does_not(tmp_path, mode):
    omitted = [f"{kind}{line}{side}" for kind in "pq" for line in (1, 2) for side in ("from", "to")]
    case = estimate_couplers(tmp_path, [(1, 2), (1, 2), (1, 2), (2, 3)], [0.001, 0.004, 0.004, 0.001], omitted)
    check_coupler_losses(*case, [0, 1], mode)


def test_a_changed_flow_through_a_ring_has_a_warning(tmp_path):
    _, system, state = estimate_couplers(tmp_path, [(1, 2), (2, 1), (2, 3), (1, 3)], [0.001, 0.005, 0.002, 0.001])
    for lost_line, is_ring_closed in ((0, True), (3, False)):
        warnings = run_actions(system, state, [("lose_branch", lost_line)]).warnings
        assert any("ring" in text for text in warnings) == is_ring_closed


def estimate_ring(directory, reactances_ohm, loads_mw):
    """Return the true network, its system and its state. Lines 0 to 2 are couplers, and 4 and 5 feed the loads."""
    truth = create_network(6, (1, 2), (1, 3), (2, 3), (0, 1), (2, 4), (3, 5))
    truth.line.loc[[0, 1, 2], "r_ohm_per_km"], truth.line.loc[[0, 1, 2], "x_ohm_per_km"] = 0.0, reactances_ohm
    pandapower.create_ext_grid(truth, 0)
    pandapower.create_loads(truth, [4, 5], loads_mw, [load_mw / 10 for load_mw in loads_mw])
    model = copy.deepcopy(truth)
    model.line.loc[[0, 1, 2], "x_ohm_per_km"] = 0.0
    pandapower.set_user_pf_options(truth, tolerance_mva=1e-5)
    return truth, *estimate_network(directory, model, solve_network(truth))


@pytest.mark.parametrize("reactances_ohm", [(0.002, 0.002, 0.008), (0.002, 0.002, 0.0005), (0.02, 0.001, 0.003)])
@pytest.mark.parametrize("loads_mw", [(100, 100), (150, 20)])
def test_a_ring_of_couplers_has_bounds_that_cover_its_true_split(tmp_path, reactances_ohm, loads_mw):
    """Z78: a coupler between equal loads carries nothing, so every impedance of it gives the same readings."""
    truth, system, state = estimate_ring(tmp_path, reactances_ohm, loads_mw)
    result, expected = run_actions(system, state, [("lose_branch", 5)]), solve_network(truth, [5]).res_line
    assert not {0, 1, 2} & {item.branch_id for item in result.flow_changes}
    assert sorted(item.branch_id for item in result.flow_bounds) == [0, 1, 2]
    for item in result.flow_bounds:
        assert item.min_p_from_mw <= expected.p_from_mw[item.branch_id] <= item.max_p_from_mw
        assert item.max_p_from_mw - item.min_p_from_mw < 2.1 * min(loads_mw)
        assert item.max_loading_percent >= expected.loading_percent[item.branch_id]


def test_a_ring_that_loses_all_its_load_has_no_flow(tmp_path):
    _, system, state = estimate_ring(tmp_path, (0.02, 0.001, 0.003), (150, 20))
    result = run_actions(system, state, [("lose_branch", 4), ("lose_branch", 5)])
    assert result.flow_bounds == []
    assert [get_final_flow(system, state, result, line) for line in range(3)] == pytest.approx([0, 0, 0], abs=0.1)


def test_the_range_covers_a_load_and_storage_that_are_both_on_or_both_off(tmp_path):
    model = create_network(2, (0, 1))
    pandapower.create_ext_grid(model, 0)
    pandapower.create_load(model, 1, 60, 5)
    pandapower.create_storage(model, 1, -50, 100)
    outcome_range = run_actions(*estimate_network(tmp_path, model), [("lose_branch", 0)]).outcome_range
    assert (outcome_range.min_lost_mw, outcome_range.max_lost_mw) == pytest.approx((10, 60), abs=0.2)


@pytest.mark.parametrize(("scheduled_load_mw", "drawn_mw", "expected_mw"), [(0, 3, 3), (2, 5, 5), (0, 40, 120)])
def test_the_range_covers_a_stopped_plant_and_a_load_above_its_schedule(
    tmp_path, scheduled_load_mw, drawn_mw, expected_mw
):
    truth = create_network(2, (0, 1))
    pandapower.create_ext_grid(truth, 0)
    model = copy.deepcopy(truth)
    pandapower.create_load(truth, 1, drawn_mw)
    pandapower.create_load(model, 1, scheduled_load_mw)
    pandapower.create_sgen(model, 1, 80)
    result = run_actions(*estimate_network(tmp_path, model, solve_network(truth)), [("lose_branch", 0)])
    losses_mw = result.lost_mw, result.outcome_range.min_lost_mw, result.outcome_range.max_lost_mw
    assert losses_mw == pytest.approx((expected_mw, drawn_mw, drawn_mw + 80), abs=0.2)


@pytest.mark.parametrize(("other_capacity_mw", "expected_mw"), [(0, 53), (30, 23)])
def test_a_plant_that_draws_auxiliary_power_supplies_no_island(tmp_path, other_capacity_mw, expected_mw):
    truth = create_network(3, (0, 1), (1, 2))
    pandapower.create_ext_grid(truth, 0)
    pandapower.create_load(truth, 1, 50)
    if other_capacity_mw:
        pandapower.create_gen(truth, 1, 20, max_p_mw=other_capacity_mw)
    model = copy.deepcopy(truth)
    pandapower.create_load(truth, 2, 3, 1)
    pandapower.create_gen(model, 2, 80, min_p_mw=40, max_p_mw=200)
    result = run_actions(*estimate_network(tmp_path, model, solve_network(truth)), [("lose_branch", 0)])
    assert result.lost_mw == pytest.approx(expected_mw, abs=0.5)


@pytest.mark.parametrize("output_mw", [0, 30])
def test_a_unit_at_its_schedule_is_online_although_its_sigma_is_large(tmp_path, output_mw):
    truth = create_network(3, (0, 1), (1, 2))
    pandapower.create_ext_grid(truth, 0)
    pandapower.create_load(truth, 1, 80)
    pandapower.create_sgen(truth, 2, output_mw)
    model = copy.deepcopy(truth)
    model.sgen["p_mw"] = 30.0
    system, state = estimate_network(tmp_path, model, solve_network(truth))
    state.buses["sigma"][system.grid.buses.id == 2, 2:] = 8
    result = run_actions(system, state, [("lose_generator", 1)])
    assert get_final_flow(system, state, result, 0) == pytest.approx(80.5, abs=0.2)
    assert bool(result.assumed_settings) == (output_mw == 0)


def create_star_network():
    model = create_network(4, (0, 1), (1, 2), (1, 3))
    pandapower.create_ext_grid(model, 0)
    pandapower.create_load(model, 1, 50, 5)
    return model


def test_a_stopped_pump_supplies_no_island(tmp_path):
    model, truth = create_star_network(), create_star_network()
    pandapower.create_gen(model, 3, -60, sn_mva=70)
    result = run_actions(*estimate_network(tmp_path, model, solve_network(truth)), [("lose_branch", 0)])
    assert result.lost_mw == pytest.approx(50, abs=0.5)


def test_a_scheduled_pump_that_generates_supplies_its_island(tmp_path):
    model, truth = create_star_network(), create_star_network()
    pandapower.create_gen(model, 3, -60, sn_mva=70)
    pandapower.create_gen(truth, 3, 30)
    assert run_actions(*estimate_network(tmp_path, model, solve_network(truth)), [("lose_branch", 0)]).lost_mw == 0


def test_a_load_below_its_schedule_does_not_reverse_a_pump(tmp_path):
    model = create_star_network()
    pandapower.create_gen(model, 3, -20, sn_mva=25)
    pandapower.create_load(model, 3, 100)
    pandapower.create_gen(model, 2, 100, max_p_mw=110)
    truth = copy.deepcopy(model)
    truth.load.loc[1, "p_mw"] = 78.0
    result = run_actions(*estimate_network(tmp_path, model, solve_network(truth)), [("lose_branch", 0)])
    assert result.lost_mw == pytest.approx(39.5, abs=1.5)


def run_with_hidden_unit(directory, is_in_service):
    """Island a unit that is really offline, beside a static generator that hides its output."""
    model, truth = create_star_network(), create_star_network()
    pandapower.create_gen(model, 3, 0, max_p_mw=100, in_service=is_in_service)
    pandapower.create_sgen(model, 3, 30)
    pandapower.create_sgen(truth, 3, 30 if is_in_service else 60)
    return run_actions(*estimate_network(directory, model, solve_network(truth)), [("lose_branch", 0)])


@pytest.mark.parametrize("is_in_service", [False, True])
def test_an_island_that_depends_on_an_unconfirmed_unit_has_a_warning(tmp_path, is_in_service):
    """Z86: online at 0 MW and 0 Mvar, or offline, gives the same readings."""
    result = run_with_hidden_unit(tmp_path, is_in_service)
    assert any("[2], keep an island" in text for text in result.warnings)
    assert (result.outcome_range.min_lost_mw, result.outcome_range.max_lost_mw) == pytest.approx((0, 50), abs=0.1)
