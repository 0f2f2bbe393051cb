"""Leaves the low-voltage solution of the power flow equations.

A load without a voltage reading fits at two voltages, and Gauss-Newton can converge to either. The lower one is
unstable, so no grid operates there. Its higher losses falsify flows and voltages far beyond the bus.
"""

import numpy as np

from gridtwin.arrays import BoolArray
from gridtwin.estimation.compilation import compile_allocating, compile_entry, compile_inline
from gridtwin.estimation.network.layout import MODE_SERIES, MODE_SHORT, Structure, Tables
from gridtwin.estimation.solver.sparse import multiply_covariance

NO_BUS = -1
MAX_UNSTABLE_VOLTAGE_PU = 0.9
"""Selects the buses that are tested: those below the operating band."""
MIN_UNSTABLE_CORRELATION = 0.05
"""Fitted: a voltage that correlates less with its bus's injection is determined by other readings."""


@compile_inline
def _is_low(tables: Tables, bus: int) -> bool:
    """Return whether the voltage of the area's `bus` is determined without a reading, and below the operating band."""
    if not tables.estimate_point[bus, 1] < MAX_UNSTABLE_VOLTAGE_PU:
        return False
    row = tables.rows[2 * bus + 1]
    return bool(tables.buses[bus].is_solved and row.weight == 0 and row.excess < row.variance)


@compile_entry
def mark_low_buses(tables: Tables, is_low: BoolArray) -> None:
    for bus in range(tables.own_count):
        is_low[bus] = _is_low(tables, bus)


@compile_allocating
def find_unstable_bus(tables: Tables, structure: Structure) -> int:
    """Return the bus with the lowest unmeasured voltage if more load would raise that, and otherwise NO_BUS.

    It needs current variances.
    """
    bus = NO_BUS
    for index in range(tables.own_count):
        if _is_low(tables, index) and (
            bus == NO_BUS or tables.estimate_point[index, 1] < tables.estimate_point[bus, 1]
        ):
            bus = index
    if bus == NO_BUS:
        return NO_BUS
    factors, covariances, is_correlated = np.zeros(len(tables.rows)), np.zeros(len(tables.rows)), False
    factors[2 * bus + 1] = 1.0
    multiply_covariance(structure, factors, covariances)
    for index in range(2 * (tables.injection_start + bus), 2 * (tables.injection_start + bus) + 2):
        if not covariances[index] < 0:
            return NO_BUS
        limit = MIN_UNSTABLE_CORRELATION**2 * covariances[2 * bus + 1] * tables.rows[index].variance
        is_correlated |= covariances[index] ** 2 > limit
    return bus if is_correlated else NO_BUS


def raise_low_voltages(tables: Tables) -> None:
    """Give each low bus of `estimate_point` the no-load voltage from a neighbour, which is above both solutions."""
    ends, point, is_low = tables.ends, tables.estimate_point, np.zeros(len(tables.buses), np.bool_)
    mark_low_buses(tables, is_low)
    is_closed = (ends["mode"] == MODE_SERIES) | (ends["mode"] == MODE_SHORT)
    while len(feeding := ends[is_closed & ~is_low[ends["bus"]] & is_low[ends["far_bus"]]]):
        near, far = feeding["bus"], feeding["far_bus"]
        point[far, 0] = point[near, 0] + np.angle(feeding["drop_offset"])
        point[far, 1] = point[near, 1] * np.abs(feeding["drop_offset"])
        is_low[far] = False
