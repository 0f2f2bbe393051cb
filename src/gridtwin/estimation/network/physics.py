"""The AC measurement functions and their derivatives."""

import cmath
import math

import numpy as np

from gridtwin.arrays import FloatArray
from gridtwin.estimation.compilation import (
    compile_allocating,
    compile_entry,
    compile_helper,
    compile_inline,
)
from gridtwin.estimation.network.layout import MODE_FREE, MODE_SERIES, MODE_SHORT, MODE_SHUNT, Structure, Tables

MIN_MAGNITUDE_PU = 0.2
MAX_MAGNITUDE_PU = 2.5
MAX_MAGNITUDE_STEP_PU = 0.2
MAX_ANGLE_STEP_RAD = 0.6


@compile_inline
def wrap_angle(angle: float) -> float:
    return angle - 2 * math.pi * math.floor(angle / (2 * math.pi) + 0.5)


@compile_allocating
def evaluate_rows(tables: Tables, structure: Structure, is_linearizing: bool) -> None:
    """Set `values` and the Jacobian at `point` or, unless `is_linearizing`, `estimates` at `estimate_point`.

    The point's flows that are not variables are updated too, so that they can become variables.
    """
    point = tables.point if is_linearizing else tables.estimate_point
    values = tables.values if is_linearizing else tables.estimates
    buses, ends, branches, incident = tables.buses, tables.ends, tables.branches, tables.incident_ends
    start, jacobian = structure.entry_start, structure.jacobian
    bus_count = len(buses)
    phasors = np.empty(bus_count, np.complex128)
    for bus in range(bus_count):
        angle, magnitude = point[bus, 0], point[bus, 1]
        phasors[bus] = complex(magnitude * math.cos(angle), magnitude * math.sin(angle))
        values[2 * bus], values[2 * bus + 1] = angle, magnitude
        if is_linearizing:
            jacobian[bus, 0] = jacobian[bus, 3] = 1.0

    for index in range(len(ends)):
        end = ends[index]
        magnitude = point[end.bus, 1]
        # Derivatives of the complex flow by the own bus's angle and magnitude, and by the second variable's pair.
        flow = by_angle = by_magnitude = by_first = by_second = 0j
        if end.mode == MODE_SERIES:
            transfer = end.mutual_term * phasors[end.bus] * phasors[end.far_bus].conjugate()
            flow = end.self_term * (magnitude * magnitude) + transfer
            by_angle = complex(-transfer.imag, transfer.real)
            by_magnitude = end.self_term * (2 * magnitude) + transfer * (1 / magnitude)
            by_first, by_second = -by_angle, transfer * (1 / point[end.far_bus, 1])
        elif end.mode == MODE_SHUNT:
            flow, by_magnitude = end.open_term * (magnitude * magnitude), end.open_term * (2 * magnitude)
        elif end.mode == MODE_FREE or (end.mode == MODE_SHORT and index % 2 == 0):
            flow = complex(point[bus_count + index, 0], point[bus_count + index, 1])
            by_first, by_second = 1 + 0j, 1j
        elif end.mode == MODE_SHORT:
            # The shunts and the loss are evaluated at the to bus's voltage; the drop is below 0.2% at 10 per unit.
            branch = branches[index // 2]
            sent = complex(point[bus_count + index - 1, 0], point[bus_count + index - 1, 1])
            loss_factor = branch.impedance * (1 / (magnitude * magnitude))
            loss = loss_factor * (sent.real**2 + sent.imag**2)
            flow = branch.total_shunt * (magnitude * magnitude) + loss - sent
            by_magnitude = branch.total_shunt * (2 * magnitude) - loss * (2 / magnitude)
            by_first, by_second = loss_factor * (2 * sent.real) - 1, loss_factor * (2 * sent.imag) - 1j
        element = tables.flow_start + index
        values[2 * element] = point[bus_count + index, 0] = flow.real
        values[2 * element + 1] = point[bus_count + index, 1] = flow.imag
        entry = start[element]
        if is_linearizing:
            jacobian[entry, 0], jacobian[entry, 1] = by_angle.real, by_magnitude.real
            jacobian[entry, 2], jacobian[entry, 3] = by_angle.imag, by_magnitude.imag
            jacobian[entry + 1, 0], jacobian[entry + 1, 1] = by_first.real, by_second.real
            jacobian[entry + 1, 2], jacobian[entry + 1, 3] = by_first.imag, by_second.imag
        if end.current_element >= 0:
            apparent = math.sqrt(flow.real**2 + flow.imag**2)
            values[2 * end.current_element] = apparent / magnitude
            if is_linearizing:
                scale = 1 / (max(apparent, 1e-12) * magnitude)
                target = start[end.current_element]
                for offset in range(2):
                    for column in range(2):
                        by_p, by_q = jacobian[entry + offset, column], jacobian[entry + offset, 2 + column]
                        jacobian[target + offset, column] = scale * (flow.real * by_p + flow.imag * by_q)
                jacobian[target, 1] -= apparent / (magnitude * magnitude)

    for bus in range(tables.own_count):
        element = tables.injection_start + bus
        magnitude, shunt = point[bus, 1], buses[bus].shunt
        active, reactive = shunt.real * magnitude * magnitude, shunt.imag * magnitude * magnitude
        entry = target = start[element]
        if is_linearizing:
            jacobian[entry, 0] = jacobian[entry, 2] = 0.0
            jacobian[entry, 1], jacobian[entry, 3] = 2 * magnitude * shunt.real, 2 * magnitude * shunt.imag
        for position in range(buses[bus].incident_start, buses[bus].incident_stop):
            flow_element = tables.flow_start + incident[position]
            active += values[2 * flow_element]
            reactive += values[2 * flow_element + 1]
            if is_linearizing:
                target += 1
                for item in range(4):
                    jacobian[entry, item] += jacobian[start[flow_element], item]
                    jacobian[target, item] = jacobian[start[flow_element] + 1, item]
        values[2 * element], values[2 * element + 1] = active, reactive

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
    return offset + drop if abs(drop) < 1.2 * abs(offset) else offset


@compile_entry
def copy_point(source: FloatArray, target: FloatArray) -> None:
    for slot in range(len(source)):
        target[slot, 0], target[slot, 1] = source[slot, 0], source[slot, 1]
