"""An area's solve without its neighbours: topology tests, bad-data tests and a good linearization point.

It costs no messages, so these tests can take many iterations without delaying other areas' rounds.
"""

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from gridtwin.arrays import BoolArray
from gridtwin.estimation.explanations import bad_data, suspects
from gridtwin.estimation.measurements import readings
from gridtwin.estimation.measurements.expiry import GatewayExpiry
from gridtwin.estimation.network import breakers, islands, physics
from gridtwin.estimation.network.layout import ACCEPTED, COMPONENT_DTYPE, DISCOUNTED, QUARANTINED, Structure, Tables
from gridtwin.estimation.solver import convergence, sparse, starts

DAMPING = 0.3
"""In units of the pivot threshold. A damped step is the shortest one where the readings leave a choice."""
MAX_ITERATION_COUNT = 10
MAX_LEVEL_COUNT = 6
MAX_PASS_COUNT = 8
LINEARIZATION_SIGMAS = 0.5
QUIET_RESIDUAL_SIGMAS = 4.0
MIN_SCORE_RATIO = 1e-3
GATEWAY_COST = 3.5
"""One faulty gateway is considered as unlikely as this many independent faulty quantities."""
MAX_GATEWAY_TRIAL_COUNT = 4
SQUARES_PER_FAULT = 100.0
GROSS_ERROR_SIGMAS = 30.0
"""Smaller normalized residuals can come from errors in line parameters, so they implicate no gateway or breaker."""
STALE_COST = 0.5
STALE_READING_COST = 0.01
"""Just after a switching event nearly all readings are stale, and two faulty ones must not discount them all."""
MAX_TRUSTED_SIGMAS = 50.0
MAX_DEVIATION_PU = 0.65
MAX_REJECTED_SHARE = 0.12
MIN_STALE_SHARE = 0.7


@dataclass
class Budget:
    """The work that screening may still do in this attempt, in solves of one area."""

    solve_count: float
    area_solve_count: float
    """The most that one area may take."""


