"""The ten model changes of a scenario. Each is of another kind, and none changes the physical grid."""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from gridtwin.model.sensors import SensorKind
from gridtwin.model.system import System
from gridtwin.verification.model_edits import EditedModel

PROBE_GATEWAY_ID = "probe"
PROBE_SENSOR_IDS = ("probe-a", "probe-b", "probe-c")
"""Voltage sensors on a new bus that is never energized."""
PROBE_SIGMA_PU = 0.01
EDITED_GATEWAY_FRACTION = 0.02
"""The share of the gateways that gain a sensor, and the share that lose some."""
SHORT_REACTANCE_PU = 1e-5
"""Both ends of such a line must be in one area."""


class PlannedChange(NamedTuple):
    description: str
    model: EditedModel


def find_redundant_sensors(system: System, gateways: np.ndarray) -> np.ndarray:
    """Return, for each of `gateways` that has one, its first sensor of a quantity with over three sensors."""
    sensors = system.sensors
    analog = np.flatnonzero(sensors.kind < SensorKind.BREAKER)
    target = system.sensor_target_index[analog]
    rows = analog[(np.bincount(target)[target] > 3) & np.isin(sensors.gateway_index[analog], gateways)]
    return rows[np.unique(sensors.gateway_index[rows], return_index=True)[1]]


def plan_changes(system: System, seed: int) -> Iterator[PlannedChange]:
    grid, sensors, generator = system.grid, system.sensors, np.random.default_rng([seed, 13])
    second_row = system.partition.bus_start[1] if system.partition.area_count > 1 else 1
    first_bus_id, second_bus_id = int(grid.buses.id[0]), int(grid.buses.id[second_row])
    new_bus_id, line_id = int(grid.buses.id.max()) + 1, int(grid.branches.id.max()) + 1
    gateway_count = len(sensors.gateway_id)
    edited = generator.permutation(gateway_count)[: 2 * max(2, round(EDITED_GATEWAY_FRACTION * gateway_count))]
    original = model = EditedModel(grid, sensors)

    rated = int(np.nanargmax(grid.branches.rating_mva))
    model = model.change_branch(int(grid.branches.id[rated]), rating_mva=grid.branches.rating_mva[rated] / 2)
    yield PlannedChange("change a line's rating", model)

    model = model.add_open_line(line_id, first_bus_id, second_bus_id)
    yield PlannedChange("add a line", model)

    model = model.add_bus(new_bus_id, first_bus_id).add_open_line(line_id + 1, first_bus_id, new_bus_id)
    for sensor_id in PROBE_SENSOR_IDS[:2]:
        model = model.add_sensor(sensor_id, PROBE_GATEWAY_ID, SensorKind.VOLTAGE_PU, new_bus_id, PROBE_SIGMA_PU)
    yield PlannedChange("add a bus and a gateway", model)

    model = model.add_sensor(PROBE_SENSOR_IDS[2], PROBE_GATEWAY_ID, SensorKind.VOLTAGE_PU, new_bus_id, PROBE_SIGMA_PU)
    model = model.copy_sensors(np.isin(model.sensors.id, sensors.id[find_redundant_sensors(system, edited[::2])]))
    yield PlannedChange("add sensors", model)

    removed_ids = [*sensors.id[find_redundant_sensors(system, edited[1::2])].tolist(), PROBE_SENSOR_IDS[0].encode()]
    model = model.remove_sensors(np.isin(model.sensors.id, removed_ids))
    yield PlannedChange("remove sensors", model)

    model = model.change_sensor(PROBE_SENSOR_IDS[1], sigma=2 * PROBE_SIGMA_PU).change_bus(
        first_bus_id, max_voltage_pu=1.2
    )
    model = model.change_branch(line_id, reactance_pu=0.07)
    yield PlannedChange("change a sensor, a bus and an impedance", model)

    model = model.add_open_line(line_id + 2, second_bus_id, new_bus_id, SHORT_REACTANCE_PU)
    yield PlannedChange("move a bus and its gateway to another shard", model)

    model = model.remove_branch(line_id)
    yield PlannedChange("remove a line", model)

    model = model.remove_sensors(np.isin(model.sensors.id, [sensor_id.encode() for sensor_id in PROBE_SENSOR_IDS]))
    model = model.remove_branch(line_id + 1).remove_branch(line_id + 2).remove_bus(new_bus_id)
    yield PlannedChange("remove a bus and a gateway", model)

    yield PlannedChange("apply the first model again", original)
