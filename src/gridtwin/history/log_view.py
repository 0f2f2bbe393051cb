"""Reads a replica's files from another process, which shares no lock with the live path."""

import contextlib
import itertools
import os
import threading
from collections.abc import Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import IO

import numpy as np

from gridtwin.arrays import Int64Array
from gridtwin.compaction.reader import RowSelection, expand_payloads
from gridtwin.log.archive import Archive
from gridtwin.log.catalog import Catalog
from gridtwin.log.cuts import CutTracker
from gridtwin.log.entries import Entry
from gridtwin.log.segment import CorruptSegmentError, Segment, SegmentFormat, get_record_bytes
from gridtwin.log.store import SegmentCodec, SegmentStore

RAW_CHUNK_ENTRY_COUNT = 16
PREFETCH_BYTES = 2 << 20
"""A query's reads overlap, but what is in flight delays a live sync by only 5 ms at 400 MB/s."""

StreamCounts = dict[int, Int64Array]
"""For each stream, the number of its entries that each area's cut contains; 0 for an area that is not selected."""


def _prefetch_range(descriptor: int, offset: int, size: int) -> None:
    if hasattr(os, "posix_fadvise"):
        os.posix_fadvise(descriptor, offset, size, os.POSIX_FADV_WILLNEED)


def prefetch_ranges(descriptor: int, ranges: Sequence[tuple[int, int]]) -> Iterator[int]:
    """Yield each position in `ranges`, of (offset, size), while the disk reads the next PREFETCH_BYTES of them."""
    end = requested_bytes = 0
    for position, (_, size) in enumerate(ranges):
        while end < len(ranges) and requested_bytes < PREFETCH_BYTES:
            _prefetch_range(descriptor, *ranges[end])
            requested_bytes, end = requested_bytes + ranges[end][1], end + 1
        yield position
        requested_bytes -= size


class LogView(SegmentStore):
    """Only the reading methods of SegmentStore may be called. The log node supplies the index of its open segments."""

    def __init__(self, directory: Path, codec: SegmentCodec, archive: Archive | None) -> None:
        # The base constructor would delete the log node's temporary files.
        self.directory = directory
        self.codec = codec
        self.archive = archive
        self.damaged_segments = set()
        self.catalog = Catalog(directory / "catalog.sqlite")
        self._lock = threading.Lock()
        self._replacement_lock = threading.RLock()
        self._open_segments = {}
        self._cuts = CutTracker(lambda entry_id: self.read_entry(entry_id.stream_id, entry_id.index).payload)

    def set_open_segments(self, segments: list[Segment]) -> None:
        self._open_segments = {}
        for segment in segments:
            self._open_segments.setdefault(segment.stream_id, []).append(segment)

    def resolve_cuts(self, cuts: Mapping[int, bytes], area_count: int) -> StreamCounts:
        counts: StreamCounts = {}
        for cut in set(cuts.values()):
            areas = [area for area, area_cut in cuts.items() if area_cut == cut]
            for stream_id, count in self._cuts.resolve_cut(cut).items():
                counts.setdefault(stream_id, np.zeros(area_count, np.int64))[areas] = count
        return counts

    def find_segment_keys(self, start_us: int, end_us: int, counts: StreamCounts) -> Iterator[tuple[int, int, bool]]:
        """Yield (stream_id, first_index, is_open) of the segments in the cuts that can overlap the inclusive range.

        Within a stream, the newest comes first.
        """
        open_keys = {(item.stream_id, item.first_index) for item in self.list_open_segments()}
        for key in sorted(open_keys.union(self.catalog.find_overlapping_segments(start_us, end_us)), reverse=True):
            if key[0] in counts and counts[key[0]].max() > key[1]:
                yield *key, key in open_keys

    def read_selection(
        self, segment: Segment, indexes: Sequence[int], areas: list[int] | None, selection: RowSelection
    ) -> Iterable[Entry]:
        """Return the entries at the increasing `indexes`. Those of a compacted file can lack unselected readings."""
        if segment.format == SegmentFormat.COMPACTED:
            # `read_segment` finds out whether the file was replaced or is damaged.
            with contextlib.suppress(OSError, CorruptSegmentError):
                payloads = expand_payloads(self.locate_file(segment), indexes, areas, selection)
                return [
                    Entry(segment.stream_id, index, 0, 0, data) for index, data in zip(indexes, payloads, strict=True)
                ]
        return self.read_segment(segment, indexes, areas)

    def open_raw_file(self, segment: Segment) -> IO[bytes]:
        """Raises FileNotFoundError if the segment has been compacted or archived."""
        try:
            return self._get_open_path(segment).open("rb", buffering=0)
        except FileNotFoundError:
            return self.get_sealed_path(segment).open("rb", buffering=0)

    def read_segment_backwards(self, segment: Segment, indexes: list[int], areas: list[int]) -> Iterator[Entry]:
        """Yield the entries at the increasing `indexes`, last first."""
        # A compacted file is decoded once. A raw file is read in chunks, which bounds memory.
        chunk_size = RAW_CHUNK_ENTRY_COUNT if segment.format == SegmentFormat.RAW else max(len(indexes), 1)
        chunks = [indexes[max(0, end - chunk_size) : end] for end in range(len(indexes), 0, -chunk_size)]
        for position, chunk in enumerate(chunks):
            self._prefetch_entries(segment, itertools.chain(*chunks[position + (position > 0) : position + 2]))
            yield from reversed(list(self.read_segment(segment, chunk, areas)))

    def _prefetch_entries(self, segment: Segment, indexes: Iterable[int]) -> None:
        """The kernel reads ahead only in increasing order."""
        if segment.format != SegmentFormat.RAW or segment.is_archived:
            return
        with contextlib.suppress(OSError), self.open_raw_file(segment) as file:
            for index in indexes:
                location = segment.locations[index - segment.first_index]
                _prefetch_range(file.fileno(), location.offset, get_record_bytes(location.payload_bytes))
