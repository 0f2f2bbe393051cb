"""Readers of the sensor and reading CSV files (docs/models.md)."""

import re
from enum import IntEnum
from pathlib import Path

import numpy as np

from gridtwin.arrays import FloatArray, IndexArray, Int64Array
from gridtwin.errors import InvalidInputError
from gridtwin.model.files import read_file
from gridtwin.model.grid import Grid
from gridtwin.model.importers.csv_table import CsvTable
from gridtwin.model.sensors import FIRST_BRANCH_KIND, Position, Quality, Readings, SensorKind, Sensors, Side
from gridtwin.model.tables import find_rows
from gridtwin.model.validation import MAX_MAGNITUDE, validate_sensors

SENSOR_COLUMNS = ("sensor_id", "gateway_id", "kind", "element_id", "side", "sigma")
OPTIONAL_SENSOR_COLUMNS = ("reporting", "scan_period_s", "deadband", "flush_interval_s")
READING_COLUMNS = ("sensor_id", "event_time", "value")
_QUALITIES = {name.lower(): int(flag) for name, flag in Quality.__members__.items()} | {"bad": int(Quality.INVALID)}


def read_sensors(path: Path, grid: Grid) -> Sensors:
    content = read_file(path)
    try:
        sensors = _convert_sensors(CsvTable(content, SENSOR_COLUMNS, OPTIONAL_SENSOR_COLUMNS), grid)
        validate_sensors(grid, sensors)
    except InvalidInputError as error:
        raise InvalidInputError(f"{path}: {error}") from error
    return sensors


def read_readings(path: Path, sensors: Sensors) -> Readings:
    content = read_file(path)
    try:
        return _convert_readings(CsvTable(content, READING_COLUMNS, ["quality"]), sensors)
    except InvalidInputError as error:
        raise InvalidInputError(f"{path}: {error}") from error


def _get_members(table: CsvTable, name: str, enumeration: type[IntEnum]) -> Int64Array:
    return table.get_choices(name, {member.name.lower(): int(member) for member in enumeration}.get)


def _convert_sensors(table: CsvTable, grid: Grid) -> Sensors:
    kind, side = _get_members(table, "kind", SensorKind), _get_members(table, "side", Side)
    table.require(kind >= 0, "kind", f"one of {', '.join(member.name.lower() for member in SensorKind)}")
    is_on_branch, is_breaker = kind >= FIRST_BRANCH_KIND, kind == SensorKind.BREAKER
    table.require(~is_on_branch | (side >= 0), "side", "from or to for a sensor on a branch")
    table.require(is_on_branch | (table.get_words("side", [""]) == 0), "side", "no value for a sensor on a bus")
    element_id = table.get_numbers("element_id")
    element_index = np.zeros(len(table), np.int32)
    for element, ids, is_selected in (
        ("bus", grid.buses.id, ~is_on_branch),
        ("branch", grid.branches.id, is_on_branch),
    ):
        is_found = ~is_selected
        element_index[is_selected], is_found[is_selected] = find_rows(ids.astype(np.float64), element_id[is_selected])
        table.require(is_found, "element_id", f"the ID of a {element} in the model")
    sigma = np.where(is_breaker, np.nan, table.get_numbers("sigma"))
    table.require(is_breaker | (sigma > 0), "sigma", "a positive number")
    reporting = table.get_choices("reporting", {"": 0, "periodic": 0, "on_change": 1}.get)
    table.require(reporting >= 0, "reporting", "periodic or on_change")
    gateway_id, gateway_index = table.get_categories("gateway_id")
    return Sensors(
        id=table.get_texts("sensor_id"),
        gateway_index=gateway_index,
        kind=kind.astype(np.uint8),
        element_index=element_index,
        side=np.maximum(side, 0).astype(np.uint8),
        sigma=sigma,
        is_on_change=reporting == 1,
        gateway_id=gateway_id,
        scan_period_s=table.get_optional_numbers("scan_period_s", is_small=True),
        deadband=table.get_optional_numbers("deadband", is_small=kind <= SensorKind.ANGLE_DEG),
        gateway_flush_interval_s=_get_flush_intervals(table, gateway_index, len(gateway_id)),
    )


def _get_flush_intervals(table: CsvTable, gateway_index: IndexArray, gateway_count: int) -> FloatArray:
    """Return each gateway's interval, which any of its rows may declare."""
    interval_s = table.get_optional_numbers("flush_interval_s", is_small=True)
    is_declared = ~np.isnan(interval_s)
    gateway_interval_s = np.full(gateway_count, np.nan)
    gateway_interval_s[gateway_index[is_declared]] = interval_s[is_declared]
    is_consistent = ~is_declared | (interval_s == gateway_interval_s[gateway_index])
    table.require(is_consistent, "flush_interval_s", "the value of the gateway's other rows, or no value")
    return gateway_interval_s


def _convert_readings(table: CsvTable, sensors: Sensors) -> Readings:
    sensor_index = table.find_rows("sensor_id", sensors.id)
    table.require(sensor_index >= 0, "sensor_id", "the ID of a sensor")
    quality = table.get_choices("quality", _parse_quality)
    table.require(quality >= 0, "quality", f"one or more of {', '.join(_QUALITIES)}")
    is_breaker = sensors.kind[sensor_index] == SensorKind.BREAKER
    positions = [position.name.lower() for position in Position]
    position = table.get_words("value", positions)
    number = table.get_numbers("value", is_small=sensors.kind[sensor_index] <= SensorKind.ANGLE_DEG)
    is_number = np.abs(number) < MAX_MAGNITUDE
    # A reading that is flagged is no evidence, so its value may be missing.
    is_flagged = quality != Quality.GOOD
    table.require(~is_breaker | (position >= 0) | is_flagged, "value", f"one of {', '.join(positions)} for a breaker")
    table.require(is_breaker | is_number | is_flagged, "value", f"a number with a magnitude below {MAX_MAGNITUDE:g}")
    value = np.where(is_breaker, np.where(position < 0, Position.BAD, position), np.where(is_number, number, 0.0))
    return Readings(sensor_index.astype(np.int32), table.get_times("event_time"), value, quality.astype(np.uint8))


def _parse_quality(text: str) -> int | None:
    names = set(re.split(r"[\s|+]+", text.replace("-", "_"))) - {""}
    return sum({_QUALITIES[name] for name in names}) if names <= _QUALITIES.keys() else None
