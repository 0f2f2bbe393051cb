"""Cuts: sets of entries, given as a count for each stream.

Every restart adds streams, so a cut names a checkpoint (a full cut that is stored in the log) and lists only the
streams that have grown since. Format: CUT_HEADER (version, checkpoint stream or 0, checkpoint index), then one CUT_ITEM
(stream, count) for each listed stream. The empty byte string is the empty cut.
"""

import contextlib
import functools
import struct
from collections.abc import Callable, Mapping

from gridtwin.errors import DataDeletedError, InvalidInputError
from gridtwin.log.entries import EntryId

CUT_VERSION = 1
CUT_HEADER = struct.Struct("<BqI")
CUT_ITEM = struct.Struct("<qI")
MAX_LISTED_STREAM_COUNT = 12
"""Above this a checkpoint is written. At most six streams grow at a time: two kinds for each of three writers."""


def encode_cut(checkpoint_id: EntryId | None, counts: Mapping[int, int]) -> bytes:
    if checkpoint_id is None and not counts:
        return b""
    base = checkpoint_id or EntryId(0, 0)
    header = CUT_HEADER.pack(CUT_VERSION, base.stream_id, base.index)
    return header + b"".join(CUT_ITEM.pack(*item) for item in sorted(counts.items()))


def decode_cut(cut: bytes) -> tuple[EntryId | None, dict[int, int]]:
    if not cut:
        return None, {}
    if len(cut) < CUT_HEADER.size or (len(cut) - CUT_HEADER.size) % CUT_ITEM.size or cut[0] != CUT_VERSION:
        raise InvalidInputError(f"cut of {len(cut)} bytes with version={cut[0]} is not a version {CUT_VERSION} cut")
    _, stream_id, index = CUT_HEADER.unpack_from(cut)
    return (EntryId(stream_id, index) if stream_id else None), dict(CUT_ITEM.iter_unpack(cut[CUT_HEADER.size :]))


class CutTracker:
    """The entries that are visible on one replica."""

    def __init__(self, read_checkpoint: Callable[[EntryId], bytes]) -> None:
        """`read_checkpoint` returns an entry's payload, or raises UnavailableError if the replica lacks it."""
        self.counts: dict[int, int] = {}
        self._checkpoint_id: EntryId | None = None
        self._listed_counts: dict[int, int] = {}
        self._cut: bytes | None = None
        self._contained_checkpoints: set[EntryId] = set()
        self._load_checkpoint = functools.lru_cache(16)(lambda entry_id: decode_cut(read_checkpoint(entry_id))[1])

    @property
    def is_checkpoint_due(self) -> bool:
        return len(self._listed_counts) > MAX_LISTED_STREAM_COUNT

    def advance(self, stream_id: int, count: int) -> None:
        self.counts[stream_id] = self._listed_counts[stream_id] = count
        self._cut = None

    def get_cut(self) -> bytes:
        if self._cut is None:
            self._cut = encode_cut(self._checkpoint_id, self._listed_counts)
        return self._cut

    def create_checkpoint(self) -> bytes:
        return encode_cut(None, self.counts)

    def adopt_checkpoint(self, checkpoint_id: EntryId, payload: bytes) -> None:
        """Encode later cuts against `payload`, a result of `create_checkpoint` that is visible as `checkpoint_id`."""
        _, base_counts = decode_cut(payload)
        self._checkpoint_id = checkpoint_id
        self._listed_counts = {key: count for key, count in self.counts.items() if count != base_counts.get(key)}
        self._cut = None

    def resolve_cut(self, cut: bytes) -> dict[int, int]:
        """Return the count of every stream in `cut`."""
        checkpoint_id, counts = decode_cut(cut)
        return counts if checkpoint_id is None else self._load_checkpoint(checkpoint_id) | counts

    def contains_cut(self, cut: bytes) -> bool:
        checkpoint_id, counts = decode_cut(cut)
        if checkpoint_id is not None and checkpoint_id not in self._contained_checkpoints:
            # A cut whose checkpoint is lost cannot be read, and must not keep later cuts from being served.
            with contextlib.suppress(DataDeletedError):
                if not self._contains_counts(self._load_checkpoint(checkpoint_id)):
                    return False
            self._contained_checkpoints.add(checkpoint_id)
        return self._contains_counts(counts)

    def _contains_counts(self, counts: Mapping[int, int]) -> bool:
        return all(self.counts.get(stream_id, 0) >= count for stream_id, count in counts.items())
