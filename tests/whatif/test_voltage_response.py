"""What-ifs near injections that depend on the voltage, against pandapower's and power-grid-model's power flows."""

import copy
import json

import numpy as np
import pandapower
import pytest
from power_grid_model import PowerGridModel
from power_grid_model.utils import json_deserialize

from gridtwin.model.importers import load_model
from gridtwin.model.storage import MANIFEST_NAME, load_system, save_system
from gridtwin.rollout.difference import compare_models
from tests.whatif.cases import create_exact_state, create_system, run_actions
from tests.whatif.networks import (
    create_network,
    create_parallel_network,
    estimate_network,
    get_final_flow,
    solve_network,
)

pytestmark = pytest.mark.filterwarnings("ignore")


def set_load_percentages(net, current=(0.0, 0.0), impedance=(0.0, 0.0)):
    net.load[["const_i_p_percent", "const_i_q_percent"]] = current
    net.load[["const_z_p_percent", "const_z_q_percent"]] = impedance
    pandapower.set_user_pf_options(net, max_iteration=200)


def add_dc_link(net):
    first, second = (pandapower.create_bus_dc(net, 110) for _ in range(2))
    pandapower.create_line_dc_from_parameters(net, first, second, 1, 0.1, 1)
    for bus, dc_bus, ac, dc in ((0, first, ("q_mvar", 0), ("vm_pu", 1)), (1, second, ("vm_pu", 1.005), ("p_mw", 5))):
        modes = {"control_mode_ac": ac[0], "control_value_ac": ac[1], "control_mode_dc": dc[0]}
        pandapower.create_vsc(net, bus, dc_bus, 0.01, 5, 0.1, control_value_dc=dc[1], **modes)


ELEMENTS = {
    "svc": lambda net: pandapower.create_svc(net, 1, 20, -40, 1.005, 140),
    "fixed_svc": lambda net: pandapower.create_svc(net, 1, 200, -400, 1.005, 150, controllable=False),
    "statcom": lambda net: pandapower.create_ssc(net, 1, 0.01, 5, 1.005),
    "fixed_statcom": lambda net: pandapower.create_ssc(net, 1, 2, 15, 1.005, 1.03, controllable=False),
    "converter": add_dc_link,
    "xward": lambda net: pandapower.create_xward(net, 1, 0, 0, 0, 0, 0.1, 5, 1.02),
    "stiff_xward": lambda net: pandapower.create_xward(net, 1, 0, 0, 0, 0, 0, 0.01, 1.01),
    "loaded_xward": lambda net: pandapower.create_xward(net, 1, -20, 5, 40, 10, 8, 20, 1.05),
    "impedance_load": lambda net: set_load_percentages(net, impedance=(100.0, 100.0)),
    "current_load": lambda net: set_load_percentages(net, current=(100.0, 100.0)),
    "mixed_load": lambda net: set_load_percentages(net, (50.0, 10.0), (20.0, 80.0)),
}


def create_model(element):
    model = create_parallel_network(70, 25)
    ELEMENTS[element](model)
    return model


def assert_flow_matches(result, expected, line=1):
    change = next(item for item in result.flow_changes if item.branch_id == line)
    for name in ("p_from_mw", "q_from_mvar", "p_to_mw", "q_to_mvar"):
        assert getattr(change, name) == pytest.approx(expected.res_line[name][line], abs=0.1), name


@pytest.mark.parametrize("element", ELEMENTS)
def test_an_injection_follows_its_voltage(tmp_path, element):
    model = create_model(element)
    system, state = estimate_network(tmp_path, model)
    save_system(system, tmp_path / "system")
    result = run_actions(load_system(tmp_path / "system"), state, [("lose_branch", 0)])
    assert_flow_matches(result, solve_network(model, [0]))
    assert (result.lost_mw, result.warnings) == (0, [])


@pytest.mark.parametrize("scheduled_mw", [0.0, 40.0])
@pytest.mark.parametrize("element", ["svc", "xward", "mixed_load"])
def test_the_response_starts_from_the_published_load(tmp_path, element, scheduled_mw):
    truth = create_model(element)
    model = copy.deepcopy(truth)
    model.load[["p_mw", "q_mvar"]] = scheduled_mw
    result = run_actions(*estimate_network(tmp_path, model, solve_network(truth)), [("lose_branch", 0)])
    assert_flow_matches(result, solve_network(truth, [0]))


