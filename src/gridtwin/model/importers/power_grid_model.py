"""Conversion of a power-grid-model JSON input dataset (SI units) to a `Model`."""

import re
from collections import defaultdict
from dataclasses import replace
from typing import Any

import numpy as np

from gridtwin.arrays import BoolArray, ComplexArray, FloatArray, IndexArray
from gridtwin.errors import InvalidInputError
from gridtwin.model.grid import BranchKind, Grid
from gridtwin.model.importers.builder import (
    GridBuilder,
    avoid_zero_impedance,
    complete_complex,
    convert_to_star,
    list_positions,
)
from gridtwin.model.importers.measurements import CurrentPhasors, MeasurementBuilder, Model
from gridtwin.model.importers.records import MAX_FIELD_COUNT, Records, compute_id_stride, create_records
from gridtwin.model.sensors import SensorKind
from gridtwin.model.settings import create_uniform_shunt_steps
from gridtwin.model.tables import find_rows, join_text
from gridtwin.model.validation import format_value, require_unique

DEFAULT_FREQUENCY_HZ = 50.0
"""The default of power-grid-model itself. Its files do not state a frequency."""
_BRANCH_TABLES = ("line", "link", "generic_branch", "transformer")
_SENSOR_TABLES = ("sym_voltage_sensor", "sym_power_sensor", "sym_current_sensor")
_IGNORED_TABLES = ("fault", "transformer_tap_regulator")
_THREE_WINDING = "three_winding_transformer"
_INT8_FIELD = re.compile(r"tap_(pos|nom|min|max|side)|clock(_1[23])?|\w*status\w*|\w*type")
_UNSET_INT8 = -128
"""power-grid-model reads this value of an 8-bit attribute as null."""

# The values of measured_terminal_type.
_BRANCH_TERMINALS, _WINDING_TERMINALS, _SHUNT_TERMINAL, _NODE_TERMINAL = (0, 1), (6, 7, 8), 3, 9
_APPLIANCE_TERMINALS = {"source": 2, "sym_load": 4, "asym_load": 4, "sym_gen": 5, "asym_gen": 5}

_Tables = dict[str, Records]


def parse_power_grid_model(document: dict[str, Any], frequency_hz: float | None = None) -> Model:
    tables = _read_tables(document)
    nodes, three_winding = tables["node"], tables[_THREE_WINDING]
    base_kv = nodes.get_positive_numbers("u_rated") / 1e3
    builder = GridBuilder(
        np.concatenate([nodes.id, three_winding.id]),
        [*nodes.get_names(), *(f"{name} star point" for name in three_winding.get_names())],
        np.concatenate([base_kv, base_kv[three_winding.find_references("node_1", "node", nodes.id)]]),
    )
    builder.buses.is_inner_point[len(nodes) :] = True
    _add_branches(builder, tables, frequency_hz or DEFAULT_FREQUENCY_HZ)
    for name in ("transformer", _THREE_WINDING):
        _add_transformers(builder, tables, name)
    shunt_bus, is_shunt_connected = _locate_appliances(tables, "shunt")
    builder.add_shunts(shunt_bus, is_shunt_connected, _get_shunt_admittances(tables))
    builder.shunt_steps = create_uniform_shunt_steps(
        tables["shunt"].id, shunt_bus, highest=1, initial=is_shunt_connected, step_pu=_get_shunt_admittances(tables)
    )
    notes: list[str] = []
    for name in ("sym_load", "asym_load"):
        fractions = _get_voltage_exponents(tables[name], notes) == np.array([[1], [1], [2], [2]])
        builder.add_loads(*_locate_appliances(tables, name), _get_specified_power(tables[name], notes), fractions)
    for name in ("sym_gen", "asym_gen"):
        power_mva, setpoint_pu = _get_specified_power(tables[name], notes), _get_setpoints(tables, name)
        exponent = _get_voltage_exponents(tables[name], notes)
        builder.add_generators(*_locate_appliances(tables, name), power_mva, setpoint_pu, voltage_exponent=exponent)
    sources = tables["source"]
    notes += sources.describe_missing_values(["u_ref"])
    source_angle = np.rad2deg(sources.get_numbers("u_ref_angle", 0))
    builder.add_sources(*_locate_appliances(tables, "source"), sources.get_positive_numbers("u_ref", 1), source_angle)
    grid = builder.build_grid()

    measurements = MeasurementBuilder(grid.buses.id)
    _add_voltage_sensors(measurements, tables)
    _add_power_sensors(measurements, grid, tables)
    model = measurements.build_model(grid, _add_current_sensors(measurements, grid, tables))
    model = replace(model, grid_notes=tuple(notes))
    return replace(model, is_frequency_assumed=frequency_hz is None and bool(tables["line"].get_numbers("c1").any()))


