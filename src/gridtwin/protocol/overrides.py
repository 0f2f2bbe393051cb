"""Operator overrides: a crew's report of a breaker position, or the suppression of a sensor.

An override is a log entry of its own, so a cut determines which overrides a frame contains.
"""

import math
from collections import defaultdict
from collections.abc import Callable
from functools import cmp_to_key
from itertools import pairwise
from typing import Literal

import msgspec
import numpy as np

from gridtwin.arrays import RecordArray
from gridtwin.errors import InvalidInputError
from gridtwin.model.sensors import Position, SensorKind
from gridtwin.model.system import System
from gridtwin.protocol.batch import FORMAT_VERSION
from gridtwin.protocol.gateway import PREFIX

OVERRIDE_MESSAGE_TYPE = 128
MAX_OVERRIDE_DURATION_US = 7 * 86_400_000_000
RENEWAL_INTERVAL_US = 86_400_000_000
RENEWAL_LAG_US = 3 * RENEWAL_INTERVAL_US
"""A renewal is dated this far back, so that it never replaces a withdrawal that its writer has not seen yet."""
MAX_TEXT_LENGTH = 500

SUPPRESSION, NO_POSITION = -1, -2
OVERRIDE_DTYPE = np.dtype(
    [
        ("created_at_us", "<i8"),
        ("expires_at_us", "<i8"),
        ("overruled_at_us", "<i8"),
        ("disputed_at_us", "<i8"),
        ("confirmed_at_us", "<i8"),
        ("sensor_index", "<i4"),
        ("position", "<i4"),  # A Position, SUPPRESSION or NO_POSITION.
    ]
)

_FORGET_INTERVAL_US = 86_400_000_000

OverrideKind = Literal["breaker_position", "suppression"]
OverrideSelection = Literal["active", "unexpired", "later"]
"""Each names a `select_` method of `OverrideIndex`."""
_Target = tuple[OverrideKind, int]


class Override(msgspec.Struct, frozen=True):
    """The newest override of one kind and target replaces the earlier ones, also once it has expired.

    To withdraw an override, log another with expires_at_us equal to created_at_us.
    """

    kind: OverrideKind
    sensor_index: int
    """For a breaker position, any sensor of the breaker."""
    author: str
    reason: str
    created_at_us: int
    expires_at_us: int
    position: Literal["open", "closed"] | None = None
    overruled_at_us: int = 0
    """This, `disputed_at_us` and `confirmations_us` are marks, which releases up to 0.4.0 logged in copies of a crew
    report. With this one, the report applies only before that time."""
    disputed_at_us: int = 0
    """A newer status reading has disagreed, though the sensor may be stuck."""
    moved_to_area: int | msgspec.UnsetType = msgspec.UNSET
    """Set in a stored copy that precedes the move of its sensor's gateway. It is for the key that the sensor gets next,
    and applies only in a model in which that key is of this area."""
    is_cancelled: bool | msgspec.UnsetType = msgspec.UNSET
    """True in a copy of an override that a wrong clock has dated: it counts as never logged."""
    confirmations_us: tuple[int, ...] | msgspec.UnsetType = msgspec.UNSET
    """Ascending: flows have shown that no status change up to then was an operation."""
    is_until_withdrawn: bool | msgspec.UnsetType = msgspec.UNSET
    """True for a crew report that the cluster renews before it expires."""
    first_created_at_us: int | msgspec.UnsetType = msgspec.UNSET
    """In a renewal, which is the same report with later times, or a tombstone: the first record's `created_at_us`."""

    @property
    def entered_at_us(self) -> int:
        return min(self.first_created_at_us or self.created_at_us, self.created_at_us)

    @property
    def is_tombstone(self) -> bool:
        """It never applies, and replaces what its first record replaced, after that has left the log's 7 days."""
        return self.entered_at_us < self.created_at_us == self.expires_at_us


