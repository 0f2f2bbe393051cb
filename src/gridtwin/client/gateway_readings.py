"""Collects a gateway's readings by sensor ID, and repeats the positions of its on-change breakers."""

import math
import numbers
from dataclasses import dataclass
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

REPETITION_DELAY_US = 1_000_000
"""A repetition has an event time this far in the past, because a later change may not have been reported yet."""
RECOVERY_DURATION_US = 3_000_000
"""After a pause or a step of the clock, the application has this long to report changes before any repetition."""
MAX_RETRACTION_COUNT = 32
"""The repetitions of one position that a late report can retract."""

_MAX_VALUE = float(np.finfo(np.float32).max)
_POSITIONS = {position.name.lower(): float(position) for position in Position}
_INTEGRITY_PERIOD_US = INTEGRITY_INTERVAL_US - REPETITION_DELAY_US
_FUTURE = int(Quality.FUTURE)
_UNSYNCHRONIZED = int(Quality.CLOCK_UNSYNCHRONIZED)


class _Reading(NamedTuple):
    wire_index: int
    event_time_us: int
    value: float
    quality: int


@dataclass(slots=True)
class _Position:
    reading: _Reading
    repetition_times_us: list[int]
    step_us: int = 0
    """The sum of the clock's steps since `reading`."""
    min_repetition_us: int = 0


