"""Protection levels: how far one more fault, which the remaining readings cannot refute, could move each value.

An explanation uses up redundancy, and its cause may have had other effects. Near a disturbance, each tap, shunt,
impedance, zero injection and stepped sensor may therefore be wrong by as much as its residual still permits (Baarda's
external reliability). The published sigmas cover that. The estimate does not change, so the areas still agree.
"""

import math
from dataclasses import replace

import numpy as np

from gridtwin.arrays import BoolArray, FloatArray
from gridtwin.estimation import parameters
from gridtwin.estimation.compilation import compile_allocating
from gridtwin.estimation.explanations.hypotheses import Kind
from gridtwin.estimation.explanations.reductions import (
    compute_median,
    reduce_any,
    reduce_max,
    reduce_min,
)
from gridtwin.estimation.explanations.score import MIN_REDUNDANCY, Analysis
from gridtwin.estimation.explanations.search import Search, Steps
from gridtwin.estimation.measurements.steps import REACTIVE_RATIO
from gridtwin.model.frame import NO_AGE_US
from gridtwin.model.generation import LOAD_ERROR_FRACTION


def measure_protection_variances(
    search: Search, analysis: Analysis, is_near: BoolArray, line_powers: FloatArray
) -> Steps[FloatArray]:
    """Return what hidden faults at the buses with `is_near` add to the variance of each reading element's estimate.

    `line_powers` is what a branch that the model lacks may bring to each bus.
    """
    scorer, assumptions, bus_count = search.scorer, analysis.assumptions, search.scorer.region.bus_count
    variances = np.zeros((scorer.region.layout.constraint_start, 2))
    may_have_moved = is_near | _find_reactive_events(search)
    has_suspect_impedance = is_near | find_angle_conflicts(search)
    bounds = bound_errors(analysis.weights, analysis.weights * analysis.residuals, analysis.variances)
    if not ((may_have_moved | has_suspect_impedance).any() or _find_unchecked_steps(search, bounds).any()):
        return variances
    shunt_errors = _bound_shunt_errors(search, analysis) * may_have_moved
    errors = _bound_row_errors(search, analysis, bounds, is_near, shunt_errors)
    if line_powers.any():
        _add_missing_lines(search, bounds, line_powers, errors)
    links = slice(scorer.region.layout.link_start, scorer.region.layout.balance_start)
    is_movable = scorer.region.is_transformer & find_near_branches(search, may_have_moved)
    errors[links, 1] = np.minimum(bounds[links, 1], parameters.TAP_SIGMA) * is_movable
    errors[links] = np.maximum(errors[links], _bound_split_errors(search, analysis, bounds[links]))
    added = (errors / parameters.PROTECTION_SIGMAS) ** 2
    # A change discounts a reading only until its next report, which may come long before the next search.
    weights, readings = analysis.weights.copy(), slice(0, len(variances))
    weights[readings] = (weights[readings] > 0) / scorer.variances[readings]
    added[added * weights < 1] = 0.0
    impedance_sigmas = _compute_impedance_sigmas(search, analysis, bounds, has_suspect_impedance)
    if added.any() or impedance_sigmas.any():
        loose = replace(
            assumptions,
            added_variances=assumptions.added_variances + added,
            impedance_sigmas=np.hypot(assumptions.impedance_sigmas, impedance_sigmas),
        )
        loose_analysis = scorer.analyze(loose, scorer.solve(loose, analysis.fit.point, 1))
        yield
        variances = np.maximum(loose_analysis.variances - analysis.variances, 0.0)[: len(variances)]
        # A region's angles refer to their mean, which each error moves too.
        variances[:bus_count, 0] = np.maximum(variances[:bus_count, 0] - compute_median(variances[:bus_count, 0]), 0.0)
    # An injection is the sum of the flows and the shunt, so only its own reading can tell it from the shunt.
    injections = slice(bus_count, 2 * bus_count)
    shunt_errors[scorer.region.layout.constrained_buses] = 0.0
    # As far as a change has discounted that reading, the flows decide the estimate, and it takes up the shunt's error.
    shares = analysis.redundancies[injections, 1] * (assumptions.added_variances[injections, 1] > 0)
    shares[analysis.weights[injections, 1] == 0] = 1.0
    variances[injections, 1] += (shares * shunt_errors / parameters.PROTECTION_SIGMAS) ** 2
    return variances


def find_angle_conflicts(search: Search) -> BoolArray:
    """Return the buses near a rejected angle reading, which may be the only one that shows a wrong impedance."""
    region = search.scorer.region
    is_rejected = search.scorer.evidence.readings["is_discordant"][: region.bus_count, 0]
    return np.asarray((region.hop_counts[is_rejected] <= parameters.HIDDEN_HOP_COUNT).any(axis=0))


