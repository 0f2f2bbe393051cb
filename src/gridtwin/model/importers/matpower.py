"""Conversion of a MATPOWER case (format version 2) to a `Grid`."""

from enum import IntEnum

import numpy as np

from gridtwin.arrays import BoolArray, FloatArray, IndexArray, Int64Array
from gridtwin.errors import InvalidInputError
from gridtwin.model.grid import Branches, BranchKind, Buses, Generators, Grid
from gridtwin.model.importers.matlab import CaseFile, parse_case_file
from gridtwin.model.layout import derive_substations
from gridtwin.model.tables import concatenate_tables, encode_names, find_rows, join_text
from gridtwin.model.validation import require_rows, require_unique


class BusType(IntEnum):
    PQ = 1
    PV = 2
    REFERENCE = 3
    ISOLATED = 4


def parse_matpower(text: str) -> Grid:
    case = parse_case_file(text)
    base_mva = case.get_matrix("baseMVA", 1)
    if base_mva.size != 1 or not base_mva.item() > 0:
        raise InvalidInputError(f"mpc.baseMVA={base_mva.ravel()[:3].tolist()}; expected one positive number")
    bus = case.get_matrix("bus", 13)
    number, bus_type, load_p, load_q, shunt_mw, shunt_mvar, _, voltage, angle, base_kv, _, high, low = bus.T.copy()
    is_number_valid = (np.abs(number) < 2**53) & (number == np.floor(number))
    require_rows(is_number_valid, "mpc.bus row", np.arange(len(bus)) + 1, "BUS_I", number, "an integer")
    bus_id = number.astype(np.int64)
    require_unique("bus", bus_id)
    require_rows(np.isin(bus_type, list(BusType)), "bus", bus_id, "BUS_TYPE", bus_type, "1, 2, 3 or 4")

    branches = _convert_branches(case.get_matrix("branch", 11), bus_id, base_kv, bus_type != BusType.ISOLATED)
    generators = _convert_generators(case, bus_id, bus_type)
    has_generator = np.bincount(generators.bus_index[generators.is_in_service], minlength=len(bus)) > 0
    bus_name = encode_names(case.bus_names) if len(case.bus_names) == len(bus) else join_text(b"Bus ", bus_id)
    substation_index, substations = derive_substations(bus_name, branches)
    buses = Buses(
        id=bus_id,
        name=bus_name,
        substation_index=substation_index,
        base_kv=base_kv,
        shunt_conductance_pu=shunt_mw / base_mva.item(),
        shunt_susceptance_pu=shunt_mvar / base_mva.item(),
        load_p_mw=load_p,
        load_q_mvar=load_q,
        is_zero_injection=(load_p == 0) & (load_q == 0) & ~has_generator & (bus_type != BusType.REFERENCE),
        is_slack=bus_type == BusType.REFERENCE,
        voltage_pu=voltage,
        angle_deg=angle,
        min_voltage_pu=low,
        max_voltage_pu=high,
    )
    return Grid(base_mva.item(), buses, branches, generators, substations)


def _find_buses(bus_id: Int64Array, table: str, field: str, numbers: FloatArray) -> IndexArray:
    bus_index, is_found = find_rows(bus_id.astype(np.float64), numbers)
    require_rows(is_found, f"mpc.{table} row", np.arange(len(numbers)) + 1, field, numbers, "a number in mpc.bus")
    return bus_index


def _convert_branches(branch: FloatArray, bus_id: Int64Array, base_kv: FloatArray, is_live: BoolArray) -> Branches:
    from_number, to_number, resistance, reactance, charging, rating, _, _, tap, shift, status = branch.T.copy()
    branch_id = np.arange(len(branch)) + 1
    require_rows(np.isin(status, (0, 1)), "branch", branch_id, "BR_STATUS", status, "0 or 1")
    from_bus = _find_buses(bus_id, "branch", "F_BUS", from_number)
    to_bus = _find_buses(bus_id, "branch", "T_BUS", to_number)
    ratio = np.where(tap == 0, 1.0, tap)
    is_nominal = (ratio == 1) & (shift == 0)
    kind = np.where(is_nominal & (base_kv[from_bus] == base_kv[to_bus]), BranchKind.LINE, BranchKind.TRANSFORMER)
    kind[is_nominal & (resistance == 0) & (reactance == 0) & (charging == 0)] = BranchKind.COUPLER
    is_closed = (status == 1) & is_live[from_bus] & is_live[to_bus]
    return Branches(
        id=branch_id,
        name=join_text(bus_id[from_bus], b"-", bus_id[to_bus]),
        kind=kind.astype(np.uint8),
        from_bus_index=from_bus,
        to_bus_index=to_bus,
        resistance_pu=resistance,
        reactance_pu=reactance,
        from_conductance_pu=np.zeros(len(branch)),
        from_susceptance_pu=charging / 2,
        to_conductance_pu=np.zeros(len(branch)),
        to_susceptance_pu=charging / 2,
        ratio=ratio,
        shift_deg=shift,
        rating_mva=np.where((rating == 0) | (rating == np.inf), np.nan, rating),
        is_from_closed=is_closed,
        is_to_closed=is_closed.copy(),
    )


def _convert_generators(case: CaseFile, bus_id: Int64Array, bus_type: FloatArray) -> Generators:
    """Convert `mpc.gen`, followed by one generator for each terminal of `mpc.dcline`."""
    number, p_mw, q_mvar, max_q, min_q, setpoint, _, status, max_p, min_p = case.get_matrix("gen", 10).T
    tables = [("gen", "GEN_BUS", number, p_mw, q_mvar, min_p, max_p, min_q, max_q, setpoint, status)]
    if "dcline" in case.matrices:
        line = case.get_matrix("dcline", 15).T
        for end, field, power in ((0, "F_BUS", -line[3]), (1, "T_BUS", line[4])):
            limits = (power, power, line[11 + 2 * end], line[12 + 2 * end])
            tables.append(("dcline", field, line[end], power, line[5 + end], *limits, line[7 + end], line[2]))
    parts: list[Generators] = []
    for table, field, number, p_mw, q_mvar, min_p, max_p, min_q, max_q, setpoint, status in tables:
        require_rows(~np.isnan(status), f"mpc.{table} row", np.arange(len(status)) + 1, "status", status, "a number")
        bus = _find_buses(bus_id, table, field, number)
        ids = np.arange(len(bus)) + 1 + sum(map(len, parts))
        setpoint = np.where(bus_type[bus] == BusType.PQ, np.nan, setpoint)
        is_in_service = (status > 0) & (bus_type[bus] != BusType.ISOLATED)
        parts.append(Generators(ids, bus, p_mw, q_mvar, min_p, max_p, min_q, max_q, setpoint, is_in_service))
    return concatenate_tables(parts)
