"""A study case in the XIIDM format, with a voltage level for each bus. Labels are properties."""

import math
import re
from collections.abc import Mapping
from dataclasses import fields
from types import SimpleNamespace
from typing import Any
from xml.etree.ElementTree import Element, SubElement, indent, tostring

import numpy as np

from gridtwin.model.graph import find_components
from gridtwin.model.grid import BranchKind
from gridtwin.model.importers.matpower import BusType
from gridtwin.study_cases.case import BUS_LABEL_COLUMNS, StudyCase

EMERGENCY_DURATION_S = 900
"""The format needs one, and the model has none."""
_NAMESPACES = {
    "xmlns": "http://www.powsybl.org/schema/iidm/1_10",
    "xmlns:slt": "http://www.powsybl.org/schema/iidm/ext/slack_terminal/1_5",
}
_INVALID_CHARACTER = re.compile(r"[\x00-\x1f\ufffe\uffff]")


def _format_value(value: object) -> str:
    if isinstance(value, bytes):
        return _INVALID_CHARACTER.sub(" ", value.decode(errors="replace"))
    return str(value).lower() if isinstance(value, bool) else str(value)


def _add_element(parent: Element, tag: str, **attributes: object) -> Element:
    """An attribute that is None is omitted."""
    return SubElement(parent, tag, {key: _format_value(item) for key, item in attributes.items() if item is not None})


def _add_properties(parent: Element, values: Mapping[str, object]) -> None:
    for name, value in values.items():
        _add_element(parent, "property", name=f"gridtwin.{name}", value=value)


def _list_rows(table: Any) -> list[SimpleNamespace]:
    names = [field.name for field in fields(table)]
    rows = zip(*(getattr(table, name).tolist() for name in names), strict=True)
    return [SimpleNamespace(**dict(zip(names, row, strict=True))) for row in rows]


