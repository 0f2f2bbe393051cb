"""Solves LANE_COUNT outages in one island together, with the base case's Jacobian and the what-if's generator rules.

A solution is accepted only on its true mismatch. An outage that needs more than these rules, or that does not converge,
ends as UNSOLVED, and is left to the what-if's solver.
"""

import math
from typing import Any

import numpy as np
from numpy.typing import NDArray

from gridtwin.arrays import BoolArray, FloatArray, IndexArray
from gridtwin.contingency.generator_rules import ReactiveLimits, dispatch_units, divide_totals, switch_reactive_limits
from gridtwin.contingency.islands import BusGraph, find_separated_buses
from gridtwin.contingency.network import TOLERANCE_PU
from gridtwin.contingency.security import compensation, passes
from gridtwin.contingency.security.compensation import Compensation
from gridtwin.contingency.security.lanes import LANE_COUNT
from gridtwin.contingency.security.passes import Linearization
from gridtwin.jit import compile_kernel, compile_leaf_kernel
from gridtwin.structs import Struct, define_struct

UNSOLVED, ITERATING, SOLVED = range(3)
MAX_ITERATION_COUNT = 40
MAX_SWITCHING_COUNT = 12
MAX_GROWTH_COUNT = 2
"""An outage fails when its residual grows more often than this."""
SWITCHING_RESIDUAL_PU = 3e-3
"""Reactive limits are checked from this residual on, which saves the last iterations before each switching."""


@define_struct
class Island(Struct):
    """The island whose outages are solved. Each array without a comment has one item for each of its running units."""

    base_mva: float
    reference: int
    has_slack: bool
    held_nodes: IndexArray
    """Those whose angle an external grid holds."""
    node: IndexArray
    p_mw: FloatArray
    q_mvar: FloatArray
    min_p_mw: FloatArray
    capacity_mw: FloatArray
    side: NDArray[np.int8]
    is_source: BoolArray
    is_supplier: BoolArray
    is_essential: BoolArray
    """Whether its loss changes the rules for other units, as that of a DC line's terminal does."""
    follows_voltage: BoolArray
    """Whether its output does so at a reactive limit, as an SVC's does."""
    is_node_regulated: BoolArray
    bus_node: IndexArray
    """For each bus of the grid, like the next."""
    bus_load_mw: FloatArray
    is_conducting: BoolArray
    """For each branch of the grid."""


@define_struct
class Lane(Struct):
    """One outage. The caller sets the first three fields."""

    status: int
    branch: int
    unit: int
    """-1 for the outage of a branch, and the reverse."""
    lost_load_mw: float
    lost_generation_mw: float
    dead_side: int
    """The end of `branch` that it alone supplied, or -1."""
    dead_count: int
    dead_nodes: IndexArray
    is_dead: BoolArray
    iteration_count: int
    switching_count: int
    growth_count: int
    previous_residual_pu: float
    slots: Compensation
    is_running: BoolArray
    is_regulating: BoolArray
    side: NDArray[np.int8]
    release_count: NDArray[np.int8]
    p_mw: FloatArray
    q_mvar: FloatArray
    """Of the units that do not regulate."""
    share: FloatArray
    total_mvar: FloatArray
    """What the regulating units of each one's node supply together."""
    unit_residual: FloatArray
    """The residual at each unit's node, without the changes of the units' outputs."""


def create_lane(node_count: int, unit_count: int, slots: Compensation) -> Lane:
    dead_nodes = 0, np.zeros(node_count, np.int32), np.zeros(node_count, np.bool_)
    units: list[Any] = [np.zeros(unit_count, dtype) for dtype in (*[np.bool_] * 2, *[np.int8] * 2, *[np.float64] * 4)]
    units.append(np.zeros((unit_count, 2)))
    return Lane(UNSOLVED, -1, -1, 0.0, 0.0, -1, *dead_nodes, 0, 0, 0, 0.0, slots, *units)


@define_struct
class Batch(Struct):
    voltage: FloatArray
    """Shape (node_count, 2, LANE_COUNT), like the next."""
    residual: FloatArray
    controls: FloatArray
    """Shape (3, LANE_COUNT): each lane's largest squared residual, its step of the slack, and whether it moves."""


