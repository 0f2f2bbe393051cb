"""Deduplicates and pages tables of stored readings (STORED_READING_DTYPE)."""

import numpy as np

from gridtwin.arrays import BoolArray, RecordArray


def deduplicate_readings(readings: RecordArray) -> RecordArray:
    """Sort by event time, sensor and value, merge the copies of one reading, and mark the conflicts."""
    if not len(readings):
        return readings
    readings = readings[
        np.lexsort((readings["value"].view("<u4"), readings["sensor_index"], readings["event_time_us"]))
    ]
    is_first = _find_identity_starts(readings)
    value_bits = readings["value"].view("<u4")
    is_first[1:] |= value_bits[1:] != value_bits[:-1]
    distinct = readings[is_first]
    distinct["quality"] = np.bitwise_or.reduceat(readings["quality"], np.flatnonzero(is_first))
    is_repeated = ~_find_identity_starts(distinct)
    distinct["is_conflict"] = is_repeated | np.append(is_repeated[1:], False)
    return distinct


def truncate_page(readings: RecordArray, limit: int) -> tuple[RecordArray, bool]:
    """Return the first `limit` identities of the deduplicated `readings`, and whether there were more."""
    distinct = deduplicate_readings(readings)
    starts = np.flatnonzero(_find_identity_starts(distinct))
    return (distinct[: starts[limit]], True) if len(starts) > limit else (distinct, False)


def _find_identity_starts(readings: RecordArray) -> BoolArray:
    is_first = np.ones(len(readings), np.bool_)
    is_first[1:] = (np.diff(readings["event_time_us"]) != 0) | (np.diff(readings["sensor_index"]) != 0)
    return is_first