def validate_override(system: System, override: Override) -> None:
    sensor = override.sensor_index
    if not 0 <= sensor < len(system.sensors):
        raise InvalidInputError(f"sensor_index={sensor} is invalid; expected 0 to {len(system.sensors) - 1}")
    for name, text in (("author", override.author), ("reason", override.reason)):
        if not text.strip() or len(text) > MAX_TEXT_LENGTH:
            raise InvalidInputError(f"{name} has {len(text.strip())} characters; expected 1 to {MAX_TEXT_LENGTH}")
    duration_us = override.expires_at_us - override.created_at_us
    if not 0 <= duration_us <= MAX_OVERRIDE_DURATION_US:
        raise InvalidInputError(
            f"the override's duration is {duration_us / 1e6:g} s; expected 0 to {MAX_OVERRIDE_DURATION_US // 10**6} s"
        )
    if override.kind == "suppression":
        if override.position is not None:
            raise InvalidInputError(f"position={override.position!r} is invalid for a suppression; expected none")
        return
    if system.sensors.kind[sensor] != SensorKind.BREAKER:
        raise InvalidInputError(f"sensor_id={system.sensors.id[sensor].decode()!r} is not the ID of a breaker")
    if override.position is None and duration_us:
        raise InvalidInputError("position is missing; expected 'open' or 'closed'")


def encode_override(override: Override) -> bytes:
    content = msgspec.json.encode(override)
    return PREFIX.pack(PREFIX.size + len(content), OVERRIDE_MESSAGE_TYPE, FORMAT_VERSION) + content


def is_override(payload: bytes) -> bool:
    return len(payload) > 4 and payload[4] == OVERRIDE_MESSAGE_TYPE


def decode_override(payload: bytes) -> Override:
    return msgspec.json.decode(payload[PREFIX.size :], type=Override)


def get_original(override: Override) -> Override:
    """Return `override` as its author entered it."""
    return msgspec.structs.replace(
        override, overruled_at_us=0, disputed_at_us=0, is_cancelled=msgspec.UNSET, confirmations_us=msgspec.UNSET
    )


def _get_confirmed_at_us(override: Override) -> int:
    return max(override.confirmations_us or (0,))


def create_withdrawal(override: Override, author: str, reason: str, time_us: int) -> Override:
    return Override(override.kind, override.sensor_index, author, reason, time_us, time_us)


def create_exact_withdrawal(override: Override, author: str, reason: str, time_us: int) -> Override:
    """It applies from `time_us` on, but replaces no record that was entered after `override`, as at the partner."""
    withdrawal = create_withdrawal(override, author, reason, time_us)
    return msgspec.structs.replace(withdrawal, first_created_at_us=override.entered_at_us + 1)


def create_renewal(override: Override, now_us: int) -> Override | None:
    """Return the next record, if due: a tombstone unless `override` lasts until withdrawn. Every node gets the same."""
    count = (now_us - RENEWAL_LAG_US - override.created_at_us) // RENEWAL_INTERVAL_US
    if count < 1:
        return None
    time_us = override.created_at_us + count * RENEWAL_INTERVAL_US
    if override.is_until_withdrawn is not True:
        withdrawal = create_withdrawal(override, override.author, override.reason, time_us)
        return msgspec.structs.replace(withdrawal, first_created_at_us=override.entered_at_us)
    return msgspec.structs.replace(
        override,
        created_at_us=time_us,
        expires_at_us=time_us + MAX_OVERRIDE_DURATION_US,
        first_created_at_us=override.entered_at_us,
    )


def is_hand_operated(system: System, sensor: int) -> bool:
    """Return whether `sensor` is a manual point, and no device reports its switch."""
    sensors = system.sensors
    is_same = (sensors.kind == SensorKind.BREAKER) & (system.sensor_target_index == system.sensor_target_index[sensor])
    return bool(sensors.is_manual[sensor] and sensors.is_manual[is_same].all())


