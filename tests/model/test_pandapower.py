"""The importer against pandapower's own power flow."""

import json
import sys

import numpy as np
import pandapower
import pandapower.networks
import pandas
import pytest
from pandapower.control import Characteristic, SplineCharacteristic

from gridtwin.errors import InvalidInputError
from gridtwin.model.importers import load_model, read_model
from gridtwin.model.power_flow import solve_power_flow
from gridtwin.model.settings import apply_settings
from gridtwin.model.state import SettingKind
from tests.model.support import compute_true_values, create_settings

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
        "tap_min": -2,
        "tap_max": 5,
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
    grid, sensors, readings = import_network(net, directory)
    return grid, sensors, readings, compare_voltages(net, grid)


def compare_voltages(net, grid):
    pandapower.runpp(net, numba=False, tolerance_mva=1e-10)
    flow = solve_power_flow(grid, distribute_slack=False)
    expected = np.nan_to_num(net.res_bus.vm_pu * np.exp(1j * np.deg2rad(net.res_bus.va_degree)))
    assert grid.buses.id[: len(expected)].tolist() == net.bus.index.tolist()
    np.testing.assert_allclose(flow.voltage_pu[: len(expected)], expected, atol=1e-6)
    return flow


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
    net = create_network(**tap)
    grid = check_power_flow(net, tmp_path)[0]
    net.trafo["tap_pos"], net.trafo3w["tap_pos"], net.shunt["step"] = -2, 5, 1
    tapped = np.unique(grid.taps.branch_index)
    positions = [(SettingKind.TAP_POSITION, *pair) for pair in zip(tapped, (-2, 5), strict=False)]
    compare_voltages(net, apply_settings(grid, create_settings(*positions, (SettingKind.SHUNT_STEP, 0, 1))))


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


@pytest.mark.parametrize(
    "options",
    [
        {"switch_rx_ratio": 0.1},
        {"trafo_model": "pi"},
        {"trafo3w_losses": "star"},
        {"trafo3w_losses": "lv"},
        {"consider_line_temperature": True},
        {"neglect_open_switch_branches": True},
        {"calculate_voltage_angles": False},
        {"max_iteration": 50, "init": "dc"},
    ],
    ids=str,
)
def test_power_flow_options(tmp_path, options):
    net = create_network()
    net.ext_grid["va_degree"], net.switch["z_ohm"], net.line["temperature_degree_celsius"] = 0, 0.5, 70
    net.trafo["i0_percent"] = net.trafo3w["i0_percent"] = 3
    pandapower.set_user_pf_options(net, **options)
    check_power_flow(net, tmp_path)


@pytest.mark.parametrize("option", ["tdpf", "option_of_a_later_release"])
def test_other_options_are_named(tmp_path, option):
    net = create_network()
    pandapower.set_user_pf_options(net, **{option: True})
    with pytest.raises(InvalidInputError, match=option):
        import_network(net, tmp_path)


@pytest.mark.parametrize("loss_side", ["mv", "star"])
def test_loss_sides(tmp_path, loss_side):
    net = create_network()
    net.trafo3w["loss_side"] = loss_side
    check_power_flow(net, tmp_path)


@pytest.mark.parametrize("is_in_service", [False, True])
def test_a_line_from_a_bus_to_itself(tmp_path, is_in_service):
    net = create_network()
    pandapower.create_line_from_parameters(net, 8, 8, 20, 0.2, 0.3, 400, 0.4, index=50, in_service=is_in_service)
    pandapower.create_switch(net, 20, 20, "b")
    grid, _, _, flow = check_power_flow(net, tmp_path)
    assert flow.to_power_mva[grid.branches.id == 50].imag == pytest.approx(net.res_line.q_to_mvar[50], abs=1e-5)


@pytest.mark.parametrize(
    ("spline_type", "arguments"),
    [(Characteristic, {}), (SplineCharacteristic, {}), (SplineCharacteristic, {"interpolator_kind": "Pchip"})],
)
def test_tap_dependent_impedance(tmp_path, spline_type, arguments):
    net = create_network()
    spline = spline_type(net, np.array([-2, 1, 5]), [11, 12, 16], **arguments)
    net.trafo = net.trafo.drop(columns="tap_dependency_table", errors="ignore")
    net.trafo["tap_dependent_impedance"], net.trafo["vk_percent_characteristic"] = True, spline.index
    check_power_flow(net, tmp_path)


def read_edited(net, directory, frequency_hz=None, **members):
    document = json.loads(pandapower.to_json(net))
    # Release 2.0 wrote the members as a string.
    document["_object"] = json.dumps(document["_object"] | members)
    (directory / "net.json").write_text(json.dumps(document))
    return read_model(directory / "net.json", frequency_hz)


@pytest.mark.parametrize(
    ("format_version", "version", "injection_mw"),
    [(None, "2.0.1", 4), (None, "2.3.1", 4), ("2.4.0", "2.4.0", -4), (None, "2.10.1", -4), ("3.0.0", "2.2.2", 4)],
)
def test_the_sign_of_a_bus_measurement_follows_the_format(tmp_path, format_version, version, injection_mw):
    net = create_network()
    pandapower.create_measurement(net, "p", "bus", 4, 0.1, 12)
    model = read_edited(net, tmp_path, format_version=format_version, version=version)
    assert model.readings.value.tolist() == [injection_mw]


def test_current_angles_and_invalid_values_are_skipped_and_reported(tmp_path):
    net = create_network()
    pandapower.create_measurement(net, "v", "bus", 1.02, 0.1, 3)
    pandapower.create_measurement(net, "v", "bus", np.inf, 0.1, 5)
    pandapower.create_measurement(net, "ia", "line", 10, 0.1, 7, "from")
    model = read_edited(net, tmp_path)
    assert model.readings.value.tolist() == [1.02]
    assert [note.partition("that ")[2] for note in model.notes] == [
        "are current angles: 2",
        "have no finite value: '1'",
    ]


def test_what_the_file_does_not_determine_is_refused(tmp_path):
    net = create_network()
    expected = read_edited(net, tmp_path).grid.branches.to_susceptance_pu
    np.testing.assert_array_equal(read_edited(net, tmp_path, 60, f_hz=None).grid.branches.to_susceptance_pu, expected)
    load = json.loads(pandapower.to_json(net))["_object"]["load"]
    for arguments, message in (
        ({"f_hz": None}, "pass --frequency-hz"),
        ({"frequency_hz": 50}, "f_hz=60 contradicts"),
        ({"version": 1.6}, "format_version=1.6"),
        ({"heat_pump": load}, "the table heat_pump cannot be modelled"),
    ):
        with pytest.raises(InvalidInputError, match=message):
            read_edited(net, tmp_path, **arguments)
