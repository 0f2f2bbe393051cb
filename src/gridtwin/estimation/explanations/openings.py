"""Publishes values that rest on a branch whose position nothing confirms, with sigmas that cover its opening.

If a branch was closed at its last report and nothing suggests that it has opened, the readings determine its flow under
either position: by its equations, or as zero. Such a branch is *bounded*. It keeps its equations, its breakers are
unknown, and every sigma covers the change that its opening would make. See journal/topology-doubts.md.
"""

from dataclasses import replace
from typing import NamedTuple

import numpy as np

from gridtwin.arrays import BoolArray, ByteArray, FloatArray, Int64Array
from gridtwin.estimation import parameters
from gridtwin.estimation.explanations.energization import find_idle_buses, find_live_readings
from gridtwin.estimation.explanations.equations import CLOSED_BRANCH
from gridtwin.estimation.explanations.hypotheses import Explanation, Kind
from gridtwin.estimation.explanations.protection import find_near_branches
from gridtwin.estimation.explanations.reductions import (
    compute_median,
    reduce_all,
    reduce_any,
)
from gridtwin.estimation.explanations.score import Analysis
from gridtwin.estimation.explanations.search import Search, Steps
from gridtwin.estimation.network.layout import BOTH_CLOSED, CLOSED, OPEN

MAX_PASS_COUNT = 3
"""A branch that loses its equations can leave the flows of others undetermined."""


class Bounds(NamedTuple):
    analysis: Analysis
    """With the equations of the bounded branches."""
    is_bounded: BoolArray
    variances: FloatArray
    """What their openings add to the variance of each reading element's estimate."""


def find_marginal_openings(search: Search, is_near: BoolArray) -> BoolArray:
    """Return the closed branches at the buses with `is_near` whose meters bring their opening within the margin.

    Such a flow is too small for a search to prefer that, but a wrong position has no sigma to cover it.
    """
    region, analysis = search.scorer.region, search.get_analysis(search.best)
    if analysis is None or not is_near.any():
        return np.zeros(region.branch_count, np.bool_)
    flows = slice(2 * region.bus_count, 2 * (region.bus_count + region.branch_count))
    readings, weights = analysis.assumptions.measured[flows], analysis.weights[flows]
    gains = (weights * (analysis.residuals[flows] ** 2 - readings**2)).reshape(-1, 4) @ np.ones(4)
    is_marginal = (analysis.assumptions.models == CLOSED_BRANCH) & (gains > parameters.STATUS_COST - parameters.MARGIN)
    reports = search.hypotheses.branch_ends["report"]
    misfits = (weights * analysis.residuals[flows] ** 2).reshape(-1, 4) @ np.ones(4)
    is_marginal |= reduce_any(reports == OPEN) & reduce_any(reports == CLOSED) & (misfits > parameters.MARGIN)
    return np.asarray(is_marginal & find_near_branches(search, is_near))


def bound_openings(
    search: Search, analysis: Analysis, suspected: Explanation, positions: ByteArray, is_unexplained: BoolArray
) -> Steps[Bounds]:
    """`analysis` leaves free every branch with several `positions`."""
    scorer, region = search.scorer, search.scorer.region
    is_bounded, variances = np.zeros(region.branch_count, np.bool_), np.zeros((region.layout.constraint_start, 2))
    branches = _list_candidates(search, analysis, suspected, positions, is_unexplained)
    for _ in range(MAX_PASS_COUNT):
        if len(branches) == 0:
            break
        models = analysis.assumptions.models.copy()
        models[branches] = CLOSED_BRANCH
        assumptions = replace(analysis.assumptions, models=models)
        closed = scorer.analyze(assumptions, scorer.solve(assumptions, analysis.fit.point))
        shares = _measure_link_shares(search, closed, branches)
        yield
        is_kept = (shares > parameters.MIN_LINK_SHARE).all(axis=1)
        if is_kept.all() and closed.fit.is_converged:
            is_bounded[branches] = True
            variances = _measure_opening_variances(search, closed, branches, shares)
            yield
            return Bounds(closed, is_bounded, variances)
        branches = branches[is_kept]
    return Bounds(analysis, is_bounded, variances)


