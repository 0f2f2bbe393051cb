"""What the published injections say about the generators at a bus."""

from typing import NamedTuple

import numpy as np

from gridtwin.arrays import BoolArray, FloatArray, IndexArray, RecordArray
from gridtwin.model.grid import Grid

OUTPUT_SIGMAS = 4.0
POWER_RESOLUTION_PU = 1e-5
"""The quantization of published powers."""
LOAD_ERROR_FRACTION = 0.2
"""How far the load at a generator's bus may be from its schedule, relative to its apparent power."""


class Generation(NamedTuple):
    """For each of some buses. Every comparison is false where the injection is unknown."""

    p_mw: FloatArray
    """The injection plus the scheduled load."""
    tolerance_mw: FloatArray
    is_idle: BoolArray
    """Whether active and reactive generation are both zero, and the load could not hide the scheduled output."""


def estimate_generation(grid: Grid, bus_index: IndexArray, cells: RecordArray, scheduled_mw: FloatArray) -> Generation:
    """`cells` are the rows of `State.buses` for `bus_index`, and `scheduled_mw` is their generation in the model."""
    load = np.column_stack([grid.buses.load_p_mw[bus_index], grid.buses.load_q_mvar[bus_index]])
    power, load_error = cells["value"][:, 2:4] + load, LOAD_ERROR_FRACTION * np.hypot(load[:, 0], load[:, 1])
    tolerance = OUTPUT_SIGMAS * cells["sigma"][:, 2:4] + (load_error + POWER_RESOLUTION_PU * grid.base_mva)[:, None]
    is_idle = (np.abs(power) <= tolerance).all(axis=1) & ((load_error == 0) | (scheduled_mw > 2 * tolerance[:, 0]))
    return Generation(power[:, 0], tolerance[:, 0], is_idle)


def sum_scheduled_generation(grid: Grid) -> FloatArray:
    generators = grid.generators
    return np.bincount(generators.bus_index, generators.p_mw * generators.is_in_service, len(grid.buses)).astype(float)
