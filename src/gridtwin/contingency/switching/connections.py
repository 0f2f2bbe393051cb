"""What an operation does to the connections alone, and which unknown positions decide that."""

from typing import NamedTuple

import numpy as np

from gridtwin.arrays import BoolArray
from gridtwin.contingency.case import Case
from gridtwin.contingency.equilibrium import find_sources
from gridtwin.contingency.islands import label_islands
from gridtwin.contingency.switching.operations import Operation
from gridtwin.model.grid import BranchKind, SwitchKind

MAX_TESTED_END_COUNT = 64
"""If an operation has more unknown ends near it, all count as decisive."""


class Effect(NamedTuple):
    may_carry_current: bool = False
    """A disconnector without a parallel path of closed switches has equipment on both sides, and a voltage on one."""
    joins_live_islands: bool = False
    lost_bus_indices: tuple[int, ...] = ()
    """Those with a load or a running unit that lose their supply, or their connection to the larger part."""


class ConnectionChecker:
    """For `case` as it is before one operation."""

    def __init__(self, case: Case, operation: Operation) -> None:
        self._case, self._operation, generators, buses = case, operation, case.generators, case.grid.buses
        self._supplier_buses = generators.bus_index[find_sources(case) & case.can_supply_island]
        self._has_injection = case.load_mva != 0
        self._has_injection[generators.bus_index[generators.is_in_service]] = True
        self._has_equipment = (
            self._has_injection | (buses.shunt_conductance_pu != 0) | (buses.shunt_susceptance_pu != 0)
        )
        if case.response is not None:
            self._has_equipment |= case.response.compensator_mva != 0

    def find_effect(self, is_closed: BoolArray) -> Effect:
        case, operation, ends = self._case, self._operation, self._case.network.ends
        row, bus_count, is_conducting = operation.row, len(case.load_mva), is_closed[0] & is_closed[1]
        will_conduct = all(operation.outage.end_positions.get((row, side), is_closed[side, row]) for side in (0, 1))
        if will_conduct == is_conducting[row]:
            return Effect()
        is_conducting[row], sides = False, ends[:, row]
        island = label_islands(bus_count, ends, is_conducting)
        is_live, is_separate = (
            np.isin(island[sides], island[self._supplier_buses]),
            island[sides[0]] != island[sides[1]],
        )
        may_carry, lost = False, np.zeros(0, np.intp)
        if case.grid.branches.switch_kind[row] == SwitchKind.DISCONNECTOR and is_live.any():
            is_coupler = case.grid.branches.kind == BranchKind.COUPLER
            node = label_islands(bus_count, ends, is_conducting & is_coupler)
            equipped_nodes = np.r_[node[self._has_equipment], node[ends[is_closed & ~is_coupler]]]
            may_carry = bool(node[sides[0]] != node[sides[1]] and np.isin(node[sides], equipped_nodes).all())
        if is_separate and is_live.any() and not will_conduct:
            side = np.argmin(is_live * bus_count + np.bincount(island)[island[sides]])
            lost = np.flatnonzero(self._has_injection & (island == island[sides[side]]))
        return Effect(may_carry, bool(will_conduct and is_separate and is_live.all()), tuple(lost.tolist()))

    def find_decisive_ends(self, is_candidate: BoolArray) -> BoolArray:
        """Return the candidate ends whose other position changes the effect, alone or with all the others."""
        is_closed, ends = self._case.is_closed, np.argwhere(is_candidate)
        if not 0 < len(ends) <= MAX_TESTED_END_COUNT:
            return is_candidate
        effect, is_decisive = self.find_effect(is_closed), np.zeros_like(is_candidate)
        for side, branch in ends.tolist():
            changed = is_closed.copy()
            changed[side, branch] ^= True
            is_decisive[side, branch] = self.find_effect(changed) != effect
        for position in () if is_decisive.any() else (False, True):
            if self.find_effect(np.where(is_candidate, position, is_closed)) != effect:
                is_decisive |= is_candidate & (is_closed != position)
        return is_decisive
