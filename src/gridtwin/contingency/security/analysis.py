"""Lists the outages of a base case, solves them, and describes each one."""

import math
from collections.abc import Iterator, Sequence
from functools import cached_property
from itertools import groupby
from typing import Any

import numpy as np

from gridtwin.arrays import BoolArray, FloatArray, IndexArray
from gridtwin.contingency.actions import Outage
from gridtwin.contingency.cascade import BaseCase, Outcome, run_cascade
from gridtwin.contingency.equilibrium import find_sources
from gridtwin.contingency.islands import label_islands
from gridtwin.contingency.outcome_report import compute_lost_outputs
from gridtwin.contingency.security.batch_solver import BatchSolver, OutageState
from gridtwin.contingency.security.lanes import LANE_COUNT
from gridtwin.contingency.security.passes import OVER_VOLTAGE, OVERLOAD, UNDER_VOLTAGE
from gridtwin.contingency.violations import compute_loadings, compute_thresholds
from gridtwin.model.generation import POWER_RESOLUTION_PU
from gridtwin.model.grid import get_emergency_ratings, list_equipment_ends
from gridtwin.protocol.contingencies import MAX_ALARM_COUNT, Contingency, Finding, OutageViolation


def list_outages(base: BaseCase) -> IndexArray:
    """Return the branches and generators in service, but no switch of a node-breaker model, as outage numbers.

    An outage number is a branch's index, or the branch count plus a generator's. The largest flows and outputs come
    first, so the worst outages tend to, and those of a batch take about equally many iterations. The order depends
    on no solved value, so it is the same on every processor.
    """
    case, is_energized = base.case, base.solution.is_energized
    branches, generators, island = case.grid.branches, case.generators, base.solution.island_index
    bus = np.r_[branches.from_bus_index, generators.bus_index]
    is_running = generators.is_in_service & (generators.id >= 0)
    is_listed = np.r_[case.network.is_conducting & (branches.switch_kind == 0), is_running] & is_energized[bus]
    flow_mva = np.nan_to_num(base.published_mva[0], nan=0.0)
    size = np.r_[np.abs(flow_mva.real) + np.abs(flow_mva.imag), np.minimum(case.grid.generators.max_p_mw, 1e4)]
    numbers = np.flatnonzero(is_listed)
    order = np.lexsort((-size[numbers], island[bus[numbers]], -np.bincount(island)[island[bus[numbers]]]))
    return numbers[order].astype(np.int32)


def _select_violations(violations: list[OutageViolation], max_count: int | None) -> list[OutageViolation]:
    """Return the first `max_count`, and as many of the others as can raise an alarm."""
    if max_count is None:
        return violations
    return violations[:max_count] + [item for item in violations[max_count:] if item.raises_alarm()][:MAX_ALARM_COUNT]


