"""The replay's as-of lag: that of release 0.4.0, which needs only frames. The cluster follows watermarks instead.

A frame that mixes late and punctual gateways describes no grid that ever existed. A gateway's *lateness* is the
age of a flush that has just arrived, so neither an outage nor the wait for a slow gateway's next flush delays anything.
See journal/as-of-lag.md.
"""

import math
from collections import deque
from collections.abc import Iterable, Mapping

import numpy as np

from gridtwin.model.frame import Frame
from gridtwin.model.sensors import MAX_READING_AGE_US
from gridtwin.pipeline.lateness import MAX_EXTRA_LAG_US
from gridtwin.telemetry.watermark import TOLERATED_LATE_COUNT, TOLERATED_LATE_SHARE

LATENESS_BOUNDS_US = (*(round(20_000 * 1.5**index) for index in range(11)), MAX_READING_AGE_US)
"""The upper bounds of a histogram's bins. The first bin counts as punctual."""
MAX_AWAITED_AGE_US = 150_000
"""The as-of time waits for a gateway's next flush only if it has never been further behind for SLOW_MEMORY_US."""
SLOW_MEMORY_US = 60_000_000
"""Longer than MAX_HOLD_S: an extra lag makes slow gateways look faster, and waiting for those would add more."""
WINDOW_S = 2.0
"""Lateness is ignored unless it affects half of the attempts of this period, or has just been found to persist."""
MIN_WINDOW_ATTEMPT_COUNT = 4
MIN_HOLD_S = 3.0
MAX_HOLD_S = 24.0
MAX_PUBLISHED_LATE_SHARE = 0.2
MAX_DISCARD_COUNT = 2
"""The most consecutive attempts that are discarded for late gateways, so that versions never stop."""


class LatenessMeter:
    """Compares a worker's frames with those of its previous attempt."""

    def __init__(self) -> None:
        self._areas: list[int] = []
        self._as_of_us = 0
        self._age_us = self._far_behind_at_us = np.zeros(0, np.int64)

    def count_gateways(self, as_of_us: int, frames: Mapping[int, Frame | None]) -> list[int]:
        """Return the histogram of the gateways' lateness, or [] if the previous attempt had other areas."""
        ages_us = {area: frame.gateway_age_us for area, frame in frames.items() if frame is not None}
        age_us = np.concatenate([np.zeros(0, np.int64), *ages_us.values()])
        previous_areas, self._areas = self._areas, list(ages_us)
        previous_age_us, self._age_us = self._age_us, age_us
        elapsed_us, self._as_of_us = as_of_us - self._as_of_us, as_of_us
        if previous_areas != self._areas or len(previous_age_us) != len(age_us):
            self._far_behind_at_us = np.full(len(age_us), as_of_us - SLOW_MEMORY_US)
            return []
        self._far_behind_at_us[previous_age_us > MAX_AWAITED_AGE_US] = as_of_us
        # A gateway that had reached the previous as-of time seems to advance whenever that time passes its last flush.
        is_slow = (previous_age_us == 0) & (as_of_us - self._far_behind_at_us < SLOW_MEMORY_US)
        is_late = (age_us < previous_age_us + elapsed_us) & (age_us <= LATENESS_BOUNDS_US[-1]) & ~is_slow
        bins = np.searchsorted(LATENESS_BOUNDS_US, age_us * is_late)
        return list(np.bincount(bins, minlength=len(LATENESS_BOUNDS_US)).tolist())


class LagController:
    """Chooses the time by which the as-of time trails the clock beyond `as_of_lag_ms`.

    Frames do not show how early punctual gateways are. So a raised lag ends after a hold time without lateness, and the
    hold time doubles if lateness then returns.
    """

    def __init__(self) -> None:
        self._attempts: deque[tuple[float, bool]] = deque()
        self.extra_lag_us, self._hold_s, self._held_until_s = 0, MIN_HOLD_S, -math.inf
        self._is_raised = False
        self._discard_count = 0

    def record_attempt(self, now_s: float, extra_lag_us: int, histograms: Iterable[list[int]]) -> bool:
        """Update `extra_lag_us`, and return whether the attempt's frames were complete enough to be published.

        `extra_lag_us` is what the attempt used, and `histograms` are its workers' from `count_gateways`.
        """
        counts = [sum(column) for column in zip(*filter(None, histograms), strict=True)]
        self._update_lag(now_s, extra_lag_us, counts)
        if not self._is_raised:
            self.extra_lag_us = 0
        is_mixed = sum(counts[1:]) > max(MAX_PUBLISHED_LATE_SHARE * sum(counts), TOLERATED_LATE_COUNT)
        is_discarded = is_mixed and extra_lag_us < MAX_EXTRA_LAG_US and self._discard_count < MAX_DISCARD_COUNT
        self._discard_count = self._discard_count + 1 if is_mixed else 0
        return not is_discarded

    def _update_lag(self, now_s: float, extra_lag_us: int, counts: list[int]) -> None:
        tolerated_count = max(TOLERATED_LATE_SHARE * sum(counts), TOLERATED_LATE_COUNT)
        last_bin = next((index for index in range(len(counts)) if sum(counts[index + 1 :]) <= tolerated_count), 0)
        attempts = self._attempts
        attempts.append((now_s, last_bin > 0))
        while len(attempts) > MIN_WINDOW_ATTEMPT_COUNT and attempts[0][0] < now_s - WINDOW_S:
            attempts.popleft()
        if self._is_raised and now_s >= self._held_until_s and not any(is_late for _, is_late in attempts):
            self._is_raised, self._held_until_s = False, now_s
        has_returned = self._is_raised or now_s < self._held_until_s + WINDOW_S
        is_persistent = 2 * sum(is_late for _, is_late in attempts) >= max(len(attempts), MIN_WINDOW_ATTEMPT_COUNT)
        if last_bin == 0 or not (has_returned or is_persistent):
            return
        if not self._is_raised:
            self._hold_s = min(2 * self._hold_s, MAX_HOLD_S) if has_returned else MIN_HOLD_S
            self._is_raised = True
        required_us = min(extra_lag_us + LATENESS_BOUNDS_US[last_bin], MAX_EXTRA_LAG_US)
        self.extra_lag_us, self._held_until_s = max(self.extra_lag_us, required_us), now_s + self._hold_s
