import json

import numba
import numpy as np
import pytest
from typer.testing import CliRunner

from gridtwin.cli.compilation_progress import report_compilation
from gridtwin.cli.main import create_app
from gridtwin.cluster.kernels import COMPILATION_MESSAGE
from gridtwin.errors import InvalidInputError
from gridtwin.model.importers import load_model
from gridtwin.model.power_flow import solve_power_flow
from gridtwin.model.sensors import Quality, Readings
from gridtwin.model.storage import load_system
from gridtwin.offline import find_newest_valid_time
from gridtwin.simulator.placement import create_sensors
from tests.model.support import EVENT_TIME, compute_true_values, get_case_path, write_telemetry

MODEL_PATH = get_case_path("case118")


def run_command(*arguments):
    result = CliRunner().invoke(create_app(), list(map(str, arguments)), catch_exceptions=False)
    assert result.exit_code == 0, result.output


def write_inputs(directory, gateway_id=None):
    grid = load_model(MODEL_PATH)[0]
    sensors, flow = create_sensors(grid, 1500, 12, 1), solve_power_flow(grid)
    return *write_telemetry(directory, grid, sensors, compute_true_values(grid, sensors, flow), gateway_id), flow


@pytest.mark.parametrize("gateway_id", [None, "only"])
def test_exact_readings_give_the_power_flow(tmp_path, gateway_id):
    sensors, readings, flow = write_inputs(tmp_path, gateway_id)
    output = tmp_path / "state.json"
    run_command("estimate", MODEL_PATH, "--sensors", sensors, "--readings", readings, "--areas", 4, "--output", output)
    state = json.loads(output.read_text())
    assert (state["version"], state["as_of"], state["rejected_sensors"]) == (1, EVENT_TIME, [])
    np.testing.assert_allclose([bus["voltage_pu"]["value"] for bus in state["buses"]], abs(flow.voltage_pu), atol=1e-5)
    np.testing.assert_allclose(
        [row["p_to_mw"]["value"] for row in state["branches"]], flow.to_power_mva.real, atol=0.01
    )
    assert {breaker["position"]["value"] for breaker in state["breakers"]} == {"closed"}


def test_an_imported_system_with_expired_readings_is_unknown(tmp_path):
    sensors, readings, _ = write_inputs(tmp_path)
    system, output = tmp_path / "system", tmp_path / "state.json"
    run_command("model", "import", MODEL_PATH, "--sensors", sensors, "--areas", 3, "--output", system)
    assert load_system(system).partition.area_count == 3
    run_command("estimate", system, "--readings", readings, "--as-of", "2027-01-08T12:00:06Z", "--output", output)
    assert {bus["voltage_pu"]["value"] for bus in json.loads(output.read_text())["buses"]} == {None}


def test_an_input_is_never_overwritten(tmp_path):
    sensors, readings, _ = write_inputs(tmp_path)
    with pytest.raises(InvalidInputError, match="is also an input file"):
        run_command("estimate", MODEL_PATH, "--sensors", sensors, "--readings", readings, "--output", readings)


def test_flagged_and_far_future_readings_do_not_set_the_as_of_time():
    quality = np.array([0, 0, Quality.CLOCK_UNSYNCHRONIZED, 0], np.uint8)
    readings = Readings(np.zeros(4, np.int32), np.array([10, 20, 30, 10**15]), np.ones(4), quality)
    assert find_newest_valid_time(readings, now_us=0) == 20


def test_only_a_compilation_is_reported():
    kernel, messages = numba.njit(lambda value: value + 1), []
    for _ in range(2):
        with report_compilation(messages.append):
            assert kernel(1) == 2
    assert messages.count(COMPILATION_MESSAGE) == 1
