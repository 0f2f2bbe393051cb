"""Keeps unlikely rivals, and parameters without significant evidence, out of the estimate.

Granting a freedom leaves an estimate unbiased, but it then rests on whatever readings remain, with errors of up to a
hundred times the usual ones. That is right between explanations that are about equally probable. A *minor* rival only
widens the sigmas, until they cover the values that it would give.
"""

from typing import NamedTuple

import numpy as np

from gridtwin.arrays import FloatArray
from gridtwin.estimation import parameters
from gridtwin.estimation.explanations.hypotheses import Explanation, Kind
from gridtwin.estimation.explanations.reductions import (
    compute_median,
)
from gridtwin.estimation.explanations.region import Region
from gridtwin.estimation.explanations.score import Scorer
from gridtwin.estimation.explanations.search import Search, Steps

_BRANCH_PARAMETER_KINDS = frozenset({Kind.TAP, Kind.SHIFT, Kind.IMPEDANCE})
_MINOR_KINDS = _BRANCH_PARAMETER_KINDS | {Kind.SENSOR, Kind.METER}
"""Explanations that differ in others can differ in more than voltages and flows."""


class Rivals(NamedTuple):
    granted: Explanation
    """The hypotheses whose freedoms the estimate gets."""
    believed: Explanation
    minor: list[Explanation]


def divide_rivals(search: Search, plausible: list[Explanation]) -> Rivals:
    """`plausible` starts with the best explanation."""
    best, costs = search.best, search.costs
    # One noisy reading is often cheapest as a parameter, if nothing else checks that.
    weak = frozenset(item for item in best if item.kind in _BRANCH_PARAMETER_KINDS and best - {item} in plausible)
    granted, minor = best, [best] * bool(weak)
    for rival in plausible[1:]:
        is_unlikely = costs[rival] > costs[best] + parameters.MINOR_RIVAL_COST or not weak <= rival
        is_local = all(item.kind in _MINOR_KINDS for item in rival ^ best)
        if not (is_unlikely and is_local and len(minor) < parameters.MAX_MINOR_RIVAL_COUNT):
            granted |= rival
        elif rival != best - weak:
            minor.append(rival)
    return Rivals(granted - weak, best - weak, minor)


def measure_rival_variances(search: Search, rivals: Rivals) -> Steps[FloatArray]:
    """Return what the minor rivals add to the variance of each reading element's estimate."""
    region = search.scorer.region
    variances = np.zeros((region.layout.constraint_start, 2))
    if not rivals.minor:
        return variances
    believed = yield from _solve_values(search, rivals.believed)
    for rival in rivals.minor:
        sigma_count = parameters.WEAK_PARAMETER_SIGMAS if rival == search.best else parameters.RIVAL_SIGMAS
        cover_shifts(region, (yield from _solve_values(search, rival)) - believed, sigma_count, variances)
    return variances


def cover_shifts(region: Region, shifts: FloatArray, sigma_count: float, variances: FloatArray) -> None:
    """Raise `variances` until `sigma_count` sigmas cover `shifts`, a difference of two results of `compute_values`."""
    shifts[: region.bus_count, 0] -= compute_median(shifts[: region.bus_count, 0])
    np.fmax(variances[: len(shifts)], (shifts / sigma_count) ** 2, out=variances[: len(shifts)])


def _solve_values(search: Search, explanation: Explanation) -> Steps[FloatArray]:
    assumptions = search.hypotheses.create_assumptions(explanation)
    point = search.scorer.solve(assumptions, search.get_fit(search.best).point).point
    yield
    return compute_values(search.scorer, point)


def compute_values(scorer: Scorer, point: FloatArray) -> FloatArray:
    """Return the voltages, injections and flows at `point`."""
    bus_count = scorer.region.bus_count
    shunts = scorer.evidence.shunts * point[:bus_count, 1] ** 2
    injections = np.column_stack([shunts.real, shunts.imag])
    np.add.at(injections, scorer.region.layout.end_bus, point[bus_count:])
    return np.concatenate([point[:bus_count], injections, point[bus_count:]])
