"""Finds where a base case does not reproduce its version, so that nothing simulated there counts as checked."""

import numpy as np

from gridtwin.arrays import BoolArray
from gridtwin.contingency.cascade import BaseCase
from gridtwin.model.generation import OUTPUT_SIGMAS
from gridtwin.model.grid import BranchKind
from gridtwin.model.state import State

MIN_VOLTAGE_DIFFERENCE_PU = 0.002
MIN_FLOW_DIFFERENCE_FRACTION = 0.05
"""Of the rating. A smaller difference stays in the branch's offset."""


def find_departing_buses(base: BaseCase, state: State) -> BoolArray:
    """Return the buses whose voltage, or a flow at which, differs from the published one beyond its sigmas."""
    case, voltages, branches = base.case, state.buses[:, 0], base.case.grid.branches
    tolerance_mva = OUTPUT_SIGMAS * case.flow_sigma_mva + MIN_FLOW_DIFFERENCE_FRACTION * branches.rating_mva
    difference_mva = base.offset_mva if case.network.mode == "ac" else np.zeros(case.is_closed.shape)
    is_different = (np.abs(difference_mva).max(axis=0) > tolerance_mva) & (branches.kind != BranchKind.COUPLER)
    is_departing = np.zeros(len(voltages), np.bool_)
    is_departing[case.network.ends[:, is_different]] = True
    if case.network.mode == "ac":
        tolerance_pu = OUTPUT_SIGMAS * voltages["sigma"] + MIN_VOLTAGE_DIFFERENCE_PU
        is_departing |= np.abs(base.solution.magnitude_pu - voltages["value"]) > tolerance_pu
    return np.asarray(is_departing & base.solution.is_energized)
