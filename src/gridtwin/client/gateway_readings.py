"""Collects a gateway's readings by sensor ID, and repeats the positions of its on-change breakers."""

import math
import numbers
from typing import NamedTuple

import numpy as np

from gridtwin.errors import InvalidInputError
from gridtwin.model.sensors import MAX_READING_AGE_US, Position, Quality
from gridtwin.protocol.batch import (
    INTEGRITY_INTERVAL_US,
    MAX_CLOCK_LEAD_US,
    MAX_EVENT_TIME_US,
    MAX_OFFSET_US,
    Batch,
    create_batches,
)
from gridtwin.protocol.gateway import SensorTable

_MAX_VALUE = float(np.finfo(np.float32).max)
_POSITIONS = {position.name.lower(): float(position) for position in Position}
_INTEGRITY_PERIOD_US = INTEGRITY_INTERVAL_US - 1_000_000


class _Reading(NamedTuple):
    wire_index: int
    event_time_us: int
    value: float
    quality: int


class ReadingBuffer:
    def __init__(self, sensors: SensorTable, now_us: int) -> None:
        self.is_integrity_due = False
        self._readings: list[_Reading] = []
        self._positions: dict[int, _Reading] = {}
        self._integrity_time_us = now_us
        self._oldest_change_us = MAX_EVENT_TIME_US
        self.set_sensors(sensors, now_us)

    def set_sensors(self, sensors: SensorTable, now_us: int) -> None:
        """A later table keeps every wire index of an earlier one, so the buffered readings stay valid."""
        self.sensors = sensors
        self.sensor_table_hash = sensors.compute_hash()
        self._wire_indices = {sensor_id: index for index, sensor_id in enumerate(sensors.ids) if sensor_id}
        self._breakers = frozenset(sensors.breakers)
        self._on_change_breakers = frozenset(sensors.on_change_breakers)
        for index in [index for index in self._positions if not sensors.ids[index]]:
            # Its ID now names another wire index. If the change is undone, the last position must not count again.
            reading = self._positions.pop(index)
            time_us = max(now_us, reading.event_time_us + 1)
            self._readings.append(reading._replace(event_time_us=time_us, quality=Quality.COMMUNICATION_LOST))
        self._positions = {index: item for index, item in self._positions.items() if index in self._on_change_breakers}

    def __len__(self) -> int:
        return len(self._readings)

    def add_reading(self, sensor_id: str, value: float | str, event_time_us: int, quality: int, now_us: int) -> bool:
        """Return whether the reading is an on-change report that cannot be used, and so a sequence gap."""
        wire_index = self._wire_indices.get(sensor_id)
        if wire_index is None:
            raise InvalidInputError(f"sensor_id={sensor_id!r} is not one of this gateway's sensors")
        if not isinstance(event_time_us, numbers.Integral) or not 0 < event_time_us < MAX_EVENT_TIME_US - MAX_OFFSET_US:
            raise InvalidInputError(
                f"event_time_us={event_time_us!r} is invalid; expected an integer count of microseconds since 1970"
            )
        if not isinstance(quality, int) or not 0 <= quality <= 0xFF:
            raise InvalidInputError(f"quality={quality!r} is invalid; expected a combination of Quality flags")
        reading = _Reading(wire_index, event_time_us, self._convert_value(wire_index, value), quality)
        self._readings.append(reading)
        if wire_index in self._on_change_breakers:
            if event_time_us > now_us + MAX_CLOCK_LEAD_US:
                self._positions.pop(wire_index, None)
                self.is_integrity_due = True
                return True
            known = self._positions.get(wire_index)
            if known is not None and known.event_time_us > now_us + MAX_CLOCK_LEAD_US:
                known = None  # The clock was set back.
            # An old report with nothing before it is history, and says nothing about the present position.
            if event_time_us >= (known.event_time_us if known else now_us - MAX_READING_AGE_US):
                self._positions[wire_index] = reading
                # The last integrity report has a later event time and would otherwise hide this change.
                self.is_integrity_due |= event_time_us <= self._integrity_time_us
                self._oldest_change_us = min(self._oldest_change_us, event_time_us)
        return False

    def forget_positions(self) -> None:
        self._positions.clear()

    def take_batches(self, now_us: int, reported_until_us: int = MAX_EVENT_TIME_US) -> tuple[list[Batch], list[Batch]]:
        """Empty the buffer, and return the batches of recent readings and those of all other readings.

        The first claim the time after `reported_until_us`, so they also have each analog sensor's newest reading of
        that time: it may be a report on change.
        """
        # After a stall of the process, a buffered change is not recent, and so not in the batch that claims its time.
        self.is_integrity_due |= self._oldest_change_us < now_us - MAX_READING_AGE_US
        self._oldest_change_us = MAX_EVENT_TIME_US
        if self.is_integrity_due or not 0 <= now_us - self._integrity_time_us < _INTEGRITY_PERIOD_US:
            self._readings += [
                reading._replace(event_time_us=now_us)
                for reading in self._positions.values()
                if not now_us <= reading.event_time_us <= now_us + MAX_CLOCK_LEAD_US
            ]
            self.is_integrity_due, self._integrity_time_us = False, now_us
        if not self._readings:
            return [], []
        columns = [np.array(column) for column in zip(*self._readings, strict=True)]
        self._readings = []
        is_recent = (columns[1] >= now_us - MAX_READING_AGE_US) & (columns[1] <= now_us + MAX_CLOCK_LEAD_US)
        overdue = np.flatnonzero((columns[1] > reported_until_us) & (columns[1] < now_us - MAX_READING_AGE_US))
        if len(overdue):
            covered = np.union1d(columns[0][is_recent], list(self._breakers | self._on_change_breakers))
            overdue = overdue[~np.isin(columns[0][overdue], covered)]
            overdue = overdue[np.argsort(-columns[1][overdue], kind="stable")]
            is_recent[overdue[np.unique(columns[0][overdue], return_index=True)[1]]] = True
        recent, other = (create_batches(*(column[mask] for column in columns)) for mask in (is_recent, ~is_recent))
        return recent, other

    def _convert_value(self, wire_index: int, value: float | str) -> float:
        sensor_id = self.sensors.ids[wire_index]
        if wire_index in self._breakers:
            # Positions are not accepted as plain numbers: 1 and True would mean open.
            name = value.name.lower() if isinstance(value, Position) else value
            if not isinstance(name, str) or name not in _POSITIONS:
                raise InvalidInputError(f"value={value!r} of {sensor_id=} is invalid; expected one of {[*_POSITIONS]}")
            return _POSITIONS[name]
        if not isinstance(value, numbers.Real) or abs(value) > _MAX_VALUE or math.isnan(value):
            raise InvalidInputError(f"value={value!r} of {sensor_id=} is invalid; expected a finite float32 number")
        return float(value)
