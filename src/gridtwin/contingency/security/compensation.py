"""Makes the base case's factor solve the Jacobian of one outage, by mid-compensation (Alsac, Stott and Tinney, 1983).

The two matrices differ only in a few coordinates, each a node's angle or magnitude, which are called slots. The step
is x = J^-1 (r - E w), where E has a unit column for each slot. A small dense system gives w. Substituting a unit
vector touches only its path in the elimination tree, so w is found and applied between the two passes of one solution.

Slot 0 is the reference node's angle. Its column is the generators' shares instead, so w[0] is the step of the slack.
"""

import numpy as np

from gridtwin.arrays import BoolArray, FloatArray, IndexArray
from gridtwin.contingency.blocks import scatter_column
from gridtwin.contingency.security.lanes import LANE_COUNT, fill_lanes, load_lanes, sum_lanes
from gridtwin.contingency.security.passes import Linearization
from gridtwin.jit import compile_inline_kernel, compile_leaf_kernel
from gridtwin.structs import Struct, define_struct

MAX_SLOT_COUNT = 320
BRANCH_SLOT_END = 5
"""Slots 1 to 4 of a branch outage are the angle and the magnitude at its two ends."""
REGULATION_PU = 1e11
"""For `newton.renew_columns`. Freeing a node subtracts it again, which must leave five digits of the derivative."""


@define_struct
class Compensation(Struct):
    slot_count: int
    factorized_count: int
    """The number of slots in `system`, or 0 if one of them has changed."""
    has_slack: bool
    stride: int
    """The rows that each slot has in `paths`, `columns` and `rows`, which are indexed by depth."""
    node: IndexArray
    part: IndexArray
    is_freed: BoolArray
    """Whether the node is regulated in the base case only."""
    setpoint_pu: FloatArray
    """NaN unless the slot is the magnitude of a node that is regulated now."""
    branch_change: FloatArray
    """What the outage adds to the Jacobian in the slots below BRANCH_SLOT_END."""
    paths: IndexArray
    columns: FloatArray
    """L^-1 e, for the slot's unit vector e."""
    rows: FloatArray
    """U^-T e."""
    inverse: FloatArray
    """The base case's J^-1 in the slots."""
    system: FloatArray
    pivots: IndexArray
    vectors: FloatArray
    """Each slot's part of J^-1 r, its w, and the scale of its equation."""


def create_compensation(base: Linearization) -> Compensation:
    count, stride = MAX_SLOT_COUNT, int(base.depth.max()) + 1
    node, part, pivots = np.zeros((3, count), np.int32)
    (columns, rows), (inverse, system) = np.empty((2, count * stride, 2)), np.empty((2, count, count))
    slots = node, part, np.zeros(count, np.bool_), np.zeros(count), np.zeros((BRANCH_SLOT_END, BRANCH_SLOT_END))
    paths = np.empty(count * stride, np.int32), columns, rows
    return Compensation(0, 0, True, stride, *slots, *paths, inverse, system, pivots, np.zeros((count, 3)))


@compile_leaf_kernel
def reset_slots(base: Linearization, slots: Compensation, reference: int, has_slack: bool) -> None:
    slots.slot_count, slots.has_slack = 0, has_slack
    slots.branch_change[:] = 0.0
    add_slot(base, slots, np.int64(reference), 0)


@compile_leaf_kernel
def find_magnitude_slot(slots: Compensation, node: int) -> int:
    for slot in range(slots.slot_count):
        if slots.node[slot] == node and slots.part[slot] == 1:
            return slot
    return -1


