"""Hands committed entries of readings to listeners, and keeps the replica's cut equal to what they have received.

The cut can include entries that only the other two replicas have synced so far. Those stay in memory, for scans.
"""

import math
from collections.abc import Callable, Iterator, Mapping, Sequence

import structlog

from gridtwin.errors import DataDeletedError, UnavailableError
from gridtwin.log.cuts import CutTracker
from gridtwin.log.entries import Entry
from gridtwin.log.store import SegmentStore

RETRY_INTERVAL_S = 1.0

logger = structlog.get_logger()


class Publisher:
    """Every method runs on the event loop, except that `scan_entries` may run on any thread."""

    def __init__(self, store: SegmentStore, cuts: CutTracker) -> None:
        self.listeners: list[Callable[[Entry], None]] = []
        self._store = store
        self._cuts = cuts
        self._entries: dict[int, dict[int, Entry]] = {}
        """By stream and increasing index, those that are not yet both in the cut and on this replica's disk."""
        self._blocked_counts: dict[int, int] = {}
        self._retry_s = -math.inf

    @property
    def is_blocked(self) -> bool:
        """Whether a committed entry is missing from the cut because it is unreadable and awaits repair."""
        return bool(self._blocked_counts)

    def add_entry(self, entry: Entry) -> None:
        """Keep `entry`, which is being written."""
        self._entries.setdefault(entry.stream_id, {})[entry.index] = entry

    def drop_entries(self, stream_id: int, start_index: int) -> None:
        self._remove_entries(stream_id, lambda index: index >= start_index)

    def release_entries(self, stream_id: int, stored_count: int) -> None:
        """Note that the entries below `stored_count` are on this replica's disk."""
        end_index = min(stored_count, self._cuts.counts.get(stream_id, 0))
        self._remove_entries(stream_id, lambda index: index < end_index)

    def _remove_entries(self, stream_id: int, is_removed: Callable[[int], bool]) -> None:
        entries = self._entries.get(stream_id, {})
        if remaining := {index: entry for index, entry in entries.items() if not is_removed(index)}:
            self._entries[stream_id] = remaining
        else:
            self._entries.pop(stream_id, None)

    def publish_entries(self, stream_id: int, end_index: int) -> None:
        entries = self._entries.get(stream_id, {})
        end_index = max(end_index, self._blocked_counts.pop(stream_id, 0))
        while (index := self._cuts.counts.get(stream_id, 0)) < end_index:
            if index in entries:
                self._publish_entry(entries[index])
            elif not self.listeners:
                self._cuts.advance(stream_id, min([end_index, *(item for item in entries if item > index)]))
            else:
                # The entry was synced shortly before the restart, and was not then known to be committed.
                try:
                    self._publish_entry(self._store.read_entry(stream_id, index))
                except DataDeletedError:
                    self._cuts.advance(stream_id, index + 1)
                except (OSError, UnavailableError) as error:
                    logger.error("log_entry_unreadable", stream=f"{stream_id:016x}", index=index, error=str(error))
                    self._blocked_counts[stream_id] = end_index
                    break

    def publish_segment(self, stream_id: int, first_index: int, end_index: int, entries: Sequence[Entry]) -> None:
        """Add a whole segment to the cut, but pass only `entries` of it to the listeners."""
        self.publish_entries(stream_id, first_index)
        if stream_id not in self._blocked_counts:
            start_index = self._cuts.counts.get(stream_id, 0)  # After a failed write, it can be within the segment.
            for entry in entries:
                if entry.index >= start_index:
                    self._publish_entry(entry)
            self._cuts.advance(stream_id, max(start_index, end_index))

    def retry_blocked_streams(self, now_s: float) -> None:
        if self._blocked_counts and now_s >= self._retry_s:
            self._retry_s = now_s + RETRY_INTERVAL_S
            for stream_id, end_index in list(self._blocked_counts.items()):
                self.publish_entries(stream_id, end_index)

    def scan_entries(
        self,
        start_us: int,
        end_us: int,
        counts: Mapping[int, int],
        areas: Sequence[int] | None,
        skips_deleted: bool,
        start_counts: Mapping[int, int] | None,
    ) -> Iterator[Entry]:
        """Like `SegmentStore.scan_entries`, for `counts` that the cut contains. It blocks."""
        stored_counts, retained = dict(counts), []
        for stream_id, entries in self._entries.copy().items():
            entries, count = entries.copy(), counts.get(stream_id, 0)
            start_index = start_counts.get(stream_id, 0) if start_counts else 0
            stored_counts[stream_id] = min([count, *entries])
            retained += [entry for index, entry in entries.items() if start_index <= index < count]
        yield from self._store.scan_entries(start_us, end_us, stored_counts, areas, skips_deleted, start_counts)
        yield from (entry for entry in retained if entry.min_event_us <= end_us and entry.max_event_us >= start_us)

    def _publish_entry(self, entry: Entry) -> None:
        self._cuts.advance(entry.stream_id, entry.index + 1)
        for listener in self.listeners:
            try:
                listener(entry)
            except Exception:
                logger.exception("log_listener_failed", stream=f"{entry.stream_id:016x}", index=entry.index)
