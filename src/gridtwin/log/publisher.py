"""Hands visible entries of readings to listeners, and keeps the replica's cut equal to what they have received."""

import math
from collections import defaultdict, deque
from collections.abc import Callable, Sequence

import structlog

from gridtwin.errors import DataDeletedError, UnavailableError
from gridtwin.log.cuts import CutTracker
from gridtwin.log.entries import Entry
from gridtwin.log.store import SegmentStore

RETRY_INTERVAL_S = 1.0

logger = structlog.get_logger()


class Publisher:
    def __init__(self, store: SegmentStore, cuts: CutTracker) -> None:
        self.listeners: list[Callable[[Entry], None]] = []
        self._store = store
        self._cuts = cuts
        self._unpublished: defaultdict[int, deque[Entry]] = defaultdict(deque)
        self._blocked_counts: dict[int, int] = {}
        self._retry_s = -math.inf

    @property
    def is_blocked(self) -> bool:
        """Whether a visible entry is missing from the cut because it is unreadable and awaits repair."""
        return bool(self._blocked_counts)

    def add_entry(self, entry: Entry) -> None:
        """Keep `entry`, which is being written, until it is visible."""
        self._unpublished[entry.stream_id].append(entry)

    def drop_entries(self, stream_id: int, start_index: int) -> None:
        entries = self._unpublished.get(stream_id)
        while entries and entries[-1].index >= start_index:
            entries.pop()

    def publish_entries(self, stream_id: int, visible_count: int) -> None:
        entries = self._unpublished[stream_id]
        self._blocked_counts.pop(stream_id, None)
        while (index := self._cuts.counts.get(stream_id, 0)) < visible_count:
            if entries and entries[0].index == index:
                self._publish_entry(entries.popleft())
            elif not self.listeners:
                self._cuts.advance(stream_id, min(visible_count, entries[0].index) if entries else visible_count)
            else:
                # The entry was synced shortly before the restart, and was not then known to be committed.
                try:
                    self._publish_entry(self._store.read_entry(stream_id, index))
                except DataDeletedError:
                    self._cuts.advance(stream_id, index + 1)
                except (OSError, UnavailableError) as error:
                    logger.error("log_entry_unreadable", stream=f"{stream_id:016x}", index=index, error=str(error))
                    self._blocked_counts[stream_id] = visible_count
                    break
        if not entries:
            del self._unpublished[stream_id]

    def publish_segment(self, stream_id: int, first_index: int, end_index: int, entries: Sequence[Entry]) -> None:
        """Add a whole segment to the cut, but pass only `entries` of it to the listeners."""
        self.publish_entries(stream_id, first_index)
        if stream_id not in self._blocked_counts:
            for entry in entries:
                self._publish_entry(entry)
            self._cuts.advance(stream_id, end_index)

    def retry_blocked_streams(self, now_s: float) -> None:
        if self._blocked_counts and now_s >= self._retry_s:
            self._retry_s = now_s + RETRY_INTERVAL_S
            for stream_id, visible_count in list(self._blocked_counts.items()):
                self.publish_entries(stream_id, visible_count)

    def _publish_entry(self, entry: Entry) -> None:
        self._cuts.advance(entry.stream_id, entry.index + 1)
        for listener in self.listeners:
            try:
                listener(entry)
            except Exception:
                logger.exception("log_listener_failed", stream=f"{entry.stream_id:016x}", index=entry.index)
