"""Selects the unknown inputs on which the outcome of a cascade may depend."""

from dataclasses import dataclass

import numpy as np

from gridtwin.arrays import BoolArray
from gridtwin.contingency.cascade import BaseCase, Outcome
from gridtwin.contingency.case import Assumptions, Case
from gridtwin.contingency.equilibrium import expand_neighbourhood, get_branch_ends
from gridtwin.model.graph import find_group_maxima

MIN_FLOW_CHANGE_PU = 5e-4


@dataclass(frozen=True)
class Relevance:
    is_near: BoolArray
    """The buses within one branch of an action, of a change in supply, or of a noticeable change in flow."""
    is_supplied: BoolArray
    """The buses that are energized before the actions, or in any step."""
    is_load: BoolArray
    """The buses whose assumed injection is relevant."""
    is_netted_load: BoolArray
    """The lost buses that have a `Case.netted_load_mw`."""
    is_end: BoolArray
    """Shape (2, branch_count): the ends whose assumed position is relevant."""
    is_unit: BoolArray
    """The generators, as in the next three, whose assumed status is relevant."""
    is_only_source: BoolArray
    """Those that supply an affected island in which no supplier is known to be online."""
    is_stopped: BoolArray
    """Those that trip or are de-energized."""
    is_output: BoolArray
    """The lost or separated ones whose output is assumed."""


def find_neighbours(case: Case, is_member: BoolArray) -> BoolArray:
    """Add the buses within one closed branch. A closed coupler is no distance."""
    node = case.network.structure.bus_node
    return np.isin(node, node[expand_neighbourhood(case, np.isin(node, node[is_member]), 1)])


def find_lost_units(base: BaseCase, outcome: Outcome) -> BoolArray:
    """Return the generators that trip, are de-energized, or leave the part of their island that has most load."""
    case, island = base.case, outcome.solution.island_index
    # Without load, the part with more buses counts.
    size = np.bincount(island, np.maximum(case.load_mva.real, 0) + 1e-6)[island]
    main_island = island[find_group_maxima(base.solution.island_index, size)]
    bus = case.generators.bus_index
    is_separated = island[bus] != main_island[base.solution.island_index[bus]]
    return np.asarray((is_separated | _find_stopped_units(base, outcome)) & base.solution.is_energized[bus])


def _find_stopped_units(base: BaseCase, outcome: Outcome) -> BoolArray:
    return np.asarray(np.isnan(outcome.output_mw) | ~outcome.solution.is_energized[base.case.generators.bus_index])


def find_assumed_outputs(base: BaseCase, assumed: Assumptions) -> BoolArray:
    return np.asarray(np.ptp(assumed.output_range_mw, axis=0) > MIN_FLOW_CHANGE_PU * base.case.grid.base_mva)


def find_relevant_inputs(base: BaseCase, outcome: Outcome, assumed: Assumptions, is_target: BoolArray) -> Relevance:
    """`is_target` marks the buses that the actions touch."""
    case, solution, bus = base.case, outcome.solution, base.case.generators.bus_index
    is_near = find_neighbours(case, outcome.is_affected | is_target)
    # A bus that is restored and then lost again is affected, and its assumed load is part of the loss.
    is_supplied = base.solution.is_energized | outcome.is_affected
    is_unknown = np.pad(~assumed.units.is_known, (0, len(bus) - len(assumed.units.is_known)))
    is_stopped, island = _find_stopped_units(base, outcome), solution.island_index[bus]
    is_supplier = case.can_supply_island & ~is_stopped & np.isin(island, solution.island_index[is_near])
    is_only_source = is_supplier & ~np.isin(island, island[is_supplier & ~is_unknown])
    return Relevance(
        is_near,
        is_supplied,
        is_load=assumed.is_injection_assumed & is_near & is_supplied,
        is_netted_load=(case.netted_load_mw > 0) & base.solution.is_energized & ~solution.is_energized,
        is_end=assumed.is_end_assumed & is_near[get_branch_ends(case)].any(axis=0),
        is_unit=(is_unknown & is_near[bus]) | is_only_source,
        is_only_source=is_only_source,
        is_stopped=is_stopped,
        is_output=find_assumed_outputs(base, assumed) & find_lost_units(base, outcome),
    )
