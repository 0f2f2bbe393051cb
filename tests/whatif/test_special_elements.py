"""External grids, consuming units, storage, capability curves and coupler loops in what-ifs."""

import copy

import pandapower
import pandas as pd
import pytest
from pandapower.control.util.auxiliary import create_q_capability_characteristics_object

from gridtwin.errors import InvalidInputError
from gridtwin.offline import estimate_files
from tests.whatif.cases import run_actions
from tests.whatif.networks import (
    create_network,
    create_parallel_network,
    estimate_network,
    get_final_flow,
    list_trips,
    solve_network,
)
from tests.whatif.test_unit_outputs import run_with_changed_unit

pytestmark = pytest.mark.filterwarnings("ignore")


def test_a_reference_bus_with_an_offline_unit_supplies_nothing(tmp_path):
    model = create_network(3, (0, 1), (1, 2), (0, 2))
    pandapower.create_gen(model, 0, 0, max_p_mw=50, in_service=False)
    pandapower.create_gen(model, 1, 80, max_p_mw=150, slack=True)
    pandapower.create_load(model, 2, 80, 10)
    system, state = estimate_network(tmp_path, model)
    system.grid.buses.is_slack[:] = system.grid.buses.id == 0  # As BUS_TYPE=3 in a MATPOWER case.
    assert run_actions(system, state, [("lose_generator", 2)]).lost_mw > 79


def test_a_standby_external_grid_that_is_online_absorbs_power(tmp_path):
    truth = create_network(4, (0, 1), (1, 2), (3, 1))
    truth.line.loc[0, "max_i_ka"], truth.line.loc[2, "in_service"] = 50 / 110 / 3**0.5, False
    pandapower.create_gen(truth, 1, 90, max_p_mw=120)
    pandapower.create_loads(truth, [1, 2], [10, 100])
    pandapower.create_ext_grid(truth, 0)
    pandapower.create_ext_grid(truth, 3)
    model = copy.deepcopy(truth)
    model.ext_grid.loc[0, "in_service"] = False
    estimate_network(tmp_path, model, solve_network(truth))
    paths = [tmp_path / name for name in ("model.json", "sensors.csv", "readings.csv")]
    for path, row in zip(paths[1:], ("g2,gw0,generator_status,2,,", "g2,2027-01-08T12:00:00Z,online"), strict=True):
        path.write_text(f"{path.read_text()}{row}\n")
    estimate = estimate_files(*paths)
    assert list_trips(run_actions(estimate.system, estimate.state, [("lose_branch", 1)])) == [0]


def test_parallel_couplers_without_a_load_have_no_flow(tmp_path):
    truth = create_network(4, (0, 1), (1, 2), (1, 2), (2, 3))
    truth.line.loc[[1, 2], ["r_ohm_per_km", "x_ohm_per_km"]] = [[0, 0.001], [0, 0.004]]
    pandapower.create_ext_grid(truth, 0)
    pandapower.create_load(truth, 3, 200, 10)
    model = copy.deepcopy(truth)
    model.line.loc[[1, 2], "x_ohm_per_km"] = 0.0
    system, state = estimate_network(tmp_path, model, solve_network(truth))
    assert abs(get_final_flow(system, state, run_actions(system, state, [("lose_branch", 3)]), 1)) < 5


def test_a_generator_beside_a_pumping_unit_stays_within_its_capacity(tmp_path):
    model = create_network(3, (0, 2), (1, 2))
    pandapower.create_ext_grid(model, 0)
    pandapower.create_gen(model, 1, 15, max_p_mw=20)
    pandapower.create_gen(model, 2, -60)
    system, state = estimate_network(tmp_path, model)
    result = run_actions(system, state, [("lose_branch", 0)])
    assert (get_final_flow(system, state, result, 1), result.lost_mw) == pytest.approx((20, 40), abs=0.5)
    assert run_actions(system, state, [("lose_branch", 0), ("lose_branch", 1)]).lost_mw == pytest.approx(60, abs=0.1)


