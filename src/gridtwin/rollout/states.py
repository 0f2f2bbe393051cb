"""Carries an area's estimate into the rows of the next model, as its warm start."""

from dataclasses import replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from gridtwin.arrays import Int64Array, RecordArray
from gridtwin.model.catalog import get_sensor_keys, list_element_keys
from gridtwin.model.sensors import ElementType
from gridtwin.model.settings import SETTING_ELEMENT_TYPES
from gridtwin.model.state import State, create_unknown_area_state
from gridtwin.model.system import System
from gridtwin.model.tables import find_rows


def move_state(state: State, area: int, old: System, new: System) -> State:
    """Return `state` in the rows of `new`. What the area did not have in `old` is unknown."""
    moved = create_unknown_area_state(new.partition, area)
    old_keys, new_keys = _list_keys(old, area), _list_keys(new, area)
    for name, keys in new_keys.items():
        rows, is_kept = find_rows(old_keys[name], keys)
        getattr(moved, name)[is_kept] = getattr(state, name)[rows[is_kept]]
    rejections = _move_rejections(state.rejections, area, old, new)
    return replace(moved, rejections=rejections, settings=_move_settings(state.settings, old, new))


def _move_settings(settings: RecordArray, old: System, new: System) -> RecordArray:
    moved, is_kept = settings.copy(), np.ones(len(settings), np.bool_)
    element_types = SETTING_ELEMENT_TYPES[settings["kind"]]
    for element_type in np.unique(element_types).tolist():
        rows = element_types == element_type
        old_keys, new_keys = (_list_equipment_keys(system, element_type) for system in (old, new))
        moved["element_index"][rows], is_kept[rows] = find_rows(new_keys, old_keys[settings["element_index"][rows]])
    return moved[is_kept]


def _list_equipment_keys(system: System, element_type: int) -> NDArray[Any]:
    """A generator's or a shunt's ID may be a row number, so its bus must be the same too."""
    grid = system.grid
    if element_type in (ElementType.BUS, ElementType.BRANCH):
        return list_element_keys(system, ElementType(element_type).name.lower())
    if element_type == ElementType.GENERATOR:
        return grid.generators.id + 1j * grid.buses.id[grid.generators.bus_index]
    return grid.shunt_steps.shunt_id + 1j * grid.buses.id[grid.shunt_steps.bus_index]


def _list_keys(system: System, area: int) -> dict[str, Int64Array]:
    partition = system.partition
    tables = {"bus": partition.bus_start, "branch": partition.branch_start, "breaker": partition.breaker_start}
    bus, branch, breaker = (
        list_element_keys(system, kind, slice(*start[area : area + 2])) for kind, start in tables.items()
    )
    return {"buses": bus, "energized": bus, "branches": branch, "breakers": breaker}


def _move_rejections(rejections: RecordArray, area: int, old: System, new: System) -> RecordArray:
    if not len(rejections):
        return rejections
    start, end = new.gateway_sensor_start[new.partition.gateway_start[area : area + 2]]
    keys = get_sensor_keys(old, rejections["sensor_index"])
    rows, is_kept = find_rows(get_sensor_keys(new, np.arange(start, end, dtype=np.int32)), keys)
    moved = rejections[is_kept]
    moved["sensor_index"] = start + rows[is_kept]
    return moved[np.argsort(moved["sensor_index"], kind="stable")]