def _find_reactive_events(search: Search) -> BoolArray:
    """Return the buses near steps that a tap or shunt may have caused: of voltages or Q, with no other cause."""
    region, evidence = search.scorer.region, search.scorer.evidence
    readings = evidence.readings[: region.layout.current_start]
    steps, buses = readings["step_size"], region.element_bus[: len(readings)]
    elements = np.flatnonzero(steps[:, 1] > steps[:, 0])
    if len(elements) == 0:
        return np.zeros(region.bus_count, np.bool_)
    stepped, operated_ages_us = readings[elements, 1], evidence.ends["change_age_us"]
    operated_ages_us = operated_ages_us[operated_ages_us < NO_AGE_US, None]
    is_switched = operated_ages_us > stepped["step_age_us"] - parameters.EVENT_SPREAD_US
    is_switched &= operated_ages_us < stepped["step_window_us"] + parameters.EVENT_SPREAD_US
    elements = elements[~is_switched.any(axis=0)]
    # A load or a generator moves P more than Q.
    is_near = region.hop_counts[buses[elements]] <= parameters.CLUSTER_HOP_COUNT
    powers = region.bus_count + np.flatnonzero(reduce_any(steps[region.bus_count :] > 0))
    active, reactive = ((is_near[:, buses[powers]] * sizes).max(axis=1, initial=0.0) for sizes in steps[powers].T)
    return np.asarray(is_near[reactive >= active].any(axis=0))


@compile_allocating
def compute_error_bounds(weights: FloatArray, gradients: FloatArray, variances: FloatArray) -> FloatArray:
    bounds = np.empty(len(weights))
    for row, weight in enumerate(weights):
        redundancy = 1 - weight * variances[row]
        is_checked = redundancy > MIN_REDUNDANCY
        information = max(weight * redundancy * is_checked, 1e-30)
        bounds[row] = (
            abs(gradients[row]) * is_checked + parameters.RIVAL_SIGMAS * math.sqrt(information)
        ) / information
    return bounds


def bound_errors(weights: FloatArray, gradients: FloatArray, variances: FloatArray) -> FloatArray:
    """Return the largest plausible error of rows with these weights, weighted residuals and estimates' variances."""
    return compute_error_bounds(weights.ravel(), gradients.ravel(), variances.ravel()).reshape(weights.shape)


def _bound_shunt_errors(search: Search, analysis: Analysis) -> FloatArray:
    """A zero injection and a reading at its bus have the same equation, so a shunt moves both."""
    region, layout = search.scorer.region, search.scorer.region.layout
    injections = slice(region.bus_count, 2 * region.bus_count)
    constraints = slice(layout.constraint_start, layout.prior_start)
    weights, gradients = analysis.weights[injections, 1].copy(), (analysis.weights * analysis.residuals)[:, 1]
    weights[layout.constrained_buses] += analysis.weights[constraints, 1]
    gradients[region.bus_count + layout.constrained_buses] += gradients[constraints]
    bounds = bound_errors(weights, gradients[injections], analysis.variances[injections, 1])
    return np.asarray(np.minimum(bounds, np.sqrt(search.hypotheses.shunt_variances)) * region.has_shunt)


