"""A study case in the PSS/E RAW format, version 33. A record's comment has its source ID and its labels."""

import re
from collections.abc import Iterator, Mapping
from typing import Any

import numpy as np

from gridtwin.arrays import IndexArray, Int64Array, TextArray
from gridtwin.errors import InvalidInputError
from gridtwin.model.grid import BranchKind
from gridtwin.model.importers.matpower import BusType
from gridtwin.model.tables import select_rows
from gridtwin.study_cases.case import BUS_LABEL_COLUMNS, MAX_BUS_NUMBER, StudyCase, rank_within_groups

MAX_NAME_LENGTH = 12
MAX_IDENTIFIER_COUNT = 36**2 - 1
_EMPTY_SECTIONS = (
    "AREA,TWO-TERMINAL DC,VOLTAGE SOURCE CONVERTER,IMPEDANCE CORRECTION,MULTI-TERMINAL DC,MULTI-SECTION LINE,ZONE,"
    "INTER-AREA TRANSFER,OWNER,FACTS CONTROL DEVICE,SWITCHED SHUNT,GNE DEVICE,INDUCTION MACHINE"
)


def _clean_texts(texts: TextArray, length: int | None = None) -> list[str]:
    """The format has no escapes."""
    return [re.sub(r"[^ -~]|['\",/@]", "_", text.decode(errors="replace"))[:length] for text in texts.tolist()]


def _create_identifiers(group: IndexArray | Int64Array) -> list[str]:
    """Tell the units of one bus, or parallel circuits, apart by two characters."""
    ranks = rank_within_groups(group) + 1
    if ranks.max(initial=0) > MAX_IDENTIFIER_COUNT:
        raise InvalidInputError(f"a bus has {ranks.max()} units or circuits; RAW allows {MAX_IDENTIFIER_COUNT}")
    return [str(rank) if rank < 10 else np.base_repr(rank, 36) for rank in ranks.tolist()]


def _format_section(name: str, template: str, *columns: Any) -> Iterator[str]:
    lists = (column if isinstance(column, list) else column.tolist() for column in columns)
    yield from (template.format(*row) for row in zip(*lists, strict=True))
    yield f"0 / END OF {name} DATA"


def _format_buses(case: StudyCase) -> Iterator[str]:
    buses, number, is_live = case.buses, case.bus_number, 1 * (case.bus_type != BusType.ISOLATED)
    yield from _format_section(
        "BUS",
        "{},'{}',{},{},1,1,1,{},{},{},{} / {}: " + ", ".join(f"{name} {{}}" for name in BUS_LABEL_COLUMNS),
        *(number, _clean_texts(buses.name, MAX_NAME_LENGTH), buses.base_kv, case.bus_type, buses.voltage_pu),
        *(buses.angle_deg, buses.max_voltage_pu, buses.min_voltage_pu, _clean_texts(buses.source_id)),
        *case.bus_labels.T,
    )
    columns = number, is_live, buses.load_p_mw, buses.load_q_mvar, case.bus_labels[:, 1]
    has_load = (buses.load_p_mw != 0) | (buses.load_q_mvar != 0)
    yield from _format_section("LOAD", "{},'1',{},1,1,{},{},0,0,0,0,1 / {}", *(item[has_load] for item in columns))
    shunt = (buses.shunt_conductance_pu + 1j * buses.shunt_susceptance_pu) * case.base_mva
    shunts = (item[shunt != 0] for item in (number, is_live, shunt.real, shunt.imag))
    yield from _format_section("FIXED SHUNT", "{},'1',{},{},{}", *shunts)


def _format_generators(case: StudyCase) -> Iterator[str]:
    units = case.generators
    bus, setpoint_pu = units.bus_index, units.voltage_setpoint_pu
    return _format_section(
        "GENERATOR",
        f"{{}},'{{}}',{{}},{{}},{{}},{{}},{{}},0,{case.base_mva},0,1,0,0,1,{{}},100,{{}},{{}},1,1 / {{}}: status {{}}",
        *(case.bus_number[bus], _create_identifiers(bus), units.p_mw, units.q_mvar, units.max_q_mvar, units.min_q_mvar),
        *(np.where(np.isnan(setpoint_pu), case.buses.voltage_pu[bus], setpoint_pu), 1 * units.is_in_service),
        *(units.max_p_mw, units.min_p_mw, _clean_texts(units.source_id), case.generator_labels),
    )


def _format_branches(case: StudyCase) -> Iterator[str]:
    ends = case.bus_number[np.stack([case.branches.from_bus_index, case.branches.to_bus_index])]
    circuits = np.array(_create_identifiers(ends.min(axis=0) * (MAX_BUS_NUMBER + 1) + ends.max(axis=0)))
    for kind in (BranchKind.LINE, BranchKind.TRANSFORMER):
        rows = case.branches.kind == kind
        table, identity = select_rows(case.branches, rows), (*ends[:, rows], circuits[rows])
        ratings = np.nan_to_num([table.rating_mva, table.emergency_rating_mva, table.emergency_rating_mva])
        impedance, status = (table.resistance_pu, table.reactance_pu), 1 * table.is_from_closed
        comment = _clean_texts(table.source_id), case.branch_labels[rows]
        if kind == BranchKind.LINE:
            template = "{},{},'{}',{},{},{},{},{},{},0,0,0,0,{},1,0,1,1 / {}: status {}"
            charging = 2 * table.from_susceptance_pu
            yield from _format_section("BRANCH", template, *identity, *impedance, charging, *ratings, status, *comment)
        else:
            yield from _format_section(
                "TRANSFORMER",
                f"{{}},{{}},0,'{{}}',1,1,1,0,0,2,'{{}}',{{}},1,1 / {{}}: status {{}}\n{{}},{{}},{case.base_mva}\n"
                "{},0,{},{},{},{},0,0,1.1,0.9,1.1,0.9,33,0,0,0,0\n1,0",
                *(*identity, _clean_texts(table.name, MAX_NAME_LENGTH), status, *comment, *impedance),
                *(table.ratio, table.shift_deg, *ratings),
            )


def encode_case(case: StudyCase, header: Mapping[str, object]) -> str:
    if len(case.buses) > MAX_BUS_NUMBER:
        raise InvalidInputError(f"the study case has {len(case.buses)} buses; RAW allows {MAX_BUS_NUMBER}")
    lines = [
        f"0,{case.base_mva},33,0,1,60 / A study case by gridtwin",  # No value depends on the frequency.
        f"version {header['version']} as of {header['as_of']}",
        f"model_hash {header['model_hash']}",
        *_format_buses(case),
        *_format_generators(case),
        *_format_branches(case),
        *(f"0 / END OF {name} DATA" for name in _EMPTY_SECTIONS.split(",")),
        "Q\n",
    ]
    return "\n".join(lines)