def get_target_sensor(system: System, override: Override) -> int:
    """Return the row whose ID names the target: the suppressed sensor, or the breaker's first sensor in `system`."""
    sensor = override.sensor_index
    if override.kind == "suppression" or system.sensors.kind[sensor] != SensorKind.BREAKER:
        return sensor
    return int(system.breakers.sensor_index[system.sensor_target_index[sensor]])


def _get_copy_rank(override: Override) -> tuple[float, ...]:
    """Of the copies of one report, the one with the lowest rank counts."""
    return override.overruled_at_us or math.inf, override.disputed_at_us or math.inf, -_get_confirmed_at_us(override)


def _is_newer(override: Override, other: Override | None) -> bool:
    """A total order, so that the order of arrival does not matter. A renewal precedes whatever was entered later."""
    if other is None:
        return True
    rank, other_rank = ((item.entered_at_us, not item.is_tombstone, item.created_at_us) for item in (override, other))
    if rank != other_rank:
        return rank > other_rank
    original, other_original = get_original(override), get_original(other)
    if original == other_original:
        return _get_copy_rank(override) < _get_copy_rank(other)
    return msgspec.json.encode(original) > msgspec.json.encode(other_original)


def _compare_overrides(item: Override, other: Override) -> int:
    return 1 if _is_newer(item, other) else -1


def _create_row(override: Override) -> tuple[int, ...]:
    if override.kind == "suppression":
        position = SUPPRESSION
    else:
        position = NO_POSITION if override.position is None else Position[override.position.upper()]
    times_us = override.entered_at_us, override.expires_at_us, override.overruled_at_us, override.disputed_at_us
    return *times_us, _get_confirmed_at_us(override), override.sensor_index, position


