"""Which parts of a region may be de-energized, from their readings and the positions of their branches."""

import numpy as np
from scipy.sparse import csr_array
from scipy.sparse.csgraph import connected_components

from gridtwin.arrays import BoolArray, FloatArray, IndexArray, Int64Array
from gridtwin.estimation.explanations.evidence import Evidence
from gridtwin.estimation.explanations.region import Region
from gridtwin.estimation.measurements.readings import DEAD_VOLTAGE_PU, SIGNIFICANT_SIGMAS
from gridtwin.estimation.network.layout import OPEN
from gridtwin.model.frame import NO_AGE_US


def find_live_readings(region: Region, values: FloatArray, variances: FloatArray) -> BoolArray:
    """Return which reading elements show a voltage or a power."""
    count = len(region.element_bus)
    is_live = values[:count] ** 2 > SIGNIFICANT_SIGMAS**2 * variances[:count]
    is_live[: region.bus_count] &= values[: region.bus_count] > DEAD_VOLTAGE_PU
    return np.asarray(is_live[:, 0] | is_live[:, 1])


def _label_parts(region: Region, is_joined: BoolArray) -> IndexArray:
    pairs = region.layout.end_bus[: 2 * region.branch_count].reshape(-1, 2)[is_joined]
    graph = csr_array((np.ones(len(pairs)), pairs.T), shape=(region.bus_count, region.bus_count))
    return np.asarray(connected_components(graph, directed=False)[1])


def find_idle_buses(region: Region, evidence: Evidence, is_live: BoolArray, is_joined: BoolArray) -> BoolArray:
    """Return the buses from which no branches with `is_joined` lead to an element with `is_live`, or out of the region.

    No reading tells such a bus from a de-energized one.
    """
    paired_count = 2 * region.branch_count
    is_idle = np.ones(region.bus_count, np.bool_)
    is_idle[region.element_bus[is_live]] = False
    is_idle[region.layout.end_bus[paired_count:][evidence.ends["report"][paired_count:] != OPEN]] = False
    if is_joined.all() and not is_idle.all():
        return np.zeros(region.bus_count, np.bool_)
    parts = _label_parts(region, is_joined) if is_idle.any() else np.arange(region.bus_count)
    return np.asarray(np.bincount(parts, ~is_idle)[parts] == 0)


def find_expected_zeros(region: Region, evidence: Evidence, suspects: Int64Array, is_confirmed: BoolArray) -> BoolArray:
    """Return the reading elements that must be zero, by the evidence of other gateways than `suspects`.

    They are on a branch that these gateways show open, or whose reported opening `is_confirmed`, or at a bus that only
    such branches could supply.
    """
    readings, ends, bus_count, paired_count = (
        evidence.readings,
        evidence.ends,
        region.bus_count,
        2 * region.branch_count,
    )
    is_witness = np.isfinite(readings["variance"]) & ~np.isin(readings["gateway"], suspects)
    active = readings[2 * bus_count : 2 * bus_count + paired_count, 0]
    is_unloaded = is_witness[2 * bus_count : 2 * bus_count + paired_count, 0] & (
        active["value"] ** 2 < SIGNIFICANT_SIGMAS**2 * active["variance"]
    )
    is_reported = (ends["report"][:paired_count] == OPEN).reshape(-1, 2)
    is_independent = ~np.isin(ends["gateway"][:paired_count], suspects).reshape(-1, 2)
    is_open = (is_reported & is_independent).any(axis=1)
    is_open |= is_reported.any(axis=1) & (is_unloaded.reshape(-1, 2).any(axis=1) | is_confirmed)
    opening_age_us = ends["change_age_us"][:paired_count][is_open.repeat(2)].min(initial=NO_AGE_US)
    variances = np.where(readings["age_us"] < opening_age_us, readings["variance"], np.inf)
    is_live = find_live_readings(region, readings["value"], variances.astype(np.float64))
    is_dead = find_idle_buses(region, evidence, is_live, ~is_open)
    # A part with a source can stay live by itself, so one gateway's zeros do not show that it is dead.
    parts, voltages = _label_parts(region, ~is_open), readings[:bus_count, 1]
    has_voltage = np.isfinite(voltages["variance"])
    pairs = np.unique(np.column_stack([parts, voltages["gateway"]])[has_voltage], axis=0)
    is_confirmed = (np.bincount(pairs[:, 0], minlength=bus_count) > 1)[parts] & is_open.any()
    is_dead &= is_confirmed | (np.bincount(parts, region.is_source)[parts] == 0)
    is_expected = is_dead[region.element_bus]
    is_open_end = np.pad(is_open.repeat(2), (0, region.end_count - paired_count))
    is_expected[2 * bus_count :] |= np.concatenate([is_open_end, is_open_end[region.layout.current_ends]])
    return np.asarray(is_expected)
