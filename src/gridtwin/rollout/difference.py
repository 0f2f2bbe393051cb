"""What one model changes in another, for an administrator to read."""

from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass, fields, replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from gridtwin.model.catalog import get_element_keys, get_element_sides, get_keys
from gridtwin.model.sensors import ELEMENT_TYPES, ElementType, SensorKind
from gridtwin.model.system import System, get_gateway_areas
from gridtwin.model.tables import find_rows, join_text, select_rows
from gridtwin.model.validation import format_value, get_element_ids

MAX_LISTED_COUNT = 10
"""For each table and kind of change."""


@dataclass(frozen=True)
class _Table:
    key: NDArray[Any]
    name: NDArray[Any]
    columns: Mapping[str, NDArray[Any]]
    formatters: Mapping[str, Callable[[int], str]]
    """For each column whose values are keys or codes, the text of a row."""


@dataclass(frozen=True)
class TableDifference:
    table: str
    added_count: int
    removed_count: int
    changed_count: int
    lines: list[str]


def compare_models(old: System, new: System) -> list[TableDifference]:
    """Return the tables that differ."""
    old_tables, new_tables = _describe_tables(old), _describe_tables(new)
    differences = (_compare_tables(name, table, new_tables[name]) for name, table in old_tables.items())
    return [difference for difference in differences if difference.lines]


def format_differences(differences: list[TableDifference]) -> Iterator[str]:
    for item in differences:
        yield f"{item.table}: {item.added_count} added, {item.removed_count} removed, {item.changed_count} changed"
        yield from (f"  {line}" for line in item.lines)


def _describe_table(table: Any, key: NDArray[Any], name: NDArray[Any], **columns: NDArray[Any]) -> _Table:
    """`columns` stand in for the columns of row indices."""
    names = (field.name for field in fields(table) if not field.name.endswith("index"))
    own = {name: getattr(table, name) for name in names if not name.startswith("gateway_")}
    return _Table(key, name, own | columns, {})


def _describe_bus_elements(table: Any) -> _Table:
    """A row without an ID is identified by its `bus_id` and its number among the rows of that bus."""
    table = select_rows(table, np.argsort(table.bus_id, kind="stable"))
    names = join_text(
        1 + np.arange(len(table)) - np.searchsorted(table.bus_id, table.bus_id), b" at bus ", table.bus_id
    )
    return _describe_table(table, names, names)


def _describe_tables(system: System) -> dict[str, _Table]:
    grid, sensors, keys = system.grid, system.sensors, get_keys(system)
    buses, branches, generators, taps, steps = grid.buses, grid.branches, grid.generators, grid.taps, grid.shunt_steps
    substations, substation = grid.substations, buses.substation_index
    branch_names = join_text(
        branches.id, b" (bus ", buses.id[branches.from_bus_index], b" to ", buses.id[branches.to_bus_index], b")"
    )

    def format_element(row: int) -> str:
        element_type, index = ELEMENT_TYPES[sensors.kind[[row]]], sensors.element_index[[row]]
        if element_type[0] == ElementType.BRANCH:
            return str(branch_names[index[0]].decode())
        return str(get_element_ids(grid, element_type, index)[0])

    formatters = {
        "element_id": format_element,
        "unit": format_element,
        "kind": lambda row: SensorKind(int(sensors.kind[row])).name.lower(),
    }
    sensor_table = _describe_table(
        sensors,
        keys.sensor_key,
        sensors.id,
        gateway_id=sensors.gateway_id[sensors.gateway_index],
        element_id=get_element_keys(grid, sensors, keys.branch_key),
        unit=get_element_sides(grid, sensors) - sensors.side,
    )
    gateway_columns: dict[str, NDArray[Any]] = {
        "area": get_gateway_areas(system),
        "flush_interval_s": sensors.gateway_flush_interval_s,
    }
    return {
        "base": _Table(np.zeros(1), np.array([b"power"]), {"base_mva": np.array([grid.base_mva])}, {}),
        "importer": _Table(np.zeros(1), np.array([b"model"]), {"revision": np.array([grid.importer_revision])}, {}),
        "buses": _describe_table(
            buses,
            buses.id,
            buses.id,
            area=np.repeat(np.arange(system.partition.area_count), np.diff(system.partition.bus_start)),
            substation=substations.name[substation],
            position=np.round(substations.x_km + 1j * substations.y_km, 2)[substation],
        ),
        "branches": _describe_table(branches, keys.branch_key, branch_names),
        "generators": _describe_table(generators, generators.id, generators.id, bus=buses.id[generators.bus_index]),
        "tap positions": _describe_table(
            taps,
            join_text(keys.branch_key[taps.branch_index], b" ", taps.position),
            join_text(branches.id[taps.branch_index], b" at ", taps.position),
        ),
        "shunt steps": _describe_table(
            steps, *[join_text(steps.shunt_id, b" at ", steps.step)] * 2, bus=buses.id[steps.bus_index]
        ),
        "voltage-dependent loads": _describe_bus_elements(grid.dependent_loads),
        "compensators": _describe_bus_elements(grid.compensators),
        "capability curve points": _describe_bus_elements(grid.capability_curves),
        "gateways": _Table(sensors.gateway_id, sensors.gateway_id, gateway_columns, {}),
        "sensors": replace(sensor_table, formatters=formatters),
    }


