"""Ranks the hypotheses that could improve an explanation, from the residuals of its solve."""

import numpy as np

from gridtwin.arrays import FloatArray
from gridtwin.estimation import parameters
from gridtwin.estimation.explanations.equations import ANY_END_OPEN, ANY_POSITION, CLOSED_BRANCH
from gridtwin.estimation.explanations.hypotheses import Explanation, Hypotheses, Hypothesis, Kind
from gridtwin.estimation.explanations.score import Analysis, Scorer

MIN_GAIN_RATIO = 0.6
"""A hypothesis is proposed only if it may gain this share of its cost."""
MIN_POSITION_GAIN_SHARE = 0.25
"""Of the largest gain of any row. A position that gains less waits for a later step."""
MAX_LOCAL_COUNT = 60
MAX_GATEWAY_COUNT = 3
MAX_POSITION_COUNT = 4
MAX_UNMEASURED_BRANCH_COUNT = 12


def rank_local_hypotheses(hypotheses: Hypotheses, analysis: Analysis) -> list[tuple[float, Hypothesis]]:
    """Return hypotheses about one sensor or parameter, with the change in cost that a low-rank update predicts."""
    region, gains = hypotheses.region, analysis.gains
    layout, bus_count, costs = region.layout, region.bus_count, parameters.FIXED_COSTS
    links, balances = slice(layout.link_start, layout.balance_start), slice(layout.balance_start, None)
    constraints, readings = slice(layout.constraint_start, layout.prior_start), gains[: layout.constraint_start]
    shunt_variances = hypotheses.shunt_variances[:, None]
    shunt_gains = analysis.compute_gains(slice(bus_count, 2 * bus_count), shunt_variances)[:, 1]
    constrained = layout.constrained_buses
    constraint_elements = np.arange(layout.constraint_start, layout.prior_start)
    shunt_gains[constrained] = analysis.compute_joint_gains(
        bus_count + constrained.astype(np.int64), constraint_elements, shunt_variances[constrained]
    )[:, 1]
    impedance_gains = sum(
        analysis.compute_gains(block, parameters.IMPEDANCE_SIGMA**2 * analysis.sensitivities[block]).max(axis=1)
        for block in (links, balances)
    )
    meter_costs = hypotheses.sensor_costs.max(axis=1) + parameters.SECOND_READING_COST
    tap_gains = analysis.compute_gains(links, np.array([parameters.SHIFT_SIGMA_RAD, parameters.TAP_SIGMA]) ** 2)
    table: list[tuple[Kind, FloatArray, FloatArray | float]] = [
        (Kind.SENSOR, readings.ravel(), hypotheses.sensor_costs.ravel()),
        (Kind.METER, readings.sum(axis=1) * (readings.min(axis=1) > parameters.SECOND_READING_COST), meter_costs),
        (Kind.SHUNT, shunt_gains, hypotheses.shunt_costs),
        (Kind.LOAD, gains[constraints].sum(axis=1), hypotheses.load_costs),
        (Kind.TAP, tap_gains[:, 1] * region.is_transformer, costs["TAP"]),
        (Kind.SHIFT, tap_gains[:, 0] * region.is_phase_shifter, costs["SHIFT"]),
        (Kind.IMPEDANCE, np.asarray(impedance_gains), costs["IMPEDANCE"]),
    ]
    ranked = []
    for kind, kind_gains, kind_costs in table:
        subjects = np.flatnonzero(kind_gains > MIN_GAIN_RATIO * kind_costs)
        changes = (kind_costs - kind_gains)[subjects]
        order = np.argsort(changes, kind="stable")[:MAX_LOCAL_COUNT]
        ranked += [
            (change, Hypothesis(kind, subject))
            for change, subject in zip(changes[order].tolist(), subjects[order].tolist(), strict=True)
        ]
    return sorted(ranked)[:MAX_LOCAL_COUNT]


def _get_branch_gains(hypotheses: Hypotheses, analysis: Analysis) -> FloatArray:
    """Return an estimate of what giving up each branch's model would gain."""
    layout, branch_count, gains = hypotheses.region.layout, hypotheses.region.branch_count, analysis.gains.sum(axis=1)
    zero_gains = gains[layout.zero_start : layout.zero_start + 2 * branch_count].reshape(-1, 2).sum(axis=1)
    return np.asarray(zero_gains + gains[layout.link_start : layout.balance_start] + gains[layout.balance_start :])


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
    return [hypothesis for _, hypothesis in sorted(ranked)[:MAX_POSITION_COUNT]]


def _list_marked_gateways(hypotheses: Hypotheses, analysis: Analysis) -> list[int]:
    """Return the gateways with exact zeros or repeats next to the largest residual, which need not be their own."""
    region = hypotheses.region
    if not hypotheses.marked_gateways:
        return []
    bus = region.element_bus[analysis.gains[: len(region.element_bus)].max(axis=1).argmax()]
    nearby = hypotheses.gateways[region.hop_counts[bus, region.element_bus] <= parameters.CLUSTER_HOP_COUNT]
    return list(np.intersect1d(nearby, hypotheses.marked_gateways).tolist())[:MAX_GATEWAY_COUNT]


def _list_unranked_sensors(hypotheses: Hypotheses, analysis: Analysis) -> list[Hypothesis]:
    """Return the readings that are huge beside their sigmas, and whose redundancy is too small to compute a gain."""
    stop = len(hypotheses.gateways)
    squares = (
        analysis.assumptions.measured[:stop] ** 2 * analysis.weights[:stop] * (analysis.redundancies[:stop] < 1e-3)
    )
    rows = np.argsort(-squares.ravel(), kind="stable")[:2].tolist()
    return [Hypothesis(Kind.SENSOR, row) for row in rows if squares.flat[row] > parameters.FULL_SCALE_SIGMAS**2]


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
