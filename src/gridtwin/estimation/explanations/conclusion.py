"""What the plausible explanations of a region share, expressed for the region's own area.

The conclusion grants every freedom that any plausible explanation needs. Whichever of them is true, the estimate is
then unbiased, and the whole grid's solve derives from it which values remain determined, and how precisely.
"""

from collections.abc import Callable
from dataclasses import dataclass, replace

import numpy as np

from gridtwin.arrays import BoolArray, ByteArray, ComplexArray, FloatArray, Int64Array, RecordArray
from gridtwin.estimation import parameters
from gridtwin.estimation.explanations.alternatives import score_alternatives
from gridtwin.estimation.explanations.connections import find_connection_doubts, free_connections
from gridtwin.estimation.explanations.energization import find_impossible_openings
from gridtwin.estimation.explanations.equations import CLOSED_BRANCH
from gridtwin.estimation.explanations.hypotheses import GATEWAY_KINDS, KNOWN_CHANGE, Explanation, Hypothesis, Kind
from gridtwin.estimation.explanations.model_errors import close_outer_loops, compute_angle_variances, score_model_levels
from gridtwin.estimation.explanations.newer_readings import find_unconfirmed_faults, measure_displaced_load_variances
from gridtwin.estimation.explanations.openings import bound_openings, find_marginal_openings
from gridtwin.estimation.explanations.positions import compute_position_ages_us, resolve_positions
from gridtwin.estimation.explanations.protection import find_angle_conflicts, measure_protection_variances
from gridtwin.estimation.explanations.reductions import (
    match_values,
    reduce_all,
    reduce_any,
    reduce_min,
)
from gridtwin.estimation.explanations.rivals import divide_rivals, measure_rival_variances
from gridtwin.estimation.explanations.score import Analysis
from gridtwin.estimation.explanations.search import Search, Steps
from gridtwin.estimation.explanations.status_scans import measure_closing_variances
from gridtwin.estimation.explanations.transformations import check_transformations
from gridtwin.estimation.explanations.unknown_settings import find_estimated_settings
from gridtwin.estimation.explanations.zeros import find_unrefuted_readings
from gridtwin.estimation.network.layout import (
    ALL_HYPOTHESES,
    BOTH_CLOSED,
    CLOSED,
    CORRECTION_DTYPE,
    OPEN,
    UNREPORTED,
)
from gridtwin.model.sensors import MAX_READING_AGE_US
from gridtwin.model.state import SettingKind

PARAMETER_KINDS = frozenset({Kind.SHUNT, Kind.TAP, Kind.SHIFT, Kind.IMPEDANCE, Kind.MODEL})
SENSOR_KINDS = frozenset({Kind.SENSOR, Kind.METER})
LASTING_KINDS = frozenset({Kind.SHUNT, Kind.LOAD, Kind.TAP, Kind.SHIFT, Kind.IMPEDANCE})
FINDING_DTYPE = np.dtype([("value", "f8"), ("sigma", "f8"), ("index", "i4"), ("kind", "u1"), ("is_certain", "?")])
"""An estimated parameter, in per unit or radians, with its SettingKind and the area's bus or branch."""


@dataclass(frozen=True)
class Conclusion:
    """Arrays of readings, ends and buses have the shapes of the area's `Evidence`."""

    explanation: Explanation
    established: Explanation
    """Those of `explanation` and `shared` that one noisy reading cannot have suggested."""
    needs_refresh: bool
    """Whether a known change has made the conclusion grant more than the variances of obsolete readings."""
    shared: Explanation
    """The hypotheses of all plausible explanations."""
    added_variances: FloatArray
    """Of each reading, whenever it was taken. Infinite if it is discarded."""
    obsolete_variances: FloatArray
    """Of each reading, until its sensor reports again."""
    is_rejected: BoolArray
    """The discarded readings whose sensors are at fault in a best explanation, or that are transformed."""
    is_confirmed: BoolArray
    """The transformed readings with which independent ones agree."""
    parameter_variances: FloatArray
    """What the uncertainty of the estimated parameters adds to the variance of each estimate."""
    protection_variances: FloatArray
    """Of the error that a further fault, which no residual would show, may cause in each estimate."""
    positions: ByteArray
    """For each end, the plausible hypotheses about its branch; 0 where the reports stand."""
    position_ages_us: Int64Array
    """For each end, the age of the readings behind `positions`, at the search's as-of time."""
    is_bounded: BoolArray
    """For each end, whether its branch keeps its equations although `positions` includes open ones."""
    opening_variances: FloatArray
    """Like `protection_variances`, for the opening of such branches."""
    reports: ByteArray
    """For each end, the reports of its branch's two ends to which `positions` applies."""
    corrections: RecordArray
    """CORRECTION_DTYPE, for each end."""
    shunt_corrections: ComplexArray
    is_tap_estimated: BoolArray
    """For each end, whether its branch's tap has no usable report, and the readings determine it."""
    is_shunt_estimated: BoolArray
    has_missing_load: BoolArray
    is_unexplained: BoolArray
    distrusted_gateways: list[int]
    findings: RecordArray
    model_costs: FloatArray
    """The area's score of each of GRID_MODEL_SIGMAS."""
    affected_areas: frozenset[int]
    voltages: FloatArray
    flows: FloatArray
    """With `voltages`, the region's estimate: a start where the area's own solve has diverged."""


