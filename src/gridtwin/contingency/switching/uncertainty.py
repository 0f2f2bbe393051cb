"""Finds the uncertain positions and statuses on which a step's effect on the connections can depend.

Connectivity is monotonic in the positions, so two graphs bound every state that the version leaves open: the lower
one has every uncertain end open, and the upper one has each closed. No combination is enumerated.
"""

from typing import NamedTuple

import numpy as np

from gridtwin.arrays import BoolArray, IndexArray
from gridtwin.contingency.case import find_unconfirmed_open_ends, get_simulated_ends
from gridtwin.contingency.islands import label_islands
from gridtwin.contingency.switching.operations import Operation
from gridtwin.model.grid import BranchKind
from gridtwin.model.state import Label, Reason, State, ValueFlag
from gridtwin.model.system import System


class Sources(NamedTuple):
    """Bus indices."""

    certain: IndexArray
    possible: IndexArray
    """Includes the certain ones."""


class Dependencies(NamedTuple):
    is_end: BoolArray
    """Shape (2, branch_count)."""
    is_separated: BoolArray
    """The buses that the step may cut off from the main supply or join to it. Each of their inputs matters."""


class UncertainConnections:
    """Follows an order on the model's own rows, since merging contracts the switches that crews have reported."""

    def __init__(self, system: System, state: State, sources: Sources) -> None:
        branches, breakers, energized = system.grid.branches, system.breakers, state.energized
        self._system, self._sources, self._is_coupler = system, sources, branches.kind == BranchKind.COUPLER
        self.ends: IndexArray = np.stack([branches.from_bus_index, branches.to_bus_index])
        self._is_closed, is_unknown, _ = get_simulated_ends(system, state)
        self.is_reported = np.zeros_like(is_unknown)
        """Shape (2, branch_count), like the next: the ends whose position rests on a crew report, which may be old."""
        self.is_reported[breakers.side, breakers.branch_index] = state.breakers["reason"] == Reason.OVERRIDE
        self.is_uncertain: BoolArray = is_unknown | self.is_reported
        self._is_operated = np.zeros_like(is_unknown)
        self._is_blocked: BoolArray = np.zeros(len(branches), np.bool_)
        """The branches that the version shows not to conduct, whichever of their ends is open."""
        lower = self._label_islands(self._find_conducting()[0])
        is_checked = (energized["label"] != Label.UNKNOWN) & (energized["flags"] & ValueFlag.CRITICAL == 0)
        live_buses = np.flatnonzero(is_checked & (energized["value"] == 1))
        self._is_live = _select_islands(lower, np.r_[live_buses, sources.certain])
        """The buses that are energized in every state."""
        is_dead = _select_islands(lower, (energized["label"] == Label.OBSERVED) & (energized["value"] == 0))
        self._is_blocked[:] = (self._is_live & ~is_dead)[self.ends].any(axis=0) & is_dead[self.ends].any(axis=0)

    def _label_islands(self, is_conducting: BoolArray) -> IndexArray:
        return label_islands(len(self._system.grid.buses), self.ends, is_conducting)

    def _find_conducting(self) -> tuple[BoolArray, BoolArray]:
        """Return the branches of the lower and of the upper graph."""
        in_lower = (self._is_closed & ~self.is_uncertain).all(axis=0)
        return in_lower, in_lower | ((self._is_closed | self.is_uncertain).all(axis=0) & ~self._is_blocked)

    def apply_operation(self, operation: Operation, sources: Sources) -> Dependencies:
        """`sources` are those after `operation`."""
        rows, was_in_upper = operation.outage.list_branches(), self._find_conducting()[1]
        is_end = self._operate(operation)
        in_lower, in_upper = self._find_conducting()
        sides = self.ends[:, rows][:, (was_in_upper | in_upper)[rows]].ravel()
        operated = [self.ends[side, row] for row, side in operation.outage.end_positions] or operation.bus_indices
        sides, is_closing_path = np.unique(np.r_[sides, operated]), in_lower[rows].any()
        lower_after = self._label_islands(in_lower) if is_closing_path else None
        in_lower[rows] = in_upper[rows] = False
        lower, upper = self._label_islands(in_lower), self._label_islands(in_upper)
        may_supply = np.isin(upper[sides], upper[np.r_[self._sources.possible, sources.possible]])
        may_supply |= self._is_live[sides] & ~may_supply.any()
        if not operation.is_closing:
            self._withdraw_supply(lower, upper, sides, may_supply, sources)
        is_live = _select_islands(lower, np.r_[np.flatnonzero(self._is_live), sources.certain])
        self._is_live = is_live if lower_after is None else _select_islands(lower_after, is_live)
        self._sources, is_separated = sources, np.zeros_like(is_live)
        if not may_supply.any():
            return Dependencies(is_end, is_separated)

        # Whatever lies behind the largest side that is live in every state keeps its supply.
        live_parts = lower[sides[is_live[sides]]]
        is_main = lower[sides] == live_parts[np.argmax(np.bincount(lower)[live_parts])] if len(live_parts) else False
        is_separated = _select_islands(lower, sides[~np.broadcast_to(is_main, sides.shape)])
        is_end |= self._find_frontier(lower, is_separated, in_upper)
        if len(sides) == 2 and self._is_coupler[rows].any() and upper[sides[0]] == upper[sides[1]]:
            # What a switch in a mesh carries depends on which of its sides each bay is connected to.
            node = self._label_islands(in_lower & self._is_coupler)
            if node[sides[0]] != node[sides[1]]:
                is_end |= self._find_frontier(node, _select_islands(node, sides), in_upper)
        return Dependencies(is_end, is_separated)

    def add_uncertain_ends(self, is_end: BoolArray) -> None:
        if is_end.any():
            self._is_live &= ~_select_islands(self._label_islands(self._find_conducting()[1]), self.ends[is_end])
            self.is_uncertain |= is_end
            self._is_operated &= ~is_end
            self.is_reported &= ~is_end

    def _operate(self, operation: Operation) -> BoolArray:
        """Set the positions, and return the uncertain ends of the operated branches."""
        rows, is_end = operation.outage.list_branches(), np.zeros_like(self.is_uncertain)
        self._is_closed, self._is_blocked[rows] = operation.outage.apply_positions(self._is_closed), False
        for row, side in operation.outage.end_positions:
            self._is_operated[side, row] = True
        if operation.is_closing:
            is_unconfirmed = find_unconfirmed_open_ends(self._system, self._is_closed) & ~self._is_operated
            self.is_uncertain[:, rows] |= is_unconfirmed[:, rows]
        is_end[:, rows] = self.is_uncertain[:, rows]
        self.is_uncertain &= ~self._is_operated
        return is_end

    def _withdraw_supply(
        self, lower: IndexArray, upper: IndexArray, sides: IndexArray, may_supply: BoolArray, sources: Sources
    ) -> None:
        """Forget that buses are live if their supply may have come through the opened branches or the stopped unit."""
        is_stopped = np.isin(sides, np.setdiff1d(self._sources.possible, sources.possible))
        had_supply = is_stopped | ((lower[sides][:, None] != lower[sides]) & may_supply).any(axis=1)
        self._is_live &= ~_select_islands(upper, sides[had_supply & ~np.isin(lower[sides], lower[sources.certain])])

    def _find_frontier(self, island: IndexArray, is_selected: BoolArray, in_upper: BoolArray) -> BoolArray:
        """Return the uncertain ends through which the selected islands may be connected to others."""
        is_crossing = in_upper & is_selected[self.ends].any(axis=0) & (island[self.ends[0]] != island[self.ends[1]])
        return np.asarray(self.is_uncertain & is_crossing)


def _select_islands(island: IndexArray, buses: IndexArray | BoolArray) -> BoolArray:
    """Return all buses of the islands of `buses`."""
    is_selected = np.zeros(len(island), np.bool_)
    is_selected[island[buses]] = True
    return is_selected[island]
