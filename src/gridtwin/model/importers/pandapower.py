"""Conversion of a pandapower JSON network (format 2.0 or later) to a `Model`.

The file is read as data. pandapower's own loader imports the modules that the file names, so it is never used.
"""

import json
from dataclasses import replace
from typing import Any

import numpy as np

from gridtwin.arrays import BoolArray, ComplexArray, FloatArray, IndexArray
from gridtwin.errors import InvalidInputError
from gridtwin.model.grid import UNLIMITED_MW, BranchKind, Grid, ShuntSteps
from gridtwin.model.importers.builder import GridBuilder, list_positions
from gridtwin.model.importers.measurements import MeasurementBuilder, Model, describe_skipped
from gridtwin.model.importers.pandapower_characteristics import (
    apply_capability_curves,
    find_characteristic_rows,
    merge_characteristics,
    tabulate_capability_curves,
)
from gridtwin.model.importers.pandapower_missing_values import (
    describe_incomplete_branches,
    describe_missing_schedules,
    refuse_missing_parameters,
)
from gridtwin.model.importers.pandapower_network import SIDES, SWITCH_TYPES, WINDINGS, Network, unwrap_value
from gridtwin.model.importers.pandapower_switches import add_switch_kinds
from gridtwin.model.importers.pandapower_transformers import Terminals, add_transformers
from gridtwin.model.importers.pandapower_voltage_response import VSC_TABLES, add_compensators, get_load_fractions
from gridtwin.model.importers.records import Records, create_records
from gridtwin.model.sensors import SensorKind
from gridtwin.model.tables import find_rows, join_text, select_rows

_DEFAULT_TEMPERATURE_COEFFICIENT = 4e-3
"""Per kelvin above 20 degrees Celsius, for a line table without the column alpha."""
_LOAD_TABLES = ("load", "storage", "motor", "asymmetric_load", "ward", "xward")
_CONVERTER_TABLES = ("svc", "ssc", *VSC_TABLES)
_GENERATOR_TABLES = ("sgen", "asymmetric_sgen", "gen", "ext_grid")
_BUS_KINDS = {
    "v": SensorKind.VOLTAGE_PU,
    "va": SensorKind.ANGLE_DEG,
    "p": SensorKind.P_INJECTION_MW,
    "q": SensorKind.Q_INJECTION_MVAR,
}
_BRANCH_KINDS = {"p": SensorKind.P_FLOW_MW, "q": SensorKind.Q_FLOW_MVAR, "i": SensorKind.CURRENT_KA}


def parse_pandapower(document: dict[str, Any], frequency_hz: float | None = None) -> Model:
    network = Network(document)
    buses, three_winding = network["bus"], network["trafo3w"]
    is_absent = ~network["tcsc"].get_flags("in_service", True)
    network["tcsc"].require(is_absent, "in_service", "false; a TCSC cannot be modelled")
    bus_row = np.concatenate([np.arange(len(buses)), network.locate_buses("trafo3w", "hv_bus")[0]])
    builder = GridBuilder(
        np.concatenate([buses.id, network.get_branch_ids("trafo3w")]),
        [*buses.get_names(), *(f"{name} star point" for name in three_winding.get_names())],
        _get_base_voltages(buses)[bus_row],
    )
    builder.buses.is_inner_point[len(buses) :] = True
    builder.buses.min_voltage_pu[:] = buses.get_numbers("min_vm_pu", 0.9)[bus_row]
    builder.buses.max_voltage_pu[:] = buses.get_numbers("max_vm_pu", 1.1)[bus_row]
    _add_lines(builder, network, _get_frequency(network, frequency_hz))
    _add_transformers(builder, network)
    _add_impedances_and_switches(builder, network)
    notes: list[str] = []
    _add_appliances(builder, network, notes)
    for bus, is_in_service in map(network.locate_buses, ("ward", "xward")):
        builder.buses.is_boundary[bus[is_in_service]] = True
    refuse_missing_parameters(network)
    network.refuse_unread_elements()
    position = _get_positions(buses)
    grid = builder.build_grid(None if position is None else position[bus_row])
    first_id = len(network["sgen"]) + len(network["asymmetric_sgen"]) + 1
    grid = replace(grid, capability_curves=tabulate_capability_curves(network, first_id))
    grid = add_switch_kinds(grid, network)
    return replace(
        _convert_measurements(grid, network),
        grid_notes=(*notes, *describe_missing_schedules(network)),
        switch_ids=tuple(network.get_branch_ids("switch").tolist()),
        incomplete_branches=describe_incomplete_branches(network),
    )


