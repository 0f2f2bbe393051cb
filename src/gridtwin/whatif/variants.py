"""Variants of a what-if's unknown inputs."""

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from gridtwin.arrays import BoolArray
from gridtwin.model.system import System
from gridtwin.protocol.what_if import Variant
from gridtwin.whatif.actions import Outage
from gridtwin.whatif.cascade import UNDER_VOLTAGE_PU, BaseCase, Outcome, run_cascade, solve_base_case

LOAD_UNCERTAINTY = 0.25
NEGLIGIBLE_FLOW_FRACTION = 0.005
"""Of a relay's pickup."""
NEGLIGIBLE_VOLTAGE_PU = 0.001
SCREENING_MARGIN = 2.0
"""Later trips are assumed to amplify a variant's difference from the main cascade by at most this factor."""


@dataclass(frozen=True)
class VariantPlan:
    description: str
    load_scale: float
    is_scaled: BoolArray
    switched_ends: tuple[tuple[int, int], ...]
    """Each (side, branch) whose assumed position is reversed."""


def plan_variants(
    system: System, base: BaseCase, outcome: Outcome, is_load_relevant: BoolArray, is_breaker_relevant: BoolArray
) -> list[VariantPlan]:
    """Plan a lighter and a heavier case. Each changes both the unknown loads and the unknown breakers."""
    has_relevant_load = bool(is_load_relevant.any())
    pickup_mva = np.nan_to_num(np.abs(outcome.solution.flow_mva[0]) - np.abs(base.solution.flow_mva[0]))
    breakers, rows = system.breakers, np.flatnonzero(is_breaker_relevant)
    sides, branches = breakers.side[rows], breakers.branch_index[rows]
    is_closed, plans = base.case.is_closed[sides, branches], []
    for sign in (-1, 1):
        load_change = sign * LOAD_UNCERTAINTY * has_relevant_load
        changes = [f"unknown loads {load_change:+.0%}"] if has_relevant_load else []
        switched = np.flatnonzero(~is_closed & (sign < 0))
        if len(switched):
            changes.append("every relevant unknown breaker closed")
        elif sign > 0 and is_closed.any():
            switched = np.argmax(np.where(is_closed, pickup_mva[branches], -np.inf), keepdims=True)
            changes.append(f"breaker {system.sensors.id[breakers.sensor_index[rows[switched[0]]]].decode()} open")
        if changes:
            ends = tuple(zip(sides[switched].tolist(), branches[switched].tolist(), strict=True))
            plans.append(VariantPlan(", ".join(changes), 1 + load_change, is_load_relevant, ends))
    return plans


def run_variant(
    plan: VariantPlan, base: BaseCase, outage: Outage, main: tuple[Outcome, Outcome], report_step: Callable[[], None]
) -> Variant:
    """Simulate `plan`. `main` is the main cascade after its first step and after its last."""
    case = base.case.copy()
    case.load_mva[plan.is_scaled] *= plan.load_scale
    for end in plan.switched_ends:
        case.is_closed[end] = not case.is_closed[end]
    variant_base = solve_base_case(case, base.published_mva)
    if (np.isnan(variant_base.solution.magnitude_pu) & ~np.isnan(base.solution.magnitude_pu)).any():
        return Variant(plan.description, None, 0)
    first, last = main
    for outcome in run_cascade(variant_base, outage):
        report_step()
        if len(outcome.steps) == 1 and not outcome.is_complete and _follows_main_cascade(plan, outcome, first, last):
            lost_mw = round(outcome.lost_mw + last.lost_mw - first.lost_mw, 3)
            return Variant(plan.description, lost_mw, outcome.trip_count + last.trip_count - first.trip_count)
    return Variant(plan.description, outcome.lost_mw, outcome.trip_count)


def _follows_main_cascade(plan: VariantPlan, variant: Outcome, first: Outcome, last: Outcome) -> bool:
    """Return whether a variant's first step differs from the main one only far from every relay's pickup."""
    if (variant.solution.is_energized != first.solution.is_energized).any():
        return False
    if (last.supplied_mw != first.supplied_mw)[plan.is_scaled].any():
        return False
    flow_change = np.abs(variant.flow_mva - first.flow_mva).max(axis=0)
    is_changed = flow_change > NEGLIGIBLE_FLOW_FRACTION * first.pickup_mva
    if (is_changed & (last.peak_mva + SCREENING_MARGIN * flow_change >= variant.pickup_mva)).any():
        return False
    voltage_change = np.abs(variant.solution.magnitude_pu - first.solution.magnitude_pu)
    is_low = last.lowest_voltage_pu - SCREENING_MARGIN * voltage_change <= UNDER_VOLTAGE_PU
    return not (is_low & (voltage_change > NEGLIGIBLE_VOLTAGE_PU)).any()
