"""Deduplicates and pages tables of stored readings (STORED_READING_DTYPE)."""

import numpy as np

from gridtwin.arrays import BoolArray, RecordArray

MIN_ROW_LIMIT = 2000
"""A page has at most this many rows or `limit`, whichever is more, even if that divides the values of one identity."""

PageCursor = tuple[int, ...]
"""The event time and the sensor key of a page's last row, and the bits of its value if that is in conflict."""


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
    # The other values of an identity can be on another page.
    distinct["is_conflict"] = np.maximum.reduceat(readings["is_conflict"], np.flatnonzero(is_first))
    distinct["is_conflict"] |= is_repeated | np.append(is_repeated[1:], False)
    return distinct


def truncate_page(readings: RecordArray, limit: int) -> tuple[RecordArray, bool]:
    """Return the first `limit` identities of the deduplicated `readings`, and whether there were more rows."""
    distinct = deduplicate_readings(readings)
    starts = np.flatnonzero(_find_identity_starts(distinct))
    row_count = min(int(starts[limit]) if len(starts) > limit else len(distinct), max(limit, MIN_ROW_LIMIT))
    return distinct[:row_count], row_count < len(distinct)


def create_cursor(page: RecordArray) -> PageCursor:
    identity = int(page["event_time_us"][-1]), int(page["sensor_index"][-1])
    return (*identity, int(page["value"].view("<u4")[-1])) if page["is_conflict"][-1] else identity


def is_after_cursor(readings: RecordArray, cursor: PageCursor) -> BoolArray:
    time_us, sensor, *value_bits = cursor
    is_later = readings["sensor_index"] > sensor
    if value_bits:
        is_later |= (readings["sensor_index"] == sensor) & (readings["value"].view("<u4") > value_bits[0])
    return np.asarray(np.where(readings["event_time_us"] == time_us, is_later, readings["event_time_us"] > time_us))


def select_after_cursor(readings: RecordArray, cursor: PageCursor) -> RecordArray:
    """Return a copy of the rows after `cursor`. Those that continue its identity are in conflict."""
    selected = readings[is_after_cursor(readings, cursor)]
    selected["is_conflict"] |= (selected["event_time_us"] == cursor[0]) & (selected["sensor_index"] == cursor[1])
    return selected


def _find_identity_starts(readings: RecordArray) -> BoolArray:
    is_first = np.ones(len(readings), np.bool_)
    is_first[1:] = (np.diff(readings["event_time_us"]) != 0) | (np.diff(readings["sensor_index"]) != 0)
    return is_first
