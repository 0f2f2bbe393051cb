"""The loads, generators, converters and shunts of a pypowsybl network."""

import numpy as np

from gridtwin.arrays import BoolArray, FloatArray, IndexArray, TextArray
from gridtwin.model.grid import UNLIMITED_MW, ShuntSteps
from gridtwin.model.importers.builder import GridBuilder
from gridtwin.model.importers.powsybl.identifiers import derive_ids
from gridtwin.model.importers.powsybl.nodes import Nodes
from gridtwin.model.powsybl_tables.process import Table, Tables
from gridtwin.model.settings import MAX_POSITION_COUNT, expand_positions
from gridtwin.model.tables import find_rows, select_rows


def _get_power(table: Table, p_name: str, q_name: str) -> FloatArray:
    return np.asarray(np.nan_to_num(table[p_name]) + 1j * np.nan_to_num(table[q_name]))


def _get_limit(table: Table, name: str) -> FloatArray:
    default = -UNLIMITED_MW if "min" in name else UNLIMITED_MW
    return np.asarray(np.clip(np.nan_to_num(table.get(name, np.nan), nan=default), -UNLIMITED_MW, UNLIMITED_MW))


def _get_setpoints(table: Table, base_kv: FloatArray) -> FloatArray:
    return np.where(table["voltage_regulator_on"], table["target_v"] / base_kv, np.nan)


def add_injections(builder: GridBuilder, tables: Tables, nodes: Nodes, boundary_buses: IndexArray) -> TextArray:
    """Return the source ID of each generator."""
    for name in ("loads", "node_injections"):
        power = _get_power(tables[name], "p0", "q0")
        fractions = tables[name].get("voltage_exponent", np.zeros(len(power))) == np.array([[1], [1], [2], [2]])
        builder.add_loads(nodes.get_buses(name), nodes.is_connected(name), power, fractions)
    power = nodes.get_configured_column("fictitious_p0") + 1j * nodes.get_configured_column("fictitious_q0")
    builder.add_loads(np.arange(len(power), dtype=np.int32), power != 0, power)
    lines = tables["boundary_lines"]
    builder.add_loads(boundary_buses, lines["tie_line_id"] == b"", _get_power(lines, "p0", "q0"))
    builder.buses.is_boundary[boundary_buses[lines["tie_line_id"] == b""]] = True
    _add_compensators(builder, tables, nodes)
    _add_shunts(builder, tables, nodes)

    def add_units(table: Table, bus: IndexArray, is_connected: BoolArray, setpoint_pu: FloatArray) -> TextArray:
        q_limits = _get_limit(table, "min_q_at_target_p"), _get_limit(table, "max_q_at_target_p")
        # The largest capacity would make an external grid of the unit.
        p_limits = (
            np.clip(_get_limit(table, name), -UNLIMITED_MW / 2, UNLIMITED_MW / 2) for name in ("max_p", "min_p")
        )
        power = _get_power(table, "target_p", "target_q")
        builder.add_generators(bus, is_connected, power, setpoint_pu, next(p_limits), q_limits, next(p_limits))
        return table["id"]

    table, bus = tables["generators"], nodes.get_buses("generators")
    ids = [add_units(table, bus, nodes.is_connected("generators"), _find_local_setpoints(tables, nodes, "generators"))]
    table, bus = tables["batteries"], nodes.get_buses("batteries")
    ids.append(add_units(table, bus, nodes.is_connected("batteries"), np.full(len(bus), np.nan)))
    table = tables["boundary_lines_generation"]
    rows = find_rows(lines["id"], table["id"])[0]
    bus = boundary_buses[rows]
    ids.append(add_units(table, bus, lines["tie_line_id"][rows] == b"", _get_setpoints(table, nodes.base_kv[bus])))
    ids += [
        _add_converters(builder, tables, nodes, name) for name in ("lcc_converter_stations", "vsc_converter_stations")
    ]
    _mark_slacks(builder, tables, nodes)
    return np.concatenate(ids)


def _find_stored_voltages(tables: Tables, name: str, column: str) -> FloatArray:
    """Return a column of the bus of each row of table `name`, or NaN."""
    rows, is_found = find_rows(tables["buses"]["id"], tables[name]["bus_id"])
    return np.append(tables["buses"][column], np.nan)[np.where(is_found, rows, -1)]


def _find_local_setpoints(tables: Tables, nodes: Nodes, name: str) -> FloatArray:
    """A device that regulates another bus holds its own stored voltage instead, or else a setpoint near 1 per unit."""
    table, base_kv = tables[name], nodes.base_kv[nodes.get_buses(name)]
    setpoint_pu = np.where(table.get("voltage_regulator_on", True), table["target_v"] / base_kv, np.nan)
    stored_pu = _find_stored_voltages(tables, name, "v_mag") / base_kv
    is_remote = (table["regulated_element_id"] != b"") & (table["regulated_element_id"] != table["id"])
    is_remote &= (table["regulated_bus_id"] != table["bus_id"]) | (table["bus_id"] == b"")
    fallback_pu = np.where(np.abs(setpoint_pu - 1) < 0.2, setpoint_pu, 1.0)
    return np.where(is_remote & ~np.isnan(setpoint_pu), np.where(stored_pu > 0, stored_pu, fallback_pu), setpoint_pu)


