"""power-grid-model's state estimation cases. docs/models.md explains each difference."""

import json
from pathlib import Path

import numpy as np
import pytest

from gridtwin.model.sensors import SensorKind
from gridtwin.offline import estimate_files

CASE_DIRECTORY = Path(__file__).parents[3] / "shared" / "data" / "power-grid-model"
CASES = sorted(path.parent.relative_to(CASE_DIRECTORY).as_posix() for path in CASE_DIRECTORY.rglob("input.json"))
CONTRADICTORY_CASES = {
    "ill-conditioned-system/grid3-no-capacitance",
    "ill-conditioned-system/grid3-with-capacitance",
    "node-injection-sensor-and-zero-injection",
    "sensor-update-il",
    "sensor-update-nr",
    "single-line-load-il",
}
UNOBSERVABLE_CASES = {
    "meshed-network-observability/02-unobservable-with-branch-measurement",
    "not-independent-sensor/not-independent-sensor",
}
NODE_FIELDS = {"u_pu": (0, 1), "u_angle": (1, 180 / np.pi), "p": (2, 1e-6), "q": (3, 1e-6)}
BRANCH_FIELDS = {name: (column, 1e-6) for column, name in enumerate(("p_from", "q_from", "p_to", "q_to"))}


def compare_output(result, output):
    """Return the number of expected values, how many of them are unknown, and the largest error in sigmas."""
    grid, state = result.system.grid, result.state
    errors = []
    # Without an angle sensor the expected angles have an arbitrary offset.
    reference_id = None if SensorKind.ANGLE_DEG in result.system.sensors.kind else grid.buses.id[grid.buses.is_slack][0]
    offset = sum(row.get("u_angle", 0) for row in output.get("node", []) if row["id"] == reference_id)
    for table in ("node", "line", "link", "transformer", "three_winding_transformer"):
        ids, cells = (grid.buses.id, state.buses) if table == "node" else (grid.branches.id, state.branches)
        for row in output.get(table, []):
            index = np.flatnonzero(ids == row["id"])[0]
            fields = {**BRANCH_FIELDS, "p_1": (0, 1e-6), "q_1": (1, 1e-6)}
            if table == "node":
                fields = {**NODE_FIELDS, "u": (0, 1e-3 / grid.buses.base_kv[index])}
            for field in fields.keys() & row.keys():
                column, scale = fields[field]
                cell = cells[index, column]
                difference = cell["value"] - (row[field] - offset * (field == "u_angle")) * scale
                difference = (difference + 180) % 360 - 180 if field == "u_angle" else difference
                errors.append(abs(difference) / (cell["sigma"] + 1e-9))
    return len(errors), int(np.isnan(errors).sum()), float(np.fmax.reduce([0.0, *errors]))


def run_case(directory, temporary_directory, rejects_bad_data=True):
    """Yield the estimate and the expected output of the case, or of each of its batch scenarios."""

    def read_data(name):
        return json.loads((directory / name).read_text())["data"]

    if not (directory / "update_batch.json").exists():
        yield (
            estimate_files(directory / "input.json", rejects_bad_data=rejects_bad_data, frequency_hz=50),
            read_data("sym_output.json"),
        )
        return
    for update, output in zip(read_data("update_batch.json"), read_data("sym_output_batch.json"), strict=True):
        data = read_data("input.json")
        for table, rows in update.items():
            changes = {row["id"]: row for row in rows}
            data[table] = [row | changes.get(row["id"], {}) for row in data[table]]
        (temporary_directory / "input.json").write_text(json.dumps({"data": data}))
        yield (
            estimate_files(temporary_directory / "input.json", rejects_bad_data=rejects_bad_data, frequency_hz=50),
            output,
        )


@pytest.mark.skipif(not CASES, reason=f"the external test data is not in {CASE_DIRECTORY}")
@pytest.mark.parametrize("case", CASES or ["absent"])
def test_the_case_gives_its_expected_values(case, tmp_path):
    for result, output in run_case(CASE_DIRECTORY / case, tmp_path):
        is_voltage_unknown = np.isnan(result.state.buses["value"][:, 0])
        if case in CONTRADICTORY_CASES:
            assert len(result.state.rejections) > 0
        elif case in UNOBSERVABLE_CASES:
            assert 0 < is_voltage_unknown.sum() < len(is_voltage_unknown)
        else:
            _, unknown_count, largest_error = compare_output(result, output)
            assert (unknown_count, is_voltage_unknown.sum()) == (0, 0)
            assert largest_error < 0.1
