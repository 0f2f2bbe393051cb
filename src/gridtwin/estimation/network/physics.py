"""The AC measurement functions and their derivatives."""

import cmath
import math

import numpy as np

from gridtwin.arrays import FloatArray
from gridtwin.estimation.compilation import (
    compile_entry,
    compile_helper,
    compile_inline,
    make_unsigned,
    widen_integer,
)
from gridtwin.estimation.network.layout import MODE_FREE, MODE_SERIES, MODE_SHORT, MODE_SHUNT, Structure, Tables
from gridtwin.estimation.solver.lanes import Lanes, load_lanes, pack_lanes, store_lanes, unpack_lanes

MIN_MAGNITUDE_PU = 0.2
MAX_MAGNITUDE_PU = 2.5
MAX_MAGNITUDE_STEP_PU = 0.2
MAX_ANGLE_STEP_RAD = 0.6


@compile_inline
def wrap_angle(angle: float) -> float:
    return angle - 2 * math.pi * float(np.floor(angle * (0.5 / math.pi) + 0.5))


@compile_inline
def _scale(value: complex, factor: float) -> complex:
    """Numba would multiply by a complex `factor`."""
    return complex(value.real * factor, value.imag * factor)


@compile_inline
def compute_square(value: complex) -> float:
    """`abs` would call `hypot`, which is slow."""
    return value.real**2 + value.imag**2


@compile_inline
def _pack_block(by_first: complex, by_second: complex) -> Lanes:
    return pack_lanes(by_first.real, by_second.real, by_first.imag, by_second.imag)