def _read_tables(document: dict[str, Any]) -> _Tables:
    if document.get("type", "input") != "input" or document.get("is_batch"):
        raise InvalidInputError(f"type={format_value(document.get('type'))}; expected a single dataset of type 'input'")
    if document.get("version", "1.0") != "1.0":
        raise InvalidInputError(f"version={format_value(document['version'])}; expected '1.0'")
    data, attributes = document.get("data", document), document.get("attributes") or {}
    if not isinstance(data, dict) or not isinstance(attributes, dict):
        raise InvalidInputError("data or attributes is not an object; expected one key for each component type")
    supported = (
        "node",
        "shunt",
        "voltage_regulator",
        _THREE_WINDING,
        *_BRANCH_TABLES,
        *_APPLIANCE_TERMINALS,
        *_SENSOR_TABLES,
    )
    tables = {name: create_records(name, [], {}) for name in supported}
    for name, rows in data.items():
        if name in _IGNORED_TABLES or rows == []:
            continue
        if not isinstance(rows, list):
            raise InvalidInputError(f"component {format_value(name)} is not a list of elements")
        records = _read_table(name, rows, attributes.get(name))
        if name not in supported:
            raise InvalidInputError(
                f"{name[:80]} {records.id[0]} cannot be modelled; expected only {', '.join(supported)}"
            )
        tables[name] = records
    require_unique("component", np.concatenate([records.id for records in tables.values()]))
    return tables


def _read_table(name: str, rows: list[Any], attributes: Any) -> Records:
    """Read rows that are objects or, in the compact form, lists of the values of `attributes`."""
    is_compact = isinstance(attributes, list) and all(isinstance(field, str) for field in attributes)
    columns: dict[str, list[Any]] = defaultdict(lambda: [None] * len(rows))
    for index, row in enumerate(rows):
        if is_compact and isinstance(row, list) and len(row) == len(attributes):
            row = dict(zip(attributes, row, strict=True))
        if not isinstance(row, dict) or len(columns) > MAX_FIELD_COUNT:
            raise InvalidInputError(
                f"{name[:80]} row {index + 1} is {format_value(row)}; expected an object or a list that matches "
                f"attributes, and at most {MAX_FIELD_COUNT} attributes for each component type"
            )
        for field in list(row)[: MAX_FIELD_COUNT + 1]:
            is_unset = row[field] == _UNSET_INT8 and _INT8_FIELD.fullmatch(field)
            columns[field][index] = None if is_unset else row[field]
    return create_records(name[:80], columns["id"], columns)


def _locate_appliances(tables: _Tables, name: str) -> tuple[IndexArray, BoolArray]:
    return tables[name].find_references("node", "node", tables["node"].id), tables[name].get_flags("status")


def _get_setpoints(tables: _Tables, name: str) -> FloatArray:
    """Return the voltage of each generator's active regulator, or NaN."""
    regulators = tables["voltage_regulator"].select(tables["voltage_regulator"].get_flags("status"))
    row, is_found = find_rows(tables[name].id.astype(np.float64), regulators.get_numbers("regulated_object"))
    setpoint_pu = np.full(len(tables[name]), np.nan)
    setpoint_pu[row[is_found]] = regulators.get_positive_numbers("u_ref", np.nan)[is_found]
    return setpoint_pu


def _get_shunt_admittances(tables: _Tables) -> ComplexArray:
    shunts = tables["shunt"]
    base_kv = tables["node"].get_numbers("u_rated")[_locate_appliances(tables, "shunt")[0]] / 1e3
    return np.asarray(shunts.get_complex_numbers("g1", "b1") * base_kv**2)


def _get_voltage_exponents(records: Records, notes: list[str]) -> FloatArray:
    """Convert LoadGenType, which is 1 for const_impedance and 2 for const_current, to `Generators.voltage_exponent`."""
    notes += records.describe_missing_values(["type"])
    load_type = records.get_numbers("type", 0)
    records.require(np.isin(load_type, (0, 1, 2)), "type", "0, 1 or 2")
    return np.select([load_type == 1, load_type == 2], [2.0, 1.0], np.nan)


