"""Names the model's nodes in a result that was computed on merged buses; see `merging`."""

from dataclasses import dataclass
from functools import cached_property

import numpy as np

from gridtwin.arrays import BoolArray, ByteArray, IndexArray, Int64Array
from gridtwin.model.grid import Grid, find_busbars


@dataclass(frozen=True)
class ModelNodes:
    id: Int64Array
    bus_index: IndexArray
    """For each node: its bus in the case."""
    is_internal: BoolArray
    """For each branch of the case: whether it is a switch between merged buses, whose flow is not reported."""
    busbars: IndexArray
    """The nodes that have voltage limits. These are also those of their buses."""
    busbar_label: ByteArray | None = None
    """That of each busbar's published voltage. None if each bus has one node."""

    @classmethod
    def create_identity(cls, grid: Grid) -> "ModelNodes":
        rows = np.arange(len(grid.buses), dtype=np.int32)
        return cls(grid.buses.id, rows, np.zeros(len(grid.branches), np.bool_), rows[find_busbars(grid)])

    @cached_property
    def busbar_bus(self) -> IndexArray:
        return self.bus_index[self.busbars]

    @cached_property
    def _sorted_busbars(self) -> tuple[IndexArray, Int64Array]:
        order = np.argsort(self.busbar_bus, kind="stable")
        return self.busbar_bus[order], self.id[self.busbars[order]]

    def find_nodes(self, is_bus_selected: BoolArray) -> Int64Array:
        return np.flatnonzero(is_bus_selected.take(self.bus_index) if is_bus_selected.any() else False)

    def list_ids(self, is_bus_selected: BoolArray) -> list[int]:
        return list(self.id[self.find_nodes(is_bus_selected)].tolist())

    def list_busbar_ids(self, bus: int) -> list[int]:
        buses, ids = self._sorted_busbars
        return list(ids[slice(*buses.searchsorted(np.array([bus, bus + 1], buses.dtype)))].tolist())