def _mark_slacks(builder: GridBuilder, tables: Tables, nodes: Nodes) -> None:
    """The slack is the largest unit at each of the file's slack buses or, without any, the largest of all."""
    table, bus = tables["generators"], nodes.get_buses("generators")
    order = np.lexsort((table["id"], -np.nan_to_num(table["max_p"]), ~table["voltage_regulator_on"].astype(np.bool_)))
    order = order[table["bus_id"][order] != b""]
    rows = order[np.isin(table["bus_id"][order], tables["slacks"]["bus_id"])]
    rows = rows[np.unique(table["bus_id"][rows], return_index=True)[1]] if len(rows) else order[:1]
    builder.buses.is_slack[bus[rows]] = True
    builder.buses.angle_deg[bus[rows]] = np.nan_to_num(_find_stored_voltages(tables, "generators", "v_angle")[rows])
    stored_kv = np.nan_to_num(_find_stored_voltages(tables, "generators", "v_mag")[rows])
    builder.buses.voltage_pu[bus[rows]] = stored_kv / nodes.base_kv[bus[rows]]


def _add_converters(builder: GridBuilder, tables: Tables, nodes: Nodes, name: str) -> TextArray:
    """The rectifier draws the line's setpoint, and the inverter delivers it less all losses."""
    table, lines, bus = tables[name], tables["hvdc_lines"], nodes.get_buses(name)
    row, is_found = find_rows(
        np.concatenate([lines["converter_station1_id"], lines["converter_station2_id"]]), table["id"]
    )
    line, is_first = row % max(len(lines["id"]), 1), row < len(lines["id"])
    is_rectifier = np.append(lines["converters_mode"] == b"SIDE_1_RECTIFIER_SIDE_2_INVERTER", True)[line] == is_first
    p_mw = np.nan_to_num(np.append(lines["target_p"], 0.0)[line]) * is_found
    efficiency = 1 - table["loss_factor"] / 100
    dc_mw = np.bincount(line, p_mw * efficiency * is_rectifier)[line]
    loss_mw = np.append(lines["r"] / lines["nominal_v"] ** 2, 0.0)[line] * dc_mw**2
    p_mw = np.where(is_rectifier, -p_mw, (dc_mw - loss_mw) * efficiency) * is_found
    is_lcc = "power_factor" in table
    q_mvar = -np.abs(p_mw * np.tan(np.arccos(table["power_factor"]))) if is_lcc else table["target_q"]
    power_mva = table.get("injection_mva", p_mw + 1j * np.nan_to_num(q_mvar))
    builder.add_generators(
        bus,
        nodes.is_connected(name),
        power_mva,
        np.nan if is_lcc else _find_local_setpoints(tables, nodes, name),
        power_mva.real,
        (_get_limit(table, "min_q_at_target_p"), _get_limit(table, "max_q_at_target_p")),
        power_mva.real,
        np.where(is_found, line + 1, np.nan),
    )
    return table["id"]


def _add_compensators(builder: GridBuilder, tables: Tables, nodes: Nodes) -> None:
    table = tables["static_var_compensators"]
    bus, is_connected = nodes.get_buses("static_var_compensators"), nodes.is_connected("static_var_compensators")
    is_regulating = is_connected & table["regulating"].astype(np.bool_)
    holds_voltage = is_regulating & (table["regulation_mode"] == b"VOLTAGE") & (table["target_v"] > 0)
    builder.add_loads(bus, is_connected, 1j * np.nan_to_num(table["target_q"]) * (is_regulating & ~holds_voltage))
    base_kv = nodes.base_kv[bus[holds_voltage]]
    lowest, highest = (
        np.clip(table[name][holds_voltage] * base_kv**2, -UNLIMITED_MW, UNLIMITED_MW) for name in ("b_min", "b_max")
    )
    setpoint_pu = _find_local_setpoints(tables, nodes, "static_var_compensators")
    builder.add_compensators(bus[holds_voltage], setpoint_pu[holds_voltage], 0, (lowest, highest))


def _add_shunts(builder: GridBuilder, tables: Tables, nodes: Nodes) -> None:
    table, bus = tables["shunt_compensators"], nodes.get_buses("shunt_compensators")
    scale, is_connected = nodes.base_kv[bus] ** 2, nodes.is_connected("shunt_compensators")
    builder.add_shunts(bus, is_connected, (table["g"] + 1j * table["b"]) * scale)
    linear, listed = tables["linear_shunt_compensator_sections"], tables["non_linear_shunt_compensator_sections"]
    counts = linear["max_section_count"]
    rows, step = expand_positions(np.zeros(len(counts)), np.where(counts < MAX_POSITION_COUNT, counts, -1))
    listed_ids, first, inverse = np.unique(listed["id"], return_index=True, return_inverse=True)
    owner = find_rows(table["id"], np.concatenate([linear["id"][rows], listed_ids, listed["id"]]))[0]
    admittance = np.nan_to_num(linear["g_per_section"])[rows] + 1j * linear["b_per_section"][rows]
    admittance = (
        np.concatenate([admittance * step, np.zeros(len(first)), listed["g"] + 1j * listed["b"]]) * scale[owner]
    )
    step = np.concatenate([step, 0 * first, 1 + listed["row"] - first[inverse]])
    is_initial = step == (table["section_count"] * is_connected)[owner]
    ids, source_id = derive_ids(table["id"])[owner], np.where(step == 0, table["id"][owner], b"")
    steps = ShuntSteps(ids, bus[owner], step, is_initial, admittance.real, admittance.imag, source_id)
    builder.shunt_steps = select_rows(steps, np.lexsort((step, owner)))
