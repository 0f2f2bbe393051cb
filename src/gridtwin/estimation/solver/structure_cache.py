"""Keeps an area's recently used sparsity patterns, one for each choice of flow variables."""

from collections import OrderedDict

from gridtwin.arrays import IndexArray
from gridtwin.estimation.network.layout import Structure, Tables
from gridtwin.estimation.solver.structure import create_structure, order_buses

MAX_STRUCTURE_COUNT = 8


class StructureCache:
    def __init__(self, tables: Tables, boundary_buses: IndexArray) -> None:
        self._tables = tables
        self._bus_order = order_buses(tables, boundary_buses)
        self._boundary_count = len(boundary_buses)
        self._structures: OrderedDict[tuple[bool, bytes], Structure] = OrderedDict()

    def get_structure(self, is_isolated: bool) -> Structure:
        key = (is_isolated, self._tables.flow_source.tobytes())
        if key not in self._structures:
            boundary_count = 0 if is_isolated else self._boundary_count
            self._structures[key] = create_structure(self._tables, self._bus_order, boundary_count)
            if len(self._structures) > MAX_STRUCTURE_COUNT:
                self._structures.popitem(last=False)
        self._structures.move_to_end(key)
        return self._structures[key]
