"""Solves a region under one explanation, and reports what each row could still gain."""

import math
from dataclasses import dataclass
from functools import cached_property

import numpy as np

from gridtwin.arrays import BoolArray, ByteArray, FloatArray, Int64Array, RecordArray
from gridtwin.estimation import parameters
from gridtwin.estimation.compilation import compile_allocating, compile_entry
from gridtwin.estimation.explanations import equations
from gridtwin.estimation.explanations.energization import find_idle_buses, find_live_readings
from gridtwin.estimation.explanations.evidence import Evidence
from gridtwin.estimation.explanations.reductions import (
    compute_median,
)
from gridtwin.estimation.explanations.region import Region, RegionLayout
from gridtwin.estimation.measurements.readings import LINEAR_CURRENT_SIGMAS
from gridtwin.estimation.parameters import CUTOFF_TOLERANCE
from gridtwin.estimation.solver import incremental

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
    redundancies: FloatArray
    gains: FloatArray
    """The squared normalized residuals: what discarding each row would take off the sum of squares."""
    priors: slice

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


@compile_entry
def _compute_row_gains(rows: incremental.LeastSquares, columns: FloatArray) -> None:
    """Complete `columns`, which has the variances: weights, residuals, variances, redundancies and gains."""
    for row in range(len(rows.weights)):
        weight, residual, variance = rows.weights[row], rows.residuals[row], columns[2, row]
        residual, variance = residual if math.isfinite(residual) else 0.0, variance if variance > 0 else 0.0
        redundancy = 1 - weight * variance
        is_checked = (weight > 0) & (redundancy > MIN_REDUNDANCY)
        columns[0, row], columns[1, row], columns[2, row] = weight, residual, variance
        columns[3, row] = redundancy if is_checked else 0.0
        columns[4, row] = weight * residual**2 / redundancy if is_checked else 0.0


@compile_allocating
def load_readings(
    layout: RegionLayout,
    element_bus: Int64Array,
    readings: RecordArray,
    ends: RecordArray,
    typical_sigma: float,
    measured: FloatArray,
    variances: FloatArray,
    tolerances: FloatArray,
    flow_limits: FloatArray,
) -> int:
    """Fill the last four arguments, as `equations.Problem` describes them. Return the number of used readings."""
    bus_count, reading_count, injection_sum, largest_power = len(layout.incident_start) - 1, 0, 0.0, 0.0
    sigmas = np.full(bus_count, typical_sigma)
    for element in range(len(readings)):
        for part in range(2):
            reading, bus = readings[element, part], element_bus[element]
            value = reading.value if reading.variance < math.inf else 0.0
            is_small = element >= layout.current_start and value**2 < LINEAR_CURRENT_SIGMAS**2 * reading.variance
            measured[element, part], variances[element, part] = value, math.inf if is_small else reading.variance
            reading_count += variances[element, part] < math.inf
            if element >= bus_count:
                sigmas[bus] = min(sigmas[bus], reading.sensor_sigma if reading.sensor_sigma > 0 else math.inf)
                injection_sum += abs(value) * (element < 2 * bus_count)
                largest_power = max(largest_power, abs(value))
    for branch in range(len(tolerances)):
        sigma = min(sigmas[layout.end_bus[2 * branch]], sigmas[layout.end_bus[2 * branch + 1]])
        tolerances[branch] = parameters.EQUATION_TOLERANCE_RATIO * sigma
    for index, bus in enumerate(layout.constrained_buses):
        variances[layout.constraint_start + index] = (parameters.EQUATION_TOLERANCE_RATIO * sigmas[bus]) ** 2
    supply = injection_sum + 3 * largest_power + 1000 * typical_sigma
    for end in range(len(ends)):
        impedance = math.sqrt(ends[end].impedance.real ** 2 + ends[end].impedance.imag ** 2)
        flow_limits[end] = min(parameters.MAX_DROP_PU / max(impedance, 1e-3), supply)
    return reading_count


@compile_allocating
def collect_start(
    layout: RegionLayout, measured: FloatArray, variances: FloatArray, flow_limits: FloatArray, is_idle: BoolArray
) -> FloatArray:
    """Return the point of the readings with finite `variances`. A flow without one is the negative of its far end's."""
    bus_count, paired_count = len(is_idle), 2 * (layout.balance_start - layout.link_start)
    point = np.zeros((bus_count + len(flow_limits), 2))
    for bus in range(bus_count):
        voltage = measured[bus, 1] if variances[bus, 1] < math.inf else 1.0
        # The prior of a voltage has two modes, and a solve stays in the one in which it starts.
        point[bus, 1] = 0.0 if is_idle[bus] or voltage < 0.1 else voltage if abs(voltage - 1) < 0.2 else 1.0
    for end in range(len(flow_limits)):
        for source in (end ^ 1 if end < paired_count else end, end):
            for part in range(2):
                flow, variance = measured[2 * bus_count + source, part], variances[2 * bus_count + source, part]
                if variance < math.inf and abs(flow) <= flow_limits[source]:
                    point[bus_count + end, part] = flow if source == end else -flow
    return point


