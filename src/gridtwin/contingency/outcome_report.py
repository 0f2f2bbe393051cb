"""Describes what a cascade changes: supply, generation, flows and violations."""

import math
from typing import Any

import numpy as np

from gridtwin.arrays import BoolArray, ComplexArray, FloatArray, IndexArray
from gridtwin.contingency.cascade import (
    MAX_STEP_COUNT,
    BaseCase,
    Outcome,
)
from gridtwin.contingency.case import Case
from gridtwin.contingency.coupler_loops import bound_ring_flows
from gridtwin.contingency.equilibrium import (
    compute_reactive_tolerances,
    get_branch_ends,
)
from gridtwin.contingency.relevance import MIN_FLOW_CHANGE_PU, find_lost_units
from gridtwin.contingency.violations import LABEL_NAMES, compute_loadings, list_existing_violations, list_new_violations
from gridtwin.contingency.voltage_response import find_compensators
from gridtwin.model.grid import Grid
from gridtwin.model.state import Label, State
from gridtwin.model.system import System
from gridtwin.protocol import what_if as wire

MAX_FLOW_CHANGE_COUNT = 1000
MIN_LOADING_CHANGE_PERCENT = 0.5
MAX_NAMED_COUNT = 10
WIDE_AREA_FRACTION = 0.1
"""Of the base case's load."""


def describe_outcome(result: wire.WhatIfResult, system: System, state: State, base: BaseCase, outcome: Outcome) -> None:
    grid, solution, nodes = base.case.grid, outcome.solution, base.case.nodes
    result.steps, result.lost_mw = outcome.steps, outcome.lost_mw
    result.lost_bus_count = len(nodes.find_nodes(base.solution.is_energized & ~solution.is_energized))
    restored_mw = outcome.supplied_mw[solution.is_energized & ~base.solution.is_energized]
    result.restored_mw = round(float(np.maximum(restored_mw, 0).sum()), 3)
    rows = nodes.find_nodes(solution.is_energized)
    node_island = solution.island_index[nodes.bus_index[rows]]
    bus_counts = np.bincount(node_island)
    islands, lowest_ids = np.flatnonzero(bus_counts), np.full(len(bus_counts), np.iinfo(np.int64).max)
    np.minimum.at(lowest_ids, node_island, nodes.id[rows])
    load_mw = np.bincount(solution.island_index, np.maximum(outcome.supplied_mw, 0))[islands].round(3)
    columns: Any = (lowest_ids[islands].tolist(), bus_counts[islands].tolist(), load_mw.tolist())
    result.islands = [wire.Island(*island) for island in zip(*columns, strict=True)]
    result.island_count = len(islands)

    result.existing_violations, earlier_values = list_existing_violations(system, state, base)
    result.violations = list_new_violations(base, outcome, earlier_values)
    _describe_lost_generation(result, base, outcome)
    _describe_flows(result, state, base, outcome)
    _describe_near_pickups(result, grid, outcome)
    result.base_mismatch_mw = round(float(np.abs(base.offset_mva.real).max(initial=0)), 3)
    if result.mode == "dc":
        result.warnings.append("DC approximation: voltages and changes in reactive power are not simulated.")
    netted_mw = base.case.netted_load_mw[base.solution.is_energized & ~solution.is_energized].sum()
    if netted_mw > 0:
        result.warnings.append(
            f"{netted_mw:.1f} MW of the loss is assumed from the model's schedules: storage or a negative load "
            "at the same bus supplies it, and only the sum is known."
        )
    wide_area_mw = WIDE_AREA_FRACTION * np.maximum(base.case.load_mva.real[base.solution.is_energized], 0).sum()
    steps = zip(outcome.steps, outcome.has_collapsed, strict=True)
    if any(has_collapsed and step.lost_mw > wide_area_mw for step, has_collapsed in steps):
        result.warnings.append(
            f"One collapse takes over {WIDE_AREA_FRACTION:.0%} of the load. Its extent depends on dynamics that are "
            "not simulated, so read the loss as an order of magnitude."
        )
    if len(outcome.steps) == MAX_STEP_COUNT:
        result.warnings.append(f"The cascade was stopped after {MAX_STEP_COUNT} steps; the loss is a lower bound.")