def _get_base_voltages(buses: Records) -> FloatArray:
    """A bus that is out of service needs none, and gets 0."""
    base_kv = buses.get_finite_numbers("vn_kv")
    buses.require((base_kv > 0) | ~buses.get_flags("in_service", True), "vn_kv", "a positive number")
    return np.where(base_kv > 0, base_kv, 0.0)


def _get_frequency(network: Network, given_hz: float | None) -> float:
    stated = create_records("network", [0], {"f_hz": [unwrap_value(network.members.get("f_hz"))]})
    frequency_hz = float(stated.get_positive_numbers("f_hz", given_hz or np.nan)[0])
    if given_hz not in (None, frequency_hz):
        raise InvalidInputError(f"f_hz={frequency_hz:g} contradicts --frequency-hz {given_hz:g}")
    if np.isnan(frequency_hz) and network["line"].get_numbers("c_nf_per_km").any():
        raise InvalidInputError("f_hz is missing and lines have capacitance; pass --frequency-hz")
    return float(np.nan_to_num(frequency_hz))


def _get_positions(buses: Records) -> FloatArray | None:
    """Return positions in km from GeoJSON points in degrees or metres, or None unless every bus has one."""
    try:
        points = np.array([json.loads(point)["coordinates"][:2] for point in buses.get_objects("geo")], np.float64)
    except (KeyError, TypeError, ValueError, OverflowError, RecursionError):
        return None
    if points.shape != (len(buses), 2) or not (np.abs(points) < 1e9).all() or np.ptp(points, axis=0).max() == 0:
        return None
    is_geographic = (np.abs(points) <= (180, 90)).all()
    scale = 111.2 * np.array([np.cos(np.deg2rad(points[:, 1].mean())), 1]) if is_geographic else 1e-3
    return np.asarray(((points - points.min(axis=0)) * scale).round(4))


def _add_lines(builder: GridBuilder, network: Network, frequency_hz: float) -> None:
    rows, (ends, is_closed) = network["line"], network.locate_ends("line")
    base_kv, length_km = builder.buses.base_kv[ends[0]], rows.get_numbers("length_km")
    parallel = rows.get_positive_numbers("parallel", 1)
    rows.require(length_km >= 0, "length_km", "a non-negative number")
    ohm_per_km = rows.get_complex_numbers("r_ohm_per_km", "x_ohm_per_km")
    if network.options.consider_line_temperature:
        alpha = rows.get_numbers("alpha", 0 if "alpha" in rows.columns else _DEFAULT_TEMPERATURE_COEFFICIENT)
        ohm_per_km.real[:] *= 1 + alpha * (rows.get_numbers("temperature_degree_celsius") - 20)
    siemens_per_km = (
        rows.get_numbers("g_us_per_km", 0) / 1e6 + 2j * np.pi * frequency_hz * rows.get_numbers("c_nf_per_km") / 1e9
    )
    shunt = siemens_per_km * length_km * parallel * base_kv**2 / 2
    builder.add_branches(
        BranchKind.LINE,
        rows.id,
        rows.get_names(),
        ends,
        is_closed,
        impedance=ohm_per_km * length_km / parallel / base_kv**2,
        shunts=(shunt, shunt),
        rating_mva=3**0.5 * base_kv * rows.get_numbers("max_i_ka", np.nan) * parallel * rows.get_numbers("df", 1),
        rating_voltage_pu=(1, 1),
    )


def _add_transformers(builder: GridBuilder, network: Network) -> None:
    rows = network["trafo"]
    terminals = Terminals(network.get_branch_ids("trafo"), rows.get_names(), *network.locate_ends("trafo"))
    add_transformers(builder, network, "trafo", [terminals])
    rows = network["trafo3w"]
    star = np.arange(len(rows), dtype=np.int32) + len(network["bus"])
    is_bus_used = network["bus"].get_flags("in_service", True)
    windings = [
        Terminals(
            network.get_branch_ids("trafo3w", index),
            [f"{name} {WINDINGS[index]}" for name in rows.get_names()],
            [star, bus] if index else [bus, star],
            [is_bus_used[bus], is_closed] if index else [is_closed, is_bus_used[bus]],
        )
        for index, (bus, is_closed) in enumerate(zip(*network.locate_ends("trafo3w"), strict=True))
    ]
    add_transformers(builder, network, "trafo3w", windings)


