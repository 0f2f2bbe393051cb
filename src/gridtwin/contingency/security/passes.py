"""The passes over the whole grid, each for LANE_COUNT outages at once, on the base case's matrices."""

import math
from typing import Any

import numpy as np

from gridtwin.arrays import BoolArray, ComplexArray, FloatArray, IndexArray
from gridtwin.contingency.factorization import UnsignedArray
from gridtwin.contingency.security.lanes import (
    LANE_COUNT,
    Lanes,
    fill_lanes,
    is_any_greater,
    load_lanes,
    load_pair,
    select_greater,
    store_lanes,
    store_pair,
)
from gridtwin.jit import compile_inline_kernel, compile_leaf_kernel
from gridtwin.structs import Struct, define_struct

OVERLOAD, UNDER_VOLTAGE, OVER_VOLTAGE = range(3)


@define_struct
class Linearization(Struct):
    """The base case, by node in elimination order. See `newton.Jacobian` for the graph and the factor."""

    ends: UnsignedArray
    incident_start: UnsignedArray
    neighbours: UnsignedArray
    admittance: ComplexArray
    diagonal: ComplexArray
    mutual: ComplexArray
    voltage: ComplexArray
    power: ComplexArray
    """The injections at `voltage`."""
    dependent_nodes: IndexArray
    dependence: ComplexArray
    """For each of `dependent_nodes`: a and b, such that it draws a d + b d^2 more if |V| changes by d."""
    offset: ComplexArray
    """Shape (branch_count, 2): `Case.offset_mva` in per unit."""
    column_start: UnsignedArray
    row: UnsignedArray
    inverse_diagonal: FloatArray
    lower: FloatArray
    upper: FloatArray
    transposed_upper: FloatArray
    """The transpose of each block of `upper` after its product with `inverse_diagonal`."""
    depth: UnsignedArray
    """Each node's distance from the root of its elimination tree."""
    row_depth: UnsignedArray
    response: FloatArray
    """Shape (node_count, 2): the step that one unit of slack causes."""


@define_struct
class Monitor(Struct):
    """The limits to check, and what the last check found."""

    rated_branches: IndexArray
    loading_weight: FloatArray
    """Shape (branch_count, 2): the squared loading in percent, over the squared power or current at each end."""
    is_current_rating: BoolArray
    loading_threshold: FloatArray
    """Squared, like `voltage_thresholds`, whose rows have the last four fields of `Thresholds`.

    They are NaN at a node without a voltage.
    """
    voltage_thresholds: FloatArray
    extremes: FloatArray
    """Shape (4, LANE_COUNT): the squares of the highest loading, the lowest voltage and the highest voltage, and 1
    if any voltage is beyond its limit."""
    findings: IndexArray
    """Each row has a lane, a kind, and a branch or a node."""
    values: FloatArray
    finding_count: int


@compile_leaf_kernel
def reset_voltages(base: Linearization, voltage: FloatArray, residual: FloatArray) -> None:
    for node in range(len(base.voltage)):
        store_pair(voltage, node, base.voltage[node].real, base.voltage[node].imag)
        store_pair(residual, node, 0.0, 0.0)


@compile_inline_kernel
def _add_product(real: Lanes, imaginary: Lanes, factor: complex, pair: tuple[Lanes, Lanes]) -> tuple[Lanes, Lanes]:
    return (
        real + factor.real * pair[0] - factor.imag * pair[1],
        imaginary + factor.real * pair[1] + factor.imag * pair[0],
    )


@compile_leaf_kernel
def compute_residuals(base: Linearization, voltage: FloatArray, residual: FloatArray) -> None:
    """Write the base case's injections minus V conj(Y V)."""
    for node in range(len(base.voltage)):
        near = load_pair(voltage, node)
        real, imaginary = _add_product(0.0, 0.0, base.diagonal[node], near)
        for entry in range(base.incident_start[node], base.incident_start[node + 1]):
            far = load_pair(voltage, base.neighbours[entry])
            real, imaginary = _add_product(real, imaginary, base.mutual[entry], far)
        active = base.power[node].real - near[0] * real - near[1] * imaginary
        store_pair(residual, node, active, base.power[node].imag - near[1] * real + near[0] * imaginary)


@compile_leaf_kernel
def add_voltage_dependence(base: Linearization, voltage: FloatArray, residual: FloatArray) -> None:
    for row, node in enumerate(base.dependent_nodes):
        linear, quadratic, base_pu = base.dependence[row, 0], base.dependence[row, 1], abs(base.voltage[node])
        for lane in range(LANE_COUNT):
            change = math.sqrt(voltage[node, 0, lane] ** 2 + voltage[node, 1, lane] ** 2) - base_pu
            residual[node, 0, lane] -= change * (linear.real + change * quadratic.real)
            residual[node, 1, lane] -= change * (linear.imag + change * quadratic.imag)


@compile_leaf_kernel
def measure_residuals(residual: FloatArray, largest_square: FloatArray) -> None:
    """Write each lane's largest squared residual, or NaN if any is not finite."""
    largest = total = fill_lanes(0.0)
    for node in range(len(residual)):
        active, reactive = load_pair(residual, node)
        square = active * active + reactive * reactive
        largest, total = select_greater(square, largest, square, largest), total + square
    store_lanes(largest_square, 0, select_greater(math.inf, total, largest, math.nan))


