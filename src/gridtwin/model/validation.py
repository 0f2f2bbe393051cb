"""Checks of a grid and its sensors. Each error names the element, the field and the value."""

from collections.abc import Callable, Sequence
from dataclasses import fields
from typing import Any, NoReturn

import numpy as np
from numpy.typing import NDArray

from gridtwin.arrays import BoolArray, FloatArray, IndexArray, Int64Array
from gridtwin.errors import InvalidInputError
from gridtwin.model.grid import BranchKind, Grid, SwitchKind
from gridtwin.model.sensors import (
    ELEMENT_TYPES,
    HAS_SIDE,
    IS_DISCRETE,
    MAX_FLUSH_INTERVAL_S,
    MAX_SCAN_PERIOD_S,
    ElementType,
    SensorKind,
    Sensors,
    Side,
)
from gridtwin.model.tables import find_rows

MAX_TEXT_BYTES = 256
"""The limit for a CSV cell. Text columns have a fixed width, so one long ID would widen every row."""
MAX_MAGNITUDE = 1e12
SIGMA_RANGE = (1e-12, 1e15)
"""Frames hold variances in float32."""


def format_value(value: Any) -> str:
    """Return a short representation of an input value for an error message."""
    value = value.item() if isinstance(value, np.generic) else value
    text = repr(value.decode(errors="replace") if isinstance(value, bytes) else value)
    return text if len(text) <= 80 else f"{text[:77]}..."


class InvalidRowsError(InvalidInputError):
    """Its message describes the first of several invalid rows."""

    ids: NDArray[Any]
    describe_row: Callable[[int], str]
    """Takes an index into `ids`."""


def _raise_for_rows(ids: NDArray[Any], describe_row: Callable[[int], str], suffix: str = "") -> NoReturn:
    error = InvalidRowsError(describe_row(0) + suffix)
    error.ids, error.describe_row = ids, describe_row
    raise error


def require_rows(
    is_valid: BoolArray, element: str, ids: NDArray[Any], field: str, values: NDArray[Any], expected: str
) -> None:
    """Raise InvalidRowsError for the rows that are not valid."""
    if not is_valid.all():
        rows = np.flatnonzero(~is_valid)

        def describe_row(index: int) -> str:
            key, value = format_value(ids[rows[index]]), format_value(values[rows[index]])
            return f"{element} {key}: {field}={value}; expected {expected}"

        _raise_for_rows(ids[rows], describe_row, f" ({len(rows) - 1} more rows have this error)" * (len(rows) > 1))


def require_unique(element: str, ids: NDArray[Any]) -> None:
    ordered = np.sort(ids, kind="stable")
    duplicates = np.unique(ordered[1:][ordered[1:] == ordered[:-1]])
    if len(duplicates):
        _raise_for_rows(
            duplicates, lambda index: f"{element} {format_value(duplicates[index])} is defined more than once"
        )


def validate_grid(grid: Grid) -> None:
    buses, branches, generators = grid.buses, grid.branches, grid.generators
    if not 1 / MAX_MAGNITUDE < grid.base_mva < MAX_MAGNITUDE:
        raise InvalidInputError(f"base_mva={grid.base_mva}; expected a positive finite number")
    if len(buses) == 0:
        raise InvalidInputError("the model has no buses")
    _validate_table("bus", buses, buses.id, {"substation_index": len(grid.substations)})
    bus_count = len(buses)
    _validate_table("branch", branches, branches.id, {"from_bus_index": bus_count, "to_bus_index": bus_count})
    _validate_table("generator", generators, generators.id, {"bus_index": bus_count})
    _validate_table("substation", grid.substations, np.arange(len(grid.substations)), {})
    require_rows(buses.base_kv >= 0, "bus", buses.id, "base_kv", buses.base_kv, "a positive value, or 0 if unknown")

    from_bus, to_bus = branches.from_bus_index, branches.to_bus_index
    is_coupler = branches.kind == BranchKind.COUPLER
    impedance = np.hypot(branches.resistance_pu, branches.reactance_pu)
    is_in_one_substation = buses.substation_index[from_bus] == buses.substation_index[to_bus]
    for is_valid, field, values, expected in (
        (branches.kind <= max(BranchKind), "kind", branches.kind, "a BranchKind"),
        (from_bus != to_bus, "to_bus", buses.id[to_bus], "a bus other than from_bus"),
        (branches.ratio > 1 / MAX_MAGNITUDE, "ratio", branches.ratio, "a positive value"),
        (~(branches.rating_mva <= 0), "rating_mva", branches.rating_mva, "a positive value or none"),
        (is_coupler | (impedance > 0), "impedance_pu", impedance, "a nonzero value for a line or transformer"),
        (~is_coupler | (impedance == 0), "impedance_pu", impedance, "0 for a coupler"),
        (~is_coupler | (branches.ratio == 1), "ratio", branches.ratio, "1 for a coupler"),
        (~is_coupler | (branches.shift_deg == 0), "shift_deg", branches.shift_deg, "0 for a coupler"),
        (branches.switch_kind <= max(SwitchKind) * is_coupler, "switch_kind", branches.switch_kind, "a coupler's kind"),
        (~is_coupler | is_in_one_substation, "to_bus", buses.id[to_bus], "a bus in the coupler's substation"),
    ):
        require_rows(is_valid, "branch", branches.id, field, values, expected)
    _validate_positions(grid)
    for element, table in (
        ("load row", grid.dependent_loads),
        ("compensator row", grid.compensators),
        ("capability curve row", grid.capability_curves),
    ):
        rows = np.arange(len(table))
        _validate_table(element, table, rows, {})
        is_known = find_rows(buses.id if len(table) else buses.id[:0], table.bus_id)[1]
        require_rows(is_known, element, rows, "bus_id", table.bus_id, "the ID of a bus")


