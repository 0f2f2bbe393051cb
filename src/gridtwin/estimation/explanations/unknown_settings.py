"""Taps and switched shunts whose sensor has no usable report.

Every explanation lets such a parameter vary over its table. The whole grid's solve uses the equation that contains it
only while a conclusion has estimated it from the readings.
"""

from typing import NamedTuple

import numpy as np

from gridtwin.arrays import BoolArray
from gridtwin.estimation import parameters
from gridtwin.estimation.explanations.energization import find_idle_buses, find_live_readings
from gridtwin.estimation.explanations.equations import CLOSED_BRANCH
from gridtwin.estimation.explanations.hypotheses import Explanation, Hypotheses, Hypothesis, Kind
from gridtwin.estimation.explanations.score import Analysis
from gridtwin.estimation.measurements.readings import MIN_VOLTAGE_PU


class EstimatedSettings(NamedTuple):
    hypotheses: Explanation
    """The unknown parameters that the readings determine."""
    is_tap_estimated: BoolArray
    """For each branch."""
    is_shunt_estimated: BoolArray
    """For each bus."""


def _find_energized_buses(hypotheses: Hypotheses, analysis: Analysis) -> BoolArray:
    region, evidence, assumptions = hypotheses.region, hypotheses.evidence, analysis.assumptions
    variances = evidence.readings["variance"] + assumptions.added_variances[: len(evidence.readings)]
    is_live = find_live_readings(region, assumptions.measured, variances)
    is_idle = find_idle_buses(region, evidence, is_live, assumptions.models == CLOSED_BRANCH)
    return np.asarray(~is_idle & (analysis.fit.point[: region.bus_count, 1] > MIN_VOLTAGE_PU))


def find_estimated_settings(hypotheses: Hypotheses, analysis: Analysis) -> EstimatedSettings:
    region, layout = hypotheses.region, hypotheses.region.layout
    is_tap_estimated = hypotheses.has_unknown_tap & (analysis.assumptions.models == CLOSED_BRANCH)
    is_shunt_estimated, found = hypotheses.has_unknown_shunt.copy(), set[Hypothesis]()
    if is_tap_estimated.any() or is_shunt_estimated.any():  # Without a voltage, no reading depends on the parameter.
        is_energized = _find_energized_buses(hypotheses, analysis)
        is_tap_estimated &= is_energized[layout.end_bus[: 2 * region.branch_count : 2]]
        is_shunt_estimated &= is_energized
    priors = slice(layout.prior_start, layout.zero_start)
    for branch in np.flatnonzero(is_tap_estimated).tolist():
        sigmas, variances = region.tap_sigmas[branch, :2], analysis.variances[layout.link_start + branch]
        # The priors of the voltages behind a transformer reduce the variance of its tap too, and are no readings.
        shares = (analysis.weights[priors] * np.minimum(analysis.variances[priors], variances)).sum(axis=0)
        shares, is_movable = shares + variances / np.maximum(sigmas, 1e-12) ** 2, sigmas > 0
        is_tap_estimated[branch] = (shares[is_movable] < parameters.MAX_PRIOR_SHARE).all()
        if is_tap_estimated[branch]:
            found |= {Hypothesis((Kind.SHIFT, Kind.TAP)[part], branch) for part in np.flatnonzero(is_movable)}
    for bus in np.flatnonzero(is_shunt_estimated).tolist():
        rows, _ = hypotheses.get_effect(Hypothesis(Kind.SHUNT, bus))
        weight = analysis.weights.flat[rows].sum()
        share = weight * analysis.variances.flat[rows[0]]
        is_shunt_estimated[bus] = weight > 0 and share < parameters.MAX_PRIOR_SHARE
        if is_shunt_estimated[bus]:
            found.add(Hypothesis(Kind.SHUNT, bus))
    return EstimatedSettings(frozenset(found), is_tap_estimated, is_shunt_estimated)