def _list_candidates(
    search: Search, analysis: Analysis, suspected: Explanation, positions: ByteArray, is_unexplained: BoolArray
) -> Int64Array:
    hypotheses, scorer, assumptions = search.hypotheses, search.scorer, analysis.assumptions
    region = scorer.region
    is_candidate = positions > BOTH_CLOSED
    if not is_candidate.any():
        return np.flatnonzero(is_candidate)
    ends = hypotheses.branch_ends
    is_candidate &= reduce_all(ends["is_presumed_closed"] & (hypotheses.get_trusted_reports(suspected) != OPEN))
    # Only undecided branches supply an idle bus. They can open together, and no sigma covers a loss of supply.
    is_live = find_live_readings(region, assumptions.measured, scorer.variances)  # Discarded readings count too.
    is_closed = np.where(positions > 0, positions == BOTH_CLOSED, assumptions.models == CLOSED_BRANCH)
    is_excluded = is_unexplained | find_idle_buses(region, scorer.evidence, is_live, is_closed)
    is_candidate &= ~reduce_any(is_excluded[region.layout.end_bus[: 2 * region.branch_count]].reshape(-1, 2))
    is_candidate[[item.subject for item in suspected if item.kind == Kind.POSITION]] = False
    return np.flatnonzero(is_candidate)


def _measure_link_shares(search: Search, closed: Analysis, branches: Int64Array) -> FloatArray:
    """Return the share of a mismatch in each branch's angle and magnitude that its own P and Q would take up.

    Near 0, other readings fix the flow, and an opening would leave a voltage undetermined. It is also 0 where the flow
    is undetermined although the branch is closed, or where the readings object to its equations.
    """
    scorer, layout = search.scorer, search.scorer.region.layout
    links, flows = layout.link_start + branches, layout.zero_start + 2 * branches + 1
    impedances = search.hypotheses.branch_ends["impedance"][branches, 0]
    sensor_sigmas = scorer.tolerances[branches] / parameters.EQUATION_TOLERANCE_RATIO
    is_determined = closed.variances[flows].max(axis=1) < (parameters.MAX_BOUNDED_FLOW_SIGMAS * sensor_sigmas) ** 2
    is_determined &= np.maximum(closed.gains[links], closed.gains[layout.balance_start + branches]).max(axis=1) < 9
    shares = np.zeros((len(branches), 2))
    for index in np.flatnonzero(is_determined).tolist():
        link, flow, impedance = int(links[index]), int(flows[index]), impedances[index]
        # The drop is z * conj(S): its angle is X P - R Q, and its magnitude R P + X Q.
        for part, slopes in enumerate(((impedance.imag, -impedance.real), (impedance.real, impedance.imag))):
            covariances = [scorer.compute_covariance(2 * link + part, 2 * flow + column) for column in range(2)]
            shares[index, part] = (
                abs(slopes[0] * covariances[0] + slopes[1] * covariances[1]) * closed.weights[link, part]
            )
    return shares


def _measure_opening_variances(
    search: Search, closed: Analysis, branches: Int64Array, shares: FloatArray
) -> FloatArray:
    """Loosen each link by the mismatch that would end its flow, and each balance by the line's charging."""
    scorer, region, layout = search.scorer, search.scorer.region, search.scorer.region.layout
    ends, flows = search.hypotheses.branch_ends[branches, 0], layout.zero_start + 2 * branches + 1
    powers = np.abs(closed.residuals[flows]) + np.sqrt(closed.variances[flows])
    charging = np.abs(ends["from_shunt"] + ends["to_shunt"])
    powers[:, 1] += charging / 2
    reactances, resistances = np.abs(ends["impedance"].imag)[:, None], np.abs(ends["impedance"].real)[:, None]
    drops = reactances * powers + resistances * powers[:, ::-1]
    added = closed.assumptions.added_variances.copy()
    added[layout.link_start + branches] += (drops / np.minimum(shares, 1.0) / parameters.OPENING_SIGMAS) ** 2
    losses = np.abs(ends["impedance"]) * (powers**2).sum(axis=1)
    added[layout.balance_start + branches, 1] += ((charging + losses) / parameters.OPENING_SIGMAS) ** 2
    loose = replace(closed.assumptions, added_variances=added)
    variances = scorer.analyze(loose, scorer.solve(loose, closed.fit.point, 1)).variances - closed.variances
    # The angles of each connected part refer to their mean, which openings and rounding move too. Damping alone fixes
    # that mean, so its variance is the inverse of the part's bus count, and identifies the part.
    angles = variances[: region.bus_count, 0]
    parts = np.round(1 / np.maximum(closed.variances[: region.bus_count, 0], 0.5 / region.bus_count))
    for part in set(parts.tolist()):
        angles[parts == part] -= compute_median(angles[parts == part])
    return np.maximum(variances[: layout.constraint_start], 0.0)
