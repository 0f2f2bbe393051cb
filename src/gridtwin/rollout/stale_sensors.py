"""Refuses a sensor list that still has the old row numbers, which would put its sensors on other elements."""

import numpy as np

from gridtwin.arrays import BoolArray, IndexArray
from gridtwin.errors import InvalidInputError
from gridtwin.model.catalog import get_branch_keys, get_element_keys, get_element_sides, get_keys, list_units
from gridtwin.model.grid import Grid
from gridtwin.model.sensors import ELEMENT_TYPES, ElementType, Sensors
from gridtwin.model.system import System
from gridtwin.model.tables import find_rows, select_rows
from gridtwin.model.validation import get_element_ids

_Unit = tuple[int, int]
"""The ID of a generator or shunt, and that of its bus."""


def refuse_stale_sensors(previous: System, grid: Grid, sensors: Sensors, branch_key: IndexArray) -> None:
    """Raise InvalidInputError if a sensor keeps its `element_id`, although its element remains with another ID."""
    old_grid, old_sensors = previous.grid, previous.sensors
    new_row, is_kept = find_rows(branch_key, get_branch_keys(previous))
    is_renumbered = is_kept.copy()
    is_renumbered[is_kept] = grid.branches.id[new_row[is_kept]] != old_grid.branches.id[is_kept]
    if (row := _find_stale_sensor(previous, grid, sensors, ElementType.BRANCH, is_renumbered, branch_key)) is not None:
        branch = old_sensors.element_index[row]
        problem = f"its branch is now branch {grid.branches.id[new_row[branch]]}"
        raise _create_error(old_sensors.id[row], old_grid.branches.id[branch], problem, "branch")
    for (unit_type, old_id, old_bus), (_, new_id, new_bus) in zip(list_units(old_grid), list_units(grid), strict=True):
        old_units = list(zip(old_id.tolist(), old_grid.buses.id[old_bus].tolist(), strict=True))
        new_units = set(zip(new_id.tolist(), grid.buses.id[new_bus].tolist(), strict=True))
        buses_with_new_ids = {bus_id for _, bus_id in new_units.difference(old_units)}
        is_renumbered = np.array([unit not in new_units and unit[1] in buses_with_new_ids for unit in old_units], bool)
        exchanged_units = _find_exchanged_units(old_grid, grid, unit_type)
        is_renumbered |= np.array([unit in exchanged_units for unit in old_units], bool)
        if (row := _find_stale_sensor(previous, grid, sensors, unit_type, is_renumbered, branch_key)) is not None:
            (unit_id, bus_id), name = old_units[old_sensors.element_index[row]], unit_type.name.lower()
            raise _create_error(old_sensors.id[row], unit_id, f"its {name} at bus {bus_id} has another ID now", name)


def _find_exchanged_units(old_grid: Grid, grid: Grid, unit_type: ElementType) -> set[_Unit]:
    """Return the units whose limits or steps have changed, and now belong to another changed unit of their bus."""
    old, new = _list_unit_parameters(old_grid, unit_type), _list_unit_parameters(grid, unit_type)
    added = {(unit[1], parameters) for unit, parameters in new.items() if old.get(unit) != parameters}
    return {unit for unit, parameters in old.items() if new.get(unit) != parameters and (unit[1], parameters) in added}


def _list_unit_parameters(grid: Grid, unit_type: ElementType) -> dict[_Unit, bytes]:
    """Omit the units with a source ID, since a reordering does not change their IDs."""
    if unit_type == ElementType.GENERATOR:
        table = select_rows(grid.generators, grid.generators.source_id == b"")
        ids, bus_index = table.id, table.bus_index
        rows = np.column_stack([table.min_p_mw, table.max_p_mw, table.min_q_mvar, table.max_q_mvar])
    else:
        steps = grid.shunt_steps
        steps = select_rows(steps, ~np.isin(steps.shunt_id, steps.shunt_id[steps.source_id != b""]))
        ids, bus_index = steps.shunt_id, steps.bus_index
        rows = np.column_stack([steps.step, steps.conductance_pu, steps.susceptance_pu])
    parameters: dict[_Unit, bytes] = {}
    for unit_id, bus_id, row in zip(ids.tolist(), grid.buses.id[bus_index].tolist(), rows, strict=True):
        parameters[unit_id, bus_id] = parameters.get((unit_id, bus_id), b"") + row.tobytes()
    return parameters


def _find_stale_sensor(
    previous: System,
    grid: Grid,
    sensors: Sensors,
    element_type: ElementType,
    is_renumbered: BoolArray,
    branch_key: IndexArray,
) -> int | None:
    """Return the row in `previous` of a sensor that is on a renumbered element, and names the same ID in `sensors`."""
    old = previous.sensors
    old_rows = np.flatnonzero(ELEMENT_TYPES[old.kind] == element_type)
    old_rows = old_rows[is_renumbered[old.element_index[old_rows]]]
    rows = np.flatnonzero(ELEMENT_TYPES[sensors.kind] == element_type)
    if not len(old_rows) or not len(rows):
        return None
    found, is_found = find_rows(sensors.id[rows], old.id[old_rows])
    old_rows, rows = old_rows[is_found], rows[found[is_found]]
    types = np.full(len(rows), element_type)
    old_ids = get_element_ids(previous.grid, types, old.element_index[old_rows])
    is_stale = old_ids == get_element_ids(grid, types, sensors.element_index[rows])
    if is_stale.any():
        # A sensor that returns to an element that it has had undoes a change.
        retired, rows = get_keys(previous).retired, rows[is_stale]
        earlier = set(zip(retired.id.tolist(), retired.element_key.tolist(), retired.side.tolist(), strict=True))
        columns = sensors.id, get_element_keys(grid, sensors, branch_key), get_element_sides(grid, sensors)
        is_stale[is_stale] = [item not in earlier for item in zip(*(c[rows].tolist() for c in columns), strict=True)]
    stale = old_rows[is_stale]
    return int(stale[np.argmax(old.element_index[stale])]) if len(stale) else None


def _create_error(sensor_id: bytes, element_id: int, problem: str, element_name: str) -> InvalidInputError:
    return InvalidInputError(
        f"sensor {sensor_id.decode()!r} still has {element_id=:d}, but {problem}; expected a sensor list with the new "
        f"model's {element_name} IDs. If the sensor is to move, remove it in this change and add it in the next."
    )
