"""Lets the third copy of live readings yield to the syncs that versions wait for. It does no I/O and reads no clock.

Two copies commit an entry. While its disk is congested, a stream's writer therefore leaves each entry to its peers
first, and then writes its backlog in small pieces. On a shared disk that takes a third of the bytes out of the queue,
for at most MAX_BACKLOG_AGE_S. See journal/stalled-disks.md.
"""

import math
from collections import deque
from typing import NamedTuple

from gridtwin.log.budget import CHUNK_BYTES

MIN_DEFERRED_BYTES = 32 << 10
"""A smaller backlog delays no other sync."""
MAX_BACKLOG_BYTES = 48 << 20
MAX_BACKLOG_AGE_S = 2.0
BACKLOG_DIVISOR = 32
"""A piece is this fraction of the backlog, so the third copy's share of the disk grows with its lag."""
CONGESTION_DELAY_S = 0.008
CONGESTION_WRITE_COUNT = 3
"""The disk is congested while so many writes in a row take that much longer than twice the fastest. A single slow write
has usually waited for a core or the GIL."""
STALL_S = 0.1
"""A write that takes this long shows congestion by itself, for the next CONGESTION_WRITE_COUNT writes."""
BEST_LATENCY_GROWTH = 1.0002
"""In each write, because a disk can change. It doubles in about a minute of a storm."""
MAX_PAUSE_S = 0.05
MIN_COMMIT_TIMEOUT_S, MAX_COMMIT_TIMEOUT_S = 0.04, 0.2
COMMIT_TIMEOUT_FACTOR = 3
"""Without any commit for this multiple of the latency, within those limits, a peer is slower than this replica."""
RECHECK_INTERVAL_S = 0.005


class Backlog(NamedTuple):
    """The entries of one stream that wait for this replica's disk."""

    payload_bytes: int
    oldest_s: float
    is_oldest_committed: bool
    awaited_since_s: float
    """Since when an entry has been uncommitted without any commit, or infinity."""


class WritePlan(NamedTuple):
    delay_s: float
    """If it is not 0, write nothing, and plan again after this time."""
    max_bytes: float


class WritePacer:
    def __init__(self) -> None:
        self._best_latency_s = math.inf
        self._latencies_s = deque([0.0] * CONGESTION_WRITE_COUNT, CONGESTION_WRITE_COUNT)
        self._paused_until_s = self._stall_end_s = -math.inf

    @property
    def is_congested(self) -> bool:
        max_usual_s = 2 * self._best_latency_s + CONGESTION_DELAY_S
        return min(self._latencies_s) > max_usual_s or max(self._latencies_s) > max(max_usual_s, STALL_S)

    def record_write(self, duration_s: float, now_s: float) -> None:
        self._best_latency_s = min(duration_s, BEST_LATENCY_GROWTH * self._best_latency_s)
        self._latencies_s.append(duration_s)
        self._paused_until_s = now_s + min(duration_s, MAX_PAUSE_S)
        if duration_s > STALL_S:  # The peers may have waited for the same disk.
            self._stall_end_s = now_s

    def plan_write(self, backlog: Backlog, now_s: float) -> WritePlan:
        """Call this only while both peers can commit the stream's entries without this replica."""
        timeout_s = COMMIT_TIMEOUT_FACTOR * max(self._latencies_s)
        timeout_s = min(max(timeout_s, MIN_COMMIT_TIMEOUT_S), MAX_COMMIT_TIMEOUT_S)
        if (
            not MIN_DEFERRED_BYTES <= backlog.payload_bytes <= MAX_BACKLOG_BYTES
            or now_s - backlog.oldest_s > MAX_BACKLOG_AGE_S
            or now_s - max(backlog.awaited_since_s, self._stall_end_s) > timeout_s
        ):
            return WritePlan(0.0, math.inf)
        if self.is_congested and (not backlog.is_oldest_committed or now_s < self._paused_until_s):
            return WritePlan(RECHECK_INTERVAL_S, 0)
        if not backlog.is_oldest_committed:
            return WritePlan(0.0, math.inf)
        return WritePlan(0.0, max(CHUNK_BYTES, backlog.payload_bytes / BACKLOG_DIVISOR))
