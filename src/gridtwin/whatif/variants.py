"""Variants of a what-if's unknown inputs."""

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from gridtwin.arrays import BoolArray
from gridtwin.model.system import System
from gridtwin.protocol.what_if import Variant
from gridtwin.whatif.actions import Outage
from gridtwin.whatif.cascade import NEGLIGIBLE_STRESS, BaseCase, Outcome, run_cascade, solve_base_case

LOAD_UNCERTAINTY = 0.25
CRITICAL_STRESS = 0.95
"""Two steps interact if both change a relay that reaches this stress."""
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
    is_varied = np.concatenate([(case.is_closed != base.case.is_closed).any(axis=0), plan.is_scaled])
    screen, is_blocked = _Screen(last), np.zeros(len(is_varied), np.bool_)
    for outcome in run_cascade(variant_base, outage, is_blocked):
        report_step()
        if len(outcome.steps) == 1:
            difference = np.abs(outcome.stress - first.stress)
            # A switched branch differs in any step that changes its flow, although it may carry nothing at first.
            screen.is_critical |= last.peak_stress + SCREENING_MARGIN * difference >= 1
            screen.is_critical[: len(case.grid.branches)] |= is_varied[: len(case.grid.branches)]
            screen.is_reached |= is_varied | (difference > NEGLIGIBLE_STRESS)
        else:
            screen.is_reached[outcome.footprints[-1]] = True
        screen.is_critical |= outcome.peak_stress >= CRITICAL_STRESS
        screen.find_coupled_steps()
        is_blocked[:] = (last.peak_stress >= 1) & ~screen.is_reached
    lost_mw = outcome.lost_mw + sum(last.steps[index].lost_mw for index in screen.independent_steps)
    trip_count = sum(outcome.trip_counts) + sum(last.trip_counts[index] for index in screen.independent_steps)
    return Variant(plan.description, round(lost_mw, 3), trip_count)


class _Screen:
    """Divides the main cascade's later steps into those that a variant may change, and independent ones."""

    def __init__(self, main: Outcome) -> None:
        self._footprints = main.footprints
        self.independent_steps = list(range(1, len(main.steps)))
        self.is_critical = main.peak_stress >= CRITICAL_STRESS
        self.is_reached = np.zeros(len(main.stress), np.bool_)
        """The relays that the variant changes, directly or through steps that are not independent."""

    def find_coupled_steps(self) -> None:
        """Remove each step that changes a reached and critical relay, and add the relays that it changes."""
        while self.independent_steps:
            is_shared = self.is_reached & self.is_critical
            coupled = [index for index in self.independent_steps if is_shared.take(self._footprints[index]).any()]
            if not coupled:
                return
            for index in coupled:
                self.independent_steps.remove(index)
                self.is_reached[self._footprints[index]] = True
