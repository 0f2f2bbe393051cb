"""Finds a replica's blob with the highest tag, from the segment indexes alone."""

from collections.abc import Mapping

from gridtwin.log.blobs import BlobRef, TaggedBlob
from gridtwin.log.store import SegmentStore


def find_tagged_blob(store: SegmentStore, shard: int, entry_counts: Mapping[int, int]) -> TaggedBlob | None:
    """Search the first `entry_counts[stream_id]` entries of each blob stream. It blocks.

    A blob's tag is stored as its entry's event time. Every segment is visited, because a delayed write can put a low
    tag at the end of a stream.
    """
    found = None
    for stream_id, end_index in entry_counts.items():
        while end_index > 0:
            segment = store.find_segment(stream_id, end_index - 1)
            for index, location in zip(range(segment.first_index, end_index), segment.locations, strict=False):
                if location.max_event_us > (found.tag if found else 0):
                    found = TaggedBlob(location.max_event_us, BlobRef(shard, stream_id, index, location.payload_bytes))
            end_index = segment.first_index
    return found