@compile_inline_kernel
def _multiply_paths(row: FloatArray, column: FloatArray, length: int) -> float:
    """Return the dot product of the first `length` pairs."""
    vector_count, products = 2 * length // LANE_COUNT, fill_lanes(0.0)
    for index in range(vector_count):
        products += load_lanes(row, index) * load_lanes(column, index)
    total = sum_lanes(products)
    for depth in range(vector_count * LANE_COUNT // 2, length):
        total += row[depth, 0] * column[depth, 0] + row[depth, 1] * column[depth, 1]
    return total


@compile_leaf_kernel
def add_slot(base: Linearization, slots: Compensation, node: np.int64, part: int) -> int:
    slot, length = slots.slot_count, np.int64(base.depth[node]) + 1
    slots.slot_count, slots.factorized_count = slot + 1, 0
    slots.node[slot], slots.part[slot], slots.is_freed[slot], slots.setpoint_pu[slot] = node, part, False, np.nan
    start = slot * slots.stride
    path, column, row = slots.paths[start:], slots.columns[start : start + length], slots.rows[start : start + length]
    column[:], row[:] = 0.0, 0.0
    column[length - 1, part] = row[length - 1, part] = 1.0
    current, diagonal = np.int64(node), base.inverse_diagonal
    for depth in range(length - 1, -1, -1):
        first, end, path[depth] = base.column_start[current], base.column_start[current + 1], current
        scatter_column(base.lower, base.row_depth, column, depth, first, end)
        scatter_column(base.transposed_upper, base.row_depth, row, depth, first, end)
        angle, magnitude = row[depth, 0], row[depth, 1]
        row[depth, 0] = diagonal[current, 0] * angle + diagonal[current, 2] * magnitude
        row[depth, 1] = diagonal[current, 1] * angle + diagonal[current, 3] * magnitude
        current = np.int64(base.row[first]) if depth else current
    for other in range(slot + 1):
        other_start, low, high = other * slots.stride, 0, int(min(length, np.int64(base.depth[slots.node[other]]) + 1))
        while low < high:  # The paths are equal up to their last common ancestor.
            middle = (low + high) // 2
            low, high = (middle + 1, high) if slots.paths[other_start + middle] == path[middle] else (low, middle)
        slots.inverse[slot, other] = _multiply_paths(row, slots.columns[other_start:], low)
        slots.inverse[other, slot] = _multiply_paths(slots.rows[other_start:], column, low)
    slots.inverse[slot, 0] = -base.response[node, part]
    return slot


@compile_leaf_kernel
def _is_fixed(slots: Compensation, slot: int) -> bool:
    """Return whether the slot's equation prescribes its step, instead of relating w to it."""
    return slots.has_slack if slot == 0 else not np.isnan(slots.setpoint_pu[slot])


@compile_leaf_kernel
def _apply_equation(slots: Compensation, slot: int, steps: FloatArray, column: int) -> float:
    """Return the term of the slot's equation that depends on the step in the slots, `steps[:, column]`."""
    if _is_fixed(slots, slot):
        return float(steps[slot, column])
    total = -REGULATION_PU * steps[slot, column] if slots.is_freed[slot] else 0.0
    for other in range(min(BRANCH_SLOT_END, slots.slot_count) if slot < BRANCH_SLOT_END else 0):
        total += slots.branch_change[slot, other] * steps[other, column]
    return float(total)


@compile_leaf_kernel
def _factorize_system(slots: Compensation) -> None:
    """LU with scaled rows and partial pivoting. A singular system gives NaN, and so a failed outage."""
    count, system = slots.slot_count, slots.system
    for slot in range(count):
        largest, is_fixed = 0.0, _is_fixed(slots, slot)
        if slot < BRANCH_SLOT_END:
            for other in range(count):
                system[slot, other] = _apply_equation(slots, slot, slots.inverse, other)
        else:
            factor = 1.0 if is_fixed else -REGULATION_PU * slots.is_freed[slot]
            for other in range(count):
                system[slot, other] = factor * slots.inverse[slot, other]
        system[slot, slot] += not is_fixed
        for other in range(count):
            largest = max(largest, abs(system[slot, other]))
        slots.vectors[slot, 2] = 1 / largest
        for other in range(count):
            system[slot, other] *= slots.vectors[slot, 2]
    for column in range(count):
        pivot = column
        for slot in range(column + 1, count):
            pivot = slot if abs(system[slot, column]) > abs(system[pivot, column]) else pivot
        slots.pivots[column] = pivot
        for other in range(count):
            system[column, other], system[pivot, other] = system[pivot, other], system[column, other]
        source = system[column, column + 1 : count]
        for slot in range(column + 1, count):
            factor = system[slot, column] = system[slot, column] / system[column, column]
            target = system[slot, column + 1 : count]
            for other in range(len(source)):
                target[other] -= factor * source[other]
    slots.factorized_count = count


@compile_leaf_kernel
def compensate_step(
    base: Linearization, slots: Compensation, voltage: FloatArray, vector: FloatArray, lane: int
) -> float:
    """Correct one lane of `vector`, which is L^-1 r, and return the step of the slack."""
    count, system, vectors = slots.slot_count, slots.system, slots.vectors
    if slots.factorized_count != count:
        _factorize_system(slots)
    for slot in range(count):
        path, row, total = slots.paths[slot * slots.stride :], slots.rows[slot * slots.stride :], 0.0
        for depth in range(base.depth[slots.node[slot]] + 1):
            node = np.uint32(path[depth])
            total += row[depth, 0] * vector[node, 0, lane] + row[depth, 1] * vector[node, 1, lane]
        vectors[slot, 0] = total
    for slot in range(count):
        target = _apply_equation(slots, slot, vectors, 0)
        if not np.isnan(slots.setpoint_pu[slot]):
            real, imaginary = voltage[slots.node[slot], 0, lane], voltage[slots.node[slot], 1, lane]
            target -= slots.setpoint_pu[slot] / np.sqrt(real * real + imaginary * imaginary) - 1
        vectors[slot, 1] = target * vectors[slot, 2]
    for slot in range(count):
        vectors[slot, 1], vectors[slots.pivots[slot], 1] = vectors[slots.pivots[slot], 1], vectors[slot, 1]
        for other in range(slot):
            vectors[slot, 1] -= system[slot, other] * vectors[other, 1]
    for slot in range(count - 1, -1, -1):
        for other in range(slot + 1, count):
            vectors[slot, 1] -= system[slot, other] * vectors[other, 1]
        vectors[slot, 1] /= system[slot, slot]
    for slot in range(1, count):
        path, column, weight = (
            slots.paths[slot * slots.stride :],
            slots.columns[slot * slots.stride :],
            vectors[slot, 1],
        )
        for depth in range(base.depth[slots.node[slot]] + 1):
            node = np.uint32(path[depth])
            vector[node, 0, lane] -= weight * column[depth, 0]
            vector[node, 1, lane] -= weight * column[depth, 1]
    return float(vectors[0, 1])
