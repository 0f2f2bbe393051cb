"""Withdraws the blame from readings that only older scans contradict.

A fault of the sensor and a change of the grid give the same readings until one of the others is scanned again. Such a
reading stays discarded, but its sensor is not listed as rejected, and the sigmas cover that change. They also cover the
change of another load, where only older scans beside a step suggest a load that the model lacks.
"""

import numpy as np

from gridtwin.arrays import BoolArray, FloatArray
from gridtwin.estimation import parameters
from gridtwin.estimation.explanations.hypotheses import Explanation, Kind
from gridtwin.estimation.explanations.rivals import compute_values, cover_shifts
from gridtwin.estimation.explanations.search import Search, Steps

MAX_TEST_COUNT = 4
"""Bounds the solves of one search."""


def find_unconfirmed_faults(search: Search, was_trusted: BoolArray) -> Steps[tuple[BoolArray, FloatArray]]:
    """Return the discarded readings in `was_trusted` that fit if the scans from before them have changed by as much.

    The second result is what such changes add to the variance of each reading element's estimate.
    """
    hypotheses, scorer, region = search.hypotheses, search.scorer, search.scorer.region
    readings, is_unconfirmed = hypotheses.evidence.readings, np.zeros_like(was_trusted)
    variances = np.zeros(was_trusted.shape)
    is_testable = was_trusted & ~hypotheses.changes.has_fault_signature
    faults = [item for item in sorted(search.best - hypotheses.evident_failures) if item.kind <= Kind.METER]
    faults = [item for item in faults if is_testable.flat[hypotheses.get_effect(item)[0]].all()]
    is_scanned = hypotheses.has_reading & (readings["confirmed_age_us"] > parameters.MAX_PROMPT_AGE_US)
    if not (faults and is_scanned.any()):
        return is_unconfirmed, variances
    is_voltage, point = (np.arange(len(readings)) < region.bus_count)[:, None], search.get_fit(search.best).point
    ages_us, believed = (
        np.where(readings["step_size"] > 0, readings["step_age_us"], readings["age_us"]),
        compute_values(scorer, point),
    )
    sizes = np.maximum(readings["step_size"], parameters.STEP_SIGMAS * np.sqrt(2) * readings["sensor_sigma"])
    # The first reading after a start has no step.
    np.maximum(sizes[: len(believed)], np.abs(scorer.measured[: len(believed)] - believed), out=sizes[: len(believed)])
    for fault in faults[:MAX_TEST_COUNT]:
        rows = hypotheses.get_effect(fault)[0]
        is_older = is_scanned & (readings["confirmed_age_us"] > ages_us.flat[rows].max())
        is_older &= is_voltage == is_voltage[rows[0] // 2]
        assumptions = hypotheses.create_assumptions(search.best - {fault})
        assumptions.added_variances[: len(readings)] += is_older * sizes.flat[rows].max() ** 2
        analysis = scorer.analyze(assumptions, scorer.solve(assumptions, point, 1))
        yield
        if analysis.gains.flat[rows].max() < parameters.READMISSION_SIGMAS**2:
            is_unconfirmed.flat[rows] = True
            shifts = compute_values(scorer, analysis.fit.point) - believed
            cover_shifts(region, shifts, parameters.RIVAL_SIGMAS, variances)
    return is_unconfirmed, variances


def measure_displaced_load_variances(search: Search, plausible: list[Explanation]) -> Steps[FloatArray]:
    """Return what each reading element's estimate gains if a suspected load is a change that older scans precede."""
    hypotheses, scorer, region = search.hypotheses, search.scorer, search.scorer.region
    readings, variances = hypotheses.evidence.readings, np.zeros(hypotheses.evidence.readings.shape)
    is_scanned = hypotheses.has_reading & (readings["confirmed_age_us"] > parameters.MAX_PROMPT_AGE_US)
    is_scanned[: region.bus_count] = False
    loads = {item: rival for rival in reversed(plausible) for item in rival if item.kind == Kind.LOAD}
    for load in sorted(loads)[:MAX_TEST_COUNT]:
        is_near = hypotheses.get_hop_counts(load)[region.element_bus] <= parameters.CLUSTER_HOP_COUNT
        if not (readings["step_size"][is_near].any() and is_scanned[is_near].any()):
            continue
        point = scorer.solve(hypotheses.create_assumptions(loads[load]), search.get_fit(search.best).point).point
        yield
        believed = compute_values(scorer, point)
        size = np.abs(believed[region.bus_count + hypotheses.find_buses(load)]).max()
        step_ages_us = readings["step_age_us"][is_near[:, None] & (readings["step_size"] > size / 2)]
        is_older = is_scanned & (readings["confirmed_age_us"] > step_ages_us.max(initial=0))
        if not (len(step_ages_us) and is_older[is_near].any()):
            continue
        assumptions = hypotheses.create_assumptions(loads[load] - {load})
        assumptions.added_variances[: len(readings)] += is_older * size**2
        analysis = scorer.analyze(assumptions, scorer.solve(assumptions, point, 1))
        yield
        if analysis.gains.flat[hypotheses.get_effect(load)[0]].max() < parameters.READMISSION_SIGMAS**2:
            shifts = compute_values(scorer, analysis.fit.point) - believed
            cover_shifts(region, shifts, parameters.RIVAL_SIGMAS, variances)
    return variances
