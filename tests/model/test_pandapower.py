"""The importer against pandapower's own power flow."""

import json
import sys

import numpy as np
import pandapower
import pandapower.networks
import pandas
import pytest

from gridtwin.errors import InvalidInputError
from gridtwin.model.importers import load_model
from gridtwin.model.power_flow import solve_power_flow
from tests.model.support import compute_true_values

pytestmark = pytest.mark.filterwarnings("ignore")


def create_network(**tap):
    """Return a network with non-contiguous indices and one of each kind of branch."""
    net = pandapower.create_empty_network(sn_mva=7, f_hz=60)
    for index, voltage_kv in {3: 110, 5: 110, 8: 20, 9: 20, 12: 10, 20: 20, 21: 20, 30: 20}.items():
        pandapower.create_bus(net, voltage_kv, index=index, in_service=index != 30)
    pandapower.create_ext_grid(net, 3, 1.02, va_degree=10)
    for index, (start, end) in {0: (3, 5), 4: (3, 5), 6: (3, 5), 7: (8, 20), 9: (8, 30)}.items():
        pandapower.create_line_from_parameters(
            net, start, end, 4, 0.2, 0.3, 200, 0.4, index=index, parallel=2, g_us_per_km=1, in_service=index != 6
        )
    pandapower.create_switch(net, 5, 4, "l", closed=False)
    pandapower.create_switch(net, 20, 21, "b")
    tap = {
        "tap_side": "hv",
        "tap_neutral": 1,
        "tap_pos": 4,
        "tap_step_percent": 1.5,
        "tap_step_degree": 0,
        "tap_changer_type": "Ratio",
        **tap,
    }
    is_at_star_point = tap.pop("tap_at_star_point", False)
    pandapower.create_transformer_from_parameters(
        net, 5, 8, 40, 115, 21, 0.4, 12, 30, 0.3, shift_degree=150, parallel=2, **tap
    )
    pandapower.create_transformer3w_from_parameters(
        net,
        5,
        9,
        12,
        112,
        20.5,
        10,
        60,
        40,
        20,
        10,
        11,
        12,
        0.3,
        0.31,
        0.32,
        35,
        0.4,
        150,
        30,
        tap_at_star_point=is_at_star_point,
        **tap,
    )
    pandapower.create_impedance(net, 9, 21, 0.1, 0.3, 10, gf_pu=0.001, bf_pu=0.01, gt_pu=0.002, bt_pu=0.03)
    for bus in (12, 21, 21):
        pandapower.create_load(net, bus, 4, 1, scaling=0.9)
    pandapower.create_load(net, 8, 4, 1, in_service=False)
    pandapower.create_sgen(net, 21, 1, 0.2)
    pandapower.create_motor(net, 9, 1, 0.9, efficiency_percent=90, loading_percent=80)
    pandapower.create_ward(net, 9, 0.1, 0.2, 0.3, 0.4)
    pandapower.create_shunt(net, 20, -1, 0.01, vn_kv=21, step=2, max_step=2)
    return net


def import_network(net, directory):
    pandapower.to_json(net, str(directory / "net.json"))
    return load_model(directory / "net.json")


def check_power_flow(net, directory):
    pandapower.runpp(net, numba=False, calculate_voltage_angles=True, tolerance_mva=1e-10)
    grid, sensors, readings = import_network(net, directory)
    flow = solve_power_flow(grid, distribute_slack=False)
    expected = np.nan_to_num(net.res_bus.vm_pu * np.exp(1j * np.deg2rad(net.res_bus.va_degree)))
    assert grid.buses.id[: len(expected)].tolist() == net.bus.index.tolist()
    np.testing.assert_allclose(flow.voltage_pu[: len(expected)], expected, atol=1e-6)
    return grid, sensors, readings, flow


