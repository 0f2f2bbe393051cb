"""Finds a replica's newest tagged blobs, from the segment indexes alone.

A positive tag is a version number. A negative one names a series, such as a bucket of answers, and a position in it.
"""

import contextlib
from collections.abc import Mapping
from typing import TYPE_CHECKING

from gridtwin.errors import UnavailableError
from gridtwin.log.blobs import BlobRef, TaggedBlob

if TYPE_CHECKING:
    from gridtwin.log.store import SegmentStore

SERIES_COUNT = 1024
RECENT_SEGMENT_COUNT = 4


def create_series_tag(series: int, position: int) -> int:
    """`position` is positive."""
    return -(position * SERIES_COUNT + series)


def find_recent_tag(store: "SegmentStore", entry_counts: Mapping[int, int]) -> int:
    """Return the highest positive tag in the last RECENT_SEGMENT_COUNT segments of each stream, or 0. It blocks."""
    tags = [0]
    for stream_id, end_index in entry_counts.items():
        with contextlib.suppress(UnavailableError):
            for _ in range(RECENT_SEGMENT_COUNT):
                if end_index > 0:
                    segment = store.find_segment(stream_id, end_index - 1)
                    tags.append(max(location.max_event_us for location in segment.locations))
                    end_index = segment.first_index
    return max(tags)


def find_tagged_blobs(
    store: "SegmentStore", shard: int, entry_counts: Mapping[int, int]
) -> tuple[TaggedBlob | None, dict[int, TaggedBlob]]:
    """Return the blob with the highest positive tag, and the last of each series. It blocks.

    It searches the first `entry_counts[stream_id]` entries of each blob stream. A blob's tag is stored as its entry's
    event time. Every segment is visited, because a delayed write can put a low tag at the end of a stream.
    """
    found: dict[int | None, TaggedBlob] = {}
    for stream_id, end_index in entry_counts.items():
        while end_index > 0:
            segment = store.find_segment(stream_id, end_index - 1)
            for index, location in zip(range(segment.first_index, end_index), segment.locations, strict=False):
                if tag := location.max_event_us:
                    series = None if tag > 0 else -tag % SERIES_COUNT
                    if series not in found or abs(tag) > abs(found[series].tag):
                        found[series] = TaggedBlob(tag, BlobRef(shard, stream_id, index, location.payload_bytes))
            end_index = segment.first_index
    return found.get(None), {series: blob for series, blob in found.items() if series is not None}
