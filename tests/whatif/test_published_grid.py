"""A what-if answers for the grid that its version shows. The estimator supplies the states, pandapower the results."""

import copy

import numpy as np
import pandapower
import pandapower.networks
import pytest

from gridtwin.cli.whatif import _format_job
from gridtwin.model.importers import load_model
from gridtwin.protocol.what_if import WhatIfJob
from tests.whatif.cases import create_exact_state, create_system, get_loss_range, run_actions
from tests.whatif.networks import create_network, estimate_network, get_final_flow, list_trips, solve_network

pytestmark = pytest.mark.filterwarnings("ignore")
both_modes = pytest.mark.parametrize("mode", ["ac", "dc"])


def create_supplied_network(bus_count, *lines, **options):
    net = create_network(bus_count, *lines, **options)
    pandapower.create_ext_grid(net, 0, 1.02)
    return net


def set_rating(net, line, rating_mva):
    net.line.loc[line, "max_i_ka"] = rating_mva / 110 / 3**0.5


@pytest.mark.parametrize("capacitance", [0, 300])
@pytest.mark.parametrize("omitted_sensors", [("cb1from", "cb1to"), ("cb1to",)])
@pytest.mark.parametrize("is_closed", [False, True])
def test_end_without_a_sensor_has_the_published_status(tmp_path, is_closed, omitted_sensors, capacitance):
    truth = create_supplied_network(3, (1, 2), (1, 2), (0, 1))
    pandapower.create_load(truth, 2, 80, 10)
    truth.line["c_nf_per_km"] = capacitance
    model = copy.deepcopy(truth)
    model.line.loc[1, "in_service"] = not is_closed
    system, state = estimate_network(tmp_path, model, solve_network(truth, [] if is_closed else [1]), omitted_sensors)
    result = run_actions(system, state, [("lose_branch", 0)])
    assert result.lost_mw == pytest.approx(0 if is_closed else 80, abs=0.1)
    assert result.base_mismatch_mw < 0.1


@pytest.mark.parametrize("closes_breaker", [False, True])
def test_end_that_only_the_model_keeps_open_behind_a_closed_breaker_is_an_assumption(tmp_path, closes_breaker):
    model = create_supplied_network(3, (1, 2), (1, 2), (0, 1))
    pandapower.create_load(model, 2, 25, 5)
    model.line.loc[1, "in_service"] = False
    system, state = estimate_network(tmp_path, model, omitted_sensors=["cb1to"])
    result = run_actions(system, state, [("lose_branch", 0), *[("close_breaker", "cb1from")] * closes_breaker])
    if closes_breaker:
        assert [(item.branch_id, item.is_relevant) for item in result.assumed_branch_ends] == [(1, True)]
        losses_mw = [variant.lost_mw for variant in result.outcome_range.variants]
        assert losses_mw == pytest.approx([0, 25], abs=1)
    else:
        assert (result.assumed_branch_ends, result.warnings) == ([], [])
        assert get_loss_range(result) == pytest.approx((25, 25), abs=0.1)


@pytest.mark.parametrize("line", range(2, 10))
def test_reclosing_a_feeder_behind_phase_shifts_restores_its_load(tmp_path, line):
    model = pandapower.networks.create_cigre_network_mv()
    model.trafo["df"] = 2.0  # One is at 101% of its rating in the normal state.
    normal = solve_network(model)
    system, state = estimate_network(tmp_path, model, solve_network(model, [line]))
    result = run_actions(system, state, [("close_breaker", f"cb{line}from"), ("close_breaker", f"cb{line}to")])
    assert (result.lost_mw, len(result.steps)) == (0, 1)
    assert get_final_flow(system, state, result, line) == pytest.approx(normal.res_line.p_from_mw[line], abs=0.01)


