"""Withdraws the blame from readings that only older scans contradict.

A fault of the sensor and a change of the grid give the same readings until one of the others is scanned again. Such a
reading stays discarded, but its sensor is not listed as rejected.
"""

import numpy as np

from gridtwin.arrays import BoolArray
from gridtwin.estimation import parameters
from gridtwin.estimation.explanations.hypotheses import Kind
from gridtwin.estimation.explanations.search import Search, Steps

MAX_TEST_COUNT = 4
"""Bounds the solves of one search."""


def find_unconfirmed_faults(search: Search, is_rejected: BoolArray) -> Steps[BoolArray]:
    """Return the readings in `is_rejected` that fit if the scans from before their change have changed by as much."""
    hypotheses, scorer, region = search.hypotheses, search.scorer, search.scorer.region
    readings, is_unconfirmed = hypotheses.evidence.readings, np.zeros_like(is_rejected)
    if not (is_rejected.any() and hypotheses.evidence.ends["is_aligned"].any()):
        return is_unconfirmed
    is_voltage = (np.arange(len(readings)) < region.bus_count)[:, None]
    ages_us = np.where(readings["step_size"] > 0, readings["step_age_us"], readings["age_us"])
    sizes = np.maximum(readings["step_size"], parameters.STEP_SIGMAS * np.sqrt(2) * readings["sensor_sigma"])
    faults = [item for item in sorted(search.best) if item.kind in (Kind.SENSOR, Kind.METER)]
    for fault in faults[:MAX_TEST_COUNT]:
        rows = hypotheses.get_effect(fault)[0]
        is_older = readings["confirmed_age_us"] > max(ages_us.flat[rows].max(), parameters.MAX_PROMPT_AGE_US)
        is_older &= hypotheses.has_reading & (is_voltage == is_voltage[rows[0] // 2])
        if fault in hypotheses.evident_failures or hypotheses.changes.has_fault_signature.flat[rows].any():
            continue
        assumptions = hypotheses.create_assumptions(search.best - {fault})
        assumptions.added_variances[: len(readings)] += is_older * sizes.flat[rows].max() ** 2
        analysis = scorer.analyze(assumptions, scorer.solve(assumptions, search.get_fit(search.best).point, 1))
        yield
        if analysis.gains.flat[rows].max() < parameters.READMISSION_SIGMAS**2:
            is_unconfirmed.flat[rows] = True
    return is_unconfirmed
