"""Normally open switches and the ratings of transformers mean what they do in pandapower."""

import numpy as np
import pandapower
import pytest

from gridtwin.model.grid import get_emergency_ratings
from gridtwin.model.importers.matpower import parse_matpower
from gridtwin.model.importers.system import read_model_with_sensors
from gridtwin.offline import estimate_files
from tests.whatif.cases import run_actions
from tests.whatif.networks import TRANSFORMER_ID, create_network, estimate_network, solve_network

pytestmark = pytest.mark.filterwarnings("ignore")
SWITCH_ID = 6_000_000
SENSOR_HEADER = "sensor_id,gateway_id,kind,element_id,side,sigma\n"


def estimate_from_injections(directory, model, truth, breakers=()):
    """Return the published branch values by ID. `breakers` has the branch ID, side and position of each status."""
    points = [("voltage_pu", 0, "", 0.001, truth.res_bus.vm_pu[0])]
    for bus, load in truth.load.set_index("bus").iterrows():
        points += [("p_injection_mw", bus, "", 0.01, -load.p_mw), ("q_injection_mvar", bus, "", 0.01, -load.q_mvar)]
    points += [("breaker", branch_id, side, "", position) for branch_id, side, position in breakers]
    paths = [directory / name for name in ("model.json", "sensors.csv", "readings.csv")]
    pandapower.to_json(model, str(paths[0]))
    rows = (f"s{index},gw,{','.join(map(str, point[:4]))}\n" for index, point in enumerate(points))
    paths[1].write_text(SENSOR_HEADER + "".join(rows))
    rows = (f"s{index},2027-01-08T12:00:00Z,{point[4]}\n" for index, point in enumerate(points))
    paths[2].write_text("sensor_id,event_time,value\n" + "".join(rows))
    estimate = estimate_files(*paths)
    return dict(zip(estimate.system.grid.branches.id.tolist(), estimate.state.branches["value"], strict=True))


def create_network_with_tie(is_closed, z_ohm=0):
    net = create_network(3, (0, 1), (0, 2))
    pandapower.create_ext_grid(net, 0, 1.02)
    pandapower.create_loads(net, [1, 2], [10, 50], [2, 10])
    pandapower.create_switch(net, 1, 2, "b", is_closed, z_ohm=z_ohm)
    return net


@pytest.mark.parametrize("z_ohm", [0, 0.5])
@pytest.mark.parametrize("sides", [["from"], ["to"], ["from", "to"]])
@pytest.mark.parametrize("position", ["closed", "open"])
def test_status_sensor_decides_a_normally_open_switch(tmp_path, position, sides, z_ohm):
    truth = solve_network(create_network_with_tie(position == "closed", z_ohm))
    breakers = [(SWITCH_ID, side, position) for side in sides]
    values = estimate_from_injections(tmp_path, create_network_with_tie(False, z_ohm), truth, breakers)
    assert [values[0][0], values[1][0]] == pytest.approx(list(truth.res_line.p_from_mw), abs=0.01)
    assert values[SWITCH_ID][0] == pytest.approx(-truth.res_line.p_to_mw[0] - 10, abs=0.01)


def test_open_switch_without_a_sensor_stays_open(tmp_path):
    net = create_network_with_tie(False)
    assert estimate_from_injections(tmp_path, net, solve_network(net))[SWITCH_ID][0] == 0


def test_import_reports_a_breaker_that_cannot_close_its_line(tmp_path):
    net = create_network_with_tie(True)
    net.line.loc[1, "in_service"] = False
    pandapower.to_json(net, str(tmp_path / "model.json"))
    (tmp_path / "sensors.csv").write_text(f"{SENSOR_HEADER}cb,gw,breaker,1,from,\n")
    (note,) = read_model_with_sensors(tmp_path / "model.json", tmp_path / "sensors.csv").notes
    assert "such as branch 1; the other end stays open" in note


