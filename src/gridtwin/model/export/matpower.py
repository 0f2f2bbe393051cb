"""A state as a MATPOWER case whose power flow solution is the estimate. Unknown values are NaN."""

import re
from collections.abc import Mapping, Sequence
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from gridtwin.arrays import FloatArray, RecordArray, TextArray
from gridtwin.errors import InvalidInputError
from gridtwin.model.end_statuses import derive_end_statuses, get_model_end_statuses
from gridtwin.model.export.selection import get_names, round_sigmas, round_values, select_elements, select_settings
from gridtwin.model.graph import find_components, find_group_maxima
from gridtwin.model.grid import BranchKind, Grid, get_end_buses
from gridtwin.model.settings import apply_settings, fill_reported_values
from gridtwin.model.state import Label, SettingKind, State
from gridtwin.model.system import System
from gridtwin.model.tables import select_rows

COUPLER_REACTANCE_PU = 1e-7
"""MATPOWER cannot solve a case with a zero impedance."""

_PREAMBLE = """\
function mpc = gridtwin_state
% A state estimate by gridtwin. NaN is an unknown value.
% PD and QD are each bus's estimated net load, including generation, so PG and QG are 0.
% Columns of bus_label: VM VA PD QD BUS_TYPE. Columns of bus_sigma: VM VA PD QD.
% Columns of branch_label: PF QF PT QT and the two of branch_end_status. Columns of branch_sigma: PF QF PT QT.
% The label "model" marks the status of a branch end that has no breaker sensor.
"""
_SETTING_PREAMBLE = """\
% Columns of setting: element ID, value, sigma. Columns of setting_label: kind, label.
% TAP, SHIFT, GS and BS include these settings; an unknown one is as reported, or else the model's.
"""


def encode_matpower(system: System, state: State, areas: Sequence[int] | None, header: Mapping[str, object]) -> bytes:
    area_count, grid = system.partition.area_count, apply_settings(system.grid, fill_reported_values(state.settings))
    if areas is not None and sorted(areas) != list(range(area_count)):
        raise InvalidInputError(f"format=matpower needs all {area_count} areas; {len(areas)} were selected")
    bus_rows, branch_rows, breaker_rows = select_elements(system, state, areas)
    bus_order, branch_order = bus_rows.system_index, branch_rows.system_index
    buses, branches = select_rows(grid.buses, bus_order), select_rows(grid.branches, branch_order)
    bus_cells, energized = state.buses[bus_rows.state_index], state.energized[bus_rows.state_index]
    flow_cells = state.branches[branch_rows.state_index, :4]
    voltage, angle, p_mw, q_mvar = _get_values(bus_cells).T
    number = grid.buses.id + max(0, 1 - int(grid.buses.id.min()))

    label_names = np.array([*get_names(Label), "model"], object)
    breakers = state.breakers[breaker_rows.state_index[np.argsort(breaker_rows.system_index)]]
    branch_cells = state.branches[branch_rows.state_index[np.argsort(branch_order)]]
    end_status = derive_end_statuses(system, branch_cells, breakers)
    is_refuted = end_status != get_model_end_statuses(system)
    end_label = np.select([np.isnan(end_status), is_refuted], [Label.UNKNOWN, Label.INFERRED], len(label_names) - 1)
    end_label[system.breakers.branch_index, system.breakers.side] = breakers["label"]
    status = np.where((end_status == 0).any(axis=1), 0, end_status.min(axis=1))
    shunt = _compute_shunts(grid, end_status)[bus_order] * grid.base_mva

    generators = grid.generators
    is_source = grid.buses.is_slack.copy()
    is_source[generators.bus_index[generators.is_in_service & ~np.isnan(generators.voltage_setpoint_pu)]] = True
    # Each island needs a reference bus: a slack bus, or else its first source, or else its first bus.
    island = find_components(len(buses), *get_end_buses(grid)[status != 0].T)[1][bus_order]
    is_reference = buses.is_slack.copy()
    is_reference[find_group_maxima(island, 1 * buses.is_slack + is_source[bus_order])] = True
    is_de_energized = (energized["label"] != Label.UNKNOWN) & (energized["value"] == 0)
    is_reference &= buses.is_slack | ~is_de_energized
    is_source = is_source[bus_order] | is_reference
    bus_type = np.select([is_de_energized, is_reference, is_source], [4, 3, 2], 1)
    is_nominal = branches.kind != BranchKind.TRANSFORMER
    members = {
        "bus": format_matrix(
            *(number[bus_order], bus_type, 0.0 - p_mw, 0.0 - q_mvar, shunt.real, shunt.imag, bus_rows.area + 1),
            *(voltage, angle, buses.base_kv, 1, buses.max_voltage_pu, buses.min_voltage_pu),
        ),
        "gen": format_matrix(
            *(number[bus_order][is_source], 0, 0, 1e9, -1e9, voltage[is_source], grid.base_mva),
            *(1 - is_de_energized[is_source], 1e9, -1e9, *[0] * 11),
        ),
        "branch": format_matrix(
            *(number[branches.from_bus_index], number[branches.to_bus_index], branches.resistance_pu),
            np.where(branches.kind == BranchKind.COUPLER, COUPLER_REACTANCE_PU, branches.reactance_pu),
            *(branches.from_susceptance_pu + branches.to_susceptance_pu, np.nan_to_num(branches.rating_mva), 0, 0),
            *(np.where(is_nominal & (branches.ratio == 1), 0, branches.ratio), branches.shift_deg),
            *(status[branch_order], -360, 360, *_get_values(flow_cells).T),
        ),
        "bus_id": format_matrix(buses.id),
        "bus_name": format_names(buses.name),
        "bus_label": format_cells(label_names[np.column_stack([bus_cells["label"], energized["label"]])]),
        "bus_sigma": format_matrix(*round_sigmas(bus_cells["sigma"]).T),
        "branch_id": format_matrix(branches.id),
        "branch_end_status": format_matrix(*end_status[branch_order].T),
        "branch_label": format_cells(label_names[np.column_stack([flow_cells["label"], end_label[branch_order]])]),
        "branch_sigma": format_matrix(*round_sigmas(flow_cells["sigma"]).T),
    }
    settings = select_settings(system, state, areas)
    if len(cells := settings.values):
        members["setting"] = format_matrix(settings.element_id, _get_values(cells), round_sigmas(cells["sigma"]))
        kind_names = np.array(get_names(SettingKind), object)
        members["setting_label"] = format_cells(
            np.column_stack([kind_names[cells["kind"]], label_names[cells["label"]]])
        )
    return format_case(_PREAMBLE + _SETTING_PREAMBLE * bool(len(cells)), grid.base_mva, header, members).encode()


