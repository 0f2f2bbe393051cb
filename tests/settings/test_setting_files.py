"""Settings in `gridtwin estimate` and its exports, with readings from pandapower's power flow."""

import csv
import io
import json

import numpy as np
import pandapower
import pytest

from gridtwin.model.export import export_state
from gridtwin.model.importers.matlab import parse_case_file
from gridtwin.model.state import create_unknown_state
from gridtwin.offline import estimate_files
from tests.model.support import EVENT_TIME
from tests.settings.network import (
    MODEL_SETTINGS,
    create_network,
    expect_settings,
    get_settings,
    is_estimate_right,
    list_points,
    solve_network,
    write_model,
)

pytestmark = pytest.mark.filterwarnings("ignore")
MOVED = {"tap": -3, "shifter": 4, "capacitor": 3, "generator": 0}


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("settings")
    write_model(directory)
    return directory


def estimate_exports(directory, net, reported, omitted=None):
    """Return a function from a format to that export of the estimate."""
    rows = [f"{point[0]},{EVENT_TIME},{point[-1]}" for point in list_points(net, reported) if point[0] != omitted]
    (directory / "readings.csv").write_text("\n".join(["sensor_id,event_time,value", *rows]))
    result = estimate_files(directory / "net.json", directory / "sensors.csv", directory / "readings.csv", None, 2)
    return lambda file_format: export_state(result.system, result.state, None, 1, result.as_of_us, file_format)


@pytest.mark.parametrize("stuck", [None, *MOVED])
def test_the_estimate_follows_the_equipment(directory, stuck):
    net = create_network(MOVED)
    reported = MOVED | ({stuck: MODEL_SETTINGS[stuck]} if stuck else {})
    document = json.loads(estimate_exports(directory, net, reported)("json"))
    assert get_settings(document) == expect_settings(MOVED, reported)
    assert is_estimate_right(document, net)
    rejected = [(sensor["id"], sensor["reason"]) for sensor in document["rejected_sensors"]]
    assert rejected == ([(stuck, "contradicted_by_flows")] if stuck not in (None, "capacitor") else [])


@pytest.mark.parametrize("reported", [{}, {"tap": 10}, {"tap": -3.5}], ids=str)
def test_a_position_without_a_usable_report_is_never_the_models(directory, reported):
    net = create_network(MOVED)
    others = {name: value for name, value in MOVED.items() if name != "tap"}
    document = json.loads(estimate_exports(directory, net, others | reported)("json"))
    assert get_settings(document)["tap"] == (-3, "inferred", [])
    assert is_estimate_right(document, net)


def test_a_generator_that_reports_offline_while_it_generates_is_online(directory):
    reported = MODEL_SETTINGS | {"generator": "offline"}
    document = json.loads(estimate_exports(directory, create_network(MODEL_SETTINGS), reported)("json"))
    assert get_settings(document)["generator"] == (1, "inferred", ["conflict"])


def test_tables_and_cases_hold_the_settings(directory):
    export = estimate_exports(directory, create_network(MOVED), MOVED)
    rows = list(csv.DictReader(io.StringIO(export("csv").decode())))[-4:]
    assert [
        tuple(row[key] for key in ("element_type", "element_id", "quantity", "value", "label")) for row in rows
    ] == [
        ("branch", "1000000", "tap_position", "-3", "observed"),
        ("branch", "1000002", "tap_position", "4", "observed"),
        ("shunt", "4", "shunt_step", "3", "observed"),
        ("generator", "1", "generator_status", "0", "observed"),
    ]
    case = parse_case_file(export("matpower").decode())
    np.testing.assert_allclose(case.get_matrix("branch", 10)[-3:, 8:], [[0.955, 0], [1, 0], [1, 6]], atol=1e-9)
    assert case.get_matrix("bus", 6)[6, 5] == pytest.approx(18, abs=0.01)
    assert case.get_matrix("setting", 2)[:, 1].tolist() == [-3, 4, 3, 0]


def test_settings_are_unknown_without_a_frame(tmp_path):
    system = write_model(tmp_path)
    state = create_unknown_state(len(system.grid.buses), len(system.grid.branches), 0)
    document = json.loads(export_state(system, state, None, 1, 1, "json"))
    assert get_settings(document) == dict.fromkeys(MOVED, (None, "unknown", []))


def test_a_shunt_step_that_nothing_can_check_is_critical(directory):
    document = json.loads(estimate_exports(directory, create_network(MOVED), MOVED, omitted="q-6")("json"))
    assert get_settings(document)["capacitor"] == (3, "observed", ["critical"])


def test_a_stuck_shunt_at_a_metered_bus_without_load(tmp_path):
    """The bus's Q sensor and its zero injection agree with each other, so neither has a residual by itself."""
    write_model(tmp_path)
    nets = [create_network(MODEL_SETTINGS | {"capacitor": step}) for step in (1, 3)]
    for net in nets:
        net.load.loc[net.load.bus == 6, "in_service"] = False
    pandapower.to_json(nets[0], str(tmp_path / "net.json"))
    document = json.loads(estimate_exports(tmp_path, solve_network(nets[1]), MODEL_SETTINGS)("json"))
    assert get_settings(document)["capacitor"] == (3, "inferred", ["conflict"])
    assert is_estimate_right(document, nets[1])