def test_reconnecting_an_island_behind_a_phase_shift_loses_nothing(tmp_path):
    model = create_supplied_network(4, (1, 2), (2, 3))
    pandapower.create_transformer_from_parameters(model, 0, 1, 100, 110, 110, 0.3, 10, 0, 0, shift_degree=150)
    pandapower.create_load(model, 2, 30, 5)
    pandapower.create_gen(model, 3, 30, 1.01, max_p_mw=60)
    truth = copy.deepcopy(model)
    truth.gen["slack"] = True
    system, state = estimate_network(tmp_path, model, solve_network(truth, [0]))
    result = run_actions(system, state, [("close_breaker", "cb0from"), ("close_breaker", "cb0to")])
    assert (result.lost_mw, result.island_count) == (0, 1)
    assert abs(get_final_flow(system, state, result, 0)) < 1


@both_modes
def test_external_grid_absorbs_a_surplus(tmp_path, mode):
    model = create_supplied_network(4, (0, 1), (1, 2), (1, 3))
    set_rating(model, 0, 60)
    pandapower.create_sgen(model, 2, 100)
    pandapower.create_load(model, 3, 110, 10)
    assert list_trips(run_actions(*estimate_network(tmp_path, model), [("lose_branch", 2)], mode)) == [0]


@both_modes
@pytest.mark.parametrize("action", [("lose_substation", "B1"), ("lose_branch", 0), ("lose_generator", 2)])
def test_dc_line_stops_with_its_sending_terminal(tmp_path, action, mode):
    model = create_supplied_network(4, (0, 1), (0, 2), (2, 3))
    pandapower.create_dcline(model, 1, 2, 80, 0, 0, 1.015, 1.01)
    pandapower.create_load(model, 3, 120, 10)
    system, state = estimate_network(tmp_path, model)
    assert get_final_flow(system, state, run_actions(system, state, [action], mode), 1) == pytest.approx(121, abs=2)


def test_matpower_dc_line_stops_with_its_receiving_terminal(tmp_path):
    (tmp_path / "case.m").write_text("""function mpc = link
        mpc.version = '2'; mpc.baseMVA = 100;
        mpc.bus = [1 3 0 0 0 0 1 1 0 110 1 1.1 .9; 2 1 0 0 0 0 1 1 0 110 1 1.1 .9; 3 1 90 0 0 0 1 1 0 110 1 1.1 .9];
        mpc.gen = [1 90 0 900 -900 1 100 1 900 0];
        mpc.branch = [1 2 0 .01 0 0 0 0 0 0 1 -360 360; 1 3 0 .01 0 0 0 0 0 0 1 -360 360];
        mpc.dcline = [2 3 1 60 60 0 0 1 1 0 100 -50 50 -50 50 0 0];""")
    system = create_system(load_model(tmp_path / "case.m")[0])
    state = create_exact_state(system)
    result = run_actions(system, state, [("lose_branch", 2)])
    assert result.lost_mw == pytest.approx(90, abs=0.01)
    assert get_final_flow(system, state, result, 1) == pytest.approx(0, abs=0.01)


@pytest.mark.parametrize("load_mw", [90, 65, 30, 12])
def test_generator_beside_a_load_off_its_schedule_stays_within_its_limits(tmp_path, load_mw):
    model = create_supplied_network(3, (0, 1), (1, 2))
    pandapower.create_load(model, 2, 30, 10)
    pandapower.create_sgen(model, 2, 20)
    truth = copy.deepcopy(model)
    truth.load["p_mw"] = load_mw
    system, state = estimate_network(tmp_path, model, solve_network(truth))
    result = run_actions(system, state, [("lose_generator", 1)])
    assert get_final_flow(system, state, result, 1) == pytest.approx(load_mw, abs=1)
    assert [(item.generator_id, round(item.p_mw)) for item in result.assumed_outputs] == [(1, 20)]
    assert any("1 unknown generator outputs" in warning for warning in result.warnings)
    assert run_actions(system, state, [("lose_branch", 1)]).lost_mw == pytest.approx(load_mw, abs=0.1)


def test_units_of_one_bus_follow_their_schedules(tmp_path):
    model = create_supplied_network(3, (0, 1), (1, 2))
    pandapower.create_load(model, 1, 150, 20)
    pandapower.create_gen(model, 2, 100, 1.01, min_p_mw=95, max_p_mw=100)
    pandapower.create_gen(model, 2, 20, 1.01, min_p_mw=0, max_p_mw=500)
    system, state = estimate_network(tmp_path, model)
    result = run_actions(system, state, [("lose_generator", 1)])
    assert get_final_flow(system, state, result, 0) == pytest.approx(131, abs=1.5)
    (output,) = result.assumed_outputs
    assert (output.min_p_mw, output.p_mw, output.max_p_mw) == pytest.approx((95, 100, 100), abs=0.01)


