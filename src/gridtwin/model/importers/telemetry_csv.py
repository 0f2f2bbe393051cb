"""Readers of the sensor and reading CSV files (docs/models.md)."""

import itertools
import re
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from enum import IntEnum
from pathlib import Path

import numpy as np

from gridtwin.arrays import BoolArray, ByteArray, FloatArray, IndexArray, Int64Array
from gridtwin.errors import InvalidInputError
from gridtwin.model.files import read_file
from gridtwin.model.grid import Grid
from gridtwin.model.importers.csv_table import CsvTable
from gridtwin.model.sensors import (
    ELEMENT_TYPES,
    HAS_SIDE,
    IS_DISCRETE,
    SETTING_SIGMA,
    ElementType,
    Position,
    Quality,
    Readings,
    SensorKind,
    Sensors,
    Side,
)
from gridtwin.model.tables import find_rows, remove_padding, select_rows
from gridtwin.model.validation import MAX_MAGNITUDE, InvalidRowsError, validate_sensors

SENSOR_COLUMNS = ("sensor_id", "gateway_id", "kind", "element_id", "side", "sigma")
OPTIONAL_SENSOR_COLUMNS = ("reporting", "scan_period_s", "deadband", "flush_interval_s")
READING_COLUMNS = ("sensor_id", "event_time", "value")
MAX_INVALID_FRACTION = 0.05
"""One fault in more rows than this, and than one, is a fault of the file's format instead of single readings."""
_QUALITY_HEADER = r"(\w+_)?qual(ity)?(_?(flag|code|bit|status)s?)?"
_FLAG_HEADER = r"qual|valid|flag|status"
_BOOLEAN_HEADER_TEMPLATE = r"((is|q|quality|flag)_?)?({})(_?(flag|bit))?"
_FREE_TEXT_HEADER = r"note|comment|remark|description|name"
_MISSING_VALUE = r"|-+|[+-]?(nan|inf|infinity)|n/?a|null|none|#[a-z/0]+[!?]?"
_STATUSES = ("offline", "online")
_QUALITIES = {name.lower(): int(flag) for name, flag in Quality.__members__.items()} | {"bad": int(Quality.INVALID)}


def read_sensors(path: Path, grid: Grid, notes: list[str] | None = None, errors: list[str] | None = None) -> Sensors:
    """Read a point list. A message for the user about skipped rows is appended to `notes`.

    With `errors`, each invalid row is described there and left out, instead of refusing the file.
    """
    with _open_table(path, notes, SENSOR_COLUMNS, OPTIONAL_SENSOR_COLUMNS, {}) as (table, _):
        invalid_rows = table.invalid_rows = None if errors is None else dict[int, str]()
        sensors = _convert_sensors(table, grid)
        if errors is None or invalid_rows is None:
            validate_sensors(grid, sensors)
            return sensors
        errors += [invalid_rows[index] for index in sorted(invalid_rows)]
        sensors = select_rows(sensors, ~np.isin(np.arange(len(sensors)), list(invalid_rows)))
        return _remove_invalid_sensors(grid, sensors, errors)


def _remove_invalid_sensors(grid: Grid, sensors: Sensors, errors: list[str]) -> Sensors:
    while True:
        try:
            validate_sensors(grid, sensors)
            return sensors
        except InvalidRowsError as error:
            errors += map(error.describe_row, range(len(error.ids)))
            if str(error).startswith("gateway"):
                sensors.gateway_flush_interval_s[np.isin(sensors.gateway_id, error.ids)] = np.nan
            else:
                sensors = select_rows(sensors, ~np.isin(sensors.id, error.ids))


def read_readings(path: Path, sensors: Sensors, notes: list[str] | None = None) -> Readings:
    """Read readings. Messages for the user about skipped rows are appended to `notes`."""
    with _open_table(path, notes, READING_COLUMNS, ["quality"], {"quality": _QUALITY_HEADER}) as (table, messages):
        return _convert_readings(table, sensors, messages)


@contextmanager
def _open_table(
    path: Path, notes: list[str] | None, required: Sequence[str], optional: Sequence[str], aliases: dict[str, str]
) -> Iterator[tuple[CsvTable, list[str]]]:
    """Yield the table and a list for messages. Errors and messages get the path as a prefix."""
    content = read_file(path)
    try:
        table = CsvTable(content, required, optional, aliases)
        count = table.commented_row_count
        messages = [f"skipped {count} rows that start with #; put an ID that starts with # in quotes"] if count else []
        yield table, messages
    except InvalidInputError as error:
        raise InvalidInputError(f"{path}: {error}") from error
    if notes is not None:
        notes += [f"{path}: {message}" for message in messages]


