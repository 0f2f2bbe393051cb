"""Variants of a what-if's unknown inputs.

Actions in many areas start many separate cascades, and a variant changes few of them. It therefore blocks the relays
of the others, and takes their losses from the main cascade.
"""

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from gridtwin.arrays import BoolArray, FloatArray
from gridtwin.model.system import System
from gridtwin.protocol.what_if import Variant
from gridtwin.whatif.actions import Outage
from gridtwin.whatif.cascade import NEGLIGIBLE_STRESS, BaseCase, Outcome, run_cascade, solve_base_case
from gridtwin.whatif.units import LOAD_UNCERTAINTY

CRITICAL_STRESS = 0.95
"""Two steps interact if both change a relay that reaches this stress, alone or together."""
MIN_INDEPENDENT_FRACTION = 0.4
"""With fewer of the main cascade's steps independent, screening saves less than a restart would cost."""
SCREENING_MARGIN = 2.0
"""Later trips are assumed to amplify a variant's difference from the main cascade by at most this factor."""


@dataclass(frozen=True)
class VariantPlan:
    description: str
    load_scale: float
    is_scaled: BoolArray
    switched_ends: tuple[tuple[int, int], ...]
    """Each (side, branch) whose assumed position is reversed."""
    output_change_mw: FloatArray
    """For each generator. The injection of its bus stays."""


def plan_variants(
    system: System,
    base: BaseCase,
    outcome: Outcome,
    is_load_relevant: BoolArray,
    is_end_relevant: BoolArray,
    output_changes_mw: FloatArray,
) -> list[VariantPlan]:
    """Plan a lighter and a heavier case. Each changes the unknown loads, positions and outputs together.

    `output_changes_mw` has a row for each case.
    """
    has_relevant_load = bool(is_load_relevant.any())
    pickup_mva = np.nan_to_num(np.abs(outcome.solution.flow_mva[0]) - np.abs(base.solution.flow_mva[0]))
    branches, sides = np.nonzero(is_end_relevant.T)
    is_closed, plans = base.case.is_closed[sides, branches], []
    for sign, output_change_mw in zip((-1, 1), output_changes_mw, strict=True):
        load_change = sign * LOAD_UNCERTAINTY * has_relevant_load
        changes = [f"unknown loads {load_change:+.0%}"] if has_relevant_load else []
        switched = np.flatnonzero(~is_closed & (sign < 0))
        if len(switched):
            changes.append("every relevant unknown breaker closed")
        elif sign > 0 and is_closed.any():
            switched = np.argmax(np.where(is_closed, pickup_mva[branches], -np.inf), keepdims=True)
            changes.append(f"{_describe_end(system, branches[switched[0]], sides[switched[0]])} open")
        if output_change_mw.any():
            changes.append(f"output of the lost generators {output_change_mw.sum():+.1f} MW")
        if changes:
            ends = tuple(zip(sides[switched].tolist(), branches[switched].tolist(), strict=True))
            plans.append(VariantPlan(", ".join(changes), 1 + load_change, is_load_relevant, ends, output_change_mw))
    return plans


def _describe_end(system: System, branch: int, side: int) -> str:
    breakers = system.breakers
    sensors = breakers.sensor_index[(breakers.branch_index == branch) & (breakers.side == side)]
    if len(sensors):
        return f"breaker {system.sensors.id[sensors[0]].decode()}"
    return f"branch {system.grid.branches.id[branch]}"