def _get_specified_power(records: Records, notes: list[str]) -> ComplexArray:
    """Return the scheduled power in MVA, summed over the phases of an asymmetric appliance."""
    parts = []
    for field in ("p_specified", "q_specified"):
        phases = [value if isinstance(value, list) else [value] for value in records.get_objects(field)]
        owner = np.repeat(np.arange(len(records)), np.array([len(values) for values in phases], np.int64))
        flat = np.fromiter((value for values in phases for value in values), object, len(owner))
        phase_rows = Records(records.name, records.id[owner], {field: flat})
        notes += phase_rows.describe_missing_values([field])
        parts.append(np.bincount(owner, phase_rows.get_numbers(field, 0), len(records)))
    return np.asarray((parts[0] + 1j * parts[1]) / 1e6)


def _locate_ends(tables: _Tables, rows: Records) -> tuple[list[IndexArray], list[BoolArray]]:
    ends = [rows.find_references(field, "node", tables["node"].id) for field in ("from_node", "to_node")]
    return ends, [rows.get_flags("from_status"), rows.get_flags("to_status")]


def _add_branches(builder: GridBuilder, tables: _Tables, frequency_hz: float) -> None:
    for name in ("line", "link", "generic_branch"):
        rows = tables[name]
        ends, is_closed = _locate_ends(tables, rows)
        from_kv, to_kv = (builder.buses.base_kv[bus] for bus in ends)
        identity = (rows.id, rows.get_names(), ends, is_closed)
        if name == "link":
            builder.add_branches(BranchKind.COUPLER, *identity)
        else:
            impedance = rows.get_complex_numbers("r1", "x1") / to_kv**2
            if name == "line":
                rows.require(from_kv == to_kv, "to_node", "a node with the rated voltage of from_node")
                shunt = 2 * np.pi * frequency_hz * rows.get_numbers("c1") * (rows.get_numbers("tan1", 0) + 1j)
                rating = 3**0.5 * to_kv * rows.get_numbers("i_n", np.nan) / 1e3
            else:
                shunt = rows.get_complex_numbers("g1", "b1", 0)
                rating = rows.get_numbers("sn", np.nan) / 1e6
            ratio, shift_deg = rows.get_positive_numbers("k", 1), np.rad2deg(rows.get_numbers("theta", 0))
            builder.add_branches(
                np.where((from_kv == to_kv) & (ratio == 1) & (shift_deg == 0), BranchKind.LINE, BranchKind.TRANSFORMER),
                *identity,
                impedance=impedance,
                shunts=(shunt * to_kv**2 / 2, shunt * to_kv**2 / 2),
                ratio=ratio,
                shift_deg=shift_deg,
                rating_mva=rating,
                rating_voltage_pu=(1, 1) if name == "line" else (np.nan, np.nan),
            )


def _add_transformers(builder: GridBuilder, tables: _Tables, name: str) -> None:
    def add_branches(index: IndexArray, position: FloatArray) -> None:
        rows = tables[name].select(index).with_numbers("tap_pos", position)
        if name == _THREE_WINDING:
            _add_three_windings(builder, tables, rows, index + np.int32(len(tables["node"])))
        else:
            _add_two_windings(builder, tables, rows)

    initial, first, _, last = _get_tap_positions(tables[name])
    builder.add_transformers(add_branches, initial, *list_positions(first, last, initial))


def _add_two_windings(builder: GridBuilder, tables: _Tables, rows: Records) -> None:
    ends, is_closed = _locate_ends(tables, rows)
    from_kv, to_kv = (builder.buses.base_kv[bus] for bus in ends)
    winding_kv = _get_winding_voltages(rows, ("u1", "u2"))
    rating = rows.get_positive_numbers("sn") / 1e6
    impedance = complete_complex(_get_tap_dependent(rows, "uk"), _get_tap_dependent(rows, "pk") / 1e6 / rating)
    scale = (winding_kv[1] / to_kv) ** 2
    shunt = _get_magnetizing_admittance(rows, rating) / scale / 2
    builder.add_branches(
        BranchKind.TRANSFORMER,
        rows.id,
        rows.get_names(),
        ends,
        is_closed,
        impedance=impedance / rating * scale,
        shunts=(shunt, shunt),
        ratio=winding_kv[0] / winding_kv[1] * to_kv / from_kv,
        shift_deg=_get_clock_shift(rows, "clock"),
        rating_mva=rating,
    )


