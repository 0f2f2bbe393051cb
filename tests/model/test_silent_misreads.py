"""Files give the model that their own format defines, or an error that names what is unsupported."""

import json
import subprocess
import sys

import numpy as np
import pandapower
import pytest
from power_grid_model import PowerGridModel
from power_grid_model.utils import json_deserialize

from gridtwin.errors import InvalidInputError
from gridtwin.model.importers import read_model
from gridtwin.model.importers.telemetry_csv import read_sensors
from gridtwin.model.power_flow import solve_power_flow
from gridtwin.offline import estimate_files
from gridtwin.runtime.config_file import load_config
from tests.model import test_pandapower as pandapower_cases
from tests.model.support import load_text
from tests.model.test_power_grid_model import create_document

pytestmark = pytest.mark.filterwarnings("ignore")
CASE = """function mpc = two_buses
mpc.version = '2';
mpc.baseMVA = 100;
mpc.bus = [1 3 0 0 0 0 1 1 0 110 1 1.1 0.9; 2 1 30 8 0 0 1 1 0 110 1 1.1 0.9];
mpc.gen = [1 30 0 900 -900 1 100 1 900 0];
mpc.branch = [1 2 0 0.1 0 0 0 0 0 0 1 -360 360];
"""
HELPER = """function y = helper(x)
  while x(end)' > 0, x = x - 1; end
  switch x, case 1, disp('end if'); end
  mpc.branch(1, 9) = 2;
"""
SENSOR_HEADER = "sensor_id,gateway_id,kind,element_id,side,sigma"


@pytest.mark.parametrize(
    ("text", "expected_ratio"),
    [
        (f"{HELPER}end\nmpc.branch(1, 9) = 1.05;\nend\n", 1.05),
        (f"{HELPER}{HELPER}end\nend\nmpc.branch(1, 9) = 1.05;\n{HELPER}end\nend\n{HELPER}end\n", 1.05),
        (f"{HELPER}{HELPER}", 1),
        (f"end\n{HELPER}end\n", 1),
    ],
    ids=["nested", "twice_nested", "without_end", "local"],
)
def test_main_function_continues_after_a_nested_one(tmp_path, text, expected_ratio):
    assert load_text(tmp_path, CASE + text).branches.ratio.tolist() == [expected_ratio]


@pytest.mark.parametrize("name", ["dcbus", "dcconv", "dcbranch", "bus_dc", "busDC", "load3p", "storage", "svc"])
def test_tables_of_matpower_extensions_are_refused(tmp_path, name):
    with pytest.raises(InvalidInputError, match=f"mpc.{name} cannot be modelled"):
        load_text(tmp_path, f"{CASE}mpc.{name} = [1 2 60];\n")
    assert len(load_text(tmp_path, f"{CASE}mpc.{name} = [];\nmpc.dclinecost = [1 2];\n").buses) == 2


def test_second_tap_changer_without_a_type_has_no_effect(tmp_path):
    net = pandapower_cases.create_network()
    second_tap = {"side": "lv", "pos": 2, "neutral": 0, "min": -3, "max": 3, "step_percent": 2.5, "step_degree": 0}
    for name, value in second_tap.items():
        net.trafo[f"tap2_{name}"] = value
    assert pandapower_cases.check_power_flow(net, tmp_path)[3].is_converged


@pytest.mark.parametrize("table", ["impedance", "trafo", "trafo3w"])
def test_branch_to_a_bus_out_of_service_draws_nothing(tmp_path, table):
    net = pandapower_cases.create_network()
    if table == "impedance":
        pandapower.create_impedance(net, 8, 30, 0.01, 0.05, 100, gf_pu=0, bf_pu=0.1, gt_pu=0, bt_pu=0.1)
    elif table == "trafo":
        pandapower.create_transformer_from_parameters(net, 5, 30, 40, 110, 20, 0.4, 12, 300, 5)
    else:
        net.bus.loc[12, "in_service"], net.trafo3w["i0_percent"] = False, 5.0
        pandapower.set_user_pf_options(net, trafo3w_losses="lv")
    assert pandapower_cases.check_power_flow(net, tmp_path)[3].is_converged


