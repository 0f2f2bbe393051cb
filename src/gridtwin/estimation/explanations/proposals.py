"""Ranks the hypotheses that could improve an explanation, from the residuals of its solve."""

from typing import NamedTuple

import numpy as np

from gridtwin.arrays import FloatArray, RecordArray
from gridtwin.estimation import parameters
from gridtwin.estimation.compilation import compile_entry, compile_inline
from gridtwin.estimation.explanations.equations import ANY_END_OPEN, ANY_POSITION, CLOSED_BRANCH
from gridtwin.estimation.explanations.hypotheses import Explanation, Hypotheses, Hypothesis, Kind
from gridtwin.estimation.explanations.region import RegionLayout
from gridtwin.estimation.explanations.score import MIN_REDUNDANCY, Analysis, Scorer
from gridtwin.estimation.parameters import (
    MAX_GATEWAY_COUNT,
    MAX_LOCAL_COUNT,
    MAX_UNMEASURED_BRANCH_COUNT,
    MIN_GAIN_RATIO,
    MIN_POSITION_GAIN_SHARE,
)

RANKED_DTYPE = np.dtype([("change", "f8"), ("kind", "i8"), ("subject", "i8")])
_KINDS = {int(kind): kind for kind in Kind}
_SENSOR, _METER, _SHUNT, _LOAD = map(int, (Kind.SENSOR, Kind.METER, Kind.SHUNT, Kind.LOAD))
_TAP, _SHIFT, _IMPEDANCE = map(int, (Kind.TAP, Kind.SHIFT, Kind.IMPEDANCE))


class Priors(NamedTuple):
    """The costs of the local hypotheses, infinite where there is none, and the variances that they add."""

    sensor_costs: FloatArray
    shunt_costs: FloatArray
    load_costs: FloatArray
    tap_costs: FloatArray
    shift_costs: FloatArray
    shunt_variances: FloatArray
    second_reading_cost: float
    impedance_cost: float
    tap_variance: float
    shift_variance: float
    impedance_variance: float


def create_priors(hypotheses: Hypotheses) -> Priors:
    region, costs = hypotheses.region, parameters.FIXED_COSTS
    return Priors(
        *(hypotheses.sensor_costs, hypotheses.shunt_costs, hypotheses.load_costs),
        np.where(region.is_transformer, costs["TAP"], np.inf),
        np.where(region.is_phase_shifter, costs["SHIFT"], np.inf),
        *(hypotheses.shunt_variances, parameters.SECOND_READING_COST, costs["IMPEDANCE"]),
        *(parameters.TAP_SIGMA**2, parameters.SHIFT_SIGMA_RAD**2, parameters.IMPEDANCE_SIGMA**2),
    )


@compile_inline
def _compute_gain(gain: float, information: float, added_variance: float) -> float:
    """Return what adding a variance to a row takes off the squares, if discarding it takes `gain`."""
    return gain * information * added_variance / (information * added_variance + 1)


@compile_inline
def _append_move(ranked: RecordArray, count: int, kind: int, subject: int, gain: float, cost: float) -> int:
    if not gain > MIN_GAIN_RATIO * cost:
        return count
    ranked[count].change, ranked[count].kind, ranked[count].subject = cost - gain, kind, subject
    return count + 1