def _validate_positions(grid: Grid) -> None:
    taps, steps = grid.taps, grid.shunt_steps
    _validate_table("tap row", taps, np.arange(len(taps)), {"branch_index": len(grid.branches)})
    _validate_table("shunt step row", steps, np.arange(len(steps)), {"bus_index": len(grid.buses)})
    branches, branch_id = grid.branches, grid.branches.id[taps.branch_index]
    require_rows(
        taps.ratio > 1 / MAX_MAGNITUDE, "branch", branch_id, "ratio", taps.ratio, "a positive value at each tap"
    )
    substation = grid.buses.substation_index
    is_internal = substation[branches.from_bus_index] == substation[branches.to_bus_index]
    is_valid = (is_internal & (branches.kind == BranchKind.TRANSFORMER))[taps.branch_index]
    require_rows(
        is_valid, "branch", branch_id, "tap position", taps.position, "taps only on a substation's transformers"
    )
    for element, ids, position, is_initial in (
        ("branch", branch_id, taps.position, taps.is_initial),
        ("shunt", steps.shunt_id, steps.step, steps.is_initial),
    ):
        is_first = np.diff(ids, prepend=ids[:1] - 1) != 0
        require_unique(f"the position table of {element}", ids[is_first])
        is_ascending = is_first | (np.diff(position, prepend=0) > 0)
        require_rows(is_ascending, element, ids, "position", position, "ascending positions")
        count = np.bincount(np.cumsum(is_first) - 1, is_initial).astype(np.int64)
        require_rows(
            count == 1, element, ids[is_first], "initial_count", count, "one initial position within its range"
        )


_OPTIONAL_FIELDS = {
    "rating_mva",
    "emergency_rating_mva",
    "rating_voltage_pu",
    "to_rating_voltage_pu",
    "voltage_setpoint_pu",
    "dc_line_number",
    "voltage_exponent",
    "rating_mw",
}
_LIMIT_FIELDS = {"min_p_mw", "max_p_mw", "min_q_mvar", "max_q_mvar", "max_voltage_pu"}


def _validate_table(element: str, table: Any, ids: NDArray[Any], index_limits: dict[str, int]) -> None:
    require_unique(element, ids)
    for field in fields(table):
        column = getattr(table, field.name)
        if column.shape != ids.shape:
            raise InvalidInputError(f"{element} column {field.name} has shape {column.shape}; expected {ids.shape}")
        if field.name in index_limits:
            limit = index_limits[field.name]
            require_rows((column >= 0) & (column < limit), element, ids, field.name, column, f"0 to {limit - 1}")
        elif column.dtype.kind == "f":
            is_valid = ~np.isnan(column) if field.name in _LIMIT_FIELDS else np.abs(column) < MAX_MAGNITUDE
            if field.name in _OPTIONAL_FIELDS:
                is_valid |= np.isnan(column)
            require_rows(is_valid, element, ids, field.name, column, f"a magnitude below {MAX_MAGNITUDE:g}")


def get_element_ids(grid: Grid, element_type: NDArray[Any], element_index: NDArray[Any]) -> Int64Array:
    """Return the ID of each element, given its ElementType."""
    tables = (grid.buses.id, grid.branches.id, grid.shunt_steps.shunt_id, grid.generators.id)
    return take_by_type(tables, element_type, element_index).astype(np.int64, copy=False)


def find_element_buses(grid: Grid, element_type: NDArray[Any], element_index: NDArray[Any]) -> IndexArray:
    """Return the bus of each element, given its ElementType. That of a branch is its from bus."""
    tables = (
        np.arange(len(grid.buses), dtype=np.int32),
        grid.branches.from_bus_index,
        grid.shunt_steps.bus_index,
        grid.generators.bus_index,
    )
    return take_by_type(tables, element_type, element_index).astype(np.int32, copy=False)


