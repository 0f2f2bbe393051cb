"""Limits replay by what it adds to the age at which versions are committed. It does no I/O and reads no clock.

That age includes every resource that replay can share with the live path, also those of other nodes. See
journal/admission-control.md.
"""

import math
import statistics
from collections import deque

MIN_RATE = 80_000.0
"""In readings per second and per log node."""
RATE_STEP = 20_000.0
PROMPT_AGE_S = 0.2
"""Up to this mean age, freshness meets its target."""
ALLOWED_FRACTION = 0.08
ALLOWED_JITTER_FACTOR = 1.75
"""Replay must not take the blame for a cluster's own jitter: the median change of the age in JITTER_LAG samples."""
JITTER_LAG = 3
MAX_AGE_RATIO = 1.5
"""A sample counts as at most this multiple of the limit, so that one stall is soon forgotten."""
BASELINE_SAMPLE_COUNT = 60


class VersionAgeLimit:
    def __init__(self) -> None:
        self.readings_per_s = math.inf
        self._age_s = self._slow_age_s = 0.0
        self._baseline_ages_s: deque[float] = deque(maxlen=BASELINE_SAMPLE_COUNT)
        """Smoothed ages without replay. Their median ignores the cluster's start and the reconnection itself."""

    def record_age(self, age_s: float, replay_readings_per_s: float) -> None:
        """Call this about three times a second. `replay_readings_per_s` is 0 without demand for credit."""
        if not (ages_s := self._baseline_ages_s):
            ages_s.append(age_s)
            self._age_s = self._slow_age_s = age_s
        baseline_s = statistics.median(ages_s)
        changes_s = [abs(ages_s[index] - ages_s[index - JITTER_LAG]) for index in range(JITTER_LAG, len(ages_s))]
        allowed_s = max(ALLOWED_FRACTION * baseline_s, ALLOWED_JITTER_FACTOR * statistics.median(changes_s or [0.0]))
        limit_s = max(baseline_s + allowed_s, PROMPT_AGE_S)
        self._age_s += 0.3 * (min(age_s, MAX_AGE_RATIO * limit_s) - self._age_s)
        self._slow_age_s += 0.02 * (self._age_s - self._slow_age_s)
        if replay_readings_per_s <= MIN_RATE or self._slow_age_s < (1 - ALLOWED_FRACTION) * baseline_s:
            ages_s.append(self._age_s)  # The age is that of the live traffic, or that has become lighter.
        if self._age_s > limit_s:
            self.readings_per_s = max(MIN_RATE, 0.85 * min(self.readings_per_s, replay_readings_per_s))
        else:
            self.raise_limit()

    def raise_limit(self) -> None:
        self.readings_per_s = 1.08 * self.readings_per_s + RATE_STEP