def _add_three_windings(builder: GridBuilder, tables: _Tables, rows: Records, star: IndexArray) -> None:
    """Add one branch from each winding's node to the star point, whose base voltage is that of node 1.

    The star point is referred to winding 1 at its nominal tap, so that a tap changes only its own winding's branch.
    """
    nodes, nominal_kv = tables["node"], rows.get_positive_numbers("u1") / 1e3
    star_kv = builder.buses.base_kv[star]
    winding_kv = _get_winding_voltages(rows, ("u1", "u2", "u3"))
    rating = [rows.get_positive_numbers(f"sn_{winding}") / 1e6 for winding in (1, 2, 3)]
    pair_rating = {f"{a + 1}{b + 1}": np.minimum(rating[a], rating[b]) for a, b in ((0, 1), (0, 2), (1, 2))}
    magnitude = convert_to_star([_get_tap_dependent(rows, f"uk_{pair}") / mva for pair, mva in pair_rating.items()])
    resistance = convert_to_star(
        [_get_tap_dependent(rows, f"pk_{pair}") / 1e6 / mva**2 for pair, mva in pair_rating.items()]
    )
    scale = (nominal_kv / star_kv) ** 2
    for winding in range(3):
        bus = rows.find_references(f"node_{winding + 1}", "node", nodes.id)
        shunt = _get_magnetizing_admittance(rows, rating[0]) / scale / 2 * (winding == 0)
        builder.add_branches(
            BranchKind.TRANSFORMER,
            rows.id + winding * compute_id_stride(*tables.values()),
            [f"{name} winding {winding + 1}" for name in rows.get_names()],
            [bus, star],
            [rows.get_flags(f"status_{winding + 1}"), np.ones(len(rows), np.bool_)],
            impedance=avoid_zero_impedance(complete_complex(magnitude[winding], resistance[winding]), magnitude)
            * scale,
            shunts=(shunt, shunt),
            ratio=winding_kv[winding] / nominal_kv * star_kv / builder.buses.base_kv[bus],
            shift_deg=-_get_clock_shift(rows, f"clock_1{winding + 1}") if winding else 0,
            rating_mva=rating[winding],
        )


def _get_clock_shift(rows: Records, field: str) -> FloatArray:
    return np.asarray((rows.get_numbers(field) * 30 + 150) % 360 - 150)


def _get_magnetizing_admittance(rows: Records, rating_mva: FloatArray) -> ComplexArray:
    return complete_complex(-rows.get_numbers("i0") * rating_mva, rows.get_numbers("p0") / 1e6)


def _get_tap_positions(rows: Records) -> tuple[FloatArray, FloatArray, FloatArray, FloatArray]:
    """Return tap_pos, limited to its range, then tap_min, tap_nom and tap_max."""
    nominal = rows.get_numbers("tap_nom", 0)
    first, last = rows.get_numbers("tap_min", nominal), rows.get_numbers("tap_max", nominal)
    position = np.clip(rows.get_numbers("tap_pos", nominal), np.minimum(first, last), np.maximum(first, last))
    return position, first, nominal, last


def _get_winding_voltages(rows: Records, fields: tuple[str, ...]) -> list[FloatArray]:
    position, first, nominal, last = _get_tap_positions(rows)
    has_step = np.isfinite(rows.get_numbers("tap_size", np.nan)) | (position == nominal)
    rows.require(has_step, "tap_size", "a finite number, because the tap range has positions other than tap_nom")
    step_v = np.where(last > first, 1, -1) * (position - nominal) * rows.get_numbers("tap_size", 0)
    side = rows.get_numbers("tap_side", -1)
    rows.require(np.isin(side, range(len(fields))) | (step_v == 0), "tap_side", f"0 to {len(fields) - 1}")
    return [(rows.get_positive_numbers(field) + step_v * (side == index)) / 1e3 for index, field in enumerate(fields)]