@pytest.mark.parametrize("true_mw", [-28.0, 0.0])
def test_load_beside_discharging_storage_counts_as_lost(tmp_path, true_mw):
    model = create_network(2, (0, 1))
    pandapower.create_ext_grid(model, 0)
    pandapower.create_load(model, 1, 30, 5)
    pandapower.create_storage(model, 1, -28, 100)
    result, _ = run_with_changed_unit(tmp_path, model, "storage", ("lose_branch", 0), p_mw=true_mw)
    assert result.lost_mw == pytest.approx(30, abs=0.1)


def test_a_capability_curve_limits_reactive_power(tmp_path):
    model = create_parallel_network(70, 55)
    pandapower.create_gen(
        model,
        1,
        20,
        id_q_capability_characteristic=0,
        reactive_capability_curve=True,
        curve_style="straightLineYValues",
    )
    columns = {"id_q_capability_curve": 0, "p_mw": [0.0, 40.0], "q_min_mvar": -25.0, "q_max_mvar": [30.0, 20.0]}
    model["q_capability_curve_table"] = pd.DataFrame(columns)
    create_q_capability_characteristics_object(model)
    system, _ = estimate_network(tmp_path, model)
    assert system.grid.generators.max_q_mvar.min() == pytest.approx(25)


def test_the_error_for_an_empty_curve_point_names_the_curve(tmp_path):
    truth = create_parallel_network(70, 5)
    model = copy.deepcopy(truth)
    curve = {"id_q_capability_characteristic": 0, "curve_style": "straightLineYValues"}
    pandapower.create_gen(model, 1, 20, reactive_capability_curve=True, **curve)
    columns = {"id_q_capability_curve": 0, "p_mw": [0.0, float("nan")], "q_min_mvar": -25.0, "q_max_mvar": 30.0}
    model["q_capability_curve_table"] = pd.DataFrame(columns)
    create_q_capability_characteristics_object(model)
    with pytest.raises(InvalidInputError, match="q_capability_characteristic 0: a point has p_mw=nan"):
        estimate_network(tmp_path, model, solve_network(truth))


def test_a_radial_coupler_does_not_change_the_split_of_a_loop(tmp_path):
    truth = create_network(6, (0, 1), (1, 2), (1, 2), (2, 3), (1, 4), (4, 5))
    truth.line.loc[[1, 2, 4], ["r_ohm_per_km", "x_ohm_per_km"]] = [[0, 0.001], [0, 0.004], [0, 0.001]]
    pandapower.create_ext_grid(truth, 0)
    pandapower.create_loads(truth, [3, 5], 200, 10)
    model = copy.deepcopy(truth)
    model.line.loc[[1, 2, 4], "x_ohm_per_km"] = 0.0
    system, state = estimate_network(tmp_path, model, solve_network(truth))
    flow_mw = get_final_flow(system, state, run_actions(system, state, [("lose_branch", 5)]), 1)
    assert flow_mw == pytest.approx(solve_network(truth, [5]).res_line.p_from_mw[1], abs=5)


def test_a_running_unit_at_the_reference_bus_supplies_its_island(tmp_path):
    truth = create_network(3, (0, 2), (1, 2))
    pandapower.create_gen(truth, 0, 150, max_p_mw=300)
    pandapower.create_gen(truth, 1, 10, max_p_mw=200, slack=True)
    pandapower.create_load(truth, 2, 160, 20)
    model = copy.deepcopy(truth)
    model.gen.loc[0, "in_service"] = False
    system, state = estimate_network(tmp_path, model, solve_network(truth))
    system.grid.buses.is_slack[:] = system.grid.buses.id == 0  # As BUS_TYPE=3 in a MATPOWER case.
    assert run_actions(system, state, [("lose_generator", 2)]).lost_mw < 20


