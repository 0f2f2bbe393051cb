"""A value that the format's own power flow needs is never replaced silently."""

import json

import numpy as np
import pandapower
import pandas
import pytest

from gridtwin.errors import InvalidInputError
from gridtwin.model.importers import read_model
from gridtwin.model.importers.system import import_system
from tests.model.test_pandapower import create_network, import_network
from tests.model.test_power_grid_model import create_document

pytestmark = pytest.mark.filterwarnings("ignore")


def assert_refused(net, directory, field):
    with pytest.raises((pandapower.LoadflowNotConverged, FloatingPointError, ValueError, UserWarning)):
        pandapower.runpp(net, numba=False, lightsim2grid=False)
    with pytest.raises(InvalidInputError, match=f"{field}="):
        import_network(net, directory)


def import_with_notes(directory, document):
    model, sensors, notes = directory / "net.json", directory / "sensors.csv", []
    model.write_text(json.dumps(document))
    sensors.write_text("sensor_id,gateway_id,kind,element_id,side,sigma\nv,g,voltage_pu,3,,0.01\n")
    return import_system(model, sensors, 1, 60, notes).grid, notes


@pytest.mark.parametrize(
    "cell",
    [
        "line.parallel",
        "line.g_us_per_km",
        "trafo.shift_degree",
        "trafo.leakage_reactance_ratio_hv",
        "trafo3w.shift_mv_degree",
        "impedance.bf_pu",
        "ward.qz_mvar",
        "shunt.q_mvar",
        "shunt.step",
        "ext_grid.va_degree",
    ],
)
def test_a_null_in_the_network_equations_is_refused(tmp_path, cell):
    net, (table, field) = create_network(), cell.split(".")
    net[table][field] = np.nan
    assert_refused(net, tmp_path, field)


@pytest.mark.parametrize("table", ["bus", "line", "load"])
def test_a_null_status_is_refused(tmp_path, table):
    net = create_network()
    net[table]["in_service"] = None
    with pytest.raises(InvalidInputError, match=f"{table} .*in_service="):
        import_network(net, tmp_path)


@pytest.mark.parametrize("field", ["voltage_ratio", "angle_deg", "q_mvar"])
def test_a_null_in_a_characteristic_is_refused(tmp_path, field):
    net = create_network()
    row = {"id_characteristic": 0, "step": 4, "voltage_ratio": 1.0, "angle_deg": 0.0}
    net["trafo_characteristic_table"] = pandas.DataFrame([row | {"vk_percent": 12.0, "vkr_percent": 0.4}])
    net["shunt_characteristic_table"] = pandas.DataFrame([{"id_characteristic": 0, "step": 2, "p_mw": 0, "q_mvar": 1}])
    net.trafo = net.trafo.assign(tap_dependency_table=True, id_characteristic_table=0)
    net.shunt = net.shunt.assign(step_dependency_table=True, id_characteristic_table=0, q_mvar=np.nan)
    import_network(net, tmp_path)
    net["shunt_characteristic_table" if field == "q_mvar" else "trafo_characteristic_table"][field] = np.nan
    assert_refused(net, tmp_path, field)


def test_a_null_without_an_effect_is_accepted(tmp_path):
    net = create_network()
    net.ward = net.ward.assign(in_service=False, qz_mvar=np.nan, ps_mw=np.nan)
    pandapower.create_svc(net, 5, 20, -40, 1.0, np.nan)
    pandapower.create_ssc(net, 8, 0.1, 5, np.nan, controllable=False)
    grid, notes = import_with_notes(tmp_path, json.loads(pandapower.to_json(net)))
    assert (len(grid.compensators), notes) == (2, [])


@pytest.mark.parametrize("value", [None, np.inf])
@pytest.mark.parametrize(
    "cell", ["xward.x_ohm", "xward.vm_pu", "svc.x_l_ohm", "svc.set_vm_pu", "ssc.set_vm_pu", "load.const_z_p_percent"]
)
def test_incomplete_voltage_dependence_is_omitted_and_reported(tmp_path, cell, value):
    net, (table, field) = create_network(), cell.split(".")
    pandapower.create_svc(net, 5, 20, -40, 1.0, 140)
    pandapower.create_ssc(net, 8, 0.1, 5, 1.0)
    pandapower.create_xward(net, 9, 1, 1, 0, 0, 0.1, 5, 1.0)
    document = json.loads(pandapower.to_json(net))
    content = document["_object"][table]["_object"] = json.loads(document["_object"][table]["_object"])
    content["data"][0][content["columns"].index(field)] = value
    grid, (note,) = import_with_notes(tmp_path, document)
    assert (len(grid.compensators), len(grid.dependent_loads)) == (2 + (table == "load"), 0)
    assert f"{table} 0: {field} " in note


def test_a_missing_schedule_is_reported(tmp_path):
    net, document = create_network(), create_document()
    net.sgen["p_mw"] = np.nan
    assert "sgen 0: p_mw " in import_with_notes(tmp_path, json.loads(pandapower.to_json(net)))[1][0]
    del document["data"]["sym_load"][0]["p_specified"]
    assert "sym_load 51: p_specified " in import_with_notes(tmp_path, document)[1][0]


@pytest.mark.parametrize(("table", "field", "value"), [("transformer", "tap_size", None), ("sym_load", "type", 3)])
def test_an_unusable_power_grid_model_value_is_refused(tmp_path, table, field, value):
    document = create_document()
    document["data"][table][0][field] = value
    (tmp_path / "input.json").write_text(json.dumps(document))
    with pytest.raises(InvalidInputError, match=f"{field}="):
        read_model(tmp_path / "input.json", 50)


@pytest.mark.parametrize("sensor", ["breaker,6,from,", "p_flow_mw,6,to,1"])
def test_a_null_in_an_out_of_service_branch_is_refused_only_with_a_sensor(tmp_path, sensor):
    net = create_network()
    net.line.loc[6, "g_us_per_km"] = np.nan
    net.trafo3w = net.trafo3w.assign(in_service=False, shift_mv_degree=np.nan)
    _, notes = import_with_notes(tmp_path, json.loads(pandapower.to_json(net)))
    assert [note.partition(" has ")[0] for note in notes] == ["line 6: g_us_per_km", "trafo3w 0: shift_mv_degree"]
    path = tmp_path / "sensors.csv"
    path.write_text(f"{path.read_text()}s,g,{sensor}\n")
    with pytest.raises(InvalidInputError, match="line 6: g_us_per_km"):
        import_system(tmp_path / "net.json", path, 1, 60)
