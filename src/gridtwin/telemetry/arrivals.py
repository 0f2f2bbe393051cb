"""Measures how long the flushes of a shard's gateways take to become visible on one replica."""

import numpy as np

from gridtwin.arrays import Int64Array
from gridtwin.model.sensors import MAX_READING_AGE_US

MAX_ADVANCE_US = 350_000
"""A gateway whose reported time advances by more at once flushes too rarely for the as-of time to wait for it."""
MAX_SILENCE_US = 500_000
DELAYED_SHARE = 0.15
"""Below the share of late gateways at which a sequencer discards an attempt."""
TOLERATED_LATE_COUNT = 2
"""So many late gateways never hold the as-of time back, however few there are."""


class ArrivalMeter:
    """A frame shows only that a gateway is late. This also tells how much less as-of lag would be enough."""

    def __init__(self) -> None:
        self.delay_us = 0
        """The delay that DELAYED_SHARE of the gateways exceed. Silent and slowly flushing ones count as punctual."""
        self._sampled_at_us = 0
        self._until_us = self._delay_us = self._arrived_at_us = np.zeros(0, np.int64)

    def record_sample(self, now_us: int, reported_until_us: Int64Array) -> None:
        """Call this more often than gateways flush, with the newest time that each has reported."""
        if len(reported_until_us) != len(self._until_us):
            self._until_us = reported_until_us
            self._delay_us, self._arrived_at_us = np.zeros((2, len(reported_until_us)), np.int64)
        advance_us, self._until_us = reported_until_us - self._until_us, reported_until_us
        delay_us = (now_us + self._sampled_at_us) // 2 - reported_until_us
        self._sampled_at_us = now_us
        is_awaited = (advance_us <= MAX_ADVANCE_US) & (delay_us <= MAX_READING_AGE_US)
        np.copyto(self._delay_us, delay_us * is_awaited, where=advance_us > 0)
        self._arrived_at_us[advance_us > 0] = now_us
        if len(delays_us := self._delay_us * (now_us - self._arrived_at_us <= MAX_SILENCE_US)):
            rank = min(int((1 - DELAYED_SHARE) * len(delays_us)), len(delays_us) - 1 - TOLERATED_LATE_COUNT)
            self.delay_us = max(int(np.partition(delays_us, rank)[rank]), 0) if rank >= 0 else 0