@compile_inline
def _evaluate_flows(
    tables: Tables, structure: Structure, point: FloatArray, values: FloatArray, is_linearizing: bool
) -> None:
    ends, start, jacobian, bus_count = tables.ends, structure.entry_start, structure.jacobian, len(tables.buses)
    voltages = structure.unit  # The real and imaginary part, the magnitude and its inverse.
    for bus in range(bus_count):
        angle, magnitude = point[bus, 0], point[bus, 1]
        store_lanes(
            voltages,
            bus,
            pack_lanes(magnitude * math.cos(angle), magnitude * math.sin(angle), magnitude, 1 / magnitude),
        )
        values[2 * bus], values[2 * bus + 1] = angle, magnitude
        if is_linearizing:
            store_lanes(jacobian, bus, pack_lanes(1.0, 0.0, 0.0, 1.0))

    for index in range(len(ends)):
        end, slot = ends[index], np.uint64(bus_count + index)
        near, far = voltages[make_unsigned(end.bus)], voltages[make_unsigned(end.far_bus)]
        magnitude = near[2]
        # Derivatives of the complex flow by the own bus's angle and magnitude, and by the second variable's pair.
        flow = by_angle = by_magnitude = by_first = by_second = 0j
        if end.mode == MODE_SERIES:
            transfer = end.mutual_term * complex(near[0], near[1]) * complex(far[0], -far[1])
            flow = _scale(end.self_term, magnitude * magnitude) + transfer
            by_angle = complex(-transfer.imag, transfer.real)
            by_magnitude = _scale(end.self_term, 2 * magnitude) + _scale(transfer, near[3])
            by_first, by_second = -by_angle, _scale(transfer, far[3])
        elif end.mode == MODE_SHUNT:
            flow, by_magnitude = end.open_term * (magnitude * magnitude), end.open_term * (2 * magnitude)
        elif end.mode == MODE_FREE or (end.mode == MODE_SHORT and index % 2 == 0):
            flow = complex(point[slot, 0], point[slot, 1])
            by_first, by_second = 1 + 0j, 1j
        elif end.mode == MODE_SHORT:
            # The shunts and the loss are evaluated at the to bus's voltage; the drop is below 0.2% at 10 per unit.
            branch = tables.branches[index // 2]
            sent = complex(point[bus_count + index - 1, 0], point[bus_count + index - 1, 1])
            loss_factor = branch.impedance * (1 / (magnitude * magnitude))
            loss = loss_factor * (sent.real**2 + sent.imag**2)
            flow = branch.total_shunt * (magnitude * magnitude) + loss - sent
            by_magnitude = branch.total_shunt * (2 * magnitude) - loss * (2 / magnitude)
            by_first, by_second = loss_factor * (2 * sent.real) - 1, loss_factor * (2 * sent.imag) - 1j
        element = tables.flow_start + index
        values[np.uint64(2 * element)] = point[slot, 0] = flow.real
        values[np.uint64(2 * element + 1)] = point[slot, 1] = flow.imag
        blocks = _pack_block(by_angle, by_magnitude), _pack_block(by_first, by_second)
        if is_linearizing:
            store_lanes(jacobian, start[np.uint64(element)], blocks[0])
            store_lanes(jacobian, start[np.uint64(element)] + 1, blocks[1])
        if end.current_element >= 0:
            apparent = math.sqrt(flow.real**2 + flow.imag**2)
            values[2 * end.current_element] = apparent / magnitude
            if is_linearizing:
                scale, target = 1 / (max(apparent, 1e-12) * magnitude), start[make_unsigned(end.current_element)]
                for offset in range(2):
                    p0, p1, q0, q1 = unpack_lanes(blocks[offset])
                    by_pair = scale * (flow.real * p0 + flow.imag * q0), scale * (flow.real * p1 + flow.imag * q1)
                    store_lanes(jacobian, target + offset, pack_lanes(by_pair[0], by_pair[1], 0.0, 0.0))
                jacobian[make_unsigned(target), 1] -= apparent / (magnitude * magnitude)

    for bus in range(tables.own_count):
        element, magnitude, shunt = tables.injection_start + bus, point[bus, 1], tables.buses[bus].shunt
        active, reactive = shunt.real * magnitude * magnitude, shunt.imag * magnitude * magnitude
        entry = target = widen_integer(start[np.uint64(element)])
        own = pack_lanes(0.0, 2 * magnitude * shunt.real, 0.0, 2 * magnitude * shunt.imag)
        for position in range(tables.buses[bus].incident_start, tables.buses[bus].incident_stop):
            flow_element = tables.flow_start + tables.incident_ends[make_unsigned(position)]
            active += values[np.uint64(2 * flow_element)]
            reactive += values[np.uint64(2 * flow_element + 1)]
            if is_linearizing:
                flow_entry, target = start[np.uint64(flow_element)], target + 1
                own += load_lanes(jacobian, flow_entry)
                store_lanes(jacobian, target, load_lanes(jacobian, flow_entry + 1))
        if is_linearizing:
            store_lanes(jacobian, entry, own)
        values[np.uint64(2 * element)], values[np.uint64(2 * element + 1)] = active, reactive


@compile_entry
def evaluate_rows(tables: Tables, structure: Structure, is_linearizing: bool) -> None:
    """Set `values` and the Jacobian at `point` or, unless `is_linearizing`, `estimates` at `estimate_point`.

    The point's flows that are not variables are updated too, so that they can become variables.
    """
    ends, start, jacobian, bus_count = tables.ends, structure.entry_start, structure.jacobian, len(tables.buses)
    if is_linearizing:  # Each call is compiled for its constant.
        point, values = tables.point, tables.values
        _evaluate_flows(tables, structure, point, values, True)
    else:
        point, values = tables.estimate_point, tables.estimates
        _evaluate_flows(tables, structure, point, values, False)
    for element in range(tables.link_start, structure.element_count):
        slot = structure.variable_slot[element - tables.link_start]
        end = ends[slot - bus_count]
        magnitude = point[end.bus, 1]
        slope = end.drop_slope * (1 / (magnitude * magnitude))
        drop = slope * complex(point[slot, 0], -point[slot, 1])
        ratio = drop + end.drop_offset
        gain = max(abs(ratio), 1e-6)
        values[2 * element] = wrap_angle(point[end.far_bus, 0] - point[end.bus, 0] - cmath.phase(ratio))
        values[2 * element + 1] = point[end.far_bus, 1] - magnitude * gain
        if is_linearizing:
            # d(ratio) / ratio = d(gain) / gain + j d(phase).
            inverse = ratio.conjugate() * (1 / (gain * gain))
            by_magnitude, by_first = drop * inverse * (-2 / magnitude), slope * inverse
            entry, far = start[element], magnitude * gain
            jacobian[entry, 0], jacobian[entry, 1] = -1.0, -by_magnitude.imag
            jacobian[entry, 3] = -gain - far * by_magnitude.real
            jacobian[entry + 1, 0], jacobian[entry + 1, 1] = -by_first.imag, by_first.real
            jacobian[entry + 1, 2], jacobian[entry + 1, 3] = -far * by_first.real, -far * by_first.imag
            jacobian[entry + 2, 0] = jacobian[entry + 2, 3] = 1.0


@compile_entry
def take_step(tables: Tables, structure: Structure, is_limited: bool) -> float:
    """Move `estimate_point` by the solved step, shortened if too long and `is_limited`; return the fraction taken."""
    point, estimate, ends = tables.point, tables.estimate_point, tables.ends
    slots, solution = structure.variable_slot, structure.solution
    for variable in range(len(slots)):
        estimate[slots[variable], 0], estimate[slots[variable], 1] = solution[variable, 0, 0], solution[variable, 1, 0]
    excess = 1.0
    for index in range(0, len(ends), 2):
        end = ends[index]
        if end.mode == MODE_SERIES:
            excess = max(excess, abs(estimate[end.bus, 0] - estimate[end.far_bus, 0]) / MAX_ANGLE_STEP_RAD)
            excess = max(excess, abs(estimate[end.far_bus, 1]) / MAX_MAGNITUDE_STEP_PU)
    for bus in range(tables.own_count):
        excess = max(excess, abs(estimate[bus, 1]) / MAX_MAGNITUDE_STEP_PU)
    fraction = 1 / excess if is_limited else 1.0
    for slot in slots:
        estimate[slot, 0] = point[slot, 0] + fraction * estimate[slot, 0]
        estimate[slot, 1] = point[slot, 1] + fraction * estimate[slot, 1]
    for bus in range(len(tables.buses)):
        estimate[bus, 1] = min(max(estimate[bus, 1], MIN_MAGNITUDE_PU), MAX_MAGNITUDE_PU)
    return fraction


@compile_helper
def compute_voltage_ratio(slope: complex, offset: complex, magnitude: float, flow: FloatArray) -> complex:
    """Return V_far / V across a closed branch, or the no-load ratio where `flow` (P, Q) gives an implausible one."""
    drop = slope * complex(flow[0], -flow[1]) * (1 / (magnitude * magnitude))
    return offset + drop if compute_square(drop) < 1.2**2 * compute_square(offset) else offset


@compile_entry
def copy_point(source: FloatArray, target: FloatArray) -> None:
    for slot in range(len(source)):
        target[slot, 0], target[slot, 1] = source[slot, 0], source[slot, 1]
