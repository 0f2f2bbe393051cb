"""The scheduled generation at each bus, and the tolerances with which injections are compared with it."""

import numpy as np

from gridtwin.arrays import FloatArray
from gridtwin.model.grid import Grid

OUTPUT_SIGMAS = 4.0
POWER_RESOLUTION_PU = 1e-5
"""The quantization of published powers."""
LOAD_ERROR_FRACTION = 0.2
"""How far the load at a generator's bus may be from its schedule, relative to its apparent power."""


def sum_scheduled_generation(grid: Grid) -> FloatArray:
    generators = grid.generators
    return np.bincount(generators.bus_index, generators.p_mw * generators.is_in_service, len(grid.buses)).astype(float)
