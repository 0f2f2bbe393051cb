"""The quasi-steady-state cascade: solve, advance time to the first relay that fires, and repeat."""

from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, replace

import numpy as np

from gridtwin.arrays import BoolArray, ComplexArray, FloatArray
from gridtwin.protocol.what_if import Cause, Mode, Step
from gridtwin.whatif.actions import Outage
from gridtwin.whatif.case import Case
from gridtwin.whatif.equilibrium import Solution, find_equilibrium, get_branch_ends, shed_load, solve_case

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
    offset_mva: ComplexArray
    """The published flow minus the solved one, where one was published. It is added to every later flow."""

    def get_flows(self, case: Case, solution: Solution) -> ComplexArray:
        is_carrying = case.is_closed.all(axis=0) & solution.is_energized[get_branch_ends(case)[0]]
        return np.asarray(solution.flow_mva + self.offset_mva * is_carrying)


@dataclass(frozen=True)
class Outcome:
    case: Case
    solution: Solution
    steps: list[Step]
    is_affected: BoolArray
    """The buses at which a flow changed noticeably in any step, or whose supply changed."""
    is_complete: bool

    @property
    def lost_mw(self) -> float:
        return round(sum(step.lost_mw for step in self.steps), 3)


def solve_base_case(case: Case, mode: Mode, published_mva: ComplexArray) -> BaseCase:
    solution = solve_case(case, mode)
    generators, q_mvar = case.generators, np.nan_to_num(solution.generator_q_mvar)
    # The version shows that the generators can produce what they produce now.
    case.generators = replace(
        generators,
        min_p_mw=np.minimum(generators.min_p_mw, generators.p_mw),
        max_p_mw=np.maximum(generators.max_p_mw, generators.p_mw),
        min_q_mvar=np.minimum(generators.min_q_mvar, q_mvar),
        max_q_mvar=np.maximum(generators.max_q_mvar, q_mvar),
    )
    return BaseCase(case, solution, np.nan_to_num(published_mva - solution.flow_mva))


def run_cascade(base: BaseCase, outage: Outage, mode: Mode, report_step: Callable[[], None]) -> Outcome:
    """Apply `outage` to a copy of `base`. `report_step` is called after each step, and may raise to cancel."""
    case, solution = base.case.copy(), base.solution
    grid, ends = case.grid, get_branch_ends(case)
    base_mva = base.get_flows(case, solution)
    pickup_mva = np.maximum(grid.branches.rating_mva, EXISTING_OVERLOAD_MARGIN * np.abs(base_mva).max(axis=0))
    noticeable_mva = np.where(np.isnan(pickup_mva), 1 + 0.05 * np.abs(base_mva[0]), 0.05 * pickup_mva)
    base_magnitude = np.where(solution.is_energized, np.abs(solution.voltage_pu), 1)
    voltage_pickup = np.minimum(UNDER_VOLTAGE_PU, base_magnitude - 0.02)
    travel: FloatArray = np.zeros(len(pickup_mva))
    low_voltage_s: FloatArray = np.zeros(len(voltage_pickup))
    is_affected = np.zeros(len(voltage_pickup), np.bool_)
    steps: list[Step] = []
    time_s = 0.0
    cause: Cause = "actions"
    was_closed, shed_mw = case.is_closed.copy(), defaultdict[str, float](float)
    _apply_outage(case, outage)
    while True:
        previous = solution
        if steps or outage != Outage():
            solution = find_equilibrium(case, mode, previous, shed_mw)
        is_lost = previous.is_energized & ~solution.is_energized
        lost_mw = np.maximum(case.load_mva.real[is_lost], 0).sum() + sum(shed_mw.values())
        opened_ids = grid.branches.id[(was_closed & ~case.is_closed).any(axis=0)].tolist()
        shed = {name: round(amount, 3) for name, amount in shed_mw.items() if amount > 0}
        steps.append(
            Step(round(time_s, 3), cause, opened_ids, grid.buses.id[is_lost].tolist(), round(float(lost_mw), 3), shed)
        )
        report_step()
        flow_mva = base.get_flows(case, solution)
        is_changed = (np.abs(flow_mva - base_mva).max(axis=0) > noticeable_mva) | (was_closed != case.is_closed).any(0)
        is_affected[ends[:, is_changed]] = True
        is_affected |= solution.is_energized != base.solution.is_energized

        rate = np.nan_to_num(np.abs(flow_mva).max(axis=0) / pickup_mva - 1) / RELAY_CONSTANT_S
        trip_in_s = np.where(rate > 0, (1 - travel) / np.maximum(rate, 1e-12), np.inf)
        is_low = solution.is_energized & (np.abs(solution.voltage_pu) < voltage_pickup) & (case.load_mva.real > 0.01)
        shed_in_s = np.where(is_low, UNDER_VOLTAGE_DELAY_S - low_voltage_s, np.inf)
        first_trip_s, first_shed_s = trip_in_s.min(initial=np.inf), shed_in_s.min(initial=np.inf)
        delay_s = float(min(first_trip_s, first_shed_s))
        if time_s + delay_s > HORIZON_S or len(steps) >= MAX_STEP_COUNT:
            return Outcome(case, solution, steps, is_affected, time_s + delay_s > HORIZON_S)
        time_s += delay_s
        travel = np.clip(travel + rate * delay_s, 0, 1)
        is_shed = shed_in_s <= delay_s + CLEARING_TIME_S
        low_voltage_s = np.where(is_low & ~is_shed, low_voltage_s + delay_s, 0)
        cause = "overload" if first_trip_s <= first_shed_s else "under_voltage"
        was_closed, shed_mw = case.is_closed.copy(), defaultdict[str, float](float)
        case.is_closed[:, trip_in_s <= delay_s + CLEARING_TIME_S] = False
        shed_mw["under_voltage"] += shed_load(case, np.where(is_shed, UNDER_VOLTAGE_SHED_FRACTION, 0.0))


def _apply_outage(case: Case, outage: Outage) -> None:
    for (branch, side), is_closed in outage.end_positions.items():
        case.is_closed[side, branch] = is_closed
    case.generators.is_in_service[outage.generator_indices] = False
    case.generators.is_in_service[np.isin(case.generators.bus_index, outage.bus_indices)] = False
