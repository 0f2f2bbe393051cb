"""Divides a segment into the entries that are kept, and tombstones for the others."""

import contextlib
import itertools
from collections.abc import Mapping
from pathlib import Path

from msgspec.structs import replace

from gridtwin.errors import UnavailableError
from gridtwin.log.entries import Entry
from gridtwin.log.lost_overrides import create_lost_tombstone
from gridtwin.log.segment import CorruptSegmentError, Deletion, Segment, SegmentWriter, verify_records


def split_segment(
    segment: Segment, entries: Mapping[int, Entry], accepted_us: int | None
) -> list[list[Entry] | Segment]:
    """Return, in order, each run of `entries`, and a tombstone for each run of the others.

    Those are lost, or without `accepted_us` have expired.
    """
    pieces: list[list[Entry] | Segment] = []
    for is_intact, group in itertools.groupby(range(segment.first_index, segment.end_index), entries.__contains__):
        indexes = list(group)
        if is_intact:
            pieces.append([entries[index] for index in indexes])
            continue
        locations = segment.locations[indexes[0] - segment.first_index :][: len(indexes)]
        summary = None if locations else replace(segment.summarize(), entry_count=len(indexes))
        deleted = Segment(segment.stream_id, indexes[0], locations, sealed_us=segment.sealed_us, summary=summary)
        if accepted_us is None:
            pieces.append(deleted.create_tombstone(Deletion.EXPIRED))
        else:
            pieces.append(create_lost_tombstone(deleted, accepted_us))
    return pieces


def write_segment_file(path: Path, entries: list[Entry], sealed_us: int) -> Segment:
    """Write the consecutive `entries`, and read them back."""
    segment = Segment(entries[0].stream_id, entries[0].index, [], sealed_us=sealed_us)
    with contextlib.closing(SegmentWriter(path, segment)) as writer:
        writer.write_entries(entries)
    try:
        verify_records(path, segment)
    except CorruptSegmentError as error:
        raise UnavailableError(f"{path} was not stored correctly: {error}") from error
    return segment
