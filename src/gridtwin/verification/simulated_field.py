"""A Simulation as a Field."""

import numpy as np

from gridtwin.arrays import BoolArray, Int64Array
from gridtwin.model.grid import Grid
from gridtwin.model.sensors import Position, Readings, SensorKind
from gridtwin.model.tables import concatenate_tables
from gridtwin.simulator.simulation import Simulation
from gridtwin.simulator.tables import CORRUPT_FLAG, NOISY_FLAG
from gridtwin.simulator.traffic import NO_TIME_US


class SimulatedField:
    def __init__(self, simulation: Simulation) -> None:
        self._simulation, self.system, self.get_truth = simulation, simulation.system, simulation.get_truth
        self.flow_times_us, self.measurement_start_us = simulation.flow_times_us, simulation.measurement_start_us

    def get_true_grid(self, time_us: int) -> Grid:
        return self.system.grid

    def _find_newest(self, as_of_us: int, by_us: int, flags: int, gateways: Int64Array | None) -> Readings:
        simulation, parts = self._simulation, []
        gateways = np.arange(len(simulation.clock_offset_us)) if gateways is None else gateways
        for offset_us in np.unique(simulation.clock_offset_us[gateways]).tolist():
            epoch_us, group = (
                simulation.start_time_us + offset_us,
                gateways[simulation.clock_offset_us[gateways] == offset_us],
            )
            if offset_us and flags & CORRUPT_FLAG:
                group = group[:0]
            newest = simulation.traffic.find_newest_readings(
                as_of_us - epoch_us, by_us - simulation.start_time_us, flags, group
            )
            index = np.flatnonzero((newest["time_us"] != NO_TIME_US) & ~self.system.sensors.is_on_change)
            rows = newest[index]
            parts.append(
                Readings(
                    index.astype(np.int32), rows["time_us"] + epoch_us, rows["value"].astype(float), rows["quality"]
                )
            )
        return concatenate_tables(parts)

    def get_reference_readings(self, as_of_us: int, delivered_by_us: int) -> Readings:
        return self._find_newest(as_of_us, delivered_by_us, CORRUPT_FLAG | NOISY_FLAG, None)

    def get_delivered_readings(
        self, as_of_us: int, delivered_by_us: int, gateways: Int64Array | None = None
    ) -> tuple[Readings, BoolArray, BoolArray]:
        simulation, sensors = self._simulation, self.system.sensors
        analog = self._find_newest(as_of_us, delivered_by_us, 0, gateways)
        is_status = (sensors.kind == SensorKind.BREAKER) & simulation.get_online_gateways(as_of_us)[
            sensors.gateway_index
        ]
        index, bias = np.flatnonzero(is_status).astype(np.int32), simulation.get_corruption_sigmas(as_of_us)
        is_closed = (
            self.get_truth(as_of_us).breaker_positions[self.system.sensor_target_index[index]] == Position.CLOSED
        )
        value = np.where(is_closed ^ (bias[index] > 0), float(Position.CLOSED), float(Position.OPEN))
        statuses = Readings(index, np.full(len(index), as_of_us), value, np.zeros(len(index), np.uint8))
        readings = concatenate_tables([analog, statuses])
        is_corrupt = (bias > 0) | (simulation.clock_offset_us != 0)[sensors.gateway_index]
        return readings, is_corrupt[readings.sensor_index], np.zeros(len(readings), bool)
