"""What an operation does to the connections of the simulated case, whatever their flows are."""

from typing import NamedTuple

import numpy as np

from gridtwin.arrays import BoolArray
from gridtwin.contingency.case import Case
from gridtwin.contingency.equilibrium import find_sources
from gridtwin.contingency.islands import label_islands
from gridtwin.contingency.switching.operations import Operation
from gridtwin.model.grid import BranchKind, Grid, SwitchKind, find_shunt_buses, get_end_switch_kinds


class Effect(NamedTuple):
    switch_kind: SwitchKind = SwitchKind.BREAKER
    """SWITCH for a coupler whose kind the model does not state."""
    may_carry_current: bool = False
    """Such a coupler or a disconnector has a voltage, equipment on both sides, and no parallel path of switches."""
    joins_live_islands: bool = False


def get_switch_kind(grid: Grid, operation: Operation) -> SwitchKind:
    """A step on both ends of a branch counts as a disconnector's only if no other device takes part."""
    rows, sides = np.array(list(operation.outage.end_positions)).T
    kinds = set(get_end_switch_kinds(grid.branches)[sides, rows].tolist()) - {SwitchKind.NONE, SwitchKind.SWITCH}
    if not kinds and (grid.branches.kind[rows] == BranchKind.COUPLER).all():
        return SwitchKind.SWITCH
    return SwitchKind.DISCONNECTOR if kinds == {SwitchKind.DISCONNECTOR} else SwitchKind.BREAKER


def find_effect(case: Case, operation: Operation) -> Effect:
    """`case` is as it is before `operation`."""
    ends, rows, kind = case.network.ends, operation.outage.list_branches(), get_switch_kind(case.grid, operation)
    before, after = case.is_closed, operation.outage.apply_positions(case.is_closed)
    is_conducting, is_coupler = np.logical_and(*(before & after)), case.grid.branches.kind == BranchKind.COUPLER
    is_toggled = before.all(axis=0) != after.all(axis=0)
    island, sides = label_islands(len(case.load_mva), ends, is_conducting), ends[:, is_toggled].ravel()
    suppliers = case.generators.bus_index[find_sources(case) & case.can_supply_island]
    live_islands = np.r_[island[suppliers], island[case.grid.buses.is_boundary]]
    joins_live_islands = operation.is_closing and len(np.intersect1d(island[sides], live_islands)) > 1
    if kind == SwitchKind.BREAKER:
        return Effect(kind, False, joins_live_islands)
    if not is_coupler[rows].all():
        is_live = np.isin(island[ends[:, rows][(before | after)[:, rows]]], live_islands).any()
        return Effect(kind, bool(is_live), joins_live_islands)
    node = label_islands(len(island), ends, is_conducting & is_coupler)
    equipped_nodes = np.r_[node[_find_equipment(case)], node[ends[before & ~is_coupler]]]
    may_carry = np.isin(island[sides], live_islands).any() and len(np.intersect1d(node[sides], equipped_nodes)) > 1
    return Effect(kind, bool(may_carry), joins_live_islands)


def _find_equipment(case: Case) -> BoolArray:
    """Equipment that is offline or idle counts too, since a voltage at its terminal can drive a current."""
    has_equipment = (case.load_mva != 0) | ~case.grid.buses.is_zero_injection | find_shunt_buses(case.grid)
    has_equipment[case.generators.bus_index] = True
    if case.response is not None:
        has_equipment |= case.response.compensator_mva != 0
    return np.asarray(has_equipment)
