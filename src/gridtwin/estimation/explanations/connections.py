"""The rival of every explanation: the model's connections at a bus are wrong.

A line that the model lacks or misplaces, and a split busbar, fit as several faults of sensors and parameters.
Such a fault has no estimate, so where it is plausible the bus is unexplained, and its power may arrive at any bus
nearby whose balance nothing checks.
"""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from itertools import compress
from typing import NamedTuple

import numpy as np

from gridtwin.arrays import BoolArray, ByteArray, FloatArray, Int64Array
from gridtwin.estimation import parameters
from gridtwin.estimation.explanations.equations import ANY_POSITION
from gridtwin.estimation.explanations.hypotheses import Explanation, Hypothesis, Kind
from gridtwin.estimation.explanations.protection import measure_departures
from gridtwin.estimation.explanations.reductions import (
    match_values,
    reduce_any,
)
from gridtwin.estimation.explanations.score import Analysis, Assumptions
from gridtwin.estimation.explanations.search import Search, Steps
from gridtwin.estimation.network.layout import CLOSED

MAX_TESTED_BUS_COUNT = 8
"""Bounds the solves of one conclusion. The buses nearest to the costliest hypotheses are tested."""
MAX_FAR_BUS_COUNT = 2
"""Bounds the solves for each tested bus."""


@dataclass(frozen=True)
class ConnectionDoubts:
    """Each array has one item for each bus of the region, unless noted."""

    is_misconnected: BoolArray
    is_balance_free: BoolArray
    """Neither the bus's injection readings nor its zero injection may be used."""
    injection_variances: FloatArray
    """What a branch that the model lacks adds to the variance of the bus's injections."""
    line_powers: FloatArray
    """The power that such a branch may bring to the bus, as far as its balance permits."""
    rival_variances: FloatArray
    """For each reading element: what wrong connections add that fit as well, but are too improbable to withhold it."""


class _Imbalances(NamedTuple):
    """The buses whose injection readings or zero injections the flows refute."""

    buses: Int64Array
    powers: FloatArray
    """Shape (count, 2): the P and Q that leave each bus on no branch of the model."""
    variances: FloatArray
    """Of P."""


def find_connection_doubts(search: Search) -> Steps[ConnectionDoubts]:
    region, count = search.scorer.region, search.scorer.region.bus_count
    doubts = ConnectionDoubts(
        np.zeros(count, np.bool_),
        np.zeros(count, np.bool_),
        np.zeros(count),
        np.zeros(count),
        np.zeros(search.hypotheses.gateways.shape),
    )
    # A carried explanation also has the lasting faults of its rivals, which are alternatives and no coincidence.
    likeliest = min(search.costs, key=lambda item: (search.costs[item], len(item))) & search.best
    faults = [item for item in sorted(likeliest) if _may_be_symptom(search, item)]
    if not faults:
        return doubts
    best = search.get_analysis(search.best) or analyze_explanation(search, search.best)
    costs = np.array([_get_symptom_cost(search, fault) for fault in faults])
    distances = np.array([search.hypotheses.get_hop_counts(fault) for fault in faults])
    imbalances = _find_imbalances(search, best)
    powers = _find_opposite_imbalances(search, best, imbalances)
    is_within_reach = region.hop_counts[imbalances.buses] <= parameters.CONNECTION_HOP_COUNT
    doubts.line_powers[:] = (powers[imbalances.buses, None] * is_within_reach).max(axis=0, initial=0.0)
    # What each imbalance costs, for each bus from which a branch could end there instead.
    is_local = np.array([fault.kind != Kind.FAILED_GATEWAY for fault in faults])
    far_hop_counts = region.hop_counts[imbalances.buses]
    far_costs = ((costs * is_local) @ (distances[:, imbalances.buses] == 0))[:, None] * (far_hop_counts > 0)
    far_costs *= far_hop_counts <= parameters.CONNECTION_HOP_COUNT
    rivals = _list_rivals(costs, distances, far_costs) + (yield from _list_gateway_rivals(search, faults, distances))
    misplaced = _list_misplaced_ends(search, best, faults)
    rivals += [(bus, distances[:, bus] == 0) for bus in misplaced]
    for bus, is_replaced in {(bus, mask.tobytes()): (bus, mask) for bus, mask in rivals}.values():
        others = search.best - set(compress(faults, is_replaced))
        analysis = analyze_explanation(search, others, [bus])
        yield
        analysis, far_buses = yield from _free_far_bus(search, analysis, bus)
        # A refuted balance nearby is a symptom too, if it lacks the power of one of the bus's branches.
        flows, variances = _get_branch_flows(search, analysis, bus)
        is_matching = _are_opposite(imbalances.powers[:, :1], imbalances.variances[:, None], flows[:, 0], variances)
        is_symptom = is_matching.any(axis=1) & (distances[is_replaced][:, imbalances.buses] > 0).all(axis=0)
        is_symptom &= far_costs[:, bus] > 0
        saving = costs @ is_replaced + far_costs[is_symptom, bus].max(initial=0.0)
        # As for a failed gateway, the freed rows pay for the redundancy that they remove.
        misfit = (
            analysis.fit.squares - best.fit.squares + parameters.NOISE_GAIN * max(best.freedom - analysis.freedom, 0)
        )
        power = np.hypot(*np.concatenate([flows, imbalances.powers[is_symptom]]).T).max(initial=0.0)
        if misfit < parameters.MARGIN and bus in misplaced:
            yield from _cover_modelled_ends(search, best, misplaced[bus], powers, doubts.rival_variances)
        if parameters.CONNECTION_COST + misfit < saving + parameters.MARGIN:
            doubts.is_misconnected[bus] = True
            is_exposed = _get_balance_information(search, analysis) * power**2 < parameters.SENSOR_COST
            is_exposed &= region.hop_counts[bus] <= parameters.CONNECTION_HOP_COUNT
            is_exposed[far_buses] = True
            doubts.is_balance_free[is_exposed] = True
            powers[is_exposed] = np.maximum(powers[is_exposed], power)
        elif misfit < parameters.MARGIN:
            _cover_rival(search, best, analysis, power, doubts.rival_variances)
    powers = np.maximum(powers, _find_misplaced_flows(search, best, faults))
    doubts.injection_variances[:] = (powers / parameters.RIVAL_SIGMAS) ** 2
    return doubts