def _add_impedances_and_switches(builder: GridBuilder, network: Network) -> None:
    rows, (ends, is_closed) = network["impedance"], network.locate_ends("impedance")
    for forward, reverse in (("rft_pu", "rtf_pu"), ("xft_pu", "xtf_pu")):
        is_symmetric = np.isclose(rows.get_numbers(forward), rows.get_numbers(reverse), rtol=1e-9, atol=0)
        rows.require(is_symmetric, reverse, f"the value of {forward}; an asymmetric impedance cannot be modelled")
    base_mva = rows.get_positive_numbers("sn_mva")
    shunts = [rows.get_complex_numbers(f"g{end}_pu", f"b{end}_pu", 0) * base_mva for end in "ft"]
    is_line = builder.buses.base_kv[ends[0]] == builder.buses.base_kv[ends[1]]
    builder.add_branches(
        np.where(is_line, BranchKind.LINE, BranchKind.TRANSFORMER),
        network.get_branch_ids("impedance"),
        rows.get_names(),
        ends,
        is_closed,
        impedance=rows.get_complex_numbers("rft_pu", "xft_pu") / base_mva,
        shunts=(shunts[0], shunts[1]),
    )
    switches, buses = network["switch"], network["bus"]
    element_type = switches.get_texts("et")
    switches.require(np.isin(element_type, ("b", *SWITCH_TYPES.values())), "et", "b, l, t or t3")
    rows = switches.select(element_type == "b")
    ends = [rows.find_references(field, "bus", buses.id) for field in ("bus", "element")]
    base_kv = builder.buses.base_kv[ends[0]]
    builder.add_branches(
        BranchKind.LINE,
        network.get_branch_ids("switch")[element_type == "b"],
        rows.get_names(),
        ends,
        [rows.get_flags("closed") & buses.get_flags("in_service", True)[bus] for bus in ends],
        impedance=rows.get_numbers("z_ohm", 0)
        * np.exp(1j * np.arctan2(1, network.options.switch_rx_ratio))
        / base_kv**2,
        rating_mva=3**0.5 * base_kv * rows.get_numbers("in_ka", np.nan),
        rating_voltage_pu=(1, 1),
    )


def _get_scheduled_power(rows: Records) -> Any:
    """Return the scheduled power in MVA, in the element's own reference direction."""
    if rows.name == "motor":
        p_mw = rows.get_numbers("pn_mech_mw", 0) * rows.get_numbers("loading_percent", 100)
        p_mw /= rows.get_positive_numbers("efficiency_percent", 100)
        power = p_mw * (1 + 1j * np.tan(np.arccos(np.minimum(rows.get_positive_numbers("cos_phi", 1), 1))))
    else:
        parts = ["s"] if "ward" in rows.name else ["_a", "_b", "_c"] if "asym" in rows.name else [""]
        power = np.sum([rows.get_complex_numbers(f"p{part}_mw", f"q{part}_mvar", 0) for part in parts], axis=0)
    return power * rows.get_numbers("scaling", 1)


def _get_reactive_limits(network: Network, rows: Records, stem: str) -> tuple[FloatArray | float, FloatArray | float]:
    if not network.options.enforce_q_lims:
        return -UNLIMITED_MW, UNLIMITED_MW
    rows = apply_capability_curves(rows, network)
    return rows.get_numbers(f"min_{stem}_mvar", -UNLIMITED_MW), rows.get_numbers(f"max_{stem}_mvar", UNLIMITED_MW)


def _get_capacities(rows: Records) -> FloatArray:
    rated_mva = rows.get_numbers("sn_mva", np.nan)
    return rows.get_numbers("max_p_mw", np.where(rated_mva > 0, rated_mva, np.nan))


