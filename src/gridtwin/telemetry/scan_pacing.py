"""Limits the CPU time of clients' scans on a log node, whose threads compete with the live path for the GIL."""

import time
from collections.abc import Callable, Iterable, Iterator

from gridtwin.log.entries import Entry
from gridtwin.runtime.rate_limits import RateLimit, TokenBucket

SCAN_CPU = RateLimit("scan_cpu", 0.15, 0.25, "CPU seconds")
"""For all scans of a node together. The burst covers a page of one gateway's recent readings."""
MIN_SLEEP_S = 0.005


class ScanPacer:
    """Threads share one instance; a lost update of the bucket only loses one entry's charge."""

    def __init__(self, has_live_traffic: Callable[[], bool]) -> None:
        self._has_live_traffic = has_live_traffic
        self._bucket = TokenBucket(SCAN_CPU)

    def pace_entries(self, entries: Iterable[Entry]) -> Iterator[Entry]:
        """Yield `entries`, sleeping between them for the CPU time that reading and using them took over the limit."""
        start_s = time.thread_time()
        for entry in entries:
            yield entry
            previous_s, start_s = start_s, time.thread_time()
            if self._has_live_traffic() and (wait_s := self._bucket.reserve_tokens(start_s - previous_s)) > MIN_SLEEP_S:
                time.sleep(wait_s)
