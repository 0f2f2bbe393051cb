"""Solves a region under one explanation, and reports what each row could still gain."""

from dataclasses import dataclass
from functools import cached_property

import numpy as np

from gridtwin.arrays import ByteArray, FloatArray, Int64Array
from gridtwin.estimation import parameters
from gridtwin.estimation.explanations import equations
from gridtwin.estimation.explanations.evidence import Evidence
from gridtwin.estimation.explanations.region import Region
from gridtwin.estimation.measurements.readings import LINEAR_CURRENT_SIGMAS
from gridtwin.estimation.network.layout import ROW_DTYPE, Tables
from gridtwin.estimation.solver import sparse

MAX_ITERATION_COUNT = 6
MIN_REDUNDANCY = 1e-6
"""Below this, 1 - weight * variance is a rounding error."""


@dataclass(frozen=True)
class Assumptions:
    """The model that an explanation implies. Arrays of rows have shape (element_count, 2)."""

    measured: FloatArray
    added_variances: FloatArray
    """Infinite for a discarded row."""
    models: ByteArray
    impedance_sigmas: FloatArray


@dataclass(frozen=True)
class Fit:
    squares: float
    point: FloatArray
    is_converged: bool


@dataclass(frozen=True)
class Analysis:
    """The rows of a solved region, each array with shape (element_count, 2)."""

    assumptions: Assumptions
    fit: Fit
    weights: FloatArray
    residuals: FloatArray
    variances: FloatArray
    """Of the estimates."""
    sensitivities: FloatArray
    priors: slice

    @cached_property
    def redundancies(self) -> FloatArray:
        redundancies = 1 - self.weights * self.variances
        return np.where((self.weights > 0) & (redundancies > MIN_REDUNDANCY), redundancies, 0.0)

    @cached_property
    def gains(self) -> FloatArray:
        """The squared normalized residuals: what discarding each row would take off the sum of squares."""
        return self.compute_gains(slice(None), np.inf)

    def compute_gains(self, elements: slice, added_variance: FloatArray | float) -> FloatArray:
        """Return what adding a variance to each row would take off the sum of squares: a rank-one update."""
        weights, redundancies = self.weights[elements], self.redundancies[elements]
        information = weights * redundancies + 1 / np.maximum(added_variance, 1e-30)
        gradients = weights * self.residuals[elements] * (redundancies > 0)
        return np.asarray(gradients**2 / np.maximum(information, 1e-30))

    def compute_joint_gains(self, first: Int64Array, second: Int64Array, added_variance: FloatArray) -> FloatArray:
        """Like `compute_gains`, for pairs of elements with the same equation. Each hides the other's residual."""
        weights = self.weights[first] + self.weights[second]
        redundancies = 1 - weights * self.variances[second]
        gradients = self.weights[first] * self.residuals[first] + self.weights[second] * self.residuals[second]
        information = weights * np.maximum(redundancies, 0) + 1 / added_variance
        return np.asarray(gradients**2 / information * (redundancies > MIN_REDUNDANCY))

    @cached_property
    def freedom(self) -> float:
        """The degrees of freedom. A prior is far wider than its residual, so it counts for nothing."""
        return float(self.redundancies[: self.priors.start].sum() + self.redundancies[self.priors.stop :].sum())

    @cached_property
    def is_consistent(self) -> bool:
        """Whether the residuals are what noise alone would leave."""
        freedom = self.freedom
        is_small = self.fit.squares < freedom + parameters.MISFIT_SIGMAS * np.sqrt(2 * freedom + 10)
        return bool(is_small and self.gains.max() < parameters.SENSOR_COST)