def _add_appliances(builder: GridBuilder, network: Network, notes: list[str]) -> None:
    for name in ("svc", "ssc"):
        bus, is_in_service = network.locate_buses(name)
        builder.buses.is_zero_injection[bus[is_in_service]] = False
    for name in (*_LOAD_TABLES, *VSC_TABLES):
        fractions = get_load_fractions(network, notes) if name == "load" else 0
        builder.add_loads(*network.locate_buses(name), _get_scheduled_power(network[name]), fractions)
    # The constant-impedance part of a ward is a shunt; that of an extended ward is part of its injection.
    power_mva = network["xward"].get_complex_numbers("pz_mw", "qz_mvar", 0)
    bus, is_in_service = network.locate_buses("xward")
    builder.add_loads(bus, is_in_service & (power_mva != 0), power_mva, np.array([[0], [0], [1], [1]]))
    add_compensators(builder, network, notes)
    for name in ("sgen", "asymmetric_sgen"):
        power_mva, rating_mw = _get_scheduled_power(network[name]), _get_capacities(network[name])
        rating_mw = np.where(rating_mw > power_mva.real, np.minimum(rating_mw, UNLIMITED_MW), np.nan)
        builder.add_generators(*network.locate_buses(name), power_mva, rating_mw=rating_mw)
    rows, (bus, is_in_service) = network["gen"], network.locate_buses("gen")
    setpoint, is_slack = rows.get_positive_numbers("vm_pu", 1), rows.get_flags("slack", False)
    max_p_mw = _get_capacities(rows)
    max_p_mw[np.isnan(max_p_mw) & is_slack] = UNLIMITED_MW
    q_limits, min_p_mw = _get_reactive_limits(network, rows, "q"), rows.get_numbers("min_p_mw", np.nan)
    builder.add_generators(bus, is_in_service, _get_scheduled_power(rows), setpoint, max_p_mw, q_limits, min_p_mw)
    builder.buses.is_slack[bus[is_in_service & is_slack]] = True
    rows = network["ext_grid"]
    builder.add_sources(
        *network.locate_buses("ext_grid"), rows.get_positive_numbers("vm_pu", 1), rows.get_numbers("va_degree", 0)
    )
    rows = network["dcline"]
    sent_mw = rows.get_numbers("p_mw", 0)
    loss_mw = np.abs(sent_mw) * rows.get_numbers("loss_percent", 0) / 100 + rows.get_numbers("loss_mw", 0)
    for side, p_mw in (("from", -sent_mw - loss_mw * (sent_mw < 0)), ("to", sent_mw - loss_mw * (sent_mw >= 0))):
        setpoint, q_limits = (
            rows.get_positive_numbers(f"vm_{side}_pu", 1),
            _get_reactive_limits(network, rows, f"q_{side}"),
        )
        bus, is_in_service = network.locate_buses("dcline", f"{side}_bus")
        builder.add_generators(bus, is_in_service, p_mw, setpoint, 0, q_limits, dc_line_number=np.arange(len(bus)) + 1)

    rows = network["ward"]
    builder.add_shunts(*network.locate_buses("ward"), rows.get_complex_numbers("pz_mw", "qz_mvar", 0).conj())
    _add_shunts(builder, network)


def _add_shunts(builder: GridBuilder, network: Network) -> None:
    table, characteristics = network["shunt"], network["shunt_characteristic_table"]
    bus, is_in_service = network.locate_buses("shunt")

    def compute_admittances(rows: Records, base_kv: FloatArray) -> ComplexArray:
        rows = merge_characteristics(rows, characteristics, "step_dependency_table", "step")
        scale = (base_kv / rows.get_positive_numbers("vn_kv", base_kv)) ** 2
        scale *= np.where(rows.get_flags("step_dependency_table", False), 1, rows.get_numbers("step", 1))
        return np.asarray(rows.get_complex_numbers("p_mw", "q_mvar", 0).conj() * scale)

    builder.add_shunts(bus, is_in_service, compute_admittances(table, builder.buses.base_kv[bus]))
    # A shunt that is out of service is at step 0.
    initial = table.get_numbers("step", 1) * is_in_service
    owner, step = list_positions(np.zeros(len(table)), table.get_numbers("max_step", 1), initial)
    rows = table.select(owner).with_numbers("step", step)
    is_defined = find_characteristic_rows(rows, characteristics, "step_dependency_table", "step")[1]
    is_defined &= (step != 0) | is_in_service[owner]
    admittance = np.zeros(len(owner), np.complex128)
    admittance[is_defined] = compute_admittances(rows.select(is_defined), builder.buses.base_kv[bus[owner[is_defined]]])
    steps = ShuntSteps(rows.id, bus[owner], step, step == initial[owner], admittance.real, admittance.imag)
    builder.shunt_steps = select_rows(steps, is_defined | (step == 0))


