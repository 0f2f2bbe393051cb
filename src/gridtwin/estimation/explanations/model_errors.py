"""Estimates how far all impedances of the model are off, as one variance component of the whole grid.

A region alone cannot tell small errors in all lines from one wrong reactance or from a change, and its choice would
vary from search to search. So each conclusion only scores every level on the area's own branches. The level with the
least sum over all areas is part of the measurement model of every search.
"""

import math
from dataclasses import replace

import numpy as np

from gridtwin.arrays import FloatArray, Int64Array
from gridtwin.estimation import parameters
from gridtwin.estimation.compilation import compile_entry
from gridtwin.estimation.explanations.reductions import (
    compute_median,
)
from gridtwin.estimation.explanations.region import Region, RegionLayout
from gridtwin.estimation.explanations.score import Analysis, Scorer

LEVEL_COUNT = len(parameters.GRID_MODEL_SIGMAS)
_SIGMAS = np.array(parameters.GRID_MODEL_SIGMAS)
_MEDIAN_SQUARE = 0.455
"""Of a standard normal variable."""


def score_model_levels(region: Region, analysis: Analysis) -> FloatArray:
    """Return the cost of each of GRID_MODEL_SIGMAS above the first, from the residuals of the area's own branches."""
    stop, assumptions = region.layout.constraint_start, analysis.assumptions
    # Readings of different ages misfit too, but also where no parameter matters.
    readings = analysis.gains[:stop][analysis.redundancies[:stop] > 0]
    noise = max(compute_median(readings) / _MEDIAN_SQUARE, 1.0) if len(readings) else 1.0
    costs, added = np.zeros(LEVEL_COUNT), assumptions.added_variances
    columns = analysis.weights, analysis.redundancies, analysis.gains, analysis.sensitivities, added
    add_level_costs(region.layout, region.own.ends, columns, assumptions.impedance_sigmas, noise, costs)
    return np.asarray((costs - costs[0]) / parameters.LOOP_BRANCH_COUNT)


@compile_entry
def add_level_costs(
    layout: RegionLayout,
    ends: Int64Array,
    columns: tuple[FloatArray, ...],
    impedance_sigmas: FloatArray,
    noise: float,
    costs: FloatArray,
) -> None:
    weights, redundancies, gains, sensitivities, added_variances = columns
    for end in ends:
        if end % 2 or end >= 2 * len(impedance_sigmas) or impedance_sigmas[end // 2] >= parameters.IMPEDANCE_SIGMA:
            continue
        variance = impedance_sigmas[end // 2] ** 2
        for element in (layout.link_start + end // 2, layout.balance_start + end // 2):
            for part in range(2):
                if redundancies[element, part] > 0 and added_variances[element, part] == 0:
                    # The normalized residual is that of a loop, whose variance grows with the errors of all branches.
                    information = weights[element, part] * redundancies[element, part]
                    slope = parameters.LOOP_BRANCH_COUNT * sensitivities[element, part] * information
                    slope /= 1 + (1 - 1 / parameters.LOOP_BRANCH_COUNT) * slope * variance
                    for level in range(LEVEL_COUNT):
                        total = noise * max(1 - slope * variance, 0.01) + slope * _SIGMAS[level] ** 2
                        costs[level] += min(gains[element, part] / total + math.log(total), parameters.MARGIN)


def merge_model_costs(previous: FloatArray, latest: FloatArray) -> FloatArray:
    """Return the mean of an area's scores. One from a time at which few readings counted has little weight."""
    previous_range, latest_range = previous.max() - previous.min(), latest.max() - latest.min()
    return np.asarray(previous + (latest - previous) * latest_range**2 / max(previous_range**2 + latest_range**2, 1e-9))


def choose_model_sigma(costs: FloatArray, previous_sigma: float) -> float:
    """Return the level for `costs`, the sum of all areas' scores."""
    costs = costs + parameters.MODEL_ERROR_COST * (_SIGMAS > 0) + parameters.TIE_MARGIN * (previous_sigma != _SIGMAS)
    return float(_SIGMAS[costs.argmin()])


def compute_angle_variances(scorer: Scorer, parameter_variances: FloatArray) -> FloatArray:
    """Return what the impedances' errors add to the variance of each bus's angle from the grid's reference bus.

    `parameter_variances` refer to the region's mean angle, from which the reference is as far as an average bus.
    """
    variances = parameter_variances[: scorer.region.bus_count, 0]
    is_determined = scorer.evidence.readings["is_determined"][: len(variances), 0]
    return np.asarray(variances + variances[is_determined].sum() / max(is_determined.sum(), 1))


def close_outer_loops(scorer: Scorer, analysis: Analysis) -> Analysis:
    """Solve again, with the voltages at the region's edge held at the whole grid's estimate.

    Impedances that fit the region alone leave a mismatch in each loop that it cuts, which the whole grid's solve would
    force upon the flows. This way each area takes its share of that mismatch, as in the Schwarz method.
    """
    region, point = scorer.region, analysis.fit.point
    edge = np.unique(region.layout.end_bus[2 * region.branch_count :])
    edge = edge[scorer.evidence.readings["is_determined"][edge].all(axis=1)]
    if len(edge) < 2:
        return analysis
    offsets = scorer.evidence.readings["estimate"][edge] - point[edge]
    offsets[:, 0] = np.angle(np.exp(1j * (offsets[:, 0] - compute_median(offsets[:, 0]))))
    is_held = np.abs(offsets) < parameters.MAX_EDGE_OFFSET_PU
    rows = (2 * edge[:, None] + np.arange(2))[is_held]
    measured, added = analysis.assumptions.measured.copy(), analysis.assumptions.added_variances.copy()
    measured.flat[rows], added.flat[rows] = (point[edge] + offsets)[is_held], 0.0
    held, variances = (
        replace(analysis.assumptions, measured=measured, added_variances=added),
        scorer.variances.flat[rows],
    )
    scorer.variances.flat[rows] = (parameters.EDGE_DROP_PU * held.impedance_sigmas.min()) ** 2
    held_analysis = scorer.analyze(held, scorer.solve(held, point, 2))
    scorer.variances.flat[rows] = variances
    return held_analysis
