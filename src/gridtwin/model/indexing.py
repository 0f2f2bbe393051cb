"""Derives the quantities, breakers and partition of ordered tables."""

import numpy as np

from gridtwin.arrays import IndexArray
from gridtwin.model.grid import Grid
from gridtwin.model.sensors import QUANTITY_KINDS, SensorKind, Sensors
from gridtwin.model.system import Breakers, Partition, Quantities, System
from gridtwin.model.tables import compute_group_starts


def index_system(
    grid: Grid, sensors: Sensors, bus_area: IndexArray, gateway_area: IndexArray, merge_children: IndexArray
) -> System:
    """Return the system, without its hash, of tables that are already in the order that `System` documents."""
    area_count, branches = len(merge_children) + 1, grid.branches
    sensor_area = gateway_area.take(sensors.gateway_index)
    target_index, quantity_sensor, breaker_sensor = _find_targets(sensors, sensor_area)
    kind, element_index, side = sensors.kind, sensors.element_index, sensors.side
    return System(
        grid=grid,
        sensors=sensors,
        gateway_sensor_start=compute_group_starts(sensors.gateway_index, len(gateway_area)),
        sensor_target_index=target_index,
        quantities=Quantities(
            QUANTITY_KINDS[kind[quantity_sensor]], element_index[quantity_sensor], side[quantity_sensor]
        ),
        breakers=Breakers(element_index[breaker_sensor], side[breaker_sensor], breaker_sensor),
        partition=Partition(
            bus_start=compute_group_starts(bus_area, area_count),
            branch_start=compute_group_starts(bus_area[branches.from_bus_index], area_count),
            gateway_start=compute_group_starts(gateway_area, area_count),
            quantity_start=compute_group_starts(sensor_area[quantity_sensor], area_count),
            breaker_start=compute_group_starts(sensor_area[breaker_sensor], area_count),
            merge_children=merge_children,
        ),
        content_hash="",
    )


def _find_targets(sensors: Sensors, sensor_area: IndexArray) -> tuple[IndexArray, IndexArray, IndexArray]:
    """Return each sensor's quantity or breaker row, and the first sensor of each quantity and of each breaker."""
    kind = QUANTITY_KINDS.take(sensors.kind)
    end_count = 2 * int(sensors.element_index.max(initial=0)) + 2
    key = np.multiply(kind, end_count // 2, dtype=np.int64)
    key += sensors.element_index
    key *= 2
    key += sensors.side
    # A table of all keys takes a quarter of the time of sorting the sensors. Those of one key are in one area.
    rows = np.full(len(SensorKind) * end_count, len(sensors), np.int32)
    np.minimum.at(rows, key, np.arange(len(sensors), dtype=np.int32))
    first_sensors = rows[rows < len(sensors)]
    first_sensors = first_sensors[np.argsort(sensor_area[first_sensors], kind="stable")]
    is_breaker = kind[first_sensors] == SensorKind.BREAKER
    quantity_sensor, breaker_sensor = first_sensors[~is_breaker], first_sensors[is_breaker]
    for first in (quantity_sensor, breaker_sensor):
        rows[key[first]] = np.arange(len(first), dtype=np.int32)
    return rows.take(key), quantity_sensor, breaker_sensor
