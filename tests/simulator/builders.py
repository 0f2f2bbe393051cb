"""Small scenarios for the simulator's tests."""

from functools import cache

import msgspec
import numpy as np

from gridtwin.model.sensors import Readings
from gridtwin.model.tables import concatenate_tables
from gridtwin.simulator.scenario import Scenario
from gridtwin.simulator.simulation import Simulation

START_US = 1_800_000_000_000_000
GRID = {"bus_count": 400, "sensor_count": 6000, "gateway_count": 24, "area_count": 6, "seed": 5}


def create_scenario(**sections):
    document = {"format_version": 1, "warmup_s": 2, "duration_s": 16, "grid": GRID, **sections}
    return msgspec.convert(document, Scenario)


def create_simulation(seed=1, start_time_us=START_US, **sections):
    return Simulation(create_scenario(**sections), seed, start_time_us)


@cache
def collect_offers(simulation, flush_count=None):
    """Return every offered reading of a run, and the time of the flush that carried each."""
    parts, flush_times_us = [], []
    for flush_index in range(flush_count or simulation.scenario.flush_count):
        for gateway in range(simulation.traffic.gateway_count):
            parts.append(simulation.generate_flush(gateway, flush_index))
            flush_times_us.append(np.full(len(parts[-1]), simulation.get_flush_time_us(gateway, flush_index)))
    return concatenate_tables(parts), np.concatenate(flush_times_us)


def get_true_values(simulation, readings: Readings):
    """Return what an ideal sensor would have read, from the public Truth."""
    sensors, grid = simulation.system.sensors, simulation.system.grid
    values = np.empty(len(readings))
    rows = np.searchsorted(simulation.flow_times_us, readings.event_time_us, side="right") - 1
    end_bus = np.column_stack([grid.branches.from_bus_index, grid.branches.to_bus_index])
    for row in np.unique(rows):
        truth = simulation.get_truth(int(simulation.flow_times_us[row]))
        flows = truth.branches[:, :4].reshape(-1, 2, 2)
        voltage_kv = (truth.buses[:, 0] * grid.buses.base_kv)[end_bus]
        current_ka = np.hypot(flows[..., 0], flows[..., 1]) / np.where(voltage_kv > 0, 3**0.5 * voltage_kv, np.inf)
        ends = np.dstack([flows, current_ka, 1 + truth.is_closed])
        indices = readings.sensor_index[rows == row]
        kind, element = sensors.kind[indices].astype(int), sensors.element_index[indices]
        on_bus = truth.buses[np.where(kind < 4, element, 0), kind % 4]
        on_branch = ends[np.where(kind < 4, 0, element), sensors.side[indices], kind % 4]
        values[rows == row] = np.where(kind < 4, on_bus, on_branch)
    return values
