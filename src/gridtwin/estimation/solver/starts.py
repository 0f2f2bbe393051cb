"""The first linearization point of an area without an estimate."""

import cmath
import math

import numpy as np

from gridtwin.estimation.compilation import compile_allocating, compile_entry, compile_helper, widen_integer
from gridtwin.estimation.measurements.readings import is_usable
from gridtwin.estimation.network.layout import MODE_SERIES, MODE_SHORT, Tables
from gridtwin.estimation.network.physics import compute_square, wrap_angle
from gridtwin.estimation.parameters import MAX_START_FLOW_PU, MAX_SUSCEPTANCE_PU, MIN_MEASURED_SHARE

MAX_START_DEVIATION_PU = 0.2
"""Fitted: from 1 per unit. Within it, a start is far from any low-voltage solution."""


@compile_entry
def _has_large_start_flow(tables: Tables) -> bool:
    for index in range(len(tables.branches)):
        end, branch = tables.ends[2 * index], tables.branches[index]
        if end.mode in (MODE_SERIES, MODE_SHORT) and not branch.is_tie:
            shift = math.atan2(end.drop_offset.imag, end.drop_offset.real)
            mismatch = wrap_angle(shift + tables.point[end.bus, 0] - tables.point[end.far_bus, 0])
            if not abs(mismatch) < MAX_START_FLOW_PU * max(abs(branch.impedance), 1 / MAX_SUSCEPTANCE_PU):
                return True
    return False


def spread_phase_shifts(tables: Tables) -> None:
    """Call this after a flat start. Distribute each loop's phase shift over its branches, as a DC power flow does."""
    if not _has_large_start_flow(tables):
        return
    from scipy import sparse  # Few grids get here, and the import takes longer than their estimate.

    ends, angle = tables.ends[::2], tables.point[: tables.own_count, 0]
    is_closed = ((ends["mode"] == MODE_SERIES) | (ends["mode"] == MODE_SHORT)) & ~tables.branches["is_tie"]
    near, far = ends["bus"][is_closed], ends["far_bus"][is_closed]
    susceptance = 1 / np.maximum(np.abs(tables.branches["impedance"][is_closed]), 1 / MAX_SUSCEPTANCE_PU)
    mismatch = np.angle(ends["drop_offset"][is_closed] * np.exp(1j * (angle[near] - angle[far])))
    rows = np.tile(np.arange(len(near)), 2)
    incidence = sparse.csr_array((np.repeat([-1.0, 1.0], len(near)), (rows, np.r_[near, far])), (len(near), len(angle)))
    laplacian = incidence.T @ sparse.diags_array(susceptance) @ incidence + 1e-6 * sparse.eye_array(len(angle))
    angle += sparse.linalg.spsolve(laplacian.tocsc(), incidence.T @ (susceptance * mismatch))


@compile_helper
def _predict_voltage_ratio(tables: Tables, index: int) -> complex:
    """Return V_far / V of end `index` from the readings at that end, or else at the other. NaN without either pair."""
    end, magnitude = tables.ends[index], tables.point[tables.ends[index].bus, 1]
    for read_index in (index, index ^ 1):
        p, q = tables.rows[2 * (tables.flow_start + read_index)], tables.rows[2 * (tables.flow_start + read_index) + 1]
        if is_usable(p) and is_usable(q):
            flow = complex(p.measured, q.measured)
            if read_index != index:
                branch = tables.branches[index // 2]
                flow = branch.total_shunt * magnitude**2 + branch.impedance * compute_square(flow) / magnitude**2 - flow
            return complex(end.drop_offset + end.drop_slope * flow.conjugate() / magnitude**2)
    return complex(math.nan)


@compile_allocating
def follow_measured_flows(tables: Tables) -> bool:
    """Derive the voltages from one reading in each component, along the closed branches whose P and Q are read.

    Return whether that gives every own bus a plausible voltage. Otherwise the point is arbitrary.
    """
    buses, ends, point, own_count = tables.buses, tables.ends, tables.point, tables.own_count
    queue, is_reached, head, tail = np.empty(own_count, np.int32), np.zeros(own_count, np.bool_), 0, 0
    has_root = np.zeros(own_count, np.bool_)
    point.fill(0.0)
    point[: len(buses), 1] = 1.0
    for root in range(own_count):
        if not has_root[buses[root].component] and is_usable(tables.rows[2 * root + 1]):
            has_root[buses[root].component] = is_reached[root] = True
            queue[tail], tail, point[root, 1] = root, tail + 1, tables.rows[2 * root + 1].measured
    while head < tail:
        bus, head = queue[head], head + 1
        if not abs(point[bus, 1] - 1) < MAX_START_DEVIATION_PU:
            return False
        for position in range(buses[bus].incident_start, buses[bus].incident_stop):
            index = widen_integer(tables.incident_ends[position])
            far = ends[index].far_bus
            if ends[index].mode in (MODE_SERIES, MODE_SHORT) and far < own_count and not is_reached[far]:
                ratio = _predict_voltage_ratio(tables, index)
                if not math.isnan(ratio.real):
                    point[far, 0], point[far, 1] = point[bus, 0] + cmath.phase(ratio), point[bus, 1] * abs(ratio)
                    queue[tail], tail, is_reached[far] = far, tail + 1, True
    for index in range(len(ends)):
        for part in range(2):
            row = tables.rows[2 * (tables.flow_start + index) + part]
            point[len(buses) + index, part] = row.measured if is_usable(row) else 0.0
    return bool(tail == own_count)


@compile_entry
def can_solve_alone(tables: Tables) -> bool:
    measured_count = 0
    for row_index in range(2 * tables.flow_start, 2 * tables.current_start, 4):
        measured_count += tables.rows[row_index].reading_weight > 0 or tables.rows[row_index + 2].reading_weight > 0
    return len(tables.tie_ends) == 0 or measured_count >= MIN_MEASURED_SHARE * len(tables.branches)