def test_measurement_with_an_infinite_sigma_is_skipped(tmp_path):
    net = pandapower_cases.create_network()
    pandapower.create_measurement(net, "v", "bus", 1.02, 0.001, 3)
    pandapower.create_measurement(net, "v", "bus", 1.5, np.inf, 5)
    pandapower.to_json(net, str(tmp_path / "net.json"))
    model = read_model(tmp_path / "net.json")
    assert model.sensors.id.tolist() == [b"0"]
    assert "std_dev" in model.notes[0]


@pytest.mark.parametrize("field", ["tap_pos", "tap_nom"])
def test_unset_tap_of_power_grid_model(tmp_path, field):
    document = create_document()
    document["data"]["transformer"][0][field] = -128
    (tmp_path / "input.json").write_text(json.dumps(document))
    expected = PowerGridModel(json_deserialize(json.dumps(document))).calculate_power_flow()["node"]["u_pu"]
    voltage_pu = solve_power_flow(read_model(tmp_path / "input.json", 50).grid, distribute_slack=False).voltage_pu
    np.testing.assert_allclose(np.abs(voltage_pu[: len(expected)]), expected, atol=1e-5)


def test_estimate_needs_the_frequency_where_it_matters(tmp_path):
    document = create_document()
    document["data"]["sym_voltage_sensor"] = [{"id": 90, "measured_object": 1, "u_sigma": 100, "u_measured": 113e3}]
    (tmp_path / "input.json").write_text(json.dumps(document))
    with pytest.raises(InvalidInputError, match="pass --frequency-hz"):
        estimate_files(tmp_path / "input.json")


@pytest.mark.parametrize("header", ["ScanPeriodS", "Scan period (s)", "scan_period_s"])
def test_optional_header_in_another_spelling_is_read(tmp_path, header):
    (tmp_path / "sensors.csv").write_text(f"{SENSOR_HEADER},{header},description\nv,g,voltage_pu,1,,0.001,4,x\n")
    assert read_sensors(tmp_path / "sensors.csv", load_text(tmp_path, CASE), []).scan_period_s.tolist() == [4]


@pytest.mark.parametrize("header", ["deadband[MW]", "ScanPeriodMs", "sensor_deadband", "dedband", "FlushInterval"])
def test_header_that_resembles_an_optional_one_is_refused(tmp_path, header):
    (tmp_path / "sensors.csv").write_text(f"{SENSOR_HEADER},{header}\nv,g,voltage_pu,1,,0.001,2\n")
    with pytest.raises(InvalidInputError, match="is unknown; rename it"):
        read_sensors(tmp_path / "sensors.csv", load_text(tmp_path, CASE), [])


def run_cluster_init(directory, *options):
    (directory / "case.m").write_text(CASE)
    (directory / "sensors.csv").write_text(f"{SENSOR_HEADER}\nv,g,voltage_pu,1,,0.001\n#cb,g,breaker,1,from,\n")
    command = [sys.executable, "-m", "gridtwin", "cluster", "init", "grid", "--model", "case.m"]
    return subprocess.run(
        [*command, "--sensors", "sensors.csv", *options], cwd=directory, capture_output=True, text=True, check=False
    )


def test_cluster_init_keeps_spaces_in_domains_and_reports_skipped_rows(tmp_path):
    result = run_cluster_init(tmp_path, "--hosts", "a@hall east, b@hall west,c@hall north")
    assert {node.host for node in load_config(tmp_path / "grid" / "cluster.toml").nodes} == {"a", "b", "c"}
    assert "skipped 1 rows" in result.stderr


@pytest.mark.parametrize(
    ("option", "text"),
    [
        ("--hosts-file", "a@rack1,b@rack2,c@rack3"),
        ("--hosts", "a@rack1;b@rack2;c@rack3"),
        ("--hosts", "a@hall east b@hall west c@hall north"),
    ],
)
def test_cluster_init_refuses_ambiguous_hosts(tmp_path, option, text):
    (tmp_path / "hosts").write_text(text)
    result = run_cluster_init(tmp_path, option, "hosts" if option == "--hosts-file" else text)
    assert result.returncode != 0
    assert "host" in result.stderr
    assert not (tmp_path / "grid" / "cluster.toml").exists()