def create_network_with_transformers(rated_lv_kv, tap_position, parallel_count=1):
    net = create_network(2, (0, 1))
    pandapower.create_ext_grid(net, 0, 0.95)
    bus = pandapower.create_bus(net, 20)
    tap = {"tap_side": "hv", "tap_neutral": 0, "tap_min": -9, "tap_max": 9, "tap_step_percent": 1.5}
    tap |= {"tap_pos": tap_position, "tap_changer_type": "Ratio"}
    for _ in range(parallel_count):
        pandapower.create_transformer_from_parameters(net, 1, bus, 40, 115, rated_lv_kv, 0.3, 12, 20, 0.1, **tap)
    pandapower.create_load(net, bus, 30, 8)
    return net, tap


@pytest.mark.parametrize("options", [{}, {"trafo_loading": "current"}, {"trafo_loading": "power"}])
@pytest.mark.parametrize(("rated_lv_kv", "tap_position"), [(20, 0), (22, -5), (19, 5)])
def test_transformer_loading_is_that_of_pandapower(tmp_path, rated_lv_kv, tap_position, options):
    net, tap = create_network_with_transformers(rated_lv_kv, tap_position)
    buses = pandapower.create_buses(net, 2, [20, 10])
    ratings_mva, impedances = (60, 40, 25), (10, 11, 12, 0.3, 0.3, 0.3)
    pandapower.create_transformer3w_from_parameters(
        net, 1, *buses, 115, rated_lv_kv, 10.5, *ratings_mva, *impedances, 30, 0.1, **tap
    )
    pandapower.create_loads(net, buses, [30, 18], [6, 4])
    pandapower.set_user_pf_options(net, **options)
    truth = solve_network(net)
    values = estimate_from_injections(tmp_path, net, truth)
    assert values[TRANSFORMER_ID][4] == pytest.approx(truth.res_trafo.loading_percent[0], abs=0.02)
    if options.get("trafo_loading") != "power":
        windings = [values[block * TRANSFORMER_ID][4] for block in (2, 3, 4)]
        currents_ka = truth.res_trafo3w.loc[0, ["i_hv_ka", "i_mv_ka", "i_lv_ka"]].to_numpy(float)
        expected = 100 * 3**0.5 * currents_ka * (115, rated_lv_kv, 10.5) / np.array(ratings_mva)
        assert max(expected) == pytest.approx(truth.res_trafo3w.loading_percent[0])
        assert windings == pytest.approx(expected, abs=0.02)


@pytest.mark.parametrize(("rated_lv_kv", "tap_position"), [(22, -5), (24, 3)])
def test_what_if_loads_a_transformer_by_its_current(tmp_path, rated_lv_kv, tap_position):
    net, _ = create_network_with_transformers(rated_lv_kv, tap_position, parallel_count=2)
    result = run_actions(*estimate_network(tmp_path, net), [("lose_branch", TRANSFORMER_ID)], "ac")
    net.trafo.loc[0, "in_service"] = False
    loading_percent = next(item.loading_percent for item in result.flow_changes if item.branch_id == TRANSFORMER_ID + 1)
    assert loading_percent == pytest.approx(solve_network(net).res_trafo.loading_percent[1], abs=0.3)


def test_emergency_rating_of_a_matpower_branch_is_its_next_higher_rating():
    rates = ["100 120 150", "100 0 150", "100 100 150", "100 80 0", "0 120 150", "100 0 0"]
    branches = parse_matpower(
        "function mpc = ratings\nmpc.version = '2';\nmpc.baseMVA = 100;\n"
        "mpc.bus = [1 3 0 0 0 0 1 1 0 110 1 1.1 0.9; 2 1 10 0 0 0 1 1 0 110 1 1.1 0.9];\n"
        "mpc.gen = [1 10 0 99 -99 1 100 1 99 0];\n"
        f"mpc.branch = [{';'.join(f'1 2 0 0.1 0 {rate} 0 0 1' for rate in rates)}];\n"
    ).branches
    np.testing.assert_equal(branches.emergency_rating_mva, [120, 150, *[np.nan] * 4])
    np.testing.assert_equal(get_emergency_ratings(branches), [120, 150, 100, 100, np.nan, 100])
