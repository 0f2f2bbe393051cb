"""Makes sigmas cover an unreported change that is within the deadbands of all its sensors.

They all lag by the same change, so their number does not reduce that error as it reduces their noise.
"""

import math

import numpy as np

from gridtwin.arrays import FloatArray, IndexArray, RecordArray
from gridtwin.estimation.compilation import compile_allocating
from gridtwin.estimation.network.layout import Structure, Tables
from gridtwin.estimation.parameters import PROTECTION_SIGMAS
from gridtwin.estimation.solver.sparse import multiply_covariance
from gridtwin.model.frame import QuantityFlag
from gridtwin.model.sensors import SensorKind
from gridtwin.model.system import System
from gridtwin.model.tables import select_rows
from gridtwin.model.validation import compute_unit_scales

_ON_CHANGE = int(QuantityFlag.ON_CHANGE)


def _fuse_deadbands(system: System, sensors: IndexArray, groups: IndexArray, group_count: int) -> FloatArray:
    """Return the weighted mean deadband of each group of `sensors`, in its quantity's unit; NaN for an empty one."""
    deadbands = np.nan_to_num(system.sensors.deadband[sensors])
    scales = compute_unit_scales(system.grid, select_rows(system.sensors, sensors))
    weights = 1 / (scales**2 * (system.sensors.sigma[sensors] ** 2 + deadbands**2 / 3))
    sums, totals = (np.bincount(groups, column, group_count) for column in (weights * deadbands * scales, weights))
    return np.asarray(sums / np.where(totals > 0, totals, np.nan))


def compute_deadbands(
    system: System, sensors: IndexArray, sensor_quantity: IndexArray, quantity_map: RecordArray
) -> FloatArray:
    """Return the deadband of each quantity's fused reading, in per unit. `sensors` are the area's analog ones."""
    if not np.nan_to_num(system.sensors.deadband[sensors]).any():
        return np.zeros(len(quantity_map))
    return np.asarray(_fuse_deadbands(system, sensors, sensor_quantity, len(quantity_map)) * quantity_map["scale"])


def compute_external_deadband(system: System, neighbours: list[int]) -> float:
    """Return the typical deadband of the flow sensors through which `neighbours` inform an area, in per unit."""
    starts, table = system.gateway_sensor_start[system.partition.gateway_start], system.sensors
    sensors = np.concatenate([np.zeros(0, np.int32), *(np.arange(*starts[area : area + 2]) for area in neighbours)])
    sensors = sensors[table.kind[sensors] == SensorKind.P_FLOW_MW]
    if not np.nan_to_num(table.deadband[sensors]).any():
        return 0.0
    branches, groups = np.unique(table.element_index[sensors], return_inverse=True)
    deadbands = _fuse_deadbands(system, sensors, groups.astype(np.int32), len(branches))
    return float(deadbands.mean() / system.grid.base_mva)


@compile_allocating
def cover_shared_lag(
    tables: Tables, structure: Structure, quantity_map: RecordArray, deadbands: FloatArray, external_deadband: float
) -> None:
    """Raise the lag variances until they cover the growth of all on-change readings by their deadbands.

    The part of a power that the area's own rows do not reproduce rests on other areas' readings. That share of it lags
    by `external_deadband`.
    """
    rows, errors, effects = tables.rows, np.zeros(len(tables.rows)), np.zeros(len(tables.rows))
    for index in range(len(quantity_map)):
        row_index = quantity_map[index].row
        row = rows[row_index]
        if row.reading_weight > 0 and tables.facts[row_index].flags & _ON_CHANGE:
            errors[row_index] = row.weight * math.copysign(deadbands[index], row.measured)
    multiply_covariance(structure, errors, effects)
    if external_deadband > 0:
        own_parts = np.zeros(len(rows))
        errors[:] = 0.0
        for index in range(2 * tables.injection_start, 2 * tables.link_start):
            errors[index] = rows[index].weight * tables.estimates[index] if rows[index].reading_weight > 0 else 0.0
        multiply_covariance(structure, errors, own_parts)
        for index in range(2 * tables.injection_start, 2 * tables.current_start):
            estimate = tables.estimates[index]
            share = min(abs(estimate - own_parts[index]) / max(abs(estimate), external_deadband), 1.0)
            effects[index] = abs(effects[index]) + share * external_deadband
    for index in range(2 * tables.current_start):
        trend, variance = tables.trends[index], (effects[index] / PROTECTION_SIGMAS) ** 2
        trend.lag_variance = max(trend.lag_variance, variance - rows[index].variance)