def _cover_rival(search: Search, best: Analysis, rival: Analysis, power: float, variances: FloatArray) -> None:
    """Raise the `variances` of the powers until they cover those of `rival`, which reverses at most `power`."""
    powers = slice(search.scorer.region.bus_count, search.scorer.region.layout.current_start)
    errors = np.abs(rival.residuals[powers] - best.residuals[powers])
    errors += parameters.RIVAL_SIGMAS * np.sqrt(np.maximum(rival.variances[powers] - best.variances[powers], 0.0))
    np.maximum(
        variances[powers], (np.minimum(errors, 2 * power) / parameters.PROTECTION_SIGMAS) ** 2, out=variances[powers]
    )


def _cover_modelled_ends(
    search: Search, best: Analysis, ends: Int64Array, powers: FloatArray, variances: FloatArray
) -> Steps[None]:
    """Raise the injection errors `powers` and the `variances` until they cover that `ends` are at another bus.

    A modelled bus whose balance nothing checks then lacks the whole flow, and the branch's equation does not hold.
    """
    scorer, region = search.scorer, search.scorer.region
    flows, buses = np.hypot(*best.fit.point[region.bus_count + ends].T), region.layout.end_bus[ends]
    is_hidden = _get_balance_information(search, best)[buses] * flows**2 < parameters.SENSOR_COST
    if not (is_hidden := is_hidden & (ends < 2 * region.branch_count)).any():
        return
    np.maximum.at(powers, buses[is_hidden], flows[is_hidden])
    assumptions = replace(best.assumptions, models=best.assumptions.models.copy())
    assumptions.models[ends[is_hidden] // 2] = ANY_POSITION
    rival = scorer.analyze(assumptions, scorer.solve(assumptions, best.fit.point))
    yield
    _cover_rival(search, best, rival, flows[is_hidden].max(), variances)
    voltages = variances[: region.bus_count, 1]
    np.maximum(voltages, (rival.variances - best.variances)[: region.bus_count, 1], out=voltages)


def free_connections(search: Search, assumptions: Assumptions, buses: Int64Array) -> None:
    """Remove the balances of `buses`, and the equations that make their branches join two voltages."""
    region = search.scorer.region
    if len(buses) == 0:
        return
    assumptions.added_variances[region.bus_count + buses] = np.inf
    assumptions.added_variances[_get_balance_elements(search)[buses]] = np.inf
    is_incident = match_values(region.layout.end_bus[: 2 * region.branch_count], buses)
    assumptions.models[np.flatnonzero(is_incident) // 2] = ANY_POSITION


def analyze_explanation(search: Search, explanation: Explanation, free_buses: Sequence[int] = ()) -> Analysis:
    assumptions = search.hypotheses.create_assumptions(explanation)
    free_connections(search, assumptions, np.array(free_buses, np.int64))
    return search.scorer.analyze(assumptions, search.scorer.solve(assumptions, search.get_fit(search.best).point))


def _list_rivals(costs: FloatArray, distances: ByteArray, far_costs: FloatArray) -> list[tuple[int, BoolArray]]:
    """Return buses, each with the faults that wrong connections there would replace: its own, or also those nearby.

    `distances` has shape (fault_count, bus_count), and `far_costs` has shape (imbalance_count, bus_count).
    """
    is_own, is_near = distances == 0, distances <= parameters.CLUSTER_HOP_COUNT
    limit, rivals = parameters.CONNECTION_COST - parameters.MARGIN, []
    for bus in np.argsort(-(costs @ 0.5**distances), kind="stable")[:MAX_TESTED_BUS_COUNT].tolist():
        if is_own[:, bus].any() and costs @ is_own[:, bus] + far_costs[:, bus].max(initial=0.0) > limit:
            rivals.append((bus, is_own[:, bus]))
        if (is_near[:, bus] != is_own[:, bus]).any() and costs @ is_near[:, bus] > limit:
            rivals.append((bus, is_near[:, bus]))
    return rivals


def _list_gateway_rivals(
    search: Search, faults: list[Hypothesis], distances: ByteArray
) -> Steps[list[tuple[int, BoolArray]]]:
    """Like `_list_rivals`, for the buses whose equations conflict most with the readings of each blamed gateway.

    Discarding a gateway opens every loop that it measures, so the cause may be far from its buses.
    """
    region, rivals = search.scorer.region, []
    layout = region.layout
    for index in (index for index, fault in enumerate(faults) if fault.kind == Kind.FAILED_GATEWAY):
        is_replaced = distances[:, distances[index] == 0].min(axis=1) <= parameters.CLUSTER_HOP_COUNT
        others = search.best - set(compress(faults, is_replaced))
        gains = (search.get_analysis(others) or analyze_explanation(search, others)).gains.sum(axis=1)
        yield
        bus_gains = gains[_get_balance_elements(search)]
        link_gains = gains[layout.link_start : layout.balance_start].repeat(2)
        np.maximum.at(bus_gains, layout.end_bus[: len(link_gains)], link_gains)
        buses = np.argsort(-bus_gains, kind="stable")[:MAX_TESTED_BUS_COUNT]
        rivals += [(bus, is_replaced) for bus in buses[bus_gains[buses] > bus_gains.max() / 4].tolist()]
    return rivals


def _free_far_bus(search: Search, analysis: Analysis, bus: int) -> Steps[tuple[Analysis, list[int]]]:
    """Also remove the balance of a bus at which a branch of `bus` may really end, if that balance misfits."""
    scorer, elements = search.scorer, _get_balance_elements(search)
    gains = analysis.gains[elements].sum(axis=1) * (scorer.region.hop_counts[bus] <= parameters.CONNECTION_HOP_COUNT)
    for far_bus in np.argsort(-gains, kind="stable")[:MAX_FAR_BUS_COUNT].tolist():
        if gains[far_bus] < max(parameters.MARGIN, analysis.gains.max() / 2):
            break
        added = analysis.assumptions.added_variances.copy()
        added[[scorer.region.bus_count + far_bus, elements[far_bus]]] = np.inf
        assumptions = replace(analysis.assumptions, added_variances=added)
        freed = scorer.analyze(assumptions, scorer.solve(assumptions, analysis.fit.point))
        yield
        flows, variances = _get_branch_flows(search, freed, bus)
        row = elements[far_bus], 0
        variance = freed.variances[row] + scorer.variances[row]
        if freed.is_consistent and _are_opposite(freed.residuals[row], variance, flows[:, 0], variances).any():
            return freed, [far_bus]
    return analysis, []


def _get_symptom_cost(search: Search, fault: Hypothesis) -> float:
    """A grossly wrong impedance, and an opening that nothing has shown, are no likelier than wrong connections."""
    is_gross = fault.kind == Kind.IMPEDANCE and fault.level > 0
    is_gross |= fault.kind == Kind.POSITION and not _has_opening_evidence(search, fault)
    return parameters.CONNECTION_COST if is_gross else search.get_cost(fault, search.best)


def _has_opening_evidence(search: Search, fault: Hypothesis) -> bool:
    """Return whether a status, a meter, a step or an earlier estimate may have shown the branch of `fault` open."""
    hypotheses, region, ends = search.hypotheses, search.scorer.region, search.hypotheses.branch_ends[fault.subject]
    is_near = hypotheses.get_hop_counts(fault)[region.element_bus] <= parameters.HIDDEN_HOP_COUNT
    return bool(
        not (ends["is_presumed_closed"] & (ends["report"] == CLOSED)).all()
        or hypotheses.has_reading[2 * (region.bus_count + fault.subject) :][:2].any()
        or hypotheses.evidence.readings["step_size"][is_near].any()
    )


def _may_be_symptom(search: Search, hypothesis: Hypothesis) -> bool:
    """A gateway that has failed by the evidence of its own readings or of its timing needs no other cause.

    One that only seems unresponsive may: the steps of a busbar split can leave its readings unchanged.
    """
    if hypothesis.kind == Kind.FAILED_GATEWAY:
        gateway = hypothesis.subject
        return not (search.hypotheses.has_failure_signature(gateway) or search.hypotheses.is_gateway_excused(gateway))
    return hypothesis.kind < Kind.FAILED_GATEWAY and hypothesis not in search.hypotheses.evident_failures


def _get_balance_elements(search: Search) -> Int64Array:
    """Return, for each bus, the element of its zero injection or else that of its injection readings."""
    region = search.scorer.region
    elements = region.bus_count + np.arange(region.bus_count)
    elements[region.layout.constrained_buses] = np.arange(region.layout.constraint_start, region.layout.prior_start)
    return elements


def _get_balance_information(search: Search, analysis: Analysis) -> FloatArray:
    """Return the squared normalized residual that 1 per unit of unmodelled active power would leave at each bus."""
    elements, readings = _get_balance_elements(search), search.scorer.region.bus_count
    injections = readings + np.arange(readings)
    weights = analysis.weights[elements, 0] + analysis.weights[injections, 0] * (elements != injections)
    return np.asarray(weights * np.maximum(1 - weights * analysis.variances[elements, 0], 0.0))


def _get_branch_flows(search: Search, analysis: Analysis, bus: int) -> tuple[FloatArray, FloatArray]:
    """Return the flows at both ends of the bus's branches, and the variances of their active parts."""
    region = search.scorer.region
    ends = np.flatnonzero(region.layout.end_bus == bus)
    ends = np.concatenate([ends, ends[ends < 2 * region.branch_count] ^ 1])
    return analysis.fit.point[region.bus_count + ends], analysis.variances[2 * region.bus_count + ends, 0]


def _find_imbalances(search: Search, analysis: Analysis) -> _Imbalances:
    elements = _get_balance_elements(search)
    powers, variances = analysis.residuals[elements], analysis.variances[elements] + search.scorer.variances[elements]
    is_refuted = (analysis.weights[elements] == 0) & (powers**2 > parameters.SENSOR_COST * variances)
    buses = np.flatnonzero(reduce_any(is_refuted))
    return _Imbalances(buses, powers[buses], variances[buses, 0])


def _are_opposite(
    first: FloatArray, first_variance: FloatArray, second: FloatArray, second_variance: FloatArray
) -> BoolArray:
    """Return whether two active powers could be those at the ends of one line."""
    limits = parameters.REFUTATION_SIGMAS * np.sqrt(first_variance + second_variance)
    return np.asarray(np.abs(first + second) < limits + parameters.MAX_LINE_LOSS_SHARE * np.abs(first - second) / 2)


def _find_misplaced_flows(search: Search, analysis: Analysis, faults: list[Hypothesis]) -> FloatArray:
    """Return the error of each bus's injection if a branch with a suspected impedance really ends at another bus.

    Where both buses are unmetered, that fits as well, and each departs from its schedule by the branch's flow.
    """
    region, powers = search.scorer.region, np.zeros(search.scorer.region.bus_count)
    departures, variances = measure_departures(search, analysis)
    has_departed = departures**2 > parameters.RIVAL_SIGMAS**2 * variances
    for end in (2 * item.subject + side for item in faults if item.kind == Kind.IMPEDANCE for side in range(2)):
        bus, flow = region.layout.end_bus[end], analysis.fit.point[region.bus_count + end]
        signs = np.where(np.arange(region.bus_count) == bus, 1, -1)
        flow_variance = analysis.variances[2 * region.bus_count + end, 0]
        is_matching = has_departed & _are_opposite(signs * departures, variances, flow[0], flow_variance)
        is_matching &= region.hop_counts[bus] <= parameters.CONNECTION_HOP_COUNT
        if is_matching[bus]:
            powers[is_matching] = np.maximum(powers[is_matching], np.hypot(*flow))
    return powers


def _list_misplaced_ends(search: Search, analysis: Analysis, faults: list[Hypothesis]) -> dict[int, Int64Array]:
    """Return the buses at which a blamed meter is off by the flow at another bus's end, with those ends."""
    region, readings, buses = search.scorer.region, search.scorer.evidence.readings[:, 0], {}
    end_bus, first_flow = region.layout.end_bus, 2 * region.bus_count
    flows, variances = (
        np.abs(analysis.fit.point[region.bus_count :, 0]),
        analysis.variances[first_flow:, 0][: len(end_bus)],
    )
    rows = (int(search.hypotheses.get_effect(item)[0][0]) for item in faults if item.kind <= Kind.METER)
    for element in (
        row // 2 for row in rows if row % 2 == 0 and region.bus_count <= row // 2 < region.layout.current_start
    ):
        bus, reading = int(region.element_bus[element]), readings[element]
        error, variance = abs(analysis.residuals[element, 0]), analysis.variances[element, 0] + reading["variance"]
        is_matching = _are_opposite(-error, variance, flows, variances) & (
            flows**2 > parameters.SENSOR_COST * variances
        )
        is_matching &= (region.hop_counts[bus, end_bus] <= parameters.CONNECTION_HOP_COUNT) & (end_bus != bus)
        is_matching &= np.arange(len(end_bus)) // 2 != (element - first_flow) // 2
        is_sudden = reading["step_size"] > 0 or reading["is_transformed"]  # The model's connections do not change.
        if is_matching.any() and error**2 > parameters.URGENT_SIGMAS**2 * variance and not is_sudden:
            # An injection's reading exceeds its estimate by the flow that leaves on the missing end.
            signs = analysis.residuals[element, 0] * analysis.fit.point[region.bus_count :, 0]
            buses[bus] = np.flatnonzero(is_matching & ((signs > 0) | (element >= first_flow)))
    return buses


def _find_opposite_imbalances(search: Search, analysis: Analysis, imbalances: _Imbalances) -> FloatArray:
    """Return the imbalance of each bus whose active power another bus has in excess.

    That bus has a refuted balance too, however far away it is, or it is an unmetered one nearby that departs from
    its schedule by as much. If the refuted reading is the one that agrees with its schedule, no such bus is needed.
    """
    region, active, variances = search.scorer.region, imbalances.powers[:, 0], imbalances.variances
    powers, sizes = np.zeros(region.bus_count), np.hypot(*imbalances.powers.T)
    if len(sizes) == 0:
        return powers
    is_opposite = _are_opposite(active[:, None], variances[:, None], active, variances)
    np.fill_diagonal(is_opposite, False)
    departures, departure_variances = measure_departures(search, analysis)
    is_receiving = _are_opposite(active[:, None], variances[:, None], departures, departure_variances)
    is_receiving &= np.abs(departures) > np.abs(active[:, None]) / 2
    is_receiving &= region.hop_counts[imbalances.buses] <= parameters.HIDDEN_HOP_COUNT
    is_receiving[:, imbalances.buses] = False
    injections = region.bus_count + imbalances.buses
    is_scheduled = (
        np.abs(search.scorer.measured[injections, 0] - region.scheduled_powers[imbalances.buses]) < np.abs(active) / 4
    )
    is_scheduled &= _get_balance_elements(search)[imbalances.buses] == injections
    powers[imbalances.buses] = sizes * (is_opposite.any(axis=1) | is_receiving.any(axis=1) | is_scheduled)
    return np.asarray(np.maximum(powers, (sizes[:, None] * is_receiving).max(axis=0, initial=0.0)))
