"""Finds the taps that no reading checks: an error of the ratio or shift moves the estimate, and leaves no residual."""

import numpy as np

from gridtwin.arrays import BoolArray, FloatArray
from gridtwin.estimation.network.layout import MODE_SERIES, MODE_SHORT, Structure, Tables
from gridtwin.estimation.parameters import SEARCH_SIGMAS, SHIFT_SIGMA_RAD, TAP_SIGMA
from gridtwin.estimation.solver.products import compute_covariance_product


def is_tap_critical(tables: Tables, structure: Structure, branch: int, is_adjustable: BoolArray) -> bool:
    """Return whether a typical error in the tap of the area's `branch` would start no search.

    `is_adjustable` says whether its position changes the shift, and whether it changes the ratio.
    A tie's far end has readings in another area, so the result is False for it.
    """
    if tables.branches["is_tie"][branch]:
        return False
    if tables.ends["mode"][2 * branch] not in (MODE_SERIES, MODE_SHORT):
        return True
    for part in np.flatnonzero(is_adjustable).tolist():
        changes = _differentiate_rows(tables, structure, branch, part) * (SHIFT_SIGMA_RAD, TAP_SIGMA)[part]
        weighted = tables.rows["weight"] * changes
        if weighted @ (changes - compute_covariance_product(structure, weighted)) >= SEARCH_SIGMAS**2:
            return False
    return True


def _differentiate_rows(tables: Tables, structure: Structure, branch: int, part: int) -> FloatArray:
    """Return each row's change if only `branch` sees its from bus's angle (`part` 0) or magnitude (1) rise by 1."""
    changes, start, jacobian = np.zeros((len(tables.rows) // 2, 2)), structure.entry_start, structure.jacobian
    if tables.ends["mode"][2 * branch] == MODE_SHORT:
        link = np.flatnonzero(structure.variable_slot == len(tables.buses) + 2 * branch)
        changes[tables.link_start + link, part] = 1.0
        return changes.ravel()
    for side, end in enumerate(tables.ends[2 * branch : 2 * branch + 2]):
        element = tables.flow_start + 2 * branch + side
        # A flow's first entry is for its own bus, and its second for the far one.
        changes[element] = changes[tables.injection_start + end["bus"]] = jacobian[start[element] + side, part::2]
        if end["current_element"] >= 0:
            flow = tables.values[2 * element : 2 * element + 2]
            scale = max(float(np.hypot(*flow)), 1e-12) * tables.point[end["bus"], 1]
            changes[end["current_element"], 0] = flow @ changes[element] / scale
    return changes.ravel()
