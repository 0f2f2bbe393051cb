"""Converts a device's local time to UTC."""

import bisect
import functools
from datetime import datetime
from zoneinfo import ZoneInfo, ZoneInfoNotFoundError

import numpy as np

from gridtwin.arrays import Int64Array
from gridtwin.errors import InvalidInputError
from gridtwin.jit import compile_inline_kernel
from gridtwin.protocol.batch import MAX_CLOCK_LEAD_US

_START_S, _END_S, _WEEK_S = 946_684_800, 4_102_444_800, 7 * 86_400
"""The years 2000 to 2099, which are those of IEC 60870-5."""
_END_US = 1 << 62


@functools.cache
def list_offsets(time_zone: str) -> Int64Array:
    """Return (UTC start, offset) in microseconds for each period with one offset, and a last row for the end."""
    try:
        zone = ZoneInfo(time_zone)
    except (ZoneInfoNotFoundError, ValueError, OSError):
        raise InvalidInputError(f"{time_zone=} is unknown; expected an IANA name such as Europe/Berlin") from None

    def get_offset_s(time_s: int) -> int:
        offset = datetime.fromtimestamp(time_s, zone).utcoffset()
        return round(offset.total_seconds()) if offset else 0

    rows = [(0, get_offset_s(_START_S))]
    for start_s in range(_START_S, _END_S, _WEEK_S):
        if (offset_s := get_offset_s(start_s + _WEEK_S)) != rows[-1][1]:
            times_s = range(start_s, start_s + _WEEK_S + 1)
            index = bisect.bisect(times_s, False, key=lambda time_s: get_offset_s(time_s) != rows[-1][1])
            rows.append((times_s[index], offset_s))
    return np.concatenate([np.array(rows, np.int64) * 1_000_000, [[_END_US, 0]]])


@compile_inline_kernel
def convert_to_utc(offsets: Int64Array, local_us: int, is_summer_time: bool, now_us: int) -> int:
    """Return 0 for a time that the zone skips.

    A time in the repeated hour is the earlier one if it is marked as summer time, or if the later one is still to come.
    """
    low, high = 0, len(offsets) - 1
    while high - low > 1:
        middle = (low + high) // 2
        low, high = (middle, high) if offsets[middle, 0] + offsets[middle, 1] <= local_us else (low, middle)
    time_us: int = local_us - offsets[low, 1]
    if time_us >= offsets[low + 1, 0]:
        return 0
    is_repeated = low > 0 and local_us - offsets[low - 1, 1] < offsets[low, 0]
    if is_repeated and (is_summer_time or time_us > now_us + MAX_CLOCK_LEAD_US):
        time_us = local_us - offsets[low - 1, 1]
    return time_us
