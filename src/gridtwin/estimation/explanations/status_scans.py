"""Covers the closing of a branch since the last scan of its status.

The flows that supply its bus then step as if the injection there had changed. Only a newer status, or a newer reading
of that injection or of the branch, tells the two apart.
"""

import numpy as np

from gridtwin.arrays import FloatArray
from gridtwin.estimation import parameters
from gridtwin.estimation.explanations.evidence import Evidence
from gridtwin.estimation.explanations.reductions import (
    reduce_min,
)
from gridtwin.estimation.explanations.region import Region
from gridtwin.estimation.network.layout import OPEN
from gridtwin.model.frame import NO_AGE_US


def measure_closing_variances(region: Region, evidence: Evidence) -> FloatArray:
    """Return what such closings add to the variance of each bus's injection."""
    count, paired = region.bus_count, slice(2 * region.branch_count)
    ends, buses = evidence.ends[paired].reshape(-1, 2), region.layout.end_bus[paired].reshape(-1, 2)
    scan_ages_us = reduce_min(np.where(ends["report"] == OPEN, ends["scan_age_us"], NO_AGE_US))
    powers, errors = evidence.readings[count : region.layout.current_start], np.zeros(count)
    for branch in np.flatnonzero((scan_ages_us > 0) & (scan_ages_us < NO_AGE_US)).tolist():
        hop_counts = region.hop_counts[buses[branch]].min(axis=0)[region.element_bus[count:][: len(powers)]]
        is_related = (powers["step_size"] > 0) & (powers["step_age_us"] < scan_ages_us[branch])
        steps = powers[is_related & (hop_counts <= parameters.CLUSTER_HOP_COUNT)[:, None]]
        if len(steps):
            is_newer = np.isfinite(powers["variance"]) & (powers["age_us"] <= steps["step_age_us"].max())
            if not is_newer[count + 2 * branch :][:2].all(axis=1).any():
                exposed = buses[branch][~is_newer[buses[branch]].all(axis=1)]
                # Each supplying branch may have stepped by as much as the largest known step.
                branch_counts = np.diff(region.layout.incident_start)[exposed] - 1
                errors[exposed] = np.maximum(errors[exposed], branch_counts * steps["step_size"].max())
    errors[region.layout.constrained_buses] = 0.0
    return (errors / parameters.PROTECTION_SIGMAS) ** 2
