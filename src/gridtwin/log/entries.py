"""Entries and streams: the units that the log stores and replicates."""

from enum import IntEnum

import msgspec

MAX_PAYLOAD_BYTES = 16 * 2**20


class StreamKind(IntEnum):
    """Each kind has its own streams, files and connections, so that one kind cannot delay another."""

    LIVE = 0
    REPLAY = 1
    BLOB = 2
    CHECKPOINT = 3
    """Internal: the full cuts against which other cuts are encoded."""


READING_KINDS = (StreamKind.LIVE, StreamKind.REPLAY)
"""The kinds that cuts, listeners and the event-time index cover."""

_KINDS = tuple(StreamKind)


def create_stream_id(kind: StreamKind, random_bits: int) -> int:
    """Return a 63-bit ID with `kind` in its two lowest bits. Randomness makes it unique without any stored state."""
    return (random_bits % 2**61) << 2 | kind


LOSS_MARKER_STREAM_ID = create_stream_id(StreamKind.BLOB, 0)
"""It has one entry, a tombstone, once a loss has been accepted. Not every lost entry is known by then."""


def get_stream_kind(stream_id: int) -> StreamKind:
    return _KINDS[stream_id & 3]


class EntryId(msgspec.Struct, frozen=True, array_like=True, order=True, gc=False):
    stream_id: int
    index: int


class Entry(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """An immutable payload at `index` of a stream. Both event time bounds are inclusive."""

    stream_id: int
    index: int
    min_event_us: int
    max_event_us: int
    payload: bytes
    starts_segment: bool = False
    """Set by the writer, so that all replicas divide a stream into the same segment files."""

    @property
    def kind(self) -> StreamKind:
        return get_stream_kind(self.stream_id)
