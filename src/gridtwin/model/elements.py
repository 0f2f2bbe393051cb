"""Translation between users' identifiers and the rows of the model."""

from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from gridtwin.arrays import Int64Array, TextArray
from gridtwin.errors import NotFoundError
from gridtwin.model.sensors import ELEMENT_TYPES, ElementType
from gridtwin.model.system import System
from gridtwin.model.validation import find_element_buses


class _SortedIndex:
    """A binary search over a column of the memory-mapped model, which costs 8 bytes per row."""

    def __init__(self, parameter: str, ids: TextArray | Int64Array) -> None:
        self._parameter = parameter
        self._ids = ids

    @cached_property
    def order(self) -> NDArray[np.intp]:
        return np.argsort(self._ids)

    def find_row(self, element_id: str | int) -> int:
        key = element_id.encode(errors="replace") if isinstance(element_id, str) else element_id
        # A key that does not fit the column's type would make NumPy convert the whole column.
        if len(key) <= self._ids.itemsize if isinstance(key, bytes) else abs(key) < 2**63:
            position = np.searchsorted(self._ids, np.array(key, self._ids.dtype), sorter=self.order)
            if position < len(self._ids) and self._ids[self.order[position]].item() == key:
                return int(self.order[position])
        raise NotFoundError(f"{self._parameter}={str(element_id)[:80]!r} does not exist")


class ElementIndex:
    """Each `find_row` returns a row of the model, or raises NotFoundError."""

    def __init__(self, system: System) -> None:
        self.buses = _SortedIndex("bus_id", system.grid.buses.id)
        self.branches = _SortedIndex("branch_id", system.grid.branches.id)
        self.sensors = _SortedIndex("sensor_id", system.sensors.id)
        self.gateways = _SortedIndex("gateway_id", system.sensors.gateway_id)
        self._system = system

    def prepare(self) -> None:
        """Sort the sensor IDs now; on first use it would stall subscribers."""
        _ = self.sensors.order

    def find_element_sensors(self, element_index: int, *, is_branch: bool) -> list[int]:
        """Return the sensors on a branch, or on a bus and its equipment, searching only the areas of its buses."""
        system, branches = self._system, self._system.grid.branches
        ends = (branches.from_bus_index, branches.to_bus_index)
        bus_indices = [end[element_index] for end in ends] if is_branch else [element_index]
        found: list[int] = []
        for area in np.unique(np.searchsorted(system.partition.bus_start, bus_indices, side="right") - 1):
            start, stop = system.gateway_sensor_start[system.partition.gateway_start[area : area + 2]]
            element_type, index = (
                ELEMENT_TYPES[system.sensors.kind[start:stop]],
                system.sensors.element_index[start:stop],
            )
            located = index if is_branch else find_element_buses(system.grid, element_type, index)
            is_match = (located == element_index) & ((element_type == ElementType.BRANCH) == is_branch)
            found += (start + np.flatnonzero(is_match)).tolist()
        return found