def _get_tap_dependent(rows: Records, field: str) -> FloatArray:
    """Interpolate `field` linearly between its values at the nominal tap and at the end of the tap range."""
    position, first, nominal, last = _get_tap_positions(rows)
    value = rows.get_numbers(field)
    is_towards_last = (position - nominal) * (last - nominal) > 0
    span = np.where(is_towards_last, last, first) - nominal
    limit = np.where(is_towards_last, rows.get_numbers(f"{field}_max", value), rows.get_numbers(f"{field}_min", value))
    return np.asarray(value + (limit - value) * (position - nominal) / np.where(span == 0, np.inf, span))


def _add_voltage_sensors(measurements: MeasurementBuilder, tables: _Tables) -> None:
    rows, nodes = tables["sym_voltage_sensor"], tables["node"]
    bus = rows.find_references("measured_object", "node", nodes.id)
    rated_v = nodes.get_numbers("u_rated")[bus]
    sigma = _get_sigmas(rows, "u_sigma") / rated_v
    voltage = rows.get_numbers("u_measured", np.nan) / rated_v
    measurements.add_measurements(join_text(rows.id, b"-v"), SensorKind.VOLTAGE_PU, bus, voltage, sigma)
    angle = np.rad2deg(rows.get_numbers("u_angle_measured", np.nan))
    has_angle = ~np.isnan(angle)
    measurements.add_measurements(
        join_text(rows.id[has_angle], b"-a"),
        SensorKind.ANGLE_DEG,
        bus[has_angle],
        angle[has_angle],
        np.rad2deg(sigma[has_angle]),
    )


def _get_sigmas(rows: Records, field: str) -> FloatArray:
    sigma = rows.get_numbers(field, np.nan)
    rows.require(sigma > 0, field, "a positive number")
    return sigma


def _get_power_sigmas(rows: Records) -> dict[str, FloatArray]:
    """Return the sigmas of "p" and "q". As in power-grid-model, one infinite sigma disables the whole sensor."""
    has_components = ~np.isnan(rows.get_numbers("p_sigma", np.nan))
    sigmas = np.empty((2, len(rows)))
    sigmas[:, has_components] = [_get_sigmas(rows.select(has_components), f"{part}_sigma") for part in "pq"]
    # power_sigma describes the complex power, whose variance P and Q share equally.
    sigmas[:, ~has_components] = _get_sigmas(rows.select(~has_components), "power_sigma") / 2**0.5
    sigmas[:, np.isinf(sigmas).any(axis=0)] = np.inf
    return dict(zip("pq", sigmas, strict=True))


def _locate_branch_ends(rows: Records, grid: Grid, tables: _Tables) -> tuple[IndexArray, IndexArray]:
    """Return the branch index and the side of sensors on branches and on windings."""
    terminal = rows.get_numbers("measured_terminal_type")
    is_winding = np.isin(terminal, _WINDING_TERMINALS)
    rows.require(
        is_winding | np.isin(terminal, _BRANCH_TERMINALS),
        "measured_terminal_type",
        "a terminal type that the sensor supports",
    )
    rows.select(is_winding).find_references("measured_object", _THREE_WINDING, tables[_THREE_WINDING].id)
    rows.select(~is_winding).find_references(
        "measured_object", "branch", np.concatenate([tables[name].id for name in _BRANCH_TABLES])
    )
    offset = (terminal - _WINDING_TERMINALS[0]) * is_winding * compute_id_stride(*tables.values())
    branch, _ = find_rows(grid.branches.id, (rows.get_numbers("measured_object") + offset).astype(np.int64))
    return branch, (terminal * ~is_winding).astype(np.int32)


