"""Which parts of a region may be de-energized, from their readings and the positions of their branches."""

import numpy as np

from gridtwin.arrays import BoolArray, ByteArray, FloatArray, IndexArray, Int64Array
from gridtwin.estimation.compilation import compile_allocating
from gridtwin.estimation.explanations.evidence import Evidence
from gridtwin.estimation.explanations.reductions import (
    reduce_any,
)
from gridtwin.estimation.explanations.region import Region
from gridtwin.estimation.measurements.readings import DEAD_VOLTAGE_PU, SIGNIFICANT_SIGMAS
from gridtwin.estimation.network.layout import OPEN, UNREPORTED
from gridtwin.estimation.parameters import MAX_PROMPT_AGE_US
from gridtwin.model.frame import NO_AGE_US


def find_live_readings(region: Region, values: FloatArray, variances: FloatArray) -> BoolArray:
    """Return which reading elements show a voltage or a power."""
    count = len(region.element_bus)
    is_live = values[:count] ** 2 > SIGNIFICANT_SIGMAS**2 * variances[:count]
    is_live[: region.bus_count] &= values[: region.bus_count] > DEAD_VOLTAGE_PU
    return np.asarray(is_live[:, 0] | is_live[:, 1])


@compile_allocating
def label_components(end_nodes: IndexArray, is_joined: BoolArray, node_count: int) -> Int64Array:
    """Number the components by their lowest nodes. Edge k joins the nodes of the ends 2k and 2k + 1 if `is_joined`."""
    parents, count = np.arange(node_count), 0
    for edge in range(len(is_joined)):
        first, second = np.int64(end_nodes[2 * edge]), np.int64(end_nodes[2 * edge + 1])
        while is_joined[edge] and parents[first] != parents[second]:  # Rem's algorithm.
            first, second = (first, second) if parents[first] > parents[second] else (second, first)
            parent, parents[first] = parents[first], parents[second]
            first = parent
    for node in range(node_count):
        is_root = parents[node] == node
        parents[node], count = count if is_root else parents[parents[node]], count + is_root
    return parents


def label_parts(region: Region, is_joined: BoolArray) -> Int64Array:
    return label_components(region.layout.end_bus, is_joined, region.bus_count)


def find_idle_buses(region: Region, evidence: Evidence, is_live: BoolArray, is_joined: BoolArray) -> BoolArray:
    """Return the buses from which no branches with `is_joined` lead to an element with `is_live`, or out of the region.

    No reading tells such a bus from a de-energized one.
    """
    paired_count = 2 * region.branch_count
    is_idle = np.ones(region.bus_count, np.bool_)
    is_idle[region.element_bus.compress(is_live)] = False
    is_idle[region.layout.end_bus[paired_count:][evidence.ends["report"][paired_count:] != OPEN]] = False
    if is_joined.all() and not is_idle.all():
        return np.zeros(region.bus_count, np.bool_)
    parts = label_parts(region, is_joined)
    return np.asarray(np.bincount(parts, ~is_idle)[parts] == 0)


def find_impossible_openings(
    region: Region, evidence: Evidence, reports: ByteArray, variances: FloatArray
) -> BoolArray:
    """Return the branches whose only trusted report is OPEN, and leaves newer live readings without any source.

    `reports` are the trusted ones, by branch and side. `variances` are infinite for the discarded readings.
    """
    paired_count, readings, is_open = 2 * region.branch_count, evidence.readings, reduce_any(reports == OPEN)
    is_impossible: BoolArray = np.asarray(is_open & reduce_any(reports == UNREPORTED))
    if not is_impossible.any():
        return is_impossible
    has_supply, parts = region.is_source.copy(), label_parts(region, ~is_open)
    has_supply[region.layout.end_bus[paired_count:]] = True
    is_live = find_live_readings(region, readings["value"], variances)
    ages_us = np.where(np.isfinite(readings["variance"]), readings["confirmed_age_us"], 0).max(axis=1)
    live_ages_us = np.full(region.bus_count, NO_AGE_US, np.int64)
    np.minimum.at(live_ages_us, parts[region.element_bus[is_live]], ages_us[is_live])
    live_ages_us[parts[has_supply]] = NO_AGE_US
    ends = evidence.ends[:paired_count].reshape(-1, 2)
    opening_ages_us = np.where((reports == OPEN) & (ends["gateway"] >= 0), ends["change_age_us"], 0).max(axis=1)
    newest_ages_us = live_ages_us[parts[region.layout.end_bus[:paired_count]]].reshape(-1, 2).min(axis=1)
    return np.asarray(is_impossible & (newest_ages_us + MAX_PROMPT_AGE_US < opening_ages_us))
