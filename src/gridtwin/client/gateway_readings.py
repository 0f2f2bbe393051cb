"""Collects a gateway's readings by sensor ID, and repeats the positions of its on-change breakers."""

import array
import math
import numbers
from collections.abc import Iterable
from dataclasses import dataclass
from typing import TYPE_CHECKING, NamedTuple

import numpy as np

from gridtwin.arrays import Int64Array, RecordArray
from gridtwin.client.gateway_repetition_archive import RepetitionArchive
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
from gridtwin.protocol.gateway import SensorTable, hash_definitions

if TYPE_CHECKING:
    from gridtwin.client.gateway_arrays import Columns, RowBuffer

REPETITION_DELAY_US = 1_000_000
"""A repetition has an event time this far in the past, because a later change may not have been reported yet."""
RECOVERY_DURATION_US = 3_000_000
"""After a pause or a step of the clock, the application has this long to report changes before any repetition."""
MIN_RECENT_COUNT, MAX_RECENT_COUNT = 16, 32
"""Once a position has MAX_RECENT_COUNT repetitions, all but the last MIN_RECENT_COUNT of each move to the archive."""
MAX_VALUE = float(np.finfo(np.float32).max)
ROW_DTYPE = np.dtype([("wire_index", "<i4"), ("event_time_us", "<i8"), ("value", "<f8"), ("quality", "<i4")])
"""The fields of `Reading`."""
IS_BREAKER, HAS_RULES = 1, 2
"""The traits of a wire index. With HAS_RULES its position is repeated, or its ID names another index now."""

_POSITIONS = {position.name.lower(): float(position) for position in Position}
_POSITION_NAMES = {number: name for name, number in _POSITIONS.items()}
_INTEGRITY_PERIOD_US = INTEGRITY_INTERVAL_US - REPETITION_DELAY_US
_FUTURE = int(Quality.FUTURE)
_UNSYNCHRONIZED = int(Quality.CLOCK_UNSYNCHRONIZED)


class Reading(NamedTuple):
    wire_index: int
    event_time_us: int
    value: float
    quality: int


@dataclass(slots=True)
class _Position:
    reading: Reading
    step_us: int = 0
    """The sum of the clock's steps since `reading`."""
    min_repetition_us: int = 0

    def get_time_bounds_us(self) -> list[int]:
        """The report is between these times, depending on whether the clock that stamped it has stepped."""
        return sorted((self.reading.event_time_us, self.reading.event_time_us + self.step_us))


@dataclass(slots=True)
class Repetition:
    reading: Reading
    reported_us: int
    """Of the newest report before it. Only a change from then on makes it false."""


Repetitions = dict[int, list[Repetition]]


class Flush(NamedTuple):
    invalidations: list[Batch]
    claimed: list[Batch]
    """With `invalidations`, they complete the flush's interval."""
    unclaimed: list[Batch]
    newest_time_us: int = 0
    """Of a single claimed batch, where that is known without a search."""


