"""Limits the replay in flight, so that it does not fill the queue of a narrow uplink ahead of live batches."""

MIN_WINDOW_BYTES = 1024
MAX_QUEUE_DELAY_S = 0.08
CONGESTED_GROWTH_FACTOR = 1 / 16
"""After the first congestion the window grows by this share in each round trip. Until then it doubles."""


class ReplayWindow:
    def __init__(self) -> None:
        self.size_bytes = float(MIN_WINDOW_BYTES)
        self._growth_factor = 1.0

    def record_acknowledgement(self, size_bytes: int, in_flight_bytes: int, queue_delay_s: float) -> None:
        """`in_flight_bytes` includes the acknowledged batch. A window that is not being used does not grow."""
        if queue_delay_s > MAX_QUEUE_DELAY_S:
            self.size_bytes = max(self.size_bytes - size_bytes / 2, MIN_WINDOW_BYTES)
            self._growth_factor = CONGESTED_GROWTH_FACTOR
        elif 4 * in_flight_bytes >= self.size_bytes:
            self.size_bytes += self._growth_factor * min(size_bytes, self.size_bytes)