def test_a_bus_that_draws_nothing_loses_nothing_or_lists_the_assumption(tmp_path):
    truth = create_network(3, (0, 1), (0, 2))
    pandapower.create_ext_grid(truth, 0)
    pandapower.create_load(truth, 2, 20, 5)
    model = copy.deepcopy(truth)
    pandapower.create_load(model, 1, 60, 5)
    pandapower.create_storage(model, 1, -50, 100)
    result = run_actions(*estimate_network(tmp_path, model, solve_network(truth)), [("lose_branch", 0)])
    assert result.lost_mw < 5 or any("storage" in text for text in [*result.assumptions, *result.warnings])


@pytest.mark.parametrize("rating", [{"sn_mva": 70}, {"min_p_mw": -60, "max_p_mw": 60}])
def test_a_rated_pump_counts_as_lost(tmp_path, rating):
    model = create_network(2, (0, 1))
    pandapower.create_ext_grid(model, 0)
    pandapower.create_gen(model, 1, -60, **rating)
    result = run_actions(*estimate_network(tmp_path, model), [("lose_substation", 1)])
    assert result.lost_mw == pytest.approx(60, abs=1)


def test_a_transformer_without_a_magnetizing_branch_needs_no_leakage_ratio(tmp_path):
    model = create_network(3, (0, 1))
    pandapower.create_ext_grid(model, 0)
    pandapower.create_load(model, 2, 10, 1)
    arguments = (model, 1, 2, 100, 110, 110, 0.3, 10)
    pandapower.create_transformer_from_parameters(*arguments, 30, 0.06, leakage_reactance_ratio_hv=0.3)
    pandapower.create_transformer_from_parameters(*arguments, 0, 0)
    assert len(estimate_network(tmp_path, model)[0].grid.branches) == 3


def test_a_loss_of_generation_does_not_lower_a_static_generator(tmp_path):
    net = create_network(6, (0, 1), (0, 2), (2, 3), (0, 4), (0, 5), (5, 4))
    net.line["x_ohm_per_km"] = [4.0, 20.0, 10.0, 20.0, 4.0, 20.0]
    net.line.loc[5, ["g_us_per_km", "c_nf_per_km"]] = 200.0, 500.0
    pandapower.create_switch(net, 5, 5, "l", closed=False)
    pandapower.create_gen(net, 0, 40, 1.02, slack=True, min_p_mw=0, max_p_mw=250)
    for bus in (3, 4):
        pandapower.create_gen(net, bus, 20, 1.02, min_p_mw=0, max_p_mw=20)
    pandapower.create_sgen(net, 2, 50)
    pandapower.create_loads(net, [1, 5], [20, 30], [5, 7.5])
    net.load[[name for name in net.load if name.startswith("const_z")]] = 0.01
    system, state = estimate_network(tmp_path, net)
    result = run_actions(system, state, [("lose_branch", 2)])
    assert get_final_flow(system, state, result, 1) == pytest.approx(-49.8, abs=1)


def test_a_capability_curve_applies_at_the_published_output(tmp_path):
    truth = create_parallel_network(160, 60)
    truth.bus["min_vm_pu"], truth.bus["max_vm_pu"] = 0.93, 1.1
    curve = {
        "id_q_capability_characteristic": 0,
        "reactive_capability_curve": True,
        "curve_style": "straightLineYValues",
    }
    pandapower.create_sgen(truth, 0, 1)
    pandapower.create_gen(truth, 1, 100, 1.0, max_p_mw=100, min_q_mvar=-25, max_q_mvar=25, **curve)
    columns = {"id_q_capability_curve": 0, "p_mw": [10.0, 100.0], "q_min_mvar": -25.0, "q_max_mvar": [90.0, 25.0]}
    truth["q_capability_curve_table"] = pd.DataFrame(columns)
    create_q_capability_characteristics_object(truth)
    model = copy.deepcopy(truth)
    model.gen["p_mw"] = 10.0
    assert solve_network(truth, [0]).res_bus.vm_pu[1] < 0.91
    assert run_actions(*estimate_network(tmp_path, model, solve_network(truth)), [("lose_branch", 0)]).violations