class ReadingBuffer:
    def __init__(self, sensors: SensorTable, now_us: int) -> None:
        self._readings: list[Reading] = []
        self._rows: RowBuffer | None = None
        """The readings of `add_columns` that needed no rule of `add_reading`."""
        self._mistimed_readings: list[Reading] = []
        """Their event times do not say when they happened."""
        self._invalidations: list[Reading] = []
        """One for each mistimed reading, at the present time."""
        self._positions: dict[int, _Position] = {}
        self._min_position_times_us: dict[int, int] = {}
        """By wire index, for a position that was dropped. An earlier report is history, however recent it is."""
        self.repetitions: Repetitions = {}
        """By wire index. They outlast the position, since a loss or a gap may be reported before the change."""
        self.archive = RepetitionArchive()
        self.has_unsaved_repetitions = False
        self._new_repetitions: list[Reading] = []
        """They are sent only after `release_repetitions`."""
        self._is_integrity_due = False
        self._due_indices: set[int] = set()
        """Of the positions that await a repetition."""
        self._newest_times_us = array.array("q")
        """By wire index. Only a later reading replaces that one in the cluster."""
        self._wire_indices: dict[str, int] = {}
        self._sensor_ids: list[str] = []
        """By wire index, also where a redefinition has since given the ID to another."""
        self._integrity_time_us = self._gap_end_us = now_us
        self.set_sensors(sensors, now_us)

    def set_sensors(self, sensors: SensorTable, now_us: int) -> None:
        """A later table keeps every wire index of an earlier one, so the buffered readings stay valid."""
        self.sensors = sensors
        self.sensor_table_hash = sensors.compute_hash()
        self.definitions_hash = hash_definitions(sensors.definitions)
        previous_indices = self._wire_indices.values()
        self._wire_indices = {sensor_id: index for index, sensor_id in enumerate(sensors.ids) if sensor_id}
        self._breakers = frozenset(sensors.breakers)
        self._on_change_breakers = frozenset(sensors.on_change_breakers)
        added_count = len(sensors.ids) - len(self._sensor_ids)
        earlier_ids = self._sensor_ids + [""] * added_count
        self._sensor_ids = [name or earlier for name, earlier in zip(sensors.ids, earlier_ids, strict=False)]
        self._newest_times_us = self._newest_times_us + array.array("q", [0] * added_count)
        self._newest_time_view = np.frombuffer(self._newest_times_us, np.int64)
        self._traits = np.array([0 if sensor_id else HAS_RULES for sensor_id in sensors.ids], np.uint8)
        self._traits[sensors.on_change_breakers] |= HAS_RULES
        self._traits[sensors.breakers] |= IS_BREAKER
        for index in (index for index in previous_indices if not sensors.ids[index]):
            # Its ID now names another wire index. If the change is undone, the last report must not count again.
            value = self._positions[index].reading.value if index in self._positions else 0.0
            self._void_sensor(index, value, Quality.COMMUNICATION_LOST, now_us)
        self._positions = {index: item for index, item in self._positions.items() if index in self._on_change_breakers}

    def __len__(self) -> int:
        return len(self._readings) + len(self._mistimed_readings) + (0 if self._rows is None else self._rows.count)

    def get_wire_index(self, sensor_id: str) -> int:
        if (wire_index := self._wire_indices.get(sensor_id)) is None:
            raise InvalidInputError(f"sensor_id={sensor_id!r} is not one of this gateway's sensors")
        return wire_index

    def list_sensor_ids(self, wire_indices: Int64Array) -> list[str]:
        return [self._sensor_ids[index] for index in wire_indices.tolist() if 0 <= index < len(self._sensor_ids)]

    def get_row_buffer(self) -> "RowBuffer":
        """The first call in a process loads the kernels, or compiles them."""
        if self._rows is None:
            from gridtwin.client.gateway_arrays import RowBuffer, warm_up_kernels

            warm_up_kernels()
            self._rows = RowBuffer()
        return self._rows

    def add_columns(self, columns: "Columns", has_times: bool, now_us: int) -> None:
        """Like `add_reading` for each row. The first invalid row raises its error after all others are added."""
        rows, end, first_error = self.get_row_buffer(), 0, None
        while end < len(columns[0]):
            start, end = rows.append_plain_rows(columns, end, has_times, self._traits, self._newest_time_view, now_us)
            if start == end:
                break
            for index, time_us, value, quality in zip(*(column[start:end].tolist() for column in columns), strict=True):
                try:
                    self._add_row(index, value, time_us if has_times else None, quality, now_us)
                except InvalidInputError as error:
                    first_error = first_error or error
        if first_error is not None:
            raise first_error

    def _add_row(self, index: int, value: float, event_time_us: int | None, quality: int, now_us: int) -> None:
        if not 0 <= index < len(self._sensor_ids):
            raise InvalidInputError(f"sensor_indices has {index}; expected a result of get_sensor_indices")
        sensor_id = self._sensor_ids[index]
        is_position = self._wire_indices.get(sensor_id) in self._breakers and value in _POSITION_NAMES
        self.add_reading(sensor_id, _POSITION_NAMES[value] if is_position else value, event_time_us, quality, now_us)

    def add_reading(
        self, sensor_id: str, value: float | str, event_time_us: int | None, quality: int, now_us: int
    ) -> None:
        """A report that is invalid, or has no usable time, also ends the use of the sensor's earlier reports."""
        wire_index = self.get_wire_index(sensor_id)
        try:
            _validate_stamp(event_time_us, quality)
            number = self._convert_value(wire_index, value)
        except InvalidInputError:
            self._void_sensor(wire_index, 0.0, Quality.INVALID, now_us)
            raise
        time_us = self._create_stamp(wire_index, now_us) if event_time_us is None else int(event_time_us)
        reading = Reading(wire_index, time_us, number, quality := int(quality))
        is_mistimed = time_us > now_us + MAX_CLOCK_LEAD_US or bool(quality & _FUTURE)
        if quality & _UNSYNCHRONIZED:
            is_mistimed |= time_us < max(now_us - MAX_CLOCK_LEAD_US, self._newest_times_us[wire_index])
        if is_mistimed:
            self._mistimed_readings.append(reading)
            quality = quality & ~_FUTURE | _UNSYNCHRONIZED
            invalidation = Reading(wire_index, self._create_stamp(wire_index, now_us), number, quality)
            self._drop_position(wire_index, invalidation.event_time_us + 1)
            self._append_reading(invalidation, self._invalidations)
            return
        if quality & _UNSYNCHRONIZED:
            self._drop_position(wire_index, time_us + 1)
        elif wire_index in self._on_change_breakers:
            is_successor = wire_index in self._positions
            position = self._update_position(reading, event_time_us is None, now_us)
            self._retract_repetitions(reading, position, is_successor and position is not None, now_us)
        self._append_reading(reading)

    def forget_positions(self, sensor_ids: Iterable[str] | None = None) -> None:
        """Stop repeating the positions of `sensor_ids`, or by default all."""
        indices = self._positions if sensor_ids is None else (self._wire_indices.get(name, -1) for name in sensor_ids)
        for index in list(indices):
            if (position := self._positions.get(index)) is not None:
                self._drop_position(index, position.get_time_bounds_us()[0])

    def request_repetitions(self) -> None:
        self._is_integrity_due = True

    def record_gap(self, end_us: int) -> None:
        """The cluster voids the reports before `end_us`, so the known positions need a later repetition."""
        self._gap_end_us = end_us
        self.request_repetitions()

    def record_step(self, step_us: int, now_us: int) -> None:
        for position in self._positions.values():
            position.step_us += step_us
        for index in self._min_position_times_us:
            self._min_position_times_us[index] += min(step_us, 0)
        # A repetition waits until the clock has passed the sensor's newest reading, unless that takes too long.
        self._newest_time_view[self._newest_time_view > now_us + _INTEGRITY_PERIOD_US] = 0

    def suspend_repetitions(self, now_us: int) -> None:
        for position in self._positions.values():
            position.min_repetition_us = now_us + RECOVERY_DURATION_US - REPETITION_DELAY_US

    def add_repetitions(self, now_us: int) -> None:
        """Add a new repetition for each position that is due one."""
        if not 0 <= now_us - self._integrity_time_us < _INTEGRITY_PERIOD_US:
            self._integrity_time_us = now_us
            self.request_repetitions()
        if self._is_integrity_due:
            self._due_indices, self._is_integrity_due = set(self._positions), False
            self._archive_repetitions()
        time_us = now_us - REPETITION_DELAY_US
        for index in sorted(self._due_indices) if time_us >= self._gap_end_us else ():
            if (position := self._positions.get(index)) is not None:
                if time_us <= max(position.min_repetition_us, self._newest_times_us[index]):
                    continue
                self._repeat_position(position, time_us)
            self._due_indices.remove(index)

    def take_new_repetitions(self) -> list[Reading]:
        readings, self._new_repetitions = self._new_repetitions, []
        return readings

    def release_repetitions(self, readings: list[Reading]) -> None:
        self._readings += readings

    def take_batches(self, now_us: int, reported_until_us: int, epoch_start_us: int) -> Flush:
        """Empty the buffer for a flush that claims (reported_until_us, now_us]. No batch is both recent and old."""
        if not len(self):
            return Flush([], [], [])
        recent_us, max_us = now_us - MAX_READING_AGE_US, now_us + MAX_CLOCK_LEAD_US
        min_claimed_us = max(min(recent_us, reported_until_us), epoch_start_us - MAX_CLOCK_LEAD_US)
        readings, mistimed, invalidations = self._readings, self._mistimed_readings, self._invalidations
        self._readings, self._mistimed_readings, self._invalidations = [], [], []
        if self._rows is None:
            rows = np.array(readings + mistimed, ROW_DTYPE)
        else:
            if readings or mistimed:
                self._rows.append_readings(readings + mistimed)
            if not mistimed and (result := self._rows.take_batch(min_claimed_us)):
                return Flush([], [result[0]], [], result[1])
            rows = self._rows.take_rows()
        is_claimed = rows["event_time_us"] >= min_claimed_us
        is_claimed[len(rows) - len(mistimed) :] = False
        groups = np.where(is_claimed, -1, np.digitize(rows["event_time_us"], [recent_us, max_us + 1]))
        unclaimed = [batch for group in range(3) for batch in _encode_rows(rows[groups == group])]
        return Flush(_encode_rows(np.array(invalidations, ROW_DTYPE)), _encode_rows(rows[is_claimed]), unclaimed)

    def _create_stamp(self, wire_index: int, now_us: int) -> int:
        """Return the present time, or the next after the sensor's newest reading if that is slightly ahead."""
        time_us = self._newest_times_us[wire_index] + 1
        return time_us if now_us < time_us <= now_us + MAX_CLOCK_LEAD_US else now_us

    def _append_reading(self, reading: Reading, target: list[Reading] | None = None) -> None:
        (self._readings if target is None else target).append(reading)
        if reading.event_time_us > self._newest_times_us[reading.wire_index]:
            self._newest_times_us[reading.wire_index] = reading.event_time_us

    def _void_sensor(self, wire_index: int, value: float, quality: int, now_us: int) -> None:
        """Add a flagged reading at the present time, so that no claim confirms an earlier report."""
        time_us = self._create_stamp(wire_index, now_us)
        self._drop_position(wire_index, time_us + 1)
        self._append_reading(Reading(wire_index, time_us, value, quality))

    def _drop_position(self, wire_index: int, min_time_us: int) -> None:
        """Stop repeating the position, until a report from `min_time_us` on gives another."""
        self._positions.pop(wire_index, None)
        if wire_index in self._on_change_breakers:
            self._min_position_times_us[wire_index] = max(min_time_us, self._min_position_times_us.get(wire_index, 0))

    def _repeat_position(self, position: _Position, time_us: int) -> None:
        reading = position.reading._replace(event_time_us=time_us)
        self._append_reading(reading, self._new_repetitions)
        self.has_unsaved_repetitions = True
        if not reading.quality:  # A flagged one is never trusted, so it needs no retraction.
            repetition = Repetition(reading, position.get_time_bounds_us()[1])
            self.repetitions.setdefault(reading.wire_index, []).append(repetition)

    def _archive_repetitions(self) -> None:
        if max(map(len, self.repetitions.values()), default=0) < MAX_RECENT_COUNT:
            return
        for index, items in self.repetitions.items():
            items.sort(key=lambda item: item.reading.event_time_us)
            for item in items[:-MIN_RECENT_COUNT]:
                self.archive.add_repetition(index, item.reading.value, item.reported_us, item.reading.event_time_us)
            del items[:-MIN_RECENT_COUNT]
        self.has_unsaved_repetitions = True

    def _update_position(self, reading: Reading, is_stamped_now: bool, now_us: int) -> _Position | None:
        """Return the new position if `reading` is the present one."""
        index, time_us, known = reading.wire_index, reading.event_time_us, self._positions.get(reading.wire_index)
        is_recent = time_us >= now_us - MAX_READING_AGE_US
        if known is None:
            is_outdated = not is_stamped_now and time_us < self._min_position_times_us.get(index, 0)
            if is_outdated or not is_recent:  # It is history, and says nothing about the present position.
                return None
            self._min_position_times_us.pop(index, None)
        elif not is_stamped_now:
            low_us, high_us = known.get_time_bounds_us()
            if time_us == known.reading.event_time_us and reading != known.reading:  # A conflict: neither is trusted.
                self._drop_position(index, low_us + 1)
                return None
            if time_us < low_us:
                return None
            if time_us < high_us and not is_recent:
                if reading[2:] != known.reading[2:]:
                    self._void_sensor(index, reading.value, _UNSYNCHRONIZED, now_us)
                return None
        if not is_recent or time_us <= max(self._gap_end_us, self._newest_times_us[index]):
            self._due_indices.add(index)
        position = self._positions[index] = _Position(reading)
        return position

    def _retract_repetitions(self, reading: Reading, position: _Position | None, is_newest: bool, now_us: int) -> None:
        """Retract the repetitions that `reading` makes false, and repeat `position` after each."""
        index, time_us = reading.wire_index, reading.event_time_us
        repetitions = [
            Repetition(Reading(index, repeated_us, value, 0), reported_us)
            for value, reported_us, repeated_us in self.archive.take_repetitions(index, time_us, is_newest)
        ]
        repetitions += self.repetitions.get(index, [])
        if not repetitions:
            return
        kept = self.repetitions[index] = []
        for item in repetitions:
            is_affected = time_us <= item.reading.event_time_us <= now_us and (is_newest or time_us >= item.reported_us)
            if is_affected:
                item.reported_us, self.has_unsaved_repetitions = time_us, True
            if not is_affected or item.reading[2:] == reading[2:]:
                kept.append(item)
                continue
            # Two values for one identity are a conflict, which is never trusted. A crash may have lost the first.
            self._append_reading(item.reading)
            self._append_reading(reading._replace(event_time_us=item.reading.event_time_us))
            if position is not None:
                self._repeat_position(position, item.reading.event_time_us + 1)

    def _convert_value(self, wire_index: int, value: float | str) -> float:
        sensor_id = self.sensors.ids[wire_index]
        if wire_index in self._breakers:
            # Positions are not accepted as plain numbers: 1 and True would mean open.
            name = value.name.lower() if isinstance(value, Position) else value
            if not isinstance(name, str) or name not in _POSITIONS:
                raise InvalidInputError(f"value={value!r} of {sensor_id=} is invalid; expected one of {[*_POSITIONS]}")
            return _POSITIONS[name]
        if not isinstance(value, numbers.Real) or abs(value) > MAX_VALUE or math.isnan(value):
            raise InvalidInputError(f"value={value!r} of {sensor_id=} is invalid; expected a finite float32 number")
        return float(value)


def _validate_stamp(event_time_us: int | None, quality: int) -> None:
    if event_time_us is not None and not (
        isinstance(event_time_us, numbers.Integral) and 0 < event_time_us < MAX_EVENT_TIME_US - MAX_OFFSET_US
    ):
        raise InvalidInputError(
            f"event_time_us={event_time_us!r} is invalid; expected an integer count of microseconds since 1970"
        )
    if not isinstance(quality, numbers.Integral) or not 0 <= quality <= 0xFF:
        raise InvalidInputError(f"quality={quality!r} is invalid; expected a combination of Quality flags")


def _encode_rows(rows: RecordArray) -> list[Batch]:
    return create_batches(*(rows[name] for name in Reading._fields)) if len(rows) else []