@compile_entry
def list_local_moves(layout: RegionLayout, priors: Priors, columns: tuple[FloatArray, ...], ranked: RecordArray) -> int:
    """Fill `ranked` with the hypotheses that may gain much of their cost, and return their number."""
    weights, residuals, variances, redundancies, gains, sensitivities = columns
    count, bus_count, constraint = 0, len(priors.shunt_costs), 0
    for element in range(layout.constraint_start):
        first, second, costs = gains[element, 0], gains[element, 1], priors.sensor_costs[element]
        count = _append_move(ranked, count, _SENSOR, 2 * element, first, costs[0])
        count = _append_move(ranked, count, _SENSOR, 2 * element + 1, second, costs[1])
        if min(first, second) > priors.second_reading_cost:
            cost = max(costs[0], costs[1]) + priors.second_reading_cost
            count = _append_move(ranked, count, _METER, element, first + second, cost)
    for bus in range(bus_count):
        element = bus_count + bus
        weight, gradient = weights[element, 1], weights[element, 1] * residuals[element, 1]
        if constraint < len(layout.constrained_buses) and layout.constrained_buses[constraint] == bus:
            # A reading and a zero injection have the same equation, and each hides the other's residual.
            other = layout.constraint_start + constraint
            weight += weights[other, 1]
            gradient += weights[other, 1] * residuals[other, 1]
            gain = gains[other, 0] + gains[other, 1]
            count = _append_move(ranked, count, _LOAD, constraint, gain, priors.load_costs[constraint])
            constraint += 1
        redundancy = 1 - weight * variances[element, 1]
        if redundancy > MIN_REDUNDANCY:
            gain = gradient**2 / (weight * redundancy + 1 / priors.shunt_variances[bus])
            count = _append_move(ranked, count, _SHUNT, bus, gain, priors.shunt_costs[bus])
    for branch in range(len(priors.tap_costs)):
        link, impedance_gain = layout.link_start + branch, 0.0
        for element in (link, layout.balance_start + branch):
            largest = 0.0
            for part in range(2):
                information = weights[element, part] * redundancies[element, part]
                variance = priors.impedance_variance * sensitivities[element, part]
                largest = max(largest, _compute_gain(gains[element, part], information, variance))
            impedance_gain += largest
        count = _append_move(ranked, count, _IMPEDANCE, branch, impedance_gain, priors.impedance_cost)
        gain = _compute_gain(gains[link, 1], weights[link, 1] * redundancies[link, 1], priors.tap_variance)
        count = _append_move(ranked, count, _TAP, branch, gain, priors.tap_costs[branch])
        gain = _compute_gain(gains[link, 0], weights[link, 0] * redundancies[link, 0], priors.shift_variance)
        count = _append_move(ranked, count, _SHIFT, branch, gain, priors.shift_costs[branch])
    return count


def rank_local_hypotheses(layout: RegionLayout, priors: Priors, analysis: Analysis) -> list[tuple[float, Hypothesis]]:
    """Return hypotheses about one sensor or parameter, with the change in cost that a low-rank update predicts."""
    ranked = np.empty(3 * len(analysis.gains), RANKED_DTYPE)
    columns = analysis.weights, analysis.residuals, analysis.variances, analysis.redundancies, analysis.gains
    ranked = ranked[: list_local_moves(layout, priors, (*columns, analysis.sensitivities), ranked)]
    best = ranked[np.argsort(ranked["change"], kind="stable")[:MAX_LOCAL_COUNT]]
    return [(change, Hypothesis(_KINDS[kind], subject)) for change, kind, subject in best.tolist()]


def _get_branch_gains(hypotheses: Hypotheses, analysis: Analysis) -> FloatArray:
    """Return an estimate of what giving up each branch's model would gain."""
    layout, count, gains = hypotheses.region.layout, hypotheses.region.branch_count, analysis.gains
    equation_gains = gains[layout.link_start : layout.balance_start] + gains[layout.balance_start :]
    zero_gains = gains[layout.zero_start : layout.zero_start + 2 * count].reshape(-1, 4) @ np.ones(4)
    return np.asarray(zero_gains + equation_gains[:, 0] + equation_gains[:, 1])


def _predict_opening_cost(scorer: Scorer, analysis: Analysis, branch: int) -> float:
    """Return the squared flow, in its sigmas, that `branch` keeps without the worse row of its link."""
    layout = scorer.region.layout
    link, flow = layout.link_start + branch, layout.zero_start + 2 * branch
    part = int(analysis.gains[link].argmax())
    redundancy, weight = analysis.redundancies[link, part], analysis.weights[link, part]
    if redundancy == 0:
        return np.inf
    covariance = scorer.compute_covariance(2 * link + part, 2 * flow + part)
    residual = analysis.residuals[flow, part] + covariance * weight * analysis.residuals[link, part] / redundancy
    charging = abs(scorer.evidence.ends["from_shunt"][2 * branch] + scorer.evidence.ends["to_shunt"][2 * branch]) * part
    variance = analysis.variances[flow, part] + covariance**2 * weight / redundancy + charging**2
    return float(residual**2 / (variance + scorer.tolerances[branch] ** 2))


