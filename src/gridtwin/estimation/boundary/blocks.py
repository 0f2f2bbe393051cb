"""The static structure of the boundary between areas, and the interface of a boundary solver."""

from collections.abc import Mapping
from dataclasses import dataclass
from typing import Final, Protocol

import numpy as np

from gridtwin.arrays import BoolArray, FloatArray, IndexArray
from gridtwin.estimation.boundary.exchange import Exchange
from gridtwin.estimation.network.layout import SIDE_COUNT
from gridtwin.estimation.parameters import MAX_CONDITIONAL_SIGMA
from gridtwin.model.sensors import SensorKind
from gridtwin.model.system import System
from gridtwin.model.tables import select_rows
from gridtwin.model.validation import compute_unit_scales
from gridtwin.structs import Struct, define_struct


class Boundary:
    """Ties, and the buses at their ends. Boundary buses are numbered in the order of their elimination."""

    def __init__(self, system: System) -> None:
        partition, branches = system.partition, system.grid.branches
        self.area_count = area_count = partition.area_count
        self.merge_children = np.asarray(partition.merge_children)
        bus_area = np.repeat(np.arange(area_count), np.diff(partition.bus_start))
        end_bus = np.stack([branches.from_bus_index, branches.to_bus_index], axis=1)
        ties = np.flatnonzero(bus_area[end_bus[:, 0]] != bus_area[end_bus[:, 1]])
        tie_bus = end_bus[ties].ravel()
        order = np.argsort(bus_area[tie_bus], kind="stable")
        slots = np.argsort(order).astype(np.int32)

        # Tie ends are sorted by area; a slot is a row in that order.
        self.slot_branch = ties[order // 2]
        self.slot_side = order % 2
        self.slot_area = bus_area[tie_bus[order]].astype(np.int32)
        self.slot_start = np.searchsorted(self.slot_area, np.arange(area_count + 1))
        self.far_slot = slots[order ^ 1]
        self.tie_slots = slots.reshape(-1, 2)
        self.tie_branches = ties
        self.end_slot = np.full((len(branches), 2), -1, np.int32)
        self.end_slot[ties] = self.tie_slots

        # A bus is eliminated at the smallest subtree that contains every area that touches it.
        buses, slot_position = np.unique(tie_bus[order], return_inverse=True)
        first_area, last_area = bus_area[buses], bus_area[buses]
        np.minimum.at(first_area, slot_position, self.slot_area[self.far_slot])
        np.maximum.at(last_area, slot_position, self.slot_area[self.far_slot])
        elimination_node = np.full(len(buses), -1)
        ranges = [(area, area) for area in range(area_count)]
        for left, right in self.merge_children.tolist():
            first, last = min(ranges[left][0], ranges[right][0]), max(ranges[left][1], ranges[right][1])
            elimination_node[(elimination_node < 0) & (first_area >= first) & (last_area <= last)] = len(ranges)
            ranges.append((first, last))
        elimination_order = np.argsort(elimination_node, kind="stable")
        self.bus_index = buses[elimination_order]
        self.elimination_node = elimination_node[elimination_order]
        self.slot_variable = np.argsort(elimination_order)[slot_position].astype(np.int32)

        is_voltage = (system.sensors.kind == SensorKind.VOLTAGE_PU) | (system.sensors.kind == SensorKind.VOLTAGE_KV)
        sensors = select_rows(system.sensors, np.flatnonzero(is_voltage))
        voltage_sigma = (compute_unit_scales(system.grid, sensors) * sensors.sigma).max(initial=0.0)
        self.voltage_pivot = float(max(MAX_CONDITIONAL_SIGMA, 3 * voltage_sigma) ** -2)

    def get_variables(self, area: int) -> IndexArray:
        """Return the sorted boundary buses of `area`: its own, and its ghosts."""
        slots = np.arange(self.slot_start[area], self.slot_start[area + 1])
        return np.union1d(self.slot_variable[slots], self.slot_variable[self.far_slot[slots]]).astype(np.int32)


@define_struct
class BoundaryBlock(Struct):
    """What an area, or a subtree of areas, exchanges about its n boundary unknowns (two per bus).

    Matrices are packed upper triangles, by row. Unknowns are differences from a base that all areas share.
    """

    variables: IndexArray
    side_length: Final[int]
    information: FloatArray
    """Input: right-hand sides (SIDE_COUNT, n), the Schur complement, and its largest original diagonal entry."""
    result: FloatArray
    """Output: solutions (SIDE_COUNT, n) and the covariance."""
    needs_covariance: bool
    """Input: the covariance in `result` is out of date. Otherwise the solver may leave it as it is."""
    has_new_covariance: bool

    def __init__(self, variables: IndexArray) -> None:
        size = 2 * len(variables)
        self.variables, self.side_length = np.ascontiguousarray(variables, np.int32), SIDE_COUNT * size
        length = self.side_length + size * (size + 1) // 2
        self.information, self.result, self.needs_covariance = np.zeros(length + 1), np.zeros(length), True


@dataclass(frozen=True)
class Attempt:
    area_worker: IndexArray
    worker_index: int
    exchange: Exchange


class BoundarySolver(Protocol):
    async def solve(
        self, blocks: Mapping[int, BoundaryBlock], is_changed: BoolArray, attempt: Attempt, round_index: int
    ) -> None:
        """Minimize the sum of all areas' quadratic models, and set `result` and `has_new_covariance` in `blocks`.

        Args:
            blocks: Those of this worker's areas.
            is_changed: For every area of the grid, whether its `information` differs from the previous round's.
                All are true in an attempt's first round.
            attempt: Messages use `create_tag(round_index, sequence)` with a positive sequence.
        """