def format_case(preamble: str, base_mva: float, header: Mapping[str, object], members: Mapping[str, str]) -> str:
    lines = [preamble, "mpc.version = '2';\n", f"mpc.baseMVA = {float(base_mva)!r};\n"]
    for key, value in header.items():
        text = str(value) if isinstance(value, int) else f"'{_escape_text(str(value))}'"
        lines.append(f"mpc.gridtwin.{re.sub(r'[^A-Za-z0-9]', '_', key)} = {text};\n")
    lines += [f"mpc.{name} = {text};\n" for name, text in members.items()]
    return "".join(lines)


def _compute_shunts(grid: Grid, end_status: FloatArray) -> NDArray[np.complex128]:
    """Return bus shunts, with what MATPOWER branches cannot hold: asymmetric end shunts and half-open branches."""
    branches = grid.branches
    is_coupler = branches.kind == BranchKind.COUPLER
    impedance = branches.resistance_pu + 1j * branches.reactance_pu
    end_shunts = (
        branches.from_conductance_pu + 1j * branches.from_susceptance_pu,
        branches.to_conductance_pu + 1j * branches.to_susceptance_pu,
    )
    half_charging = 0.5j * (branches.from_susceptance_pu + branches.to_susceptance_pu)
    shunt = grid.buses.shunt_conductance_pu + 1j * grid.buses.shunt_susceptance_pu
    for side, (bus, scale) in enumerate(((branches.from_bus_index, branches.ratio**-2), (branches.to_bus_index, 1))):
        remote = end_shunts[1 - side]
        extra = np.where(end_status[:, 1 - side] == 0, remote / (1 + remote * impedance), -half_charging)
        np.add.at(shunt, bus, (end_shunts[side] + extra) * scale * ((end_status[:, side] != 0) & ~is_coupler))
    return np.asarray(shunt)


def _get_values(cells: RecordArray) -> FloatArray:
    return np.where(cells["label"] == Label.UNKNOWN, np.nan, round_values(cells["value"]))


def format_matrix(*columns: NDArray[Any] | float) -> str:
    arrays = np.broadcast_arrays(*columns)
    # JSON has no infinity; 1e99 is as unbounded for a limit.
    lists = [(array.clip(-1e99, 1e99) if array.dtype.kind == "f" else array).tolist() for array in arrays]
    body = msgspec.json.encode(list(zip(*lists, strict=True)))[2:-2].decode()
    return "[\n" + body.replace("],[", ";\n").replace(",", "\t").replace("null", "NaN") + "\n]"


def format_cells(texts: NDArray[np.object_]) -> str:
    return "{\n" + "".join(["'" + "' '".join(row) + "';\n" for row in texts.tolist()]) + "}"


def format_names(names: TextArray) -> str:
    return format_cells(np.array([[_escape_text(name.decode())] for name in names.tolist()], object))


def _escape_text(text: str) -> str:
    """Return the body of a MATLAB character vector. The case is a program, so `text` must not end the literal."""
    return re.sub(r"[\x00-\x1f\x7f\x85\u2028\u2029]", " ", text).replace("'", "''")
