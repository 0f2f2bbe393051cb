"""The readings behind an element's values, and why each value has its label."""

import math
from collections.abc import Mapping

import numpy as np
from msgspec.structs import asdict

from gridtwin.arrays import RecordArray
from gridtwin.history.messages import Element
from gridtwin.history.values import describe_reading, describe_settings, describe_values, get_element_id, locate_element
from gridtwin.model.elements import ElementIndex
from gridtwin.model.frame import Evidence, Frame, QuantityFlag, RejectionReason
from gridtwin.model.grid import Grid, find_busbars, get_end_buses
from gridtwin.model.sensors import (
    FIRST_BRANCH_KIND,
    IS_DISCRETE,
    QUANTITY_KINDS,
    SensorKind,
    compute_max_reading_age_us,
)
from gridtwin.model.state import Reason, State
from gridtwin.model.system import System
from gridtwin.model.tables import select_rows
from gridtwin.model.times import format_time
from gridtwin.model.validation import compute_unit_scales, find_home_buses
from gridtwin.protocol.history import ExplainedValue, LabelledValue, Provenance, ReviewedReading

MAX_RING_SWITCH_COUNT = 2
"""A busbar with so few switches is the corner of a ring, or as small as a bay."""
REASON_EXPLANATIONS = {
    Reason.NO_FRAME: "The area's readings could not be read from the log in time for this version.",
    Reason.MEASURED: "A recent reading of good quality gives this value, and agrees with the other readings.",
    Reason.DETERMINED: "No usable reading gives this value, but other readings and physical laws determine it.",
    Reason.UNOBSERVABLE: "The usable readings do not determine this value.",
    Reason.NOT_CONVERGED: "The estimate of this area did not converge.",
    Reason.DE_ENERGIZED: "The element is de-energized.",
    Reason.BREAKER_OPEN: "A breaker of this branch is open.",
    Reason.SENSOR_REJECTED: "The reading of this value was rejected.",
    Reason.TOPOLOGY_UNKNOWN: "The value depends on a breaker whose position is unknown.",
    Reason.NO_RATING: "The model has no rating for this branch.",
    Reason.NO_ANGLE_REFERENCE: "No determined path leads from this bus to its island's angle reference.",
    Reason.INFERRED_FROM_FLOWS: "No usable report gives the position, but the flows and voltages around it do.",
    Reason.NO_EVIDENCE: "Neither a usable report nor the flows determine the position.",
    Reason.CONTRADICTED: "Other readings contradict it.",
    Reason.OVERRIDE: "An operator entered a crew's report of this position.",
    Reason.REPORTED_DEAD: "No measurement confirms the reported outage, so the element may be live.",
    Reason.ASSUMED: "The switch has no sensor and no crew report, so the estimate assumes its normal position.",
}
FLAG_EXPLANATIONS = {
    "critical": "It rests on one sensor that no other reading can check.",
    "conflict": "The equipment's own report was therefore not trusted.",
}


def _list_bay_elements(grid: Grid, start_buses: list[int]) -> tuple[list[int], list[int]]:
    """Return the nodes that switches join to `start_buses`, up to busbars and equipment, and the branches at them.

    Of a busbar's switches, only those that the search has crossed are included. A bus without switches adds nothing.
    """
    ends, is_switch = get_end_buses(grid), grid.branches.switch_kind > 0
    is_busbar = find_busbars(grid)
    nodes, rows = list(start_buses), set[int]()
    for node in nodes:
        incident = np.flatnonzero((ends[:, 0] == node) | (ends[:, 1] == node))
        switches, equipment = incident[is_switch[incident]], incident[~is_switch[incident]]
        if not len(switches):
            continue
        rows.update(equipment.tolist())
        has_equipment = len(equipment) > 0 or not grid.buses.is_zero_injection[node]
        if (is_busbar[node] and len(switches) > MAX_RING_SWITCH_COUNT) or (has_equipment and node not in start_buses):
            continue
        rows.update(switches.tolist())
        nodes += [other for other in np.unique(ends[switches]).tolist() if other not in nodes]
    return nodes, sorted(rows)


