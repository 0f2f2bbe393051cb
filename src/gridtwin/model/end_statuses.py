"""The position of every branch end in a state, including the ends that have no breaker sensor."""

import numpy as np

from gridtwin.arrays import BoolArray, FloatArray, RecordArray
from gridtwin.model.generation import POWER_RESOLUTION_PU
from gridtwin.model.sensors import Position
from gridtwin.model.state import Label, Reason, take_records
from gridtwin.model.system import System

FLOW_SIGMAS = 6.0
"""A larger flow shows that its end is closed."""


def get_model_end_statuses(system: System) -> FloatArray:
    branches = system.grid.branches
    return np.column_stack([branches.is_from_closed, branches.is_to_closed]).astype(np.float64)


def derive_end_statuses(system: System, branch_cells: RecordArray, positions: RecordArray) -> FloatArray:
    """Return 1 (closed), 0 (open) or NaN (unknown), shape (branch_count, 2).

    `branch_cells` and `positions` are `State.branches` and `State.breakers` for all areas in order.
    An end without a sensor has the model's status, unless the published flows and their reasons differ from it.
    """
    breakers, model = system.breakers, get_model_end_statuses(system)
    status = model.copy()
    ends, has_sensor = (breakers.branch_index, breakers.side), np.zeros(status.shape, np.bool_)
    has_sensor[ends] = True
    is_unknown = positions["label"] == Label.UNKNOWN
    status[ends] = np.where(is_unknown, np.nan, positions["position"] == Position.CLOSED)

    # Most ends of a large grid have a sensor, or are closed in the model and have none of these reasons.
    reason = branch_cells["reason"][:, 0:4:2]
    is_special = (reason == Reason.TOPOLOGY_UNKNOWN.value) | (reason == Reason.BREAKER_OPEN.value) | (model == 0)
    is_special &= ~has_sensor
    rows = np.flatnonzero(is_special[:, 0] | is_special[:, 1])
    cells = take_records(branch_cells, rows)[:, :4].reshape(-1, 2, 2)
    status[rows] = _apply_flows(system, cells, status[rows], has_sensor[rows], model[rows])
    return status


def _apply_flows(
    system: System, cells: RecordArray, status: FloatArray, has_sensor: BoolArray, model: FloatArray
) -> FloatArray:
    """The axes of `cells` are the branch, the end, and P or Q."""
    tolerance = FLOW_SIGMAS * cells["sigma"] + POWER_RESOLUTION_PU * system.grid.base_mva
    has_flow, reason = (np.abs(cells["value"]) > tolerance).any(axis=2), cells["reason"][:, :, 0]
    status[~has_sensor & has_flow] = 1
    is_free = ~has_sensor & ~has_flow
    # Both ends of a branch without charging have the reason BREAKER_OPEN if either is open. An end that is open by
    # its sensor or in the model explains that, and an unknown breaker explains unknown flows.
    is_closed = (status == 1).all(axis=1, keepdims=True)
    is_doubted = is_free & is_closed & (reason == Reason.TOPOLOGY_UNKNOWN)
    status[is_free & is_closed & (reason == Reason.BREAKER_OPEN)] = 0
    is_solved = np.isin(reason, (Reason.MEASURED, Reason.DETERMINED, Reason.SENSOR_REJECTED, Reason.TOPOLOGY_UNKNOWN))
    is_doubted |= is_free & (model == 0) & is_solved
    status[is_doubted] = np.nan
    return status
