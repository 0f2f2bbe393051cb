"""Each unit has one status. A result is right, or it lists the unit and its variants cover the true outcome."""

import copy
from dataclasses import replace

import numpy as np
import pandapower
import pytest

from gridtwin.contingency import statuses, study
from gridtwin.model.state import Reason, SettingKind
from tests.model.support import create_settings
from tests.whatif.cases import get_loss_range, hide_buses, run_actions
from tests.whatif.networks import create_network, estimate_network, get_final_flow, solve_network

pytestmark = pytest.mark.filterwarnings("ignore")

UNIT_BUS = 2
TOLERANCE_MW = 1.5
Q_LIMITS = {"min_q_mvar": -80, "max_q_mvar": 80}
UNITS = {
    "generator": ("gen", {"p_mw": 25, "min_p_mw": 0, "max_p_mw": 150, **Q_LIMITS}),
    "generator_with_minimum": ("gen", {"p_mw": 25, "min_p_mw": 15, "max_p_mw": 150, **Q_LIMITS}),
    "spinning_reserve": ("gen", {"p_mw": 0, "max_p_mw": 150, **Q_LIMITS}),
    "condenser": ("gen", {"p_mw": 0, "min_p_mw": 0, "max_p_mw": 0, **Q_LIMITS}),
    "pump": ("gen", {"p_mw": -10, "sn_mva": 70, **Q_LIMITS}),
    "static_generator": ("sgen", {"p_mw": 25}),
}
NEIGHBOURS = {
    "none": None,
    "small_load": ("load", {"p_mw": 2, "q_mvar": 0.5}),
    "large_load": ("load", {"p_mw": 35, "q_mvar": 3}),
    "static_generator": ("sgen", {"p_mw": 12}),
    "generator": ("gen", {"p_mw": 12, "max_p_mw": 30, **Q_LIMITS}),
    "load_below_schedule": ("load", {"p_mw": 50, "q_mvar": 3}),
    "static_generator_above_schedule": ("sgen", {"p_mw": 4}),
}
TRUE_SCALINGS = {"load_below_schedule": 0.78, "static_generator_above_schedule": 1.25}


def create_feeder():
    """Line 0 and the weak line 1 supply 60 MW at bus 1, which has an under-voltage on line 1 alone."""
    net = create_network(3, (0, 1), (0, 1), (1, 2))
    net.line.loc[1, ["r_ohm_per_km", "x_ohm_per_km"]] = 3.0, 30.0
    net.bus["min_vm_pu"], net.bus["max_vm_pu"] = 0.96, 1.1
    pandapower.create_ext_grid(net, 0, 1.02)
    pandapower.create_load(net, 1, 60, 25)
    pandapower.set_user_pf_options(net, enforce_q_lims=True)
    return net


def create_station(unit, neighbour, is_online, neighbour_scaling=1):
    """The unit is row 0 of its table."""
    net, (table, fields) = create_feeder(), UNITS[unit]
    getattr(pandapower, f"create_{table}")(net, UNIT_BUS, in_service=is_online, **fields)
    if NEIGHBOURS[neighbour]:
        table, fields = NEIGHBOURS[neighbour]
        getattr(pandapower, f"create_{table}")(net, UNIT_BUS, **fields | {"p_mw": fields["p_mw"] * neighbour_scaling})
    return net


def sum_consumption(net, buses):
    pumps = net.gen[net.gen.in_service & (net.gen.p_mw < 0)]
    return net.load.p_mw[net.load.bus.isin(buses)].sum() - pumps.p_mw.sum()


def compute_island_loss(truth):
    """Return the load that buses 1 and 2 lose without lines 0 and 1."""
    net = copy.deepcopy(truth)
    suppliers = net.gen[net.gen.in_service & (net.gen.p_mw >= 0) & (net.gen.get("max_p_mw", 0) > 0)]
    if suppliers.empty:
        return sum_consumption(net, [1, 2])
    net.gen.loc[suppliers.index[0], "slack"] = True
    return max(0, solve_network(net, [0, 1]).res_gen.p_mw[suppliers.index].sum() - suppliers.max_p_mw.sum())


def solve_outcomes(truth, table):
    tripped = copy.deepcopy(truth)
    tripped[table].loc[0, "in_service"] = False
    return {
        "island": compute_island_loss(truth),
        "substation": sum_consumption(truth, [UNIT_BUS]),
        "is_voltage_low": solve_network(truth, [0]).res_bus.vm_pu[1] < 0.96,
        "flow_mw": solve_network(tripped).res_line.p_from_mw[2],
    }


def has_low_voltage(result):
    return any((item.kind, item.element_id) == ("under_voltage", 1) for item in result.violations)