def _get_members(table: CsvTable, name: str, enumeration: type[IntEnum]) -> Int64Array:
    return table.get_choices(name, {member.name.lower(): int(member) for member in enumeration}.get)


def _find_elements(table: CsvTable, grid: Grid, element_types: ByteArray) -> tuple[IndexArray, BoolArray]:
    """Return each row's element, and whether it exists. An ID prevails over a source ID, and that over a name."""
    element_id = table.get_numbers("element_id", is_integer=True)
    element_index, is_found = np.zeros(len(table), np.int32), np.zeros(len(table), np.bool_)
    buses, branches, generators = grid.buses, grid.branches, grid.generators
    for element_type, ids, texts in (
        (ElementType.BUS, buses.id, (buses.source_id, buses.name)),
        (ElementType.BRANCH, branches.id, (branches.source_id, branches.name)),
        (ElementType.SHUNT, grid.shunt_steps.shunt_id, (grid.shunt_steps.source_id,)),
        (ElementType.GENERATOR, generators.id, (generators.source_id,)),
    ):
        is_selected = element_types == element_type
        if len(rows := np.flatnonzero(is_selected & ~np.isnan(element_id))):
            element_index[rows], is_found[rows] = find_rows(ids.astype(np.float64), element_id[rows])
        for index, is_padded in itertools.product(range(len(texts)), (True, False)):
            # A number that is no ID may be a row number of another model, so it is never taken for a name.
            if (is_open := is_selected & ~is_found & (np.isnan(element_id) | (index == 0))).any():
                column = texts[index] if is_padded else remove_padding(texts[index])
                keys, first, counts = np.unique(column, return_index=True, return_counts=True)
                is_unique = (counts == 1) & (keys != b"")
                rows = np.append(first[is_unique], -1)[table.find_rows("element_id", keys[is_unique])]
                element_index[is_open], is_found[is_open] = np.maximum(rows[is_open], 0), rows[is_open] >= 0
    return element_index, is_found


def _convert_sensors(table: CsvTable, grid: Grid) -> Sensors:
    kind, side = _get_members(table, "kind", SensorKind), _get_members(table, "side", Side)
    table.require(kind >= 0, "kind", f"one of {', '.join(member.name.lower() for member in SensorKind)}")
    has_side, is_breaker = HAS_SIDE[kind], kind == SensorKind.BREAKER
    element_index, is_found = _find_elements(table, grid, ELEMENT_TYPES[kind])
    has_no_side = table.get_words("side", [""]) == 0
    may_be_switch, is_status = is_breaker.copy(), is_breaker & is_found
    may_be_switch[is_status] = grid.branches.switch_kind[element_index[is_status]] > 0
    table.require(
        ~has_side | (side >= 0) | (may_be_switch & has_no_side), "side", "from or to for a sensor at a branch end"
    )
    table.require(has_side | has_no_side, "side", "no value for a sensor of this kind")
    for element_type in ElementType:
        expected = f"the ID of a {element_type.name.lower()} in the model, or its source ID"
        expected += "" if element_type == ElementType.SHUNT else " or unique name"
        table.require(is_found | (ELEMENT_TYPES[kind] != element_type), "element_id", expected)
    sigma = np.select([is_breaker, IS_DISCRETE[kind]], [np.nan, SETTING_SIGMA], table.get_numbers("sigma"))
    table.require(is_breaker | (sigma > 0), "sigma", "a positive number")
    reporting = table.get_choices("reporting", {"": 0, "periodic": 0, "on_change": 1, "manual": 2}.get)
    table.require(reporting >= 0, "reporting", "periodic, on_change or manual")
    table.require(is_breaker | (reporting != 2), "reporting", "manual only for a breaker")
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
        is_manual=reporting == 2,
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


