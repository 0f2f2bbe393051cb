"""Scores faults that the search's single steps do not reach, although they may replace its hypotheses.

Exchanged sensors and a voltage transformer's ratio error falsify several readings, which then confirm each other. The
search prices those as independent faults, and so prefers to blame a good gateway or a parameter. But such a fault
predicts the correct values, so it is scored on the corrected readings. Its explanation then discards them.
"""

from collections.abc import Iterator
from dataclasses import replace

import numpy as np

from gridtwin.arrays import FloatArray
from gridtwin.estimation import parameters
from gridtwin.estimation.explanations.connections import analyze_explanation
from gridtwin.estimation.explanations.hypotheses import Explanation, Hypothesis, Kind
from gridtwin.estimation.explanations.reductions import (
    reduce_any,
)
from gridtwin.estimation.explanations.score import Analysis
from gridtwin.estimation.explanations.search import Search, Steps

MAX_TRIAL_COUNT = 4
"""Bounds the solves for each kind of fault and each cluster."""
MIN_GAIN_SHARE = 0.6
"""A fault is solved if its predicted gain is this share of the cluster's. The prediction is only linear."""


def score_alternatives(search: Search) -> Steps[None]:
    """Add to `search` the explanations in which one such fault replaces a cluster of the best one."""
    plausible, bus_count = search.list_plausible(), search.scorer.region.bus_count
    best = plausible[0]
    symptoms = frozenset(item for item in best if _lacks_signature(search, item))
    for cluster in search.list_clusters(symptoms):
        if len(cluster) == 1 and search.hypotheses.has_step(*cluster):
            continue
        others = search.best - cluster
        analysis = search.get_analysis(others) or analyze_explanation(search, others)
        yield
        for measured in _generate_exchanges(search, analysis):
            yield from _score_correction(search, others, measured, parameters.SWAP_COST)
        yield from _score_impedances(search, others, analysis)
    for shunt in sorted(item for item in best if item.kind == Kind.SHUNT):
        yield from _score_shunt_sensor(search, shunt)
    voltage_faults = {
        item: explanation
        for explanation in reversed(plausible)
        for item in explanation
        if item.kind == Kind.SENSOR and item.subject < 2 * bus_count
    }
    for fault in sorted(voltage_faults)[:MAX_TRIAL_COUNT]:
        yield from _score_voltage_ratio(search, voltage_faults[fault], fault)


def _lacks_signature(search: Search, hypothesis: Hypothesis) -> bool:
    """A wiring fault's steps make the gateways around it look unresponsive, so that is no signature."""
    if hypothesis.kind == Kind.FAILED_GATEWAY:
        return not search.hypotheses.has_failure_signature(hypothesis.subject)
    return hypothesis.kind < Kind.CHANGE and hypothesis not in search.hypotheses.evident_failures


def _score_shunt_sensor(search: Search, shunt: Hypothesis) -> Steps[None]:
    """No snapshot tells a shunt from its bus's Q sensor, so that rival must not depend on a challenge being due."""
    row, *constraint_rows = search.hypotheses.get_effect(shunt)[0].tolist()
    if shunt in search.best and search.hypotheses.has_reading.flat[row] and not constraint_rows:
        yield from _score_explanation(search, search.best - {shunt} | {Hypothesis(Kind.SENSOR, row)})


def _score_explanation(search: Search, explanation: Explanation) -> Steps[bool]:
    """Add `explanation` to the search and return True, unless it is far outside the margin."""
    fit = search.scorer.solve(search.hypotheses.create_assumptions(explanation), search.get_fit(search.best).point)
    yield
    cost = fit.squares + sum(search.get_cost(item, explanation) for item in explanation)
    if is_near := fit.is_converged and cost <= search.costs[search.best] + parameters.MARGIN + parameters.CHANCE_GAIN:
        search.add_explanation(explanation, cost, fit)
    return is_near


def _score_impedances(search: Search, others: Explanation, analysis: Analysis) -> Steps[None]:
    """A gross error changes its branch's flow, so the linear prediction of its gain is too low."""
    layout, best = search.scorer.region.layout, search.best
    gains = np.add(*analysis.gains[layout.link_start : layout.balance_start].T)
    limit = max(parameters.MARGIN, MIN_GAIN_SHARE * (analysis.fit.squares - search.get_fit(best).squares))
    for branch in np.argsort(-gains, kind="stable")[:MAX_TRIAL_COUNT].tolist():
        if gains[branch] < limit or any(item[:2] == (Kind.IMPEDANCE, branch) for item in others):
            continue
        for level in (1, 0):
            explanation = others | {Hypothesis(Kind.IMPEDANCE, branch, level)}
            if explanation != best and not (yield from _score_explanation(search, explanation)):
                break