@both_modes
@pytest.mark.parametrize("angle_deg", [0, 1])
def test_external_grids_hold_their_angles(tmp_path, angle_deg, mode):
    model = create_supplied_network(4, (0, 1), (3, 2), (2, 1), (2, 1))
    pandapower.create_ext_grid(model, 3, 1.02, angle_deg)
    pandapower.create_loads(model, [1, 2], [120, 10], [20, 2])
    expected_mw, tolerance_mw = solve_network(model, [3]).res_line.p_from_mw[2], 0.1 if mode == "ac" else 3

    system, state = estimate_network(tmp_path, model, solve_network(model, [2, 3]))
    result = run_actions(system, state, [("close_breaker", "cb2from"), ("close_breaker", "cb2to")], mode)
    assert get_final_flow(system, state, result, 2) == pytest.approx(expected_mw, abs=tolerance_mw)
    assert any("external grids" in warning for warning in result.warnings)

    system, state = estimate_network(tmp_path, model)
    result = run_actions(system, state, [("lose_branch", 3)], mode)
    assert get_final_flow(system, state, result, 2) == pytest.approx(expected_mw, abs=tolerance_mw)


@pytest.mark.parametrize(("rating_mva", "expected_mw"), [(np.nan, 0), (500, 0), (80, 20)])
def test_slack_generator_without_max_p_has_a_reserve(tmp_path, rating_mva, expected_mw):
    model = create_network(3, (0, 1), (1, 2))
    pandapower.create_gen(model, 0, 0, 1.02, slack=True, sn_mva=rating_mva)
    pandapower.create_sgen(model, 2, 40)
    pandapower.create_load(model, 1, 100, 10)
    result = run_actions(*estimate_network(tmp_path, model), [("lose_generator", 1)])
    assert result.lost_mw == pytest.approx(expected_mw, abs=0.6)


@pytest.mark.parametrize("load_mvar", [40, -40])
def test_last_generator_of_an_island_has_a_reactive_limit(tmp_path, load_mvar):
    model = create_supplied_network(3, (0, 1), (2, 1))
    pandapower.set_user_pf_options(model, enforce_q_lims=True)
    pandapower.create_load(model, 1, 50, load_mvar)
    pandapower.create_gen(model, 2, 20, 1.015, min_p_mw=0, max_p_mw=60, min_q_mvar=-10, max_q_mvar=10)
    result = run_actions(*estimate_network(tmp_path, model), [("lose_branch", 0)])
    if load_mvar > 0:
        assert 9 < next(item.q_from_mvar for item in result.flow_changes if item.branch_id == 1) < 11
        assert result.lost_mw == pytest.approx(37.5, abs=1.5)
    else:
        assert any("reactive limits" in warning for warning in result.warnings)


@both_modes
def test_condenser_does_not_supply_an_island(tmp_path, mode):
    model = create_supplied_network(4, (0, 1), (1, 2), (1, 3))
    pandapower.create_loads(model, [1, 3], [40, 20], [10, 5])
    pandapower.create_gen(model, 2, 0, 1.02, min_p_mw=0, max_p_mw=0)
    result = run_actions(*estimate_network(tmp_path, model), [("lose_branch", 0)], mode)
    assert (result.steps[0].lost_bus_ids, result.lost_mw) == ([1, 2, 3], pytest.approx(60, abs=0.1))


def test_offsets_keep_the_power_balance_after_an_outage(tmp_path):
    model = create_supplied_network(3, (1, 2), (1, 2), (0, 1))
    model.line.loc[1, "r_ohm_per_km"] = 8
    pandapower.create_load(model, 2, 100, 20)
    result = run_actions(*estimate_network(tmp_path, model), [("lose_branch", 0)], "dc")
    assert result.base_mismatch_mw > 5
    assert next(item.p_to_mw for item in result.flow_changes if item.branch_id == 1) == pytest.approx(-100, abs=0.1)