@pytest.mark.parametrize("setpoint_pu", [1.01, 1.05])
def test_an_svc_at_its_limit_is_a_capacitor(tmp_path, setpoint_pu):
    model, saturated = create_parallel_network(70, 25), create_parallel_network(70, 25)
    pandapower.create_svc(model, 1, 400, -(110**2) / 15, setpoint_pu, 140)
    pandapower.create_shunt(saturated, 1, -15)
    is_saturated = setpoint_pu > solve_network(saturated).res_bus.vm_pu[1]
    regulated = create_parallel_network(70, 25)
    pandapower.create_gen(regulated, 1, 0, setpoint_pu, min_q_mvar=-100, max_q_mvar=100)
    truth = solve_network(saturated if is_saturated else regulated)
    result = run_actions(*estimate_network(tmp_path, model, truth), [("lose_branch", 0)])
    assert_flow_matches(result, solve_network(saturated, [0]))
    assert any("at buses [1], are at a reactive limit" in text for text in result.assumptions) == (setpoint_pu == 1.05)


def test_an_svc_leaves_its_limit_when_a_line_closes(tmp_path):
    model, saturated, regulated = (create_parallel_network(70, 25) for _ in range(3))
    pandapower.create_svc(model, 1, 400, -(110**2) / 15, 1.01, 140)
    pandapower.create_shunt(saturated, 1, -15)
    pandapower.create_gen(regulated, 1, 0, 1.01, min_q_mvar=-100, max_q_mvar=100)
    actions = [("close_breaker", "cb0from"), ("close_breaker", "cb0to")]
    result = run_actions(*estimate_network(tmp_path, model, solve_network(saturated, [0])), actions)
    assert_flow_matches(result, solve_network(regulated), line=0)


@pytest.mark.parametrize("mode", ["ac", "dc"])
@pytest.mark.parametrize("element", ["svc", "statcom", "xward"])
def test_a_compensator_supplies_no_island(tmp_path, element, mode):
    actions = [("lose_branch", 0), ("lose_branch", 1)]
    result = run_actions(*estimate_network(tmp_path, create_model(element)), actions, mode)
    assert result.steps[0].lost_bus_ids == [1]
    assert result.lost_mw == pytest.approx(70, abs=0.05)


@pytest.mark.parametrize("element", ["fixed_svc", "loaded_xward", "mixed_load"])
def test_a_restored_injection_follows_its_voltage(tmp_path, element):
    model, truth = create_model(element), solve_network(create_parallel_network(70, 25), [0, 1])
    actions = [("close_breaker", "cb1from"), ("close_breaker", "cb1to")]
    assert_flow_matches(run_actions(*estimate_network(tmp_path, model, truth), actions), solve_network(model, [0]))


def test_shedding_scales_the_load_and_keeps_the_compensator(tmp_path):
    model = create_parallel_network(110, 85)
    ELEMENTS["impedance_load"](model)
    pandapower.create_xward(model, 1, 0, 0, 0, 0, 0, 400, 1.2)
    result = run_actions(*estimate_network(tmp_path, model), [("lose_branch", 0)])
    assert [step.cause for step in result.steps] == ["actions", "under_voltage"]
    model.load["scaling"] = 0.75
    assert_flow_matches(result, solve_network(model, [0]))


def test_an_svc_that_is_the_last_regulator_supplies_no_active_power(tmp_path):
    model = create_parallel_network(70, 25)
    model.ext_grid = model.ext_grid.iloc[:0]
    pandapower.create_gen(model, 0, 70, 1.0, slack=True, max_p_mw=200, min_q_mvar=-100, max_q_mvar=-10)
    pandapower.create_svc(model, 1, 20, -40, 1.0, 140)
    result = run_actions(*estimate_network(tmp_path, model), [("lose_branch", 0)])
    change = next(item for item in result.flow_changes if item.branch_id == 1)
    assert (change.q_from_mvar, change.p_to_mw) == pytest.approx((-10, -70), abs=0.05)