def _convert_measurements(grid: Grid, network: Network) -> Model:
    table, builder = network["measurement"], MeasurementBuilder(grid.buses.id)
    # pandapower's estimator has no equation for current angles either.
    is_current_angle = table.get_texts("measurement_type") == "ia"
    notes = describe_skipped(table.id[is_current_angle], "are current angles")
    # JSON has no infinity, so pandapower writes an infinite std_dev as null.
    is_unweighted = np.isnan(table.get_numbers("std_dev", np.nan)) & ("std_dev" in table.columns) & ~is_current_angle
    notes += describe_skipped(table.id[is_unweighted], "have no finite std_dev")
    table = table.select(~is_current_angle & ~is_unweighted)
    element_type, quantity = table.get_texts("element_type"), table.get_texts("measurement_type")
    appliance_tables = (*_LOAD_TABLES, *_GENERATOR_TABLES)
    for name in (*appliance_tables, *_CONVERTER_TABLES):
        builder.add_appliances(*network.locate_buses(name))
    for field in ("from_bus", "to_bus"):
        builder.add_appliances(*network.locate_buses("dcline", field))
    supported: dict[str, dict[str, SensorKind]] = {"bus": _BUS_KINDS, **dict.fromkeys(SIDES, _BRANCH_KINDS)}
    supported |= {name: {part: _BUS_KINDS[part] for part in "pq"} for name in appliance_tables if name != "ward"}
    table.require(np.isin(element_type, list(supported)), "element_type", f"one of {', '.join(supported)}")
    for name, kinds in supported.items():
        is_on_table = element_type == name
        table.require(
            ~is_on_table | np.isin(quantity, list(kinds)), "measurement_type", f"one of {', '.join(kinds)} on a {name}"
        )
        for measurement_type, kind in kinds.items():
            rows = table.select(is_on_table & (quantity == measurement_type))
            element = rows.find_references("element", name, network[name].id)
            value, sigma = rows.get_numbers("value", np.nan), rows.get_positive_numbers("std_dev")
            is_consumption = measurement_type in ("p", "q") and _is_consumption_positive(network, name, rows)
            value = 0.0 - value if is_consumption else value
            if name == "bus":
                builder.add_measurements(join_text(rows.id), kind, element, value, sigma)
            elif name in SIDES:
                branch, side = _locate_measured_ends(grid, network, name, rows, element)
                builder.add_measurements(join_text(rows.id), kind, branch, value, sigma, side)
            else:
                builder.add_appliance_measurements(kind, *network.locate_buses(name), element, value, sigma)
    model = builder.build_model(grid)
    return replace(model, notes=notes + model.notes)


def _is_consumption_positive(network: Network, name: str, rows: Records) -> bool:
    """A power at a bus counts generation as positive below format 2.4, and consumption from then on."""
    if name != "bus" or len(rows) == 0:
        return name in _LOAD_TABLES
    if network.format_version is None:
        raise InvalidInputError(f"version is missing, and the sign of measurement {rows.id[0]} at a bus depends on it")
    return network.format_version >= (2, 4)


def _locate_measured_ends(
    grid: Grid, network: Network, name: str, rows: Records, element: IndexArray
) -> tuple[IndexArray, BoolArray]:
    """Return each measurement's branch index and whether it is at the to end. Its side is a name or a bus index."""
    text = rows.get_texts("side")
    is_at_side = []
    for side in SIDES[name]:
        bus_text = network[name].get_numbers(f"{side}_bus")[element].astype(np.int64).astype(str).astype(object)
        is_at_side.append((text == side) | (text == bus_text) | (text == bus_text + ".0"))
    rows.require(np.any(is_at_side, axis=0), "side", f"{', '.join(SIDES[name])} or the index of a bus of the {name}")
    side_index = np.argmax(is_at_side, axis=0)
    branch_id = network.get_branch_ids(name)[element] + (name == "trafo3w") * side_index * network.stride
    return find_rows(grid.branches.id, branch_id)[0], side_index > 0
