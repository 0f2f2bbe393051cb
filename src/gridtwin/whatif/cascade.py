"""The quasi-steady-state cascade: solve, advance time to the first relay that fires, and repeat."""

import math
from collections.abc import Iterator
from dataclasses import dataclass, replace

import numpy as np

from gridtwin.arrays import BoolArray, ComplexArray, FloatArray
from gridtwin.jit import compile_kernel
from gridtwin.protocol.what_if import Cause, Step
from gridtwin.whatif.actions import Outage
from gridtwin.whatif.case import Case
from gridtwin.whatif.equilibrium import Relief, Solution, find_equilibrium, get_branch_ends, shed_load, solve_case

RELAY_CONSTANT_S = 7.5
"""An overload relay fires when the integral of (flow / pickup - 1) reaches this: 15 s at 150%."""
EXISTING_OVERLOAD_MARGIN = 1.02
"""A branch that is overloaded in the base case picks up at this multiple of its base flow."""
CLEARING_TIME_S = 0.1
"""Relays that fire within this time of each other trip in one step."""
UNDER_VOLTAGE_PU = 0.85
UNDER_VOLTAGE_DELAY_S = 3.0
UNDER_VOLTAGE_SHED_FRACTION = 0.25
HORIZON_S = 600.0
MAX_STEP_COUNT = 200


@dataclass(frozen=True)
class BaseCase:
    case: Case
    solution: Solution
    published_mva: ComplexArray
    offset_mva: ComplexArray
    """The published flow minus the solved one, where one was published. It is added to every later flow."""

    @property
    def flow_mva(self) -> ComplexArray:
        return np.asarray(self.solution.flow_mva + self.offset_mva * _find_carrying(self.case, self.solution))


def _find_carrying(case: Case, solution: Solution) -> BoolArray:
    return np.asarray(case.is_closed.all(axis=0) & solution.is_energized.take(get_branch_ends(case)[0]))


@dataclass(frozen=True)
class Outcome:
    """A cascade up to one of its steps."""

    solution: Solution
    flow_mva: ComplexArray
    """With the base case's offsets."""
    supplied_mw: FloatArray
    steps: list[Step]
    trip_count: int
    """The number of branches that protection opened."""
    is_affected: BoolArray
    """The buses at which a flow changed noticeably in any step, or whose supply changed."""
    pickup_mva: FloatArray
    peak_mva: FloatArray
    lowest_voltage_pu: FloatArray
    """Over all steps; 0 at a bus that was de-energized."""
    is_complete: bool

    @property
    def lost_mw(self) -> float:
        return round(sum(step.lost_mw for step in self.steps), 3)


def solve_base_case(case: Case, published_mva: ComplexArray) -> BaseCase:
    solution = solve_case(case)
    generators, q_mvar = case.generators, np.nan_to_num(solution.generator_q_mvar)
    # The version shows that the generators can produce what they produce now.
    case.generators = replace(
        generators,
        min_p_mw=np.minimum(generators.min_p_mw, generators.p_mw),
        max_p_mw=np.maximum(generators.max_p_mw, generators.p_mw),
        min_q_mvar=np.minimum(generators.min_q_mvar, q_mvar),
        max_q_mvar=np.maximum(generators.max_q_mvar, q_mvar),
    )
    return BaseCase(case, solution, published_mva, np.nan_to_num(published_mva - solution.flow_mva))


@compile_kernel
def _measure_branches(
    solved_mva: ComplexArray, offset_mva: ComplexArray, is_carrying: BoolArray, base_mva: ComplexArray
) -> tuple[ComplexArray, FloatArray, FloatArray]:
    """Return the flows with offsets and, over both ends of each branch, their largest size and change."""
    flow_mva, apparent_mva, change_mva = (
        np.empty_like(solved_mva),
        np.empty(len(is_carrying)),
        np.empty(len(is_carrying)),
    )
    for branch in range(len(is_carrying)):
        apparent = change = 0.0
        for side in range(2):
            flow = flow_mva[side, branch] = solved_mva[side, branch] + (
                offset_mva[side, branch] if is_carrying[branch] else 0
            )
            difference = flow - base_mva[side, branch]
            apparent = max(apparent, flow.real**2 + flow.imag**2)
            change = max(change, difference.real**2 + difference.imag**2)
        apparent_mva[branch], change_mva[branch] = math.sqrt(apparent), math.sqrt(change)
    return flow_mva, apparent_mva, change_mva


