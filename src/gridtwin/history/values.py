"""Reads one element's labelled values from an area's state, and describes sensors' readings."""

from typing import Any, cast

import numpy as np

from gridtwin.history.messages import Element
from gridtwin.model.export.selection import get_flag_names, round_sigmas, round_values, select_settings
from gridtwin.model.sensors import ElementType, Position, Quality, SensorKind
from gridtwin.model.state import BRANCH_COLUMNS, BUS_COLUMNS, Label, Reason, SettingKind, State
from gridtwin.model.system import System
from gridtwin.model.times import format_time
from gridtwin.protocol.history import ElementKind, LabelledValue, SensorReading
from gridtwin.protocol.operator import LabelName
from gridtwin.protocol.sensor_info import describe_sensor
from gridtwin.telemetry.layout import CONFLICT_BIT


def locate_element(system: System, element: Element) -> tuple[int, int]:
    """Return the element's area, and its row in that area's state."""
    starts = get_area_starts(system, element.kind)
    area = int(np.searchsorted(starts, element.index, side="right")) - 1
    return area, element.index - int(starts[area])


def get_area_starts(system: System, kind: ElementKind) -> Any:
    partition = system.partition
    return {"bus": partition.bus_start, "branch": partition.branch_start, "breaker": partition.breaker_start}[kind]


def get_element_id(system: System, element: Element) -> int | str:
    if element.kind == "breaker":
        return str(system.sensors.id[system.breakers.sensor_index[element.index]].decode())
    return int((system.grid.buses if element.kind == "bus" else system.grid.branches).id[element.index])


def describe_values(state: State, kind: ElementKind, row: int) -> dict[str, LabelledValue]:
    if kind == "breaker":
        breaker = state.breakers[row]
        return {"position": _label_value(breaker, Position(breaker["position"]).name.lower(), None)}
    columns, records = (BUS_COLUMNS, state.buses[row]) if kind == "bus" else (BRANCH_COLUMNS, state.branches[row])
    numbers = zip(round_values(records["value"]).tolist(), round_sigmas(records["sigma"]).tolist(), strict=True)
    values = {name: _label_value(record, *pair) for name, record, pair in zip(columns, records, numbers, strict=True)}
    if kind == "bus":
        values["energized"] = _label_value(state.energized[row], bool(state.energized[row]["value"]), None)
    return values


def describe_settings(system: System, state: State, area: int, element: Element) -> dict[str, LabelledValue]:
    """Return the settings of a branch or a bus. The name of a shunt's or generator's ends in a colon and its ID."""
    rows = select_settings(system, state, [area])
    is_on_branch = rows.element_type == ElementType.BRANCH
    located = np.where(is_on_branch, rows.values["element_index"], rows.bus_index)
    is_selected = (located == element.index) & np.where(is_on_branch, element.kind == "branch", element.kind == "bus")
    values = {}
    for row in np.flatnonzero(is_selected):
        record = rows.values[row]
        suffix = f":{rows.element_id[row]}" if rows.element_type[row] > ElementType.BRANCH else ""
        numbers = round_values(record["value"]).item(), round_sigmas(record["sigma"]).item()
        values[SettingKind(record["kind"]).name.lower() + suffix] = _label_value(record, *numbers)
    return values


def _label_value(record: Any, value: bool | float | str, sigma: float | None) -> LabelledValue:
    is_known = record["label"] != Label.UNKNOWN
    return LabelledValue(
        value=value if is_known else None,
        sigma=sigma if is_known else None,
        label=cast(LabelName, Label(record["label"]).name.lower()),
        reason=Reason(record["reason"]).name.lower(),
        flags=get_flag_names(int(record["flags"])),
    )


def describe_reading(system: System, sensor_index: int, stamp: int, value: float, as_of_us: int) -> SensorReading:
    """`stamp` and `value` are those of the sensor's slot."""
    sensor = describe_sensor(system, sensor_index)
    is_breaker = system.sensors.kind[sensor_index] == SensorKind.BREAKER
    return SensorReading(
        sensor_id=sensor.sensor_id,
        kind=sensor.kind,
        element_id=sensor.element_id,
        side=sensor.side,
        event_time=format_time(stamp >> 8),
        age_s=(as_of_us - (stamp >> 8)) / 1e6,
        value=Position(int(value)).name.lower() if is_breaker else value,
        quality=[str(flag.name).lower() for flag in Quality(stamp & 0xFF & ~CONFLICT_BIT)],
        is_conflict=bool(stamp & CONFLICT_BIT),
    )