class SecurityAnalysis:
    """`is_assumed` marks the buses near an unknown input, and `is_unit_assumed` the generators that are one."""

    def __init__(self, base: BaseCase, is_assumed: BoolArray, is_unit_assumed: BoolArray) -> None:
        self.base, self._thresholds, grid = base, compute_thresholds(base), base.case.grid
        self._branch_count, generator_bus = len(grid.branches), base.case.generators.bus_index
        self._outage_bus = np.r_[grid.branches.from_bus_index, generator_bus]
        self._outage_ids = np.r_[grid.branches.id, base.case.generators.id]
        is_branch_assumed = is_assumed[grid.branches.from_bus_index] | is_assumed[grid.branches.to_bus_index]
        has_inner_point = grid.buses.is_inner_point[base.case.network.ends].any(axis=0)
        self._has_inner_point = np.pad(has_inner_point, (0, len(generator_bus)))
        """Such an outage opens several branches, which the batch solver cannot."""
        self._is_outage_assumed = np.r_[is_branch_assumed, is_assumed[generator_bus] | is_unit_assumed]
        emergency_percent = 100 * get_emergency_ratings(grid.branches) / grid.branches.rating_mva
        loading_percent, voltage_pu = compute_loadings(base, base.solution, base.flow_mva), base.solution.magnitude_pu
        self._elements: dict[int, tuple[Any, FloatArray, FloatArray, BoolArray]] = {
            OVERLOAD: ("overload", emergency_percent, loading_percent, is_branch_assumed),
            UNDER_VOLTAGE: ("under_voltage", grid.buses.min_voltage_pu, voltage_pu, is_assumed),
            OVER_VOLTAGE: ("over_voltage", grid.buses.max_voltage_pu, voltage_pu, is_assumed),
        }
        self._has_ratings = bool(np.isfinite(grid.branches.rating_mva).any())
        self.fallback_count = 0

    @cached_property
    def _solver(self) -> BatchSolver:
        return BatchSolver(self.base, self._thresholds)

    def analyze_outages(self, numbers: Sequence[int], max_violation_count: int | None = None) -> list[Contingency]:
        """Each result depends on its own outage alone."""
        return [self._describe_outage(*item, max_violation_count) for item in self.solve_outages(numbers)]

    def solve_outages(self, numbers: Sequence[int]) -> Iterator[tuple[int, OutageState]]:
        island, count = self.base.solution.island_index, self._branch_count
        for _, group in groupby(numbers, lambda number: island[self._outage_bus[number]]):
            members = list(group)
            for start in range(0, len(members), LANE_COUNT):
                batch = members[start : start + LANE_COUNT]
                singles = [number for number in batch if not self._has_inner_point[number]]
                branches = [number if number < count else -1 for number in singles]
                generators = [max(number - count, -1) for number in singles]
                solved = self._solver.solve_outages(self._outage_bus[batch[0]], branches, generators) if singles else []
                states = dict(zip(singles, solved, strict=True))
                for number in batch:
                    yield number, states.get(number) or self.solve_as_what_if(number)

    def _run_first_step(self, number: int) -> Outcome:
        """A separated part runs on only if it has load and a solution. Otherwise it is lost, whatever the rest does."""
        base, network = self.base, self.base.case.network
        if number >= self._branch_count:
            return next(run_cascade(base, Outage(generator_indices=[number - self._branch_count])))
        outage = Outage(dict.fromkeys(list_equipment_ends(base.case.grid, number), False))
        rows, is_conducting = outage.list_branches(), network.is_conducting.copy()
        is_conducting[rows] = False
        island = label_islands(len(network.bus_island), network.ends, is_conducting)
        parts = np.unique(island[network.ends[:, rows][:, network.is_conducting[rows]]])
        supplied = island[base.case.generators.bus_index[find_sources(base.case) & base.case.can_supply_island]]
        # Of the parts that have a supplier, the largest always runs on.
        parts = parts[np.isin(parts, supplied)]
        parts = parts[np.argsort(-np.bincount(island)[parts], kind="stable")[1:]]
        has_load = np.bincount(island, base.case.compute_bus_loads())[parts] > 0
        outage.bus_indices = np.flatnonzero(np.isin(island, parts[~has_load])).tolist()
        outcome = next(run_cascade(base, outage))
        if not (has_load.any() and outcome.has_collapsed[0]):
            return outcome
        outage.bus_indices = np.flatnonzero(np.isin(island, parts)).tolist()
        return next(run_cascade(base, outage))

    def solve_as_what_if(self, number: int) -> OutageState:
        """Take the first step of the outage's cascade, which has every rule and a full Newton method."""
        base, thresholds, self.fallback_count = self.base, self._thresholds, self.fallback_count + 1
        if np.isnan(base.solution.magnitude_pu[self._outage_bus[number]]):
            return OutageState(math.nan, math.nan, math.nan, 0.0, 0.0, [], exceeds_limit=False, has_collapsed=True)
        outcome = self._run_first_step(number)
        loading_percent = compute_loadings(base, outcome.solution, base.compute_final_flows(outcome))
        voltage_pu = np.where(outcome.solution.is_energized, outcome.solution.magnitude_pu, np.nan)
        checks = (
            (OVERLOAD, loading_percent, loading_percent > thresholds.loading_percent),
            (UNDER_VOLTAGE, voltage_pu, voltage_pu < thresholds.low_pu),
            (OVER_VOLTAGE, voltage_pu, voltage_pu > thresholds.high_pu),
        )
        return OutageState(
            float(np.fmax.reduce(loading_percent, initial=0.0)),
            float(np.fmin.reduce(voltage_pu)),
            float(np.fmax.reduce(voltage_pu)),
            outcome.lost_mw,
            float(compute_lost_outputs(base, outcome).sum()),
            [(kind, row, float(values[row])) for kind, values, mask in checks for row in np.flatnonzero(mask).tolist()],
            bool(
                (loading_percent > 100).any()
                or ((voltage_pu < thresholds.min_pu) | (voltage_pu > thresholds.max_pu)).any()
            ),
            outcome.has_collapsed[0],
        )

    def _describe_outage(self, number: int, state: OutageState, max_violation_count: int | None) -> Contingency:
        is_assumed, ranked = bool(self._is_outage_assumed[number]), []
        for kind, index, value in state.violations:
            name, limits, base_values, is_element_assumed = self._elements[kind]
            limit, is_assumed = float(limits[index]), is_assumed or bool(is_element_assumed[index])
            excess = 100 * (1 - value / limit if kind == UNDER_VOLTAGE else value / limit - 1)
            # A voltage within VOLTAGE_MARGIN_PU of its limit ranks last of those beyond a limit.
            excess = excess if kind == OVERLOAD else max(excess, math.ulp(0))
            numbers = round(value, 4), round(limit, 4), round(float(base_values[index]), 4)
            element_ids = (
                [int(self._outage_ids[index])] if kind == OVERLOAD else self.base.case.nodes.list_busbar_ids(index)
            )
            ranked += [(excess, OutageViolation(name, element_id, *numbers)) for element_id in element_ids]
        ranked.sort(key=lambda item: -item[0])
        lost_mw = round(state.lost_load_mw, 3) * (
            state.lost_load_mw > POWER_RESOLUTION_PU * self.base.case.grid.base_mva
        )
        finding: Finding | None = "lost_load" if lost_mw else None
        severity = lost_mw
        if state.has_collapsed:
            finding = "no_solution"
        elif ranked and ranked[0][0] > 0:
            finding, severity = "limit", ranked[0][0]
        elif ranked:
            finding, severity = "normal_rating", ranked[0][1].value - 100

        def round_extreme(value: float, digit_count: int) -> float | None:
            return None if state.has_collapsed or not math.isfinite(value) else round(value, digit_count)

        return Contingency(
            "branch" if number < self._branch_count else "generator",
            int(self._outage_ids[number]),
            "no_solution" if state.has_collapsed else "violation" if finding or state.exceeds_limit else "secure",
            round_extreme(state.max_loading_percent, 2) if self._has_ratings else None,
            round_extreme(state.min_voltage_pu, 5),
            round_extreme(state.max_voltage_pu, 5),
            lost_mw,
            round(state.lost_generation_mw, 3),
            finding,
            round(severity, 3),
            _select_violations([item for _, item in ranked], max_violation_count),
            len(ranked),
            is_assumed,
        )
