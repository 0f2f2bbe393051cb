"""The importer against power-grid-model's own power flow."""

import json

import numpy as np
import pytest
from power_grid_model import PowerGridModel
from power_grid_model.utils import json_deserialize, json_serialize

from gridtwin.errors import InvalidInputError
from gridtwin.model.importers import load_model, read_model
from gridtwin.model.importers.system import import_system
from gridtwin.model.power_flow import solve_power_flow
from gridtwin.model.settings import apply_settings
from gridtwin.model.state import SettingKind
from tests.model.support import compute_true_values, create_settings


def create_document(tap_side=0, tap_pos=3):
    def create_branch(branch_id, from_node, to_node, **fields):
        return {"id": branch_id, "from_node": from_node, "to_node": to_node, "from_status": 1, "to_status": 1, **fields}

    line = {"r1": 0.4, "x1": 0.6, "c1": 2e-6, "tan1": 0.01, "i_n": 400}
    tap = {
        "tap_side": tap_side,
        "tap_pos": tap_pos,
        "tap_min": -5,
        "tap_max": 7,
        "tap_nom": 1,
        "tap_size": 150,
        "i0": 0.01,
        "p0": 2e4,
    }
    transformer = {
        "u1": 112e3,
        "u2": 20.5e3,
        "sn": 4e7,
        "uk": 0.12,
        "uk_min": 0.1,
        "uk_max": 0.15,
        "pk": 2e5,
        "clock": 5,
    }
    three_winding = {"id": 40, "node_1": 1, "node_2": 5, "node_3": 6, "status_1": 1, "status_2": 1, "status_3": 1}
    three_winding |= {
        "u1": 111e3,
        "u2": 21e3,
        "u3": 10e3,
        "sn_1": 6e7,
        "sn_2": 5e7,
        "sn_3": 1e7,
        "clock_12": 5,
        "clock_13": 11,
    }
    three_winding |= {
        "uk_12": 0.09,
        "uk_13": 0.03,
        "uk_23": 0.06,
        "uk_12_max": 0.1,
        "pk_12": 5e4,
        "pk_13": 5e3,
        "pk_23": 1e4,
    }
    load = {"status": 1, "type": 0, "p_specified": 3e6, "q_specified": 1e6}
    data = {
        "node": [{"id": node, "u_rated": kv * 1e3} for node, kv in {1: 110, 2: 20, 3: 20, 4: 20, 5: 20, 6: 10}.items()],
        "line": [create_branch(10, 2, 3, **line), create_branch(11, 2, 3, **line) | {"to_status": 0}],
        "link": [create_branch(12, 3, 4)],
        "generic_branch": [create_branch(13, 4, 5, r1=1, x1=4, g1=1e-5, b1=1e-4, k=1.02, theta=0.01)],
        "transformer": [create_branch(30, 1, 2, winding_from=2, winding_to=1, **transformer, **tap)],
        "three_winding_transformer": [three_winding | tap | {"winding_1": 1, "winding_2": 2, "winding_3": 2}],
        "source": [{"id": 50, "node": 1, "status": 1, "u_ref": 1.03, "sk": 1e20}],
        "sym_load": [{"id": 51, "node": 4, **load}, {"id": 52, "node": 6, **load}],
        "sym_gen": [{"id": 53, "node": 4, **load, "p_specified": 1e6}],
        "shunt": [{"id": 54, "node": 5, "status": 1, "g1": 1e-4, "b1": 2e-3}],
    }
    return {"version": "1.0", "type": "input", "is_batch": False, "attributes": {}, "data": data}


def import_document(document, directory):
    (directory / "input.json").write_text(document if isinstance(document, str) else json.dumps(document))
    return load_model(directory / "input.json")


@pytest.mark.parametrize(("tap_side", "tap_pos"), [(0, 3), (1, -2), (1, 20)])
def test_the_model_and_its_sensors_match_the_power_flow(tmp_path, tap_side, tap_pos):
    document = create_document(tap_side, tap_pos)
    result = PowerGridModel(json_deserialize(json.dumps(document))).calculate_power_flow()
    terminals = [
        ("line", 0, "_from"),
        ("transformer", 1, "_to"),
        ("source", 2, ""),
        ("shunt", 3, ""),
        ("sym_load", 4, ""),
        ("sym_gen", 5, ""),
        ("node", 9, ""),
    ]
    terminals += [("three_winding_transformer", 5 + winding, f"_{winding}") for winding in (1, 2, 3)]
    document["data"]["sym_power_sensor"] = [
        {
            "id": 100 + terminal,
            "measured_object": int(result[table][0]["id"]),
            "measured_terminal_type": terminal,
            "power_sigma": 1e3,
        }
        | {f"{part}_measured": result[table][0][part + suffix] for part in "pq"}
        for table, terminal, suffix in terminals
    ]
    document["data"]["sym_voltage_sensor"] = [
        {
            "id": 200 + int(node["id"]),
            "measured_object": int(node["id"]),
            "u_sigma": 10,
            "u_measured": node["u"],
            "u_angle_measured": node["u_angle"],
        }
        for node in result["node"]
    ]
    compact = json_serialize(json_deserialize(json.dumps(document)), use_compact_list=True)
    for text in (document, compact):
        grid, sensors, readings = import_document(text, tmp_path)
        assert len(readings) == 2 * (6 + len(terminals) - 1)
        expected = compute_true_values(grid, sensors, solve_power_flow(grid))
        np.testing.assert_allclose(readings.value, expected[readings.sensor_index], atol=1e-4)


