"""The rate at which a log node grants credit for replay. It does no I/O and reads no clock."""

import math

from gridtwin.ingest.version_ages import VersionAgeLimit

MIN_REPLAY_RATE = 450_000.0
"""In readings per second and per log node. With a minimum, replay also ends on a node that is never idle. The disks'
budget and the limit by the versions' ages, which have their own minimums, can be lower."""
REPLAY_BYTES_PER_READING = 4
"""On the disk."""
MAX_REPLAY_RATE = 20_000_000.0
REPLAY_RATE_STEP = 45_000.0
MAX_REPLAY_LOAD = 0.65
"""Of the event loop, which also serves frames."""
MAX_BASELINE_S = 0.05
MAX_SILENT_INTERVAL_COUNT = 25
"""If no version is committed in this many control intervals, replay is not the cause."""


class _DelayLimit:
    """Tells whether replay has added too much to one stage of the live path.

    The allowed addition is the delay without replay, within `min_excess_s` and `max_excess_s`.
    """

    def __init__(self, min_excess_s: float, max_excess_s: float) -> None:
        self._min_excess_s, self._max_excess_s = min_excess_s, max_excess_s
        self._baseline_s = 0.0

    def update_baseline(self, delay_s: float, weight: float) -> None:
        if delay_s:
            self._baseline_s += weight * (min(delay_s, MAX_BASELINE_S) - self._baseline_s)

    def is_exceeded(self, delay_s: float) -> bool:
        return delay_s > self._baseline_s + max(self._min_excess_s, min(self._baseline_s, self._max_excess_s))


class ReplayRate:
    """Finds the spare capacity by raising the rate until the live path slows down, whatever resource limits it."""

    def __init__(self) -> None:
        self.readings_per_s = MIN_REPLAY_RATE
        self.max_bytes_per_s = math.inf
        """What the disks have to spare."""
        self.live_delay_s = 0.0
        """The third quartile of this node's live commits before the last adjustment, or 0 without any."""
        self.peer_live_delay_s = 0.0
        """The highest of the other replicas. Usually only the shard's writer has live commits."""
        self.load = 0.0
        self._age_limit = VersionAgeLimit()
        self._is_replaying = False
        self._silent_interval_count = 0
        self._delays_s: list[float] = []
        self._publication_delay_s = 0.0
        self._live_limit, self._publication_limit = _DelayLimit(0.003, 0.005), _DelayLimit(0.005, 0.01)

    def record_live_delay(self, delay_s: float) -> None:
        """`delay_s` runs from the scheduled time of a live group commit to its acknowledgement."""
        self._delays_s.append(delay_s)

    def record_publication_delay(self, delay_s: float, version_age_s: float = 0.0) -> None:
        """The arguments are the fields of a PublicationDelay."""
        if version_age_s > 0:
            self._silent_interval_count = 0
            self._age_limit.record_age(version_age_s, self.readings_per_s * self._is_replaying)
        self._publication_delay_s += 0.3 * (min(delay_s, 3 * MAX_BASELINE_S) - self._publication_delay_s)

    def adjust_rate(self, is_replaying: bool) -> None:
        """Call this every CONTROL_INTERVAL_S."""
        delays_s, self._delays_s = sorted(self._delays_s), []
        self.live_delay_s = delays_s[len(delays_s) * 3 // 4] if delays_s else 0.0
        stages = (
            (self._live_limit, max(self.live_delay_s, self.peer_live_delay_s)),
            (self._publication_limit, self._publication_delay_s),
        )
        self._publication_delay_s *= 0.98  # While no version is committed, replay is not the cause.
        # At the minimum rate, too, the delay is that of the live traffic.
        weight = 0.1 if not is_replaying else 0.02 * (self.readings_per_s <= MIN_REPLAY_RATE)
        for limit, delay_s in stages:
            limit.update_baseline(delay_s, weight)
        if not is_replaying:
            self.readings_per_s += 0.1 * (MIN_REPLAY_RATE - self.readings_per_s)
        elif self.load > MAX_REPLAY_LOAD or any(limit.is_exceeded(delay_s) for limit, delay_s in stages):
            self.readings_per_s = max(min(MIN_REPLAY_RATE, self.readings_per_s), 0.8 * self.readings_per_s)
        else:
            self.readings_per_s = min(MAX_REPLAY_RATE, 1.05 * self.readings_per_s + REPLAY_RATE_STEP)
        self._is_replaying, self._silent_interval_count = is_replaying, self._silent_interval_count + 1
        if self._silent_interval_count > MAX_SILENT_INTERVAL_COUNT:
            self._age_limit.raise_limit()
        disk_readings_per_s = self.max_bytes_per_s / REPLAY_BYTES_PER_READING
        self.readings_per_s = min(self.readings_per_s, disk_readings_per_s, self._age_limit.readings_per_s)