class Screening:
    def __init__(self, tables: Tables, get_structure: Callable[[], Structure], expiry: GatewayExpiry) -> None:
        self._expiry = expiry
        self._tables = tables
        self._get_structure = get_structure
        self._components = np.zeros(tables.own_count, COMPONENT_DTYPE)
        self._is_suspicious = np.zeros(len(tables.rows), np.bool_)
        self._remaining_count = self._score = self._initial_score = self._error = self._residual = 0.0
        self.is_trusted = True
        """Whether the latest run ended close enough to a consistent state for the neighbours to rely on it."""
        self.has_analyzed = False
        """Set when the rows' variances are overwritten with those of the isolated area."""
        self._structure: Structure

    def run(self, is_flat: bool, rejects_bad_data: bool, budget: Budget) -> bool:
        """Settle the area's breakers and readings. Return whether its rows then hold variances.

        Past its budget, the area completes the step that it has begun; its verdicts carry over to the next attempt.
        """
        self._remaining_count = granted = (
            min(budget.solve_count, budget.area_solve_count) + is_flat * MAX_ITERATION_COUNT
        )
        self._score = 0.0
        is_estimated = self._settle_area(is_flat, rejects_bad_data)
        buses = self._tables.buses[: self._tables.own_count]
        # In a component without a live reading, zero power through a shunt correctly draws the voltage to zero.
        is_live = buses["is_solved"] & (self._components["live_count"][buses["component"]] > 0)
        magnitude = self._tables.point[: len(buses), 1][is_live]
        is_plausible = bool(np.abs(magnitude - 1).max(initial=0.0) < MAX_DEVIATION_PU)
        is_plausible &= bad_data.measure_rejected_share(self._tables) < MAX_REJECTED_SHARE
        self.is_trusted = not rejects_bad_data or (
            is_plausible and max(self._score, self._error, self._residual) < MAX_TRUSTED_SIGMAS
        )
        if not is_flat and granted < np.inf:
            budget.solve_count -= granted - self._remaining_count
        return is_estimated

    def _settle_area(self, is_flat: bool, rejects_bad_data: bool) -> bool:
        tables = self._tables
        breakers.start_tests(tables, True, False)
        residual = self._apply_topology(is_flat)
        if self._error > MAX_TRUSTED_SIGMAS and not is_flat and self._remaining_count > 0:
            residual = self._apply_topology(True)
        if residual < QUIET_RESIDUAL_SIGMAS and not tables.branches["is_tested"].any():
            return False
        has_searched = False
        for _ in range(MAX_LEVEL_COUNT):
            if self._analyze() > 0 and rejects_bad_data:
                if self._expiry.expire_contradicted_gateways(self._structure):
                    return self._settle_area(is_flat, rejects_bad_data)
                if not has_searched and self._remaining_count > 0 and self._find_suspects():
                    has_searched = True
                    self._apply_topology(False)
                    continue
                self._remove_bad_data()
            breakers.retest_free_branches(tables, self._structure)
            if self._remaining_count <= 0 or not breakers.settle_tests(tables, False):
                break
            self._apply_topology(False)
        else:
            self._analyze()
            breakers.retest_free_branches(tables, self._structure)
        suspects.mark_idle_branches(tables, False)
        breakers.settle_tests(tables, True)
        breakers.assign_modes(tables, True)
        if self._get_structure() is not self._structure and self._remaining_count > 0:
            self._apply_topology(False)
            if self._analyze() > GROSS_ERROR_SIGMAS and rejects_bad_data and suspects.escalate_probations(tables):
                self._apply_topology(False)
                self._analyze()
            if self._score > 0 and rejects_bad_data:
                self._remove_bad_data()
        return True

    def _find_suspects(self) -> bool:
        suspects.mark_idle_branches(self._tables, False)
        return suspects.find_suspects(self._tables, self._is_suspicious, True)

    def _apply_topology(self, is_flat: bool) -> float:
        tables = self._tables
        breakers.assign_modes(tables, True)
        self._structure = self._get_structure()
        islands.summarize_components(tables, self._components)
        islands.repair_start(tables, is_flat)
        if is_flat:
            starts.spread_phase_shifts(tables)
        return self._fit()

    def _solve(self, damping: float) -> None:
        tables, structure = self._tables, self._structure
        self._remaining_count -= 1
        physics.evaluate_rows(tables, structure, True)
        sparse.assemble_gain(tables, structure)
        sparse.factorize_gain(tables, structure, damping)
        sparse.substitute_backward(structure)
        sparse.project_solution(tables, structure)

    def _fit(self) -> float:
        """Iterate to the area's own optimum, and return the largest residual in sigmas."""
        tables, structure = self._tables, self._structure
        readings.set_weights(tables, structure, True, False)
        residual = np.inf
        for _ in range(MAX_ITERATION_COUNT if self._remaining_count > 0 else 1):
            self._solve(DAMPING)
            fraction = physics.take_step(tables, structure, True)
            physics.evaluate_rows(tables, structure, False)
            error, _, residual = convergence.measure_step(tables)
            self._error = error if fraction == 1 else np.inf
            if error == np.inf:
                islands.repair_start(tables, True)
                tables.estimate_point[:] = tables.point
                break
            tables.point[:] = tables.estimate_point
            if fraction == 1 and error < max(LINEARIZATION_SIGMAS, 0.02 * residual):
                break
        self._residual = residual
        return residual

    def _analyze(self) -> float:
        """Compute residuals and variances without moving the point; return the largest normalized residual."""
        tables = self._tables
        self._solve(0.0)
        tables.variance_error[0] = 0.0
        self.has_analyzed = True
        sparse.compute_variances(tables, self._structure, False)
        self._score = bad_data.find_suspicious_rows(tables, self._is_suspicious)
        return self._score

    def _reject_individually(self) -> None:
        for _ in range(MAX_PASS_COUNT):
            bad_data.reject_rows(self._tables, self._structure, MIN_SCORE_RATIO)
            self._fit()
            if self._analyze() == 0 or self._remaining_count <= 0:
                break

    def _measure_cost(self) -> float:
        """Reject readings on the current linearization, and return what the explanation costs in faulty quantities."""
        tables, rows = self._tables, self._tables.rows
        count = bad_data.reject_rows(tables, self._structure, 0.0) if self._score > 0 else 0
        squares = rows["residual"] ** 2 * rows["weight"]
        return count + float(np.minimum(squares[squares > 9], 100).sum()) / SQUARES_PER_FAULT

    def _choose_explanation(self) -> None:
        """Reject readings one by one, unless a whole gateway, or all stale readings, explain the residuals better."""
        tables, rows = self._tables, self._tables.rows
        self._initial_score = self._score
        was_suspicious, initial = self._is_suspicious.copy(), self._save_verdicts()
        is_used = (rows["verdict"] == ACCEPTED) & (rows["reading_weight"] > 0)
        cost = float(bad_data.reject_rows(tables, self._structure, MIN_SCORE_RATIO))
        if cost < 2 or self._remaining_count <= 0:
            return
        best, is_rejected = self._save_verdicts(), is_used & (rows["verdict"] != ACCEPTED)
        cost += self._measure_cost()
        # A gateway that is already in quarantine may have been blamed for the fault of its neighbour.
        is_quarantined = initial[0]["verdict"] == QUARANTINED
        for group, group_cost, verdict in self._find_groups(is_used, is_rejected, was_suspicious):
            for is_swapped in (True, False) if is_quarantined.any() and verdict == QUARANTINED else (False,):
                if group_cost * (not is_swapped) >= cost or self._remaining_count <= 0:
                    continue
                self._restore_verdicts(initial)
                rows["verdict"][is_quarantined & is_swapped] = ACCEPTED
                rows["verdict"][group], rows["rejection_count"][group] = verdict, 2
                tables.history["gross_error"][group] = 0.0
                self._fit()
                candidate = self._save_verdicts()
                self._analyze()
                trial_cost = self._measure_cost() + group_cost * (0.25 if is_swapped else 1.0)
                if trial_cost < cost:
                    cost, best = trial_cost, candidate
        self._restore_verdicts(best)

    def _remove_bad_data(self) -> None:
        tables = self._tables
        self._choose_explanation()
        self._fit()
        if self._analyze() > 0 and self._remaining_count > 0:
            self._reject_individually()
        for _ in range(2):
            if self._remaining_count <= 0 or not bad_data.readmit_rows(tables, True):
                break
            self._fit()
            if self._analyze() > 0:
                self._reject_individually()

    def _find_groups(
        self, is_used: BoolArray, is_rejected: BoolArray, was_suspicious: BoolArray
    ) -> list[tuple[BoolArray, float, int]]:
        """Return sets of readings with a common cause of error, each with its cost and its verdict."""
        gateway, is_stale = self._tables.history["gateway"], self._tables.rows["is_stale"]
        groups = []
        if is_stale[is_rejected].mean() >= MIN_STALE_SHARE:
            group = is_used & is_stale
            groups.append((group, STALE_COST + STALE_READING_COST * int(group.sum()), DISCOUNTED))
        if self._initial_score < GROSS_ERROR_SIGMAS:
            return groups
        votes = np.bincount(gateway[is_used], (4.0 * is_rejected + was_suspicious)[is_used])
        groups += [
            (is_used & (gateway == index), GATEWAY_COST, QUARANTINED)
            for index in np.argsort(-votes)[:MAX_GATEWAY_TRIAL_COUNT]
            if votes[index] >= 6
        ]
        return groups

    def _save_verdicts(self) -> tuple[np.ndarray, ...]:
        tables = self._tables
        return (
            tables.rows.view(np.uint8).copy().view(tables.rows.dtype),
            tables.history["gross_error"].copy(),
            tables.point.copy(),
        )

    def _restore_verdicts(self, saved: tuple[np.ndarray, ...]) -> None:
        tables = self._tables
        tables.rows.view(np.uint8)[:] = saved[0].view(np.uint8)
        tables.history["gross_error"], tables.point[:] = saved[1], saved[2]
