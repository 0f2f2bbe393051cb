"""Which exact zeros other evidence supports.

A failed input card and a restarted gateway send the same exact zeros and statuses as a de-energized bus whose meters
clamp. So one gateway's exact zeros never prove an outage. See journal/exact-zeros.md.
"""

from typing import NamedTuple

import numpy as np

from gridtwin.arrays import BoolArray, Int64Array
from gridtwin.estimation import parameters
from gridtwin.estimation.explanations.energization import find_idle_buses, find_live_readings, label_parts
from gridtwin.estimation.explanations.evidence import Evidence
from gridtwin.estimation.explanations.reductions import (
    match_values,
    reduce_any,
)
from gridtwin.estimation.explanations.region import Region
from gridtwin.estimation.explanations.score import Analysis
from gridtwin.estimation.measurements.readings import DEAD_VOLTAGE_PU, SIGNIFICANT_SIGMAS
from gridtwin.estimation.network.layout import OPEN
from gridtwin.model.frame import NO_AGE_US


class Zeros(NamedTuple):
    is_unproven: BoolArray
    """The readings that are exactly 0, although no other evidence implies that."""
    is_end_unproven: BoolArray
    """The statuses that may have failed together with such readings of their gateway."""
    may_be_cut: BoolArray
    """The branches on which an unreported opening would explain such an outage."""
    outage_gateways: list[int]
    """The gateways whose unproven zeros report an outage."""


def classify_zeros(region: Region, evidence: Evidence, suspects: Int64Array) -> Zeros:
    """`suspects` are the gateways with another sign of failure. Their statuses prove nothing."""
    readings, ends, count = evidence.readings, evidence.ends, region.bus_count
    is_zero = readings["is_zero"] & np.isfinite(readings["variance"])
    if not is_zero.any():
        return Zeros(is_zero, np.zeros(len(ends), np.bool_), np.zeros(region.branch_count, np.bool_), [])
    paired_count, end_bus = 2 * region.branch_count, region.layout.end_bus
    far_bus = np.concatenate([end_bus[np.arange(paired_count) ^ 1], end_bus[paired_count:]])
    flow_ends = np.concatenate([np.arange(len(ends)), region.layout.current_ends])
    is_reported_open = ends["report"] == OPEN
    is_live = find_live_readings(region, readings["value"], readings["variance"].astype(np.float64))
    is_joined = ~_find_branches(region, is_reported_open)
    is_unsupplied = find_idle_buses(region, evidence, is_live, is_joined)
    is_dead = is_unsupplied | _find_zero_voltages(region, evidence, is_live)

    is_quiet = is_dead | ~region.mark_buses(is_live)
    parts = label_parts(region, is_joined & ~_find_branches(region, ~is_quiet[end_bus]))
    active = readings[2 * count : region.layout.current_start, 0]
    is_loaded = active["value"] ** 2 > SIGNIFICANT_SIGMAS**2 * active["variance"]
    has_flow = _find_branches(region, is_loaded)
    loaded_parts = parts[end_bus[_spread_to_ends(region, has_flow & is_joined)]]
    is_proven = _find_witnessed_parts(evidence, parts, loaded_parts)[parts]
    # A part without a zero of its own is reported dead by those of the branches that lead to it.
    has_own_zero = match_values(parts, parts[region.element_bus[is_zero.any(axis=1)]])
    subject_bus = region.element_bus.copy()
    is_far_subject = (is_dead & ~has_own_zero)[far_bus[flow_ends]]
    subject_bus[2 * count :][is_far_subject] = far_bus[flow_ends][is_far_subject]
    suspects = np.union1d(suspects, readings["gateway"][is_zero & (is_dead & ~is_proven)[subject_bus, None]])

    is_cut = _find_branches(region, is_reported_open & ~match_values(ends["gateway"], suspects))
    # An outage upstream must not confirm an opening that was unproven before: the inputs may have hidden a reclosing.
    was_unproven = is_reported_open & ends["was_distrusted"] & ~_spread_to_ends(region, is_cut)
    is_proven |= _find_isolated_buses(region, evidence, is_cut) & ~match_values(parts, parts[end_bus[was_unproven]])
    is_unloaded = np.isfinite(active["variance"]) & ~is_loaded & ~match_values(active["gateway"], suspects)
    is_idle = _spread_to_ends(region, is_cut | (~is_joined & _find_branches(region, is_unloaded)))
    is_expected = is_proven[region.element_bus]
    is_expected[2 * count :] |= (is_idle | is_proven[far_bus])[flow_ends]

    is_doubted = is_dead & ~is_proven
    is_adjacent = (is_doubted[end_bus] | is_doubted[far_bus]) & ~_spread_to_ends(region, has_flow)
    is_end_unproven = (is_adjacent | is_reported_open) & ~_spread_to_ends(region, is_cut)
    may_be_cut = _find_branches(region, match_values(parts, parts[is_doubted & ~is_unsupplied])[end_bus])
    gateways = np.unique(readings["gateway"][is_zero & is_doubted[subject_bus, None]]).tolist()
    return Zeros(is_zero & ~is_expected[:, None], is_end_unproven, may_be_cut & is_joined & ~has_flow, gateways)


