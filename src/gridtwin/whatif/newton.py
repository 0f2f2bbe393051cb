"""The kernels of a Newton power flow whose Jacobian is renewed only at branches whose voltages have moved.

The unknowns of a node are its angle and its relative change in magnitude. Each branch adds its own derivative, taken
at the voltages of its last renewal, so the sum keeps the exact invariance under a common rotation.
"""

import math
from typing import NamedTuple

import numpy as np

from gridtwin.arrays import BoolArray, ByteArray, ComplexArray, FloatArray, IndexArray
from gridtwin.jit import compile_kernel, compile_leaf_kernel
from gridtwin.whatif.factorization import Factor, Pattern, UnsignedArray

# The flags of a node.
ENERGIZED = 1
REGULATED = 2
REFERENCE = 4

_GROUNDING_PU = 1e3
"""Any value gives the same step, because the slack is chosen so that the reference's angle stays."""
_REGULATION_PU = 1e14
_NEGLIGIBLE_PU = 2e-7
"""A smaller residual is left for later, which lets the forward substitution skip most columns."""


class Graph(NamedTuple):
    """Nodes are buses merged across closed couplers, in elimination order."""

    ends: UnsignedArray
    """Shape (branch_count, 2)."""
    incident_start: UnsignedArray
    incident_ends: UnsignedArray
    """Each is 2 * branch + side."""
    shunt: ComplexArray
    """The power that a node's shunts draw at 1 per unit of voltage."""


class Problem(NamedTuple):
    """Find V and each island's s such that V conj(Y V) = power + share * s, except for Q at regulated nodes."""

    power: ComplexArray
    share: FloatArray
    island: IndexArray
    flags: ByteArray


@compile_kernel
def label_islands(bus_count: int, ends: IndexArray, is_conducting: BoolArray) -> IndexArray:
    """Like `model.graph.find_components`, by union-find, which saves a tenth of a cascade's time."""
    parent = np.arange(bus_count, dtype=np.int32)
    for branch in range(len(is_conducting)):
        first, second = ends[0, branch], ends[1, branch]
        # Rem's algorithm: a parent is never above its child.
        while is_conducting[branch] and parent[first] != parent[second]:
            if parent[first] < parent[second]:
                first, second = second, first
            above = parent[first]
            parent[first] = parent[second]
            first = above
    island_count = 0
    for bus in range(bus_count):
        is_root = parent[bus] == bus
        parent[bus] = island_count if is_root else parent[parent[bus]]
        island_count += is_root
    return parent


@compile_leaf_kernel
def compute_mismatch(
    graph: Graph, admittance: ComplexArray, power: ComplexArray, voltage: ComplexArray, mismatch: ComplexArray
) -> None:
    """Set `mismatch` to `power` - V conj(Y V). A row of `admittance` is (y_ff, y_ft, y_tf, y_tt)."""
    mismatch[:] = 0
    for branch in range(len(admittance)):
        first, second = graph.ends[branch, 0], graph.ends[branch, 1]
        near, far = voltage[first], voltage[second]
        mismatch[first] += admittance[branch, 0] * near + admittance[branch, 1] * far
        mismatch[second] += admittance[branch, 2] * near + admittance[branch, 3] * far
    for node in range(len(voltage)):
        value = voltage[node]
        drawn = mismatch[node].conjugate() + graph.shunt[node] * value.conjugate()
        mismatch[node] = power[node] - value * drawn


@compile_leaf_kernel
def select_residual(
    problem: Problem, mismatch: ComplexArray, slack: FloatArray, residual: FloatArray, largest: FloatArray
) -> None:
    """Write the mismatch of each equation that must hold to `residual`, and each island's maximum to `largest`."""
    largest[:] = 0.0
    for node in range(len(mismatch)):
        island, flags = problem.island[node], problem.flags[node]
        active = mismatch[node].real + problem.share[node] * slack[island] if flags & ENERGIZED else 0.0
        reactive = mismatch[node].imag if flags == ENERGIZED else 0.0
        size = max(abs(active), abs(reactive))
        residual[node, 0], residual[node, 1] = (0.0, 0.0) if size < _NEGLIGIBLE_PU else (active, reactive)
        if not size <= largest[island]:
            largest[island] = size if size < math.inf else math.inf


@compile_leaf_kernel
def renew_branches(
    graph: Graph, voltage: ComplexArray, tolerance: float, points: ComplexArray, is_outdated: BoolArray
) -> None:
    """Renew each branch whose V_from conj(V_to) has moved by over `tolerance`, or is NaN, and mark its nodes.

    A row of `points` is that product and |V_from|^2 + j |V_to|^2.
    """
    for branch in range(len(points)):
        first, second = graph.ends[branch, 0], graph.ends[branch, 1]
        near, far = voltage[first], voltage[second]
        product = near * far.conjugate()
        change = product - points[branch, 0]
        if not change.real**2 + change.imag**2 <= tolerance**2:
            points[branch, 0] = product
            points[branch, 1] = complex(near.real**2 + near.imag**2, far.real**2 + far.imag**2)
            is_outdated[first] = is_outdated[second] = True


