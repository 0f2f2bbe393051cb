"""The loadings that are checked against the limit: the published ones, or a lower bound where those are unknown."""

from collections.abc import Sequence

import numpy as np

from gridtwin.arrays import BoolArray, RecordArray
from gridtwin.model.grid import compute_rated_flows
from gridtwin.model.state import BRANCH_COLUMNS, BUS_COLUMNS, Label, State
from gridtwin.model.system import System, list_area_rows
from gridtwin.model.tables import select_rows

MAX_OPERATING_VOLTAGE_PU = 1.2
"""Bounds an unknown voltage from above, and so the current of a known power from below."""
_LOADING = BRANCH_COLUMNS.index("loading_percent")


def compute_loading_bounds(system: System, state: State, areas: Sequence[int]) -> tuple[RecordArray, BoolArray]:
    """Return the loadings of `state`, which holds `areas`, and which of them are only lower bounds.

    A bound takes each unknown flow as 0. It can show an overload, but never a normal loading.
    """
    loadings, partition = state.branches[:, _LOADING].copy(), system.partition
    branch_rows = list_area_rows(partition.branch_start, areas)
    is_bound = (loadings["label"] == Label.UNKNOWN) & np.isfinite(system.grid.branches.rating_mva[branch_rows])
    is_bound[is_bound] = (state.branches["label"][is_bound, :_LOADING] != Label.UNKNOWN).any(axis=1)
    if not is_bound.any():
        return loadings, is_bound
    branches = select_rows(system.grid.branches, branch_rows[is_bound])
    voltages = np.full((2, len(system.grid.buses)), np.nan)
    known = state.buses[:, BUS_COLUMNS.index("voltage_pu")]
    voltages[:, list_area_rows(partition.bus_start, areas)] = known["value"], known["sigma"]
    voltage_pu, voltage_sigma = voltages[:, np.stack([branches.from_bus_index, branches.to_bus_index])]
    voltage_pu = np.where(voltage_pu > 0, voltage_pu, MAX_OPERATING_VOLTAGE_PU)
    # The axes are the end, P or Q, and the branch.
    flows = state.branches[is_bound, :_LOADING].T.reshape(2, 2, -1)
    power, power_sigma = np.nan_to_num(flows["value"]), np.nan_to_num(flows["sigma"])
    apparent_mva = np.hypot(power[:, 0], power[:, 1])
    divisor = np.where(apparent_mva > 0, apparent_mva, np.inf)
    voltage_error = np.where(branches.rating_voltage_pu >= 0, np.nan_to_num(voltage_sigma) / voltage_pu, 0)
    sigma_mva = np.hypot(np.linalg.norm(power * power_sigma, axis=1) / divisor, apparent_mva * voltage_error)
    for name, mva in (("value", apparent_mva), ("sigma", sigma_mva)):
        loadings[name][is_bound] = 100 * compute_rated_flows(branches, mva, voltage_pu) / branches.rating_mva
    loadings["label"][is_bound] = Label.INFERRED
    return loadings, is_bound
