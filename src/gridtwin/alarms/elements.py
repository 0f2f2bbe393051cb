"""The identities, names and locations of everything that can have an alarm.

Each is derived when it is needed: as Python objects, those of 380,000 switches and their nodes take 0.5 GiB.
"""

from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from functools import cache, cached_property
from typing import Any

import numpy as np

from gridtwin.arrays import BoolArray, IndexArray, Int64Array, TextArray
from gridtwin.model.catalog import get_branch_keys
from gridtwin.model.system import System, get_gateway_areas
from gridtwin.protocol.names import format_display_name


class ComputedColumn(Sequence[Any]):
    def __init__(self, row_count: int, compute_item: Callable[[int], Any]) -> None:
        self._row_count, self._compute_item = row_count, compute_item

    def __len__(self) -> int:
        return self._row_count

    def __getitem__(self, row: Any) -> Any:
        return self._compute_item(row)

    def __iter__(self) -> Iterator[Any]:
        return map(self._compute_item, range(self._row_count))


class IntegerColumn(ComputedColumn):
    """Of distinct values."""

    def __init__(self, values: Int64Array | IndexArray) -> None:
        super().__init__(len(values), values.item)
        self._values = np.asarray(values, np.int64)

    @cached_property
    def _order(self) -> Int64Array:
        return np.argsort(self._values)

    def find_row(self, value: int | str) -> int | None:
        if len(self) == 0 or not str(value).removeprefix("-").isdecimal():
            return None
        row = int(self._order[min(int(self._values.searchsorted(int(value), sorter=self._order)), len(self) - 1)])
        return row if self[row] == int(value) else None


@dataclass(frozen=True)
class Elements:
    keys: Sequence[int | str]
    """The identities that outlast a change of the model. Like `ids`, an IntegerColumn for buses and branches."""
    ids: Sequence[int | str]
    names: Sequence[str]
    areas: IndexArray
    buses: IndexArray | None = None
    branch_ends: Sequence[tuple[int, int]] = ()
    """Of breakers: (branch key, side). Their `ids` change with their first status sensor."""


def _list_names(noun: str, ids: Sequence[Any], names: TextArray) -> ComputedColumn:
    @cache
    def find_shared_names() -> BoolArray:
        _, inverse, counts = np.unique(names, return_inverse=True, return_counts=True)
        return np.asarray(counts[inverse] > 1)

    return ComputedColumn(
        len(names), lambda row: format_display_name(noun, ids[row], names[row].decode(), find_shared_names()[row])
    )


def describe_elements(system: System) -> dict[str, Elements]:
    """Return the elements of each kind, with the names of `protocol.names.list_display_names`."""
    grid, breakers, area_count = system.grid, system.breakers, system.partition.area_count
    buses, branches = grid.buses, grid.branches
    bus_areas = np.repeat(np.arange(area_count, dtype=np.int32), np.diff(system.partition.bus_start))
    breaker_buses = np.stack([branches.from_bus_index, branches.to_bus_index])[breakers.side, breakers.branch_index]
    bus_ids, branch_ids = IntegerColumn(buses.id), IntegerColumn(branches.id)
    branch_keys = IntegerColumn(get_branch_keys(system))
    bus_names, branch_names = _list_names("Bus", bus_ids, buses.name), _list_names("Branch", branch_ids, branches.name)
    substation_names = _list_names("Substation", range(len(grid.substations)), grid.substations.name)

    def get_branch_end(row: int) -> tuple[int, int]:
        return branch_keys[breakers.branch_index[row]], breakers.side.item(row)

    def get_breaker_name(row: int) -> str:
        branch, bus = breakers.branch_index[row], breaker_buses[row]
        home = bus_names[bus] if branches.kind[branch] else substation_names[buses.substation_index[bus]]
        return f"{home}: {branch_names[branch]}"

    gateway_ids, areas = [name.decode() for name in system.sensors.gateway_id.tolist()], range(area_count)
    return {
        "bus": Elements(bus_ids, bus_ids, bus_names, bus_areas, np.arange(len(bus_areas), dtype=np.int32)),
        "branch": Elements(
            branch_keys, branch_ids, branch_names, bus_areas[branches.from_bus_index], branches.from_bus_index
        ),
        "breaker": Elements(
            ComputedColumn(len(breakers), lambda row: "{}/{}".format(*get_branch_end(row))),
            ComputedColumn(len(breakers), lambda row: system.sensors.id[breakers.sensor_index[row]].decode()),
            ComputedColumn(len(breakers), get_breaker_name),
            bus_areas[breaker_buses],
            breaker_buses,
            ComputedColumn(len(breakers), get_branch_end),
        ),
        "gateway": Elements(gateway_ids, gateway_ids, gateway_ids, get_gateway_areas(system)),
        "area": Elements(areas, areas, [f"Area {area}" for area in areas], np.array(areas, np.int32)),
    }
