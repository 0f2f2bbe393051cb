"""Conversion of a MATPOWER case to a `Grid`."""

import re
from collections.abc import Sequence
from enum import IntEnum

import numpy as np

from gridtwin.arrays import BoolArray, FloatArray, IndexArray, Int64Array
from gridtwin.errors import InvalidInputError
from gridtwin.model.grid import (
    Branches,
    BranchKind,
    Buses,
    Generators,
    Grid,
    ShuntSteps,
    Taps,
    select_emergency_ratings,
)
from gridtwin.model.importers.matlab import CaseFile, parse_case_file
from gridtwin.model.layout import derive_substations
from gridtwin.model.settings import MAX_POSITION_COUNT, create_uniform_shunt_steps, create_uniform_taps
from gridtwin.model.tables import concatenate_tables, encode_names, find_rows, join_text
from gridtwin.model.validation import require_rows, require_unique

_UNSUPPORTED_FIELD = re.compile(
    r"(bus|conv|branch|gen|load|line)_?dc|dc_?(bus|conv|branch|gen|load|grid)\w*|\w+3p|buslink|userfcn|"
    r"hvdc|vsc|lcc|svc|statcom|tcsc|upfc|facts|storage|switch|load|shunt",
    re.IGNORECASE,
)
"""The tables in which extensions of the format put elements, and callbacks that change the case."""


class BusType(IntEnum):
    PQ = 1
    PV = 2
    REFERENCE = 3
    ISOLATED = 4


def parse_matpower(text: str) -> Grid:
    case = parse_case_file(text)
    for name in case.members:
        if _UNSUPPORTED_FIELD.fullmatch(name) and np.size(case.members[name]) > 0:
            raise InvalidInputError(f"mpc.{name} cannot be modelled; expected a case without it")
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
    names = case.get_names("bus_name", len(bus))
    bus_name = join_text(b"Bus ", bus_id) if names is None else encode_names(names)
    taps = _convert_taps(case, branches)
    branches.kind[taps.branch_index] = BranchKind.TRANSFORMER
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
    steps = _convert_shunt_steps(case, bus_id, base_mva.item())
    return Grid(base_mva.item(), buses, branches, generators, substations, taps, steps)


def _read_positions(case: CaseFile, name: str, fields: Sequence[str], integer_count: int) -> list[FloatArray]:
    """Return the columns of `mpc.<name>`, whose first `integer_count` fields are integers."""
    matrix = case.get_matrix(name, len(fields)) if name in case.members else np.zeros((0, len(fields)))
    for index, (field, column) in enumerate(zip(fields, matrix.T, strict=True)):
        is_valid = (np.abs(column) < 2**53) & ((column == np.floor(column)) | (index >= integer_count))
        expected = "an integer" if index < integer_count else "a finite number"
        require_rows(is_valid, f"mpc.{name} row", np.arange(len(matrix)) + 1, field, column, expected)
    return list(matrix.T)


def _require_position_range(name: str, lowest: FloatArray, highest: FloatArray, position: FloatArray) -> None:
    is_valid = (lowest <= position) & (position <= highest) & (highest - lowest < MAX_POSITION_COUNT)
    expected = f"a position within the row's range, of at most {MAX_POSITION_COUNT} positions"
    require_rows(is_valid, f"mpc.{name} row", np.arange(len(position)) + 1, "POSITION", position, expected)


def _convert_taps(case: CaseFile, branches: Branches) -> Taps:
    fields = ("BRANCH", "LOWEST", "HIGHEST", "POSITION", "RATIO_STEP", "SHIFT_STEP")
    row, lowest, highest, position, ratio_step, shift_step = _read_positions(case, "tap_changer", fields, 4)
    is_found = (row >= 1) & (row <= len(branches))
    require_rows(is_found, "mpc.tap_changer row", np.arange(len(row)) + 1, "BRANCH", row, "a row of mpc.branch")
    _require_position_range("tap_changer", lowest, highest, position)
    return create_uniform_taps(
        branches,
        row.astype(np.int32) - 1,
        lowest=lowest,
        highest=highest,
        initial=position,
        ratio_step=ratio_step,
        shift_step_deg=shift_step,
    )


