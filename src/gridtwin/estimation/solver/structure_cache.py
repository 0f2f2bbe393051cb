"""Keeps an area's recently used sparsity patterns, one for each choice of flow variables."""

from collections import OrderedDict

from gridtwin.arrays import IndexArray
from gridtwin.estimation.network.breakers import assign_modes
from gridtwin.estimation.network.layout import BOTH_CLOSED, Structure, Tables
from gridtwin.estimation.solver.structure import create_structure, order_buses

MAX_STRUCTURE_COUNT = 8
MAX_CACHE_BYTES = 2 << 20
"""Unless only the retained ones are left. With expanded groups or unknown positions, one structure can exceed 1 MiB."""
RETAINED_STRUCTURE_COUNT = 2
"""By a reset: the isolated and the joined one. A structure takes 0.25 MiB for an area of 127 buses."""


def _count_bytes(structure: Structure) -> int:
    return sum(getattr(member, "nbytes", 0) for member in vars(structure).values())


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
            affordable_count = max(MAX_CACHE_BYTES // _count_bytes(self._structures[key]), RETAINED_STRUCTURE_COUNT)
            self.evict_structures(min(affordable_count, MAX_STRUCTURE_COUNT))
        self._structures.move_to_end(key)
        return self._structures[key]

    def prepare_structures(self) -> None:
        """Build the structures that serve while every branch has a decided position. The tables do not change."""
        tables = self._tables
        arrays = tables.branches.buffer, tables.ends.buffer, tables.flow_source
        contents = [array.copy() for array in arrays]
        tables.branches["accepted"] = BOTH_CLOSED
        for is_isolated in (True, False):
            assign_modes(tables, is_isolated)
            self.get_structure(is_isolated)
        for array, content in zip(arrays, contents, strict=True):
            array[:] = content

    def evict_structures(self, kept_count: int) -> None:
        """Keep the `kept_count` most recently used structures."""
        while len(self._structures) > kept_count:
            self._structures.popitem(last=False)