def test_the_option_voltage_depend_loads_and_the_columns_of_format_2_are_read(tmp_path):
    model, path = create_parallel_network(70, 25), tmp_path / "model.json"
    model.load = model.load.drop(columns=model.load.filter(like="const_")).assign(const_z_percent=30.0)
    pandapower.to_json(model, str(path))
    loads = load_model(path)[0].dependent_loads
    assert (loads.impedance_p_fraction.tolist(), loads.impedance_q_fraction.tolist()) == ([0.3], [0.3])
    pandapower.set_user_pf_options(model, voltage_depend_loads=False)
    pandapower.to_json(model, str(path))
    assert len(load_model(path)[0].dependent_loads) == 0


@pytest.mark.parametrize(("element", "table"), [("svc", "compensators"), ("mixed_load", "voltage-dependent loads")])
def test_a_model_change_lists_an_added_response(tmp_path, element, table):
    old, new = (estimate_network(tmp_path, net)[0] for net in (create_parallel_network(70, 25), create_model(element)))
    assert [(item.table, item.added_count) for item in compare_models(old, new)] == [(table, 1)]


def test_a_model_with_constant_power_stores_no_response(tmp_path):
    save_system(estimate_network(tmp_path, create_parallel_network(70, 25))[0], tmp_path / "system")
    manifest = (tmp_path / "system" / MANIFEST_NAME).read_text()
    assert not any(name in manifest for name in ("dependent_loads", "compensators", "voltage_exponent"))


@pytest.mark.parametrize(("load_type", "generator_type"), [(1, 0), (2, 0), (0, 1), (0, 2)])
def test_the_types_of_power_grid_model_follow_their_voltage(tmp_path, load_type, generator_type):
    line = {"from_node": 1, "to_node": 2, "from_status": 1, "to_status": 1, "c1": 0, "tan1": 0}
    appliance = {"node": 2, "status": 1}
    data = {
        "node": [{"id": 1, "u_rated": 110e3}, {"id": 2, "u_rated": 110e3}],
        "line": [{"id": 3, "r1": 1, "x1": 4, **line}, {"id": 4, "r1": 3, "x1": 30, **line}],
        "source": [{"id": 5, "node": 1, "status": 1, "u_ref": 1.05, "sk": 1e20}],
        "sym_load": [
            {"id": 6, "type": load_type, "p_specified": 70e6, "q_specified": 35e6, **appliance},
            {"id": 7, "type": 0, "p_specified": 30e6, "q_specified": 5e6, **appliance},
        ],
        "sym_gen": [{"id": 8, "type": generator_type, "p_specified": 30e6, "q_specified": 10e6, **appliance}],
    }
    document = {"version": "1.0", "type": "input", "is_batch": False, "attributes": {}, "data": data}

    def solve_document():
        return PowerGridModel(json_deserialize(json.dumps(document))).calculate_power_flow()

    (tmp_path / "model.json").write_text(json.dumps(document))
    system, node = create_system(load_model(tmp_path / "model.json")[0]), solve_document()["node"][1]
    loads = {"load_p_mw": np.array([0, 30 - node["p"] / 1e6]), "load_q_mvar": np.array([0, 10 - node["q"] / 1e6])}
    result = run_actions(system, create_exact_state(system, **loads), [("lose_branch", 3)])
    data["line"][0] |= {"from_status": 0, "to_status": 0}
    expected, change = solve_document()["line"][1], next(item for item in result.flow_changes if item.branch_id == 4)
    assert change.p_from_mw == pytest.approx(expected["p_from"] / 1e6, abs=0.05)
    assert change.q_from_mvar == pytest.approx(expected["q_from"] / 1e6, abs=0.05)


@pytest.mark.parametrize("setpoint_pu", [0.98, 1.03])
def test_an_svc_that_is_far_from_its_setpoint_does_not_regulate(tmp_path, setpoint_pu):
    model, truth = create_parallel_network(70, 25), create_parallel_network(70, 25)
    pandapower.create_svc(model, 1, 20, -40, setpoint_pu, 140)
    result = run_actions(*estimate_network(tmp_path, model, solve_network(truth)), [("lose_branch", 0)])
    assert_flow_matches(result, solve_network(truth, [0]))
    assert any("at buses [1], do not hold" in text for text in result.warnings)


