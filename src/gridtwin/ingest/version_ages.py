"""Limits replay by what it adds to the age at which versions are committed. It does no I/O and reads no clock.

That age includes every resource that replay can share with the live path, also those of other nodes. See
journal/admission-control.md.
"""

import math

MIN_RATE = 80_000.0
"""In readings per second and per log node."""
RATE_STEP = 20_000.0
PROMPT_AGE_S = 0.2
"""Up to this mean age, freshness meets its target."""
ALLOWED_FRACTION = 0.08
ALLOWED_DEVIATION_COUNT = 1.5
"""Of the smoothed age without replay, so that replay does not take the blame for a cluster's own jitter."""
MAX_AGE_RATIO = 1.5
"""A sample counts as at most this multiple of the limit, so that one stall is soon forgotten."""


class VersionAgeLimit:
    def __init__(self) -> None:
        self.readings_per_s = math.inf
        self._age_s = self._slow_age_s = self._baseline_s = self._deviation_s = 0.0

    def record_age(self, age_s: float, replay_readings_per_s: float) -> None:
        """Call this about three times a second. `replay_readings_per_s` is 0 without demand for credit."""
        if not self._baseline_s:
            self._age_s = self._slow_age_s = self._baseline_s = age_s
        allowed_s = max(ALLOWED_FRACTION * self._baseline_s, ALLOWED_DEVIATION_COUNT * self._deviation_s)
        limit_s = max(self._baseline_s + allowed_s, PROMPT_AGE_S)
        self._age_s += 0.3 * (min(age_s, MAX_AGE_RATIO * limit_s) - self._age_s)
        self._slow_age_s += 0.02 * (self._age_s - self._slow_age_s)
        if replay_readings_per_s <= MIN_RATE:  # Then the age is that of the live traffic.
            self._deviation_s += 0.03 * (abs(self._age_s - self._baseline_s) - self._deviation_s)
            self._baseline_s += 0.04 * (self._age_s - self._baseline_s)
            self._slow_age_s = self._baseline_s
        else:
            self._baseline_s = min(self._baseline_s, self._slow_age_s)
        if self._age_s > limit_s:
            self.readings_per_s = max(MIN_RATE, 0.7 * min(self.readings_per_s, replay_readings_per_s))
        else:
            self.raise_limit()

    def raise_limit(self) -> None:
        self.readings_per_s = 1.08 * self.readings_per_s + RATE_STEP