def run_cascade(base: BaseCase, outage: Outage) -> Iterator[Outcome]:
    """Apply `outage` to a copy of `base`, and yield the outcome so far after each step."""
    case, solution = base.case.copy(), base.solution
    grid, ends = case.grid, get_branch_ends(case)
    base_mva = base.flow_mva
    pickup_mva = np.maximum(grid.branches.rating_mva, EXISTING_OVERLOAD_MARGIN * np.abs(base_mva).max(axis=0))
    noticeable_mva = np.where(np.isnan(pickup_mva), 1 + 0.05 * np.abs(base_mva[0]), 0.05 * pickup_mva)
    pickup_mva[~(pickup_mva > 0)] = np.inf
    voltage_pickup = np.minimum(UNDER_VOLTAGE_PU, np.where(solution.is_energized, solution.magnitude_pu, 1) - 0.02)
    travel: FloatArray = np.zeros(len(pickup_mva))
    low_voltage_s: FloatArray = np.zeros(len(voltage_pickup))
    is_affected = np.zeros(len(voltage_pickup), np.bool_)
    peak_mva, lowest_voltage_pu = np.zeros(len(pickup_mva)), np.full(len(voltage_pickup), np.inf)
    base_supplied_mw = case.load_mva.real * solution.is_energized
    steps: list[Step] = []
    time_s = 0.0
    cause: Cause = "actions"
    was_closed, relief = case.is_closed.copy(), Relief()
    _apply_outage(case, outage)
    closed_count = case.is_closed.all(axis=0).sum()
    while True:
        previous = solution
        if steps or outage != Outage():
            # Closing a breaker can join voltages that are far apart, so divergence then proves no collapse.
            is_closing = bool((case.is_closed & ~was_closed).any())
            solution = find_equilibrium(case, previous, relief, base.case.voltage_pu, is_closing)
        is_lost = previous.is_energized & ~solution.is_energized
        lost_mw = round(float(np.maximum(case.load_mva.real[is_lost], 0).sum() + sum(relief.shed_mw.values())), 3)
        opened_ids = grid.branches.id[(was_closed & ~case.is_closed).any(axis=0)].tolist()
        shed = {name: round(amount, 3) for name, amount in relief.shed_mw.items() if amount > 0}
        lost_ids = grid.buses.id[is_lost].tolist()
        steps.append(Step(round(time_s, 3), cause, opened_ids, lost_ids, lost_mw, shed, round(relief.curtailed_mw, 3)))
        is_carrying = _find_carrying(case, solution)
        flow_mva, apparent_mva, change_mva = _measure_branches(
            solution.flow_mva, base.offset_mva, is_carrying, base_mva
        )
        is_changed = (change_mva > noticeable_mva) | (was_closed != case.is_closed).any(axis=0)
        supplied_mw = case.load_mva.real * solution.is_energized
        is_affected = (
            is_affected | (solution.is_energized != base.solution.is_energized) | (supplied_mw != base_supplied_mw)
        )
        is_affected[np.compress(is_changed, ends, axis=1)] = True
        peak_mva, lowest_voltage_pu = (
            np.maximum(peak_mva, apparent_mva),
            np.minimum(lowest_voltage_pu, solution.magnitude_pu),
        )

        rate = (apparent_mva / pickup_mva - 1) / RELAY_CONSTANT_S
        overloaded = np.flatnonzero(rate > 0)
        trip_in_s = (1 - travel[overloaded]) / rate[overloaded]
        is_low = solution.is_energized & (solution.magnitude_pu < voltage_pickup) & (case.load_mva.real > 0.01)
        first_trip_s = trip_in_s.min(initial=np.inf)
        first_shed_s = UNDER_VOLTAGE_DELAY_S - low_voltage_s[is_low].max(initial=-np.inf)
        delay_s = float(min(first_trip_s, first_shed_s))
        trip_count = closed_count - np.count_nonzero(case.network.is_conducting)
        is_complete = time_s + delay_s > HORIZON_S
        yield Outcome(
            solution,
            flow_mva,
            supplied_mw,
            [*steps],
            int(trip_count),
            is_affected,
            pickup_mva,
            peak_mva,
            lowest_voltage_pu,
            is_complete,
        )
        if is_complete or len(steps) >= MAX_STEP_COUNT:
            return
        time_s += delay_s
        travel = np.clip(travel + rate * delay_s, 0, 1)
        is_shed = is_low & (low_voltage_s >= UNDER_VOLTAGE_DELAY_S - delay_s - CLEARING_TIME_S)
        low_voltage_s = (low_voltage_s + delay_s) * (is_low & ~is_shed)
        cause = "overload" if first_trip_s <= first_shed_s else "under_voltage"
        was_closed, relief = case.is_closed.copy(), Relief()
        case.is_closed[:, overloaded[trip_in_s <= delay_s + CLEARING_TIME_S]] = False
        relief.shed_mw["under_voltage"] += shed_load(case, is_shed, UNDER_VOLTAGE_SHED_FRACTION)


def _apply_outage(case: Case, outage: Outage) -> None:
    for (branch, side), is_closed in outage.end_positions.items():
        case.is_closed[side, branch] = is_closed
    case.generators.is_in_service[outage.generator_indices] = False
    case.generators.is_in_service[np.isin(case.generators.bus_index, outage.bus_indices)] = False