def list_errors(system, state, unit_id, expected):
    """Name each of four what-ifs whose result is wrong, and does not say how."""

    def run_job(*actions):
        result = run_actions(system, state, actions)
        is_listed = any(item.generator_id == unit_id and item.is_relevant for item in result.assumed_units)
        # A published status leaves no doubt to list.
        return result, is_listed and len(state.settings) == 0

    losses = {"island": [("lose_branch", 0), ("lose_branch", 1)], "substation": [("lose_substation", "B2")]}
    for name, actions in losses.items():
        result, is_listed = run_job(*actions)
        low_mw, high_mw = get_loss_range(result) if is_listed or result.assumed_outputs else [result.lost_mw] * 2
        if not low_mw - TOLERANCE_MW <= expected[name] <= high_mw + TOLERANCE_MW:
            yield name
    result, is_listed = run_job(("lose_branch", 0))
    is_covered = is_listed and any(map(has_low_voltage, [result, *result.outcome_range.variants]))
    if has_low_voltage(result) != expected["is_voltage_low"] and not is_covered:
        yield "voltage"
    result, is_listed = run_job(("lose_generator", unit_id))
    error_mw = get_final_flow(system, state, result, 2) - expected["flow_mw"]
    for item in result.assumed_outputs:
        error_mw -= np.clip(error_mw, item.p_mw - item.max_p_mw, item.p_mw - item.min_p_mw)
    if abs(error_mw) > TOLERANCE_MW and not is_listed:
        yield "flow"


def enumerate_statuses(directory, unit, neighbour):
    """Return the errors over the true status, the model's, and whether the version has the true one."""
    errors, table = [], UNITS[unit][0]
    unit_id = 1 + (table == "gen" and neighbour.startswith("static_generator"))
    for is_online in (False, True):
        truth = create_station(unit, neighbour, is_online, TRUE_SCALINGS.get(neighbour, 1))
        solved, expected = solve_network(truth), solve_outcomes(truth, table)
        for is_in_service in (False, True):
            system, state = estimate_network(directory, create_station(unit, neighbour, is_in_service), solved)
            for has_status in (False, True):
                version = publish_status(system, state, unit_id, is_online) if has_status else state
                case = f"{is_online=} {is_in_service=} {has_status=}"
                errors += [f"{name}: {case}" for name in list_errors(system, version, unit_id, expected)]
    return errors


def publish_status(system, state, unit_id, is_online):
    (row,) = np.flatnonzero(system.grid.generators.id == unit_id)
    return replace(state, settings=create_settings((SettingKind.GENERATOR_STATUS, row, int(is_online))))


@pytest.mark.parametrize("neighbour", NEIGHBOURS)
@pytest.mark.parametrize("unit", UNITS)
def test_a_result_is_right_or_lists_the_unit_and_covers_the_truth(tmp_path, unit, neighbour):
    errors = enumerate_statuses(tmp_path, unit, neighbour)
    assert not errors, "\n".join(errors)


@pytest.mark.parametrize(
    ("module", "name", "replacement"),
    [
        (study, "plan_status_variants", lambda *_: []),
        (statuses, "_bound_load_exports", lambda model: np.full(len(model.buses), -np.inf)),
    ],
)
def test_the_enumeration_fails_without_variants_or_with_an_unproven_status(
    tmp_path, monkeypatch, module, name, replacement
):
    monkeypatch.setattr(module, name, replacement)
    assert enumerate_statuses(tmp_path, "generator_with_minimum", "large_load")


def test_a_unit_whose_status_is_online_is_not_taken_as_stopped(tmp_path):
    """Z91: its bus draws 12 MW, because the load is far above its schedule."""
    model = create_network(2, (0, 1))
    pandapower.create_ext_grid(model, 0)
    pandapower.create_gen(model, 1, 80, max_p_mw=200)
    pandapower.create_load(model, 1, 10, 2)
    truth = copy.deepcopy(model)
    truth.load["p_mw"] = 92.0
    system, state = estimate_network(tmp_path, model, solve_network(truth))
    result = run_actions(system, publish_status(system, state, 1, True), [("lose_branch", 0)])
    assert (get_loss_range(result), result.assumed_units) == ((0, 0), [])


@pytest.mark.parametrize("scheduled", [{"p_mw": 80, "min_p_mw": 40, "max_p_mw": 200}, {"p_mw": -60, "sn_mva": 70}])
def test_a_stopped_plant_or_pump_regulates_no_voltage(tmp_path, scheduled):
    """Z92: it draws 3 MW of auxiliary power."""
    model, truth = create_feeder(), create_feeder()
    pandapower.create_load(truth, UNIT_BUS, 3, 1)
    pandapower.create_gen(model, UNIT_BUS, **scheduled, **Q_LIMITS)
    result = run_actions(*estimate_network(tmp_path, model, solve_network(truth)), [("lose_branch", 0)])
    voltages_pu = [item.value for item in result.violations if item.element_id == 1]
    assert voltages_pu == [pytest.approx(solve_network(truth, [0]).res_bus.vm_pu[1], abs=0.002)]
    assert [(item.status, item.source) for item in result.assumed_units] == [("offline", "no_output")]


