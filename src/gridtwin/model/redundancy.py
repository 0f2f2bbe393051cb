"""A count of equations and unknowns, which shows without any solve that a point list is far too short."""

import numpy as np

from gridtwin.model.graph import find_components
from gridtwin.model.grid import BranchKind, Grid, get_end_buses
from gridtwin.model.sensors import QUANTITY_KINDS, SensorKind, Sensors

MIN_INJECTION_COUNT = 10
"""In a smaller grid, the result of an estimate shows the same at a glance."""


def describe_missing_sensors(grid: Grid, sensors: Sensors) -> tuple[str, ...]:
    """Return a warning if the sensors can determine at most half of the injections, wherever they are."""
    ends, kind = get_end_buses(grid), QUANTITY_KINDS[sensors.kind]
    island_count = find_components(len(grid.buses), *ends.T)[0]
    node = find_components(len(grid.buses), *ends[grid.branches.kind == BranchKind.COUPLER].T)[1]
    unknown_count = len(np.unique(node[~grid.buses.is_zero_injection])) - island_count

    def count_elements(*kinds: SensorKind) -> int:
        return sum(len(np.unique(sensors.element_index[kind == item])) for item in kinds)

    active_count = count_elements(SensorKind.P_INJECTION_MW, SensorKind.P_FLOW_MW, SensorKind.ANGLE_DEG)
    reactive_count = count_elements(SensorKind.Q_INJECTION_MVAR, SensorKind.Q_FLOW_MVAR, SensorKind.VOLTAGE_PU)
    if 2 * min(active_count, reactive_count) >= unknown_count or unknown_count < MIN_INJECTION_COUNT:
        return ()
    return (
        f"warning: most of the grid is unobservable: the sensors can determine at most "
        f"{min(active_count, reactive_count)} of {unknown_count} independent injections; see `gridtwin model check`",
    )