def _bound_split_errors(search: Search, analysis: Analysis, link_bounds: FloatArray) -> FloatArray:
    """Return the voltage mismatch of each branch if a suspected impedance is really a split busbar at its end.

    All branches of the separated section have the same mismatch, but only those that the readings check show it.
    """
    region, errors = search.scorer.region, np.zeros_like(link_bounds)
    for hypothesis in (item for item in search.best if item.kind in (Kind.IMPEDANCE, Kind.SHIFT)):
        mismatch = np.abs(analysis.residuals[region.layout.link_start + hypothesis.subject])
        for bus in search.hypotheses.find_buses(hypothesis):
            ends = np.flatnonzero(region.layout.end_bus == bus)
            if len(ends) >= parameters.MIN_SPLIT_BRANCH_COUNT:
                branches = ends[(ends < 2 * region.branch_count) & (ends // 2 != hypothesis.subject)] // 2
                branches = branches[link_bounds[branches, 0] > mismatch[0]]
                errors[branches] = np.maximum(errors[branches], np.minimum(link_bounds[branches], mismatch))
    return errors


def _add_missing_lines(search: Search, bounds: FloatArray, line_powers: FloatArray, errors: FloatArray) -> None:
    """Raise the `errors` of injection readings and zero injections to `line_powers`, within their `bounds`."""
    count, layout = search.scorer.region.bus_count, search.scorer.region.layout
    balances = np.r_[count : 2 * count, layout.constraint_start : layout.prior_start]
    powers = np.minimum(bounds[balances, 0], np.concatenate([line_powers, line_powers[layout.constrained_buses]]))
    errors[balances] = np.maximum(errors[balances], np.minimum(bounds[balances], powers[:, None]))


def _bound_missing_loads(search: Search, analysis: Analysis) -> FloatArray:
    """Return how large a load each zero injection could hide, whatever its residual.

    The estimate would attribute such a load to an unmetered bus nearby, which would then depart from its schedule.
    """
    region = search.scorer.region
    departures = np.abs(measure_departures(search, analysis)[0])
    is_near = region.hop_counts[departures > 0][:, region.layout.constrained_buses] <= parameters.CLUSTER_HOP_COUNT
    return np.asarray((departures[departures > 0, None] * is_near).max(axis=0, initial=0.0))


def measure_departures(search: Search, analysis: Analysis) -> tuple[FloatArray, FloatArray]:
    """Return each unmetered bus's scheduled active injection less its estimate, 0 at other buses, and the variances."""
    region = search.scorer.region
    injections = slice(region.bus_count, 2 * region.bus_count)
    powers = analysis.assumptions.measured[injections, 0] - analysis.residuals[injections, 0]
    is_free = analysis.weights[injections, 0] == 0
    is_free[region.layout.constrained_buses] = False
    schedule_sigmas = LOAD_ERROR_FRACTION / parameters.RIVAL_SIGMAS * region.scheduled_powers
    return (region.scheduled_powers - powers) * is_free, analysis.variances[injections, 0] + schedule_sigmas**2


def find_near_branches(search: Search, is_near: BoolArray) -> BoolArray:
    end_bus, stop = search.scorer.region.layout.end_bus, 2 * search.scorer.region.branch_count
    return np.asarray(is_near[end_bus[:stop:2]] | is_near[end_bus[1:stop:2]])


def _compute_impedance_sigmas(search: Search, analysis: Analysis, bounds: FloatArray, is_near: BoolArray) -> FloatArray:
    """An impedance moves the four rows of its link and balance, and the best checked of them bounds its error."""
    branches = slice(search.scorer.region.layout.link_start, None)
    sensitivities = analysis.sensitivities[branches]
    shares = np.minimum(*reduce_min(bounds[branches] / np.sqrt(sensitivities + 1e-60)).reshape(2, -1))
    sigmas = np.minimum(shares, parameters.IMPEDANCE_SIGMA) / parameters.PROTECTION_SIGMAS
    information = np.maximum(*reduce_max(sensitivities * analysis.weights[branches]).reshape(2, -1))
    return np.asarray(sigmas * (find_near_branches(search, is_near) & (sigmas**2 * information > 1)))


def _bound_noise_errors(search: Search) -> FloatArray:
    """Return the largest error of each voltage reading in a burst of noise, at the ends of an estimated tap.

    Such an error is not recorded as a step, and the tap absorbs its residual.
    """
    readings = search.scorer.evidence.readings
    errors = np.zeros(readings.shape)
    for tap in (item for item in search.best if item.kind == Kind.TAP):
        buses = search.hypotheses.find_buses(tap)
        is_noisy = search.hypotheses.is_noisy[buses, 1]
        sigmas = readings["sensor_sigma"][buses, 1] * np.sqrt(parameters.BURST_VARIANCE_FACTORS[-1])
        errors[buses, 1] = parameters.RIVAL_SIGMAS * sigmas * is_noisy
    return errors


def _find_unchecked_steps(search: Search, bounds: FloatArray) -> BoolArray:
    """Return the readings whose latest step is large, if no other reading tells it from a sensor fault."""
    readings = search.scorer.evidence.readings
    sizes = readings["latest_step_size"]
    is_large = sizes > parameters.MIN_LONE_STEP_SIGMAS * readings["sensor_sigma"]
    return np.asarray(is_large & (sizes < bounds[: len(sizes)]) & search.hypotheses.has_reading)


def _bound_row_errors(
    search: Search, analysis: Analysis, bounds: FloatArray, is_near: BoolArray, shunt_errors: FloatArray
) -> FloatArray:
    """Return each row's largest error that both its residual and the range of some hypothesis permit."""
    region, scorer = search.scorer.region, search.scorer
    layout, errors = region.layout, np.zeros_like(bounds)

    # A sensor's fault begins with a step of the size of its error.
    readings, injections = slice(0, layout.constraint_start), slice(region.bus_count, 2 * region.bus_count)
    step_sizes = np.maximum(scorer.evidence.readings["latest_step_size"], _bound_noise_errors(search))
    step_sizes *= is_near[region.element_bus, None] | _find_unchecked_steps(search, bounds)
    errors[readings] = np.minimum(bounds[readings], step_sizes)

    constraints, buses = slice(layout.constraint_start, layout.prior_start), layout.constrained_buses
    loads = np.minimum(bounds[constraints, 0], _bound_missing_loads(search, analysis)) * is_near[buses]
    errors[constraints] = np.minimum(bounds[constraints], loads[:, None] * [1.0, REACTIVE_RATIO])

    errors[injections, 1] = np.maximum(errors[injections, 1], shunt_errors)
    errors[constraints, 1] = np.maximum(errors[constraints, 1], shunt_errors[buses])
    return errors
