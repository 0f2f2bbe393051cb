"""Carries an area's estimate into the rows of the next model, as its warm start."""

from dataclasses import replace

import numpy as np

from gridtwin.arrays import Int64Array, RecordArray
from gridtwin.model.catalog import get_sensor_keys, list_element_keys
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
    return replace(moved, rejections=_move_rejections(state.rejections, area, old, new))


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
