"""The share of a disk that background work may use, learned from the latency of the log's live syncs.

A sync waits for the bytes in flight before it, so background work runs one chunk at a time, at a rate that is halved
whenever live syncs slow down. The nodes on one disk see the same latency, so they divide it as TCP connections divide a
link, without shared state that a paused node could hold. See journal/disk-budget.md.
"""

import asyncio
import math
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from typing import TypeVar, TypeVarTuple

CHUNK_BYTES = 256 << 10
"""Twelve nodes with one chunk each delay a sync by 8 ms at 400 MB/s."""
CONTROL_INTERVAL_S = 0.2
MIN_BYTES_PER_S = 1e6
"""Background work also ends on a disk that live traffic saturates."""
IDLE_BYTES_PER_S = 32e6
"""Without use, the rate grows no further than this."""
MAX_USAGE_MULTIPLE = 8
ALLOWED_DELAY_S = 0.005
"""What background work may add to the third quartile of the sync latency."""
MAX_BASE_LATENCY_S = 0.01
"""Live traffic that takes longer, and over twice the disk's best, is queueing by itself."""
CAUTIOUS_INTERVAL_COUNT = 10
MAX_DEBT_S = 0.25
"""Bytes that were charged without waiting delay other work by at most this."""
THREAD_COUNT = 8

Result = TypeVar("Result")
Arguments = TypeVarTuple("Arguments")

_thread_state = threading.local()


class RateController:
    """Reads no clock. Call `adjust_rate` every CONTROL_INTERVAL_S."""

    def __init__(self) -> None:
        self.bytes_per_s = IDLE_BYTES_PER_S
        self._best_latency_s = self._base_latency_s = math.inf
        self._cautious_count = 0

    def adjust_rate(self, latencies_s: Sequence[float], used_bytes_per_s: float) -> None:
        if latencies_s and self._is_congested(sorted(latencies_s)[len(latencies_s) * 3 // 4], used_bytes_per_s):
            self.bytes_per_s = max(MIN_BYTES_PER_S, min(self.bytes_per_s, 1.5 * used_bytes_per_s) / 2)
            self._cautious_count = CAUTIOUS_INTERVAL_COUNT
            return
        # The constant step makes the nodes' shares converge.
        grown = self.bytes_per_s * (1.05 if self._cautious_count else 1.25) + MIN_BYTES_PER_S / 4
        self.bytes_per_s = min(grown, max(IDLE_BYTES_PER_S, MAX_USAGE_MULTIPLE * used_bytes_per_s, grown / 1.5))
        self._cautious_count = max(0, self._cautious_count - 1)

    def _is_congested(self, latency_s: float, used_bytes_per_s: float) -> bool:
        # The best latency is forgotten slowly, by a factor of 2 in 12 minutes, because a disk can change.
        self._best_latency_s = min(latency_s, 1.0002 * self._best_latency_s)
        base_s = latency_s if math.isinf(self._base_latency_s) else self._base_latency_s
        if latency_s < base_s:
            base_s += 0.2 * (latency_s - base_s)
        elif used_bytes_per_s <= 2 * MIN_BYTES_PER_S:
            base_s += 0.01 * (latency_s - base_s)
        self._base_latency_s = min(base_s, max(MAX_BASE_LATENCY_S, 2 * self._best_latency_s))
        return latency_s > self._base_latency_s + max(ALLOWED_DELAY_S, self._base_latency_s / 2)


class DiskBudget:
    """Thread-safe."""

    def __init__(self) -> None:
        self._controller = RateController()
        self._lock = threading.Lock()
        self._chunk_lock = threading.Lock()
        self._is_closed = threading.Event()
        self._executor = ThreadPoolExecutor(THREAD_COUNT, "log-bulk", lambda: setattr(_thread_state, "budget", self))
        self._available_s = self._reserved_s = -math.inf
        self._adjusted_s = time.monotonic()
        self._used_bytes = 0
        self.min_thread_bytes_per_s = 0.0
        """A floor for the work of `run_in_thread`, whatever the latency."""

    @property
    def bytes_per_s(self) -> float:
        return self._controller.bytes_per_s

    def get_unreserved_bytes_per_s(self) -> float:
        """Return the rate for work that paces itself. It leaves half to the threads while they are active."""
        return self.bytes_per_s / (2 if time.monotonic() - self._reserved_s < 1.0 else 1)

    def get_delay_s(self) -> float:
        """Return how long work that paces itself should wait before its next step."""
        return min(max(0.0, self._available_s - time.monotonic()), MAX_DEBT_S)

    def adjust_rate(self, latencies_s: Sequence[float]) -> None:
        """`latencies_s` are those of the live syncs since the last call."""
        with self._lock:
            now_s = time.monotonic()
            self._controller.adjust_rate(latencies_s, self._used_bytes / max(now_s - self._adjusted_s, 1e-3))
            self._adjusted_s, self._used_bytes = now_s, 0

    def charge_bytes(self, byte_count: int) -> None:
        """Count bytes that are transferred without `reserve_chunk`."""
        with self._lock:
            now_s = time.monotonic()
            available_s = max(self._available_s, now_s) + byte_count / self.bytes_per_s
            self._available_s = max(self._available_s, min(available_s, now_s + MAX_DEBT_S))
            self._used_bytes += byte_count

    @contextmanager
    def reserve_chunk(self, byte_count: int) -> Iterator[None]:
        """Block until the rate allows `byte_count` bytes. The body is the only chunk of this node in flight."""
        with self._lock:
            now_s = self._reserved_s = time.monotonic()
            # Unused time counts for a moment, so that a thread that wakes late still reaches the rate.
            start_s = max(self._available_s, now_s - ALLOWED_DELAY_S)
            self._available_s = start_s + byte_count / max(self.bytes_per_s, self.min_thread_bytes_per_s)
            self._used_bytes += byte_count
        if start_s > now_s:
            self._is_closed.wait(start_s - now_s)
        # A stalled archive must not stop repairs.
        is_locked = self._chunk_lock.acquire(timeout=MAX_DEBT_S)
        try:
            yield
        finally:
            if is_locked:
                self._chunk_lock.release()

    async def run_in_thread(self, function: Callable[[*Arguments], Result], *arguments: *Arguments) -> Result:
        """Like `asyncio.to_thread`, but each `pace_io` within `function` draws on this budget."""
        return await asyncio.get_running_loop().run_in_executor(self._executor, function, *arguments)

    def close(self) -> None:
        self._is_closed.set()
        self._executor.shutdown(wait=False, cancel_futures=True)


@contextmanager
def pace_io(byte_count: int) -> Iterator[None]:
    """Wrap each read or write that background work can reach. It does nothing outside `DiskBudget.run_in_thread`."""
    budget: DiskBudget | None = getattr(_thread_state, "budget", None)
    if budget is None:
        yield
    else:
        with budget.reserve_chunk(byte_count):
            yield
