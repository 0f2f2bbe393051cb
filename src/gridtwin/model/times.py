"""Times in microseconds since the Unix epoch, and their RFC 3339 text."""

import time
from datetime import UTC, datetime, timedelta

from gridtwin.errors import InvalidInputError

_EPOCH = datetime(1970, 1, 1, tzinfo=UTC)
_MICROSECOND = timedelta(microseconds=1)
MAX_TIME_US = (datetime.max.replace(tzinfo=UTC) - _EPOCH) // _MICROSECOND
_MONOTONIC_CLOCK_ID = getattr(time, "CLOCK_BOOTTIME", time.CLOCK_MONOTONIC)


def get_system_time_us() -> int:
    """Return this machine's wall clock. Nodes take event times from the cluster clock instead."""
    return time.time_ns() // 1000


def get_monotonic_time_us() -> int:
    """Return a monotonic time that, on Linux, also advances while the machine is suspended."""
    return time.clock_gettime_ns(_MONOTONIC_CLOCK_ID) // 1000


def format_time(time_us: int) -> str:
    """Return UTC text with milliseconds, or with microseconds where milliseconds would lose precision."""
    precision = "microseconds" if time_us % 1000 else "milliseconds"
    return (_EPOCH + int(time_us) * _MICROSECOND).isoformat(timespec=precision).replace("+00:00", "Z")


def format_optional_time(time_us: int | None) -> str | None:
    return None if time_us is None else format_time(time_us)


def parse_time(text: str, parameter: str = "time") -> int:
    """Parse a time with an explicit UTC offset. `parameter` names the input in error messages."""
    try:
        parsed = datetime.fromisoformat(text.strip().upper())
    except ValueError:
        raise InvalidInputError(
            f"{parameter}={text[:80]!r} is not an RFC 3339 time; expected for example 2027-01-08T12:00:00.250Z"
        ) from None
    if parsed.tzinfo is None:
        raise InvalidInputError(f"{parameter}={text[:80]!r} has no UTC offset; expected a suffix such as Z or +01:00")
    time_us = (parsed - _EPOCH) // _MICROSECOND
    if not 0 <= time_us <= MAX_TIME_US:
        raise InvalidInputError(f"{parameter}={text[:80]!r} is out of range; expected a UTC year from 1970 to 9999")
    return time_us
