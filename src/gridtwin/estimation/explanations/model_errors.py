"""Estimates how far all impedances of the model are off, as one variance component of the whole grid.

A region alone cannot tell small errors in all lines from one wrong reactance or from a change, and its choice would
vary from search to search. So each conclusion only scores every level on the area's own branches. The level with the
least sum over all areas is part of the measurement model of every search.
"""

from dataclasses import replace

import numpy as np

from gridtwin.arrays import FloatArray
from gridtwin.estimation import parameters
from gridtwin.estimation.explanations.region import Region
from gridtwin.estimation.explanations.score import Analysis, Scorer

LEVEL_COUNT = len(parameters.GRID_MODEL_SIGMAS)
_SIGMAS = np.array(parameters.GRID_MODEL_SIGMAS)
_MEDIAN_SQUARE = 0.455
"""Of a standard normal variable."""


def score_model_levels(region: Region, analysis: Analysis) -> FloatArray:
    """Return the cost of each of GRID_MODEL_SIGMAS above the first, from the residuals of the area's own branches."""
    layout, assumptions, ends = region.layout, analysis.assumptions, region.own.ends
    branches = ends[(ends % 2 == 0) & (ends < 2 * region.branch_count)] // 2
    branches = branches[assumptions.impedance_sigmas[branches] < parameters.IMPEDANCE_SIGMA]
    elements = np.concatenate([layout.link_start + branches, layout.balance_start + branches])
    is_used = (analysis.redundancies[elements] > 0) & (assumptions.added_variances[elements] == 0)
    sigmas = np.tile(assumptions.impedance_sigmas[branches], 2).repeat(2)[is_used.ravel()]
    information = (analysis.weights[elements] * analysis.redundancies[elements])[is_used]
    # A row's normalized residual is that of its loop, whose variance grows with the errors of all its branches.
    slopes = parameters.LOOP_BRANCH_COUNT * analysis.sensitivities[elements][is_used] * information
    slopes /= 1 + (1 - 1 / parameters.LOOP_BRANCH_COUNT) * slopes * sigmas**2
    # Readings of different ages misfit too, but also where no parameter matters.
    readings = analysis.gains[: layout.constraint_start][analysis.redundancies[: layout.constraint_start] > 0]
    noise = max(np.median(readings) / _MEDIAN_SQUARE, 1.0) if len(readings) else 1.0
    variances = noise * np.maximum(1 - slopes * sigmas**2, 0.01) + slopes * _SIGMAS[:, None] ** 2
    costs = analysis.gains[elements][is_used] / variances + np.log(variances)
    costs = np.minimum(costs, parameters.MARGIN).sum(axis=1) / parameters.LOOP_BRANCH_COUNT
    return np.asarray(costs - costs[0])


def merge_model_costs(previous: FloatArray, latest: FloatArray) -> FloatArray:
    """Return the mean of an area's scores. One from a time at which few readings counted has little weight."""
    previous_range, latest_range = np.ptp(previous), np.ptp(latest)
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
    offsets[:, 0] = np.angle(np.exp(1j * (offsets[:, 0] - np.median(offsets[:, 0]))))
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