@compile_leaf_kernel
def _compute_end_flow(base: Linearization, branch: int, side: int, near: complex, far: complex) -> complex:
    current = base.admittance[branch, 3 * side] * near + base.admittance[branch, 1 + side] * far
    return complex(near * current.conjugate() + base.offset[branch, side])


@compile_kernel
def _start_outage(base: Linearization, island: Island, limits: ReactiveLimits, graph: BusGraph, lane: Lane) -> bool:
    """Find what the outage separates, and dispatch the other units. Return whether these rules suffice."""
    for node in lane.dead_nodes[: lane.dead_count]:
        lane.is_dead[node] = False
    lane.dead_side, lane.dead_count, lane.lost_load_mw, lane.lost_generation_mw = -1, 0, 0.0, 0.0
    lane.iteration_count, lane.switching_count, lane.growth_count, lane.previous_residual_pu = 0, 0, 0, math.inf
    branch, demand_mw = lane.branch, np.zeros(1)
    if branch >= 0:
        island.is_conducting[branch] = False
        for bus in find_separated_buses(graph, island.is_conducting, branch):
            node, lane.lost_load_mw = island.bus_node[bus], lane.lost_load_mw + island.bus_load_mw[bus]
            if not lane.is_dead[node]:
                lane.dead_nodes[lane.dead_count], lane.is_dead[node], lane.dead_count = node, True, lane.dead_count + 1
        island.is_conducting[branch] = True
        for side in range(2):
            near, far = base.voltage[base.ends[branch, side]], base.voltage[base.ends[branch, 1 - side]]
            if lane.is_dead[base.ends[branch, side]]:
                lane.dead_side = side
            else:
                demand_mw[0] -= island.base_mva * _compute_end_flow(base, branch, side, near, far).real
    has_supplier = False
    for unit in range(len(island.node)):
        is_dead = lane.is_dead[island.node[unit]]
        lane.is_running[unit] = not is_dead and unit != lane.unit
        lane.p_mw[unit], lane.q_mvar[unit] = island.p_mw[unit], island.q_mvar[unit]
        lane.side[unit], lane.release_count[unit] = island.side[unit], 0
        demand_mw[0] += 0.0 if is_dead else island.p_mw[unit]
        if lane.is_running[unit]:
            has_supplier |= island.is_supplier[unit] and island.side[unit] == 0
            continue
        # A separated part that has both load and a supplier runs on as an island.
        if island.is_essential[unit] or (is_dead and island.is_supplier[unit] and lane.lost_load_mw > 0):
            return False
        lane.lost_generation_mw += max(island.p_mw[unit], 0.0)
    deficit_mw = dispatch_units(
        limits.island, lane.is_running, island.capacity_mw, island.min_p_mw, limits.capacity_mw, demand_mw, lane.p_mw
    )
    return has_supplier and abs(deficit_mw[0]) <= 1e-3


@compile_leaf_kernel
def _remove_branch(base: Linearization, lane: Lane) -> None:
    """Remove the derivatives of the branch's flows, except at a dead end, which follows the other without effect."""
    branch, change = lane.branch, lane.slots.branch_change
    for side in range(2):
        node, own, other = np.int64(base.ends[branch, side]), 1 + 2 * side, 3 - 2 * side
        for part in range(2):
            compensation.add_slot(base, lane.slots, node, part)
        if side != lane.dead_side:
            near, far = base.voltage[node], base.voltage[base.ends[branch, 1 - side]]
            mutual = near * (base.admittance[branch, 1 + side] * far).conjugate()
            by_magnitude = 2 * base.admittance[branch, 3 * side].conjugate() * abs(near) ** 2 + mutual
            derivatives = 1j * mutual, by_magnitude, -1j * mutual, mutual
            for index, column in enumerate((own, own + 1, other, other + 1)):
                change[own, column], change[own + 1, column] = -derivatives[index].real, -derivatives[index].imag