def test_relieved_overload_is_not_new(tmp_path):
    model = create_supplied_network(3, (0, 1), (1, 2))
    set_rating(model, 0, 75)
    pandapower.create_loads(model, [1, 2], [80, 20])
    result = run_actions(*estimate_network(tmp_path, model), [("lose_branch", 1)])
    assert ([item.element_id for item in result.existing_violations], result.violations) == ([0], [])


@pytest.mark.parametrize("name", ["case14", "case30", "case39"])
def test_line_outages_off_the_schedule_match_pandapower(tmp_path, name):
    model = getattr(pandapower.networks, name)()
    model.line["max_i_ka"], model.trafo["df"] = 1e3, 1e3
    truth = copy.deepcopy(model)
    truth.load["scaling"] = np.random.default_rng(1).uniform(0.8, 1.05, len(truth.load))
    system, state = estimate_network(tmp_path, model, solve_network(truth))
    compared_count = 0
    for line in model.line.index:
        expected = solve_network(truth, [line])
        if expected.res_bus.vm_pu.min(skipna=False) > 0.86:
            result = run_actions(system, state, [("lose_branch", int(line))])
            flows_mw = [get_final_flow(system, state, result, other) for other in model.line.index]
            assert flows_mw == pytest.approx(expected.res_line.p_from_mw.fillna(0).tolist(), abs=0.1), line
            compared_count += 1
    assert compared_count > 0.7 * len(model.line)


def test_steps_name_the_buses_that_shed_load_or_are_restored(tmp_path):
    model = create_supplied_network(4, (0, 1), (1, 2), (1, 3))
    pandapower.create_loads(model, [1, 3], [40, 20])
    pandapower.create_gen(model, 2, 20, 1.02, max_p_mw=30)
    system, state = estimate_network(tmp_path, model, solve_network(model, [2]))
    (step,) = run_actions(system, state, [("lose_branch", 0)]).steps
    assert (step.shed_bus_ids, step.restored_bus_ids) == ([1], [])
    (step,) = run_actions(system, state, [("close_breaker", "cb2from"), ("close_breaker", "cb2to")]).steps
    assert (step.shed_bus_ids, step.restored_bus_ids, step.closed_branch_ids) == ([], [3], [2])


@both_modes
@pytest.mark.parametrize(
    ("action", "cause", "remaining_mw"),
    [
        (("open_breaker", "cb2from"), "separated", 0),
        (("lose_branch", 1), "separated", 15),
        (("lose_generator", 1), "tripped", 0),
        (("lose_substation", "B3"), "de_energized", 0),
    ],
)
def test_lost_generation_is_reported_however_it_is_lost(tmp_path, action, cause, remaining_mw, mode):
    model = create_supplied_network(4, (0, 1), (1, 2), (2, 3))
    model.line["r_ohm_per_km"] = 0.01
    pandapower.create_loads(model, [1, 2], [200, 15])
    pandapower.create_gen(model, 3, 155, 1.02, max_p_mw=200)
    result = run_actions(*estimate_network(tmp_path, model), [action], mode)
    (unit,) = result.lost_generators
    assert (unit.generator_id, unit.cause, result.lost_mw) == (1, cause, 0)
    expected = 155, remaining_mw, 155 - remaining_mw
    assert (unit.base_p_mw, unit.p_mw, result.lost_generation_mw) == pytest.approx(expected, abs=0.1)
    job = WhatIfJob(id="", link="", status="done", version=1, as_of="", mode=mode, actions=[], result=result)
    assert f"Generation lost: {155 - remaining_mw:.1f} MW" in _format_job(job)


def test_a_unit_that_follows_a_loss_of_load_is_not_lost(tmp_path):
    model = create_network(3, (0, 1), (0, 2))
    pandapower.create_gen(model, 0, 100, slack=True, max_p_mw=200)
    pandapower.create_loads(model, [1, 2], [70, 30])
    result = run_actions(*estimate_network(tmp_path, model), [("lose_branch", 1)])
    assert (result.lost_generators, result.lost_generation_mw) == ([], 0)
