"""Limits how long a small residual may wait for its search, so that overload costs coverage and not correctness."""

import numpy as np

from gridtwin.arrays import RecordArray
from gridtwin.estimation.parameters import MAX_CONFLICT_US


class ConflictTimer:
    def __init__(self, row_count: int) -> None:
        self._durations_us = np.zeros(row_count, np.int64)
        self._has_conflict, self._as_of_us = False, 0

    def find_overdue_rows(self, scores: RecordArray | None, as_of_us: int) -> RecordArray | None:
        """Return the `scores` of the rows whose conflict would be too old by the next version; None without any.

        `scores` are an attempt's large normalized residuals, or None if it has none.
        """
        interval_us, self._as_of_us = min(max(as_of_us - self._as_of_us, 0), MAX_CONFLICT_US), as_of_us
        had_conflict, self._has_conflict = self._has_conflict, scores is not None
        if scores is None:
            return None
        self._durations_us = (self._durations_us * had_conflict + interval_us) * (scores > 0)
        is_overdue = self._durations_us > MAX_CONFLICT_US
        return scores * is_overdue if is_overdue.any() else None
