"""A point list for a MATPOWER case: one gateway for each few adjacent substations, and some buses without meters."""

import numpy as np

from gridtwin.model.assembly import build_system
from gridtwin.model.sensors import SensorKind, Sensors

VOLTAGE_SIGMA_PU = 0.002
RELATIVE_POWER_SIGMA = 0.01
DEADBAND_SIGMAS = 3.0
SCAN_PERIOD_S = 4.0
SLOW_FLUSH_INTERVAL_S = 2.0
TIMINGS = ("prompt", "scan", "slow_flush", "deadband")


def _assign_gateways(grid, random):
    """Return each bus's gateway. A substation joins up to two of its neighbours that have none yet."""
    substation = grid.buses.substation_index
    ends = substation[np.column_stack([grid.branches.from_bus_index, grid.branches.to_bus_index])]
    gateway = np.full(len(grid.substations), -1)
    for first in random.permutation(len(gateway)):
        if gateway[first] < 0:
            neighbours = np.unique(ends[(ends == first).any(axis=1)])
            gateway[[first, *neighbours[(gateway[neighbours] < 0) & (neighbours != first)][:2]]] = gateway.max() + 1
    return gateway[substation]


def create_system(grid, flow, copy_count, timing, area_count, random):
    """`copy_count` sensors measure each quantity: 1 gives about 5 analog sensors for each bus, and 3 about 18."""
    is_metered = (random.random(len(grid.buses)) > random.uniform(0.1, 0.3)) | grid.buses.is_slack
    min_range_mva, rows = 0.25 * np.median(np.abs(flow.ends)), []

    def add_meter(kinds, bus, element, side, power):
        sigma = RELATIVE_POWER_SIGMA * max(abs(power), min_range_mva)
        rows.extend([(kind, bus, element, side, sigma) for kind in kinds] * copy_count)

    for bus in np.flatnonzero(is_metered):
        rows.extend([(SensorKind.VOLTAGE_PU, bus, bus, 0, VOLTAGE_SIGMA_PU)] * copy_count)
        if not grid.buses.is_zero_injection[bus]:
            add_meter((SensorKind.P_INJECTION_MW, SensorKind.Q_INJECTION_MVAR), bus, bus, 0, flow.injections[bus])
    for side, buses in enumerate((grid.branches.from_bus_index, grid.branches.to_bus_index)):
        for branch, bus in enumerate(buses):
            rows.append((SensorKind.BREAKER, bus, branch, side, np.nan))
            if is_metered[bus] and random.random() < (0.7 if copy_count == 1 else 0.9):
                add_meter((SensorKind.P_FLOW_MW, SensorKind.Q_FLOW_MVAR), bus, branch, side, flow.ends[branch, side])
    kind, bus, element, side, sigma = map(np.array, zip(*rows, strict=True))
    gateway, is_analog = _assign_gateways(grid, random)[bus], kind != SensorKind.BREAKER
    names = [f"{SensorKind(row[0]).name.lower()}-{index}" for index, row in enumerate(rows)]
    sensors = Sensors(
        id=np.array(names, "S"),
        gateway_index=gateway.astype(np.int32),
        kind=kind.astype(np.uint8),
        element_index=element.astype(np.int32),
        side=side.astype(np.uint8),
        sigma=sigma,
        is_on_change=~is_analog | (timing == "deadband"),
        gateway_id=np.array([f"gw-{index}" for index in range(gateway.max() + 1)], "S"),
        scan_period_s=np.where(is_analog & (timing == "scan"), SCAN_PERIOD_S, np.nan),
        deadband=np.where(is_analog & (timing == "deadband"), DEADBAND_SIGMAS * sigma, np.nan),
        gateway_flush_interval_s=np.full(
            gateway.max() + 1, SLOW_FLUSH_INTERVAL_S if timing == "slow_flush" else np.nan
        ),
    )
    return build_system(grid, sensors, area_count)
