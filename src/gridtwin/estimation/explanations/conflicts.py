"""Limits how long a value may wait for a search, so that overload costs coverage and not correctness."""

import numpy as np

from gridtwin.arrays import BoolArray, RecordArray
from gridtwin.estimation.network.layout import OPEN, Tables
from gridtwin.estimation.parameters import MAX_CONFLICT_US


def find_unsearched_zeros(tables: Tables, since_us: int) -> BoolArray:
    """Return the buses that read as de-energized, or at which a breaker has opened after `since_us`."""
    ends, is_unsearched = tables.ends, tables.buses["dead_sensor_count"] > 0
    has_opened = ends["is_own"] & (ends["report"] == OPEN) & (ends["opened_at_us"] > since_us)
    is_unsearched[ends["bus"][has_opened]] = True
    return np.asarray(is_unsearched)


class ConflictTimer:
    def __init__(self, row_count: int) -> None:
        self._durations_us = np.zeros(row_count, np.int64)
        self._has_conflict, self._as_of_us = False, 0

    def find_overdue_rows(self, scores: RecordArray | None, as_of_us: int) -> RecordArray | None:
        """Return 1 for the rows whose conflict would be too old by the next version; None without any.

        `scores` are an attempt's large normalized residuals, or None if it has none.
        """
        interval_us, self._as_of_us = min(max(as_of_us - self._as_of_us, 0), MAX_CONFLICT_US), as_of_us
        had_conflict, self._has_conflict = self._has_conflict, scores is not None
        if scores is None:
            return None
        self._durations_us = (self._durations_us * had_conflict + interval_us) * (scores > 0)
        is_overdue = self._durations_us > MAX_CONFLICT_US
        return is_overdue.astype(np.float32) if is_overdue.any() else None
