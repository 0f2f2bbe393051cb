"""Readers of model files (docs/models.md)."""

import json
import math
import os
import re
from dataclasses import fields, replace
from pathlib import Path
from typing import Any

import numpy as np

from gridtwin.errors import InvalidInputError
from gridtwin.model.files import decode_text, read_file
from gridtwin.model.grid import Branches, BranchKind, Grid
from gridtwin.model.importers.matpower import parse_matpower
from gridtwin.model.importers.measurements import Model
from gridtwin.model.importers.pandapower import parse_pandapower
from gridtwin.model.importers.power_grid_model import parse_power_grid_model
from gridtwin.model.importers.powsybl.conversion import read_powsybl
from gridtwin.model.importers.switches import mark_switches
from gridtwin.model.powsybl_tables.process import is_powsybl_file
from gridtwin.model.sensors import Readings, Sensors
from gridtwin.model.settings import TAP_PARAMETERS
from gridtwin.model.storage import MANIFEST_NAME, load_system
from gridtwin.model.tables import Table, concatenate_tables, join_text, select_rows
from gridtwin.model.validation import validate_grid, validate_sensors

FORMAT_LIST = (
    "a MATPOWER case (.m), a pandapower or power-grid-model file (.json), PSS/E (.raw, .rawx), CGMES (.zip), "
    "XIIDM (.xiidm, .xml), or a system directory"
)
_MAX_BASE_MVA = 100.0
_MAX_MEDIAN_IMPEDANCE_PU = 0.5


def load_model(path: str | os.PathLike[str]) -> tuple[Grid, Sensors | None, Readings | None]:
    """Read a model file or a system directory, with the sensors and readings that it contains."""
    model = read_model(Path(path))
    return model.grid, model.sensors, model.readings


def read_model(path: Path, frequency_hz: float | None = None) -> Model:
    """Read and validate a model in any supported format. `frequency_hz` is for a file that does not state it."""
    if frequency_hz is not None and not 0 < frequency_hz < math.inf:
        raise InvalidInputError(f"--frequency-hz={frequency_hz}; expected a positive number")
    if path.is_dir() or path.name == MANIFEST_NAME:
        system = load_system(path if path.is_dir() else path.parent)
        return Model(system.grid, system.sensors)
    content = None if is_powsybl_file(path) else read_file(path)
    try:
        # Validation reports the non-finite values that extreme inputs produce.
        with np.errstate(all="ignore"):
            model = read_powsybl(path) if content is None else _parse_text(decode_text(content), path, frequency_hz)
        model = _repair_unused_branches(replace(model, grid=mark_switches(_open_self_loops(model.grid))))
        validate_grid(model.grid)
        if model.sensors is not None:
            validate_sensors(model.grid, model.sensors)
    except InvalidInputError as error:
        raise InvalidInputError(f"{path}: {error}") from error
    return replace(model, grid=_normalize_base(model.grid))


def _parse_text(text: str, path: Path, frequency_hz: float | None) -> Model:
    if path.suffix.lower() == ".json" or text.lstrip().startswith("{"):
        return _parse_json(text, frequency_hz)
    if path.suffix.lower() == ".m" or re.search(r"^\s*function\b|\.\s*(bus|baseMVA)\s*=", text, re.MULTILINE):
        return Model(parse_matpower(text))
    raise InvalidInputError(f"the format is unknown; expected {FORMAT_LIST}")


def _parse_json(text: str, frequency_hz: float | None) -> Model:
    try:
        document = json.loads(text)
    except (ValueError, RecursionError) as error:
        raise InvalidInputError(f"invalid JSON: {error}") from error
    if not isinstance(document, dict):
        raise InvalidInputError(f"the JSON document is a {type(document).__name__}; expected an object")
    if document.get("_class") == "pandapowerNet" or "bus" in document:
        return parse_pandapower(document, frequency_hz)
    if "data" in document or "node" in document:
        return parse_power_grid_model(document, frequency_hz)
    raise InvalidInputError("the JSON object is neither a pandapower network nor a power-grid-model input")