def conclude_search(
    search: Search,
    frozen: Explanation,
    find_openings: Callable[[BoolArray], Int64Array],
    was_rejected: BoolArray,
    established: Explanation,
) -> Steps[Conclusion]:
    """`frozen` is granted at any cost. `was_rejected` and `established` stem from the previous conclusion."""
    yield from score_alternatives(search)
    hypotheses, region = search.hypotheses, search.scorer.region
    plausible, layout, source = search.list_plausible(), region.layout, region.own
    suspected, rivals = frozenset[Hypothesis]().union(*plausible), divide_rivals(search, plausible)
    hidden = _find_hidden_faults(search, suspected | frozen, established) | (frozen - search.best)
    transformations = yield from check_transformations(search, rivals.granted | hidden)
    shared = rivals.granted | hidden | transformations.unconfirmed
    suspected |= shared
    # A known change whose reports are about to arrive disturbs nothing.
    disturbances = suspected if hypotheses.changes.has_lasting_effect else suspected - {KNOWN_CHANGE}
    # No reading is ever corrected, so a reversed gateway's powers are discarded.
    assumptions = hypotheses.create_assumptions(frozenset(h for h in shared if h.kind != Kind.REVERSED_GATEWAY))
    is_reversed = any(item.kind == Kind.REVERSED_GATEWAY for item in shared)
    lasting, obsolete, is_rejected = _divide_variances(search, plausible, shared)
    was_trusted = np.zeros_like(is_rejected)
    was_trusted[source.elements] = ~was_rejected[source.source_elements]
    is_unconfirmed, change_variances = yield from find_unconfirmed_faults(search, was_trusted)
    is_rejected &= ~(is_unconfirmed | transformations.is_supported)
    assumptions.added_variances[: len(lasting)] = np.maximum(lasting, obsolete)
    # An injection reading excludes the shunt, so it constrains the flows only as far as the shunt is known.
    shunts = {
        *np.flatnonzero(hypotheses.has_unknown_shunt).tolist(),
        *(h.subject for h in shared if h.kind == Kind.SHUNT),
    }
    for rows, shunt_variance in (hypotheses.get_effect(Hypothesis(Kind.SHUNT, bus)) for bus in shunts):
        assumptions.added_variances.flat[rows] = np.maximum(assumptions.added_variances.flat[rows], shunt_variance)
    is_near = (
        search.hypotheses.count_hops(h for h in disturbances if h.kind != Kind.MODEL) <= parameters.HIDDEN_HOP_COUNT
    )
    reports = _select_reports(search, shared, disturbances, obsolete, is_near)
    openings = find_openings(is_near)
    reports[openings] = reports[find_marginal_openings(search, is_near)] = UNREPORTED
    # The trip that a frozen gateway has missed may have left the far status stuck too.
    is_disputed = match_values(hypotheses.branch_ends["gateway"], [item.subject for item in frozen])
    reports[is_disputed[:, ::-1] & (reports == CLOSED)] = UNREPORTED
    analysis, positions = search.get_analysis(shared), np.zeros(region.branch_count, np.uint8)
    if analysis is None or not analysis.fit.is_converged or len(plausible) > 1 or not reports.all() or is_reversed:
        analysis, positions = yield from resolve_positions(search, assumptions, reports)
    positions[_find_overruled_branches(search, frozen, positions)] |= BOTH_CLOSED
    positions[_find_predicted_closings(search) & (positions == BOTH_CLOSED)] = ALL_HYPOTHESES
    positions[_find_required_branches(search, shared, analysis) & (positions > 0)] |= BOTH_CLOSED
    if hypotheses.signatures.zeros.outage_gateways:
        is_rejected &= ~find_unrefuted_readings(region, hypotheses.evidence, hypotheses.signatures.zeros, analysis)
    is_unexplained = _find_unexplained_buses(search, analysis)
    connections = yield from find_connection_doubts(search)
    if connections.is_misconnected.any():  # Parameters must not be fitted to what wrong connections would explain.
        is_unexplained |= connections.is_misconnected
        free_connections(search, assumptions, np.flatnonzero(connections.is_misconnected))
        analysis = search.scorer.analyze(assumptions, search.scorer.solve(assumptions, analysis.fit.point))
    analysis, is_bounded, opening_variances = yield from bound_openings(
        search, analysis, suspected, positions, is_unexplained
    )

    corrections = np.zeros(region.branch_count, CORRECTION_DTYPE)
    shunt_corrections, variances = np.zeros(region.bus_count, np.complex128), np.zeros_like(lasting)
    findings: list[tuple[float, float, int, int, bool]] = []
    settings = find_estimated_settings(hypotheses, analysis)
    estimated = shared | settings.hypotheses
    if hypotheses.model_sigma or any(item.kind in PARAMETER_KINDS for item in estimated):
        held = close_outer_loops(search.scorer, analysis) if hypotheses.model_sigma else analysis
        is_invalid = _estimate_corrections(search, held, estimated, corrections, shunt_corrections)
        is_invalid |= _find_floating_taps(search, analysis, corrections)
        is_unexplained[layout.end_bus[: 2 * region.branch_count][is_invalid.repeat(2)]] = True
        variances, is_distorted = yield from _measure_parameter_variances(search, analysis, estimated)
        is_near |= region.hop_counts[is_distorted].min(axis=0, initial=99) <= parameters.HIDDEN_HOP_COUNT
        alternatives = [item | settings.hypotheses for item in [*plausible, *[hidden] * bool(hidden)]]
        findings = _list_findings(search, analysis, alternatives, corrections, shunt_corrections)
    protection_variances = yield from measure_protection_variances(search, analysis, is_near, connections.line_powers)
    protection_variances += connections.rival_variances + (yield from measure_rival_variances(search, rivals))
    protection_variances += change_variances + (yield from measure_displaced_load_variances(search, plausible))
    has_missing_load = np.zeros(region.bus_count, np.bool_)
    has_missing_load[layout.constrained_buses[[item.subject for item in shared if item.kind == Kind.LOAD]]] = True
    has_missing_load[layout.constrained_buses] |= connections.is_balance_free[layout.constrained_buses]
    lasting[region.bus_count + np.flatnonzero(connections.is_balance_free)] = np.inf
    injection_variances = connections.injection_variances + measure_closing_variances(region, hypotheses.evidence)
    protection_variances[region.bus_count : 2 * region.bus_count] += injection_variances[:, None]
    is_affected = is_unexplained | (injection_variances > 0) | hypotheses.has_unknown_shunt
    voltages = hypotheses.evidence.readings[: region.bus_count, 1]
    is_affected |= voltages["is_zero"] & np.isfinite(voltages["variance"])  # The proof of its outage may expire.
    is_affected[layout.end_bus[2 * np.flatnonzero(hypotheses.has_unknown_tap)]] = True
    for hypothesis in disturbances - {KNOWN_CHANGE}:
        is_affected[hypotheses.find_buses(hypothesis)] = True
    is_affected |= (variances > analysis.variances[: len(variances)] / 2)[: region.bus_count, 1]
    # Protection after a mere step is kept until the next search, and needs no refresh.
    is_disturbed = is_near.any() or find_angle_conflicts(search).any()
    is_widened = protection_variances * is_disturbed + opening_variances > analysis.variances[: len(variances)]
    is_affected |= region.mark_buses(is_widened)
    if hypotheses.model_sigma:
        protection_variances[: region.bus_count, 0] += compute_angle_variances(search.scorer, variances)

    def select(table: RecordArray, rows: Int64Array) -> RecordArray:
        selected = table.take(rows, axis=0) if len(table) else np.zeros((len(rows), *table.shape[1:]), table.dtype)
        selected[rows < 0] = 0
        return selected

    end_bus = layout.end_bus[: 2 * region.branch_count]
    position_ages_us = compute_position_ages_us(hypotheses.evidence.readings, region.bus_count, end_bus)
    elements, published, branches, buses = (
        region.own_elements,
        region.published_elements,
        region.own_branches,
        source.buses,
    )
    explanation = search.best | {item for item in search.carried & suspected if item.kind in LASTING_KINDS} | hidden
    return Conclusion(
        explanation=explanation,
        established=((explanation | suspected) & established)
        | hidden
        | {item for item in search.best if not search.is_on_trial(item)},
        needs_refresh=KNOWN_CHANGE in disturbances,
        shared=suspected,
        added_variances=select(lasting, elements),
        obsolete_variances=select(obsolete, elements),
        is_rejected=select(is_rejected, elements),
        is_confirmed=select(transformations.is_confirmed, elements),
        parameter_variances=select(variances, published),
        protection_variances=select(protection_variances, published),
        positions=select(positions, branches),
        position_ages_us=select(position_ages_us, branches),
        is_bounded=select(is_bounded, branches),
        opening_variances=select(opening_variances, published),
        reports=select(hypotheses.branch_ends["report"], branches),
        corrections=select(corrections, branches),
        shunt_corrections=select(shunt_corrections, buses),
        is_tap_estimated=select(settings.is_tap_estimated, branches),
        is_shunt_estimated=select(settings.is_shunt_estimated, buses),
        has_missing_load=select(has_missing_load, buses),
        is_unexplained=select(is_unexplained, buses),
        distrusted_gateways=[item.subject for item in shared if item.kind in GATEWAY_KINDS - {Kind.WRONG_STATUSES}],
        voltages=select(analysis.fit.point, buses),
        flows=select(analysis.fit.point[region.bus_count :], region.own_ends),
        findings=np.array(findings, FINDING_DTYPE),
        model_costs=score_model_levels(region, analysis),
        affected_areas=frozenset(region.bus_area[is_affected].tolist()),
    )


