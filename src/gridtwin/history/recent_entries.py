"""A ring buffer through which a log node hands its scanner the newest live entries.

The log's writes bypass the page cache, so the scanner would otherwise read every entry back from the disk. Nothing
synchronizes the two processes: an entry that has been overwritten fails its checksum, and is read from the disk.
"""

import mmap
import os
import tempfile
from collections import deque
from typing import NamedTuple

from xxhash import xxh3_64_intdigest

from gridtwin.log.entries import Entry, StreamKind

MIN_ENTRY_BYTES = 4 << 10
"""Smaller ones are not worth the memory: a shard then writes under 1 MB/s."""
MIN_SLOT_BYTES = 16 << 10
"""Bounds the number of locations, all of which each job lists."""


class RingLocation(NamedTuple):
    stream_id: int
    entry_index: int
    offset: int
    size: int
    checksum: int


class RingWriter:
    def __init__(self, capacity_bytes: int) -> None:
        if hasattr(os, "memfd_create"):
            self.descriptor = os.memfd_create("recent-entries")
        else:
            with tempfile.TemporaryFile() as file:
                self.descriptor = os.dup(file.fileno())
        os.ftruncate(self.descriptor, capacity_bytes)
        self.locations: deque[RingLocation] = deque()
        """Oldest first."""
        self._memory = mmap.mmap(self.descriptor, capacity_bytes)
        self._offset = 0

    def add_entry(self, entry: Entry) -> None:
        size, locations = len(entry.payload), self.locations
        if entry.kind != StreamKind.LIVE or not MIN_ENTRY_BYTES <= size <= len(self._memory):
            return
        if self._offset + size > len(self._memory):
            while locations and locations[0].offset >= self._offset:
                locations.popleft()
            self._offset = 0
        start, self._offset = self._offset, self._offset + max(size, MIN_SLOT_BYTES)
        while locations and start <= locations[0].offset < self._offset:
            locations.popleft()
        self._memory[start : start + size] = entry.payload
        locations.append(RingLocation(entry.stream_id, entry.index, start, size, xxh3_64_intdigest(entry.payload)))

    def close(self) -> None:
        self._memory.close()
        os.close(self.descriptor)


class RingReader:
    def __init__(self, descriptor: int) -> None:
        self._descriptor = descriptor
        self._locations: dict[tuple[int, int], RingLocation] = {}

    def set_locations(self, locations: list[RingLocation]) -> None:
        self._locations = {location[:2]: location for location in locations}

    def has_entry(self, stream_id: int, index: int) -> bool:
        return (stream_id, index) in self._locations

    def read_payload(self, stream_id: int, index: int) -> bytes | None:
        if (location := self._locations.get((stream_id, index))) is None:
            return None
        payload = os.pread(self._descriptor, location.size, location.offset)
        return payload if xxh3_64_intdigest(payload) == location.checksum else None