def _convert_shunt_steps(case: CaseFile, bus_id: Int64Array, base_mva: float) -> ShuntSteps:
    fields = ("ID", "BUS", "HIGHEST", "POSITION", "STEP_MVAR")
    shunt_id, number, highest, step, step_mvar = _read_positions(case, "switched_shunt", fields, 4)
    _require_position_range("switched_shunt", 0 * step, highest, step)
    bus = _find_buses(bus_id, "switched_shunt", "BUS", number)
    return create_uniform_shunt_steps(
        shunt_id.astype(np.int64), bus, highest=highest, initial=step, step_pu=1j * step_mvar / base_mva
    )


def _find_buses(bus_id: Int64Array, table: str, field: str, numbers: FloatArray) -> IndexArray:
    bus_index, is_found = find_rows(bus_id.astype(np.float64), numbers)
    require_rows(is_found, f"mpc.{table} row", np.arange(len(numbers)) + 1, field, numbers, "a number in mpc.bus")
    return bus_index


def _convert_branches(branch: FloatArray, bus_id: Int64Array, base_kv: FloatArray, is_live: BoolArray) -> Branches:
    from_number, to_number, resistance, reactance, charging, *rates, tap, shift, status = branch.T.copy()
    rate_a, rate_b, rate_c = rates
    rating_mva = np.where((rate_a == 0) | (rate_a == np.inf), np.nan, rate_a)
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
        rating_mva=rating_mva,
        is_from_closed=is_closed,
        is_to_closed=is_closed.copy(),
        emergency_rating_mva=select_emergency_ratings(rating_mva, np.where(rate_b > 0, rate_b, rate_c)),
    )


def _convert_generators(case: CaseFile, bus_id: Int64Array, bus_type: FloatArray) -> Generators:
    """Convert `mpc.gen`, followed by one generator for each terminal of `mpc.dcline`."""
    number, p_mw, q_mvar, max_q, min_q, setpoint, _, status, max_p, min_p = case.get_matrix("gen", 10).T
    tables = [("gen", "GEN_BUS", number, p_mw, q_mvar, min_p, max_p, min_q, max_q, setpoint, status)]
    is_regulated = bus_type != BusType.PQ
    if "dcline" in case.members:
        # As toggle_dcline does, derive the received power from the losses, and make every terminal's bus a PV bus.
        line = case.get_matrix("dcline", 17).T
        is_regulated |= np.isin(bus_id, line[:2, line[2] > 0])
        for end, field, power in ((0, "F_BUS", -line[3]), (1, "T_BUS", line[3] - line[15] - line[16] * line[3])):
            limits = (power, power, line[11 + 2 * end], line[12 + 2 * end])
            tables.append(("dcline", field, line[end], power, line[5 + end], *limits, line[7 + end], line[2]))
    parts: list[Generators] = []
    for table, field, number, p_mw, q_mvar, min_p, max_p, min_q, max_q, setpoint, status in tables:
        require_rows(~np.isnan(status), f"mpc.{table} row", np.arange(len(status)) + 1, "status", status, "a number")
        bus = _find_buses(bus_id, table, field, number)
        ids = np.arange(len(bus)) + 1 + sum(map(len, parts))
        setpoint = np.where(is_regulated[bus], setpoint, np.nan)
        is_in_service = (status > 0) & (bus_type[bus] != BusType.ISOLATED)
        dc_line_number = np.arange(len(bus), dtype=np.float64) + (1.0 if table == "dcline" else np.nan)
        limits = (min_p, max_p, min_q, max_q)
        parts.append(Generators(ids, bus, p_mw, q_mvar, *limits, setpoint, is_in_service, dc_line_number))
    return concatenate_tables(parts)