def _select_reports(
    search: Search, shared: Explanation, disturbances: Explanation, obsolete: FloatArray, is_near: BoolArray
) -> ByteArray:
    """Return each branch's two reports, with UNREPORTED for those that the flows must confirm."""
    hypotheses, region, layout = search.hypotheses, search.scorer.region, search.scorer.region.layout
    reports = hypotheses.get_trusted_reports(shared).copy()
    reports[[item.subject for item in shared if item.kind == Kind.POSITION]] = UNREPORTED
    # An opening that flows have shown outlasts their readings: only they, an operation or a crew can end it.
    ends = hypotheses.branch_ends
    is_crew_report = region.has_breaker & (ends["gateway"] < 0)
    is_unchanged = (ends["change_age_us"] > MAX_READING_AGE_US) & ~is_crew_report
    reports[(reports == CLOSED) & ~ends["is_presumed_closed"] & reduce_all(is_unchanged)[:, None]] = UNREPORTED
    reports[hypotheses.branch_ends["may_have_opened"] & (reports == CLOSED)] = UNREPORTED
    reports[hypotheses.signatures.zeros.may_be_cut] = UNREPORTED
    if any(item.kind == Kind.CHANGE for item in disturbances):
        # A false operation makes the readings that contradict it look obsolete.
        reports[hypotheses.changes.find_unconfirmed_operations() // 2] = UNREPORTED
    # A status is as obsolete as the readings that its gateway sent with it, unless the change has a known cause.
    is_obsolete = region.mark_buses(obsolete > parameters.SENSOR_COST * hypotheses.evidence.readings["variance"])
    is_obsolete &= _find_unattributed_buses(search)
    is_obsolete_end = is_obsolete[layout.end_bus[: 2 * region.branch_count]].reshape(-1, 2)
    reports[hypotheses.branch_ends["is_late"] & is_obsolete_end] = UNREPORTED
    # Near a disturbance, a status that has not followed the far end's opening needs the flows' confirmation.
    is_near_branch = is_near[layout.end_bus[: 2 * region.branch_count : 2], None]
    reports[(reports == CLOSED) & (reports[:, ::-1] == OPEN) & is_near_branch] = UNREPORTED
    return reports


def _find_unattributed_buses(search: Search) -> BoolArray:
    """Return the buses near a change that an operation since a gateway's last flush may have caused.

    `alignment` has tested each line's opening against the steps that it explains, and marks it `may_have_opened`.
    """
    region, readings = search.scorer.region, search.scorer.evidence.readings
    if not search.hypotheses.changes.sources.is_aligned:
        return np.ones(region.bus_count, np.bool_)
    has_open_step = region.mark_buses((readings["open_step_size"] > 0) & search.hypotheses.has_reading)
    is_near = region.hop_counts[has_open_step].min(axis=0, initial=99) <= parameters.HIDDEN_HOP_COUNT
    return np.asarray(is_near | region.mark_buses(readings["is_switched"]))


def _find_overruled_branches(search: Search, frozen: Explanation, positions: ByteArray) -> BoolArray:
    """Return the branches that are open only if a gateway without any sign of failure reports wrongly.

    They include those whose opening `alignment` has assumed: the readings that it has advanced cannot confirm that.
    """
    hypotheses, ends, region = search.hypotheses, search.hypotheses.branch_ends, search.scorer.region
    if not positions.any():
        return positions > 0
    is_advanced, stop = hypotheses.evidence.readings["shift_variance"][:, 0] > 0, 2 * region.branch_count
    is_read = (hypotheses.has_reading[:, 0] & ~is_advanced)[2 * region.bus_count :][:stop].reshape(-1, 2)
    is_predicted = region.mark_buses(is_advanced)[region.layout.end_bus[:stop]].reshape(-1, 2)
    is_assumed = reduce_any(ends["may_have_opened"] & is_predicted) & ~reduce_any(is_read)
    gateways = [
        item.subject
        for item in search.best
        if item.kind == Kind.FAILED_GATEWAY and hypotheses.get_prior_cost(item) > parameters.LATE_GATEWAY_COST
    ]
    gateways += [item.subject for item in frozen]
    is_blamed = (reduce_any(match_values(ends["gateway"], gateways)) | is_assumed) & reduce_all(
        ends["report"] == CLOSED
    )
    return np.asarray(is_blamed & (positions > 0))


def _find_predicted_closings(search: Search) -> BoolArray:
    """Return the doubted branches beside readings that `alignment` has advanced, for which it took them as closed."""
    region, ends, readings = search.scorer.region, search.hypotheses.branch_ends, search.scorer.evidence.readings
    is_advanced, stop = readings["shift_variance"] > 0, 2 * region.branch_count
    flows = readings[2 * region.bus_count :][:stop, 0]
    has_flow = (flows["value"] ** 2 > parameters.SENSOR_COST * flows["variance"]) & (flows["shift_variance"] == 0)
    is_predicted = region.mark_buses(is_advanced)[region.layout.end_bus[:stop]].reshape(-1, 2)
    is_doubted = reduce_any(ends["may_have_opened"] & (ends["report"] == UNREPORTED))
    return np.asarray(is_doubted & reduce_any(is_predicted) & ~reduce_any(has_flow.reshape(-1, 2)))


def _find_required_branches(search: Search, shared: Explanation, analysis: Analysis) -> BoolArray:
    """Return the branches that may supply a live part although one end reports OPEN, since their flows are unknown."""
    scorer, region = search.scorer, search.scorer.region
    variances = scorer.variances + analysis.assumptions.added_variances
    reports = search.hypotheses.get_trusted_reports(shared)
    flow_variances = reduce_min(analysis.variances[2 * region.bus_count :][: 2 * region.branch_count, 0].reshape(-1, 2))
    limits = parameters.CONFIRMATION_SIGMAS * scorer.tolerances / parameters.EQUATION_TOLERANCE_RATIO
    return np.asarray(
        find_impossible_openings(region, scorer.evidence, reports, variances) & (flow_variances > limits**2)
    )


def _find_hidden_faults(search: Search, shared: Explanation, established: Explanation) -> Explanation:
    """Return the faults that were `established` earlier, and whose evidence is now in doubt itself.

    That evidence is at a failed gateway or, for a lasting fault, precedes a change or is in a burst of noise. A gateway
    that has reported past a change without showing it is frozen until it shows one.
    """
    hypotheses, region = search.hypotheses, search.scorer.region
    dropped = [
        item
        for item in (search.carried & established) - shared
        if item.kind in LASTING_KINDS | SENSOR_KINDS | {Kind.WRONG_STATUSES}
        or (item.kind == Kind.FAILED_GATEWAY and hypotheses.has_reported_since_change(item.subject))
    ]
    if not dropped:
        return frozenset()
    failure_hop_counts = hypotheses.count_hops(item for item in shared if item.kind == Kind.FAILED_GATEWAY)
    hop_counts = np.minimum(failure_hop_counts, hypotheses.count_hops(h for h in shared if h.kind == Kind.CHANGE))
    noisy_hop_counts = region.hop_counts[region.mark_buses(hypotheses.is_noisy)].min(axis=0, initial=99)
    np.minimum(hop_counts, noisy_hop_counts, out=hop_counts)
    return frozenset(
        item
        for item in dropped
        if (failure_hop_counts if item.kind in SENSOR_KINDS else hop_counts)[hypotheses.find_buses(item)].min() <= 1
    )


def _divide_variances(
    search: Search, plausible: list[Explanation], shared: Explanation
) -> tuple[FloatArray, FloatArray, BoolArray]:
    """Return the readings' lasting and obsolete variances, and which of their sensors are at fault."""
    hypotheses, bus_count = search.hypotheses, search.scorer.region.bus_count
    lasting, obsolete = np.zeros((2, *hypotheses.gateways.shape))
    is_rejected = np.zeros(lasting.shape, np.bool_)
    limit, minor_limit = (
        search.costs[search.best] + cost for cost in (parameters.TIE_MARGIN, parameters.MINOR_RIVAL_COST)
    )
    # Of two readings that only check each other, both are listed. One that only ties with a parameter is not.
    ties = (item for item in plausible if search.costs[item] < limit)
    likeliest = search.best.union(*(item for item in ties if any(h.kind in SENSOR_KINDS for h in search.best - item)))
    # Next to a gateway that has missed a change, a misfit is no evidence against a sensor.
    late = (
        item for item in search.best if item.kind == Kind.FAILED_GATEWAY and hypotheses.is_gateway_excused(item.subject)
    )
    late_hop_counts = search.hypotheses.count_hops(late)
    for hypothesis in shared:
        kind, subject, _ = hypothesis
        rows, variances = hypotheses.get_effect(hypothesis)
        if kind == Kind.CHANGE:
            for explanation in (item for item in plausible if hypothesis in item):
                rows, variances = hypotheses.get_effect(hypothesis, explanation)
                obsolete.flat[rows] = np.maximum(obsolete.flat[rows], variances)
            continue
        if kind == Kind.REVERSED_GATEWAY:
            rows, variances = 2 * bus_count + np.flatnonzero(hypotheses.gateways[bus_count:] == subject), np.inf
        elif kind not in (Kind.SENSOR, Kind.METER, Kind.FAILED_GATEWAY, Kind.NOISY_GATEWAY):
            continue
        if kind in GATEWAY_KINDS:
            is_old = kind == Kind.FAILED_GATEWAY and hypotheses.is_gateway_excused(subject)
            is_old &= subject not in (*hypotheses.signatures.marked_gateways, *hypotheses.signatures.failed_gateways)
            is_blamed = any(item.kind in GATEWAY_KINDS and item.subject == subject for item in search.best)
            is_likeliest = all(hypothesis in item for item in plausible if search.costs[item] < minor_limit)
            if kind == Kind.FAILED_GATEWAY and any(item.kind == Kind.CHANGE for item in shared):
                is_blamed &= is_likeliest or hypotheses.has_failure_signature(subject)
            is_faulty = kind != Kind.NOISY_GATEWAY and is_blamed and not is_old
            is_old = is_old and not hypotheses.has_reported_since_change(subject)  # Its next flush is no better.
        else:
            is_transformed = hypotheses.evidence.readings["is_transformed"].flat[rows]
            is_obsolete = bool((hypotheses.is_obsolete.flat[rows] & ~is_transformed).all())
            is_near = late_hop_counts[hypotheses.find_buses(hypothesis)].min() <= parameters.CLUSTER_HOP_COUNT
            is_faulty = bool(is_transformed.all()) or (hypothesis in likeliest and not (is_obsolete or is_near))
            is_old = False  # Its next report may repeat the error without leaving a residual.
        target = obsolete if is_old else lasting
        target.flat[rows] = np.maximum(target.flat[rows], variances)
        is_rejected.flat[rows] |= is_faulty
    return lasting, obsolete, is_rejected


def _find_unexplained_buses(search: Search, analysis: Analysis) -> BoolArray:
    """Return the buses at rows that still misfit, and around so many faults that another cause is more probable."""
    region = search.scorer.region
    is_unexplained = region.mark_buses(analysis.gains[: len(region.element_bus)] > parameters.UNEXPLAINED_SIGMAS**2)
    for cluster in search.list_clusters(search.best):
        if sum(map(search.hypotheses.get_prior_cost, cluster)) > parameters.MAX_CLUSTER_COST:
            buses = np.concatenate([search.hypotheses.find_buses(item) for item in cluster])
            is_unexplained |= region.hop_counts[buses].min(axis=0) <= 1
    return is_unexplained


def _estimate_corrections(
    search: Search, analysis: Analysis, shared: Explanation, corrections: RecordArray, shunt_corrections: ComplexArray
) -> BoolArray:
    """Set the parameters with which exact equations reproduce the estimate that the loosened ones gave.

    Return the branches whose suspected impedance is so far outside its prior that the hypothesis does not describe it.
    """
    region, assumptions, point = search.scorer.region, analysis.assumptions, analysis.fit.point
    layout, count, ends = region.layout, region.branch_count, search.hypotheses.branch_ends[:, 0]
    links, is_closed = slice(layout.link_start, layout.balance_start), assumptions.models == CLOSED_BRANCH
    voltages = np.maximum(point[layout.end_bus[: 2 * count], 1].reshape(-1, 2), 0.5)
    mismatch = -analysis.residuals[links] * is_closed[:, None]
    tap_mismatch = mismatch * analysis.weights[links] * assumptions.added_variances[links]
    corrections["tap"] = (
        np.exp(1j * tap_mismatch[:, 0]) / (1 - tap_mismatch[:, 1] * np.abs(ends["tap"]) / voltages[:, 0]) - 1
    )
    received = point[region.bus_count + 1 :: 2][:count] @ [1, 1j] - np.conj(ends["to_shunt"]) * voltages[:, 1] ** 2
    drop_mismatch = mismatch * analysis.weights[links] * analysis.sensitivities[links]
    drop_mismatch *= assumptions.impedance_sigmas[:, None] ** 2
    # The link is ln(V_from / (tap V_to)) - ln(1 - z conj(S) / V_to^2).
    relative = drop_mismatch[:, 1] / voltages[:, 1] + 1j * drop_mismatch[:, 0]
    current = np.conj(received) / voltages[:, 1] ** 2
    is_soft = is_closed & (assumptions.impedance_sigmas > 0) & (np.abs(current) > 1e-6)
    impedance = -(1 - ends["impedance"] * current) * np.expm1(relative) / np.where(is_soft, current, 1) * is_soft
    is_in_range = np.abs(impedance) < parameters.RIVAL_SIGMAS * parameters.IMPEDANCE_SIGMA * np.abs(ends["impedance"])
    corrections["impedance"] = np.where(is_in_range, impedance, 0)
    imbalance = -analysis.residuals[layout.balance_start :] @ [1, 1j]
    imbalance -= corrections["impedance"] * np.abs(current * voltages[:, 1]) ** 2
    corrections["charging"] = imbalance / voltages[:, 0] ** 2 * np.abs(ends["tap"]) ** 2 * is_soft
    for hypothesis in shared:
        if hypothesis.kind == Kind.SHUNT:
            rows = search.hypotheses.get_effect(hypothesis)[0]
            row = rows[-1] if analysis.weights.flat[rows[-1]] > 0 else rows[0]
            # A rival may doubt the reading. The sigma then covers the shunt around the likelier value.
            if analysis.weights.flat[row] > 0 or (
                hypothesis in search.best and search.hypotheses.has_reading.flat[row]
            ):
                voltage = max(point[hypothesis.subject, 1], 0.5)
                shunt_corrections[hypothesis.subject] = 1j * analysis.residuals.flat[row] / voltage**2
    return np.asarray(is_soft & ~is_in_range & (assumptions.impedance_sigmas >= parameters.IMPEDANCE_SIGMA))


def _find_floating_taps(search: Search, analysis: Analysis, corrections: RecordArray) -> BoolArray:
    """Return the branches with a corrected tap, at neither end of which the readings determine the voltage.

    Taken as exact, such a tap would determine that voltage, from the readings to which it has been fitted.
    """
    region = search.scorer.region
    variances = analysis.variances[region.layout.end_bus[: 2 * region.branch_count], 1].reshape(-1, 2)
    return np.asarray((corrections["tap"] != 0) & (reduce_min(variances) > parameters.MAX_DISCOUNTED_VOLTAGE_SIGMA**2))


def _measure_parameter_variances(
    search: Search, analysis: Analysis, shared: Explanation
) -> Steps[tuple[FloatArray, BoolArray]]:
    """Return what the parameters add to the variances of the estimates, and the buses at which the model's misfit."""
    scorer, assumptions = search.scorer, analysis.assumptions
    layout, added = scorer.region.layout, assumptions.added_variances.copy()
    added[layout.link_start :] = 0.0
    shunts = [item for item in shared if item.kind == Kind.SHUNT]
    for hypothesis in shunts:
        rows = search.hypotheses.get_effect(hypothesis)[0]
        added.flat[rows] = np.where(np.isfinite(added.flat[rows]), 0.0, np.inf)
    exact = replace(assumptions, added_variances=added, impedance_sigmas=np.zeros(scorer.region.branch_count))
    exact_analysis = scorer.analyze(exact, scorer.solve(exact, analysis.fit.point, 1))
    yield
    variances = np.maximum(analysis.variances - exact_analysis.variances, 0.0)[: layout.constraint_start]
    for hypothesis in shunts:
        # The injection is the sum of the flows and the shunt, so only its own reading can tell it.
        row = 2 * (scorer.region.bus_count + hypothesis.subject) + 1
        is_used = analysis.weights.flat[row] > 0
        variances.flat[row] = (
            scorer.variances.flat[row] if is_used else search.hypotheses.shunt_variances[hypothesis.subject]
        )
    return variances, scorer.region.mark_buses(exact_analysis.gains[: len(variances)] > parameters.SENSOR_COST)


def _list_findings(
    search: Search,
    analysis: Analysis,
    plausible: list[Explanation],
    corrections: RecordArray,
    shunt_corrections: ComplexArray,
) -> list[tuple[float, float, int, int, bool]]:
    """Return the area's parameters that a plausible explanation suspects, and every corrected tie of the area."""
    region, ends = search.scorer.region, search.hypotheses.branch_ends[:, 0]
    source, link_start, own_ends = region.own, region.layout.link_start, region.own_ends.tolist()
    findings: list[tuple[float, float, int, int, bool]] = []
    for hypothesis in sorted(frozenset[Hypothesis]().union(*plausible)):
        kind, subject, _ = hypothesis
        is_certain = all(hypothesis in item for item in plausible)
        if kind == Kind.SHUNT and subject < len(source.buses):
            row = search.hypotheses.get_effect(hypothesis)[0][-1]
            variance = analysis.variances.flat[row] + search.scorer.variances.flat[row]
            value = -(search.scorer.evidence.shunts[subject] + shunt_corrections[subject]).imag
            findings.append((value, np.sqrt(variance), subject, SettingKind.SHUNT_MVAR, is_certain))
        elif kind in (Kind.TAP, Kind.SHIFT, Kind.IMPEDANCE) and 2 * subject in own_ends:
            tap, sigmas = (
                ends["tap"][subject] * (1 + corrections["tap"][subject]),
                np.sqrt(analysis.variances[link_start + subject]),
            )
            impedance = ends["impedance"][subject]
            drop = np.sqrt(max(analysis.sensitivities[link_start + subject, 0], 1e-20))
            value, sigma, setting = {
                Kind.TAP: (abs(tap), sigmas[1], SettingKind.TAP_RATIO),
                Kind.SHIFT: (np.angle(tap), sigmas[0], SettingKind.PHASE_SHIFT_DEG),
                Kind.IMPEDANCE: (
                    (impedance + corrections["impedance"][subject]).imag,
                    abs(impedance) * sigmas[0] / drop,
                    SettingKind.REACTANCE_PU,
                ),
            }[kind]
            findings.append((value, sigma, own_ends.index(2 * subject) // 2, setting, is_certain))
    return findings