class ReadingBuffer:
    def __init__(self, sensors: SensorTable, now_us: int) -> None:
        self._readings: list[_Reading] = []
        self._mistimed_readings: list[_Reading] = []
        """Their event times do not say when they happened."""
        self._positions: dict[int, _Position] = {}
        self._is_integrity_due = False
        self._due_indices: set[int] = set()
        """Of the positions that await a repetition."""
        self._newest_times_us: dict[int, int] = {}
        """By wire index. Only a later reading replaces that one in the cluster."""
        self._integrity_time_us = self._gap_end_us = now_us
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
            self._void_sensor(index, self._positions[index].reading.value, Quality.COMMUNICATION_LOST, now_us)
        self._positions = {index: item for index, item in self._positions.items() if index in self._on_change_breakers}

    def __len__(self) -> int:
        return len(self._readings) + len(self._mistimed_readings)

    def add_reading(
        self,
        sensor_id: str,
        value: float | str,
        event_time_us: int | None,
        quality: int,
        now_us: int,
        is_clock_slow: bool = False,
    ) -> None:
        """A report that is invalid, or has no usable time, also ends the use of the sensor's earlier reports."""
        wire_index = self._wire_indices.get(sensor_id)
        if wire_index is None:
            raise InvalidInputError(f"sensor_id={sensor_id!r} is not one of this gateway's sensors")
        try:
            _validate_stamp(event_time_us, quality)
            number = self._convert_value(wire_index, value)
        except InvalidInputError:
            self._void_sensor(wire_index, 0.0, Quality.INVALID, now_us)
            raise
        time_us = self._create_stamp(wire_index, now_us) if event_time_us is None else event_time_us
        reading = _Reading(wire_index, time_us, number, quality)
        is_mistimed = time_us > now_us + MAX_CLOCK_LEAD_US or bool(quality & _FUTURE)
        if quality & _UNSYNCHRONIZED:
            is_mistimed |= time_us < max(now_us - MAX_CLOCK_LEAD_US, self._newest_times_us.get(wire_index, 0))
        if is_mistimed:
            self._mistimed_readings.append(reading)
            self._positions.pop(wire_index, None)
            # A slow clock's claims confirm nothing, and it makes correct times look mistimed.
            if not is_clock_slow:
                self._void_sensor(wire_index, number, int(quality) & ~_FUTURE | _UNSYNCHRONIZED, now_us)
            return
        if quality & _UNSYNCHRONIZED:
            self._positions.pop(wire_index, None)
        elif wire_index in self._on_change_breakers:
            self._update_position(reading, event_time_us is None, now_us)
        self._append_reading(reading)

    def forget_positions(self, sensor_id: str | None = None) -> None:
        """Stop repeating the position of `sensor_id`, or by default all."""
        if sensor_id is None:
            self._positions.clear()
        else:
            self._positions.pop(self._wire_indices.get(sensor_id, -1), None)

    def request_repetitions(self) -> None:
        self._is_integrity_due = True

    def record_gap(self, end_us: int) -> None:
        """The cluster voids the reports before `end_us`, so the known positions need a later repetition."""
        self._gap_end_us = end_us
        self.request_repetitions()

    def record_step(self, step_us: int, now_us: int) -> None:
        for position in self._positions.values():
            position.step_us += step_us
        # A repetition waits until the clock has passed the sensor's newest reading, unless that takes too long.
        max_time_us = now_us + _INTEGRITY_PERIOD_US
        self._newest_times_us = {index: item for index, item in self._newest_times_us.items() if item <= max_time_us}

    def suspend_repetitions(self, now_us: int) -> None:
        for position in self._positions.values():
            position.min_repetition_us = now_us + RECOVERY_DURATION_US - REPETITION_DELAY_US

    def add_repetitions(self, now_us: int) -> None:
        """Add a reading for each position whose repetition is due."""
        if not 0 <= now_us - self._integrity_time_us < _INTEGRITY_PERIOD_US:
            self._integrity_time_us = now_us
            self.request_repetitions()
        if self._is_integrity_due:
            self._due_indices, self._is_integrity_due = set(self._positions), False
        time_us = now_us - REPETITION_DELAY_US
        for index in sorted(self._due_indices) if time_us >= self._gap_end_us else ():
            if (position := self._positions.get(index)) is not None:
                if time_us <= max(position.min_repetition_us, self._newest_times_us.get(index, 0)):
                    continue
                self._repeat_position(position, time_us)
            self._due_indices.remove(index)

    def take_batches(self, now_us: int, reported_until_us: int, epoch_start_us: int) -> tuple[list[Batch], list[Batch]]:
        """Empty the buffer, and return the batches that can claim (reported_until_us, now_us], and all others.

        No batch has readings from both inside and outside the clock's epoch, or both recent and old ones.
        """
        if not len(self):
            return [], []
        columns = [np.array(column) for column in zip(*self._readings, *self._mistimed_readings, strict=True)]
        times_us, recent_us, first_us = columns[1], now_us - MAX_READING_AGE_US, epoch_start_us - MAX_CLOCK_LEAD_US
        is_claimed = times_us >= max(min(recent_us, reported_until_us), first_us)
        is_claimed[len(self._readings) :] = False
        self._readings, self._mistimed_readings = [], []
        groups = np.digitize(times_us, sorted([first_us, recent_us, now_us + MAX_CLOCK_LEAD_US + 1]))
        masks = [is_claimed, *(~is_claimed & (groups == group) for group in np.unique(groups[~is_claimed]))]
        claimed, *others = (create_batches(*(column[mask] for column in columns)) for mask in masks)
        return claimed, [batch for batches in others for batch in batches]

    def _create_stamp(self, wire_index: int, now_us: int) -> int:
        """Return the present time, or the next after the sensor's newest reading if that is slightly ahead."""
        time_us = self._newest_times_us.get(wire_index, 0) + 1
        return time_us if now_us < time_us <= now_us + MAX_CLOCK_LEAD_US else now_us

    def _append_reading(self, reading: _Reading) -> None:
        self._readings.append(reading)
        if reading.event_time_us > self._newest_times_us.get(reading.wire_index, 0):
            self._newest_times_us[reading.wire_index] = reading.event_time_us

    def _void_sensor(self, wire_index: int, value: float, quality: int, now_us: int) -> None:
        """Add a flagged reading at the present time, so that no claim confirms an earlier report."""
        self._positions.pop(wire_index, None)
        self._append_reading(_Reading(wire_index, self._create_stamp(wire_index, now_us), value, quality))

    def _repeat_position(self, position: _Position, time_us: int) -> None:
        self._append_reading(position.reading._replace(event_time_us=time_us))
        position.repetition_times_us = [*position.repetition_times_us, time_us][-MAX_RETRACTION_COUNT:]

    def _update_position(self, reading: _Reading, is_stamped_now: bool, now_us: int) -> None:
        index, time_us, known = reading.wire_index, reading.event_time_us, self._positions.get(reading.wire_index)
        is_recent = time_us >= now_us - MAX_READING_AGE_US
        is_change = known is not None and reading[2:] != known.reading[2:]
        if known is None:
            if not is_recent:  # It is history, and says nothing about the present position.
                return
        elif not is_stamped_now:
            # The known report is between these times, depending on whether the clock that stamped it has stepped.
            low_us, high_us = sorted((known.reading.event_time_us, known.reading.event_time_us + known.step_us))
            if time_us < low_us:
                return
            if time_us < high_us and not is_recent:
                if is_change:
                    self._void_sensor(index, reading.value, _UNSYNCHRONIZED, now_us)
                return
        if not is_recent or time_us <= max(self._gap_end_us, self._newest_times_us.get(index, 0)):
            self._due_indices.add(index)
        later_us = [item for item in known.repetition_times_us if time_us <= item <= now_us] if known else []
        position = self._positions[index] = _Position(reading, later_us)
        for repetition_us in later_us if is_change else ():
            # That repetition was false. A second value for its identity makes it a conflict, which is never trusted.
            self._append_reading(reading._replace(event_time_us=repetition_us))
            self._repeat_position(position, repetition_us + 1)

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


def _validate_stamp(event_time_us: int | None, quality: int) -> None:
    if event_time_us is not None and not (
        isinstance(event_time_us, numbers.Integral) and 0 < event_time_us < MAX_EVENT_TIME_US - MAX_OFFSET_US
    ):
        raise InvalidInputError(
            f"event_time_us={event_time_us!r} is invalid; expected an integer count of microseconds since 1970"
        )
    if not isinstance(quality, int) or not 0 <= quality <= 0xFF:
        raise InvalidInputError(f"quality={quality!r} is invalid; expected a combination of Quality flags")