def run_variant(
    plan: VariantPlan, base: BaseCase, outage: Outage, main: tuple[Outcome, Outcome], report_step: Callable[[], None]
) -> Variant:
    """Simulate `plan`. `main` is the main cascade after its first step and after its last."""
    case = base.case.copy()
    case.load_mva[plan.is_scaled] *= plan.load_scale
    case.generators.p_mw[:] += plan.output_change_mw
    load_change_mw = np.bincount(case.generators.bus_index, plan.output_change_mw, len(case.load_mva))
    case.load_mva += load_change_mw
    for end in plan.switched_ends:
        case.is_closed[end] = not case.is_closed[end]
    variant_base = solve_base_case(case, base.published_mva)
    if (np.isnan(variant_base.solution.magnitude_pu) & ~np.isnan(base.solution.magnitude_pu)).any():
        return Variant(plan.description, None, 0)
    is_varied = np.concatenate(
        [(case.is_closed != base.case.is_closed).any(axis=0), plan.is_scaled | (load_change_mw != 0)]
    )
    result = _run_screened_cascade(variant_base, outage, _Screen(*main, is_varied), report_step)
    if result is None:
        for outcome in run_cascade(variant_base, outage):  # noqa: B007
            report_step()
        result = outcome.lost_mw, sum(outcome.trip_counts)
    return Variant(plan.description, *result)


def _run_screened_cascade(
    base: BaseCase, outage: Outage, screen: "_Screen", report_step: Callable[[], None]
) -> tuple[float, int] | None:
    """Return the loss and the trip count, with the independent steps taken from the main cascade.

    Return None if a step that should have happened by then turns out not to be independent.
    """
    main, is_blocked = screen.main, np.zeros(len(screen.main.stress), np.bool_)
    for outcome in run_cascade(base, outage, is_blocked):
        report_step()
        if any(main.steps[index].time_s < outcome.steps[-1].time_s for index in screen.add_step(outcome)):
            return None
        is_blocked[:] = screen.find_blocked_relays()
    lost_mw = outcome.lost_mw + sum(main.steps[index].lost_mw for index in screen.independent_steps)
    trip_count = sum(outcome.trip_counts) + sum(main.trip_counts[index] for index in screen.independent_steps)
    return round(lost_mw, 3), trip_count


class _Screen:
    """Divides the main cascade's later steps into those that a variant may change, and independent ones."""

    def __init__(self, first: Outcome, main: Outcome, is_varied: BoolArray) -> None:
        self.main, self._first_stress, self._rise = main, first.stress, main.peak_stress - first.stress
        self.independent_steps = list(range(1, len(main.steps)))
        self._is_reached = is_varied.copy()
        """The relays that the variant changes, directly or through steps that are not independent."""
        self._is_critical = main.peak_stress >= CRITICAL_STRESS
        # A switched branch may carry nothing at first, and matter in any step that changes its flow.
        branch_count = len(main.is_carrying)
        self._is_critical[:branch_count] |= is_varied[:branch_count]

    def add_step(self, variant: Outcome) -> list[int]:
        """Take the variant's newest step into account, and return the steps that are no longer independent."""
        if not self.independent_steps:
            return []
        if len(variant.steps) == 1:
            difference = np.abs(variant.stress - self._first_stress)
            self._is_critical |= self.main.peak_stress + SCREENING_MARGIN * difference >= 1
            self._is_reached |= difference > NEGLIGIBLE_STRESS
        else:
            self._is_reached[variant.footprints[-1]] = True
        self._is_critical |= variant.peak_stress + self._rise >= CRITICAL_STRESS
        removed: list[int] = []
        while coupled := self._find_coupled_steps():
            for index in coupled:
                self.independent_steps.remove(index)
                self._is_reached[self.main.footprints[index]] = True
            removed += coupled
        if len(variant.steps) == 1 and len(self.independent_steps) < MIN_INDEPENDENT_FRACTION * len(self.main.steps):
            self.independent_steps = []
        return removed

    def find_blocked_relays(self) -> BoolArray:
        return np.asarray((self.main.peak_stress >= 1) & ~self._is_reached & bool(self.independent_steps))

    def _find_coupled_steps(self) -> list[int]:
        is_shared = self._is_reached & self._is_critical
        return [index for index in self.independent_steps if is_shared.take(self.main.footprints[index]).any()]