def test_a_converter_does_not_follow_the_voltage_like_a_load_beside_it(tmp_path):
    model, truth = create_parallel_network(0.1, 0.03), create_parallel_network(70, 25)
    ELEMENTS["impedance_load"](model)
    add_dc_link(model)
    model.vsc["control_mode_ac"] = "q_mvar"
    result = run_actions(*estimate_network(tmp_path, model, solve_network(truth)), [("lose_branch", 0)])
    assert_flow_matches(result, solve_network(truth, [0]))


def test_an_island_sheds_until_its_load_at_the_new_voltage_fits_the_capacity(tmp_path):
    model = create_network(3, (0, 1), (1, 2))
    model.line.loc[1, "x_ohm_per_km"] = 22.0
    pandapower.create_ext_grid(model, 0, 1.0)
    pandapower.create_gen(model, 1, 50, 1.0, max_p_mw=60)
    pandapower.create_load(model, 2, 160, 60)
    ELEMENTS["impedance_load"](model)
    system, state = estimate_network(tmp_path, model)
    assert 59 < get_final_flow(system, state, run_actions(system, state, [("lose_branch", 0)]), 1) < 60.05


@pytest.mark.parametrize(("has_generator", "has_limits"), [(False, True), (True, True), (True, False)])
def test_the_version_corrects_the_source_voltage_of_an_extended_ward(tmp_path, has_generator, has_limits):
    truth = create_parallel_network(20, 3)
    pandapower.set_user_pf_options(truth, enforce_q_lims=has_limits)
    pandapower.create_xward(truth, 1, 0, 0, 0, 0, 0.2, 1, 1.02)
    if has_generator:
        # No reading divides Q between the ward and the unit, so the unit is at its scheduled 0 Mvar.
        relieved = copy.deepcopy(truth)
        relieved.load["p_mw"] -= 5
        pandapower.create_gen(truth, 1, 5, solve_network(relieved).res_bus.vm_pu[1], min_q_mvar=-10, max_q_mvar=10)
    model = copy.deepcopy(truth)
    model.xward["vm_pu"] = 0.98
    system, state = estimate_network(tmp_path, model, solve_network(truth))
    result = run_actions(system, state, [("lose_branch", 0), ("lose_branch", 1)])
    assert result.lost_mw == pytest.approx(20 - 5 * has_generator, abs=0.1)
    if has_generator:
        truth.gen["in_service"] = False
        assert_flow_matches(run_actions(system, state, [("lose_generator", 1)]), solve_network(truth), line=0)


@pytest.mark.parametrize("is_controlled", [False, True])
@pytest.mark.parametrize("cell", [{"thyristor_firing_angle_degree": np.nan}, {"x_l_ohm": np.nan}, {"x_cvar_ohm": 0.0}])
def test_an_svc_with_incomplete_data_is_imported(tmp_path, cell, is_controlled):
    model = create_model("svc")
    model.svc = model.svc.assign(controllable=is_controlled, **cell)
    pandapower.to_json(model, str(tmp_path / "model.json"))
    has_limits = is_controlled and "thyristor_firing_angle_degree" in cell
    assert len(load_model(tmp_path / "model.json")[0].compensators) == has_limits


def test_a_falling_voltage_takes_no_unit_below_its_minimum_output(tmp_path):
    model = create_network(3, (0, 1), (0, 1), (2, 0))
    model.line.loc[1, "x_ohm_per_km"] = 30.0
    pandapower.create_gen(model, 0, 40, 1.02, slack=True, max_p_mw=100)
    pandapower.create_gen(model, 2, 30, 1.02, min_p_mw=30, max_p_mw=100)
    pandapower.create_load(model, 1, 70, 25)
    ELEMENTS["impedance_load"](model)
    system, state = estimate_network(tmp_path, model)
    result = run_actions(system, state, [("lose_branch", 0)])
    assert get_final_flow(system, state, result, 2) == pytest.approx(30, abs=0.05)