def find_unrefuted_readings(region: Region, evidence: Evidence, zeros: Zeros, analysis: Analysis) -> BoolArray:
    """Return the readings of each gateway that reports an outage, unless `analysis` refutes one of its zeros."""
    readings = evidence.readings
    variances = analysis.variances[: len(readings)]
    limits = parameters.REFUTATION_SIGMAS**2 * (variances + readings["variance"])
    is_refuted = zeros.is_unproven & (analysis.residuals[: len(readings)] ** 2 > limits)
    # A larger variance stems from the priors of the voltages, which refute nothing.
    is_refuted[: region.bus_count] &= variances[: region.bus_count] < (parameters.VOLTAGE_PRIOR_SIGMA_PU / 10) ** 2
    is_refuted[region.layout.current_start :] = False
    return match_values(readings["gateway"], np.setdiff1d(zeros.outage_gateways, readings["gateway"][is_refuted]))


def _find_branches(region: Region, is_end_selected: BoolArray) -> BoolArray:
    return reduce_any(is_end_selected[: 2 * region.branch_count].reshape(-1, 2))


def _spread_to_ends(region: Region, is_branch_selected: BoolArray) -> BoolArray:
    return np.concatenate(
        [is_branch_selected.repeat(2), np.zeros(region.end_count - 2 * region.branch_count, np.bool_)]
    )


def _find_zero_voltages(region: Region, evidence: Evidence, is_live: BoolArray) -> BoolArray:
    """Return the buses whose voltage reads exactly 0, without a later reading of power that blames that one sensor."""
    readings, voltages = evidence.readings, evidence.readings[: region.bus_count, 1]
    step_ages_us = np.where(voltages["step_size"] > 0, voltages["step_age_us"], NO_AGE_US)[region.element_bus]
    ages_us = np.where(np.isfinite(readings["variance"]), readings["age_us"], 0).max(axis=1)
    is_zero = voltages["is_zero"] & np.isfinite(voltages["variance"])
    is_zero[region.element_bus[is_live & (ages_us + parameters.EVENT_SPREAD_US < step_ages_us)]] = False
    return np.asarray(is_zero)


def _find_witnessed_parts(evidence: Evidence, parts: Int64Array, loaded_parts: Int64Array) -> BoolArray:
    """Return which of the buses' `parts` have a low voltage that is not exactly 0, or exact zeros of two gateways.

    Neighbouring gateways can restart together. So zeros prove nothing in `loaded_parts`, into which power still flows.
    """
    voltages = evidence.readings[: len(parts), 1]
    is_low = np.isfinite(voltages["variance"]) & (voltages["value"] < DEAD_VOLTAGE_PU)
    witnesses = np.unique(np.column_stack([parts, voltages["gateway"]])[is_low], axis=0)
    is_witnessed = np.bincount(witnesses[:, 0], minlength=len(parts)) > 1
    is_witnessed[loaded_parts] = False
    is_witnessed[parts[is_low & ~voltages["is_zero"]]] = True
    return is_witnessed


def _find_isolated_buses(region: Region, evidence: Evidence, is_cut: BoolArray) -> BoolArray:
    """Return the buses that only the branches with `is_cut` could supply. A part with a source may stay live."""
    readings = evidence.readings
    opening_age_us = evidence.ends["change_age_us"][_spread_to_ends(region, is_cut)].min(initial=NO_AGE_US)
    variances = np.where(readings["age_us"] < opening_age_us, readings["variance"], np.inf)
    is_live = find_live_readings(region, readings["value"], variances.astype(np.float64))
    parts = label_parts(region, ~is_cut)
    has_source = np.bincount(parts, region.is_source)[parts] > 0
    return np.asarray(find_idle_buses(region, evidence, is_live, ~is_cut) & ~has_source)
