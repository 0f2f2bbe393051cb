"""pandapower's parameters that depend on a tap position or a shunt step: tables and, before 3.0, splines."""

import json
from typing import Any

import numpy as np

from gridtwin.arrays import BoolArray, FloatArray, IndexArray
from gridtwin.errors import InvalidInputError
from gridtwin.model.grid import UNLIMITED_MW, CapabilityCurves, create_empty_capability_curves
from gridtwin.model.importers.pandapower_network import Network, unwrap_value
from gridtwin.model.importers.records import Records
from gridtwin.model.tables import concatenate_tables, find_rows

_COMMON_FIELDS = ("voltage_ratio", "angle_deg", "p_mw", "q_mvar")
"""Unlike the vk columns, they apply to every row of their table."""
_TABULATED_PREFIXES = ("vk", *_COMMON_FIELDS)


def find_characteristic_rows(
    rows: Records, characteristics: Records, flag_field: str, step_field: str
) -> tuple[IndexArray, BoolArray]:
    """Return the characteristic's row for each present step, and whether it exists or `flag_field` is not set."""
    keys = characteristics.get_numbers("id_characteristic", np.inf) + 1j * characteristics.get_numbers("step", 0)
    queries = rows.get_numbers("id_characteristic_table", np.nan) + 1j * rows.get_numbers(step_field, np.nan)
    source, is_found = find_rows(keys, queries)
    return source, is_found | ~rows.get_flags(flag_field, False)


def merge_characteristics(rows: Records, characteristics: Records, flag_field: str, step_field: str) -> Records:
    """Where `flag_field` is set, overwrite fields with those of the characteristic's row for the present step."""
    source, is_defined = find_characteristic_rows(rows, characteristics, flag_field, step_field)
    rows.require(is_defined, step_field, f"a step in {characteristics.name}")
    is_tabulated = rows.get_flags(flag_field, False)
    for field, values in characteristics.columns.items():
        if str(field).startswith(_TABULATED_PREFIXES):
            rows = rows.with_numbers(field, np.where(is_tabulated, values[source], rows.get_objects(field)))
        if field in _COMMON_FIELDS:
            rows.require(~is_tabulated | np.isfinite(rows.get_numbers(field, np.nan)), field, "a value at each step")
    return rows


def apply_splines(rows: Records, network: Network) -> Records:
    """Where `tap_dependent_impedance` is set, evaluate each `vk*_characteristic` at the tap position."""
    is_dependent = rows.get_flags("tap_dependent_impedance", False)
    has_spline = ~is_dependent
    for column in [
        name for name in map(str, rows.columns) if name.startswith("vk") and name.endswith("_characteristic")
    ]:
        field, splines = column.removesuffix("_characteristic"), network["characteristic"]
        selected = np.flatnonzero(is_dependent & ~np.isnan(rows.get_numbers(column, np.nan)))
        users, values = rows.select(selected), rows.get_numbers(field, np.nan)
        spline_row, position = users.find_references(column, "characteristic", splines.id), users.get_numbers("tap_pos")
        values[selected] = _evaluate_splines(splines, "object", spline_row, position)
        rows, has_spline[selected] = rows.with_numbers(field, values), True
    rows.require(has_spline, "tap_dependent_impedance", "false without a vk_percent_characteristic")
    return rows


def apply_capability_curves(rows: Records, network: Network) -> Records:
    """As `runpp` does, replace the reactive limits of generators by those of their curves at the scheduled power."""
    curves = network["q_capability_characteristic"]
    selected = np.flatnonzero(rows.get_flags("reactive_capability_curve", False) & (len(curves) > 0))
    users = rows.select(selected)
    curve_row, p_mw = (
        users.find_references("id_q_capability_characteristic", curves.name, curves.id),
        users.get_numbers("p_mw"),
    )
    for bound in ("min", "max"):
        values = rows.get_numbers(f"{bound}_q_mvar", np.nan)
        limits = _evaluate_splines(curves, f"q_{bound}_characteristic", curve_row, p_mw)
        values[selected] = np.where(np.isnan(limits), values[selected], limits)
        rows = rows.with_numbers(f"{bound}_q_mvar", values)
    return rows


