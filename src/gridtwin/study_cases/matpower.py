"""A study case in the MATPOWER format."""

from collections.abc import Mapping

import numpy as np

from gridtwin.model.export.matpower import format_case, format_cells, format_matrix, format_names
from gridtwin.model.grid import BranchKind
from gridtwin.study_cases.case import StudyCase

_PREAMBLE = """\
function mpc = gridtwin_study
% A study case by gridtwin, whose power flow solution is a state estimate.
% The label "assumed" marks what the estimate does not determine. Columns of bus_label: VM and VA; PD, QD, PG and QG;
% which nodes the bus joins. gen_label and branch_label are those of the statuses.
"""


def encode_case(case: StudyCase, header: Mapping[str, object]) -> str:
    buses, generators, branches, number = case.buses, case.generators, case.branches, case.bus_number
    setpoint_pu = generators.voltage_setpoint_pu
    rating_mva, emergency_mva = np.nan_to_num([branches.rating_mva, branches.emergency_rating_mva])
    members = {
        "bus": format_matrix(
            *(number, case.bus_type, buses.load_p_mw, buses.load_q_mvar),
            *(buses.shunt_conductance_pu * case.base_mva, buses.shunt_susceptance_pu * case.base_mva, 1),
            *(buses.voltage_pu, buses.angle_deg, buses.base_kv, 1, buses.max_voltage_pu, buses.min_voltage_pu),
        ),
        "gen": format_matrix(
            *(number[generators.bus_index], generators.p_mw, generators.q_mvar),
            *(generators.max_q_mvar, generators.min_q_mvar),
            np.where(np.isnan(setpoint_pu), buses.voltage_pu[generators.bus_index], setpoint_pu),
            case.base_mva,
            *(generators.is_in_service.astype(np.int64), generators.max_p_mw, generators.min_p_mw),
            *[0] * 11,
        ),
        "branch": format_matrix(
            *(number[branches.from_bus_index], number[branches.to_bus_index]),
            *(branches.resistance_pu, branches.reactance_pu, 2 * branches.from_susceptance_pu),
            *(rating_mva, emergency_mva, emergency_mva, np.where(branches.kind == BranchKind.LINE, 0, branches.ratio)),
            *(branches.shift_deg, 1 * branches.is_from_closed, -360, 360),
        ),
        "bus_name": format_names(buses.name),
        "bus_source_id": format_names(buses.source_id),
        "bus_label": format_cells(case.bus_labels),
        "gen_source_id": format_names(generators.source_id),
        "gen_label": format_cells(case.generator_labels[:, None]),
        "branch_source_id": format_names(branches.source_id),
        "branch_label": format_cells(case.branch_labels[:, None]),
    }
    return format_case(_PREAMBLE, case.base_mva, header, members)