class OverrideIndex:
    """The overrides in force from a horizon on. Only those created after it cost a frame any work in Python."""

    def __init__(self, horizon_us: int, system: System | None = None) -> None:
        """With `system`, whose rows the overrides have, all sensors of a breaker are one target of crew reports."""
        self.on_record: Callable[[Override], None] | None = None
        """Called with each added record, possibly more than once."""
        self._system = system
        self._horizon_us = horizon_us
        self._pending: set[Override] = set()
        """Created after the horizon."""
        self._newest: dict[_Target, Override] = {}
        """Up to the horizon. One that has ended stays while an earlier one, arriving late, could be in force."""
        self._logged: defaultdict[_Target, set[Override]] = defaultdict(set)
        """Also those that have been replaced, which apply again if their successor is cancelled."""
        self._cancelled: set[Override] = set()
        self._rows: RecordArray = np.zeros(0, OVERRIDE_DTYPE)
        """Starts with a row for each of `_targets`: the part of `_newest` that is in force at the horizon."""
        self._targets: list[_Target] = []
        self._row_indices: dict[_Target, int] = {}
        self._forget_time_us = horizon_us

    def list_records(self) -> list[Override]:
        """Return every record of the last 7 days that is not cancelled, and the cancellations."""
        cancellations = (msgspec.structs.replace(item, is_cancelled=True) for item in self._cancelled)
        return [*(item for items in self._logged.values() for item in items), *cancellations]

    def add_override(self, override: Override) -> None:
        if self.on_record is not None:
            self.on_record(override)
        target = self._get_target(override)
        if override.is_cancelled is True:
            self._cancelled.add(get_original(override))
            self._pending -= (logged := self._logged.pop(target, set()))
            self._newest.pop(target, None)
            self._remove_row(target)
            for item in logged:
                self.add_override(item)
        elif not (self._cancelled and get_original(override) in self._cancelled):
            self._logged[target].add(override)
            self._index_override(override)

    def _index_override(self, override: Override) -> None:
        target = self._get_target(override)
        if override.created_at_us > self._horizon_us:
            self._pending.add(override)
        elif _is_newer(override, self._newest.get(target)):
            self._newest[target] = override
            self._remove_row(target)
            if override.expires_at_us > self._horizon_us:
                index = self._row_indices[target] = len(self._targets)
                self._targets.append(target)
                if index == len(self._rows):
                    self._rows = np.resize(self._rows, 2 * index + 1)
                self._rows[index] = _create_row(override)

    def advance_horizon(self, horizon_us: int) -> None:
        """Declare that no later selection has an as-of time before `horizon_us`."""
        self._horizon_us = horizon_us = max(self._horizon_us, horizon_us)
        pending, self._pending = self._pending, set()
        for override in pending:
            self._index_override(override)
        for index in np.flatnonzero(self._rows["expires_at_us"][: len(self._targets)] <= horizon_us)[::-1].tolist():
            self._remove_row(self._targets[index])
        if horizon_us - self._forget_time_us > _FORGET_INTERVAL_US:
            self._forget_time_us, oldest_us = horizon_us, horizon_us - MAX_OVERRIDE_DURATION_US
            self._newest = {key: item for key, item in self._newest.items() if item.created_at_us > oldest_us}
            logged, self._logged = self._logged, defaultdict(set)
            for target, items in logged.items():
                if recent := {item for item in items if item.created_at_us > oldest_us}:
                    self._logged[target] = recent

    def select_active(self, as_of_us: int) -> list[Override]:
        """Return the overrides that are in force at `as_of_us`, in no defined order."""
        newest = {target: self._newest[target] for target in self._targets} | self._select_pending(as_of_us)
        return [override for override in newest.values() if override.created_at_us <= as_of_us < override.expires_at_us]

    def select_unexpired(self, as_of_us: int) -> list[Override]:
        """Like `select_active`, but with the overrides that are dated later, as they are after a step of the clock."""
        newest = {target: self._newest[target] for target in self._targets} | self._select_pending(math.inf)
        return [item for item in newest.values() if max(as_of_us, item.created_at_us) < item.expires_at_us]

    def select_later(self, as_of_us: int) -> list[Override]:
        """Return every record that was created after `as_of_us`, also withdrawn and replaced ones, oldest first."""
        later = (item for items in self._logged.values() for item in items if item.created_at_us > as_of_us)
        return sorted(later, key=cmp_to_key(_compare_overrides))

    def list_suppressions(self, sensor_index: int) -> list[Override]:
        """Return also those that have ended. Each expires at the latest when the next record replaces it."""
        items = sorted(self._logged.get(("suppression", sensor_index), ()), key=cmp_to_key(_compare_overrides))
        for index, (item, successor) in enumerate(list(pairwise(items))):
            items[index] = msgspec.structs.replace(item, expires_at_us=min(item.expires_at_us, successor.created_at_us))
        return [item for item in items if item.created_at_us < item.expires_at_us]

    def select_active_rows(self, as_of_us: int) -> RecordArray:
        """Return `select_active` as OVERRIDE_DTYPE, for an `as_of_us` at or after the horizon."""
        rows = self._rows[: len(self._targets)]
        if pending := self._select_pending(as_of_us):
            rows = np.append(rows, np.array([*map(_create_row, pending.values())], OVERRIDE_DTYPE))
            rows["expires_at_us"][[self._row_indices[target] for target in pending if target in self._row_indices]] = 0
        return np.compress(as_of_us < rows["expires_at_us"], rows)

    def _get_target(self, override: Override) -> _Target:
        sensor = override.sensor_index if self._system is None else get_target_sensor(self._system, override)
        return override.kind, sensor

    def _select_pending(self, as_of_us: float) -> dict[_Target, Override]:
        newest: dict[_Target, Override] = {}
        for override in self._pending:
            target = self._get_target(override)
            if override.created_at_us <= as_of_us and _is_newer(override, newest.get(target)):
                newest[target] = override
        return newest

    def _remove_row(self, target: _Target) -> None:
        """The last row takes its index."""
        if (index := self._row_indices.pop(target, None)) is not None and (last := self._targets.pop()) != target:
            self._rows[index] = self._rows[len(self._targets)]
            self._targets[index], self._row_indices[last] = last, index