@pytest.mark.parametrize(
    "tap",
    [
        {},
        {"tap_side": "lv"},
        {"tap_side": "lv", "tap_step_degree": 60, "tap_changer_type": "Symmetrical"},
        {"tap_changer_type": "Ideal"},
        {"tap_changer_type": "Ideal", "tap_side": "lv", "tap_step_percent": 0, "tap_step_degree": 2},
        {"tap_changer_type": None},
        {"tap_at_star_point": True, "tap_step_degree": 20},
        {"tap_at_star_point": True, "tap_side": "lv", "tap_step_degree": 20},
    ],
    ids=str,
)
def test_tap_changers(tmp_path, tap):
    check_power_flow(create_network(**tap), tmp_path)


def test_tabulated_tap_changer(tmp_path):
    net = create_network()
    table = {"id_characteristic": 2, "step": [3, 4], "voltage_ratio": [1, 1.03], "angle_deg": [0, 2]}
    net["trafo_characteristic_table"] = pandas.DataFrame({**table, "vk_percent": [12, 14], "vkr_percent": 0.5})
    net.trafo["id_characteristic_table"], net.trafo["tap_dependency_table"] = 2, True
    check_power_flow(net, tmp_path)


def test_a_bundled_network_with_switches(tmp_path):
    check_power_flow(pandapower.networks.example_simple(), tmp_path)


def test_measurements_have_the_signs_and_ends_of_the_results(tmp_path):
    net = create_network()
    pandapower.runpp(net, numba=False, calculate_voltage_angles=True)
    for kind, column in (("v", "vm_pu"), ("va", "va_degree"), ("p", "p_mw"), ("q", "q_mvar")):
        pandapower.create_measurement(net, kind, "bus", net.res_bus[column][12], 0.1, 12)
    for table, element, sides in (
        ("line", 7, ("from", "to")),
        ("trafo", 0, ("hv", "lv")),
        ("trafo3w", 0, ("hv", "mv", "lv")),
    ):
        for side in sides:
            for kind, unit in (("p", "mw"), ("q", "mvar"), ("i", "ka")):
                value = net[f"res_{table}"][f"{kind}_{side}_{unit}"][element]
                pandapower.create_measurement(
                    net,
                    kind,
                    table,
                    value,
                    0.1,
                    element,
                    side if kind != "q" else int(net[table][f"{side}_bus"][element]),
                )
    direct_count = len(net.measurement)
    for table, element in (("load", 1), ("load", 2), ("sgen", 0)):
        pandapower.create_measurement(net, "p", table, net[f"res_{table}"].p_mw[element], 0.1, element)
    pandapower.create_measurement(net, "q", "load", 0.9, 0.1, 1)
    grid, sensors, readings, flow = check_power_flow(net, tmp_path)
    assert sensors.id[direct_count:].tolist() == [b"bus-21-p"]
    assert sensors.sigma[-1] == pytest.approx(0.1 * 3**0.5)
    np.testing.assert_allclose(
        readings.value, compute_true_values(grid, sensors, flow)[readings.sensor_index], atol=1e-4
    )


def test_unsupported_elements_and_invalid_sigmas_are_named(tmp_path):
    net = create_network()
    pandapower.create_measurement(net, "v", "bus", 1, 0, 3, index=17)
    with pytest.raises(InvalidInputError, match="measurement 17: std_dev=0"):
        import_network(net, tmp_path)
    net.impedance["xtf_pu"] = 0.4
    with pytest.raises(InvalidInputError, match=r"impedance 0: xtf_pu=0\.4"):
        import_network(net, tmp_path)
    pandapower.create_tcsc(net, 3, 5, 1, -10, 5, 160, index=4)
    with pytest.raises(InvalidInputError, match="tcsc 4"):
        import_network(net, tmp_path)


def test_modules_that_the_file_names_are_not_imported(tmp_path):
    document = json.loads(pandapower.to_json(create_network()))
    document["_object"]["bus"]["_module"] = "this"
    document["_object"]["name"] = {"_module": "this", "_class": "s", "_object": ""}
    (tmp_path / "net.json").write_text(json.dumps(document))
    assert len(load_model(tmp_path / "net.json")[0].buses) == 9
    assert "this" not in sys.modules