@compile_kernel
def _assign_regulators(base: Linearization, island: Island, limits: ReactiveLimits, lane: Lane) -> bool:
    """Follow `lane.side` with the shares of the slack and the slots. Return whether these rules suffice."""
    slots, count = lane.slots, len(island.node)
    setpoint_pu, total_mw, has_supplier = np.full(count, np.nan), 0.0, False
    for unit in range(count):
        is_regulating = lane.is_running[unit] and island.is_source[unit] and lane.side[unit] == 0
        lane.is_regulating[unit] = is_regulating
        lane.share[unit] = min(max(island.capacity_mw[unit], 1e-3), 1e5) * is_regulating
        total_mw, has_supplier = (
            total_mw + lane.share[unit],
            has_supplier or (is_regulating and island.is_supplier[unit]),
        )
        if island.follows_voltage[unit] and lane.side[unit] != island.side[unit]:
            return False
        if is_regulating:
            setpoint_pu[limits.group[unit]] = limits.setpoint_pu[unit]
    for unit in range(count):
        lane.share[unit] /= total_mw
        node, is_changed = int(island.node[unit]), math.isnan(setpoint_pu[unit]) == island.is_node_regulated[unit]
        needs_slot = limits.group[unit] == unit and is_changed and not lane.is_dead[node]
        if needs_slot and compensation.find_magnitude_slot(slots, node) < 0:
            if slots.slot_count == compensation.MAX_SLOT_COUNT:
                return False
            compensation.add_slot(base, slots, np.int64(node), 1)
    for slot in range(1, slots.slot_count):
        node = int(slots.node[slot])
        first = np.searchsorted(island.node, node)
        if slots.part[slot] == 1 and first < count and island.node[first] == node and not lane.is_dead[node]:
            slots.setpoint_pu[slot] = setpoint_pu[first]
            slots.is_freed[slot] = island.is_node_regulated[first] and math.isnan(setpoint_pu[first])
    slots.factorized_count = 0
    return has_supplier


@compile_leaf_kernel
def _get_voltage(batch: Batch, node: int, index: int) -> complex:
    return complex(batch.voltage[node, 0, index], batch.voltage[node, 1, index])


@compile_leaf_kernel
def _add_outage(base: Linearization, island: Island, batch: Batch, lane: Lane, index: int) -> None:
    """Turn the base case's residual in lane `index` into that of its outage."""
    residual, branch = batch.residual, lane.branch
    for side in range(2 if branch >= 0 else 0):
        node, other = base.ends[branch, side], base.ends[branch, 1 - side]
        flow = _compute_end_flow(
            base, branch, side, _get_voltage(batch, node, index), _get_voltage(batch, other, index)
        )
        residual[node, 0, index] += flow.real
        residual[node, 1, index] += flow.imag
    for unit in range(len(island.node)):
        node = np.uint32(island.node[unit])
        lane.unit_residual[unit, 0], lane.unit_residual[unit, 1] = residual[node, 0, index], residual[node, 1, index]
    _add_units(island, residual, lane, index)


@compile_leaf_kernel
def _add_units(island: Island, residual: FloatArray, lane: Lane, index: int) -> None:
    """Set the residuals at the units' nodes, and clear those of the equations that need not hold."""
    end, scale = 0, 1 / island.base_mva
    while (start := end) < len(island.node):
        node, is_regulated = np.uint32(island.node[start]), False
        active, reactive = lane.unit_residual[start, 0], lane.unit_residual[start, 1]
        while end < len(island.node) and island.node[end] == node:
            is_running, is_regulating = lane.is_running[end], lane.is_regulating[end]
            active += scale * (lane.p_mw[end] * is_running - island.p_mw[end])
            reactive += scale * (lane.q_mvar[end] * (is_running & ~is_regulating) - island.q_mvar[end])
            is_regulated, end = is_regulated | is_regulating, end + 1
        for unit in range(start, end):
            lane.total_mvar[unit] = -reactive * island.base_mva
        residual[node, 0, index], residual[node, 1, index] = active, 0.0 if is_regulated else reactive
    for held_node in island.held_nodes:
        residual[held_node, 0, index] = 0.0
    for dead_node in lane.dead_nodes[: lane.dead_count]:
        residual[dead_node, 0, index] = residual[dead_node, 1, index] = 0.0