def take_by_type(
    tables: Sequence[NDArray[Any]], element_type: NDArray[Any], element_index: NDArray[Any]
) -> NDArray[Any]:
    """Return each element's item of `tables`, which has one array for each ElementType."""
    result = np.empty(len(element_index), np.result_type(*tables))
    for value, table in zip(ElementType, tables, strict=True):
        is_selected = element_type == value
        result[is_selected] = table[element_index[is_selected]]
    return result


def find_home_buses(grid: Grid, kind: NDArray[Any], element_index: IndexArray, side: NDArray[Any]) -> IndexArray:
    """Return the bus of each sensor's element, or the bus at its end of a branch."""
    home_bus = find_element_buses(grid, ELEMENT_TYPES[kind], element_index)
    is_at_to_end = side == Side.TO
    home_bus[is_at_to_end] = grid.branches.to_bus_index[element_index[is_at_to_end]]
    return home_bus


def compute_unit_scales(grid: Grid, sensors: Sensors) -> FloatArray:
    """Return the factor that converts each sensor's value, sigma and deadband to the unit of its quantity."""
    scale = np.where(sensors.kind == SensorKind.CURRENT_A, 1e-3, 1.0)
    is_in_kv = sensors.kind == SensorKind.VOLTAGE_KV
    scale[is_in_kv] = 1 / grid.buses.base_kv[sensors.element_index[is_in_kv]]
    return scale


def validate_sensors(grid: Grid, sensors: Sensors) -> None:
    require_unique("sensor", sensors.id)
    require_unique("gateway", sensors.gateway_id)
    require_rows(sensors.kind <= max(SensorKind), "sensor", sensors.id, "kind", sensors.kind, "a SensorKind")
    tables = (grid.buses, grid.branches, grid.shunt_steps, grid.generators)
    element_count = np.array([len(table) for table in tables])[ELEMENT_TYPES[sensors.kind]]
    element, gateway, sigma = sensors.element_index, sensors.gateway_index, sensors.sigma
    is_sigma_valid = (sensors.kind == SensorKind.BREAKER) | ((sigma >= SIGMA_RANGE[0]) & (sigma <= SIGMA_RANGE[1]))
    for is_valid, field, values, expected in (
        ((element >= 0) & (element < element_count), "element_index", element, "a row of the model"),
        ((gateway >= 0) & (gateway < len(sensors.gateway_id)), "gateway_index", gateway, "a row of gateway_id"),
        (sensors.side <= HAS_SIDE[sensors.kind], "side", sensors.side, "0, or 1 at a branch end"),
        (is_sigma_valid, "sigma", sigma, "a positive value from {:g} to {:g}".format(*SIGMA_RANGE)),
    ):
        require_rows(is_valid, "sensor", sensors.id, field, values, expected)
    base_kv = grid.buses.base_kv[find_home_buses(grid, sensors.kind, element, sensors.side)]
    has_base = ~np.isin(sensors.kind, (SensorKind.CURRENT_KA, SensorKind.CURRENT_A, SensorKind.VOLTAGE_KV))
    expected = "a positive base voltage at a sensor in kA, A or kV"
    require_rows(has_base | (base_kv > 0), "sensor", sensors.id, "base_kv", base_kv, expected)
    rows = np.flatnonzero(sensors.kind == SensorKind.TAP_POSITION)
    has_table, branch_id = np.isin(element[rows], grid.taps.branch_index), grid.branches.id[element[rows]]
    require_rows(has_table, "sensor", sensors.id[rows], "element_id", branch_id, "a branch with a table of taps")
    _validate_declarations(sensors)


def _validate_declarations(sensors: Sensors) -> None:
    gateway_id, flush_s = sensors.gateway_id, sensors.gateway_flush_interval_s
    for element, ids, field, values, limit in (
        ("sensor", sensors.id, "scan_period_s", sensors.scan_period_s, MAX_SCAN_PERIOD_S),
        ("sensor", sensors.id, "deadband", sensors.deadband, MAX_MAGNITUDE),
        ("gateway", gateway_id, "flush_interval_s", flush_s, MAX_FLUSH_INTERVAL_S),
    ):
        if values.shape != ids.shape:
            raise InvalidInputError(f"{element} column {field} has shape {values.shape}; expected {ids.shape}")
        require_rows(~((values < 0) | (values > limit)), element, ids, field, values, f"0 to {limit:g}, or no value")
    is_valid = ~IS_DISCRETE[sensors.kind] | ~(sensors.deadband > 0)
    require_rows(is_valid, "sensor", sensors.id, "deadband", sensors.deadband, "no value for a breaker or a setting")
    is_valid = ~sensors.is_manual | (sensors.kind == SensorKind.BREAKER)
    require_rows(is_valid, "sensor", sensors.id, "is_manual", sensors.is_manual, "manual only for a breaker")