class Scorer:
    """Holds one snapshot of a region's evidence, and the factorization of its latest solve.

    A solve from the point of an earlier one refactorizes only what their assumptions differ in.
    """

    def __init__(self, region: Region, evidence: Evidence, default_sigma: float) -> None:
        """`default_sigma` stands for that of the power sensors in a region without any."""
        self.region, self.evidence = region, evidence
        shape, sigmas = (len(region.pattern.entry_start) - 1, 2), evidence.readings["sensor_sigma"][region.bus_count :]
        sigmas = sigmas[sigmas > 0]
        self.measured, self.variances = np.zeros(shape), np.zeros(shape)
        self.tolerances, self._flow_limits = np.empty(region.branch_count), np.empty(region.end_count)
        self._reading_count = load_readings(
            *(region.layout, region.element_bus, evidence.readings, evidence.ends),
            compute_median(sigmas) if len(sigmas) else float(default_sigma),
            *(self.measured, self.variances, self.tolerances, self._flow_limits),
        )
        self.solve_count = 0
        self._rows = incremental.allocate_problem(region.pattern)
        self._problem = equations.Problem(
            *(evidence.ends, evidence.shunts, self._flow_limits, self.tolerances, parameters.VOLTAGE_PRIOR_SIGMA_PU),
            *(np.zeros((len(region.pattern.slot_variable), 2)), np.zeros(shape), np.zeros(shape)),
            *(np.zeros(region.branch_count, np.uint8), np.zeros(region.branch_count), np.zeros(shape)),
        )
        self._near_points: list[FloatArray] = []
        """The points for which the present linearization is exact enough."""

    def create_start(self, assumptions: Assumptions) -> FloatArray:
        """Return a point made of the readings that `assumptions` keep, which is never far from a solution."""
        variances = self.variances + assumptions.added_variances
        is_live = find_live_readings(self.region, assumptions.measured, variances)
        is_joined = (assumptions.models == equations.CLOSED_BRANCH) | (assumptions.models == equations.ANY_POSITION)
        is_idle = find_idle_buses(self.region, self.evidence, is_live, is_joined)
        return collect_start(self.region.layout, assumptions.measured, variances, self._flow_limits, is_idle)

    def solve(
        self,
        assumptions: Assumptions,
        start: FloatArray,
        iteration_count: int = MAX_ITERATION_COUNT,
        cutoff: float = np.inf,
        linear_cutoff: float = np.inf,
    ) -> Fit:
        """Iterate until the linearization error is small beside the noise, or beside the misfit.

        It also ends when its squares exceed `cutoff` by more than that error explains, or `linear_cutoff` at all.
        """
        layout, pattern, problem, rows = self.region.layout, self.region.pattern, self._problem, self._rows
        point, squares = start, np.inf
        for _ in range(iteration_count):
            self.solve_count += 1
            if id(point) not in map(id, self._near_points):
                equations.move_origin(layout, problem, pattern, rows, point)
                self._near_points = [point]
            equations.linearize_region(
                *(layout, problem, pattern, rows, assumptions.measured, self.variances, assumptions.added_variances),
                *(assumptions.models, assumptions.impedance_sigmas),
            )
            squares, point = incremental.solve_problem(pattern, rows), np.empty_like(start)
            prior_squares, error = equations.take_region_step(layout, problem, pattern, rows, point)
            squares, error = squares + prior_squares, parameters.EQUATION_TOLERANCE_RATIO * error
            if not math.isfinite(squares):
                return Fit(np.inf, start, False)
            if error < 0.5:
                self._near_points.append(point)
            misfit, excess = math.sqrt(max(squares - self._reading_count, 0.0)), math.sqrt(max(squares - cutoff, 0.0))
            is_refuted = squares > linear_cutoff and error < np.inf
            if is_refuted or error < max(0.5, 0.05 * misfit, CUTOFF_TOLERANCE * excess):
                return Fit(squares, point, True)
        return Fit(squares, point, False)

    def compute_occam_term(self) -> float:
        return incremental.compute_occam_term(self.region.pattern, self._rows)

    def analyze(self, assumptions: Assumptions, fit: Fit) -> Analysis:
        """Describe the latest solve, which gave `fit`."""
        self.solve_count += 1
        columns = np.empty((5, self.measured.size))
        incremental.compute_row_variances(self.region.pattern, self._rows, columns[2])
        _compute_row_gains(self._rows, columns)
        weights, residuals, variances, redundancies, gains = columns.reshape(5, -1, 2)
        priors = slice(self.region.layout.prior_start, self.region.layout.link_start)
        sensitivities = self._problem.sensitivities.copy()
        return Analysis(assumptions, fit, weights, residuals, variances, sensitivities, redundancies, gains, priors)

    def compute_covariance(self, first_row: int, second_row: int) -> float:
        """Return the covariance of two rows' estimates in the latest solve."""
        return incremental.compute_row_covariance(self.region.pattern, self._rows, first_row, second_row)
