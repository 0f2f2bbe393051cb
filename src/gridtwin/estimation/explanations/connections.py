"""The rival of every explanation: the model's connections at a bus are wrong.

A line that the model lacks or misplaces, and a split busbar, fit as several faults of sensors and parameters.
Such a fault has no estimate, so where it is plausible the bus is unexplained, and its power may arrive at any bus
nearby whose balance nothing checks.
"""

from dataclasses import dataclass

import numpy as np

from gridtwin.arrays import BoolArray, FloatArray, Int64Array
from gridtwin.estimation import parameters
from gridtwin.estimation.explanations.equations import ANY_POSITION
from gridtwin.estimation.explanations.hypotheses import Explanation, Hypothesis, Kind
from gridtwin.estimation.explanations.score import Analysis
from gridtwin.estimation.explanations.search import Search, Steps

MAX_TEST_COUNT = 6
"""Bounds the solves of one conclusion. The buses with the costliest hypotheses are tested first."""


@dataclass(frozen=True)
class ConnectionDoubts:
    """Each array has one item for each bus of the region."""

    is_misconnected: BoolArray
    is_balance_free: BoolArray
    """Neither the bus's injection readings nor its zero injection may be used."""
    injection_variances: FloatArray
    """What a branch that the model lacks adds to the variance of the bus's injections."""


def find_connection_doubts(search: Search) -> Steps[ConnectionDoubts]:
    region, count = search.scorer.region, search.scorer.region.bus_count
    doubts = ConnectionDoubts(np.zeros(count, np.bool_), np.zeros(count, np.bool_), np.zeros(count))
    faults = {item: search.hypotheses.find_buses(item) for item in search.best if _may_be_symptom(search, item)}
    best_analysis = search.get_analysis(search.best)
    if not faults or best_analysis is None:
        return doubts
    powers = _find_opposite_imbalances(search, best_analysis)
    savings = np.zeros(region.bus_count)
    for fault, buses in faults.items():
        savings[buses] += search.get_cost(fault, search.best)
    for bus in np.argsort(-savings, kind="stable")[:MAX_TEST_COUNT].tolist():
        if savings[bus] < parameters.CONNECTION_COST - parameters.MARGIN:
            break
        remaining = search.best - {fault for fault, buses in faults.items() if bus in buses}
        analysis = _analyze_without_connections(search, remaining, bus)
        yield
        # As for a failed gateway, the freed rows pay for the redundancy that they remove.
        cost = parameters.CONNECTION_COST + parameters.NOISE_GAIN * max(best_analysis.freedom - analysis.freedom, 0)
        if cost + analysis.fit.squares < savings[bus] + best_analysis.fit.squares + parameters.MARGIN:
            doubts.is_misconnected[bus] = True
            flows = analysis.fit.point[region.bus_count + _get_incident_ends(search, bus)]
            power = float(np.hypot(*flows.T).max(initial=0.0))
            is_exposed = _get_balance_information(search, analysis) * power**2 < parameters.SENSOR_COST
            is_exposed &= region.hop_counts[bus] <= parameters.CONNECTION_HOP_COUNT
            doubts.is_balance_free[is_exposed] = True
            powers[is_exposed] = np.maximum(powers[is_exposed], power)
    doubts.injection_variances[:] = (powers / parameters.RIVAL_SIGMAS) ** 2
    return doubts


def _may_be_symptom(search: Search, hypothesis: Hypothesis) -> bool:
    """A gateway that has failed by the evidence of its own readings or of its timing needs no other cause."""
    if hypothesis.kind == Kind.FAILED_GATEWAY:
        return search.hypotheses.get_prior_cost(hypothesis) >= parameters.FIXED_COSTS["FAILED_GATEWAY"]
    return hypothesis.kind < Kind.FAILED_GATEWAY and hypothesis not in search.hypotheses.evident_failures


def _get_incident_ends(search: Search, bus: int) -> Int64Array:
    layout = search.scorer.region.layout
    return layout.incident_ends[layout.incident_start[bus] : layout.incident_start[bus + 1]].astype(np.int64)


def _get_balance_elements(search: Search) -> Int64Array:
    """Return, for each bus, the element of its zero injection or else that of its injection readings."""
    region = search.scorer.region
    elements = region.bus_count + np.arange(region.bus_count)
    elements[region.layout.constrained_buses] = np.arange(region.layout.constraint_start, region.layout.prior_start)
    return elements


def _analyze_without_connections(search: Search, explanation: Explanation, bus: int) -> Analysis:
    """Solve without the bus's balance, its voltage and the equations of its branches."""
    scorer, assumptions = search.scorer, search.hypotheses.create_assumptions(explanation)
    region, ends = scorer.region, _get_incident_ends(search, bus)
    assumptions.added_variances[[region.bus_count + bus, _get_balance_elements(search)[bus]]] = np.inf
    assumptions.models[ends[ends < 2 * region.branch_count] // 2] = ANY_POSITION
    return scorer.analyze(assumptions, scorer.solve(assumptions, search.get_fit(search.best).point))


def _get_balance_information(search: Search, analysis: Analysis) -> FloatArray:
    """Return the squared normalized residual that 1 per unit of unmodelled active power would leave at each bus."""
    elements, readings = _get_balance_elements(search), search.scorer.region.bus_count
    injections = readings + np.arange(readings)
    weights = analysis.weights[elements, 0] + analysis.weights[injections, 0] * (elements != injections)
    return np.asarray(weights * np.maximum(1 - weights * analysis.variances[elements, 0], 0.0))


def _find_opposite_imbalances(search: Search, analysis: Analysis) -> FloatArray:
    """Return the imbalance of each bus whose active power another bus has in excess, as at the two ends of a line."""
    elements, scorer = _get_balance_elements(search), search.scorer
    imbalances, variances = analysis.residuals[elements], analysis.variances[elements] + scorer.variances[elements]
    is_refuted = (analysis.weights[elements] == 0) & (imbalances**2 > parameters.SENSOR_COST * variances)
    buses = np.flatnonzero(is_refuted.any(axis=1))
    active, variances = imbalances[buses, 0], variances[buses, 0]
    limits = parameters.REFUTATION_SIGMAS * np.sqrt(variances + variances[:, None])
    limits += parameters.MAX_LINE_LOSS_SHARE * np.abs(active - active[:, None]) / 2
    is_opposite = (np.abs(active + active[:, None]) < limits) & ~np.eye(len(buses), dtype=np.bool_)
    powers = np.zeros(len(elements))
    powers[buses] = np.hypot(*imbalances[buses].T) * is_opposite.any(axis=1)
    return powers
