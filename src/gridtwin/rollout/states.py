"""Carries an area's estimate into the rows of the next model, as its warm start."""

from collections.abc import Mapping
from dataclasses import replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from gridtwin.arrays import BoolArray, IndexArray, Int64Array, RecordArray, TextArray
from gridtwin.model.catalog import list_element_keys
from gridtwin.model.importers.system import MAX_GATEWAY_SENSOR_COUNT
from gridtwin.model.sensors import ElementType
from gridtwin.model.settings import SETTING_ELEMENT_TYPES, find_setting_areas
from gridtwin.model.state import State, concatenate_records, create_unknown_area_state
from gridtwin.model.system import System, get_gateway_areas
from gridtwin.model.tables import find_rows

_ELEMENT_KINDS = {"buses": "bus", "energized": "bus", "branches": "branch", "breakers": "breaker"}


def list_source_areas(area: int, old: System, new: System) -> list[int]:
    """Return `area`, then the other areas of `old` that had any of its buses, branches, breakers or gateways."""
    areas = set[int]()
    for kind, starts in _get_starts(old).items():
        added_keys = np.setdiff1d(_list_keys(new, area, kind), _list_keys(old, area, kind), assume_unique=True)
        if len(added_keys):
            rows = np.flatnonzero(np.isin(list_element_keys(old, kind), added_keys))
            areas.update((np.searchsorted(starts, rows, side="right") - 1).tolist())
    if len(added_ids := np.setdiff1d(_list_gateway_ids(new, area), _list_gateway_ids(old, area))):
        areas.update(get_gateway_areas(old)[np.isin(old.sensors.gateway_id, added_ids)].tolist())
    return [area, *sorted(areas - {area})]


def move_states(states: Mapping[int, State], area: int, old: System, new: System) -> State:
    """Return the state of `area` in the rows of `new`, from `states` by area of `old`. What they lack is unknown."""
    moved = create_unknown_area_state(new.partition, area)
    for source_area, state in states.items():
        for name, kind in _ELEMENT_KINDS.items():
            rows, is_kept = find_rows(_list_keys(old, source_area, kind), _list_keys(new, area, kind))
            getattr(moved, name)[is_kept] = getattr(state, name)[rows[is_kept]]
    rejections = concatenate_records([state.rejections for state in states.values()])
    settings = concatenate_records([state.settings for state in states.values()])
    return replace(
        moved,
        rejections=_move_rejections(rejections, area, old, new),
        settings=_move_settings(settings, area, old, new),
    )


def find_moved_sensors(old_rows: NDArray[Any], area: int, old: System, new: System) -> tuple[IndexArray, BoolArray]:
    """Return the row in `new` of each sensor of `old`, and whether `area` has it.

    A gateway that moves gets other sensor keys, so a sensor is identified by its gateway ID and wire index.
    """
    start, end = new.gateway_sensor_start[new.partition.gateway_start[area : area + 2]]
    gateway_ids = old.sensors.gateway_id[old.sensors.gateway_index[old_rows]]
    gateway, has_gateway = find_rows(_list_gateway_ids(new, area), gateway_ids)
    new_rows = np.arange(start, end, dtype=np.int32)
    new_gateway = new.sensors.gateway_index[new_rows] - new.partition.gateway_start[area]
    addresses = _create_addresses(new, new_rows, new_gateway)
    rows, is_found = find_rows(addresses, _create_addresses(old, old_rows, gateway))
    return start + rows, is_found & has_gateway


def _create_addresses(system: System, rows: NDArray[Any], gateway: IndexArray) -> Int64Array:
    first_rows = system.gateway_sensor_start[system.sensors.gateway_index[rows]]
    wire_index = rows - first_rows if system.keys is None else system.keys.wire_index[rows]
    return np.asarray(gateway.astype(np.int64) * MAX_GATEWAY_SENSOR_COUNT + wire_index)


def _move_settings(settings: RecordArray, area: int, old: System, new: System) -> RecordArray:
    moved, is_kept = settings.copy(), np.ones(len(settings), np.bool_)
    element_types = SETTING_ELEMENT_TYPES[settings["kind"]]
    for element_type in np.unique(element_types).tolist():
        rows = element_types == element_type
        old_keys, new_keys = (_list_equipment_keys(system, element_type) for system in (old, new))
        moved["element_index"][rows], is_kept[rows] = find_rows(new_keys, old_keys[settings["element_index"][rows]])
    moved = moved[is_kept]
    return np.sort(moved[find_setting_areas(new, moved) == area], order=["kind", "element_index"])


def _list_equipment_keys(system: System, element_type: int) -> NDArray[Any]:
    """A generator's or a shunt's ID may be a row number, so its bus must be the same too."""
    grid = system.grid
    if element_type in (ElementType.BUS, ElementType.BRANCH):
        return list_element_keys(system, ElementType(element_type).name.lower())
    if element_type == ElementType.GENERATOR:
        return grid.generators.id + 1j * grid.buses.id[grid.generators.bus_index]
    return grid.shunt_steps.shunt_id + 1j * grid.buses.id[grid.shunt_steps.bus_index]


def _get_starts(system: System) -> dict[str, IndexArray]:
    partition = system.partition
    return {"bus": partition.bus_start, "branch": partition.branch_start, "breaker": partition.breaker_start}


def _list_keys(system: System, area: int, kind: str) -> Int64Array:
    return list_element_keys(system, kind, slice(*_get_starts(system)[kind][area : area + 2]))


def _list_gateway_ids(system: System, area: int) -> TextArray:
    return system.sensors.gateway_id[slice(*system.partition.gateway_start[area : area + 2])]


def _move_rejections(rejections: RecordArray, area: int, old: System, new: System) -> RecordArray:
    if not len(rejections):
        return rejections
    rows, is_kept = find_moved_sensors(rejections["sensor_index"], area, old, new)
    moved = rejections[is_kept]
    moved["sensor_index"] = rows[is_kept]
    return moved[np.argsort(moved["sensor_index"], kind="stable")]