class _Writer:
    def __init__(self, case: StudyCase, network: Element) -> None:
        self._case, self._network, self._buses = case, network, _list_rows(case.buses)
        # All elements share one namespace, and a node may have the ID of its injection.
        taken = {*case.generators.source_id.tolist(), *case.branches.source_id.tolist()}
        for bus, bus_type in zip(self._buses, case.bus_type.tolist(), strict=True):
            bus.source_id += b"/bus" * (bus.source_id in taken)
            bus.level_id, bus.is_live = bus.source_id + b"/level", bus_type != BusType.ISOLATED

    def add_buses(self) -> None:
        case, branches = self._case, self._case.branches
        own = case.buses.substation_index
        ends = own[np.stack([branches.from_bus_index, branches.to_bus_index])[:, branches.kind != BranchKind.LINE]]
        substations: dict[int, Element] = {}
        indices = find_components(int(own.max()) + 1, *ends)[1][own].tolist()
        for bus, index, labels in zip(self._buses, indices, case.bus_labels.tolist(), strict=True):
            if index not in substations:
                substations[index] = _add_element(self._network, "substation", id=bus.source_id + b"/substation")
            bus.substation, kv = substations[index], bus.base_kv
            limits = {"lowVoltageLimit": bus.min_voltage_pu * kv, "highVoltageLimit": bus.max_voltage_pu * kv}
            bus.level = _add_element(
                bus.substation, "voltageLevel", id=bus.level_id, nominalV=kv, **limits, topologyKind="BUS_BREAKER"
            )
            voltage = {"v": bus.voltage_pu * kv, "angle": bus.angle_deg} if bus.is_live else {}
            topology = _add_element(bus.level, "busBreakerTopology")
            element = _add_element(topology, "bus", id=bus.source_id, name=bus.name or None, **voltage)
            _add_properties(element, dict(zip(BUS_LABEL_COLUMNS, labels, strict=True)))

    def _connect(self, bus: SimpleNamespace, is_connected: bool, side: str = "") -> dict[str, object]:
        terminal = {f"bus{side}": bus.source_id if is_connected else None, f"connectableBus{side}": bus.source_id}
        return terminal | ({f"voltageLevelId{side}": bus.level_id} if side else {})

    def add_generators(self) -> None:
        case = self._case
        for unit, label in zip(_list_rows(case.generators), case.generator_labels.tolist(), strict=True):
            bus, is_regulating = self._buses[unit.bus_index], not math.isnan(unit.voltage_setpoint_pu)
            element = _add_element(
                bus.level,
                "generator",
                id=unit.source_id,
                energySource="OTHER",
                minP=unit.min_p_mw,
                maxP=unit.max_p_mw,
                voltageRegulatorOn=is_regulating,
                targetP=unit.p_mw,
                targetV=unit.voltage_setpoint_pu * bus.base_kv if is_regulating else None,
                targetQ=unit.q_mvar,
                **self._connect(bus, unit.is_in_service),
            )
            _add_properties(element, {"status": label})
            _add_element(element, "minMaxReactiveLimits", minQ=unit.min_q_mvar, maxQ=unit.max_q_mvar)
            if unit.is_in_service and is_regulating and case.bus_type[unit.bus_index] == BusType.REFERENCE:
                bus.slack_id = unit.source_id

    def add_loads(self) -> None:
        for bus in self._buses:
            terminal, scale = self._connect(bus, bus.is_live), self._case.base_mva / bus.base_kv**2
            if bus.load_p_mw or bus.load_q_mvar:
                power = {"loadType": "UNDEFINED", "p0": bus.load_p_mw, "q0": bus.load_q_mvar}
                _add_element(bus.level, "load", id=bus.source_id + b"/load", **power, **terminal)
            if bus.shunt_conductance_pu or bus.shunt_susceptance_pu:
                control = {"sectionCount": 1, "voltageRegulatorOn": False}
                shunt = _add_element(bus.level, "shunt", id=bus.source_id + b"/shunt", **control, **terminal)
                g, b = bus.shunt_conductance_pu * scale, bus.shunt_susceptance_pu * scale
                _add_element(shunt, "shuntLinearModel", bPerSection=b, gPerSection=g, maximumSectionCount=1)

    def add_branches(self) -> None:
        for branch, label in zip(_list_rows(self._case.branches), self._case.branch_labels.tolist(), strict=True):
            first, second = self._buses[branch.from_bus_index], self._buses[branch.to_bus_index]
            base_ohm, is_closed = second.base_kv**2 / self._case.base_mva, branch.is_from_closed
            common = {"id": branch.source_id, "name": branch.name or None}
            common |= {"r": branch.resistance_pu * base_ohm, "x": branch.reactance_pu * base_ohm}
            common |= self._connect(first, is_closed, "1") | self._connect(second, is_closed, "2")
            if branch.kind == BranchKind.LINE:
                b = branch.from_susceptance_pu / base_ohm
                element = _add_element(self._network, "line", **common, g1=0.0, b1=b, g2=0.0, b2=b)
            else:
                rated = {"ratedU1": branch.ratio * first.base_kv, "ratedU2": second.base_kv}
                element = _add_element(first.substation, "twoWindingsTransformer", **common, g=0.0, b=0.0, **rated)
            _add_properties(element, {"status": label})
            if branch.shift_deg:
                position = {"lowTapPosition": 0, "tapPosition": 0, "regulationMode": "FIXED_TAP"}
                changer = _add_element(element, "phaseTapChanger", **position, regulating=False)
                _add_element(changer, "step", r=0.0, x=0.0, g=0.0, b=0.0, rho=1.0, alpha=-branch.shift_deg)
            for side, bus in enumerate((first, second) if branch.rating_mva > 0 else (), 1):
                is_current = not math.isnan(branch.rating_voltage_pu)
                tag, scale = ("current", 1e3 / (3**0.5 * bus.base_kv)) if is_current else ("apparentPower", 1.0)
                limits = _add_element(element, f"{tag}Limits{side}", permanentLimit=branch.rating_mva * scale)
                if branch.emergency_rating_mva > branch.rating_mva:
                    limit = {"acceptableDuration": EMERGENCY_DURATION_S, "value": branch.emergency_rating_mva * scale}
                    _add_element(limits, "temporaryLimit", name="emergency", **limit)

    def add_slacks(self) -> None:
        for bus in (bus for bus in self._buses if hasattr(bus, "slack_id")):
            _add_element(
                _add_element(self._network, "extension", id=bus.level_id), "slt:slackTerminal", id=bus.slack_id
            )


def encode_case(case: StudyCase, header: Mapping[str, object]) -> str:
    attributes = {"id": f"gridtwin/{header['version']}", "caseDate": str(header["as_of"]), "forecastDistance": "0"}
    attributes |= {"sourceFormat": "gridtwin", "minimumValidationLevel": "STEADY_STATE_HYPOTHESIS"}
    network = Element("network", _NAMESPACES | attributes)
    _add_properties(network, header)
    writer = _Writer(case, network)
    for add_elements in (writer.add_buses, writer.add_generators, writer.add_loads, writer.add_branches):
        add_elements()
    writer.add_slacks()
    indent(network)
    return f'<?xml version="1.0" encoding="UTF-8"?>\n{tostring(network, "unicode")}\n'
