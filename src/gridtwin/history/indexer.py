"""Summarizes new entries ahead of the queries that need them, in steps that are short enough to delay none."""

import math
import time
from collections.abc import Callable, Iterator

from gridtwin.history import summaries
from gridtwin.history.breaker_index import BreakerIndex
from gridtwin.history.log_view import LogView
from gridtwin.history.messages import INDEX_WINDOW_US
from gridtwin.log.entries import StreamKind, get_stream_kind
from gridtwin.log.segment import Segment, SegmentFormat
from gridtwin.protocol.batch import MAX_EVENT_TIME_US

RECENT_US = 30_000_000
MAX_BACKLOG_BYTES = 16 << 20
"""A pass ends once it has read this much of what is not recent, so that a restarted scanner spares the disk."""


class Indexer:
    def __init__(self, view: LogView, cache: summaries.SummaryCache, breakers: BreakerIndex) -> None:
        self._view = view
        self._cache = cache
        self._breakers = breakers
        self.max_backlog_bytes_per_s = math.inf
        self._backlog_due_s = -math.inf
        self._next_indexes: dict[tuple[int, int], int | None] = {}
        """For each segment, its first entry that is not summarized; None once it is sealed and in both indexes."""
        self._summary_steps: Iterator[None] = iter(())
        """Of the block in progress, which the next pass continues."""
        self.should_pause: Callable[[], bool] = lambda: False
        """Whether a pass yields within a block, which takes 0.3 s in a storm."""

    def index_segments(self, now_us: int) -> Iterator[None]:
        """Make one pass, newest segment first, and yield after each step. The next pass continues an abandoned one."""
        yield from self._finish_summary()
        view = self._view
        open_keys = {
            (segment.stream_id, segment.first_index)
            for segment in view.list_open_segments()
            if get_stream_kind(segment.stream_id) == StreamKind.LIVE and segment.locations
        }
        keys = open_keys.union(view.catalog.find_overlapping_segments(now_us - INDEX_WINDOW_US, MAX_EVENT_TIME_US))
        self._next_indexes = {key: self._next_indexes.get(key, key[1]) for key in keys}
        self._cache.evict_summaries()
        recent_keys = open_keys.union(view.catalog.find_overlapping_segments(now_us - RECENT_US, MAX_EVENT_TIME_US))
        backlog_bytes, is_backlog_due = 0, time.monotonic() >= self._backlog_due_s
        for key in sorted(keys, key=lambda key: (key in recent_keys, key[1]), reverse=True):
            is_due = key in recent_keys or (is_backlog_due and backlog_bytes < MAX_BACKLOG_BYTES)
            if self._next_indexes[key] is not None and is_due:
                if view.find_stored_segment(*key).deletion is not None:
                    continue
                segment = view.find_segment(*key)
                yield from self._index_segment(segment, key in open_keys)
                if key not in recent_keys and segment.format == SegmentFormat.RAW:
                    backlog_bytes += segment.file_bytes
                    self._backlog_due_s = time.monotonic() + backlog_bytes / self.max_backlog_bytes_per_s

    def index_missed_blocks(self) -> Iterator[None]:
        """Summarize the complete blocks that the latest scan had to read in full, and yield after each step."""
        yield from self._finish_summary()
        blocks, self._cache.missed_blocks = self._cache.missed_blocks, []
        open_segments = self._view.list_open_segments()
        for segment, block in blocks:
            if len(block) == summaries.BLOCK_ENTRY_COUNT or all(segment is not item for item in open_segments):
                self._cache.evict_summaries()
                self._summary_steps = self._cache.summarize_block(segment, block)
                yield from self._finish_summary()
                yield

    def _finish_summary(self) -> Iterator[None]:
        for _ in self._summary_steps:
            if self.should_pause():
                yield

    def _index_segment(self, segment: Segment, is_open: bool) -> Iterator[None]:
        # Progress is recorded before each step, so that an unreadable segment is tried once.
        key = segment.stream_id, segment.first_index
        for start in range(
            self._next_indexes[key] or segment.first_index, segment.end_index, summaries.BLOCK_ENTRY_COUNT
        ):
            block = summaries.get_block(segment, start)
            if is_open and len(block) < summaries.BLOCK_ENTRY_COUNT:
                break
            self._next_indexes[key] = block.stop
            self._summary_steps = self._cache.summarize_block(segment, block)
            yield from self._finish_summary()
            yield
        if not is_open:
            self._next_indexes[key] = None
            self._breakers.index_segment(*key)
            yield
