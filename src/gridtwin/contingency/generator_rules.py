"""How generators share an imbalance and meet their reactive limits. Each array has one item for each generator."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from gridtwin.arrays import BoolArray, FloatArray, IndexArray, Int64Array
from gridtwin.jit import compile_kernel

RELEASE_TOLERANCE_PU = 0.002
RELEASE_BACKOFF = 8.0
"""Each release of a generator multiplies its tolerance by this, so that it cannot alternate between limits forever."""
MAX_DISPATCH_ROUND_COUNT = 20


class ReactiveLimits(NamedTuple):
    group: Int64Array
    """The first generator of the same node."""
    island: IndexArray
    min_mvar: FloatArray
    max_mvar: FloatArray
    start_mvar: FloatArray
    """The output from which the generators of a node share a deviation in proportion to `range_mvar`."""
    range_mvar: FloatArray
    tolerance_mvar: FloatArray
    setpoint_pu: FloatArray
    release_tolerance_pu: float
    capacity_mw: FloatArray


@compile_kernel
def dispatch_units(
    island: IndexArray,
    is_running: BoolArray,
    capacity_mw: FloatArray,
    minimum_mw: FloatArray,
    maximum_mw: FloatArray,
    demand_mw: FloatArray,
    p_mw: FloatArray,
) -> FloatArray:
    """Move `p_mw` towards each island's `demand_mw`, by capacity and within limits. Return each island's deficit."""
    deficit_mw, total_mw, weight_mw = np.empty(len(demand_mw)), np.empty(len(demand_mw)), np.empty(len(p_mw))
    for round_index in range(MAX_DISPATCH_ROUND_COUNT + 1):
        total_mw[:] = 0
        for row in range(len(p_mw)):
            total_mw[island[row]] += p_mw[row] * is_running[row]
        for index in range(len(demand_mw)):
            deficit_mw[index], total_mw[index] = demand_mw[index] - total_mw[index], 0
        for row in range(len(p_mw)):
            has_room = p_mw[row] < maximum_mw[row] if deficit_mw[island[row]] > 0 else p_mw[row] > minimum_mw[row]
            weight_mw[row] = capacity_mw[row] * (is_running[row] & has_room)
            total_mw[island[row]] += weight_mw[row]
        largest_mw = 0.0
        for row in range(len(p_mw)):
            weight_mw[row] *= deficit_mw[island[row]] / max(total_mw[island[row]], 1e-12)
            largest_mw = max(largest_mw, abs(weight_mw[row]))
        if largest_mw < 1e-6 or round_index == MAX_DISPATCH_ROUND_COUNT:
            break
        for row in range(len(p_mw)):
            p_mw[row] = min(max(p_mw[row] + weight_mw[row], minimum_mw[row]), maximum_mw[row])
    return deficit_mw


@compile_kernel
def divide_totals(
    group: Int64Array, is_sharing: BoolArray, start: FloatArray, weight: FloatArray, total: FloatArray
) -> FloatArray:
    """Divide the `total` of each group, which every member repeats: `start`, and a part of the rest by `weight`."""
    sums, shares = np.zeros((group.max() + 1 if len(group) else 0, 2)), np.zeros(len(group))
    for row in range(len(group)):
        if is_sharing[row]:
            sums[group[row], 0] += start[row]
            sums[group[row], 1] += weight[row]
    for row in range(len(group)):
        if is_sharing[row]:
            shares[row] = start[row] + (total[row] - sums[group[row], 0]) * weight[row] / sums[group[row], 1]
    return shares


@compile_kernel
def switch_reactive_limits(
    limits: ReactiveLimits,
    island_count: int,
    is_source: BoolArray,
    solved_mvar: FloatArray,
    voltage_pu: FloatArray,
    side: NDArray[np.int8],
    release_count: NDArray[np.int8],
    fixed_mvar: FloatArray,
) -> bool:
    """Fix the sources at a limit that they passed, and release those whose voltage has passed its setpoint.

    So is one whose share is within its limit again, at a node whose voltage another source holds. Each island keeps
    one regulator. Updates the last three arrays, in which `side` is `Case.reactive_limit`, and returns whether any
    source changed.
    """
    group, island, count = limits.group, limits.island, len(side)
    fractions, new_side = np.zeros((count, 2)), side.copy()
    keeps_regulator, largest_limited = np.zeros(island_count, np.bool_), np.full(island_count, -1)
    for row in range(count):
        if is_source[row] and side[row] == 0:
            fractions[group[row], 0] += (solved_mvar[row] - limits.start_mvar[row]) / limits.range_mvar[row]
            fractions[group[row], 1] += 1
    for row in range(count):
        if not is_source[row]:
            continue
        tolerance_mvar = limits.tolerance_mvar[row]
        if side[row] == 0:
            is_high = solved_mvar[row] - limits.max_mvar[row] > tolerance_mvar
            new_side[row] = 1 if is_high else -1 if limits.min_mvar[row] - solved_mvar[row] > tolerance_mvar else 0
            largest = largest_limited[island[row]]
            if new_side[row] != 0 and (largest < 0 or limits.capacity_mw[row] > limits.capacity_mw[largest]):
                largest_limited[island[row]] = row
        elif limits.range_mvar[row] <= tolerance_mvar:
            continue  # Released, it would only return to the same output.
        elif side[row] * (voltage_pu[row] - limits.setpoint_pu[row]) > limits.release_tolerance_pu * (
            RELEASE_BACKOFF ** release_count[row]
        ):
            release_count[row], new_side[row] = release_count[row] + 1, 0
        elif fractions[group[row], 1] > 0:
            share_mvar = fractions[group[row], 0] / fractions[group[row], 1] * limits.range_mvar[row]
            if side[row] * (solved_mvar[row] - limits.start_mvar[row] - share_mvar) > tolerance_mvar:
                new_side[row] = 0
        keeps_regulator[island[row]] |= new_side[row] == 0
    has_changed = False
    for row in range(count):
        if new_side[row] != side[row] and (keeps_regulator[island[row]] or row != largest_limited[island[row]]):
            side[row], has_changed = new_side[row], True
            if side[row] != 0:
                fixed_mvar[row] = limits.max_mvar[row] if side[row] > 0 else limits.min_mvar[row]
    return has_changed