def _generate_exchanges(search: Search, analysis: Analysis) -> Iterator[FloatArray]:
    """Yield the readings with two powers or two meters of one gateway exchanged, if that may remove the misfit.

    The product of the right correction with the weighted residuals equals what it takes off the squares.
    """
    region, measured = search.scorer.region, analysis.assumptions.measured
    misfit = analysis.fit.squares - search.get_fit(search.best).squares
    powers = np.arange(region.bus_count, region.layout.current_start)
    powers = powers[np.add(*analysis.gains[powers].T) > parameters.MARGIN]
    if misfit < parameters.MARGIN or len(powers) < 2:
        return
    gateways = search.hypotheses.gateways[powers]
    is_pair = reduce_any(gateways[:, None] == gateways) & (powers[:, None] < powers)
    pairs = powers[np.argwhere(is_pair)]
    gateways = search.hypotheses.gateways[pairs]
    is_possible = analysis.weights[pairs].all(axis=1) & (gateways[:, 0] == gateways[:, 1])
    gradients = (analysis.weights * analysis.residuals)[pairs]
    gains = (measured[pairs[:, 0]] - measured[pairs[:, 1]]) * (gradients[:, 0] - gradients[:, 1]) * is_possible
    parts = np.array([[True, True], [True, False], [False, True]])
    errors = np.abs(gains @ parts.T / misfit - 1)
    errors[~(is_possible[:, None] >= parts).all(axis=2)] = np.inf
    for index in np.argsort(errors, axis=None, kind="stable")[: 2 * MAX_TRIAL_COUNT].tolist():
        if errors.flat[index] < 1 - MIN_GAIN_SHARE:
            pair, exchanged = pairs[index // len(parts)], measured.copy()
            exchanged[pair] = np.where(parts[index % len(parts)], measured[pair[::-1]], measured[pair])
            yield exchanged


def _score_voltage_ratio(search: Search, explanation: Explanation, fault: Hypothesis) -> Steps[None]:
    """A voltage transformer feeds the power meters of its bus too, so they may share the ratio error of `fault`."""
    hypotheses, region, bus = search.hypotheses, search.scorer.region, fault.subject // 2
    analysis = search.get_analysis(explanation) or analyze_explanation(search, explanation)
    yield
    measured, estimate = analysis.assumptions.measured.copy(), analysis.fit.point[bus, 1]
    if min(measured[bus, 1], estimate) < parameters.MIN_EQUATION_VOLTAGE_PU:
        return
    powers = np.arange(region.bus_count, region.layout.current_start)
    measured[powers[region.element_bus[powers] == bus]] *= estimate / measured[bus, 1]
    hop_counts = {
        item: region.hop_counts[bus, hypotheses.find_buses(item)].min()
        for item in explanation - {fault}
        if _lacks_signature(search, item)
    }
    limits = -1, parameters.HIDDEN_HOP_COUNT
    for replaced in {frozenset(item for item, count in hop_counts.items() if count <= limit) for limit in limits}:
        yield from _score_correction(search, explanation - replaced, measured, parameters.VOLTAGE_RATIO_COST)


def _score_correction(search: Search, others: Explanation, measured: FloatArray, cost: float) -> Steps[None]:
    """Add the explanation in which the readings should have been `measured`, by a fault with `cost`, and `others`."""
    scorer, assumptions = search.scorer, search.hypotheses.create_assumptions(others)
    variances = scorer.variances + assumptions.added_variances
    is_wrong = (measured - assumptions.measured) ** 2 > parameters.READMISSION_SIGMAS**2 * variances
    if not is_wrong.any():
        return
    corrected = replace(assumptions, measured=measured)
    fit = scorer.solve(corrected, scorer.create_start(corrected))
    yield
    cost += fit.squares + sum(search.get_cost(item, others) for item in others)
    if fit.is_converged and cost < search.costs[search.best] + parameters.MARGIN:
        faults = [Hypothesis(Kind.METER, element) for element in np.flatnonzero(is_wrong.all(axis=1)).tolist()]
        faults += [Hypothesis(Kind.SENSOR, row) for row in np.flatnonzero(is_wrong & ~is_wrong[:, ::-1]).tolist()]
        search.add_explanation(others.union(faults), cost, fit)
