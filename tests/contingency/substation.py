"""A node-breaker grid, and the switches with which one of its bays moves to the other busbar."""

from functools import cache
from typing import NamedTuple

import numpy as np

from gridtwin.model.grid import get_end_buses
from gridtwin.model.power_flow import solve_power_flow
from gridtwin.simulator.substations import BayFinder
from tests.topology.support import create_substations


class Bay(NamedTuple):
    """Branch rows."""

    new_selector: int
    old_selector: int
    breaker: int
    coupler: int


@cache
def create_system():
    return create_substations("double_busbar", "case14", 1)


@cache
def find_bay():
    """Return the bay of the largest load."""
    grid = create_system().grid
    finder, ends, flow_mw = BayFinder(grid), get_end_buses(grid), abs(solve_power_flow(grid).from_power_mva.real)
    [breaker] = finder.list_breakers(int(np.argmax(grid.buses.load_p_mw)))
    new, old = next(pair for pair in finder.list_transfers() if ends[pair[0], 1] == ends[breaker, 0])
    [coupler] = (
        set(finder.list_breakers(int(ends[new, 0])))
        & set(finder.list_breakers(int(ends[old, 0])))
        & set(finder.list_bus_couplers()) - {breaker}
    )
    assert flow_mw[old] > 50
    return Bay(new, old, breaker, coupler)


def get_switch_id(row):
    system = create_system()
    return system.sensors.id[system.breakers.sensor_index[system.breakers.branch_index == row][0]].decode()
