"""The first linearization point of an area without an estimate."""

import math

import numpy as np

from gridtwin.estimation.compilation import compile_entry
from gridtwin.estimation.network.layout import MODE_SERIES, MODE_SHORT, Tables
from gridtwin.estimation.network.physics import wrap_angle
from gridtwin.estimation.parameters import MAX_START_FLOW_PU, MAX_SUSCEPTANCE_PU, MIN_MEASURED_SHARE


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


@compile_entry
def can_solve_alone(tables: Tables) -> bool:
    measured_count = 0
    for row_index in range(2 * tables.flow_start, 2 * tables.current_start, 4):
        measured_count += tables.rows[row_index].reading_weight > 0 or tables.rows[row_index + 2].reading_weight > 0
    return len(tables.tie_ends) == 0 or measured_count >= MIN_MEASURED_SHARE * len(tables.branches)
