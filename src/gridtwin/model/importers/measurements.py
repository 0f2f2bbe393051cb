"""Sensors and readings from the measurements that a model file contains."""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from gridtwin.arrays import BoolArray, ByteArray, ComplexArray, FloatArray, IndexArray, Int64Array, TextArray
from gridtwin.model.grid import Grid
from gridtwin.model.sensors import Readings, SensorKind, Sensors
from gridtwin.model.tables import concatenate_tables, join_text, select_rows
from gridtwin.model.validation import MAX_MAGNITUDE, SIGMA_RANGE, find_home_buses, format_value

EMBEDDED_TIME_US = 946_684_800_000_000
"""2000-01-01T00:00:00Z, the event time of measurements in a model file, which have none of their own."""


@dataclass(frozen=True)
class CurrentPhasors:
    """Current sensors with an angle. Each acts as a P and a Q flow sensor, given the voltage at its bus."""

    p_sensor_id: TextArray
    q_sensor_id: TextArray
    bus_id: Int64Array
    power_mva: ComplexArray
    """The flow at a voltage of 1 per unit and 0 degrees."""
    is_global: BoolArray
    """Whether the angle is relative to the grid's reference instead of the bus voltage."""


@dataclass(frozen=True)
class Model:
    grid: Grid
    sensors: Sensors | None = None
    readings: Readings | None = None
    current_phasors: CurrentPhasors | None = None
    grid_notes: tuple[str, ...] = ()
    """Messages for the user that also apply if other sensors replace the model's."""
    notes: tuple[str, ...] = ()
    """For the user: measurements in the file that are not used."""
    is_frequency_assumed: bool = False
    """Whether line charging depends on a frequency that neither the file nor the user gave."""
    incomplete_branches: dict[int, str] | None = None
    """By ID, the out-of-service branches that lack a parameter, with a description. They must have no sensor."""
    switch_ids: tuple[int, ...] = ()
    """The branches that are switches, also if they have an impedance."""
    sensor_names: TextArray | None = None
    sensor_scales: FloatArray | None = None
    """The factor by which a gateway converts readings from the file's unit and direction."""


@dataclass(frozen=True)
class _Measurements:
    id: TextArray
    kind: ByteArray
    element_index: IndexArray
    side: ByteArray
    value: FloatArray
    sigma: FloatArray


def describe_skipped(ids: NDArray[Any], cause: str) -> tuple[str, ...]:
    """Return a note that names the first of `ids`, or no note if there are none."""
    examples = ", ".join(map(format_value, ids[:5]))
    return (f"Skipped {len(ids)} measurements that {cause}: {examples}",) if len(ids) else ()


class MeasurementBuilder:
    def __init__(self, bus_id: Int64Array) -> None:
        self._bus_id = bus_id
        self._parts: list[_Measurements] = []
        self._appliance_count = np.zeros(len(bus_id), np.int64)
        self._appliance_sums = {
            kind: np.zeros((3, len(bus_id))) for kind in (SensorKind.P_INJECTION_MW, SensorKind.Q_INJECTION_MVAR)
        }
        """For each bus: the number of measured appliances, their total injection and its variance."""

    def add_measurements(
        self,
        sensor_id: TextArray,
        kind: SensorKind,
        element_index: IndexArray,
        value: FloatArray,
        sigma: FloatArray,
        side: NDArray[Any] | int = 0,
    ) -> None:
        """Add sensors. One with a NaN value has no reading; one with a practically infinite sigma is omitted."""
        kinds, sides = np.full(len(value), kind, np.uint8), np.full(len(value), side, np.uint8)
        part = _Measurements(sensor_id, kinds, element_index.astype(np.int32), sides, value, sigma)
        self._parts.append(select_rows(part, ~(sigma > SIGMA_RANGE[1])))

    def add_appliances(self, bus: IndexArray, is_in_service: BoolArray) -> None:
        """Count loads, generators or sources. A bus has an injection sensor only if all of them are measured."""
        np.add.at(self._appliance_count, bus[is_in_service], 1)

    def add_appliance_measurements(
        self,
        kind: SensorKind,
        bus: IndexArray,
        is_in_service: BoolArray,
        appliance: IndexArray,
        injection: FloatArray,
        sigma: FloatArray,
    ) -> None:
        """Add every measurement of `kind` on one table of appliances; `appliance` indexes `bus`."""
        is_used = is_in_service[appliance] & (np.abs(injection) < MAX_MAGNITUDE) & (sigma <= SIGMA_RANGE[1])
        weight = np.bincount(appliance[is_used], sigma[is_used] ** -2, len(bus))
        weighted_sum = np.bincount(appliance[is_used], injection[is_used] / sigma[is_used] ** 2, len(bus))
        measured = np.flatnonzero(weight)
        for sums, values in zip(self._appliance_sums[kind], (weight, weighted_sum, np.ones(len(bus))), strict=True):
            np.add.at(sums, bus[measured], values[measured] / weight[measured])

    def build_model(self, grid: Grid, current_phasors: Sequence[CurrentPhasors] = ()) -> Model:
        """Return the model, with one gateway for each substation that has a sensor."""
        for (kind, (count, injection, variance)), suffix in zip(
            self._appliance_sums.items(), (b"-p", b"-q"), strict=True
        ):
            bus = np.flatnonzero((count > 0) & (count == self._appliance_count)).astype(np.int32)
            sensor_id = join_text(b"bus-", self._bus_id[bus], suffix)
            self.add_measurements(sensor_id, kind, bus, injection[bus], np.sqrt(variance[bus]))
        rows = concatenate_tables(self._parts)
        if len(rows.id) == 0:
            return Model(grid)
        home_bus = find_home_buses(grid, rows.kind, rows.element_index, rows.side)
        _, first_row, gateway_index = np.unique(grid.buses.substation_index[home_bus], True, True)
        sensors = Sensors(
            id=rows.id,
            gateway_index=gateway_index.astype(np.int32),
            kind=rows.kind,
            element_index=rows.element_index,
            side=rows.side,
            sigma=rows.sigma,
            is_on_change=np.zeros(len(rows.id), np.bool_),
            gateway_id=join_text(b"gw-", self._bus_id[home_bus[first_row]]),
        )
        is_valid = np.abs(rows.value) < MAX_MAGNITUDE
        index = np.flatnonzero(is_valid).astype(np.int32)
        readings = Readings(
            index, np.full(len(index), EMBEDDED_TIME_US), rows.value[index], np.zeros(len(index), np.uint8)
        )
        model = Model(grid, sensors, readings, notes=describe_skipped(rows.id[~is_valid], "have no finite value"))
        return replace(model, current_phasors=concatenate_tables(current_phasors)) if current_phasors else model
