"""The part of a long backlog that takes no memory: whole segments of the spool, which are read again for their replay.

A queued batch takes about 500 bytes even if its body is in the spool, or 400 MB for each day of an outage.
"""

from collections import defaultdict, deque
from collections.abc import Iterable
from typing import TYPE_CHECKING, NamedTuple

import structlog

from gridtwin.client.gateway_channel import Item
from gridtwin.client.spool import MAX_SEGMENT_BATCH_COUNT, Spool
from gridtwin.protocol.batch import READING_SIZE

if TYPE_CHECKING:
    from gridtwin.client.gateway_delivery import Delivery

logger = structlog.get_logger()


class Segment(NamedTuple):
    number: int
    size_bytes: int
    batch_count: int
    reading_count: int
    """Both counts are estimates for a segment that this process has never read."""
    first_submitted_s: float = 0.0
    last_submitted_s: float = 0.0
    is_reported: bool = False
    """The partner has acknowledged each of its batches to the application."""


class ColdSegments:
    """Their batches stay in the counts of the Delivery."""

    def __init__(self, delivery: "Delivery", spool: Spool | None) -> None:
        self.segments: deque[Segment] = deque()
        self.held_segments: deque[Segment] = deque()
        """The cluster lacks the sensors of their unreleased batches, so they are not replayed."""
        self.size_bytes = 0
        """Of both kinds."""
        self.reading_count = 0
        """Each batch counts as at least one, as for credits."""
        self._delivery, self._spool = delivery, spool
        self._max_queue_length = self._max_held_count = MAX_SEGMENT_BATCH_COUNT
        for number in spool.unread_numbers if spool else ():
            assert spool is not None
            size_bytes = spool.read_segment_size(number)
            self._add_segment(segment := Segment(number, size_bytes, 1, size_bytes // READING_SIZE))
            delivery.unacknowledged_count += segment.batch_count
            delivery.unacknowledged_reading_count += segment.reading_count

    def unload_queue(self) -> None:
        """Replace the queued items of whole segments, once the replay queue has grown long."""
        replay = self._delivery.replay
        self._max_queue_length = min(self._max_queue_length, len(replay.queue) + MAX_SEGMENT_BATCH_COUNT)
        if self._spool is None or len(replay.queue) <= self._max_queue_length:
            return
        groups = _group_items(item for item in replay.queue if item.is_waiting_for_credit and item.translation is None)
        for number, items in list(groups.items())[1:]:  # The replay of the first may have begun.
            if (segment := self._replace_items(number, items)) is not None:
                self._add_segment(segment)
                for item in items:
                    replay.discount_item(item)
        replay.queue = deque(item for item in replay.queue if not item.is_done)
        self._max_queue_length = len(replay.queue) + MAX_SEGMENT_BATCH_COUNT

    def unload_held(self, held_items: list[Item]) -> list[Item]:
        """Replace the held items of whole segments, once there are many, and return the others."""
        self._max_held_count = min(self._max_held_count, len(held_items) + MAX_SEGMENT_BATCH_COUNT)
        if len(held_items) <= self._max_held_count:
            return held_items
        for number, items in _group_items(item for item in held_items if not item.is_done).items():
            if (segment := self._replace_items(number, items)) is not None:
                self.held_segments.append(segment)
                self.size_bytes += segment.size_bytes
        held_items = [item for item in held_items if not item.is_done]
        self._max_held_count = len(held_items) + MAX_SEGMENT_BATCH_COUNT
        return held_items

    def release_held(self) -> bool:
        """Queue the held segments for their replay, and return whether there were any."""
        segments, self.held_segments = self.held_segments, deque()
        for segment in segments:
            self.size_bytes -= segment.size_bytes
            self._add_segment(segment)
            self._delivery.request_tick()
        return bool(segments)

    def _replace_items(self, number: int, items: list[Item]) -> Segment | None:
        """Return None unless `items` are all unreleased batches of a sealed segment."""
        if self._spool is None or not self._spool.is_sealed_with(number, len(items)):
            return None
        times_s, size_bytes = [item.submitted_s for item in items], self._spool.read_segment_size(number)
        counts = len(items), sum(item.reading_count for item in items)
        is_reported = all(item.receipt is not None and item.receipt.is_acknowledged for item in items)
        for item in items:
            item.is_done = True  # A late acknowledgement then has no effect.
        return Segment(number, size_bytes, *counts, min(times_s), max(times_s), is_reported)

    def load_oldest(self) -> bool:
        """Queue the batches of the oldest segment that has any, and return whether there was one."""
        while self.segments and self._spool is not None:
            try:
                records = self._spool.scan_segment(self.segments[0].number)
            except FileNotFoundError as error:
                logger.error("spool_segment_missing", error=str(error))
                records = []
            except OSError as error:
                logger.error("spool_read_failed", error=str(error))
                self.segments.rotate(-1)
                return False
            self._delivery.enqueue_spooled(records, self._remove_oldest(self.segments).is_reported)
            if records:
                return True
        return False

    def get_oldest(self) -> Segment | None:
        """Held segments come first."""
        return next(iter(self.held_segments or self.segments), None)

    def discard_oldest(self) -> Segment:
        assert self._spool is not None
        segment = self._remove_oldest(self.held_segments or self.segments)
        self._spool.discard_segment(segment.number)
        return segment

    def read_free_fraction(self) -> float:
        return 1.0 if self._spool is None else self._spool.read_free_fraction()

    def _add_segment(self, segment: Segment) -> None:
        self.segments.append(segment)
        self.size_bytes += segment.size_bytes
        self.reading_count += max(segment.reading_count, segment.batch_count)

    def _remove_oldest(self, segments: deque[Segment]) -> Segment:
        segment = segments.popleft()
        self.size_bytes -= segment.size_bytes
        if segments is self.segments:
            self.reading_count -= max(segment.reading_count, segment.batch_count)
        self._delivery.unacknowledged_count -= segment.batch_count
        self._delivery.unacknowledged_reading_count -= segment.reading_count
        return segment


def _group_items(items: Iterable[Item]) -> dict[int, list[Item]]:
    """Return those that their records in the spool describe completely, by segment number."""
    groups: defaultdict[int, list[Item]] = defaultdict(list)
    for item in items:
        if item.location is not None and item.token is None and item.source_location is None:
            groups[item.location.segment_number].append(item)
    return groups