def propose_positions(hypotheses: Hypotheses, scorer: Scorer, analysis: Analysis) -> list[Hypothesis]:
    """`analysis` must describe the latest solve of `scorer`."""
    gains, models = _get_branch_gains(hypotheses, analysis), analysis.assumptions.models
    min_gain = max(MIN_GAIN_RATIO * parameters.STATUS_COST, MIN_POSITION_GAIN_SHARE * analysis.gains.max())
    branches = np.flatnonzero((gains > min_gain) & (models != ANY_POSITION))
    if len(branches) == 0:
        return []
    elements = 2 * (hypotheses.region.bus_count + branches[:, None]) + np.arange(2)
    flow_costs = (scorer.measured[elements, 0] ** 2 * analysis.weights[elements, 0]).sum(axis=1)
    is_measured = analysis.weights[elements, 0].any(axis=1)
    ranked, unmeasured_count = [], 0
    for row in np.argsort(-gains[branches], kind="stable").tolist():
        branch = int(branches[row])
        gain, is_closed = float(gains[branch]), models[branch] == CLOSED_BRANCH
        if not is_closed:
            ranked.append((-gain, Hypothesis(Kind.POSITION, branch, CLOSED_BRANCH)))
        if models[branch] == ANY_END_OPEN:
            continue
        cost = float(flow_costs[row])
        if is_closed and not is_measured[row]:
            unmeasured_count += 1
            is_due = unmeasured_count <= MAX_UNMEASURED_BRANCH_COUNT
            cost = _predict_opening_cost(scorer, analysis, branch) if is_due else np.inf
        if cost < parameters.REFUTATION_SIGMAS**2 + (0.02 if is_measured[row] else 0.3) * gain:
            ranked.append((cost - gain, Hypothesis(Kind.POSITION, branch, ANY_END_OPEN)))
    return [hypothesis for _, hypothesis in sorted(ranked)[: parameters.MAX_POSITION_MOVE_COUNT]]


