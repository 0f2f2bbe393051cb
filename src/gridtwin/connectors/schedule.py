"""When a polled device's next snapshot is due."""

MIN_SNAPSHOT_INTERVAL_US = 500_000
"""Limits the unscheduled snapshots, which a device with a stuck indication or a wrong clock would request forever."""


class SnapshotSchedule:
    def __init__(self, interval_s: float) -> None:
        self._interval_us = round(interval_s * 1e6)
        self._started_us: int | None = None
        self.is_requested = False

    def take_turn(self, now_us: int) -> bool:
        """Return whether a snapshot is due. It then counts as started."""
        interval_us = min(self._interval_us, MIN_SNAPSHOT_INTERVAL_US) if self.is_requested else self._interval_us
        if self._started_us is not None and now_us < self._started_us + interval_us:
            return False
        self._started_us, self.is_requested = now_us, False
        return True
