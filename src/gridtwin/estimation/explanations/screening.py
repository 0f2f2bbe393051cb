"""An area's solve without its neighbours. It gives a good linearization point, and shows whether a search is needed."""

import math
from collections.abc import Callable

import numpy as np

from gridtwin.arrays import BoolArray, RecordArray
from gridtwin.estimation.compilation import compile_entry, compile_stage
from gridtwin.estimation.explanations import residuals
from gridtwin.estimation.measurements import readings
from gridtwin.estimation.network import breakers, islands, physics
from gridtwin.estimation.network.layout import COMPONENT_DTYPE, MODE_SERIES, Structure, Tables
from gridtwin.estimation.parameters import (
    MAX_SCREENING_ITERATION_COUNT,
    MAX_TRUSTED_SIGMAS,
    MAX_VOLTAGE_DEVIATION_PU,
    QUIET_RESIDUAL_SIGMAS,
    SCREENING_DAMPING,
    SCREENING_TOLERANCE_SIGMAS,
    SEARCH_SIGMAS,
    URGENT_SIGMAS,
)
from gridtwin.estimation.solver import convergence, sparse, starts


@compile_stage
def _solve(tables: Tables, structure: Structure, damping: float) -> None:
    physics.evaluate_rows(tables, structure, True)
    sparse.assemble_gain(tables, structure)
    sparse.factorize_gain(tables, structure, damping)
    sparse.substitute_backward(structure)
    sparse.project_solution(tables, structure)


@compile_stage
def _iterate_solves(tables: Tables, structure: Structure) -> tuple[float, float]:
    """Return the last step's linearization error, infinite if it was shortened, and the largest residual, in sigmas."""
    readings.set_weights(tables, structure, True, False)
    error = residual = fraction = math.inf
    for _iteration in range(MAX_SCREENING_ITERATION_COUNT):
        _solve(tables, structure, SCREENING_DAMPING)
        fraction = physics.take_step(tables, structure, True)
        physics.evaluate_rows(tables, structure, False)
        error, _, residual = convergence.measure_step(tables)
        if error == math.inf:
            islands.repair_start(tables, True)
            physics.copy_point(tables.point, tables.estimate_point)
            break
        physics.copy_point(tables.estimate_point, tables.point)
        if fraction == 1 and error < max(SCREENING_TOLERANCE_SIGMAS, 0.02 * residual):
            break
    return error if fraction == 1 else math.inf, residual


@compile_entry
def _find_implausible_buses(tables: Tables, components: RecordArray, is_implausible: BoolArray) -> bool:
    """Return whether there is any. Without a live reading, zero power through a shunt correctly gives no voltage."""
    has_implausible = False
    for index in range(tables.own_count):
        is_live = tables.buses[index].is_solved and components[tables.buses[index].component].live_count > 0
        is_implausible[index] = is_live and not abs(tables.point[index, 1] - 1) < MAX_VOLTAGE_DEVIATION_PU
        has_implausible |= is_implausible[index]
    return has_implausible


class Screening:
    def __init__(self, tables: Tables, get_structure: Callable[[], Structure]) -> None:
        self._tables = tables
        self._get_structure = get_structure
        self._components = np.zeros(tables.own_count, COMPONENT_DTYPE)
        self._is_implausible = np.zeros(tables.own_count, np.bool_)
        self._error = 0.0
        self.scores = np.zeros(len(tables.rows), np.float32)
        """The large normalized residuals of the latest run, if `score` is positive."""
        self.score = 0.0
        self.is_trusted = True
        """Whether the latest run ended close enough to a consistent state for the neighbours to rely on it."""
        self.has_analyzed = False
        """Set when the rows' variances are overwritten with those of the isolated area."""
        self._structure: Structure

    def run(self, is_flat: bool) -> bool:
        """Fit the accepted readings, and test their residuals. Return whether the rows then hold variances."""
        tables = self._tables
        residual = self._fit(is_flat)
        if self._error > MAX_TRUSTED_SIGMAS and not is_flat:
            residual = self._fit(True)
        is_analyzed, self.score = residual >= QUIET_RESIDUAL_SIGMAS, 0.0
        if self._error == np.inf and self._score_runaway_buses():
            is_analyzed = False
        elif is_analyzed:
            _solve(tables, self._structure, 0.0)
            tables.variance_error[0], self.has_analyzed = 0.0, True
            sparse.compute_variances(tables, self._structure, False)
            self.score = residuals.score_rows(tables, self.scores)[0]
        has_implausible = _find_implausible_buses(tables, self._components, self._is_implausible)
        self.is_trusted = not has_implausible and max(self.score, self._error, residual) < MAX_TRUSTED_SIGMAS
        if not self.is_trusted and self.score <= URGENT_SIGMAS:
            # No normalized residual locates the failure, and without a location the whole area would be unknown.
            misfits = np.nan_to_num(np.abs(tables.rows["measured"] - tables.estimates) * np.sqrt(tables.rows["weight"]))
            misfits[tables.rows["reading_weight"] == 0] = 0.0
            self.scores[:] = np.where(misfits > MAX_TRUSTED_SIGMAS, np.minimum(misfits, 1e6), 0.0)
            self.scores[1 : 2 * tables.own_count : 2][self._is_implausible] = max(self.scores.max(), MAX_TRUSTED_SIGMAS)
            self.score = float(self.scores.max())
        del self._structure  # The cache may evict it.
        return is_analyzed

    def _score_runaway_buses(self) -> bool:
        """Score the buses whose steps never became short enough, so that they fail and not the area. Return if any."""
        tables, structure = self._tables, self._structure
        step = np.zeros_like(tables.point)
        step[structure.variable_slot] = np.nan_to_num(structure.solution[:, :, 0])
        excess = np.abs(step[: tables.own_count, 1]) / physics.MAX_MAGNITUDE_STEP_PU
        ends = tables.ends[tables.ends["mode"] == MODE_SERIES]
        angle_step = np.abs(step[ends["bus"], 0] - step[ends["far_bus"], 0])
        np.maximum.at(excess, ends["bus"], angle_step / physics.MAX_ANGLE_STEP_RAD)
        self.scores[:] = 0.0
        self.scores[1 : 2 * tables.own_count : 2] = MAX_TRUSTED_SIGMAS * np.minimum(excess, 1e6) * (excess > 1)
        self.score = float(self.scores.max())
        return self.score > 0

    def _fit(self, is_flat: bool) -> float:
        """Iterate to the area's own optimum, and return the largest residual in sigmas."""
        tables = self._tables
        breakers.assign_modes(tables, True)
        self._structure = structure = self._get_structure()
        islands.summarize_components(tables, self._components)
        if is_flat and starts.follow_measured_flows(tables):
            # That saves half of the iterations. A faulty reading may have spoilt it, so only a close fit counts.
            self._error, residual = _iterate_solves(tables, structure)
            if self._error < SCREENING_TOLERANCE_SIGMAS and residual < SEARCH_SIGMAS:
                return residual
        islands.repair_start(tables, is_flat)
        if is_flat:
            starts.spread_phase_shifts(tables)
        self._error, residual = _iterate_solves(tables, structure)
        return residual