def _convert_readings(table: CsvTable, sensors: Sensors, messages: list[str]) -> Readings:
    _refuse_unread_flags(table)
    sensor_index, time_us = table.find_rows("sensor_id", sensors.id), table.get_times("event_time")
    kind = np.append(sensors.kind, SensorKind.P_FLOW_MW)[sensor_index]
    quality = table.get_choices("quality", _parse_quality)
    is_breaker, is_status = kind == SensorKind.BREAKER, kind == SensorKind.GENERATOR_STATUS
    value = table.get_numbers("value", is_small=kind <= SensorKind.ANGLE_DEG)
    positions = [position.name.lower() for position in Position]
    value = np.where(is_breaker, table.get_words("value", positions), value)
    if is_status.any():
        word = table.get_words("value", _STATUSES)
        value = np.where(is_status & (word >= 0), word, value)
    value[is_breaker & (value < 0) | is_status & ~np.isin(value, (0, 1)) | IS_DISCRETE[kind] & (value % 1 != 0)] = (
        np.nan
    )
    has_value = np.abs(value) < MAX_MAGNITUDE
    # A reading that is flagged is no evidence, so its value may be missing.
    needs_no_value = has_value | (quality > 0)
    is_missing = (
        ~needs_no_value & table.find_matches("value", _MISSING_VALUE) if not needs_no_value.all() else ~needs_no_value
    )
    is_explained = needs_no_value | is_missing
    checks = (
        (sensor_index >= 0, "sensor_id", "the ID of a sensor"),
        (time_us > 0, "event_time", "a time after 1970 with a UTC offset, such as 2027-01-08T12:00:00.250Z"),
        (quality >= 0, "quality", f"one or more of {', '.join(_QUALITIES)}"),
        (is_explained | ~is_breaker, "value", f"one of {', '.join(positions)} for a breaker"),
        (is_explained | ~is_status, "value", f"{' or '.join(_STATUSES)} for a generator"),
        (is_explained | ~IS_DISCRETE[kind], "value", "an integer position"),
        (is_explained, "value", f"a number with a magnitude below {MAX_MAGNITUDE:g}"),
        (~is_missing, "value", "a value"),
    )
    is_valid = np.ones(len(table), np.bool_)
    for is_passed, name, expected in checks:
        rows = np.flatnonzero(is_valid & ~is_passed)
        if len(rows) == 0:
            continue
        description = table.describe_cell(int(rows[0]), name, expected)
        is_systematic = len(rows) > max(1, MAX_INVALID_FRACTION * len(table)) and not is_missing[rows].all()
        if is_systematic or len(rows) == len(table):
            raise InvalidInputError(f"{description} ({len(rows)} of {len(table)} rows have this error)")
        messages.append(f"skipped {len(rows)} invalid readings, first {description}")
        is_valid[rows] = False
    # An invalid position must hide the earlier one, so it stays as a flagged reading. So does any invalid reading of
    # a sensor that has no valid one, which puts the sensor on the list of rejected sensors.
    is_flagged = ~is_valid & (sensor_index >= 0) & (time_us > 0)
    is_flagged[is_flagged] = IS_DISCRETE[kind[is_flagged]] | ~np.isin(sensor_index[is_flagged], sensor_index[is_valid])
    flags = np.where(is_valid, quality, Quality.INVALID).astype(np.uint8)
    value = np.where(has_value, value, np.where(is_breaker, float(Position.BAD), 0.0))
    return select_rows(Readings(sensor_index.astype(np.int32), time_us, value, flags), is_valid | is_flagged)


def _refuse_unread_flags(table: CsvTable) -> None:
    """Refuse a column under another header that marks readings as not good."""
    flag_names = "|".join(word for word, flag in _QUALITIES.items() if flag)
    for name in table.ignored_names:
        if not re.search(_FREE_TEXT_HEADER, name):
            is_flag = table.find_matches(name, flag_names)
            if re.fullmatch(
                _BOOLEAN_HEADER_TEMPLATE.format(f"{flag_names}|stale|suspect|old_?data|not_?topical"), name
            ):
                is_flag = ~table.find_matches(name, r"|0|0[.,]0|false|f|no|n")
            elif re.fullmatch(_BOOLEAN_HEADER_TEMPLATE.format("good|ok"), name):
                is_flag = ~table.find_matches(name, r"|1|1[.,]0|true|t|yes|y|good|ok|valid|normal")
            elif re.search(_FLAG_HEADER, name):
                is_flag |= ~table.find_matches(name, "|good|ok|valid|true|yes|normal|open|closed")
            table.require(
                ~is_flag, name, "quality flags in one column with the header quality; rename or remove this one"
            )


def _parse_quality(text: str) -> int | None:
    names = set(re.split(r"[\s|+]+", text.replace("-", "_"))) - {""}
    return sum({_QUALITIES[name] for name in names}) if names <= _QUALITIES.keys() else None
