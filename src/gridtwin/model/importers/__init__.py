"""Readers of model files (docs/models.md)."""

import json
import math
import os
from dataclasses import replace
from pathlib import Path

import numpy as np

from gridtwin.errors import InvalidInputError
from gridtwin.model.files import decode_text, read_file
from gridtwin.model.grid import Grid
from gridtwin.model.importers.matpower import parse_matpower
from gridtwin.model.importers.measurements import Model
from gridtwin.model.importers.pandapower import parse_pandapower
from gridtwin.model.importers.power_grid_model import parse_power_grid_model
from gridtwin.model.sensors import Readings, Sensors
from gridtwin.model.storage import MANIFEST_NAME, load_system
from gridtwin.model.validation import validate_grid, validate_sensors

_MAX_BASE_MVA = 100.0
_MAX_MEDIAN_IMPEDANCE_PU = 0.5


def load_model(path: str | os.PathLike[str]) -> tuple[Grid, Sensors | None, Readings | None]:
    """Read a model file or a system directory, with the sensors and readings that it contains."""
    model = read_model(Path(path))
    return model.grid, model.sensors, model.readings


def read_model(path: Path) -> Model:
    """Read and validate a model in any supported format."""
    if path.is_dir() or path.name == MANIFEST_NAME:
        system = load_system(path if path.is_dir() else path.parent)
        return Model(system.grid, system.sensors)
    content = read_file(path)
    try:
        # Validation reports the non-finite values that extreme inputs produce.
        with np.errstate(all="ignore"):
            text = decode_text(content)
            is_json = path.suffix.lower() == ".json" or text.lstrip().startswith("{")
            model = _parse_json(text) if is_json else Model(parse_matpower(text))
        validate_grid(model.grid)
        if model.sensors is not None:
            validate_sensors(model.grid, model.sensors)
    except InvalidInputError as error:
        raise InvalidInputError(f"{path}: {error}") from error
    return replace(model, grid=_normalize_base(model.grid))


def _parse_json(text: str) -> Model:
    try:
        document = json.loads(text)
    except (ValueError, RecursionError) as error:
        raise InvalidInputError(f"invalid JSON: {error}") from error
    if not isinstance(document, dict):
        raise InvalidInputError(f"the JSON document is a {type(document).__name__}; expected an object")
    if document.get("_class") == "pandapowerNet" or "bus" in document:
        return parse_pandapower(document)
    if "data" in document or "node" in document:
        return parse_power_grid_model(document)
    raise InvalidInputError("the JSON object is neither a pandapower network nor a power-grid-model input")


def _normalize_base(grid: Grid) -> Grid:
    """Convert to a power of ten as the MVA base, so that per-unit thresholds do not depend on the file's base."""
    buses, branches = grid.buses, grid.branches
    impedance = np.hypot(branches.resistance_pu, branches.reactance_pu)
    base_mva = _MAX_BASE_MVA
    if impedance.any():
        limit_mva = grid.base_mva * _MAX_MEDIAN_IMPEDANCE_PU / np.median(impedance[impedance > 0])
        base_mva = 10.0 ** math.floor(math.log10(np.clip(limit_mva, 1e-6, _MAX_BASE_MVA)))
    scale = base_mva / grid.base_mva
    return replace(
        grid,
        base_mva=base_mva,
        buses=replace(
            buses,
            shunt_conductance_pu=buses.shunt_conductance_pu / scale,
            shunt_susceptance_pu=buses.shunt_susceptance_pu / scale,
        ),
        branches=replace(
            branches,
            resistance_pu=branches.resistance_pu * scale,
            reactance_pu=branches.reactance_pu * scale,
            from_conductance_pu=branches.from_conductance_pu / scale,
            from_susceptance_pu=branches.from_susceptance_pu / scale,
            to_conductance_pu=branches.to_conductance_pu / scale,
            to_susceptance_pu=branches.to_susceptance_pu / scale,
        ),
    )