def tabulate_capability_curves(network: Network, first_generator_id: int) -> CapabilityCurves:
    """Return the curves of the table `gen`. `apply_capability_curves` must have validated them."""
    rows, curves, parts = network["gen"], network["q_capability_characteristic"], [create_empty_capability_curves()]
    is_used = network.options.enforce_q_lims and len(curves) > 0
    for row in np.flatnonzero(is_used and rows.get_flags("reactive_capability_curve", False)):
        unit = rows.select(np.array([row]))
        (curve_row,) = unit.find_references("id_q_capability_characteristic", curves.name, curves.id)
        splines = [curves.get_objects(f"q_{bound}_characteristic")[curve_row] for bound in ("min", "max")]
        p_mw = np.unique(np.concatenate([_decode_spline(spline)[2] for spline in splines]))
        if not np.isfinite(p_mw).all():
            raise InvalidInputError(
                f"{curves.name} {curves.id[curve_row]}: a point has p_mw={p_mw[~np.isfinite(p_mw)][0]}; "
                "expected a finite number in each row of q_capability_curve_table"
            )
        points = apply_capability_curves(rows.select(np.full(len(p_mw), row)).with_numbers("p_mw", p_mw), network)
        ids = points.get_numbers("bus").astype(np.int64), np.full(len(p_mw), first_generator_id + row, np.int64)
        limits = points.get_numbers("min_q_mvar", -UNLIMITED_MW), points.get_numbers("max_q_mvar", UNLIMITED_MW)
        parts.append(CapabilityCurves(*ids, p_mw, *limits))
    return concatenate_tables(parts)


def _evaluate_splines(splines: Records, field: str, spline_row: IndexArray, position: FloatArray) -> FloatArray:
    values = np.empty(len(position))
    for row in np.unique(spline_row):
        try:
            values[spline_row == row] = _evaluate_spline(splines.get_objects(field)[row], position[spline_row == row])
        except (KeyError, TypeError, ValueError, NotImplementedError, RecursionError) as error:
            raise InvalidInputError(f"{splines.name} {splines.id[row]} cannot be evaluated: {error!r}") from error
    return values


def _decode_spline(encoded: Any) -> tuple[Any, dict[str, Any], FloatArray, FloatArray]:
    """Return the decoded object, its members, and the coordinates of its points."""
    encoded = json.loads(encoded) if isinstance(encoded, str) else encoded
    members = dict(json.loads(encoded["_object"]) if isinstance(encoded["_object"], str) else encoded["_object"])
    x, y = (
        np.array([unwrap_value(item) for item in unwrap_value(members[key])], float) for key in ("x_vals", "y_vals")
    )
    return encoded, members, x, y


def _evaluate_spline(encoded: Any, position: FloatArray) -> FloatArray:
    from scipy import interpolate  # Its import is slow, and few files need it.

    encoded, members, x, y = _decode_spline(encoded)
    if encoded["_class"] == "Characteristic":
        return np.asarray(np.interp(position, x, y))
    if encoded["_class"] != "SplineCharacteristic":
        raise ValueError(f"_class={encoded['_class']}; expected Characteristic or SplineCharacteristic")
    arguments = {key: members[key] for key in ("kind", "fill_value") if key in members} | members.get("kwargs", {})
    arguments = {key: unwrap_value(value) for key, value in arguments.items()}
    if isinstance(arguments.get("fill_value"), list):
        arguments["fill_value"] = tuple(arguments["fill_value"])
    if members.get("interpolator_kind") == "Pchip":
        return np.asarray(interpolate.PchipInterpolator(x, y, **arguments)(position))
    defaults = {"kind": "quadratic", "bounds_error": False, "fill_value": "extrapolate"}
    return np.asarray(interpolate.interp1d(x, y, **(defaults | arguments))(position))
