"""What every protocol's session delivers: samples of points, and facts about their completeness."""

from enum import IntEnum
from typing import Any, Protocol, TypeAlias

import numpy as np

from gridtwin.arrays import ByteArray
from gridtwin.errors import GridtwinError
from gridtwin.jit import compile_inline_kernel

Record: TypeAlias = Any
"""One row of a RecordArray, which a kernel passes by reference."""

SAMPLE_DTYPE = np.dtype(
    [
        ("key", "<i8"),  # From `create_key`.
        ("time_us", "<i8"),  # In the device's time zone. It counts only with HAS_TIME.
        ("value", "<f8"),  # NaN if the device marks it as missing.
        ("kind", "u1"),
        ("quality", "u1"),
        ("flags", "u1"),
    ],
    align=True,
)
HAS_TIME = 1
HAS_INVALID_TIME = 2
"""The device says that its time is not synchronized, or the time is no date."""
IS_SUMMER_TIME = 4
IS_POLLED = 8
"""The sample is the device's present value, in answer to a snapshot request. Any other sample is an event."""
IS_ZERO_PHASOR = 16
"""The value is missing because it is the angle of a phasor of exactly 0."""

MAX_SAMPLE_COUNT = 1 << 16
SAMPLES = np.zeros(MAX_SAMPLE_COUNT, SAMPLE_DTYPE)
"""All sessions of the event loop decode into this array, which a sink must read before it returns."""

STATION_SHIFT = 47
ALL_STATIONS = -1


class SampleKind(IntEnum):
    ANALOG = 0
    SINGLE = 1
    """0 or 1."""
    DOUBLE = 2
    """A `Position`."""
    STEP = 3


class DeviceError(GridtwinError):
    """A device has violated its protocol or has not answered in time. Its connection must be closed."""


class Sink(Protocol):
    """Receives the results of one device's sessions. A station is a common address or a PMU's ID code."""

    unanswered_counts: dict[int, int]
    """By station, the snapshot requests whose answers the device may still have queued. Its sessions update it."""

    def add_samples(self, count: int) -> None:
        """Read the first `count` rows of SAMPLES."""

    def begin_snapshot(self, station: int) -> None:
        """The present values of `station` have just been requested."""

    def finish_snapshot(self, station: int) -> None:
        """The device will send no more for that request."""

    def declare_loss(self, station: int, quality: int, duration_us: int) -> None:
        """Events of the last `duration_us` may be missing."""

    def confirm_drained(self) -> None:
        """The device had no event queued when it sent what has just been read."""

    def record_silence(self) -> None:
        """The same holds for what is read next, unless the network or this process has stalled."""


class Session(Protocol):
    """The state machine of one connection. It does no I/O and reads no clock; `now_us` is monotonic."""

    output: bytearray
    """The caller sends and clears it after each call."""
    confirmed_us: int
    """The device has answered, and has sent every event, up to this time."""
    skipped_count: int
    """Objects of types that are no input of an estimate. The caller may reset it."""

    def receive_data(self, data: bytes, now_us: int) -> None: ...

    def handle_tick(self, now_us: int) -> None: ...

    def request_snapshot(self) -> None:
        """Poll earlier than scheduled."""

    def format_address(self, key: int) -> str:
        """Return the spelling of `key` in the point list."""


def create_key(station: int, address: int) -> int:
    """Keys sort by station, which has 16 bits."""
    return station << STATION_SHIFT | address


def split_key(key: int) -> tuple[int, int]:
    return divmod(key, 1 << STATION_SHIFT)


@compile_inline_kernel
def write_sample(sample: Record, key: int, time_us: int, value: float, kind: int, quality: int, flags: int) -> None:
    sample["key"], sample["time_us"], sample["value"] = key, time_us, value
    sample["kind"], sample["quality"], sample["flags"] = kind, quality, flags


@compile_inline_kernel
def read_unsigned(data: ByteArray, offset: int, width: int, is_big_endian: bool = False) -> int:
    number = 0
    for index in range(width):
        number = number << 8 | int(data[offset + (index if is_big_endian else width - 1 - index)])
    return number


@compile_inline_kernel
def read_number(data: ByteArray, offset: int, width: int, is_float: bool, is_big_endian: bool = False) -> float:
    """Return a signed integer of 2 or 4 bytes, or an IEEE 754 number of 4 or 8."""
    bits = read_unsigned(data, offset, width, is_big_endian)
    if not is_float:
        return float(bits - (bits >> 8 * width - 1 << 8 * width))
    if width == 4:
        return np.float64(np.uint32(bits).view(np.float32))
    return np.int64(bits).view(np.float64)