@pytest.mark.parametrize(
    ("table", "rows", "message"),
    [
        ("asym_line", [{"id": 77}], "asym_line 77 cannot be modelled"),
        ("sym_voltage_sensor", [{"id": 78, "measured_object": 1, "u_sigma": -1}], "sym_voltage_sensor 78: u_sigma=-1"),
        ("sym_voltage_sensor", [{"id": 78, "measured_object": 9, "u_sigma": 1}], "78: measured_object=9"),
        ("sym_voltage_sensor", [{"id": 10}], "component 10 is defined more than once"),
        ("shunt", [{"id": 79, "node": 1, "status": 1, "g1": [], "b1": 0}], r"shunt 79: g1=\[\]"),
        ("shunt", [{"id": "x"}], "shunt row 1: id='x'"),
    ],
)
def test_errors_name_the_element(tmp_path, table, rows, message):
    document = create_document()
    document["data"][table] = rows
    with pytest.raises(InvalidInputError, match=message):
        import_document(document, tmp_path)


def test_deep_nesting_is_refused(tmp_path):
    with pytest.raises(InvalidInputError, match="invalid JSON"):
        import_document('{"data":' + "[" * 200_000, tmp_path)


@pytest.mark.parametrize("tap_side", [0, 1])
def test_frequency_taps_and_shunt_steps(tmp_path, tap_side):
    document = create_document(tap_side)
    data = document["data"]
    del data["three_winding_transformer"][0]["uk_12_max"]
    import_document(document, tmp_path)
    grid = read_model(tmp_path / "input.json", 60).grid
    data["transformer"][0]["tap_pos"] = data["three_winding_transformer"][0]["tap_pos"] = -4
    data["shunt"][0]["status"] = 0
    expected = PowerGridModel(json_deserialize(json.dumps(document)), 60).calculate_power_flow()["node"]
    positions = [(SettingKind.TAP_POSITION, branch, -4) for branch in np.unique(grid.taps.branch_index)]
    flow = solve_power_flow(apply_settings(grid, create_settings(*positions, (SettingKind.SHUNT_STEP, 0, 0))))
    np.testing.assert_allclose(flow.voltage_pu[:6], expected["u_pu"] * np.exp(1j * expected["u_angle"]), atol=1e-6)


def test_a_cluster_never_assumes_the_frequency(tmp_path):
    document = create_document()
    document["data"]["sym_voltage_sensor"] = [{"id": 78, "measured_object": 1, "u_sigma": 1, "u_measured": 1e5}]
    import_document(document, tmp_path)
    with pytest.raises(InvalidInputError, match="pass --frequency-hz"):
        import_system(tmp_path / "input.json", None, None)
    assert len(import_system(tmp_path / "input.json", None, None, 50).sensors) == 1


@pytest.mark.parametrize(
    ("sigmas", "expected_mw"),
    [
        ({"p_sigma": 1e3, "q_sigma": "inf"}, []),
        ({"p_sigma": "inf", "q_sigma": 1e3, "power_sigma": 1e3}, []),
        ({"p_sigma": 1e3, "q_sigma": 2e3, "power_sigma": "inf"}, [1e-3, 2e-3]),
        ({"q_sigma": 5e3, "power_sigma": 2**0.5 * 1e3}, [1e-3, 1e-3]),
    ],
)
def test_power_sigmas(tmp_path, sigmas, expected_mw):
    document = create_document()
    sensor = {"id": 78, "measured_object": 10, "measured_terminal_type": 0, "p_measured": 0, "q_measured": 0}
    document["data"]["sym_power_sensor"] = [sensor | sigmas]
    sensors = import_document(document, tmp_path)[1]
    assert ([] if sensors is None else sensors.sigma.tolist()) == pytest.approx(expected_mw)
