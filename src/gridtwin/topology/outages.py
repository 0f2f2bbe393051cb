"""Withholds each outage that needs a switch without a sensor to be in its normal position, across area borders."""

from collections.abc import Mapping

import numpy as np

from gridtwin.arrays import RecordArray
from gridtwin.model.frame import QUANTITY_DTYPE, Frame
from gridtwin.model.graph import find_components
from gridtwin.model.grid import find_source_buses, get_end_buses
from gridtwin.model.sensors import SensorKind
from gridtwin.model.state import State
from gridtwin.model.system import System
from gridtwin.model.tables import compute_group_starts
from gridtwin.topology import regions
from gridtwin.topology.graph import find_areas, localize_rows, map_bus_quantities, map_end_breakers
from gridtwin.topology.positions import get_tables


def _list_area_edges(system: System) -> list[RecordArray]:
    partition, branches = system.partition, system.grid.branches
    ends, breakers = get_end_buses(system.grid), map_end_breakers(system)
    end_areas = find_areas(partition.bus_start, ends)
    rows = np.concatenate([np.arange(len(ends)), np.flatnonzero(end_areas[:, 0] != end_areas[:, 1])])
    areas = np.concatenate([end_areas[:, 0], end_areas[rows[len(ends) :], 1]])
    edges = np.zeros(len(rows), regions.EDGE_DTYPE)
    edges["tie"], edges["branch"] = rows, localize_rows(partition.branch_start, rows, areas)
    for side, is_closed in enumerate((branches.is_from_closed, branches.is_to_closed)):
        edges["bus"][:, side] = localize_rows(partition.bus_start, ends[rows, side], areas)
        edges["breaker"][:, side] = localize_rows(partition.breaker_start, breakers[rows, side], areas)
        edges["is_open"] |= (~is_closed & (breakers[:, side] < 0))[rows]
    return np.split(edges[np.argsort(areas, kind="stable")], compute_group_starts(areas, partition.area_count)[1:-1])


def _merge_regions(ties: RecordArray) -> tuple[RecordArray, RecordArray]:
    """Return the roots that `ties` name, and the flags of everything that the ties join to each."""
    ties = ties[np.argsort(ties["tie"], kind="stable")]
    roots, index = np.unique(ties["root"], return_inverse=True)
    firsts = np.flatnonzero(ties["tie"][1:] == ties["tie"][:-1])
    is_alone = np.ones(len(ties), np.bool_)
    is_alone[firsts] = is_alone[firsts + 1] = False
    firsts = firsts[(ties["root"][firsts] >= 0) & (ties["root"][firsts + 1] >= 0)]
    count, component = find_components(len(roots), index[firsts], index[firsts + 1])
    flags, missing = np.zeros(count, np.uint8), np.uint8(regions.HAS_SUPPLY | regions.HAS_UNKNOWN_SWITCH)
    np.bitwise_or.at(flags, component[index], ties["flags"] | is_alone * missing)
    return roots[roots >= 0], flags[component][roots >= 0]


class OutageReview:
    """It does nothing for a system without manual points. It is not thread-safe."""

    def __init__(self, system: System) -> None:
        self._bus_start, is_needed = system.partition.bus_start, system.sensors.is_manual.any()
        self._edges = _list_area_edges(system) if is_needed else []
        self._buses = buses = np.zeros(len(system.grid.buses) * is_needed, regions.BUS_DTYPE)
        self._ties = np.zeros(max(map(len, self._edges), default=0), regions.TIE_DTYPE)
        if is_needed:
            voltage_rows = map_bus_quantities(system, SensorKind.VOLTAGE_PU)
            buses["voltage_row"] = localize_rows(system.partition.quantity_start, voltage_rows)
            buses["is_source"] = find_source_buses(system.grid)
            buses["has_injection"] = ~system.grid.buses.is_zero_injection

    def _get_buses(self, area: int) -> RecordArray:
        return self._buses[self._bus_start[area] : self._bus_start[area + 1]]

    def find_regions(self, states: Mapping[int, State], frames: Mapping[int, Frame]) -> RecordArray:
        """Return the TIE_DTYPE records of the areas of `states`, with roots that are buses of the grid."""
        parts = [self._ties[:0]]
        for area, state in states.items() if self._edges else ():
            buses = self._get_buses(area)
            if area not in frames:
                buses["is_member"] = False
                continue
            quantities = np.ascontiguousarray(frames[area].quantities, QUANTITY_DTYPE)
            count = regions.find_regions(self._edges[area], buses, quantities, get_tables(state), self._ties)
            if count:
                parts.append(ties := self._ties[:count].copy())
                ties["root"][ties["root"] >= 0] += self._bus_start[area]
        return np.concatenate(parts) if len(parts) > 1 else parts[0]

    @staticmethod
    def has_border_outage(ties: RecordArray) -> bool:
        return len(ties) > 0 and bool((ties["flags"] & regions.HAS_OUTAGE).any())

    def withhold_unproven_outages(self, states: Mapping[int, State], ties: RecordArray) -> None:
        """Change the `states` of the last `find_regions`. A tie whose far end is not in `ties` counts as a supply."""
        if self.has_border_outage(ties):
            roots, flags = _merge_regions(ties)
            self._buses["flags"][roots] = flags
        for area, state in states.items() if self._edges else ():
            regions.withhold_unproven_outages(self._edges[area], self._get_buses(area), get_tables(state))
