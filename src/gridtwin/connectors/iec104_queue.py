"""Finds the times at which an IEC 60870-5-104 device has no event queued. The protocol has no indication for that.

A device sends its queue as fast as its window and its own pace allow. So the queue is empty if the device is silent
for longer than that pace, although acknowledgements that have had the time to reach it leave its window open.
A stalled network or gateway is silent too, so only a silence that ends with the answer to a test frame is a proof.
"""

from collections import deque

from gridtwin.connectors.samples import Sink

MIN_SILENCE_US = 150_000
"""A device that sends its queue slower than this cannot be told from one without a queue."""
PROOF_INTERVAL_US = 1_000_000
ROUND_TRIP_COUNT, ACKNOWLEDGEMENT_COUNT = 8, 32


class QueueMonitor:
    def __init__(self, sink: Sink, acknowledgement_count: int, now_us: int) -> None:
        self.received_count = 0
        """Of numbered frames. The session adds to it."""
        self._sink = sink
        self._read_count = self._acknowledged_count = 0
        """Its value at the last read, and in the last acknowledgement."""
        self._min_window = acknowledgement_count
        """A lower bound of the device's k."""
        self._acknowledgements: deque[tuple[int, int]] = deque(maxlen=ACKNOWLEDGEMENT_COUNT)
        """The time and the count of the last ones."""
        self._round_trips_us: deque[int] = deque(maxlen=ROUND_TRIP_COUNT)
        self._read_us = now_us
        self.proven_us = 0
        """When the queue was last proven empty."""

    def record_acknowledgement(self, now_us: int) -> None:
        self._acknowledged_count = self.received_count
        self._acknowledgements.append((now_us, self.received_count))

    def handle_confirmation(self, probe_us: int, now_us: int) -> None:
        """STARTDT or TESTFR was sent at `probe_us`. What its round trip exceeds the shortest by may be a stall."""
        self._round_trips_us.append(now_us - probe_us)
        stall_us = now_us - probe_us - min(self._round_trips_us)
        if len(self._round_trips_us) == 1 or self.received_count != self._read_count:
            self._read_us = now_us
        elif self._is_silent(now_us - stall_us, probe_us - stall_us):  # It may have been in either direction.
            self.proven_us = now_us
            self._sink.confirm_drained()

    def finish_read(self, now_us: int) -> None:
        if self.received_count != self._read_count:
            self._min_window = max(self._min_window, self.received_count - self._acknowledged_count)
            self._read_count, self._read_us = self.received_count, now_us

    def report_silence(self, now_us: int, probe_us: int | None) -> None:
        """Call it before a read. `probe_us` is the time of an unanswered test frame."""
        if self._read_us > now_us - MIN_SILENCE_US or not self._round_trips_us:
            return
        if self._is_silent(now_us, min(now_us - self._round_trips_us[-1], probe_us or now_us)):
            self._sink.record_silence()

    def needs_probe(self, now_us: int) -> bool:
        """Return whether a proof is due, and a test frame would probably give it."""
        is_due = self.proven_us < now_us - PROOF_INTERVAL_US and bool(self._round_trips_us)
        return is_due and self._is_silent(now_us + self._round_trips_us[-1], now_us)

    def _is_silent(self, end_us: int, sent_us: int) -> bool:
        """What arrives at `end_us` has left the device after it got all that was sent until `sent_us`."""
        counts = (count for time_us, count in reversed(self._acknowledgements) if time_us <= sent_us - MIN_SILENCE_US)
        return self.received_count - next(counts, 0) < self._min_window and self._read_us <= end_us - MIN_SILENCE_US