def test_a_minimum_output_confirms_no_status(tmp_path):
    """Z93: the static generator beside the unit is 30 MW above its schedule."""
    model, truth = create_feeder(), create_feeder()
    pandapower.create_gen(model, UNIT_BUS, 10, min_p_mw=10, max_p_mw=100)
    pandapower.create_sgen(model, UNIT_BUS, 30)
    pandapower.create_sgen(truth, UNIT_BUS, 60)
    actions = [("lose_branch", 0), ("lose_branch", 1)]
    result = run_actions(*estimate_network(tmp_path, model, solve_network(truth)), actions)
    assert get_loss_range(result) == pytest.approx((0, 60), abs=0.1)
    assert any("[2], keep an island" in text for text in result.warnings)


def test_the_range_covers_the_assumed_output_of_a_unit_in_a_lost_substation(tmp_path):
    """U206: only the sum of the load of 157 MW and the output is known, and the unit's limits are 15 and 25 MW."""
    model = create_feeder()
    pandapower.create_load(model, UNIT_BUS, 157)
    pandapower.create_gen(model, UNIT_BUS, 20, min_p_mw=15, max_p_mw=25)
    system, state = estimate_network(tmp_path, model)
    for version, lowest_mw in ((publish_status(system, state, 1, True), 152), (state, 137)):
        result = run_actions(system, version, [("lose_substation", "B2")])
        assert (result.lost_mw, *get_loss_range(result)) == pytest.approx((157, lowest_mw, 162), abs=0.2)


def widen_injection_sigmas(system, state, sigma_mw):
    state.buses["sigma"][system.grid.buses.id == UNIT_BUS, 2:] = sigma_mw


@pytest.mark.parametrize("is_in_service", [False, True])
def test_an_output_within_its_sigma_is_not_zero(tmp_path, is_in_service):
    model, truth = create_feeder(), create_feeder()
    pandapower.create_gen(model, UNIT_BUS, 100, max_p_mw=120, in_service=is_in_service)
    pandapower.create_gen(truth, UNIT_BUS, 30)
    system, state = estimate_network(tmp_path, model, solve_network(truth))
    widen_injection_sigmas(system, state, 70)
    result = run_actions(system, state, [("lose_generator", 1)])
    assert result.lost_generation_mw == pytest.approx(30, abs=0.1)
    assert [(item.status, item.is_relevant) for item in result.assumed_units] == [("online", True)]


def test_a_load_that_the_model_lacks_is_not_zero_within_its_sigma(tmp_path):
    truth = create_feeder()
    pandapower.create_load(truth, UNIT_BUS, 20, 2)
    system, state = estimate_network(tmp_path, truth)
    system.grid.buses.load_p_mw[:], system.grid.buses.is_zero_injection[:] = 0, system.grid.buses.id == UNIT_BUS
    widen_injection_sigmas(system, state, 25)
    assert run_actions(system, state, [("lose_branch", 2)]).lost_mw == pytest.approx(20, abs=0.1)


@pytest.mark.parametrize("source", ["online_unit", "unmonitored_unit", "external_grid"])
def test_a_report_of_an_outage_hides_no_source_that_may_run(tmp_path, source):
    """Buses 2 and 3 are an island with 20 MW of load, and the failed inputs of their gateway report it dead."""
    net = create_network(4, (0, 1), (2, 3))
    pandapower.create_ext_grid(net, 0)
    pandapower.create_loads(net, [1, 3], 20, 2)
    if source == "external_grid":
        pandapower.create_ext_grid(net, 2)
    else:
        pandapower.create_gen(net, 2, 20, max_p_mw=50, slack=True, **Q_LIMITS)
    system, state = estimate_network(tmp_path, net)
    is_hidden = system.grid.buses.id >= 2
    (unit_id,) = system.grid.generators.id[is_hidden[system.grid.generators.bus_index]]
    hide_buses(system, state, is_hidden)
    state.energized["reason"][is_hidden] = Reason.REPORTED_DEAD
    if source == "online_unit":
        state = publish_status(system, state, unit_id, True)
    result = run_actions(system, state, [("lose_substation", "B1"), ("lose_substation", "B3")])
    if source == "online_unit":
        assert (result.assumed_units, result.lost_mw) == ([], pytest.approx(40, abs=TOLERANCE_MW))
    else:
        assert [(item.generator_id, item.status) for item in result.assumed_units] == [(unit_id, "offline")]
        assert get_loss_range(result) == pytest.approx((20, 40), abs=TOLERANCE_MW)