@compile_kernel
def _advance_lane(
    base: Linearization, island: Island, limits: ReactiveLimits, batch: Batch, lane: Lane, index: int
) -> int:
    """Return the lane's status at its present residual, after applying the reactive limits."""
    residual_pu = math.sqrt(batch.controls[0, index])
    lane.growth_count += residual_pu > lane.previous_residual_pu
    lane.previous_residual_pu, lane.iteration_count = residual_pu, lane.iteration_count + 1
    if math.isnan(residual_pu) or lane.growth_count > MAX_GROWTH_COUNT or lane.iteration_count > MAX_ITERATION_COUNT:
        return UNSOLVED
    if residual_pu > SWITCHING_RESIDUAL_PU:
        return ITERATING
    solved_mvar = divide_totals(limits.group, lane.is_regulating, limits.start_mvar, limits.range_mvar, lane.total_mvar)
    is_source, voltage_pu, is_short = lane.is_running & island.is_source, np.zeros(len(island.node)), False
    for unit in range(len(island.node)):
        if lane.is_regulating[unit]:
            is_short |= solved_mvar[unit] - limits.max_mvar[unit] > limits.tolerance_mvar[unit]
        else:
            voltage = _get_voltage(batch, island.node[unit], index)
            solved_mvar[unit], voltage_pu[unit] = lane.q_mvar[unit], math.sqrt(voltage.real**2 + voltage.imag**2)
    if switch_reactive_limits(
        limits, 1, is_source, solved_mvar, voltage_pu, lane.side, lane.release_count, lane.q_mvar
    ):
        lane.switching_count, lane.previous_residual_pu = lane.switching_count + 1, math.inf
        if lane.switching_count > MAX_SWITCHING_COUNT or not _assign_regulators(base, island, limits, lane):
            return UNSOLVED
        _add_units(island, batch.residual, lane, index)
        return ITERATING
    return UNSOLVED if is_short else ITERATING if residual_pu > TOLERANCE_PU else SOLVED


@compile_kernel
def solve_batch(
    base: Linearization, island: Island, limits: ReactiveLimits, graph: BusGraph, batch: Batch, lanes: tuple[Lane, ...]
) -> None:
    """Solve the lanes that are ITERATING. `batch.voltage` ends as NaN at dead nodes, and has the others' solution."""
    voltage, residual, controls = batch.voltage, batch.residual, batch.controls
    passes.reset_voltages(base, voltage, residual)
    for lane in lanes:
        if lane.status == ITERATING:
            lane.status = UNSOLVED
            if _start_outage(base, island, limits, graph, lane):
                compensation.reset_slots(base, lane.slots, island.reference, island.has_slack)
                if lane.branch >= 0:
                    _remove_branch(base, lane)
                lane.status = ITERATING if _assign_regulators(base, island, limits, lane) else UNSOLVED
    while True:
        for index in range(LANE_COUNT):
            if lanes[index].status == ITERATING:
                _add_outage(base, island, batch, lanes[index], index)
        passes.measure_residuals(residual, controls[0])
        for index in range(LANE_COUNT):
            if lanes[index].status == ITERATING:
                lanes[index].status = _advance_lane(base, island, limits, batch, lanes[index], index)
            controls[1, index], controls[2, index] = 0.0, lanes[index].status == ITERATING
        if not controls[2].any():
            break
        passes.substitute_forward(base, residual)
        for index in range(LANE_COUNT):
            lane = lanes[index]
            if lane.status == ITERATING:
                controls[1, index] = compensation.compensate_step(base, lane.slots, voltage, residual, index)
                for unit in range(len(island.node)):
                    lane.p_mw[unit] += island.base_mva * controls[1, index] * lane.share[unit]
        passes.complete_step(base, residual, controls[1], controls[2], voltage)
        passes.compute_residuals(base, voltage, residual)
        passes.add_voltage_dependence(base, voltage, residual)
    for index in range(LANE_COUNT):
        for node in lanes[index].dead_nodes[: lanes[index].dead_count]:
            voltage[node, 0, index] = math.nan
