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
from gridtwin.model.system import System
from gridtwin.model.tables import select_rows
from gridtwin.model.validation import compute_unit_scales

_ON_CHANGE = int(QuantityFlag.ON_CHANGE)


def compute_deadbands(
    system: System, sensors: IndexArray, sensor_quantity: IndexArray, quantity_map: RecordArray
) -> FloatArray:
    """Return the deadband of each quantity's fused reading, in per unit. `sensors` are the area's analog ones."""
    deadbands, count = np.nan_to_num(system.sensors.deadband[sensors]), len(quantity_map)
    if not deadbands.any():
        return np.zeros(count)
    scales = compute_unit_scales(system.grid, select_rows(system.sensors, sensors))
    weights = 1 / (scales**2 * (system.sensors.sigma[sensors] ** 2 + deadbands**2 / 3))
    sums, totals = (np.bincount(sensor_quantity, column, count) for column in (weights * deadbands * scales, weights))
    return np.asarray(sums / totals * quantity_map["scale"])


@compile_allocating
def cover_shared_lag(tables: Tables, structure: Structure, quantity_map: RecordArray, deadbands: FloatArray) -> None:
    """Raise the lag variances until they cover the growth of all the area's on-change readings by their deadbands."""
    errors, effects = np.zeros(len(tables.rows)), np.zeros(len(tables.rows))
    for index in range(len(quantity_map)):
        row_index = quantity_map[index].row
        row = tables.rows[row_index]
        if row.reading_weight > 0 and tables.facts[row_index].flags & _ON_CHANGE:
            errors[row_index] = row.weight * math.copysign(deadbands[index], row.measured)
    multiply_covariance(structure, errors, effects)
    for index in range(2 * tables.current_start):
        trend, variance = tables.trends[index], (effects[index] / PROTECTION_SIGMAS) ** 2
        trend.lag_variance = max(trend.lag_variance, variance - tables.rows[index].variance)