class Scorer:
    """Holds one snapshot of a region's evidence. The latest solve's factorization stays in the region's structure."""

    def __init__(self, region: Region, evidence: Evidence, template: Tables) -> None:
        """The sparse kernels read their rows from a `Tables`, of which `template` supplies the unused fields."""
        self.region, self.evidence = region, evidence
        layout, readings, bus_count = region.layout, evidence.readings, region.bus_count
        shape = (region.structure.element_count, 2)
        self._rows = np.zeros(2 * shape[0], ROW_DTYPE)
        self._tables = template._replace(
            rows=self._rows,
            values=np.zeros(2 * shape[0]),
            min_pivots=np.zeros(len(region.structure.variable_slot)),
            is_critical=np.zeros(2 * shape[0], np.bool_),
        )
        self._sensitivities = np.zeros(shape)
        self.measured, self.variances = np.zeros(shape), np.zeros(shape)
        self.variances[: len(readings)] = readings["variance"]
        self.measured[: len(readings)] = np.where(np.isfinite(readings["variance"]), readings["value"], 0.0)

        currents = slice(layout.current_start, layout.constraint_start)
        is_small = self.measured[currents] ** 2 < LINEAR_CURRENT_SIGMAS**2 * self.variances[currents]
        self.variances[currents][is_small] = np.inf

        sigmas = readings["sensor_sigma"][bus_count:].astype(np.float64)
        typical_sigma = float(np.median(sigmas[sigmas > 0])) if sigmas.any() else template.typical_sigma
        bus_sigmas = np.full(bus_count, typical_sigma)
        np.minimum.at(bus_sigmas, region.element_bus[bus_count:], np.where(sigmas > 0, sigmas, np.inf).min(axis=1))
        tolerances = parameters.EQUATION_TOLERANCE_RATIO * bus_sigmas
        self.tolerances: FloatArray = tolerances[layout.end_bus[: 2 * region.branch_count]].reshape(-1, 2).min(axis=1)
        self.variances[layout.constraint_start : layout.prior_start] = tolerances[layout.constrained_buses, None] ** 2
        powers = np.abs(self.measured[bus_count : len(readings)])
        supply = powers[:bus_count].sum() + 3 * powers.max() + 1000 * typical_sigma
        self._flow_limits = np.minimum(
            parameters.MAX_DROP_PU / np.maximum(np.abs(evidence.ends["impedance"]), 1e-3), supply
        )
        self._reading_count = np.count_nonzero(np.isfinite(self.variances[: len(readings)]))
        self.solve_count = 0

    def create_start(self, assumptions: Assumptions) -> FloatArray:
        """Return a point made of the readings that `assumptions` keep, which is never far from a solution."""
        bus_count, stop, paired = self.region.bus_count, len(self.evidence.readings), 2 * self.region.branch_count
        is_used = np.isfinite(self.variances[:stop] + assumptions.added_variances[:stop])
        measured = np.where(is_used, assumptions.measured[:stop], np.nan)
        flows = measured[2 * bus_count : self.region.layout.current_start]
        flows[np.abs(flows) > self._flow_limits[:, None]] = np.nan
        opposite = -flows[:paired].reshape(-1, 2, 2)[:, ::-1].reshape(-1, 2)
        flows[:paired] = np.where(np.isnan(flows[:paired]), opposite, flows[:paired])
        point = np.concatenate([np.zeros((bus_count, 2)), np.nan_to_num(flows)])
        point[:bus_count, 1] = np.where(np.abs(measured[:bus_count, 1] - 1) < 0.2, measured[:bus_count, 1], 1.0)
        point[:bus_count, 1][measured[:bus_count, 1] < 0.1] = 0.0
        return point

    def solve(self, assumptions: Assumptions, start: FloatArray, iteration_count: int = MAX_ITERATION_COUNT) -> Fit:
        """Iterate until the linearization error is small beside the noise, or beside the misfit."""
        layout, structure, tables, evidence = self.region.layout, self.region.structure, self._tables, self.evidence
        problem = equations.Problem(
            evidence.ends,
            evidence.shunts,
            self._flow_limits,
            self.tolerances,
            assumptions.measured,
            self.variances + assumptions.added_variances,
            assumptions.models,
            assumptions.impedance_sigmas,
            self._sensitivities,
        )
        point, squares = start.copy(), np.inf
        for _ in range(iteration_count):
            self.solve_count += 1
            equations.linearize_region(
                layout, problem, structure, point, self._rows, tables.values, parameters.VOLTAGE_PRIOR_SIGMA_PU
            )
            sparse.assemble_gain(tables, structure)
            sparse.factorize_gain(tables, structure, 0.0)
            sparse.substitute_backward(structure)
            sparse.project_solution(tables, structure)
            squares, error = equations.take_region_step(layout, problem, structure, point, self._rows)
            if not np.isfinite(squares):
                return Fit(np.inf, start, False)
            misfit = np.sqrt(max(squares - self._reading_count, 0.0))
            if parameters.EQUATION_TOLERANCE_RATIO * error < max(0.5, 0.05 * misfit):
                return Fit(squares, point, True)
        return Fit(squares, point, False)

    def compute_occam_term(self) -> float:
        return equations.compute_occam_term(self.region.structure, self._rows)

    def analyze(self, assumptions: Assumptions, fit: Fit) -> Analysis:
        """Describe the latest solve, which gave `fit`."""
        self.solve_count += 1
        sparse.compute_variances(self._tables, self.region.structure, False)
        columns = np.stack([self._rows[name] for name in ("weight", "residual", "variance", "excess")]).reshape(
            4, -1, 2
        )
        weights, residuals, variances, excess = columns if np.isfinite(columns).all() else np.nan_to_num(columns)
        variances += np.where(weights > 0, 0.0, excess)
        priors = slice(self.region.layout.prior_start, self.region.layout.link_start)
        return Analysis(assumptions, fit, weights, residuals, variances, self._sensitivities.copy(), priors)

    def compute_covariance(self, first_row: int, second_row: int) -> float:
        """Return the covariance of two rows' estimates in the latest solve."""
        selector, product = np.zeros((2, len(self._rows)))
        selector[first_row] = 1.0
        equations.compute_covariances(self.region.structure, selector, product)
        return float(product[second_row])