class ProvenanceSources:
    """The sensors around one element, and the areas whose states and frames describe them."""

    def __init__(self, system: System, element: Element) -> None:
        self._system = system
        self._element = element
        branches, sensors, index = system.grid.branches, system.sensors, ElementIndex(system)
        if element.kind == "bus":
            is_incident = (branches.from_bus_index == element.index) | (branches.to_bus_index == element.index)
            branch_rows, bus_rows = np.flatnonzero(is_incident).tolist(), [element.index]
        else:
            branch = element.index if element.kind == "branch" else int(system.breakers.branch_index[element.index])
            branch_rows, bus_rows = [branch], [int(branches.from_bus_index[branch]), int(branches.to_bus_index[branch])]
        own_rows = branch_rows
        if element.kind != "bus":
            bus_rows, bay_rows = _list_bay_elements(system.grid, bus_rows)
            branch_rows = sorted({*branch_rows, *bay_rows})
        on_buses = {sensor for row in bus_rows for sensor in index.find_element_sensors(row, is_branch=False)}
        on_branches = {sensor for row in branch_rows for sensor in index.find_element_sensors(row, is_branch=True)}
        on_own_rows = {sensor for row in own_rows for sensor in index.find_element_sensors(row, is_branch=True)}
        self._own_sensors = on_buses if element.kind == "bus" else on_own_rows
        if element.kind == "breaker":
            self._own_sensors = {
                sensor
                for sensor in on_own_rows
                if sensors.kind[sensor] == SensorKind.BREAKER and system.sensor_target_index[sensor] == element.index
            }
        self.sensors = sorted(on_buses | on_branches)
        buses = {*bus_rows, *branches.from_bus_index[branch_rows], *branches.to_bus_index[branch_rows]}
        self.areas = sorted({locate_element(system, Element("bus", int(bus)))[0] for bus in buses})

    def describe_provenance(
        self, version: int, as_of_us: int, states: Mapping[int, State], frames: Mapping[int, Frame], slots: RecordArray
    ) -> Provenance:
        system, element = self._system, self._element
        area, row = locate_element(system, element)
        values = describe_values(states[area], element.kind, row) | describe_settings(
            system, states[area], area, element
        )
        own: list[ReviewedReading] = []
        adjacent: list[ReviewedReading] = []
        silent = []
        for sensor, (stamp, value) in zip(self.sensors, slots.tolist(), strict=True):
            if stamp:
                reading = ReviewedReading(
                    **asdict(describe_reading(system, sensor, stamp, value, as_of_us)),
                    status=self._find_status(sensor, as_of_us - (stamp >> 8), value, states, frames),
                    residual_sigmas=self._compute_residual(sensor, value, states),
                )
                (own if sensor in self._own_sensors else adjacent).append(reading)
            elif sensor in self._own_sensors:
                silent.append(system.sensors.id[sensor].decode())
        return Provenance(
            version=version,
            as_of=format_time(as_of_us),
            element_kind=element.kind,
            element_id=get_element_id(system, element),
            values={name: _explain_value(value) for name, value in values.items()},
            readings=own,
            adjacent_readings=adjacent,
            silent_sensor_ids=silent,
        )

    def _find_home_bus(self, sensor: int) -> int:
        sensors, rows = self._system.sensors, [sensor]
        return int(
            find_home_buses(self._system.grid, sensors.kind[rows], sensors.element_index[rows], sensors.side[rows])[0]
        )

    def _find_status(
        self, sensor: int, age_us: int, value: float, states: Mapping[int, State], frames: Mapping[int, Frame]
    ) -> str:
        system = self._system
        area, bus_row = locate_element(system, Element("bus", self._find_home_bus(sensor)))
        state, frame = states[area], frames[area]
        area_reason = Reason(state.buses["reason"][bus_row, 0])
        if area_reason == Reason.NO_FRAME:
            return "no_frame"
        for table in (state.rejections, frame.excluded):
            if len(reasons := table["reason"][table["sensor_index"] == sensor]):
                return RejectionReason(reasons[0]).name.lower()
        max_age_us = compute_max_reading_age_us(system.sensors, slice(sensor, sensor + 1)).item()
        if age_us > max_age_us and not system.sensors.is_on_change[sensor]:
            return "expired"
        if system.sensors.kind[sensor] != SensorKind.BREAKER:
            quantity = frame.quantities[system.sensor_target_index[sensor] - system.partition.quantity_start[area]]
            if system.sensors.is_on_change[sensor] and not quantity["flags"] & QuantityFlag.ON_CHANGE:
                return "expired"
            return "not_converged" if area_reason == Reason.NOT_CONVERGED else "used"
        # The version has the evidence after its crew reports were judged, which a rebuilt frame lacks.
        breaker = state.breakers[system.sensor_target_index[sensor] - system.partition.breaker_start[area]]
        if breaker["evidence"] != Evidence.FRESH:
            return Evidence(breaker["evidence"]).name.lower()
        return "used" if value == breaker["last_report_position"] else "superseded"

    def _compute_residual(self, sensor: int, value: float, states: Mapping[int, State]) -> float | None:
        system, sensors = self._system, self._system.sensors
        kind, bus = SensorKind(QUANTITY_KINDS[sensors.kind[sensor]]), self._find_home_bus(sensor)
        if IS_DISCRETE[kind]:
            return None
        area, row = locate_element(system, Element("bus", bus))
        bus_values = states[area].buses["value"][row].tolist()
        if kind < FIRST_BRANCH_KIND:
            estimate = bus_values[kind]  # BUS_COLUMNS has the order of the sensor kinds.
        else:
            area, row = locate_element(system, Element("branch", int(sensors.element_index[sensor])))
            p_mw, q_mvar = states[area].branches["value"][row, 2 * sensors.side[sensor] :][:2].tolist()
            estimate = p_mw if kind == SensorKind.P_FLOW_MW else q_mvar
            if kind == SensorKind.CURRENT_KA:
                apparent_mva, voltage_kv = math.hypot(p_mw, q_mvar), bus_values[0] * system.grid.buses.base_kv[bus]
                estimate = apparent_mva / (math.sqrt(3) * voltage_kv) if apparent_mva and voltage_kv else apparent_mva
        estimate /= compute_unit_scales(system.grid, select_rows(sensors, np.array([sensor]))).item()
        residual = (value - estimate + 180) % 360 - 180 if kind == SensorKind.ANGLE_DEG else value - estimate
        return round(float(residual / sensors.sigma[sensor]), 3) if math.isfinite(residual) else None


def _explain_value(value: LabelledValue) -> ExplainedValue:
    sentences = [REASON_EXPLANATIONS[Reason[value.reason.upper()]]]
    sentences += [FLAG_EXPLANATIONS[flag] for flag in value.flags if flag in FLAG_EXPLANATIONS]
    return ExplainedValue(**asdict(value), explanation=" ".join(sentences))