@compile_leaf_kernel
def _add_derivative(blocks: FloatArray, index: int, by_angle: complex, by_magnitude: complex) -> None:
    blocks[index, 0] += by_angle.real
    blocks[index, 1] += by_magnitude.real
    blocks[index, 2] += by_angle.imag
    blocks[index, 3] += by_magnitude.imag


@compile_kernel
def assemble_columns(
    graph: Graph,
    pattern: Pattern,
    admittance: ComplexArray,
    points: ComplexArray,
    voltage: ComplexArray,
    flags: ByteArray,
    is_outdated: BoolArray,
    factor: Factor,
) -> None:
    """Write the Jacobian's blocks to the marked columns of `factor`."""
    diagonal, lower, upper = factor
    position = np.empty(len(voltage), np.int64)
    for node in range(len(voltage)):
        if not is_outdated[node]:
            continue
        for entry in range(pattern.column_start[node], pattern.column_start[node + 1]):
            position[pattern.row[entry]] = entry
            for part in range(4):
                lower[entry, part] = upper[entry, part] = 0.0
        by_angle = complex(_GROUNDING_PU if flags[node] != ENERGIZED and flags[node] != ENERGIZED | REGULATED else 0)
        by_magnitude = 2 * graph.shunt[node] * (voltage[node].real ** 2 + voltage[node].imag ** 2)
        by_magnitude += 1j * _REGULATION_PU if flags[node] != ENERGIZED else 0j
        for incident in range(graph.incident_start[node], graph.incident_start[node + 1]):
            branch, side = graph.incident_ends[incident] >> 1, graph.incident_ends[incident] & 1
            product = points[branch, 0].conjugate() if side else points[branch, 0]
            square = points[branch, 1].imag if side else points[branch, 1].real
            # The power into this end is conj(y_self) |V|^2 + mutual, and likewise at the far end.
            mutual = admittance[branch, 1 + side].conjugate() * product
            far_mutual = (admittance[branch, 2 - side] * product).conjugate()
            by_angle += 1j * mutual
            by_magnitude += 2 * admittance[branch, 3 * side].conjugate() * square + mutual
            far_node = graph.ends[branch, 1 - side]
            if far_node == node:
                by_angle -= 1j * mutual
                by_magnitude += mutual
            elif far_node > node:
                _add_derivative(upper, position[far_node], -1j * mutual, mutual)
                _add_derivative(lower, position[far_node], -1j * far_mutual, far_mutual)
        diagonal[node] = 0.0
        _add_derivative(diagonal, node, by_angle, by_magnitude)


@compile_kernel
def complete_step(problem: Problem, step: FloatArray, response: FloatArray, slack_step: FloatArray) -> FloatArray:
    """Add each island's `slack_step` times `response` to `step`, remove its common rotation, and return its size."""
    rotation, largest = np.zeros(len(slack_step)), np.zeros(len(slack_step))
    for node in range(len(step)):
        island = problem.island[node]
        step[node, 0] += slack_step[island] * response[node, 0]
        step[node, 1] += slack_step[island] * response[node, 1]
        if problem.share[node] != 0.0:
            rotation[island] += problem.share[node] * step[node, 0]
    for node in range(len(step)):
        island = problem.island[node]
        step[node, 0] -= rotation[island]
        size = step[node, 0] ** 2 + step[node, 1] ** 2
        if not size <= largest[island]:
            largest[island] = size if size < math.inf else math.inf
    return np.sqrt(largest)


@compile_leaf_kernel
def apply_step(
    problem: Problem, step: FloatArray, is_moving: BoolArray, voltage: ComplexArray, lowest_square: FloatArray
) -> None:
    """Move the islands with `is_moving`, and lower each one's `lowest_square` to its smallest |V|^2."""
    for node in range(len(step)):
        island, angle = problem.island[node], step[node, 0]
        if not is_moving[island]:
            continue
        square = angle * angle
        if square < 1e-4:
            rotation = complex(1 - square * (0.5 - square * (1 / 24)), angle * (1 - square * (1 / 6 - square / 120)))
        else:
            rotation = complex(math.cos(angle), math.sin(angle))
        value = voltage[node] * rotation * (1.0 if problem.flags[node] & REGULATED else max(1 + step[node, 1], 0.0))
        voltage[node] = value
        if value.real**2 + value.imag**2 < lowest_square[island]:
            lowest_square[island] = value.real**2 + value.imag**2


@compile_kernel
def compute_flows(graph: Graph, admittance: ComplexArray, voltage: ComplexArray, base_mva: float) -> ComplexArray:
    """Return the power into both ends of each branch, shape (2, branch_count)."""
    flow_mva = np.empty((2, len(admittance)), np.complex128)
    for branch in range(len(admittance)):
        near, far = voltage[graph.ends[branch, 0]], voltage[graph.ends[branch, 1]]
        flow_mva[0, branch] = base_mva * near * (admittance[branch, 0] * near + admittance[branch, 1] * far).conjugate()
        flow_mva[1, branch] = base_mva * far * (admittance[branch, 2] * near + admittance[branch, 3] * far).conjugate()
    return flow_mva
