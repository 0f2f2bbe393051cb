"""Leaves the low-voltage solution of the power flow equations.

A load without a voltage reading fits at two voltages, and Gauss-Newton can converge to either. The lower one is
unstable, so no grid operates there. Its higher losses falsify flows and voltages far beyond the bus.
"""

import numpy as np

from gridtwin.arrays import BoolArray
from gridtwin.estimation.network.layout import MODE_SERIES, MODE_SHORT, Structure, Tables
from gridtwin.estimation.solver.products import compute_covariance_product

MAX_UNSTABLE_VOLTAGE_PU = 0.9
"""Selects the buses that are tested: those below the operating band."""
MIN_UNSTABLE_CORRELATION = 0.05
"""Fitted: a voltage that correlates less with its bus's injection is determined by other readings."""


def _find_low_buses(tables: Tables) -> BoolArray:
    """Return the area's buses whose voltage is determined without a reading, and below MAX_UNSTABLE_VOLTAGE_PU."""
    count = tables.own_count
    is_low: BoolArray = tables.estimate_point[:count, 1] < MAX_UNSTABLE_VOLTAGE_PU
    if is_low.any():
        rows = tables.rows[1 : 2 * count : 2]
        is_low &= tables.buses["is_solved"][:count] & (rows["weight"] == 0) & (rows["excess"] < rows["variance"])
    return is_low


def find_unstable_bus(tables: Tables, structure: Structure) -> int | None:
    """Return the bus with the lowest unmeasured voltage, if more load would raise that. It needs current variances."""
    buses = np.flatnonzero(_find_low_buses(tables))
    if len(buses) == 0:
        return None
    bus = int(buses[tables.estimate_point[buses, 1].argmin()])
    injection = 2 * (tables.injection_start + bus) + np.arange(2)
    factors = np.zeros(len(tables.rows))
    factors[2 * bus + 1] = 1.0
    covariances = compute_covariance_product(structure, factors)
    limits = MIN_UNSTABLE_CORRELATION**2 * covariances[2 * bus + 1] * tables.rows["variance"][injection]
    is_unstable = (covariances[injection] < 0).all() and (covariances[injection] ** 2 > limits).any()
    return bus if is_unstable else None


def raise_low_voltages(tables: Tables) -> None:
    """Give each low bus of `estimate_point` the no-load voltage from a neighbour, which is above both solutions."""
    ends, point, is_low = tables.ends, tables.estimate_point, np.zeros(len(tables.buses), np.bool_)
    is_low[: tables.own_count] = _find_low_buses(tables)
    is_closed = (ends["mode"] == MODE_SERIES) | (ends["mode"] == MODE_SHORT)
    while len(feeding := ends[is_closed & ~is_low[ends["bus"]] & is_low[ends["far_bus"]]]):
        near, far = feeding["bus"], feeding["far_bus"]
        point[far, 0] = point[near, 0] + np.angle(feeding["drop_offset"])
        point[far, 1] = point[near, 1] * np.abs(feeding["drop_offset"])
        is_low[far] = False
