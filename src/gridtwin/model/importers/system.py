"""A partitioned system for a cluster, from the user's files."""

from dataclasses import replace
from pathlib import Path

import numpy as np

from gridtwin.errors import InvalidInputError
from gridtwin.model.assembly import build_system, choose_area_count
from gridtwin.model.grid import Grid
from gridtwin.model.importers import read_model
from gridtwin.model.importers.measurements import Model
from gridtwin.model.importers.switches import (
    add_manual_points,
    describe_ineffective_breakers,
    open_switches_at_their_sensors,
)
from gridtwin.model.redundancy import describe_missing_sensors
from gridtwin.model.sensors import ELEMENT_TYPES, ElementType, Sensors
from gridtwin.model.storage import load_system
from gridtwin.model.system import System
from gridtwin.model.validation import require_rows

MAX_GATEWAY_SENSOR_COUNT = 65_536
"""A batch identifies a sensor by a 16-bit index within its gateway."""


def read_model_with_sensors(
    model_path: Path, sensors_path: Path | None, frequency_hz: float | None = None, errors: list[str] | None = None
) -> Model:
    """Read a model. The sensors in `sensors_path` replace its own. For `errors`, see `read_sensors`."""
    model = read_model(model_path, frequency_hz)
    if model.is_frequency_assumed:
        raise InvalidInputError(f"{model_path} states no frequency, and lines have capacitance; pass --frequency-hz")
    incomplete_branches, switch_ids = model.incomplete_branches, model.switch_ids
    if sensors_path is not None:
        from gridtwin.model.importers.telemetry_csv import read_sensors  # Imports pyarrow.

        notes: list[str] = []
        sensors = read_sensors(sensors_path, model.grid, notes, errors)
        model = Model(model.grid, sensors, grid_notes=model.grid_notes, notes=tuple(notes))
    if model.sensors is None:
        raise InvalidInputError(f"model={str(model_path)!r} contains no sensors; pass --sensors")
    if incomplete_branches:
        rows = model.sensors.element_index[ELEMENT_TYPES[model.sensors.kind] == ElementType.BRANCH]
        if branch_ids := incomplete_branches.keys() & model.grid.branches.id[rows].tolist():
            raise InvalidInputError(
                f"{model_path}: {incomplete_branches[min(branch_ids)]}; expected one, because the branch's sensors "
                "can show it in service"
            )
    sensors = add_manual_points(model.grid, model.sensors)
    grid = open_switches_at_their_sensors(model.grid, sensors, switch_ids)
    return replace(model, grid=grid, sensors=sensors, notes=model.notes + describe_ineffective_breakers(grid, sensors))


def import_system(
    model_path: Path,
    sensors_path: Path | None,
    area_count: int | None,
    frequency_hz: float | None = None,
    notes: list[str] | None = None,
) -> System:
    """Build a system. A system directory is used unchanged unless there are other sensors or an `area_count`.

    Messages for the user about skipped rows are appended to `notes`.
    """
    if model_path.is_dir() and sensors_path is None and area_count is None:
        return load_system(model_path)
    grid, sensors = read_cluster_model(model_path, sensors_path, frequency_hz, notes)
    return build_system(grid, sensors, area_count or choose_area_count(grid))


def read_cluster_model(
    model_path: Path, sensors_path: Path | None, frequency_hz: float | None, notes: list[str] | None
) -> tuple[Grid, Sensors]:
    """Read a model and its sensors, within the limits of a cluster."""
    model = read_model_with_sensors(model_path, sensors_path, frequency_hz)
    assert model.sensors is not None
    if notes is not None:
        notes += model.grid_notes + model.notes + describe_missing_sensors(model.grid, model.sensors)
    if len(model.sensors) == 0:
        raise InvalidInputError(f"sensors={str(sensors_path)!r} has no rows; expected at least one sensor")
    count = np.bincount(model.sensors.gateway_index, minlength=len(model.sensors.gateway_id))
    expected = f"at most {MAX_GATEWAY_SENSOR_COUNT} for each gateway of a cluster"
    require_rows(
        count <= MAX_GATEWAY_SENSOR_COUNT, "gateway", model.sensors.gateway_id, "sensor_count", count, expected
    )
    return model.grid, model.sensors