def compute_lost_outputs(base: BaseCase, outcome: Outcome) -> FloatArray:
    """Return the output that each generator loses because it trips, is de-energized or is separated, in MW."""
    generators, is_energized = base.case.generators, outcome.solution.is_energized[base.case.generators.bus_index]
    lost_mw = generators.p_mw - np.maximum(np.nan_to_num(outcome.output_mw), 0) * is_energized
    is_lost = find_lost_units(base, outcome) & generators.is_in_service & (generators.id >= 0)
    return np.where(is_lost & (lost_mw > MIN_FLOW_CHANGE_PU * base.case.grid.base_mva), lost_mw, 0.0)


def _describe_lost_generation(result: wire.WhatIfResult, base: BaseCase, outcome: Outcome) -> None:
    generators, is_energized = base.case.generators, outcome.solution.is_energized[base.case.generators.bus_index]
    lost_mw = compute_lost_outputs(base, outcome)
    final_mw, rows = generators.p_mw - lost_mw, np.argsort(-lost_mw, kind="stable")[: np.count_nonzero(lost_mw)]
    cause = np.select([~is_energized, np.isnan(outcome.output_mw)], ["de_energized", "tripped"], "separated")
    columns = generators.id[rows], cause[rows], generators.p_mw[rows].round(3), final_mw[rows].round(3)
    result.lost_generators = list(map(wire.LostGenerator, *(column.tolist() for column in columns)))
    result.lost_generation_mw = round(float(lost_mw.sum()), 3)


def _describe_flows(result: wire.WhatIfResult, state: State, base: BaseCase, outcome: Outcome) -> None:
    grid, solution, flow_mva = base.case.grid, outcome.solution, base.compute_final_flows(outcome)
    loading_percent = compute_loadings(base, solution, flow_mva)
    base_percent = compute_loadings(base, base.solution, base.flow_mva)
    # A branch that is open at one end has no offset in `base.flow_mva`, and no flow at all in DC mode.
    is_end_lost = (base.solution.is_energized & ~solution.is_energized)[get_branch_ends(base.case)]
    is_opened = np.isin(grid.branches.id, outcome.steps[0].opened_branch_ids)
    is_compared = is_end_lost | is_opened | outcome.is_carrying
    earlier_mva = np.where(is_compared, base.solution.flow_mva + base.offset_mva, base.flow_mva)
    change_mva = np.nan_to_num(np.abs(flow_mva - earlier_mva)).max(axis=0)
    is_loading_changed = np.abs(loading_percent - base_percent) > MIN_LOADING_CHANGE_PERCENT
    is_changed = (change_mva > MIN_FLOW_CHANGE_PU * grid.base_mva) | is_loading_changed
    rows = np.flatnonzero(is_changed & ~base.case.nodes.is_internal)
    rows = np.setdiff1d(rows, _describe_flow_bounds(result, base, outcome, flow_mva))
    result.flow_change_count = len(rows)
    rows = rows[np.argsort(-change_mva[rows], kind="stable")[:MAX_FLOW_CHANGE_COUNT]]
    published = state.branches[rows, 0]
    columns = (grid.branches.id[rows].tolist(), published["value"].tolist(), published["label"].tolist())
    p_mw, q_mvar = flow_mva[:, rows].real, flow_mva[:, rows].imag * (1 if result.mode == "ac" else np.nan)
    simulated = np.stack([p_mw[0], q_mvar[0], p_mw[1], q_mvar[1], loading_percent[rows]], axis=1).round(3)
    result.flow_changes = [
        wire.FlowChange(
            branch_id,
            None if label == Label.UNKNOWN else base_mw,
            LABEL_NAMES[label],
            p_from_mw,
            "simulated",
            *(value if math.isfinite(value) else None for value in others),
        )
        for branch_id, base_mw, label, (p_from_mw, *others) in zip(*columns, simulated.tolist(), strict=True)
    ]