@compile_inline_kernel
def _subtract_block(pair: tuple[Lanes, Lanes], blocks: FloatArray, entry: Any, factor: Any) -> tuple[Lanes, Lanes]:
    return (
        pair[0] - blocks[entry, 0] * factor[0] - blocks[entry, 1] * factor[1],
        pair[1] - blocks[entry, 2] * factor[0] - blocks[entry, 3] * factor[1],
    )


@compile_leaf_kernel
def substitute_forward(base: Linearization, vector: FloatArray) -> None:
    for column in range(len(vector)):
        own = load_pair(vector, column)
        for entry in range(base.column_start[column], base.column_start[column + 1]):
            first, second = _subtract_block(load_pair(vector, base.row[entry]), base.lower, entry, own)
            store_pair(vector, base.row[entry], first, second)


@compile_leaf_kernel
def complete_step(
    base: Linearization, vector: FloatArray, slack_step: FloatArray, step_scale: FloatArray, voltage: FloatArray
) -> None:
    """Substitute backward, add the response to `slack_step`, and move `voltage` by `step_scale` times the result."""
    slack, scale, diagonal = load_lanes(slack_step, 0), load_lanes(step_scale, 0), base.inverse_diagonal
    for index in range(len(vector) - 1, -1, -1):
        column = np.uint32(index)
        own = load_pair(vector, column)
        for entry in range(base.column_start[column], base.column_start[column + np.uint32(1)]):
            own = _subtract_block(own, base.upper, entry, load_pair(vector, base.row[entry]))
        angle = diagonal[column, 0] * own[0] + diagonal[column, 1] * own[1]
        growth = diagonal[column, 2] * own[0] + diagonal[column, 3] * own[1]
        store_pair(vector, column, angle, growth)
        # (1 + j t) / (1 - j t) has the magnitude 1 for any t, and t approximates tan(angle / 2).
        half = 0.5 * scale * (angle + slack * base.response[column, 0])
        tangent = half + half * half * half * (1 / 3)
        square = tangent * tangent
        factor = (1.0 + scale * (growth + slack * base.response[column, 1])) / (1.0 + square)
        cosine, sine = (1.0 - square) * factor, 2.0 * tangent * factor
        real, imaginary = load_pair(voltage, column)
        store_pair(voltage, column, real * cosine - imaginary * sine, real * sine + imaginary * cosine)


@compile_leaf_kernel
def _record_findings(monitor: Monitor, kind: int, index: int, threshold: float, squares: FloatArray) -> None:
    for lane in range(LANE_COUNT):
        if squares[lane] < threshold if kind == UNDER_VOLTAGE else squares[lane] > threshold:
            row = monitor.finding_count
            monitor.findings[row, 0], monitor.findings[row, 1], monitor.findings[row, 2] = lane, kind, index
            monitor.values[row], monitor.finding_count = math.sqrt(squares[lane]), row + 1


@compile_leaf_kernel
def check_limits(base: Linearization, voltage: FloatArray, lost_branch: FloatArray, monitor: Monitor) -> None:
    """Check all but each lane's `lost_branch`, and the nodes whose voltage is NaN with their branches."""
    lost, squares, monitor.finding_count = load_lanes(lost_branch, 0), monitor.extremes[0], 0
    zero = highest_loading = highest = is_beyond = fill_lanes(0.0)
    for branch in monitor.rated_branches:
        loading = zero
        for side in range(2):
            near, far = load_pair(voltage, base.ends[branch, side]), load_pair(voltage, base.ends[branch, 1 - side])
            real, imaginary = _add_product(0.0, 0.0, base.admittance[branch, 3 * side], near)
            if base.admittance[branch, 1 + side] != 0:
                real, imaginary = _add_product(real, imaginary, base.admittance[branch, 1 + side], far)
            active = base.offset[branch, side].real + near[0] * real + near[1] * imaginary
            reactive = base.offset[branch, side].imag + near[1] * real - near[0] * imaginary
            square = (active * active + reactive * reactive) * monitor.loading_weight[branch, side]
            if monitor.is_current_rating[branch, side]:
                square = square / (near[0] * near[0] + near[1] * near[1])
            loading = select_greater(square, loading, square, loading)
        loading = select_greater((lost - branch) * (lost - branch), 0.5, loading, 0.0)
        highest_loading = select_greater(loading, highest_loading, loading, highest_loading)
        if is_any_greater(loading, monitor.loading_threshold[branch]):
            store_lanes(squares, 0, loading)
            _record_findings(monitor, OVERLOAD, branch, monitor.loading_threshold[branch], squares)
    lowest = fill_lanes(math.inf)
    for node in range(len(voltage)):
        low, high = monitor.voltage_thresholds[node, 0], monitor.voltage_thresholds[node, 1]
        if not math.isnan(low):
            real, imaginary = load_pair(voltage, node)
            square = real * real + imaginary * imaginary
            lowest = select_greater(lowest, square, square, lowest)
            highest = select_greater(square, highest, square, highest)
            is_beyond = select_greater(monitor.voltage_thresholds[node, 2], square, 1.0, is_beyond)
            is_beyond = select_greater(square, monitor.voltage_thresholds[node, 3], 1.0, is_beyond)
            if is_any_greater(low, square) or is_any_greater(square, high):
                store_lanes(squares, 0, square)
                _record_findings(monitor, UNDER_VOLTAGE, node, low, squares)
                _record_findings(monitor, OVER_VOLTAGE, node, high, squares)
    store_lanes(monitor.extremes, 0, highest_loading)
    store_lanes(monitor.extremes, 1, lowest)
    store_lanes(monitor.extremes, 2, highest)
    store_lanes(monitor.extremes, 3, is_beyond)