def _list_marked_gateways(hypotheses: Hypotheses, analysis: Analysis) -> list[int]:
    """Return the gateways with exact zeros or repeats next to the largest residual, which need not be their own."""
    region = hypotheses.region
    if not hypotheses.signatures.marked_gateways:
        return []
    bus = region.element_bus[analysis.gains[: len(region.element_bus)].argmax() // 2]
    nearby = hypotheses.gateways[region.hop_counts[bus, region.element_bus] <= parameters.CLUSTER_HOP_COUNT]
    return list(np.intersect1d(nearby, hypotheses.signatures.marked_gateways).tolist())[:MAX_GATEWAY_COUNT]


def _list_unranked_sensors(hypotheses: Hypotheses, analysis: Analysis) -> list[Hypothesis]:
    """Return the readings that are huge beside their sigmas, and whose redundancy is too small to compute a gain."""
    stop = len(hypotheses.gateways)
    squares = (
        analysis.assumptions.measured[:stop] ** 2 * analysis.weights[:stop] * (analysis.redundancies[:stop] < 1e-3)
    )
    rows = np.flatnonzero(squares > parameters.FULL_SCALE_SIGMAS**2)
    return [Hypothesis(Kind.SENSOR, row) for row in rows[np.argsort(-squares.flat[rows], kind="stable")[:2]].tolist()]


def propose_groups(hypotheses: Hypotheses, analysis: Analysis, explanation: Explanation) -> list[Hypothesis]:
    """Return the hypotheses, mostly about many rows, of which only a solve can tell the gain."""
    if analysis.is_consistent:
        return []
    layout, levels = hypotheses.region.layout, {hypothesis[:2]: hypothesis.level for hypothesis in explanation}
    proposed = _list_unranked_sensors(hypotheses, analysis)
    if hypotheses.changes.has_steps:
        first_level = levels.get((Kind.CHANGE, 0), -1) + 1
        proposed += [Hypothesis(Kind.CHANGE, 0, level) for level in range(first_level, len(parameters.CHANGE_PROFILES))]

    proposed += [Hypothesis(Kind.FAILED_GATEWAY, gateway) for gateway in _list_marked_gateways(hypotheses, analysis)]

    is_checked = analysis.redundancies[: layout.constraint_start] > 0
    gateways, gains = hypotheses.gateways[is_checked], analysis.gains[: layout.constraint_start][is_checked]
    branch_gains = _get_branch_gains(hypotheses, analysis)
    is_refuted = (branch_gains > parameters.STATUS_COST) & (analysis.assumptions.models != CLOSED_BRANCH)
    status_gateways = hypotheses.branch_ends["gateway"][is_refuted].ravel()
    status_counts = np.bincount(status_gateways[status_gateways >= 0])
    proposed += [Hypothesis(Kind.WRONG_STATUSES, gateway) for gateway in np.flatnonzero(status_counts > 1).tolist()]
    counts, sums = np.bincount(gateways), np.bincount(gateways, gains)
    outlier_counts = np.bincount(gateways, gains > 9)
    rank = 0
    for gateway in np.argsort(counts - sums, kind="stable")[: 2 * MAX_GATEWAY_COUNT].tolist():
        failure = Hypothesis(Kind.FAILED_GATEWAY, gateway)
        if sums[gateway] - counts[gateway] < MIN_GAIN_RATIO * parameters.EVIDENT_FAILURE_COST:
            break
        rank += 1
        if rank > MAX_GATEWAY_COUNT and hypotheses.get_prior_cost(failure) >= parameters.FIXED_COSTS["FAILED_GATEWAY"]:
            continue
        if sums[gateway] - counts[gateway] > MIN_GAIN_RATIO * hypotheses.get_prior_cost(failure):
            proposed.append(failure)
        if rank <= MAX_GATEWAY_COUNT and gains[gateways == gateway].max() > 4 * parameters.SENSOR_COST:
            proposed.append(Hypothesis(Kind.REVERSED_GATEWAY, gateway))
        if rank <= MAX_GATEWAY_COUNT and outlier_counts[gateway] >= 2:
            level = levels.get((Kind.NOISY_GATEWAY, gateway), -1)
            factor = np.sqrt(sums[gateway] / counts[gateway]) * (parameters.NOISE_FACTORS[level] if level >= 0 else 1)
            level = max(level + 1, int(np.searchsorted(parameters.NOISE_FACTORS, factor)))
            if level < len(parameters.NOISE_FACTORS):
                proposed.append(Hypothesis(Kind.NOISY_GATEWAY, gateway, level))

    links = slice(layout.link_start, None)
    if np.count_nonzero(analysis.gains[links] > 9) >= 3:
        first_level = levels.get((Kind.MODEL, 0), -1) + 1
        proposed += [
            Hypothesis(Kind.MODEL, 0, level) for level in range(first_level, len(parameters.MODEL_SIGMAS))[:3:2]
        ]
    return proposed


def propose_stepped_sensors(hypotheses: Hypotheses, removed: Explanation) -> Explanation:
    """Return the few readings next to `removed` that have stepped.

    Faults that begin together, as of swapped sensors, can confirm each other. Then no single move finds them.
    """
    region, readings = hypotheses.region, hypotheses.evidence.readings
    buses = [hypotheses.find_buses(item) for item in removed if item.kind < Kind.FAILED_GATEWAY]
    if not buses:
        return frozenset()
    is_near = region.hop_counts[np.concatenate(buses)].min(axis=0) <= 1
    is_suspect = (readings["step_size"] > 0) & hypotheses.has_reading & is_near[region.element_bus, None]
    has_signature = readings["is_transformed"].copy()
    has_signature.flat[hypotheses.swapped_rows] = True
    if (is_suspect & has_signature).any():
        is_suspect &= has_signature
    rows = np.flatnonzero(is_suspect).tolist()
    return frozenset(Hypothesis(Kind.SENSOR, row) for row in rows if len(rows) <= parameters.MAX_ISOLATED_STEP_COUNT)
