"""Finds blobs by their mark, a second label beside the tag, from the segment indexes alone.

A mark is stored as the entry's earliest event time, and is below every tag. A segment's summary therefore tells whether
it has any, also once the segment is archived.
"""

import contextlib
import heapq
import itertools
from collections.abc import Iterator, Mapping
from typing import TYPE_CHECKING

import msgspec

from gridtwin.errors import DataDeletedError
from gridtwin.log.segment import Segment

if TYPE_CHECKING:
    from gridtwin.log.store import SegmentStore

_AUDIT_MARK_BASE = -(2**61)
_COUNT_MARK_BASE = -(2**62)
MAX_PAGE_RECORD_COUNT = 256


class ReadAuditBlobs(msgspec.Struct):
    """Answered with AuditBlobs by a replica that has everything that was acknowledged before the request."""

    shard: int
    start_indexes: dict[int, int]
    """By stream ID; 0 for the others."""


class AuditBlobs(msgspec.Struct):
    payloads: list[bytes]
    """The oldest first."""
    next_indexes: dict[int, int]
    is_last_page: bool


def create_audit_mark(time_us: int) -> int:
    return _AUDIT_MARK_BASE - time_us


def create_count_mark(write_count: int) -> int:
    """See `log.head.write_count`."""
    return _COUNT_MARK_BASE - write_count


def get_write_count(segment: Segment) -> int:
    """Return the highest that is marked in a segment of blobs, or 0."""
    return max(0, _COUNT_MARK_BASE - segment.summarize().min_event_us)


def read_audit_blobs(
    store: "SegmentStore", start_indexes: Mapping[int, int], end_indexes: Mapping[int, int]
) -> AuditBlobs:
    """Return a page of the audit records between those indexes of each blob stream. It blocks."""
    streams = (_find_audit_entries(store, key, start_indexes.get(key, 0), end) for key, end in end_indexes.items())
    entries = list(itertools.islice(heapq.merge(*streams), MAX_PAGE_RECORD_COUNT))
    payloads, next_indexes = [], dict(start_indexes)
    for _, stream_id, index in entries:
        next_indexes[stream_id] = index + 1
        with contextlib.suppress(DataDeletedError):
            payloads.append(bytes(store.read_entry(stream_id, index).payload))
    if is_last_page := len(entries) < MAX_PAGE_RECORD_COUNT:
        next_indexes |= {key: max(end, next_indexes.get(key, 0)) for key, end in end_indexes.items()}
    return AuditBlobs(payloads, next_indexes, is_last_page)


def _find_audit_entries(
    store: "SegmentStore", stream_id: int, start_index: int, end_index: int
) -> Iterator[tuple[int, int, int]]:
    """Yield (time_us, stream_id, index)."""
    while start_index < end_index:
        segment = store.find_stored_segment(stream_id, start_index)
        indexes = range(start_index, min(segment.end_index, end_index))
        if segment.deletion is None and segment.summarize().min_event_us <= _AUDIT_MARK_BASE:
            segment = store.find_segment(stream_id, start_index)
            for index in indexes:
                mark = segment.locations[index - segment.first_index].min_event_us
                if _COUNT_MARK_BASE < mark <= _AUDIT_MARK_BASE:
                    yield _AUDIT_MARK_BASE - mark, stream_id, index
        start_index = indexes.stop