@pytest.mark.parametrize(("initial_limit_mvar", "load_mvar"), [(10.0, 30), (90.0, 60)])
def test_a_capability_curve_follows_the_redispatched_output(tmp_path, initial_limit_mvar, load_mvar):
    model = create_network(3, (0, 1), (1, 2))
    pandapower.create_ext_grid(model, 0)
    pandapower.create_load(model, 1, 80, load_mvar)
    pandapower.create_gen(model, 2, 5, max_p_mw=100, min_q_mvar=-40, max_q_mvar=40)
    pandapower.set_user_pf_options(model, enforce_q_lims=True)
    expected = run_actions(*estimate_network(tmp_path, model), [("lose_branch", 0)])
    model.gen = model.gen.assign(
        id_q_capability_characteristic=0, reactive_capability_curve=True, curve_style="straightLineYValues"
    )
    points = {"p_mw": [5.0, 20.0, 100.0], "q_min_mvar": -40.0, "q_max_mvar": [initial_limit_mvar, 40.0, 40.0]}
    model["q_capability_curve_table"] = pd.DataFrame({"id_q_capability_curve": 0, **points})
    create_q_capability_characteristics_object(model)
    result = run_actions(*estimate_network(tmp_path, model), [("lose_branch", 0)])
    assert (result.lost_mw, result.warnings) == (pytest.approx(expected.lost_mw, abs=2), expected.warnings)


def test_an_idle_reversible_unit_beside_a_unit_below_its_schedule_is_no_load(tmp_path):
    truth = create_network(2, (0, 1))
    pandapower.create_ext_grid(truth, 0)
    pandapower.create_gens(truth, [1, 1], [40.0, 0.0], min_p_mw=[0, -100], max_p_mw=[200, 100])
    model = copy.deepcopy(truth)
    model.gen.loc[0, "p_mw"] = 200.0
    assert run_actions(*estimate_network(tmp_path, model, solve_network(truth)), [("lose_substation", 1)]).lost_mw == 0


def test_an_offline_reference_unit_does_not_replace_a_started_unit(tmp_path):
    truth = create_network(3, (0, 2), (1, 2))
    pandapower.create_gen(truth, 0, 150, max_p_mw=300, in_service=False)
    pandapower.create_gen(truth, 1, 160, max_p_mw=200, slack=True)
    pandapower.create_load(truth, 2, 160, 20)
    system, state = estimate_network(tmp_path, truth)
    # As BUS_TYPE=3 and GEN_STATUS=0 in a MATPOWER case.
    system.grid.buses.is_slack[:] = system.grid.buses.id == 0
    system.grid.generators.is_in_service[:], system.grid.buses.is_zero_injection[1] = False, True
    assert run_actions(system, state, [("lose_generator", 2)]).lost_mw == pytest.approx(160, abs=1)


def test_a_rated_pump_that_is_islanded_counts_as_lost(tmp_path):
    model = create_network(2, (0, 1))
    pandapower.create_ext_grid(model, 0)
    pandapower.create_gen(model, 1, -60, sn_mva=70)
    assert run_actions(*estimate_network(tmp_path, model), [("lose_branch", 0)]).lost_mw > 59


@pytest.mark.parametrize(("rating", "lost_mw"), [({"sn_mva": 70}, 120), ({"min_p_mw": -100, "max_p_mw": 100}, 0)])
def test_a_consuming_unit_reverses_only_if_its_consumption_is_adjustable(tmp_path, rating, lost_mw):
    model = create_network(4, (0, 1), (1, 2), (1, 3))
    pandapower.create_ext_grid(model, 0)
    pandapower.create_load(model, 1, 110, 5)
    pandapower.create_gen(model, 2, 50, max_p_mw=50)
    pandapower.create_gen(model, 3, -60, **rating)
    assert run_actions(*estimate_network(tmp_path, model), [("lose_branch", 0)]).lost_mw == pytest.approx(
        lost_mw, abs=2
    )
