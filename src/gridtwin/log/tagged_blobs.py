"""Finds a replica's newest tagged blobs, from the segment indexes alone.

A positive tag is a version number. A negative one names a series, such as a bucket of answers, and a position in it.
"""

import contextlib
import heapq
import itertools
import math
from collections.abc import Iterator, Mapping
from typing import TYPE_CHECKING

from gridtwin.errors import UnavailableError
from gridtwin.log.blobs import BlobRef, TaggedBlob
from gridtwin.log.entries import StreamKind, get_stream_kind
from gridtwin.log.marked_blobs import get_write_count
from gridtwin.log.segment import Segment

if TYPE_CHECKING:
    from gridtwin.log.store import SegmentStore

SERIES_COUNT = 1024
RECENT_SEGMENT_COUNT = 4
MAX_SEARCH_COUNT = 512


def create_series_tag(series: int, position: int) -> int:
    """`position` is positive."""
    return -(position * SERIES_COUNT + series)


def get_series_position(tag: int) -> int:
    return -tag // SERIES_COUNT


def find_recent_progress(store: "SegmentStore", entry_counts: Mapping[int, int]) -> tuple[int, int]:
    """Return the highest positive tag and the highest write count, or 0. It blocks.

    It searches the last RECENT_SEGMENT_COUNT segments of each stream, and further back to the last manifest, since
    other blobs continue while no version is published.
    """
    streams = [_list_segments_backwards(store, stream_id, end_index) for stream_id, end_index in entry_counts.items()]
    segments = [segment for stream in streams for segment in itertools.islice(stream, RECENT_SEGMENT_COUNT)]
    tagged_us = max((item.sealed_us or math.inf for item in segments if _get_highest_tag(item)), default=0)
    earlier = heapq.merge(*streams, key=lambda item: -item.sealed_us)
    segments += itertools.islice(
        itertools.takewhile(lambda item: item.sealed_us >= tagged_us, earlier), MAX_SEARCH_COUNT
    )
    return max([0, *map(_get_highest_tag, segments)]), max([0, *map(get_write_count, segments)])


def _list_segments_backwards(store: "SegmentStore", stream_id: int, end_index: int) -> Iterator[Segment]:
    with contextlib.suppress(UnavailableError):
        while end_index > 0:
            yield (segment := store.find_stored_segment(stream_id, end_index - 1))
            end_index = segment.first_index


def _get_highest_tag(segment: Segment) -> int:
    return max([0, *(tag for _, tag, _ in select_tagged_entries(segment))])


def _get_series(tag: int) -> int | None:
    return None if tag > 0 else -tag % SERIES_COUNT


def _list_entries(segment: Segment, end_index: int) -> tuple[tuple[int, int, int], ...]:
    locations = zip(range(segment.first_index, end_index), segment.locations, strict=False)
    return tuple((index, item.max_event_us, item.payload_bytes) for index, item in locations)


def select_tagged_entries(segment: Segment, end_index: int | None = None) -> tuple[tuple[int, int, int], ...]:
    """Return (index, tag, payload bytes) of the highest positive tag and of the last of each series."""
    if segment.summary is not None or get_stream_kind(segment.stream_id) != StreamKind.BLOB:
        return segment.summary.tagged_entries if segment.summary else ()
    entries = _list_entries(segment, end_index or segment.end_index)
    return tuple(
        {_get_series(item[1]): item for item in sorted(entries, key=lambda item: abs(item[1])) if item[1]}.values()
    )


def find_tagged_blobs(
    store: "SegmentStore", shard: int, entry_counts: Mapping[int, int], searched_counts: Mapping[int, int] = {}
) -> tuple[TaggedBlob | None, dict[int, TaggedBlob]]:
    """Return the blob with the highest positive tag, and the last of each series. It blocks.

    It searches the first `entry_counts[stream_id]` entries of each blob stream. A blob's tag is stored as its entry's
    event time. Every segment is visited, because a delayed write can put a low tag at the end of a stream,
    except for those that end within `searched_counts`.
    """
    found: dict[int | None, TaggedBlob] = {}
    for stream_id, end_index in entry_counts.items():
        while end_index > searched_counts.get(stream_id, 0):
            segment = store.find_stored_segment(stream_id, end_index - 1)
            for index, tag, payload_bytes in select_tagged_entries(segment, end_index):
                series, blob = _get_series(tag), TaggedBlob(tag, BlobRef(shard, stream_id, index, payload_bytes))
                found[series] = max(found.get(series, blob), blob, key=TaggedBlob.get_rank)
            end_index = segment.first_index
    return found.get(None), {series: blob for series, blob in found.items() if series is not None}


def find_blob_up_to_tag(
    store: "SegmentStore", shard: int, entry_counts: Mapping[int, int], max_tag: int
) -> TaggedBlob | None:
    """Return the stored blob with the highest tag from 1 to `max_tag`. It blocks.

    A manifest is acknowledged before its successor is written. The search of a stream therefore ends with the first
    segment that has a higher tag, and only that segment's index is read from the archive.
    """
    blobs = []
    for stream_id, end_index in entry_counts.items():
        index, highest_tag = 0, 0
        entries = [(0, 0, 0)]
        while index < end_index and highest_tag <= max_tag:
            segment = store.find_stored_segment(stream_id, index)
            tagged_entries = select_tagged_entries(segment, end_index)
            highest_tag = max((tag for _, tag, _ in tagged_entries), default=0)
            if highest_tag > max_tag:
                tagged_entries = _list_entries(store.find_segment(stream_id, index), end_index)
            entries += (item for item in tagged_entries if 0 < item[1] <= max_tag)
            index = segment.end_index
        index, tag, payload_bytes = max(entries, key=lambda item: item[1])
        if tag:
            blobs.append(TaggedBlob(tag, BlobRef(shard, stream_id, index, payload_bytes)))
    return max(blobs, key=lambda blob: blob.tag, default=None)
