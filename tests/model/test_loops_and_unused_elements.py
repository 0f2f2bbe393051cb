"""A loop of closed switches leaves only its own flows undetermined, and unused elements do not refuse a file."""

import numpy as np
import pandapower
import pytest

from gridtwin.errors import InvalidInputError
from gridtwin.model.importers.system import read_model_with_sensors
from gridtwin.model.importers.telemetry_csv import read_readings
from tests.model.test_switches_and_ratings import SENSOR_HEADER, SWITCH_ID, estimate_from_injections
from tests.whatif.networks import create_network, solve_network

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.mark.parametrize("switches", [[(1, 2), (2, 3), (3, 4), (4, 1)], [(1, 2), (2, 3), (3, 4), (3, 4)]])
def test_loop_of_closed_switches_leaves_other_flows_determined(tmp_path, switches):
    net = create_network(6, (0, 1), (0, 5), (4, 5))
    pandapower.create_ext_grid(net, 0, 1.02)
    pandapower.create_loads(net, [2, 5], [10, 50], [2, 10])
    for first, second in switches:
        pandapower.create_switch(net, first, second, "b")
    values = estimate_from_injections(tmp_path, net, truth := solve_network(net))
    assert [values[line][0] for line in range(3)] == pytest.approx(list(truth.res_line.p_from_mw), abs=0.01)
    assert np.isnan(values[SWITCH_ID + 3][:4]).all()


def create_network_with_unused_elements(base_kv):
    net = create_network(2, (0, 1))
    pandapower.create_ext_grid(net, 0, 1.02)
    pandapower.create_load(net, 1, 10, 2)
    truth = solve_network(net)
    pandapower.create_line_from_parameters(net, 0, 1, 1, 0, 0, 10, 1, in_service=False)
    bus = pandapower.create_bus(net, base_kv, in_service=False)
    pandapower.create_line_from_parameters(net, bus, 1, 1, 0.1, 0.1, 10, 1)
    return net, truth


@pytest.mark.parametrize("base_kv", [0, np.nan])
def test_unused_invalid_elements_do_not_refuse_the_file(tmp_path, base_kv):
    net, truth = create_network_with_unused_elements(base_kv)
    net.line.loc[2, "in_service"] = False
    values = estimate_from_injections(tmp_path, net, truth)
    assert [values[line][0] for line in range(3)] == pytest.approx([truth.res_line.p_from_mw[0], 0, 0], abs=0.01)


def test_invalid_branch_that_a_sensor_can_close_is_refused(tmp_path):
    net, truth = create_network_with_unused_elements(110)
    with pytest.raises(InvalidInputError, match="branch 1 has no valid impedance"):
        estimate_from_injections(tmp_path, net, truth, [(1, "from", "closed"), (1, "to", "closed")])


def test_missing_sensor_id_column_is_named(tmp_path):
    pandapower.to_json(create_network_with_unused_elements(110)[0], str(tmp_path / "model.json"))
    (tmp_path / "sensors.csv").write_text(f"{SENSOR_HEADER}v,gw,voltage_pu,0,,0.01\n")
    (tmp_path / "readings.csv").write_text("point,event_time,value\nv,2027-01-08T12:00:00Z,1\n")
    sensors = read_model_with_sensors(tmp_path / "model.json", tmp_path / "sensors.csv").sensors
    with pytest.raises(InvalidInputError, match="the header lacks sensor_id"):
        read_readings(tmp_path / "readings.csv", sensors)