def _describe_flow_bounds(
    result: wire.WhatIfResult, base: BaseCase, outcome: Outcome, flow_mva: ComplexArray
) -> IndexArray:
    """List the couplers on rings whose flows the version does not determine, and return their rows."""
    case, grid = base.case, base.case.grid
    published_mva = np.where(case.is_closed.all(axis=0), base.published_mva[0], np.nan)
    rows, bounds = bound_ring_flows(case, outcome.is_carrying, published_mva, flow_mva[0])
    resolution_mva = MIN_FLOW_CHANGE_PU * grid.base_mva
    # Where nothing changes, a ring whose split the version does not show stays as unknown as it was.
    node = case.network.structure.bus_node[get_branch_ends(case)[0, rows]]
    is_changed = np.isin(node, node[np.abs(flow_mva[0] - base.flow_mva[0])[rows] > resolution_mva])
    is_changed &= ~case.nodes.is_internal[rows]
    is_open = is_changed & (np.hypot(*(bounds[1] - bounds[0])) > resolution_mva + 2 * case.flow_sigma_mva[rows])
    rows, bounds, largest_mva = rows[is_open], bounds[..., is_open], np.zeros(flow_mva.shape, np.complex128)
    largest_mva[:, rows] = np.hypot(*np.abs(bounds).max(axis=0))
    columns = np.vstack([bounds[:, 0], compute_loadings(base, outcome.solution, largest_mva)[rows]]).round(3).tolist()
    result.flow_bounds = [
        wire.FlowBound(branch_id, min_mw, max_mw, percent if math.isfinite(percent) else None)
        for branch_id, min_mw, max_mw, percent in zip(grid.branches.id[rows].tolist(), *columns, strict=True)
    ]
    if len(rows):
        result.warnings.append(
            f"The flow changes in {len(rows)} couplers that lie on a ring. The version does not determine their "
            "impedances, so their flows have only bounds. Their relays and violations follow the most nearly equal "
            "impedances that fit it."
        )
    return np.asarray(rows)


def _describe_near_pickups(result: wire.WhatIfResult, grid: Grid, outcome: Outcome) -> None:
    stress, opened_ids = outcome.near_pickup_stress, [item for step in outcome.steps for item in step.opened_branch_ids]
    rows = np.flatnonzero((stress > 0) & ~np.isin(grid.branches.id, opened_ids))
    rows = rows[np.argsort(-stress[rows], kind="stable")]
    columns = grid.branches.id[rows].tolist(), (100 * stress[rows]).round(1).tolist()
    result.near_pickups = list(map(wire.NearPickup, *columns))
    if len(rows):
        result.warnings.append(
            f"{len(rows)} branches, such as {columns[0][:MAX_NAMED_COUNT]}, come near their relays' pickup. An error "
            "in the model's reactances could trip them, and the range does not cover that."
        )


def warn_of_sources(result: wire.WhatIfResult, base: BaseCase, first: Outcome, outcome: Outcome) -> None:
    generators = base.case.generators
    bus = generators.bus_index[~np.isnan(base.case.held_angle_rad)]
    pairs = np.unique([base.solution.island_index[bus], first.solution.island_index[bus]], axis=1)
    if len(np.unique(pairs[1])) < pairs.shape[1]:
        result.warnings.append(
            "The actions join external grids that were separate. The flow between them follows from their angles, "
            "which are the model's unless angle sensors measure them."
        )
    q_mvar, excess_mvar = outcome.solution.generator_q_mvar, outcome.solution.excess_q_mvar
    is_running = (q_mvar != 0) & outcome.solution.is_energized[generators.bus_index]
    is_beyond_limit = is_running & (excess_mvar > compute_reactive_tolerances(base.case)) & (result.mode == "ac")
    for description in describe_units(base.case, is_beyond_limit):
        result.warnings.append(
            f"{description} end beyond their reactive limits, so they could not hold the simulated voltages."
        )


def describe_units(case: Case, is_selected: BoolArray) -> list[str]:
    """Return a sentence's subject for the selected generators, and one for the selected compensators, if any."""
    generators = case.generators
    is_compensator = find_compensators(generators)
    groups = {
        "generators, such as": generators.id[is_selected & ~is_compensator],
        "compensators, such as those at buses": case.grid.buses.id[generators.bus_index[is_selected & is_compensator]],
    }
    return [f"{len(ids)} {text} {ids[:MAX_NAMED_COUNT].tolist()}," for text, ids in groups.items() if len(ids)]