def _compare_tables(name: str, old: _Table, new: _Table) -> TableDifference:
    old_row, is_kept = find_rows(old.key, new.key)
    if name == "sensors":  # One with another meaning has another key, and is listed as changed.
        unmatched = np.flatnonzero(np.bincount(old_row[is_kept], minlength=len(old.key)) == 0)
        rows, is_found = find_rows(old.name[unmatched], new.name[~is_kept])
        added = np.flatnonzero(~is_kept)[is_found]
        old_row[added], is_kept[added] = unmatched[rows[is_found]], True
    new_rows, old_rows = np.flatnonzero(is_kept), old_row[is_kept]
    is_removed = np.ones(len(old.key), np.bool_)
    is_removed[old_rows] = False
    is_different = {}
    for column, values in new.columns.items():
        before, after = old.columns[column][old_rows], values[new_rows]
        is_different[column] = (before != after) & ((before == before) | (after == after))
    is_moved = is_different.pop("position", np.zeros(0, np.bool_))
    changed = np.flatnonzero(np.logical_or.reduce(list(is_different.values())))
    # A renumbered branch is listed after the branches whose properties changed.
    is_substantial = np.logical_or.reduce([mask[changed] for column, mask in is_different.items() if column != "id"])
    changed = changed[np.argsort(~is_substantial, kind="stable")]

    def describe_change(index: int) -> str:
        parts = (
            f"{column} {_format_cell(old, column, old_rows[index])} -> {_format_cell(new, column, new_rows[index])}"
            for column, mask in is_different.items()
            if mask[index]
        )
        return f"~ {_format_name(new, new_rows[index])}: {', '.join(parts)}"

    added, removed = np.flatnonzero(~is_kept), np.flatnonzero(is_removed)
    lines = [f"+ {_format_name(new, row)}" for row in added[:MAX_LISTED_COUNT]]
    lines += [f"- {_format_name(old, row)}" for row in removed[:MAX_LISTED_COUNT]]
    lines += map(describe_change, changed[:MAX_LISTED_COUNT])
    if (unlisted_count := len(added) + len(removed) + len(changed) - len(lines)) > 0:
        lines.append(f"and {unlisted_count} more")
    if is_moved.any():
        lines.append(f"{is_moved.sum()} have another position on the map")
    return TableDifference(name, len(added), len(removed), len(changed), lines)


def _format_name(table: _Table, row: int) -> str:
    return format_value(table.name[row]).strip("'")


def _format_cell(table: _Table, column: str, row: int) -> str:
    return table.formatters[column](row) if column in table.formatters else format_value(table.columns[column][row])
