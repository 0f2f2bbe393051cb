"""Decides how far the as-of time may trail the clock, without I/O or a clock. See journal/very-late-gateways.md."""

import math
from collections.abc import Collection

from gridtwin.model.gateways import MAX_LATENESS_US
from gridtwin.model.sensors import MAX_READING_AGE_US
from gridtwin.telemetry.messages import ShardProgress

MAX_EXTRA_LAG_US = 1_500_000
"""The lag adds to the time for which a position can be shown wrong, which must stay below 5 s. A version with more
extra lag has no positions."""
MAX_EXTENDED_LAG_US = 3_500_000
"""Of the whole lag. It leaves 1.5 s for an attempt and the interval to the next, before a version is stale."""
MIN_VERY_LATE_SHARE = 0.75


class LagLimit:
    """The limit is extended while most gateways are so late that they would count as silent at the usual one.

    The extension keeps their analog values, and gives up all positions, which could be shown wrong for too long.
    """

    def __init__(self, min_lag_us: int) -> None:
        self.may_extend = False
        """Whether every worker withholds the positions of such a version."""
        self.is_held = False
        """Most of the very late gateways have just stopped, as in a stall of the log. The lag must not shrink, because
        it regrows only as fast as time passes."""
        self._min_lag_us = min_lag_us
        self._very_late_count = 0
        """The highest of the present extension, or 0 without one."""
        self._counted_at_s = -math.inf

    @property
    def max_extra_lag_us(self) -> int:
        is_extended = self.may_extend and self._very_late_count > 0
        return max(MAX_EXTRA_LAG_US, is_extended * (MAX_EXTENDED_LAG_US - self._min_lag_us))

    @property
    def very_late_delay_us(self) -> int:
        """A gateway whose flushes take longer is very late. It is lower during an extension, for hysteresis."""
        return self._min_lag_us + MAX_EXTRA_LAG_US + MAX_LATENESS_US // (2 if self._very_late_count else 1)

    def record_progress(self, shards: Collection[ShardProgress], now_s: float) -> None:
        """`shards` has the newest progress of each shard that answers."""
        gateway_count = sum(item.gateway_count for item in shards)
        is_recent = now_s - self._counted_at_s < MAX_READING_AGE_US / 1e6
        self.is_held = is_recent and 2 * gateway_count < self._very_late_count
        if not self.is_held:
            count = sum(item.very_late_count for item in shards)
            is_extended = count >= MIN_VERY_LATE_SHARE * gateway_count
            self._very_late_count = is_extended * max(count, is_recent * self._very_late_count)
            self._counted_at_s = now_s