def _open_self_loops(grid: Grid) -> Grid:
    """End each branch from a bus to itself at a new bus, which a coupler joins to the first. The flows are the same."""
    buses, branches = grid.buses, grid.branches
    loops = np.flatnonzero(branches.from_bus_index == branches.to_bus_index)
    if len(loops) == 0:
        return grid
    largest_id = np.abs(np.concatenate([buses.id, branches.id])).max()
    ids, names = branches.id[loops] + 10 ** max(7, len(str(largest_id))), join_text(branches.name[loops], b" end")
    bus, new_bus = branches.from_bus_index[loops], np.arange(len(loops), dtype=np.int32) + len(buses)
    zero, is_true = np.zeros(len(loops)), np.ones(len(loops), np.bool_)
    unloaded = dict.fromkeys(("shunt_conductance_pu", "shunt_susceptance_pu", "load_p_mw", "load_q_mvar"), zero)
    ends = select_rows(buses, bus, id=ids, name=names, is_zero_injection=is_true, is_slack=~is_true, **unloaded)
    ends = replace(ends, source_id=np.zeros(len(loops), "S1"))
    ideal: dict[str, Any] = dict.fromkeys(TAP_PARAMETERS, zero) | {"ratio": zero + 1, "rating_mva": zero + np.nan}
    kind = np.full(len(loops), BranchKind.COUPLER, np.uint8)
    couplers = Branches(ids, names, kind, bus, new_bus, is_from_closed=is_true, is_to_closed=is_true, **ideal)
    to_bus_index = branches.to_bus_index.copy()
    to_bus_index[loops] = new_bus
    branches = concatenate_tables([replace(branches, to_bus_index=to_bus_index), couplers])
    return replace(grid, buses=concatenate_tables([buses, ends]), branches=branches)


def _repair_unused_branches(model: Model) -> Model:
    """Give valid parameters to the invalid branches that are open at both ends. They must have no sensor."""
    branches = model.grid.branches
    is_finite = np.isfinite([getattr(branches, name) for name in TAP_PARAMETERS]).all(axis=0)
    has_impedance = (branches.resistance_pu != 0) | (branches.reactance_pu != 0) | (branches.kind == BranchKind.COUPLER)
    is_invalid = ~(is_finite & has_impedance & (branches.ratio > 0))
    is_invalid &= ~branches.is_from_closed & ~branches.is_to_closed
    is_invalid[model.grid.taps.branch_index] = False
    if not is_invalid.any():
        return model
    values = dict.fromkeys(TAP_PARAMETERS, 0.0) | {"reactance_pu": 1.0, "ratio": 1.0, "rating_mva": np.nan}
    columns = {name: np.where(is_invalid, value, getattr(branches, name)) for name, value in values.items()}
    descriptions = {key: f"branch {key} has no valid impedance" for key in branches.id[is_invalid].tolist()}
    return replace(
        model,
        grid=replace(model.grid, branches=replace(branches, **columns)),
        incomplete_branches=descriptions | (model.incomplete_branches or {}),
    )


def _normalize_base(grid: Grid) -> Grid:
    """Convert to a power of ten as the MVA base, so that per-unit thresholds do not depend on the file's base."""
    branches = grid.branches
    impedance = np.hypot(branches.resistance_pu, branches.reactance_pu)
    base_mva = _MAX_BASE_MVA
    if impedance.any():
        limit_mva = grid.base_mva * _MAX_MEDIAN_IMPEDANCE_PU / np.median(impedance[impedance > 0])
        base_mva = 10.0 ** math.floor(math.log10(np.clip(limit_mva, 1e-6, _MAX_BASE_MVA)))
    scale = base_mva / grid.base_mva

    def convert_table(table: Table) -> Table:
        names = [field.name for field in fields(table)]
        impedances = {name: getattr(table, name) * scale for name in names if name in ("resistance_pu", "reactance_pu")}
        is_admittance = {name: name.endswith(("conductance_pu", "susceptance_pu")) for name in names}
        return replace(
            table, **impedances, **{name: getattr(table, name) / scale for name in names if is_admittance[name]}
        )

    table_names = ("buses", "branches", "taps", "shunt_steps", "compensators")
    tables = {name: convert_table(getattr(grid, name)) for name in table_names}
    return replace(grid, base_mva=base_mva, **tables)