def _add_power_sensors(measurements: MeasurementBuilder, grid: Grid, tables: _Tables) -> None:
    rows = tables["sym_power_sensor"]
    terminal, measured_object = rows.get_numbers("measured_terminal_type"), rows.get_numbers("measured_object")
    is_node, is_shunt = terminal == _NODE_TERMINAL, terminal == _SHUNT_TERMINAL
    is_appliance = np.isin(terminal, list(_APPLIANCE_TERMINALS.values()))
    is_branch = ~(is_node | is_shunt | is_appliance)
    branch, side = _locate_branch_ends(rows.select(is_branch), grid, tables)
    node = rows.select(is_node).find_references("measured_object", "node", tables["node"].id)
    shunt = rows.select(is_shunt).find_references("measured_object", "shunt", tables["shunt"].id)
    shunt_bus, is_shunt_connected = _locate_appliances(tables, "shunt")
    shunt_power = (np.conj(_get_shunt_admittances(tables)) * is_shunt_connected)[shunt]
    is_on_table = {
        name: (terminal == code) & np.isin(measured_object, tables[name].id)
        for name, code in _APPLIANCE_TERMINALS.items()
    }
    rows.require(
        ~is_appliance | np.any(list(is_on_table.values()), axis=0),
        "measured_object",
        "an appliance of the terminal's type",
    )
    for name in _APPLIANCE_TERMINALS:
        measurements.add_appliances(*_locate_appliances(tables, name))

    sigmas = _get_power_sigmas(rows)
    for part, injection_kind, flow_kind, nominal in (
        ("p", SensorKind.P_INJECTION_MW, SensorKind.P_FLOW_MW, shunt_power.real),
        ("q", SensorKind.Q_INJECTION_MVAR, SensorKind.Q_FLOW_MVAR, shunt_power.imag),
    ):
        sensor_id, value = join_text(rows.id, b"-", part.encode()), rows.get_numbers(f"{part}_measured", np.nan) / 1e6
        sigma = sigmas[part] / 1e6
        measurements.add_measurements(sensor_id[is_branch], flow_kind, branch, value[is_branch], sigma[is_branch], side)
        measurements.add_measurements(sensor_id[is_node], injection_kind, node, value[is_node], sigma[is_node])
        for name, is_selected in is_on_table.items():
            appliance, _ = find_rows(tables[name].id, measured_object[is_selected])
            injection = value[is_selected] * (-1 if name.endswith("load") else 1)
            measurements.add_appliance_measurements(
                injection_kind, *_locate_appliances(tables, name), appliance, injection, sigma[is_selected]
            )
        # A shunt's power is its nominal power times V^2, so it measures the voltage if it exceeds the noise.
        is_useful = (np.abs(nominal) > 3 * sigma[is_shunt]) & (value[is_shunt] * nominal > 0)
        selected = np.flatnonzero(is_shunt)[is_useful]
        voltage = np.sqrt(value[selected] / nominal[is_useful])
        voltage_sigma = sigma[selected] / np.abs(2 * nominal[is_useful] * voltage)
        measurements.add_measurements(
            sensor_id[selected], SensorKind.VOLTAGE_PU, shunt_bus[shunt[is_useful]], voltage, voltage_sigma
        )


def _add_current_sensors(measurements: MeasurementBuilder, grid: Grid, tables: _Tables) -> list[CurrentPhasors]:
    rows = tables["sym_current_sensor"]
    rows = rows.select(np.isfinite(_get_sigmas(rows, "i_sigma") + _get_sigmas(rows, "i_angle_sigma")))
    if len(rows) == 0:
        return []
    branch, side = _locate_branch_ends(rows, grid, tables)
    bus = np.where(side == 0, grid.branches.from_bus_index[branch], grid.branches.to_bus_index[branch])
    mva_per_ampere = 3**0.5 * grid.buses.base_kv[bus] / 1e3
    is_global = rows.get_flags("angle_measurement_type")
    has_reference = not np.isnan(tables["sym_voltage_sensor"].get_numbers("u_angle_measured", np.nan)).all()
    rows.require(
        ~is_global | has_reference, "angle_measurement_type", "0 (local) in a model without a voltage angle sensor"
    )
    # A local angle is that of the power; a global angle is that of the current.
    angle = rows.get_numbers("i_angle_measured", np.nan) * np.where(is_global, -1, 1)
    magnitude = rows.get_numbers("i_measured", np.nan) * mva_per_ampere
    power = magnitude * np.exp(1j * angle)
    radial = _get_sigmas(rows, "i_sigma") * mva_per_ampere
    tangential = _get_sigmas(rows, "i_angle_sigma") * np.hypot(np.nan_to_num(magnitude), radial)
    cosine, sine = np.cos(np.nan_to_num(angle)), np.sin(np.nan_to_num(angle))
    p_id, q_id = join_text(rows.id, b"-p"), join_text(rows.id, b"-q")
    measurements.add_measurements(
        p_id, SensorKind.P_FLOW_MW, branch, power.real, np.hypot(radial * cosine, tangential * sine), side
    )
    measurements.add_measurements(
        q_id, SensorKind.Q_FLOW_MVAR, branch, power.imag, np.hypot(radial * sine, tangential * cosine), side
    )
    return [CurrentPhasors(p_id, q_id, grid.buses.id[bus], power, is_global)]
